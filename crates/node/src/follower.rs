//! Start-up of a follower.
//!
//! ```text
//! feed (upstream sessions) ─► execution ─► block-log, checkpoint, rpc, feed (own followers)
//! rpc, feed (own followers) ─► forwarding ─► feed (upstream sessions)
//! ```

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use jonquil_follower::{
    BackfillDriver, FollowerConfig, Forwarder, SubmissionQueue, SyncParameters, SyncPorts, Synchronizer,
    Upstreams, check_trusted_checkpoint,
};
use jonquil_rpc::Admission;
use jonquil_types::{
    BlockRecord, CachingVerifier, CertifiedBlock, Committee, EngineStatus, Transaction, ValidatorHistory,
    read_json_file,
};
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::backend::SubmissionSink;
use crate::node::{NodeBase, Observers, Role};
use crate::threads::ThreadPriority::{self, Idle, Normal};
use crate::workers::{ExecutionStage, spawn_storage};
use crate::{KeylessHome, Node};

impl SubmissionSink for SubmissionQueue {
    fn queue_submission(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        self.queue_submission(transactions, reply);
    }
}

impl Node {
    /// Recovers the chain from the disk, then follows the upstreams and serves RPC.
    pub fn start_follower(home: &KeylessHome) -> Result<Self> {
        let config = home.config.follower.as_ref().context("config.toml has no [follower] table")?;
        let chain_id = home.genesis.compute_chain_id();
        let (base, boot_state, mut workers) = NodeBase::open_home(home, Normal)?;
        let trusted = load_trusted_checkpoint(home, config, &boot_state.history)?;
        let handle = base.follower_feed.runtime.handle().clone();
        let (upstreams, pushes) = Upstreams::start_sessions(
            &config.upstreams,
            trusted,
            base.verifier.clone(),
            home.genesis.block_interval,
            &handle,
        );
        let transaction_verifier = CachingVerifier::new(chain_id, home.config.transaction_verifier);
        let forwarder =
            Forwarder::new(upstreams.clone(), transaction_verifier, base.follower_feed.publisher.clone());
        let (sessions, queue) = (upstreams.clone(), forwarder.get_queue());
        let backfill = Arc::new(BackfillDriver::new(upstreams.clone(), home.config.engine.sync.clone()));
        let counted_backfill = backfill.clone();
        if !config.archive {
            workers.backfill.limit_to_stored_range();
        }
        let (stop_sender, stop_signal) = watch::channel(false);
        let role = Role {
            region: config.region.clone(),
            admission: forwarder.get_queue(),
            add_counters: Box::new(move |counters| {
                sessions.add_counters(counters);
                queue.add_counters(counters);
                counted_backfill.add_counters(counters);
            }),
            close_queues: Box::new(move || _ = stop_sender.send_replace(true)),
            validator: None,
        };

        // From here an error drops `node`, which stops the threads that have started.
        let (mut node, observers) = base.start_serving(home, &workers, role)?;
        let Observers { feed, monitor, publisher, status } = observers;
        let (block_log, checkpoints) =
            spawn_storage(&mut node.threads, workers.block_log, workers.checkpoint, drop)?;
        let maintain_history = backfill.maintain_history(workers.backfill, status.clone());
        node.spawn_task_thread("backfill", Idle, &handle, &stop_signal, maintain_history)?;
        let stage = ExecutionStage { worker: workers.execution, checkpoints, feed, monitor, publisher };
        let ports = build_sync_ports(stage, block_log, workers.block_reader, status, handle.clone());
        let parameters = build_sync_parameters(home, config, boot_state.recent_blocks.last());
        let synchronizer = Synchronizer::new(parameters, ports, upstreams, pushes);
        let follow_chain = async {
            crate::workers::start_execution_helpers()?;
            synchronizer.follow_chain().await
        };
        node.spawn_task_thread("execution", Normal, &handle, &stop_signal, follow_chain)?;
        node.spawn_task_thread("forwarding", Normal, &handle, &stop_signal, forwarder.forward_submissions())?;
        let rpc_address = node.get_rpc_address();
        tracing::info!(upstreams = ?config.upstreams, %chain_id, %rpc_address, "started as a follower");
        Ok(node)
    }

    /// Polls `task`, which blocks between its waits, on a thread of its own.
    fn spawn_task_thread(
        &mut self,
        name: &'static str,
        priority: ThreadPriority,
        runtime: &Handle,
        stop_signal: &watch::Receiver<bool>,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        let (runtime, mut stop_signal) = (runtime.clone(), stop_signal.clone());
        self.threads.spawn_thread(name, priority, move || {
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

fn build_sync_parameters(
    home: &KeylessHome,
    config: &FollowerConfig,
    tip: Option<&CertifiedBlock>,
) -> SyncParameters {
    let engine = &home.config.engine;
    SyncParameters {
        tip: tip.map(|certified| certified.block.clone()),
        genesis_block_id: home.genesis.compute_chain_id().to_genesis_block_id(),
        block_interval: home.genesis.block_interval,
        height_window: home.genesis.get_height_window(),
        snapshot_threshold: (!config.archive)
            .then_some(engine.sync.get_snapshot_threshold(home.genesis.block_interval)),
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
            status_monitor.record_heartbeat(new_status.phase);
            *status.write() = new_status;
        }),
        block_reader,
        runtime,
    }
}
