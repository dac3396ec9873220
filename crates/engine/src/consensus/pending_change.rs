//! An authorized change that awaits an own block.

use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{MonotonicTime, PublicKey, SignedChange, ValidatorIndex};

use crate::context::Context;

/// A change waits this long for remaining validators that do not vote, such as one that is restarting. The added ones may
/// complete the quorum, which cannot be known before the change.
const MAX_CHANGE_DELAY: Duration = Duration::from_secs(10);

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

impl PendingChange {
    /// A repeated or a competing submission does not extend the delay.
    pub(super) fn set_change(&mut self, signed: Arc<SignedChange>, now: MonotonicTime) {
        self.0 = Some((signed, self.0.as_ref().map_or(now + MAX_CHANGE_DELAY, |(_, due_at)| *due_at)));
    }

    pub(super) fn removes_key(&self, key: &PublicKey) -> bool {
        self.0.as_ref().is_some_and(|(signed, _)| {
            signed.change.removed.contains(key)
                && signed.change.added.iter().all(|added| added.public_key != *key)
        })
    }

    /// Returns the change unless it is delayed, because it may stall the chain.
    pub(super) fn get_due_change(&self, context: &Context) -> Option<Arc<SignedChange>> {
        let (signed, due_at) = self.0.as_ref()?;
        (*due_at <= context.now.monotonic || keeps_enough_voters(signed, context)).then(|| signed.clone())
    }
}
