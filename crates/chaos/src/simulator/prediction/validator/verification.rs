//! The verification threads, around the node's admission code. A validator pays for each signature that is new
//! to it, but takes the verdict from the environment.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};

use foldhash::quality::SeedableRandomState;
use jonquil_engine::{Event, Message, SyncResponse, TransactionSource};
use jonquil_node::queues::{AdmissionState, BatchSummary, Input, Lane, SignatureCache};
use jonquil_types::{
    BlockId, Certificate, MonotonicTime, Signature, Transaction, TransactionId, VerifiedTransaction,
    verify_transactions,
};

use super::{Step, Validator};
use crate::simulator::prediction::environment::Environment;

/// The `verify-block` thread merges repair jobs up to this many signatures.
const REPAIR_BATCH_SIGNATURES: usize = 256;
/// Slots per validator in the direct-mapped cache of votes and proposals.
const STATEMENT_SLOTS_PER_VALIDATOR: usize = 128;

pub(super) struct Verification {
    pub admission: AdmissionState,
    pub certificates: VecDeque<(BlockId, Certificate)>,
    pub repairs: VecDeque<(TransactionSource, Vec<Transaction>)>,
    thread_count: u64,
    wake_at: MonotonicTime,
    taken_batch_count: u64,
    delivered_batch_count: u64,
    /// The batches that wait for their turn or for the engine, by number, with the times when they were taken.
    verified_batches: BTreeMap<u64, (Vec<Input>, BatchSummary, MonotonicTime)>,
    /// Whether this validator has verified each transaction of the load.
    verified_flags: Vec<bool>,
    signature_prefixes: Vec<u64>,
}

/// One validator's view of the shared verdicts, which adds up what their verification would cost.
struct MeteredCache<'a> {
    environment: &'a Environment,
    verified_flags: RefCell<&'a mut [bool]>,
    cost: RefCell<f64>,
}

impl<'a> MeteredCache<'a> {
    fn new(verified_flags: &'a mut Vec<bool>, environment: &'a Environment) -> Self {
        verified_flags.resize(environment.transactions.len(), false);
        Self { environment, verified_flags: RefCell::new(verified_flags), cost: RefCell::new(0.0) }
    }
}

impl SignatureCache for MeteredCache<'_> {
    fn find_cached(&self, transactions: &[Transaction]) -> Vec<bool> {
        let flags = self.verified_flags.borrow();
        transactions
            .iter()
            .map(|item| self.environment.find_transaction(item).is_some_and(|index| flags[index]))
            .collect()
    }

    fn verify_transactions(
        &self,
        transactions: Vec<Transaction>,
    ) -> Vec<Result<VerifiedTransaction, TransactionId>> {
        let (environment, mut flags, mut new_count) = (self.environment, self.verified_flags.borrow_mut(), 0);
        let verify_transaction = |transaction| {
            let index = environment.find_transaction(&transaction);
            new_count += usize::from(index.is_none_or(|index| !std::mem::replace(&mut flags[index], true)));
            match index {
                Some(index) => Ok(environment.transactions[index].clone()),
                None => verify_transactions(environment.chain_id, vec![transaction]).remove(0),
            }
        };
        let results: Vec<_> = transactions.into_iter().map(verify_transaction).collect();
        // A batch that fails is verified again, one signature at a time.
        let repeated_count = if results.iter().all(Result::is_ok) { 0 } else { new_count };
        *self.cost.borrow_mut() += environment.costs.compute_signature_cost(new_count)
            + repeated_count as f64 * environment.costs.vote_signature;
        results
    }
}

impl Verification {
    pub fn new(thread_count: usize, environment: &Environment) -> Self {
        let (validator_count, start) = (environment.regions.len(), environment.to_instant(MonotonicTime(0)));
        Self {
            admission: AdmissionState::new(
                validator_count,
                thread_count,
                SeedableRandomState::fixed(),
                start,
            ),
            certificates: VecDeque::new(),
            repairs: VecDeque::new(),
            thread_count: thread_count as u64,
            wake_at: MonotonicTime(0),
            taken_batch_count: 0,
            delivered_batch_count: 0,
            verified_batches: BTreeMap::new(),
            verified_flags: Vec::new(),
            signature_prefixes: vec![0; STATEMENT_SLOTS_PER_VALIDATOR * validator_count],
        }
    }

    pub fn get_wake_time(&self) -> MonotonicTime {
        self.wake_at
    }

    pub fn screen_transactions(
        &mut self,
        transactions: &[Transaction],
        now: MonotonicTime,
        environment: &Environment,
    ) -> Vec<bool> {
        let cache = MeteredCache::new(&mut self.verified_flags, environment);
        self.admission.screen_transactions(transactions, &cache, environment.to_instant(now))
    }

    /// Returns the number of vote and proposal signatures in `event` that were not cached.
    pub fn cache_message(&mut self, event: &Event) -> usize {
        let Event::Message { message, .. } = event else { return 0 };
        match message.as_message() {
            Message::Certificate(certificate) => self.cache_certificate(certificate),
            Message::SyncResponse(SyncResponse::Block(certified)) => {
                self.cache_certificate(&certified.certificate)
            }
            Message::Propagation(message) => {
                self.cache_signatures(message.get_proposal().map(|signed| signed.signature))
            }
            message => self.cache_signatures(message.get_votes().iter().map(|signed| signed.signature)),
        }
    }

    fn cache_certificate(&mut self, certificate: &Certificate) -> usize {
        self.cache_signatures(certificate.iter_votes().map(|signed| signed.signature))
    }

    fn cache_signatures(&mut self, signatures: impl IntoIterator<Item = Signature>) -> usize {
        let is_new = |signature: &Signature| {
            let prefix = u64::from_le_bytes(signature.0.as_chunks().0[0]);
            let slot = prefix as usize % self.signature_prefixes.len();
            std::mem::replace(&mut self.signature_prefixes[slot], prefix) != prefix
        };
        signatures.into_iter().filter(is_new).count()
    }
}

impl Validator {
    pub(super) fn verify_mempool_batch(&mut self, environment: &Environment) -> Option<Step> {
        let verification = &mut self.verification;
        // A thread blocks until the engine's queue has accepted its batch.
        if verification.taken_batch_count - verification.delivered_batch_count == verification.thread_count {
            return None;
        }
        let batch = verification.admission.take_batch(environment.to_instant(self.now))?;
        verification.taken_batch_count += 1;
        verification.wake_at = environment.to_virtual_time(verification.admission.get_next_batch_time());
        let (number, taken_at) = (batch.number, self.now);
        let cache = MeteredCache::new(&mut verification.verified_flags, environment);
        let (inputs, summary) = batch.verify_jobs(&cache);
        Some(Step::new(cache.cost.take(), move |validator, _| {
            validator.verification.verified_batches.insert(number, (inputs, summary, taken_at));
            validator.deliver_verified_batches();
        }))
    }

    pub(super) fn deliver_verified_batches(&mut self) {
        let verification = &mut self.verification;
        while self.inbox.has_admission_capacity()
            && let Some((inputs, summary, taken_at)) =
                verification.verified_batches.remove(&verification.delivered_batch_count)
        {
            self.inbox.push_inputs(inputs.into_iter().map(|input| (Lane::Admission, input)));
            verification.admission.record_batch(summary, self.now - taken_at);
            verification.delivered_batch_count += 1;
        }
    }

    pub(super) fn verify_block_data(&mut self, environment: &Environment) -> Option<Step> {
        let verification = &mut self.verification;
        if let Some((block_id, certificate)) = verification.certificates.pop_front() {
            let cost = verification.cache_certificate(&certificate) as f64 * environment.costs.vote_signature;
            let is_valid = environment.verifier.is_valid_certificate(&certificate);
            return Some(Step::with_event(cost, Event::CertificateVerified { block_id, is_valid }));
        }
        verification.repairs.front()?;
        let (mut transactions, mut sources) = (Vec::new(), Vec::new());
        while transactions.len() < REPAIR_BATCH_SIGNATURES
            && let Some((source, mut job_transactions)) = verification.repairs.pop_front()
        {
            sources.push((source, job_transactions.len()));
            transactions.append(&mut job_transactions);
        }
        let cache = MeteredCache::new(&mut verification.verified_flags, environment);
        let mut results = transactions
            .chunks(REPAIR_BATCH_SIGNATURES)
            .flat_map(|batch| cache.verify_transactions(batch.to_vec()));
        let build_event = |(source, count)| Event::TransactionsVerified {
            source,
            results: results.by_ref().take(count).collect(),
        };
        let events: Vec<_> = sources.into_iter().map(build_event).collect();
        Some(Step::new(cache.cost.take(), |validator, _| {
            events.into_iter().for_each(|event| validator.push_event(event))
        }))
    }
}
