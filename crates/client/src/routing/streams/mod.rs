//! The unresolved transactions, in one stream per route and client session. A version 1 transaction has its own stream.
//!
//! The chain orders a session, so nothing here can reorder one. A stream only avoids refusals for a missing predecessor:
//! it uses one endpoint at a time, moves as a whole, and holds new transactions until it has decided on a refusal.

mod abandonment;
mod block_time;
mod blocking;
mod copies;
mod entry;
mod fee_checks;
mod refusals;
mod replies;
mod sending;
mod timers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use jonquil_types::{
    Address, Backoff, MonotonicTime, NonceKey, Now, Timestamp, TokenBucket, Transaction, TransactionId,
};

use self::abandonment::UNSUBMITTED_TIMEOUT;
use self::block_time::BlockTime;
use self::blocking::RemovalVerdicts;
use self::entry::{Entry, Position, State};
use self::fee_checks::FEE_CHECK_DELAY;
pub(super) use self::sending::{Attempt, CallItem};
use self::timers::Timers;
use super::outbox::{FlushTimes, Outbox};
use super::routes::Routes;
use super::{Action, Call, CallPurpose, EndpointIndex, Fault, Resolution, RouteId};
use crate::ClientConfig;
use crate::session::Session;
use crate::small_map::SmallMap;

/// A stream that is not on the active endpoint of its route returns there after this time.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// Delay until a stream resends a transaction that no endpoint has accepted, and that it cannot report as refused.
const RESUME_DELAY: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// A signer that submits more often than this, after a burst of `MAX_SUBMISSION_DEBT`, gets no priority for its cancels
/// and post-only orders. It would use the priority up.
const FAIR_SUBMISSION_INTERVAL: Duration = Duration::from_millis(16);
const MAX_SUBMISSION_DEBT: Duration = Duration::from_secs(1);

type StreamKey = (RouteId, NonceKey);

struct Stream {
    /// `None` for version 1, and for the bytes of another process, which get no skips.
    session: Option<Session>,
    ids: SmallMap<Position, TransactionId>,
    held_ids: BTreeMap<Position, TransactionId>,
    queued_count: usize,
    sent_count: usize,
    refused_count: usize,
    /// When the refused transactions are resent.
    resume_at: Option<MonotonicTime>,
    resume_delay: Backoff,
    /// A node has lacked a predecessor, so each send includes those that were submitted to another route or client.
    sends_predecessors: bool,
    /// The entries up to this `valid_from` wait for no unsubmitted predecessor, because one of them has waited long enough.
    last_released: Timestamp,
    next_fee_check_at: MonotonicTime,
    fee_check_delay: Backoff,
    /// Only the first omission is checked, because in a stream that never drains, each end of a block looks like one.
    has_checked_omission: bool,
    /// The last reply was neither a timeout nor an unavailability. Otherwise an expiry is no sign of too small a margin.
    is_served: bool,
    /// That of the session when the stream last followed its abandonments.
    abandonment_count: u64,
    /// A transaction that a resend has found uncommitted before the block time had reached the deadline of a later removal.
    uncommitted_id: Option<TransactionId>,
    removal_verdicts: Option<Box<RemovalVerdicts>>,
    /// The attempts up to this number began before the last confirmation.
    last_confirmation_number: u64,
    endpoint: EndpointIndex,
    /// The endpoints that the stream has left since it was on the active one.
    tried: Vec<EndpointIndex>,
    moved_at: MonotonicTime,
}

pub(super) struct Streams<C> {
    config: ClientConfig,
    entries: HashMap<TransactionId, Entry>,
    streams: HashMap<StreamKey, Stream>,
    /// Only of the signers with a debt.
    submission_budgets: HashMap<Address, TokenBucket<MonotonicTime>>,
    outboxes: Vec<Outbox>,
    flush_times: FlushTimes,
    /// For `handle_timers`.
    timers: Timers,
    /// One for each entry. It is first set to `request_timeout`, so that a resolved entry does not occupy it for long.
    expiry_timers: Timers,
    block_time: BlockTime,
    resume_times: BTreeSet<(MonotonicTime, StreamKey)>,
    /// The streams for [`Self::advance_streams`].
    changed_keys: VecDeque<StreamKey>,
    /// The streams that release no further held transaction before the next tick.
    waiting_keys: BTreeSet<StreamKey>,
    /// For `check_omissions`.
    watched_ids: Vec<TransactionId>,
    copy_calls: BTreeMap<(EndpointIndex, CallPurpose), Call>,
    losing_endpoints: Vec<EndpointIndex>,
    resolutions: VecDeque<Action<C>>,
    /// Resends during an overload for which no new submission has been refused yet.
    resend_debt: usize,
    /// The source of sequences and attempt numbers.
    last_number: u64,
}

impl Stream {
    fn new(endpoint: EndpointIndex, now: MonotonicTime) -> Self {
        Self {
            session: None,
            ids: SmallMap::default(),
            held_ids: BTreeMap::new(),
            queued_count: 0,
            sent_count: 0,
            refused_count: 0,
            resume_at: None,
            resume_delay: RESUME_DELAY,
            sends_predecessors: false,
            last_released: Timestamp(0),
            next_fee_check_at: now,
            fee_check_delay: FEE_CHECK_DELAY,
            has_checked_omission: false,
            is_served: false,
            abandonment_count: 0,
            uncommitted_id: None,
            removal_verdicts: None,
            last_confirmation_number: 0,
            endpoint,
            tried: Vec::new(),
            moved_at: now,
        }
    }

    fn must_return(&self, route: RouteId, routes: &Routes, now: MonotonicTime) -> bool {
        self.endpoint != routes.get_active(route)
            && now - self.moved_at >= RETURN_DELAY
            && !routes.is_overloaded(route, now)
    }

    fn is_paused(&self) -> bool {
        self.refused_count > 0 || !self.held_ids.is_empty()
    }

    fn get_count(&mut self, state: State) -> Option<&mut usize> {
        match state {
            State::Queued { .. } => Some(&mut self.queued_count),
            State::Sent => Some(&mut self.sent_count),
            State::Blocked | State::Refused(_) => Some(&mut self.refused_count),
            State::Held | State::Pending | State::Abandoned => None,
        }
    }

    /// Every change of a state goes through here, which keeps the counts.
    fn set_state(&mut self, entry: &mut Entry, state: State) {
        let previous = std::mem::replace(&mut entry.state, state);
        if let Some(count) = self.get_count(previous) {
            *count -= 1;
        }
        if let Some(count) = self.get_count(state) {
            *count += 1;
        }
        if state == State::Held {
            self.held_ids.insert(entry.get_position(), entry.transaction.get_id());
        } else if previous == State::Held {
            self.held_ids.remove(&entry.get_position());
        }
        if self.refused_count == 0 {
            self.resume_at = None;
        }
    }
}

impl<C> Streams<C> {
    pub fn new(endpoint_names: &[String], config: &ClientConfig) -> Self {
        Self {
            config: config.clone(),
            entries: HashMap::default(),
            streams: HashMap::default(),
            submission_budgets: HashMap::default(),
            outboxes: endpoint_names.iter().map(|name| Outbox::new(name)).collect(),
            flush_times: FlushTimes::default(),
            timers: Timers::default(),
            expiry_timers: Timers::default(),
            block_time: BlockTime::default(),
            resume_times: BTreeSet::new(),
            changed_keys: VecDeque::new(),
            waiting_keys: BTreeSet::new(),
            watched_ids: Vec::new(),
            copy_calls: BTreeMap::new(),
            losing_endpoints: Vec::new(),
            resolutions: VecDeque::new(),
            resend_debt: 0,
            last_number: 0,
        }
    }

    pub fn set_resend_timeout(&mut self, resend_timeout: Duration) {
        self.config.resend_timeout = resend_timeout;
    }

    pub fn poll_resolution(&mut self) -> Option<Action<C>> {
        self.resolutions.pop_front()
    }

    pub fn add_transaction(
        &mut self,
        route: RouteId,
        transaction: Transaction,
        session: Option<Session>,
        routes: &mut Routes,
        now: Now,
    ) {
        if !self.entries.contains_key(&transaction.get_id()) {
            let entry = self.create_entry(route, transaction, now);
            self.add_entry(entry, session, routes);
        }
    }

    fn create_entry(&mut self, route: RouteId, transaction: Transaction, now: Now) -> Entry {
        self.last_number += 1;
        Entry::new(transaction, route, self.last_number, now, self.block_time.latest)
    }

    fn add_entry(&mut self, mut entry: Entry, session: Option<Session>, routes: &mut Routes) {
        let (id, key @ (route, _)) = (entry.transaction.get_id(), entry.get_stream_key());
        let (now, active, is_urgent) =
            (entry.submitted_at.monotonic, routes.get_active(route), entry.has_priority);
        let is_displaced =
            routes.is_overloaded(route, now) && !is_urgent && self.yield_to_resends(key, routes, now);
        entry.has_priority &= self.charge_submission(entry.transaction.get_signer(), now);
        self.expiry_timers.set_timer(id, now + self.config.request_timeout);
        routes.start_wait(route, now);
        if let Some(session) = &session {
            self.enter_session(&entry, session);
        }
        let stream = self.streams.entry(key).or_insert_with(|| Stream::new(active, now));
        stream.ids.insert(entry.get_position(), id);
        stream.session = stream.session.take().or(session);
        let must_resend = match stream.resume_at {
            Some(_) => is_urgent && routes.is_available(active),
            None => !stream.is_paused() && stream.must_return(route, routes, now),
        };
        let must_hold = stream.is_paused() || stream.get_hold_end(&entry) > now;
        if entry.has_priority || stream.held_ids.keys().next() > Some(&entry.get_position()) {
            self.waiting_keys.remove(&key);
        }
        let outbox = &self.outboxes[stream.endpoint];
        let has_priority = outbox.can_prioritize(now) && entry.has_priority;
        let is_shed = (is_displaced || outbox.is_full() && !has_priority) && entry.history.is_unaccepted();
        self.entries.insert(id, entry);
        if is_shed {
            self.refuse_entry(id, routes, now);
        } else if must_resend {
            self.return_stream(key, routes, now);
        } else if must_hold {
            self.set_state(id, State::Held);
            self.timers.set_timer(id, now + UNSUBMITTED_TIMEOUT);
            self.timers.set_timer(id, now + self.get_send_timeout());
        } else {
            self.queue_entry(id, now);
            if has_priority {
                self.prioritize_stream(key, now);
            }
        }
    }

    /// A transaction whose window has ended is sent too, because a node answers with its confirmation.
    fn get_expiry_time(&self, entry: &Entry) -> MonotonicTime {
        entry.get_window_end().max(entry.submitted_at.monotonic + self.config.request_timeout)
    }

    /// Returns whether `signer` is within its fair rate.
    fn charge_submission(&mut self, signer: Address, now: MonotonicTime) -> bool {
        let budget = self.submission_budgets.entry(signer).or_insert_with(|| TokenBucket::new(now));
        let debt = budget.get_debt(now);
        if debt < 2 * MAX_SUBMISSION_DEBT {
            budget.add_cost(FAIR_SUBMISSION_INTERVAL, now);
        }
        debt <= MAX_SUBMISSION_DEBT
    }

    /// Returns whether to refuse a new submission to the stream `key` of an overloaded route. A transaction that may be
    /// pending can only be answered by a resend, so such resends replace new submissions one for one.
    fn yield_to_resends(&mut self, key: StreamKey, routes: &Routes, now: MonotonicTime) -> bool {
        if self.resend_debt == 0 && self.resume_times.first().is_some_and(|(_, waiting)| waiting.0 == key.0) {
            self.resend_debt = self.resume_first_stream(routes, now);
        }
        let has_debt = self.resend_debt > 0;
        self.resend_debt -= usize::from(has_debt);
        has_debt || self.streams.get(&key).is_some_and(|stream| stream.resume_at.is_some())
    }

    /// Resends the stream whose wait ends first, and returns its length.
    fn resume_first_stream(&mut self, routes: &Routes, now: MonotonicTime) -> usize {
        let Some((time, key)) = self.resume_times.pop_first() else { return 0 };
        if self.streams.get(&key).is_none_or(|stream| stream.resume_at != Some(time)) {
            return 0;
        }
        self.return_stream(key, routes, now);
        self.streams[&key].ids.len()
    }

    fn schedule_resume(&mut self, key: StreamKey, time: MonotonicTime) {
        self.get_stream(key).resume_at = Some(time);
        self.resume_times.insert((time, key));
    }

    /// Reports the transaction `id` as confirmed, if it is unresolved.
    pub fn confirm_entry(
        &mut self,
        id: TransactionId,
        confirmation: C,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let loss = entry.history.loss.take();
        let (key, history) = (entry.get_stream_key(), &entry.history);
        let stream = self.streams.get_mut(&key).expect("each entry is in a stream");
        if let Some(session) = &stream.session {
            session.record_confirmation(&entry.transaction);
        }
        if history.open_call_count == 1 && history.send_count == 1 && !history.may_be_pending {
            self.outboxes[stream.endpoint].record_held_answer(now);
        }
        stream.resume_delay.reset_delay();
        stream.fee_check_delay.reset_delay();
        stream.last_confirmation_number = self.last_number;
        let (is_waiting, submitted_at) = (stream.resume_at.is_some(), entry.submitted_at.monotonic);
        // Only a third entry can be a removal behind an omitted one.
        let may_block_removal = stream.ids.len() > 2 && !stream.has_checked_omission;
        self.resolve_entry(id, Resolution::Confirmed(confirmation), routes, now);
        if let Some(loss) = loss {
            self.confirm_loss(key, *loss, now);
        }
        if may_block_removal {
            self.watch_successor(key, submitted_at);
        }
        // A refused transaction may have waited for its last predecessor.
        if is_waiting
            && let Some(first_id) = self.streams.get(&key).and_then(|stream| stream.ids.values().next())
            && self.entries[first_id].state.is_refused()
        {
            self.schedule_resume(key, now);
        }
    }

    /// Reports and forgets the unresolved transaction `id`. Its session must have been told.
    fn resolve_entry(
        &mut self,
        id: TransactionId,
        resolution: Resolution<C>,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let mut entry = self.entries.remove(&id).expect("the transaction is unresolved");
        let key = entry.get_stream_key();
        let stream = self.streams.get_mut(&key).expect("each entry is in a stream");
        stream.ids.remove(&entry.get_position());
        stream.set_state(&mut entry, State::Abandoned);
        if stream.ids.is_empty() {
            self.streams.remove(&key);
            self.block_time.overdue_positions.remove(&key);
        } else if stream.is_paused() {
            self.changed_keys.push_back(key);
        }
        routes.end_wait(entry.route, now);
        self.resolutions.push_back(Action::Resolve {
            id,
            resolution,
            accepted_at: entry.history.accepted_at,
        });
    }

    pub fn handle_tick(&mut self, routes: &mut Routes, now: MonotonicTime) {
        for id in self.expiry_timers.take_due_ids(now) {
            self.handle_expiry_timer(id, routes, now);
        }
        for (endpoint, outbox) in self.outboxes.iter().enumerate() {
            routes.record_load(endpoint, outbox.get_answer_delay(now), outbox.is_saturated(now));
        }
        self.submission_budgets.retain(|_, budget| !budget.get_debt(now).is_zero());
        self.changed_keys.extend(std::mem::take(&mut self.waiting_keys));
        self.handle_timers(routes, now);
        self.apply_block_time(routes, now);
        self.check_omissions(routes, now);
        while self.resume_times.first().is_some_and(|(time, _)| *time <= now) {
            self.resume_first_stream(routes, now);
        }
    }

    /// Lets each changed stream decide on its refusals once all of its answers are in, or else send what it holds.
    pub fn advance_streams(&mut self, routes: &mut Routes, now: MonotonicTime) {
        while let Some(key) = self.changed_keys.pop_front() {
            match self.streams.get(&key) {
                Some(Stream { refused_count: 0, .. }) => self.release_held_entries(key, routes, now),
                Some(Stream { queued_count: 0, sent_count: 0, resume_at: None, .. }) => {
                    self.review_refusals(key, routes, now);
                }
                _ => {}
            }
        }
    }

    /// Moves the streams on `endpoint` to the active endpoints of their routes, oldest stream first.
    pub fn fail_over_streams(
        &mut self,
        endpoint: EndpointIndex,
        fault: Fault,
        routes: &Routes,
        now: MonotonicTime,
    ) {
        let affected = self.streams.iter().filter(|(_, stream)| stream.endpoint == endpoint);
        let get_sequence = |stream: &Stream| stream.ids.first_key().map(|(_, sequence)| *sequence);
        let mut keys = Vec::from_iter(affected.map(|(key, stream)| (get_sequence(stream), *key)));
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
        (stream.endpoint, stream.moved_at) = (endpoint, now);
        let ids = Vec::from_iter(stream.ids.values().copied());
        // A predecessor that is out of sends would block its session until its window ends.
        let missing_count = ids.iter().rposition(|id| self.entries[id].state.lacks_predecessor());
        let mut follows_invalid_removal = false;
        for (index, id) in ids.into_iter().enumerate() {
            let entry = self.get_entry(id);
            if entry.state == State::Abandoned {
                continue;
            }
            // A node includes an unpaid removal, or calls it blocking, only if the call has its successors too.
            entry.history.fee_check_count +=
                usize::from(follows_invalid_removal && entry.state == State::Pending);
            follows_invalid_removal |= entry.is_removal && entry.state.is_invalid();
            let entry = &self.entries[&id];
            if self.can_send(entry) || Some(index) < missing_count {
                self.queue_entry(id, now);
            } else if entry.state.is_refused() {
                self.set_state(id, State::Pending);
            }
        }
        self.prioritize_stream(key, now);
    }

    /// A removal of a session has no limit. A faulty node could use that up before the removal has got its skip.
    fn can_send(&self, entry: &Entry) -> bool {
        entry.history.send_count.saturating_sub(entry.history.fee_check_count)
            < self.config.max_send_count.max(1)
            || entry.is_removal && self.get_session(entry).is_some()
    }

    fn set_state(&mut self, id: TransactionId, state: State) {
        let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
        let key = entry.get_stream_key();
        let stream = self.streams.get_mut(&key).expect("each entry is in a stream");
        stream.set_state(entry, state);
        if stream.is_paused() {
            self.changed_keys.push_back(key);
        }
    }

    fn get_entry(&mut self, id: TransactionId) -> &mut Entry {
        self.entries.get_mut(&id).expect("the transaction is unresolved")
    }

    fn get_stream(&mut self, key: StreamKey) -> &mut Stream {
        self.streams.get_mut(&key).expect("each entry is in a stream")
    }

    fn get_session(&self, entry: &Entry) -> Option<&Session> {
        self.streams[&entry.get_stream_key()].session.as_ref()
    }

    /// Returns the entries before `entry` in its stream that are not abandoned.
    fn iter_predecessors(&self, entry: &Entry) -> impl DoubleEndedIterator<Item = &Entry> {
        let ids = self.streams[&entry.get_stream_key()].ids.range(..entry.get_position());
        ids.map(|(_, id)| &self.entries[id]).filter(|earlier| earlier.state != State::Abandoned)
    }
}
