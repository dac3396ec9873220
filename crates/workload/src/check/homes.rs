//! Reads the records of stopped nodes from their home directories, and replays their chain.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use jonquil_exchange::{
    AssetId, ChainParametersQuery, Exchange, Operation, Query, Receipt, compute_asset_totals, decode_payload,
};
use jonquil_node::{DATA_DIRECTORY_NAME, KeylessHome, find_vote_log_key, load_keyless_home};
use jonquil_state::{State, execute_block};
use jonquil_storage::{
    BlockLog, BlockReader, ChangeProofStore, DEFAULT_SEGMENT_BYTES, EvidenceStore, FileSystemDisk, VoteLog,
};
use jonquil_types::{Block, BlockId, CertifiedBlock, Genesis, Height, Receipts};
use jonquil_workers::read_genesis_state;
use rayon::prelude::*;

use super::overlay_disk::OverlayDisk;
use super::{AssetTotal, BlockBody, NodeChain, Records, Replay};

/// Computing the totals reads every balance, so it is done once in this many heights, and at the last.
const ASSET_TOTALS_INTERVAL: u64 = 100;

struct StoredNode {
    home: KeylessHome,
    blocks: BlockReader,
}

/// Adds the chains, bodies and replay of `directories` to `records`, and what failed to `unchecked`.
pub(super) fn read_homes(
    directories: &[PathBuf],
    records: &mut Records,
    unchecked: &mut Vec<String>,
) -> Result<()> {
    let read_directory = |directory: &PathBuf| {
        read_home(directory, records).with_context(|| format!("cannot read home {}", directory.display()))
    };
    let mut nodes = Vec::new();
    for (node, chain) in directories.par_iter().map(read_directory).collect::<Result<Vec<_>>>()? {
        let missing_count = node.blocks.get_last_height().unwrap_or_default().0 - chain.headers.len() as u64;
        if missing_count > 0 {
            unchecked.push(format!(
                "{missing_count} heights of {}: pruned, damaged or before a snapshot",
                chain.name
            ));
        }
        if records.is_honest(chain.validator) {
            nodes.push(node);
            records.chains.push(chain);
        }
    }
    let Some(first_node) = nodes.first() else { return Ok(()) };
    let genesis_state =
        read_genesis_state(&first_node.home.get_genesis_state_path(), first_node.home.genesis.state_root)?;
    let last_height = nodes.iter().filter_map(|node| node.blocks.get_last_height()).max().unwrap_or_default();
    let heights = (1..=last_height.0).into_par_iter().map(Height);
    let (bodies, replay) = rayon::join(
        || heights.filter_map(|height| Some((height, read_body(&nodes, height)?))).collect(),
        || {
            replay_chain(genesis_state, |height| {
                nodes.iter().find_map(|node| node.blocks.read_block(height).ok()?)
            })
        },
    );
    (records.bodies, records.replay) = (bodies, Some(replay?));
    Ok(())
}

/// Adds the validator set changes that the nodes of `directories` have stored.
pub(super) fn read_changes(directories: &[PathBuf], genesis: &Genesis, records: &mut Records) -> Result<()> {
    for directory in directories {
        let store = ChangeProofStore::open_store(
            Arc::new(FileSystemDisk::new(directory.join(DATA_DIRECTORY_NAME))),
            genesis,
        )?;
        if let Err(error) = records.add_changes(&store.get_history()) {
            let describe_height = |height| format!("; the homes first differ at height {height}");
            let detail = find_first_difference(directories, records)?.map(describe_height);
            bail!("home {}: {error}{}", directory.display(), detail.unwrap_or_default());
        }
    }
    Ok(())
}

/// Returns the lowest height at which two homes have different headers.
fn find_first_difference(directories: &[PathBuf], records: &Records) -> Result<Option<Height>> {
    let mut block_ids: BTreeMap<Height, BTreeSet<BlockId>> = BTreeMap::new();
    for directory in directories {
        for certified in read_home(directory, records)?.1.headers {
            block_ids.entry(certified.header.height).or_default().insert(certified.header.compute_id());
        }
    }
    Ok(block_ids.into_iter().find(|(_, ids)| ids.len() > 1).map(|(height, _)| height))
}

/// Needs no secret key, and changes no file. Fails for a running node, which holds the lock of its data directory.
fn read_home(directory: &Path, records: &Records) -> Result<(StoredNode, NodeChain)> {
    let home = load_keyless_home(directory)?;
    let chain_id = home.genesis.compute_chain_id();
    ensure!(chain_id == records.get_latest_committee().chain_id, "it belongs to another chain, {chain_id}");
    let disk = Arc::new(OverlayDisk::open_directory(&home.get_data_directory())?);
    let change_proofs = ChangeProofStore::open_store(disk.clone(), &home.genesis)?;
    let signing_state = VoteLog::open_log(disk.clone())?.1.into_signing_state().unwrap_or_default();
    let validator = find_vote_log_key(directory, &signing_state, &change_proofs.get_history())
        .filter(|_| home.config.follower.is_none())
        .and_then(|public_key| records.get_latest_committee().validators.find_index(public_key));
    let blocks = BlockLog::open_log(disk.clone(), DEFAULT_SEGMENT_BYTES)?.get_reader().clone();
    let heights = (1..=blocks.get_last_height().unwrap_or_default().0).map(Height);
    let chain = NodeChain {
        name: directory.display().to_string(),
        validator,
        headers: heights.filter_map(|height| blocks.read_certified_header(height).ok()?).collect(),
        evidence: Some(EvidenceStore::open_store(disk, change_proofs)?.list_evidence()),
    };
    Ok((StoredNode { home, blocks }, chain))
}

/// Prefers a copy that has its receipts.
fn read_body(nodes: &[StoredNode], height: Height) -> Option<BlockBody> {
    let read_block = |node: &StoredNode| Some(node.blocks.read_block(height).ok()??.block);
    let read_with_receipts = |node: &StoredNode| {
        let output = node.blocks.read_output(height).ok()??;
        Some(BlockBody::new(&*read_block(node)?, Some(&output.receipts)))
    };
    let body = nodes.iter().find_map(read_with_receipts);
    body.or_else(|| Some(BlockBody::new(&*nodes.iter().find_map(read_block)?, None)))
}

fn add_issuance(issued: &mut BTreeMap<AssetId, u128>, block: &Block, receipts: &Receipts) {
    for (transaction, receipt) in block.get_transactions().iter().zip(receipts.iter_receipts()) {
        let (asset, change) = match decode_payload(transaction.get_payload()).map(|payload| payload.operation)
        {
            Ok(Operation::Mint { asset, amount, .. }) => (asset, i128::from(amount)),
            Ok(Operation::Burn { asset, amount }) => (asset, -i128::from(amount)),
            _ => continue,
        };
        if Receipt::from_bytes(receipt) == Ok(Receipt::EMPTY_SUCCESS) {
            let total = issued.entry(asset).or_default();
            *total = total.wrapping_add_signed(change);
        }
    }
}

fn read_asset_totals(state: &State, issued: &BTreeMap<AssetId, u128>) -> Result<Vec<AssetTotal>> {
    let assets = ChainParametersQuery::default().read_state(state)?.assets;
    let totals = assets.iter().zip(compute_asset_totals(state)?).map(|(asset, balance_sum)| AssetTotal {
        balance_sum,
        issued: issued.get(&asset.asset).copied().unwrap_or(0),
        certified_supply: asset.supply,
    });
    Ok(totals.collect())
}

/// Executes the committed blocks one after the other on the genesis `state`. It stops at the first block
/// that is missing or does not extend the state, or after the first result that is not the certified one.
pub fn replay_chain(
    mut state: State,
    mut read_block: impl FnMut(Height) -> Option<CertifiedBlock>,
) -> Result<Replay> {
    let mut replay = Replay::default();
    let mut issued = BTreeMap::from_iter((0..).zip(compute_asset_totals(&state)?));
    loop {
        let height = state.get_height();
        if height.0.is_multiple_of(ASSET_TOTALS_INTERVAL) {
            replay.asset_totals.insert(height, read_asset_totals(&state, &issued)?);
        }
        let Some(CertifiedBlock { block, certificate }) = read_block(height + 1) else { break };
        let Ok((overlay, output)) = execute_block::<Exchange>(&state, &block) else { break };
        replay.results.insert(height + 1, output.result);
        if state.apply_overlay(overlay, &certificate).is_err() {
            break;
        }
        add_issuance(&mut issued, &block, &output.receipts);
    }
    replay.asset_totals.insert(state.get_height(), read_asset_totals(&state, &issued)?);
    Ok(replay)
}
