//! Fetches the following blocks of a data object for a client that reads ascending heights. With one round trip for each
//! block, a stream from a distant bucket would be slower than the chain.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use jonquil_types::{Hash, Height};

use crate::bundle::DATA_EXTENSION;
use crate::{Archive, BundleId};

const MAX_WINDOW_BYTES: u64 = 4 << 20;
const INITIAL_WINDOW_BYTES: u64 = 128 << 10;
/// The size of a window follows the rate of the link, because a lookup can wait for one too. The latency does not count.
const TARGET_TRANSFER_DURATION: Duration = Duration::from_millis(600);
/// For all windows. Beyond it, each block takes its own request.
const MAX_CACHED_BYTES: usize = 32 << 20;
/// A window is evicted once it has not been read for this long.
const WINDOW_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RECENT_HEIGHTS: usize = 64;
/// A read is sequential if a recent one was at most this far below it.
const MAX_SEQUENTIAL_DISTANCE: u64 = 8;

/// Consecutive bytes of a data object. Each read verifies its part of them.
struct Window {
    object_digest: Hash,
    offset: u64,
    bytes: Bytes,
    used_at: Instant,
}

#[derive(Default)]
pub(crate) struct ReadAheadCache {
    recent_heights: VecDeque<Height>,
    windows: Vec<Window>,
    /// `None` before the first fetch.
    window_bytes: Option<u64>,
    /// The duration of the latest request for one or two blocks, or of a faster one since.
    pub latency: Duration,
}

impl ReadAheadCache {
    /// Returns `range` of that object. The read of its last block evicts a window.
    pub fn take_bytes(&mut self, object_digest: Hash, range: &Range<u64>) -> Option<Bytes> {
        let index = self.find_window(object_digest, range)?;
        let window = &mut self.windows[index];
        let (start, end) = ((range.start - window.offset) as usize, (range.end - window.offset) as usize);
        let bytes = window.bytes.slice(start..end);
        window.used_at = Instant::now();
        if end == window.bytes.len() {
            self.windows.swap_remove(index);
        }
        Some(bytes)
    }

    fn find_window(&self, object_digest: Hash, range: &Range<u64>) -> Option<usize> {
        self.windows.iter().position(|it| {
            it.object_digest == object_digest
                && it.offset <= range.start
                && range.start <= range.end
                && range.end <= it.offset + it.bytes.len() as u64
        })
    }

    /// Returns whether a lower neighbor of `height` was recorded recently.
    fn record_height(&mut self, height: Height) -> bool {
        let is_sequential = self
            .recent_heights
            .iter()
            .any(|recent| (height - MAX_SEQUENTIAL_DISTANCE..height).contains(recent));
        self.recent_heights.truncate(MAX_RECENT_HEIGHTS - 1);
        self.recent_heights.push_front(height);
        is_sequential
    }

    fn get_window_bytes(&self) -> u64 {
        self.window_bytes.unwrap_or(INITIAL_WINDOW_BYTES)
    }

    fn record_fetch(&mut self, byte_count: u64, duration: Duration) {
        self.latency = self.latency.min(duration);
        let transfer_duration = duration - self.latency;
        let size = (byte_count as f64 * TARGET_TRANSFER_DURATION.div_duration_f64(transfer_duration).min(4.0))
            as u64;
        // The last window of an object is small, and says little about the rate.
        let min_size =
            if transfer_duration <= TARGET_TRANSFER_DURATION { self.get_window_bytes() } else { 0 };
        self.window_bytes = Some(size.clamp(min_size, MAX_WINDOW_BYTES));
    }

    /// Evicts the idle windows, and returns whether another one fits.
    fn reserve_window(&mut self) -> bool {
        self.windows.retain(|window| window.used_at.elapsed() < WINDOW_IDLE_TIMEOUT);
        self.windows.iter().map(|window| window.bytes.len()).sum::<usize>() < MAX_CACHED_BYTES
    }
}

impl Archive {
    /// Call it before a client's [`Self::read_commit`] of `height`. If that read is sequential, this fetches the block
    /// together with the following ones.
    pub fn read_ahead(&self, height: Height) -> io::Result<()> {
        let id = BundleId::for_height(height);
        if !self.read_ahead_cache.lock().record_height(height) {
            return Ok(());
        }
        let Some((_, manifest)) = self.read_manifest(id)? else { return Ok(()) };
        let Some(entry) = manifest.find_entry(height) else { return Ok(()) };
        let (object_digest, offset) =
            (manifest.object_digests[entry.object_index as usize], entry.range.start);
        let end_offsets =
            manifest.entries.iter().filter(|it| it.object_index == entry.object_index).map(|it| it.range.end);
        let mut cache = self.read_ahead_cache.lock();
        // A window has at least two blocks, or its size could never grow.
        let min_bytes =
            manifest.find_entry(height + 1).map_or(0, |next| next.range.end.saturating_sub(offset));
        let max_bytes = cache.get_window_bytes().max(min_bytes).min(MAX_WINDOW_BYTES);
        let end_offset = end_offsets.filter(|end| end.saturating_sub(offset) <= max_bytes).max().unwrap_or(0);
        if end_offset <= entry.range.end
            || cache.find_window(object_digest, &entry.range).is_some()
            || !cache.reserve_window()
        {
            return Ok(());
        }
        drop(cache);
        let (path, started_at) = (id.format_path(object_digest, DATA_EXTENSION), Instant::now());
        let bytes = self.read_bundle_object(id, &path, Some(offset..end_offset), Some)?;
        let mut cache = self.read_ahead_cache.lock();
        let duration = started_at.elapsed();
        // A latency that rises during a stream shrinks the window down to this.
        if end_offset - offset <= min_bytes {
            cache.latency = duration;
        }
        cache.record_fetch(end_offset - offset, duration);
        cache.windows.push(Window { object_digest, offset, bytes, used_at: Instant::now() });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_rate_of_the_link() {
        let mut cache = ReadAheadCache::default();
        let mut measure_fetches = |bytes_per_second: u32| {
            let measure_fetch = |_| {
                let byte_count = cache.get_window_bytes();
                let duration =
                    Duration::from_millis(100) + Duration::from_secs(byte_count) / bytes_per_second;
                cache.record_fetch(byte_count, duration);
                (byte_count, duration)
            };
            Vec::from_iter((0..5).map(measure_fetch))
        };
        let is_prompt = |(_, duration): &(u64, Duration)| *duration < Duration::from_secs(1);
        assert!(measure_fetches(500_000).iter().all(is_prompt));
        assert_eq!(measure_fetches(100_000_000)[4].0, MAX_WINDOW_BYTES);
        assert!(measure_fetches(500_000)[1..].iter().all(is_prompt));
    }

    #[test]
    fn latency_does_not_shrink_the_window() {
        let latency = Duration::from_secs(2);
        let mut cache = ReadAheadCache { latency, ..ReadAheadCache::default() };
        (0..3)
            .for_each(|_| cache.record_fetch(cache.get_window_bytes(), latency + Duration::from_millis(50)));
        assert_eq!(cache.get_window_bytes(), MAX_WINDOW_BYTES);
    }
}
