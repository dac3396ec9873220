//! Transactions, blocks and proposals of one test height.

use std::sync::{Arc, LazyLock};

use jonquil_types::testing::{derive_validator_key, sign_transaction};
use jonquil_types::{
    AnnouncementCommitment, Block, BlockId, BlockMetadata, BlockPosition, ChainId, Height, Proposal, Round,
    SignedProposal, TRANSACTION_ENVELOPE_BYTES, Timestamp, Transaction, VerifiedTransaction, hash_value,
    verify_transactions,
};

use super::to_index;

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
pub const HEIGHT: Height = Height(1);
pub const BLOCK_TIME: Timestamp = Timestamp(1_000_000);
/// The announcement of this many transactions is too large for relays, so each member of a group gets a part.
pub const SHARDED_TRANSACTION_COUNT: usize = 13_000;

/// Signs 250-byte transactions of distinct accounts. Each `variant` has the same nonces.
pub fn sign_transactions(accounts: std::ops::Range<u64>, variant: u8) -> Vec<VerifiedTransaction> {
    let payload = [variant; 250 - TRANSACTION_ENVELOPE_BYTES];
    let signed = accounts.map(|account| sign_transaction(CHAIN_ID, account, 0, BLOCK_TIME, &payload));
    verify_transactions(CHAIN_ID, signed.collect()).into_iter().flatten().collect()
}

/// Returns the first `count` of `SHARDED_TRANSACTION_COUNT` shared transactions.
pub fn get_transactions(count: usize) -> &'static [VerifiedTransaction] {
    static TRANSACTIONS: LazyLock<Vec<VerifiedTransaction>> =
        LazyLock::new(|| sign_transactions(0..SHARDED_TRANSACTION_COUNT as u64, 0));
    &TRANSACTIONS[..count]
}

pub fn forge_transaction(transaction: &Transaction) -> Transaction {
    let mut bytes = transaction.as_bytes().to_vec();
    bytes[100] ^= 1;
    Transaction::from_bytes(&bytes).expect("only the payload differs")
}

pub fn build_unverified_block(transactions: Vec<Transaction>) -> Arc<Block> {
    let position = BlockPosition { height: HEIGHT, time: BLOCK_TIME, ..BlockPosition::default() };
    Arc::new(Block::new(position, BlockMetadata::default(), transactions))
}

pub fn build_block(transactions: &[VerifiedTransaction]) -> Arc<Block> {
    build_unverified_block(transactions.iter().cloned().map(VerifiedTransaction::into_inner).collect())
}

pub fn sign_proposal(
    signer: usize,
    round: Round,
    block_id: BlockId,
    announcement: AnnouncementCommitment,
) -> SignedProposal {
    let proposal = Proposal {
        height: HEIGHT,
        round,
        parent_id: BlockId::default(),
        block_id,
        valid_round: None,
        announcement,
    };
    proposal.sign_as(to_index(signer), &derive_validator_key(0, to_index(signer)), CHAIN_ID)
}

/// A seeded function of `input`, uniform in `0..100`.
pub fn draw_percentile(input: (u64, usize, usize)) -> u64 {
    let digest = hash_value("percentile", &input);
    u64::from(u16::from_le_bytes([digest.0[0], digest.0[1]])) % 100
}

/// Whether `node` has the transaction at `position` when 30% of the validators lack 5-10% each.
pub fn is_pending_under_lag(node: usize, position: usize) -> bool {
    node % 10 < 7 || draw_percentile((0, node, position)) >= 5 + node as u64 % 6
}
