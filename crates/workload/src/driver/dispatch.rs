//! Sends each request at its scheduled time, and reports its outcome to the recorder.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use crossbeam_channel::{Receiver, Sender, unbounded};
use jonquil_client::{Client, Confirmation, Outcome, TransactionLookup};
use jonquil_types::{Height, Transaction, TransactionId};
use tokio::runtime::Handle;

use super::RunClock;
use super::endpoints::Endpoints;
use super::recorder::{Event, RequestEvent, RequestKey, Step};
use super::schedule::{Batch, ScheduleSummary};
use super::signing::{Query, Request, RequestContent};

/// Requests that are due within one tick are sent together, which saves wake-ups and frames.
const TICK: Duration = Duration::from_millis(1);
/// Further requests fail at once. This also bounds the recorder's queue, which gets two events for each.
const MAX_OUTSTANDING_REQUESTS: usize = 4_000_000;
/// One confirmation in this many is looked up on a second node, which must give the same height.
const AUDIT_INTERVAL: u64 = 1000;

/// Each outstanding request holds one reference.
pub(super) struct Dispatcher {
    endpoints: Arc<Endpoints>,
    clock: RunClock,
    runtime: Handle,
    events: Sender<Event>,
    /// The highest height that each account has been shown.
    shown_heights: Vec<AtomicU64>,
}

impl Dispatcher {
    /// The thread ends after `Event::ScheduleEnded`, or when the receiver is dropped.
    pub fn start_thread(
        endpoints: Arc<Endpoints>,
        batches: Receiver<Batch>,
        account_count: u32,
        clock: RunClock,
    ) -> Result<Receiver<Event>> {
        let (events, receiver) = unbounded();
        let shown_heights = (0..account_count).map(|_| AtomicU64::new(0)).collect();
        let dispatcher =
            Arc::new(Self { endpoints, clock, runtime: Handle::current(), events, shown_heights });
        thread::Builder::new().name("load-dispatch".into()).spawn(move || {
            let _context = dispatcher.runtime.enter();
            // The recorder waits for the last event, so a panic must produce one too.
            let dispatch = std::panic::AssertUnwindSafe(|| dispatcher.dispatch_batches(batches));
            let summary =
                std::panic::catch_unwind(dispatch).unwrap_or_else(|_| Err(anyhow!("dispatch panicked")));
            dispatcher.events.send(Event::ScheduleEnded(summary)).ok();
        })?;
        Ok(receiver)
    }

    fn dispatch_batches(self: &Arc<Self>, batches: Receiver<Batch>) -> Result<ScheduleSummary> {
        loop {
            match batches.recv().context("the schedule thread stopped")? {
                Batch::Requests(requests) => {
                    for request in requests.recv().context("a signing thread stopped")? {
                        self.wait_until(request.at_us);
                        self.dispatch_request(request)?;
                    }
                }
                Batch::End(summary) => {
                    return summary.inspect(|summary| self.wait_until(summary.duration_us));
                }
            }
        }
    }

    fn wait_until(&self, at_us: u64) {
        let delay = self.clock.compute_delay(at_us);
        if !delay.is_zero() {
            thread::sleep(delay.max(TICK));
        }
    }

    /// Returns whether the recorder still runs.
    fn report_step(&self, key: RequestKey, step: Step) -> bool {
        let event = RequestEvent { key, time_us: self.clock.read_elapsed_us(), step };
        self.events.send(Event::Request(event)).is_ok()
    }

    fn dispatch_request(self: &Arc<Self>, request: Request) -> Result<()> {
        let Request { at_us, region, endpoint, account, content } = request;
        let key = RequestKey { at_us, region, account };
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
                self.runtime.spawn(self.clone().execute_read(key, endpoint, query));
            }
        }
        Ok(())
    }

    fn submit_transaction(self: &Arc<Self>, key: RequestKey, endpoint: u32, transaction: Transaction) {
        let (dispatcher, id) = (self.clone(), transaction.get_id());
        let is_audited = transaction.get_nonce().is_multiple_of(AUDIT_INTERVAL);
        // The client queues the transaction in this call, which keeps each account's order.
        let outcome = self.endpoints.select_client(key.region, endpoint).submit_transaction(transaction);
        self.runtime.spawn(async move {
            let outcome = outcome.await;
            let mut audited = None;
            if let Outcome::Confirmed(confirmation) = &outcome {
                dispatcher.raise_shown_height(key.account, confirmation.get_height());
                audited = is_audited.then(|| confirmation.get_height());
            }
            dispatcher.report_step(key, Step::Resolved { id, outcome });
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
