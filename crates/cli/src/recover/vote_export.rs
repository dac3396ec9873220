//! The files that operators exchange to rebuild a vote log: a request with the nonce of the lost home, and the signed
//! exports that answer it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_api::Encoded;
use jonquil_storage::{BlockLog, DEFAULT_SEGMENT_BYTES, create_export_nonce};
use jonquil_types::{
    Block, ChainId, ChangeProof, Hash, Height, PublicKey, Signature, SignatureCheck, SignatureDomain,
    SigningState, ValidatorChange, ValidatorHistory, build_signed_bytes, encode_value, read_json_file,
};
use serde::{Deserialize, Serialize};

use super::StoppedNode;
use super::vote_log::{get_complete_state, open_lost_log, open_own_log};
use crate::output::print_output;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct ExportRequest {
    chain_id: ChainId,
    nonce: Hash,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct ExportFile {
    chain_id: ChainId,
    signed_export: Encoded<(VoteExport, Signature)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct VoteExport {
    public_key: PublicKey,
    signing_state: SigningState,
    validator_changes: Vec<Arc<ChangeProof>>,
    /// The change in the block of the lowest lock. No other locked block can have one.
    locked_change: Option<ValidatorChange>,
    /// The exporter cannot tell whether that block has a change, as after a rebuild that adopted the lock.
    lacks_locked_block: bool,
    /// The last height in the block log, or 0.
    block_height: Height,
    nonces: Vec<Hash>,
}

#[derive(Clone)]
pub struct VerifiedExport {
    pub public_key: PublicKey,
    pub state: SigningState,
    pub locked_change: Option<ValidatorChange>,
    pub lacks_locked_block: bool,
    pub block_height: Height,
}

pub fn request_votes(home: &Path) -> Result<()> {
    let node = StoppedNode::open_home(home)?;
    open_lost_log(home, &node)?;
    let nonce = create_export_nonce(&*node.disk)?;
    print_output(true, &ExportRequest { chain_id: node.genesis.compute_chain_id(), nonce }, "")
}

fn read_request_nonce(path: &Path, chain_id: ChainId) -> Result<Hash> {
    let request: ExportRequest = read_json_file(path)?;
    ensure!(request.chain_id == chain_id, "it belongs to the chain {}", request.chain_id);
    Ok(request.nonce)
}

/// Returns the block of the lowest lock, and whether it is missing although its height is uncommitted.
fn read_locked_block(log: &BlockLog, state: &SigningState) -> Result<(Option<Arc<Block>>, bool)> {
    let Some(lock) = state.locks.first() else { return Ok((None, false)) };
    let block_id = lock.decision.block_id;
    // The proof of a committed change is missing from a damaged `validators.dat`, so its block is read too.
    if let Some(committed) = log.get_reader().read_block(lock.get_height())? {
        return Ok((Some(committed.block).filter(|block| block.get_id() == block_id), false));
    }
    let block = log.read_undecided_block(block_id)?;
    let is_missing = block.is_none() && log.get_reader().get_last_height() < Some(lock.get_height());
    Ok((block, is_missing))
}

pub fn export_votes(home: &Path, request_paths: &[PathBuf]) -> Result<()> {
    let node = StoppedNode::open_home(home)?;
    let ((mut log, content, key), history) = (open_own_log(home, &node)?, node.change_proofs.get_history());
    let mut signing_state = get_complete_state(content)
        .context("this vote log was lost or rolled back; begin its rebuild with `recover request-votes`")?;
    let chain_id = node.genesis.compute_chain_id();
    let read_nonce = |path: &PathBuf| {
        read_request_nonce(path, chain_id).with_context(|| format!("request {}", path.display()))
    };
    let nonces = request_paths.iter().map(read_nonce).collect::<Result<_>>()?;
    // No signature may leave before it is durable.
    log.persist_file()?;
    signing_state.remove_ended_locks(&history);
    let block_log = BlockLog::open_log(node.disk, DEFAULT_SEGMENT_BYTES)?;
    let (locked_block, lacks_locked_block) = read_locked_block(&block_log, &signing_state)?;
    let export = VoteExport {
        public_key: key.get_public_key(),
        signing_state,
        validator_changes: history.get_proofs().to_vec(),
        locked_change: locked_block
            .as_ref()
            .and_then(|block| block.get_metadata().validator_change.as_ref())
            .map(|signed| signed.change.clone()),
        lacks_locked_block,
        block_height: block_log.get_reader().get_last_height().unwrap_or_default(),
        nonces,
    };
    let signature = key.sign_message(SignatureDomain::VoteExport, chain_id, &encode_value(&export));
    print_output(true, &ExportFile { chain_id, signed_export: Encoded::from_value(&(export, signature)) }, "")
}

/// Verifies every signature that matters, and drops those that an epoch made above its last height, on a branch
/// that lost against the change. `history` must have the changes of all exports.
fn verify_export(export: &VoteExport, history: &ValidatorHistory) -> Result<VerifiedExport> {
    let mut state = export.signing_state.clone();
    let first_lock = state.locks.first().cloned();
    state.remove_ended_locks(history);
    state.locks.iter().try_for_each(|lock| history.verify_certificate(&lock.certificate))?;
    let is_own = |check: Option<SignatureCheck>| {
        check.is_some_and(|check| check.public_key == export.public_key && check.is_valid())
    };
    state.votes.retain(|signed| {
        !history.iter_ended_committees(signed.vote.height).any(|it| is_own(signed.build_signature_check(it)))
    });
    state.proposals.retain(|signed| {
        !history
            .iter_ended_committees(signed.proposal.height)
            .any(|it| is_own(signed.build_signature_check(it)))
    });
    for signed in &state.votes {
        let check = history.get_committee(signed.vote.height).and_then(|it| signed.build_signature_check(it));
        ensure!(
            is_own(check),
            "the vote at height {} is not signed by {}",
            signed.vote.height,
            export.public_key
        );
    }
    let has_first_lock = state.locks.first() == first_lock.as_ref();
    Ok(VerifiedExport {
        public_key: export.public_key,
        state,
        locked_change: export.locked_change.clone().filter(|_| has_first_lock),
        lacks_locked_block: export.lacks_locked_block && has_first_lock,
        block_height: export.block_height,
    })
}

/// Since an export without `nonce` was made, its validator may have taken the only remaining lock of a committed block.
fn read_export(path: &Path, chain_id: ChainId, nonce: Hash) -> Result<VoteExport> {
    let file: ExportFile = read_json_file(path)?;
    ensure!(file.chain_id == chain_id, "it belongs to the chain {}", file.chain_id);
    let (export, signature) = file.signed_export.decode_value()?;
    let signed_bytes = build_signed_bytes(SignatureDomain::VoteExport, chain_id, &encode_value(&export));
    let check = SignatureCheck { public_key: export.public_key, signature, signed_bytes };
    ensure!(check.is_valid(), "it is not signed by {}", export.public_key);
    ensure!(
        export.nonces.contains(&nonce),
        "it does not answer the nonce {nonce} of this home; have it exported again for the output of \
         `recover request-votes`, or omit it if that vote log is lost"
    );
    Ok(export)
}

/// Adds the validator changes of all exports to `history`. No result depends on the order of `paths`.
pub fn read_exports(
    paths: &[PathBuf],
    nonce: Hash,
    history: &mut ValidatorHistory,
) -> Result<Vec<VerifiedExport>> {
    let (describe_file, chain_id) =
        (|path: &Path| format!("export {}", path.display()), history.get_latest().chain_id);
    let read_file = |path: &PathBuf| read_export(path, chain_id, nonce).with_context(|| describe_file(path));
    let exports = paths.iter().map(read_file).collect::<Result<Vec<_>>>()?;
    let mut exports = Vec::from_iter(exports.iter().zip(paths));
    // Two certificates of one vote can have different signers, and the first is taken.
    exports.sort_by_cached_key(|(export, _)| (export.public_key, encode_value(&export.signing_state)));
    for (export, path) in &exports {
        for proof in &export.validator_changes {
            history.add_proof(proof).with_context(|| describe_file(path))?;
        }
    }
    exports
        .iter()
        .map(|(export, path)| verify_export(export, history).with_context(|| describe_file(path)))
        .collect()
}
