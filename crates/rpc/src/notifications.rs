//! Encodes each notification once for all of its subscribers.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use jonquil_api::{Notification, RpcError};
use jonquil_types::Height;
use parking_lot::Mutex;

use crate::blocks::{BlockStore, wait_for_block_log};
use crate::limits::{
    LARGE_VALUE_BYTES, MAX_INLINE_NOTIFICATION_BYTES, MAX_SHARED_NOTIFICATION_HEIGHTS,
    SHARED_NOTIFICATION_DIVISOR,
};
use crate::memory::{Json, MemoryPool};
use crate::topics::Topic;

pub struct NotificationSource {
    blocks: Arc<BlockStore>,
    memory: Arc<MemoryPool>,
    cache: Mutex<NotificationCache>,
}

/// The notifications of the highest heights that have been requested.
struct NotificationCache {
    max_bytes: usize,
    heights: BTreeMap<Height, HashMap<Topic, Json>>,
    byte_count: usize,
}

impl NotificationSource {
    pub fn new(blocks: Arc<BlockStore>, memory: Arc<MemoryPool>) -> Self {
        let max_bytes = memory.get_max_bytes() / SHARED_NOTIFICATION_DIVISOR;
        let cache = NotificationCache { max_bytes, heights: BTreeMap::new(), byte_count: 0 };
        Self { blocks, memory, cache: cache.into() }
    }

    /// Returns `None` if the block at `height` has nothing for `topic`.
    pub async fn get_notification(
        self: &Arc<Self>,
        topic: Topic,
        height: Height,
    ) -> Result<Option<Json>, RpcError> {
        if let Some(json) = self.get_cached(topic, height) {
            return Ok(Some(json));
        }
        if let Some(block) = self.blocks.get_cached_block(height)
            && topic.estimate_size(&block) <= MAX_INLINE_NOTIFICATION_BYTES
        {
            return Ok(self.encode_notification(topic, height, topic.build_notification(&block)));
        }
        let read = || {
            let source = self.clone();
            // Another subscriber may have encoded it during the wait for the disk thread.
            self.blocks.read_replay(move |blocks| match source.get_cached(topic, height) {
                Some(json) => Ok(Some(json)),
                None => {
                    Ok(source.encode_notification(topic, height, topic.read_notification(blocks, height)?))
                }
            })
        };
        // Boxed, so that its state does not enlarge the future of every subscriber.
        Box::pin(wait_for_block_log(read)).await
    }

    fn get_cached(&self, topic: Topic, height: Height) -> Option<Json> {
        self.cache.lock().heights.get(&height)?.get(&topic).cloned()
    }

    fn encode_notification(
        &self,
        topic: Topic,
        height: Height,
        notification: Option<Notification>,
    ) -> Option<Json> {
        notification.as_ref()?;
        let read_again = move |blocks: &BlockStore| topic.read_notification(blocks, height);
        let json = self.memory.encode_stored_json(&notification, self.blocks.clone(), read_again);
        // An exempt value must end with its delivery, because it excludes others.
        if json.get_size() <= LARGE_VALUE_BYTES {
            self.cache.lock().insert_notification(topic, height, json.clone());
        }
        Some(json)
    }
}

impl NotificationCache {
    fn insert_notification(&mut self, topic: Topic, height: Height, json: Json) {
        self.byte_count += json.get_max_charge();
        let replaced = self.heights.entry(height).or_default().insert(topic, json);
        self.byte_count -= replaced.map_or(0, |json| json.get_max_charge());
        while (self.byte_count > self.max_bytes || self.heights.len() > MAX_SHARED_NOTIFICATION_HEIGHTS)
            && let Some((_, evicted)) = self.heights.pop_first()
        {
            self.byte_count -= evicted.values().map(Json::get_max_charge).sum::<usize>();
        }
    }
}
