//! One `Ingress` whose workers, peers and commits are scripted by the test.

mod admission;
mod fairness;
mod gossip;
mod known_issues;
mod order;
mod sessions;
mod signature_jobs;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use jonquil_gossip::{Batch, Delivery, GossipMessage};
use jonquil_mempool::{FeeJob, FundingList, Inserted, Mempool, MempoolConfig};
use jonquil_submission::ClientId;
use jonquil_types::testing::{build_genesis, derive_validator_key, sign_transaction};
use jonquil_types::*;

use super::{Conditions, EpochSettings, Ingress, IngressContext, IngressReport, Report};
use crate::context::Context;
use crate::engine::TICK_INTERVAL;
use crate::{Action, EngineConfig, Event, Message, PeerTable, Refusal, Submitter, TransactionSource};

const VALIDATOR_COUNT: u16 = 10;
/// The work of each transaction with a short payload.
const WORK: u64 = 5;
const OTHER_CLIENT: ClientId = ClientId::from_address_hash(1);
const CANCEL_PAYLOAD: &[u8] = b"cancel";
/// It needs no balance.
const PREPAID_PAYLOAD: &[u8] = b"prepaid";

fn sign_payloads(account: u64, nonces: Range<u64>, payload: &[u8]) -> Vec<Transaction> {
    nonces.map(|nonce| sign_transaction(ChainId::default(), account, nonce, Timestamp(0), payload)).collect()
}

/// Returns copies of `template` with `nonces`, which invalidate its signature.
fn forge_transactions(template: &Transaction, nonces: Range<u64>) -> Vec<Transaction> {
    let mut bytes = template.as_bytes().to_vec();
    let replace_nonce = |nonce: u64| {
        bytes[33..41].copy_from_slice(&nonce.to_le_bytes());
        Transaction::from_bytes(&bytes).unwrap()
    };
    nonces.map(replace_nonce).collect()
}

/// Validator 0 by default.
struct Fixture {
    ingress: Ingress,
    context: IngressContext,
    /// It takes the reports of misbehavior.
    engine_context: Context,
    conditions: Conditions,
    /// The balance of every payer.
    balance: u128,
    /// The results of the answered calls, by token.
    answers: BTreeMap<u64, Vec<Result<Inserted, Refusal>>>,
    call_count: u64,
    submitter: Submitter,
    sent_gossip: Vec<GossipMessage>,
}

impl Fixture {
    /// The total window holds `window_count` transactions.
    fn new(window_count: u64) -> Self {
        Self::create_validator(0, window_count)
    }

    fn create_validator(index: u16, window_count: u64) -> Self {
        let genesis = build_genesis(0, VALIDATOR_COUNT.into(), Duration::from_millis(200), Hash::default());
        let key = derive_validator_key(0, ValidatorIndex(index));
        let history = Arc::new(ValidatorHistory::from_genesis(&genesis));
        let table = PeerTable::new(history, key.get_public_key(), Height(0));
        let engine_context = Context::new(EngineConfig::default(), &genesis, table, 0, Now::default());
        let context = IngressContext::new(&engine_context);
        let classify =
            |payload: &[u8]| if payload == CANCEL_PAYLOAD { Priority::High } else { Priority::Normal };
        let mut ingress = Ingress::new(
            Mempool::new(MempoolConfig::default(), classify, 0)
                .with_removal_function(|payload| payload == CANCEL_PAYLOAD),
            key,
            &context,
        );
        // Time stands still between the calls of most tests.
        ingress.admission.signature_jobs.small_job_interval = Duration::ZERO;
        let conditions = Conditions {
            height: Height(0),
            refusal: None,
            total_window: (window_count * WORK) as f64 - 0.5,
            saturated_window: (window_count * WORK) as f64 - 0.5,
            space_window: f64::INFINITY,
            max_work_rate: f64::INFINITY,
            is_far_behind: false,
        };
        Self {
            ingress,
            context,
            engine_context,
            conditions,
            balance: u64::MAX.into(),
            answers: BTreeMap::new(),
            call_count: 0,
            submitter: Submitter::default(),
            sent_gossip: Vec::new(),
        }
    }

    /// Returns the token of the call.
    fn submit_transactions(&mut self, transactions: &[Transaction]) -> u64 {
        self.call_count += 1;
        self.ingress.handle_submission(
            self.call_count,
            self.submitter.clone(),
            transactions.to_vec(),
            &self.conditions,
            &mut self.context,
        );
        self.run_jobs();
        self.call_count
    }

    fn sign_batch(&self, origin: u16, transactions: &[Transaction]) -> Batch {
        let (origin, committee) = (ValidatorIndex(origin), self.context.get_committee());
        Batch::sign_transactions(
            transactions.to_vec(),
            None,
            origin,
            &derive_validator_key(0, origin),
            committee,
        )
    }

    fn deliver_batch(&mut self, sender: u16, batch: impl Into<Arc<Batch>>) {
        let delivery = Delivery { sender: ValidatorIndex(sender), digest: 0, batch: batch.into() };
        self.ingress.hold_delivery(delivery, &self.conditions, &mut self.context);
        self.ingress.start_due_jobs(false, &mut self.context);
    }

    fn deliver_transactions(&mut self, origin: u16, transactions: &[Transaction]) {
        self.deliver_batch(origin, self.sign_batch(origin, transactions));
    }

    fn run_jobs(&mut self) {
        loop {
            self.ingress.start_due_jobs(true, &mut self.context);
            let actions = self.context.drain_actions();
            if actions.is_empty() {
                return;
            }
            actions.into_iter().for_each(|action| self.perform_action(action));
        }
    }

    fn perform_action(&mut self, action: Action) {
        let Self { ingress, context, conditions, balance, answers, .. } = self;
        let to_funding = |transaction: &VerifiedTransaction| Funding {
            payer: transaction.get_signer(),
            balance: *balance,
            transfer_amount: 0,
            allowance: None,
            removal: (transaction.get_payload() == PREPAID_PAYLOAD).then(Hash::default),
        };
        let read_funding = |transactions: &[VerifiedTransaction]| FundingList {
            height: conditions.height,
            items: transactions.iter().map(to_funding).collect(),
        };
        match action {
            Action::VerifyTransactions { source, transactions } => {
                let results = verify_transactions(ChainId::default(), transactions);
                match source {
                    TransactionSource::Gossip { job_number, .. } => {
                        ingress.handle_verified_gossip(job_number, results, context)
                    }
                    TransactionSource::Submission { job_number } => {
                        ingress.handle_verified_submissions(job_number, results, conditions, context)
                    }
                    TransactionSource::Repair { .. } => panic!("unexpected source {source:?}"),
                }
            }
            Action::CheckFees(FeeJob::Submission(transactions)) => {
                let funding = read_funding(&transactions);
                ingress.insert_submissions(transactions, Some(funding), conditions, context);
            }
            Action::CheckFees(FeeJob::Audit(transactions)) => {
                ingress.mempool.finish_audit(&read_funding(&transactions), context.now.monotonic);
            }
            Action::Admitted { token, results, .. } => assert_eq!(answers.insert(token, results), None),
            Action::Send { message: Message::Gossip(message), .. } => self.sent_gossip.push(message),
            Action::Forward(event) => {
                let Event::IngressReport(IngressReport(Report::Misbehavior { origin, misbehavior })) = *event
                else {
                    panic!("unexpected event {event:?}")
                };
                self.engine_context.quarantine_peer(origin, misbehavior);
                context.view.quarantined_peers = self.engine_context.build_view(false).quarantined_peers;
            }
            action => panic!("unexpected action {action:?}"),
        }
    }

    fn advance_time(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / TICK_INTERVAL.as_millis() {
            let Now { monotonic, wall } = self.context.now;
            self.context.now = Now { monotonic: monotonic + TICK_INTERVAL, wall: wall + TICK_INTERVAL };
            self.ingress.handle_timeout(true, &self.conditions, &mut self.context);
            self.run_jobs();
        }
    }

    fn begin_commit(&mut self, transactions: &[Transaction]) {
        self.conditions.height = self.conditions.height + 1;
        let position = BlockPosition {
            height: self.conditions.height,
            time: self.context.now.wall,
            ..Default::default()
        };
        let block = Block::new(position, BlockMetadata::default(), transactions.to_vec());
        self.ingress
            .mempool
            .apply_commit(&self.ingress.mempool.create_validator().commit_block(&block, None));
    }

    fn run_due_timeouts(&mut self) {
        let now = self.context.now.monotonic;
        while self.ingress.get_next_deadline(now).is_some_and(|deadline| deadline <= now) {
            self.ingress.handle_timeout(false, &self.conditions, &mut self.context);
            self.run_jobs();
        }
    }

    fn commit_block(&mut self, transactions: &[Transaction]) {
        self.begin_commit(transactions);
        self.run_due_timeouts();
    }

    fn list_pending(&self, transactions: &[Transaction]) -> Vec<Transaction> {
        let is_pending =
            |item: &&Transaction| self.ingress.mempool.get_arrival_time(&item.get_id()).is_some();
        transactions.iter().filter(is_pending).cloned().collect()
    }
}
