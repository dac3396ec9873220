//! The times at which entries are looked at again. A timer is never cancelled, so most find their entry resolved.

use std::collections::BTreeMap;

use jonquil_types::{MonotonicTime, TransactionId};

/// Timers are rounded up to this, so that a busy client appends most of them to an existing list.
const RESOLUTION_US: u64 = 1000;

#[derive(Default)]
pub(super) struct Timers(BTreeMap<u64, Vec<TransactionId>>);

impl Timers {
    pub fn set_timer(&mut self, id: TransactionId, time: MonotonicTime) {
        self.0.entry(time.0.div_ceil(RESOLUTION_US)).or_default().push(id);
    }

    pub fn take_due_ids(&mut self, now: MonotonicTime) -> impl Iterator<Item = TransactionId> + use<> {
        let later = self.0.split_off(&(now.0 / RESOLUTION_US + 1));
        std::mem::replace(&mut self.0, later).into_values().flatten()
    }
}
