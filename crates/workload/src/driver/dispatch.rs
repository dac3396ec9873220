//! Sends each request at its scheduled time, and reports its outcome to the recorder.
//!
//! Each client thread has its own runtime and connections, so a request never moves between cores.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use crossbeam_channel::{Receiver, Sender, unbounded};
use jonquil_client::{Client, Confirmation, Outcome, TransactionLookup};
use jonquil_types::{Height, Transaction, TransactionId};
use tokio::sync::{mpsc, oneshot, watch};

use super::RunClock;
use super::endpoints::Endpoints;
use super::recorder::{Event, RequestEvent, Step};
use super::schedule::Batch;
use super::signing::{Query, Request, RequestContent};
use crate::report::{RequestKey, RunDescription};

/// Requests that are due within one tick are sent together, which saves wake-ups and frames.
const TICK: Duration = Duration::from_millis(1);
/// Per client thread. Further requests fail at once. This also bounds the recorder's queue, which gets two
/// events for each.
const MAX_OUTSTANDING_REQUESTS: usize = 1_000_000;
/// The dispatch thread waits for a client thread that is this many requests behind.
const MAX_QUEUED_REQUESTS: usize = 16_384;
/// Requests that a client thread starts before it runs its other tasks.
const MAX_STARTED_REQUESTS: usize = 256;
/// One confirmation in this many is looked up on a second node, which must give the same height.
const AUDIT_INTERVAL: u64 = 1000;

/// The state of one client thread. Each outstanding request holds one reference.
struct Dispatcher {
    endpoints: Endpoints,
    clock: RunClock,
    events: Sender<Event>,
    /// The highest height that each account has been shown.
    shown_heights: Arc<[AtomicU64]>,
}

struct ClientThread {
    requests: mpsc::Sender<Request>,
    /// Answered once `requests` is closed and all of them are sent.
    completion: oneshot::Receiver<Result<()>>,
}

/// Starts one client thread for each of `thread_endpoints`. They end when the returned sender is dropped.
pub(super) fn start_dispatch(
    thread_endpoints: Vec<Endpoints>,
    batches: Receiver<Batch>,
    account_count: u32,
    clock: RunClock,
) -> Result<(Receiver<Event>, watch::Sender<()>)> {
    let ((events, receiver), stop_signal) = (unbounded(), watch::Sender::new(()));
    let shown_heights: Arc<[_]> = (0..account_count).map(|_| AtomicU64::new(0)).collect();
    let start_thread = |endpoints| {
        Dispatcher { endpoints, clock, events: events.clone(), shown_heights: shown_heights.clone() }
            .start_thread(stop_signal.subscribe())
    };
    let threads = thread_endpoints.into_iter().map(start_thread).collect::<Result<_>>()?;
    thread::Builder::new().name("load-dispatch".into()).spawn(move || {
        // The recorder waits for the last event, so a panic must produce one too.
        let dispatch = std::panic::AssertUnwindSafe(|| dispatch_batches(&batches, threads, clock));
        let summary =
            std::panic::catch_unwind(dispatch).unwrap_or_else(|_| Err(anyhow!("dispatch panicked")));
        events.send(Event::ScheduleEnded(summary)).ok();
    })?;
    Ok((receiver, stop_signal))
}

fn dispatch_batches(
    batches: &Receiver<Batch>,
    threads: Vec<ClientThread>,
    clock: RunClock,
) -> Result<RunDescription> {
    let summary = loop {
        let requests = match batches.recv().context("the schedule thread stopped")? {
            Batch::Requests(requests) => requests.recv().context("a signing thread stopped")?,
            Batch::End(summary) => break summary?,
        };
        for request in requests {
            wait_until(clock, request.key.at_us);
            // One endpoint has one thread, which keeps each account's order. The factor separates the
            // regions' busiest endpoints.
            let index = (request.key.region as usize * 11 + request.endpoint as usize) % threads.len();
            threads[index].requests.blocking_send(request).ok().context("a client thread stopped")?;
        }
    };
    for ClientThread { requests, completion } in threads {
        drop(requests);
        completion.blocking_recv().context("a client thread stopped")??;
    }
    wait_until(clock, summary.duration_us);
    Ok(summary)
}

fn wait_until(clock: RunClock, at_us: u64) {
    let delay = clock.compute_delay(at_us);
    if !delay.is_zero() {
        thread::sleep(delay.max(TICK));
    }
}

impl Dispatcher {
    fn start_thread(self, mut stop_signal: watch::Receiver<()>) -> Result<ClientThread> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let ((requests, queue), (reply, completion)) =
            (mpsc::channel(MAX_QUEUED_REQUESTS), oneshot::channel());
        let dispatcher = Arc::new(self);
        runtime.spawn(async move {
            reply.send(dispatcher.dispatch_requests(queue).await).ok();
        });
        thread::Builder::new()
            .name("load-client".into())
            .spawn(move || runtime.block_on(stop_signal.changed()))?;
        Ok(ClientThread { requests, completion })
    }

    async fn dispatch_requests(self: Arc<Self>, mut queue: mpsc::Receiver<Request>) -> Result<()> {
        let mut requests = Vec::new();
        while queue.recv_many(&mut requests, MAX_STARTED_REQUESTS).await > 0 {
            requests.drain(..).try_for_each(|request| self.dispatch_request(request))?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns whether the recorder still runs.
    fn report_step(&self, key: RequestKey, step: Step) -> bool {
        let event = RequestEvent { key, time_us: self.clock.read_elapsed_us(), step };
        self.events.send(Event::Request(event)).is_ok()
    }

    fn dispatch_request(self: &Arc<Self>, request: Request) -> Result<()> {
        let Request { key, endpoint, content } = request;
        let transaction_bytes = match &content {
            RequestContent::Transaction(transaction) => Some(transaction.get_size()),
            RequestContent::Read(_) => None,
        };
        if !self.report_step(key, Step::Sent { transaction_bytes }) {
            bail!("the run has stopped");
        }
        if Arc::strong_count(self) > MAX_OUTSTANDING_REQUESTS {
            self.report_step(key, Step::Dropped);
            return Ok(());
        }
        match content {
            RequestContent::Transaction(transaction) => self.submit_transaction(key, endpoint, transaction),
            RequestContent::Read(query) => {
                tokio::spawn(self.clone().execute_read(key, endpoint, query));
            }
        }
        Ok(())
    }

    fn submit_transaction(self: &Arc<Self>, key: RequestKey, endpoint: u32, transaction: Transaction) {
        let (dispatcher, id) = (self.clone(), transaction.get_id());
        let is_audited = transaction.get_nonce().is_multiple_of(AUDIT_INTERVAL);
        // The client queues the transaction in this call, which keeps each account's order.
        let outcome =
            self.endpoints.select_client(key.region, endpoint).submit_timed_transaction(transaction);
        tokio::spawn(async move {
            let (outcome, accepted_at) = outcome.await;
            let accepted_at_us = accepted_at.map(|time| (time - dispatcher.clock.start).as_micros() as u64);
            let mut audited = None;
            if let Outcome::Confirmed(confirmation) = &outcome {
                dispatcher.raise_shown_height(key.account, confirmation.get_height());
                audited = is_audited.then(|| confirmation.get_height());
            }
            dispatcher.report_step(key, Step::Resolved { id, outcome, accepted_at_us });
            if let Some(first_height) = audited {
                let client = dispatcher.endpoints.select_remote_client(key.region, endpoint);
                // Boxed, so that the other tasks do not reserve its memory.
                if let Some(second) = Box::pin(fetch_confirmation(client, id, first_height)).await {
                    dispatcher.report_step(key, Step::Audited { first_height, second });
                }
            }
        });
    }

    /// The checker relies on two orders: a read takes its start time before it loads the shown height, and
    /// an outcome takes its time after it has raised that height.
    async fn execute_read(self: Arc<Self>, key: RequestKey, endpoint: u32, query: Query) {
        let started_at_us = self.clock.read_elapsed_us();
        let min_height = Height(self.shown_heights[key.account as usize].load(Ordering::SeqCst));
        let client = self.endpoints.select_client(key.region, endpoint).with_min_height(min_height);
        let header = match query {
            Query::Account(address) => client.get_account(address).await.map(|answer| answer.header),
            Query::Book { market, depth } => {
                client.get_order_book(market, depth).await.map(|answer| answer.header)
            }
        };
        if let Ok(header) = &header {
            self.raise_shown_height(key.account, header.header.height);
        }
        self.report_step(key, Step::Read { started_at_us, min_height, header });
    }

    fn raise_shown_height(&self, account: u32, height: Height) {
        self.shown_heights[account as usize].fetch_max(height.0, Ordering::SeqCst);
    }
}

async fn fetch_confirmation(client: &Client, id: TransactionId, height: Height) -> Option<Confirmation> {
    match client.with_min_height(height).get_transaction(id).await {
        Ok(TransactionLookup::Confirmed(confirmation)) => Some(confirmation),
        _ => None,
    }
}
