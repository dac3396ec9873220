//! An in-memory [`Disk`] that loses exactly what POSIX allows it to lose, reproducibly from a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::disk::{Disk, DiskFile, FileIdentity, get_parent_directory};
use crate::frame::trim_padding;

const SECTOR_BYTES: usize = 512;
/// `EIO`.
const MEDIA_ERROR_CODE: i32 = 5;

/// Makes the reads of some files fail with `EIO`, and leaves their content intact.
#[derive(Clone, Debug, Default)]
pub struct ReadFault {
    pub path_prefix: String,
    /// Whether `open_file` fails instead of `read_bytes`.
    pub affects_open: bool,
    /// The number of operations that succeed before the first failure.
    pub success_count: u64,
    /// The number of operations that then fail.
    pub failure_count: u64,
}

#[derive(Default)]
struct Inode {
    /// Unique among the files of a disk and of its copies. It stands for an inode number with a birth time.
    number: u64,
    /// Shared with snapshots until either side changes it.
    bytes: Arc<Vec<u8>>,
    synced_size: usize,
    /// The size at the last failed fsync. Linux marks those pages clean, so no later fsync writes them.
    failed_sync_size: usize,
    /// Bytes below `synced_size` that are only in the page cache, because their fsync failed.
    unwritten_ranges: Vec<Range<usize>>,
    /// The overwrites since the last successful fsync, oldest first.
    unsynced_overwrites: Vec<Overwrite>,
    /// Overwrites that are only in the page cache, because their fsync failed.
    unwritten_overwrites: Vec<Overwrite>,
}

/// The part of an overwrite that lies in one sector.
struct Overwrite {
    offset: usize,
    old_bytes: Vec<u8>,
    has_failed_sync: bool,
}

type SharedInode = Arc<Mutex<Inode>>;
type Namespace = BTreeMap<String, SharedInode>;

/// An atomic change of one directory: a creation, a removal or, with both fields, a rename.
struct DirectoryOperation {
    unlinked_path: Option<String>,
    link: Option<(String, SharedInode)>,
    /// An fsync of the directory has failed since, so no later one makes the operation durable.
    has_failed_sync: bool,
}

#[derive(Default)]
struct DiskState {
    files: Namespace,
    durable_files: Namespace,
    unsynced_operations: Vec<DirectoryOperation>,
    /// Incremented by a power loss, which invalidates all open files.
    generation: u64,
    last_inode_number: u64,
    operation_count: u64,
    first_failing_operation: Option<u64>,
    capacity_bytes: Option<u64>,
    read_fault: Option<ReadFault>,
}

/// Clones are handles to the same disk; `take_snapshot` makes an independent copy.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: SharedInode,
    /// The path at which the file was opened.
    path: String,
    generation: u64,
}

fn build_io_error() -> io::Error {
    io::Error::from_raw_os_error(MEDIA_ERROR_CODE)
}

fn build_synced_inode(number: u64, bytes: Arc<Vec<u8>>) -> SharedInode {
    Arc::new(Mutex::new(Inode { number, synced_size: bytes.len(), bytes, ..Inode::default() }))
}

fn draw_loss_probability(rng: &mut ChaCha8Rng) -> f64 {
    [0.0, 0.1, 0.5, 1.0][rng.random_range(0..4)]
}

impl Inode {
    fn lose_overwrites(&mut self, rng: &mut ChaCha8Rng) {
        if !self.unsynced_overwrites.is_empty() {
            let loss_probability = draw_loss_probability(rng);
            let lost = self.unsynced_overwrites.drain(..).filter(|_| rng.random_bool(loss_probability));
            self.unwritten_overwrites.extend(lost);
        }
        for Overwrite { offset, old_bytes, .. } in self.unwritten_overwrites.drain(..).rev() {
            let bytes = Arc::make_mut(&mut self.bytes).iter_mut().skip(offset);
            bytes.zip(old_bytes).for_each(|(byte, old_byte)| *byte = old_byte);
        }
    }

    fn lose_unsynced_data(&mut self, rng: &mut ChaCha8Rng) {
        self.lose_overwrites(rng);
        self.failed_sync_size = 0;
        for range in self.unwritten_ranges.drain(..) {
            Arc::make_mut(&mut self.bytes)
                .iter_mut()
                .take(range.end)
                .skip(range.start)
                .for_each(|byte| *byte = 0);
        }
        if self.synced_size < self.bytes.len() && rng.random_ratio(3, 4) {
            let bytes = Arc::make_mut(&mut self.bytes);
            if rng.random() {
                bytes.truncate(rng.random_range(self.synced_size..=bytes.len()));
            }
            let loss_probability = draw_loss_probability(rng);
            for sector_index in self.synced_size / SECTOR_BYTES..bytes.len().div_ceil(SECTOR_BYTES) {
                let start = (sector_index * SECTOR_BYTES).max(self.synced_size);
                let end = ((sector_index + 1) * SECTOR_BYTES).min(bytes.len());
                if rng.random_bool(loss_probability) {
                    bytes[start..end].fill(0);
                }
            }
        }
        self.synced_size = self.bytes.len();
    }
}

impl DirectoryOperation {
    fn apply_to(&self, files: &mut Namespace) {
        if let Some(path) = &self.unlinked_path {
            files.remove(path);
        }
        files.extend(self.link.clone());
    }

    /// A file has one name, so a rename also removes the name that a lost earlier rename left.
    fn persist_in(&self, durable_files: &mut Namespace) {
        if let Some((_, linked_inode)) = &self.link {
            durable_files.retain(|_, inode| !Arc::ptr_eq(inode, linked_inode));
        }
        self.apply_to(durable_files);
    }

    fn is_in_directory(&self, directory: &str) -> bool {
        let path = self.unlinked_path.as_ref().or(self.link.as_ref().map(|(path, _)| path));
        path.is_some_and(|path| get_parent_directory(path) == directory)
    }
}

impl DiskState {
    fn count_operation(&mut self) -> io::Result<()> {
        self.operation_count += 1;
        let has_failed = self.first_failing_operation.is_some_and(|first| self.operation_count > first);
        if has_failed { Err(build_io_error()) } else { Ok(()) }
    }

    fn count_read(&mut self, path: &str, is_open: bool) -> io::Result<()> {
        match &mut self.read_fault {
            Some(fault) if fault.affects_open != is_open || !path.starts_with(&fault.path_prefix) => {}
            Some(ReadFault { success_count: count @ 1.., .. }) => *count -= 1,
            Some(ReadFault { failure_count: count @ 1.., .. }) => {
                *count -= 1;
                return Err(build_io_error());
            }
            _ => {}
        }
        Ok(())
    }

    fn change_directory(
        &mut self,
        unlinked_path: Option<&str>,
        link: Option<(&str, SharedInode)>,
    ) -> io::Result<()> {
        self.count_operation()?;
        let operation = DirectoryOperation {
            unlinked_path: unlinked_path.map(str::to_owned),
            link: link.map(|(path, inode)| (path.to_owned(), inode)),
            has_failed_sync: false,
        };
        operation.apply_to(&mut self.files);
        self.unsynced_operations.push(operation);
        Ok(())
    }

    fn create_inode(&mut self, bytes: Arc<Vec<u8>>) -> SharedInode {
        self.last_inode_number += 1;
        build_synced_inode(self.last_inode_number, bytes)
    }

    fn get_inode(&self, path: &str) -> io::Result<SharedInode> {
        self.files.get(path).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn compute_used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }
}

impl SimulatedDisk {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn to_shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    /// Returns an independent disk with the current files, all durable, and no fault. As in a snapshot of a
    /// volume, the files keep their identities. Copies no file data.
    pub fn take_snapshot(&self) -> Self {
        self.clone_files(0)
    }

    /// Like `take_snapshot`, but each file gets a new identity, as from `cp -r` to a new directory.
    pub fn copy_files(&self) -> Self {
        let last_inode_number = self.0.lock().last_inode_number;
        self.clone_files(last_inode_number)
    }

    fn clone_files(&self, inode_number_offset: u64) -> Self {
        let clone_file = |(path, inode): (&String, &SharedInode)| {
            let inode = inode.lock();
            (path.clone(), build_synced_inode(inode.number + inode_number_offset, inode.bytes.clone()))
        };
        let state = self.0.lock();
        let files: Namespace = state.files.iter().map(clone_file).collect();
        let (durable_files, last_inode_number) =
            (files.clone(), state.last_inode_number + inode_number_offset);
        Self(Arc::new(Mutex::new(DiskState {
            files,
            durable_files,
            last_inode_number,
            ..DiskState::default()
        })))
    }

    /// Durably writes the files of `backup` over this disk, as `cp -r` into an existing directory does:
    /// existing files keep their identities, and no file is removed.
    pub fn overwrite_files(&self, backup: &Self) {
        let backup_files = backup.0.lock().files.clone();
        let state = &mut *self.0.lock();
        for (path, backup_inode) in backup_files {
            let bytes = backup_inode.lock().bytes.clone();
            let inode = state.get_inode(&path).unwrap_or_else(|_| state.create_inode(Arc::default()));
            state.durable_files.insert(path.clone(), inode.clone());
            state.files.insert(path, inode.clone());
            let inode = &mut *inode.lock();
            (inode.synced_size, inode.bytes) = (bytes.len(), bytes);
            (inode.unsynced_overwrites, inode.unwritten_overwrites) = Default::default();
        }
    }

    /// Keeps a random subset of the unsynced directory operations and sectors, tears file tails,
    /// invalidates open files, and ends the I/O errors of `fail_after_operations`.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        for operation in state.unsynced_operations.drain(..).filter(|_| rng.random()) {
            operation.persist_in(&mut state.durable_files);
        }
        for inode in state.durable_files.values_mut() {
            inode.lock().lose_unsynced_data(&mut rng);
        }
        state.files = state.durable_files.clone();
        state.generation += 1;
        state.first_failing_operation = None;
    }

    /// Lets `operation_count` more writes, fsyncs and directory operations succeed, then fails all of
    /// them with an I/O error. `None` ends the fault. What a failed fsync covered stays readable until a
    /// power loss, but no later fsync makes it durable.
    pub fn fail_after_operations(&self, operation_count: Option<u64>) {
        let mut state = self.0.lock();
        state.first_failing_operation =
            operation_count.map(|count| state.operation_count.saturating_add(count));
    }

    /// `None` ends the fault. Returns the previous one with the counts that remain.
    pub fn set_read_fault(&self, fault: Option<ReadFault>) -> Option<ReadFault> {
        std::mem::replace(&mut self.0.lock().read_fault, fault)
    }

    /// Returns the number of writes, fsyncs and directory operations so far.
    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// A write past `capacity_bytes` stores what fits and fails. `None` is unlimited.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().compute_used_bytes()
    }

    /// Returns the path and size of every file, in ascending order of path.
    pub fn list_file_sizes(&self) -> Vec<(String, usize)> {
        self.0.lock().files.iter().map(|(path, inode)| (path.clone(), inode.lock().bytes.len())).collect()
    }

    /// Returns the size of a file without the padding that later frames overwrite.
    pub fn get_unpadded_size(&self, path: &str) -> io::Result<usize> {
        Ok(trim_padding(&self.0.lock().get_inode(path)?.lock().bytes).len())
    }

    /// Changes the durable content of a file, also for its open handles.
    pub fn edit_file(&self, path: &str, edit: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let inode = self.0.lock().get_inode(path)?;
        let mut inode = inode.lock();
        edit(Arc::make_mut(&mut inode.bytes));
        inode.synced_size = inode.synced_size.min(inode.bytes.len());
        Ok(())
    }

    /// Flips one random bit of a random file whose path starts with `path_prefix`, never in its padding.
    /// Returns that path.
    pub fn flip_random_bit(&self, path_prefix: &str, seed: u64) -> Option<String> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut files = self.list_file_sizes();
        files.retain(|(path, size)| path.starts_with(path_prefix) && *size > 0);
        let (path, _) = files.get(rng.random_range(0..files.len().max(1)))?;
        let size = self.get_unpadded_size(path).ok()?.max(1);
        self.edit_file(path, |bytes| bytes[rng.random_range(0..size)] ^= 1 << rng.random_range(0..8)).ok()?;
        Some(path.clone())
    }

    fn build_handle(&self, path: &str, inode: SharedInode) -> Box<dyn DiskFile> {
        let generation = self.0.lock().generation;
        Box::new(SimulatedFile { disk: self.clone(), inode, path: path.to_owned(), generation })
    }
}

impl Disk for SimulatedDisk {
    fn generate_secret(&self) -> u64 {
        ChaCha8Rng::seed_from_u64(self.0.lock().last_inode_number).random()
    }

    fn create_directory(&self, _directory: &str) -> io::Result<()> {
        self.0.lock().count_operation()
    }

    fn create_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        let inode = self.0.lock().create_inode(Arc::default());
        self.0.lock().change_directory(None, Some((path, inode.clone())))?;
        Ok(self.build_handle(path, inode))
    }

    fn open_file(&self, path: &str) -> io::Result<Box<dyn DiskFile>> {
        let inode = self.0.lock().get_inode(path)?;
        self.0.lock().count_read(path, true)?;
        Ok(self.build_handle(path, inode))
    }

    fn get_identity(&self, path: &str) -> io::Result<FileIdentity> {
        Ok(FileIdentity {
            inode_number: self.0.lock().get_inode(path)?.lock().number,
            birth_time_nanos: None,
        })
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let state = self.0.lock();
        let prefix = if directory.is_empty() { String::new() } else { format!("{directory}/") };
        let names = state.files.keys().filter_map(|path| path.strip_prefix(&prefix)?.split('/').next());
        Ok(BTreeSet::from_iter(names).into_iter().map(str::to_owned).collect())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.get_inode(from)?;
        state.change_directory(Some(from), Some((to, inode)))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.get_inode(path)?;
        state.change_directory(Some(path), None)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.count_operation().inspect_err(|_| {
            for operation in &mut state.unsynced_operations {
                operation.has_failed_sync |= operation.is_in_directory(directory);
            }
        })?;
        for operation in
            state.unsynced_operations.extract_if(.., |operation| operation.is_in_directory(directory))
        {
            if !operation.has_failed_sync {
                operation.persist_in(&mut state.durable_files);
            }
        }
        Ok(())
    }
}

impl SimulatedFile {
    fn lock_disk(&self) -> io::Result<parking_lot::MutexGuard<'_, DiskState>> {
        Some(self.disk.0.lock())
            .filter(|state| state.generation == self.generation)
            .ok_or_else(|| io::Error::other("the file was opened before a power loss"))
    }
}

impl DiskFile for SimulatedFile {
    fn get_size(&self) -> io::Result<u64> {
        let _state = self.lock_disk()?;
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.count_read(&self.path, false)?;
        io::Read::read_exact(&mut self.inode.lock().bytes.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.count_operation()?;
        let free_bytes =
            state.capacity_bytes.map(|capacity| capacity.saturating_sub(state.compute_used_bytes()));
        let written_count = free_bytes.map_or(bytes.len(), |free_bytes| bytes.len().min(free_bytes as usize));
        Arc::make_mut(&mut self.inode.lock().bytes).extend_from_slice(&bytes[..written_count]);
        if written_count < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn overwrite_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.lock_disk()?.count_operation()?;
        let (inode, range) = (&mut *self.inode.lock(), offset as usize..offset as usize + bytes.len());
        assert!(range.end <= inode.synced_size, "{range:?} exceeds the durable size {}", inode.synced_size);
        for sector_index in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
            let offset = (sector_index * SECTOR_BYTES).max(range.start);
            let old_bytes = inode.bytes[offset..((sector_index + 1) * SECTOR_BYTES).min(range.end)].to_vec();
            inode.unsynced_overwrites.push(Overwrite { offset, old_bytes, has_failed_sync: false });
        }
        Arc::make_mut(&mut inode.bytes)[range].copy_from_slice(bytes);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let result = self.lock_disk()?.count_operation();
        let inode = &mut *self.inode.lock();
        result.inspect_err(|_| {
            inode.failed_sync_size = inode.bytes.len();
            inode.unsynced_overwrites.iter_mut().for_each(|overwrite| overwrite.has_failed_sync = true);
        })?;
        let unwritten = inode.unsynced_overwrites.drain(..).filter(|overwrite| overwrite.has_failed_sync);
        inode.unwritten_overwrites.extend(unwritten);
        if inode.synced_size < inode.failed_sync_size {
            inode.unwritten_ranges.push(inode.synced_size..inode.failed_sync_size);
        }
        inode.synced_size = inode.bytes.len();
        Ok(())
    }
}
