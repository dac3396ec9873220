//! Batches: their limit, the decoding of their item lists, and their execution.

use std::io;

use borsh::BorshDeserialize;
use borsh::de::EnumExt;

use crate::budget::{Step, TRANSACTION_STEP_ALLOWANCE};
use crate::execution::TransactionContext;
use crate::{BatchMode, FailureReason, Operation, Receipt, Side};

/// A schedule-cancel, and a cancel-all with ten quotes for each of 20 markets. This many replacements fit in one
/// transaction without a memo.
pub const MAX_BATCH_ITEMS: usize = 221;
pub(crate) const MAX_VERSION_4_BATCH_ITEMS: usize = 100;
/// The variant index of [`Operation::Batch`].
pub(crate) const BATCH_OPERATION_TAG: u8 = 5;

/// Reads the items or the results of a batch. It refuses the variant `BATCH_TAG`, the batch itself, before it
/// reads that variant's fields, so that no input makes the decoder recurse.
pub(crate) fn read_batch_list<T: EnumExt, R: io::Read, const BATCH_TAG: u8>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let item_count = u32::deserialize_reader(reader)? as usize;
    if !(1..=MAX_BATCH_ITEMS).contains(&item_count) {
        return Err(io::Error::other(format!(
            "a batch has 1 to {MAX_BATCH_ITEMS} items, found {item_count}"
        )));
    }
    let mut items = Vec::with_capacity(item_count);
    for index in 0..item_count {
        let tag = u8::deserialize_reader(reader)?;
        if tag == BATCH_TAG {
            return Err(io::Error::other(format!("item {index} of the batch is itself a batch")));
        }
        items.push(T::deserialize_variant(reader, tag)?);
    }
    Ok(items)
}

impl TransactionContext<'_, '_, '_> {
    /// Whether `items` are cancel-alls whose steps suffice for every order of the account.
    fn is_certain_to_succeed(&mut self, items: &[Operation]) -> bool {
        if !self.ledger.has_version_6() || !self.ledger.has_paid_fee() {
            return false;
        }
        let is_infallible = |item: &Operation| match *item {
            // From another ID on, it takes steps for aliases too.
            Operation::CancelAll { market, from_order_id: 0 } => {
                market.is_none_or(|it| it < self.parameters.market_count && self.ledger.load_market(it))
            }
            _ => false,
        };
        items.iter().all(is_infallible) && {
            let affordable_count =
                self.ledger.count_affordable_steps(0).saturating_add(TRANSACTION_STEP_ALLOWANCE);
            self.ledger.count_account_orders()
                <= self.ledger.budget.count_available_steps(Step::Cancel).min(affordable_count)
        }
    }

    pub fn execute_batch(&mut self, mode: BatchMode, items: &[Operation]) -> Receipt {
        // It needs none of the reversible steps, which the aborted batches of others can use up.
        let mode = if mode == BatchMode::PerItem || self.is_certain_to_succeed(items) {
            BatchMode::PerItem
        } else {
            mode
        };
        self.ledger.budget.begin_batch(items.len(), mode == BatchMode::AllOrNothing);
        match mode {
            BatchMode::PerItem => {
                let results = (0..items.len())
                    .map(|index| self.execute_item(items, index).unwrap_or_else(Receipt::from));
                Receipt::Batch { results: results.collect() }
            }
            BatchMode::AllOrNothing => self.execute_all_or_nothing(items),
        }
    }

    fn execute_item(&mut self, items: &[Operation], index: usize) -> Result<Receipt, FailureReason> {
        self.item_index = index;
        self.execute_operation(&items[index], &items[index + 1..])
    }

    fn execute_all_or_nothing(&mut self, items: &[Operation]) -> Receipt {
        let (trade_count, paid_fee) = (self.ledger.trades.len(), self.ledger.paid_fee);
        let end_count = self.ledger.order_ends.len();
        self.ledger.budget.limit_batch_steps(self.ledger.count_affordable_steps(0));
        self.ledger.tables.begin_savepoint(self.ledger.overlay);
        self.ledger.truncating_limit = None;
        let execute_item = |item_index: u32| match self.execute_item(items, item_index as usize) {
            Ok(receipt) if receipt.is_incomplete() => {
                let limit = self.ledger.truncating_limit.filter(|_| self.ledger.has_version_5());
                Err((item_index, limit.unwrap_or(FailureReason::WorkLimit)))
            }
            result => result.map_err(|reason| (item_index, reason)),
        };
        let outcome: Result<Vec<Receipt>, _> = (0..items.len() as u32).map(execute_item).collect();
        self.ledger.budget.end_reversible_batch(outcome.is_err());
        self.ledger.tables.end_savepoint(self.ledger.overlay, outcome.is_err());
        match outcome {
            Ok(results) => Receipt::Batch { results },
            Err((item_index, reason)) => {
                self.ledger.reset_after_rollback(end_count);
                self.ledger.trades.truncate(trade_count);
                let step_fees = std::mem::replace(&mut self.ledger.paid_fee, paid_fee) - paid_fee;
                self.ledger.pay_fee(step_fees);
                // A restored order may have a better price than the bound that was found without it.
                let markets = items.iter().filter_map(Operation::get_market);
                for market in markets.filter(|market| *market < self.parameters.market_count) {
                    for side in [Side::Buy, Side::Sell] {
                        *self.ledger.get_min_price_rank_mut(market, side) = 0;
                    }
                }
                for item in items {
                    let inherited_alias = self.find_inherited_alias(item);
                    self.update_aliases(item, true, inherited_alias);
                }
                Receipt::BatchAborted { item_index, reason }
            }
        }
    }
}
