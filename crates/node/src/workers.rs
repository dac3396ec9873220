//! Runs each worker on its own thread behind a bounded queue. A thread ends when its queue closes.
//!
//! Results go to the inbox, which never blocks, so the engine may wait for a full queue without a deadlock.

use std::collections::VecDeque;
use std::iter;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded, never, select_biased};
use jonquil_engine::{
    BackfillJob, Event, ExecutionJob, LogKind, Message, SyncRequest, TransactionSource, Verifier,
};
use jonquil_exchange::Exchange;
use jonquil_follower::Publisher;
use jonquil_mempool::FeeJob;
use jonquil_network::{FrameSender, ThreadHeartbeat};
use jonquil_rpc::Feed;
use jonquil_storage::EvidenceStore;
use jonquil_types::{
    BlockId, BlockRecord, CachingVerifier, Certificate, Evidence, SigningState, Transaction, ValidatorIndex,
};
use jonquil_workers::{
    BackfillWorker, BlockLogWorker, CheckpointJob, CheckpointWorker, FeeWorker, ServingWorker, VoteLogWorker,
    Workers,
};

use crate::ResponseFilter;
use crate::block_verifier::BlockVerifier;
use crate::config::{compute_sync_rate, count_cores};
use crate::engine_thread::queue_message;
use crate::execution::{ExecutionStage, spawn_execution};
use crate::inbox::{Inbox, Input, Lane};
use crate::monitoring::{Monitor, set_slow_fsync_handler};
use crate::request_queue::RequestQueue;
use crate::threads::ThreadPriority::{self, Background, Idle, Normal};
use crate::threads::ThreadSet;
use crate::watchdog::receive_jobs;

/// Capacity of the queues whose jobs hold a block. When one is full the engine waits: a slow disk or a slow
/// execution must slow the node, not fill its memory.
pub(crate) const MAX_QUEUED_BLOCK_JOBS: usize = 128;
/// Capacity of the queues whose jobs hold no block. Sync requests and evidence that find it full are dropped
/// and counted; for the rest the engine waits.
const MAX_QUEUED_SMALL_JOBS: usize = 1024;
/// The execution thread waits for a full queue, which is drained between any two chunks.
const MAX_QUEUED_CHECKPOINTS: usize = 4;
/// Limit on the pages for all peers together, so that requests cannot fill the uplink.
const MAX_SERVED_BYTES_PER_SECOND: f64 = 48e6;

pub(crate) type VerificationQueue = Sender<(TransactionSource, Vec<Transaction>)>;

pub(crate) struct WorkerQueues {
    pub(crate) vote_log: Sender<(u64, SigningState)>,
    pub(crate) block_log: Sender<(u64, BlockRecord)>,
    pub(crate) execution: Sender<ExecutionJob>,
    pub(crate) fees: Sender<FeeJob>,
    pub(crate) certificates: Sender<(BlockId, Certificate)>,
    pub(crate) submissions: VerificationQueue,
    pub(crate) gossip: VerificationQueue,
    pub(crate) urgent_gossip: VerificationQueue,
    pub(crate) repairs: VerificationQueue,
    pub(crate) sync_requests: Sender<(ValidatorIndex, SyncRequest)>,
    pub(crate) page_requests: Sender<(ValidatorIndex, SyncRequest)>,
    pub(crate) backfill: Sender<BackfillJob>,
    pub(crate) evidence: Sender<Evidence>,
}

/// Where one serving thread sends its responses.
pub(crate) struct ServingPort {
    pub(crate) frame_sender: FrameSender,
    pub(crate) response_filter: ResponseFilter,
}

/// Where the workers send their results, and what they verify with.
pub(crate) struct WorkerContext {
    pub(crate) transaction_verifier: Arc<CachingVerifier>,
    pub(crate) verification_thread_count: usize,
    pub(crate) submission_thread_count: usize,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) feed: Feed,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) publisher: Publisher,
    pub(crate) sync_port: ServingPort,
    pub(crate) page_port: ServingPort,
}

type StorageQueues = (Sender<(u64, BlockRecord)>, Sender<CheckpointJob>);

/// Starts the threads that write the block log and the checkpoints.
pub(crate) fn spawn_storage(
    threads: &mut ThreadSet,
    block_log: BlockLogWorker,
    checkpoint: CheckpointWorker,
    handle_event: impl Fn(Event) + Clone + Send + 'static,
) -> Result<StorageQueues> {
    let ((record_sender, records), handle_sync) = (bounded(MAX_QUEUED_BLOCK_JOBS), handle_event.clone());
    threads.spawn_watched_thread("block-log", Normal, move |heartbeat| {
        report_slow_fsyncs(LogKind::Blocks, heartbeat.clone(), handle_sync.clone());
        run_block_log(block_log, &records, heartbeat, handle_sync)
    })?;

    // It has the priority of execution, because it holds the lock of the state for which a commit waits.
    let (job_sender, jobs) = bounded(MAX_QUEUED_CHECKPOINTS);
    threads.spawn_background_thread("checkpoint", Normal, move |heartbeat| {
        run_checkpoints(checkpoint, &jobs, heartbeat, handle_event)
    })?;
    Ok((record_sender, job_sender))
}

pub(crate) fn spawn_backfill(
    threads: &mut ThreadSet,
    mut worker: BackfillWorker,
    handle_event: impl Fn(Event) + Send + 'static,
) -> Result<Sender<BackfillJob>> {
    let (queue, jobs) = bounded(MAX_QUEUED_SMALL_JOBS);
    threads.spawn_background_thread("backfill", Idle, move |heartbeat| {
        for job in receive_jobs(&jobs, heartbeat) {
            handle_event(Event::BackfillJobFinished(worker.handle_job(job)?));
        }
        Ok(())
    })?;
    Ok(queue)
}

pub(crate) fn spawn_workers(
    threads: &mut ThreadSet,
    workers: Workers<Exchange>,
    context: WorkerContext,
) -> Result<WorkerQueues> {
    let WorkerContext {
        transaction_verifier,
        verification_thread_count,
        submission_thread_count,
        inbox: shared_inbox,
        verifier,
        feed,
        monitor,
        publisher,
        sync_port,
        page_port,
    } = context;

    let ((vote_log, states), inbox) = (bounded(MAX_QUEUED_SMALL_JOBS), shared_inbox.clone());
    threads.spawn_watched_thread("vote-log", Normal, move |heartbeat| {
        let fsync_inbox = inbox.clone();
        report_slow_fsyncs(LogKind::Votes, heartbeat.clone(), move |event| fsync_inbox.push_event(event));
        run_vote_log(workers.vote_log, &states, heartbeat, &inbox)
    })?;

    let inbox = shared_inbox.clone();
    let (block_log, checkpoints) =
        spawn_storage(threads, workers.block_log, workers.checkpoint, move |event| inbox.push_event(event))?;

    let inbox = shared_inbox.clone();
    let stage = ExecutionStage { worker: workers.execution, checkpoints, feed, monitor, publisher };
    let execution = spawn_execution(threads, stage, move |event| inbox.push_event(event))?;

    let inbox = shared_inbox.clone();
    let backfill = spawn_backfill(threads, workers.backfill, move |event| inbox.push_event(event))?;

    let ((fees, jobs), inbox) = (bounded(MAX_QUEUED_BLOCK_JOBS), shared_inbox.clone());
    threads.spawn_watched_thread("fees", Normal, move |heartbeat| {
        run_fee_checks(workers.fees, receive_jobs(&jobs, heartbeat), &inbox)
    })?;

    let mut spawn_queue = |name, priority, thread_count| {
        spawn_verification(threads, (name, priority, thread_count), &transaction_verifier, &shared_inbox)
    };
    let submissions = spawn_queue("verify-submit", Normal, submission_thread_count)?;
    let urgent_gossip = spawn_queue("verify-proposal", Normal, verification_thread_count)?;
    let gossip = spawn_queue("verify-mempool", Background, verification_thread_count)?;

    let (certificates, certificate_jobs) = bounded(MAX_QUEUED_SMALL_JOBS);
    let (repairs, repair_jobs) = bounded(MAX_QUEUED_SMALL_JOBS);
    let block_verifier =
        BlockVerifier { transaction_verifier, verifier, inbox: shared_inbox, certificate_jobs, repair_jobs };
    for block_verifier in
        iter::repeat_n(block_verifier, jonquil_engine::compute_capacity_factor(count_cores()))
    {
        threads.spawn_watched_thread("verify-block", Normal, move |heartbeat| {
            block_verifier.verify_until_closed(heartbeat);
            Ok(())
        })?;
    }

    // Pages have their own thread, so that they delay no peer that is catching up.
    let (page_requests, requests) = bounded(MAX_QUEUED_SMALL_JOBS);
    let (worker, store) = (workers.serving.create_copy(), workers.evidence.clone());
    threads.spawn_background_thread("serving-pages", Idle, move |heartbeat| {
        run_serving(
            worker,
            &requests,
            page_port,
            MAX_SERVED_BYTES_PER_SECOND,
            (&store, &never()),
            None,
            heartbeat,
        )
    })?;

    let (sync_requests, requests) = bounded(MAX_QUEUED_SMALL_JOBS);
    let page_queue = page_requests.clone();
    let (evidence, new_evidence) = bounded(MAX_QUEUED_SMALL_JOBS);
    threads.spawn_background_thread("serving", Background, move |heartbeat| {
        let (worker, store) = (workers.serving, workers.evidence);
        run_serving(
            worker,
            &requests,
            sync_port,
            compute_sync_rate() as f64,
            (&store, &new_evidence),
            Some(&page_queue),
            heartbeat,
        )
    })?;
    Ok(WorkerQueues {
        vote_log,
        block_log,
        execution,
        fees,
        certificates,
        submissions,
        gossip,
        urgent_gossip,
        repairs,
        sync_requests,
        page_requests,
        backfill,
        evidence,
    })
}

fn spawn_verification(
    threads: &mut ThreadSet,
    (name, priority, thread_count): (&'static str, ThreadPriority, usize),
    verifier: &Arc<CachingVerifier>,
    inbox: &Arc<Inbox>,
) -> Result<VerificationQueue> {
    let (queue, jobs): (VerificationQueue, _) = bounded(MAX_QUEUED_SMALL_JOBS);
    for (jobs, verifier, inbox) in iter::repeat_n((jobs, verifier.clone(), inbox.clone()), thread_count) {
        threads.spawn_watched_thread(name, priority, move |heartbeat| {
            for (source, transactions) in receive_jobs(&jobs, heartbeat) {
                let event = Event::TransactionsVerified {
                    source,
                    results: verifier.verify_transactions(transactions),
                };
                inbox.push_inputs([(Lane::Admission, Input::Event(event, None))]);
            }
            Ok(())
        })?;
    }
    Ok(queue)
}

/// Keeps the calling thread from counting as blocked, and its disk as hung, while each of its fsyncs ends.
fn report_slow_fsyncs(log: LogKind, heartbeat: ThreadHeartbeat, handle_event: impl Fn(Event) + 'static) {
    set_slow_fsync_handler(move || {
        heartbeat.record_beat();
        handle_event(Event::FsyncFinished(log));
    });
}

fn run_vote_log(
    mut worker: VoteLogWorker,
    states: &Receiver<(u64, SigningState)>,
    heartbeat: &ThreadHeartbeat,
    inbox: &Inbox,
) -> Result<()> {
    for first in receive_jobs(states, heartbeat) {
        if let Some(event) =
            worker.write_states(iter::once(first).chain(states.try_iter().take(states.len())))?
        {
            inbox.push_event(event);
        }
    }
    Ok(())
}

fn run_fee_checks(
    mut worker: FeeWorker<Exchange>,
    jobs: impl Iterator<Item = FeeJob>,
    inbox: &Inbox,
) -> Result<()> {
    for event in jobs.map(|job| worker.handle_job(job)) {
        inbox.push_inputs([(Lane::for_fee_event(&event), Input::Event(event, None))]);
    }
    Ok(())
}

fn run_block_log(
    mut worker: BlockLogWorker,
    records: &Receiver<(u64, BlockRecord)>,
    heartbeat: &ThreadHeartbeat,
    handle_event: impl Fn(Event),
) -> Result<()> {
    let mut queue = VecDeque::new();
    loop {
        if queue.is_empty() {
            let Some(record) = receive_jobs(records, heartbeat).next() else { return Ok(()) };
            queue.push_back(record);
        }
        queue.extend(records.try_iter().take(MAX_QUEUED_BLOCK_JOBS - queue.len()));
        if let Some(event) = worker.write_batch(&mut queue)? {
            handle_event(event);
        }
    }
}

fn run_checkpoints(
    mut worker: CheckpointWorker,
    jobs: &Receiver<CheckpointJob>,
    heartbeat: &ThreadHeartbeat,
    handle_event: impl Fn(Event),
) -> Result<()> {
    let mut pause = Some(Duration::ZERO);
    loop {
        heartbeat.record_beat();
        let wait_for_job = || receive_jobs(jobs, heartbeat).next().ok_or(RecvTimeoutError::Disconnected);
        match pause.map_or_else(wait_for_job, |pause| jobs.recv_timeout(pause)) {
            Ok(job) => worker.start_checkpoint(job)?,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        pause = worker.run_step()?;
        if let Some(event) = worker.take_event() {
            handle_event(event);
        }
    }
}

fn run_serving(
    mut worker: ServingWorker,
    requests: &Receiver<(ValidatorIndex, SyncRequest)>,
    ServingPort { mut frame_sender, mut response_filter }: ServingPort,
    bytes_per_second: f64,
    (evidence_store, new_evidence): (&EvidenceStore, &Receiver<Evidence>),
    archive_queue: Option<&Sender<(ValidatorIndex, SyncRequest)>>,
    heartbeat: &ThreadHeartbeat,
) -> Result<()> {
    let mut queue = RequestQueue::new(bytes_per_second, Instant::now());
    loop {
        heartbeat.record_beat();
        select_biased! {
            recv(new_evidence) -> evidence => {
                let Ok(evidence) = evidence else { return Ok(()) };
                if evidence_store.insert_evidence(evidence)? {
                    tracing::warn!(validator = %evidence.first.signer, "stored evidence of conflicting votes");
                }
            }
            recv(requests) -> request => {
                let Ok((peer, request)) = request else { return Ok(()) };
                // A slow archive must delay no peer that is catching up. No block is served from it.
                let needs_archive =
                    !matches!(request, SyncRequest::Block(_)) && worker.get_archived_pages().needs_archive(request);
                match archive_queue.filter(|_| needs_archive) {
                    Some(archive_queue) => _ = archive_queue.try_send((peer, request)),
                    None => queue.push_request(peer, request, Instant::now()),
                }
            }
            // Only once the channel is empty, so that it never fills with the requests of one peer.
            default(queue.get_delay(Instant::now()).min(ThreadHeartbeat::INTERVAL)) => {
                let started_at = Instant::now();
                let Some((to, request)) = queue.pop_request(started_at) else { continue };
                let response = response_filter(worker.handle_peer_request(to.0.into(), request));
                // A read from a slow archive outlasts the peer's timeout. Its repetitions would each take as long.
                if archive_queue.is_none() {
                    let new_requests = requests.try_iter().take(requests.len());
                    new_requests.for_each(|(peer, request)| queue.push_request(peer, request, started_at));
                    queue.remove_request(to, request);
                }
                let sent_bytes = queue_message(&mut frame_sender, vec![to], &Message::SyncResponse(response));
                queue.charge_bytes(to, worker.take_cost_bytes(sent_bytes), started_at);
                frame_sender.flush_frames();
            }
        }
    }
}
