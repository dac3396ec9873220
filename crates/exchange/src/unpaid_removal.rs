//! Executes a removal whose payer lacks the fee: in a block, and on trial for admission. Both run the same code, so
//! whatever admission accepts takes effect if it is alone in the next block.

use jonquil_state::{OverlayBuilder, State};
use jonquil_types::{Address, RulesVersion};

use crate::budget::{MAX_UNFUNDED_CANCELS, WorkBudget};
use crate::execution::TransactionContext;
use crate::ledger::Ledger;
use crate::schema::{Balance, InlineBytes, OrderOrigin, build_order_key};
use crate::{FailureReason, FormerId, Operation, QUOTE_ASSET, Receipt};

impl TransactionContext<'_, '_, '_> {
    /// Applies from rules version 6 on. `operation` takes effect only if it removes an entry, and either what it releases
    /// pays the fee, or the removal is prepaid. Its steps count even if it is undone.
    pub fn execute_unpaid_removal(&mut self, operation: &Operation) -> Result<Receipt, FailureReason> {
        let end_count = self.ledger.order_ends.len();
        self.ledger.sponsored_removal_count = 0;
        self.ledger.unpaid_end_count = (!operation.is_complete_cancel_all()).then_some(end_count);
        self.ledger.tables.begin_savepoint(self.ledger.overlay);
        let result = self.execute_operation(operation, &[]);
        let ledger = &mut *self.ledger;
        ledger.unpaid_end_count = None;
        ledger.flush_order_count();
        ledger.delete_unused_balances();
        // One sponsored batch would otherwise buy a free transaction per order, for none of the account's own funds.
        let order_count = ledger.order_ends.len() - end_count;
        let is_prepaid = order_count == 0
            || ledger.sponsored_removal_count < order_count
            || operation.is_complete_cancel_all();
        let is_effective = result.as_ref().is_ok_and(Receipt::has_removed_entry)
            && (ledger.pay_fee(ledger.fee) || is_prepaid);
        ledger.tables.end_savepoint(ledger.overlay, !is_effective);
        if !is_effective {
            ledger.reset_after_rollback(end_count);
            return Err(FailureReason::InsufficientFee);
        }
        ledger.pay_step_fees();
        result
    }
}

impl Ledger<'_, '_> {
    /// Returns how many more orders a cancel-all can remove while its transaction may still be undone for its fee.
    pub(crate) fn count_unfunded_cancels(&self) -> Option<usize> {
        let order_count = self.order_ends.len() - self.unpaid_end_count?;
        (self.sponsored_removal_count == order_count && self.get_payer_funds() < self.fee.into())
            .then(|| MAX_UNFUNDED_CANCELS.saturating_sub(order_count))
    }
}

/// Executes the removal `operation` of `account` on a discarded overlay, as if `account` could not pay the fee. It has only
/// the steps that a full block leaves an account, because nobody pays for them. Returns the state key of the first entry
/// that it removes, if it takes effect.
///
/// `state` must have had a block of rules version 5 or later, which counts and indexes the orders.
pub(crate) fn execute_removal_trial(
    state: &State,
    account: Address,
    origin: OrderOrigin,
    operation: &Operation,
    former_ids: &[FormerId],
) -> Option<InlineBytes> {
    let mut overlay = OverlayBuilder::new(state);
    let ledger = &mut Ledger::new(&mut overlay);
    let parameters = &ledger.load_parameters(RulesVersion::LATEST)?;
    ledger.load_cancel_log();
    (ledger.account, ledger.order_origin, ledger.budget) = (account, origin, WorkBudget::for_full_block());
    ledger.budget.begin_transaction(account, operation.count_guaranteed_steps());
    let free = ledger.get_balance(account, QUOTE_ASSET).free;
    if free >= parameters.fee.into() {
        ledger.change_balance(account, QUOTE_ASSET, Balance::default(), Balance { free, held: 0 });
    }
    let mut context = TransactionContext {
        ledger,
        parameters,
        owner: account,
        voided_orders: Default::default(),
        former_ids,
        item_index: 0,
    };
    context.execute_unpaid_removal(operation).ok()?;
    let order_key = ledger.order_ends.first().map(|(_, end)| build_order_key(account, end.order_id));
    order_key.or_else(|| operation.build_revoked_key(account))
}
