//! Proposers whose block breaks one validity rule, or uses a freedom of the header against others.

use std::sync::Arc;
use std::time::Duration;

use jonquil_exchange::{BatchMode, MAX_BATCH_ITEMS, MAX_MEMO_BYTES, Operation, Payload, compute_cost};
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_COST, MAX_BLOCK_TRANSACTIONS, MAX_VALIDITY_WINDOW};
use jonquil_types::{BlockId, Height, ReputationEntry, SignedChange, Timestamp, ValidatorChange};
use rand::RngExt;

use super::forging::{Bodies, Draft, Forgery, corrupt_signature};
use super::{Behavior, ByzantineEngine};

/// Inside the clock tolerance, at its edge, and far outside it.
const TIME_OFFSETS: [Duration; 3] =
    [Duration::from_millis(2500), Duration::from_millis(3050), Duration::from_secs(3600)];

impl ByzantineEngine {
    /// Returns `None` if `behavior` is of another family, or cannot apply to `draft`.
    pub(super) fn forge_invalid_block(&mut self, behavior: Behavior, mut draft: Draft) -> Option<Forgery> {
        let time = draft.position.time;
        match behavior {
            Behavior::ForgedSignature => {
                // The valid original of a pending transaction is in every mempool.
                let original = draft.transactions.pop().unwrap_or_else(|| self.generate_transaction(time));
                draft.transactions.push(corrupt_signature(&original));
            }
            Behavior::ReplayedNonce => self.append_replayed_nonce(&mut draft),
            Behavior::ExpiredTransaction => {
                let valid_from =
                    self.choose_item([time - MAX_VALIDITY_WINDOW, time + Duration::from_micros(1)]);
                draft.transactions.push(self.generate_transaction(valid_from));
            }
            Behavior::OversizedBlock => return Some(self.forge_oversized_block(draft)),
            Behavior::ExcessiveCost => self.append_expensive_batches(&mut draft),
            Behavior::WrongParent => draft.position.parent_id = BlockId(self.rng.random()),
            Behavior::ExtremeTime => {
                let (offset, parent) =
                    (self.choose_item(TIME_OFFSETS), self.engine.find_block(draft.position.parent_id));
                let parent_time = parent.map_or(Timestamp(0), |parent| parent.get_header().time);
                draft.position.time =
                    self.choose_item([time + offset, time + offset, parent_time, Timestamp(u64::MAX)]);
                draft.transactions.clear();
            }
            Behavior::FalseReputation => {
                let suspend_validator = |&validator| ReputationEntry {
                    validator,
                    absence_count: u16::MAX,
                    failure_count: u8::MAX,
                    suspended_until: Height(u64::MAX),
                    complaint_count: u8::MAX,
                };
                draft.metadata.reputation = self.honest_validators.iter().map(suspend_validator).collect();
            }
            Behavior::UnapprovedChange => draft.metadata.validator_change = Some(self.forge_change()?),
            Behavior::OmittedSigners | Behavior::InvalidCertificate => {
                self.replace_certificate(behavior, &mut draft)?
            }
            _ => return None,
        }
        Some(self.build_forgery(draft))
    }

    fn forge_change(&mut self) -> Option<Arc<SignedChange>> {
        let removed = self.committee.validators.get_validator(*self.honest_validators.first()?)?.public_key;
        let change = ValidatorChange::new(&self.committee, vec![removed], Vec::new());
        let all_signers = self.committee.validators.iter_indexes().collect();
        let (signers, signature) =
            (self.choose_item([vec![self.own_index], all_signers]), change.sign_approval(&self.key));
        Some(Arc::new(SignedChange {
            change,
            approvals: signers.into_iter().map(|it| (it, signature)).collect(),
        }))
    }

    fn append_replayed_nonce(&mut self, draft: &mut Draft) {
        let parent = self.engine.find_block(draft.position.parent_id);
        let committed = parent.and_then(|parent| parent.get_transactions().first()).cloned();
        if let Some(transaction) = committed.filter(|_| self.rng.random()) {
            return draft.transactions.push(transaction);
        }
        let (nonce, time) = (self.generate_nonce(), draft.position.time);
        draft.transactions.extend([0, 1].map(|memo_bytes| self.sign_transaction(nonce, time, memo_bytes)));
    }

    /// Appends the fewest batches whose cost exceeds `MAX_BLOCK_COST`.
    fn append_expensive_batches(&mut self, draft: &mut Draft) {
        let items = vec![Operation::CancelAll { market: None, from_order_id: 0 }; MAX_BATCH_ITEMS];
        let operation = Operation::Batch { mode: BatchMode::PerItem, items };
        let payload = Payload { sponsor: None, delegation: None, operation, memo: Vec::new() };
        for _ in 0..=MAX_BLOCK_COST / compute_cost(&payload.to_bytes()) {
            let nonce = self.generate_nonce();
            draft.transactions.push(self.sign_payload(nonce, draft.position.time, &payload));
        }
    }

    /// Receivers must refuse the header alone, so one repeated transaction is enough.
    fn forge_oversized_block(&mut self, mut draft: Draft) -> Forgery {
        let memo_bytes = self.choose_item([0, MAX_MEMO_BYTES]);
        let transaction = self.sign_transaction(0, draft.position.time, memo_bytes);
        let count = MAX_BLOCK_TRANSACTIONS.min(MAX_BLOCK_BYTES / transaction.get_size()) + 1;
        draft.transactions = vec![transaction; count];
        Forgery { bodies: Bodies::OnRequest, ..self.build_forgery(draft) }
    }
}
