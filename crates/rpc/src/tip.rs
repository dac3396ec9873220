//! The newest height of this node, and whether the node may answer for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{Height, NodePhase, Timestamp};
use tokio::sync::{Semaphore, watch};

use crate::Backend;
use crate::limits::{HEIGHT_WAIT_TIMEOUT, MAX_HEIGHT_WAITERS};

/// A loaded node is `Syncing` for moments, and keeps serving reads meanwhile.
const MAX_SYNCING_BLOCK_AGE: Duration = Duration::from_secs(5);

pub struct ChainTip {
    backend: Arc<dyn Backend>,
    has_validator_key: bool,
    /// The highest height whose confirmations have been sent. The state may be ahead of it.
    dispatched_height: watch::Sender<Height>,
    /// The highest height that has confirmed a transaction before its dispatch.
    confirmed_height: AtomicU64,
    height_waiters: Semaphore,
}

/// Returns the height of the committed state, or 0 if it has no certified header.
fn read_state_height(backend: &dyn Backend) -> Height {
    let mut height = Height(0);
    backend.visit_state(&mut |_, certified| height = certified.header.height);
    height
}

impl ChainTip {
    pub fn new(backend: Arc<dyn Backend>, has_validator_key: bool) -> Self {
        let dispatched_height = watch::Sender::new(read_state_height(&*backend));
        Self {
            backend,
            has_validator_key,
            dispatched_height,
            confirmed_height: 0.into(),
            height_waiters: Semaphore::new(MAX_HEIGHT_WAITERS),
        }
    }

    pub fn get_dispatched_height(&self) -> Height {
        *self.dispatched_height.borrow()
    }

    pub fn set_dispatched_height(&self, height: Height) {
        self.dispatched_height.send_replace(height);
    }

    /// Makes reads wait for the dispatch of `height`, so that they show what a client has seen confirmed.
    pub fn set_confirmed_height(&self, height: Height) {
        self.confirmed_height.store(height.0, Ordering::Release);
    }

    pub fn watch_dispatched_height(&self) -> watch::Receiver<Height> {
        self.dispatched_height.subscribe()
    }

    /// Waits briefly until the node may answer for `min_height`, and returns the height that it has.
    pub async fn wait_for_height(&self, min_height: Height) -> Result<Height, RpcError> {
        if self.backend.get_phase() == NodePhase::Recovering {
            let is_nonmember = self.has_validator_key && self.backend.get_validator_index().is_none();
            return Err(ErrorKind::NodeBehind.with_message(if is_nonmember {
                "the key of this node is not in the validator set"
            } else {
                "this node is recovering after a start"
            }));
        }
        let min_height = min_height.max(Height(1));
        let awaited_height = min_height.max(Height(self.confirmed_height.load(Ordering::Acquire)));
        let is_behind = self.get_dispatched_height() < awaited_height;
        if is_behind && let Ok(_permit) = self.height_waiters.try_acquire() {
            let mut receiver = self.dispatched_height.subscribe();
            let _ = tokio::time::timeout(
                HEIGHT_WAIT_TIMEOUT,
                receiver.wait_for(|height| *height >= awaited_height),
            )
            .await;
        }
        let mut height = self.get_dispatched_height();
        if height < min_height {
            // A restored snapshot or a full dispatch queue moves the state without the feed.
            height = read_state_height(&*self.backend);
        }
        if height < min_height {
            let message = format!("this node is at height {height}, and height {min_height} is required");
            return Err(ErrorKind::NodeBehind.with_message(message));
        }
        Ok(height)
    }

    /// Fails if this node has proof of later blocks, and its own newest one is old. A stalled node has no such proof.
    pub fn check_recency(&self) -> Result<(), RpcError> {
        let mut age = Duration::ZERO;
        if self.backend.get_phase() == NodePhase::Syncing {
            let now = Timestamp::read_system_clock();
            self.backend.visit_state(&mut |_, certified| age = now - certified.header.time);
        }
        if age <= MAX_SYNCING_BLOCK_AGE {
            return Ok(());
        }
        let message = format!("this node is catching up, and its newest block is {} s old", age.as_secs());
        Err(ErrorKind::NodeBehind.with_message(message))
    }
}
