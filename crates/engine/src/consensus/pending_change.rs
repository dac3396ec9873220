//! An authorized change that awaits an own block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{MonotonicTime, PublicKey, SignedChange, ValidatorIndex};

use crate::context::Context;

/// A change waits this long for remaining validators that do not vote, such as one that is restarting. The added ones may
/// complete the quorum, which cannot be known before the change.
const MAX_CHANGE_DELAY: Duration = Duration::from_secs(10);
/// The time for a change to reach a validator that it removes, and for the last gossip batch of that validator to return.
const REMOVAL_DELAY: Duration = Duration::from_millis(500);
/// A removed validator refuses submissions for at most this long, because no proposer may hold the change.
const MAX_REFUSAL_DURATION: Duration = MAX_CHANGE_DELAY.saturating_add(Duration::from_secs(2));

#[derive(Default)]
pub(super) struct PendingChange {
    /// The latest change, and when the first one of this epoch was received.
    change: Option<(Arc<SignedChange>, MonotonicTime)>,
    /// When the first change of this epoch that removes each key was received.
    removal_times: BTreeMap<PublicKey, MonotonicTime>,
}

/// Whether the validators that `signed` keeps all vote, or enough of them for a quorum of the next set.
fn keeps_enough_voters(signed: &SignedChange, context: &Context) -> bool {
    let committee = context.get_committee();
    let validators = committee.validators.iter_indexes().zip(committee.validators.as_slice());
    let remaining =
        validators.filter(|(_, validator)| !signed.change.removed.contains(&validator.public_key));
    let remaining: Vec<ValidatorIndex> = remaining.map(|(index, _)| index).collect();
    let voter_count = remaining
        .iter()
        .filter(|index| context.peers.is_voting(**index, context.get_certified_height()))
        .count();
    voter_count == remaining.len()
        || signed.change.build_next_set(committee).is_ok_and(|next| voter_count >= next.get_quorum())
}

fn removes_key(signed: &SignedChange, key: &PublicKey) -> bool {
    signed.change.removed.contains(key) && signed.change.added.iter().all(|added| added.public_key != *key)
}

impl PendingChange {
    /// A repeated or a competing submission extends neither the delays nor the refusal, unless it removes a further key.
    pub(super) fn set_change(&mut self, signed: Arc<SignedChange>, now: MonotonicTime) {
        for key in signed.change.removed.iter().filter(|key| removes_key(&signed, key)) {
            self.removal_times.entry(*key).or_insert(now);
        }
        self.change = Some((signed, self.change.as_ref().map_or(now, |(_, received_at)| *received_at)));
    }

    /// Whether the first change that removes `key` is younger than `MAX_REFUSAL_DURATION`. A competing change does not
    /// end the refusal, because a proposer may still hold that removal.
    pub(super) fn is_removal_imminent(&self, key: &PublicKey, now: MonotonicTime) -> bool {
        self.removal_times.get(key).is_some_and(|received_at| now < *received_at + MAX_REFUSAL_DURATION)
    }

    /// Whether `signed` removes a reachable validator whose first removal is younger than `REMOVAL_DELAY`.
    fn awaits_last_gossip(&self, signed: &SignedChange, context: &Context) -> bool {
        let mut validators =
            context.get_committee().validators.as_slice().iter().zip(context.peers.get_reachable());
        validators.any(|(validator, is_reachable)| {
            *is_reachable
                && removes_key(signed, &validator.public_key)
                && context.now.monotonic < self.removal_times[&validator.public_key] + REMOVAL_DELAY
        })
    }

    /// Returns the change unless it is delayed, because it may stall the chain or drop gossip in transit.
    pub(super) fn get_due_change(&self, context: &Context) -> Option<Arc<SignedChange>> {
        let (signed, received_at) = self.change.as_ref()?;
        let awaits_voters =
            context.now.monotonic < *received_at + MAX_CHANGE_DELAY && !keeps_enough_voters(signed, context);
        (!awaits_voters && !self.awaits_last_gossip(signed, context)).then(|| signed.clone())
    }
}
