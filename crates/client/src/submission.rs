//! The life of one submission: send, resend the same bytes, and report a verified outcome.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::FutureExt;
use jonquil_api::{ErrorKind, RetryHint};
use jonquil_types::{Timestamp, Transaction, TransactionId, verify_transactions};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use crate::endpoint::{Endpoint, Reply};
use crate::{Client, ClientError, Confirmation, TransactionLookup};

/// Sends that wait only `resend_timeout` for a confirmation; each later one waits twice as long.
const PROMPT_SEND_COUNT: usize = 3;
/// A transaction is overtaken by one that was sent at least `resend_timeout` divided by this later.
const OVERTAKING_DIVISOR: u32 = 4;
/// How long an outstanding reply is still awaited once its endpoint is suspended.
const REPLY_GRACE_PERIOD: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Verified. The receipt says whether the operation succeeded.
    Confirmed(Confirmation),
    /// No node that was asked accepted the transaction. This is no proof of non-inclusion, because a
    /// faulty node can refuse it and still gossip it: [`Client::resolve_transaction`] gives one.
    Refused(ClientError),
    /// Verified: no block of the validity window includes the transaction, so it can never execute.
    Expired,
    /// The transaction may or may not have executed.
    Unknown(ClientError),
}

/// The unresolved submissions, one entry for each transaction that a caller's future waits for.
#[derive(Default)]
pub(crate) struct Waiters(Mutex<HashMap<TransactionId, Arc<ConfirmationSlot>>>);

#[derive(Default)]
struct ConfirmationSlot {
    confirmation: OnceLock<Confirmation>,
    signal: Notify,
}

/// Unregisters on drop, so that a cancelled future leaves nothing behind.
struct Registration {
    client: Client,
    id: TransactionId,
    slot: Option<Arc<ConfirmationSlot>>,
}

/// One send to one node.
struct Attempt {
    endpoint: Arc<Endpoint>,
    sent_at: Instant,
    reply: oneshot::Receiver<Reply>,
}

enum AttemptResult {
    Confirmed(Confirmation),
    /// The node refused the transaction, or was never sent it.
    NotAccepted(ClientError),
    /// The node may have the transaction, and no confirmation has arrived.
    Unconfirmed,
}

/// What the nodes' replies to the sends of one transaction have claimed. It is not verified.
#[derive(Default)]
struct Acceptance {
    /// When a node first answered that the transaction is pending.
    accepted_at: Option<std::time::Instant>,
    /// A node already held the transaction when it was sent there, so it is slow, not dropped.
    has_spread: bool,
}

struct Submission {
    client: Client,
    transaction: Transaction,
    /// Indexes of the endpoints of the current pass over the preference order.
    tried: Vec<usize>,
    /// Whether a node has refused it for lack of capacity.
    was_throttled: bool,
    acceptance: Acceptance,
    /// The first endpoint, if it did not confirm the transaction while a later one was confirmed, and the
    /// time of the resend.
    overtaken_endpoint: Option<(Arc<Endpoint>, Timestamp)>,
}

impl Outcome {
    /// A retired set can certify only times before its end, and so no transaction that was signed later.
    pub(crate) fn from_confirmation(transaction: &Transaction, confirmation: Confirmation) -> Self {
        if transaction.get_window().contains_time(confirmation.header.header.time) {
            Self::Confirmed(confirmation)
        } else {
            Self::Unknown(ClientError::OutsideWindow)
        }
    }
}

impl Waiters {
    pub fn deliver_confirmations(&self, confirmations: Vec<Confirmation>) {
        // Separate passes overlap the cache misses of the lookups, and take the lock once.
        let waiters = self.0.lock();
        let slots: Vec<_> = confirmations.iter().map(|item| waiters.get(&item.transaction_id)).collect();
        let slots: Vec<_> = slots.into_iter().map(Option::<&_>::cloned).collect();
        drop(waiters);
        for (confirmation, slot) in confirmations.into_iter().zip(slots) {
            if let Some(slot) = slot {
                let _ = slot.confirmation.set(confirmation);
                slot.signal.notify_waiters();
            }
        }
    }
}

impl Registration {
    fn new(client: Client, id: TransactionId) -> Self {
        let slot = client.context.waiters.0.lock().entry(id).or_default().clone();
        Self { client, id, slot: Some(slot) }
    }

    async fn wait_for_confirmation(&self) -> Confirmation {
        let slot = self.slot.as_ref().expect("only drop takes the slot");
        loop {
            let signal = slot.signal.notified();
            if let Some(confirmation) = slot.confirmation.get() {
                return confirmation.clone();
            }
            signal.await;
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut waiters = self.client.context.waiters.0.lock();
        // The slot is released under the lock, so exactly one of several waiters sees itself as the
        // last. A slot that holds its confirmation is not needed for delivery any more.
        if let Some(slot) = self.slot.take()
            && (Arc::strong_count(&slot) == 2 || slot.confirmation.get().is_some())
            && waiters.get(&self.id).is_some_and(|current| Arc::ptr_eq(current, &slot))
        {
            waiters.remove(&self.id);
        }
    }
}

impl Client {
    /// Queues `transaction` at once, behind earlier submissions to the same node, and returns its
    /// outcome. Resending happens only while the future is polled; dropping it recalls nothing.
    pub fn submit_transaction(
        &self,
        transaction: Transaction,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        self.submit_timed_transaction(transaction).map(|(outcome, _)| outcome)
    }

    /// [`Self::submit_transaction`], which also returns when a node first answered that it had accepted
    /// `transaction`. That answer is not verified.
    pub fn submit_timed_transaction(
        &self,
        transaction: Transaction,
    ) -> impl Future<Output = (Outcome, Option<std::time::Instant>)> + Send + use<> {
        let registration = Registration::new(self.clone(), transaction.get_id());
        let mut submission = Submission {
            client: self.clone(),
            transaction,
            tried: Vec::new(),
            was_throttled: false,
            acceptance: Acceptance::default(),
            overtaken_endpoint: None,
        };
        let first_attempt = submission.send_to_next_endpoint();
        let sent_at = first_attempt.sent_at;
        async move {
            let confirmation = tokio::select! {
                biased;
                confirmation = registration.wait_for_confirmation() => confirmation,
                outcome = submission.drive_attempts(first_attempt) => {
                    return (outcome, submission.acceptance.accepted_at);
                }
            };
            submission.client.context.resend_timer.record_latency(sent_at.elapsed());
            if submission.was_throttled {
                submission.client.context.retry_budget.record_retry(true);
            }
            // Only a confirmation that needed no resend says something about its endpoint.
            if let [index] = submission.tried[..] {
                submission.client.endpoints[index].record_confirmation();
                let mut newest_send = submission.client.context.newest_confirmed_send.lock();
                *newest_send = newest_send.max(Some(sent_at));
            }
            // A block that was proposed before the resend shows that the first node did spread it.
            if let Some((endpoint, resent_at)) = submission.overtaken_endpoint
                && confirmation.header.header.time > resent_at
                && !submission.acceptance.has_spread
            {
                endpoint.record_drop();
            }
            let outcome = Outcome::from_confirmation(&submission.transaction, confirmation);
            (outcome, submission.acceptance.accepted_at)
        }
    }
}

impl Submission {
    fn send_to_next_endpoint(&mut self) -> Attempt {
        let index = self.client.select_endpoint(&self.tried).unwrap_or_else(|| {
            self.tried.clear();
            self.client.select_endpoint(&[]).unwrap_or_default()
        });
        self.tried.push(index);
        let endpoint = self.client.endpoints[index].clone();
        Attempt {
            reply: endpoint.enqueue_transaction(self.transaction.clone()),
            endpoint,
            sent_at: Instant::now(),
        }
    }

    /// Returns false if `error` reports a lack of capacity that other nodes probably share.
    fn allows_retry(&mut self, error: &ClientError) -> bool {
        let kind = error.get_rpc_error().map(|error| error.kind);
        if !matches!(kind, Some(ErrorKind::RateLimited | ErrorKind::MempoolFull))
            && !matches!(error, ClientError::QueueFull { .. })
        {
            return true;
        }
        let budget = &self.client.context.retry_budget;
        if std::mem::replace(&mut self.was_throttled, true) {
            budget.record_retry(false);
        }
        budget.allows_retry()
    }

    /// Boxed, because this rare path would otherwise set the size of every submission.
    async fn resolve_outcome(&self) -> Outcome {
        Box::pin(self.client.resolve_transaction(&self.transaction)).await
    }

    /// After the window, a final refusal reads as "it never executed", so that is verified instead.
    async fn report_refusal(&self, error: ClientError) -> Outcome {
        let is_final = error.get_rpc_error().is_some_and(|it| it.kind.get_retry_hint() != RetryHint::Later);
        let has_ended = self.transaction.get_window().expires_at <= Timestamp::read_system_clock();
        // A transaction of another chain may have executed there.
        let is_authentic =
            || verify_transactions(self.client.get_chain_id(), vec![self.transaction.clone()])[0].is_ok();
        if is_final && has_ended && is_authentic() {
            self.resolve_outcome().await
        } else {
            Outcome::Refused(error)
        }
    }

    async fn drive_attempts(&mut self, mut attempt: Attempt) -> Outcome {
        let context = self.client.context.clone();
        let config = &context.config;
        let (mut send_count, mut refusal_count, mut refusal) = (0, 0, None);
        let mut may_be_pending = false;
        loop {
            let doubling_count = (send_count + 1usize).saturating_sub(PROMPT_SEND_COUNT).min(8);
            let deadline = attempt.sent_at + context.resend_timer.get_timeout() * (1 << doubling_count);
            let (endpoint, sent_at) = (attempt.endpoint.clone(), attempt.sent_at);
            let result = attempt.wait_for_result(deadline, &mut self.acceptance).await;
            let is_pass_complete = self.tried.len() == self.client.endpoints.len();
            let mut was_sent = true;
            match result {
                AttemptResult::Confirmed(confirmation) => {
                    context.raise_highest_height(confirmation.get_height());
                    return Outcome::from_confirmation(&self.transaction, confirmation);
                }
                AttemptResult::Unconfirmed => {
                    may_be_pending = true;
                    let overtaken_at = sent_at + config.resend_timeout / OVERTAKING_DIVISOR;
                    let is_overtaken = *context.newest_confirmed_send.lock() > Some(overtaken_at);
                    if is_overtaken && send_count == 0 && !context.resend_timer.is_chain_slow() {
                        self.overtaken_endpoint = Some((endpoint, Timestamp::read_system_clock()));
                    }
                }
                AttemptResult::NotAccepted(error) => {
                    was_sent = error.get_rpc_error().is_some();
                    refusal_count += usize::from(was_sent);
                    if !self.allows_retry(&error) {
                        refusal_count = config.max_refusal_count;
                    }
                    let error = error.select_informative(refusal.take());
                    if !may_be_pending && (is_pass_complete || refusal_count >= config.max_refusal_count) {
                        return self.report_refusal(error).await;
                    }
                    refusal = Some(error);
                }
            }
            // An endpoint that cannot be connected to costs no send, but each pass costs at least one.
            send_count += usize::from(was_sent || is_pass_complete);
            if is_pass_complete || refusal_count >= config.max_refusal_count {
                sleep_until(deadline).await;
            }
            let remaining_validity =
                self.transaction.get_window().expires_at - Timestamp::read_system_clock();
            if send_count >= config.max_send_count || (may_be_pending && remaining_validity.is_zero()) {
                return match refusal.filter(|_| !may_be_pending) {
                    Some(error) => self.report_refusal(error).await,
                    None => self.resolve_outcome().await,
                };
            }
            attempt = self.send_to_next_endpoint();
        }
    }
}

impl Attempt {
    async fn wait_for_result(self, deadline: Instant, acceptance: &mut Acceptance) -> AttemptResult {
        let Self { endpoint, sent_at, reply } = self;
        let Acceptance { accepted_at, has_spread } = acceptance;
        let reply = reply.map(|reply| {
            let acknowledgement = reply?;
            *has_spread |= acknowledgement.as_ref().is_ok_and(|item| item.was_pending);
            Ok::<_, oneshot::error::RecvError>(acknowledgement.map(|item| item.lookup))
        });
        let wait_for_reply = async {
            let suspension = endpoint.suspension_signal.notified();
            tokio::pin!(suspension, reply);
            let reply = tokio::select! {
                biased;
                reply = &mut reply => reply,
                // The error that caused the suspension is usually about to be delivered as the reply.
                () = &mut suspension => tokio::select! {
                    biased;
                    reply = reply => match reply {
                        Ok(Ok(TransactionLookup::Pending)) => return AttemptResult::Unconfirmed,
                        reply => reply,
                    },
                    () = sleep(REPLY_GRACE_PERIOD) => return AttemptResult::Unconfirmed,
                },
            };
            match reply {
                Ok(Ok(TransactionLookup::Confirmed(confirmation))) => AttemptResult::Confirmed(confirmation),
                Ok(Ok(TransactionLookup::Pending)) => {
                    accepted_at.get_or_insert_with(std::time::Instant::now);
                    suspension.await;
                    AttemptResult::Unconfirmed
                }
                Ok(Err(
                    error @ (ClientError::Rpc { .. }
                    | ClientError::Unreachable { .. }
                    | ClientError::QueueFull { .. }),
                )) => AttemptResult::NotAccepted(error),
                _ => AttemptResult::Unconfirmed,
            }
        };
        tokio::time::timeout_at(deadline, wait_for_reply).await.unwrap_or_else(|_| {
            endpoint.record_overdue(sent_at);
            AttemptResult::Unconfirmed
        })
    }
}
