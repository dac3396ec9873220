//! The client library of one application: it signs in sessions, submits, and turns resolutions into outcomes. The
//! scan of ID lists behind `Expired` is modelled on the reference chain.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use jonquil_client::routing::{Event, Resolution};
use jonquil_client::session::{MissedOrders, RecentOrders, Renamings, Session, Signing, TrailingCancel};
use jonquil_client::{ClientError, build_next_window};
use jonquil_exchange::{MAX_FORMER_IDS, Payload, Receipt, append_former_ids, decode_payload};
use jonquil_types::{
    ChainId, Genesis, Height, MonotonicTime, NonceKey, SigningKey, Timestamp, Transaction, TransactionId,
    ValidityWindow,
};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::defects::{SecondSignatures, weaken_position};
use super::endpoint::Endpoint;
use super::history::{Outcome, get_position};
use super::library::Library;
use super::signing_log::SigningLog;
use super::{Context, is_removal};
use crate::simulator::Defect;
use crate::simulator::violation::{Checked, require};

/// A later removal may abandon a transaction that no node has accepted within this time, which is one tick below 400 ms.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_millis(375);
/// After this much block time it may also abandon an accepted transaction. Neither applies to a removal.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// After an expiry, the library may abandon the successors that have less than this left.
const MAX_EXPIRY_MARGIN: Duration = Duration::from_secs(4);

/// What survives a restart.
#[derive(Clone)]
pub(super) struct ProcessConfig {
    pub key: SigningKey,
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub endpoint_count: usize,
    pub route_orders: Vec<Vec<usize>>,
    pub defect: Option<Defect>,
}

pub(super) struct Process {
    config: ProcessConfig,
    pub library: Library,
    pub signing_log: Arc<Mutex<SigningLog>>,
    /// The sessions that this process has opened, by ID.
    sessions: BTreeMap<u64, Session>,
    default_session: Option<Session>,
    last_valid_from: Timestamp,
    recent_orders: RecentOrders,
    renamings: Renamings,
    /// For the trailing cancels that need a receipt, by the ID of that transaction.
    missed_orders: BTreeMap<TransactionId, MissedOrders>,
    /// The key is the ID of the application's cancel.
    pub trailing_cancels: BTreeMap<TransactionId, Vec<Transaction>>,
    /// The error of each outcome `Refused`, until the application takes it.
    pub refusal_errors: BTreeMap<TransactionId, ClientError>,
    /// The application has stored these bytes, so they survive a restart.
    unresolved: BTreeMap<TransactionId, Submission>,
    /// These wait for the end of their windows.
    scans: Vec<Submission>,
    /// The `expires_at` of each submitted transaction that has no confirmation, by session and `valid_from`.
    unconfirmed_ends: BTreeMap<(NonceKey, Timestamp), Timestamp>,
    /// The highest confirmed `valid_from` of each session.
    confirmed_floors: BTreeMap<NonceKey, Timestamp>,
}

struct Submission {
    transaction: Transaction,
    submitted_at: MonotonicTime,
    /// For a removal, the block time from which it may pass accepted predecessors.
    omission_deadline: Option<Timestamp>,
    /// A refusal says nothing about an earlier submission.
    is_repeated: bool,
    /// Whether `Process::is_within_margin` has held at any step.
    was_within_margin: bool,
}

impl ProcessConfig {
    fn build_library(&self) -> Library {
        let second_signatures = (self.defect == Some(Defect::SignsAgain))
            .then(|| SecondSignatures::new(self.key.clone(), self.chain_id));
        Library::new(self.endpoint_count, &self.route_orders, self.genesis.block_interval, second_signatures)
    }
}

impl Process {
    pub fn new(config: ProcessConfig) -> Self {
        let (signing_log, sessions, default_session, last_valid_from, unresolved, scans) = Default::default();
        Self {
            library: config.build_library(),
            config,
            signing_log,
            sessions,
            default_session,
            last_valid_from,
            recent_orders: RecentOrders::default(),
            renamings: Renamings::default(),
            missed_orders: BTreeMap::new(),
            trailing_cancels: BTreeMap::new(),
            refusal_errors: BTreeMap::new(),
            unresolved,
            scans,
            unconfirmed_ends: BTreeMap::new(),
            confirmed_floors: BTreeMap::new(),
        }
    }

    pub fn iter_unresolved(&self) -> impl Iterator<Item = &Transaction> {
        self.unresolved.values().map(|submission| &submission.transaction)
    }

    pub fn has_session(&self, transaction: &Transaction) -> bool {
        self.find_session(transaction).is_some()
    }

    fn find_session(&self, transaction: &Transaction) -> Option<&Session> {
        self.sessions.get(&transaction.get_session_position()?.session_id)
    }

    /// Loses the sessions, and submits the stored transactions again.
    pub fn restart_process(&mut self, context: &mut Context<'_>) {
        let wall = self.library.wall;
        self.library.restart_process(self.config.build_library());
        self.library.wall = wall;
        (self.sessions, self.default_session, self.last_valid_from) = Default::default();
        (self.recent_orders, self.renamings, self.missed_orders, self.trailing_cancels) = Default::default();
        for submission in std::mem::take(&mut self.unresolved).into_values() {
            self.submit_transaction(submission.transaction, true, context);
        }
    }

    pub fn open_session(&mut self, context: &mut Context<'_>) -> Session {
        let (ProcessConfig { key, chain_id, defect, .. }, log) =
            (self.config.clone(), self.signing_log.clone());
        let session = Session::new(context.rng.random(), move |position, window, payload: &[u8]| {
            let position = weaken_position(defect, position, window, payload, &log.lock())?;
            let result = Transaction::sign_in_session(&key, chain_id, position, window, payload);
            result.inspect(|transaction| log.lock().transactions.push(transaction.clone()))
        });
        self.sessions.insert(session.get_session_id(), session.clone());
        session
    }

    /// Signs in the default session, with a window that ends after `lifetime`.
    pub fn sign_payload(
        &mut self,
        payload: &Payload,
        lifetime: Duration,
        context: &mut Context<'_>,
    ) -> Transaction {
        let valid_from = build_next_window(self.last_valid_from, self.library.wall).valid_from;
        self.last_valid_from = valid_from;
        let session = match self.default_session.take() {
            Some(session) if session.can_continue(valid_from) => session,
            _ => self.open_session(context),
        };
        self.sessions.insert(session.get_session_id(), session.clone());
        let window = ValidityWindow { valid_from, expires_at: self.library.wall + lifetime };
        let (operation, now) = (&payload.operation, self.library.wall);
        let former_ids = self.renamings.record_signing(&Signing {
            operation,
            valid_from,
            now,
            ahead_orders: &self.recent_orders.list_ahead_orders(0, valid_from, now),
            time_before_step: self.recent_orders.get_time_before_step(valid_from),
            capacity: if context.defect == Some(Defect::RenamedOrders) { 0 } else { MAX_FORMER_IDS },
        });
        let former_ids = former_ids.expect("the application reuses no order ID").stated;
        former_ids.iter().for_each(|_| context.count_effect("former IDs"));
        let transaction =
            self.default_session.insert(session).sign_with_former_ids(payload, &former_ids, window);
        let transaction = transaction.expect("the windows ascend");
        let missed = self.recent_orders.record_operation(0, valid_from, operation, &former_ids, now);
        if !missed.is_empty() && context.defect != Some(Defect::NoTrailingCancel) {
            let cancels = self.sign_trailing_cancels(&missed, None, context);
            self.trailing_cancels.insert(transaction.get_id(), cancels);
            self.missed_orders.insert(transaction.get_id(), missed);
        }
        transaction
    }

    fn sign_trailing_cancels(
        &self,
        missed: &MissedOrders,
        receipt: Option<&Receipt>,
        context: &mut Context<'_>,
    ) -> Vec<Transaction> {
        let ProcessConfig { key, chain_id, .. } = &self.config;
        let sign_cancel = |TrailingCancel { operation, former_ids, window }| {
            let mut bytes = Payload::from(operation).to_bytes();
            append_former_ids(&mut bytes, &former_ids);
            Transaction::sign_payload(key, *chain_id, context.rng.random(), window, &bytes)
                .expect("the window is valid")
        };
        missed.list_cancels(receipt).into_iter().map(sign_cancel).collect()
    }

    pub fn submit_transaction(
        &mut self,
        transaction: Transaction,
        is_repeated: bool,
        context: &mut Context<'_>,
    ) {
        let (window, position) = (transaction.get_window(), transaction.get_session_position());
        let operation = Payload::from_bytes(transaction.get_payload()).map(|payload| payload.operation);
        context.write_trace(format_args!(
            "{transaction:?} is submitted: {position:?}, {window:?}, {operation:?}"
        ));
        context.history.record_resubmission(&transaction);
        self.signing_log.lock().submitted_times.insert(window.valid_from);
        let submission = Submission {
            transaction: transaction.clone(),
            submitted_at: context.now,
            omission_deadline: is_removal(&transaction).then(|| {
                window.valid_from.max(self.library.wall).max(self.library.block_time) + CONFIRMATION_TIMEOUT
            }),
            is_repeated,
            was_within_margin: false,
        };
        self.unresolved.insert(transaction.get_id(), submission);
        self.unconfirmed_ends.insert(get_position(&transaction), window.expires_at);
        let route = *self.library.routes.choose(context.rng).expect("a process has a route");
        for cancel in self.trailing_cancels.get(&transaction.get_id()).cloned().unwrap_or_default() {
            self.library.handle_event(Event::TrailingCancelSubmitted { route, transaction: cancel }, context);
        }
        let event = match self.find_session(&transaction).cloned() {
            Some(session) => Event::SubmittedInSession { route, transaction, session },
            None => Event::Submitted { route, transaction },
        };
        self.library.handle_event(event, context);
    }

    /// Whether the verified block time has ended a predecessor of `transaction`, and has almost ended `transaction`.
    /// A predecessor that a confirmation has passed blocks nothing, and so does not count.
    fn is_within_margin(&self, transaction: &Transaction) -> bool {
        let (position @ (session, _), block_time) = (get_position(transaction), self.library.block_time);
        let floor = self.confirmed_floors.get(&session).copied().unwrap_or_default();
        let mut predecessors = self.unconfirmed_ends.range((session, floor).min(position)..position);
        transaction.get_window().expires_at < block_time + MAX_EXPIRY_MARGIN
            && predecessors.any(|(_, expires_at)| *expires_at <= block_time)
    }

    /// Whether time has given the library a reason to abandon `submission`. The local clock gives none.
    fn has_abandonment_reason(&self, submission: &Submission, context: &Context<'_>) -> bool {
        let (transaction, block_time) = (&submission.transaction, self.library.block_time);
        let (session, valid_from) = get_position(transaction);
        let lacks_acceptance = !self.library.accepted_ids.contains(&transaction.get_id());
        let is_overdue_removal = |later: &Submission| {
            let is_unaccepted = lacks_acceptance && later.submitted_at + ACCEPTANCE_TIMEOUT <= context.now;
            later.transaction.get_nonce_key() == session
                && later.transaction.get_window().valid_from > valid_from
                && later.omission_deadline.is_some_and(|deadline| is_unaccepted || deadline <= block_time)
        };
        transaction.get_window().expires_at <= block_time
            || submission.was_within_margin
            || !is_removal(transaction) && self.unresolved.values().any(is_overdue_removal)
    }

    /// Returns the transactions that have got an outcome.
    pub fn run_step(
        &mut self,
        endpoints: &[Option<Endpoint>],
        context: &mut Context<'_>,
    ) -> Checked<Vec<(Transaction, Outcome)>> {
        let signature_count = self.signing_log.lock().transactions.len();
        let resolutions = self.library.run_step(endpoints, context)?;
        self.signing_log.lock().check_library_signatures(signature_count)?;
        let (mut unresolved, mut scans) = (take(&mut self.unresolved), take(&mut self.scans));
        for submission in unresolved.values_mut().chain(&mut scans) {
            submission.was_within_margin |= self.is_within_margin(&submission.transaction);
        }
        (self.unresolved, self.scans) = (unresolved, scans);
        for submission in self.unresolved.values().chain(&self.scans) {
            // A second signature supersedes the first by design.
            if context.defect == Some(Defect::SignsAgain) || self.has_abandonment_reason(submission, context)
            {
                context.history.allow_abandonment(&submission.transaction);
            }
        }
        let mut outcomes = Vec::new();
        for (id, resolution) in resolutions {
            context.write_trace(format_args!("the router resolves {id:?} as {resolution:?}"));
            // The library has signed any other itself.
            let Some(submission) = self.unresolved.remove(&id) else { continue };
            let is_repeated = submission.is_repeated;
            let transaction = submission.transaction.clone();
            match resolution {
                Resolution::Confirmed(_) => {
                    let position @ (session, valid_from) = get_position(&transaction);
                    self.unconfirmed_ends.remove(&position);
                    let floor = self.confirmed_floors.entry(session).or_default();
                    *floor = valid_from.max(*floor);
                }
                Resolution::Refused(_) => context.history.record_refusal(&transaction),
                Resolution::WindowEnded | Resolution::Superseded(_) => {}
            }
            match resolution {
                // The confirmation may be that of another ID.
                Resolution::Confirmed(_) | Resolution::Superseded(_)
                    if context.defect == Some(Defect::SignsAgain) => {}
                Resolution::Confirmed(height) => outcomes.push((transaction, Outcome::Confirmed(height))),
                Resolution::Refused(error) if !is_repeated => {
                    self.refusal_errors.insert(id, error);
                    outcomes.push((transaction, Outcome::Refused));
                }
                Resolution::Refused(_) | Resolution::WindowEnded => self.scans.push(submission),
                Resolution::Superseded(successor_id) => {
                    context.count_effect("early resolutions");
                    let height = context.checker.get_inclusion_height(successor_id);
                    require!(
                        height.is_some(),
                        WrongOutcome,
                        "{successor_id:?} is in no block, and supersedes {id:?}"
                    );
                    let scanned_height = height.filter(|_| context.defect != Some(Defect::ExpiryWithoutScan));
                    outcomes
                        .push((transaction, scan_blocks(id, scanned_height.unwrap_or_default(), context)));
                }
            }
        }
        context.history.allow_refused_removals(self.config.key.get_public_key(), self.library.block_time);
        let (height, time) = (context.checker.get_height(), context.checker.get_block_time());
        let ended = self.scans.extract_if(.., |it| it.transaction.get_window().expires_at <= time);
        outcomes.extend(ended.map(|Submission { transaction, .. }| {
            (transaction.clone(), scan_blocks(transaction.get_id(), height, context))
        }));
        outcomes
            .iter()
            .try_for_each(|(transaction, outcome)| context.check_outcome(transaction.get_id(), *outcome))?;
        for (transaction, outcome) in &outcomes {
            if let Outcome::Confirmed(height) = outcome {
                self.record_receipt(transaction, *height, context);
            }
        }
        Ok(outcomes)
    }

    fn record_receipt(&mut self, transaction: &Transaction, height: Height, context: &mut Context<'_>) {
        let reference = context.checker.get_block(height).expect("the checker has the confirming block");
        let mut items =
            reference.block.get_transactions().iter().zip(reference.output.receipts.iter_receipts());
        let (_, bytes) = items.find(|(it, _)| *it == transaction).expect("the outcome is checked");
        let receipt = Receipt::from_bytes(bytes).expect("the exchange has encoded the receipt");
        let payload =
            decode_payload(transaction.get_payload()).expect("the application signs valid payloads");
        self.renamings.record_receipt(
            transaction.get_window().valid_from,
            &payload.operation,
            &payload.former_ids,
            &receipt,
        );
        let missed = self.missed_orders.remove(&transaction.get_id()).unwrap_or_default();
        for transaction in self.sign_trailing_cancels(&missed, Some(&receipt), context) {
            let route = self.library.routes[0];
            self.library.handle_event(Event::TrailingCancelSubmitted { route, transaction }, context);
        }
    }
}

fn scan_blocks(id: TransactionId, last_height: Height, context: &Context<'_>) -> Outcome {
    let height = context.checker.get_inclusion_height(id).filter(|height| *height <= last_height);
    height.map_or(Outcome::Expired, Outcome::Confirmed)
}
