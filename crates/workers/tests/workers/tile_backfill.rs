//! The backfill is pending while the only other node may have a tile that this one lacks. Both have real workers.

use std::sync::LazyLock;
use std::time::Duration;

use jonquil_engine::{Backfill, BackfillAction, BackfillContext, SyncConfig};
use jonquil_storage::{ReadFault, SimulatedDisk};
use jonquil_types::{Counters, Epoch, Height, MonotonicTime, ValidatorIndex};

use crate::harness::{Chain, Node};

const TILE_COUNT: u64 = 11;
const LAST_HEIGHT: u64 = TILE_COUNT * 1024;
const HOLDER: ValidatorIndex = ValidatorIndex(0);
const TICK_INTERVAL: Duration = Duration::from_millis(50);
const OLDEST_TILE_PATH: &str = "accumulator/0/0-0.tile";

/// The chain, and the disk of a holder that has every tile and only the newest blocks.
static FIXTURE: LazyLock<(Chain, SimulatedDisk)> = LazyLock::new(|| {
    let mut chain = Chain::new(LAST_HEIGHT, 10);
    chain.config.retained_blocks = Some(10);
    chain.config.checkpoint_interval = 128.try_into().ok();
    chain.config.segment_bytes = 50_000;
    let disk = chain.build_disk(LAST_HEIGHT);
    (chain, disk)
});

struct Harness {
    node: Node<'static>,
    disk: SimulatedDisk,
    holder: Node<'static>,
    holder_disk: SimulatedDisk,
    backfill: Backfill,
    is_connected: bool,
    now: MonotonicTime,
}

impl Harness {
    /// The node has just restored the snapshot of the holder.
    fn new() -> Self {
        let (chain, holder_disk, disk) = (&FIXTURE.0, FIXTURE.1.take_snapshot(), SimulatedDisk::new());
        let (mut node, mut holder) = (chain.boot_node(&disk), chain.boot_node(&holder_disk));
        node.restore_from(&mut holder).unwrap();
        let backfill = Backfill::new(&SyncConfig::default());
        Self { node, disk, holder, holder_disk, backfill, is_connected: true, now: MonotonicTime(0) }
    }

    fn perform_action(&mut self) {
        let context = BackfillContext {
            now: self.now,
            is_caught_up: true,
            epoch: Epoch(0),
            possible_holders: vec![HOLDER],
            own_index: None,
            connected_peers: Vec::from_iter(self.is_connected.then_some(HOLDER)),
            remote_peers: Vec::new(),
        };
        match self.backfill.poll_action(&context) {
            Some(BackfillAction::RunJob(job)) => {
                self.backfill.finish_job(self.node.workers.backfill.handle_job(job).unwrap())
            }
            Some(BackfillAction::SendRequest(peer, request)) => self.backfill.handle_response(
                peer,
                self.holder.workers.serving.handle_request(request),
                self.now,
            ),
            None => self.now = self.now + TICK_INTERVAL,
        }
    }

    fn get_counter(&self, name: &str) -> u64 {
        let mut counters = Counters::new();
        self.backfill.add_counters(&mut counters, Height(LAST_HEIGHT));
        counters[name]
    }

    /// Returns false if the backfill is still pending after 30 s of virtual time.
    fn run_until_ready(&mut self) -> bool {
        let deadline = self.now + Duration::from_secs(30);
        while self.get_counter("backfill_pending") == 1 && self.now < deadline {
            self.perform_action();
        }
        self.now < deadline
    }

    fn count_complete_tiles(&self) -> u64 {
        let can_prove =
            |index: &u64| self.node.workers.block_prover.prove_heights([Height(index * 1024 + 1)]).is_some();
        (0..TILE_COUNT).filter(can_prove).count() as u64
    }

    /// Completes the backfill first.
    fn restart_without_tile(&mut self, path: &str) {
        self.assert_ready_with_every_tile();
        self.disk.to_shared().remove_file(path).unwrap();
        (self.node, self.backfill) = (FIXTURE.0.boot_node(&self.disk), Backfill::new(&SyncConfig::default()));
    }

    fn assert_ready_with_every_tile(&mut self) {
        assert!(self.run_until_ready());
        assert_eq!(self.count_complete_tiles(), TILE_COUNT);
    }
}

#[test]
fn missing_tile_keeps_the_backfill_pending_while_its_holder_is_disconnected() {
    let mut harness = Harness::new();
    harness.restart_without_tile("accumulator/0/0-9.tile");
    harness.is_connected = false;
    assert!(!harness.run_until_ready());
    harness.is_connected = true;
    harness.backfill.record_connection(HOLDER, harness.now);
    harness.assert_ready_with_every_tile();
}

#[test]
fn restart_finds_a_missing_tile_below_many_complete_ones() {
    let mut harness = Harness::new();
    harness.restart_without_tile(OLDEST_TILE_PATH);
    harness.assert_ready_with_every_tile();
}

#[test]
fn holder_denies_no_tile_that_it_cannot_read() {
    let mut harness = Harness::new();
    let fault =
        ReadFault { path_prefix: OLDEST_TILE_PATH.into(), failure_count: u64::MAX, ..ReadFault::default() };
    harness.holder_disk.set_read_fault(Some(fault));
    assert!(!harness.run_until_ready());
    harness.holder_disk.set_read_fault(None);
    harness.assert_ready_with_every_tile();
}

#[test]
fn denied_tile_ends_the_wait_and_is_still_counted_and_fetched() {
    let mut harness = Harness::new();
    let holder_files = harness.holder_disk.to_shared();
    holder_files.rename_file(OLDEST_TILE_PATH, "moved.tile").unwrap();
    assert!(harness.run_until_ready());
    assert_eq!(
        (harness.count_complete_tiles(), harness.get_counter("backfill_missing_tiles")),
        (TILE_COUNT - 1, 1)
    );
    holder_files.rename_file("moved.tile", OLDEST_TILE_PATH).unwrap();
    harness.backfill.record_connection(HOLDER, harness.now);
    harness.assert_ready_with_every_tile();
    assert_eq!(harness.get_counter("backfill_missing_tiles"), 0);
}
