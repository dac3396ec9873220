//! Turns peer frames into engine events on the network threads: decoding, which hashes
//! transactions, and one signature batch for the votes that arrived together.

use std::sync::Arc;

use jonquil_engine::{Event, Message, Verifier};
use jonquil_network::{FrameHandler, InboundPermit};
use jonquil_types::{Channel, ValidatorIndex};

use crate::inbox::{Inbox, Input, Lane};

pub(crate) struct MessageDecoder {
    channel: Channel,
    verifier: Arc<Verifier>,
    inbox: Arc<Inbox>,
    messages: Vec<(ValidatorIndex, Message)>,
    /// One for each of `messages`.
    permits: Vec<InboundPermit>,
    undecodable_frames: Vec<(Event, InboundPermit)>,
}

impl MessageDecoder {
    pub(crate) fn new(channel: Channel, verifier: Arc<Verifier>, inbox: Arc<Inbox>) -> Self {
        Self {
            channel,
            verifier,
            inbox,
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
            None => self.undecodable_frames.push((Event::InvalidMessage(from), permit)),
        }
    }

    fn finish_batch(&mut self) {
        let events = self.verifier.verify_messages(std::mem::take(&mut self.messages));
        let events = events.into_iter().zip(self.permits.drain(..)).chain(self.undecodable_frames.drain(..));
        self.inbox.push_inputs(events.map(|(event, permit)| {
            let lane = match &event {
                Event::Message { .. } if self.channel == Channel::Consensus => Lane::Consensus,
                Event::Message { message, .. } if matches!(message.as_message(), Message::Gossip(_)) => {
                    Lane::Gossip
                }
                Event::Message { .. } => Lane::BlockData,
                _ => {
                    permit.throttle_sender();
                    Lane::Gossip
                }
            };
            (lane, Input::Event(event, Some(permit)))
        }));
    }
}
