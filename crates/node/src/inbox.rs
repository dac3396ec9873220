//! The input queues of the engine thread and the pool thread. Each batch takes a bounded share of every lane of its
//! thread, most urgent first: a vote waits for at most one share of gossip, and no lane starves.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use jonquil_engine::{Event, MAX_PENDING_SYNC_REQUESTS, Message};
use jonquil_mempool::FeeReport;
use jonquil_network::InboundPermit;
use jonquil_rpc::{CallQueue, QueuedCall};
use jonquil_types::metrics::InboxMetrics;
use jonquil_types::{Channel, Counters, ValidatorIndex};
use parking_lot::{Condvar, Mutex};

use crate::frame_counters::FrameCounters;

/// The weight of an input is its transaction count, and at least this.
const MIN_INPUT_WEIGHT: usize = 8;
/// This many gossiped transactions weigh one unit. A relay's full queue then has the minimum weight, and the largest
/// frame that of a whole batch.
const GOSSIP_TRANSACTIONS_PER_WEIGHT: usize = 512;
/// The same for the items of `Message::count_items`.
const MESSAGE_ITEMS_PER_WEIGHT: usize = 4;
/// Weight that one batch takes from each lane. A unit costs the engine about a microsecond.
const BATCH_WEIGHTS: [usize; 6] = [2048, 128, usize::MAX, 256, 512, 2048];
/// Bounds the credits that a peer saves by leaving requests unanswered.
const MAX_RESPONSE_CREDITS: usize = 4 * MAX_PENDING_SYNC_REQUESTS;
const LANES: [Lane; 6] =
    [Lane::Consensus, Lane::BlockData, Lane::Command, Lane::Gossip, Lane::Admission, Lane::Submission];

/// Peer messages are bounded by their permits, submissions by their queue, and worker results by the
/// jobs that the engine started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The consensus channel, peer events and the results of workers.
    Consensus,
    /// The bulk channel except gossip: fragments, repair and sync.
    BlockData,
    /// From the engine to the pool thread, which takes all of them before any later lane.
    Command,
    Gossip,
    /// Verified transactions for the mempool.
    Admission,
    /// Calls of clients. In the lane of the verifier's results, a flood of them would keep the verifier idle.
    Submission,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Consumer {
    Engine,
    Pool,
}

#[expect(clippy::large_enum_variant, reason = "nearly every input is an event")]
pub enum Input {
    /// The permit of a peer message is released once the engine has handled it.
    Event(Event, Option<InboundPermit>),
    Submission(QueuedCall),
}

#[derive(Default)]
pub(crate) struct Inbox {
    lanes: Mutex<Lanes>,
    /// Indexed by `Consumer`.
    input_added: [Condvar; 2],
    /// The times of the unanswered sync requests, oldest first, by mesh index.
    response_credits: Mutex<BTreeMap<ValidatorIndex, Vec<Instant>>>,
    /// Every thread that sends or receives frames has the inbox.
    pub(crate) frame_counters: FrameCounters,
}

/// The queues of the inbox, without its lock.
#[derive(Default)]
pub struct Lanes {
    /// The lanes before `Lane::Submission`, with the arrival time of each input.
    queues: [VecDeque<(Instant, Input)>; 5],
    submissions: CallQueue,
    has_pool_thread: bool,
    is_closed: bool,
}

impl Lane {
    /// Returns the lane of an `Event::FeesChecked`.
    pub fn for_fee_event(event: &Event) -> Self {
        if matches!(event, Event::FeesChecked(FeeReport::Proposal { .. })) {
            Self::Consensus
        } else {
            Self::Admission
        }
    }

    /// Returns the lane of the event that a peer's frame has become.
    pub fn for_peer_event(event: &Event) -> Self {
        let Event::Message { message, .. } = event else { return Self::BlockData };
        match message.as_message() {
            message if message.get_channel() == Channel::Consensus => Self::Consensus,
            Message::Gossip(_) => Self::Gossip,
            _ => Self::BlockData,
        }
    }
}

impl Input {
    fn get_weight(&self) -> usize {
        match self {
            Self::Submission(call) => call.transactions.len().max(MIN_INPUT_WEIGHT),
            Self::Event(Event::TransactionsVerified { results, .. }, _) => {
                results.len().max(MIN_INPUT_WEIGHT)
            }
            Self::Event(
                Event::FeesChecked(FeeReport::Submission { funding, .. } | FeeReport::Audit(funding)),
                _,
            ) => funding.items.len().max(MIN_INPUT_WEIGHT),
            Self::Event(Event::Message { message, .. }, _) => {
                let message = message.as_message();
                let batches = if let Message::Gossip(gossip) = message { gossip.get_batches() } else { &[] };
                let transaction_count: usize = batches.iter().map(|batch| batch.transactions.len()).sum();
                MIN_INPUT_WEIGHT.max(
                    message.count_items() / MESSAGE_ITEMS_PER_WEIGHT
                        + transaction_count / GOSSIP_TRANSACTIONS_PER_WEIGHT,
                )
            }
            Self::Event(..) => MIN_INPUT_WEIGHT,
        }
    }
}

impl Lanes {
    pub fn is_empty(&self) -> bool {
        !self.has_input(Consumer::Engine)
    }

    fn get_consumer(&self, lane: Lane) -> Consumer {
        let is_for_engine = !self.has_pool_thread || matches!(lane, Lane::Consensus | Lane::BlockData);
        if is_for_engine { Consumer::Engine } else { Consumer::Pool }
    }

    fn has_input(&self, consumer: Consumer) -> bool {
        LANES.into_iter().filter(|lane| self.get_consumer(*lane) == consumer).any(|lane| match lane {
            Lane::Submission => !self.submissions.is_empty(),
            _ => !self.queues[lane as usize].is_empty(),
        })
    }

    /// `Input::Submission` and `Lane::Submission` occur only together.
    pub fn push_inputs(&mut self, inputs: impl IntoIterator<Item = (Lane, Input)>) {
        let now = Instant::now();
        for (lane, input) in inputs {
            match input {
                Input::Submission(call) => self.submissions.push_call(call),
                Input::Event(..) => self.queues[lane as usize].push_back((now, input)),
            }
        }
    }

    fn pop_input(&mut self, lane: Lane) -> Option<Input> {
        match lane {
            Lane::Submission => self.submissions.pop_call(usize::MAX).map(Input::Submission),
            _ => self.queues[lane as usize].pop_front().map(|(_, input)| input),
        }
    }

    pub fn take_batch(&mut self, batch: &mut Vec<(Lane, Input)>) {
        self.take_consumer_batch(Consumer::Engine, batch);
    }

    fn take_consumer_batch(&mut self, consumer: Consumer, batch: &mut Vec<(Lane, Input)>) {
        for lane in LANES {
            let mut taken_weight = 0;
            while self.get_consumer(lane) == consumer
                && taken_weight < BATCH_WEIGHTS[lane as usize]
                && let Some(input) = self.pop_input(lane)
            {
                taken_weight += input.get_weight();
                batch.push((lane, input));
            }
        }
    }
}

impl Inbox {
    /// Passes the lanes from `Lane::Command` on to `Consumer::Pool`. Call it before the engine thread starts.
    pub(crate) fn add_pool_thread(&self, core_count: usize) {
        let mut lanes = self.lanes.lock();
        lanes.has_pool_thread = true;
        lanes.submissions.set_capacity_factor(jonquil_engine::compute_capacity_factor(core_count));
    }

    /// Never blocks, and wakes each thread at most once.
    pub(crate) fn push_inputs(&self, inputs: impl IntoIterator<Item = (Lane, Input)>) {
        let mut lanes = self.lanes.lock();
        if lanes.is_closed {
            return;
        }
        lanes.push_inputs(inputs);
        let input_flags = [Consumer::Engine, Consumer::Pool].map(|consumer| lanes.has_input(consumer));
        drop(lanes);
        for (condition, _) in self.input_added.iter().zip(input_flags).filter(|(_, has_input)| *has_input) {
            condition.notify_one();
        }
    }

    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        let arrival_times = self.lanes.lock().queues.each_ref().map(|queue| Some(queue.front()?.0));
        let get_age_ms =
            |lane: Lane| arrival_times[lane as usize].map_or(0, |time| time.elapsed().as_millis() as u64);
        InboxMetrics {
            inbox_consensus_age_ms: get_age_ms(Lane::Consensus),
            inbox_block_data_age_ms: get_age_ms(Lane::BlockData),
            inbox_gossip_age_ms: get_age_ms(Lane::Gossip),
            inbox_admission_age_ms: get_age_ms(Lane::Admission),
        }
        .add_counters(counters);
        self.frame_counters.add_counters(counters);
    }

    /// Call it before a sync request is sent to `peer`.
    pub(crate) fn add_response_credit(&self, peer: ValidatorIndex) {
        let mut credits = self.response_credits.lock();
        let request_times = credits.entry(peer).or_default();
        if request_times.len() == MAX_RESPONSE_CREDITS {
            request_times.remove(0);
        }
        request_times.push(Instant::now());
    }

    /// Returns whether a sync request to `peer` was unanswered. It takes the newest credit, so a saved one stays old.
    pub(crate) fn take_response_credit(&self, peer: ValidatorIndex) -> bool {
        self.response_credits.lock().get_mut(&peer).and_then(Vec::pop).is_some()
    }

    /// Returns the time of the newest credit of `peer`.
    pub(crate) fn get_request_time(&self, peer: ValidatorIndex) -> Option<Instant> {
        self.response_credits.lock().get(&peer)?.last().copied()
    }

    pub(crate) fn push_event(&self, event: Event) {
        self.push_inputs([(Lane::Consensus, Input::Event(event, None))]);
    }

    /// Waits for input until `deadline` and appends one batch. Returns `false` once the inbox is closed.
    pub(crate) fn take_batch(
        &self,
        consumer: Consumer,
        deadline: Instant,
        batch: &mut Vec<(Lane, Input)>,
    ) -> bool {
        let mut lanes = self.lanes.lock();
        let is_idle = |lanes: &mut Lanes| !lanes.is_closed && !lanes.has_input(consumer);
        self.input_added[consumer as usize].wait_while_until(&mut lanes, is_idle, deadline);
        lanes.take_consumer_batch(consumer, batch);
        !lanes.is_closed
    }

    /// Drops all present and future input.
    pub(crate) fn close_inbox(&self) {
        *self.lanes.lock() = Lanes { is_closed: true, ..Lanes::default() };
        self.input_added.iter().for_each(|condition| _ = condition.notify_all());
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use jonquil_engine::{Refusal, Verifier};
    use jonquil_gossip::{Batch, GossipMessage};
    use jonquil_rpc::{Admission, CallArrival, SubmissionSource};
    use jonquil_submission::ClientId;
    use jonquil_types::testing::{build_genesis, sign_transaction};
    use jonquil_types::{ChainId, Epoch, Signature, Timestamp};
    use tokio::sync::oneshot::{self, error::TryRecvError};

    use super::*;

    fn push_submission(lanes: &mut Lanes, address_hash: u32, count: usize) -> oneshot::Receiver<Admission> {
        let transactions = vec![sign_transaction(ChainId::default(), 0, 0, Timestamp(0), b""); count];
        let arrival =
            CallArrival { client: ClientId::from_address_hash(address_hash), ..CallArrival::default() };
        let (reply, receiver) = oneshot::channel();
        let call = QueuedCall::new(SubmissionSource::Client, arrival, transactions, reply);
        lanes.push_inputs([(Lane::Submission, Input::Submission(call))]);
        receiver
    }

    pub(crate) fn build_empty_batches(batch_count: usize) -> GossipMessage {
        let batch = Batch {
            epoch: Epoch(0),
            origin: ValidatorIndex(1),
            previous_digest: None,
            pending_predecessor_count: 0,
            transactions: Vec::new(),
            signature: Signature([0; 64]),
        };
        GossipMessage::Forward(std::iter::repeat_n(Arc::new(batch), batch_count).collect())
    }

    #[test]
    fn batch_takes_only_one_full_gossip_message() {
        let verifier = Verifier::new(build_genesis(0, 4, Duration::ZERO, Default::default()).to_committee());
        for (batch_count, expected_count) in [(25, 32), (1024, 1)] {
            let message = (ValidatorIndex(1), Message::Gossip(build_empty_batches(batch_count)));
            let (mut lanes, mut batch) = (Lanes::default(), Vec::new());
            let events = verifier.verify_messages(vec![message; 40]);
            lanes.push_inputs(events.into_iter().map(|event| (Lane::Gossip, Input::Event(event, None))));
            lanes.take_batch(&mut batch);
            assert_eq!(batch.len(), expected_count);
        }
    }

    #[test]
    fn full_inbox_refuses_a_submission_until_the_engine_takes_a_batch() {
        let mut lanes = Lanes::default();
        let admission = (0..100).find_map(|_| push_submission(&mut lanes, 0, 1024).try_recv().ok());
        assert_eq!(admission.unwrap().results, [Err(Refusal::Overloaded); 1024]);
        lanes.take_batch(&mut Vec::new());
        assert_eq!(push_submission(&mut lanes, 0, 1024).try_recv().unwrap_err(), TryRecvError::Empty);
    }

    #[test]
    fn connection_that_fills_the_inbox_leaves_space_to_another() {
        let (mut lanes, mut batch) = (Lanes::default(), Vec::new());
        while push_submission(&mut lanes, 1, 1024).try_recv().is_err() {}
        assert_eq!(push_submission(&mut lanes, 2, 1025).try_recv().unwrap_err(), TryRecvError::Empty);
        lanes.take_batch(&mut batch);
        assert_eq!(Vec::from_iter(batch.iter().map(|(_, input)| input.get_weight())), [1024, 1025]);
    }

    #[test]
    fn batch_starts_with_consensus_and_serves_every_lane() {
        let inbox = Inbox::default();
        for lane in [Lane::Admission, Lane::Gossip, Lane::BlockData, Lane::Consensus] {
            inbox.push_inputs((0..1_000).map(|_| (lane, Input::Event(Event::Timeout, None))));
        }
        let mut batch = Vec::new();
        assert!(inbox.take_batch(Consumer::Engine, Instant::now(), &mut batch));
        let runs: Vec<_> =
            batch.chunk_by(|left, right| left.0 == right.0).map(|run| (run[0].0, run.len())).collect();
        assert_eq!(
            runs,
            [(Lane::Consensus, 256), (Lane::BlockData, 16), (Lane::Gossip, 32), (Lane::Admission, 64)]
        );

        inbox.close_inbox();
        assert!(!inbox.take_batch(Consumer::Engine, Instant::now(), &mut batch));
    }
}
