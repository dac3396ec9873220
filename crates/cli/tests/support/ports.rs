//! Free ports for the clusters of tests.

use std::sync::atomic::{AtomicU32, Ordering};

/// Returns the first of `count` free ports, below the ephemeral range. One process never gets a range twice,
/// and its process ID selects the start of the search, so that concurrent test runs rarely meet.
pub fn find_port_range(count: u16) -> u16 {
    static NEXT_OFFSET: AtomicU32 = AtomicU32::new(0);
    let is_free = |port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    let candidates = std::iter::repeat_with(|| {
        let offset = std::process::id() * 64 + NEXT_OFFSET.fetch_add(count.into(), Ordering::Relaxed);
        10_000 + (offset % 3000) as u16
    });
    candidates.take(100).find(|&base| (base..base + count).all(is_free)).expect("a range of ports is free")
}
