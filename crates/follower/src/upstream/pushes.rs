//! The pushes of one session that wait for their verification.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_types::{Block, Certificate};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::MAX_QUEUED_PUSHES;

/// What an upstream sends unasked. It is not verified yet.
pub(super) enum Push {
    Body(Arc<Block>),
    Commit(Certificate),
}

#[derive(Default)]
pub(super) struct PushQueue {
    pushes: Mutex<VecDeque<Push>>,
    push_signal: Notify,
}

impl PushQueue {
    /// A full queue drops a body, which the follower can request. A certificate replaces the last push, because
    /// nothing repeats the newest one while the chain is stalled.
    pub fn insert_push(&self, push: Push) {
        let mut pushes = self.pushes.lock();
        if matches!(push, Push::Commit(_)) {
            pushes.truncate(MAX_QUEUED_PUSHES - 1);
        }
        if pushes.len() < MAX_QUEUED_PUSHES {
            pushes.push_back(push);
            self.push_signal.notify_one();
        }
    }

    pub async fn take_push(&self) -> Push {
        loop {
            if let Some(push) = self.pushes.lock().pop_front() {
                return push;
            }
            self.push_signal.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use jonquil_types::testing::sign_certificate;
    use jonquil_types::{Ballot, ChainId, Height, Round, ValidatorIndex, Vote};

    use super::*;

    #[test]
    fn a_full_queue_keeps_the_newest_certificate() {
        let (queue, last_height) = (PushQueue::default(), 2 * MAX_QUEUED_PUSHES as u64);
        let body = Arc::new(Block::new(Default::default(), Default::default(), Vec::new()));
        for height in (1..=last_height).map(Height) {
            let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(None) };
            queue.insert_push(Push::Commit(sign_certificate(
                0,
                ChainId::default(),
                vote,
                [ValidatorIndex(0)],
            )));
            queue.insert_push(Push::Body(body.clone()));
        }
        let pushes: Vec<_> = std::iter::from_fn(|| queue.take_push().now_or_never()).collect();
        assert_eq!(pushes.len(), MAX_QUEUED_PUSHES);
        assert!(matches!(pushes.last(), Some(Push::Commit(it)) if it.vote.height == Height(last_height)));
    }
}
