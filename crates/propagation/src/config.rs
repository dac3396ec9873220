//! Operator settings. None of them affects validity, so validators may differ.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PropagationConfig {
    /// Width of the keyed part of a short ID; values above 32 mean 32. A narrower width gains nothing,
    /// because the field keeps its size. Lower it only to force collisions in tests
    /// (journal/announcement.md).
    pub short_id_keyed_bits: u8,
}

impl Default for PropagationConfig {
    fn default() -> Self {
        Self { short_id_keyed_bits: 32 }
    }
}
