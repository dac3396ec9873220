//! The streams of accounts that wait for a block. A commit wakes only those for which it has an entry, so an idle
//! subscriber costs one lookup per block.

use jonquil_types::Height;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::receipts::BlockReceipts;
use crate::topics::Topic;

#[derive(Default)]
pub struct IdleStreams(Mutex<State>);

#[derive(Default)]
struct State {
    /// Height of the last block that was passed to `wake_streams`.
    height: Height,
    waiters: Vec<Waiter>,
}

struct Waiter {
    topic: Topic,
    deadline: Instant,
    sender: oneshot::Sender<Height>,
}

impl IdleStreams {
    /// If `next_height` is the next block, waits for one that has an entry for `topic` or comes after `deadline`.
    /// Returns the lowest height from `next_height` on that may have an entry.
    pub async fn skip_idle_blocks(&self, topic: Topic, next_height: Height, deadline: Instant) -> Height {
        let (sender, receiver) = oneshot::channel();
        self.add_waiter(Waiter { topic, deadline, sender }, next_height);
        receiver.await.unwrap_or(next_height)
    }

    fn add_waiter(&self, waiter: Waiter, next_height: Height) {
        let State { height, waiters } = &mut *self.0.lock();
        // While the chain is stalled, no block removes the streams that have ended.
        if waiters.len() == waiters.capacity() {
            waiters.retain(|waiter| !waiter.sender.is_closed());
            waiters.reserve(waiters.len());
        }
        if *height > Height(0) && next_height == *height + 1 {
            waiters.push(waiter);
        }
    }

    /// Call it if the heights up to `last_height` are not passed to `wake_streams`. The streams read them from the disk.
    pub fn wake_all_streams(&self, last_height: Height) {
        *self.0.lock() = State { height: last_height, waiters: Vec::new() };
    }

    pub fn wake_streams(&self, block: &BlockReceipts) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let next_height = std::mem::replace(&mut state.height, block.summary.height) + 1;
        let mut waiters = std::mem::take(&mut state.waiters);
        drop(state);
        let is_due = |waiter: &mut Waiter| waiter.deadline <= now || waiter.topic.may_have_entry(block);
        waiters.extract_if(.., is_due).for_each(|waiter| _ = waiter.sender.send(next_height));
        self.0.lock().waiters.append(&mut waiters);
    }
}
