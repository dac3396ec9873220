//! What a disk read holds while it runs. A read that turns to an archive exchanges that for a permit of its own kind, so that
//! a slow archive delays no read of the local disk.

use std::cell::RefCell;
use std::sync::Arc;

use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

thread_local! {
    static HELD_PERMITS: RefCell<Option<ReadPermits>> = const { RefCell::new(None) };
}

pub(super) struct ReadPermits {
    pub _running: Option<OwnedSemaphorePermit>,
    /// The lock of the windows.
    pub _guard: Option<OwnedMutexGuard<()>>,
    /// `None` after the exchange.
    pub archive_permits: Option<Arc<Semaphore>>,
}

/// Releases the permits of its thread, also after a panic.
struct PermitRelease;

impl Drop for PermitRelease {
    fn drop(&mut self) {
        HELD_PERMITS.take();
    }
}

impl ReadPermits {
    pub fn run_read<T>(self, read: impl FnOnce() -> T) -> T {
        HELD_PERMITS.set(Some(self));
        let _release = PermitRelease;
        read()
    }
}

/// A [`Backend`](crate::Backend) calls it before it reads an archive. Returns whether the thread serves a client. Without a
/// free permit for archives, the read keeps those for the disk.
pub fn begin_archive_read() -> bool {
    HELD_PERMITS.with_borrow_mut(|held| {
        if let Some(permit) =
            held.as_ref().and_then(|it| it.archive_permits.clone()?.try_acquire_owned().ok())
        {
            *held = Some(ReadPermits { _running: Some(permit), _guard: None, archive_permits: None });
        }
        held.is_some()
    })
}
