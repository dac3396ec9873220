//! The verification threads. A validator pays for each signature that is new
//! to it, but takes the verdict from the environment.

use std::cell::RefCell;
use std::collections::VecDeque;

use jonquil_engine::{Event, Message, SyncResponse, TransactionSource};
use jonquil_node::queues::REPAIR_BATCH_SIGNATURES;
use jonquil_types::{
    BlockId, Certificate, Signature, Transaction, TransactionId, VerifiedTransaction, verify_transactions,
};

use super::{Step, Validator};
use crate::simulator::prediction::environment::Environment;

/// Slots per validator in the direct-mapped cache of votes and proposals.
const STATEMENT_SLOTS_PER_VALIDATOR: usize = 128;

type Job = (TransactionSource, Vec<Transaction>);

#[derive(Default)]
pub(super) struct Verification {
    pub certificates: VecDeque<(BlockId, Certificate)>,
    pub repairs: VecDeque<Job>,
    pub submissions: VecDeque<Job>,
    pub gossip: VecDeque<Job>,
    pub urgent_gossip: VecDeque<Job>,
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
    pub fn new(environment: &Environment) -> Self {
        Self {
            signature_prefixes: vec![0; STATEMENT_SLOTS_PER_VALIDATOR * environment.regions.len()],
            ..Self::default()
        }
    }

    /// Returns the number of vote and proposal signatures in `event` that were not cached.
    pub fn cache_message(&mut self, event: &Event) -> usize {
        let Event::Message { message, .. } = event else { return 0 };
        match message.as_message() {
            Message::Certificate(certificate) | Message::RelayCertificate(certificate) => {
                self.cache_certificate(certificate)
            }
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
    pub(super) fn verify_gossip(&mut self, environment: &Environment) -> Option<Step> {
        self.verification.gossip.pop_front().map(|job| self.verify_job(job, environment))
    }

    pub(super) fn verify_urgent_gossip(&mut self, environment: &Environment) -> Option<Step> {
        self.verification.urgent_gossip.pop_front().map(|job| self.verify_job(job, environment))
    }

    pub(super) fn verify_submissions(&mut self, environment: &Environment) -> Option<Step> {
        self.verification.submissions.pop_front().map(|job| self.verify_job(job, environment))
    }

    fn verify_job(&mut self, (source, transactions): Job, environment: &Environment) -> Step {
        let cache = MeteredCache::new(&mut self.verification.verified_flags, environment);
        let results = cache.verify_transactions(transactions);
        Step::with_event(cache.cost.take(), Event::TransactionsVerified { source, results })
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
