//! Limits of the server, each with its overflow policy. `jonquil_api::limits` has those on requests.

use std::time::Duration;

/// Further connections are closed at once.
pub const MAX_CONNECTIONS: usize = 1024;
/// Calls in one JSON-RPC batch. A larger batch is refused whole.
pub const MAX_BATCH_CALLS: u32 = 256;
/// Calls in progress on one WebSocket, and messages queued for it. The socket is then not read.
pub const MAX_CONNECTION_BACKLOG: u32 = 2048;
/// A subscriber with more queued messages than this is disconnected.
pub const MAX_SUBSCRIBER_BACKLOG: usize = 512;
/// A subscriber that has been sent this many bytes without its queue becoming empty is disconnected.
pub const MAX_SUBSCRIBER_BACKLOG_BYTES: usize = 64 << 20;

/// How long a call waits for a height before it gets `NodeBehind`.
pub const HEIGHT_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// Further calls that would wait for a height get `NodeBehind` at once.
pub const MAX_HEIGHT_WAITERS: usize = 1024;
/// How long a `sendTransactions` call waits for its predecessor before it goes ahead.
pub const SEQUENCE_WAIT_TIMEOUT: Duration = Duration::from_millis(100);

/// Disk reads that run at once.
pub const MAX_RUNNING_DISK_READS: usize = 2;
/// Disk reads that run or wait. Further ones get `RateLimited`.
pub const MAX_QUEUED_DISK_READS: usize = 256;
/// Blocks that one call may load from the disk. Further transactions of the call get `RateLimited`.
pub const MAX_BLOCK_LOADS_PER_CALL: usize = 16;
/// Receipt bytes in one response. Further transactions of the call get `RateLimited`.
pub const MAX_RECEIPT_BYTES_PER_CALL: usize = 16 << 20;

/// Pending transactions submitted through this node. Further ones get `MempoolFull`.
pub const MAX_TRACKED_TRANSACTIONS: usize = 1 << 21;
/// Connections that are notified of one transaction. The oldest is replaced.
pub const MAX_SUBSCRIBERS_PER_TRANSACTION: usize = 8;
/// Transactions that are remembered as expired. The oldest become `unknown`.
pub const MAX_EXPIRED_TRANSACTIONS: usize = 65_536;

/// Committed blocks that wait for dispatch. A further one is not notified, and is indexed from the log.
pub const MAX_QUEUED_BLOCKS: usize = 32;
/// Blocks in each of the two receipt caches. The oldest is evicted.
pub const MAX_CACHED_BLOCKS: usize = 256;
/// Transactions in each of the two receipt caches, at about 120 bytes each. The oldest block is evicted.
pub const MAX_CACHED_RECEIPTS: usize = 128 * 1024;
/// The oldest is evicted.
pub const MAX_TIMELINES: usize = 1024;
