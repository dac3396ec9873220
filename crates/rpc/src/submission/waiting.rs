//! `sendTransactionAndWait`. A waiting call sleeps until its commit or the end of its window, so it costs no work per block.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use jonquil_api::limits::MAX_WAIT_TIMEOUT_MS;
use jonquil_api::{ErrorKind, RpcError, SendAndWaitParameters, SendAndWaitResult, TransactionStatus};
use jonquil_types::{Timestamp, Transaction, TransactionId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::{ItemResult, ItemStatus, Submissions, decode_renaming, decode_transaction};
use crate::call_group::get_start_time;
use crate::connection::Connection;
use crate::memory::Json;

const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The caller then gets the error, and can ask another node.
const LOOKUP_RETRY_DURATION: Duration = Duration::from_secs(3);

/// Dropping the sender of a transaction wakes the calls that wait for its commit.
#[derive(Default)]
pub struct CommitSignals(Mutex<HashMap<TransactionId, watch::Sender<()>>>);

/// Removes the signal when its last call ends, which also happens when the client disconnects.
struct CommitWaiter<'a> {
    signals: &'a CommitSignals,
    id: TransactionId,
    /// `None` only during the drop.
    receiver: Option<watch::Receiver<()>>,
}

impl CommitSignals {
    fn add_waiter(&self, id: TransactionId) -> CommitWaiter<'_> {
        CommitWaiter { signals: self, id, receiver: Some(self.0.lock().entry(id).or_default().subscribe()) }
    }

    /// Call it once the block with `ids` is queryable.
    pub fn wake_waiters(&self, ids: &[TransactionId]) {
        let mut senders = self.0.lock();
        if !senders.is_empty() {
            ids.iter().for_each(|id| drop(senders.remove(id)));
        }
    }

    /// Call it after heights have been skipped, because any transaction may be in one of them.
    pub fn wake_all_waiters(&self) {
        self.0.lock().clear();
    }
}

impl CommitWaiter<'_> {
    async fn wait_for_commit(mut self) {
        if let Some(receiver) = &mut self.receiver {
            let _ = receiver.changed().await;
        }
    }
}

impl Drop for CommitWaiter<'_> {
    fn drop(&mut self) {
        self.receiver = None;
        let mut senders = self.signals.0.lock();
        if senders.get(&self.id).is_some_and(watch::Sender::is_closed) {
            senders.remove(&self.id);
        }
    }
}

impl Submissions {
    pub async fn send_transaction_and_wait(
        &self,
        parameters: SendAndWaitParameters,
        connection: Arc<Connection>,
    ) -> Result<Json, RpcError> {
        tokio::select! {
            // At `wait_end`, an accepted transaction gets `pending`. The error is for a call that is held or in a lookup.
            biased;
            result = self.admit_and_wait(parameters, connection) => result,
            () = self.wait_end.cancelled() => Err(ErrorKind::InternalError.with_message("the node is stopping")),
        }
    }

    async fn admit_and_wait(
        &self,
        SendAndWaitParameters { transaction: encoded, timeout_ms }: SendAndWaitParameters,
        connection: Arc<Connection>,
    ) -> Result<Json, RpcError> {
        if timeout_ms > MAX_WAIT_TIMEOUT_MS {
            let message = format!("timeoutMs {timeout_ms} exceeds the limit of {MAX_WAIT_TIMEOUT_MS}");
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        let deadline = get_start_time() + Duration::from_millis(timeout_ms);
        let transaction =
            decode_transaction(&encoded).or_else(|error| decode_renaming(&encoded).ok_or(error))?;
        let (id, expires_at) = (transaction.get_id(), transaction.get_window().expires_at);
        let has_outcomes = connection.get_options().has_outcomes;
        let mut waiter = self.commit_signals.add_waiter(id);
        let mut result =
            match self.admit_transactions(&[encoded], None, Some(deadline), &connection).await.remove(0) {
                // A caller that repeats the call after the window must learn that it can sign again.
                Err(error)
                    if error.kind == ErrorKind::InvalidTransaction && self.has_block_time(expires_at) =>
                {
                    self.look_up_transaction(transaction.clone(), has_outcomes).await
                }
                admission => admission,
            }?;
        while matches!(&result, ItemStatus::Complete(it) if it.status == TransactionStatus::Pending) {
            let is_woken = tokio::select! {
                () = waiter.wait_for_commit() => true,
                result = timeout_at(deadline, self.wait_for_block_time(expires_at)) => result.is_ok(),
                () = self.wait_end.cancelled() => false,
                // The caller repeats the call, and is then told to use another node.
                () = self.tip.wait_for_lag() => false,
                error = self.tip.wait_for_removal() => return Err(error),
            };
            if !is_woken {
                break;
            }
            waiter = self.commit_signals.add_waiter(id);
            result = self.retry_lookup(&transaction, deadline, has_outcomes).await?;
            // The tracker has forgotten the acceptance that this call got.
            if let ItemStatus::Complete(result) = &mut result
                && result.status == TransactionStatus::Unknown
            {
                result.status = TransactionStatus::Pending;
            }
        }
        self.encode_result(result.is_deferred(), &connection, |loader| {
            loader.complete_result(result).map(SendAndWaitResult::new)
        })
        .await
    }

    /// A node that has just restored a snapshot needs a moment to index it, and to fetch its receipts.
    async fn retry_lookup(
        &self,
        transaction: &Transaction,
        deadline: Instant,
        has_outcomes: bool,
    ) -> ItemResult {
        let deadline = deadline.min(Instant::now() + LOOKUP_RETRY_DURATION);
        loop {
            match self.look_up_transaction(transaction.clone(), has_outcomes).await {
                Err(_) if Instant::now() + LOOKUP_RETRY_INTERVAL < deadline => {
                    sleep(LOOKUP_RETRY_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    fn has_block_time(&self, time: Timestamp) -> bool {
        self.tip.read_state_tip().time >= time
    }

    async fn wait_for_block_time(&self, time: Timestamp) {
        let mut heights = self.tip.watch_dispatched_height();
        while !self.has_block_time(time) {
            sleep(time - self.backend.read_clock()).await;
            heights.changed().await.expect("the tip outlives this call");
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_signal_lives_until_its_commit_or_its_last_waiter() {
        let (signals, id) = (CommitSignals::default(), TransactionId([1; 32]));
        let (first, second) = (signals.add_waiter(id), signals.add_waiter(id));
        assert_eq!(first.wait_for_commit().now_or_never(), None);
        assert_eq!(signals.0.lock().len(), 1);
        signals.wake_waiters(&[id]);
        assert_eq!(second.wait_for_commit().now_or_never(), Some(()));
        drop(signals.add_waiter(id));
        assert!(signals.0.lock().is_empty());
    }
}
