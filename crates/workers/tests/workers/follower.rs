use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_engine::{Message, SyncResponse};
use jonquil_storage::SimulatedDisk;
use jonquil_types::testing::{build_added_validator, certify_empty_block};
use jonquil_types::*;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::follower_simulation::Behavior::{self, *};
use crate::follower_simulation::{Options, Simulation};
use crate::harness::{Chain, damage_file};

const FAULTY_BEHAVIORS: [Behavior; 6] =
    [Disconnected, Withholding, FalseBodies, FalsePruning, ForgedChunks, FalseChunkCount];
const LAST_HEIGHT: u64 = 200;

fn build_options(behaviors: &[Behavior], snapshot_threshold: u64) -> Options {
    let mut options = Options { behaviors: behaviors.to_vec(), ..Options::default() };
    options.config.sync.snapshot_threshold = Some(snapshot_threshold);
    options
}

/// Returns the executions after the last of three starts. The first two end with a power loss.
fn run_seed(chain: &Chain, seed: u64) -> Vec<(MonotonicTime, Height)> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut behaviors = Vec::from_iter(FAULTY_BEHAVIORS.sample(&mut random, 2).copied().chain([Honest]));
    behaviors.shuffle(&mut random);
    let options = Options { is_archive: random.random_bool(0.25), seed, ..build_options(&behaviors, 20) };
    let (mut source, disk) = (chain.boot_node(&SimulatedDisk::new()), SimulatedDisk::new());
    for _ in 0..2 {
        let height = source.get_checked_height() + random.random_range(0..50);
        source.advance_to(height).unwrap();
        Simulation::new(chain, &disk, options.clone())
            .follow_source(&mut source, height + random.random_range(1..10));
        disk.lose_power(seed);
    }
    let mut simulation = Simulation::new(chain, &disk, options.clone());
    simulation.follow_source(&mut source, LAST_HEIGHT);
    simulation.run_for(&mut source, Duration::from_millis(1500));
    let status = simulation.follower.get_status();
    let description = format!("seed {seed} with {behaviors:?}: {status:?}");
    assert_eq!(
        (status.phase, simulation.node.get_checked_height()),
        (NodePhase::Active, LAST_HEIGHT),
        "{description}"
    );
    assert!(status.counters["pushed_blocks"] > 20, "{description}");
    assert!(!options.is_archive || status.counters["restored_snapshots"] == 0, "{description}");
    assert!(!simulation.rejected_behaviors.contains(&Honest), "{description}");
    let same_heights = simulation.executions.chunk_by(|left, right| left.1 == right.1);
    assert!(same_heights.map(<[_]>::len).max() <= Some(3), "{description}");
    simulation.run_for(&mut source, Duration::from_secs(30));
    assert_eq!(
        simulation.node.workers.block_reader.find_missing_height(Height(LAST_HEIGHT)),
        Height(0),
        "{description}"
    );
    assert_eq!(simulation.follower.get_status().phase, NodePhase::Stalled, "{description}");
    simulation.executions
}

#[test]
fn one_honest_upstream_suffices_across_power_losses() {
    let chain = Chain::new(LAST_HEIGHT, 100);
    let traces = Vec::from_iter((0..100).map(|seed| run_seed(&chain, seed)));
    assert_eq!(traces[0], run_seed(&chain, 0));
}

#[test]
fn follower_is_stalled_while_no_upstream_accepts_submissions() {
    let chain = Chain::new(40, 100);
    let mut source = chain.boot_node(&SimulatedDisk::new());
    let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[Honest; 2], 1000));
    simulation.follow_source(&mut source, 10);
    for (upstream, phase, height, expected_phase) in [
        (0, NodePhase::Stalled, 20, NodePhase::Active),
        (1, NodePhase::Stalled, 30, NodePhase::Stalled),
        (0, NodePhase::Active, 40, NodePhase::Active),
    ] {
        simulation.queue_heartbeat(ValidatorIndex(upstream), phase);
        simulation.follow_source(&mut source, height);
        assert_eq!(simulation.follower.get_status().phase, expected_phase, "height {height}");
    }
}

#[test]
fn slow_disks_of_validators_extend_the_stall_timeout_until_an_upstream_reports_a_stall() {
    for (delay_seconds, second_phase, gap_seconds, expected_phase) in [
        (0, NodePhase::Active, 4, NodePhase::Stalled),
        (6, NodePhase::Active, 4, NodePhase::Active),
        (6, NodePhase::Stalled, 4, NodePhase::Stalled),
        (3600, NodePhase::Active, 19, NodePhase::Stalled),
    ] {
        let chain = Chain::new(10, 100);
        let mut source = chain.boot_node(&SimulatedDisk::new());
        let mut simulation =
            Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[Honest; 2], 1000));
        simulation.follow_source(&mut source, 10);
        simulation.queue_disk_delay(ValidatorIndex(0), Duration::from_secs(delay_seconds));
        simulation.queue_heartbeat(ValidatorIndex(1), second_phase);
        simulation.run_for(&mut source, Duration::from_secs(gap_seconds));
        assert_eq!(simulation.follower.get_status().phase, expected_phase, "delay of {delay_seconds} s");
    }
}

/// The stall timeout is 2 s. With the empty disk, the follower restores the snapshot of the newest block.
#[test]
fn started_follower_counts_the_stall_timeout_from_the_time_of_its_newest_block() {
    let mut chain = Chain::new(40, 100);
    chain.config.checkpoint_interval = NonZeroU64::new(40);
    let (mut source, tip) = (chain.boot_node(&chain.build_disk(40)), chain.get_block(40));
    for stored_height in [40, 0] {
        // The first upstream always claims to be active.
        for (age_seconds, second_phase, expected_phase) in [
            (0, NodePhase::Stalled, NodePhase::Active),
            (3, NodePhase::Stalled, NodePhase::Stalled),
            (3, NodePhase::Active, NodePhase::Active),
            (10, NodePhase::Active, NodePhase::Stalled),
        ] {
            let start_time = tip.block.get_header().time + Duration::from_secs(age_seconds);
            let options = Options { start_time, ..build_options(&[Honest; 2], 20) };
            let mut simulation = Simulation::new(&chain, &chain.build_disk(stored_height), options);
            simulation.queue_heartbeat(ValidatorIndex(1), second_phase);
            for upstream in [0, 1].map(ValidatorIndex) {
                simulation.queue_message(upstream, Message::Certificate(tip.certificate.clone()));
            }
            simulation.run_for(&mut source, Duration::from_millis(1500));
            let EngineStatus { phase, counters, .. } = simulation.follower.get_status();
            assert_eq!(counters["restored_snapshots"], u64::from(stored_height == 0));
            assert_eq!(phase, expected_phase, "stored_height {stored_height}, age_seconds {age_seconds}");
            simulation.run_for(&mut source, Duration::from_secs(2));
            assert_eq!(simulation.follower.get_status().phase, NodePhase::Stalled);
        }
    }
}

#[test]
fn restarted_follower_with_a_fast_clock_reports_no_stall_of_a_healthy_chain() {
    let chain = Chain::new(40, 100);
    let (mut source, tip) = (chain.boot_node(&chain.build_disk(40)), chain.get_block(40));
    let start_time = tip.block.get_header().time + Duration::from_secs(3);
    let options = Options { start_time, ..build_options(&[Honest], 20) };
    let mut simulation = Simulation::new(&chain, &chain.build_disk(40), options);
    simulation.queue_message(ValidatorIndex(0), Message::Certificate(tip.certificate.clone()));
    simulation.run_for(&mut source, Duration::from_millis(1500));
    assert_ne!(simulation.follower.get_status().phase, NodePhase::Stalled, "the follower reports a stall");
}

#[test]
fn follower_that_stays_two_blocks_behind_recovers_at_the_first_height_that_it_was_shown() {
    let chain = Chain::new(20, 100);
    let mut source = chain.boot_node(&SimulatedDisk::new());
    let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[Honest], 1000));
    for (height, expected_phase) in
        [(10, NodePhase::Recovering), (11, NodePhase::Recovering), (12, NodePhase::Active)]
    {
        source.advance_to(height).unwrap();
        simulation
            .queue_message(ValidatorIndex(0), Message::Certificate(chain.get_block(height + 2).certificate));
        simulation.run_for(&mut source, Duration::from_secs(1));
        let status = simulation.follower.get_status();
        assert_eq!((status.height, status.phase), (Height(height), expected_phase));
    }
}

#[test]
fn only_ancestors_of_the_trusted_height_are_accepted_below_it() {
    let chain = Chain::new(100, 100);
    // The history of the checkpoint at height 40 spans the trusted height 38, and that checkpoint precedes height 42.
    for (snapshot_threshold, trusted_height) in [(1000, 38), (20, 38), (20, 42)] {
        let options = build_options(&[ForgedAncestors, Honest], snapshot_threshold);
        let options = Options { trusted_height: Height(trusted_height), ..options };
        let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), options);
        simulation.follow_source(&mut chain.boot_node(&chain.build_disk(40)), 100);
        assert_eq!(simulation.node.get_checked_height(), 100);
        assert!(!simulation.rejected_behaviors.contains(&Honest));
        for height in 1..=100 {
            let stored = simulation.node.workers.block_reader.read_block(Height(height)).unwrap();
            assert!(stored.is_none_or(|stored| stored == chain.get_block(height)), "height {height}");
        }
    }
}

#[test]
fn pushed_body_with_a_change_older_rules_or_an_excessive_cost_is_not_executed() {
    let chain = Chain::new(10, 100);
    let mut simulation =
        Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[ExpensiveBodies], 1000));
    let mut source = chain.boot_node(&SimulatedDisk::new());
    simulation.follow_source(&mut source, 10);
    simulation.run_for(&mut source, Duration::from_secs(1));
    assert_eq!((simulation.node.get_checked_height(), simulation.executions.len()), (10, 10));
}

/// Only the slow upstream has the newer checkpoint, whose chunks would take a minute. Returns how many it has sent
/// after `duration`, and the height of the follower.
fn restore_with_slow_upstream(undelayed_chunk_count: u32, duration: Duration) -> (u32, u64) {
    let mut chain = Chain::new(44, 500_000);
    let [disk, slow_disk] = [35, 40].map(|interval| {
        chain.config.checkpoint_interval = NonZeroU64::new(interval);
        chain.build_disk(43)
    });
    let mut source = chain.boot_node(&disk);
    let mut simulation =
        Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[SlowChunks, Honest], 20));
    let slow_source = simulation.slow_source.insert(chain.boot_node(&slow_disk));
    assert!(slow_source.request_manifest().unwrap().chunk_count >= 20);
    simulation.undelayed_chunk_count = undelayed_chunk_count;
    // Both upstreams connect before the first certificate.
    simulation.run_for(&mut source, Duration::from_millis(100));
    simulation.follow_source(&mut source, 44);
    simulation.run_for(&mut source, duration);
    (simulation.slow_chunk_count, simulation.node.get_checked_height())
}

#[test]
fn follower_leaves_the_snapshot_of_a_slow_upstream() {
    assert_eq!(restore_with_slow_upstream(0, Duration::from_secs(8)), (2, 44));
}

#[test]
fn follower_leaves_the_snapshot_of_an_upstream_that_slows_down() {
    let (chunk_count, height) = restore_with_slow_upstream(6, Duration::from_secs(25));
    assert!(chunk_count >= 9, "{chunk_count}");
    assert_eq!(height, 44);
}

#[test]
fn follower_leaves_a_snapshot_whose_history_only_a_slow_upstream_has() {
    let mut chain = Chain::with_spacing(295, 10, Duration::from_secs(1));
    chain.config.checkpoint_interval = NonZeroU64::new(29);
    let slow_source_disk = chain.build_disk(293);
    (chain.config.checkpoint_interval, chain.config.retained_blocks) = (NonZeroU64::new(28), Some(0));
    let mut source = chain.boot_node(&chain.build_disk(293));
    let mut simulation =
        Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[SlowHistory, Honest], 20));
    simulation.slow_source = Some(chain.boot_node(&slow_source_disk));
    simulation.run_for(&mut source, Duration::from_millis(100));
    simulation.follow_source(&mut source, 295);
    simulation.run_for(&mut source, Duration::from_secs(20));
    assert_eq!(simulation.node.get_checked_height(), 295);
}

#[test]
fn follower_on_a_slow_link_finishes_its_first_restore_although_the_checkpoints_differ() {
    let mut chain = Chain::new(44, 120_000);
    let [mut source, mut newer_source] = [35, 40]
        .map(|interval| {
            chain.config.checkpoint_interval = NonZeroU64::new(interval);
            chain.build_disk(43)
        })
        .map(|disk| chain.boot_node(&disk));
    let chunk_count = newer_source.request_manifest().unwrap().chunk_count;
    let mut simulation =
        Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[SlowChunks, Honest], 20));
    (simulation.slow_source, simulation.undelayed_chunk_count) = (Some(newer_source), u32::MAX);
    simulation.chunk_transfer_time = Duration::from_secs(7);
    simulation.run_for(&mut source, Duration::from_millis(100));
    simulation.follow_source(&mut source, 44);
    // The probe takes one more transfer.
    simulation.run_for(&mut source, simulation.chunk_transfer_time * (chunk_count + 3));
    assert_eq!((simulation.abort_count, simulation.node.get_checked_height()), (0, 44));
}

#[test]
fn source_of_a_forged_snapshot_is_reported() {
    let chain = Chain::new(50, 100);
    for behavior in [ForgedChunks, FalseChunkCount] {
        let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[behavior], 20));
        simulation.follow_source(&mut chain.boot_node(&chain.build_disk(40)), 50);
        assert_eq!(
            (simulation.follower.get_status().counters["restored_snapshots"], simulation.rejected_behaviors),
            (0, vec![behavior])
        );
    }
}

#[test]
fn deleted_block_starts_a_restore_while_another_upstream_is_down_except_on_an_archive() {
    let mut chain = Chain::new(70, 100);
    chain.config.retained_blocks = Some(20);
    for (is_archive, expected_height) in [(false, 70), (true, 0)] {
        let options = Options { is_archive, ..build_options(&[Disconnected, Honest], 1000) };
        let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), options);
        simulation.follow_source(&mut chain.boot_node(&chain.build_disk(40)), 70);
        assert_eq!(simulation.node.get_checked_height(), expected_height);
        assert_eq!(simulation.follower.needs_archive_upstream(), is_archive);
    }
}

/// Both checkpoints of the archive need the damaged block 28, so it starts from the genesis.
#[test]
fn archive_restores_a_snapshot_only_to_pass_a_gap_that_no_upstream_fills() {
    let mut chain = Chain::new(90, 100);
    chain.config.segment_bytes = 1;
    chain.restores_snapshots = false;
    for (first_upstream_height, expected_counts) in [(1, (0, 0)), (20, (1, 1))] {
        let (disk, upstream_disk) = (chain.build_disk(35), chain.build_disk(60));
        for height in [8, 28] {
            damage_file(&disk, &format!("blocks/{:010}.log", height - 1));
        }
        jonquil_storage::remove_segments_below(&upstream_disk, Height(first_upstream_height)).unwrap();
        let options = Options { is_archive: true, ..build_options(&[Honest], 20) };
        let (mut simulation, mut source) =
            (Simulation::new(&chain, &disk, options), chain.boot_node(&upstream_disk));
        assert_eq!(simulation.node.get_checked_height(), 7);
        simulation.follow_source(&mut source, 90);
        simulation.run_for(&mut source, Duration::from_secs(30));
        assert_eq!(simulation.node.get_checked_height(), 90);
        let counters = simulation.follower.get_status().counters;
        assert_eq!((counters["restored_snapshots"], counters["backfill_missing_blocks"]), expected_counts);
    }
}

#[test]
fn no_block_above_the_halt_height_is_executed() {
    let chain = Chain::new(70, 100);
    for initial_height in [0, 50] {
        let mut options = build_options(&[Honest], 20);
        options.config.halt_height = Some(Height(30));
        let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), options);
        simulation.follow_source(&mut chain.boot_node(&chain.build_disk(initial_height)), 70);
        assert_eq!((simulation.node.get_checked_height(), simulation.executions.len()), (30, 30));
    }
}

#[test]
fn change_proof_voids_the_higher_certificate_of_retired_keys() {
    let chain = Chain::new(10, 100);
    let (mut source, old) = (chain.boot_node(&SimulatedDisk::new()), chain.genesis.to_committee());
    let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[Honest; 2], 1000));
    let change = ValidatorChange::new(&old, Vec::new(), vec![build_added_validator(0, 1, "a:1".into())]);
    let last_block = certify_empty_block(0, &old, Height(11), Some(change));
    simulation.follow_source(&mut source, 10);
    for (upstream, message, expected_phase) in [
        (
            1,
            Message::Certificate(certify_empty_block(0, &old, Height(500), None).certificate),
            NodePhase::Syncing,
        ),
        (
            0,
            Message::SyncResponse(SyncResponse::ChangeProofs(Vec::from_iter(ChangeProof::from_block(
                &last_block,
            )))),
            NodePhase::Active,
        ),
    ] {
        simulation.queue_message(ValidatorIndex(upstream), message);
        simulation.run_for(&mut source, Duration::from_millis(100));
        assert_eq!(simulation.follower.get_status().phase, expected_phase);
    }
}

#[test]
fn forged_bodies_of_a_replaced_source_are_no_debt_of_the_next() {
    let chain = Chain::new(12, 100);
    let options = build_options(&[Honest, EarlyFalseBodies, Honest], 1000);
    let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), options);
    let mut source = chain.boot_node(&SimulatedDisk::new());
    simulation.run_for(&mut source, Duration::from_millis(100));
    let mut sources = vec![simulation.follower.get_body_source()];
    for height in 1..=12 {
        simulation.follow_source(&mut source, height);
        sources.push(simulation.follower.get_body_source());
    }
    sources.dedup();
    assert_eq!(sources, [1, 0].map(|index| Some(ValidatorIndex(index))));
}

/// The bodies were in the follower's queue when it replaced their sender.
#[test]
fn queued_bodies_of_a_replaced_source_are_no_debt_of_the_next() {
    let chain = Chain::new(12, 100);
    let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), build_options(&[Honest; 2], 1000));
    let mut source = chain.boot_node(&SimulatedDisk::new());
    simulation.run_for(&mut source, Duration::from_millis(100));
    let body_source = simulation.follower.get_body_source().unwrap();
    for (height, payload) in (1..=8).flat_map(|height| [(height, [0]), (height, [1])]) {
        simulation.queue_body(ValidatorIndex(1 - body_source.0), chain.build_block(height, &payload));
    }
    simulation.run_for(&mut source, Duration::from_millis(100));
    for height in 1..=12 {
        simulation.follow_source(&mut source, height);
        assert_eq!(simulation.follower.get_body_source(), Some(body_source), "height {height}");
    }
}

#[test]
fn source_that_forges_bodies_at_few_heights_is_replaced() {
    let chain = Chain::new(60, 100);
    let options = build_options(&[Honest, OccasionalFalseBodies], 1000);
    let mut simulation = Simulation::new(&chain, &SimulatedDisk::new(), options);
    let mut source = chain.boot_node(&SimulatedDisk::new());
    simulation.run_for(&mut source, Duration::from_millis(100));
    let first_source = simulation.follower.get_body_source();
    simulation.follow_source(&mut source, 60);
    let sources = [first_source, simulation.follower.get_body_source()];
    assert_eq!(sources.map(|source| source.map(|it| it.0)), [Some(1), Some(0)]);
}
