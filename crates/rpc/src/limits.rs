//! Limits of the server, each with its overflow policy. `jonquil_api::limits` has those on requests.

use std::time::Duration;

/// Refused connections that are being told so get the inverse of this share of the reserved file descriptors, which is
/// 256 unless the open-file limit is low. Further ones are closed at once.
pub const REFUSED_CONNECTION_DIVISOR: usize = 8;
/// Calls in one JSON-RPC batch. A larger batch is refused whole.
pub const MAX_BATCH_CALLS: usize = 256;
/// Once the results of a batch exceed this, its further calls get `RateLimited`.
pub const MAX_BATCH_RESPONSE_BYTES: usize = 64 << 20;
/// Size of the headers of an HTTP request, and of the buffer that holds them. Larger ones get status 431.
pub const MAX_HEADER_BYTES: usize = 16 << 10;
/// A connection is closed if headers, a body or a WebSocket message take longer to arrive, or if its socket
/// accepts no output for this long.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
/// Memory of the requests on one WebSocket whose responses are not yet sent. The socket is then not read.
/// It exceeds the largest request.
pub const INPUT_WINDOW_BYTES: usize = 16 << 20;
/// The server holds one result or notification above this size outside the memory limits, and more within a share of
/// them. A further one is sent in windows if it comes from stored blocks, or else gets `RateLimited` with the retry delay.
pub const LARGE_VALUE_BYTES: usize = 32 << 20;
pub const LARGE_VALUE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A connection that reads too slowly to receive its exempt value within this time is closed when another one needs
/// the room.
pub const EXEMPT_VALUE_TIMEOUT: Duration = Duration::from_secs(60);
/// The rate of a connection is measured from this age of its exempt value on, which covers the encoding.
pub const EXEMPT_VALUE_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// Subscriptions on one WebSocket. Further ones get the JSON-RPC error -32006.
pub const MAX_CONNECTION_SUBSCRIPTIONS: usize = 1024;
/// A subscriber of confirmations with more queued bytes than this is disconnected.
pub const MAX_CONFIRMATION_BACKLOG_BYTES: usize = 64 << 20;
/// The reads and streams of a WebSocket wait while it has more unsent bytes of theirs than this.
pub const MAX_READ_BACKLOG_BYTES: usize = 256 << 10;
/// The connection of a stream that has waited this long is closed.
pub const STREAM_BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);
/// So is that of a waiting stream whose distance to the latest block has grown by this many blocks.
pub const MAX_STREAM_LAG_GROWTH: u64 = 64;
/// A stream that is as far behind, and falls further behind over this time, gets `RateLimited` with the retry delay.
pub const STREAM_CATCH_UP_PERIOD: Duration = Duration::from_secs(10);
pub const STREAM_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The turn of a stream at the disk ends after the block that takes it past this time or size.
pub const RANGE_READ_DURATION: Duration = Duration::from_millis(5);
pub const MAX_RANGE_READ_BYTES: usize = 256 << 10;
/// Encoded notifications that are kept for further subscribers get the inverse of this share of `max_buffered_bytes`,
/// because closing connections does not free them. The oldest is evicted, at the latest after the duration.
pub const SHARED_NOTIFICATION_DIVISOR: usize = 4;
pub const SHARED_NOTIFICATION_DURATION: Duration = Duration::from_secs(5);
/// A notification with more receipts or events than this is encoded on a disk thread.
pub const MAX_INLINE_NOTIFICATION_BYTES: usize = 256 << 10;

/// `MAX_HEIGHT_WAITERS`, `MAX_HELD_BYTES`, `MAX_QUEUED_DISK_READS` and the time of reads with `all` each have a reserve of
/// their own size, which is divided into this many shares. A client gets one.
pub const RESERVE_SHARE_COUNT: u32 = 32;
/// Limit on the summed sizes of the transactions in a fee hold. Further ones get `RateLimited`.
pub const MAX_HELD_BYTES: usize = 8 << 20;
/// How long a call waits for a height before it gets `NodeBehind`.
pub const HEIGHT_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// Further calls that would wait for a height get `NodeBehind` at once.
pub const MAX_HEIGHT_WAITERS: usize = 1024;
/// The large calls of one connection that are being decoded, or compete for that. Further ones wait behind them.
pub const MAX_CONNECTION_DECODINGS: usize = 3;
/// How long a `sendTransactions` call waits for its predecessor before it goes ahead. Only a call that
/// is malformed or never sent leaves a gap, so this is set above the scheduling delays of a busy node.
pub const SEQUENCE_WAIT_TIMEOUT: Duration = Duration::from_millis(500);

/// Disk reads that run at once.
pub const MAX_RUNNING_DISK_READS: usize = 2;
/// The reads of streams that run at once beside those. With the single one of a validator, the disk is idle for half of
/// the time, while the runtime starts the next.
pub const MAX_FOLLOWER_REPLAY_READS: usize = 4;
/// Reads that have turned to an archive, and no longer count as disk reads. Further ones still do.
pub const MAX_RUNNING_ARCHIVE_READS: usize = 16;
/// The disk reads of one client that run or compete with those of others. Further ones wait behind them.
pub const MAX_CLIENT_DISK_READS: usize = 2 * MAX_RUNNING_DISK_READS;
/// Disk reads that run or wait. Further ones get `RateLimited`.
pub const MAX_QUEUED_DISK_READS: usize = 256;
/// Lookups that search the disk again after a read barrier. Further ones wait.
pub const MAX_REPEATED_SEARCHES: usize = 32;
/// Blocks that one call may load from the disk. Further transactions of the call get `RateLimited`.
pub const MAX_BLOCK_LOADS_PER_CALL: usize = 16;
/// Receipt bytes in one response. Further transactions of the call get `RateLimited`.
pub const MAX_RECEIPT_BYTES_PER_CALL: usize = 16 << 20;
/// A larger receipt is encoded on a thread of its own for a call, and once for all subscribers of confirmations.
pub const MAX_INLINE_RECEIPT_BYTES: usize = 8 << 10;
/// The calls whose large receipts are encoded at once. Each client has one at a time, and its further ones wait.
pub const MAX_RUNNING_RECEIPT_ENCODINGS: usize = 2;
/// A page of history ends after the block that takes it past this size or this time.
pub const MAX_HISTORY_PAGE_BYTES: usize = 4 << 20;
pub const HISTORY_PAGE_TIMEOUT: Duration = Duration::from_millis(200);

/// Pending transactions submitted through this node, each counted once more for each further subscriber. Those of
/// the client with the most are evicted: they become `unknown`, and their subscribers are disconnected.
pub const MAX_TRACKED_TRANSACTIONS: usize = 1 << 21;
/// Transactions that are remembered as expired. The oldest become `unknown`.
pub const MAX_EXPIRED_TRANSACTIONS: usize = 65_536;

/// Committed blocks that wait for dispatch. Further ones are read from the block log.
pub const MAX_QUEUED_BLOCKS: u64 = 32;
/// An executed block sends no early receipts if this many blocks wait for dispatch, or if its receipts are larger.
pub const MAX_QUEUED_EXECUTIONS: usize = 4;
pub const MAX_EARLY_RECEIPT_BYTES: usize = 2 << 20;
/// Executed blocks that wait for their certificates. The lowest is evicted, and its commit sends its receipts again.
pub const MAX_UNCOMMITTED_EXECUTIONS: usize = 256;
/// Blocks in each block cache. The oldest is evicted.
pub const MAX_CACHED_BLOCKS: usize = 768;
/// Estimated size of each block cache. The oldest block is evicted.
pub const MAX_CACHED_BYTES: usize = 48 << 20;
/// Within the larger size, a follower also keeps the blocks of this time, from which the streams of a pause resume.
pub const FOLLOWER_CACHE_DURATION: Duration = Duration::from_secs(10);
pub const MAX_FOLLOWER_CACHED_BYTES: usize = 256 << 20;
/// The oldest is evicted.
pub const MAX_TIMELINES: usize = 1024;
