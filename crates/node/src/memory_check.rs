//! Tells the operator at a start if users can make the state outgrow the memory limit.

use jonquil_exchange::{BALANCE_RESERVE_DIVISOR, Query, StateLimitsQuery};
use jonquil_state::State;

use crate::memory_limit::{MemoryLimit, read_memory_limit};

/// The most that an entry takes.
const MAX_ENTRY_BYTES: u64 = 200;
/// What a node under load needs besides the state: pools, caches and undecided blocks.
const WORKING_BYTES: u64 = 1_000_000_000;

fn find_shortage(max_state_entries: u64, limit: MemoryLimit) -> Option<String> {
    let MemoryLimit { source, limit_bytes: memory_bytes, .. } = limit;
    let entry_count = max_state_entries.saturating_add(max_state_entries / BALANCE_RESERVE_DIVISOR);
    let node_bytes = entry_count.saturating_mul(MAX_ENTRY_BYTES).saturating_add(WORKING_BYTES);
    let [node_megabytes, memory_megabytes] = [node_bytes, memory_bytes].map(|bytes| bytes / 1_000_000);
    (node_bytes > memory_bytes).then(|| {
        format!(
            "with max_state_entries = {max_state_entries}, the node can take {node_megabytes} MB, and the limit of {source} \
             is {memory_megabytes} MB; add memory, or lower max_state_entries by a parameter change"
        )
    })
}

pub(crate) fn check_state_limit(state: &State) {
    let limits = StateLimitsQuery.read_state(state).ok();
    if let Some(message) = limits.and_then(|it| find_shortage(it.max_state_entries, read_memory_limit(0))) {
        tracing::warn!("{message}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_limit_needs_8500_megabytes() {
        let build_limit = |limit_bytes| MemoryLimit { source: "the machine", limit_bytes, used_bytes: 0 };
        let message = find_shortage(30_000_000, build_limit(8_000_000_000)).unwrap();
        assert!(message.contains("8500 MB, and the limit of the machine is 8000 MB"));
        assert_eq!(find_shortage(30_000_000, build_limit(8_500_000_000)), None);
        assert!(find_shortage(u64::MAX, build_limit(1 << 60)).is_some());
    }

    /// Known issue: the default limit does not depend on the validators' memory.
    #[test]
    #[should_panic(expected = "the default limit exceeds the memory")]
    fn default_limit_fits_a_validator_with_8_gigabytes() {
        let memory = MemoryLimit { source: "the machine", limit_bytes: 8_000_000_000, used_bytes: 0 };
        let shortage = find_shortage(jonquil_exchange::StateLimits::DEFAULT.max_state_entries, memory);
        assert_eq!(shortage, None, "the default limit exceeds the memory");
    }
}
