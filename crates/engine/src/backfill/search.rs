//! Which possible holders have yet to deny having the missing heights or tiles. The backfill is pending while any has.
//!
//! No timeout replaces a denial, because a holder that is down cannot be told from one that is gone.

use std::collections::BTreeSet;
use std::time::Duration;

use jonquil_types::{Backoff, MonotonicTime, ValidatorIndex};

/// The wait after a pass that gained nothing.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

/// The passes since the missing heights or the peer indexes last changed.
#[derive(Default)]
pub(super) struct Search {
    /// The peers that may hold a height that the current pass has skipped. `None` between passes, and during a pass
    /// that began before the change.
    pass_holders: Option<BTreeSet<ValidatorIndex>>,
    /// The peers that have denied the missing heights in no pass since they last connected. `None` until a pass ends.
    awaited_holders: Option<BTreeSet<ValidatorIndex>>,
    pass_count: u32,
    next_pass_at: MonotonicTime,
}

impl Search {
    /// Whether no peer is expected to supply any missing height.
    pub(super) fn is_exhausted(&self) -> bool {
        self.awaited_holders.as_ref().is_some_and(BTreeSet::is_empty)
    }

    pub(super) fn has_finished_pass(&self) -> bool {
        self.awaited_holders.is_some()
    }

    /// Returns whether a pass is due, and then starts it.
    pub(super) fn try_start_pass(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.next_pass_at <= now;
        self.pass_holders = is_due.then(BTreeSet::new);
        is_due
    }

    /// `holders` have not denied having a height that the pass skips.
    pub(super) fn record_skip(&mut self, holders: impl Iterator<Item = ValidatorIndex>) {
        if let Some(pass_holders) = &mut self.pass_holders {
            pass_holders.extend(holders);
        }
    }

    /// Returns the awaited holders if a pass was running.
    pub(super) fn finish_pass(&mut self, now: MonotonicTime) -> Option<&BTreeSet<ValidatorIndex>> {
        let mut holders = self.pass_holders.take()?;
        holders.retain(|peer| self.awaited_holders.as_ref().is_none_or(|awaited| awaited.contains(peer)));
        self.next_pass_at = now + RETRY_BACKOFF.compute_delay(self.pass_count);
        self.pass_count = self.pass_count.saturating_add(1);
        Some(self.awaited_holders.insert(holders))
    }

    /// Revokes the denials of `peer`, which may have returned with other data.
    pub(super) fn record_connection(&mut self, peer: ValidatorIndex, now: MonotonicTime) {
        for holders in [&mut self.pass_holders, &mut self.awaited_holders].into_iter().flatten() {
            holders.insert(peer);
        }
        self.pass_count = 0;
        self.next_pass_at = self.next_pass_at.min(now + RETRY_BACKOFF.compute_delay(0));
    }
}
