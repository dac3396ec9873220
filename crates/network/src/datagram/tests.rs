//! Two links on virtual time. The first sends the frames.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use super::coding::{MAX_CODED_FRAME_BYTES, MAX_INCOMPLETE_BYTES, MAX_SHARD_BYTES};
use super::decoding_budget::DECODING_BURST_COUNT;
use super::packet::{Acknowledgement, Header, MAX_PACKET_BYTES, ShardPosition};
use super::parity_budget::{EXTRA_PARITY_DIVISOR, MAX_CREDIT_BYTES};
use super::*;

const SENDER: usize = 0;
const RECEIVER: usize = 1;
const ONE_WAY_MS: u64 = 50;

/// Takes the sending side, the size of a packet and the time, and returns its delay, or `None` if it is lost.
type Path = Box<dyn FnMut(usize, usize, u64) -> Option<u64>>;

struct LinkPair {
    links: [Link; 2],
    path: Path,
    started_at: Instant,
    elapsed_ms: u64,
    /// The receiving side and the packet, by arrival time.
    packets: BTreeMap<u64, Vec<(usize, Vec<u8>)>>,
    /// The expired frames, by the time at which TCP delivers them.
    resent_frames: BTreeMap<u64, Vec<(u64, Bytes)>>,
    delivered_frames: Vec<Bytes>,
    random: StdRng,
}

fn build_key(side: usize) -> PacketKey {
    PacketKey::new(&[side as u8; KEY_MATERIAL_BYTES])
}

fn build_link(side: usize, now: Instant) -> Link {
    Link::new(
        build_key(side),
        build_key(1 - side),
        DecodingPool::new(now).create_budget(4, now),
        ParityBudget::default(),
        now,
    )
}

impl LinkPair {
    /// Returns after the first probes.
    fn new() -> Self {
        let started_at = Instant::now();
        let mut pair = Self {
            links: [SENDER, RECEIVER].map(|side| build_link(side, started_at)),
            path: Box::new(|_, _, _| Some(ONE_WAY_MS)),
            started_at,
            elapsed_ms: 0,
            packets: BTreeMap::new(),
            resent_frames: BTreeMap::new(),
            delivered_frames: Vec::new(),
            random: StdRng::seed_from_u64(1),
        };
        assert!(pair.send_frame(1).is_none());
        pair.advance_time(1000);
        pair
    }

    fn get_time(&self) -> Instant {
        self.started_at + Duration::from_millis(self.elapsed_ms)
    }

    /// Returns the frame, if the link accepts it.
    fn send_frame(&mut self, frame_bytes: usize) -> Option<Bytes> {
        let (mut frame, now) = (vec![0; frame_bytes], self.get_time());
        self.random.fill_bytes(&mut frame);
        Some(frame.into()).filter(|frame| self.links[SENDER].send_frame(frame, now))
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            let (now, now_ms) = (self.get_time(), self.elapsed_ms);
            for (side, mut packet) in self.packets.remove(&now_ms).unwrap_or_default() {
                let frame =
                    self.links[side].handle_packet(&mut packet, now).and_then(|reception| reception.frame);
                self.delivered_frames.extend(frame.map(Bytes::from));
            }
            for (number, frame) in self.resent_frames.remove(&now_ms).unwrap_or_default() {
                self.delivered_frames
                    .extend(self.links[RECEIVER].accept_numbered_frame(number).then_some(frame));
            }
            for (side, link) in self.links.iter_mut().enumerate() {
                if link.get_next_deadline() <= now {
                    link.handle_timeout(now);
                    let expired_frames = std::iter::from_fn(|| link.take_expired_frame(now));
                    self.resent_frames.entry(now_ms + ONE_WAY_MS).or_default().extend(expired_frames);
                    assert!(link.get_next_deadline() > now, "the event loop would spin");
                }
                while let Some(transmit) =
                    link.get_transmits().pop_front_if(|transmit| transmit.due_at <= now)
                {
                    for packet in transmit.packets.chunks(transmit.packet_bytes) {
                        assert!(packet.len() <= MAX_PACKET_BYTES);
                        if let Some(delay_ms) = (self.path)(side, packet.len(), now_ms) {
                            self.packets
                                .entry(now_ms + delay_ms)
                                .or_default()
                                .push((1 - side, packet.to_vec()));
                        }
                    }
                }
            }
            self.elapsed_ms += 1;
        }
    }

    /// Offers a frame every 10 ms, and returns the accepted ones.
    fn offer_frames(&mut self, frame_bytes: usize, duration_ms: u64) -> Vec<Bytes> {
        let offer_frame = |_| {
            self.advance_time(10);
            self.send_frame(frame_bytes)
        };
        (0..duration_ms / 10).filter_map(offer_frame).collect()
    }

    /// Drops the packets of the sender with these indexes, counted from now.
    fn drop_packets(&mut self, indexes: std::ops::Range<usize>) {
        let mut next_indexes = 0..;
        self.path = Box::new(move |side, _, _| {
            (side == RECEIVER || !indexes.contains(&next_indexes.next()?)).then_some(ONE_WAY_MS)
        });
    }

    /// Gives the sender's packets a bottleneck with a queue of at most `queue_ms`.
    fn limit_rate(&mut self, bytes_per_ms: u64, queue_ms: u64) {
        let mut queue_end_bytes = 0;
        self.path = Box::new(move |side, packet_bytes, now_ms| {
            queue_end_bytes = queue_end_bytes.max(now_ms * bytes_per_ms);
            let wait_ms = queue_end_bytes / bytes_per_ms - now_ms;
            match side {
                RECEIVER => return Some(ONE_WAY_MS),
                _ if wait_ms > queue_ms => return None,
                _ => queue_end_bytes += packet_bytes as u64,
            }
            Some(ONE_WAY_MS + wait_ms)
        });
    }

    /// Sends a frame of one data shard, and returns the number of its packets.
    fn count_vote_packets(&mut self) -> usize {
        self.send_frame(100).unwrap();
        let transmit = self.links[SENDER].get_transmits().back().unwrap();
        transmit.packets.len() / transmit.packet_bytes
    }

    fn assert_delivered_once(&mut self, mut expected: Vec<Bytes>) {
        self.advance_time(2000);
        expected.sort();
        self.delivered_frames.sort();
        assert!(std::mem::take(&mut self.delivered_frames) == expected);
    }
}

#[test]
fn parity_replaces_lost_packets_without_a_round_trip() {
    for (frame_bytes, parity_count) in [(1, 2), (MAX_SHARD_BYTES, 2), (MAX_SHARD_BYTES + 1, 2), (40_001, 5)] {
        let mut pair = LinkPair::new();
        pair.drop_packets(0..parity_count);
        let frame = pair.send_frame(frame_bytes).unwrap();
        pair.advance_time(ONE_WAY_MS + 1);
        assert!(pair.delivered_frames == [frame], "{frame_bytes} bytes");
        pair.advance_time(1000);
        let [sent, received] = pair.links.each_mut().map(Link::take_counters);
        assert_eq!(
            (sent.lost_packets, sent.resent_frames, received.recovered_frames),
            (parity_count as u64, 0, 1)
        );
        assert_eq!(pair.links[SENDER].get_round_trip(), Some(Duration::from_millis(2 * ONE_WAY_MS)));
    }
}

#[test]
fn parity_grows_to_the_observed_bursts_and_shrinks_again() {
    let mut pair = LinkPair::new();
    for (idle_ms, expected_resent_count) in [(0, 1), (0, 0), (130_000, 1)] {
        pair.advance_time(idle_ms);
        pair.drop_packets(1..6);
        let frame = pair.send_frame(10_000).unwrap();
        pair.assert_delivered_once(vec![frame]);
        assert_eq!(pair.links[SENDER].take_counters().resent_frames, expected_resent_count);
    }
}

#[test]
fn lost_frame_without_a_resend_does_not_hold_back_the_next_resend() {
    let mut pair = LinkPair::new();
    pair.drop_packets(0..6);
    pair.send_frame(1).unwrap();
    pair.links[SENDER].cancel_last_resend();
    let frame = pair.send_frame(2).unwrap();
    pair.assert_delivered_once(vec![frame]);
    assert_eq!(pair.links[SENDER].take_counters().resent_frames, 1);
}

#[test]
fn scattered_loss_adds_no_parity() {
    let (mut pair, mut packet_indexes) = (LinkPair::new(), 0..);
    pair.path = Box::new(move |side, _, _| {
        (side == RECEIVER || packet_indexes.next()? % 20 > 0).then_some(ONE_WAY_MS)
    });
    pair.send_frame(200_000).unwrap();
    pair.advance_time(500);
    assert_eq!(pair.count_vote_packets(), 3);
}

#[test]
fn reordering_adds_no_parity() {
    let (mut pair, mut packet_indexes) = (LinkPair::new(), 0..);
    pair.path = Box::new(move |_, _, _| Some(ONE_WAY_MS + if packet_indexes.next()? < 6 { 5 } else { 0 }));
    pair.send_frame(10_000).unwrap();
    pair.advance_time(500);
    assert_eq!(pair.count_vote_packets(), 3);
}

#[test]
fn parity_after_a_burst_is_a_bounded_share_of_the_bytes() {
    const FRAME_COUNT: usize = 2000;
    let mut pair = LinkPair::new();
    pair.drop_packets(0..24);
    pair.offer_frames(1000, 1000);
    pair.advance_time(1000);
    pair.links[SENDER].take_counters();
    assert_eq!(pair.offer_frames(1000, 10 * FRAME_COUNT as u64).len(), FRAME_COUNT);
    pair.advance_time(1000);
    let extra_count = pair.links[SENDER].take_counters().sent_packets as usize - 3 * FRAME_COUNT;
    let budget_count = 3 * FRAME_COUNT / EXTRA_PARITY_DIVISOR;
    assert!(
        (budget_count - 10..budget_count + MAX_CREDIT_BYTES / 1000).contains(&extra_count),
        "{extra_count}"
    );
}

#[test]
fn loss_at_a_standing_queue_ends_the_extra_parity() {
    let mut pair = LinkPair::new();
    pair.drop_packets(0..6);
    pair.offer_frames(100, 500);
    assert_eq!(pair.count_vote_packets(), 7);
    pair.limit_rate(250, 50);
    pair.offer_frames(1000, 1500);
    pair.advance_time(500);
    assert_eq!(pair.count_vote_packets(), 3);
}

#[test]
fn path_far_slower_than_tcp_falls_back_and_recovers() {
    let mut pair = LinkPair::new();
    pair.links[SENDER].set_tcp_round_trip(Duration::from_millis(2 * ONE_WAY_MS));
    // The offered rate is 30 times that of the path, whose queue drops nothing.
    pair.limit_rate(10, u64::MAX);
    let mut expected = pair.offer_frames(1000, 2000);
    assert!(pair.links[SENDER].is_unreachable());
    assert_eq!(pair.delivered_frames.len(), expected.len());
    let later_frames = pair.offer_frames(1000, 60_000);
    assert!(later_frames.len() < 600, "{} of 6000 frames took the slow path", later_frames.len());
    expected.extend(later_frames);

    pair.path = Box::new(|_, _, _| Some(ONE_WAY_MS));
    expected.extend(pair.offer_frames(1000, 6000));
    expected.push(pair.send_frame(1000).unwrap());
    pair.assert_delivered_once(expected);
}

#[test]
fn longer_route_with_random_loss_is_no_queue() {
    let (mut pair, mut random) = (LinkPair::new(), StdRng::seed_from_u64(2));
    pair.offer_frames(20_000, 1000);
    pair.path = Box::new(move |_, _, _| random.random_ratio(99, 100).then_some(ONE_WAY_MS + 10));
    pair.offer_frames(20_000, 10_000);
    assert_eq!(pair.offer_frames(20_000, 10_000).len(), 1000);
}

#[test]
fn every_accepted_frame_arrives_once_at_any_loss_and_reordering() {
    for loss_percent in [0, 1, 10, 40, 80] {
        let (mut pair, mut random) = (LinkPair::new(), StdRng::seed_from_u64(2));
        pair.path = Box::new(move |_, _, _| {
            let max_delay_ms = if random.random_ratio(1, 20) { 500 } else { ONE_WAY_MS + 10 };
            (!random.random_ratio(loss_percent, 100)).then(|| random.random_range(ONE_WAY_MS..max_delay_ms))
        });
        let expected = [100, 3000, 20_000].map(|frame_bytes| pair.offer_frames(frame_bytes, 3000)).concat();
        assert!(expected.len() > 20);
        pair.assert_delivered_once(expected);
        assert_eq!(pair.links[RECEIVER].get_incomplete_bytes(), 0);
    }
}

#[test]
fn blocked_direction_falls_back_without_loss_and_recovers() {
    for blocked_side in [SENDER, RECEIVER] {
        let mut pair = LinkPair::new();
        let mut expected = pair.offer_frames(2000, 500);
        pair.path = Box::new(move |side, _, _| (side != blocked_side).then_some(ONE_WAY_MS));
        expected.extend(pair.offer_frames(2000, 300));
        // After one timeout, a frame no longer waits for its own.
        pair.advance_time(ONE_WAY_MS + 1);
        assert_eq!(pair.delivered_frames.len(), expected.len());
        expected.extend(pair.offer_frames(2000, 1000));
        assert!(pair.links[SENDER].is_unreachable() && pair.offer_frames(2000, 30_000).is_empty());

        pair.path = Box::new(|_, _, _| Some(ONE_WAY_MS));
        pair.advance_time(4200);
        expected.push(pair.send_frame(200_000).unwrap());
        pair.assert_delivered_once(expected);
    }
}

#[test]
fn path_that_drops_full_size_packets_is_not_used() {
    let mut pair = LinkPair::new();
    pair.links = [SENDER, RECEIVER].map(|side| build_link(side, pair.get_time()));
    pair.path = Box::new(|_, packet_bytes, _| (packet_bytes < MAX_PACKET_BYTES).then_some(ONE_WAY_MS));
    assert!(pair.offer_frames(100, 20_000).is_empty());
}

#[test]
fn path_that_starts_to_drop_large_packets_falls_back_and_recovers() {
    for small_frame_ms in [0, 20, 400] {
        let mut pair = LinkPair::new();
        let mut expected = pair.offer_frames(3000, 500);
        pair.path = Box::new(|_, packet_bytes, _| (packet_bytes <= 1000).then_some(ONE_WAY_MS));
        for frame_bytes in
            [3000, 1100, 20_000].into_iter().cycle().take(2000 / (10 + small_frame_ms as usize))
        {
            expected.extend(pair.offer_frames(frame_bytes, 10));
            expected.extend(pair.offer_frames(100, small_frame_ms));
        }
        assert!(pair.offer_frames(100, 20_000).is_empty(), "with small frames for {small_frame_ms} ms");

        pair.path = Box::new(|_, _, _| Some(ONE_WAY_MS));
        pair.advance_time(4200);
        expected.push(pair.send_frame(20_000).unwrap());
        pair.assert_delivered_once(expected);
    }
}

#[test]
fn lost_frames_of_a_size_that_also_arrives_cause_no_fallback() {
    let mut pair = LinkPair::new();
    for frame_bytes in [MAX_SHARD_BYTES, 100, 100] {
        pair.drop_packets(0..12);
        pair.send_frame(frame_bytes).unwrap();
        assert_eq!(pair.offer_frames(100, 3000).len(), 300);
        assert!(pair.links[SENDER].take_counters().resent_frames > 0);
    }
}

#[test]
fn no_frame_is_accepted_until_the_barrier_has_arrived() {
    let mut pair = LinkPair::new();
    let number = pair.links[SENDER].start_barrier();
    assert!(pair.offer_frames(100, 3000).is_empty());
    assert!(pair.links[RECEIVER].accept_numbered_frame(number));
    pair.advance_time(4 * ONE_WAY_MS);
    assert!(pair.send_frame(100).is_some());
}

#[test]
fn large_frame_is_paced_and_a_larger_one_is_refused() {
    let mut pair = LinkPair::new();
    assert!(pair.send_frame(MAX_CODED_FRAME_BYTES + 1).is_none());
    let frame = pair.send_frame(MAX_CODED_FRAME_BYTES).unwrap();
    pair.advance_time(20);
    assert!(pair.packets.len() >= 10 && pair.packets.values().all(|packets| packets.len() <= 90));
    pair.assert_delivered_once(vec![frame]);
}

#[test]
fn sender_backs_off_at_a_bottleneck_but_not_at_random_loss() {
    // The offered rate is 16 Mbit/s, and the bottleneck has 4.
    const BOTTLENECK_BYTES_PER_MS: u64 = 500;
    for queue_ms in [5, 50] {
        let mut pair = LinkPair::new();
        pair.limit_rate(BOTTLENECK_BYTES_PER_MS, queue_ms);
        pair.offer_frames(20_000, 3000);
        pair.links[SENDER].take_counters();
        pair.offer_frames(20_000, 10_000);
        let sent_bytes = pair.links[SENDER].take_counters().sent_packets * MAX_PACKET_BYTES as u64;
        assert!(
            sent_bytes <= 10_000 * BOTTLENECK_BYTES_PER_MS,
            "{sent_bytes} bytes with queue_ms {queue_ms}"
        );

        pair.path = Box::new(|_, _, _| Some(ONE_WAY_MS));
        pair.offer_frames(20_000, 15_000);
        assert_eq!(
            pair.offer_frames(20_000, 1000).len(),
            100,
            "the window reopens after queue_ms {queue_ms}"
        );
    }
    let (mut pair, mut random) = (LinkPair::new(), StdRng::seed_from_u64(2));
    pair.path = Box::new(move |_, _, _| random.random_ratio(95, 100).then_some(ONE_WAY_MS));
    assert_eq!(pair.offer_frames(20_000, 10_000).len(), 1000);
}

/// A Byzantine peer, which seals any header with its key.
struct PacketForger {
    receiver: Link,
    next_packet_number: u64,
    now: Instant,
}

impl PacketForger {
    fn new() -> Self {
        let now = Instant::now();
        Self { receiver: build_link(RECEIVER, now), next_packet_number: 0, now }
    }

    fn seal_packet(&mut self, header: Header, data: &[u8]) -> Vec<u8> {
        let mut packet = Vec::new();
        build_key(SENDER).seal_packet(self.next_packet_number, &header, data, &mut packet);
        self.next_packet_number += 1;
        packet
    }

    /// Sends one shard of a frame with ten data shards and false parity, and returns the frame if that completes it.
    fn send_shard(&mut self, frame_number: u64, index: u16) -> Option<Vec<u8>> {
        let position =
            ShardPosition { frame_number, frame_bytes: 10 * MAX_SHARD_BYTES as u32, parity_count: 2, index };
        let shard = [if index < 10 { 7 } else { 0 }; MAX_SHARD_BYTES];
        let mut packet = self.seal_packet(Header::Shard { timestamp: 0, position }, &shard);
        self.receiver.handle_packet(&mut packet, self.now).unwrap().frame
    }
}

#[test]
fn incomplete_frames_take_bounded_memory() {
    let mut forger = PacketForger::new();
    for (frame_number, index) in (0..20).flat_map(|number| (0..400).map(move |index| (number, index))) {
        let position = ShardPosition {
            frame_number,
            frame_bytes: 440 * MAX_SHARD_BYTES as u32,
            parity_count: 45,
            index,
        };
        let mut packet = forger.seal_packet(Header::Shard { timestamp: 0, position }, &[7; MAX_SHARD_BYTES]);
        forger.receiver.handle_packet(&mut packet, forger.now).unwrap();
        assert!((1..=MAX_INCOMPLETE_BYTES).contains(&forger.receiver.get_incomplete_bytes()));
    }
    assert!((100..5000).all(|frame_number| forger.send_shard(frame_number, 0).is_none()));
    assert_eq!(forger.receiver.get_incomplete_bytes(), 64 * MAX_SHARD_BYTES);
    assert_eq!((0..10).find_map(|index| forger.send_shard(5000, index)), Some(vec![7; 10 * MAX_SHARD_BYTES]));
}

#[test]
fn false_parity_spoils_only_its_frame_and_costs_bounded_work() {
    let (mut forger, expected) = (PacketForger::new(), vec![7; 10 * MAX_SHARD_BYTES]);
    let frames: Vec<_> =
        (0..100).filter_map(|number| (2..12).find_map(|index| forger.send_shard(number, index))).collect();
    assert!(frames.len() == 2 * DECODING_BURST_COUNT as usize && !frames.contains(&expected));
    assert_eq!((0..10).find_map(|index| forger.send_shard(100, index)), Some(expected));
}

#[test]
fn altered_repeated_and_reflected_packets_are_rejected_without_an_answer() {
    let mut forger = PacketForger::new();
    let packet = forger.seal_packet(Header::Probe { timestamp: 0 }, &[]);
    let PacketForger { receiver, now, .. } = &mut forger;
    receiver.handle_timeout(*now);
    let (mut probes, deadline) =
        (receiver.get_transmits().pop_front().unwrap(), receiver.get_next_deadline());
    assert!(receiver.handle_packet(&mut probes.packets[..probes.packet_bytes], *now).is_none());
    for index in 0..packet.len() {
        let mut altered = packet.clone();
        altered[index] ^= 1;
        assert!(receiver.handle_packet(&mut altered, *now).is_none());
        assert!(receiver.handle_packet(&mut packet.clone()[..index], *now).is_none());
    }
    assert_eq!(receiver.get_next_deadline(), deadline);
    assert_eq!([(); 2].map(|()| receiver.handle_packet(&mut packet.clone(), *now).is_some()), [true, false]);
    assert!(receiver.get_next_deadline() < deadline);
}

#[test]
fn acknowledgement_of_unsent_packets_is_rejected() {
    for (echoed_timestamp, packet_count, lost_count) in [(u64::MAX, 2, 0), (1, 2, 0), (0, 3, 0), (0, 2, 3)] {
        let mut forger = PacketForger::new();
        forger.receiver.handle_timeout(forger.now);
        let acknowledgement = Acknowledgement {
            echoed_timestamp,
            delay_micros: 0,
            packet_count,
            lost_count,
            burst_length: 0,
            frame_ranges: vec![],
        };
        let mut packet = forger.seal_packet(Header::Acknowledgement(acknowledgement), &[]);
        assert!(
            forger.receiver.handle_packet(&mut packet, forger.now).is_none()
                && forger.receiver.is_unreachable()
        );
    }
}
