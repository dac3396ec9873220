//! What the engine lends to each call, and what it gets back.

use std::sync::Arc;

use jonquil_mempool::TransactionStore;
use jonquil_types::{Block, BlockId, Height, Now, Transaction, ValidatorIndex};

use crate::PropagationMessage;

pub struct Context<'a> {
    pub now: Now,
    pub store: &'a TransactionStore,
    /// The flags are indexed by validator, and the own one is true.
    pub reachable: &'a [bool],
    pub actions: &'a mut Vec<PropagationAction>,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "most actions are `Send`, so a box would only add allocations")]
pub enum PropagationAction {
    Send {
        to: Vec<ValidatorIndex>,
        message: PropagationMessage,
    },
    /// Must be answered by `handle_verified_transactions`; it is not repeated.
    VerifyTransactions {
        block_id: BlockId,
        transactions: Vec<Transaction>,
    },
    AnnouncementDecoded {
        block_id: BlockId,
    },
    /// The block matches its ID, is within the limits, and has only valid signatures. Emitted once
    /// per block while the block is held.
    BlockReady(Arc<Block>),
    /// `signer` has announced this block with short IDs that were wrong or too narrow, and a repair was needed.
    /// It precedes `BlockReady`.
    FalseShortIds {
        block_id: BlockId,
        signer: ValidatorIndex,
    },
    /// The block with this ID provably has a forged signature or a false size. A bad copy never causes it.
    BlockInvalid {
        height: Height,
        block_id: BlockId,
    },
}

impl Context<'_> {
    pub(crate) fn is_reachable(&self, validator: ValidatorIndex) -> bool {
        self.reachable.get(validator.to_usize()).is_some_and(|is_reachable| *is_reachable)
    }

    /// Returns the encoded size of `message`.
    pub(crate) fn send_message(&mut self, to: ValidatorIndex, message: PropagationMessage) -> usize {
        let byte_count = borsh::object_length(&message).unwrap_or_default();
        self.actions.push(PropagationAction::Send { to: vec![to], message });
        byte_count
    }
}
