//! The peers of which this validator holds proof that they are faulty. With one exception it refuses their sessions.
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
    #[error("it relayed a forged gossip batch")]
    ForgedRelay,
    #[error("it prevoted for an invalid block")]
    InvalidBlockVote,
    #[error("it precommitted a result that differs from the certified one")]
    WrongResult,
}

impl Misbehavior {
    /// Only the group of a relay sees its forgery, and is too small to get it skipped. Without the session, that group
    /// would get each of its blocks late, and would be blamed for the next ones.
    pub fn closes_session(self) -> bool {
        self != Self::ForgedRelay
    }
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

    pub(crate) fn find_misbehavior(&self, peer: ValidatorIndex, now: MonotonicTime) -> Option<Misbehavior> {
        self.records.get(&peer).filter(|record| now < record.ends_at).map(|record| record.misbehavior)
    }

    pub(crate) fn list_peers(&self, now: MonotonicTime) -> BTreeMap<ValidatorIndex, Misbehavior> {
        let active = self.records.iter().filter(|(_, record)| now < record.ends_at);
        active.map(|(peer, record)| (*peer, record.misbehavior)).collect()
    }

    /// Returns whether a quarantine starts. Each lasts twice as long as the previous one of `peer`, and replaces it
    /// if only the new one closes the session.
    pub(crate) fn add_peer(
        &mut self,
        peer: ValidatorIndex,
        misbehavior: Misbehavior,
        now: MonotonicTime,
    ) -> bool {
        let is_covered = |old: Misbehavior| old.closes_session() || !misbehavior.closes_session();
        if self.base_duration.is_zero() || self.find_misbehavior(peer, now).is_some_and(is_covered) {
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
        assert!(quarantine.find_misbehavior(PEER, to_time(69)).is_some());
        quarantine.release_peers(to_time(40));
        assert!(quarantine.list_peers(to_time(40)).is_empty());
        assert!(!Quarantine::new(Duration::ZERO).add_peer(PEER, Misbehavior::WrongResult, to_time(0)));
    }

    #[test]
    fn other_proof_closes_the_session_of_a_quarantined_relay() {
        use Misbehavior::{ForgedRelay, WrongResult};
        let (mut quarantine, now) = (Quarantine::new(Duration::from_secs(10)), MonotonicTime(0));
        let results =
            [ForgedRelay, ForgedRelay, WrongResult, ForgedRelay].map(|it| quarantine.add_peer(PEER, it, now));
        assert_eq!(results, [true, false, true, false]);
        assert_eq!(quarantine.find_misbehavior(PEER, now), Some(WrongResult));
    }
}
