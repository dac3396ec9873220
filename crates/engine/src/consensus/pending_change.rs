//! An authorized change that awaits an own block.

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

/// The change, and when the first one of this epoch was received.
#[derive(Default)]
pub(super) struct PendingChange(Option<(Arc<SignedChange>, MonotonicTime)>);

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

fn removes_reachable_validator(signed: &SignedChange, context: &Context) -> bool {
    let mut validators =
        context.get_committee().validators.as_slice().iter().zip(context.peers.get_reachable());
    validators.any(|(validator, is_reachable)| *is_reachable && removes_key(signed, &validator.public_key))
}

impl PendingChange {
    /// A repeated or a competing submission extends neither the delays nor the refusal.
    pub(super) fn set_change(&mut self, signed: Arc<SignedChange>, now: MonotonicTime) {
        self.0 = Some((signed, self.0.as_ref().map_or(now, |(_, received_at)| *received_at)));
    }

    /// Whether the change removes `key`, and is younger than `MAX_REFUSAL_DURATION`.
    pub(super) fn is_removal_imminent(&self, key: &PublicKey, now: MonotonicTime) -> bool {
        self.0.as_ref().is_some_and(|(signed, received_at)| {
            now < *received_at + MAX_REFUSAL_DURATION && removes_key(signed, key)
        })
    }

    /// Returns the change unless it is delayed, because it may stall the chain or drop gossip in transit.
    pub(super) fn get_due_change(&self, context: &Context) -> Option<Arc<SignedChange>> {
        let (signed, received_at) = self.0.as_ref()?;
        let delay = if !keeps_enough_voters(signed, context) {
            MAX_CHANGE_DELAY
        } else if removes_reachable_validator(signed, context) {
            REMOVAL_DELAY
        } else {
            Duration::ZERO
        };
        (*received_at + delay <= context.now.monotonic).then(|| signed.clone())
    }
}
