//! Peers that damage, delay, mislabel or withhold the parts of a block.

use std::time::Duration;

use jonquil_engine::Message;
use jonquil_propagation::PropagationMessage::{self, AnnouncementReply, Fragments, RepairReply, Shards};
use jonquil_propagation::{BlockKey, FragmentReply};
use jonquil_types::TransactionId;
use rand::RngExt;

use super::forging::{corrupt_bytes, corrupt_signature};
use super::{Behavior, ByzantineEngine, Outgoing};

/// The last copy arrives after the round.
const REPEAT_DELAYS: [Duration; 3] =
    [Duration::from_millis(40), Duration::from_millis(41), Duration::from_millis(900)];
/// Just inside the time for which a reconstruction counts as progressing.
const TRICKLE_DELAY: Duration = Duration::from_millis(100);

/// Keeps the first transaction, and promises the remainder.
fn truncate_reply(reply: &mut FragmentReply) {
    reply.transactions.truncate(1);
    reply.slot_mask &= reply.slot_mask.wrapping_neg();
    reply.is_deferred = true;
}

impl ByzantineEngine {
    pub(super) fn rewrite_propagation(&mut self, behavior: Behavior, outgoing: &mut Outgoing) {
        let Message::Propagation(message) = &mut outgoing.message else { return };
        let is_reply = matches!(message, RepairReply { .. } | AnnouncementReply { .. });
        let is_forwarded = matches!(message, Shards { proposal, .. } if proposal.signer != self.own_index);
        match (behavior, message) {
            (Behavior::SilentRepair, _) if is_reply => self.drop_honest_recipients(outgoing),
            // Forwarding would also show each half of a split the other half's block.
            (Behavior::DroppingRelay | Behavior::SplitBrain, _) if is_forwarded => {
                self.drop_honest_recipients(outgoing)
            }
            (Behavior::WrongRepair, message) if is_reply || is_forwarded => {
                let is_corrupted = self.corrupt_content(message);
                is_corrupted.then(|| self.record_fault());
            }
            (Behavior::RepeatedRepair, _) if is_reply => {
                let to = self.take_recipients(outgoing, |_| true);
                for delay in REPEAT_DELAYS {
                    self.queue_message(Outgoing { to: to.clone(), message: outgoing.message.clone(), delay });
                }
            }
            (Behavior::TricklingRepair, RepairReply { fragments, .. }) => {
                fragments.iter_mut().for_each(truncate_reply);
                outgoing.delay += TRICKLE_DELAY;
                self.record_fault();
            }
            (Behavior::PrivateGossip | Behavior::SelectiveRepair, message) => self.defer_repair(message),
            (Behavior::WrongIndex, message) => self.mislabel_content(message),
            _ => {}
        }
    }

    /// Returns whether `message` had content to corrupt.
    fn corrupt_content(&mut self, message: &mut PropagationMessage) -> bool {
        match message {
            Shards { bundle, .. } => {
                bundle.shards.iter_mut().for_each(|shard| corrupt_bytes(&mut shard.bytes))
            }
            AnnouncementReply { payload, .. } if !payload.is_empty() => corrupt_bytes(payload),
            RepairReply { has_block, fragments, .. } => {
                *has_block = true;
                fragments.iter_mut().for_each(|reply| self.corrupt_reply(reply));
            }
            _ => return false,
        }
        true
    }

    fn corrupt_reply(&mut self, reply: &mut FragmentReply) {
        reply.ids.iter_mut().take(1).for_each(|id| *id = TransactionId::default());
        let valid_transaction = self.generate_transaction(self.now.wall);
        match reply.transactions.first_mut() {
            Some(first) if self.rng.random() => *first = corrupt_signature(first),
            Some(first) => *first = valid_transaction,
            None => (reply.slot_mask, reply.transactions) = (1, vec![valid_transaction]),
        }
    }

    fn mislabel_content(&mut self, message: &mut PropagationMessage) {
        let indexes: Vec<_> = match message {
            Shards { bundle, .. } => bundle.shards.iter_mut().map(|shard| &mut shard.index).collect(),
            Fragments { fragments, .. } => fragments.iter_mut().map(|fragment| &mut fragment.index).collect(),
            RepairReply { fragments, .. } => fragments.iter_mut().map(|reply| &mut reply.index).collect(),
            _ => return,
        };
        for index in indexes {
            // The sibling in the Merkle tree, whose proof has the same length.
            *index ^= 1;
            self.record_fault();
        }
    }

    /// Races the honest reconstruction that `message` starts with altered copies of its content.
    pub(super) fn send_unrequested_copies(&mut self, message: &PropagationMessage) {
        let (true, Shards { proposal, bundle }) = (self.is_active(Behavior::WrongRepair), message) else {
            return;
        };
        let key = BlockKey::from_proposal(proposal);
        let payload = bundle.shards.iter().flat_map(|shard| &shard.bytes).copied().collect();
        let copies = [
            message.clone(),
            AnnouncementReply { key, proposal: Some(*proposal), payload },
            RepairReply { key, has_block: true, fragments: vec![FragmentReply::default()] },
        ];
        for mut copy in copies {
            self.corrupt_content(&mut copy);
            self.inject_broadcast(Message::Propagation(copy));
        }
    }
}
