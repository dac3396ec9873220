//! Bounds the parity that bursts of loss add to the datagrams of a node.
//!
//! All links share one uplink, and so one budget: the large frames of one link pay for the votes of another.

use std::sync::Arc;

use parking_lot::Mutex;

use super::coding::Layout;

/// The additional parity is at most the inverse of this share of the bytes that the frames take without it.
pub(super) const EXTRA_PARITY_DIVISOR: usize = 6;
/// Gives the votes of one step to 30 peers their full parity.
pub(super) const MAX_CREDIT_BYTES: usize = 64 << 10;

/// Clones share the credit.
#[derive(Clone)]
pub struct ParityBudget(Arc<Mutex<usize>>);

impl Default for ParityBudget {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(MAX_CREDIT_BYTES)))
    }
}

impl ParityBudget {
    /// Returns the layout for a frame that is about to be sent: `extended` if the credit covers it, or else `base`.
    pub(super) fn select_layout(&self, base: Layout, extended: Layout) -> Layout {
        let mut credit_bytes = self.0.lock();
        let available_bytes = *credit_bytes + base.get_wire_bytes() / EXTRA_PARITY_DIVISOR;
        let remaining_bytes = available_bytes.checked_sub(extended.get_wire_bytes() - base.get_wire_bytes());
        *credit_bytes = remaining_bytes.unwrap_or(available_bytes).min(MAX_CREDIT_BYTES);
        if remaining_bytes.is_some() { extended } else { base }
    }
}
