//! The thread of one channel. Each pass writes once to every peer with due frames and reads once
//! from every readable peer, so no peer delays another by more than one quantum.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use jonquil_types::{Channel, ValidatorIndex};
use mio::{Events, Interest, Poll, Token, Waker};

use crate::connection::Connection;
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
/// A third of the default `peer_timeout`, and no shorter because with relayed votes most connections carry
/// nothing else. It is constant, because the receiver's `peer_timeout` may differ from the sender's.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(1333);
/// Keeps an idle bulk connection in the tables of firewalls and NATs. Unlike a TCP keepalive, it is retransmitted
/// for the whole of `TCP_USER_TIMEOUT`.
const BULK_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(15);
/// Sent data may stay unacknowledged, or blocked by a closed receive window, for this multiple of `peer_timeout`.
const USER_TIMEOUT_FACTOR: f64 = 1.25;
/// With more peers, those intervals and `peer_timeout` grow in proportion, which bounds the rate of heartbeats.
const MAX_UNSCALED_PEER_COUNT: f64 = 100.0;
/// `epoll_wait` rounds its timeout up to a millisecond. Subtracting half centres the error.
const TIMER_ROUNDING: Duration = Duration::from_micros(500);

struct PeerSlot {
    connection: Option<Box<Connection>>,
    quota: Arc<InboundQuota>,
    emulated_delay: Duration,
    is_read_scheduled: bool,
    is_write_scheduled: bool,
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
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    send_queue_bytes: usize,
    peer_timeout: Duration,
    next_maintenance_at: Instant,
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
            read_buffer: vec![0; read_quantum_bytes],
            write_buffer: Vec::new(),
            send_queue_bytes,
            peer_timeout: transport.peer_timeout,
            next_maintenance_at: Instant::now(),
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
                    Command::Send { to, frame, queued_at } => {
                        to.iter()
                            .for_each(|peer| self.queue_frame(peer.to_usize(), frame.clone(), queued_at));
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
            // `polled_at`, not `now`: silence is only proven up to the start of the last poll.
            if polled_at >= self.next_maintenance_at {
                heartbeat.record_beat();
                self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
                (0..self.slots.len()).for_each(|index| self.maintain_connection(index, polled_at));
            }
        }
    }

    fn get_poll_timeout(&self, now: Instant) -> Duration {
        if !self.read_schedule.is_empty() {
            return Duration::ZERO;
        }
        let write_time = self.write_schedule.peek().map(|Reverse((write_time, ..))| *write_time);
        write_time.map_or(self.next_maintenance_at, |time| time.min(self.next_maintenance_at)) - now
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
        }));
        self.slots[peer.to_usize()].emulated_delay = emulated_delay.saturating_sub(TIMER_ROUNDING);
    }

    fn get_timeout_scale(&self) -> f64 {
        (self.slots.len() as f64 / MAX_UNSCALED_PEER_COUNT).max(1.0)
    }

    fn set_connection(&mut self, index: usize, connection: Option<Box<Connection>>) {
        let user_timeout = self.peer_timeout.mul_f64(USER_TIMEOUT_FACTOR * self.get_timeout_scale());
        self.slots[index].connection = connection;
        let Some(connection) = &mut self.slots[index].connection else { return };
        let interest = Interest::READABLE | Interest::WRITABLE;
        let result = self.poll.registry().register(&mut connection.socket, Token(index), interest);
        match result.and_then(|()| connection.set_user_timeout(user_timeout)) {
            Ok(()) => self.schedule_read(index),
            Err(error) => self.close_connection(index, error),
        }
    }

    fn close_connection(&mut self, index: usize, error: io::Error) {
        if let Some(connection) = self.slots[index].connection.take() {
            connection.close_with_error(error);
        }
    }

    fn queue_frame(&mut self, index: usize, frame: Bytes, queued_at: Instant) {
        let Some(PeerSlot { connection: Some(connection), emulated_delay, .. }) = self.slots.get_mut(index)
        else {
            return self.counters.unroutable_frames.add_count(1);
        };
        // A Byzantine proposer can make this node forward large shards, which must not displace its votes.
        let queued_bytes = match self.channel == Channel::Consensus && is_small_frame(&frame) {
            true => connection.send_queue.get_small_frame_bytes(),
            false => connection.send_queue.get_queued_bytes(),
        };
        if queued_bytes >= self.send_queue_bytes {
            return self.counters.dropped_frames.add_count(1);
        }
        connection.send_queue.push_frame(queued_at + *emulated_delay, frame);
        connection.last_queued_at = queued_at;
        self.schedule_write(index, queued_at);
    }

    fn schedule_read(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        let is_readable = slot.connection.as_ref().is_some_and(|connection| connection.is_readable);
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
                if !frame.is_empty() {
                    frame_count += 1;
                    self.handler.handle_frame(
                        ValidatorIndex(index as u16),
                        frame,
                        quota.acquire_permit(frame.len()),
                    );
                }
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
        peer_indexes.drain(..).for_each(|index| self.schedule_read(index));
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

    fn maintain_connection(&mut self, index: usize, now: Instant) {
        self.slots[index].quota.advance_throttle();
        self.schedule_read(index);
        let (scale, peer_timeout) = (self.get_timeout_scale(), self.peer_timeout);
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
        } else if now - connection.last_queued_at >= heartbeat_interval.mul_f64(scale) {
            self.queue_frame(index, Bytes::new(), now);
        }
    }
}
