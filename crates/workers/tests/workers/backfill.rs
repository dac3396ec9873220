use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use jonquil_engine::{
    BackfillJob, FULL_PAGE_BLOCKS, HaltReason, MAX_UNPROVEN_PAGE_BYTES, PAGE_PART_BYTES, PageVerdict,
    SyncRequest, SyncResponse,
};
use jonquil_storage::{BundleCatalog, ReadFault, SimulatedDisk};
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::*;
use jonquil_workers::{BlockArchive, ImportReport, WorkerError, import_blocks};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::harness::*;

const LAST_HEIGHT: u64 = 45;

fn request_page(peer: &mut Node, height: u64) -> Vec<Vec<u8>> {
    let mut parts: Vec<Vec<u8>> = Vec::new();
    loop {
        let offset = (parts.len() * PAGE_PART_BYTES) as u32;
        let response =
            peer.workers.serving.handle_request(SyncRequest::Page { height: Height(height), offset });
        assert!(encode_value(&response).len() < MAX_MESSAGE_BYTES);
        let SyncResponse::Page(part) = response else { return parts };
        let needs_proof = offset == 0 && part.page_bytes as usize > MAX_UNPROVEN_PAGE_BYTES;
        assert_eq!(part.size_proof.map(|proof| proof.header.height.0), needs_proof.then_some(height));
        let is_last = offset as usize + part.bytes.len() == part.page_bytes as usize;
        parts.push(part.bytes);
        if is_last {
            return parts;
        }
    }
}

/// Returns the target height and the verdict.
fn run_job(node: &mut Node, job: BackfillJob) -> TestResult<(u64, Option<PageVerdict>)> {
    let report = node.workers.backfill.handle_job(job)?;
    Ok((report.target_height.0, report.verdict))
}

/// Returns the first target height.
fn start_pass(node: &mut Node) -> TestResult<u64> {
    run_job(node, BackfillJob::Scan)?;
    Ok(run_job(node, BackfillJob::Seek(Height(u64::MAX)))?.0)
}

fn backfill_from(node: &mut Node, peer: &mut Node) -> TestResult {
    backfill_with_trusted_height(node, peer, Height(0))
}

fn backfill_with_trusted_height(node: &mut Node, peer: &mut Node, trusted_height: Height) -> TestResult {
    let mut height = start_pass(node)?;
    while height > 0 {
        let job = match peer
            .workers
            .serving
            .handle_request(SyncRequest::Page { height: Height(height), offset: 0 })
        {
            SyncResponse::PageUnavailable { next_height, .. } => BackfillJob::Seek(next_height),
            _ => BackfillJob::StorePage(request_page(peer, height)),
        };
        let (mut next_height, mut verdict) = run_job(node, job)?;
        while let Some(PageVerdict::Unproven(unproven)) = verdict {
            assert!(unproven.height < trusted_height, "no epoch of these chains is retired");
            (next_height, verdict) = run_job(node, BackfillJob::ResumePage { is_confirmed: true })?;
        }
        let is_before_gap = !peer.workers.block_reader.is_available(Height(next_height));
        assert!(next_height < height && verdict != Some(PageVerdict::Invalid));
        assert!(verdict != Some(PageVerdict::Short) || is_before_gap);
        height = next_height;
    }
    Ok(())
}

/// Scrubs every height, and returns the number of missing ones.
fn scrub_log(node: &mut Node) -> u64 {
    // A pass over this log and its pause take 8 steps.
    let reports: Vec<_> =
        (0..8).map(|_| node.workers.backfill.handle_job(BackfillJob::Scrub).unwrap()).collect();
    reports[7].missing_count
}

/// Returns the path of a file of the segment with `sequence`.
fn find_segment_file(disk: &SimulatedDisk, sequence: u64, extension: &str) -> String {
    let mut paths = disk.list_file_sizes().into_iter().map(|entry| entry.0);
    paths
        .find(|path| path.starts_with(&format!("blocks/{sequence:010}")) && path.ends_with(extension))
        .unwrap()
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
    // The gap must outlast a full page.
    const LAST_HEIGHT: u64 = FULL_PAGE_BLOCKS.next_multiple_of(5) + 10;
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

    assert_eq!(start_pass(&mut node).unwrap(), LAST_HEIGHT);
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
    assert_eq!(start_pass(&mut node).unwrap(), 0);
}

/// An imported manifest does not show that its data is intact.
#[test]
fn archived_heights_are_backfilled_too() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let peer_disk = chain.build_disk(LAST_HEIGHT);
    (chain.config.retained_blocks, chain.config.archives) = (Some(LAST_HEIGHT), vec!["archive".into()]);
    let mut peer = chain.boot_node(&peer_disk);
    let (disk, heights) = (build_restored_disk(&chain, &mut peer, 0), Height(1)..Height(LAST_HEIGHT + 1));
    let catalog = BundleCatalog::open_catalog(disk.to_shared()).unwrap();
    catalog.insert_bundle((0, heights.clone()), Hash::default(), [heights].into_iter().collect()).unwrap();
    let mut node = chain.boot_node(&disk);
    backfill_from(&mut node, &mut peer).unwrap();
    assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
}

#[test]
fn commit_of_134_mib_is_verified_once_and_backfilled() {
    let chain = Chain::new(1, 10);
    let (block, mut receipts) = (chain.get_block(1).block, Receipts::default());
    receipts.push_receipt(&0u8);
    receipts.events.push_topic(1, (0..=250).collect::<Vec<u8>>().repeat((134 << 20) / 251));
    let (receipts_root, events_root) =
        (receipts.build_tree(&block).get_root(), receipts.events.compute_root().unwrap());
    let result = ExecutionResult { receipts_root, events_root, ..ExecutionResult::default() };
    let (certified, output) =
        (chain.certify_block(block, result.compute_hash()), Arc::new(ExecutionOutput { result, receipts }));
    let [mut peer, mut node] = [Some(output.clone()), None].map(|output| {
        let mut node = chain.boot_node(&SimulatedDisk::new());
        node.write_record(BlockRecord::Commit { certified: certified.clone(), output }).unwrap();
        node
    });
    let costs = [0, PAGE_PART_BYTES as u32].map(|offset| {
        peer.workers.serving.handle_request(SyncRequest::Page { height: Height(1), offset });
        peer.workers.serving.take_cost_bytes(0) >> 20
    });
    assert_eq!(costs, [134, 0]);
    backfill_from(&mut node, &mut peer).unwrap();
    assert!(read_entry(&node, 1).is_some_and(|entry| entry.0 == certified && entry.1 == *output));
}

#[test]
fn damaged_or_missing_file_is_found_and_repaired() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let intact_disk = chain.build_disk(LAST_HEIGHT);
    let mut peer = chain.boot_node(&intact_disk.take_snapshot());
    let truncate_file =
        |disk: &SimulatedDisk, path: &str| disk.edit_file(path, |bytes| bytes.truncate(50)).unwrap();
    let remove_file = |disk: &SimulatedDisk, path: &str| disk.to_shared().remove_file(path).unwrap();
    for apply_fault in [damage_file, truncate_file, remove_file] {
        for (extension, is_running) in [(".log", true), (".log", false), (".index", true)] {
            let disk = intact_disk.take_snapshot();
            let running_node = is_running.then(|| chain.boot_node(&disk));
            apply_fault(&disk, &find_segment_file(&disk, 2, extension));
            let mut node = running_node.unwrap_or_else(|| chain.boot_node(&disk));
            // A read rebuilds an index, so no height is missing meanwhile.
            assert_eq!(scrub_log(&mut node) > 0, extension == ".log");
            backfill_from(&mut node, &mut peer).unwrap();
            assert_eq!(scrub_log(&mut node), 0);

            disk.lose_power(0);
            let mut node = chain.boot_node(&disk);
            assert_eq!((start_pass(&mut node).unwrap(), scrub_log(&mut node)), (0, 0));
            assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
        }
    }
}

#[test]
fn damaged_index_is_rebuilt_without_a_peer() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    chain.config.segment_bytes = 8000;
    let intact_disk = chain.build_disk(LAST_HEIGHT);
    let peer = chain.boot_node(&intact_disk.take_snapshot());
    for (path, _) in intact_disk.list_file_sizes().iter().filter(|(path, _)| path.ends_with(".index")) {
        let disk = intact_disk.take_snapshot();
        damage_file(&disk, path);
        let mut node = chain.boot_node(&disk);
        assert_eq!(node.get_checked_height(), LAST_HEIGHT, "{path}");
        scrub_log(&mut node);
        assert_eq!((start_pass(&mut node).unwrap(), scrub_log(&mut node)), (0, 0), "{path}");
        assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
    }
}

#[test]
fn unreadable_segment_is_fetched_again_and_kept() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let intact_disk = chain.build_disk(LAST_HEIGHT);
    let mut peer = chain.boot_node(&intact_disk.take_snapshot());
    for (extension, affects_open) in [(".log", true), (".log", false), (".index", true), (".index", false)] {
        let disk = intact_disk.take_snapshot();
        let path_prefix = find_segment_file(&disk, 2, extension);
        let fault = ReadFault { path_prefix, affects_open, success_count: 0, failure_count: u64::MAX };
        disk.set_read_fault(Some(fault.clone()));
        let mut node = chain.boot_node(&disk);
        assert!(scrub_log(&mut node) > 0, "{fault:?}");
        backfill_from(&mut node, &mut peer).unwrap();

        let mut node = chain.boot_node(&disk);
        assert_eq!((start_pass(&mut node).unwrap(), scrub_log(&mut node)), (0, 0));
        assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
        assert_eq!(find_segment_file(&disk, 2, extension), fault.path_prefix);
    }
}

#[test]
fn one_failed_read_leads_to_the_repair_of_the_whole_segment() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let disk = chain.build_disk(LAST_HEIGHT);
    let (mut peer, mut node) = (chain.boot_node(&disk.take_snapshot()), chain.boot_node(&disk));
    disk.to_shared().remove_file(&find_segment_file(&disk, 0, ".log")).unwrap();
    assert!(node.workers.block_reader.read_block(Height(2)).is_err());
    let (height, _) = run_job(&mut node, BackfillJob::Seek(Height(u64::MAX))).unwrap();
    assert!(height > 2);
    run_job(&mut node, BackfillJob::StorePage(request_page(&mut peer, height))).unwrap();
    assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
}

#[test]
fn backfill_continues_below_heights_that_the_peer_lacks() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let peer_disk = chain.build_disk(LAST_HEIGHT);
    peer_disk.to_shared().remove_file(&find_segment_file(&peer_disk, 2, ".log")).unwrap();
    let mut peer = chain.boot_node(&peer_disk);
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer, 0));

    // No stored header names the ID of this block.
    assert_eq!(run_job(&mut node, BackfillJob::Seek(Height(3))).unwrap().0, 3);
    let result = run_job(&mut node, BackfillJob::StorePage(request_page(&mut peer, 2))).unwrap();
    assert_eq!(result, (3, Some(PageVerdict::Invalid)));

    backfill_from(&mut node, &mut peer).unwrap();
    assert!(scrub_log(&mut node) > 0 && read_entry(&node, 1).is_some());
    assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
}

#[test]
fn limited_backfill_adds_receipts_but_no_older_block() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer, 0));
    let reader = node.workers.block_reader.clone();
    let lowest_height = reader.get_lowest_height().filter(|height| *height > Height(1)).unwrap();
    node.workers.backfill.limit_to_stored_range();
    backfill_from(&mut node, &mut peer).unwrap();
    assert_eq!(reader.find_missing_height(Height(LAST_HEIGHT)), lowest_height - 1);
}

#[test]
fn gap_above_the_blocks_of_another_branch_stops_the_node() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let other_chain = Chain::with_spacing(3, 10, std::time::Duration::from_secs(19));
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let disk = other_chain.build_disk(3);
    let mut node = other_chain.boot_node(&disk);
    node.restore_from(&mut peer).unwrap();

    // No stored block links this one to the tip, so its certificate may be by retired keys.
    assert_eq!(run_job(&mut node, BackfillJob::Seek(Height(4))).unwrap().0, 4);
    let result = run_job(&mut node, BackfillJob::StorePage(request_page(&mut peer, 4))).unwrap();
    assert_eq!(result, (4, Some(PageVerdict::Invalid)));

    for _ in 0..2 {
        let result = backfill_from(&mut chain.boot_node(&disk), &mut peer);
        let expected = HaltReason::ConflictingChain { height: Height(4) };
        assert!(matches!(&result, Err(WorkerError::Halt(reason)) if *reason == expected), "{result:?}");
    }
    assert_eq!(chain.boot_node(&disk).request_block(3), Ok(other_chain.get_block(3)));
}

#[test]
fn block_without_receipts_is_verified_and_stored_until_a_peer_has_them() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut full_peer = chain.boot_node(&chain.build_disk(20));
    // It has only the history of that snapshot.
    let mut peer = chain.boot_node(&build_restored_disk(&chain, &mut full_peer, 0));
    full_peer.advance_to(LAST_HEIGHT).unwrap();
    let lowest_height = peer.workers.block_reader.get_lowest_height().unwrap().0;
    let disk = build_restored_disk(&chain, &mut full_peer, 0);
    let mut node = chain.boot_node(&disk);
    backfill_from(&mut node, &mut peer).unwrap();
    let mut request_blocks = |height| {
        peer.workers.serving.handle_request(SyncRequest::BlockPage { height: Height(height), offset: 0 })
    };
    let (height, _) = run_job(&mut node, BackfillJob::SeekBlocks).unwrap();
    assert!(matches!(request_blocks(height), SyncResponse::PageUnavailable { next_height: Height(20), .. }));
    run_job(&mut node, BackfillJob::Seek(Height(20))).unwrap();

    let genuine = encode_value(&chain.get_block(20));
    for offset in 0..genuine.len() {
        let mut page = genuine.clone();
        page[offset] ^= 1 << (offset % 8);
        let result = run_job(&mut node, BackfillJob::StorePage(vec![page])).unwrap();
        assert_eq!(result, (20, Some(PageVerdict::Invalid)));
    }
    let SyncResponse::Page(part) = request_blocks(20) else { panic!("the peer has block 20") };
    assert_eq!(run_job(&mut node, BackfillJob::StorePage(vec![part.bytes])).unwrap().0, lowest_height - 1);
    run_job(&mut node, BackfillJob::Seek(Height(0))).unwrap();
    assert!(!node.workers.block_reader.is_available(Height(20)));

    disk.lose_power(0);
    let mut node = chain.boot_node(&disk);
    assert!((lowest_height..=20).all(|height| node.request_block(height) == Ok(chain.get_block(height))));
    backfill_from(&mut node, &mut full_peer).unwrap();
    assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&full_peer, height)));
}

#[test]
fn import_copies_what_another_directory_has_and_rejects_another_branch() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let (full_disk, old_disk) = (chain.build_disk(LAST_HEIGHT), chain.build_disk(20));
    let mut peer = chain.boot_node(&full_disk.take_snapshot());
    let disk = build_restored_disk(&chain, &mut peer, 0);
    let import_from = |source: &SimulatedDisk| {
        import_blocks(
            disk.to_shared(),
            source.to_shared(),
            &chain.genesis,
            &chain.config,
            Height(0),
            true,
            |_, _| Default::default(),
        )
    };

    let receiptless_disk = build_restored_disk(&chain, &mut chain.boot_node(&old_disk), 0);
    assert_eq!(import_from(&receiptless_disk).unwrap().missing_count, LAST_HEIGHT);
    assert_eq!(chain.boot_node(&disk).request_block(20), Ok(chain.get_block(20)));

    let other_disk = Chain::with_spacing(20, 10, std::time::Duration::from_secs(19)).build_disk(20);
    assert!(matches!(import_from(&other_disk), Err(WorkerError::InvalidImport { height: Height(20) })));

    for (source, imported_count, missing_count) in [(&old_disk, 20, 25), (&full_disk, 25, 0)] {
        assert_eq!(import_from(source).unwrap(), ImportReport { imported_count, missing_count });
    }
    disk.lose_power(0);
    let node = chain.boot_node(&disk);
    assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
}

#[test]
fn import_rebuilds_a_damaged_index_of_its_source() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let source = chain.build_disk(LAST_HEIGHT);
    let disk = build_restored_disk(&chain, &mut chain.boot_node(&source.take_snapshot()), 0);
    damage_file(&source, &find_segment_file(&source, 10, ".index"));
    let report = import_blocks(
        disk.to_shared(),
        source.to_shared(),
        &chain.genesis,
        &chain.config,
        Height(0),
        true,
        |_, _| Default::default(),
    )
    .unwrap();
    assert_eq!(report.missing_count, 0);
}

#[test]
fn import_fills_a_gap_above_the_height_of_the_last_start() {
    let mut chain = Chain::new(60, 3);
    chain.config.segment_bytes = 1;
    let (disk, source) = (chain.build_disk(60), chain.build_disk(60));
    damage_file(&disk, &find_segment_file(&disk, 52, ".log"));
    let mut node = chain.boot_node(&disk);
    assert_eq!(node.get_checked_height(), 0);
    node.advance_to(2).unwrap();
    assert_eq!(chain.boot_node(&disk).get_checked_height(), 0);
    let report = import_blocks(
        disk.to_shared(),
        source.to_shared(),
        &chain.genesis,
        &chain.config,
        Height(0),
        true,
        |_, _| Default::default(),
    )
    .unwrap();
    assert_eq!(report, ImportReport { imported_count: 1, missing_count: 0 });
    assert_eq!(chain.boot_node(&disk).get_checked_height(), 60);
}

#[test]
fn scrub_verifies_a_thousand_small_commits_in_four_steps() {
    let mut chain = Chain::new(1000, 3);
    (chain.config.segment_bytes, chain.config.checkpoint_interval) = (1 << 30, None);
    let disk = chain.build_disk(1000);
    let mut node = chain.boot_node(&disk);
    damage_file(&disk, &find_segment_file(&disk, 0, ".log"));
    assert_eq!(scrub_log(&mut node), 1);
}

#[test]
fn block_below_the_trusted_height_never_rests_on_its_certificate_alone() {
    let chain = Chain::without_accumulator(LAST_HEIGHT, 10, BLOCK_SPACING);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer, 3));
    node.workers.backfill.set_trusted_height(Height(20));
    for (limit, expected_target) in [(20, 20), (19, 0)] {
        assert_eq!(run_job(&mut node, BackfillJob::Seek(Height(limit))).unwrap().0, expected_target);
    }
    backfill_with_trusted_height(&mut node, &mut peer, Height(20)).unwrap();
    assert!((1..=LAST_HEIGHT).all(|height| read_entry(&node, height) == read_entry(&peer, height)));
}

#[test]
fn unreadable_height_is_never_denied() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let disk = chain.build_disk(LAST_HEIGHT);
    let mut node = chain.boot_node(&disk);
    jonquil_storage::remove_segments_below(&disk, Height(20)).unwrap();
    let stored_height = (1..=LAST_HEIGHT).find(|height| node.request_block(*height).is_ok()).unwrap();
    disk.set_read_fault(Some(ReadFault { failure_count: u64::MAX, ..ReadFault::default() }));
    scrub_log(&mut node);
    for (height, expected) in [(LAST_HEIGHT + 5, LAST_HEIGHT), (stored_height, stored_height)] {
        let (height, offset) = (Height(height), 0);
        for request in [SyncRequest::Page { height, offset }, SyncRequest::BlockPage { height, offset }] {
            let response = node.workers.serving.handle_request(request);
            let SyncResponse::PageUnavailable { next_height, .. } = response else { panic!("{response:?}") };
            assert_eq!(next_height, Height(expected), "{request:?}");
        }
    }
}

fn build_heights(ranges: &[(u64, u64)]) -> RangeSet<Height> {
    ranges.iter().map(|(first, last)| Height(*first)..Height(last + 1)).collect()
}

fn fetch_tiles(node: &mut Node, peer: &mut Node) {
    let mut report = node.workers.backfill.handle_job(BackfillJob::Scan).unwrap();
    while let Some(id) = report.missing_tile {
        let response = peer.workers.serving.handle_request(SyncRequest::Tile(id));
        let SyncResponse::Tile { hashes, .. } = response else { panic!("{response:?}") };
        report = node.workers.backfill.handle_job(BackfillJob::StoreTile { id, hashes }).unwrap();
    }
}

/// Returns a peer with every block, and a restored disk with every tile. `chain` then retains only the last 20 blocks.
fn build_disks_with_retention(chain: &mut Chain) -> (SimulatedDisk, SimulatedDisk) {
    let peer_disk = chain.build_disk(LAST_HEIGHT);
    (chain.config.retained_blocks, chain.config.archives) = (Some(20), vec!["archive".into()]);
    let mut peer = chain.boot_node(&peer_disk);
    let disk = build_restored_disk(chain, &mut peer, 0);
    fetch_tiles(&mut chain.boot_node(&disk), &mut peer);
    (peer_disk, disk)
}

#[test]
fn gaps_of_the_archive_are_backfilled_below_the_retention() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let (mut peer, archived) = (chain.boot_node(&peer_disk), [(4, 8), (15, 18)]);
    for (is_limited, expected) in [(false, &[(1, 3), (9, 14), (19, 45)][..]), (true, &[(9, 14), (19, 45)])] {
        let mut node = chain.boot_node(&disk.take_snapshot());
        node.workers.backfill.attach_archive(move || build_heights(&archived));
        if is_limited {
            node.workers.backfill.limit_to_stored_range();
        }
        backfill_from(&mut node, &mut peer).unwrap();
        assert_eq!(node.workers.block_reader.get_available_heights(), build_heights(expected));
        assert_eq!(scrub_log(&mut node), 0);
    }
}

#[test]
fn archived_height_is_fetched_but_missing_only_if_a_start_reads_it() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer, 0));
    node.workers.backfill.attach_archive(|| build_heights(&[(1, LAST_HEIGHT)]));
    let history_start = node.workers.block_reader.get_lowest_height().unwrap().0;
    let report = node.workers.backfill.handle_job(BackfillJob::Scan).unwrap();
    assert_eq!(report.missing_count, LAST_HEIGHT + 1 - history_start);
    assert_eq!(report.optional_count, history_start - 1);
    backfill_from(&mut node, &mut peer).unwrap();
    assert_eq!(node.workers.block_reader.get_available_heights(), build_heights(&[(1, LAST_HEIGHT)]));
}

#[test]
fn missing_height_awaits_a_search_of_the_archive() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let disk = build_disks_with_retention(&mut chain).1;
    let mut backfill = chain.boot_node(&disk).workers.backfill;
    let progress = backfill.attach_archive(RangeSet::new);
    let earlier_search = progress.start_search();
    assert!(backfill.handle_job(BackfillJob::Scan).unwrap().awaits_archive);
    for (search, awaits_archive) in [(earlier_search, true), (progress.start_search(), false)] {
        progress.finish_search(search);
        let report = backfill.handle_job(BackfillJob::Scrub).unwrap();
        assert_eq!((report.missing_count, report.awaits_archive), (LAST_HEIGHT, awaits_archive));
    }
}

#[test]
fn follower_with_a_new_disk_awaits_its_whole_first_import() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let (mut node, archived) = (chain.boot_node(&disk), Arc::new(Mutex::new(RangeSet::new())));
    node.workers.backfill.limit_to_stored_range();
    let progress = node.workers.backfill.attach_archive({
        let archived = archived.clone();
        move || archived.lock().clone()
    });
    backfill_from(&mut node, &mut chain.boot_node(&peer_disk)).unwrap();
    let mut assert_report = |awaits_archive| {
        let report = node.workers.backfill.handle_job(BackfillJob::Seek(Height(0))).unwrap();
        assert_eq!((report.missing_count, report.awaits_archive), (0, awaits_archive));
    };
    assert_report(true);
    *archived.lock() = build_heights(&[(20, LAST_HEIGHT)]);
    assert_report(true);
    progress.finish_search(progress.start_search());
    assert_report(false);
    for is_unconfirmed in [true, false] {
        progress.set_catalog_unconfirmed(is_unconfirmed);
        assert_report(is_unconfirmed);
    }
}

#[test]
fn restarted_follower_awaits_the_rest_of_its_first_import() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let mut node = chain.boot_node(&disk);
    node.workers.backfill.limit_to_stored_range();
    let progress = node.workers.backfill.attach_archive(|| build_heights(&[(20, LAST_HEIGHT)]));
    backfill_from(&mut node, &mut chain.boot_node(&peer_disk)).unwrap();
    let mut assert_report = |awaits_archive| {
        let report = node.workers.backfill.handle_job(BackfillJob::Seek(Height(0))).unwrap();
        assert_eq!((report.missing_count, report.awaits_archive), (0, awaits_archive));
    };
    for may_resume in [false, true] {
        progress.set_may_resume_import(may_resume);
        assert_report(may_resume);
    }
    progress.finish_search(progress.start_search());
    assert_report(false);
}

#[test]
fn follower_misses_the_heights_that_its_archive_lost_before_the_start() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let mut node = chain.boot_node(&disk);
    node.workers.backfill.limit_to_stored_range();
    let progress = node.workers.backfill.attach_archive(|| build_heights(&[(20, LAST_HEIGHT)]));
    backfill_from(&mut node, &mut chain.boot_node(&peer_disk)).unwrap();
    let mut count_missing_heights =
        || node.workers.backfill.handle_job(BackfillJob::Seek(Height(0))).unwrap().missing_count;
    assert_eq!(count_missing_heights(), 0);
    progress.set_lost_start_height(Height(5));
    assert_eq!(count_missing_heights(), 15);
}

#[test]
fn follower_misses_the_heights_that_its_archive_loses_before_the_first_job() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let mut node = chain.boot_node(&disk);
    node.workers.backfill.limit_to_stored_range();
    let archived = Arc::new(Mutex::new(build_heights(&[(5, LAST_HEIGHT)])));
    let shared_heights = archived.clone();
    node.workers.backfill.attach_archive(move || shared_heights.lock().clone());
    archived.lock().remove(Height(5)..Height(20));
    backfill_from(&mut node, &mut chain.boot_node(&peer_disk)).unwrap();
    let available_heights = node.workers.block_reader.get_available_heights();
    assert_eq!(available_heights.first(), Some(&(Height(5)..Height(20))));
}

#[test]
fn backfill_awaits_the_upload_of_each_complete_bundle_with_a_fetched_block() {
    let get_bundle_heights = |height: Height| {
        let first_height = Height((height.0 - 1) / 16 * 16 + 1);
        first_height..first_height + 16
    };
    let chain = Chain::new(LAST_HEIGHT + 5, 10);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let (disk, archived) = (build_restored_disk(&chain, &mut peer, 0), Arc::new(Mutex::new(RangeSet::new())));
    let start_node = || {
        let (node, archived) = (chain.boot_node(&disk), archived.clone());
        let progress = node.workers.backfill.attach_archive(move || archived.lock().clone());
        progress.set_upload_wait(Some(get_bundle_heights));
        node
    };
    let is_awaiting = |node: &mut Node, last_archived_height| {
        *archived.lock() = build_heights(&[(1, last_archived_height)]);
        let progress = node.workers.backfill.get_import_progress();
        progress.finish_search(progress.start_search());
        let report = node.workers.backfill.handle_job(BackfillJob::Seek(Height(0))).unwrap();
        assert_eq!(report.missing_count, 0);
        report.awaits_archive
    };
    let mut node = start_node();
    backfill_from(&mut node, &mut peer).unwrap();
    assert!(node.workers.block_reader.get_backfilled_heights().contains(&Height(33)));
    assert!(is_awaiting(&mut node, 1) && is_awaiting(&mut node, 16));
    // The wait outlasts a restart, and does not resume once it has been ended.
    let mut node = start_node();
    assert!(is_awaiting(&mut node, 16));
    for layout in [None, Some(get_bundle_heights as _)] {
        node.workers.backfill.get_import_progress().set_upload_wait(layout);
        assert!(!is_awaiting(&mut node, 16));
    }
    // The bundle of the heights 33 to 48 is awaited neither while it is partial nor once a commit completes it.
    let mut node = start_node();
    assert!(is_awaiting(&mut node, 16) && !is_awaiting(&mut node, 32));
    node.advance_to(LAST_HEIGHT + 5).unwrap();
    assert!(node.workers.block_reader.is_available(Height(48)) && !is_awaiting(&mut node, 32));
}

#[test]
fn gap_of_the_archive_waits_while_the_upload_backlog_is_full() {
    const LAST_HEIGHT: u64 = 17_000;
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    (chain.config.checkpoint_interval, chain.config.segment_bytes) = (1000.try_into().ok(), 100_000);
    let peer_disk = chain.build_disk(LAST_HEIGHT);
    chain.config.retained_blocks = Some(20);
    let mut peer = chain.boot_node(&peer_disk);
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer, 0));
    let archived = Arc::new(Mutex::new(RangeSet::new()));
    let progress = node.workers.backfill.attach_archive({
        let archived = archived.clone();
        move || archived.lock().clone()
    });
    backfill_from(&mut node, &mut peer).unwrap();
    assert!(!node.workers.block_reader.is_available(Height(10_000)), "a gap precedes the tiles");
    fetch_tiles(&mut node, &mut peer);
    // The fetched blocks are uploaded after the first pass, and deleted after the second.
    for (is_paused, is_uploaded) in [(true, false), (true, true), (false, true)] {
        backfill_from(&mut node, &mut peer).unwrap();
        progress.finish_search(progress.start_search());
        let report = node.workers.backfill.handle_job(BackfillJob::Scrub).unwrap();
        assert_eq!((report.missing_count > 0, report.awaits_archive), (is_paused, is_paused));
        let blocks = &node.workers.block_reader;
        archived.lock().extend(blocks.get_available_heights());
        if is_uploaded {
            blocks.remove_blocks_below(Height(LAST_HEIGHT - 1000)).unwrap();
        }
    }
}

#[test]
fn deletion_of_archived_blocks_resumes_at_a_start() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    (chain.config.retained_blocks, chain.config.archives) = (Some(1), vec!["archive".into()]);
    let disk = chain.build_disk(LAST_HEIGHT - 10);
    let mut node = chain.boot_node(&disk);
    node.advance_to(LAST_HEIGHT).unwrap();
    let mut workers = chain.boot_node(&disk).workers;
    while workers.checkpoint.run_step().unwrap().is_some() {}
    let [expected, actual] = [&node.workers, &workers].map(|it| *it.deletion_height.lock());
    assert!(expected > Height(1) && actual == expected, "{actual} instead of {expected}");
}

#[test]
fn import_of_a_follower_copies_older_blocks_but_counts_none_as_missing() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let source_disk = chain.build_disk(LAST_HEIGHT);
    let mut source = chain.boot_node(&source_disk);
    let disk = build_restored_disk(&chain, &mut source, 0);
    source.workers.block_reader.remove_blocks_below(Height(20)).unwrap();
    let deleted_count = source.workers.block_reader.get_lowest_height().unwrap().0 - 1;
    assert!(deleted_count > 0);
    for (extends_history, missing_count) in [(true, deleted_count), (false, 0)] {
        let (disk, source) = (disk.take_snapshot().to_shared(), source_disk.to_shared());
        let report =
            import_blocks(disk, source, &chain.genesis, &chain.config, Height(0), extends_history, |_, _| {
                Default::default()
            });
        assert_eq!(
            report.unwrap(),
            ImportReport { imported_count: LAST_HEIGHT - deleted_count, missing_count }
        );
    }
}

#[test]
fn import_of_a_follower_counts_the_lost_heights_of_its_archive_as_missing() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let catalog = BundleCatalog::open_catalog(disk.to_shared()).unwrap();
    // The archive loses the heights 5 to 19.
    for first_height in [5, 20] {
        let heights = build_heights(&[(first_height, LAST_HEIGHT)]);
        catalog.insert_bundle((0, Height(1)..Height(257)), Hash::default(), heights).unwrap();
    }
    let count_missing_heights = |source: &SimulatedDisk| {
        let (disk, source) = (disk.to_shared(), source.to_shared());
        import_blocks(disk, source, &chain.genesis, &chain.config, Height(0), false, |_, _| RangeSet::new())
            .unwrap()
            .missing_count
    };
    let pruned_disk = peer_disk.take_snapshot();
    let pruned_blocks = chain.boot_node(&pruned_disk).workers.block_reader;
    pruned_blocks.remove_blocks_below(Height(20)).unwrap();
    let lowest_height = pruned_blocks.get_lowest_height().unwrap().0;
    assert!(lowest_height > 5);
    assert_eq!(count_missing_heights(&pruned_disk), lowest_height - 5);
    assert_eq!(count_missing_heights(&peer_disk), 0);
}

#[test]
fn import_fills_the_gaps_of_the_archive() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let catalog = BundleCatalog::open_catalog(disk.to_shared()).unwrap();
    catalog.insert_bundle((0, Height(1)..Height(257)), Hash::default(), build_heights(&[(1, 10)])).unwrap();
    let report = import_blocks(
        disk.to_shared(),
        peer_disk.to_shared(),
        &chain.genesis,
        &chain.config,
        Height(0),
        true,
        |_, _| Default::default(),
    );
    assert_eq!(report.unwrap(), ImportReport { imported_count: LAST_HEIGHT - 10, missing_count: 0 });
}

#[test]
fn import_copies_the_heights_that_the_archive_has_lost() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let (peer_disk, disk) = build_disks_with_retention(&mut chain);
    let catalog = BundleCatalog::open_catalog(disk.to_shared()).unwrap();
    catalog.insert_bundle((0, Height(1)..Height(257)), Hash::default(), build_heights(&[(1, 10)])).unwrap();
    let import_to = |disk: &SimulatedDisk| {
        let (disk, source) = (disk.to_shared(), peer_disk.to_shared());
        import_blocks(disk, source, &chain.genesis, &chain.config, Height(0), true, |heights, _| {
            heights.clone()
        })
    };
    assert_eq!(import_to(&disk).unwrap(), ImportReport { imported_count: LAST_HEIGHT, missing_count: 0 });
    assert!(matches!(import_to(&SimulatedDisk::new()), Err(WorkerError::NoBlock)));
}

#[test]
fn damage_in_the_history_of_a_checkpoint_is_repaired_below_the_retention() {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    let peer_disk = chain.build_disk(LAST_HEIGHT);
    (chain.config.retained_blocks, chain.config.segment_bytes) = (Some(1), 1);
    let (mut peer, disk) = (chain.boot_node(&peer_disk), chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&disk);
    // Only the older checkpoint needs the first height.
    for height in [30, 38] {
        damage_file(&disk, &find_segment_file(&disk, height - 1, ".log"));
    }
    assert_eq!(scrub_log(&mut node), 2);
    backfill_from(&mut node, &mut peer).unwrap();
    assert!([30, 38].iter().all(|height| read_entry(&node, *height) == read_entry(&peer, *height)));
    assert_eq!(chain.boot_node(&disk).get_checked_height(), LAST_HEIGHT);
}

/// Has the `heights` of `blocks`, returns at most three at once, and fails without `blocks`.
pub struct TestArchive {
    pub heights: std::ops::RangeInclusive<u64>,
    pub blocks: Option<jonquil_storage::BlockReader>,
}

impl BlockArchive for TestArchive {
    fn find_archived_height(&self, height: Height) -> Height {
        Height(self.heights.clone().rfind(|it| *it <= height.0).unwrap_or(0))
    }

    fn read_header(&self, height: Height) -> std::io::Result<Option<CertifiedHeader>> {
        Ok(self
            .blocks
            .as_ref()
            .ok_or(std::io::ErrorKind::NotConnected)?
            .read_certified_header(height)
            .unwrap())
    }

    fn read_block(&self, height: Height) -> std::io::Result<Option<CertifiedBlock>> {
        Ok(Some(self.read_commits(height, 1, 0)?.remove(0).0))
    }

    fn read_commits(
        &self,
        height: Height,
        _: u64,
        _: usize,
    ) -> std::io::Result<Vec<(CertifiedBlock, ExecutionOutput)>> {
        let blocks = self.blocks.as_ref().ok_or(std::io::ErrorKind::NotConnected)?;
        let read_commit =
            |it| (blocks.read_block(it).unwrap().unwrap(), blocks.read_output(it).unwrap().unwrap());
        Ok((*self.heights.start()..=height.0).rev().take(3).map(Height).map(read_commit).collect())
    }
}

#[test]
fn archived_height_is_served_and_never_denied() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut source = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let disk = build_restored_disk(&chain, &mut source, 0);
    for blocks in [Some(source.workers.block_reader.clone()), None] {
        let (mut peer, is_reachable) = (chain.boot_node(&disk.take_snapshot()), blocks.is_some());
        let (mut serving, progress) =
            (peer.workers.serving.create_copy(), peer.workers.backfill.get_import_progress());
        peer.workers
            .serving
            .get_archived_pages()
            .attach_archive(TestArchive { heights: 1..=20, blocks }, progress.clone());
        fetch_tiles(&mut peer, &mut source);
        progress.set_unrecorded_heights(RangeSet::new());
        progress.finish_search(progress.start_search());
        for (height, offset) in [(Height(20), 0), (Height(7), 0), (Height(7), 100)] {
            for request in [SyncRequest::Page { height, offset }, SyncRequest::BlockPage { height, offset }] {
                let expected = match is_reachable {
                    true => source.workers.serving.handle_request(request),
                    false => SyncResponse::PageUnavailable { height, next_height: height },
                };
                assert!(
                    encode_value(&serving.handle_request(request)) == encode_value(&expected),
                    "{request:?}"
                );
            }
        }
        let (request, pages) = (SyncRequest::Block(Height(7)), serving.get_archived_pages().clone());
        let expected =
            if is_reachable { &mut source.workers.serving } else { &mut serving }.handle_request(request);
        assert!(pages.needs_archive(request) && !pages.needs_archive(SyncRequest::Block(Height(25))));
        assert!(encode_value(&pages.handle_feed_request(request).unwrap().0) == encode_value(&expected));
        let response = serving.handle_request(SyncRequest::Page { height: Height(25), offset: 0 });
        assert!(
            matches!(response, SyncResponse::PageUnavailable { next_height: Height(20), .. }),
            "{response:?}"
        );
    }
}

#[test]
fn archived_headers_are_served_with_their_certificates() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut source = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut peer = chain.boot_node(&build_restored_disk(&chain, &mut source, 0));
    let archive = TestArchive { heights: 1..=LAST_HEIGHT, blocks: Some(source.workers.block_reader.clone()) };
    let pages = peer.workers.serving.get_archived_pages().clone();
    pages.attach_archive(archive, Arc::default());
    for request in [
        SyncRequest::Headers(Height(7)),
        SyncRequest::Ancestors(Height(7)),
        SyncRequest::Ancestors(Height(LAST_HEIGHT)),
    ] {
        let expected = encode_value(&source.workers.serving.handle_request(request));
        assert!(encode_value(&peer.workers.serving.handle_request(request)) == expected, "{request:?}");
        assert!(
            pages.needs_archive(request)
                && encode_value(&pages.handle_feed_request(request).unwrap().0) == expected
        );
    }
    assert!(!pages.needs_archive(SyncRequest::Headers(Height(LAST_HEIGHT))));
}

#[test]
fn node_with_an_archive_denies_no_height_until_its_import_has_ended() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut source = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let is_denied = |node: &mut Node, height| {
        let request = SyncRequest::Page { height: Height(height), offset: 0 };
        matches!(node.workers.serving.handle_request(request), SyncResponse::PageUnavailable { next_height, .. } if next_height.0 < height)
    };
    for (disk, is_restored) in
        [(chain.build_disk(0), false), (build_restored_disk(&chain, &mut source, 0), true)]
    {
        let mut node = chain.boot_node(&disk);
        assert!(is_denied(&mut node, 7), "a node without an archive has no import");
        let (archive, progress) =
            (TestArchive { heights: 0..=0, blocks: None }, node.workers.backfill.get_import_progress());
        node.workers.serving.get_archived_pages().attach_archive(archive, progress.clone());
        progress.set_unrecorded_heights(RangeSet::new());
        assert!(!is_denied(&mut node, 7));
        node.workers.backfill.handle_job(BackfillJob::Scan).unwrap();
        progress.finish_search(progress.start_search());
        assert!(!is_denied(&mut node, 7), "the search has preceded the tiles or the restore");
        fetch_tiles(&mut node, &mut source);
        assert!(!is_denied(&mut node, 7), "no search has followed the tiles");
        progress.finish_search(progress.start_search());
        assert_eq!([7, LAST_HEIGHT + 100].map(|height| is_denied(&mut node, height)), [is_restored; 2]);
        progress.set_unrecorded_heights(build_heights(&[(LAST_HEIGHT + 1, LAST_HEIGHT + 100)]));
        assert!(!is_denied(&mut node, LAST_HEIGHT + 100), "the archive has a later bundle");
    }
}

#[test]
fn former_validator_denies_a_height_without_its_tiles_and_despite_a_later_bundle() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    let mut source = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut source, 0));
    let (archive, progress) =
        (TestArchive { heights: 0..=0, blocks: None }, node.workers.backfill.get_import_progress());
    node.workers.serving.get_archived_pages().attach_archive(archive, progress.clone());
    assert!(node.workers.backfill.handle_job(BackfillJob::Scan).unwrap().is_in_tile_pass);
    let mut is_denied = || {
        let response =
            node.workers.serving.handle_request(SyncRequest::Page { height: Height(7), offset: 0 });
        matches!(response, SyncResponse::PageUnavailable { next_height, .. } if next_height < Height(7))
    };
    let is_removed = Arc::new(AtomicBool::new(true));
    progress.attach_removal_check({
        let is_removed = is_removed.clone();
        move || is_removed.load(SeqCst)
    });
    assert!(!is_denied(), "no search has followed the scan");
    progress.finish_search(progress.start_search());
    for (first_listed_height, is_listed) in [(LAST_HEIGHT + 1, false), (1, true)] {
        progress.set_unrecorded_heights(build_heights(&[(first_listed_height, LAST_HEIGHT + 100)]));
        for is_former_validator in [true, false] {
            is_removed.store(is_former_validator, SeqCst);
            assert_eq!(is_denied(), is_former_validator && !is_listed, "{first_listed_height}");
        }
    }
}

/// The node starts from a backup of height 5, and its archive lists the heights 11 to 20.
#[test]
fn old_disk_denies_no_listed_height_as_a_former_validator_or_during_a_restore() {
    let chain = Chain::new(LAST_HEIGHT, 10);
    for is_removed in [true, false] {
        let mut node = chain.boot_node(&chain.build_disk(5));
        let progress = node.workers.backfill.get_import_progress();
        let archive = TestArchive { heights: 0..=0, blocks: None };
        node.workers.serving.get_archived_pages().attach_archive(archive, progress.clone());
        progress.attach_removal_check(move || is_removed);
        assert!(!node.workers.backfill.handle_job(BackfillJob::Scan).unwrap().is_in_tile_pass);
        if !is_removed {
            node.write_record(BlockRecord::Commit { certified: chain.get_block(LAST_HEIGHT), output: None })
                .unwrap();
        }
        progress.set_unrecorded_heights(build_heights(&[(11, 20)]));
        progress.finish_search(progress.start_search());
        let find_offer = |height| match node
            .workers
            .serving
            .handle_request(SyncRequest::Page { height: Height(height), offset: 0 })
        {
            SyncResponse::PageUnavailable { next_height, .. } => next_height.0,
            response => panic!("{response:?}"),
        };
        assert_eq!([25, 20, 11, 10].map(find_offer), [20, 20, 11, 5], "is_removed {is_removed}");
    }
}

#[test]
fn backlog_has_the_gaps_of_the_archive_up_to_its_limit() {
    let archived = build_heights(&[(11, 90)]);
    let count_blocks = |end_height, retained_blocks| {
        jonquil_workers::count_backlog_blocks(&archived, Height(1)..Height(end_height), Some(retained_blocks))
    };
    assert_eq!([count_blocks(1, 5), count_blocks(101, 5)], [0, 20]);
    assert_eq!([count_blocks(1 << 30, 5), count_blocks(1 << 30, 50_000)], [16_384, 50_000]);
}
