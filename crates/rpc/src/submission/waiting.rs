//! `sendTransactionAndWait`. A waiting call sleeps until its commit or the end of its window, so it costs no work per block.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use jonquil_api::limits::MAX_WAIT_TIMEOUT_MS;
use jonquil_api::{
    ErrorKind, GetTransactionParameters, RpcError, SendAndWaitParameters, SendAndWaitResult,
    TransactionStatus,
};
use jonquil_types::{Height, Timestamp, Transaction, TransactionId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::{ItemResult, Submissions, decode_transaction};
use crate::connection::Connection;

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
        SendAndWaitParameters { transaction: encoded, timeout_ms }: SendAndWaitParameters,
        connection: Arc<Connection>,
    ) -> Result<SendAndWaitResult, RpcError> {
        if timeout_ms > MAX_WAIT_TIMEOUT_MS {
            let message = format!("timeoutMs {timeout_ms} exceeds the limit of {MAX_WAIT_TIMEOUT_MS}");
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        let transaction = decode_transaction(&encoded)?;
        let waiter = self.commit_signals.add_waiter(transaction.get_id());
        let admission = self.admit_transactions(&[encoded], None, &connection).await.remove(0);
        let expires_at = transaction.get_window().expires_at;
        let is_decided = match &admission {
            Ok(result) if result.status == TransactionStatus::Pending => tokio::select! {
                () = waiter.wait_for_commit() => true,
                result = timeout_at(deadline, self.wait_for_block_time(expires_at)) => result.is_ok(),
            },
            // A caller that repeats the call after the window must learn that it can sign again.
            Err(error) if error.kind == ErrorKind::InvalidTransaction => {
                self.find_height_after(expires_at).is_some()
            }
            _ => false,
        };
        let result =
            if is_decided { self.look_up_final_status(&transaction, &connection).await } else { admission };
        result.map(SendAndWaitResult::new)
    }

    /// Returns the committed height if its block time has reached `time`.
    fn find_height_after(&self, time: Timestamp) -> Option<Height> {
        let mut height = None;
        self.backend.visit_state(&mut |_, certified| {
            height = (certified.header.time >= time).then_some(certified.header.height);
        });
        height
    }

    async fn wait_for_block_time(&self, time: Timestamp) {
        let mut heights = self.tip.watch_dispatched_height();
        while self.find_height_after(time).is_none() {
            sleep(time - Timestamp::read_system_clock()).await;
            heights.changed().await.expect("the tip outlives this call");
        }
    }

    /// The lookup fails if this node lacks a block that may include `transaction`, so a gap never gives `expired`.
    async fn look_up_final_status(&self, transaction: &Transaction, connection: &Connection) -> ItemResult {
        let (id, window) = (transaction.get_id(), transaction.get_window());
        let end_height = self.find_height_after(window.expires_at);
        let height = self.tip.wait_for_height(end_height.unwrap_or_default()).await?;
        let query = GetTransactionParameters {
            id,
            valid_from: window.valid_from,
            min_height: height,
            known_heights: Vec::new(),
        };
        let mut result = self.get_transaction(query, height, connection.get_options().has_outcomes).await?;
        if result.status != TransactionStatus::Confirmed && end_height.is_some() {
            result.status = TransactionStatus::Expired;
        }
        Ok(result)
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
