//! Limits that both ends of a connection must know. A request past one gets `InvalidParams`.

/// Transactions in one `sendTransactions` call.
pub const MAX_SUBMISSION_COUNT: usize = 1024;
/// Size of one request. It holds `MAX_SUBMISSION_BYTES` of transactions in base64.
pub const MAX_REQUEST_BYTES: u32 = 2 << 20;
/// Summed transaction sizes that always fit in one request.
pub const MAX_SUBMISSION_BYTES: usize = 1 << 20;
/// Size of one response without decoded values. The first rules version admits a block of 1.4 million fills, each
/// with 240 bytes of receipts and events, which is 450 MiB in base64.
pub const MAX_RESPONSE_BYTES: u32 = 512 << 20;
/// Length of `knownHeights`.
pub const MAX_KNOWN_HEIGHTS: usize = 16;
/// Entries in one page of `getAccountHistory`. A larger `limit` is reduced to this.
pub const MAX_HISTORY_LIMIT: u32 = 1000;
/// `timeoutMs` of `sendTransactionAndWait`.
pub const MAX_WAIT_TIMEOUT_MS: u64 = 60_000;
