//! The options of a connection. They are in the query of its URL, where a node ignores what it does not know.

use std::time::Duration;

const OMIT_OUTCOMES: (&str, &str) = ("outcomes", "false");
const SPLIT_CONFIRMATIONS: (&str, &str) = ("splitConfirmations", "true");
const EARLY_RECEIPTS: (&str, &str) = ("earlyReceipts", "true");
const CERTIFICATES_ONCE: (&str, &str) = ("certificatesOnce", "true");
const BOOKS_ONCE: (&str, &str) = ("booksOnce", "true");

#[derive(Clone, Copy, Debug, Default)]
pub struct ConnectionOptions {
    /// Whether receipts are also sent decoded.
    pub has_outcomes: bool,
    /// Sends the confirmations of one block in parts, so that the client verifies one while the node encodes the
    /// next. Off by default, because only the first part has the certified header; set it in a client that caches
    /// headers. See `journal/rpc-transport.md`.
    pub splits_confirmations: bool,
    /// Sends receipts when their block is executed and the certificate when it is decided, which takes the node's
    /// commit out of the latency. Off by default, because a client could mistake an unproven receipt for a
    /// confirmation; set it in a client that verifies proofs. See `journal/early-receipts.md`.
    pub has_early_receipts: bool,
    /// Sends each certified header once, in a notification of its own, so that a lag does not enlarge the answers. Off
    /// by default, because the client must store those headers. See `journal/client-recovery.md`.
    pub sends_certificates_once: bool,
    /// Refers to an equal earlier result of `getOrderBook`, which saves a busy client half of their bytes. Off by default,
    /// because the client must store those results. See `journal/client-recovery.md`.
    pub sends_books_once: bool,
    /// A read that has waited in the node for longer is refused.
    pub read_timeout: Option<Duration>,
}

impl ConnectionOptions {
    /// The names and values that the client library sets.
    pub const LIBRARY_QUERY: [(&str, &str); 3] = [OMIT_OUTCOMES, SPLIT_CONFIRMATIONS, EARLY_RECEIPTS];
    /// Those that only a connection sets that stores the headers and the books.
    pub const DEDUPLICATION_QUERY: [(&str, &str); 2] = [CERTIFICATES_ONCE, BOOKS_ONCE];
    /// The name of the option `read_timeout`.
    pub const READ_TIMEOUT: &str = "readTimeoutMs";

    pub fn from_query(query: &str) -> Self {
        let pairs = query.split('&').filter_map(|option| option.split_once('='));
        let has_pair = |expected| pairs.clone().any(|pair| pair == expected);
        let read_timeout_ms = pairs.clone().find(|pair| pair.0 == Self::READ_TIMEOUT);
        Self {
            has_outcomes: !has_pair(OMIT_OUTCOMES),
            splits_confirmations: has_pair(SPLIT_CONFIRMATIONS),
            has_early_receipts: has_pair(EARLY_RECEIPTS),
            sends_certificates_once: has_pair(CERTIFICATES_ONCE),
            sends_books_once: has_pair(BOOKS_ONCE),
            read_timeout: read_timeout_ms.and_then(|pair| pair.1.parse().ok()).map(Duration::from_millis),
        }
    }
}
