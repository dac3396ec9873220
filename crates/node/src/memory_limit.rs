//! Finds the memory limit that this process reaches first: that of the machine, of a control group or of `setrlimit`.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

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

/// Returns the limit with the fewest unused bytes.
pub(crate) fn read_memory_limit() -> MemoryLimit {
    let [status, memberships] =
        ["/proc/self/status", "/proc/self/cgroup"].map(|path| fs::read_to_string(path).unwrap_or_default());
    let parse_bytes = |field: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(field))?;
        Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    let system = rustix::system::sysinfo();
    let limits = [
        ("the machine", Some(system.totalram * u64::from(system.mem_unit)), "VmRSS:"),
        ("the control group", read_cgroup_limit(Path::new("/sys/fs/cgroup"), &memberships), "VmRSS:"),
        ("RLIMIT_DATA", getrlimit(Resource::Data).current, "VmData:"),
        ("RLIMIT_AS", getrlimit(Resource::As).current, "VmSize:"),
    ];
    let limits = limits.into_iter().filter_map(|(source, limit_bytes, field)| {
        Some(MemoryLimit { source, limit_bytes: limit_bytes?, used_bytes: parse_bytes(field).unwrap_or(0) })
    });
    limits.min_by_key(|it| it.limit_bytes.saturating_sub(it.used_bytes)).expect("the machine has a limit")
}

#[cfg(test)]
mod tests {
    use super::*;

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
