//! The fee for each step beyond the allowance of a transaction, which puts a price on the work limits of a block.
//!
//! An item takes only the steps that are affordable before it starts, so an empty balance buys none. The exception is
//! a cancel that cannot be undone: placing its order has paid for it.

use crate::book::NewOrder;
use crate::execution::Request;
use crate::ledger::Ledger;
use crate::{Operation, QUOTE_ASSET, TRANSACTION_STEP_ALLOWANCE};

/// Returns the step fee of a new network that states none.
pub fn compute_default_step_fee(fee: u64) -> u64 {
    fee.div_ceil(10)
}

impl Ledger<'_, '_> {
    /// Whether `request` has a cancel-all that `sponsor_funds` may not complete, and the current account has more.
    /// A transaction has one payer, so the account then pays for all of it.
    pub(crate) fn can_account_cancel_more(&self, request: &Request, sponsor_funds: u128) -> bool {
        let mut items = request.payload.iter().flat_map(|payload| payload.operation.get_items());
        self.step_fee > 0 && items.any(|item| matches!(item, Operation::CancelAll { .. })) && {
            let step_count =
                self.read_order_count(self.account).count.saturating_sub(TRANSACTION_STEP_ALLOWANCE);
            let max_fee = u128::from(self.fee) + u128::from(self.step_fee) * u128::from(step_count);
            sponsor_funds < max_fee.min(self.get_balance(self.account, QUOTE_ASSET).free)
        }
    }

    /// A transaction that has not paid its fee must change no balance unless it succeeds, so it can pay nothing.
    fn get_step_funds(&self) -> u128 {
        if self.has_paid_fee() { self.get_payer_funds() } else { 0 }
    }

    /// Returns the steps that the payer can afford beside `reserved_amount`.
    pub(crate) fn count_affordable_steps(&self, reserved_amount: u128) -> u32 {
        if self.step_fee == 0 {
            return u32::MAX;
        }
        let funds =
            self.get_step_funds().saturating_sub(reserved_amount).min((u64::MAX - self.paid_fee).into());
        (funds as u64 / self.step_fee).try_into().unwrap_or(u32::MAX)
    }

    /// Leaves `order` its hold and its deposits.
    pub(crate) fn limit_order_steps(&mut self, order: NewOrder) {
        if self.step_fee > 0 {
            self.budget.limit_item_steps(self.count_affordable_steps(self.compute_order_funds(order)));
        }
    }

    pub(crate) fn pay_step_fees(&mut self) {
        if self.step_fee > 0 && self.has_paid_fee() {
            let amount = self.step_fee.saturating_mul(self.budget.take_unpaid_steps().into());
            self.pay_fee(self.get_step_funds().min(amount.min(u64::MAX - self.paid_fee).into()) as u64);
        }
    }
}
