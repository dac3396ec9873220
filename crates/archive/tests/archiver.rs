//! The archiver on a simulated disk, with locations in memory that fail, lie or lose objects.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io, iter};

use bytes::Bytes;
use jonquil_archive::*;
use jonquil_storage::{BlockLog, BundleCatalog, Disk, SimulatedDisk};
use jonquil_types::testing::{
    approve_change, build_added_validator, build_genesis, certify_vote, sign_certificate, sign_transaction,
};
use jonquil_types::*;
use parking_lot::Mutex;
use rangemap::RangeSet;

const LAST_HEIGHT: u64 = 2 * BUNDLE_BLOCK_COUNT + 60;
const ARCHIVED_HEIGHT: u64 = 2 * BUNDLE_BLOCK_COUNT;
/// Holds about 100 blocks.
const SEGMENT_BYTES: u64 = 90_000;

#[derive(Clone)]
struct Chain {
    genesis: Genesis,
    commits: Vec<(CertifiedBlock, ExecutionOutput)>,
    /// Up to this height, the header check of a node proves nothing.
    retired_height: Height,
}

type WriteHook = Box<dyn FnOnce() + Send>;

/// Clones share the objects.
#[derive(Clone, Default)]
struct MemoryLocation {
    objects: Arc<Mutex<BTreeMap<String, Bytes>>>,
    /// The objects that are readable, but that a power loss would remove.
    unsynced_paths: Arc<Mutex<BTreeSet<String>>>,
    /// The objects with a bad sector, until they are written again.
    unreadable_paths: Arc<Mutex<BTreeSet<String>>>,
    /// The objects for which the server returns an error, until they are written again.
    refused_paths: Arc<Mutex<BTreeSet<String>>>,
    /// Each request also counts as an operation of this disk, so that one crash point stops both.
    disk: SimulatedDisk,
    damages_writes: bool,
    /// Runs during the next write of a manifest.
    write_hook: Arc<Mutex<Option<WriteHook>>>,
    /// Whether a read with the short timeout fails.
    is_slow: bool,
    /// The reads that have failed for that reason, and the others.
    read_counts: Arc<Mutex<[usize; 2]>>,
}

struct Node {
    history: HistoryReader,
    archiver: Archiver,
    log: BlockLog,
}

impl fmt::Display for MemoryLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("memory")
    }
}

fn flip_middle_bit(bytes: &[u8]) -> Bytes {
    bytes.iter().enumerate().map(|(index, byte)| byte ^ u8::from(index == bytes.len() / 2)).collect()
}

impl MemoryLocation {
    fn count_request(&self) -> io::Result<()> {
        self.disk.create_directory("").map_err(|_| io::ErrorKind::NotConnected.into())
    }

    fn list_paths(&self, extension: &str) -> Vec<String> {
        self.objects.lock().keys().filter(|path| path.ends_with(extension)).cloned().collect()
    }

    /// Removes the bundles, and keeps the markers.
    fn take_bundles(&self) -> BTreeMap<String, Bytes> {
        self.objects.lock().extract_if(.., |path, _| path.starts_with("blocks/")).collect()
    }

    fn damage_object(&self, extension: &str, index: usize) {
        let path = self.list_paths(extension).remove(index);
        self.objects.lock().entry(path).and_modify(|bytes| *bytes = flip_middle_bit(bytes));
    }
}

impl Location for MemoryLocation {
    fn write_object(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.count_request()?;
        self.unreadable_paths.lock().remove(path);
        self.refused_paths.lock().remove(path);
        if let Some(hook) = self.write_hook.lock().take_if(|_| path.ends_with(".manifest")) {
            hook();
        }
        self.objects
            .lock()
            .insert(path.into(), if self.damages_writes { flip_middle_bit(&bytes) } else { bytes });
        Ok(())
    }

    fn sync_object(&self, path: &str) -> io::Result<()> {
        self.count_request()?;
        self.unsynced_paths.lock().remove(path);
        Ok(())
    }

    fn read_with_short_timeout(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        if !self.is_slow {
            return self.read_object(path, range);
        }
        self.read_counts.lock()[0] += 1;
        Err(io::ErrorKind::NotConnected.into())
    }

    fn read_object(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.read_counts.lock()[1] += 1;
        self.count_request()?;
        if self.unreadable_paths.lock().contains(path) {
            return Err(io::Error::other("bad sector"));
        }
        if self.refused_paths.lock().contains(path) {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        let bytes = self.objects.lock().get(path).cloned().ok_or(io::ErrorKind::NotFound)?;
        let range = range.map_or(0..bytes.len(), |range| range.start as usize..range.end as usize);
        (range.end <= bytes.len()).then(|| bytes.slice(range)).ok_or(io::ErrorKind::InvalidData.into())
    }

    fn list_names(&self, directory: &str) -> io::Result<Vec<String>> {
        self.count_request()?;
        let (objects, prefix) = (self.objects.lock(), format!("{directory}/"));
        let mut names = Vec::from_iter(
            objects.keys().filter_map(|path| Some(path.strip_prefix(&prefix)?.split('/').next()?.to_owned())),
        );
        names.dedup();
        Ok(names)
    }
}

impl Chain {
    /// The chains of all `receipt` values have the same genesis and the same blocks.
    fn new(receipt: u8) -> Arc<Self> {
        Self::with_metadata(receipt, |_| BlockMetadata::default())
    }

    /// `build_metadata` takes the earlier certificates.
    fn with_metadata(receipt: u8, build_metadata: impl Fn(&[Certificate]) -> BlockMetadata) -> Arc<Self> {
        Self::with_length(receipt, LAST_HEIGHT, build_metadata)
    }

    fn with_length(
        receipt: u8,
        block_count: u64,
        build_metadata: impl Fn(&[Certificate]) -> BlockMetadata,
    ) -> Arc<Self> {
        let mut certificates = Vec::new();
        let genesis = build_genesis(0, 1, Duration::from_millis(200), Hash::default());
        let (chain_id, mut history) = (genesis.compute_chain_id(), ValidatorHistory::from_genesis(&genesis));
        let build_commit = |parent_id: &mut BlockId, height| {
            let position = BlockPosition {
                height: Height(height),
                parent_id: *parent_id,
                time: Timestamp(height),
                ..Default::default()
            };
            let block = Block::new(
                position,
                build_metadata(&certificates),
                vec![sign_transaction(chain_id, 0, height, position.time, b"payload")],
            );
            let mut receipts = Receipts::default();
            receipts.push_receipt(&receipt);
            let (receipts_root, events_root) =
                (receipts.build_tree(&block).get_root(), receipts.events.compute_root()?);
            let result = ExecutionResult { receipts_root, events_root, ..Default::default() };
            let ballot = Ballot::Precommit(Some(Decision {
                block_id: block.get_id(),
                result_hash: result.compute_hash(),
            }));
            let certificate = certify_vote(
                0,
                history.get_latest(),
                Vote { height: position.height, round: Round(0), ballot },
            );
            *parent_id = block.get_id();
            certificates.push(certificate.clone());
            let certified = CertifiedBlock { block: block.into(), certificate };
            history.add_block(&certified).unwrap();
            Some((certified, ExecutionOutput { result, receipts }))
        };
        Arc::new(Self {
            commits: (1..=block_count).scan(chain_id.to_genesis_block_id(), build_commit).collect(),
            genesis,
            retired_height: Height(0),
        })
    }

    fn build_disk(&self, first_height: usize) -> SimulatedDisk {
        let disk = SimulatedDisk::new();
        let mut log = BlockLog::open_log(disk.to_shared(), SEGMENT_BYTES).unwrap();
        for (certified, output) in self.commits[first_height - 1..].iter().cloned() {
            log.append_record(&BlockRecord::Commit { certified, output: Some(output.into()) }).unwrap();
        }
        log.sync_records().unwrap();
        disk
    }

    fn start_node(self: &Arc<Self>, disk: &SimulatedDisk, locations: &[MemoryLocation]) -> Node {
        let attach_location =
            |it: &MemoryLocation| Box::new(MemoryLocation { disk: disk.clone(), ..it.clone() }) as _;
        self.start_with_locations(disk, locations.iter().map(attach_location).collect())
    }

    fn start_with_locations(
        self: &Arc<Self>,
        disk: &SimulatedDisk,
        locations: Vec<Box<dyn Location>>,
    ) -> Node {
        let mut log = BlockLog::open_log(disk.to_shared(), SEGMENT_BYTES).unwrap();
        log.sync_records().unwrap();
        let archive =
            Arc::new(Archive::new(locations, BundleCatalog::open_catalog(disk.to_shared()).unwrap()));
        let (blocks, chain) = (log.get_reader().clone(), self.clone());
        let check_headers = move |headers: &[&CertifiedHeader]| {
            let (retired, proven) =
                headers.split_at(headers.partition_point(|it| it.header.height <= chain.retired_height));
            let is_valid =
                proven.iter().all(|it| it.result == chain.commits[it.header.height.0 as usize - 1].1.result);
            is_valid.then(|| retired.iter().map(|it| it.header.height).collect())
        };
        let archiver = Archiver::new(archive.clone(), blocks.clone(), Box::new(check_headers), 0);
        Node { history: HistoryReader { blocks, archive: Some(archive) }, archiver, log }
    }

    fn assert_commits(&self, node: &Node, heights: RangeInclusive<u64>) {
        for height in heights {
            let (certified, output) = self.commits[height as usize - 1].clone();
            assert_eq!(
                node.history.read_commit(Height(height)).unwrap(),
                Some((certified, Some(output))),
                "height {height}"
            );
        }
    }

    /// Returns the end of the verified heights from 1 on, and the faults.
    fn verify_location(&self, location: &dyn Location) -> (u64, Vec<String>) {
        let report = verify_location(location, &self.genesis, |_, _| ()).unwrap();
        (
            report.verified_heights.first().filter(|it| it.start == Height(1)).map_or(0, |it| it.end.0 - 1),
            report.faults,
        )
    }
}

impl Node {
    fn upload_bundles(&self) -> io::Result<()> {
        while self.archiver.upload_next_bundle()? {}
        Ok(())
    }

    fn delete_segments(&self) -> io::Result<()> {
        while self.archiver.delete_next_segment(Height(LAST_HEIGHT))? {}
        Ok(())
    }

    fn import_bundles(&mut self) {
        self.archiver.start_import().unwrap();
        while self.archiver.import_next_bundle().unwrap() {}
    }

    fn confirm_catalog(&mut self) {
        while self.archiver.advance_inventory().unwrap() {}
        assert!(self.archiver.is_catalog_confirmed());
    }

    fn repair_damage(&self) {
        while self.archiver.repair_next_damage().unwrap() {}
    }

    fn get_local_height(&self) -> u64 {
        self.history.blocks.get_earliest_height().unwrap().0
    }

    /// The backfill fetches the lower heights.
    fn get_first_readable_height(&self) -> u64 {
        self.history.archive.as_ref().unwrap().get_readable_heights().first().unwrap().start.0
    }

    fn count_lost_copies(&self) -> u64 {
        self.history.archive.as_ref().unwrap().count_lost_copies()
    }
}

fn create_locations() -> [MemoryLocation; 2] {
    Default::default()
}

#[test]
fn kill_or_power_loss_at_any_step_loses_no_block() {
    let chain = Chain::new(1);
    let initial_disk = chain.build_disk(1);
    for operation_count in 0.. {
        for power_loss_seed in [None, Some(operation_count)] {
            let (disk, locations) = (initial_disk.take_snapshot(), create_locations());
            let node = chain.start_node(&disk, &locations);
            disk.fail_after_operations(Some(operation_count));
            if node.upload_bundles().and_then(|()| node.delete_segments()).is_ok() {
                return assert!(operation_count > 40, "the run has only {operation_count} steps");
            }
            power_loss_seed.map_or_else(|| disk.fail_after_operations(None), |seed| disk.lose_power(seed));
            let node = chain.start_node(&disk, &locations);
            chain.assert_commits(&node, 1..=LAST_HEIGHT);
            for location in locations.iter().filter(|_| node.get_local_height() > 1) {
                assert!(chain.verify_location(location).0 + 1 >= node.get_local_height());
            }
            node.upload_bundles().and_then(|()| node.delete_segments()).unwrap();
            assert!(node.get_local_height() > 400 && node.count_lost_copies() == 0);
            assert_eq!(node.history.get_earliest_height(), Some(Height(1)));
            chain.assert_commits(&node, 1..=LAST_HEIGHT);
            assert_eq!(locations.map(|location| location.take_bundles().len()), [4; 2]);
        }
    }
}

#[test]
fn nothing_is_deleted_while_one_location_returns_other_bytes() {
    let chain = Chain::new(1);
    let (disk, mut locations) = (chain.build_disk(1), create_locations());
    locations[1].damages_writes = true;
    let node = chain.start_node(&disk, &locations);
    assert!(node.upload_bundles().is_err() && node.delete_segments().is_err());
    assert_eq!(node.history.count_unarchived_heights(), LAST_HEIGHT);
    // The same for a location that is added after the upload.
    chain.start_node(&disk, &locations[..1]).upload_bundles().unwrap();
    let node = chain.start_node(&disk, &locations);
    assert!(node.delete_segments().is_err());
    assert_eq!(node.get_local_height(), 1);
}

#[test]
fn deletion_and_audit_replace_lost_copies() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let mut node = chain.start_node(&chain.build_disk(1), &locations);
    node.upload_bundles().unwrap();
    locations.iter().for_each(|location| location.damage_object(".data", 0));
    node.delete_segments().unwrap();
    assert_eq!(node.count_lost_copies(), 2);
    locations[0].take_bundles();
    (0..2).for_each(|_| _ = node.archiver.audit_next_bundle().unwrap());
    assert_eq!(node.count_lost_copies(), 6);
    assert_eq!(
        locations.map(|location| chain.verify_location(&location)),
        [(ARCHIVED_HEIGHT, vec![]), (ARCHIVED_HEIGHT, vec![])]
    );
}

/// The audit starts at the last bundle. A kill has interrupted the repair of the fourth.
#[test]
fn audit_fills_an_incomplete_archive_without_waiting_for_its_sweep() {
    let last_height = 8 * BUNDLE_BLOCK_COUNT;
    let chain = Chain::with_length(1, last_height, |_| BlockMetadata::default());
    let (disk, locations) = (chain.build_disk(1), create_locations());
    chain.start_node(&disk, &locations).upload_bundles().unwrap();
    let (data_paths, manifest_paths) =
        (locations[1].list_paths(".data"), locations[1].list_paths(".manifest"));
    let absent_paths = [&data_paths[..4], &manifest_paths[..3]].concat();
    locations[1].objects.lock().retain(|path, _| !absent_paths.contains(path));
    let mut node = chain.start_node(&disk, &locations);
    while node.archiver.audit_next_bundle().unwrap() {}
    assert_eq!(chain.verify_location(&locations[1]), (last_height, vec![]));

    // A loss during the run is listed once the sweep reaches a part of it.
    locations[0].take_bundles();
    while node.archiver.audit_next_bundle().unwrap() {}
    assert_eq!(chain.verify_location(&locations[0]), (last_height, vec![]));
    assert!(!node.archiver.audit_next_bundle().unwrap());
}

#[test]
fn damaged_or_forged_archive_gives_no_wrong_answer() {
    let (chain, forged_chain, locations) = (Chain::new(1), Chain::new(2), create_locations());
    let (disk, forged_location) = (chain.build_disk(1), MemoryLocation::default());
    chain.start_node(&disk, &locations).delete_segments().unwrap();
    forged_chain
        .start_node(&forged_chain.build_disk(1), std::slice::from_ref(&forged_location))
        .upload_bundles()
        .unwrap();
    for extension in [".data", ".manifest"] {
        for (path, forged_path) in
            locations[0].list_paths(extension).into_iter().zip(forged_location.list_paths(extension))
        {
            locations[0].objects.lock().insert(path, forged_location.objects.lock()[&forged_path].clone());
        }
        let node = chain.start_node(&disk, &locations[..1]);
        assert!((1..node.get_local_height()).all(|height| node.history.read_commit(Height(height)).is_err()));
        assert!(chain.verify_location(&locations[0]).1[0].ends_with("does not match its name"));
        chain.assert_commits(&chain.start_node(&disk, &locations), 1..=LAST_HEIGHT);
    }
    let mut node = chain.start_node(&chain.build_disk(400), &[forged_location]);
    node.import_bundles();
    assert_eq!(node.history.get_lowest_height(), Some(Height(400)));
}

#[test]
fn new_node_imports_a_shared_directory() {
    let (chain, directory) = (Chain::new(1), tempfile::tempdir().unwrap());
    let open_location = |address| {
        Box::new(
            ObjectLocation::new(
                address,
                directory.path(),
                chain.genesis.compute_chain_id(),
                LocationRuntime::new().unwrap(),
            )
            .unwrap(),
        )
    };
    let start_node = |first_height| {
        chain.start_with_locations(&chain.build_disk(first_height), vec![open_location("an archive")])
    };
    let (old_node, mut new_node) = (start_node(1), start_node(300));
    assert!(is_unreachable(&old_node.upload_bundles().unwrap_err()), "the directory does not exist");
    std::fs::create_dir(directory.path().join("an archive")).unwrap();
    // This stores the part of a bundle that the new node has.
    new_node.delete_segments().unwrap();
    assert_eq!(chain.verify_location(&*open_location("an archive")).1, ["the heights 1 to 299 are missing"]);
    old_node.upload_bundles().unwrap();
    new_node.import_bundles();
    assert_eq!(new_node.history.find_missing_height(Height(LAST_HEIGHT)), Height(0));
    chain.assert_commits(&new_node, 1..=LAST_HEIGHT);

    let (archive, run) =
        (new_node.history.archive.unwrap(), Vec::from_iter((0..17 << 20).map(|index| (index % 251) as u8)));
    archive.store_index_run(Hash::default(), &mut &run[..]).unwrap();
    let range = (16 << 20) - 5..(16 << 20) + 5;
    let read_range = |is_intact| {
        archive.read_index_run(Hash::default(), range.start as u64..range.end as u64, &|_| is_intact)
    };
    assert_eq!(read_range(true).unwrap(), run[range.clone()]);
    assert!(read_range(false).is_err());
    let error = archive.read_index_run(Hash::default(), 18 << 20..19 << 20, &|_| true).unwrap_err();
    assert!(!is_unreachable(&error), "a truncated object is damage: {error}");
}

#[test]
fn invalid_address_is_named_without_its_credentials() {
    for (address, expected) in [
        ("ftp://host/path", "archive ftp://host/path: expected a directory or s3://BUCKET/PREFIX"),
        ("s3://bucket?endpoint=http://127.0.0.1:1&access_key_id=a&secret_access_key=b&regoin=c", "regoin"),
    ] {
        let result =
            ObjectLocation::new(address, ".".as_ref(), ChainId::default(), LocationRuntime::new().unwrap());
        let message = result.err().unwrap().to_string();
        assert!(message.contains(expected) && !message.contains("secret"), "{message}");
    }
}

#[test]
fn lost_object_of_a_partly_deleted_bundle_stops_no_deletion_and_can_be_restored() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let mut node = chain.start_node(&chain.build_disk(1), &locations);
    assert!(node.archiver.delete_next_segment(Height(LAST_HEIGHT)).unwrap());
    let (local_height, archive) = (node.get_local_height(), node.history.archive.clone().unwrap());
    archive.verify_copies(Height(1)..Height(257)).unwrap();
    assert!(archive.verify_copies(Height(1)..Height(258)).is_err());
    let backup = locations[0].take_bundles();
    assert!(archive.verify_copies(Height(1)..Height(257)).is_err());
    node.delete_segments().unwrap();
    assert!(node.get_local_height() > 400 && node.count_lost_copies() > 0);
    assert_eq!(node.history.get_earliest_height(), Some(Height(local_height)));
    chain.assert_commits(&node, local_height..=LAST_HEIGHT);
    locations[0].objects.lock().extend(backup);
    node.import_bundles();
    chain.assert_commits(&node, 1..=LAST_HEIGHT);
}

#[test]
fn existing_object_is_synced_before_it_counts_as_a_copy() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    chain.start_node(&chain.build_disk(1), &locations).upload_bundles().unwrap();
    let node = chain.start_node(&chain.build_disk(1), &locations);
    let verify_copies =
        || node.history.archive.as_ref().unwrap().verify_copies(Height(1)..Height(ARCHIVED_HEIGHT));
    let steps: [&dyn Fn() -> io::Result<()>; 3] =
        [&|| node.upload_bundles(), &verify_copies, &|| node.delete_segments()];
    for step in steps {
        let paths = [".data", ".manifest"].into_iter().flat_map(|it| locations[0].list_paths(it));
        *locations[0].unsynced_paths.lock() = paths.collect();
        step().unwrap();
        assert_eq!(*locations[0].unsynced_paths.lock(), BTreeSet::new());
    }
}

#[test]
fn empty_location_is_not_used_until_the_operator_confirms_it() {
    let (chain, volume) = (Chain::new(1), MemoryLocation::default());
    let recorded_disk = chain.build_disk(1);
    chain.start_node(&recorded_disk, std::slice::from_ref(&volume)).archiver.upload_next_bundle().unwrap();
    let (bound_disk, legacy_disk) = (chain.build_disk(1), recorded_disk.take_snapshot());
    chain.start_node(&bound_disk, &[volume]).archiver.bind_locations().unwrap();
    legacy_disk.remove_file("archived/marker.id").unwrap();
    for disk in [recorded_disk, bound_disk, legacy_disk] {
        let mount_point = [MemoryLocation::default()];
        let node = chain.start_node(&disk, &mount_point);
        let message = node.upload_bundles().unwrap_err().to_string();
        assert!(node.delete_segments().is_err() && node.count_lost_copies() > 0);
        assert!(
            node.history
                .archive
                .as_ref()
                .unwrap()
                .store_index_run(Hash::default(), &mut &b"run"[..])
                .is_err()
        );
        assert_eq!((node.get_local_height(), mount_point[0].list_paths("")), (1, vec![]));

        let marker_path = message.split(' ').find_map(|word| word.strip_prefix("CHAIN_ID/")).unwrap();
        mount_point[0].write_object(marker_path, Bytes::new()).unwrap();
        node.delete_segments().unwrap();
        assert_eq!(chain.verify_location(&mount_point[0]), (ARCHIVED_HEIGHT, vec![]));
    }
}

#[test]
fn only_an_old_disk_finds_a_later_bundle() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let node = chain.start_node(&chain.build_disk(1), &locations[1..]);
    node.upload_bundles().unwrap();
    assert!(node.archiver.list_unrecorded_heights().unwrap().is_empty());
    let mut old_chain = Chain::clone(&chain);
    old_chain.commits.truncate(ARCHIVED_HEIGHT as usize - 1);
    let list_heights = |disk| {
        Vec::from_iter(chain.start_node(&disk, &locations).archiver.list_unrecorded_heights().unwrap())
    };
    assert_eq!(list_heights(old_chain.build_disk(1)), [Height(ARCHIVED_HEIGHT)..Height(ARCHIVED_HEIGHT + 1)]);
    // The history of a restore hides no bundle below it.
    assert_eq!(
        list_heights(chain.build_disk(LAST_HEIGHT as usize)),
        [Height(1)..Height(ARCHIVED_HEIGHT + 1)]
    );
}

#[test]
fn interrupted_import_is_found_and_resumes_before_the_first_write() {
    let (chain, locations) = (Chain::new(1), create_locations());
    chain.start_node(&chain.build_disk(1), &locations).upload_bundles().unwrap();
    let disk = chain.build_disk(LAST_HEIGHT as usize);
    let mut node = chain.start_node(&disk, &locations);
    node.archiver.bind_locations().unwrap();
    node.archiver.start_import().unwrap();
    assert!(node.archiver.import_next_bundle().unwrap());
    drop(node);
    let find_bundle = |locations: &[MemoryLocation]| {
        chain.start_node(&disk, locations).archiver.has_older_unrecorded_bundle().ok()
    };
    assert_eq!(find_bundle(&[MemoryLocation::default(), locations[1].clone()]), Some(true));
    assert_eq!(find_bundle(&[MemoryLocation::default()]), None);

    let log = BlockLog::open_log(disk.to_shared(), SEGMENT_BYTES).unwrap();
    let catalog = BundleCatalog::open_catalog(disk.to_shared()).unwrap();
    let archive = Arc::new(Archive::new(vec![Box::new(locations[0].clone())], catalog));
    let mut archiver = Archiver::new(archive, log.get_reader().clone(), Box::new(|_| Some(Vec::new())), 0);
    archiver.start_import().unwrap();
    while archiver.import_next_bundle().unwrap() {}
    assert!(!archiver.has_older_unrecorded_bundle().unwrap());
}

#[test]
fn outage_of_one_archive_suggests_no_interrupted_import() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let disk = chain.build_disk(BUNDLE_BLOCK_COUNT as usize + 1);
    chain.start_node(&disk, &locations).upload_bundles().unwrap();
    for index in 0..locations.len() {
        let mut locations = locations.clone();
        locations[index] = MemoryLocation::default();
        assert!(!chain.start_node(&disk, &locations).archiver.has_older_unrecorded_bundle().unwrap());
    }
}

#[test]
fn listing_fails_unless_every_location_is_identified() {
    let (chain, [volume, other]) = (Chain::new(1), create_locations());
    let disk = chain.build_disk(1);
    chain.start_node(&disk, &[volume.clone(), other.clone()]).upload_bundles().unwrap();
    for (second, is_identified) in [(other, true), (MemoryLocation::default(), false)] {
        let node = chain.start_node(&disk, &[volume.clone(), second]);
        assert_eq!(node.archiver.list_unrecorded_heights().is_ok(), is_identified);
    }
}

#[test]
fn catalog_is_unconfirmed_until_the_heights_of_a_lost_archive_have_left_it() {
    for is_empty in [true, false] {
        let (chain, [lost, other]) = (Chain::new(1), create_locations());
        let disk = chain.build_disk(1);
        chain.start_node(&disk, &[lost.clone(), other.clone()]).delete_segments().unwrap();
        let mut node = chain.start_node(&disk, std::slice::from_ref(&lost));
        assert!(!node.archiver.is_catalog_confirmed());
        assert!(!node.archiver.advance_inventory().unwrap() && node.archiver.is_catalog_confirmed());

        let marker_path = lost.list_paths(".marker").remove(0);
        lost.objects.lock().retain(|path, _| !is_empty && path.contains("0001/") && !path.contains("257/"));
        node.history.archive.as_ref().unwrap().record_failure();
        assert!(node.archiver.advance_inventory().unwrap() && node.archiver.advance_inventory().is_err());
        assert!(!node.archiver.is_catalog_confirmed());
        let mut archiver = chain.start_node(&disk.take_snapshot(), &[lost.clone(), other]).archiver;
        assert!(!archiver.advance_inventory().unwrap() && archiver.is_catalog_confirmed());

        lost.write_object(&marker_path, Bytes::new()).unwrap();
        while node.archiver.advance_inventory().unwrap() {}
        assert!(!node.archiver.advance_inventory().unwrap() && node.archiver.is_catalog_confirmed());
        let find_missing_height = |height| node.history.find_missing_height(Height(height)).0;
        assert_eq!(find_missing_height(LAST_HEIGHT), node.get_local_height() - 1);
        assert_eq!(find_missing_height(BUNDLE_BLOCK_COUNT), if is_empty { BUNDLE_BLOCK_COUNT } else { 0 });
    }
}

#[test]
fn failed_upload_ends_the_wait_only_after_the_first_fill() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let empty_disk = SimulatedDisk::new();
    chain.start_node(&empty_disk, &locations).archiver.begin_first_fill().unwrap();
    assert!(BundleCatalog::open_catalog(empty_disk.to_shared()).unwrap().is_first_fill_pending());

    // A disk with blocks and without the record is that of an upgraded node.
    for is_new_node in [false, true] {
        let disk = chain.build_disk(1);
        BundleCatalog::open_catalog(disk.to_shared()).unwrap().set_first_fill_pending(is_new_node).unwrap();
        let restart_archiver = || {
            let archiver = chain.start_node(&disk, &locations).archiver;
            archiver.begin_first_fill().unwrap();
            archiver
        };
        let archiver = restart_archiver();
        assert!(archiver.must_await_uploads(true), "the catalog is empty");
        assert!(archiver.upload_next_bundle().unwrap());
        archiver.end_first_fill(|| false).unwrap();
        drop(archiver);
        assert_eq!(restart_archiver().must_await_uploads(true), is_new_node);

        restart_archiver().end_first_fill(|| true).unwrap();
        let archiver = restart_archiver();
        assert!(!archiver.must_await_uploads(true) && archiver.must_await_uploads(false));
    }
}

#[test]
fn start_of_the_lost_bundles_outlasts_a_restart() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let disk = chain.build_disk(10);
    let get_lost_height =
        || chain.start_node(&disk, &locations).history.archive.unwrap().get_lowest_lost_height();
    chain.start_node(&disk, &locations).delete_segments().unwrap();
    assert_eq!(get_lost_height(), None);

    let objects = locations[0].take_bundles();
    chain.start_node(&disk, &locations).confirm_catalog();
    assert_eq!(get_lost_height(), Some(Height(10)));

    locations[0].objects.lock().extend(objects);
    chain.start_node(&disk, &locations).import_bundles();
    locations[0].objects.lock().retain(|path, _| !path.contains("257/"));
    let mut node = chain.start_node(&disk, &locations);
    node.confirm_catalog();
    assert_eq!(node.history.find_missing_height(Height(257)), Height(257));
    drop(node);
    assert_eq!(get_lost_height(), Some(Height(10)));
}

#[test]
fn listed_bundle_is_confirmed_only_with_its_manifest_and_its_data() {
    let faults: [fn(&MemoryLocation, String); 4] = [
        |location, path| {
            let bytes = location.objects.lock().remove(&path).unwrap();
            location.objects.lock().insert(path + ".partial", bytes);
        },
        |location, path| location.objects.lock().get_mut(&path).unwrap().truncate(100),
        |location, path| {
            location.objects.lock().entry(path).and_modify(|bytes| *bytes = vec![0; bytes.len()].into());
        },
        |location, path| _ = location.unreadable_paths.lock().insert(path),
    ];
    let chain = Chain::new(1);
    for (fault_index, inject_fault) in faults.iter().enumerate() {
        for (extension, is_imported) in [(".manifest", false), (".data", false), (".data", true)] {
            let (disk, locations) = (chain.build_disk(1), [MemoryLocation::default()]);
            chain.start_node(&disk, &locations).delete_segments().unwrap();
            inject_fault(&locations[0], locations[0].list_paths(extension).remove(0));
            let disk = if is_imported { chain.build_disk(ARCHIVED_HEIGHT as usize + 1) } else { disk };
            let mut node = chain.start_node(&disk, &locations);
            node.archiver.bind_locations().unwrap();
            node.confirm_catalog();
            if is_imported {
                node.import_bundles();
                assert!(!node.archiver.is_catalog_confirmed());
                node.confirm_catalog();
            }
            let case = (fault_index, extension, is_imported);
            assert_eq!(node.get_first_readable_height(), BUNDLE_BLOCK_COUNT + 1, "{case:?}");
        }
    }
}

#[test]
fn loss_or_operator_marker_requires_a_check_of_every_bundle_also_after_a_restart() {
    const BUNDLE_COUNT: u64 = 200;
    let chain = Chain::with_length(1, BUNDLE_COUNT * BUNDLE_BLOCK_COUNT + 200, |_| BlockMetadata::default());
    let (initial_disk, initial_location) = (chain.build_disk(1), MemoryLocation::default());
    let node = chain.start_node(&initial_disk, std::slice::from_ref(&initial_location));
    while node.archiver.delete_next_segment(Height((BUNDLE_COUNT - 1) * BUNDLE_BLOCK_COUNT + 1)).unwrap() {}
    let data_paths = initial_location.list_paths(".data");
    for (has_operator_marker, has_upload) in [(false, false), (true, false), (true, true)] {
        let objects = Arc::new(Mutex::new(initial_location.objects.lock().clone()));
        let locations = [MemoryLocation { objects, ..Default::default() }];
        let (disk, location) = (initial_disk.take_snapshot(), &locations[0]);
        let mut node = chain.start_node(&disk, &locations);
        node.confirm_catalog();
        assert!(location.read_counts.lock()[1] < BUNDLE_COUNT as usize, "an intact archive is only sampled");

        // A sample has at most one of two adjacent bundles.
        let mut lost_indexes = vec![100, 101];
        if has_operator_marker {
            location.write_object(&location.list_paths(".marker")[0], Bytes::new()).unwrap();
        } else {
            lost_indexes.push(0);
        }
        lost_indexes.iter().for_each(|index| _ = location.objects.lock().remove(&data_paths[*index]));
        if has_upload {
            assert!(node.archiver.upload_next_bundle().unwrap());
        } else if !has_operator_marker {
            assert!(node.history.read_commit(Height(1)).is_err());
            node.repair_damage();
            assert!(!node.archiver.is_catalog_confirmed());
        }
        let mut node = chain.start_node(&disk, &locations);
        node.confirm_catalog();
        let heights = node.history.archive.as_ref().unwrap().get_readable_heights();
        let is_lost = |index: &usize| !heights.overlaps(&BundleId(*index as u64).get_heights());
        lost_indexes.sort_unstable();
        assert_eq!(Vec::from_iter((0..data_paths.len()).filter(is_lost)), lost_indexes);
    }
}

#[test]
fn identity_check_replaces_no_operator_marker_without_requiring_a_full_check() {
    let chain = Chain::new(1);
    for fault in ["refused", "unreadable", "equal"] {
        let (disk, locations) = (chain.build_disk(1), create_locations());
        let locations = &locations[..if fault == "equal" { 2 } else { 1 }];
        let node = chain.start_node(&disk, locations);
        node.delete_segments().unwrap();
        let path = locations[0].list_paths(".marker").remove(0);
        locations.iter().for_each(|location| location.write_object(&path, Bytes::new()).unwrap());
        locations[0].refused_paths.lock().extend((fault == "refused").then(|| path.clone()));
        locations[0].unreadable_paths.lock().extend((fault == "unreadable").then(|| path.clone()));
        node.archiver.bind_locations().unwrap();
        let is_replaced = locations.iter().any(|location| !location.objects.lock()[&path].is_empty());
        let is_required = BundleCatalog::open_catalog(disk.to_shared()).unwrap().is_full_check_required();
        assert_eq!([is_replaced, is_required], [true; 2], "{fault}");
    }
}

#[test]
fn outdated_copy_is_not_used_until_it_has_the_newest_bundle_or_is_confirmed() {
    for (has_marker, is_confirmed) in [(true, true), (true, false), (false, false)] {
        let (chain, [volume, copy]) = (Chain::new(1), create_locations());
        let disk = chain.build_disk(1);
        let node = chain.start_node(&disk, std::slice::from_ref(&volume));
        node.archiver.upload_next_bundle().unwrap();
        *copy.objects.lock() = volume.objects.lock().clone();
        copy.objects.lock().retain(|path, _| has_marker || path.starts_with("blocks/"));
        node.upload_bundles().unwrap();

        let mut node = chain.start_node(&disk, std::slice::from_ref(&copy));
        let old_objects = copy.objects.lock().clone();
        assert!(node.delete_segments().is_err() && node.archiver.audit_next_bundle().is_err());
        assert!(node.get_local_height() == 1 && *copy.objects.lock() == old_objects);
        assert_eq!(node.history.count_unarchived_heights(), LAST_HEIGHT - ARCHIVED_HEIGHT);
        match is_confirmed {
            true => copy.write_object(&copy.list_paths(".marker")[0], Bytes::new()).unwrap(),
            false => copy.objects.lock().extend(volume.take_bundles()),
        }
        node.delete_segments().unwrap();
        assert_eq!(chain.verify_location(&copy), (ARCHIVED_HEIGHT, vec![]));
    }
}

/// Forwards each request to `volume` or to `mount_point`.
struct UnmountedLocation {
    volume: MemoryLocation,
    mount_point: MemoryLocation,
    /// The indexes of the requests that reach `mount_point`.
    unmounted_indexes: RangeSet<usize>,
    request_count: Arc<Mutex<usize>>,
}

impl UnmountedLocation {
    fn select_location(&self) -> &MemoryLocation {
        let mut request_count = self.request_count.lock();
        *request_count += 1;
        if self.unmounted_indexes.contains(&(*request_count - 1)) { &self.mount_point } else { &self.volume }
    }
}

impl fmt::Display for UnmountedLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.volume.fmt(formatter)
    }
}

impl Location for UnmountedLocation {
    fn write_object(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.select_location().write_object(path, bytes)
    }

    fn sync_object(&self, path: &str) -> io::Result<()> {
        self.select_location().sync_object(path)
    }

    fn read_object(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.select_location().read_object(path, range)
    }

    fn list_names(&self, directory: &str) -> io::Result<Vec<String>> {
        self.select_location().list_names(directory)
    }

    fn pin_volume(&self) -> io::Result<Option<Box<dyn Location + '_>>> {
        Ok(Some(Box::new(self.select_location().clone())))
    }
}

#[test]
fn unmount_at_any_request_makes_no_archive_of_the_mount_point() {
    let chain = Chain::new(1);
    let initial_disk = chain.build_disk(1);
    for unmount_index in 0.. {
        let (disk, [volume, mount_point]) = (initial_disk.take_snapshot(), create_locations());
        chain.start_node(&disk, std::slice::from_ref(&volume)).archiver.bind_locations().unwrap();
        let request_count = Arc::default();
        let location = UnmountedLocation {
            volume: volume.clone(),
            mount_point: mount_point.clone(),
            unmounted_indexes: iter::once(unmount_index..usize::MAX).collect(),
            request_count: Arc::clone(&request_count),
        };
        _ = chain.start_with_locations(&disk, vec![Box::new(location)]).upload_bundles();
        if *request_count.lock() <= unmount_index {
            return assert!(unmount_index > 20, "the uploads have only {unmount_index} requests");
        }
        for is_mounted in [false, true, false] {
            let location = if is_mounted { &volume } else { &mount_point };
            let node = chain.start_node(&disk, std::slice::from_ref(location));
            let result = node.archiver.bind_locations().and_then(|()| node.archiver.upload_next_bundle());
            assert_eq!(result.is_ok(), is_mounted, "unmount after {unmount_index} requests: {result:?}");
        }
    }
}

#[test]
fn unreadable_marker_is_replaced_only_beside_the_newest_bundle() {
    for is_refused in [true, false] {
        let (chain, [volume, copy]) = (Chain::new(1), create_locations());
        let disk = chain.build_disk(1);
        let node = chain.start_node(&disk, std::slice::from_ref(&volume));
        node.archiver.upload_next_bundle().unwrap();
        *copy.objects.lock() = volume.objects.lock().clone();
        node.upload_bundles().unwrap();
        for (location, is_current) in [(copy, false), (volume, true)] {
            let paths = if is_refused { &location.refused_paths } else { &location.unreadable_paths };
            paths.lock().extend(location.list_paths(".marker"));
            let result = chain.start_node(&disk, std::slice::from_ref(&location)).archiver.bind_locations();
            assert_eq!([result.is_ok(), paths.lock().is_empty()], [is_current; 2]);
        }
    }
}

#[test]
fn refused_read_of_the_marker_or_the_newest_manifest_is_no_lost_copy() {
    for (extension, removed_extension) in
        [("", None), (".marker", Some(".manifest")), (".manifest", Some(".marker"))]
    {
        for is_refused in [true, false] {
            let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
            let (node, location) = (chain.start_node(&chain.build_disk(1), &locations), &locations[0]);
            node.upload_bundles().unwrap();
            let objects = location.objects.lock().clone();
            location.objects.lock().retain(|path, _| removed_extension.is_none_or(|it| !path.ends_with(it)));
            let paths = if is_refused { &location.refused_paths } else { &location.unreadable_paths };
            paths.lock().extend(location.list_paths(extension));
            let error = node.archiver.bind_locations().unwrap_err();
            assert!(is_unreachable(&error) && !error.to_string().contains("lacks"), "{extension}: {error}");
            paths.lock().clear();
            *location.objects.lock() = objects;
            node.archiver.bind_locations().unwrap();
            assert_eq!(node.count_lost_copies(), 0);
        }
    }
}

#[test]
fn archive_without_markers_is_adopted_by_its_bundles() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let disk = chain.build_disk(1);
    chain.start_node(&disk, &locations).upload_bundles().unwrap();
    disk.remove_file("archived/marker.id").unwrap();
    locations.iter().for_each(|it| it.objects.lock().retain(|path, _| path.starts_with("blocks/")));
    let node = chain.start_node(&disk, &locations);
    node.delete_segments().unwrap();
    assert!(node.get_local_height() > 400 && node.count_lost_copies() == 0);
}

#[test]
fn two_addresses_of_one_archive_are_refused_and_a_copy_is_accepted() {
    let (chain, [original, copy]) = (Chain::new(1), create_locations());
    let disk = chain.build_disk(1);
    chain.start_node(&disk, std::slice::from_ref(&original)).upload_bundles().unwrap();
    let node = chain.start_node(&disk, &[original.clone(), original.clone()]);
    let prune_result = node.history.archive.as_ref().unwrap().verify_copies(Height(1)..Height(2));
    for result in [prune_result, node.delete_segments()] {
        assert!(result.unwrap_err().to_string().contains("are the same archive"));
    }
    assert_eq!(node.get_local_height(), 1);

    *copy.objects.lock() = original.objects.lock().clone();
    let node = chain.start_node(&disk, &[original, copy]);
    node.delete_segments().unwrap();
    assert!(node.get_local_height() > 400);
}

#[test]
fn unreadable_object_is_a_lost_copy_only_if_the_marker_is_readable() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let node = chain.start_node(&chain.build_disk(1), &locations);
    node.upload_bundles().unwrap();
    *locations[0].unreadable_paths.lock() = locations[0].list_paths("").into_iter().collect();
    assert!(is_unreachable(&node.history.archive.as_ref().unwrap().read_commit(Height(1)).unwrap_err()));
    assert_eq!(node.count_lost_copies(), 0);

    *locations[0].unreadable_paths.lock() = locations[0].list_paths(".data").into_iter().collect();
    node.delete_segments().unwrap();
    assert_eq!(node.count_lost_copies(), 2);
    chain.assert_commits(&node, 1..=LAST_HEIGHT);
}

#[test]
fn refused_object_stays_archived() {
    for extension in [".data", ".manifest"] {
        let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
        let disk = chain.build_disk(1);
        chain.start_node(&disk, &locations).delete_segments().unwrap();
        let mut node = chain.start_node(&disk, &locations);
        *locations[0].refused_paths.lock() = locations[0].list_paths(extension).into_iter().collect();
        assert!(node.history.read_commit(Height(1)).is_err());
        _ = (node.archiver.repair_next_damage(), node.archiver.audit_next_bundle());
        assert_eq!(node.history.find_missing_height(Height(LAST_HEIGHT)), Height(0), "{extension}");
        assert_eq!(node.count_lost_copies(), 0);
        locations[0].refused_paths.lock().clear();
        chain.assert_commits(&node, 1..=LAST_HEIGHT);
    }
}

#[test]
fn transient_read_errors_remove_no_archived_height() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let disk = chain.build_disk(1);
    chain.start_node(&disk, &locations).delete_segments().unwrap();
    let node = chain.start_node(&disk, &locations);
    *locations[0].unreadable_paths.lock() = locations[0].list_paths(".data").into_iter().collect();
    assert!(node.history.read_commit(Height(1)).is_err());
    _ = node.archiver.repair_next_damage();
    locations[0].unreadable_paths.lock().clear();
    let missing_height = node.history.find_missing_height(Height(LAST_HEIGHT));
    assert_eq!(missing_height, Height(0), "the heights are no longer archived");
    chain.assert_commits(&node, 1..=LAST_HEIGHT);
    assert_eq!(node.get_first_readable_height(), BUNDLE_BLOCK_COUNT + 1);
    node.repair_damage();
    assert_eq!(node.get_first_readable_height(), 1);
}

#[test]
fn unreadable_only_copy_is_replaced_after_a_backfill() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let node = chain.start_node(&chain.build_disk(1), &locations);
    node.delete_segments().unwrap();
    locations[0].unreadable_paths.lock().insert(locations[0].list_paths(".data").remove(0));
    assert!(node.history.read_commit(Height(1)).is_err() && node.archiver.repair_next_damage().is_err());
    let mut writer = node.log.create_backfill_writer();
    for (certified, output) in chain.commits[..node.get_first_readable_height() as usize - 1].iter().rev() {
        writer.append_commit(certified, output).unwrap();
    }
    writer.seal_segment().unwrap();
    node.repair_damage();
    assert_eq!(chain.verify_location(&locations[0]), (ARCHIVED_HEIGHT, vec![]));
    assert_eq!(node.get_first_readable_height(), 1);
}

#[test]
fn refused_or_unreadable_manifest_fails_an_import() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    chain.start_node(&chain.build_disk(1), &locations).upload_bundles().unwrap();
    for paths in [&locations[0].refused_paths, &locations[0].unreadable_paths] {
        paths.lock().extend(locations[0].list_paths(".manifest"));
        let mut node = chain.start_node(&chain.build_disk(LAST_HEIGHT as usize), &locations);
        node.archiver.start_import().unwrap();
        assert!(node.archiver.import_next_bundle().is_err());
        paths.lock().clear();
    }
}

#[test]
fn volume_that_is_unmounted_after_the_listing_fails_an_import() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    chain.start_node(&chain.build_disk(1), &locations).upload_bundles().unwrap();
    let mut node = chain.start_node(&chain.build_disk(LAST_HEIGHT as usize), &locations);
    node.archiver.bind_locations().unwrap();
    node.archiver.start_import().unwrap();
    let objects = std::mem::take(&mut *locations[0].objects.lock());
    assert!(node.archiver.import_next_bundle().is_err());
    *locations[0].objects.lock() = objects;
    // The first pass ends the failed search.
    node.import_bundles();
    node.import_bundles();
    chain.assert_commits(&node, 1..=ARCHIVED_HEIGHT);
}

#[test]
fn search_without_an_error_is_complete_despite_an_unmount_at_any_request() {
    let (chain, volume) = (Chain::new(1), MemoryLocation::default());
    chain.start_node(&chain.build_disk(1), std::slice::from_ref(&volume)).upload_bundles().unwrap();
    let initial_disk = chain.build_disk(LAST_HEIGHT as usize);
    chain.start_node(&initial_disk, std::slice::from_ref(&volume)).archiver.bind_locations().unwrap();
    let (expected_heights, mut failures) =
        (RangeSet::from_iter([Height(1)..Height(ARCHIVED_HEIGHT + 1)]), Vec::new());
    for unmount_index in 0.. {
        let request_count = Arc::new(Mutex::new(0));
        for unmounted_count in [1, 2, 3, 5, 1000] {
            *request_count.lock() = 0;
            let location = UnmountedLocation {
                volume: volume.clone(),
                mount_point: MemoryLocation::default(),
                unmounted_indexes: iter::once(unmount_index..unmount_index + unmounted_count).collect(),
                request_count: request_count.clone(),
            };
            let mut node =
                chain.start_with_locations(&initial_disk.take_snapshot(), vec![Box::new(location)]);
            let mut run_search = || {
                node.archiver.start_import()?;
                let unrecorded_heights = node.archiver.list_unrecorded_heights()?;
                while node.archiver.import_next_bundle()? {}
                io::Result::Ok([
                    unrecorded_heights,
                    node.history.archive.as_ref().unwrap().get_readable_heights(),
                ])
            };
            match run_search() {
                Ok(heights) if heights.iter().all(|it| *it == expected_heights) => {}
                Err(_) if *request_count.lock() > unmount_index => {}
                result => failures.push((unmount_index, unmounted_count, result)),
            }
        }
        if *request_count.lock() <= unmount_index {
            return assert!(
                failures.is_empty() && unmount_index > 8,
                "{unmount_index} requests: {failures:?}"
            );
        }
    }
}

#[test]
fn search_is_complete_despite_two_unmounts() {
    let (chain, volume) = (Chain::new(1), MemoryLocation::default());
    chain.start_node(&chain.build_disk(1), std::slice::from_ref(&volume)).upload_bundles().unwrap();
    let initial_disk = chain.build_disk(LAST_HEIGHT as usize);
    chain.start_node(&initial_disk, std::slice::from_ref(&volume)).archiver.bind_locations().unwrap();
    for (index, distance) in (0..).flat_map(|index| [2, 3, 4].map(|distance| (index, distance))) {
        let request_count = Arc::new(Mutex::new(0));
        let location = UnmountedLocation {
            volume: volume.clone(),
            mount_point: MemoryLocation::default(),
            unmounted_indexes: [index, index + distance].map(|index| index..index + 1).into(),
            request_count: request_count.clone(),
        };
        let mut node = chain.start_with_locations(&initial_disk.take_snapshot(), vec![Box::new(location)]);
        let mut run_search = || {
            node.archiver.start_import()?;
            node.archiver.list_unrecorded_heights()?;
            while node.archiver.import_next_bundle()? {}
            io::Result::Ok(node.history.archive.as_ref().unwrap().get_readable_heights())
        };
        let is_complete =
            run_search().map(|it| it == RangeSet::from_iter([Height(1)..Height(ARCHIVED_HEIGHT + 1)]));
        if *request_count.lock() <= index {
            return assert!(is_complete.unwrap());
        }
        assert!(is_complete.unwrap_or(true), "a search without an error missed a bundle at request {index}");
    }
}

#[test]
fn two_unmounts_count_no_copy_as_lost() {
    let (chain, volume) = (Chain::new(1), MemoryLocation::default());
    let disk = chain.build_disk(1);
    chain.start_node(&disk, std::slice::from_ref(&volume)).delete_segments().unwrap();
    for (first_index, second_index) in (0..3).flat_map(|index| (index + 2..8).map(move |it| (index, it))) {
        let location = UnmountedLocation {
            volume: volume.clone(),
            mount_point: MemoryLocation::default(),
            unmounted_indexes: [first_index, second_index].map(|index| index..index + 1).into(),
            request_count: Arc::default(),
        };
        let node = chain.start_with_locations(&disk.take_snapshot(), vec![Box::new(location)]);
        let result = node.history.read_commit(Height(1));
        assert!(result.as_ref().map_or_else(is_unreachable, Option::is_some), "{result:?}");
        assert_eq!(node.count_lost_copies(), 0, "requests {first_index} and {second_index}");
    }
}

#[test]
fn refused_object_is_replaced_from_another_copy() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let node = chain.start_node(&chain.build_disk(1), &locations);
    node.delete_segments().unwrap();
    *locations[0].refused_paths.lock() = locations[0].list_paths(".data").into_iter().collect();
    chain.assert_commits(&node, 1..=LAST_HEIGHT);
    node.repair_damage();
    assert!(locations[0].refused_paths.lock().is_empty());
}

#[test]
fn damage_that_a_read_finds_is_repaired() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let disk = chain.build_disk(1);
    chain.start_node(&disk, &locations).delete_segments().unwrap();
    let node = chain.start_node(&disk, &locations);
    let (archive, run) = (node.history.archive.clone().unwrap(), vec![7; 100]);
    archive.store_index_run(Hash::default(), &mut &run[..]).unwrap();
    let intact_objects = locations[0].objects.lock().clone();
    locations[0].damage_object(".data", 0);
    locations[0].damage_object(".manifest", 1);
    locations[0].damage_object("/0", 0);
    // The damage outside the range that is read must not spread to the first location.
    let run_path = locations[1].list_paths("/0").remove(0);
    locations[1].objects.lock().insert(run_path, [&[0], &run[1..]].concat().into());

    chain.assert_commits(&node, 1..=LAST_HEIGHT);
    archive.read_index_run(Hash::default(), 40..60, &|bytes| *bytes == run[40..60]).unwrap();
    node.repair_damage();
    assert!(*locations[0].objects.lock() == intact_objects);
}

#[test]
fn lost_manifest_is_replaced_by_that_of_another_node() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let disk = chain.build_disk(1);
    chain.start_node(&disk, &locations).delete_segments().unwrap();
    let own_path = locations[0].list_paths(".manifest").remove(0);
    locations[0].objects.lock().remove(&own_path);
    let mut other_chain = Chain::clone(&chain);
    let certificate = &mut other_chain.commits[0].0.certificate;
    let vote = Vote { round: Round(1), ..certificate.vote };
    *certificate = sign_certificate(0, chain.genesis.compute_chain_id(), vote, [ValidatorIndex(0)]);
    let other_chain = Arc::new(other_chain);
    other_chain.start_node(&other_chain.build_disk(1), &locations).upload_bundles().unwrap();

    let node = chain.start_node(&disk, &locations);
    assert!(node.history.read_commit(Height(1)).is_err());
    node.repair_damage();
    other_chain.assert_commits(&node, 1..=LAST_HEIGHT);
}

#[test]
fn height_without_an_intact_copy_is_missing_until_its_object_returns() {
    let (chain, locations) = (Chain::new(1), [MemoryLocation::default()]);
    let mut node = chain.start_node(&chain.build_disk(1), &locations);
    node.delete_segments().unwrap();
    let path = locations[0].list_paths(".data").remove(0);
    let backup = locations[0].objects.lock().remove(&path).unwrap();
    assert!(node.history.read_commit(Height(1)).is_err());
    node.repair_damage();
    node.import_bundles();
    assert_eq!(node.history.find_missing_height(Height(LAST_HEIGHT)), Height(BUNDLE_BLOCK_COUNT));
    locations[0].objects.lock().insert(path, backup);
    node.import_bundles();
    chain.assert_commits(&node, 1..=LAST_HEIGHT);
}

#[test]
fn retired_blocks_are_imported_by_their_links() {
    let include_certificate = |certificates: &[Certificate]| BlockMetadata {
        certificate: certificates.iter().nth_back(3).cloned(),
        ..BlockMetadata::default()
    };
    let chain = Chain::with_metadata(1, include_certificate);
    let chain = Arc::new(Chain { retired_height: Height(400), ..Chain::clone(&chain) });
    let other_blocks = Chain::with_metadata(2, include_certificate);
    let other_receipts = Chain::with_metadata(2, |certificates| {
        chain.commits[certificates.len()].0.block.get_metadata().clone()
    });
    for (source, forged_height, expected_height) in [
        (&chain, 1, 1),
        (&other_blocks, 100, 257),
        (&other_blocks, 256, 257),
        (&other_receipts, 100, 257),
        (&other_receipts, 256, 257),
    ] {
        let (mut archived_chain, locations) = (Chain::clone(&chain), [MemoryLocation::default()]);
        archived_chain.commits[forged_height - 1] = source.commits[forged_height - 1].clone();
        // The forged block has the true result, so that only its ID reveals it.
        let (certified, output) = &mut archived_chain.commits[forged_height - 1];
        if Arc::ptr_eq(source, &other_blocks) {
            *output = chain.commits[forged_height - 1].1.clone();
            let decision =
                Decision { block_id: certified.block.get_id(), result_hash: output.result.compute_hash() };
            certified.certificate.vote.ballot = Ballot::Precommit(Some(decision));
        }
        let archived_chain = Arc::new(archived_chain);
        archived_chain.start_node(&archived_chain.build_disk(1), &locations).upload_bundles().unwrap();
        let mut node = chain.start_node(&chain.build_disk(500), &locations);
        node.import_bundles();
        assert_eq!(node.history.get_lowest_height(), Some(Height(expected_height)), "{forged_height}");
        chain.assert_commits(&node, expected_height..=LAST_HEIGHT);
    }
}

#[test]
fn verification_names_a_missing_change_and_accepts_a_partial_manifest() {
    let committee = Chain::new(1).genesis.to_committee();
    let change =
        ValidatorChange::new(&committee, Vec::new(), vec![build_added_validator(0, 1, "a:1".into())]);
    let change = Arc::new(approve_change(0, &committee, change));
    let chain = Chain::with_metadata(1, |certificates| BlockMetadata {
        validator_change: (certificates.len() == 99).then(|| change.clone()),
        ..BlockMetadata::default()
    });
    let locations = [MemoryLocation::default()];
    for first_height in [200, 190, 180, 170, 160] {
        chain.start_node(&chain.build_disk(first_height), &locations).delete_segments().unwrap();
    }
    let faults = chain.verify_location(&locations[0]).1;
    assert_eq!((faults.len(), faults[0].as_str()), (2, "the heights 1 to 159 are missing"), "{faults:?}");
    assert!(faults[1].starts_with("the heights 160 to 512 cannot be verified"), "{faults:?}");

    chain.start_node(&chain.build_disk(1), &locations).upload_bundles().unwrap();
    assert_eq!(chain.verify_location(&locations[0]), (ARCHIVED_HEIGHT, vec![]));
}

#[test]
fn pruning_continues_after_a_segment_that_is_not_archived() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let disk = chain.build_disk(100);
    let node = chain.start_node(&disk, &locations);
    node.upload_bundles().unwrap();
    let report = node.history.archive.unwrap().prune_segments(&disk, Height(LAST_HEIGHT)).unwrap();
    assert!(
        report.deleted_segment_count > 0 && report.unarchived_segment_count > 0 && report.error.is_none(),
        "{report:?}"
    );
    let node = chain.start_node(&disk, &locations);
    assert!(!node.history.blocks.has_block(Height(400)));
    chain.assert_commits(&node, 100..=LAST_HEIGHT);
}

#[test]
fn slow_location_is_awaited_only_if_no_other_has_the_object() {
    let (chain, mut locations) = (Chain::new(1), create_locations());
    let disk = chain.build_disk(1);
    chain.start_node(&disk, &locations).delete_segments().unwrap();
    (locations[0].is_slow, locations[0].read_counts) = (true, Arc::default());
    let node = chain.start_node(&disk, &locations);
    chain.assert_commits(&node, 1..=10);
    assert_eq!(*locations[0].read_counts.lock(), [1, 0]);
    locations[1].take_bundles();
    chain.assert_commits(&node, 1..=10);
    chain.assert_commits(&chain.start_node(&disk, &locations), 1..=10);
}

#[test]
fn sequential_reads_share_requests_and_are_verified() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let node = chain.start_node(&chain.build_disk(1), &locations);
    node.delete_segments().unwrap();
    locations[0].damage_object(".data", 0);
    for height in [1, 400] {
        node.history.read_certified_header(Height(height)).unwrap();
    }
    locations.iter().for_each(|location| *location.read_counts.lock() = [0; 2]);
    for height in 1..=400 {
        node.history.archive.as_ref().unwrap().read_ahead(Height(height)).unwrap();
        chain.assert_commits(&node, height..=height);
    }
    // The first block, one window of each bundle, and both copies of the damaged block.
    assert_eq!(locations.each_ref().map(|location| location.read_counts.lock()[1]), [4, 1]);
    assert_eq!(node.count_lost_copies(), 1);
}

#[test]
fn block_that_is_backfilled_during_a_deletion_stays_until_it_is_archived() {
    let (chain, location) = (Chain::new(0), MemoryLocation::default());
    let node = chain.start_node(&chain.build_disk(101), std::slice::from_ref(&location));
    let (mut writer, (certified, output)) = (node.log.create_backfill_writer(), chain.commits[99].clone());
    *location.write_hook.lock() = Some(Box::new(move || {
        writer.append_commit(&certified, &output).unwrap();
        writer.seal_segment().unwrap();
    }));
    node.delete_segments().unwrap();
    assert!(node.get_local_height() > BUNDLE_BLOCK_COUNT);
    chain.assert_commits(&node, 100..=LAST_HEIGHT);
}

#[test]
fn descending_commits_keep_their_limits_and_are_verified() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let node = chain.start_node(&chain.build_disk(1), &locations);
    node.delete_segments().unwrap();
    locations[0].damage_object(".data", 0);
    let archive = node.history.archive.as_ref().unwrap();
    for (height, max_count, max_bytes, expected_count) in
        [(256, 999, 1 << 20, 256), (260, 999, 1 << 20, 4), (200, 10, 1 << 20, 10), (200, 10, 1, 1)]
    {
        let commits = archive.read_descending_commits(Height(height as u64), max_count, max_bytes).unwrap();
        assert!(
            commits.iter().eq(chain.commits[..height].iter().rev().take(expected_count)),
            "height {height}"
        );
    }
}

#[test]
fn verification_calls_no_refused_height_missing() {
    let (chain, [location, _]) = (Chain::new(1), create_locations());
    chain.start_node(&chain.build_disk(1), std::slice::from_ref(&location)).upload_bundles().unwrap();
    location.refused_paths.lock().insert(location.list_paths(".data").remove(0));
    assert_eq!(
        chain.verify_location(&location).1[1..],
        ["the heights 1 to 256 could not be read, and may be intact"]
    );
}

/// Only the second bundle is available elsewhere, so only it is read completely.
#[test]
fn search_for_lost_heights_reads_the_archive_and_fails_without_an_answer() {
    let (chain, locations) = (Chain::new(1), create_locations());
    let (disk, heights) =
        (chain.build_disk(1), RangeSet::from_iter([Height(1)..Height(ARCHIVED_HEIGHT + 1)]));
    let node = chain.start_node(&disk, &locations);
    node.upload_bundles().unwrap();
    let find_lost_heights = |node: &Node| {
        let source_heights = RangeSet::from_iter([BundleId(1).get_heights()]);
        let (lost_heights, result) =
            node.history.archive.as_ref().unwrap().find_lost_heights(&heights, &source_heights);
        (lost_heights, result.is_ok())
    };
    let data_paths = locations[0].list_paths(".data");
    locations[0].objects.lock().retain(|path, _| !data_paths.contains(path));
    assert_eq!(find_lost_heights(&node), (RangeSet::new(), true));
    locations[1].damage_object(".data", 1);
    locations[1].unreadable_paths.lock().insert(data_paths[0].clone());
    assert_eq!(find_lost_heights(&node), (heights.clone(), true));

    locations[1].unreadable_paths.lock().clear();
    locations[1].refused_paths.lock().insert(data_paths[0].clone());
    assert_eq!(find_lost_heights(&node), (heights.clone(), true), "one lost copy and no other suffice");
    locations[0].refused_paths.lock().insert(data_paths[0].clone());
    assert_eq!(find_lost_heights(&node), ([BundleId(1).get_heights()].into_iter().collect(), false));
    let mount_points = create_locations();
    assert_eq!(find_lost_heights(&chain.start_node(&disk, &mount_points)), (RangeSet::new(), false));
}

#[test]
fn superseded_manifest_without_its_data_is_no_fault() {
    let (chain, [location, other]) = (Chain::new(1), create_locations());
    let node = chain.start_node(&chain.build_disk(100), std::slice::from_ref(&other));
    node.upload_bundles().and_then(|()| node.delete_segments()).unwrap();
    let partial_manifest = other.take_bundles().into_iter().find(|it| it.0.ends_with(".manifest"));
    location.objects.lock().extend(partial_manifest);
    assert_eq!(chain.verify_location(&location).1.len(), 1);
    chain.start_node(&chain.build_disk(1), std::slice::from_ref(&location)).upload_bundles().unwrap();
    assert_eq!(location.list_paths(".manifest").len(), 3);
    assert_eq!(chain.verify_location(&location), (ARCHIVED_HEIGHT, vec![]));
}
