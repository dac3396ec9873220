use std::sync::Arc;

use jonquil_engine::{BackfillJob, Event, PAGE_PART_BYTES, PageVerdict, SyncRequest, SyncResponse};
use jonquil_storage::SimulatedDisk;
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::*;

use crate::harness::*;

const LAST_HEIGHT: u64 = 45;

fn request_page(peer: &mut Node, height: u64) -> Vec<Vec<u8>> {
    let mut parts: Vec<Vec<u8>> = Vec::new();
    loop {
        let offset = (parts.len() * PAGE_PART_BYTES) as u32;
        let response =
            peer.workers.serving.handle_request(SyncRequest::Page { height: Height(height), offset });
        assert!(encode_value(&response).len() < MAX_MESSAGE_BYTES);
        let SyncResponse::Page(part) = response else { panic!("expected a page") };
        let is_last = offset as usize + part.bytes.len() == part.page_bytes as usize;
        parts.push(part.bytes);
        if is_last {
            return parts;
        }
    }
}

/// Returns the missing height and the verdict.
fn run_job(node: &mut Node, job: BackfillJob) -> TestResult<(u64, Option<PageVerdict>)> {
    match node.workers.backfill.handle_job(job)? {
        Event::BackfillJobFinished { missing_height, verdict } => Ok((missing_height.0, verdict)),
        event => panic!("{event:?}"),
    }
}

fn backfill_from(node: &mut Node, peer: &mut Node) -> TestResult {
    let (mut height, _) = run_job(node, BackfillJob::Scan)?;
    while height > 0 {
        let verdict;
        (height, verdict) = run_job(node, BackfillJob::StorePage(request_page(peer, height)))?;
        assert_eq!(verdict, Some(PageVerdict::Full));
    }
    Ok(())
}

fn read_entry(node: &Node, height: u64) -> Option<(CertifiedBlock, ExecutionOutput)> {
    let reader = &node.workers.block_reader;
    reader.read_block(Height(height)).unwrap().zip(reader.read_output(Height(height)).unwrap())
}

/// Returns a disk that had `old_height` blocks when it restored the snapshot of `peer`.
fn build_restored_disk(chain: &Chain, peer: &mut Node, old_height: u64) -> SimulatedDisk {
    let disk = chain.build_disk(old_height);
    chain.boot_node(&disk).restore_from(peer).unwrap();
    disk
}

#[test]
fn backfill_survives_a_power_loss_at_every_write() {
    let chain = Chain::new(20, 10);
    let mut peer = chain.boot_node(&chain.build_disk(20));
    let initial_disk = build_restored_disk(&chain, &mut peer, 3);
    for operation_count in 0.. {
        let disk = initial_disk.take_snapshot();
        let mut node = chain.boot_node(&disk);
        disk.fail_after_operations(Some(operation_count));
        let is_complete = backfill_from(&mut node, &mut peer).is_ok();
        disk.lose_power(operation_count);
        let mut node = chain.boot_node(&disk);
        assert_eq!(node.get_checked_height(), 20);
        if !is_complete {
            backfill_from(&mut node, &mut peer).unwrap();
        }
        assert!((1..=20).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
        if is_complete {
            return assert!(operation_count > 50);
        }
    }
}

#[test]
fn no_forged_page_is_stored() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer, 0));
    let (certified, output) = read_entry(&peer, LAST_HEIGHT).unwrap();
    let genuine = encode_value(&(&certified, &output));
    let mut pages: Vec<_> = (0..genuine.len()).map(|length| genuine[..length].to_vec()).collect();
    for offset in 0..genuine.len() {
        let mut page = genuine.clone();
        page[offset] ^= 1 << (offset % 8);
        pages.push(page);
    }
    // The roots cover neither of these additions.
    let [mut extra_receipt, mut empty_topic] = [output.clone(), output.clone()];
    extra_receipt.receipts.push_receipt(&0u8);
    empty_topic.receipts.events.push_topic(0, Vec::new());
    pages.extend([extra_receipt, empty_topic].map(|output| encode_value(&(&certified, output))));
    // Another block with a valid certificate, as retired keys could sign it.
    let (block, mut forged) = (chain.build_block(LAST_HEIGHT, b"fork"), output.clone());
    forged.result.receipts_root = forged.receipts.build_tree(&block).get_root();
    pages.push(encode_value(&(chain.certify_block(block, forged.result.compute_hash()), forged)));
    pages.push(request_page(&mut peer, LAST_HEIGHT - 1).concat());

    assert_eq!(run_job(&mut node, BackfillJob::Scan).unwrap().0, LAST_HEIGHT);
    for page in pages {
        let result = run_job(&mut node, BackfillJob::StorePage(vec![page])).unwrap();
        assert_eq!(result, (LAST_HEIGHT, Some(PageVerdict::Invalid)));
    }
    let result = run_job(&mut node, BackfillJob::StorePage(vec![genuine])).unwrap();
    assert_eq!(result, (LAST_HEIGHT - 1, Some(PageVerdict::Short)));
    let padded = [request_page(&mut peer, LAST_HEIGHT - 1).concat(), vec![0]];
    let result = run_job(&mut node, BackfillJob::StorePage(padded.into())).unwrap();
    assert_eq!(result.1, Some(PageVerdict::Invalid));
    backfill_from(&mut node, &mut peer).unwrap();
    assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
}

#[test]
fn backfill_ends_at_the_retention() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let peer_disk = chain.build_disk(LAST_HEIGHT);
    chain.config.retained_blocks = Some(20);
    let mut peer = chain.boot_node(&peer_disk);
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer, 0));
    assert!(request_page(&mut node, LAST_HEIGHT).concat().is_empty());
    backfill_from(&mut node, &mut peer).unwrap();
    assert_eq!(node.workers.block_reader.get_lowest_height(), Some(Height(LAST_HEIGHT - 19)));
    assert_eq!(run_job(&mut node, BackfillJob::Scan).unwrap().0, 0);
}

#[test]
fn commit_above_the_message_limit_is_served_in_parts() {
    let chain = Chain::new(1, 10);
    let (mut peer, mut receipts) = (chain.boot_node(&SimulatedDisk::new()), Receipts::default());
    receipts.events.push_topic(1, vec![7; MAX_MESSAGE_BYTES]);
    let output = Arc::new(ExecutionOutput { result: ExecutionResult::default(), receipts });
    let expected = encode_value(&(chain.get_block(1), &output));
    peer.write_record(BlockRecord::Commit { certified: chain.get_block(1), output: Some(output) }).unwrap();
    assert!(request_page(&mut peer, 1).concat() == expected);
}
