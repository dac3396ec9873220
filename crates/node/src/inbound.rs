//! Turns peer frames into engine events on the network threads: decoding, which hashes
//! transactions, and one signature batch for the votes that arrived together.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_engine::{Event, Message, Verifier};
use jonquil_network::{FrameHandler, InboundPermit};
use jonquil_types::{Channel, ValidatorIndex};

use crate::cpu_quota::CpuQuota;
use crate::inbox::{Inbox, Input, Lane};

const INVALID_MESSAGE_THROTTLE: Duration = Duration::from_millis(100);

pub(crate) struct MessageDecoder {
    channel: Channel,
    verifier: Arc<Verifier>,
    inbox: Arc<Inbox>,
    /// Applies to the consensus channel.
    cpu_quota: CpuQuota,
    messages: Vec<(ValidatorIndex, Message)>,
    /// One for each of `messages`.
    permits: Vec<InboundPermit>,
    undecodable_frames: Vec<(Event, InboundPermit)>,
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
            permits: Vec::new(),
            undecodable_frames: Vec::new(),
        }
    }
}

impl FrameHandler for MessageDecoder {
    fn handle_frame(&mut self, from: ValidatorIndex, frame: &[u8], permit: InboundPermit) {
        // The channel selects the lane, so a message on the wrong one would jump the queue.
        match borsh::from_slice::<Message>(frame).ok().filter(|message| message.get_channel() == self.channel)
        {
            Some(message) => {
                self.messages.push((from, message));
                self.permits.push(permit);
            }
            None => self.undecodable_frames.push((Event::InvalidMessage { from, signed_at: None }, permit)),
        }
    }

    fn finish_batch(&mut self) {
        let results = self.verifier.verify_metered_messages(std::mem::take(&mut self.messages));
        let now = Instant::now();
        self.cpu_quota.follow_history(self.verifier.get_history(), now);
        let events = results.into_iter().zip(self.permits.drain(..)).map(|((event, work), permit)| {
            if let Event::Message { from, .. } | Event::InvalidMessage { from, .. } = event
                && self.channel == Channel::Consensus
            {
                let is_valid = matches!(event, Event::Message { .. });
                permit.throttle_sender(self.cpu_quota.charge_message(from, work, is_valid, now));
            }
            (event, permit)
        });
        let events = events.chain(self.undecodable_frames.drain(..));
        self.inbox.push_inputs(events.map(|(event, permit)| {
            if !matches!(event, Event::Message { .. }) {
                permit.throttle_sender(INVALID_MESSAGE_THROTTLE);
            }
            (Lane::for_peer_event(&event), Input::Event(event, Some(permit)))
        }));
    }
}
