//! Floods of gossip batches that convict nobody, because they forge no transaction and no other origin's signature.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jonquil_engine::Message;
use jonquil_gossip::{Batch, Digest, GossipMessage, Pull};
use jonquil_types::ValidatorIndex;

use super::{ByzantineEngine, Outgoing};

/// The newest batches of each origin, which are pulled again at each tick.
const PULLED_BATCH_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct BatchFloodState {
    /// The digest of the last batch of the own chain. No batch has the initial value.
    chain_digest: Digest,
    chain_length: u32,
    recordings: BTreeMap<ValidatorIndex, Recording>,
}

#[derive(Default)]
struct Recording {
    /// The origin's first batches. Each replay rotates them by half.
    batches: VecDeque<Arc<Batch>>,
    recent_digests: VecDeque<Digest>,
}

impl ByzantineEngine {
    /// Extends a chain of empty batches behind a missing one. Each lowers the count of all its ancestors.
    pub(super) fn extend_empty_batch_chain(&mut self) {
        let (sizes, template) = (self.flood_sizes, Batch::clone(&self.sign_batch(Vec::new())));
        for _ in 0..sizes.chain_message_count {
            let BatchFloodState { chain_digest, chain_length, .. } = &mut self.batch_floods;
            let build_batch = |_| {
                *chain_length = chain_length.wrapping_add(1);
                let batch = Batch {
                    previous_digest: Some(*chain_digest),
                    pending_predecessor_count: if sizes.constant_predecessor_count {
                        0
                    } else {
                        !*chain_length
                    },
                    ..template.clone()
                };
                *chain_digest = batch.compute_digest();
                Arc::new(batch)
            };
            let batches = (0..sizes.chain_batch_count).map(build_batch).collect();
            self.inject_broadcast(Message::Gossip(GossipMessage::Forward(batches)));
        }
    }

    pub(super) fn record_batches(&mut self, message: &GossipMessage) {
        for batch in message.get_batches().iter().filter(|batch| batch.origin != self.own_index) {
            let (digest, recording) =
                (batch.compute_digest(), self.batch_floods.recordings.entry(batch.origin).or_default());
            if recording.recent_digests.contains(&digest) {
                continue;
            }
            recording.recent_digests.truncate(PULLED_BATCH_COUNT - 1);
            recording.recent_digests.push_front(digest);
            if recording.batches.len() < 2 * self.flood_sizes.replayed_batch_count {
                recording.batches.push_back(batch.clone());
            }
        }
    }

    /// Forwards one half of each complete recording to the own group, and pulls batches that have arrived.
    pub(super) fn replay_batches(&mut self) {
        let batch_count = self.flood_sizes.replayed_batch_count;
        let members = self.topology.get_group(self.own_index).iter().copied();
        let members: Vec<_> = members.filter(|member| self.is_honest(*member)).collect();
        let mut messages = Vec::new();
        for (origin, recording) in &mut self.batch_floods.recordings {
            if recording.batches.len() == 2 * batch_count {
                let batches = recording.batches.range(..batch_count).cloned().collect();
                recording.batches.rotate_left(batch_count);
                let pull = Pull { digests: recording.recent_digests.clone().into(), ..Pull::default() };
                messages.push((members.clone(), GossipMessage::Forward(batches)));
                messages.push((vec![*origin], GossipMessage::Pull(pull)));
            }
        }
        for (recipients, message) in messages {
            self.inject_message(Outgoing::new(recipients, Message::Gossip(message)));
        }
    }
}
