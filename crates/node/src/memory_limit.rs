//! Finds the memory limit that this process reaches first: that of the machine, of a control group or of `setrlimit`.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// The default of the standard library and of Tokio.
const THREAD_STACK_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct MemoryLimit {
    /// Completes "the limit of".
    pub(crate) source: &'static str,
    pub(crate) limit_bytes: u64,
    /// The memory of this process that counts toward the limit.
    pub(crate) used_bytes: u64,
}

/// Returns the lowest limit of the control groups in `memberships`, the content of `/proc/self/cgroup`, and of their
/// ancestors. In a container, `mount_point` itself may be the container's group.
fn read_cgroup_limit(mount_point: &Path, memberships: &str) -> Option<u64> {
    let read_lowest_limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file_name = match controllers {
            "" => "memory.max",
            "memory" => "memory.limit_in_bytes",
            _ => return None,
        };
        let paths =
            Path::new(group).ancestors().map(|it| mount_point.join(controllers).join(it).join(file_name));
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    memberships.lines().filter_map(read_lowest_limit).min()
}

/// Returns the number of the line `field` in a file such as `/proc/self/status`.
fn parse_field(text: &str, field: &str) -> u64 {
    let value = text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    value.and_then(|value| value.parse().ok()).unwrap_or(0)
}

/// Returns the resident bytes that the allocator has freed, and that the kernel takes back before it kills a process.
/// It walks the page tables, which takes long without huge pages.
pub(crate) fn read_reclaimable_bytes() -> u64 {
    parse_field(&fs::read_to_string("/proc/self/smaps_rollup").unwrap_or_default(), "LazyFree:") << 10
}

/// Returns the limit with the fewest unused bytes.
pub(crate) fn read_memory_limit(reclaimable_bytes: u64) -> MemoryLimit {
    let [status, memberships] =
        ["/proc/self/status", "/proc/self/cgroup"].map(|path| fs::read_to_string(path).unwrap_or_default());
    let system = rustix::system::sysinfo();
    let [resident_bytes, data_bytes, mapped_bytes] = compute_used_bytes(&status, reclaimable_bytes);
    let limits = [
        ("the machine", Some(system.totalram * u64::from(system.mem_unit)), resident_bytes),
        ("the control group", read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships), resident_bytes),
        ("RLIMIT_DATA", getrlimit(Resource::Data).current, data_bytes),
        ("RLIMIT_AS", getrlimit(Resource::As).current, mapped_bytes),
    ];
    let limits = limits.into_iter().filter_map(|(source, limit_bytes, used_bytes)| {
        Some(MemoryLimit { source, limit_bytes: limit_bytes?, used_bytes })
    });
    limits.min_by_key(|it| it.limit_bytes.saturating_sub(it.used_bytes)).expect("the machine has a limit")
}

/// Returns what counts toward a limit on resident memory, on data and on the address space. `VmData` has the arenas
/// that the allocator has reserved, which later allocations can still use, so only its resident part and stacks count.
fn compute_used_bytes(status: &str, reclaimable_bytes: u64) -> [u64; 3] {
    let parse_bytes = |field| parse_field(status, field) << 10;
    let data_bytes = parse_bytes("RssAnon:").saturating_sub(reclaimable_bytes)
        + parse_field(status, "Threads:") * THREAD_STACK_BYTES;
    let other_bytes = parse_bytes("VmSize:").saturating_sub(parse_bytes("VmData:"));
    [parse_bytes("VmRSS:").saturating_sub(reclaimable_bytes), data_bytes, data_bytes + other_bytes]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_and_freed_memory_counts_as_unused() {
        let status = "VmSize:\t 1331200 kB\nVmRSS:\t 256000 kB\nRssAnon:\t 204800 kB\nVmData:\t 1126400 kB\nThreads:\t25\n";
        assert_eq!(compute_used_bytes(status, 150 << 20).map(|bytes| bytes >> 20), [100, 100, 300]);
    }

    #[test]
    fn lowest_limit_of_a_control_group_and_its_ancestors_applies() {
        let mount_point = tempfile::tempdir().unwrap();
        for (path, content) in [
            ("system.slice/memory.max", "6000\n"),
            ("system.slice/jonquil.service/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "4000\n"),
        ] {
            let path = mount_point.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        for (memberships, expected) in [
            ("0::/system.slice/jonquil.service\n", Some(6000)),
            ("0::/user.slice\n", None),
            ("5:pids:/docker/1f\n4:memory:/docker/1f\n0::/\n", Some(4000)),
        ] {
            assert_eq!(read_cgroup_limit(mount_point.path(), memberships), expected, "{memberships}");
        }
    }
}
