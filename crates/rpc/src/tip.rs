//! The newest height of this node, and whether the node may answer for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{Height, NodePhase, Timestamp};
use tokio::sync::watch;

use crate::Backend;
use crate::barrier::start_barrier;
use crate::limits::{HEIGHT_WAIT_TIMEOUT, MAX_HEIGHT_WAITERS};
use crate::shares::SharedLimit;

/// A loaded node is `Syncing` for moments, and keeps serving reads meanwhile.
const MAX_SYNCING_BLOCK_AGE: Duration = Duration::from_secs(5);

/// With an older block it counts as behind: no call waits for it, because another node answers sooner.
const MAX_WAITING_BLOCK_AGE: Duration = Duration::from_secs(1);

pub struct ChainTip {
    backend: Arc<dyn Backend>,
    has_validator_key: bool,
    /// The highest height whose confirmations have been sent. The state may be ahead of it.
    dispatched_height: watch::Sender<Height>,
    /// The highest height whose certificate a client has got before its dispatch.
    confirmed_height: AtomicU64,
    /// The highest height whose change proof a client has got. It can be far above the state.
    change_height: AtomicU64,
    height_waiters: SharedLimit,
    /// Whether this validator has left the set, and so gets no further blocks.
    is_removed: watch::Sender<bool>,
    is_behind: watch::Sender<bool>,
}

/// The block of the committed state. Both members are 0 if that has no certified header.
#[derive(Clone, Copy, Default)]
pub struct StateTip {
    pub height: Height,
    pub time: Timestamp,
}

fn read_state_tip(backend: &dyn Backend) -> StateTip {
    let mut tip = StateTip::default();
    backend.visit_state(&mut |_, certified| {
        tip = StateTip { height: certified.header.height, time: certified.header.time };
    });
    tip
}

fn build_nonmember_error() -> RpcError {
    ErrorKind::NodeBehind.with_message("the key of this node is not in the validator set")
}

impl ChainTip {
    pub fn new(backend: Arc<dyn Backend>, has_validator_key: bool) -> Self {
        let dispatched_height = watch::Sender::new(read_state_tip(&*backend).height);
        Self {
            backend,
            has_validator_key,
            dispatched_height,
            confirmed_height: 0.into(),
            change_height: 0.into(),
            height_waiters: SharedLimit::new(MAX_HEIGHT_WAITERS),
            is_removed: watch::Sender::new(false),
            is_behind: watch::Sender::new(false),
        }
    }

    pub fn read_state_tip(&self) -> StateTip {
        read_state_tip(&*self.backend)
    }

    pub fn get_dispatched_height(&self) -> Height {
        *self.dispatched_height.borrow()
    }

    pub fn set_dispatched_height(&self, height: Height) {
        self.dispatched_height.send_replace(height);
    }

    /// Makes reads wait for the dispatch of `height`, so that they show what a client has seen confirmed.
    pub fn set_confirmed_height(&self, height: Height) {
        self.confirmed_height.fetch_max(height.0, Ordering::Release);
    }

    /// Makes reads of the latest state fail below `height`. Stored blocks stay readable.
    pub fn set_change_height(&self, height: Height) {
        self.change_height.fetch_max(height.0, Ordering::Release);
    }

    fn get_change_height(&self) -> Height {
        Height(self.change_height.load(Ordering::Acquire))
    }

    pub fn watch_dispatched_height(&self) -> watch::Receiver<Height> {
        self.dispatched_height.subscribe()
    }

    pub fn count_height_watchers(&self) -> usize {
        self.dispatched_height.receiver_count()
    }

    fn is_nonmember(&self) -> bool {
        self.has_validator_key && self.backend.get_validator_index().is_none()
    }

    /// Returns whether this validator has left the set since the last call.
    pub fn detect_removal(&self) -> bool {
        let is_removed = self.backend.get_phase() == NodePhase::Recovering && self.is_nonmember();
        let has_changed =
            self.is_removed.send_if_modified(|it| std::mem::replace(it, is_removed) != is_removed);
        has_changed && is_removed
    }

    /// Returns the error that ends a stream or a waiting call, once this validator has left the set.
    pub async fn wait_for_removal(&self) -> RpcError {
        _ = self.is_removed.subscribe().wait_for(|is_removed| *is_removed).await;
        build_nonmember_error()
    }

    /// Returns the age of the newest block if the node has proof of later ones, or else zero.
    fn get_syncing_age(&self) -> Duration {
        match self.backend.get_phase() {
            NodePhase::Syncing => self.backend.read_clock() - self.read_state_tip().time,
            _ => Duration::ZERO,
        }
    }

    pub fn update_lag(&self) {
        let is_behind = self.get_syncing_age() > MAX_WAITING_BLOCK_AGE;
        self.is_behind.send_if_modified(|it| std::mem::replace(it, is_behind) != is_behind);
    }

    /// Returns once the node has fallen behind since this call.
    pub async fn wait_for_lag(&self) {
        let mut receiver = self.is_behind.subscribe();
        while receiver.changed().await.is_ok() && !*receiver.borrow_and_update() {}
    }

    /// Waits briefly until the node may answer for `min_height`, and returns the height of its state. No
    /// earlier answer of this node has shown a higher one.
    pub async fn wait_for_height(&self, min_height: Height) -> Result<Height, RpcError> {
        if self.backend.get_phase() == NodePhase::Recovering {
            let error = ErrorKind::NodeBehind.with_message("this node is recovering after a start");
            return Err(if self.is_nonmember() { build_nonmember_error() } else { error });
        }
        if self.get_syncing_age() > MAX_WAITING_BLOCK_AGE {
            self.check_height(min_height)?;
        }
        let min_height = min_height.max(Height(self.confirmed_height.load(Ordering::Acquire).max(1)));
        // An active node is about to apply the block of each change proof.
        let is_active = self.backend.get_phase() == NodePhase::Active;
        self.wait_for_dispatch(if is_active { min_height.max(self.get_change_height()) } else { min_height })
            .await;
        self.check_height(min_height)
    }

    fn check_height(&self, min_height: Height) -> Result<Height, RpcError> {
        let height = self.read_state_tip().height;
        if height < min_height {
            let message = format!("this node is at height {height}, and height {min_height} is required");
            return Err(ErrorKind::NodeBehind.with_message(message));
        }
        Ok(height)
    }

    /// Returns once `height` is dispatched, or after `HEIGHT_WAIT_TIMEOUT`.
    pub async fn wait_for_dispatch(&self, height: Height) {
        if self.get_dispatched_height() < height
            && let Some(_permit) = self.height_waiters.try_acquire(1, |shares| &shares.height_waiters)
        {
            let mut receiver = self.dispatched_height.subscribe();
            let _ = tokio::time::timeout(HEIGHT_WAIT_TIMEOUT, receiver.wait_for(|it| *it >= height)).await;
        }
    }

    /// Returns a height at or above every block that was confirmed before this call. A node that is not active fails
    /// without a wait.
    pub async fn pass_read_barrier(&self) -> Result<Height, RpcError> {
        self.check_following()?;
        start_barrier(&*self.backend).await.map_err(|_| {
            self.check_following().err().unwrap_or_else(|| self.build_lag_error(ErrorKind::NodeBehind))
        })
    }

    fn check_following(&self) -> Result<(), RpcError> {
        let kind = match self.backend.get_phase() {
            NodePhase::Active => return Ok(()),
            NodePhase::Stalled | NodePhase::Halted => ErrorKind::ChainStalled,
            NodePhase::Syncing | NodePhase::Recovering => ErrorKind::NodeBehind,
        };
        Err(self.build_lag_error(kind))
    }

    fn build_lag_error(&self, kind: ErrorKind) -> RpcError {
        kind.with_message(format!(
            "this node may lack blocks above height {}, which may include the transaction",
            self.read_state_tip().height
        ))
    }

    /// Fails if this node has shown the change proof of a later block, or has proof of later blocks while its own newest one
    /// is old. A stalled node has no such proof.
    pub fn check_recency(&self) -> Result<(), RpcError> {
        if self.get_dispatched_height() < self.get_change_height() {
            self.check_height(self.get_change_height())?;
        }
        let age = self.get_syncing_age();
        if age <= MAX_SYNCING_BLOCK_AGE {
            return Ok(());
        }
        let message = format!("this node is catching up, and its newest block is {} s old", age.as_secs());
        Err(ErrorKind::NodeBehind.with_message(message))
    }
}
