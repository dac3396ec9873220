//! What the server keeps for one client connection.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};

use jonquil_api::{ErrorKind, Notification};
use jsonrpsee::server::SubscriptionSink;
use parking_lot::Mutex;
use rustix::net::Shutdown;
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::io::AsyncWrite;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::runtime::Handle;
use tokio::sync::{RwLock, watch};

use crate::limits::{
    DISCONNECT_TIMEOUT, MAX_CONFIRMATION_BACKLOG_BYTES, MAX_SUBSCRIBER_BACKLOG, SEQUENCE_WAIT_TIMEOUT,
};
use crate::quota::{ClientQuota, ConnectionPermit};

/// Lives as long as the connection is served. Everything else refers to it weakly.
pub struct Connection {
    /// Held for writing from before the client learns of its subscription until the sink is stored.
    pub subscription_lock: RwLock<()>,
    /// Of `subscribeConfirmations`. A second subscription replaces the first.
    confirmation_sink: Mutex<Option<SubscriptionSink>>,
    /// Sizes of the newest notifications, among them all that are still queued.
    notification_sizes: Mutex<VecDeque<usize>>,
    is_closing: AtomicBool,
    next_sequence: watch::Sender<u64>,
    socket: SharedWriter,
    permit: ConnectionPermit,
    runtime: Handle,
}

/// The write half of a socket. A clone can end a blocked write, and takes no second file descriptor.
#[derive(Clone)]
pub struct SharedWriter(Arc<Socket>);

struct Socket {
    writer: OwnedWriteHalf,
    unsent_bytes: AtomicUsize,
    is_closed: AtomicBool,
}

pub fn encode_notification(notification: &impl Serialize) -> Box<RawValue> {
    serde_json::value::to_raw_value(notification).expect("notifications have only string keys")
}

impl Connection {
    pub fn new(socket: SharedWriter, permit: ConnectionPermit) -> Self {
        Self {
            subscription_lock: RwLock::default(),
            confirmation_sink: Mutex::default(),
            notification_sizes: Mutex::default(),
            is_closing: AtomicBool::new(false),
            next_sequence: watch::Sender::new(0),
            socket,
            permit,
            runtime: Handle::current(),
        }
    }

    pub fn get_quota(&self) -> &ClientQuota {
        &self.permit.quota
    }

    pub fn set_confirmation_sink(&self, sink: SubscriptionSink) {
        *self.confirmation_sink.lock() = Some(sink);
    }

    pub fn has_confirmation_sink(&self) -> bool {
        self.confirmation_sink.lock().as_ref().is_some_and(|sink| !sink.is_closed())
    }

    /// Never waits: a subscriber that is too far behind is disconnected.
    pub fn send_confirmations(self: &Arc<Self>, message: &RawValue) {
        let mut slot = self.confirmation_sink.lock();
        if let Some(sink) = slot.as_mut().filter(|sink| !sink.is_closed())
            && !self.queue_notification(sink, message, MAX_CONFIRMATION_BACKLOG_BYTES)
        {
            self.disconnect_subscriber(sink, "confirmations were not sent");
            *slot = None;
        }
    }

    /// Returns false, and queues nothing, while the connection has a backlog above `max_backlog_bytes`.
    pub fn queue_notification(
        &self,
        sink: &mut SubscriptionSink,
        message: &RawValue,
        max_backlog_bytes: usize,
    ) -> bool {
        let mut sizes = self.notification_sizes.lock();
        let backlog = sink.max_capacity() - sink.capacity();
        sizes.truncate(backlog);
        let is_queued = backlog <= MAX_SUBSCRIBER_BACKLOG
            && sizes.iter().sum::<usize>() <= max_backlog_bytes
            && !self.is_closing.load(Ordering::Relaxed)
            && sink.try_send(message.to_owned()).is_ok();
        if is_queued {
            sizes.push_front(message.get().len());
        }
        is_queued
    }

    /// Queues `SlowSubscriber` behind the backlog, and closes the connection once the client has read
    /// that, or after `DISCONNECT_TIMEOUT`.
    pub fn disconnect_subscriber(self: &Arc<Self>, sink: &mut SubscriptionSink, detail: &str) {
        let error = ErrorKind::SlowSubscriber.with_message(format!("the client reads too slowly; {detail}"));
        let _ = sink.try_send(encode_notification(&Notification::Error(error)));
        if self.is_closing.swap(true, Ordering::Relaxed) {
            return;
        }
        self.get_quota().count_slow_subscriber();
        tracing::debug!(peer = ?self.socket.0.writer.peer_addr().ok(), "disconnecting a slow subscriber");
        // At the end of its input, the WebSocket server writes its queue and a close frame.
        let _ = self.socket.shut_down_socket(Shutdown::Read);
        let connection = Arc::downgrade(self);
        self.runtime.spawn(async move {
            tokio::time::sleep(DISCONNECT_TIMEOUT).await;
            connection.upgrade().inspect(|connection| connection.close_socket());
        });
    }

    /// Returns the previous count, or `None` once the socket is closed and its output is being discarded.
    pub fn add_unsent_bytes(&self, byte_count: usize) -> Option<usize> {
        let Socket { unsent_bytes, is_closed, .. } = &*self.socket.0;
        (!is_closed.load(Ordering::Relaxed)).then(|| unsent_bytes.fetch_add(byte_count, Ordering::Relaxed))
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.socket.0.unsent_bytes.load(Ordering::Relaxed)
    }

    pub fn close_socket(&self) {
        self.socket.0.is_closed.store(true, Ordering::Relaxed);
        self.socket.0.unsent_bytes.store(0, Ordering::Relaxed);
        let _ = self.socket.shut_down_socket(Shutdown::Both);
    }

    /// Waits until the call before `sequence` has been queued for admission. Calls on one connection
    /// run as separate tasks, in any order.
    pub async fn wait_for_sequence(&self, sequence: u64) {
        let mut receiver = self.next_sequence.subscribe();
        let _ =
            tokio::time::timeout(SEQUENCE_WAIT_TIMEOUT, receiver.wait_for(|next| *next >= sequence)).await;
    }

    pub fn complete_sequence(&self, sequence: u64) {
        self.next_sequence.send_modify(|next| *next = sequence.saturating_add(1).max(*next));
    }
}

impl SharedWriter {
    pub fn new(writer: OwnedWriteHalf) -> Self {
        Self(Arc::new(Socket { writer, unsent_bytes: 0.into(), is_closed: false.into() }))
    }

    /// Saturates, because the envelopes of the messages are not charged.
    fn record_write(&self, byte_count: usize) {
        let subtract_bytes = |count: usize| Some(count.saturating_sub(byte_count));
        let _ = self.0.unsent_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract_bytes);
    }

    fn shut_down_socket(&self, direction: Shutdown) -> io::Result<()> {
        Ok(rustix::net::shutdown(self.0.writer.as_ref(), direction)?)
    }
}

impl AsyncWrite for SharedWriter {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.writer.as_ref().poll_write_ready(context))?;
            match self.0.writer.try_write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.inspect(|count| self.record_write(*count))),
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.shut_down_socket(Shutdown::Write))
    }
}
