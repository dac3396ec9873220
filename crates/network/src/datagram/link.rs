//! The datagram protocol of one connection: frames, packets and time in; packets and frames out.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::coding::{Layout, Reassembler};
use super::congestion::{ACKNOWLEDGEMENT_DELAY, CongestionController};
use super::number_set::NumberSet;
use super::packet::{Acknowledgement, Header, PROBE_PADDING, PacketKey, ShardPosition};
use super::reachability::Reachability;
use super::{DecodingBudget, ParityBudget};

/// Acknowledgements and probes are sent twice, so that one loss causes no resend.
const CONTROL_COPY_COUNT: usize = 2;
const MAX_ACKNOWLEDGED_RANGES: usize = 8;
const MAX_PACKET_RANGES: usize = 64;
/// Each gap is a frame that is on its way over TCP. Beyond this many, the oldest is lost.
const MAX_FRAME_RANGES: usize = 1024;

/// Packets of equal size that leave together.
pub struct Transmit {
    pub due_at: Instant,
    pub packets: Vec<u8>,
    pub packet_bytes: usize,
}

/// The result of an authentic packet.
pub struct Reception {
    /// Whether the packet has the highest number so far.
    pub is_newest: bool,
    pub frame: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCounters {
    pub sent_frames: u64,
    /// Sent frames that were not acknowledged in time, and so were sent again over TCP.
    pub resent_frames: u64,
    /// Received frames that needed their parity.
    pub recovered_frames: u64,
    /// Sent packets whose fate the peer has reported, and the lost ones among them.
    pub sent_packets: u64,
    pub lost_packets: u64,
}

struct SentFrame {
    number: u64,
    /// `None` if it is not resent.
    frame: Option<Bytes>,
    wire_bytes: usize,
    packet_bytes: usize,
    /// The send time of its last packet.
    sent_at: Instant,
}

/// Delivers each frame at most once, in any order. The caller sends [`Self::take_expired_frame`] over TCP.
pub struct Link {
    send_key: PacketKey,
    receive_key: PacketKey,
    /// The origin of the own timestamps.
    created_at: Instant,
    congestion: CongestionController,
    reachability: Reachability,
    parity_budget: ParityBudget,
    counters: LinkCounters,

    next_packet_number: u64,
    next_frame_number: u64,
    /// In ascending order of `due_at`.
    transmits: VecDeque<Transmit>,
    unacknowledged_frames: VecDeque<SentFrame>,
    flight_bytes: usize,
    /// Whether the window has refused a frame since the last packet. Only acknowledgements reopen it.
    is_window_limited: bool,
    /// The number of the last barrier, until it is acknowledged.
    barrier_number: Option<u64>,
    /// The highest values of the acknowledgements so far.
    reported_packet_count: u64,
    reported_lost_count: u64,
    last_acknowledged_send_time: Option<Instant>,

    received_packets: NumberSet<MAX_PACKET_RANGES>,
    received_packet_count: u64,
    /// The `packet_count` of the last own acknowledgement.
    acknowledged_packet_count: u64,
    delivered_frames: NumberSet<MAX_FRAME_RANGES>,
    reassembler: Reassembler,
    /// The highest timestamp of the peer, and its arrival time.
    newest_timestamp: (u64, Instant),
    acknowledgement_due_at: Option<Instant>,
}

impl Link {
    pub fn new(
        send_key: PacketKey,
        receive_key: PacketKey,
        decoding_budget: DecodingBudget,
        parity_budget: ParityBudget,
        now: Instant,
    ) -> Self {
        Self {
            send_key,
            receive_key,
            created_at: now,
            congestion: CongestionController::new(now),
            reachability: Reachability::new(now),
            parity_budget,
            counters: LinkCounters::default(),
            next_packet_number: 0,
            next_frame_number: 0,
            transmits: VecDeque::new(),
            unacknowledged_frames: VecDeque::new(),
            flight_bytes: 0,
            is_window_limited: false,
            barrier_number: None,
            reported_packet_count: 0,
            reported_lost_count: 0,
            last_acknowledged_send_time: None,
            received_packets: NumberSet::default(),
            received_packet_count: 0,
            acknowledged_packet_count: 0,
            delivered_frames: NumberSet::default(),
            reassembler: Reassembler::new(decoding_budget),
            newest_timestamp: (0, now),
            acknowledgement_due_at: None,
        }
    }

    /// Whether all frames take TCP, because no probe has been answered yet or since the last outage.
    pub fn is_unreachable(&self) -> bool {
        self.reachability.is_unreachable()
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        self.congestion.get_round_trip()
    }

    /// Acknowledgements that take far longer than `round_trip` no longer count, so that the link falls back.
    pub fn set_tcp_round_trip(&mut self, round_trip: Duration) {
        self.congestion.set_tcp_round_trip(round_trip);
    }

    pub fn get_incomplete_bytes(&self) -> usize {
        self.reassembler.get_incomplete_bytes()
    }

    /// Returns the increase since the last call.
    pub fn take_counters(&mut self) -> LinkCounters {
        std::mem::take(&mut self.counters)
    }

    pub fn get_next_send_time(&self) -> Option<Instant> {
        Some(self.transmits.front()?.due_at)
    }

    /// The caller removes each entry at its `due_at`.
    pub fn get_transmits(&mut self) -> &mut VecDeque<Transmit> {
        &mut self.transmits
    }

    /// Returns `false` if the caller must send `frame` over TCP instead.
    pub fn send_frame(&mut self, frame: &Bytes, now: Instant) -> bool {
        let layouts = [0, self.congestion.get_burst_length()].map(|length| Layout::new(frame.len(), length));
        let [Some(base), Some(extended)] = layouts else { return false };
        self.is_window_limited =
            !self.congestion.allows_flight(self.flight_bytes + extended.get_wire_bytes(), now);
        if self.is_unreachable() || self.barrier_number.is_some() || self.is_window_limited {
            return false;
        }
        let layout = self.parity_budget.select_layout(base, extended);
        let wire_bytes = layout.get_wire_bytes();
        let mut position = ShardPosition {
            frame_number: self.take_frame_number(),
            frame_bytes: layout.frame_bytes as u32,
            parity_count: layout.parity_count as u8,
            index: 0,
        };
        for shards in layout.encode_shards(frame).chunks(self.congestion.get_quantum_packets()) {
            let timestamp = self.take_timestamp(now);
            let mut packets = Vec::with_capacity(shards.len() * layout.get_packet_bytes());
            for shard in shards {
                self.seal_packet(&Header::Shard { timestamp, position }, shard, &mut packets);
                position.index += 1;
            }
            self.queue_transmit(packets, shards.len(), now);
        }
        self.unacknowledged_frames.push_back(SentFrame {
            number: position.frame_number,
            frame: Some(frame.clone()),
            wire_bytes,
            packet_bytes: layout.get_packet_bytes(),
            sent_at: self.reachability.get_last_send_time(),
        });
        self.flight_bytes += wire_bytes;
        self.counters.sent_frames += 1;
        true
    }

    /// Exempts the frame that [`Self::send_frame`] has just accepted from the resend over TCP.
    pub fn cancel_last_resend(&mut self) {
        if let Some(sent) = self.unacknowledged_frames.back_mut() {
            sent.frame = None;
        }
    }

    /// Returns the number for a frame that the caller sends over TCP. Until the peer has it, no frame is accepted.
    pub fn start_barrier(&mut self) -> u64 {
        let number = self.take_frame_number();
        *self.barrier_number.insert(number)
    }

    fn take_frame_number(&mut self) -> u64 {
        self.next_frame_number += 1;
        self.next_frame_number - 1
    }

    /// Returns the timestamp of the next transmit, and awaits its acknowledgement.
    fn take_timestamp(&mut self, now: Instant) -> u64 {
        let sent_at = self.congestion.get_send_time(now).max(self.reachability.get_last_send_time());
        let timestamp = (sent_at - self.created_at).as_nanos().div_ceil(1000) as u64;
        self.reachability.record_sent_packet(self.created_at + Duration::from_micros(timestamp));
        self.is_window_limited = false;
        timestamp
    }

    fn seal_packet(&mut self, header: &Header, data: &[u8], packets: &mut Vec<u8>) {
        self.send_key.seal_packet(self.next_packet_number, header, data, packets);
        self.next_packet_number += 1;
    }

    fn queue_transmit(&mut self, packets: Vec<u8>, packet_count: usize, now: Instant) {
        let due_at = self.congestion.get_send_time(now);
        self.congestion.record_sent_bytes(packets.len(), now);
        self.transmits.push_back(Transmit { due_at, packet_bytes: packets.len() / packet_count, packets });
    }

    fn send_control_packet(&mut self, header: &Header, padding: &[u8], now: Instant) {
        let mut packets = Vec::new();
        (0..CONTROL_COPY_COUNT).for_each(|_| self.seal_packet(header, padding, &mut packets));
        self.queue_transmit(packets, CONTROL_COPY_COUNT, now);
    }

    /// Returns whether the frame `number`, which arrived over TCP, is new.
    pub fn accept_numbered_frame(&mut self, number: u64) -> bool {
        self.reassembler.discard_frame(number);
        self.delivered_frames.insert_number(number)
    }

    /// Returns `None` for a forged, malformed or repeated packet.
    pub fn handle_packet(&mut self, packet: &mut [u8], received_at: Instant) -> Option<Reception> {
        let (packet_number, header, data) = self.receive_key.open_packet(packet)?;
        let is_newest = packet_number >= self.received_packets.get_end();
        if !self.received_packets.insert_number(packet_number) {
            return None;
        }
        self.received_packet_count += 1;
        let mut frame = None;
        match header {
            Header::Shard { timestamp, position } => {
                self.schedule_acknowledgement(timestamp, received_at);
                frame = self.handle_shard(position, data, received_at);
            }
            Header::Probe { timestamp } => self.schedule_acknowledgement(timestamp, received_at),
            Header::Acknowledgement(acknowledgement) => {
                self.handle_acknowledgement(&acknowledgement, received_at)?
            }
        }
        Some(Reception { is_newest, frame })
    }

    fn schedule_acknowledgement(&mut self, timestamp: u64, received_at: Instant) {
        if timestamp >= self.newest_timestamp.0 {
            self.newest_timestamp = (timestamp, received_at);
        }
        self.acknowledgement_due_at.get_or_insert(received_at + ACKNOWLEDGEMENT_DELAY);
    }

    fn handle_shard(&mut self, position: ShardPosition, shard: &[u8], now: Instant) -> Option<Vec<u8>> {
        if self.delivered_frames.contains_number(position.frame_number) {
            return None;
        }
        let frame = self.reassembler.insert_shard(position, shard, now)?;
        self.delivered_frames.insert_number(position.frame_number);
        self.counters.recovered_frames += u64::from(frame.is_recovered);
        Some(frame.bytes)
    }

    /// Returns `None` if `acknowledgement` covers something that was never sent.
    fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement, now: Instant) -> Option<()> {
        let &Acknowledgement {
            echoed_timestamp,
            delay_micros,
            packet_count,
            lost_count,
            burst_length,
            ref frame_ranges,
        } = acknowledgement;
        let sent_at = self.created_at.checked_add(Duration::from_micros(echoed_timestamp))?;
        if sent_at > self.reachability.get_last_send_time()
            || !(lost_count..=self.next_packet_number).contains(&packet_count)
            || frame_ranges.len() > MAX_ACKNOWLEDGED_RANGES
        {
            return None;
        }
        let is_delivered = |number: &u64| frame_ranges.iter().any(|range| range.contains(number));
        self.barrier_number.take_if(|number| is_delivered(number));
        for sent in self.unacknowledged_frames.iter().filter(|sent| is_delivered(&sent.number)) {
            self.reachability.record_delivered_frame(sent.packet_bytes);
        }
        self.unacknowledged_frames.retain(|sent| !is_delivered(&sent.number));
        self.flight_bytes = self.unacknowledged_frames.iter().map(|sent| sent.wire_bytes).sum();
        if Some(sent_at) <= self.last_acknowledged_send_time {
            return Some(());
        }
        self.last_acknowledged_send_time = Some(sent_at);
        let round_trip = (now - sent_at).saturating_sub(Duration::from_micros(delay_micros.into()));
        let is_timely = self.congestion.record_round_trip(round_trip, now);
        // A late packet lowers `lost_count` again, and then offsets the next loss.
        let new_packet_count = packet_count.saturating_sub(self.reported_packet_count);
        let new_lost_count = lost_count.saturating_sub(self.reported_lost_count);
        self.reported_packet_count += new_packet_count;
        self.reported_lost_count += new_lost_count;
        // The packets of an outage say nothing about the path after it.
        if !self.is_unreachable() {
            self.counters.sent_packets += new_packet_count;
            self.counters.lost_packets += new_lost_count;
            self.congestion.record_burst(burst_length.into(), now);
            self.congestion.record_delivery(new_packet_count, new_lost_count, sent_at, now);
        }
        if is_timely {
            self.reachability.record_acknowledgement(sent_at, now);
        }
        Some(())
    }

    /// Returns when [`Self::handle_timeout`] or [`Self::take_expired_frame`] has work.
    pub fn get_next_deadline(&self) -> Instant {
        let state_deadline = self.reachability.get_deadline(self.congestion.get_timeout());
        let deadlines = [state_deadline, self.acknowledgement_due_at, self.get_expiry_time()];
        deadlines.into_iter().flatten().fold(self.get_probe_time(), Instant::min)
    }

    fn get_probe_time(&self) -> Instant {
        let awaits_answer = self.barrier_number.is_some() || self.is_window_limited;
        self.reachability.get_probe_time(self.congestion.get_timeout(), awaits_answer)
    }

    fn get_expiry_time(&self) -> Option<Instant> {
        let timeout =
            if self.reachability.is_reachable() { self.congestion.get_timeout() } else { Duration::ZERO };
        Some(self.unacknowledged_frames.front()?.sent_at + timeout)
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let timeout = self.congestion.get_timeout();
        if self.reachability.advance_state(timeout, now) {
            self.congestion.reduce_window(now);
        }
        for sent in self.unacknowledged_frames.iter().take_while(|sent| sent.sent_at + timeout <= now) {
            self.reachability.record_lost_frame(sent.packet_bytes, timeout, now);
        }
        if self.acknowledgement_due_at.take_if(|due_at| *due_at <= now).is_some() {
            let ((echoed_timestamp, received_at), packet_count) =
                (self.newest_timestamp, self.received_packets.get_end());
            let delay = self.congestion.get_send_time(now) - received_at;
            // A packet that was only reordered has filled its gap by now.
            let first_number = std::mem::replace(&mut self.acknowledged_packet_count, packet_count);
            let burst_length = self.received_packets.find_longest_gap(first_number);
            let acknowledgement = Acknowledgement {
                echoed_timestamp,
                delay_micros: delay.as_micros().try_into().unwrap_or(u32::MAX),
                packet_count,
                lost_count: packet_count - self.received_packet_count,
                burst_length: burst_length.try_into().unwrap_or(u8::MAX),
                frame_ranges: self.delivered_frames.list_highest_ranges(MAX_ACKNOWLEDGED_RANGES),
            };
            self.send_control_packet(&Header::Acknowledgement(acknowledgement), &[], now);
        }
        if self.get_probe_time() <= now {
            let padding = if self.is_unreachable() { PROBE_PADDING } else { &[] };
            let timestamp = self.take_timestamp(now);
            self.send_control_packet(&Header::Probe { timestamp }, padding, now);
        }
    }

    /// Returns a frame that the caller must send over TCP, with its number.
    pub fn take_expired_frame(&mut self, now: Instant) -> Option<(u64, Bytes)> {
        loop {
            self.get_expiry_time().filter(|expires_at| *expires_at <= now)?;
            let sent = self.unacknowledged_frames.pop_front()?;
            self.flight_bytes -= sent.wire_bytes;
            if let Some(frame) = sent.frame {
                self.counters.resent_frames += 1;
                return Some((sent.number, frame));
            }
        }
    }
}
