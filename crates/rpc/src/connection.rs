//! What the server keeps for one client connection.

use std::net::{Shutdown, TcpStream};

use jsonrpsee::server::SubscriptionSink;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, RwLock, watch};

use crate::limits::{MAX_SUBSCRIBER_BACKLOG, MAX_SUBSCRIBER_BACKLOG_BYTES, SEQUENCE_WAIT_TIMEOUT};

#[derive(Clone, Copy)]
pub enum Topic {
    Confirmations,
    Blocks,
}

/// Lives as long as the connection is served. Everything else refers to it weakly.
pub struct Connection {
    /// Held for writing from before the client learns of its subscription until the sink is stored.
    pub subscription_lock: RwLock<()>,
    /// By topic. A second subscription to a topic replaces the first.
    subscribers: [Mutex<Option<Subscriber>>; 2],
    next_sequence: watch::Sender<u64>,
    /// A second handle on the socket, which can end a write that is blocked.
    socket: TcpStream,
    _permit: OwnedSemaphorePermit,
}

struct Subscriber {
    sink: SubscriptionSink,
    /// Bytes queued since the queue was last seen empty.
    backlog_bytes: usize,
}

pub fn encode_notification(notification: &impl Serialize) -> Box<RawValue> {
    serde_json::value::to_raw_value(notification).expect("notifications have only string keys")
}

impl Connection {
    pub fn new(socket: TcpStream, permit: OwnedSemaphorePermit) -> Self {
        Self {
            subscription_lock: RwLock::default(),
            subscribers: Default::default(),
            next_sequence: watch::Sender::new(0),
            socket,
            _permit: permit,
        }
    }

    pub fn set_subscriber(&self, topic: Topic, sink: SubscriptionSink) {
        *self.subscribers[topic as usize].lock() = Some(Subscriber { sink, backlog_bytes: 0 });
    }

    pub fn is_subscribed(&self, topic: Topic) -> bool {
        self.subscribers[topic as usize]
            .lock()
            .as_ref()
            .is_some_and(|subscriber| !subscriber.sink.is_closed())
    }

    /// Never waits: a subscriber that is too far behind is disconnected.
    pub fn send_notification(&self, topic: Topic, message: Box<RawValue>) {
        let mut slot = self.subscribers[topic as usize].lock();
        let Some(Subscriber { sink, backlog_bytes }) = slot.as_mut().filter(|item| !item.sink.is_closed())
        else {
            return;
        };
        let backlog = sink.max_capacity() - sink.capacity();
        *backlog_bytes = if backlog == 0 { 0 } else { *backlog_bytes + message.get().len() };
        let is_slow = backlog > MAX_SUBSCRIBER_BACKLOG || *backlog_bytes > MAX_SUBSCRIBER_BACKLOG_BYTES;
        if is_slow || sink.try_send(message).is_err() {
            tracing::debug!(peer = ?self.socket.peer_addr().ok(), backlog, "disconnecting a slow subscriber");
            *slot = None;
            self.close_socket();
        }
    }

    pub fn close_socket(&self) {
        let _ = self.socket.shutdown(Shutdown::Both);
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
