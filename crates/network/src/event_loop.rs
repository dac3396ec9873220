//! The thread of one channel. Each pass writes once to every peer with due frames and reads once
//! from every readable peer, so no peer delays another by more than one quantum.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use jonquil_types::{Channel, FrameOrder, ValidatorIndex};
use mio::{Events, Interest, Poll, Token, Waker};

use crate::connection::Connection;
use crate::datagram::{DatagramPath, Link};
use crate::frame_budget::{FrameBudget, IncompleteFrame};
use crate::framing::is_small_frame;
use crate::mailbox::{Command, Mailbox};
use crate::quota::InboundQuota;
use crate::{FrameHandler, NetworkConfig, NetworkCounters, ThreadHeartbeat};

const WAKER_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS_PER_POLL: usize = 1024;
/// Small, because a consensus byte can cost far more CPU time (signatures) than a bulk byte.
const CONSENSUS_READ_QUANTUM_BYTES: usize = 16 << 10;
const BULK_READ_QUANTUM_BYTES: usize = 128 << 10;
pub(crate) const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// Each connection is sampled for the link table in one of this many maintenance passes.
const SAMPLE_PASS_COUNT: usize = 10;
/// A third of the default `peer_timeout`, and no shorter because with relayed votes most connections carry
/// nothing else. It is constant, because the receiver's `peer_timeout` may differ from the sender's.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(1333);
/// Keeps an idle bulk connection in the tables of firewalls and NATs. Unlike a TCP keepalive, it is retransmitted
/// for the whole of `TCP_USER_TIMEOUT`. Only the dialer sends it, since its acknowledgement covers the other direction.
const BULK_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(15);
/// With more peers, those intervals and `peer_timeout` grow in proportion, which bounds the rate of heartbeats.
const MAX_UNSCALED_PEER_COUNT: f64 = 100.0;
/// `epoll_wait` rounds its timeout up to a millisecond. Subtracting half centres the error.
pub(crate) const TIMER_ROUNDING: Duration = Duration::from_micros(500);

pub(crate) fn compute_timeout_scale(peer_count: usize) -> f64 {
    (peer_count as f64 / MAX_UNSCALED_PEER_COUNT).max(1.0)
}

struct PeerSlot {
    connection: Option<Box<Connection>>,
    quota: Arc<InboundQuota>,
    emulated_delay: Duration,
    is_read_scheduled: bool,
    is_write_scheduled: bool,
    /// The time of this peer's entry in `datagram_schedule`.
    datagram_deadline: Option<Instant>,
}

pub(crate) struct EventLoop<Handler> {
    channel: Channel,
    poll: Poll,
    mailbox: Arc<Mailbox>,
    handler: Handler,
    counters: Arc<NetworkCounters>,
    /// The slots are indexed by peer, up to the highest that has had a session.
    slots: Vec<PeerSlot>,
    quota_bytes: usize,
    /// Each schedule holds a peer at most once.
    read_schedule: Vec<usize>,
    /// Due time, `scheduled_write_count` and peer: a frame is written in the order of its recipients.
    write_schedule: BinaryHeap<Reverse<(Instant, u64, usize)>>,
    scheduled_write_count: u64,
    datagram_schedule: BTreeSet<(Instant, usize)>,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    send_queue_bytes: usize,
    peer_timeout: Duration,
    next_maintenance_at: Instant,
    maintenance_count: usize,
}

impl<Handler: FrameHandler> EventLoop<Handler> {
    pub(crate) fn new(
        channel: Channel,
        config: &NetworkConfig,
        handler: Handler,
        counters: Arc<NetworkCounters>,
    ) -> io::Result<Self> {
        let transport = &config.transport;
        let (send_queue_bytes, quota_bytes, read_quantum_bytes) = match channel {
            Channel::Consensus => (
                transport.consensus_send_queue_bytes,
                transport.consensus_inbound_quota_bytes,
                CONSENSUS_READ_QUANTUM_BYTES,
            ),
            Channel::Bulk => {
                (transport.bulk_send_queue_bytes, transport.bulk_inbound_quota_bytes, BULK_READ_QUANTUM_BYTES)
            }
        };
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(Waker::new(poll.registry(), WAKER_TOKEN)?));
        Ok(Self {
            channel,
            slots: Vec::new(),
            quota_bytes,
            poll,
            mailbox,
            handler,
            counters,
            read_schedule: Vec::new(),
            write_schedule: BinaryHeap::new(),
            scheduled_write_count: 0,
            datagram_schedule: BTreeSet::new(),
            read_buffer: vec![0; read_quantum_bytes],
            write_buffer: Vec::new(),
            send_queue_bytes,
            peer_timeout: transport.peer_timeout,
            next_maintenance_at: Instant::now(),
            maintenance_count: 0,
        })
    }

    pub(crate) fn get_mailbox(&self) -> Arc<Mailbox> {
        self.mailbox.clone()
    }

    pub(crate) fn run_until_stopped(mut self, heartbeat: &ThreadHeartbeat) {
        let mut events = Events::with_capacity(MAX_EVENTS_PER_POLL);
        let (mut commands, mut peer_indexes) = (Vec::new(), Vec::new());
        loop {
            let polled_at = Instant::now();
            match self.poll.poll(&mut events, Some(self.get_poll_timeout(polled_at))) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.expect("epoll_wait failed"),
            }
            self.mailbox.swap_commands(&mut commands);
            let now = Instant::now();
            events.iter().for_each(|event| self.record_readiness(event, now));
            for command in commands.drain(..) {
                match command {
                    Command::Send { to, order, frame, queued_at } => {
                        to.iter()
                            .for_each(|peer| self.send_frame(peer.to_usize(), order, &frame, queued_at, now));
                    }
                    Command::SetConnection { peer, connection, emulated_delay } => {
                        self.prepare_slot(peer, emulated_delay);
                        self.set_connection(peer.to_usize(), connection)
                    }
                    Command::ResumeReading(peer) => self.schedule_read(peer.to_usize()),
                    Command::Stop => return,
                }
            }
            self.write_connections(now, &mut peer_indexes);
            self.read_connections(now, &mut peer_indexes);
            // After the reads, so that a late pass finds the acknowledgements before the timeouts.
            self.run_datagram_timers(now, &mut peer_indexes);
            // `polled_at`, not `now`: silence is only proven up to the start of the last poll.
            if polled_at >= self.next_maintenance_at {
                heartbeat.record_beat();
                self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
                self.maintenance_count += 1;
                let scale = compute_timeout_scale(self.counters.links.count_nodes());
                (0..self.slots.len()).for_each(|index| self.maintain_connection(index, scale, polled_at));
                let due_times = self
                    .slots
                    .iter()
                    .filter_map(|slot| slot.connection.as_ref()?.send_queue.get_next_due_time());
                self.counters.record_queue_age(
                    self.channel,
                    due_times.min().map_or(Duration::ZERO, |time| now - time),
                );
            }
        }
    }

    fn get_poll_timeout(&self, now: Instant) -> Duration {
        if !self.read_schedule.is_empty() {
            return Duration::ZERO;
        }
        let write_time = self.write_schedule.peek().map(|Reverse((write_time, ..))| *write_time);
        let datagram_time = self.datagram_schedule.first().map(|(deadline, _)| *deadline);
        write_time.into_iter().chain(datagram_time).fold(self.next_maintenance_at, Instant::min) - now
    }

    fn record_readiness(&mut self, event: &mio::event::Event, now: Instant) {
        let Token(index) = event.token();
        let Some(connection) = self.slots.get_mut(index).and_then(|slot| slot.connection.as_mut()) else {
            return;
        };
        connection.is_closing |= event.is_read_closed() || event.is_error();
        connection.is_readable |= event.is_readable() || connection.is_closing;
        connection.is_writable |= event.is_writable();
        self.schedule_read(index);
        self.schedule_write(index, now);
    }

    fn prepare_slot(&mut self, peer: ValidatorIndex, emulated_delay: Duration) {
        self.slots.extend((self.slots.len() as u16..=peer.0).map(ValidatorIndex).map(|index| PeerSlot {
            connection: None,
            quota: Arc::new(InboundQuota::new(index, self.quota_bytes, self.mailbox.clone())),
            emulated_delay: Duration::ZERO,
            is_read_scheduled: false,
            is_write_scheduled: false,
            datagram_deadline: None,
        }));
        self.slots[peer.to_usize()].emulated_delay = emulated_delay.saturating_sub(TIMER_ROUNDING);
    }

    fn set_connection(&mut self, index: usize, connection: Option<Box<Connection>>) {
        self.sample_link(index);
        self.slots[index].connection = connection;
        self.sample_link(index);
        self.write_datagrams(index, Instant::now());
        let Some(connection) = &mut self.slots[index].connection else { return };
        let interest = Interest::READABLE | Interest::WRITABLE;
        match self.poll.registry().register(&mut connection.socket, Token(index), interest) {
            Ok(()) => self.schedule_read(index),
            Err(error) => self.close_connection(index, error),
        }
    }

    fn close_connection(&mut self, index: usize, error: io::Error) {
        self.sample_link(index);
        if let Some(connection) = self.slots[index].connection.take() {
            connection.close_with_error(error);
        }
    }

    fn sample_link(&mut self, index: usize) {
        let sample =
            self.slots[index].connection.as_mut().map(|connection| connection.take_sample(Instant::now()));
        self.counters.record_link_sample(
            ValidatorIndex(index as u16),
            self.channel,
            &sample.unwrap_or_default(),
        );
    }

    fn get_datagrams(&mut self, index: usize) -> Option<&mut DatagramPath> {
        self.slots.get_mut(index)?.connection.as_mut()?.datagrams.as_mut()
    }

    fn send_frame(
        &mut self,
        index: usize,
        order: FrameOrder,
        frame: &Bytes,
        queued_at: Instant,
        now: Instant,
    ) {
        let replacement_key = order.get_replacement_key();
        if order.is_unordered()
            && let Some(path) = self.get_datagrams(index)
            && path.link.send_frame(frame, now)
        {
            if replacement_key.is_some() {
                path.link.cancel_last_resend();
            }
            self.counters.sent_frames.add_count(1);
            return self.write_datagrams(index, now);
        }
        self.queue_frame(index, frame.clone(), replacement_key, queued_at, |link| {
            (order == FrameOrder::Barrier).then(|| link.start_barrier())
        });
        if self.get_datagrams(index).is_some() {
            self.schedule_datagram_timer(index);
        }
    }

    /// Queues `frame` for TCP. `get_number` is called only if the frame is accepted.
    fn queue_frame(
        &mut self,
        index: usize,
        frame: Bytes,
        replacement_key: Option<u8>,
        queued_at: Instant,
        get_number: impl FnOnce(&mut Link) -> Option<u64>,
    ) {
        let Some(PeerSlot { connection: Some(connection), emulated_delay, .. }) = self.slots.get_mut(index)
        else {
            return self.counters.unroutable_frames.add_count(1);
        };
        if replacement_key.is_some_and(|key| connection.send_queue.remove_overdue_frame(key, queued_at)) {
            self.counters.replaced_frames.add_count(1);
        }
        // A Byzantine proposer can make this node forward large shards, which must not displace its votes.
        let queued_bytes = match self.channel == Channel::Consensus && is_small_frame(&frame) {
            true => connection.send_queue.get_small_frame_bytes(),
            false => connection.send_queue.get_queued_bytes(),
        };
        if queued_bytes >= self.send_queue_bytes {
            return self.counters.dropped_frames.add_count(1);
        }
        let number = connection.datagrams.as_mut().and_then(|path| get_number(&mut path.link));
        connection.send_queue.push_frame(queued_at + *emulated_delay, number, replacement_key, frame);
        connection.last_queued_at = queued_at;
        self.schedule_write(index, queued_at);
    }

    /// Sends the packets that are due, and schedules the link's next timer.
    fn write_datagrams(&mut self, index: usize, now: Instant) {
        if let Some(path) = self.get_datagrams(index) {
            path.write_packets(now);
        }
        self.schedule_datagram_timer(index);
    }

    fn schedule_datagram_timer(&mut self, index: usize) {
        let deadline = self.get_datagrams(index).map(|path| path.get_next_deadline());
        if let Some(previous) = std::mem::replace(&mut self.slots[index].datagram_deadline, deadline) {
            self.datagram_schedule.remove(&(previous, index));
        }
        self.datagram_schedule.extend(deadline.map(|deadline| (deadline, index)));
    }

    fn run_datagram_timers(&mut self, now: Instant, peer_indexes: &mut Vec<usize>) {
        peer_indexes.extend(self.datagram_schedule.range(..=(now, usize::MAX)).map(|(_, index)| index));
        for index in peer_indexes.drain(..) {
            if let Some(path) = self.get_datagrams(index) {
                path.link.handle_timeout(now);
            }
            while let Some((number, frame)) =
                self.get_datagrams(index).and_then(|path| path.link.take_expired_frame(now))
            {
                self.queue_frame(index, frame, None, now, |_| Some(number));
            }
            self.write_datagrams(index, now);
        }
    }

    fn schedule_read(&mut self, index: usize) {
        // The first datagram of a peer can precede its first connection.
        let Some(slot) = self.slots.get_mut(index) else { return };
        let is_readable = slot.connection.as_ref().is_some_and(|connection| connection.has_unread_input());
        if is_readable && !slot.is_read_scheduled && slot.quota.allows_reading() {
            slot.is_read_scheduled = true;
            self.read_schedule.push(index);
        }
    }

    fn schedule_write(&mut self, index: usize, now: Instant) {
        let slot = &mut self.slots[index];
        if !slot.is_write_scheduled
            && let Some(write_time) = slot.connection.as_ref().and_then(|item| item.get_next_write_time(now))
        {
            slot.is_write_scheduled = true;
            self.scheduled_write_count += 1;
            self.write_schedule.push(Reverse((write_time, self.scheduled_write_count, index)));
        }
    }

    fn write_connections(&mut self, now: Instant, peer_indexes: &mut Vec<usize>) {
        while let Some(&Reverse((write_time, _, index))) = self.write_schedule.peek()
            && write_time <= now
        {
            self.write_schedule.pop();
            peer_indexes.push(index);
        }
        for index in peer_indexes.drain(..) {
            self.slots[index].is_write_scheduled = false;
            let Some(connection) = &mut self.slots[index].connection else { continue };
            match connection.write_frames(&mut self.write_buffer, now, &self.counters) {
                Ok(()) => self.schedule_write(index, now),
                Err(error) => self.close_connection(index, error),
            }
        }
    }

    fn read_connections(&mut self, now: Instant, peer_indexes: &mut Vec<usize>) {
        std::mem::swap(&mut self.read_schedule, peer_indexes);
        let (budget, mut frame_count, mut has_large_frame) =
            (FrameBudget::for_channel(self.channel), 0, false);
        for &index in peer_indexes.iter() {
            let PeerSlot { connection, quota, is_read_scheduled, .. } = &mut self.slots[index];
            *is_read_scheduled = false;
            let Some(connection) = connection else { continue };
            let result = connection.read_frames(&mut self.read_buffer, now, &self.counters, |frame| {
                frame_count += 1;
                self.handler.handle_frame(
                    ValidatorIndex(index as u16),
                    frame,
                    quota.acquire_permit(frame.len()),
                );
            });
            has_large_frame |= connection.decoder.get_incomplete_bytes() > budget.peer_bytes;
            if let Err(error) = result {
                self.close_connection(index, error);
            }
        }
        if has_large_frame {
            self.enforce_frame_budget(budget);
        }
        if frame_count > 0 {
            self.counters.received_frames.add_count(frame_count);
            self.handler.finish_batch();
        }
        // Reads are scheduled after `finish_batch`, which may throttle a sender.
        for index in peer_indexes.drain(..) {
            self.schedule_read(index);
            self.schedule_datagram_timer(index);
        }
    }

    fn enforce_frame_budget(&mut self, budget: FrameBudget) {
        let describe_frame = |(peer_index, slot): (usize, &PeerSlot)| {
            let received_bytes = slot.connection.as_ref()?.decoder.get_incomplete_bytes();
            (received_bytes > budget.peer_bytes).then(|| IncompleteFrame {
                peer_index,
                received_bytes,
                requested_at: self.handler.get_request_time(ValidatorIndex(peer_index as u16)),
            })
        };
        for index in
            budget.select_evictions(self.slots.iter().enumerate().filter_map(describe_frame).collect())
        {
            let message = format!("the incomplete frames of all peers exceed {} bytes", budget.shared_bytes);
            self.close_connection(index, io::Error::other(message));
        }
    }

    fn maintain_connection(&mut self, index: usize, scale: f64, now: Instant) {
        if (self.maintenance_count + index).is_multiple_of(SAMPLE_PASS_COUNT) {
            self.sample_link(index);
        }
        self.slots[index].quota.advance_throttle();
        self.schedule_read(index);
        let peer_timeout = self.peer_timeout;
        let Some(connection) = &mut self.slots[index].connection else { return };
        connection.send_queue.release_idle_memory();
        // The consensus channel proves the liveness of the whole session.
        let is_consensus = self.channel == Channel::Consensus;
        let heartbeat_interval = if is_consensus { HEARTBEAT_INTERVAL } else { BULK_HEARTBEAT_INTERVAL };
        let is_silent = (now - connection.last_received_at).div_f64(scale) > peer_timeout;
        // Unread data is this node's backpressure, not the peer's silence.
        if is_consensus && is_silent && !connection.is_readable {
            let message = format!("nothing received for peer_timeout ({peer_timeout:?})");
            self.close_connection(index, io::Error::new(ErrorKind::TimedOut, message));
        } else if (is_consensus || connection.is_dialer())
            && now - connection.last_queued_at >= heartbeat_interval.mul_f64(scale)
        {
            self.queue_frame(index, Bytes::new(), None, now, |_| None);
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::ChainId;
    use jonquil_types::testing::derive_validator_key;

    use super::*;
    use crate::InboundPermit;

    struct NoFrames;

    impl FrameHandler for NoFrames {
        fn handle_frame(&mut self, _: ValidatorIndex, _: &[u8], _: InboundPermit) {}

        fn finish_batch(&mut self) {}
    }

    #[test]
    fn datagram_before_the_first_connection_causes_no_panic() {
        let config = NetworkConfig {
            chain_id: ChainId([1; 32]),
            key: derive_validator_key(0, ValidatorIndex(0)),
            listen_address: ([127, 0, 0, 1], 0).into(),
            peers: Vec::new(),
            transport: Default::default(),
            proofs: None,
        };
        let event_loop = EventLoop::new(Channel::Consensus, &config, NoFrames, Arc::default()).unwrap();
        event_loop.mailbox.post_command(Command::ResumeReading(ValidatorIndex(3)));
        event_loop.mailbox.post_command(Command::Stop);
        event_loop.run_until_stopped(&ThreadHeartbeat::new("test"));
    }
}
