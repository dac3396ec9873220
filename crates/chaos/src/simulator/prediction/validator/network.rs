//! The two network threads, the kernel with its tunnel, and the machine's links.

use std::collections::{BTreeMap, VecDeque};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{Event, Message};
use jonquil_node::queues::{Input, Lane};
use jonquil_types::{Channel, MonotonicTime, ValidatorIndex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Step, Validator};
use crate::simulator::LinkConditions;
use crate::simulator::link_model::LinkModel;
use crate::simulator::prediction::environment::{Environment, MAX_REGION_COUNT};
use crate::simulator::prediction::packet::{Frame, Outbox, Packet, Payload};

const MAX_JITTER_MICROS: u64 = 1000;

#[derive(Default)]
struct ChannelQueues {
    /// The frames that the engine has flushed, with their recipients.
    mailbox: Vec<(usize, Arc<Frame>)>,
    /// The writes that remain of the current pass: one for each peer that has frames.
    writes: VecDeque<(usize, Vec<Arc<Frame>>)>,
    /// Set while the current pass has yet to read.
    is_read_due: bool,
    /// The frames in the sockets, by sender.
    received: BTreeMap<usize, Vec<Arc<Frame>>>,
}

pub(super) struct Network {
    /// Whether the session with each peer is open.
    sessions: Vec<bool>,
    queued_frames: Vec<(Channel, usize, Arc<Frame>)>,
    channels: [ChannelQueues; 2],
    inbound_packets: VecDeque<Packet>,
    outbound_packets: VecDeque<Packet>,
    links: LinkModel,
    /// When the last packet to each peer arrives, by channel. TCP delivers in order.
    last_peer_arrivals: Vec<[MonotonicTime; 2]>,
    last_client_arrivals: [MonotonicTime; MAX_REGION_COUNT],
    rng: ChaCha8Rng,
    outbox: Outbox,
}

/// Takes the variant names from the start of the debug output, so that a new message needs no entry here.
fn format_kind(message: &Message) -> String {
    let mut prefix = [0; 48];
    // The write fails once the buffer is full, which skips the rest of the formatting.
    let _ = write!(&mut prefix[..], "{message:?}");
    let depth = if matches!(message, Message::Gossip(_) | Message::Propagation(_)) { 2 } else { 1 };
    let names = prefix.split(|byte| !byte.is_ascii_alphanumeric()).take(depth);
    names.map(String::from_utf8_lossy).collect::<Vec<_>>().join("::")
}

fn sum_bytes(frames: &[Arc<Frame>]) -> usize {
    frames.iter().map(|frame| frame.byte_count).sum()
}

impl ChannelQueues {
    fn begin_pass(&mut self) {
        for (peer, frame) in self.mailbox.drain(..) {
            match self.writes.iter_mut().find(|(other, _)| *other == peer) {
                Some((_, frames)) => frames.push(frame),
                None => self.writes.push_back((peer, vec![frame])),
            }
        }
        self.is_read_due = true;
    }
}

impl Network {
    pub fn new(validator_count: usize, conditions: LinkConditions, seed: u64) -> Self {
        Self {
            sessions: vec![true; validator_count],
            queued_frames: Vec::new(),
            channels: Default::default(),
            inbound_packets: VecDeque::new(),
            outbound_packets: VecDeque::new(),
            links: LinkModel::new(conditions),
            last_peer_arrivals: vec![Default::default(); validator_count],
            last_client_arrivals: Default::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            outbox: Outbox::new(),
        }
    }

    pub fn add_arrival(&mut self, packet: Packet) {
        self.inbound_packets.push_back(packet);
    }

    pub fn send_packet(&mut self, packet: Packet) {
        self.outbound_packets.push_back(packet);
    }

    pub fn take_outbox(&mut self) -> Outbox {
        std::mem::take(&mut self.outbox)
    }

    pub fn has_queued_frames(&self) -> bool {
        !self.queued_frames.is_empty()
    }

    pub fn flush_frames(&mut self) {
        for (channel, peer, frame) in self.queued_frames.drain(..) {
            self.channels[channel as usize].mailbox.push((peer, frame));
        }
    }
}

impl Validator {
    pub(super) fn queue_message(
        &mut self,
        to: &[ValidatorIndex],
        message: Message,
        environment: &Environment,
    ) {
        let (kind, channel) = (format_kind(&message), message.get_channel());
        let byte_count = borsh::object_length(&message).expect("every message has an encoding");
        let event = environment
            .verifier
            .verify_messages(vec![(ValidatorIndex(self.index as u16), message)])
            .remove(0);
        let (frame, network) = (Arc::new(Frame { event, byte_count }), &mut self.network);
        let peers =
            to.iter().map(|peer| peer.to_usize()).filter(|peer| network.sessions.get(*peer) == Some(&true));
        let frame_count = peers.clone().count();
        network.queued_frames.extend(peers.map(|peer| (channel, peer, frame.clone())));
        *self.usage.sent_frames.entry(kind.clone()).or_default() += frame_count as f64;
        *self.usage.sent_bytes.entry(kind).or_default() += (frame_count * byte_count) as f64;
    }

    fn open_session(&mut self, peer: usize) {
        if !std::mem::replace(&mut self.network.sessions[peer], true) {
            self.push_event(Event::PeerConnected(ValidatorIndex(peer as u16)));
        }
    }

    pub(super) fn close_session(&mut self, peer: usize) {
        if std::mem::take(&mut self.network.sessions[peer]) {
            self.push_event(Event::PeerDisconnected(ValidatorIndex(peer as u16)));
            self.network.send_packet(Packet {
                from: self.index,
                to: peer,
                byte_count: 0,
                payload: Payload::Reset,
            });
        }
    }

    /// Each pass writes once to every peer with frames, and then reads once from every readable peer.
    pub(super) fn serve_channel(&mut self, channel: Channel, environment: &Environment) -> Option<Step> {
        let (queues, costs) = (&mut self.network.channels[channel as usize], &environment.costs);
        if queues.writes.is_empty() && (!queues.is_read_due || queues.received.is_empty()) {
            queues.begin_pass();
        }
        if let Some((to, frames)) = queues.writes.pop_front() {
            let byte_count = sum_bytes(&frames);
            let packet =
                Packet { from: self.index, to, byte_count, payload: Payload::Frames(channel, frames) };
            let cost = costs.socket_write + byte_count as f64 * costs.sent_byte;
            return Some(Step::new(cost, |validator, _| validator.network.send_packet(packet)));
        }
        if queues.received.is_empty() {
            return None;
        }
        queues.is_read_due = false;
        let read_count = queues.received.len();
        let frames: Vec<_> = std::mem::take(&mut queues.received).into_values().flatten().collect();
        let signature_count: usize =
            frames.iter().map(|frame| self.verification.cache_message(&frame.event)).sum();
        let cost = read_count as f64 * costs.socket_read
            + sum_bytes(&frames) as f64 * costs.received_byte
            + signature_count as f64 * costs.vote_signature;
        Some(Step::new(cost, move |validator, _| {
            let events = frames.iter().map(|frame| frame.event.clone());
            validator
                .inbox
                .push_inputs(events.map(|event| (Lane::for_peer_event(&event), Input::Event(event, None))));
        }))
    }

    pub(super) fn receive_packet(&mut self, environment: &Environment) -> Option<Step> {
        let Packet { from, byte_count, payload, .. } = self.network.inbound_packets.pop_front()?;
        Some(Step::new(
            environment.costs.compute_tunnel_cost(byte_count),
            move |validator, _| match payload {
                Payload::Frames(channel, frames) if validator.network.sessions[from] => {
                    validator.network.channels[channel as usize]
                        .received
                        .entry(from)
                        .or_default()
                        .extend(frames);
                }
                Payload::Reset => validator.close_session(from),
                Payload::Connect => validator.open_session(from),
                Payload::Calls(calls) => validator.rpc.calls.push_back((from, calls)),
                Payload::Frames(..) | Payload::Response(_) => {}
            },
        ))
    }

    pub(super) fn transmit_packet(&mut self, environment: &Environment) -> Option<Step> {
        let packet = self.network.outbound_packets.pop_front()?;
        Some(Step::new(environment.costs.compute_tunnel_cost(packet.byte_count), |validator, environment| {
            let arrival = validator.compute_arrival(&packet, environment);
            validator.network.outbox.push((arrival, packet));
        }))
    }

    /// The link conditions apply only between validators.
    fn compute_arrival(&mut self, packet: &Packet, environment: &Environment) -> MonotonicTime {
        let (network, delays) = (&mut self.network, &environment.delays[environment.regions[self.index]]);
        let (delay, last_arrival) = if let Payload::Response(_) = packet.payload {
            (delays[packet.to], &mut network.last_client_arrivals[packet.to])
        } else {
            let channel =
                if let Payload::Frames(channel, _) = packet.payload { channel } else { Channel::Consensus };
            let (link, delay) = ((self.index, packet.to, channel), delays[environment.regions[packet.to]]);
            let extra_delay =
                network.links.compute_extra_delay(link, packet.byte_count, delay, self.now, &mut network.rng);
            (delay + extra_delay, &mut network.last_peer_arrivals[packet.to][channel as usize])
        };
        let jitter = Duration::from_micros(network.rng.random_range(0..=MAX_JITTER_MICROS));
        *last_arrival = (self.now + delay + jitter).max(*last_arrival);
        *last_arrival
    }
}
