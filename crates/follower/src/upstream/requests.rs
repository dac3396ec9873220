//! Sends the follower's sync requests, and returns the verified responses to it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use jonquil_engine::{Message, SyncRequest, SyncResponse};
use tokio::sync::oneshot::{self, error::RecvError};
use tokio::time::timeout;

use super::{Command, Upstreams};

/// An upstream that takes longer for one response is suspended.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

impl Upstreams {
    pub(super) fn queue_request(
        &self,
        index: usize,
        request: SyncRequest,
    ) -> oneshot::Receiver<SyncResponse> {
        let (sender, receiver) = oneshot::channel();
        self.members[index].state.lock().send_command(Command::Sync(request, sender));
        receiver
    }

    /// Returns the unverified response.
    pub(super) async fn receive_response(
        &self,
        index: usize,
        receiver: impl Future<Output = Result<SyncResponse, RecvError>>,
    ) -> Option<SyncResponse> {
        let result = timeout(RESPONSE_TIMEOUT, receiver).await;
        result.inspect_err(|_| self.suspend_upstream(index, "it leaves a request unanswered")).ok()?.ok()
    }

    /// Queues `request` at once. A task of the current runtime verifies the response, and delivers it as an event.
    pub fn start_request(self: &Arc<Self>, index: usize, request: SyncRequest) {
        let (upstreams, receiver) = (self.clone(), self.queue_request(index, request));
        tokio::spawn(async move {
            let mut receiver = receiver.fuse();
            let response = match upstreams.receive_response(index, &mut receiver).await {
                // On a narrow link every large response is late. The end of the session bounds the wait.
                None if !receiver.is_terminated() => receiver.await.ok(),
                response => response,
            };
            let Some(response) = response else { return };
            match upstreams.verify_message(index, Message::SyncResponse(response)).await {
                Some(event) => upstreams.send_event(event).await,
                None => upstreams.reject_upstream(index, anyhow!("its response to {request:?} is not valid")),
            }
        });
    }
}
