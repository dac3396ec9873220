//! The work that a block owes a transaction, which the payload alone determines.
//!
//! A block's summed cost is a rule of validity, so no transaction can lose this work to the others.

use borsh::BorshDeserialize;

use crate::batch::{BATCH_OPERATION_TAG, MAX_BATCH_ITEMS};
use crate::payload::read_prefixes;
use crate::{BatchMode, Operation, TimeInForce};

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

/// Returns 1 for each operation or batch item of the untrusted `payload`, plus its guaranteed steps. It allocates
/// nothing for a valid payload.
pub fn compute_cost(payload: &[u8]) -> u32 {
    read_cost(payload).unwrap_or(1)
}

/// Returns `None` only for a payload that does not decode.
fn read_cost(mut bytes: &[u8]) -> Option<u32> {
    read_prefixes(&mut bytes).ok()?;
    let mut item_count = 1;
    if bytes.starts_with(&[BATCH_OPERATION_TAG]) {
        (_, _, item_count) = <(u8, BatchMode, u32)>::deserialize(&mut bytes).ok()?;
        (1..=MAX_BATCH_ITEMS as u32).contains(&item_count).then_some(())?;
    }
    let mut stepping_item_count = 0;
    for _ in 0..item_count {
        stepping_item_count += usize::from(Operation::deserialize(&mut bytes).ok()?.can_take_steps());
    }
    Some(item_count + compute_guaranteed_steps(stepping_item_count))
}
