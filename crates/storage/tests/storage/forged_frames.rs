//! A transaction's payload can hold frames that are valid at their file offset. No scan may accept them.

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use jonquil_storage::{BlockLog, FileSystemDisk, SimulatedDisk};
use jonquil_types::testing::sign_transaction;
use jonquil_types::*;

use crate::block_log::{assert_commits, write_commits};
use crate::fixtures::*;

const LOG_PATH: &str = "blocks/0000000000.log";
const HEADER_BYTES: usize = 12;
const PAYLOAD_BYTES: usize = 4000;
const FILLER_BYTE: u8 = 0xee;

fn build_payload_block(height: u64, payload: &[u8]) -> CertifiedBlock {
    let position = BlockPosition { height: Height(height), ..BlockPosition::default() };
    let transaction = sign_transaction(ChainId::default(), 0, height, Timestamp(0), payload);
    let block = Arc::new(Block::new(position, BlockMetadata::default(), vec![transaction]));
    CertifiedBlock { block, certificate: build_certificate(height, 2) }
}

fn build_payload_commit(height: u64, payload: &[u8]) -> BlockRecord {
    let output = Some(Arc::new(build_output(height)));
    BlockRecord::Commit { certified: build_payload_block(height, payload), output }
}

/// Returns the segment that a node writes for `records`. It uses the real disk, whose tags are unpredictable.
fn write_segment(records: &[BlockRecord]) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let mut log = BlockLog::open_log(Arc::new(FileSystemDisk::new(directory.path())), u64::MAX).unwrap();
    records.iter().for_each(|record| log.append_record(record).unwrap());
    fs::read(directory.path().join(LOG_PATH)).unwrap()
}

fn open_segment(bytes: &[u8]) -> (SimulatedDisk, BlockLog) {
    let disk = SimulatedDisk::new();
    disk.to_shared().create_file(LOG_PATH).unwrap().append_bytes(bytes).unwrap();
    let log = BlockLog::open_log(disk.to_shared(), u64::MAX).unwrap();
    (disk, log)
}

/// Returns a segment with the heights 1 to `last_height`, and the offset of the body at `height`. That body holds
/// the records of another block of its height, which the user has taken from a node of their own.
fn write_forged_segment(height: u64, last_height: u64) -> (Vec<u8>, usize) {
    let write_after_ancestors = |records: Vec<BlockRecord>| {
        write_segment(&Vec::from_iter((1..height).map(build_commit).chain(records)))
    };
    let mut payload = vec![FILLER_BYTE; PAYLOAD_BYTES];
    let draft = write_after_ancestors(vec![build_payload_commit(height, &payload)]);
    let payload_offset = draft.windows(PAYLOAD_BYTES).position(|window| window == payload).unwrap();
    // The undecided body moves the forged records into the payload.
    let false_records =
        vec![BlockRecord::Body(build_block(height, 1)), build_payload_commit(height, b"false")];
    let false_bytes = &write_after_ancestors(false_records)[payload_offset..];
    payload[..false_bytes.len()].copy_from_slice(false_bytes);
    let descendants = (height + 1..=last_height).map(build_commit);
    let records = [build_payload_commit(height, &payload)].into_iter().chain(descendants).collect();
    (write_after_ancestors(records), write_after_ancestors(Vec::new()).len())
}

#[test]
fn records_inside_a_payload_are_not_accepted_after_a_damaged_header() {
    type Damage = fn(&mut [u8]);
    let damages: [Damage; 3] = [|header| header[1] ^= 4, |header| header.fill(0), |header| header.fill(0xff)];
    for (height, last_height) in [(1, 1), (1, 3), (2, 2), (2, 4)] {
        for damage_header in damages {
            let (mut bytes, body_offset) = write_forged_segment(height, last_height);
            damage_header(&mut bytes[body_offset..][..HEADER_BYTES]);
            let (_, log) = open_segment(&bytes);
            assert_eq!(log.get_reader().read_block(Height(height)).ok().flatten(), None, "height {height}");
            assert_eq!(log.list_undecided_blocks(), []);
            assert_commits(log.get_reader(), 1..=height - 1);
            assert_commits(log.get_reader(), height + 1..=last_height);
        }
    }
}

#[test]
fn segment_whose_first_record_has_lost_its_tag_is_kept_and_yields_no_forged_record() {
    let (mut bytes, _) = write_forged_segment(1, 3);
    bytes[..100].fill(0);
    let (disk, log) = open_segment(&bytes);
    assert_eq!(log.get_reader().read_block(Height(1)).ok().flatten(), None);
    assert_eq!(read_file(&disk, &format!("{LOG_PATH}.damaged")), bytes);
}

#[test]
fn any_damaged_range_after_the_first_record_costs_only_the_commits_in_it() {
    let records = Vec::from_iter((1..=6).map(build_commit));
    let ends = Vec::from_iter((0..=6).map(|count| write_segment(&records[..count]).len()));
    let intact_bytes = write_segment(&records);
    for Range { start, end } in (ends[1]..ends[6] - 512).step_by(7).map(|start| start..start + 512) {
        let mut bytes = intact_bytes.clone();
        bytes[start..end].fill(0);
        let (_, log) = open_segment(&bytes);
        for height in (1..=6).filter(|height| ends[*height] <= start || ends[height - 1] >= end) {
            assert_commits(log.get_reader(), height as u64..=height as u64);
        }
    }
}

fn append_header(bytes: &mut Vec<u8>, fields: [u32; 2]) {
    let checksum = crc32fast::hash(&encode_value(&(bytes.len() as u64, fields)));
    bytes.extend(encode_value(&(fields, checksum)));
}

/// Returns the offset of the frame.
fn append_frame(bytes: &mut Vec<u8>, payload: Vec<u8>) -> u64 {
    let offset = bytes.len() as u64;
    append_header(bytes, [payload.len() as u32, crc32fast::hash(&payload)]);
    bytes.extend(payload);
    offset
}

fn append_untagged_commit(bytes: &mut Vec<u8>, CertifiedBlock { block, certificate }: CertifiedBlock) {
    let output = build_output(block.get_height().0);
    let body_offset = append_frame(bytes, encode_value(&(0u8, &block)));
    let receipts_offset = append_frame(bytes, encode_value(&(1u8, &output.receipts)));
    let commit = (block.get_header(), certificate, Some(output.result), body_offset, Some(receipts_offset));
    append_frame(bytes, encode_value(&(2u8, commit)));
}

#[test]
fn segment_of_version_2_is_scanned_past_a_flipped_header_bit_and_yields_no_forged_record() {
    let mut bytes = Vec::new();
    append_header(&mut bytes, [u32::from_le_bytes(*b"JQBL"), 2]);
    append_untagged_commit(&mut bytes, build_certified_block(1));
    let (body_offset, mut payload, mut draft) =
        (bytes.len(), vec![FILLER_BYTE; PAYLOAD_BYTES], bytes.clone());
    append_untagged_commit(&mut draft, build_payload_block(2, &payload));
    let payload_offset = draft.windows(PAYLOAD_BYTES).position(|window| window == payload).unwrap();
    draft.truncate(payload_offset);
    append_untagged_commit(&mut draft, build_payload_block(2, b"false"));
    payload[..draft.len() - payload_offset].copy_from_slice(&draft[payload_offset..]);
    append_untagged_commit(&mut bytes, build_payload_block(2, &payload));
    append_untagged_commit(&mut bytes, build_certified_block(3));
    append_frame(&mut bytes, encode_value(&(0u8, build_block(4, 0))));

    for (mask, last_height) in [(1, 3), (0xff, 1)] {
        for offset in body_offset..body_offset + HEADER_BYTES {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[offset] ^= mask;
            let (disk, log) = open_segment(&damaged_bytes);
            assert_eq!(log.get_reader().read_block(Height(2)).ok().flatten(), None, "offset {offset}");
            assert_eq!(log.get_reader().get_last_height(), Some(Height(last_height)));
            [1, last_height].into_iter().for_each(|height| assert_commits(log.get_reader(), height..=height));
            assert_eq!(read_file(&disk, LOG_PATH), damaged_bytes);
        }
    }
    // The undecided body moves to a segment with a tag.
    let (_, mut log) = open_segment(&bytes);
    write_commits(&mut log, 4..=4);
    assert_commits(log.get_reader(), 3..=4);
    for height in [3, 4] {
        let extents = log.get_reader().locate_commit(Height(height)).unwrap().unwrap();
        let expected = encode_value(&(build_certified_block(height), build_output(height)));
        assert_eq!(log.get_reader().read_extents(&extents, 0..usize::MAX).unwrap(), expected);
    }
}
