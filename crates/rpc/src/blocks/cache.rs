//! What is derived from the most recently inserted blocks, by height.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_types::Height;
use parking_lot::Mutex;

use crate::limits::{MAX_CACHED_BLOCKS, MAX_CACHED_BYTES};

pub struct BlockCache<T>(Mutex<VecDeque<Entry<T>>>);

struct Entry<T> {
    height: Height,
    byte_count: usize,
    value: Arc<T>,
}

impl<T> BlockCache<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get_block(&self, height: Height) -> Option<Arc<T>> {
        self.0.lock().iter().rev().find(|entry| entry.height == height).map(|entry| entry.value.clone())
    }

    /// Returns the evicted values, so that the caller chooses when their memory is freed.
    pub fn insert_block(&self, height: Height, byte_count: usize, value: Arc<T>) -> Vec<Arc<T>> {
        let (mut entries, mut evicted) = (self.0.lock(), Vec::new());
        let mut total_bytes = byte_count + entries.iter().map(|entry| entry.byte_count).sum::<usize>();
        while (total_bytes > MAX_CACHED_BYTES || entries.len() >= MAX_CACHED_BLOCKS)
            && let Some(oldest) = entries.pop_front()
        {
            total_bytes -= oldest.byte_count;
            evicted.push(oldest.value);
        }
        entries.push_back(Entry { height, byte_count, value });
        evicted
    }
}
