//! The resident memory of the allocator. It has its own process, so that no other test adds to it.

#![cfg(target_os = "linux")]

use std::sync::Barrier;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREAD_COUNT: usize = 32;
const BUFFER_KIBIBYTES: [usize; 10] = [96, 112, 128, 160, 192, 224, 256, 320, 384, 448];

fn read_resident_kibibytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// With transparent huge pages, it fails unless the build has the C flags of `.cargo/config.toml`.
#[test]
fn resident_memory_follows_the_buffers_of_many_threads() {
    jonquil::retain_freed_memory();
    let (barrier, initial_kibibytes) = (Barrier::new(THREAD_COUNT + 1), read_resident_kibibytes());
    let added_kibibytes = std::thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                let _buffers = std::hint::black_box(BUFFER_KIBIBYTES.map(|size| vec![1_u8; size << 10]));
                barrier.wait();
                barrier.wait();
            });
        }
        barrier.wait();
        let added_kibibytes = read_resident_kibibytes() - initial_kibibytes;
        barrier.wait();
        added_kibibytes
    });
    let live_kibibytes = THREAD_COUNT * BUFFER_KIBIBYTES.iter().sum::<usize>();
    assert!(
        added_kibibytes < 4 * live_kibibytes,
        "{live_kibibytes} KiB of buffers took {added_kibibytes} KiB"
    );
}
