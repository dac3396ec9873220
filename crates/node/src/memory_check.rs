//! Tells the operator at a start if users can make the state outgrow the memory of this machine.

use jonquil_exchange::{BALANCE_RESERVE_DIVISOR, Query, StateLimitsQuery};
use jonquil_state::State;

/// The most that an entry takes in one copy of the state. A validator has two copies.
const MAX_ENTRY_BYTES: u64 = 200;

fn find_shortage(max_state_entries: u64, is_validator: bool, memory_bytes: u64) -> Option<String> {
    let entry_count = max_state_entries.saturating_add(max_state_entries / BALANCE_RESERVE_DIVISOR);
    let state_bytes = entry_count.saturating_mul(MAX_ENTRY_BYTES * (1 + u64::from(is_validator)));
    let [state_megabytes, memory_megabytes] = [state_bytes, memory_bytes].map(|bytes| bytes / 1_000_000);
    (state_bytes > memory_bytes).then(|| {
        format!(
            "with max_state_entries = {max_state_entries}, the state can take {state_megabytes} MB, and this machine has \
             {memory_megabytes} MB; add memory, or lower the limit by a parameter change"
        )
    })
}

pub(crate) fn check_state_limit(state: &State, is_validator: bool) {
    let system = rustix::system::sysinfo();
    let memory_bytes = system.totalram * u64::from(system.mem_unit);
    let limits = StateLimitsQuery.read_state(state).ok();
    if let Some(message) =
        limits.and_then(|it| find_shortage(it.max_state_entries, is_validator, memory_bytes))
    {
        tracing::warn!("{message}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_limit_exceeds_8_gigabytes_only_on_a_validator() {
        let find_default_shortage = |is_validator| find_shortage(30_000_000, is_validator, 8_000_000_000);
        assert!(find_default_shortage(true).unwrap().contains("15000 MB, and this machine has 8000 MB"));
        assert_eq!(find_default_shortage(false), None);
        assert!(find_shortage(u64::MAX, true, 1 << 60).is_some());
    }
}
