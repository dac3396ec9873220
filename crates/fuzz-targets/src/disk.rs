//! Binary files. Their checksums are recomputed, so that an edit reaches the decoder behind them.

use std::path::Path;

use jonquil_engine::SyncRequest;
use jonquil_types::{BlockId, Hash, Height, ValidatorIndex};
use jonquil_workers::{read_genesis_state, write_genesis_state};
use jonquil_workload::{History, HistoryEvent, HistoryWriter, ReceiptDigest};

use crate::cluster::Cluster;
use crate::fixture::{GENESIS, GENESIS_STATE, RECORDING, TRANSACTIONS, build_config};

const HEADER_BYTES: usize = 12;
/// Set in the first input byte to leave the checksums as they are.
const KEEP_CHECKSUMS: u8 = 0x80;

/// Follows the container format of `docs/storage.md`.
fn repair_checksums(file: &mut [u8]) {
    let mut offset = 0;
    while let Some((header, rest)) =
        file.get_mut(offset..).and_then(|it| it.split_first_chunk_mut::<HEADER_BYTES>())
    {
        let length =
            if offset == 0 { 0 } else { u32::from_le_bytes(*header.first_chunk().unwrap()) as usize };
        if let Some(payload) = rest.get(..length).filter(|_| offset > 0) {
            header[4..8].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
        }
        let checksum = crc32fast::hash(&[&(offset as u64).to_le_bytes(), &header[..8]].concat());
        header[8..].copy_from_slice(&checksum.to_le_bytes());
        offset += HEADER_BYTES + length;
    }
}

/// Replaces one file of a real data directory: the vote log, a block log segment or index, a checkpoint,
/// the evidence or the chain marker. A node that starts on it must hold a state of the real chain.
pub fn run_data_directory(input: &[u8]) -> bool {
    let Some((selector, content)) = input.split_first() else { return false };
    let (disk, mut content) = (RECORDING.disk.take_snapshot(), content.to_vec());
    if selector & KEEP_CHECKSUMS == 0 {
        repair_checksums(&mut content);
    }
    let files = disk.list_file_sizes();
    let (path, _) = &files[usize::from(selector & !KEEP_CHECKSUMS) % files.len()];
    disk.edit_file(path, |bytes| *bytes = content).unwrap();
    let Some(mut cluster) = Cluster::start_nodes(&GENESIS, &build_config(), vec![disk]) else { return false };
    (0..10).for_each(|_| cluster.run_tick());
    let (height, last_height) = (cluster.get_height(ValidatorIndex(0)), RECORDING.get_last_height().0);
    let workers = &mut cluster.nodes[0].workers;
    let expected = if height == Height(0) { &*GENESIS_STATE } else { &RECORDING.heights[&height].state };
    assert_eq!(workers.committed_state.read_committed().state.get_root(), expected.get_root());
    workers.serving.handle_request(SyncRequest::Manifest);
    workers.evidence.insert_evidence(RECORDING.evidence).unwrap();
    for height in (0..=last_height.0 + 1).map(Height) {
        workers.serving.handle_request(SyncRequest::Block(height));
        assert!(workers.block_prover.prove_heights([height]).is_none_or(|it| it.verify_leaves().is_some()));
        workers.serving.handle_request(SyncRequest::Page { height, offset: 0 });
        workers.serving.handle_request(SyncRequest::Chunk { height, index: 0 });
        let _ = workers
            .block_reader
            .read_output(height)
            .map(|output| output.map(|it| it.receipts.iter_receipts().count()));
    }
    height == last_height
}

pub fn build_data_directory_seeds() -> Vec<Vec<u8>> {
    let disk = RECORDING.disk.take_snapshot();
    let read_file = |(selector, (path, _)): (u8, (String, usize))| {
        let mut seed = vec![selector];
        disk.edit_file(&path, |bytes| seed.extend_from_slice(bytes)).unwrap();
        seed
    };
    (0..).zip(disk.list_file_sizes()).map(read_file).collect()
}

fn read_as_file<T>(content: &[u8], read_file: impl FnOnce(&Path) -> T) -> T {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();
    read_file(file.path())
}

fn capture_file(write_file: impl FnOnce(&Path)) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("seed");
    write_file(&path);
    std::fs::read(path).unwrap()
}

pub fn run_genesis_state(input: &[u8]) -> bool {
    let mut content = input.to_vec();
    repair_checksums(&mut content);
    let state = read_as_file(&content, |path| read_genesis_state(path, GENESIS.state_root));
    state.inspect(|state| assert!(state.iter_from(&[]).eq(GENESIS_STATE.iter_from(&[])))).is_ok()
}

pub fn build_genesis_state_seeds() -> Vec<Vec<u8>> {
    vec![capture_file(|path| write_genesis_state(path, &GENESIS_STATE).unwrap())]
}

pub fn run_history(input: &[u8]) -> bool {
    read_as_file(input, |path| History::read_file(path, GENESIS.compute_chain_id())).is_ok()
}

pub fn build_history_seeds() -> Vec<Vec<u8>> {
    let (id, height) = (TRANSACTIONS[0].get_id(), Height(1));
    let events = [
        HistoryEvent::Block { height, block_id: BlockId::default(), result_hash: Hash::default() },
        HistoryEvent::Confirmed { id, account: 1, height, receipt: ReceiptDigest::new(&[]), shown_at_us: 5 },
        HistoryEvent::Expired { id },
        HistoryEvent::Refused { id },
        HistoryEvent::Read { account: 1, height, started_at_us: 6, shown_at_us: 7 },
    ];
    vec![capture_file(|path| {
        let mut writer = HistoryWriter::create_file(path, GENESIS.compute_chain_id()).unwrap();
        events.into_iter().for_each(|event| writer.write_event(event).unwrap());
        writer.finish_file().unwrap();
    })]
}
