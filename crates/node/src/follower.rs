//! Start-up of a follower.
//!
//! ```text
//! feed (upstream sessions) ─► engine ─► execution, block-log ─► checkpoint, rpc, feed (own followers)
//! rpc, feed (own followers) ─► forwarding ─► feed (upstream sessions)
//! ```

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jonquil_engine::Follower;
use jonquil_exchange::Exchange;
use jonquil_follower::{FollowerConfig, Forwarder, SubmissionQueue, Upstreams, check_trusted_checkpoint};
use jonquil_rpc::{Admission, CallArrival, SubmissionSource};
use jonquil_state::Application;
use jonquil_types::{CachingVerifier, Committee, Height, Transaction, ValidatorHistory, read_json_file};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};

use crate::backend::SubmissionSink;
use crate::engine_thread::Clock;
use crate::execution::{ExecutionStage, spawn_execution};
use crate::follower_thread::FollowerPorts;
use crate::node::{NodeBase, Observers, Role};
use crate::threads::ThreadPriority::Normal;
use crate::workers::{spawn_backfill, spawn_storage};
use crate::{KeylessHome, Node};

/// A load balancer that has not noticed a restart retries elsewhere after a closed port, but not after a refusal.
const MAX_RPC_OPEN_DELAY: Duration = Duration::from_secs(3);

impl SubmissionSink for SubmissionQueue {
    fn queue_submission(
        &self,
        source: SubmissionSource,
        arrival: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    ) {
        self.queue_submission(source, arrival, transactions, reply);
    }
}

impl Node {
    /// Recovers the chain from the disk, then follows the upstreams and serves RPC.
    pub fn start_follower(home: &KeylessHome) -> Result<Self> {
        let config = home.config.follower.as_ref().context("config.toml has no [follower] table")?;
        let chain_id = home.genesis.compute_chain_id();
        let (base, boot_state, mut workers) = NodeBase::open_home(home, Normal)?;
        let trusted = load_trusted_checkpoint(home, config, &boot_state.history)?;
        let trusted_height = trusted.first_height;
        workers.backfill.set_trusted_height(trusted.first_height);
        let (handle, verifier) = (base.follower_feed.runtime.handle().clone(), base.verifier.clone());
        let (upstreams, upstream_events) = Upstreams::start_sessions(
            &config.upstreams,
            config.build_tls_client(&home.directory)?,
            trusted,
            verifier.clone(),
            home.genesis.block_interval,
            &handle,
        );
        base.follower_feed.server.set_upstreams(upstreams.clone());
        let transaction_verifier = CachingVerifier::new(chain_id, home.config.transaction_verifier);
        let forwarder =
            Forwarder::new(upstreams.clone(), transaction_verifier, base.follower_feed.publisher.clone());
        let (sessions, queue) = (upstreams.clone(), forwarder.get_queue());
        if !config.archive {
            workers.backfill.limit_to_stored_range();
        }
        let (stop_sender, stop_signal) = watch::channel(false);
        let probed_upstreams = upstreams.clone();
        let role = Role {
            region: config.region.clone(),
            admission: forwarder.get_queue(),
            read_barrier: upstreams.get_read_barrier(),
            send_read_probe: Box::new(move |probe| probed_upstreams.send_read_probe(probe)),
            add_counters: Box::new(move |counters| {
                sessions.add_counters(counters);
                queue.add_counters(counters);
            }),
            close_queues: Box::new(move || _ = stop_sender.send_replace(true)),
            validator: None,
        };

        // From here an error drops `node`, which stops the threads that have started.
        let (mut node, observers) = base.start_serving(home, &workers, role)?;
        let Observers { feed, monitor, publisher, status } = observers;
        handle.spawn(monitor.watchdog.watch_thread("feed").record_beats());
        let forwarding_heartbeat = monitor.watchdog.watch_thread("forwarding");
        // Each result answers a job, so the queues of the jobs bound it.
        let (result_sender, results) = mpsc::unbounded_channel();
        let (threads, send_result) = (&mut node.threads, move |event| _ = result_sender.send(event));
        let (block_log, checkpoints) =
            spawn_storage(threads, workers.block_log, workers.checkpoint, send_result.clone())?;
        let stage = ExecutionStage {
            worker: workers.execution,
            checkpoints,
            feed: feed.clone(),
            monitor: monitor.clone(),
            publisher,
        };
        // Each block waits once for this thread, and at a lower priority busy cores stretch that wait beyond an interval.
        let execution = spawn_execution(threads, stage, send_result.clone())?;
        let backfill = spawn_backfill(threads, workers.backfill, send_result)?;
        let ports = FollowerPorts {
            upstreams,
            verifier,
            upstream_events,
            results,
            block_log,
            execution,
            backfill,
            feed,
            monitor,
            status,
        };
        let (clock, upstream_count) = (Clock::new(), config.upstreams.len() as u16);
        let follower = Follower::new(
            home.config.engine.clone(),
            &home.genesis,
            boot_state,
            upstream_count,
            config.archive,
            clock.read_now(),
        )
        .with_cost_function(Exchange::compute_cost)
        .with_trusted_height(trusted_height)
        .with_stored_height(workers.block_reader.find_stored_height(Height(u64::MAX)));
        node.spawn_task_thread("engine", &handle, &stop_signal, ports.drive_follower(follower, clock))?;
        node.spawn_task_thread("forwarding", &handle, &stop_signal, async {
            tokio::select! {
                result = forwarder.forward_submissions() => result,
                never = forwarding_heartbeat.record_beats() => match never {},
            }
        })?;
        node.open_rpc_port(MAX_RPC_OPEN_DELAY)?;
        let rpc_address = node.get_rpc_address();
        tracing::info!(upstreams = ?config.upstreams, %chain_id, %rpc_address, "started as a follower");
        Ok(node)
    }

    /// Polls `task`, which blocks between its waits, on a thread of its own.
    fn spawn_task_thread(
        &mut self,
        name: &'static str,
        runtime: &Handle,
        stop_signal: &watch::Receiver<bool>,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        let (runtime, mut stop_signal) = (runtime.clone(), stop_signal.clone());
        self.threads.spawn_thread(name, Normal, move || {
            runtime.block_on(async {
                tokio::select! {
                    result = task => result,
                    _ = stop_signal.changed() => Ok(()),
                }
            })
        })
    }
}

/// Returns the validators of `follower.trusted_checkpoint`, or else those of the genesis.
pub fn load_trusted_checkpoint(
    home: &KeylessHome,
    config: &FollowerConfig,
    stored: &ValidatorHistory,
) -> Result<Committee> {
    let Some(path) = &config.trusted_checkpoint else { return Ok(home.genesis.to_committee()) };
    let path = home.directory.join(path);
    let read_file = || {
        let trusted: Committee = read_json_file(&path)?;
        ensure!(trusted.chain_id == home.genesis.compute_chain_id(), "it belongs to another chain");
        check_trusted_checkpoint(stored, &trusted).context("the data directory conflicts with it")?;
        Ok(trusted)
    };
    read_file().with_context(|| format!("follower.trusted_checkpoint {}", path.display()))
}
