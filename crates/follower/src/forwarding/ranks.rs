//! The order in which the upstreams have accepted a transaction. A resend visits each of them before any of them twice.

use crate::config::MAX_UPSTREAM_COUNT;

/// The index plus 1 of each upstream that has accepted the transaction, with the latest at the end. Free slots are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct AcceptanceRanks([u8; MAX_UPSTREAM_COUNT]);

impl AcceptanceRanks {
    fn find_rank(&self, upstream: usize) -> Option<usize> {
        self.0.iter().position(|slot| usize::from(*slot) == upstream + 1)
    }

    pub fn record_acceptance(&mut self, upstream: usize) {
        let old_rank = self.find_rank(upstream).unwrap_or(0);
        self.0[old_rank] = upstream as u8 + 1;
        self.0[old_rank..].rotate_left(1);
    }

    /// The acceptances of `other` count as the later ones.
    pub fn merge_ranks(&mut self, other: Self) {
        let upstreams = other.0.into_iter().filter_map(|slot| slot.checked_sub(1));
        upstreams.for_each(|upstream| self.record_acceptance(upstream.into()));
    }

    /// Keeps the order of the `upstreams` that have not accepted the transaction.
    pub fn sort_upstreams(self, upstreams: &mut [usize]) {
        upstreams.sort_by_key(|upstream| self.find_rank(*upstream));
    }
}
