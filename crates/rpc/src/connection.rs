//! What the server keeps for one client connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use futures_util::future::{AbortHandle, AbortRegistration};
use jonquil_api::methods::{CONFIRMATIONS, SubscriptionMethods};
use jonquil_api::{
    ConnectionOptions, DetachedHeader, ErrorKind, Notification, Provable, RpcError, WATCH_DURATION,
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::limits::{
    MAX_CONFIRMATION_BACKLOG_BYTES, MAX_CONNECTION_DECODINGS, MAX_CONNECTION_SUBSCRIPTIONS,
    SEQUENCE_WAIT_TIMEOUT,
};
use crate::memory::{Json, MemoryAccount};
use crate::message::Message;
use crate::outbox::{Outbox, Priority};
use crate::quota::{ClientQuota, ConnectionPermit};
use crate::submission::RateGaps;

const NOTIFICATION_END: &str = "}}";

/// Lives as long as the connection is served. The tracker refers to it weakly.
pub struct Connection {
    /// Unique in the process, and never 0.
    pub id: u64,
    pub memory: Arc<MemoryAccount>,
    pub outbox: Outbox,
    pub decoding_permits: Semaphore,
    pub rate_gaps: Mutex<RateGaps>,
    /// Set by each HTTP request, the last of which may open a WebSocket.
    options: Mutex<ConnectionOptions>,
    subscriptions: Mutex<Subscriptions>,
    light_watch_started_at: Mutex<Option<Instant>>,
    sequences: watch::Sender<Sequences>,
    bulk_read_lock: tokio::sync::Mutex<()>,
    permit: ConnectionPermit,
}

/// Each member is one above the highest `sequence` in that stage.
#[derive(Default)]
struct Sequences {
    next_started: u64,
    next_completed: u64,
}

#[derive(Default)]
struct Subscriptions {
    last_id: u64,
    /// A second `subscribeConfirmations` replaces the first.
    confirmations: Option<Subscription>,
    streams: HashMap<Subscription, AbortHandle>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subscription {
    pub methods: SubscriptionMethods,
    pub id: u64,
}

impl Subscriptions {
    fn create_subscription(&mut self, methods: SubscriptionMethods) -> Subscription {
        self.last_id += 1;
        Subscription { methods, id: self.last_id }
    }
}

impl Connection {
    pub fn new(memory: Arc<MemoryAccount>, permit: ConnectionPermit) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            memory,
            outbox: Outbox::default(),
            decoding_permits: Semaphore::new(MAX_CONNECTION_DECODINGS),
            rate_gaps: Mutex::default(),
            options: Mutex::default(),
            subscriptions: Mutex::default(),
            light_watch_started_at: Mutex::default(),
            sequences: watch::Sender::default(),
            bulk_read_lock: tokio::sync::Mutex::default(),
            permit,
        }
    }

    pub fn get_quota(&self) -> &ClientQuota {
        &self.permit.quota
    }

    pub fn get_options(&self) -> ConnectionOptions {
        *self.options.lock()
    }

    pub fn set_options(&self, options: ConnectionOptions) {
        *self.options.lock() = options;
    }

    pub fn encode_json(&self, value: &impl Serialize) -> Result<Json, RpcError> {
        self.memory.get_pool().encode_json(value)
    }

    /// Removes the certified header from `value` if the connection has `certificatesOnce`. Pass the result to
    /// [`Message::push_header`].
    pub fn detach_header(&self, value: &mut impl Provable) -> Option<DetachedHeader> {
        self.get_options().sends_certificates_once.then(|| value.detach_header())?
    }

    pub fn set_light_watch(&self, is_light: bool) {
        *self.light_watch_started_at.lock() = is_light.then(Instant::now);
    }

    pub fn has_light_watch(&self) -> bool {
        self.light_watch_started_at.lock().is_some_and(|time| time.elapsed() < WATCH_DURATION)
    }

    pub fn create_message(&self) -> Message {
        Message::new(self.memory.create_charge())
    }

    pub fn subscribe_confirmations(&self) -> Subscription {
        let mut subscriptions = self.subscriptions.lock();
        let subscription = subscriptions.create_subscription(CONFIRMATIONS);
        *subscriptions.confirmations.insert(subscription)
    }

    pub fn has_confirmation_subscription(&self) -> bool {
        self.subscriptions.lock().confirmations.is_some()
    }

    /// Returns `None` if the connection has too many streams.
    pub fn add_stream(&self, methods: SubscriptionMethods) -> Option<(Subscription, AbortRegistration)> {
        let mut subscriptions = self.subscriptions.lock();
        (subscriptions.streams.len() < MAX_CONNECTION_SUBSCRIPTIONS).then(|| {
            let (subscription, (handle, registration)) =
                (subscriptions.create_subscription(methods), AbortHandle::new_pair());
            subscriptions.streams.insert(subscription, handle);
            (subscription, registration)
        })
    }

    /// Returns whether `subscription` existed.
    pub fn remove_subscription(&self, subscription: Subscription) -> bool {
        let mut subscriptions = self.subscriptions.lock();
        subscriptions.confirmations.take_if(|current| *current == subscription).is_some()
            || subscriptions.streams.remove(&subscription).inspect(AbortHandle::abort).is_some()
    }

    fn start_notification(&self, Subscription { methods, id }: Subscription) -> Message {
        let (mut message, method) = (self.create_message(), methods.notification);
        message.push_bytes(format!(
            r#"{{"jsonrpc":"2.0","method":"{method}","params":{{"subscription":{id},"result":"#
        ));
        message
    }

    pub fn build_notification(&self, subscription: Subscription, result: Json) -> Message {
        let mut message = self.start_notification(subscription);
        message.push_json(result);
        message.push_bytes(NOTIFICATION_END);
        message
    }

    /// `append_batch` adds an encoded `ConfirmationBatch`. Never waits: a subscriber that is too far behind is disconnected.
    pub fn send_confirmations(&self, append_batch: impl FnOnce(&mut Message) -> Result<(), RpcError>) {
        let Some(subscription) = self.subscriptions.lock().confirmations else { return };
        let mut message = self.start_notification(subscription);
        if self.outbox.get_unsent_bytes(Priority::High) <= MAX_CONFIRMATION_BACKLOG_BYTES
            && append_batch(&mut message).is_ok()
        {
            message.push_bytes(NOTIFICATION_END);
            self.outbox.push_message(Priority::High, message);
        } else {
            self.disconnect_subscriber(subscription, "confirmations were not sent");
        }
    }

    /// Queues `error` behind the backlog, as the last notification of `subscription`.
    pub fn end_subscription(&self, subscription: Subscription, error: RpcError) {
        if self.remove_subscription(subscription)
            && let Ok(json) = self.encode_json(&Notification::Error(error))
        {
            self.outbox.push_message(Priority::Normal, self.build_notification(subscription, json));
        }
    }

    /// Closes the connection with `reason`, because one of its transactions may get no confirmation.
    pub fn end_confirmations(&self, reason: &'static str) {
        if self.has_confirmation_subscription() {
            self.outbox.close_with_reason(reason);
        }
    }

    /// Queues `SlowSubscriber`, and closes the connection once the client has read that.
    pub fn disconnect_subscriber(&self, subscription: Subscription, detail: &str) {
        let error = ErrorKind::SlowSubscriber.with_message(format!("the client reads too slowly; {detail}"));
        self.end_subscription(subscription, error);
        if self.outbox.close_queues() {
            self.get_quota().count_slow_subscriber();
        }
    }

    /// Closes the connection without an answer to its open calls. That drops this future, so it never returns.
    pub async fn abort_calls(&self) {
        self.memory.close_signal.cancel();
        std::future::pending().await
    }

    /// Runs `first_step` of the call `sequence` after that of its predecessor, or after the timeout for a gap. The call
    /// must then reach [`Self::complete_sequence`].
    pub async fn start_sequence<T>(&self, sequence: u64, first_step: impl FnOnce() -> T) -> T {
        let mut receiver = self.sequences.subscribe();
        let predecessor_start = receiver.wait_for(|it| it.next_started >= sequence);
        let has_gap = tokio::time::timeout(SEQUENCE_WAIT_TIMEOUT, predecessor_start).await.is_err();
        let result = first_step();
        self.sequences.send_modify(|it| {
            it.next_started = sequence.saturating_add(1).max(it.next_started);
            if has_gap {
                it.next_completed = sequence.max(it.next_completed);
            }
        });
        result
    }

    /// Waits until the call before the started call `sequence` has been queued for admission.
    pub async fn wait_for_sequence(&self, sequence: u64) {
        _ = self.sequences.subscribe().wait_for(|it| it.next_completed >= sequence).await;
    }

    pub fn complete_sequence(&self, sequence: u64) {
        self.sequences
            .send_modify(|it| it.next_completed = sequence.saturating_add(1).max(it.next_completed));
    }

    /// Lets the successor of a call that is refused whole go ahead, once its predecessor has.
    pub async fn skip_sequence(&self, sequence: Option<u64>) {
        if let Some(sequence) = sequence {
            self.start_sequence(sequence, || {}).await;
            self.wait_for_sequence(sequence).await;
            self.complete_sequence(sequence);
        }
    }

    /// Runs `read`, whose result may have megabytes, once the client has received the results of earlier ones.
    pub async fn run_bulk_read<T>(&self, read: impl Future<Output = T>) -> T {
        let _guard = self.bulk_read_lock.lock().await;
        self.outbox.wait_for_capacity().await;
        read.await
    }
}
