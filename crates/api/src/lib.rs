//! Parameters, results, errors and write coalescing of the JSON-RPC interface, for server and client.
//!
//! Nothing here is verified: a value of these types is what a node claims.

mod accounts;
mod block_proofs;
mod certificates;
pub mod coalescing;
mod encoding;
mod error;
mod history_range;
pub mod limits;
pub mod locks;
mod options;
mod parameters;
mod result_slots;
mod results;
mod streams;
mod validators;

pub use accounts::*;
pub use block_proofs::*;
pub use certificates::*;
pub use encoding::{Base64, DecodeError, Encoded};
pub use error::{ErrorData, ErrorKind, RetryHint, RpcError, format_truncated};
pub use history_range::*;
pub use options::ConnectionOptions;
pub use parameters::*;
pub use result_slots::*;
pub use results::*;
pub use streams::*;
pub use validators::*;

/// Method names.
pub mod methods {
    pub const SEND_TRANSACTION: &str = "sendTransaction";
    pub const SEND_TRANSACTION_AND_WAIT: &str = "sendTransactionAndWait";
    pub const SEND_TRANSACTIONS: &str = "sendTransactions";
    pub const GET_TRANSACTION: &str = "getTransaction";
    pub const GET_ACCOUNT: &str = "getAccount";
    pub const GET_ACCOUNT_HISTORY: &str = "getAccountHistory";
    pub const GET_ORDER_BOOK: &str = "getOrderBook";
    pub const GET_ORDER: &str = "getOrder";
    pub const GET_ORDER_HISTORY: &str = "getOrderHistory";
    pub const GET_ALLOWANCE: &str = "getAllowance";
    pub const GET_OPEN_ORDERS: &str = "getOpenOrders";
    pub const GET_TRADE_KEYS: &str = "getTradeKeys";
    pub const GET_CANCEL_DEADLINE: &str = "getCancelDeadline";
    pub const GET_PARAMETERS: &str = "getParameters";
    pub const GET_BLOCK: &str = "getBlock";
    pub const GET_HEIGHT_AT_TIME: &str = "getHeightAtTime";
    pub const GET_BLOCK_PROOF: &str = "getBlockProof";
    pub const GET_STATUS: &str = "getStatus";
    pub const GET_BLOCK_TIMELINES: &str = "getBlockTimelines";
    pub const GET_VALIDATOR_ACTIVITY: &str = "getValidatorActivity";
    pub const GET_LINKS: &str = "getLinks";
    pub const GET_EVIDENCE: &str = "getEvidence";
    pub const GET_VALIDATOR_CHANGES: &str = "getValidatorChanges";
    pub const SEND_VALIDATOR_CHANGE: &str = "sendValidatorChange";
    pub const WATCH_CERTIFICATES: &str = "watchCertificates";
    pub const DISCOVER: &str = "rpc.discover";

    /// The three method names of one subscription.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
    pub struct SubscriptionMethods {
        pub subscribe: &'static str,
        pub notification: &'static str,
        pub unsubscribe: &'static str,
    }

    pub const CONFIRMATIONS: SubscriptionMethods = SubscriptionMethods {
        subscribe: "subscribeConfirmations",
        notification: "confirmations",
        unsubscribe: "unsubscribeConfirmations",
    };
    pub const BLOCKS: SubscriptionMethods = SubscriptionMethods {
        subscribe: "subscribeBlocks",
        notification: "block",
        unsubscribe: "unsubscribeBlocks",
    };
    pub const ACCOUNT: SubscriptionMethods = SubscriptionMethods {
        subscribe: "subscribeAccount",
        notification: "account",
        unsubscribe: "unsubscribeAccount",
    };
    pub const FILLS: SubscriptionMethods = SubscriptionMethods {
        subscribe: "subscribeFills",
        notification: "fills",
        unsubscribe: "unsubscribeFills",
    };
    pub const FEES: SubscriptionMethods = SubscriptionMethods {
        subscribe: "subscribeFees",
        notification: "fees",
        unsubscribe: "unsubscribeFees",
    };
    pub const BOOK: SubscriptionMethods = SubscriptionMethods {
        subscribe: "subscribeBook",
        notification: "book",
        unsubscribe: "unsubscribeBook",
    };
}
