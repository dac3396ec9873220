//! The client sessions in which an overload has left a gap. The successors that were already under way cannot be
//! accepted, so they take neither credit nor a signature check.

use foldhash::HashMap;
use jonquil_mempool::Mempool;
use jonquil_submission::ClientId;
use jonquil_types::{NonceKey, Timestamp, Transaction};

/// At this size the table is cleared. A forgotten session costs only the signature checks.
const MAX_SESSION_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct RefusedSessions {
    /// The highest `valid_from` that was refused since the session's last queued transaction.
    refused_until: HashMap<(ClientId, NonceKey), Timestamp>,
}

impl RefusedSessions {
    pub(super) fn record_refusal(&mut self, client: ClientId, transaction: &Transaction) {
        if self.refused_until.len() >= MAX_SESSION_COUNT {
            self.refused_until.clear();
        }
        if transaction.is_in_session() {
            let time = self.refused_until.entry((client, transaction.get_nonce_key())).or_default();
            *time = transaction.get_window().valid_from.max(*time);
        }
    }

    /// Returns whether `transaction` follows a refused one that the pool still lacks. Otherwise it forgets the session.
    pub(super) fn check_gap(
        &mut self,
        client: ClientId,
        transaction: &Transaction,
        mempool: &Mempool,
    ) -> bool {
        !self.refused_until.is_empty()
            && self
                .refused_until
                .remove(&(client, transaction.get_nonce_key()))
                .is_some_and(|time| transaction.get_after() == Some(time) && mempool.has_gap(transaction))
    }
}
