//! Decides before its first write whether a fill-or-kill order fills whole, so that it needs no rollback.

use crate::FailureReason;
use crate::book::NewOrder;
use crate::budget::Step;
use crate::execution::require_condition;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{QueueEntry, build_queue_prefix, convert_price_rank};

impl Ledger<'_, '_> {
    /// The orders that a failed check has read count as skips, so that it cannot use up the matches of the block.
    pub(crate) fn check_complete_fill(&mut self, order: NewOrder) -> Result<(), FailureReason> {
        self.limit_order_steps(order);
        let mut step_count = 0;
        self.count_fill_steps(order, &mut step_count)
            .inspect_err(|_| (0..step_count).for_each(|_| _ = self.budget.take_step(Step::Skip)))
    }

    fn count_fill_steps(&mut self, order: NewOrder, step_count: &mut u32) -> Result<(), FailureReason> {
        let max_step_count =
            self.budget.count_available_steps(Step::Match).min(self.budget.count_available_steps(Step::Skip));
        let (best, level) = self.find_crossing_level(order.level).ok_or(FailureReason::NotFilled)?;
        let (prefix, mut start) =
            (build_queue_prefix(best.market, best.side), best.build_queue_key(level.min_sequence));
        let (limit_rank, mut remaining_quantity) =
            (convert_price_rank(best.side, order.level.price), order.quantity);
        loop {
            let count = (*step_count as usize).clamp(1, PREFETCH_BATCH_LENGTH);
            let entries = self.list_queue_entries(&prefix, &start, count);
            require_condition(!entries.is_empty(), FailureReason::NotFilled)?;
            for QueueEntry { owner, order_id } in entries {
                let maker = self.get_order(owner, order_id).expect(SCHEMA_INVARIANT);
                require_condition(
                    convert_price_rank(best.side, maker.level.price) <= limit_rank,
                    FailureReason::NotFilled,
                )?;
                require_condition(*step_count < max_step_count, FailureReason::WorkLimit)?;
                *step_count += 1;
                if owner != order.owner && !self.is_expiring(owner) {
                    remaining_quantity = remaining_quantity.saturating_sub(maker.quantity);
                }
                if remaining_quantity == 0 {
                    return Ok(());
                }
                start = maker.level.build_queue_key(maker.sequence + 1);
            }
        }
    }
}
