//! Start-up of a follower.
//!
//! ```text
//! feed (upstream sessions) ─► execution ─► block-log, checkpoint, rpc, feed (own followers)
//! rpc, feed (own followers) ─► forwarding ─► feed (upstream sessions)
//! ```

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jonquil_engine::Verifier;
use jonquil_follower::{
    FollowerConfig, Forwarder, SubmissionQueue, SyncParameters, SyncPorts, Synchronizer, Upstreams,
    check_trusted_checkpoint,
};
use jonquil_rpc::Admission;
use jonquil_storage::FileSystemDisk;
use jonquil_types::{
    BlockRecord, CachingVerifier, CertifiedBlock, Committee, EngineStatus, Transaction, ValidatorHistory,
    read_json_file,
};
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::backend::{CounterSource, NodeBackend, SubmissionSink};
use crate::feed::FeedService;
use crate::monitoring::MonitoringServer;
use crate::node::{recover_chain, start_rpc_server};
use crate::threads::{ThreadPriority, ThreadSet};
use crate::workers::{ExecutionStage, spawn_storage};
use crate::{Home, Node};

pub type FollowerHome = Home<()>;

impl SubmissionSink for SubmissionQueue {
    /// The validators throttle, and their refusals are passed on.
    fn screen_transactions(&self, transactions: &[Transaction]) -> Vec<bool> {
        vec![true; transactions.len()]
    }

    fn queue_submission(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        self.queue_submission(transactions, reply);
    }
}

impl Node {
    /// Recovers the chain from the disk, then follows the upstreams and serves RPC.
    pub fn start_follower(home: &FollowerHome) -> Result<Self> {
        let config = home.config.follower.as_ref().context("config.toml has no [follower] table")?;
        let chain_id = home.genesis.compute_chain_id();
        let disk = Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory())?);
        let monitoring = MonitoringServer::start_serving(home)?;
        let monitor = monitoring.monitor.clone();
        let (boot_state, workers) = recover_chain(home, monitor.wrap_disk(disk.clone()))?;
        let tip = boot_state.recent_blocks.last();

        let verifier = Arc::new(Verifier::from_history(boot_state.history.clone()));
        let trusted = load_trusted_checkpoint(home, config, &boot_state.history)?;
        let follower_feed =
            FeedService::new(home, tip, verifier.clone(), &workers.serving, ThreadPriority::Normal)?;
        let (handle, publisher) = (follower_feed.runtime.handle().clone(), follower_feed.publisher.clone());
        let (upstreams, pushes) =
            Upstreams::start_sessions(&config.upstreams, trusted, verifier.clone(), &handle);
        let transaction_verifier = CachingVerifier::new(chain_id, home.config.transaction_verifier);
        let forwarder = Forwarder::new(upstreams.clone(), transaction_verifier, publisher.clone());
        let (sessions, queue, feed_server) =
            (upstreams.clone(), forwarder.get_queue(), follower_feed.server.clone());
        let add_counters: CounterSource = Box::new(move |counters| {
            sessions.add_counters(counters);
            queue.add_counters(counters);
            feed_server.add_counters(counters);
        });
        let backend = NodeBackend::new(&workers, verifier, forwarder.get_queue(), add_counters, None);
        let status = backend.status.clone();
        follower_feed.start_listening(backend.clone())?;
        let (runtime, rpc_server) = start_rpc_server(home, None, &config.region, backend)?;
        let (feed, rpc_address) = (rpc_server.get_feed(), rpc_server.get_local_address());
        monitor.attach_feed(feed.clone());
        let (stop_sender, stop_signal) = watch::channel(false);
        // From here an error drops `node`, which stops the threads that have started.
        let mut node = Self {
            close_queues: Box::new(move || _ = stop_sender.send_replace(true)),
            threads: ThreadSet::new(),
            rpc_address,
            rpc_server: Some(rpc_server),
            runtime,
            monitoring,
            _network: None,
            _follower_feed: follower_feed,
            _disk: disk,
        };
        let (block_log, checkpoints) =
            spawn_storage(&mut node.threads, workers.block_log, workers.checkpoint, drop)?;
        let stage = ExecutionStage { worker: workers.execution, checkpoints, feed, monitor, publisher };
        let ports = build_sync_ports(stage, block_log, workers.block_reader, status, handle.clone());
        let synchronizer =
            Synchronizer::new(build_sync_parameters(home, config, tip), ports, upstreams, pushes);
        let follow_chain = async {
            crate::workers::start_execution_helpers()?;
            synchronizer.follow_chain().await
        };
        node.spawn_task_thread("execution", &handle, &stop_signal, follow_chain)?;
        node.spawn_task_thread("forwarding", &handle, &stop_signal, forwarder.forward_submissions())?;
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
        self.threads.spawn_thread(name, ThreadPriority::Normal, move || {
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
fn load_trusted_checkpoint(
    home: &FollowerHome,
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

fn build_sync_parameters(
    home: &FollowerHome,
    config: &FollowerConfig,
    tip: Option<&CertifiedBlock>,
) -> SyncParameters {
    let engine = &home.config.engine;
    SyncParameters {
        tip: tip.map(|certified| certified.block.clone()),
        genesis_block_id: home.genesis.compute_chain_id().to_genesis_block_id(),
        block_interval: home.genesis.block_interval,
        snapshot_threshold: (!config.archive).then_some(engine.sync.snapshot_threshold),
        halt_height: engine.halt_height,
    }
}

fn build_sync_ports(
    mut stage: ExecutionStage,
    block_log: crossbeam_channel::Sender<(u64, BlockRecord)>,
    block_reader: jonquil_storage::BlockReader,
    status: Arc<RwLock<EngineStatus>>,
    runtime: Handle,
) -> SyncPorts {
    let (feed, timeline_monitor, status_monitor) =
        (stage.feed.clone(), stage.monitor.clone(), stage.monitor.clone());
    SyncPorts {
        perform_job: Box::new(move |job| {
            let mut answer = None;
            stage.perform_job(job, |event| answer = Some(event))?;
            Ok(answer)
        }),
        // Nothing waits for a sequence number: a certificate proves a block whether or not it is on this disk.
        write_record: Box::new(move |record| {
            block_log.send((0, record)).context("the block log has stopped")
        }),
        record_timeline: Box::new(move |timeline| {
            timeline_monitor.metrics.observe_timeline(&timeline);
            feed.publish_timeline(timeline);
        }),
        publish_status: Box::new(move |new_status| {
            *status.write() = new_status;
            status_monitor.record_heartbeat();
        }),
        block_reader,
        runtime,
    }
}
