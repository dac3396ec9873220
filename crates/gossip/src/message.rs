//! Gossip messages. They are unsigned: only what a peer says about its own stream is authenticated.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Channel, Transaction, ValidatorIndex, hash_value};

/// Limit on [`Batch::get_size`]. A larger batch is ignored.
pub(super) const MAX_BATCH_BYTES: usize = 256 << 10;
/// Limit on the batches of one `Forward` or `Reply` and the sequences of one `Pull`. The excess is ignored.
pub(super) const MAX_MESSAGE_ITEMS: usize = 1024;
/// What a batch costs besides its transactions, so that byte limits also bound empty batches.
const BATCH_OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchNumber {
    /// Identifies one run of the origin's process. Epochs have no order.
    pub epoch: u64,
    /// Counts the batches of `epoch` from 0.
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub origin: ValidatorIndex,
    pub number: BatchNumber,
    /// Digest of the preceding batch, which exposes a relay that altered it.
    pub previous_digest: u64,
    pub transactions: Vec<Transaction>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GossipMessage {
    /// From the origin to a relay, which forwards the batch to its group.
    Publish(Arc<Batch>),
    /// From a relay to its group.
    Forward(Vec<Arc<Batch>>),
    /// From the origin: the number and the `previous_digest` that its next batch will have.
    Head { next: BatchNumber, previous_digest: u64 },
    /// Requests batches from a group member or from `origin`, which also replies with its `Head`.
    Pull { origin: ValidatorIndex, epoch: u64, sequences: Vec<u64> },
    /// Answers a `Pull`.
    Reply(Vec<Arc<Batch>>),
    /// From the origin to a relay: a batch of the previous tick again. A relay that lacks it passes this
    /// message on to its group.
    Backup(Arc<Batch>),
    /// To the origin: only a `Backup` delivered this batch.
    Missed(BatchNumber),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GossipAction {
    Send {
        to: Vec<ValidatorIndex>,
        message: GossipMessage,
    },
    /// Unverified transactions, to be verified and inserted in order. `sender` is the authenticated peer;
    /// `origin` is a valid index, but only the claim of `sender`; it is `sender` if that peer relays far
    /// more than the others.
    Deliver {
        sender: ValidatorIndex,
        origin: ValidatorIndex,
        transactions: Vec<Transaction>,
    },
}

impl Batch {
    pub(super) fn get_size(&self) -> usize {
        BATCH_OVERHEAD_BYTES + self.transactions.iter().map(Transaction::get_size).sum::<usize>()
    }

    pub(super) fn compute_digest(&self) -> u64 {
        let ids: Vec<_> = self.transactions.iter().map(Transaction::get_id).collect();
        let hash = hash_value("gossip-batch", &(self.previous_digest, ids));
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer than a digest"))
    }
}

impl GossipMessage {
    pub fn get_channel(&self) -> Channel {
        Channel::Bulk
    }
}
