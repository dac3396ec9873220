//! Gossip messages. An origin signs each batch, so a forged transaction convicts the origin or the relay.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{
    Channel, Committee, Epoch, Hash, Signature, SignatureCheck, SignatureDomain, SigningKey, Transaction,
    ValidatorIndex, build_signed_bytes, hash_fragment, hash_parts,
};

/// Limit on [`Batch::get_size`]. A larger batch is ignored.
pub(crate) const MAX_BATCH_BYTES: usize = 256 << 10;
/// Limit on the batches or digests of one message. The excess is ignored.
pub(crate) const MAX_MESSAGE_ITEMS: usize = 1024;
/// What a batch costs besides its transactions, so that byte limits also bound empty batches.
const BATCH_OVERHEAD_BYTES: usize = 256;

/// The first bytes of a batch's hash. It names the batch among those of its origin.
pub type Digest = u64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The epoch in which `origin` is an index.
    pub epoch: Epoch,
    pub origin: ValidatorIndex,
    /// Names the origin's preceding batch, which shows a receiver what it lacks.
    pub previous_digest: Option<Digest>,
    /// No batch before this many predecessors had a pending transaction when the origin signed this one.
    pub pending_predecessor_count: u32,
    #[borsh(deserialize_with = "jonquil_types::deserialize_transactions")]
    pub transactions: Vec<Transaction>,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GossipMessage {
    /// Sent from the origin to a relay, which forwards the batch to its group.
    Publish(Arc<Batch>),
    /// Sent from a relay to its group.
    Forward(Vec<Arc<Batch>>),
    /// Asks the origin for batches that no relay has delivered.
    Pull(Pull),
    /// Answers a `Pull`, or carries the empty batches of an origin that has stopped publishing.
    Reply(Vec<Arc<Batch>>),
    /// Sent from the origin to a second relay, which forwards the batch unless `primary` does so in time.
    Backup { batch: Arc<Batch>, primary: ValidatorIndex },
    /// Sent from the origin to the proposer for whose block the batch was cut, unless that is one of its relays.
    Direct(Arc<Batch>),
    /// From an origin that reaches no validator of the group of `member`, for the receiver to forward to that group.
    Detour { batch: Arc<Batch>, member: ValidatorIndex },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pull {
    pub digests: Vec<Digest>,
    /// Also asks for the pending batches between the newest of `released_digests` and the oldest of `digests`.
    pub includes_predecessors: bool,
    /// The batches that the sender has released last. Some may be late or forged.
    pub released_digests: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GossipAction {
    Send {
        to: Vec<ValidatorIndex>,
        message: GossipMessage,
    },
    /// The owner stores the batch and calls `Gossip::confirm_delivery`, or else the batch counts as lost.
    /// Its transactions must not be proposed before its `Release`.
    Deliver(Delivery),
    /// Every earlier batch of `origin` is released or has no pending transaction.
    Release {
        origin: ValidatorIndex,
        digest: Digest,
    },
    /// The stored batch will not be released, unless it is delivered again.
    Discard {
        origin: ValidatorIndex,
        digest: Digest,
    },
    /// `forger` sent a batch that `origin` did not sign.
    ReportForgery {
        forger: ValidatorIndex,
        origin: ValidatorIndex,
    },
}

/// A new batch. Neither its signature nor those of its transactions need have been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The authenticated peer that sent the batch.
    pub sender: ValidatorIndex,
    pub digest: Digest,
    pub batch: Arc<Batch>,
}

impl Batch {
    /// Returns a batch that is released only after its predecessor.
    pub fn sign_transactions(
        transactions: Vec<Transaction>,
        previous_digest: Option<Digest>,
        origin: ValidatorIndex,
        key: &SigningKey,
        committee: &Committee,
    ) -> Self {
        let (epoch, signature) = (committee.epoch, Signature([0; 64]));
        Self { epoch, origin, previous_digest, pending_predecessor_count: u32::MAX, transactions, signature }
            .add_signature(key, committee)
    }

    pub fn add_signature(self, key: &SigningKey, committee: &Committee) -> Self {
        let signature =
            key.sign_message(SignatureDomain::GossipBatch, committee.epoch_id, &self.compute_hash().0);
        Self { signature, ..self }
    }

    pub fn get_size(&self) -> usize {
        BATCH_OVERHEAD_BYTES + self.transactions.iter().map(Transaction::get_size).sum::<usize>()
    }

    fn compute_hash(&self) -> Hash {
        // Another thread has decoded the transactions, and the mempool reads their payloads next.
        self.transactions.iter().for_each(Transaction::prefetch_header);
        let ids_hash = hash_fragment(self.transactions.iter().map(Transaction::get_id));
        let previous_digest = self.previous_digest.map(Digest::to_le_bytes);
        let count = self.pending_predecessor_count.to_le_bytes();
        hash_parts(&[b"gossip-batch", &ids_hash.0, &count, previous_digest.as_slice().as_flattened()])
    }

    pub fn compute_digest(&self) -> Digest {
        u64::from_le_bytes(*self.compute_hash().0.first_chunk().expect("a hash is longer than a digest"))
    }

    /// `origin` must be an index in `committee`.
    pub(crate) fn build_signature_check(&self, committee: &Committee) -> SignatureCheck {
        SignatureCheck {
            public_key: committee.validators.as_slice()[self.origin.to_usize()].public_key,
            signature: self.signature,
            signed_bytes: build_signed_bytes(
                SignatureDomain::GossipBatch,
                committee.epoch_id,
                &self.compute_hash().0,
            ),
        }
    }
}

impl Delivery {
    /// Returns the validator that is faulty if the batch has a forged transaction. An honest origin verifies
    /// the transactions that it signs, and an honest relay the signature of the batch.
    pub fn find_forger(&self, committee: &Committee) -> ValidatorIndex {
        if self.batch.build_signature_check(committee).is_valid() { self.batch.origin } else { self.sender }
    }
}

impl GossipMessage {
    pub fn get_channel(&self) -> Channel {
        Channel::Bulk
    }

    pub fn get_batches(&self) -> &[Arc<Batch>] {
        match self {
            Self::Publish(batch)
            | Self::Direct(batch)
            | Self::Backup { batch, .. }
            | Self::Detour { batch, .. } => std::slice::from_ref(batch),
            Self::Forward(batches) | Self::Reply(batches) => batches,
            Self::Pull(_) => &[],
        }
    }

    pub fn get_batches_mut(&mut self) -> &mut [Arc<Batch>] {
        match self {
            Self::Publish(batch)
            | Self::Direct(batch)
            | Self::Backup { batch, .. }
            | Self::Detour { batch, .. } => std::slice::from_mut(batch),
            Self::Forward(batches) | Self::Reply(batches) => batches,
            Self::Pull(_) => &mut [],
        }
    }
}
