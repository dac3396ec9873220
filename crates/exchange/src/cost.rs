//! The work that a block owes a transaction, which the payload alone determines.
//!
//! A block's summed cost is a rule of validity, so no transaction can lose this work to the others.

use borsh::BorshDeserialize;
use jonquil_types::{Block, PayloadProfile, RulesVersion, Transaction};

use crate::batch::{BATCH_OPERATION_TAG, MAX_BATCH_ITEMS, MAX_VERSION_4_BATCH_ITEMS};
use crate::former_ids::count_former_ids;
use crate::payload::read_prefixes;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::{BatchMode, Operation, PayloadView, TimeInForce, classify_payload, decode_payload};

/// Matches or cancels that a transaction is guaranteed if any of its items can take a step.
pub const MIN_GUARANTEED_STEPS: u32 = 4;

impl Operation {
    /// Returns the matches and cancels that the cost of the transaction includes.
    pub(crate) fn count_guaranteed_steps(&self) -> u32 {
        compute_guaranteed_steps(self.get_items().iter().filter(|item| item.can_take_steps()).count())
    }

    /// Whether the item can reach open orders that it does not name.
    fn can_take_steps(&self) -> bool {
        match *self {
            Self::Place { time_in_force, .. } => time_in_force != TimeInForce::PostOnly,
            Self::Replace { post_only, .. } => !post_only,
            Self::CancelAll { .. } => true,
            _ => false,
        }
    }
}

fn compute_guaranteed_steps(stepping_item_count: usize) -> u32 {
    if stepping_item_count == 0 { 0 } else { MIN_GUARANTEED_STEPS.max(stepping_item_count as u32) }
}

/// Returns 1 for each operation, batch item or former ID of the untrusted `payload`, plus its guaranteed steps. It allocates
/// nothing for a valid payload.
pub fn compute_cost(payload: &[u8]) -> u32 {
    compute_versioned_cost(payload, RulesVersion::LATEST)
}

/// Decodes a valid `payload` once.
pub(crate) fn profile_payload(payload: &[u8]) -> PayloadProfile {
    match &decode_payload(payload) {
        Ok(PayloadView { operation, former_ids, .. }) => PayloadProfile {
            cost: (operation.get_items().len() + former_ids.len()) as u32
                + operation.count_guaranteed_steps(),
            priority: operation.get_priority(),
            is_removal: operation.is_removal(),
        },
        Err(_) => PayloadProfile {
            cost: compute_cost(payload),
            priority: classify_payload(payload),
            is_removal: false,
        },
    }
}

/// `block` has rules version 2 or later. A stored profile has the cost under the latest rules.
pub(crate) fn compute_block_cost(block: &Block) -> u32 {
    let version = block.get_rules_version();
    let get_cost = |item: &Transaction| match item.get_profile() {
        Some(profile) if version == RulesVersion::LATEST => profile.cost,
        _ => compute_versioned_cost(item.get_payload(), version),
    };
    let sum_costs = |batch: &[Transaction]| {
        batch.iter().for_each(Transaction::prefetch_id);
        batch.iter().filter(|item| item.get_profile().is_none()).for_each(Transaction::prefetch_header);
        batch.iter().map(get_cost).sum::<u32>()
    };
    block.get_transactions().chunks(PREFETCH_BATCH_LENGTH).map(sum_costs).sum()
}

/// `rules_version` is at least 2.
fn compute_versioned_cost(payload: &[u8], rules_version: RulesVersion) -> u32 {
    read_cost(payload, rules_version).unwrap_or(1)
}

/// Returns `None` only for a payload that `rules_version` does not decode.
fn read_cost(mut bytes: &[u8], rules_version: RulesVersion) -> Option<u32> {
    let has_version_5 = rules_version >= RulesVersion::V5;
    read_prefixes(&mut bytes).ok().filter(|(sponsor, _)| has_version_5 || sponsor.is_none())?;
    let mut item_count = 1;
    if bytes.starts_with(&[BATCH_OPERATION_TAG]) {
        (_, _, item_count) = <(u8, BatchMode, u32)>::deserialize(&mut bytes).ok()?;
        let max_item_count = if has_version_5 { MAX_BATCH_ITEMS } else { MAX_VERSION_4_BATCH_ITEMS };
        (1..=max_item_count as u32).contains(&item_count).then_some(())?;
    }
    let mut stepping_item_count = 0;
    for _ in 0..item_count {
        let item = Operation::deserialize(&mut bytes).ok()?;
        (has_version_5 || item.get_min_rules_version() <= rules_version).then_some(())?;
        stepping_item_count += usize::from(item.can_take_steps());
    }
    let suffix = u32::deserialize(&mut bytes).ok().and_then(|memo_length| bytes.get(memo_length as usize..));
    let former_id_count = suffix.filter(|_| rules_version >= RulesVersion::V6).and_then(count_former_ids);
    Some(item_count + former_id_count.unwrap_or(0) as u32 + compute_guaranteed_steps(stepping_item_count))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Payload, Side};

    #[test]
    fn payload_that_version_4_cannot_decode_keeps_its_cost_of_1() {
        let build_order = |time_in_force| Operation::Place {
            market: 0,
            order_id: 0,
            side: Side::Buy,
            price: 1,
            quantity: 1,
            time_in_force,
        };
        let build_batch = |items| Operation::Batch { mode: BatchMode::PerItem, items };
        let (order, fill_or_kill) = (build_order(TimeInForce::Gtc), build_order(TimeInForce::Fok));
        for (payload, expected) in [
            (Payload { sponsor: Some(jonquil_types::PublicKey([1; 32])), ..order.clone().into() }, 5),
            (build_batch(vec![order.clone(); 101]).into(), 202),
            (build_batch(vec![order, build_batch(vec![fill_or_kill.clone()])]).into(), 6),
            (fill_or_kill.into(), 5),
        ] {
            let costs = [RulesVersion::V4, RulesVersion::V5]
                .map(|version| compute_versioned_cost(&payload.to_bytes(), version));
            assert_eq!(costs, [1, expected]);
        }
    }
}
