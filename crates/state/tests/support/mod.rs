//! An application whose transactions are map operations, shared by the tests and the benchmark.

// Each test binary uses a subset.
#![allow(dead_code)]

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{
    Application, CommittedOutput, Overlay, OverlayBuilder, Snapshot, SnapshotChunk, SnapshotRestorer, State,
    execute_block,
};
use jonquil_types::testing::sign_transaction;
use jonquil_types::{
    Ballot, Block, BlockId, BlockMetadata, BlockPosition, Certificate, ChainId, Hash, Priority, Receipts,
    Round, RulesVersion, Timestamp, Vote, encode_value,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const PREFETCH_TRANSACTIONS: usize = 128;

pub type Model = BTreeMap<Vec<u8>, Vec<u8>>;
pub type Entries = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Get(Vec<u8>),
    Put(Vec<u8>, Vec<u8>),
    /// The key must be absent.
    Insert(Vec<u8>, Vec<u8>),
    Delete(Vec<u8>),
    Scan {
        start: Vec<u8>,
        count: usize,
    },
    ListPrefix(Vec<u8>),
    /// Executes the operations after a savepoint, and rolls back to it.
    RollBack(Vec<Operation>),
    /// Deletes `count` entries, and seeks from `start` again for each.
    Sweep {
        start: Vec<u8>,
        count: usize,
    },
}

/// A payload is a list of operations; its receipt lists the entries that they read.
pub struct MapApplication;

impl Application for MapApplication {
    fn classify_payload(_: &[u8]) -> Priority {
        Priority::Normal
    }

    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        let mut receipts = Receipts::default();
        for batch in block.get_transactions().chunks(PREFETCH_TRANSACTIONS) {
            let payloads: Vec<Vec<Operation>> = batch
                .iter()
                .map(|transaction| borsh::from_slice(transaction.get_payload()).unwrap())
                .collect();
            overlay.prefetch_keys(payloads.iter().flatten().filter_map(|operation| match operation {
                Operation::Get(key) | Operation::Delete(key) => Some(key),
                _ => None,
            }));
            for operations in payloads {
                // A commit may interrupt the block at each prefetch.
                overlay.prefetch_keys(None::<&[u8]>);
                let mut reads = Entries::new();
                operations
                    .into_iter()
                    .for_each(|operation| execute_operation(overlay, operation, &mut reads));
                receipts.push_receipt(&reads);
            }
        }
        receipts
    }
}

fn execute_operation(overlay: &mut OverlayBuilder, operation: Operation, reads: &mut Entries) {
    match operation {
        Operation::Get(key) => reads.extend(overlay.get_value(&key).map(|value| (key, value.to_vec()))),
        Operation::Put(key, value) => overlay.put_value(&key, &value),
        Operation::Insert(key, value) => overlay.insert_value(&key, &value),
        Operation::Delete(key) => overlay.delete_value(&key),
        Operation::Scan { start, count } => {
            reads.extend(copy_entries(overlay.iter_prefix(&[], &start).take(count)))
        }
        Operation::ListPrefix(prefix) => reads.extend(copy_entries(overlay.iter_prefix(&prefix, &prefix))),
        Operation::RollBack(operations) => {
            overlay.begin_savepoint();
            operations.into_iter().for_each(|operation| execute_operation(overlay, operation, reads));
            overlay.roll_back_to_savepoint();
        }
        Operation::Sweep { start, count } => {
            for _ in 0..count {
                let Some(entry) = copy_entries(overlay.iter_prefix(&[], &start).take(1)).pop() else { break };
                overlay.delete_value(&entry.0);
                reads.push(entry);
            }
        }
    }
}

/// Executes `operations` on `model` and returns the entries that they read.
pub fn execute_on_model(model: &mut Model, operations: &[Operation]) -> Entries {
    let mut reads = Entries::new();
    for operation in operations.iter().cloned() {
        match operation {
            Operation::Get(key) => reads.extend(model.get(&key).map(|value| (key, value.clone()))),
            Operation::Put(key, value) | Operation::Insert(key, value) => drop(model.insert(key, value)),
            Operation::Delete(key) => drop(model.remove(&key)),
            Operation::Scan { start, count } => reads.extend(copy_entries(model.range(start..).take(count))),
            Operation::ListPrefix(prefix) => {
                reads.extend(copy_entries(model.iter().filter(|(key, _)| key.starts_with(&prefix))))
            }
            Operation::RollBack(operations) => {
                reads.extend(execute_on_model(&mut model.clone(), &operations))
            }
            Operation::Sweep { start, count } => {
                reads.extend(model.extract_if(start.., |_, _| true).take(count))
            }
        }
    }
    reads
}

pub fn copy_entries(entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Entries {
    entries.into_iter().map(|(key, value)| (key.as_ref().to_vec(), value.as_ref().to_vec())).collect()
}

/// Returns the entries that the transactions of a committed block read.
pub fn decode_reads(committed: &CommittedOutput) -> Entries {
    let receipts = committed.output.receipts.iter_receipts();
    receipts.flat_map(|receipt| borsh::from_slice::<Entries>(receipt).unwrap()).collect()
}

/// Returns a certificate without signatures, which `State::apply_overlay` leaves to its caller.
pub fn build_certificate(overlay: &Overlay) -> Certificate {
    let ballot = Ballot::Precommit(Some(overlay.get_decision()));
    Certificate {
        vote: Vote { height: overlay.get_height(), round: Round(0), ballot },
        signatures: Vec::new(),
    }
}

#[derive(Clone)]
pub struct Chain {
    pub state: State,
    pub block_id: BlockId,
    /// It starts at version 4, under which the map has only the entries of the application.
    pub rules_version: RulesVersion,
}

impl Chain {
    pub fn new(entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Self {
        Self {
            state: State::from_entries(entries).unwrap(),
            block_id: BlockId::default(),
            rules_version: RulesVersion::V4,
        }
    }

    pub fn build_block<'a>(&self, payloads: impl IntoIterator<Item = &'a [Operation]>) -> Block {
        let sign_payload = |payload| {
            sign_transaction(ChainId::default(), 0, 0, Timestamp::default(), &encode_value(payload))
        };
        let position = BlockPosition {
            height: self.state.get_height() + 1,
            parent_id: self.block_id,
            ..Default::default()
        };
        let metadata = BlockMetadata { rules_version: self.rules_version, ..Default::default() };
        Block::new(position, metadata, payloads.into_iter().map(sign_payload).collect())
    }

    pub fn execute_operations(&self, operations: &[Operation]) -> Overlay {
        execute_block::<MapApplication>(&self.state, &self.build_block(operations.chunks(20))).unwrap().0
    }

    pub fn commit_overlay(&mut self, overlay: Overlay) -> CommittedOutput {
        let certificate = build_certificate(&overlay);
        self.block_id = overlay.get_block_id();
        self.state.apply_overlay(overlay, &certificate).unwrap()
    }

    pub fn commit_operations(&mut self, operations: &[Operation]) -> CommittedOutput {
        self.commit_overlay(self.execute_operations(operations))
    }
}

pub fn read_chunks(snapshot: &Snapshot, state: &State) -> Vec<SnapshotChunk> {
    (0..snapshot.get_chunk_count()).map(|index| snapshot.read_chunk(state, index).unwrap()).collect()
}

/// Restores from `chunks` in reverse order.
pub fn restore_state(snapshot: &Snapshot, chunks: &[SnapshotChunk]) -> State {
    let mut restorer = SnapshotRestorer::new(snapshot.get_height(), snapshot.get_root(), Hash::default());
    chunks.iter().rev().for_each(|chunk| restorer.insert_chunk(chunk).unwrap());
    restorer.finish_restore().unwrap()
}

pub fn build_config(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() }
}

/// Keys from a small alphabet, so that repeats, prefixes and adjacent keys are frequent.
pub fn generate_key(min_length: usize) -> impl Strategy<Value = Vec<u8>> {
    let generate_bytes = |lengths| prop::collection::vec(prop::sample::select(&[0, 1, 2, 0xff][..]), lengths);
    prop_oneof![
        generate_bytes(min_length..=4),
        generate_bytes(0..=3).prop_map(|bytes| [vec![1; 3], bytes].concat())
    ]
}

pub fn generate_value() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![8 => 0..20usize, 1 => Just(jonquil_state::MAX_VALUE_BYTES)];
    (any::<u8>(), length).prop_map(|(byte, length)| vec![byte; length])
}

pub fn generate_model() -> impl Strategy<Value = Model> {
    prop::collection::btree_map(generate_key(1), generate_value(), 0..120)
}

pub fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
    let operation = prop_oneof![
        3 => generate_key(0).prop_map(Operation::Get),
        10 => (generate_key(1), generate_value()).prop_map(|(key, value)| Operation::Put(key, value)),
        5 => generate_key(0).prop_map(Operation::Delete),
        3 => (generate_key(0), 0..20usize).prop_map(|(start, count)| Operation::Scan { start, count }),
        5 => generate_key(0).prop_map(Operation::ListPrefix),
        1 => (generate_key(0), 0..12usize).prop_map(|(start, count)| Operation::Sweep { start, count }),
    ];
    let roll_back = prop::collection::vec(operation.clone(), 0..8).prop_map(Operation::RollBack);
    prop::collection::vec(prop_oneof![20 => operation, 1 => roll_back], 0..60)
}
