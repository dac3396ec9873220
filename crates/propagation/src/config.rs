//! Operator settings. None of them affects validity, so validators may differ.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PropagationConfig {
    /// Width of the keyed part of a short ID; values above 32 mean 32. A narrower width gains nothing,
    /// because the field keeps its size. Lower it only to force collisions in tests
    /// (journal/announcement.md).
    pub short_id_keyed_bits: u8,
    /// Announces 32-byte IDs, which removes collisions. Off because the announcement, which is on the
    /// critical path, becomes almost four times as large. Turn it on for small blocks on fast links
    /// (journal/announcement.md).
    pub announce_full_ids: bool,
    /// Asks only the proposer for missing transactions, and serves own blocks without a byte budget.
    /// It saves the requests inside the group. Off because each miss costs a round trip to the proposer,
    /// whose upload grows with the number of lagging validators. Turn it on, on every validator, only as
    /// a baseline for measurements (journal/repair.md).
    pub repair_from_proposer_only: bool,
    /// Skips the fragment broadcast, which saves one block of upload per proposal. Off because a
    /// transaction that only the proposer holds is then lost with the proposer, and otherwise is served
    /// within its repair budget. Turn it on where the proposer's uplink is the bottleneck
    /// (journal/repair.md).
    pub skip_fragment_broadcast: bool,
}

impl Default for PropagationConfig {
    fn default() -> Self {
        Self {
            short_id_keyed_bits: 32,
            announce_full_ids: false,
            repair_from_proposer_only: false,
            skip_fragment_broadcast: false,
        }
    }
}
