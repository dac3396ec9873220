//! Start-up of a validator: builds the peer network, the verification threads and the engine, and connects
//! their queues.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use jonquil_engine::{Engine, Event, PeerTable, Verifier};
use jonquil_network::{Network, PeerEvent};
use jonquil_types::CachingVerifier;
use tokio::sync::Notify;

use crate::cpu_quota::CpuQuota;
use crate::engine_thread::{Clock, EnginePorts, EngineThread};
use crate::inbound::MessageDecoder;
use crate::inbox::Inbox;
use crate::mesh::{Mesh, build_network_config, log_membership};
use crate::node::{NodeBase, Observers, Role, ShutdownPort, ValidatorRole};
use crate::pool_thread::{MIN_POOL_THREAD_CORES, PoolThread, TransactionPorts};
use crate::proof_exchange::MeshProofs;
use crate::threads::ThreadPriority;
use crate::workers::{ServingPort, WorkerContext, spawn_workers};
use crate::{Home, Node, Protocol};

/// The check of fewer transactions would save a proposal less than a millisecond.
const MIN_FEE_PRECHECK_COUNT: usize = 2048;

impl Node {
    /// Recovers the chain from the disk, then joins the network and serves RPC. The engine thread
    /// drives `wrap_engine(engine)`.
    pub fn start_validator<P: Protocol>(home: &Home, wrap_engine: impl FnOnce(Engine) -> P) -> Result<Self> {
        let (base, mut boot_state, workers) = NodeBase::open_home(home, ThreadPriority::Background)?;
        home.identify_vote_log_key(&mut boot_state);
        let table = Arc::new(boot_state.build_peer_table(home.key.get_public_key()));
        let (chain_id, verifier) = (table.get_committee().chain_id, base.verifier.clone());
        let inbox = Arc::new(Inbox::default());
        let transaction_verifier = Arc::new(CachingVerifier::new(chain_id, home.config.transaction_verifier));
        let verification_thread_count =
            home.config.threads.get_verification_count(crate::config::count_cores());
        let proofs =
            Arc::new(MeshProofs { history: table.get_history().clone().into(), inbox: inbox.clone() });
        let network = start_network(home, &table, &verifier, &inbox, &proofs)?;
        let network_heartbeats = network.get_thread_heartbeats().to_vec();
        let [frame_sender, pool_sender, sync_sender, page_sender] = [(); 4].map(|()| network.create_sender());
        let (section, membership) = (home.config.network.clone(), network.get_membership());
        let role = build_role(&table, network, &inbox);
        let read_barrier = role.read_barrier.clone();
        let mesh = Mesh { table, section, membership, verifier: verifier.clone(), proofs };

        // From here an error drops `node`, which stops the threads that have started.
        let (mut node, observers) = base.start_serving(home, &workers, role)?;
        let Observers { feed, monitor, publisher, status } = observers;
        monitor.watchdog.add_heartbeats(&network_heartbeats);
        let (clock, config, key) = (
            Clock::new(),
            jonquil_engine::EngineConfig {
                core_count: crate::config::count_cores(),
                min_fee_precheck_count: MIN_FEE_PRECHECK_COUNT,
                has_vectorized_verifier: home.config.transaction_verifier.is_vectorized(),
                ..home.config.engine.clone()
            },
            home.key.clone(),
        );
        let submission_thread_count = jonquil_engine::count_submission_threads(config.core_count);
        let engine = Engine::new(config, &home.genesis, key, boot_state, rand::random(), clock.read_now());
        let mut protocol = wrap_engine(engine);
        let context = WorkerContext {
            transaction_verifier,
            submission_thread_count,
            verification_thread_count,
            inbox: inbox.clone(),
            verifier,
            sync_port: ServingPort {
                frame_sender: sync_sender,
                response_filter: protocol.create_response_filter(),
            },
            page_port: ServingPort {
                frame_sender: page_sender,
                response_filter: protocol.create_response_filter(),
            },
            feed: feed.clone(),
            monitor: monitor.clone(),
            publisher,
        };
        let entry_count = workers.committed_state.read_committed().state.get_entry_count();
        node.threads.spawn_thread("prefault", ThreadPriority::Idle, move || {
            crate::heap::prefault_heap(entry_count);
            Ok(())
        })?;
        let workers = spawn_workers(&mut node.threads, workers, context)?;
        if crate::config::count_cores() >= MIN_POOL_THREAD_CORES
            && let Some(worker) = protocol.detach_ingress()
        {
            inbox.add_pool_thread(crate::config::count_cores());
            let ports = TransactionPorts::new(&workers);
            let thread = PoolThread {
                worker,
                clock: clock.clone(),
                inbox: inbox.clone(),
                frame_sender: pool_sender,
                ports,
            };
            node.threads.spawn_watched_thread("pool", ThreadPriority::Normal, move |heartbeat| {
                thread.run_until_closed(heartbeat);
                Ok(())
            })?;
        }
        let shutdown_readiness = Arc::new(Notify::new());
        node.shutdown_port =
            Some(ShutdownPort { inbox: inbox.clone(), readiness: shutdown_readiness.clone() });
        let ports = EnginePorts {
            mesh,
            inbox,
            frame_sender,
            workers,
            feed,
            read_barrier,
            monitor,
            status,
            shutdown_readiness,
        };
        let engine_thread = EngineThread::new(protocol, clock, ports);
        node.threads.spawn_thread("engine", ThreadPriority::Normal, || engine_thread.run_until_closed())?;
        tracing::info!(%chain_id, rpc_address = %node.get_rpc_address(), "started");
        Ok(node)
    }
}

fn build_role(table: &PeerTable, network: Network, inbox: &Arc<Inbox>) -> Role {
    let (traffic, closed_inbox, probe_inbox) = (network.get_counters(), inbox.clone(), inbox.clone());
    let (index, own_peer) = (table.get_own_index(), table.get_own_peer());
    Role {
        region: own_peer.region.clone(),
        admission: inbox.clone(),
        read_barrier: Arc::default(),
        send_read_probe: Box::new(move |probe| probe_inbox.push_event(Event::ReadProbe(probe.nonce))),
        add_counters: Box::new({
            let inbox = inbox.clone();
            move |counters| {
                traffic.add_counters(counters);
                inbox.add_counters(counters);
            }
        }),
        close_queues: Box::new(move || closed_inbox.close_inbox()),
        validator: Some(ValidatorRole {
            index,
            public_key: own_peer.public_key,
            inbox: inbox.clone(),
            network,
        }),
    }
}

fn start_network(
    home: &Home,
    table: &Arc<PeerTable>,
    verifier: &Arc<Verifier>,
    inbox: &Arc<Inbox>,
    proofs: &Arc<MeshProofs>,
) -> Result<Network> {
    let config = build_network_config(home, table, proofs.clone())?;
    log_membership(table);
    let cpu_quota = CpuQuota::new(table.clone(), home.genesis.block_interval, Instant::now());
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
