//! The result of one transaction.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::batch::read_batch_list;
use crate::{DecodeError, FailureReason, Fill, GrantId, LinkedReceipt, OrderId};

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case", rename_all_fields = "camelCase")]
pub enum Receipt {
    /// All fields are empty or zero unless the operation has placed or reduced an order.
    Success {
        /// The fills are in matching order.
        fills: Vec<Fill>,
        /// The signer's resting orders that were cancelled to prevent a self-trade.
        #[serde_as(as = "Vec<DisplayFromStr>")]
        self_trade_order_ids: Vec<OrderId>,
        /// The quantity of the new or reduced order that rests in the book.
        #[serde_as(as = "DisplayFromStr")]
        resting_quantity: u64,
    },
    /// The transaction had no effect but the fee.
    Failure { reason: FailureReason },
    /// The order reached a limit on matches or on the state. Its fills stand, and its remainder was dropped.
    Truncated {
        fills: Vec<Fill>,
        #[serde_as(as = "Vec<DisplayFromStr>")]
        self_trade_order_ids: Vec<OrderId>,
    },
    CancelledAll {
        order_count: u32,
        /// Set if a limit of the block stopped the operation: the `from_order_id` that continues it.
        #[serde_as(as = "Option<DisplayFromStr>")]
        next_order_id: Option<OrderId>,
    },
    /// One result for each item. Only a per-item batch has failed or incomplete ones.
    Batch {
        #[borsh(deserialize_with = "read_batch_list::<_, _, 4>")]
        results: Vec<Receipt>,
    },
    /// An item of an all-or-nothing batch failed, and the transaction changed nothing but the fee.
    BatchAborted { item_index: u32, reason: FailureReason },
    KeyGranted {
        #[serde_as(as = "DisplayFromStr")]
        grant_id: GrantId,
    },
}

impl Receipt {
    /// The receipt of a successful transfer, cancel or revocation.
    pub const EMPTY_SUCCESS: Self =
        Self::Success { fills: Vec::new(), self_trade_order_ids: Vec::new(), resting_quantity: 0 };

    /// Decodes the certified bytes, which are those of a [`LinkedReceipt`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(LinkedReceipt::from_bytes(bytes)?.receipt)
    }

    /// Returns the results of a batch, or else the receipt itself.
    pub fn get_results(&self) -> &[Receipt] {
        match self {
            Self::Batch { results } => results,
            _ => std::slice::from_ref(self),
        }
    }

    /// Returns the fills of one order. Those of a batch are in [`Self::get_results`].
    pub fn get_fills(&self) -> &[Fill] {
        match self {
            Self::Success { fills, .. } | Self::Truncated { fills, .. } => fills,
            _ => &[],
        }
    }

    /// Returns why the transaction or the item changed nothing. A per-item batch itself does not fail.
    pub fn get_failure_reason(&self) -> Option<FailureReason> {
        match self {
            Self::Failure { reason } | Self::BatchAborted { reason, .. } => Some(*reason),
            _ => None,
        }
    }

    /// Whether a limit of the block stopped an order or a cancel-all before its end.
    pub fn is_incomplete(&self) -> bool {
        matches!(self, Self::Truncated { .. } | Self::CancelledAll { next_order_id: Some(_), .. })
    }
}

impl From<FailureReason> for Receipt {
    fn from(reason: FailureReason) -> Self {
        Self::Failure { reason }
    }
}
