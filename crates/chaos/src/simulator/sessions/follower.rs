//! A follower with the production forwarder. Its feed is modelled: it executes the reference chain up to the heights
//! that its upstreams announce, with the delays of their connections.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use jonquil_engine::ExecutionJob;
use jonquil_exchange::Exchange;
use jonquil_follower::{Forwarder, Publisher, TestSession, Upstreams};
use jonquil_rpc::{Admission, Backend};
use jonquil_state::{State, execute_block};
use jonquil_types::{
    CachingVerifier, CertifiedBlock, CertifiedHeader, Genesis, Height, NodePhase, Timestamp, Transaction,
};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tokio::sync::oneshot;

use super::backend::{FollowerState, SharedChain, StateSource};
use super::endpoint::Endpoint;
use super::link::DelayQueue;
use super::{Context, Tasks};
use crate::simulator::scheduler::NodeIndex;

const RESTART_INTERVAL: Duration = Duration::from_secs(10);
const DISCONNECTION_INTERVAL: Duration = Duration::from_secs(8);

thread_local!(static WALL_TIME: Cell<Timestamp> = const { Cell::new(Timestamp(0)) });

type ReplySender = oneshot::Sender<Admission>;

pub(super) struct Follower {
    /// It survives a restart.
    state: FollowerState,
    start_count: u32,
    upstreams: Arc<Upstreams>,
    /// The node of each upstream, with its connection while it is active.
    connections: Vec<(NodeIndex, Option<FeedConnection>)>,
    publisher: Publisher,
    pub tasks: Tasks,
}

struct FeedConnection {
    session: TestSession,
    start_count: u32,
    requests: DelayQueue<(Vec<Transaction>, ReplySender)>,
    undecided: VecDeque<(oneshot::Receiver<Admission>, ReplySender)>,
    replies: DelayQueue<FeedReply>,
    announced_height: Height,
}

enum FeedReply {
    Commit(Height),
    Admission(Admission, ReplySender),
}

impl FeedConnection {
    fn new(session: TestSession, start_count: u32) -> Self {
        let (requests, undecided, replies, announced_height) = Default::default();
        Self { session, start_count, requests, undecided, replies, announced_height }
    }

    fn run_upstream_side(&mut self, upstream: &Endpoint, context: &mut Context<'_>) {
        while let Some((transactions, reply)) = self.requests.pop_item(context.now) {
            let (sender, receiver) = oneshot::channel();
            upstream.backend.submit_transactions(transactions, sender);
            self.undecided.push_back((receiver, reply));
        }
        while let Some(admission) =
            self.undecided.front_mut().and_then(|(receiver, _)| receiver.try_recv().ok())
            && let Some((_, reply)) = self.undecided.pop_front()
        {
            self.replies.push_item(context.draw_arrival(), FeedReply::Admission(admission, reply));
        }
        let height = upstream.backend.get_height();
        if std::mem::replace(&mut self.announced_height, height) < height {
            self.replies.push_item(context.draw_arrival(), FeedReply::Commit(height));
        }
    }

    /// Returns the highest height whose announcement has arrived in this step.
    fn run_follower_side(&mut self, node: NodeIndex, context: &mut Context<'_>) -> Height {
        while let Some((items, reply)) = self.session.take_submission() {
            let transactions = Vec::from_iter(items.into_iter().map(|(transaction, ..)| transaction));
            context.write_trace(format_args!("the follower forwards {transactions:?} to node {node}"));
            transactions
                .iter()
                .filter(|it| it.is_skip())
                .for_each(|_| context.count_effect("forwarded skips"));
            self.requests.push_item(context.draw_arrival(), (transactions, reply));
        }
        let mut highest_height = Height(0);
        while let Some(reply) = self.replies.pop_item(context.now) {
            match reply {
                FeedReply::Commit(height) => highest_height = height,
                FeedReply::Admission(admission, reply) => {
                    context.write_trace(format_args!("the follower gets {admission:?} from node {node}"));
                    _ = reply.send(admission);
                }
            }
        }
        highest_height
    }
}

impl Follower {
    pub fn new(genesis: &Genesis, state: State, node_count: usize, rng: &mut ChaCha8Rng) -> Self {
        let mut connections = Vec::from_iter((0..node_count).map(|node| (node, None)));
        connections.shuffle(rng);
        Self {
            state: Arc::new((state, None).into()),
            start_count: 0,
            upstreams: Upstreams::build_disconnected(genesis, node_count),
            connections,
            publisher: Publisher::new(None),
            tasks: Vec::new(),
        }
    }

    /// The last of `endpoints` is that of the follower.
    pub fn run_step(
        &mut self,
        endpoints: &mut [Option<Endpoint>],
        chain: &SharedChain,
        context: &mut Context<'_>,
    ) {
        let (own_endpoint, validators) = endpoints.split_last_mut().expect("the follower has an endpoint");
        WALL_TIME.set(context.wall);
        own_endpoint.take_if(|_| context.draw_event(RESTART_INTERVAL));
        let own_endpoint = own_endpoint.get_or_insert_with(|| self.start_process(chain, context));
        let mut height = Height(0);
        for (index, (node, connection)) in self.connections.iter_mut().enumerate() {
            let upstream = validators[*node].as_ref().filter(|it| it.is_active());
            let is_ended = |connection: &mut FeedConnection| {
                upstream.is_none_or(|it| it.start_count != connection.start_count)
                    || context.draw_event(DISCONNECTION_INTERVAL)
            };
            if connection.take_if(is_ended).is_some() {
                self.upstreams.disconnect_test_session(index);
            } else if let Some(upstream) = upstream {
                let connect =
                    || FeedConnection::new(self.upstreams.connect_test_session(index), upstream.start_count);
                let connection = connection.get_or_insert_with(connect);
                height = height.max(connection.run_follower_side(*node, context));
                if !upstream.is_paused {
                    connection.run_upstream_side(upstream, context);
                }
            }
        }
        self.commit_blocks(height, context);
        let has_upstream = self.connections.iter().any(|(_, connection)| connection.is_some());
        let mut ports = own_endpoint.backend.ports.lock();
        (ports.phase, ports.wall) =
            (if has_upstream { NodePhase::Active } else { NodePhase::Stalled }, context.wall);
    }

    /// The forwarder loses its unconfirmed transactions and the floors that it has seen.
    fn start_process(&mut self, chain: &SharedChain, context: &mut Context<'_>) -> Endpoint {
        context.write_trace(format_args!("the follower starts"));
        context.count_effect("follower starts");
        self.start_count += 1;
        self.connections.iter_mut().for_each(|(_, connection)| *connection = None);
        self.upstreams = Upstreams::build_disconnected(&chain.genesis, self.connections.len());
        let verifier = CachingVerifier::new(chain.genesis.compute_chain_id(), Default::default());
        let forwarder = Forwarder::new(self.upstreams.clone(), verifier, self.publisher.clone())
            .with_clock(|| WALL_TIME.get());
        let source = StateSource::Follower(self.state.clone(), forwarder.get_queue());
        self.tasks = vec![forwarder.forward_submissions().map(drop).boxed()];
        Endpoint::new(self.start_count, chain, source)
    }

    fn commit_blocks(&mut self, height: Height, context: &Context<'_>) {
        let (state, certified) = &mut *self.state.write();
        while state.get_height() < height
            && let Some(reference) = context.checker.get_block(state.get_height() + 1)
        {
            let (block, certificate) = (reference.block.clone(), reference.certificate.clone());
            let (overlay, output) =
                execute_block::<Exchange>(state, &block).expect("the checker has executed the block");
            state.apply_overlay(overlay, &certificate).expect("the checker has applied the block");
            let header = block.get_header().clone();
            *certified =
                Some(CertifiedHeader { header, result: output.result, certificate: certificate.clone() });
            self.publisher.publish_job(&ExecutionJob::Commit(CertifiedBlock { block, certificate }));
        }
    }
}
