//! Parameters. Each method takes one JSON object, in which an unknown member is an error.

use jonquil_exchange::{MarketId, OrderId, Position};
use jonquil_types::{Address, Height, Timestamp, TransactionId};
use serde::{Deserialize, Serialize};
use serde_with::{As, DisplayFromStr};

use crate::Base64;

const DEFAULT_BOOK_DEPTH: u32 = 10;
const DEFAULT_PAGE_LIMIT: u32 = 100;
const DEFAULT_WAIT_TIMEOUT_MS: u64 = 10_000;

/// Defines the parameters of a read: the given members, then those that every read takes.
macro_rules! define_read_parameters {
    ($(#[$documentation:meta])* $name:ident { $($members:tt)* }) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, Serialize, Deserialize)]
        #[serde(rename_all = "camelCase", deny_unknown_fields)]
        pub struct $name {
            $($members)*
            /// The node answers only once it has committed this height.
            #[serde(default)]
            pub min_height: Height,
            /// Heights whose certified header the caller has, and which the answer therefore omits.
            #[serde(default)]
            pub known_heights: Vec<Height>,
        }
    };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendTransactionParameters {
    pub transaction: Base64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct SendAndWaitParameters {
    pub transaction: Base64,
    /// The node answers `pending` after this time.
    #[serde(default = "get_default_timeout")]
    pub timeout_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendTransactionsParameters {
    pub transactions: Vec<Base64>,
    /// Number of this call on its connection, from 0. Concurrent calls are admitted in this order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sequence: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum BlockDetail {
    #[default]
    Header,
    TransactionIds,
    /// The transactions and their receipts.
    Full,
}

define_read_parameters!(GetTransactionParameters {
    pub id: TransactionId,
    /// The start of the transaction's validity window. A node needs no earlier block to answer `unknown`.
    #[serde(default)]
    pub valid_from: Timestamp,
});

define_read_parameters!(GetAccountParameters {
    pub address: Address,
    /// Omits `value` from the result.
    #[serde(default)]
    pub proof_only: bool,
});

define_read_parameters!(GetParametersParameters {
    #[serde(default)]
    pub proof_only: bool,
});

define_read_parameters!(GetAccountHistoryParameters {
    pub address: Address,
    /// The newest entry of the page: `next_cursor` of the previous page.
    pub cursor: Option<Position>,
    /// The four bounds of a [`crate::HistoryRange`]. A cursor replaces the upper ones.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_height: Option<Height>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_height: Option<Height>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_time: Option<Timestamp>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to_time: Option<Timestamp>,
    #[serde(default = "get_default_limit")]
    pub limit: u32,
    #[serde(default)]
    pub proof_only: bool,
});

define_read_parameters!(GetOrderBookParameters {
    pub market: MarketId,
    #[serde(default = "get_default_depth")]
    pub depth: u32,
    #[serde(default)]
    pub proof_only: bool,
});

define_read_parameters!(GetOrderParameters {
    pub address: Address,
    #[serde(with = "As::<DisplayFromStr>")]
    pub order_id: OrderId,
    #[serde(default)]
    pub proof_only: bool,
});

define_read_parameters!(GetAllowanceParameters {
    pub address: Address,
    pub sponsor: Address,
    #[serde(default)]
    pub proof_only: bool,
});

define_read_parameters!(GetOpenOrdersParameters {
    pub address: Address,
    /// Exclusive: the last order ID of the previous page.
    #[serde(default, with = "As::<Option<DisplayFromStr>>")]
    pub after_order_id: Option<OrderId>,
    /// Ignores `limit`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all: bool,
    #[serde(default = "get_default_limit")]
    pub limit: u32,
    #[serde(default)]
    pub proof_only: bool,
});

define_read_parameters!(GetBlockParameters {
    /// The latest block by default.
    pub height: Option<Height>,
    #[serde(default)]
    pub detail: BlockDetail,
});

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct GetBlockTimelinesParameters {
    #[serde(default)]
    pub from_height: Height,
}

fn get_default_depth() -> u32 {
    DEFAULT_BOOK_DEPTH
}

fn get_default_limit() -> u32 {
    DEFAULT_PAGE_LIMIT
}

fn get_default_timeout() -> u64 {
    DEFAULT_WAIT_TIMEOUT_MS
}
