//! The nonces and session floors that this follower has seen. A refusal for them is final, and an upstream may lie.

use foldhash::HashMap;
use jonquil_mempool::{AdmissionError, ReplaySet};
use jonquil_rpc::Refusal;
use jonquil_types::{Block, NonceKey, Timestamp, Transaction, TransactionId};

use super::item::Item;

/// Two transactions conflict if they have one nonce, or one session and `valid_from`.
type ConflictKey = (NonceKey, Option<Timestamp>);

fn get_conflict_key(transaction: &Transaction) -> ConflictKey {
    let valid_from = transaction.is_in_session().then(|| transaction.get_window().valid_from);
    (transaction.get_nonce_key(), valid_from)
}

pub(super) struct KnownNonces {
    /// Lacks the blocks that the forwarder has not seen.
    committed: ReplaySet,
    /// The number of unconfirmed transactions with each key, and the ID of the first.
    unconfirmed_counts: HashMap<ConflictKey, (u32, TransactionId)>,
}

impl KnownNonces {
    pub fn new() -> Self {
        Self { committed: ReplaySet::new(rand::random()), unconfirmed_counts: HashMap::default() }
    }

    pub fn record_block(&mut self, block: &Block) {
        self.committed.advance_time(block.get_header().time);
        block
            .get_transactions()
            .iter()
            .for_each(|transaction| self.committed.insert_transaction(transaction));
    }

    pub fn add_unconfirmed(&mut self, transaction: &Transaction) {
        self.unconfirmed_counts
            .entry(get_conflict_key(transaction))
            .or_insert((0, transaction.get_id()))
            .0 += 1;
    }

    pub fn remove_unconfirmed(&mut self, transaction: &Transaction) {
        let key = get_conflict_key(transaction);
        if let Some((count @ 2.., id)) = self.unconfirmed_counts.remove(&key) {
            self.unconfirmed_counts.insert(key, (count - 1, id));
        }
    }

    /// Returns the unconfirmed transaction that an upstream needs before it accepts `item`.
    pub fn find_predecessor(&self, item: &Item) -> Option<TransactionId> {
        let key = (item.transaction.get_nonce_key(), Some(item.get_required_floor()?));
        self.unconfirmed_counts.get(&key).map(|(_, id)| *id)
    }

    /// Returns a lower bound of the committed floor of the session of `transaction`.
    pub fn get_floor(&self, transaction: &Transaction) -> Option<Timestamp> {
        self.committed.get_session_floor(transaction.get_nonce_key(), self.committed.get_committed_time())
    }

    /// Whether no later block can include `transaction`. A used nonce can be released, but a floor only rises.
    pub fn is_excluded(&self, transaction: &Transaction) -> bool {
        transaction.get_window().expires_at <= self.committed.get_committed_time()
            || transaction.is_in_session() && self.committed.is_replayed(transaction)
    }

    /// Whether the unconfirmed `transaction` conflicts with another.
    pub fn has_rival(&self, transaction: &Transaction) -> bool {
        self.unconfirmed_counts.get(&get_conflict_key(transaction)).is_some_and(|(count, _)| *count > 1)
    }

    /// Returns `refusal` of the unconfirmed `transaction`, or what this node knows if `refusal` is about the nonce.
    pub fn verify_refusal(&self, transaction: &Transaction, refusal: Refusal) -> Refusal {
        use AdmissionError::{NonceConflict, NonceUnverified, NonceUsed};
        if !matches!(refusal, Refusal::Refused(NonceUsed | NonceConflict | NonceUnverified)) {
            refusal
        } else if self.committed.is_replayed(transaction) {
            NonceUsed.into()
        } else if self.has_rival(transaction) {
            NonceConflict.into()
        } else {
            NonceUnverified.into()
        }
    }
}
