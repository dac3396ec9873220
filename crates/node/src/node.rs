//! Start-up and shutdown: builds every part of a validator and connects their queues.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use jonquil_engine::{BootState, Engine, Event, Verifier};
use jonquil_exchange::Exchange;
use jonquil_network::{Network, NetworkConfig, PeerEvent};
use jonquil_rpc::{RpcConfig, RpcServer};
use jonquil_storage::{Disk, FileSystemDisk};
use jonquil_types::{CachingVerifier, ValidatorIndex};
use jonquil_workers::{BootParameters, Workers, boot_workers, read_genesis_state};
use tokio::runtime::Runtime;

use crate::admission::AdmissionVerifier;
use crate::backend::{CounterSource, NodeBackend};
use crate::cpu_quota::CpuQuota;
use crate::engine_thread::{Clock, EnginePorts, EngineThread};
use crate::feed::FeedService;
use crate::inbound::MessageDecoder;
use crate::inbox::Inbox;
use crate::mesh::{Mesh, build_network_config, log_membership};
use crate::monitoring::MonitoringServer;
use crate::threads::{ThreadPriority, ThreadSet};
use crate::workers::{WorkerContext, spawn_workers};
use crate::{Home, Protocol};

const INDEX_DIRECTORY_NAME: &str = "index";

/// A running validator or follower. Dropping it stops it and unlocks its data directory. Its methods block, so
/// call them outside a Tokio runtime.
pub struct Node {
    /// Makes the threads end.
    pub(crate) close_queues: Box<dyn Fn() + Send + Sync>,
    pub(crate) threads: ThreadSet,
    pub(crate) rpc_address: SocketAddr,
    pub(crate) rpc_server: Option<RpcServer>,
    pub(crate) runtime: Runtime,
    pub(crate) monitoring: MonitoringServer,
    /// `None` for a follower.
    pub(crate) _network: Option<Network>,
    pub(crate) _follower_feed: FeedService,
    /// Holds the lock of the data directory until all else has stopped.
    pub(crate) _disk: Arc<FileSystemDisk>,
}

impl Node {
    /// Recovers the chain from the disk, then joins the network and serves RPC. The engine thread
    /// drives `wrap_engine(engine)`.
    pub fn start_validator<P: Protocol>(home: &Home, wrap_engine: impl FnOnce(Engine) -> P) -> Result<Self> {
        let disk = Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory())?);
        let monitoring = MonitoringServer::start_serving(home)?;
        let monitor = monitoring.monitor.clone();
        let (boot_state, workers) = recover_chain(home, monitor.wrap_disk(disk.clone()))?;

        let table = Arc::new(boot_state.build_peer_table(home.key.get_public_key()));
        let (chain_id, own_index) = (table.get_committee().chain_id, table.get_own_index());
        let network_config = build_network_config(home, &table)?;
        log_membership(&table);
        let inbox = Arc::new(Inbox::default());
        let verifier = Arc::new(Verifier::from_history(boot_state.history.clone()));
        let transaction_verifier = Arc::new(CachingVerifier::new(chain_id, home.config.transaction_verifier));
        let verification_thread_count = home.config.threads.get_verification_count();
        let admission = Arc::new(AdmissionVerifier::new(
            transaction_verifier.clone(),
            table.get_committee().validators.get_count(),
            verification_thread_count,
            inbox.clone(),
        ));
        let cpu_quota = CpuQuota::new(table.clone(), home.genesis.block_interval, Instant::now());
        let network = start_network(network_config, &cpu_quota, &verifier, &inbox)?;
        let tip = boot_state.recent_blocks.last();
        let follower_feed =
            FeedService::new(home, tip, verifier.clone(), &workers.serving, ThreadPriority::Background)?;
        let publisher = follower_feed.publisher.clone();
        let (traffic, queues, feed_server) =
            (network.get_counters(), admission.clone(), follower_feed.server.clone());
        let add_counters: CounterSource = Box::new(move |counters| {
            traffic.add_counters(counters);
            queues.add_counters(counters);
            feed_server.add_counters(counters);
        });
        let backend = NodeBackend::new(
            &workers,
            verifier.clone(),
            admission.clone(),
            add_counters,
            Some((home.key.get_public_key(), inbox.clone())),
        );
        let status = backend.status.clone();
        follower_feed.start_listening(backend.clone())?;
        let region = &table.get_own_peer().region;
        let (runtime, rpc_server) = start_rpc_server(home, Some(own_index), region, backend)?;
        let (feed, rpc_address) = (rpc_server.get_feed(), rpc_server.get_local_address());
        monitor.attach_feed(feed.clone());
        let (frame_sender, serving_sender) = (network.create_sender(), network.create_sender());
        let queues = (inbox.clone(), admission.clone());
        let (section, membership) = (home.config.network.clone(), network.get_membership());
        let mesh = Mesh { table, section, membership, verifier: verifier.clone() };
        // From here an error drops `node`, which stops the threads that have started.
        let mut node = Self {
            close_queues: Box::new(move || {
                queues.0.close_inbox();
                queues.1.close_queues();
            }),
            threads: ThreadSet::new(),
            rpc_address,
            rpc_server: Some(rpc_server),
            runtime,
            monitoring,
            _network: Some(network),
            _follower_feed: follower_feed,
            _disk: disk,
        };
        node.spawn_verification_threads(&admission, verification_thread_count)?;
        let (clock, config) = (Clock::new(), home.config.engine.clone());
        let engine = Engine::new(
            config,
            &home.genesis,
            home.key.clone(),
            boot_state,
            rand::random(),
            clock.read_now(),
        );
        let protocol = wrap_engine(engine);
        let context = WorkerContext {
            transaction_verifier,
            inbox: inbox.clone(),
            verifier,
            frame_sender: serving_sender,
            feed: feed.clone(),
            monitor: monitor.clone(),
            publisher,
            response_filter: protocol.create_response_filter(),
        };
        let workers = spawn_workers(&mut node.threads, workers, context)?;
        let ports = EnginePorts { mesh, inbox, frame_sender, workers, admission, feed, monitor, status };
        let engine_thread = EngineThread::new(protocol, clock, ports);
        node.threads.spawn_thread("engine", ThreadPriority::Normal, || engine_thread.run_until_closed())?;
        tracing::info!(%chain_id, %rpc_address, "started");
        Ok(node)
    }

    fn spawn_verification_threads(
        &mut self,
        admission: &Arc<AdmissionVerifier>,
        thread_count: usize,
    ) -> Result<()> {
        for admission in std::iter::repeat_n(admission.clone(), thread_count) {
            self.threads.spawn_thread("verify-mempool", ThreadPriority::Background, move || {
                admission.verify_until_closed();
                Ok(())
            })?;
        }
        Ok(())
    }

    pub fn get_rpc_address(&self) -> SocketAddr {
        self.rpc_address
    }

    /// Runs until `shutdown` completes or a thread fails, then stops the node.
    pub fn run_until(mut self, shutdown: impl Future<Output = Result<()>>) -> Result<()> {
        let result = self.runtime.block_on(async {
            tokio::select! {
                result = self.monitoring.wait_for_shutdown(shutdown) => result,
                error = self.threads.wait_for_failure() => Err(error),
            }
        });
        result.and(self.stop_threads())
    }

    /// The engine stops first. That closes the workers' queues, and they finish the queued writes.
    fn stop_threads(&mut self) -> Result<()> {
        (self.close_queues)();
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

pub(crate) fn recover_chain<Key>(
    home: &Home<Key>,
    disk: Arc<dyn Disk>,
) -> Result<(BootState, Workers<Exchange>)> {
    let parameters = BootParameters {
        disk,
        genesis: &home.genesis,
        storage: &home.config.storage,
        mempool: &home.config.engine.mempool,
        seed: rand::random(),
    };
    boot_workers(parameters, || read_genesis_state(&home.get_genesis_state_path(), home.genesis.state_root))
        .with_context(|| format!("cannot recover from {}", home.get_data_directory().display()))
}

fn start_network(
    config: NetworkConfig,
    cpu_quota: &CpuQuota,
    verifier: &Arc<Verifier>,
    inbox: &Arc<Inbox>,
) -> Result<Network> {
    let build_decoder =
        |channel| MessageDecoder::new(channel, cpu_quota.clone(), verifier.clone(), inbox.clone());
    let inbox = inbox.clone();
    let handle_peer_event = move |event| {
        inbox.push_event(match event {
            PeerEvent::Connected(peer) => Event::PeerConnected(peer),
            PeerEvent::Disconnected(peer) => Event::PeerDisconnected(peer),
        });
    };
    Network::start_mesh(config, build_decoder, handle_peer_event).context("cannot start the peer network")
}

pub(crate) fn start_rpc_server<Key>(
    home: &Home<Key>,
    validator_index: Option<ValidatorIndex>,
    region: &str,
    backend: Arc<NodeBackend>,
) -> Result<(Runtime, RpcServer)> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(home.config.get_rpc_thread_count())
        .thread_name("rpc")
        .enable_all()
        .build()
        .context("cannot start the RPC threads")?;
    let config = RpcConfig {
        listen_address: home.config.rpc.listen_address,
        index_directory: home.get_data_directory().join(INDEX_DIRECTORY_NAME),
        chain_id: home.genesis.compute_chain_id(),
        validator_index,
        region: region.to_owned(),
        account_index: home.config.rpc.account_index,
        limits: home.config.rpc.limits.clone(),
    };
    let server = runtime.block_on(RpcServer::start_serving(config, backend))?;
    Ok((runtime, server))
}
