//! Timeouts, retry limits and roots of trust.

use std::path::PathBuf;
use std::time::Duration;

use jonquil_types::Committee;

/// The longest block interval to which the timeouts apply unscaled.
pub(crate) const REFERENCE_BLOCK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientConfig {
    /// Timeout of each TCP handshake, and then of the WebSocket handshake.
    pub connect_timeout: Duration,
    /// Timeout of one call to one node. Keep it above the 500 ms for which a node waits for `minHeight`.
    pub request_timeout: Duration,
    /// Minimum time between two `sendTransactions` calls to one node. The first submission after an
    /// idle period is sent at once.
    pub coalescing_interval: Duration,
    /// Time from its acceptance after which a transaction is overdue, and another node is asked whether it has
    /// spread. A block interval above 200 ms lengthens it in proportion.
    pub resend_timeout: Duration,
    /// Sends of one transaction, the first included, not counting those that are refused or get `retry: otherNode`. The
    /// count restarts when a resend finds that a node has lost a transaction of the session.
    pub max_send_count: usize,
    /// Nodes that must refuse a transaction before it is reported as refused, if there are that many.
    pub max_refusal_count: usize,
    /// Nodes that one read is sent to, not counting those that cannot be connected to or lack the history. After
    /// nodes that are behind, silent or faulty, it continues with any that is known to be current.
    pub max_read_attempt_count: usize,
    /// An answer whose block is older than this, plus the block interval, is compared with the latest block of every
    /// endpoint. It is replaced if one of those is newer by as much.
    pub max_block_age: Duration,
    /// Time after the end of a validity window in which the client tries to verify the expiry.
    pub expiry_timeout: Duration,
    /// Time in which no endpoint serves a stream, after which `receive_update` fails.
    pub stream_timeout: Duration,
    /// Time after which a silent stream of an account gets a proof that it has no entry: from 2 s to one hour. Each
    /// proof has a certificate. A node can withhold an entry for this long, and a few seconds more.
    pub idle_interval: Duration,
    /// Time in which a submitted validator set change must be committed.
    pub change_timeout: Duration,
    /// Replaces the validators of the genesis file as the root of trust. Earlier heights cannot be read.
    pub trusted_checkpoint: Option<Committee>,
    /// PEM certificates of the authorities that endpoints with TLS are checked against, instead of those of the system.
    pub ca_file: Option<PathBuf>,
    /// The value of the `Authorization` header, such as `Bearer TOKEN`. Every endpoint with TLS gets it, and no other.
    pub authorization: Option<String>,
}

impl ClientConfig {
    /// A transaction that misses a block or two must not look dropped on a chain with slower blocks.
    pub(crate) fn scale_resend_timeout(&self, block_interval: Duration) -> Duration {
        self.resend_timeout.mul_f64(block_interval.div_duration_f64(REFERENCE_BLOCK_INTERVAL).max(1.0))
    }
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(2),
            request_timeout: Duration::from_millis(1500),
            coalescing_interval: jonquil_api::coalescing::FLUSH_INTERVAL,
            resend_timeout: Duration::from_secs(1),
            max_send_count: 8,
            max_refusal_count: 3,
            max_read_attempt_count: 4,
            max_block_age: Duration::from_secs(5),
            expiry_timeout: Duration::from_secs(30),
            stream_timeout: Duration::from_secs(30),
            idle_interval: jonquil_api::PROGRESS_INTERVAL,
            change_timeout: Duration::from_secs(30),
            trusted_checkpoint: None,
            ca_file: None,
            authorization: None,
        }
    }
}
