//! The shares of a client in the limits that all clients have in common. One client may use up such a limit. Each
//! client then still gets its share of a reserve of the same size.

use std::sync::Arc;

use jonquil_types::TokenBucket;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::limits::{
    MAX_CLIENT_DISK_READS, MAX_HEIGHT_WAITERS, MAX_HELD_BYTES, MAX_QUEUED_DISK_READS, RESERVE_SHARE_COUNT,
};

tokio::task_local! {
    /// The shares of the client whose request is running.
    static CLIENT_SHARES: Arc<ClientShares>;
}

/// The arrays are indexed by `Priority`.
pub struct ClientShares {
    pub height_waiters: Arc<Semaphore>,
    pub held_bytes: Arc<Semaphore>,
    pub queued_disk_reads: [Arc<Semaphore>; 2],
    pub competing_disk_reads: [Semaphore; 2],
    pub unbounded_read_budget: Mutex<TokenBucket<Instant>>,
    /// Held while a result with a large receipt is encoded.
    pub receipt_lock: tokio::sync::Mutex<()>,
}

pub struct SharedLimit {
    common: Semaphore,
    reserve: Semaphore,
}

pub struct SharedPermit<'a> {
    _total: SemaphorePermit<'a>,
    _share: Option<OwnedSemaphorePermit>,
}

/// Runs `request` with `shares` as the result of [`get_client_shares`].
pub fn set_client_shares<F: Future>(
    shares: Arc<ClientShares>,
    request: F,
) -> impl Future<Output = F::Output> {
    CLIENT_SHARES.scope(shares, request)
}

/// Returns `None` outside a request.
pub fn get_client_shares() -> Option<Arc<ClientShares>> {
    CLIENT_SHARES.try_with(Arc::clone).ok()
}

impl Default for ClientShares {
    fn default() -> Self {
        let create_share = |limit: usize| Arc::new(Semaphore::new(limit / RESERVE_SHARE_COUNT as usize));
        Self {
            height_waiters: create_share(MAX_HEIGHT_WAITERS),
            held_bytes: create_share(MAX_HELD_BYTES),
            queued_disk_reads: [MAX_QUEUED_DISK_READS; 2].map(create_share),
            competing_disk_reads: [MAX_CLIENT_DISK_READS; 2].map(Semaphore::new),
            unbounded_read_budget: Mutex::new(TokenBucket::new(Instant::now())),
            receipt_lock: tokio::sync::Mutex::default(),
        }
    }
}

impl SharedLimit {
    pub fn new(limit: usize) -> Self {
        Self { common: Semaphore::new(limit), reserve: Semaphore::new(limit) }
    }

    /// `select_share` returns a client's share of this limit.
    pub fn try_acquire(
        &self,
        count: u32,
        select_share: impl FnOnce(&ClientShares) -> &Arc<Semaphore>,
    ) -> Option<SharedPermit<'_>> {
        if let Ok(permit) = self.common.try_acquire_many(count) {
            return Some(SharedPermit { _total: permit, _share: None });
        }
        let share = select_share(&*get_client_shares()?).clone().try_acquire_many_owned(count).ok()?;
        Some(SharedPermit { _total: self.reserve.try_acquire_many(count).ok()?, _share: Some(share) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_clients_gets_twice_the_limit_until_the_permits_are_dropped() {
        let limit = SharedLimit::new(MAX_HEIGHT_WAITERS);
        let clients: [Arc<ClientShares>; 40] = std::array::from_fn(|_| Arc::default());
        let acquire_all =
            || Vec::from_iter(std::iter::from_fn(|| limit.try_acquire(1, |it| &it.height_waiters)));
        for _ in 0..2 {
            let permits = clients.clone().map(|shares| CLIENT_SHARES.sync_scope(shares, acquire_all));
            assert_eq!(
                Vec::from_iter(permits.iter().map(Vec::len)),
                [&[1056][..], &[32; 31], &[0; 8]].concat()
            );
        }
    }
}
