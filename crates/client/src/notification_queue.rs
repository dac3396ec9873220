//! The unverified notifications of one subscription. The transport limits only their number, so a task moves them
//! into a queue that is limited in bytes too.

use std::sync::Arc;

use jsonrpsee::core::client::{Subscription, SubscriptionCloseReason};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::connection::MAX_QUEUED_NOTIFICATIONS;

/// A larger notification is queued only by itself.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// Dropping it unsubscribes.
pub(crate) struct NotificationQueue(mpsc::UnboundedReceiver<Item>);

struct QueueWriter(mpsc::UnboundedSender<Item>);

/// Why no further notification follows.
pub(crate) enum SubscriptionEnd {
    Disconnection,
    /// The caller was too slow. No notification is missing before this point.
    Overflow,
}

type Item = Result<(Box<RawValue>, OwnedSemaphorePermit), SubscriptionEnd>;

impl NotificationQueue {
    pub fn new(subscription: Subscription<Box<RawValue>>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(QueueWriter(sender).forward_notifications(subscription));
        Self(receiver)
    }

    pub async fn receive_notification<T: DeserializeOwned>(
        &mut self,
    ) -> Result<serde_json::Result<T>, SubscriptionEnd> {
        let (text, _permit) = self.0.recv().await.unwrap_or(Err(SubscriptionEnd::Disconnection))?;
        Ok(serde_json::from_str(text.get()))
    }
}

impl QueueWriter {
    /// Runs until the queue overflows or is dropped, or the connection ends.
    async fn forward_notifications(self, mut subscription: Subscription<Box<RawValue>>) {
        let (capacity, mut count_since_lag) = (Arc::new(Semaphore::new(MAX_QUEUED_BYTES)), 0);
        loop {
            let text = tokio::select! {
                () = self.0.closed() => break,
                text = subscription.next() => text,
            };
            let Some(Ok(text)) = text else { break };
            // After it has dropped a notification, the transport may queue later ones, but only behind its full queue.
            count_since_lag +=
                usize::from(matches!(subscription.close_reason(), Some(SubscriptionCloseReason::Lagged)));
            let weight =
                text.get().len().clamp(MAX_QUEUED_BYTES / MAX_QUEUED_NOTIFICATIONS, MAX_QUEUED_BYTES);
            match capacity.clone().try_acquire_many_owned(weight as u32) {
                Ok(permit) if count_since_lag < MAX_QUEUED_NOTIFICATIONS / 2 => {
                    _ = self.0.send(Ok((text, permit)))
                }
                _ => {
                    _ = self.0.send(Err(SubscriptionEnd::Overflow));
                    break;
                }
            }
        }
        drop(self);
        // Dropping `subscription` would lose the request while the transport's queue of calls is full.
        _ = subscription.unsubscribe().await;
    }
}
