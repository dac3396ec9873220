//! What the start-up and the shutdown of a validator and of a follower have in common.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use jonquil_engine::{BootState, Event, Verifier};
use jonquil_exchange::Exchange;
use jonquil_follower::{Publisher, ReadBarrier, ReadProbe};
use jonquil_network::Network;
use jonquil_rpc::{Feed, RpcConfig, RpcServer};
use jonquil_storage::{Disk, FileSystemDisk};
use jonquil_types::{PublicKey, ValidatorIndex};
use jonquil_workers::{BootParameters, Workers, boot_workers, read_genesis_state};
use parking_lot::RwLock;
use tokio::runtime::Runtime;
use tokio::sync::Notify;

use crate::Home;
use crate::archiving::{ArchiveService, PeerArchive};
use crate::backend::{CounterSource, NodeBackend, SubmissionSink};
use crate::feed::FeedService;
use crate::inbox::Inbox;
use crate::memory_check::check_state_limit;
use crate::monitoring::{Monitor, MonitoringServer};
use crate::published_status::PublishedStatus;
use crate::threads::{ThreadPriority, ThreadSet};

const INDEX_DIRECTORY_NAME: &str = "index";
/// Longest wait of a stopping validator until the election skips it.
const TURN_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// A running validator or follower. Dropping it stops it and unlocks its data directory. Its methods block, so
/// call them outside a Tokio runtime.
pub struct Node {
    close_queues: Box<dyn Fn() + Send + Sync>,
    pub(crate) threads: ThreadSet,
    /// `None` for a follower.
    pub(crate) shutdown_port: Option<ShutdownPort>,
    archive_service: Option<ArchiveService>,
    rpc_address: SocketAddr,
    rpc_server: Option<RpcServer>,
    runtime: Runtime,
    _network: Option<Network>,
    /// Last, so that the data directory stays locked until all else has stopped.
    base: NodeBase,
}

pub(crate) struct ShutdownPort {
    pub(crate) inbox: Arc<Inbox>,
    /// The engine thread notifies it once `Engine::is_ready_for_shutdown`.
    pub(crate) readiness: Arc<Notify>,
}

impl ShutdownPort {
    async fn release_turns(&self) {
        self.inbox.push_event(Event::PrepareShutdown);
        if tokio::time::timeout(TURN_RELEASE_TIMEOUT, self.readiness.notified()).await.is_err() {
            tracing::info!("the election does not skip this validator after {TURN_RELEASE_TIMEOUT:?}");
        }
    }
}

/// The parts that do not depend on the role of the node.
pub(crate) struct NodeBase {
    pub(crate) verifier: Arc<Verifier>,
    monitoring: MonitoringServer,
    pub(crate) follower_feed: FeedService,
    /// Holds the lock of the data directory.
    disk: Arc<FileSystemDisk>,
}

/// The parts in which a validator and a follower differ for their clients.
pub(crate) struct Role {
    pub(crate) region: String,
    pub(crate) admission: Arc<dyn SubmissionSink>,
    pub(crate) read_barrier: Arc<ReadBarrier>,
    pub(crate) send_read_probe: Box<dyn Fn(ReadProbe) + Send + Sync>,
    pub(crate) add_counters: CounterSource,
    /// Makes the threads in `Node::threads` end.
    pub(crate) close_queues: Box<dyn Fn() + Send + Sync>,
    /// `None` for a follower.
    pub(crate) validator: Option<ValidatorRole>,
}

pub(crate) struct ValidatorRole {
    pub(crate) index: ValidatorIndex,
    pub(crate) public_key: PublicKey,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) network: Network,
}

/// Where the threads of a node report its blocks and its status.
pub(crate) struct Observers {
    pub(crate) feed: Feed,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) publisher: Publisher,
    pub(crate) status: Arc<RwLock<PublishedStatus>>,
}

impl NodeBase {
    /// Locks the data directory, starts the monitoring server, and recovers the chain from the disk.
    pub(crate) fn open_home<Key>(
        home: &Home<Key>,
        feed_priority: ThreadPriority,
    ) -> Result<(Self, BootState, Workers<Exchange>)> {
        let disk = Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory())?);
        let monitoring = MonitoringServer::start_serving(home)?;
        let (boot_state, workers) = recover_chain(home, monitoring.monitor.wrap_disk(disk.clone()))?;
        let verifier = Arc::new(Verifier::from_history(boot_state.history.clone()));
        let tip = boot_state.recent_blocks.last();
        let follower_feed = FeedService::new(home, tip, verifier.clone(), &workers.serving, feed_priority)?;
        Ok((Self { verifier, monitoring, follower_feed, disk }, boot_state, workers))
    }

    /// Listens for followers, and on a validator for RPC. The caller then adds its threads to the node.
    pub(crate) fn start_serving<Key>(
        self,
        home: &Home<Key>,
        workers: &Workers<Exchange>,
        Role { region, admission, read_barrier, send_read_probe, add_counters, close_queues, validator }: Role,
    ) -> Result<(Node, Observers)> {
        check_state_limit(&workers.committed_state.read_committed().state);
        let feed_server = self.follower_feed.server.clone();
        let add_counters: CounterSource = Box::new(move |counters| {
            add_counters(counters);
            feed_server.add_counters(counters);
        });
        let validator_port =
            validator.as_ref().map(|role| (role.public_key, role.inbox.clone(), role.network.get_counters()));
        let archive_service = ArchiveService::open_archive(home, self.disk.clone())?;
        if let Some(service) = &archive_service {
            let (archive, import_progress) =
                (PeerArchive(service.archive.clone()), workers.backfill.get_import_progress());
            workers.serving.get_archived_pages().attach_archive(archive, import_progress);
        }
        let backend = NodeBackend::new(
            workers,
            ArchiveService::create_reader(archive_service.as_ref(), workers),
            self.verifier.clone(),
            read_barrier.clone(),
            admission,
            add_counters,
            validator_port,
        );
        let status = backend.status.clone();
        self.follower_feed.start_listening(backend.clone())?;
        let validator_index = validator.as_ref().map(|role| role.index);
        let (runtime, rpc_server) = start_rpc_server(home, validator_index, region, backend)?;
        runtime.spawn(read_barrier.run_rounds(self.verifier.clone(), validator.is_some(), send_read_probe));
        let (feed, monitor) = (rpc_server.get_feed(), self.monitoring.monitor.clone());
        runtime.spawn(monitor.rpc_heartbeat.clone().record_beats());
        if let Some(role) = &validator {
            self.monitoring.monitor.attach_mesh(role.network.get_counters());
        }
        let observers = Observers { feed, monitor, publisher: self.follower_feed.publisher.clone(), status };
        let (verifier, public_key) = (self.verifier.clone(), validator.as_ref().map(|role| role.public_key));
        let is_nonmember = move || {
            public_key
                .is_some_and(|key| verifier.get_history().get_latest().validators.find_index(key).is_none())
        };
        let mut node = Node {
            archive_service,
            close_queues,
            shutdown_port: None,
            threads: ThreadSet::new(
                observers.monitor.watchdog.clone(),
                observers.monitor.background_watchdog.clone(),
            ),
            rpc_address: rpc_server.get_local_address(),
            rpc_server: Some(rpc_server),
            runtime,
            _network: validator.map(|role| role.network),
            base: self,
        };
        if validator_index.is_some() {
            node.open_rpc_port(Duration::ZERO)?;
        }
        if let Some(service) = &node.archive_service {
            service.spawn_archiver(&mut node.threads, workers, is_nonmember, observers.status.clone())?;
        }
        Ok((node, observers))
    }
}

impl Node {
    pub fn get_rpc_address(&self) -> SocketAddr {
        self.rpc_address
    }

    /// See [`RpcServer::open_port`]. The health checks fail until this returns.
    pub(crate) fn open_rpc_port(&mut self, max_delay: Duration) -> Result<()> {
        if let Some(server) = &mut self.rpc_server {
            self.runtime.block_on(server.open_port(max_delay))?;
            self.base.monitoring.monitor.attach_feed(server.get_feed());
        }
        Ok(())
    }

    /// Runs until `shutdown` completes or a thread fails, then stops the node.
    pub fn run_until(mut self, shutdown: impl Future<Output = Result<()>>) -> Result<()> {
        let result = self.runtime.block_on(async {
            tokio::select! {
                result = self.base.monitoring.wait_for_shutdown(shutdown) => result,
                error = self.threads.wait_for_failure() => Err(error),
            }
        });
        // The calls in progress need the engine.
        if let (Ok(()), Some(rpc_server)) = (&result, &self.rpc_server) {
            let release_turns = async {
                if let Some(port) = &self.shutdown_port {
                    port.release_turns().await;
                }
            };
            self.runtime.block_on(async { tokio::join!(rpc_server.drain_connections(), release_turns) });
        }
        result.and(self.stop_threads())
    }

    /// The engine stops first. That closes the workers' queues, and they finish the queued writes.
    fn stop_threads(&mut self) -> Result<()> {
        (self.close_queues)();
        self.archive_service = None;
        if let Some(rpc_server) = self.rpc_server.take() {
            self.runtime.block_on(rpc_server.stop_serving());
        }
        self.threads.join_threads()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Err(error) = self.stop_threads() {
            tracing::error!("{error:#}");
        }
    }
}

fn recover_chain<Key>(home: &Home<Key>, disk: Arc<dyn Disk>) -> Result<(BootState, Workers<Exchange>)> {
    let parameters = BootParameters {
        disk,
        genesis: &home.genesis,
        storage: &home.config.storage,
        mempool: &home.config.engine.mempool,
        seed: rand::random(),
        restores_snapshots: home.config.follower.as_ref().is_none_or(|follower| !follower.archive),
    };
    boot_workers(parameters, || read_genesis_state(&home.get_genesis_state_path(), home.genesis.state_root))
        .with_context(|| format!("cannot recover from {}", home.get_data_directory().display()))
}

fn start_rpc_server<Key>(
    home: &Home<Key>,
    validator_index: Option<ValidatorIndex>,
    region: String,
    backend: Arc<NodeBackend>,
) -> Result<(Runtime, RpcServer)> {
    jonquil_rpc::enable_background_priority();
    let runtime = jonquil_rpc::build_runtime(home.config.get_rpc_thread_count())
        .context("cannot start the RPC threads")?;
    let config = RpcConfig {
        listen_address: home.config.rpc.listen_address,
        index_directory: home.get_data_directory().join(INDEX_DIRECTORY_NAME),
        chain_id: home.genesis.compute_chain_id(),
        block_interval: home.genesis.block_interval,
        validator_index,
        region,
        account_index: home.config.rpc.account_index,
        limits: home.config.rpc.limits.clone(),
    };
    let server = runtime.block_on(RpcServer::bind_port(config, backend))?;
    Ok((runtime, server))
}
