//! The peers with which this validator refuses any session, because it holds proof that they are faulty.
//!
//! To the protocol such a peer is a crashed one, so liveness needs only that no honest peer is among them.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

const MAX_DOUBLING_COUNT: u32 = 8;

/// An act that no honest validator commits, whatever its peers and the network do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misbehavior {
    #[error("it signed two votes for one step")]
    ConflictingVotes,
    #[error("it signed two proposals for one round and parent")]
    ConflictingProposals,
    #[error("it sent a forged signature or a malformed certificate")]
    ForgedMessage,
    #[error("it gossiped a forged transaction or batch")]
    ForgedGossip,
    #[error("it prevoted for an invalid block")]
    InvalidBlockVote,
    #[error("it precommitted a result that differs from the certified one")]
    WrongResult,
}

struct Record {
    misbehavior: Misbehavior,
    ends_at: MonotonicTime,
    doubling_count: u32,
}

/// Names peers by mesh index, so that it outlives an epoch.
pub(crate) struct Quarantine {
    base_duration: Duration,
    records: BTreeMap<ValidatorIndex, Record>,
}

impl Quarantine {
    pub(crate) fn new(base_duration: Duration) -> Self {
        Self { base_duration, records: BTreeMap::new() }
    }

    pub(crate) fn contains_peer(&self, peer: ValidatorIndex, now: MonotonicTime) -> bool {
        self.records.get(&peer).is_some_and(|record| now < record.ends_at)
    }

    pub(crate) fn list_peers(&self, now: MonotonicTime) -> BTreeMap<ValidatorIndex, Misbehavior> {
        let active = self.records.iter().filter(|(_, record)| now < record.ends_at);
        active.map(|(peer, record)| (*peer, record.misbehavior)).collect()
    }

    /// Returns whether a quarantine starts. Each lasts twice as long as the previous one of `peer`.
    pub(crate) fn add_peer(
        &mut self,
        peer: ValidatorIndex,
        misbehavior: Misbehavior,
        now: MonotonicTime,
    ) -> bool {
        if self.base_duration.is_zero() || self.contains_peer(peer, now) {
            return false;
        }
        let doubling_count =
            self.records.get(&peer).map_or(0, |old| MAX_DOUBLING_COUNT.min(old.doubling_count + 1));
        let ends_at = now + self.base_duration.saturating_mul(1 << doubling_count);
        self.records.insert(peer, Record { misbehavior, ends_at, doubling_count });
        true
    }

    pub(crate) fn release_peers(&mut self, now: MonotonicTime) {
        self.records.values_mut().for_each(|record| record.ends_at = record.ends_at.min(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(3);

    #[test]
    fn duration_doubles_only_for_misbehavior_after_a_quarantine() {
        let to_time = |seconds| MonotonicTime(0) + Duration::from_secs(seconds);
        let mut quarantine = Quarantine::new(Duration::from_secs(10));
        let mut add_peer = |seconds| quarantine.add_peer(PEER, Misbehavior::WrongResult, to_time(seconds));
        assert_eq!([0, 9, 10, 29, 30].map(&mut add_peer), [true, false, true, false, true]);
        assert!(quarantine.contains_peer(PEER, to_time(69)));
        quarantine.release_peers(to_time(40));
        assert!(quarantine.list_peers(to_time(40)).is_empty());
        assert!(!Quarantine::new(Duration::ZERO).add_peer(PEER, Misbehavior::WrongResult, to_time(0)));
    }
}
