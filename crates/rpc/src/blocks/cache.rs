//! What is derived from the most recently inserted blocks, by height.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_types::Height;
use parking_lot::Mutex;

use crate::limits::{MAX_CACHED_BLOCKS, MAX_CACHED_BYTES, MAX_FOLLOWER_CACHED_BYTES};

pub struct BlockCache<T> {
    entries: Mutex<VecDeque<Entry<T>>>,
    /// A younger entry is evicted only at `MAX_FOLLOWER_CACHED_BYTES`.
    min_duration: Duration,
}

struct Entry<T> {
    height: Height,
    inserted_at: Instant,
    byte_count: usize,
    value: Arc<T>,
}

impl<T> BlockCache<T> {
    pub fn new(min_duration: Duration) -> Self {
        Self { entries: Mutex::default(), min_duration }
    }

    pub fn get_block(&self, height: Height) -> Option<Arc<T>> {
        let entries = self.entries.lock();
        // Consecutive heights need no search.
        let index = height.0.wrapping_sub(entries.front()?.height.0) as usize;
        let mut candidates = entries.get(index).into_iter().chain(entries.iter().rev());
        candidates.find(|entry| entry.height == height).map(|entry| entry.value.clone())
    }

    /// Returns the evicted values, so that the caller chooses when their memory is freed.
    pub fn insert_block(&self, height: Height, byte_count: usize, value: Arc<T>) -> Vec<Arc<T>> {
        let (mut entries, mut evicted) = (self.entries.lock(), Vec::new());
        let mut total_bytes = byte_count + entries.iter().map(|entry| entry.byte_count).sum::<usize>();
        let inserted_at = Instant::now();
        let get_max_bytes = |entry: &Entry<T>| match inserted_at - entry.inserted_at < self.min_duration {
            true => MAX_FOLLOWER_CACHED_BYTES,
            false => MAX_CACHED_BYTES,
        };
        while entries
            .front()
            .is_some_and(|it| total_bytes > get_max_bytes(it) || entries.len() >= MAX_CACHED_BLOCKS)
            && let Some(oldest) = entries.pop_front()
        {
            total_bytes -= oldest.byte_count;
            evicted.push(oldest.value);
        }
        entries.push_back(Entry { height, inserted_at, byte_count, value });
        evicted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn young_blocks_have_the_larger_size_limit() {
        for (min_duration, expected_count) in [(Duration::ZERO, 48), (Duration::MAX, 256)] {
            let (cache, heights) = (BlockCache::new(min_duration), (1..=300).map(Height));
            heights.clone().for_each(|height| _ = cache.insert_block(height, 1 << 20, Arc::new(height)));
            let cached = heights.filter(|height| cache.get_block(*height).is_some_and(|it| *it == *height));
            assert!(cached.eq((301 - expected_count..=300).map(Height)));
        }
    }
}
