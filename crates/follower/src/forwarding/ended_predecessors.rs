//! The forwarded transactions whose window has ended or soon ends, and the pending ones that the upstreams refuse for
//! good. Validators accept nothing that names them, so a successor is sent with their own predecessor instead.

use std::collections::VecDeque;

use foldhash::HashMap;
use jonquil_types::{Address, PredecessorId, Timestamp, Transaction};

/// Beyond this count the oldest record is dropped. The client of its successor can still resend that.
const MAX_RECORD_COUNT: usize = 65_536;
/// Predecessors are not signed, and so may form a cycle.
const MAX_STEP_COUNT: usize = 64;

struct Record {
    expires_at: Timestamp,
    /// The number of the newest submission at the time of the record.
    last_number: u64,
    replacement: Option<PredecessorId>,
    /// A refused transaction may become valid, so later submissions still wait for it.
    is_refused: bool,
}

#[derive(Default)]
pub(super) struct EndedPredecessors {
    /// The key is the signer and the nonce.
    records: HashMap<(Address, u64), Record>,
    keys: VecDeque<(Address, u64)>,
}

impl EndedPredecessors {
    /// `replacement` is what must still precede the successors of `transaction`.
    pub fn record_end(
        &mut self,
        transaction: &Transaction,
        replacement: Option<PredecessorId>,
        last_number: u64,
        is_refused: bool,
    ) {
        let (key, expires_at) =
            ((transaction.get_signer(), transaction.get_nonce()), transaction.get_window().expires_at);
        if self.records.insert(key, Record { expires_at, last_number, replacement, is_refused }).is_none() {
            self.keys.push_back(key);
        }
        if self.keys.len() > MAX_RECORD_COUNT {
            self.keys.pop_front().and_then(|key| self.records.remove(&key));
        }
    }

    pub fn remove_record(&mut self, transaction: &Transaction) {
        self.records.remove(&(transaction.get_signer(), transaction.get_nonce()));
    }

    /// Returns what the submission `number` of `signer` has to name instead of `predecessor`.
    pub fn resolve_predecessor(
        &self,
        signer: Address,
        number: u64,
        mut predecessor: PredecessorId,
    ) -> Option<PredecessorId> {
        for _ in 0..MAX_STEP_COUNT {
            // A nonce alone may name a new transaction that has reused it after the record.
            let is_named = |record: &&Record| match predecessor.expires_at {
                Some(time) => {
                    time == record.expires_at && (number <= record.last_number || !record.is_refused)
                }
                None => number <= record.last_number,
            };
            let Some(record) = self.records.get(&(signer, predecessor.nonce)).filter(is_named) else { break };
            predecessor = record.replacement?;
        }
        Some(predecessor)
    }
}
