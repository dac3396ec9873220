//! Seed-derived keys and the reference network, for tests and test networks. Anyone can derive these keys.

use std::sync::Arc;
use std::time::Duration;

use crate::{
    AddedValidator, Ballot, Block, BlockMetadata, BlockPosition, Certificate, CertifiedBlock, ChainId,
    Committee, Decision, ExecutionResult, Genesis, Hash, Height, Lock, PublicKey, Round, SessionPosition,
    Signature, SignedChange, SigningKey, Timestamp, Transaction, Validator, ValidatorChange, ValidatorIndex,
    ValidatorSet, ValidityWindow, Vote,
};

pub const REGION_NAMES: [&str; 4] = ["us-east", "us-west", "europe", "asia"];

const CHAIN_NAME_PREFIX: &str = "insecure-testnet-";

/// Round trips between `REGION_NAMES`, rounded from public AWS measurements.
const ROUND_TRIPS_MS: [[u64; 4]; 4] =
    [[3, 64, 92, 148], [64, 3, 142, 98], [92, 142, 3, 226], [148, 98, 226, 3]];

/// Returns the one-way delay between two regions of the reference network, if it has both.
pub fn get_reference_delay(from_region: &str, to_region: &str) -> Option<Duration> {
    let find_region = |region| REGION_NAMES.iter().position(|name| *name == region);
    Some(Duration::from_millis(ROUND_TRIPS_MS[find_region(from_region)?][find_region(to_region)?]) / 2)
}

pub fn derive_validator_key(seed: u64, index: ValidatorIndex) -> SigningKey {
    SigningKey::derive_for_test("validator", seed, index.0.into())
}

pub(crate) fn derive_secret(role: &str, seed: u64, index: u64) -> [u8; 32] {
    crate::hash_value("test key", &(role, seed, index)).0
}

pub fn derive_account_secret(seed: u64, account_index: u64) -> [u8; 32] {
    derive_secret("account", seed, account_index)
}

pub fn derive_account_key(seed: u64, account_index: u64) -> SigningKey {
    SigningKey::from_bytes(derive_account_secret(seed, account_index))
}

/// Builds a genesis whose validators fill the four regions in consecutive runs.
pub fn build_genesis(
    seed: u64,
    validator_count: usize,
    block_interval: Duration,
    state_root: Hash,
) -> Genesis {
    let build_validator = |index: usize| Validator {
        name: format!("validator-{index}"),
        public_key: derive_validator_key(seed, ValidatorIndex(index as u16)).get_public_key(),
        region: REGION_NAMES[index * REGION_NAMES.len() / validator_count].to_owned(),
        governance_key: None,
    };
    let validators: Vec<_> = (0..validator_count).map(build_validator).collect();
    let validators = ValidatorSet::try_from(validators).expect("validator_count is within the limits");
    Genesis { chain_name: format!("{CHAIN_NAME_PREFIX}{seed}"), block_interval, state_root, validators }
}

/// Returns the key seed of a test network, whose name is `insecure-testnet-SEED[-SUFFIX]`.
pub fn parse_network_seed(chain_name: &str) -> Option<u64> {
    chain_name.strip_prefix(CHAIN_NAME_PREFIX)?.split('-').next()?.parse().ok()
}

/// Signs `vote` with the derived keys of `signers`.
pub fn sign_certificate(
    seed: u64,
    chain_id: ChainId,
    vote: Vote,
    signers: impl IntoIterator<Item = ValidatorIndex>,
) -> Certificate {
    let sign_vote =
        |signer| (signer, vote.sign_as(signer, &derive_validator_key(seed, signer), chain_id).signature);
    Certificate { vote, signatures: signers.into_iter().map(sign_vote).collect() }
}

/// Signs a transaction of account `account_index` (seed 0) that is valid for 60 s from `valid_from`.
pub fn sign_transaction(
    chain_id: ChainId,
    account_index: u64,
    nonce: u64,
    valid_from: Timestamp,
    payload: &[u8],
) -> Transaction {
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(60) };
    Transaction::sign_payload(&derive_account_key(0, account_index), chain_id, nonce, window, payload)
        .expect("payload is within the size limit")
}

/// [`sign_transaction`] for version 2.
pub fn sign_session_transaction(
    chain_id: ChainId,
    account_index: u64,
    position: SessionPosition,
    valid_from: Timestamp,
    payload: &[u8],
) -> Transaction {
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(60) };
    Transaction::sign_in_session(&derive_account_key(0, account_index), chain_id, position, window, payload)
        .expect("payload is within the size limit, and after precedes valid_from")
}

/// Returns the secret of `public_key` if `derive_validator_key` made it from `seed` and an index below 2,048.
fn find_validator_key(seed: u64, public_key: PublicKey) -> SigningKey {
    let mut keys = (0..2048).map(|index| derive_validator_key(seed, ValidatorIndex(index)));
    keys.find(|key| key.get_public_key() == public_key).expect("the key is derived from seed")
}

/// Describes the validator with derived key number `key_index`.
pub fn build_added_validator(seed: u64, key_index: u16, peer_address: String) -> AddedValidator {
    AddedValidator {
        name: format!("validator-{key_index}"),
        public_key: derive_validator_key(seed, ValidatorIndex(key_index)).get_public_key(),
        region: REGION_NAMES[usize::from(key_index) % REGION_NAMES.len()].to_owned(),
        peer_address,
    }
}

fn sign_as_quorum(
    seed: u64,
    committee: &Committee,
    select_key: fn(&Validator) -> PublicKey,
    sign: impl Fn(ValidatorIndex, &SigningKey) -> Signature,
) -> Vec<(ValidatorIndex, Signature)> {
    let validators = &committee.validators;
    let signers = validators.iter_indexes().zip(validators.as_slice()).take(validators.get_quorum());
    signers
        .map(|(index, validator)| (index, sign(index, &find_validator_key(seed, select_key(validator)))))
        .collect()
}

/// Signs `change` with the derived keys of the first quorum of `committee`.
pub fn approve_change(seed: u64, committee: &Committee, change: ValidatorChange) -> SignedChange {
    SignedChange {
        approvals: sign_as_quorum(seed, committee, Validator::get_approval_key, |_, key| {
            change.sign_approval(key)
        }),
        change,
    }
}

/// Signs `vote` with the derived keys of the first quorum of `committee`.
pub fn certify_vote(seed: u64, committee: &Committee, vote: Vote) -> Certificate {
    let sign_vote = |signer, key: &SigningKey| vote.sign_as(signer, key, committee.epoch_id).signature;
    Certificate {
        vote,
        signatures: sign_as_quorum(seed, committee, |validator| validator.public_key, sign_vote),
    }
}

/// Builds an empty block at `height` with the default result, and certifies it as `committee`.
pub fn certify_empty_block(
    seed: u64,
    committee: &Committee,
    height: Height,
    change: Option<ValidatorChange>,
) -> CertifiedBlock {
    let validator_change = change.map(|change| Arc::new(approve_change(seed, committee, change)));
    let metadata = BlockMetadata { validator_change, ..BlockMetadata::default() };
    let block = Arc::new(Block::new(BlockPosition { height, ..Default::default() }, metadata, Vec::new()));
    let decision =
        Decision { block_id: block.get_id(), result_hash: ExecutionResult::default().compute_hash() };
    let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
    CertifiedBlock { block, certificate: certify_vote(seed, committee, vote) }
}

/// Returns the lock on the block of the prevote `certificate`, with the default result and a committed parent.
pub fn build_lock(certificate: Certificate) -> Lock {
    let block_id = certificate.vote.ballot.get_block_id().unwrap_or_default();
    Lock {
        certificate,
        decision: Decision { block_id, result_hash: Hash::default() },
        undecided_parent_id: None,
    }
}
