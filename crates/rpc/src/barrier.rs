//! The calls of a batch share one read barrier, since all have arrived before it starts.

use std::cell::OnceCell;

use futures_util::FutureExt;
use futures_util::future::Shared;
use jonquil_types::Height;
use tokio::sync::oneshot;

use crate::Backend;

/// The result of [`Backend::start_read_barrier`].
pub type BarrierResult = Shared<oneshot::Receiver<Height>>;

tokio::task_local! {
    static BATCH_BARRIER: OnceCell<BarrierResult>;
}

pub async fn share_barrier<T>(batch: impl Future<Output = T>) -> T {
    BATCH_BARRIER.scope(OnceCell::new(), batch).await
}

/// Returns the barrier of the enclosing [`share_barrier`], or else a new one.
pub fn start_barrier(backend: &dyn Backend) -> BarrierResult {
    let start_new_barrier = || backend.start_read_barrier().shared();
    BATCH_BARRIER
        .try_with(|cell| cell.get_or_init(start_new_barrier).clone())
        .unwrap_or_else(|_| start_new_barrier())
}
