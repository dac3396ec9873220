//! A *reissued* cancel repeats one that its session has passed, and that may have executed. It spares every order
//! that the original could not have removed. See `journal/reissued-cancels.md`.

use jonquil_types::Timestamp;

use crate::Operation;
use crate::cancel_log::PageLimit;
use crate::ledger::Ledger;
use crate::schema::Order;

/// The reissue that is being executed. [`Ledger::order_origin`] then has the `valid_from` of the original.
pub(crate) struct Reissue {
    original: Operation,
    page_limit: PageLimit,
    /// `None` until an order of another key needs it.
    may_have_executed: Option<bool>,
}

impl Operation {
    /// Returns the reissue of this item of a transaction with `original_valid_from`, or `None` if it is no cancel or
    /// cancel-all. A reissue is its own.
    pub fn build_reissue(&self, original_valid_from: Timestamp) -> Option<Self> {
        match *self {
            Self::Cancel { market, order_id } => {
                Some(Self::ReissuedCancel { market, order_id, original_valid_from })
            }
            Self::CancelAll { market, from_order_id } => {
                Some(Self::ReissuedCancelAll { market, from_order_id, original_valid_from })
            }
            Self::ReissuedCancel { .. } | Self::ReissuedCancelAll { .. } => Some(self.clone()),
            _ => None,
        }
    }

    /// Returns the original of a reissue, and its `valid_from`.
    pub fn get_original(&self) -> Option<(Self, Timestamp)> {
        match *self {
            Self::ReissuedCancel { market, order_id, original_valid_from } => {
                Some((Self::Cancel { market, order_id }, original_valid_from))
            }
            Self::ReissuedCancelAll { market, from_order_id, original_valid_from } => {
                Some((Self::CancelAll { market, from_order_id }, original_valid_from))
            }
            _ => None,
        }
    }
}

impl Ledger<'_, '_> {
    /// If `item` is a reissue, returns its original, and the argument for [`Self::end_reissue`].
    pub(crate) fn begin_reissue(
        &mut self,
        item: &Operation,
        page_limit: PageLimit,
    ) -> Option<(Operation, Timestamp)> {
        let (original, original_valid_from) = item.get_original()?;
        let valid_from = self.order_origin.valid_from;
        self.order_origin.valid_from = valid_from.min(original_valid_from);
        self.reissue = Some(Reissue { original: original.clone(), page_limit, may_have_executed: None });
        Some((original, valid_from))
    }

    pub(crate) fn end_reissue(&mut self, valid_from: Timestamp) {
        (self.reissue, self.order_origin.valid_from) = (None, valid_from);
    }

    /// Whether the current item is a reissue that must not remove `order`.
    pub(crate) fn is_order_spared(&mut self, order: Order) -> bool {
        let Some(mut reissue) = self.reissue.take() else { return false };
        let origin = self.read_queue_value(order, |value| value.origin);
        // An executed original voids the earlier orders of its own key. Another key can still place one, if its clock
        // is behind or it has signed in advance.
        let is_spared = origin.valid_from > self.order_origin.valid_from
            || origin.grant_id != self.order_origin.grant_id
                && *(reissue.may_have_executed)
                    .get_or_insert_with(|| self.may_have_recorded(&reissue.original, reissue.page_limit));
        self.reissue = Some(reissue);
        is_spared
    }
}
