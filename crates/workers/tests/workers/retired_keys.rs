//! The only validator is replaced at height 20, and its key then forges commits for a node that has the proof.

use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{BackfillJob, ExecutionJob, PageVerdict, SyncRequest, SyncResponse, UnprovenDecision};
use jonquil_storage::{BlockLog, ChangeProofStore, CheckpointStore, SimulatedDisk};
use jonquil_types::testing::{approve_change, build_added_validator, certify_vote};
use jonquil_types::*;
use jonquil_workers::{StorageConfig, WorkerError, import_blocks};

use crate::backfill::TestArchive;
use crate::follower_simulation::{Behavior, Options, Simulation};
use crate::harness::{Chain, Node, damage_file};

const CHANGE_HEIGHT: u64 = 20;
const LAST_HEIGHT: u64 = 45;

fn build_replacement(committee: &Committee) -> Arc<SignedChange> {
    let removed = vec![committee.validators.as_slice()[0].public_key];
    let added = vec![build_added_validator(0, 1, "a:1".into())];
    Arc::new(approve_change(0, committee, ValidatorChange::new(committee, removed, added)))
}

/// In epoch 0, each block has `rules_version`, and includes the certificate of the block three heights below.
fn build_chain(rules_version: RulesVersion) -> Chain {
    Chain::with_metadata(LAST_HEIGHT, 10, Duration::from_secs(20), |committee, blocks| {
        let height = blocks.len() as u64 + 1;
        let validator_change = (height == CHANGE_HEIGHT).then(|| build_replacement(committee));
        let certificate = blocks.iter().rev().nth(2).map(|included| included.certificate.clone());
        (height <= CHANGE_HEIGHT).then(|| BlockMetadata {
            rules_version,
            certificate,
            validator_change,
            ..Default::default()
        })
    })
}

fn build_restored_disk(chain: &Chain, peer: &mut Node) -> SimulatedDisk {
    let disk = SimulatedDisk::new();
    let mut node = chain.boot_node(&disk);
    let proof = ChangeProof::from_block(&chain.get_block(CHANGE_HEIGHT)).unwrap();
    node.write_record(BlockRecord::ChangeProof(Arc::new(proof))).unwrap();
    node.restore_from(peer).unwrap();
    disk
}

fn read_output(peer: &Node, height: u64) -> ExecutionOutput {
    peer.workers.block_reader.read_output(Height(height)).unwrap().unwrap()
}

fn encode_page(chain: &Chain, peer: &Node, heights: impl Iterator<Item = u64>) -> BackfillJob {
    let encode_entry = |height| encode_value(&(chain.get_block(height), read_output(peer, height)));
    BackfillJob::StorePage(heights.map(encode_entry).collect())
}

fn build_output(block: &Block, receipts: Receipts) -> ExecutionOutput {
    let (receipts_root, events_root) =
        (receipts.build_tree(block).get_root(), receipts.events.compute_root().unwrap());
    ExecutionOutput { result: ExecutionResult { receipts_root, events_root, ..Default::default() }, receipts }
}

/// Returns a page of `block` with other events than the true ones.
fn forge_page(chain: &Chain, block: Arc<Block>) -> BackfillJob {
    let mut receipts = Receipts::default();
    receipts.events.push_topic(1, vec![1]);
    let output = build_output(&block, receipts);
    let entry = (chain.certify_block(block, output.result.compute_hash()), output);
    BackfillJob::StorePage(vec![encode_value(&entry)])
}

/// Returns the target height and the verdict.
fn run_job(node: &mut Node, job: BackfillJob) -> (u64, Option<PageVerdict>) {
    let report = node.workers.backfill.handle_job(job).unwrap();
    (report.target_height.0, report.verdict)
}

#[test]
fn backfill_stores_a_decision_that_no_block_names_only_with_its_leaf() {
    let chain = build_chain(RulesVersion::LATEST);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer));
    let id = node.workers.backfill.handle_job(BackfillJob::Scan).unwrap().missing_tile.unwrap();
    run_job(&mut node, BackfillJob::Seek(Height(LAST_HEIGHT)));
    let outcome = run_job(&mut node, encode_page(&chain, &peer, (16..=LAST_HEIGHT).rev()));
    assert_eq!(outcome, (19, Some(PageVerdict::Unconfirmed { next_height: Height(0) })));

    let response = peer.workers.serving.handle_request(SyncRequest::Tile(id));
    let SyncResponse::Tile { hashes, .. } = response else { panic!("{response:?}") };
    run_job(&mut node, BackfillJob::StoreTile { id, hashes });
    // Height 19 is in the last window of its epoch, and height 10 is below a gap.
    for height in [19, 10] {
        run_job(&mut node, BackfillJob::Seek(Height(height)));
        let outcome = run_job(&mut node, forge_page(&chain, chain.get_block(height).block));
        assert_eq!(outcome, (height, Some(PageVerdict::Invalid)));
        let outcome = run_job(&mut node, encode_page(&chain, &peer, [height].into_iter()));
        assert_eq!(outcome, (height - 1, Some(PageVerdict::Short)));
    }
}

#[test]
fn import_verifies_a_retired_epoch_with_the_tiles_of_its_source() {
    let chain = build_chain(RulesVersion::LATEST);
    let source = chain.build_disk(LAST_HEIGHT);
    let disk = build_restored_disk(&chain, &mut chain.boot_node(&source.take_snapshot()));
    let import_from = |source: &SimulatedDisk| {
        let trusted_height = Height(CHANGE_HEIGHT + 1);
        import_blocks(
            disk.to_shared(),
            source.to_shared(),
            &chain.genesis,
            &chain.config,
            trusted_height,
            true,
            |_, _| Default::default(),
        )
    };
    // The leaves of this source span no subtree that the node knows.
    assert_eq!(import_from(&chain.build_disk(10)).unwrap().imported_count, 0);

    let (forged_source, block) = (source.take_snapshot(), chain.get_block(19).block);
    let output = Arc::new(build_output(&block, Receipts::default()));
    let certified = chain.certify_block(block, output.result.compute_hash());
    let mut log = BlockLog::open_log(forged_source.to_shared(), 1).unwrap();
    log.append_record(&BlockRecord::Commit { certified, output: Some(output) }).unwrap();
    let result = import_from(&forged_source);
    assert!(matches!(result, Err(WorkerError::InvalidImport { height: Height(19) })), "{result:?}");
    assert_eq!(import_from(&source).unwrap().missing_count, 0);
}

#[test]
fn backfill_stores_no_result_that_a_later_block_or_the_peers_contradict() {
    let chain = build_chain(RulesVersion::V4);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer));
    run_job(&mut node, BackfillJob::Scan);
    run_job(&mut node, BackfillJob::Seek(Height(LAST_HEIGHT)));
    let mut outcome = run_job(&mut node, encode_page(&chain, &peer, (16..=LAST_HEIGHT).rev()));
    // The proof names the result of height 20, and that block the result of height 17.
    for height in [19, 18] {
        let decision = chain.get_block(height).certificate.get_decision().unwrap();
        let unproven =
            UnprovenDecision { height: Height(height), decision, is_block_proven: true, anchor: None };
        assert_eq!(outcome, (height, Some(PageVerdict::Unproven(unproven))));
        outcome = run_job(&mut node, BackfillJob::ResumePage { is_confirmed: true });
    }
    assert_eq!(outcome, (15, Some(PageVerdict::Short)));
    // The second attempt reads the included result from the disk.
    for _ in 0..2 {
        let outcome = run_job(&mut node, forge_page(&chain, chain.get_block(15).block));
        assert_eq!(outcome, (15, Some(PageVerdict::Invalid)));
        run_job(&mut node, BackfillJob::Seek(Height(15)));
    }
    assert_eq!(run_job(&mut node, encode_page(&chain, &peer, (1..=15).rev())), (0, Some(PageVerdict::Full)));
    assert!((1..=LAST_HEIGHT).all(|height| read_output(&node, height) == read_output(&peer, height)));
}

#[test]
fn archived_blocks_prove_the_heights_below_them() {
    let chain = build_chain(RulesVersion::V4);
    let mut peer = chain.boot_node(&chain.build_disk(LAST_HEIGHT));
    let mut node = chain.boot_node(&build_restored_disk(&chain, &mut peer));
    let blocks = Some(peer.workers.block_reader.clone());
    node.workers.backfill.attach_archived_blocks(TestArchive { heights: 11..=LAST_HEIGHT, blocks });
    run_job(&mut node, BackfillJob::Seek(Height(10)));
    let position = chain.get_block(10).block.get_header().get_position();
    let planted = Arc::new(Block::new(position, BlockMetadata::default(), Vec::new()));
    for block in [planted, chain.get_block(10).block] {
        assert_eq!(run_job(&mut node, forge_page(&chain, block)), (10, Some(PageVerdict::Invalid)));
    }
    assert_eq!(run_job(&mut node, encode_page(&chain, &peer, (1..=10).rev())), (0, Some(PageVerdict::Full)));
}

#[test]
fn block_below_a_gap_is_stored_only_if_the_peers_confirm_it() {
    let chain = build_chain(RulesVersion::V4);
    let peer_disk = chain.build_disk(LAST_HEIGHT);
    let disk = build_restored_disk(&chain, &mut chain.boot_node(&peer_disk));
    let mut node = chain.boot_node(&disk);
    assert_eq!(run_job(&mut node, BackfillJob::Seek(Height(10))).0, 10);
    let position = chain.get_block(10).block.get_header().get_position();
    let planted = Arc::new(Block::new(position, BlockMetadata::default(), Vec::new()));
    let (_, verdict) = run_job(&mut node, forge_page(&chain, planted));
    assert!(matches!(verdict, Some(PageVerdict::Unproven(it)) if !it.is_block_proven), "{verdict:?}");
    // The headers of the later epoch may be lost, so the links start at the change proof.
    let anchor = Some((Height(CHANGE_HEIGHT - 1), chain.get_block(CHANGE_HEIGHT - 1).block.get_id()));
    assert!(matches!(verdict, Some(PageVerdict::Unproven(it)) if it.anchor == anchor), "{verdict:?}");
    let outcome = run_job(&mut node, BackfillJob::ResumePage { is_confirmed: false });
    assert_eq!(outcome, (10, Some(PageVerdict::Unconfirmed { next_height: Height(0) })));
    run_job(&mut node, BackfillJob::Seek(Height(0)));
    drop(node);

    // The first source has no header of the gap, and may have the only copies.
    for (source, expected_count) in [(chain.build_disk(10), 10), (peer_disk, LAST_HEIGHT - 10)] {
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
        assert_eq!(report.imported_count, expected_count);
    }
}

#[test]
fn import_links_the_blocks_below_a_damaged_one_through_its_header() {
    let mut chain = build_chain(RulesVersion::V4);
    chain.config.segment_bytes = 1;
    let source = chain.build_disk(LAST_HEIGHT);
    let disk = build_restored_disk(&chain, &mut chain.boot_node(&source.take_snapshot()));
    damage_file(&source, "blocks/0000000009.log");
    let report = import_blocks(
        disk.to_shared(),
        source.to_shared(),
        &chain.genesis,
        &chain.config,
        Height(0),
        true,
        |_, _| Default::default(),
    );
    assert_eq!(report.unwrap().missing_count, 1);
    assert!(chain.boot_node(&disk).request_block(10).is_err());
}

#[test]
fn import_skips_a_block_that_the_headers_of_its_source_refute() {
    let mut chain = build_chain(RulesVersion::V4);
    chain.config.segment_bytes = 1;
    let source = chain.build_disk(LAST_HEIGHT);
    let disk = build_restored_disk(&chain, &mut chain.boot_node(&source.take_snapshot()));
    // Only the headers of heights 10 to 12 stay readable, so no block names the result of height 9.
    (9..12).for_each(|sequence| damage_file(&source, &format!("blocks/{sequence:010}.log")));
    let position = chain.get_block(9).block.get_header().get_position();
    let planted = Arc::new(Block::new(position, BlockMetadata::default(), Vec::new()));
    let output = Arc::new(build_output(&planted, Receipts::default()));
    let certified = chain.certify_block(planted, output.result.compute_hash());
    let mut log = BlockLog::open_log(source.to_shared(), 1).unwrap();
    log.append_record(&BlockRecord::Commit { certified, output: Some(output) }).unwrap();
    import_blocks(
        disk.to_shared(),
        source.to_shared(),
        &chain.genesis,
        &chain.config,
        Height(0),
        true,
        |_, _| Default::default(),
    )
    .unwrap();
    let mut node = chain.boot_node(&disk);
    assert_eq!([9, 13].map(|height| node.request_block(height).is_ok()), [false, true]);
}

#[test]
fn ancestors_of_an_unlinked_block_are_unproven_too() {
    offer_planted_ancestors(RulesVersion::LATEST);
}

/// Known issue: before the accumulator, the peers are asked only about the highest block below a gap.
#[test]
#[should_panic(expected = "the planted block at height 10 is stored")]
fn ancestors_from_before_the_accumulator_are_unproven_too() {
    offer_planted_ancestors(RulesVersion::V4);
}

#[test]
fn planted_block_from_before_the_accumulator_stops_no_node() {
    let chain = build_chain(RulesVersion::V4);
    let (mut node, peer) = (plant_ancestors(&chain), chain.boot_node(&chain.build_disk(LAST_HEIGHT)));
    for height in (1..=LAST_HEIGHT).rev() {
        run_job(&mut node, BackfillJob::Seek(Height(height)));
        if let (_, Some(PageVerdict::Unproven(_))) =
            run_job(&mut node, encode_page(&chain, &peer, [height].into_iter()))
        {
            run_job(&mut node, BackfillJob::ResumePage { is_confirmed: true });
        }
    }
    assert!((1..=LAST_HEIGHT).all(|height| read_output(&node, height) == read_output(&peer, height)));
}

fn offer_planted_ancestors(rules_version: RulesVersion) {
    let chain = build_chain(rules_version);
    let mut node = plant_ancestors(&chain);
    assert!(node.request_block(10).is_err(), "the planted block at height 10 is stored");
}

/// The planted blocks end at height 12, which no other peer has, and replace those whose headers a peer has up to height 10.
fn plant_ancestors(chain: &Chain) -> Node<'_> {
    let disk = build_restored_disk(chain, &mut chain.boot_node(&chain.build_disk(LAST_HEIGHT)));
    let mut node = chain.boot_node(&disk);
    let mut planted = vec![chain.get_block(6).block];
    for height in 7..=12 {
        let position = chain.get_block(height).block.get_header().get_position();
        let position = BlockPosition { parent_id: planted.last().unwrap().get_id(), ..position };
        planted.push(Arc::new(Block::new(position, BlockMetadata::default(), Vec::new())));
    }
    run_job(&mut node, BackfillJob::Seek(Height(12)));
    for block in planted.drain(1..).rev() {
        let height = block.get_height().0;
        if let (_, Some(PageVerdict::Unproven(unproven))) = run_job(&mut node, forge_page(chain, block)) {
            // The header of a pruned block contradicts only a block that is in doubt.
            run_job(
                &mut node,
                BackfillJob::ResumePage { is_confirmed: height > 10 || unproven.is_block_proven },
            );
        }
    }
    run_job(&mut node, BackfillJob::Seek(Height(0)));
    node
}

/// Block sync holds at most 2^18 consecutive IDs. The backfill's worker, which the import runs, has no such limit.
#[test]
fn long_retired_epoch_is_imported_completely() {
    let (genesis, last_height) = (Chain::new(0, 0).genesis, (1 << 18) + 100);
    let (committee, config) = (genesis.to_committee(), StorageConfig::default());
    let (disk, source) = (SimulatedDisk::new(), SimulatedDisk::new());
    let open_log = |disk: &SimulatedDisk| BlockLog::open_log(disk.to_shared(), 1 << 20).unwrap();
    let (mut log, mut source_log) = (open_log(&disk), open_log(&source));
    let mut parent_id = committee.chain_id.to_genesis_block_id();
    for height in (1..=last_height).map(Height) {
        let validator_change = (height.0 == last_height).then(|| build_replacement(&committee));
        let position = BlockPosition { height, parent_id, ..Default::default() };
        let block = Arc::new(Block::new(
            position,
            BlockMetadata { rules_version: RulesVersion::V4, validator_change, ..Default::default() },
            Vec::new(),
        ));
        parent_id = block.get_id();
        let output = build_output(&block, Receipts::default());
        let decision = Decision { block_id: parent_id, result_hash: output.result.compute_hash() };
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
        let certified = CertifiedBlock { block, certificate: certify_vote(0, &committee, vote) };
        let record = BlockRecord::Commit { certified: certified.clone(), output: Some(Arc::new(output)) };
        source_log.append_record(&record).unwrap();
        if height.0 == last_height {
            ChangeProofStore::open_store(disk.to_shared(), &genesis)
                .unwrap()
                .insert_block(&certified)
                .unwrap();
            log.append_record(&record).unwrap();
        }
    }
    [log, source_log].iter_mut().for_each(|log| log.sync_records().unwrap());
    let report =
        import_blocks(disk.to_shared(), source.to_shared(), &genesis, &config, Height(0), true, |_, _| {
            Default::default()
        })
        .unwrap();
    assert_eq!((report.imported_count, report.missing_count), (last_height - 1, 0));
}

#[test]
fn archive_reaches_its_first_block_without_downloading_the_retired_epoch() {
    let chain = Chain::with_changes(1210, 10, Duration::from_secs(20), |committee, height| {
        let removed = vec![committee.validators.as_slice()[0].public_key];
        (height == 1200).then(|| {
            ValidatorChange::new(committee, removed, vec![build_added_validator(0, 1, "a:1".into())])
        })
    });
    let (mut source, disk) = (chain.boot_node(&chain.build_disk(1205)), SimulatedDisk::new());
    let proof = ChangeProof::from_block(&chain.get_block(1200)).unwrap();
    chain.boot_node(&disk).write_record(BlockRecord::ChangeProof(Arc::new(proof))).unwrap();
    let options = Options { behaviors: vec![Behavior::Honest], is_archive: true, ..Options::default() };
    let mut simulation = Simulation::new(&chain, &disk, options);
    // This takes one second, in which the upstream serves at most about 260 requests.
    simulation.follow_source(&mut source, 1210);
    assert!(simulation.node.get_checked_height() > 0);
    simulation.run_for(&mut source, Duration::from_secs(60));
    assert_eq!(simulation.node.get_checked_height(), 1210);
}

#[test]
fn false_history_header_below_the_tip_does_not_shorten_the_history() {
    let chain = Chain::with_spacing(40, 10, Duration::from_secs(5));
    let (mut peer, disk) = (chain.boot_node(&chain.build_disk(40)), chain.build_disk(30));
    let (mut node, mut manifest) = (chain.boot_node(&disk), peer.request_manifest().unwrap());
    let true_height = manifest.history_header.height;
    Arc::make_mut(&mut manifest).history_header.height = Height(29);
    node.run_job(ExecutionJob::BeginRestore(manifest.clone())).unwrap();
    assert!(
        (0..manifest.chunk_count)
            .all(|index| node.restore_chunk(index, peer.request_chunk(40, index).unwrap()))
    );
    for certified in (31..=40).map(|height| chain.get_block(height)) {
        node.write_record(BlockRecord::Commit { certified, output: None }).unwrap();
    }
    node.run_job(ExecutionJob::FinishRestore).unwrap();
    node.complete_checkpoint().unwrap();
    let checkpoint =
        CheckpointStore::open_store(disk.to_shared()).unwrap().open_checkpoint(Height(40)).unwrap();
    assert_eq!(checkpoint.get_metadata().history_start, true_height);
}
