//! The IDs of the stored runs of the last validity window, so that a follower reads no file for a submission.

use std::io;
use std::sync::Arc;

use jonquil_types::Timestamp;

use super::Key;
use super::run::shorten_key;
use super::store::Store;

#[derive(Clone, Default)]
pub struct RecentKeys {
    runs: Vec<Arc<LoadedRun>>,
    /// The time of the newest block in the other stored runs.
    unloaded_time: Option<Timestamp>,
}

struct LoadedRun {
    number: u64,
    last_time: Timestamp,
    short_keys: Box<[u64]>,
}

impl RecentKeys {
    /// Returns the keys for the present runs of `store`, or none of them unless `is_enabled`.
    pub fn follow_store(&self, store: &Store, is_enabled: bool) -> io::Result<Self> {
        let (recent_time, mut keys) = (store.get_recent_time(), Self::default());
        for run in store.runs.iter() {
            let (number, last_time) = (run.descriptor.number, run.get_period().last_time);
            if !is_enabled || last_time < recent_time {
                keys.unloaded_time = keys.unloaded_time.max(Some(last_time));
            } else if let Some(loaded) = self.runs.iter().find(|loaded| loaded.number == number) {
                keys.runs.push(loaded.clone());
            } else {
                keys.runs.push(Arc::new(LoadedRun { number, last_time, short_keys: run.read_short_keys()? }));
            }
        }
        Ok(keys)
    }

    /// Whether it has every stored run with a block from the time `valid_from` on.
    pub fn covers_window(&self, valid_from: Timestamp) -> bool {
        self.unloaded_time < Some(valid_from)
    }

    /// Whether a run with a block from the time `valid_from` on may have `key`.
    pub fn contains_key(&self, key: Key, valid_from: Timestamp) -> bool {
        let mut runs = self.runs.iter().filter(|run| run.last_time >= valid_from);
        runs.any(|run| run.short_keys.binary_search(&shorten_key(key)).is_ok())
    }
}
