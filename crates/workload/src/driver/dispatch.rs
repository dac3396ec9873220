//! Sends each request at its scheduled time, and reports its outcome to the recorder.
//!
//! Each client thread has its own runtime and connections, so a request never moves between cores.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use crossbeam_channel::{Receiver, Sender, unbounded};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use jonquil_client::{Outcome, TransactionLookup, adopt_transaction};
use jonquil_types::{Height, Transaction, TransactionId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::unconstrained;

use super::RunClock;
use super::assignment::ThreadAssignment;
use super::direct::DirectSenders;
use super::endpoints::Endpoints;
use super::recorder::{Event, RequestEvent, Resolution, Step};
use super::schedule::Batch;
use super::signing::{Query, Request, RequestContent, Signer};
use super::signing_times::UnresolvedCounts;
use crate::report::{RequestKey, RunDescription};

/// Requests that are due within one tick are sent together, which saves wake-ups and frames.
const TICK: Duration = Duration::from_millis(1);
/// The limit applies per client thread. Further requests fail at once. This also bounds the recorder's queue,
/// which gets two events for each.
const MAX_OUTSTANDING_REQUESTS: usize = 1_000_000;
/// The dispatch thread waits for a client thread that is this many requests behind.
const MAX_QUEUED_REQUESTS: usize = 16_384;
/// Requests that a client thread starts, and outcomes that it reports, before it runs its other tasks.
const MAX_REQUESTS_PER_TURN: usize = 256;
/// Polls of those other tasks before the next requests start.
const TASKS_PER_TURN: u32 = 2;
/// One confirmation in this many is looked up on a second node, which must give the same height.
const AUDIT_INTERVAL: u64 = 1000;

/// What the dispatchers of a run share.
#[derive(Clone)]
pub(super) struct Dispatch {
    pub clock: RunClock,
    pub signer: Arc<Signer>,
    /// Its sender is dropped at the end of the run.
    pub stop_signal: watch::Receiver<()>,
    events: Sender<Event>,
    /// The highest height that each account has been shown.
    shown_heights: Arc<[AtomicU64]>,
    /// The direct connections leave them alone, because a presigned schedule must repeat exactly.
    unresolved_counts: UnresolvedCounts,
}

/// The state of one client thread, or of the direct connections. Each request in the library holds one reference.
pub(super) struct Dispatcher {
    pub endpoints: Endpoints,
    pub shared: Dispatch,
}

struct ClientThread {
    requests: mpsc::Sender<Request>,
    /// Answered once `requests` is closed and all of them are sent.
    completion: oneshot::Receiver<()>,
}

impl Dispatch {
    /// The threads of the run end when the returned sender is dropped.
    pub fn new(
        account_count: u32,
        clock: RunClock,
        signer: Arc<Signer>,
        unresolved_counts: UnresolvedCounts,
    ) -> (Self, Receiver<Event>, watch::Sender<()>) {
        let ((events, receiver), (stop_sender, stop_signal)) = (unbounded(), watch::channel(()));
        let shown_heights = (0..account_count).map(|_| AtomicU64::new(0)).collect();
        (Self { clock, signer, stop_signal, events, shown_heights, unresolved_counts }, receiver, stop_sender)
    }

    pub fn create_dispatcher(&self, endpoints: Endpoints) -> Dispatcher {
        Dispatcher { endpoints, shared: self.clone() }
    }

    /// Starts the dispatch thread, and one client thread for each of `dispatchers`.
    pub fn start_threads(
        &self,
        endpoints: Arc<Endpoints>,
        dispatchers: Vec<Dispatcher>,
        direct_senders: Option<DirectSenders>,
        batches: Receiver<Batch>,
    ) -> Result<()> {
        let threads = dispatchers.into_iter().map(Dispatcher::start_thread).collect::<Result<_>>()?;
        let Self { clock, signer, events, .. } = self.clone();
        thread::Builder::new().name("load-dispatch".into()).spawn(move || {
            // The recorder waits for the last event, so a panic must produce one too.
            let dispatch = std::panic::AssertUnwindSafe(|| {
                dispatch_batches(&batches, &endpoints, threads, direct_senders, &signer, clock)
            });
            let summary =
                std::panic::catch_unwind(dispatch).unwrap_or_else(|_| Err(anyhow!("dispatch panicked")));
            events.send(Event::ScheduleEnded(summary)).ok();
        })?;
        Ok(())
    }
}

fn dispatch_batches(
    batches: &Receiver<Batch>,
    endpoints: &Endpoints,
    threads: Vec<ClientThread>,
    mut direct_senders: Option<DirectSenders>,
    signer: &Arc<Signer>,
    clock: RunClock,
) -> Result<RunDescription> {
    let mut assignment = ThreadAssignment::new(threads.len(), endpoints.nodes.len());
    let summary = loop {
        // After a pause in the schedule, the next batch arrives only shortly before its time.
        if batches.is_empty() {
            direct_senders.iter_mut().try_for_each(DirectSenders::flush_calls)?;
        }
        let requests = match batches.recv().context("the schedule thread stopped")? {
            Batch::Requests(requests) => requests.recv().context("a signing thread stopped")?,
            Batch::End(summary) => break summary?,
        };
        for request in requests {
            let (RequestKey { at_us, account, .. }, node_index) =
                (request.key, endpoints.get_node_index(&request));
            direct_senders.iter_mut().try_for_each(|senders| senders.advance_time(at_us))?;
            wait_until(clock, at_us);
            match (&mut direct_senders, request) {
                (
                    Some(senders),
                    Request { key, endpoint, content: RequestContent::Transaction(transaction) },
                ) => {
                    senders.queue_transaction(node_index, key, endpoint, transaction)?;
                }
                (_, request) => {
                    adopt_request(&request, signer);
                    let index = assignment.select_thread(at_us, node_index, account);
                    threads[index].requests.blocking_send(request).ok().context("a client thread stopped")?;
                }
            }
        }
    };
    direct_senders.map(DirectSenders::finish_sending).transpose()?;
    for ClientThread { requests, completion } in threads {
        drop(requests);
        completion.blocking_recv().context("a client thread stopped")?;
    }
    wait_until(clock, summary.duration_us);
    Ok(summary)
}

/// Lets the library sign skips in the session of `request`. Only the dispatch thread sees a session in its order,
/// because an account can move to another client thread.
fn adopt_request(request: &Request, signer: &Arc<Signer>) {
    let RequestContent::Transaction(transaction) = &request.content else { return };
    let (signer, account) = (signer.clone(), request.key.account);
    adopt_transaction(transaction, move |position, window, payload: &[u8]| {
        signer.sign_in_session(account, position, window, payload)
    });
}

fn wait_until(clock: RunClock, at_us: u64) {
    let delay = clock.compute_delay(at_us);
    if !delay.is_zero() {
        thread::sleep(delay.max(TICK));
    }
}

impl Dispatcher {
    fn start_thread(self) -> Result<ClientThread> {
        let mut stop_signal = self.shared.stop_signal.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .event_interval(TASKS_PER_TURN)
            .enable_all()
            .build()?;
        let ((requests, queue), (reply, completion)) =
            (mpsc::channel(MAX_QUEUED_REQUESTS), oneshot::channel());
        // The future of `block_on` does not wait in the run queue behind the library's tasks.
        let run_thread = async move {
            let serving = Arc::new(self).serve_requests(queue, reply).then(|()| std::future::pending());
            tokio::select! {
                () = serving => {}
                _ = stop_signal.changed() => {}
            }
        };
        thread::Builder::new().name("load-client".into()).spawn(move || runtime.block_on(run_thread))?;
        Ok(ClientThread { requests, completion })
    }

    /// One task awaits all submissions. With a task for each, the confirmations of a block would fill the run
    /// queue, and the next requests and the library's writes would wait behind them.
    async fn serve_requests(
        self: Arc<Self>,
        mut queue: mpsc::Receiver<Request>,
        completion: oneshot::Sender<()>,
    ) {
        let (mut requests, mut submissions) = (Vec::new(), FuturesUnordered::new());
        let mut completion = Some(completion);
        loop {
            tokio::select! {
                biased;
                request_count = queue.recv_many(&mut requests, MAX_REQUESTS_PER_TURN), if completion.is_some() => {
                    submissions.extend(requests.drain(..).filter_map(|request| self.dispatch_request(request)));
                    if let Some(completion) = completion.take_if(|_| request_count == 0) {
                        completion.send(()).ok();
                    }
                }
                _ = unconstrained(submissions.next()), if !submissions.is_empty() => {}
                else => return,
            }
            // Tokio's budget would make every remaining submission return `Pending` once.
            let resolve_next = || unconstrained(submissions.next()).now_or_never().flatten();
            std::iter::from_fn(resolve_next).take(MAX_REQUESTS_PER_TURN).for_each(drop);
            tokio::task::yield_now().await;
        }
    }

    /// The recorder stops only together with this thread.
    pub fn report_step(&self, key: RequestKey, step: Step) {
        let event = RequestEvent { key, time_us: self.shared.clock.read_elapsed_us(), step };
        self.shared.events.send(Event::Request(event)).ok();
    }

    /// Returns the future that reports the outcome of a transaction.
    fn dispatch_request(self: &Arc<Self>, request: Request) -> Option<impl Future<Output = ()> + use<>> {
        let Request { key, endpoint, content } = request;
        let transaction = match &content {
            RequestContent::Transaction(transaction) => Some((transaction.get_id(), transaction.get_size())),
            RequestContent::Read(_) => None,
        };
        self.report_step(key, Step::Sent { transaction });
        match content {
            _ if Arc::strong_count(self) > MAX_OUTSTANDING_REQUESTS => self.report_step(key, Step::Dropped),
            RequestContent::Transaction(transaction) => {
                return Some(self.submit_transaction(key, endpoint, transaction));
            }
            RequestContent::Read(query) => _ = tokio::spawn(self.clone().execute_read(key, endpoint, query)),
        }
        None
    }

    fn submit_transaction(
        self: &Arc<Self>,
        key: RequestKey,
        endpoint: u32,
        transaction: Transaction,
    ) -> impl Future<Output = ()> + use<> {
        let (dispatcher, id) = (self.clone(), transaction.get_id());
        let submitted_at_us = self.shared.clock.read_elapsed_us();
        let outcome = self
            .endpoints
            .select_submission_client(key.region, endpoint)
            .submit_traced_transaction(transaction);
        async move {
            let (outcome, trace) = outcome.await;
            if !matches!(outcome, Outcome::Unknown(_)) {
                dispatcher.shared.unresolved_counts.record_outcome(key.account);
            }
            let convert_time = |time: Instant| (time - dispatcher.shared.clock.start).as_micros() as u64;
            let accepted_at_us = trace.accepted_at.map(convert_time);
            let delivery =
                trace.delivery.map(|delivery| (delivery.endpoint, convert_time(delivery.received_at)));
            // A refusal has its own cause.
            let abandonment_reason = trace.abandonment_reason.filter(|reason| *reason != "refused");
            let resolution =
                Resolution { abandonment_reason, id, outcome, submitted_at_us, accepted_at_us, delivery };
            dispatcher.report_resolution(key, endpoint, resolution);
        }
    }

    pub fn report_resolution(self: &Arc<Self>, key: RequestKey, endpoint: u32, resolution: Resolution) {
        if let Outcome::Confirmed(confirmation) = &resolution.outcome {
            let height = confirmation.get_height();
            self.raise_shown_height(key.account, height);
            if key.sequence.is_multiple_of(AUDIT_INTERVAL) {
                tokio::spawn(self.clone().audit_confirmation(key, endpoint, resolution.id, height));
            }
        }
        self.report_step(key, Step::Resolved(resolution));
    }

    async fn audit_confirmation(
        self: Arc<Self>,
        key: RequestKey,
        endpoint: u32,
        id: TransactionId,
        first_height: Height,
    ) {
        let client = self.endpoints.select_remote_client(key.region, endpoint).with_min_height(first_height);
        if let Ok(TransactionLookup::Confirmed(second)) = client.get_transaction(id).await {
            self.report_step(key, Step::Audited { first_height, second });
        }
    }

    /// The checker relies on two orders: a read takes its start time before it loads the shown height, and
    /// an outcome takes its time after it has raised that height.
    async fn execute_read(self: Arc<Self>, key: RequestKey, endpoint: u32, query: Query) {
        let started_at_us = self.shared.clock.read_elapsed_us();
        let min_height = Height(self.shared.shown_heights[key.account as usize].load(Ordering::SeqCst));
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
        self.shared.shown_heights[account as usize].fetch_max(height.0, Ordering::SeqCst);
    }
}
