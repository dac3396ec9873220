//! The disk part of the index: immutable runs, and a manifest that lists them together with the progress.
//!
//! Replacing the manifest is the only commit, so the progress always matches the entries. Runs of adjacent heights
//! are merged on other threads, and retention deletes whole runs.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Height, Timestamp, encode_value, hash_parts};

use super::RunArchive;
use super::directory::{remove_indexes, remove_path};
use super::progress::Progress;
use super::run::{MAX_MERGE_COUNT, Run, RunDescriptor, RunDirectory, RunFile, StoredRun};

/// Part of the name of the store's directory. An index of another version is deleted and rebuilt.
const FORMAT_VERSION: u32 = 6;
const MANIFEST_NAME: &str = "manifest";
/// At 20,000 transactions a second, the runs of the three levels span 10 seconds, 8 minutes and 6 hours.
pub const MERGE_FAN_IN: usize = 48;
/// Added to the nice value of the writer. All validators merge at the same height, so a merge must use only the time
/// that blocks leave.
#[cfg(target_os = "linux")]
const MERGE_NICE_INCREMENT: i32 = 5;

/// In ascending order of the first height.
pub type RunList = Arc<[Arc<StoredRun>]>;

pub struct Store {
    directory: Arc<RunDirectory>,
    pub progress: Progress,
    pub runs: RunList,
    next_number: u64,
    /// By the level of the inputs, so that a long merge does not delay the short ones. The last
    /// only moves one run to the archive.
    merges: [Option<Merge>; MAX_MERGE_COUNT as usize + 1],
}

struct Merge {
    input_numbers: BTreeSet<u64>,
    thread: JoinHandle<io::Result<StoredRun>>,
}

fn read_manifest(path: &Path) -> io::Result<(Progress, Vec<RunDescriptor>)> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Default::default()),
        bytes => match bytes?.split_first_chunk() {
            Some((digest, content)) if *digest == hash_parts(&[content]).0 => borsh::from_slice(content),
            _ => Err(io::Error::other("the manifest does not match its digest")),
        },
    }
}

impl Store {
    /// Opens or creates the index named `name`, and deletes the other indexes of its chain in `parent_directory`.
    pub fn open_directory(
        parent_directory: &Path,
        name: &str,
        archive: Option<Arc<dyn RunArchive>>,
    ) -> io::Result<Self> {
        let directory_name = format!("v{FORMAT_VERSION}-{name}");
        let path = parent_directory.join(&directory_name);
        fs::create_dir_all(&path)?;
        remove_indexes(parent_directory, name, Some(&directory_name))?;
        let (progress, descriptors) = read_manifest(&path.join(MANIFEST_NAME))?;
        let next_number = descriptors.iter().map(|descriptor| descriptor.number + 1).max().unwrap_or(0);
        let directory = Arc::new(RunDirectory { path, archive, is_closed: false.into() });
        let open_run = |descriptor: RunDescriptor| {
            Arc::new(StoredRun { file: RunFile::new(directory.clone(), descriptor.number, true), descriptor })
        };
        let runs: RunList = descriptors.into_iter().map(open_run).collect();
        let mut missing_paths =
            BTreeSet::from_iter(runs.iter().filter(|run| !run.is_archived()).map(|run| run.file.get_path()));
        for entry in fs::read_dir(&directory.path)? {
            let path = entry?.path();
            if !missing_paths.remove(&path) && !path.ends_with(MANIFEST_NAME) {
                remove_path(&path)?;
            }
        }
        if let Some(path) = missing_paths.first() {
            return Err(io::Error::other(format!("{} is missing", path.display())));
        }
        Ok(Self { directory, progress, runs, next_number, merges: Default::default() })
    }

    /// Returns the start of the earliest validity window that may not have ended at the newest stored block. A follower
    /// keeps the keys of the runs from this time on in memory, and they are not merged, so that a start loads no others.
    pub fn get_recent_time(&self) -> Timestamp {
        self.runs.iter().map(|run| run.get_period().last_time).max().unwrap_or_default() - MAX_VALIDITY_WINDOW
    }

    fn create_file(&mut self) -> RunFile {
        self.next_number += 1;
        RunFile::new(self.directory.clone(), self.next_number - 1, false)
    }

    /// Stores `new_runs` together with `progress`, and deletes the runs below its retained height.
    pub fn write_runs(&mut self, new_runs: &[Run], progress: &Progress) -> io::Result<()> {
        let mut runs = self.runs.to_vec();
        for (run, period) in new_runs.iter().filter_map(|run| Some((run, run.period?))) {
            runs.push(Arc::new(self.create_file().write_run(run, period)?));
        }
        runs.retain(|run| run.get_period().last_height >= progress.get_retained_height());
        self.write_manifest(runs, progress.clone())
    }

    pub fn write_manifest(&mut self, mut runs: Vec<Arc<StoredRun>>, progress: Progress) -> io::Result<()> {
        runs.sort_by_key(|run| run.get_period().first_height);
        let content = encode_value(&(&progress, Vec::from_iter(runs.iter().map(|run| &run.descriptor))));
        let (path, directory) = (self.directory.path.join(MANIFEST_NAME), File::open(&self.directory.path)?);
        let mut file = File::create(path.with_extension("tmp"))?;
        file.write_all(&[&hash_parts(&[&content]).0[..], &content].concat())?;
        file.sync_data()?;
        // The names of the new runs must be durable before the manifest is.
        directory.sync_all()?;
        fs::rename(path.with_extension("tmp"), path)?;
        runs.iter().for_each(|run| run.file.is_listed.store(true, Ordering::Relaxed));
        directory.sync_all()?;
        let numbers = BTreeSet::from_iter(runs.iter().map(|run| run.descriptor.number));
        for run in self.runs.iter().filter(|run| !numbers.contains(&run.descriptor.number)) {
            run.file.is_listed.store(false, Ordering::Relaxed);
        }
        (self.runs, self.progress) = (runs.into(), progress);
        Ok(())
    }

    /// Commits the finished merges and starts those that are due, without waiting. Returns whether `runs` has changed.
    pub fn poll_merges(&mut self) -> io::Result<bool> {
        let mut has_changed = false;
        for level in 0..self.merges.len() {
            if let Some(Merge { input_numbers, thread }) =
                self.merges[level].take_if(|it| it.thread.is_finished())
            {
                let merged = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                let others = self.runs.iter().filter(|run| !input_numbers.contains(&run.descriptor.number));
                self.write_manifest(
                    others.cloned().chain([Arc::new(merged)]).collect(),
                    self.progress.clone(),
                )?;
                has_changed = true;
            }
            if self.merges[level].is_none()
                && let Some(inputs) = self.select_inputs(level as u8)
            {
                let (file, input_numbers) =
                    (self.create_file(), inputs.iter().map(|run| run.descriptor.number).collect());
                let archive =
                    self.directory.archive.clone().filter(|_| level == usize::from(MAX_MERGE_COUNT));
                let thread = std::thread::Builder::new().name("rpc-index-merge".into()).spawn(move || {
                    // Only on Linux does the nice value belong to the thread.
                    #[cfg(target_os = "linux")]
                    let _ = rustix::process::nice(MERGE_NICE_INCREMENT);
                    match archive {
                        Some(archive) => file.archive_run(&inputs[0], &*archive),
                        None => file.merge_runs(&inputs, level as u8 + 1),
                    }
                })?;
                self.merges[level] = Some(Merge { input_numbers, thread });
            }
        }
        Ok(has_changed)
    }

    #[cfg(test)]
    pub fn is_merging(&self) -> bool {
        self.merges.iter().any(Option::is_some)
    }

    /// Returns `MERGE_FAN_IN` runs of `level` with no heights between them, except those of lower levels. The period of
    /// a merged run thus stays short, also while a rebuild or a backfill adds runs far from the newest.
    fn select_inputs(&self, level: u8) -> Option<Vec<Arc<StoredRun>>> {
        if level == MAX_MERGE_COUNT {
            let local_height = self.directory.archive.as_ref()?.get_first_local_height();
            let is_due = |run: &&Arc<StoredRun>| {
                run.descriptor.level == level && run.get_period().last_height < local_height
            };
            return Some(vec![self.runs.iter().find(is_due)?.clone()]);
        }
        let (recent_time, mut inputs, mut last_height) = (self.get_recent_time(), Vec::new(), Height(0));
        for run in self
            .runs
            .iter()
            .filter(|run| run.descriptor.level <= level && run.get_period().last_time < recent_time)
        {
            if run.get_period().first_height > last_height + 1 {
                inputs.clear();
            }
            last_height = last_height.max(run.get_period().last_height);
            inputs.extend((run.descriptor.level == level).then(|| run.clone()));
            if inputs.len() == MERGE_FAN_IN {
                return Some(inputs);
            }
        }
        None
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.directory.is_closed.store(true, Ordering::Relaxed);
        for Merge { thread, .. } in self.merges.iter_mut().filter_map(Option::take) {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}
