//! Turns peer frames into engine events on the network threads: decoding, which hashes
//! transactions, and one signature batch for the votes that arrived together.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_engine::{Event, Message, VerificationWork, Verifier};
use jonquil_exchange::Exchange;
use jonquil_network::{FrameHandler, InboundPermit};
use jonquil_state::Application;
use jonquil_types::{Channel, ValidatorIndex};

use crate::cpu_quota::{CpuQuota, MessageSize};
use crate::inbox::{Inbox, Input, Lane};

const INVALID_MESSAGE_THROTTLE: Duration = Duration::from_millis(100);

struct Frame {
    from: ValidatorIndex,
    byte_count: usize,
    item_count: usize,
    /// This node has caused the work of a response to its own request, so the sender is not charged for it.
    is_requested: bool,
}

pub(crate) struct MessageDecoder {
    channel: Channel,
    verifier: Arc<Verifier>,
    inbox: Arc<Inbox>,
    cpu_quota: CpuQuota,
    messages: Vec<(ValidatorIndex, Message)>,
    /// One for each of `messages`.
    frames: Vec<(Frame, InboundPermit)>,
    undecodable_frames: Vec<(Event, InboundPermit)>,
}

/// Decodes the payloads while they are in this core's cache.
fn profile_gossip(message: &mut Message) {
    if let Message::Gossip(gossip) = message {
        let batches = gossip.get_batches_mut().iter_mut().filter_map(Arc::get_mut);
        batches
            .flat_map(|batch| &mut batch.transactions)
            .for_each(|it| it.store_profile(Exchange::profile_payload));
    }
}

impl MessageDecoder {
    pub(crate) fn new(
        channel: Channel,
        cpu_quota: CpuQuota,
        verifier: Arc<Verifier>,
        inbox: Arc<Inbox>,
    ) -> Self {
        Self {
            channel,
            verifier,
            inbox,
            cpu_quota,
            messages: Vec::new(),
            frames: Vec::new(),
            undecodable_frames: Vec::new(),
        }
    }

    /// `message` is `None` for a frame that does not decode.
    fn describe_frame(&self, from: ValidatorIndex, byte_count: usize, message: Option<&Message>) -> Frame {
        let is_requested = self.channel == Channel::Bulk
            && matches!(message, Some(Message::SyncResponse(_)))
            && self.inbox.take_response_credit(from);
        Frame { from, byte_count, item_count: message.map_or(0, Message::count_items), is_requested }
    }

    /// Returns how long the sender must not be read. The bulk channel's bytes cost nothing, because the network thread
    /// already reads equally from all peers, and an honest one may have to fill its link.
    fn charge_frame(
        &mut self,
        frame: Frame,
        work: VerificationWork,
        is_valid: bool,
        now: Instant,
    ) -> Duration {
        if frame.is_requested {
            return Duration::ZERO;
        }
        let byte_count = if self.channel == Channel::Consensus { frame.byte_count } else { 0 };
        let size = MessageSize { byte_count, item_count: frame.item_count };
        self.cpu_quota.charge_message(frame.from, work, size, is_valid, now)
    }
}

impl FrameHandler for MessageDecoder {
    fn handle_frame(&mut self, from: ValidatorIndex, bytes: &[u8], permit: InboundPermit) {
        // The channel selects the lane, so a message on the wrong one would jump the queue.
        let message =
            borsh::from_slice::<Message>(bytes).ok().filter(|message| message.get_channel() == self.channel);
        let frame = self.describe_frame(from, bytes.len(), message.as_ref());
        match message {
            Some(mut message) => {
                self.inbox.frame_counters.record_received_frame(&message);
                profile_gossip(&mut message);
                self.messages.push((from, message));
                self.frames.push((frame, permit));
            }
            None => {
                permit.throttle_sender(self.charge_frame(
                    frame,
                    VerificationWork::default(),
                    false,
                    Instant::now(),
                ));
                self.undecodable_frames.push((Event::InvalidMessage { from, signed_at: None }, permit));
            }
        }
    }

    fn finish_batch(&mut self) {
        let results = self.verifier.verify_metered_messages(std::mem::take(&mut self.messages));
        let now = Instant::now();
        self.cpu_quota.follow_history(self.verifier.get_history(), now);
        let mut events = Vec::with_capacity(results.len());
        for ((event, work), (frame, permit)) in results.into_iter().zip(std::mem::take(&mut self.frames)) {
            permit.throttle_sender(self.charge_frame(
                frame,
                work,
                matches!(event, Event::Message { .. }),
                now,
            ));
            events.push((event, permit));
        }
        let events = events.into_iter().chain(self.undecodable_frames.drain(..));
        self.inbox.push_inputs(events.map(|(event, permit)| {
            if !matches!(event, Event::Message { .. }) {
                permit.throttle_sender(INVALID_MESSAGE_THROTTLE);
            }
            (Lane::for_peer_event(&event), Input::Event(event, Some(permit)))
        }));
    }

    fn get_request_time(&self, peer: ValidatorIndex) -> Option<Instant> {
        self.inbox.get_request_time(peer).filter(|_| self.channel == Channel::Bulk)
    }
}

#[cfg(test)]
mod tests {
    use jonquil_engine::{PeerTable, SyncResponse};
    use jonquil_gossip::{GossipMessage, Pull};
    use jonquil_types::testing::build_genesis;
    use jonquil_types::{Height, ValidatorHistory};

    use super::*;
    use crate::inbox::tests::build_empty_batches;

    fn build_bulk_decoder(now: Instant) -> MessageDecoder {
        let genesis = build_genesis(0, 100, Duration::from_millis(200), Default::default());
        let history = Arc::new(ValidatorHistory::from_genesis(&genesis));
        let table = PeerTable::new(history.clone(), genesis.validators.as_slice()[0].public_key, Height(0));
        let (quota, inbox) =
            (CpuQuota::new(Arc::new(table), genesis.block_interval, now), Arc::new(Inbox::default()));
        let verifier = Arc::new(Verifier::from_history(history));
        MessageDecoder::new(Channel::Bulk, quota, verifier, inbox)
    }

    #[test]
    fn empty_batches_and_pulls_are_charged() {
        let pull = Pull { digests: (0..1024).collect(), ..Pull::default() };
        for (gossip, max_message_count) in [(build_empty_batches(1024), 20), (GossipMessage::Pull(pull), 200)]
        {
            let (now, message) = (Instant::now(), Message::Gossip(gossip));
            let mut decoder = build_bulk_decoder(now);
            assert!((0..max_message_count).any(|_| {
                let frame = decoder.describe_frame(ValidatorIndex(99), 0, Some(&message));
                !decoder.charge_frame(frame, VerificationWork::default(), true, now).is_zero()
            }));
        }
    }

    #[test]
    fn only_unrequested_bulk_messages_are_charged() {
        let now = Instant::now();
        let mut decoder = build_bulk_decoder(now);
        let inbox = decoder.inbox.clone();
        let (peer, message) = (ValidatorIndex(99), Message::SyncResponse(SyncResponse::Manifest(None)));
        let mut is_throttled = || {
            let frame = decoder.describe_frame(peer, 1 << 20, Some(&message));
            let work = VerificationWork { new_signature_count: 200, cached_signature_count: 0 };
            !decoder.charge_frame(frame, work, true, now).is_zero()
        };
        (0..16).for_each(|_| inbox.add_response_credit(peer));
        // The burst covers three of these messages.
        assert_eq!((0..100).position(|_| is_throttled()), Some(16 + 3));

        assert_eq!(decoder.get_request_time(peer), None);
        inbox.add_response_credit(peer);
        let saved_time = decoder.get_request_time(peer).unwrap();
        inbox.add_response_credit(peer);
        assert!(decoder.describe_frame(peer, 1, Some(&message)).is_requested);
        assert_eq!(decoder.get_request_time(peer), Some(saved_time));
    }
}
