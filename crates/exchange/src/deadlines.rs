//! The dead man's switch: the block time at which all orders of an account are cancelled.
//!
//! A block starts by removing the orders of the accounts whose deadline has passed, as far as its work limits
//! allow. Until that is finished, matching cancels such an order instead of filling it. See `journal/cancel-deadlines.md`.

use std::time::Duration;

use jonquil_state::{KeyRange, VerifiedRange};
use jonquil_types::{Address, PublicKey, Timestamp};
use serde::{Deserialize, Serialize};

use crate::execution::require_condition;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{
    DEADLINE_QUEUE_TAG, LAST_PASSED_DEADLINE_KEY, build_deadline_key, build_deadline_queue_key, decode_value,
};
use crate::{
    DEADLINE_DEPOSIT_COUNT, DecodeError, FailureReason, OrderEndReason, Query, RangeRequest, Receipt,
};

/// The client library sets `valid_from` this long before the time of signing, because the block time may be behind
/// its clock. An order counts as signed before a deadline if its `valid_from` is more than this before it.
pub const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(5);
/// Accounts with a passed deadline whose orders one block removes.
pub const MAX_BLOCK_DEADLINES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelDeadlineQuery {
    pub address: Address,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelDeadline {
    pub address: Address,
    /// The last scheduled deadline, also after it has passed. `None` if there was none, or it was cleared.
    pub deadline: Option<Timestamp>,
}

/// What a block knows about all deadlines. It spares nearly every order a lookup, and affects no result.
#[derive(Default)]
pub(crate) struct DeadlineSummary {
    /// Whether the queue may have a deadline that has passed.
    has_backlog: bool,
    /// The greatest deadline that has passed and left the queue.
    last_passed: Timestamp,
}

impl Query for CancelDeadlineQuery {
    type Answer = CancelDeadline;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        vec![RangeRequest { range: KeyRange::for_key(&build_deadline_key(self.address)), limit: 1 }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<CancelDeadline, DecodeError> {
        let deadline = ranges[0].entries.first().map(|(_, value)| decode_value(value)).transpose()?;
        Ok(CancelDeadline { address: self.address, deadline })
    }
}

impl Ledger<'_, '_> {
    /// Returns the first entry of the queue, if its deadline has passed.
    fn find_passed_deadline(&mut self) -> Option<(Timestamp, Address)> {
        let (key, _) = self.overlay.iter_prefix(&[DEADLINE_QUEUE_TAG], &[DEADLINE_QUEUE_TAG]).next()?;
        let (_tag, deadline, owner): (u8, _, _) = decode_value(key).expect(SCHEMA_INVARIANT);
        let deadline = Timestamp(u64::from_be_bytes(deadline));
        (deadline <= self.block_time).then_some((deadline, PublicKey(owner)))
    }

    /// Cancels the orders of the accounts whose deadline has passed, earliest first, within the block's budget.
    pub(crate) fn cancel_expired_orders(&mut self) {
        self.deadlines.last_passed = self.get_entry(LAST_PASSED_DEADLINE_KEY).unwrap_or_default();
        for _ in 0..MAX_BLOCK_DEADLINES {
            let Some((deadline, owner)) = self.find_passed_deadline() else { return };
            self.account = owner;
            self.budget.begin_transaction(owner, 0);
            let (_, next_order_id) = self.cancel_all_orders(owner, None, 0, None, OrderEndReason::Deadline);
            self.flush_order_count();
            self.delete_unused_balances();
            if next_order_id.is_some() {
                break;
            }
            self.overlay.delete_value(&build_deadline_queue_key(deadline, owner));
            if deadline > self.deadlines.last_passed {
                self.deadlines.last_passed = deadline;
                self.put_entry(LAST_PASSED_DEADLINE_KEY, &deadline);
            }
        }
        self.deadlines.has_backlog = true;
    }

    fn get_passed_deadline(&self, owner: Address) -> Option<Timestamp> {
        self.get_entry(&build_deadline_key(owner)).filter(|deadline| *deadline <= self.block_time)
    }

    /// Whether the deadline of `owner` has passed, and the removal of its orders is unfinished.
    #[inline]
    pub(crate) fn is_expiring(&self, owner: Address) -> bool {
        let is_queued =
            |deadline| self.overlay.get_value(&build_deadline_queue_key(deadline, owner)).is_some();
        self.deadlines.has_backlog && self.get_passed_deadline(owner).is_some_and(is_queued)
    }

    /// Fails if a passed deadline also covers the new orders of the current transaction. Otherwise an order that was
    /// in flight when its sender died would rest without a deadline.
    #[inline]
    pub(crate) fn check_deadline(&self) -> Result<(), FailureReason> {
        let signed_at = self.order_origin.valid_from + CLOCK_SKEW_ALLOWANCE;
        let is_late = signed_at < self.deadlines.last_passed
            && self.get_passed_deadline(self.account).is_some_and(|deadline| signed_at < deadline);
        require_condition(!is_late && !self.is_expiring(self.account), FailureReason::DeadlinePassed)
    }

    /// Replaces the deadline of the current account. It fails rather than revive an expired order.
    pub(crate) fn schedule_cancel(&mut self, deadline: Option<Timestamp>) -> Result<Receipt, FailureReason> {
        let (owner, key) = (self.account, build_deadline_key(self.account));
        let has_expired_orders = self.is_expiring(owner) && self.count_account_orders() > 0;
        require_condition(!has_expired_orders, FailureReason::DeadlinePassed)?;
        if let Some(old_deadline) = self.get_entry(&key) {
            self.overlay.delete_value(&build_deadline_queue_key(old_deadline, owner));
        } else if deadline.is_some() {
            require_condition(
                !self.is_state_full() || self.count_account_orders() > 0,
                FailureReason::StateFull,
            )?;
            let deposit = self.compute_deposit(DEADLINE_DEPOSIT_COUNT);
            self.pay_deposit(deposit.into())?;
            self.record_entry_deposit(&key, deposit);
        }
        if let Some(deadline) = deadline {
            self.put_entry(&key, &deadline);
            self.put_entry(&build_deadline_queue_key(deadline, owner), &());
            self.deadlines.has_backlog |= deadline <= self.block_time;
        } else {
            self.delete_and_refund_entry(&key);
        }
        Ok(Receipt::EMPTY_SUCCESS)
    }
}
