//! Encodes each notification once for all of its subscribers.
//!
//! A subscriber whose next block is not in memory reads a range of heights in one turn at the disk. The others of its
//! topic wait for that range instead of queueing reads of their own, so a replay costs one read per topic and height.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use jonquil_api::{Notification, RpcError};
use jonquil_types::Height;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::blocks::{BlockStore, wait_for_block_log};
use crate::limits::{
    LARGE_VALUE_BYTES, MAX_INLINE_NOTIFICATION_BYTES, MAX_RANGE_READ_BYTES, RANGE_READ_DURATION,
    SHARED_NOTIFICATION_DIVISOR, SHARED_NOTIFICATION_DURATION,
};
use crate::memory::{Json, MemoryPool};
use crate::topics::Topic;

/// What an entry without a notification counts toward the size of the cache.
const EMPTY_ENTRY_BYTES: usize = 256;

type Key = (Topic, Height);

/// What a stream does at one height.
#[derive(Clone)]
pub enum Step {
    /// It sends the notification, if there is one, and continues at the height. Those in between have no entry.
    Advance(Option<Json>, Height),
    /// The block has no entry of the account, and the next one is unknown.
    Idle,
}

pub struct NotificationSource {
    blocks: Arc<BlockStore>,
    memory: Arc<MemoryPool>,
    cache: Mutex<StepCache>,
    /// The range reads that wait or run, by their first height. Each channel closes at the end of its read.
    range_reads: Mutex<HashMap<Key, watch::Receiver<()>>>,
}

/// The steps that were encoded last, whatever their heights.
struct StepCache {
    max_bytes: usize,
    steps: HashMap<Key, Step>,
    /// The oldest is first.
    insertions: VecDeque<(Instant, Key)>,
    byte_count: usize,
}

/// An entry of `range_reads`.
struct RangeRead<'a> {
    source: &'a NotificationSource,
    key: Key,
    _end_signal: watch::Sender<()>,
}

impl NotificationSource {
    pub fn new(blocks: Arc<BlockStore>, memory: Arc<MemoryPool>) -> Self {
        let max_bytes = memory.get_max_bytes() / SHARED_NOTIFICATION_DIVISOR;
        let cache =
            StepCache { max_bytes, steps: HashMap::default(), insertions: VecDeque::new(), byte_count: 0 };
        Self { blocks, memory, cache: cache.into(), range_reads: Mutex::default() }
    }

    /// `last_height` is the dispatched height, and at least `height`.
    pub async fn get_step(
        self: &Arc<Self>,
        topic: Topic,
        height: Height,
        last_height: Height,
    ) -> Result<Step, RpcError> {
        if let Some(step) = self.get_cached((topic, height)) {
            return Ok(step);
        }
        if let Some(block) = self.blocks.get_cached_block(height)
            && topic.estimate_size(&block) <= MAX_INLINE_NOTIFICATION_BYTES
        {
            let json = self.encode_notification(topic, height, topic.build_notification(&block));
            let step = json.map_or(Step::Idle, |json| Step::Advance(Some(json), height + 1));
            return Ok(self.share_step((topic, height), step));
        }
        // Boxed, so that its state does not enlarge the future of every subscriber.
        Box::pin(self.wait_for_range(topic, height, last_height)).await
    }

    /// Frees the notifications that no subscriber near their height can still need.
    pub fn evict_expired(&self) {
        self.cache.lock().evict_steps(Instant::now());
    }

    async fn wait_for_range(
        self: &Arc<Self>,
        topic: Topic,
        height: Height,
        last_height: Height,
    ) -> Result<Step, RpcError> {
        let key = (topic, height);
        let claim = match self.range_reads.lock().entry(key) {
            Entry::Occupied(entry) => Err(entry.get().clone()),
            Entry::Vacant(entry) => {
                let (sender, receiver) = watch::channel(());
                entry.insert(receiver);
                Ok(RangeRead { source: self, key, _end_signal: sender })
            }
        };
        let _range_read = match claim {
            Ok(range_read) => Some(range_read),
            // If that read fails, is cancelled or is too large to share, this subscriber reads for itself.
            Err(mut end_signal) => {
                _ = end_signal.changed().await;
                None
            }
        };
        if let Some(step) = self.get_cached(key) {
            return Ok(step);
        }
        let read = || {
            let source = self.clone();
            self.blocks.read_replay(move |_| source.read_range(topic, height, last_height))
        };
        wait_for_block_log(read).await
    }

    /// Returns the step at `height`, and leaves those that follow it in the cache. Blocks the thread.
    fn read_range(&self, topic: Topic, height: Height, last_height: Height) -> Result<Step, RpcError> {
        // Another range may have reached it during the wait for the disk thread.
        if let Some(step) = self.get_cached((topic, height)) {
            return Ok(step);
        }
        let (started_at, first_step) = (Instant::now(), self.read_step(topic, height, last_height)?);
        let (mut step, mut byte_count) = (first_step.clone(), 0);
        while let Step::Advance(json, height) = step {
            byte_count += json.map_or(0, |json| json.get_size());
            let is_due = height <= last_height
                && byte_count < MAX_RANGE_READ_BYTES
                && started_at.elapsed() < RANGE_READ_DURATION
                && self.blocks.is_local(height)
                && self.get_cached((topic, height)).is_none();
            // A subscriber that reaches a failed height reads it again, and gets its error.
            let Some(Ok(next_step)) = is_due.then(|| self.read_step(topic, height, last_height)) else {
                break;
            };
            step = next_step;
        }
        Ok(first_step)
    }

    /// With the account index, the step of an account passes the blocks that do not name it. Blocks the thread.
    fn read_step(&self, topic: Topic, height: Height, last_height: Height) -> Result<Step, RpcError> {
        let find_candidate = |height| self.blocks.search_index(topic.get_account_list()?.0, height);
        let step = match find_candidate(height).filter(|candidate| *candidate > height) {
            Some(candidate) if candidate <= last_height => Step::Advance(None, candidate),
            Some(_) => Step::Idle,
            None => {
                match self.encode_notification(topic, height, topic.read_notification(&self.blocks, height)?)
                {
                    Some(json) => {
                        let candidate =
                            find_candidate(height + 1).filter(|candidate| *candidate <= last_height);
                        Step::Advance(Some(json), candidate.unwrap_or(height + 1))
                    }
                    None => Step::Idle,
                }
            }
        };
        Ok(self.share_step((topic, height), step))
    }

    fn get_cached(&self, key: Key) -> Option<Step> {
        self.cache.lock().steps.get(&key).cloned()
    }

    fn share_step(&self, key: Key, step: Step) -> Step {
        match &step {
            // An exempt value must end with its delivery, because it excludes others.
            Step::Advance(Some(json), _) if json.get_size() > LARGE_VALUE_BYTES => {}
            Step::Advance(..) => self.cache.lock().insert_step(key, step.clone(), Instant::now()),
            Step::Idle => {}
        }
        step
    }

    fn encode_notification(
        &self,
        topic: Topic,
        height: Height,
        notification: Option<Notification>,
    ) -> Option<Json> {
        notification.as_ref()?;
        let read_again = move |blocks: &BlockStore| topic.read_notification(blocks, height);
        Some(self.memory.encode_stored_json(&notification, self.blocks.clone(), read_again))
    }
}

impl Drop for RangeRead<'_> {
    fn drop(&mut self) {
        self.source.range_reads.lock().remove(&self.key);
    }
}

impl Step {
    fn get_max_charge(&self) -> usize {
        match self {
            Self::Advance(Some(json), _) => json.get_max_charge(),
            Self::Advance(None, _) | Self::Idle => EMPTY_ENTRY_BYTES,
        }
    }
}

impl StepCache {
    fn insert_step(&mut self, key: Key, step: Step, now: Instant) {
        if let Entry::Vacant(entry) = self.steps.entry(key) {
            self.byte_count += entry.insert(step).get_max_charge();
            self.insertions.push_back((now, key));
            self.evict_steps(now);
        }
    }

    fn evict_steps(&mut self, now: Instant) {
        let is_expired = |time: Instant| now - time > SHARED_NOTIFICATION_DURATION;
        while let Some((_, key)) =
            self.insertions.pop_front_if(|(time, _)| self.byte_count > self.max_bytes || is_expired(*time))
        {
            self.byte_count -= self.steps.remove(&key).map_or(0, |step| step.get_max_charge());
        }
    }
}
