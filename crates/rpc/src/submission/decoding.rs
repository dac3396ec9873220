//! Spreads the decoding of large calls over the threads, and keeps one thread free of it for reads and confirmations.

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::connection::Connection;

/// A smaller call takes about as long as its move to another thread.
const MIN_PARALLEL_TRANSACTION_COUNT: usize = 64;

pub struct DecodingSlots(Semaphore);

impl DecodingSlots {
    pub fn new() -> Self {
        let thread_count = Handle::try_current().map_or(1, |runtime| runtime.metrics().num_workers());
        Self(Semaphore::new((thread_count - 1).max(1)))
    }

    /// Lets the later calls of `connection` start, so it suits only a call whose `sequence` restores the order.
    pub async fn acquire_slot<'a>(
        &'a self,
        transaction_count: usize,
        connection: &'a Connection,
    ) -> Option<[SemaphorePermit<'a>; 2]> {
        if transaction_count < MIN_PARALLEL_TRANSACTION_COUNT {
            return None;
        }
        let permits = [connection.decoding_permits.acquire().await.ok()?, self.0.acquire().await.ok()?];
        // The transport moves a large request to its own task at its first wait.
        tokio::task::yield_now().await;
        Some(permits)
    }
}
