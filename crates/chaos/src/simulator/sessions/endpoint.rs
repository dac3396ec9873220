//! The RPC server of one running process.

use std::sync::Arc;

use jonquil_rpc::simulation::SimulatedServer;
use jonquil_rpc::{Backend, RpcConfig};
use jonquil_types::{Height, NodePhase};
use tokio::sync::oneshot;

use super::Context;
use super::backend::{SharedChain, SimulatedBackend, StateSource};
use super::link::DelayQueue;

pub(super) struct Endpoint {
    /// Identifies the process.
    pub start_count: u32,
    pub is_paused: bool,
    pub backend: Arc<SimulatedBackend>,
    pub server: SimulatedServer,
    /// A barrier is modelled: an active node learns the height that the reference chain had at its start.
    read_barriers: DelayQueue<(Height, oneshot::Sender<Height>)>,
}

impl Endpoint {
    pub fn new(start_count: u32, chain: &SharedChain, source: StateSource) -> Self {
        let config = RpcConfig {
            listen_address: ([127, 0, 0, 1], 0).into(),
            index_directory: Default::default(),
            chain_id: chain.genesis.compute_chain_id(),
            block_interval: chain.genesis.block_interval,
            validator_index: None,
            region: String::new(),
            account_index: Some(false),
            limits: Default::default(),
        };
        let backend = Arc::new(SimulatedBackend { chain: chain.clone(), source, ports: Default::default() });
        let server = SimulatedServer::new(&config, backend.clone());
        Self { start_count, is_paused: false, backend, server, read_barriers: DelayQueue::default() }
    }

    pub fn is_active(&self) -> bool {
        self.backend.get_phase() == NodePhase::Active
    }

    pub fn run_step(&mut self, context: &mut Context<'_>) {
        if self.is_paused {
            return;
        }
        self.server.dispatch_blocks();
        for reply in self.backend.ports.lock().read_barriers.drain(..) {
            self.read_barriers.push_item(context.draw_arrival(), (context.checker.get_height(), reply));
        }
        while let Some((height, reply)) = self.read_barriers.pop_item(context.now) {
            if self.is_active() {
                _ = reply.send(height);
            }
        }
    }
}
