//! Protocol limits. All validators must agree on them, because they decide validity.

use std::time::Duration;

pub const MAX_VALIDATOR_COUNT: usize = 1024;
/// Size limit of one signed transaction: a 4 KiB memo plus its operations.
pub const MAX_TRANSACTION_BYTES: usize = 8 * 1024;
/// Longest validity window of a transaction, and so the depth of the replay protection.
pub const MAX_VALIDITY_WINDOW: Duration = Duration::from_secs(120);
pub const MAX_BLOCK_TRANSACTIONS: usize = 65_536;
/// Limit on the summed sizes of a block's transactions.
pub const MAX_BLOCK_BYTES: usize = 16 << 20;
/// Limit on the summed execution costs of a block's transactions, from rules version 2 on. A transfer costs 1.
pub const MAX_BLOCK_COST: u32 = 65_536;
/// Transactions per fragment. Only the last fragment of a block has fewer.
pub const FRAGMENT_TRANSACTIONS: usize = 64;
/// Size limit of one peer message: a full block with its length prefixes and certificates.
pub const MAX_MESSAGE_BYTES: usize = MAX_BLOCK_BYTES + (1 << 20);
/// The most heights that are ever in flight at once.
pub const MAX_HEIGHT_WINDOW: u64 = 12;
/// Largest gossip and shard relay group.
pub const MAX_GROUP_SIZE: usize = 25;
/// Added and removed keys of one validator set change.
pub const MAX_CHANGED_VALIDATORS: usize = 16;
/// Validator set changes of one chain. All keys that a chain ever has then fit a `ValidatorIndex`.
pub const MAX_EPOCH: u32 = 4000;
/// Parameter changes end here, so that they cannot use up the validator set changes.
pub const MAX_PARAMETER_EPOCH: u32 = 3000;
/// Limit on the application's settings in one parameter change.
pub const MAX_PARAMETER_BYTES: usize = 4096;
/// Change proofs in one peer message or RPC answer.
pub const MAX_PROOFS_PER_PAGE: usize = 16;
