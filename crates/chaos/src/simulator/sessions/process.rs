//! The client library of one application: it signs in sessions, submits, and turns resolutions into outcomes. The
//! scan of ID lists behind `Expired` is modelled on the reference chain.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use jonquil_client::routing::{Event, Resolution};
use jonquil_client::session::Session;
use jonquil_client::{ClientError, PassedBarrier, SigningClock};
use jonquil_exchange::Payload;
use jonquil_types::{
    ChainId, Genesis, Height, MonotonicTime, NonceKey, Now, SigningKey, Timestamp, Transaction,
    TransactionId, ValidityWindow,
};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::defects::{SecondSignatures, weaken_position};
use super::endpoint::Endpoint;
use super::history::{Outcome, get_position};
use super::library::Library;
use super::orders::Signing;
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

/// A fast clock counts this much late at most.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(2);
/// A block time that is further behind makes every clock count as slow.
const MAX_BLOCK_TIME_LAG: Duration = Duration::from_secs(1);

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
    /// The error of the system clock.
    pub clock_offset_ms: i64,
    /// Whether this process has signed with a fast clock.
    has_read_fast_clock: bool,
    process_number: u64,
    signing_count: u64,
    pub signing_log: Arc<Mutex<SigningLog>>,
    /// The sessions that this process has opened, by ID.
    sessions: BTreeMap<u64, Session>,
    default_session: Option<Session>,
    clock: SigningClock,
    /// The reading of this step, if the clock is verified.
    verified_reading: Option<Now>,
    is_polling: bool,
    barrier: Option<PassedBarrier>,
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
        let (signing_log, sessions, default_session, unresolved, scans) = Default::default();
        Self {
            library: config.build_library(),
            config,
            clock_offset_ms: 0,
            has_read_fast_clock: false,
            process_number: 0,
            signing_count: 0,
            signing_log,
            sessions,
            default_session,
            clock: SigningClock::default(),
            verified_reading: None,
            is_polling: false,
            barrier: None,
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

    fn find_session(&self, transaction: &Transaction) -> Option<&Session> {
        self.sessions.get(&transaction.get_session_position()?.session_id)
    }

    /// Loses the sessions, and submits the stored transactions again.
    pub fn restart_process(&mut self, context: &mut Context<'_>) {
        let wall = self.library.wall;
        self.library.restart_process(self.config.build_library());
        self.library.wall = wall;
        (self.process_number, self.has_read_fast_clock) = (self.process_number + 1, false);
        (self.sessions, self.default_session, self.clock) = Default::default();
        (self.verified_reading, self.is_polling, self.barrier) = Default::default();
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

    /// Call it at the start of each step. The poll of the endpoints is modelled on the reference chain.
    pub fn read_clocks(&mut self, context: &mut Context<'_>) {
        let wall = Timestamp(context.wall.0.saturating_add_signed(self.clock_offset_ms * 1000));
        let now = Now { monotonic: context.now, wall };
        self.clock.record_header(self.library.block_time, context.now);
        if self.is_polling {
            let (height, block_time) = (context.checker.get_height(), context.checker.get_block_time());
            self.clock.record_header(block_time, context.now);
            self.barrier.take_if(|barrier| barrier.is_expired(context.now));
            let block_interval = self.config.genesis.block_interval;
            let barrier =
                self.barrier.get_or_insert(PassedBarrier { started_at: now, height, block_interval });
            if barrier.proves_fast_clock(height, block_time, context.now) {
                self.clock.record_fast_clock(now);
            }
        }
        let time = self.clock.get_time(context.defect != Some(Defect::UncappedClock), now);
        if time.is_some() {
            (self.is_polling, self.barrier) = Default::default();
        }
        self.library.wall = time.unwrap_or_else(|| self.clock.compute_window_time(now));
        self.verified_reading = time.map(|_| now);
    }

    /// Returns whether the process can sign in this step. Otherwise it polls until it can.
    pub fn verify_clock(&mut self, context: &mut Context<'_>) -> bool {
        if self.verified_reading.is_none() && !self.is_polling {
            context.count_effect("polls of the clock");
            self.is_polling = true;
            self.read_clocks(context);
        }
        self.verified_reading.is_some()
    }

    /// Returns the default window.
    pub fn reserve_window(&mut self, lifetime: Duration, context: &mut Context<'_>) -> ValidityWindow {
        let now = self.verified_reading.expect("the application signs only with a verified clock");
        if self.library.wall < now.wall {
            context.count_effect("capped signings");
        }
        // Without a client, `valid_from` follows each step back of the time.
        let window = match context.defect {
            Some(Defect::UncappedClock | Defect::DecreasingValidFrom) => {
                self.clock.reserve_window(false, lifetime, || Now { wall: self.library.wall, ..now })
            }
            _ => self.clock.reserve_window(true, lifetime, || now),
        };
        window.expect("the clock is verified")
    }

    /// Signs in the default session, with a window that ends after `lifetime`.
    pub fn sign_payload(
        &mut self,
        payload: &Payload,
        lifetime: Duration,
        context: &mut Context<'_>,
    ) -> Transaction {
        let window = self.reserve_window(lifetime, context);
        let session = match self.default_session.take() {
            Some(session) if session.can_continue(window.valid_from) => session,
            _ => self.open_session(context),
        };
        self.default_session.insert(session).sign_payload(payload, window).expect("the windows ascend")
    }

    /// Tells the checker that this process has just signed `transaction` with the default window.
    pub fn record_signing(
        &mut self,
        transaction: &Transaction,
        is_ordered: bool,
        context: &mut Context<'_>,
    ) -> Checked {
        self.signing_count += 1;
        self.has_read_fast_clock |= self.clock_offset_ms > 0;
        let clock_lag = Duration::from_millis(self.clock_offset_ms.min(0).unsigned_abs());
        let signing = Signing {
            process_number: self.process_number,
            sequence_number: self.signing_count,
            true_time: context.wall,
            lead_margin: if self.has_read_fast_clock { MAX_CLOCK_LEAD } else { Duration::ZERO },
            lag_margin: clock_lag.max(context.wall - (context.checker.get_block_time() + MAX_BLOCK_TIME_LAG)),
            is_ordered,
        };
        context.history.orders.record_signing(transaction, signing)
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
        Ok(outcomes)
    }
}

fn scan_blocks(id: TransactionId, last_height: Height, context: &Context<'_>) -> Outcome {
    let height = context.checker.get_inclusion_height(id).filter(|height| *height <= last_height);
    height.map_or(Outcome::Expired, Outcome::Confirmed)
}
