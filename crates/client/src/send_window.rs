//! Keeps submissions in the client while a node is not reading them.
//!
//! A node can refuse only what it has read. Past that rate its socket would fill until calls time out, and
//! every timeout would close the connection and resend all that is pending.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_exchange::classify_payload;
use jonquil_types::{Priority, Transaction};
use tokio::task::JoinHandle;
use tokio::time::Instant;

/// Sending pauses while a call is unanswered for this long, and `MIN_WINDOW_COUNT` transactions are.
const MAX_ANSWER_DELAY: Duration = Duration::from_millis(300);
const MIN_WINDOW_COUNT: usize = 1024;
/// After a pause, a transaction that has been queued for longer is not sent, unless it is `High`.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

struct Call {
    task: JoinHandle<()>,
    sent_at: Instant,
    transaction_count: usize,
}

#[derive(Default)]
pub(crate) struct SendWindow {
    calls: VecDeque<Call>,
    transaction_count: usize,
    resumed_at: Option<Instant>,
}

impl SendWindow {
    /// `task` ends when the call is answered or has failed.
    pub(crate) fn add_call(&mut self, task: JoinHandle<()>, transaction_count: usize) {
        self.transaction_count += transaction_count;
        self.calls.push_back(Call { task, sent_at: Instant::now(), transaction_count });
    }

    pub(crate) async fn wait_until_open(&mut self) {
        while let Some(call) = self.calls.front_mut() {
            if !call.task.is_finished() {
                if self.transaction_count < MIN_WINDOW_COUNT || call.sent_at.elapsed() < MAX_ANSWER_DELAY {
                    return;
                }
                let _ = (&mut call.task).await;
                self.resumed_at = Some(Instant::now());
            }
            self.transaction_count -= call.transaction_count;
            self.calls.pop_front();
        }
    }

    pub(crate) fn is_stale(&self, transaction: &Transaction, queued_at: Instant) -> bool {
        self.resumed_at.is_some_and(|time| queued_at + MAX_QUEUE_DELAY < time)
            && classify_payload(transaction.get_payload()) == Priority::Normal
    }
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::{Operation, Payload};
    use jonquil_types::testing::sign_transaction;
    use jonquil_types::{ChainId, Timestamp};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn late_answers_pause_sending_and_only_cancels_outlast_the_pause() {
        let sign_payload = |payload: &[u8]| sign_transaction(ChainId::default(), 0, 0, Timestamp(0), payload);
        let cancel = sign_payload(&Payload::from(Operation::Cancel { market: 0, order_id: 0 }).to_bytes());
        let (mut window, queued_at) = (SendWindow::default(), Instant::now());
        let (answer, answered) = tokio::sync::oneshot::channel::<()>();
        window.add_call(tokio::spawn(async { _ = answered.await }), MIN_WINDOW_COUNT - 1);
        sleep(MAX_ANSWER_DELAY).await;
        window.wait_until_open().await;
        assert!(!window.is_stale(&sign_payload(b""), queued_at));

        window.add_call(tokio::spawn(async {}), 1);
        assert!(tokio::time::timeout(MAX_QUEUE_DELAY, window.wait_until_open()).await.is_err());
        drop(answer);
        window.wait_until_open().await;
        assert!(window.is_stale(&sign_payload(b""), queued_at));
        assert!(!window.is_stale(&sign_payload(b""), Instant::now()));
        assert!(!window.is_stale(&cancel, queued_at));
    }
}
