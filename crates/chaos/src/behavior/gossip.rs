//! Origins and relays that lose or alter transactions, and nodes that lie to their clients.

use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{Action, Event, Message, Refusal};
use jonquil_gossip::Batch;
use jonquil_mempool::{AdmissionError, FeeReport, Inserted, MAX_PREFIX_CANDIDATES};
use jonquil_types::{Height, NodePhase, Timestamp, Transaction};
use rand::RngExt;

use super::forging::corrupt_signature;
use super::{Behavior, ByzantineEngine, Outgoing};

/// Each colliding transaction costs `2^bits` signatures. They share a bucket in a mempool whose
/// `prefix_bits` is at most this value.
pub(super) const COLLIDING_PREFIX_BITS: u8 = 6;
/// Post-dates a gossiped transaction, so that it stays in the mempools.
const VALID_FROM_LEAD: Duration = Duration::from_secs(30);
/// Marks the Byzantine node's own submissions, whose results the driver must not see.
const OWN_SUBMISSION_TOKEN: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct GossipState {
    /// The nonce of a pending transaction, which the next own block uses for another one.
    pub rival_nonce: Option<u64>,
    collision_count: usize,
}

/// Makes the engine gossip transactions that no account pays for, as those of the behaviors are.
pub(super) fn skip_own_fee_check(event: &mut Event) {
    if let Event::FeesChecked(FeeReport::Submission { funding, .. }) = event {
        funding.items.iter_mut().for_each(|item| item.balance = u128::MAX);
    }
}

impl ByzantineEngine {
    pub(super) fn rewrite_gossip(&mut self, behavior: Behavior, outgoing: &mut Outgoing) {
        let Message::Gossip(message) = &mut outgoing.message else { return };
        let batches = message.get_batches_mut();
        let has_own_batch = batches.iter().any(|batch| batch.origin == self.own_index);
        let has_relayed_batch = batches.iter().any(|batch| batch.origin != self.own_index);
        match behavior {
            Behavior::SelectiveGossip if has_own_batch => {
                let group = self.honest_validators.first().map(|first| self.topology.get_group(*first));
                self.take_recipients(outgoing, |peer| group.is_some_and(|group| !group.contains(&peer)));
            }
            Behavior::DroppingRelay if has_relayed_batch => self.drop_honest_recipients(outgoing),
            Behavior::CorruptingRelay => {
                batches.iter_mut().for_each(|batch| self.corrupt_batch(Arc::make_mut(batch)))
            }
            _ => {}
        }
    }

    fn corrupt_batch(&mut self, batch: &mut Batch) {
        match (self.rng.random_range(0..4), batch.transactions.first_mut()) {
            (0, Some(_)) => batch.transactions.clear(),
            (1, Some(first)) => *first = corrupt_signature(first),
            (2, _) => batch.previous_digest = Some(self.rng.random()),
            _ => batch.epoch = batch.epoch + 1,
        }
        // An origin can also sign what it has corrupted.
        if batch.origin == self.own_index && self.rng.random() {
            let transactions = std::mem::take(&mut batch.transactions);
            *batch = Batch::sign_transactions(
                transactions,
                batch.previous_digest,
                self.own_index,
                &self.key,
                &self.committee,
            );
        }
        self.record_fault();
    }

    /// Returns whether it acknowledged the submission in place of the engine.
    pub(super) fn drop_submissions(&mut self, token: u64, transaction_count: usize) -> bool {
        let is_dropped = self.is_active(Behavior::DroppedSubmissions) && transaction_count > 0;
        if is_dropped {
            self.record_fault();
            let results = vec![Ok(Inserted::New); transaction_count];
            self.actions.push(Action::Admitted { token, height: self.get_next_height() - 1, results });
        }
        is_dropped
    }

    pub(super) fn answer_submissions(
        &mut self,
        token: u64,
        height: Height,
        mut results: Vec<Result<Inserted, Refusal>>,
    ) {
        if token == OWN_SUBMISSION_TOKEN {
            return;
        }
        for result in
            results.iter_mut().filter(|result| result.is_ok() && self.is_active(Behavior::FalseRefusal))
        {
            *result = Err(AdmissionError::MempoolFull.into());
            self.record_fault();
        }
        self.actions.push(Action::Admitted { token, height, results });
    }

    fn gossip_transaction(&mut self, transaction: Transaction) {
        self.run_engine(Event::Submit {
            token: OWN_SUBMISSION_TOKEN,
            submitter: Default::default(),
            transactions: vec![transaction],
        });
    }

    pub(super) fn gossip_nonce_rival(&mut self) {
        if self.gossip.rival_nonce.is_none() && self.engine.get_phase() == NodePhase::Active {
            let nonce = self.generate_nonce();
            self.gossip_transaction(self.sign_transaction(nonce, self.now.wall + VALID_FROM_LEAD, 0));
            self.gossip.rival_nonce = Some(nonce);
        }
    }

    /// Adds one transaction per call, until the bucket holds more than a lookup visits.
    pub(super) fn gossip_prefix_collision(&mut self) {
        if self.gossip.collision_count <= MAX_PREFIX_CANDIDATES
            && self.engine.get_phase() == NodePhase::Active
        {
            self.gossip.collision_count += 1;
            let transaction = self.grind_transaction(self.now.wall + VALID_FROM_LEAD);
            self.gossip_transaction(transaction);
            self.record_fault();
        }
    }

    /// Returns a transaction whose ID has zeros in the low `COLLIDING_PREFIX_BITS` bits of its prefix.
    pub(super) fn grind_transaction(&mut self, valid_from: Timestamp) -> Transaction {
        loop {
            let transaction = self.generate_transaction(valid_from);
            if transaction.get_id().0[0].trailing_zeros() >= COLLIDING_PREFIX_BITS.into() {
                return transaction;
            }
        }
    }
}
