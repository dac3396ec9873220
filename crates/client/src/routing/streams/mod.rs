//! The unresolved transactions, in one ordered stream per route and signer.
//!
//! A stream uses one endpoint at a time. It moves as a whole: the next endpoint gets all of its unresolved
//! transactions in the order of submission, before any new one.

mod predecessors;
mod replies;
mod sending;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use jonquil_exchange::classify_payload;
use jonquil_types::{
    Address, Backoff, MonotonicTime, Now, Priority, Timestamp, TokenBucket, Transaction, TransactionId,
};

use self::predecessors::Predecessor;
use super::outbox::{FlushTimes, Outbox};
use super::routes::Routes;
use super::{Action, EndpointIndex, Fault, Resolution, RouteId};
use crate::{ClientConfig, ClientError};

/// A stream that is not on the active endpoint of its route returns there after this time.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// Delay until a stream resends a transaction that may be pending, after no endpoint has accepted it.
const RESUME_DELAY: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// A signer that submits more often than this, after a burst of `MAX_SUBMISSION_DEBT`, gets no priority for its cancels
/// and post-only orders. It would use the priority up.
const FAIR_SUBMISSION_INTERVAL: Duration = Duration::from_millis(16);
const MAX_SUBMISSION_DEBT: Duration = Duration::from_secs(1);

type StreamKey = (RouteId, Address);

/// One turn of a transaction at one endpoint. A move of its stream supersedes it.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    id: TransactionId,
    number: u64,
    /// Set when the attempt is sent.
    predecessor: Option<Predecessor>,
}

struct Entry {
    transaction: Transaction,
    route: RouteId,
    /// The position in the order of submission.
    sequence: u64,
    attempt_number: u64,
    state: State,
    /// The current attempt is unsent, and was queued without priority.
    is_queued: bool,
    /// It is urgent, and its signer was within the fair rate.
    has_priority: bool,
    submitted_at: MonotonicTime,
    expires_at: MonotonicTime,
    window_ends_at: MonotonicTime,
    /// No copy is sent before the window has started, or soon after the previous copy of this attempt.
    valid_at: MonotonicTime,
    next_copy_at: MonotonicTime,
    copy_count: u32,
    /// Sends that were not refused.
    send_count: usize,
    /// `max_send_count`, unless a node has lacked the transaction as a predecessor since it used that up.
    max_send_count: usize,
    /// Unanswered calls that carry the transaction, those of superseded attempts included.
    open_call_count: usize,
    /// A node has accepted the transaction, or its answer was lost. No refusal is reported from then on.
    may_be_pending: bool,
    accepted_at: Option<MonotonicTime>,
    /// The most informative refusal so far.
    refusal: Option<Box<ClientError>>,
    refusal_count: usize,
    /// The latest attempt was refused as invalid.
    is_invalid: bool,
    /// A later entry could pay in the call of that attempt, which shows that no deposit makes this one valid.
    has_valid_successor: bool,
    /// The current attempt was accepted as a new transaction, so that node had all earlier entries.
    was_new: bool,
    /// The same for any attempt.
    was_ever_new: bool,
    /// That of the predecessor of its latest send, or 0.
    chain_sum: u64,
    /// A later entry has been sent without it.
    is_passed: bool,
    /// An earlier entry of its stream with its nonce. It is `None` after a send that a node could admit.
    nonce_holder_id: Option<TransactionId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// The stream was paused when the transaction was submitted.
    Held,
    /// The transaction is in an outbox or in an unanswered call.
    InFlight,
    Accepted,
    Refused {
        can_fail_over: bool,
    },
    /// The node lacks the predecessor, which it has refused too, or which has since been resolved.
    Blocked,
    /// The node lacks a predecessor that will not reach it without a resend of the stream.
    Orphaned,
    /// The transaction may be pending, but it is invalid, passed, post-dated or out of sends. Only a move resends it.
    Abandoned,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Open,
    /// New transactions are held until none is in flight, and it is known whether the stream has to move.
    Draining,
    /// The held transactions are released tick by tick, because the refusal of a burst would pause the stream again.
    Pacing,
    /// No endpoint accepts a transaction that may be pending. The stream is resent at this time.
    Waiting(MonotonicTime),
}

struct Stream {
    endpoint: EndpointIndex,
    /// The IDs are keyed by sequence.
    ids: BTreeMap<u64, TransactionId>,
    in_flight_count: usize,
    /// The highest sequence that has been accepted or confirmed since the last move.
    accepted_sequence: u64,
    /// The same for those that were accepted as new. Another client may have sent the others.
    admitted_sequence: u64,
    /// The highest sequence that was accepted as new and is confirmed, with the time of its submission.
    last_confirmed: (u64, MonotonicTime),
    mode: Mode,
    /// The endpoints that the stream has left since it was on the active one.
    tried: Vec<EndpointIndex>,
    moved_at: MonotonicTime,
    resume_delay: Backoff,
    submission_budget: TokenBucket<MonotonicTime>,
}

pub(super) struct Streams<C> {
    config: ClientConfig,
    entries: HashMap<TransactionId, Entry>,
    streams: HashMap<StreamKey, Stream>,
    /// The first entry with each nonce.
    nonce_holders: HashMap<(StreamKey, u64), TransactionId>,
    /// What `Stream::last_confirmed` becomes if the next reply for this confirmed transaction says that it was new.
    early_confirmations: HashMap<TransactionId, (StreamKey, (u64, MonotonicTime))>,
    outboxes: Vec<Outbox>,
    flush_times: FlushTimes,
    expiry_times: BTreeMap<(MonotonicTime, u64), TransactionId>,
    resume_times: BTreeSet<(MonotonicTime, StreamKey)>,
    /// The transactions that were submitted to a paused stream, with that time.
    held_ids: VecDeque<(MonotonicTime, TransactionId)>,
    /// Streams in `Mode::Draining` that may have nothing in flight.
    drained: VecDeque<StreamKey>,
    /// Has every stream in `Mode::Pacing`.
    paced_keys: BTreeSet<StreamKey>,
    resolutions: VecDeque<Action<C>>,
    /// Resends during an overload for which no new submission has been refused yet.
    resend_debt: usize,
    /// The highest verified time of a block.
    block_time: Timestamp,
    /// The source of sequences and attempt numbers.
    last_number: u64,
}

impl Attempt {
    fn new(id: TransactionId, number: u64) -> Self {
        Self { id, number, predecessor: None }
    }
}

impl Entry {
    fn get_stream_key(&self) -> StreamKey {
        (self.route, self.transaction.get_signer())
    }

    /// Whether every node that got the transaction has answered with a refusal.
    fn is_unaccepted(&self) -> bool {
        !self.may_be_pending && self.open_call_count == 0
    }

    fn is_urgent(&self) -> bool {
        classify_payload(self.transaction.get_payload()) == Priority::High
    }
}

impl Stream {
    fn new(endpoint: EndpointIndex, now: MonotonicTime) -> Self {
        Self {
            endpoint,
            ids: BTreeMap::new(),
            in_flight_count: 0,
            accepted_sequence: 0,
            admitted_sequence: 0,
            last_confirmed: (0, now),
            mode: Mode::Open,
            tried: Vec::new(),
            moved_at: now,
            resume_delay: RESUME_DELAY,
            submission_budget: TokenBucket::new(now),
        }
    }

    fn must_return(&self, route: RouteId, routes: &Routes, now: MonotonicTime) -> bool {
        self.endpoint != routes.get_active(route)
            && now - self.moved_at >= RETURN_DELAY
            && !routes.is_overloaded(route, now)
    }

    fn record_acceptance(&mut self, entry: &Entry) {
        self.accepted_sequence = self.accepted_sequence.max(entry.sequence);
        if entry.was_new {
            self.admitted_sequence = self.admitted_sequence.max(entry.sequence);
        }
    }

    /// Returns whether the signer is within its fair rate.
    fn charge_submission(&mut self, now: MonotonicTime) -> bool {
        let debt = self.submission_budget.get_debt(now);
        if debt < 2 * MAX_SUBMISSION_DEBT {
            self.submission_budget.add_cost(FAIR_SUBMISSION_INTERVAL, now);
        }
        debt <= MAX_SUBMISSION_DEBT
    }
}

impl<C> Streams<C> {
    pub fn new(endpoint_names: &[String], config: &ClientConfig) -> Self {
        Self {
            config: config.clone(),
            entries: HashMap::default(),
            streams: HashMap::default(),
            nonce_holders: HashMap::default(),
            early_confirmations: HashMap::default(),
            outboxes: endpoint_names.iter().map(|name| Outbox::new(name)).collect(),
            flush_times: FlushTimes::default(),
            expiry_times: BTreeMap::new(),
            resume_times: BTreeSet::new(),
            held_ids: VecDeque::new(),
            drained: VecDeque::new(),
            paced_keys: BTreeSet::new(),
            resolutions: VecDeque::new(),
            resend_debt: 0,
            block_time: Timestamp(0),
            last_number: 0,
        }
    }

    pub fn set_resend_timeout(&mut self, resend_timeout: Duration) {
        self.config.resend_timeout = resend_timeout;
    }

    pub fn poll_resolution(&mut self) -> Option<Action<C>> {
        self.resolutions.pop_front()
    }

    fn build_entry(&mut self, route: RouteId, transaction: Transaction, now: Now) -> Entry {
        let window = transaction.get_window();
        self.last_number += 1;
        Entry {
            transaction,
            route,
            sequence: self.last_number,
            attempt_number: 0,
            state: State::Held,
            is_queued: false,
            has_priority: false,
            submitted_at: now.monotonic,
            // A transaction whose window has ended is sent too, because a node answers with its confirmation.
            expires_at: now.monotonic + (window.expires_at - now.wall).max(self.config.request_timeout),
            window_ends_at: now.monotonic + (window.expires_at - now.wall),
            valid_at: now.monotonic + (window.valid_from - now.wall),
            next_copy_at: now.monotonic,
            copy_count: 0,
            send_count: 0,
            max_send_count: self.config.max_send_count.max(1),
            open_call_count: 0,
            may_be_pending: false,
            accepted_at: None,
            refusal: None,
            refusal_count: 0,
            is_invalid: false,
            has_valid_successor: false,
            was_new: false,
            was_ever_new: false,
            chain_sum: 0,
            is_passed: false,
            nonce_holder_id: None,
        }
    }

    pub fn add_transaction(
        &mut self,
        route: RouteId,
        transaction: Transaction,
        routes: &mut Routes,
        now: Now,
    ) {
        let (id, active) = (transaction.get_id(), routes.get_active(route));
        if self.entries.contains_key(&id) {
            return;
        }
        let (mut entry, now) = (self.build_entry(route, transaction, now), now.monotonic);
        let key = entry.get_stream_key();
        let is_displaced =
            routes.is_overloaded(route, now) && !entry.is_urgent() && self.yield_to_resends(key, routes, now);
        let stream = self.streams.entry(key).or_insert_with(|| Stream::new(active, now));
        stream.ids.insert(entry.sequence, id);
        let holder_id = *self.nonce_holders.entry((key, entry.transaction.get_nonce())).or_insert(id);
        // A removal stays in the order, because the holder may fail for lack of a balance.
        entry.nonce_holder_id = (holder_id != id && !entry.is_removal()).then_some(holder_id);
        entry.has_priority = stream.charge_submission(now) && entry.is_urgent();
        self.expiry_times.insert((entry.expires_at, entry.sequence), id);
        routes.start_wait(route, now);
        let must_resend = match stream.mode {
            Mode::Open => stream.must_return(route, routes, now),
            Mode::Draining | Mode::Pacing => false,
            Mode::Waiting(_) => entry.is_urgent() && routes.is_available(active),
        };
        let outbox = &self.outboxes[stream.endpoint];
        let has_priority = outbox.can_prioritize(now) && entry.has_priority;
        let ends_pacing = stream.mode == Mode::Pacing && entry.has_priority;
        self.entries.insert(id, entry);
        if is_displaced || outbox.is_full() && !has_priority {
            self.resolve_entry(id, Resolution::Refused(outbox.build_overflow_error()), routes, now);
        } else if must_resend {
            self.return_stream(key, routes, now);
        } else if stream.mode == Mode::Open {
            self.queue_entry(id, now);
            if has_priority {
                self.prioritize_stream(key, now);
            }
        } else if ends_pacing {
            self.release_held_entries(key, Duration::MAX, now);
        } else {
            self.held_ids.push_back((now, id));
        }
    }

    /// Returns whether to refuse a new submission to the stream `key` of an overloaded route. A transaction that may be
    /// pending can only be answered by a resend, so such resends replace new submissions one for one.
    fn yield_to_resends(&mut self, key: StreamKey, routes: &Routes, now: MonotonicTime) -> bool {
        if self.resend_debt == 0 && self.resume_times.first().is_some_and(|(_, waiting)| waiting.0 == key.0) {
            self.resend_debt = self.resume_first_stream(routes, now);
        }
        let has_debt = self.resend_debt > 0;
        self.resend_debt -= usize::from(has_debt);
        has_debt || self.streams.get(&key).is_some_and(|stream| matches!(stream.mode, Mode::Waiting(_)))
    }

    /// Resends the stream whose wait ends first, and returns its length.
    fn resume_first_stream(&mut self, routes: &Routes, now: MonotonicTime) -> usize {
        let Some((time, key)) = self.resume_times.pop_first() else { return 0 };
        if self.streams.get(&key).is_none_or(|stream| stream.mode != Mode::Waiting(time)) {
            return 0;
        }
        self.return_stream(key, routes, now);
        self.streams[&key].ids.len()
    }

    /// Reports and forgets the transaction `id`, if it is unresolved.
    pub fn resolve_entry(
        &mut self,
        id: TransactionId,
        resolution: Resolution<C>,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let Some(entry) = self.entries.remove(&id) else { return };
        let key = entry.get_stream_key();
        let stream = self.streams.get_mut(&key).expect("each entry is in a stream");
        stream.ids.remove(&entry.sequence);
        let nonce_key = (key, entry.transaction.get_nonce());
        if self.nonce_holders.get(&nonce_key) == Some(&id) {
            self.nonce_holders.remove(&nonce_key);
        }
        stream.in_flight_count -= usize::from(entry.state == State::InFlight);
        if matches!(resolution, Resolution::Confirmed(_)) {
            stream.record_acceptance(&entry);
            stream.resume_delay.reset_delay();
            let position = (entry.sequence, entry.submitted_at);
            if entry.was_ever_new {
                stream.last_confirmed = stream.last_confirmed.max(position);
            } else if entry.open_call_count > 0 && stream.ids.range(..entry.sequence).next().is_some() {
                self.early_confirmations.insert(id, (key, position));
            }
            if entry.open_call_count == 1 && entry.send_count == 1 && !entry.may_be_pending {
                self.outboxes[stream.endpoint].record_held_answer(now);
            }
        }
        if stream.ids.is_empty() {
            self.streams.remove(&key);
        } else if stream.mode == Mode::Draining && stream.in_flight_count == 0 {
            self.drained.push_back(key);
        }
        self.expiry_times.remove(&(entry.expires_at, entry.sequence));
        routes.end_wait(entry.route, now);
        self.resolutions.push_back(Action::Resolve { id, resolution, accepted_at: entry.accepted_at });
    }

    pub fn handle_tick(&mut self, routes: &mut Routes, now: MonotonicTime) {
        while let Some((_, &id)) = self.expiry_times.first_key_value().filter(|(key, _)| key.0 <= now) {
            self.resolve_entry(id, Resolution::WindowEnded, routes, now);
        }
        for (endpoint, outbox) in self.outboxes.iter().enumerate() {
            routes.record_load(endpoint, outbox.get_answer_delay(now), outbox.is_saturated(now));
        }
        self.shed_held_entries(routes, now);
        self.advance_paced_streams(now);
        while self.resume_times.first().is_some_and(|(time, _)| *time <= now) {
            self.resume_first_stream(routes, now);
        }
    }

    /// Moves the streams on `endpoint` to the active endpoints of their routes, oldest stream first.
    pub fn evacuate_endpoint(
        &mut self,
        endpoint: EndpointIndex,
        fault: Fault,
        routes: &Routes,
        now: MonotonicTime,
    ) {
        let affected = self.streams.iter().filter(|(_, stream)| stream.endpoint == endpoint);
        let mut keys: Vec<_> =
            affected.map(|(key, stream)| (stream.ids.keys().next().copied(), *key)).collect();
        keys.sort_unstable();
        for (_, key) in keys {
            let target = routes.get_active(key.0);
            if routes.is_available(target) && fault == Fault::Stalled {
                // If the whole chain has stalled, one transaction per endpoint shows that.
                self.outboxes[target].start_trial();
            }
            if routes.is_available(target) || fault.loses_submissions() {
                self.return_stream(key, routes, now);
            }
        }
    }

    /// Resends the stream to the active endpoint of its route.
    fn return_stream(&mut self, key: StreamKey, routes: &Routes, now: MonotonicTime) {
        self.move_stream(key, routes.get_active(key.0), now);
        self.get_stream(key).tried.clear();
    }

    fn move_stream(&mut self, key: StreamKey, endpoint: EndpointIndex, now: MonotonicTime) {
        let stream = self.get_stream(key);
        stream.tried.push(stream.endpoint);
        (stream.accepted_sequence, stream.admitted_sequence) = (0, 0);
        (stream.endpoint, stream.mode, stream.moved_at) = (endpoint, Mode::Open, now);
        for id in Vec::from_iter(stream.ids.values().copied()) {
            if self.can_send(&self.entries[&id]) {
                self.queue_entry(id, now);
            } else if let Some(entry) =
                self.entries.get_mut(&id).filter(|it| it.state == State::Accepted && it.valid_at <= now)
            {
                // `endpoint` has not accepted it.
                entry.state = State::Abandoned;
            }
        }
        self.prioritize_stream(key, now);
    }

    fn can_send(&self, entry: &Entry) -> bool {
        entry.send_count < entry.max_send_count && !(entry.is_passed && entry.state == State::Abandoned)
    }

    fn get_stream(&mut self, key: StreamKey) -> &mut Stream {
        self.streams.get_mut(&key).expect("each entry is in a stream")
    }

    /// Returns the entry of `attempt`, unless it is resolved or the attempt is superseded.
    fn find_entry(&self, attempt: Attempt) -> Option<&Entry> {
        self.entries.get(&attempt.id).filter(|entry| entry.attempt_number == attempt.number)
    }
}
