//! Builds, verifies and records blocks for the consensus engine.

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::sync::Arc;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_consensus::marshal::Update;
use commonware_consensus::marshal::ancestry::Ancestry;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::types::View;
use commonware_consensus::{Handoff, Reporter};
use commonware_cryptography::{Digested, Digestible};
use commonware_parallel::{Rayon, Strategy};
use commonware_runtime::tokio::Context;
use commonware_runtime::{Clock, Spawner, Supervisor};
use commonware_utils::Acknowledgement;
use futures::StreamExt;
use parking_lot::Mutex;

use crate::arguments::{HandoffPolicy, RunArguments};
use crate::block::{Block, BlockContext, Mode};
use crate::clock::{Micros, ReferenceClock};
use crate::measurement::{DeliveredBlock, Recording};
use crate::schedule::Schedule;
use crate::transactions::{TRANSACTION_BYTES, verify_transactions};

pub struct ApplicationState {
    pub context: Context,
    pub arguments: RunArguments,
    pub schedule: Schedule,
    pub clock: ReferenceClock,
    /// `--max-block-txs` transactions.
    pub transactions: Bytes,
    pub strategy: Rayon,
    /// A separate pool, so that votes and shards never queue behind a block's signatures.
    pub signature_strategy: Rayon,
    /// Views above the last delivered block whose verification has begun.
    pub verified_views: Mutex<BTreeSet<View>>,
    pub recording: Mutex<Recording>,
}

#[derive(Clone)]
pub struct Application<M>(Arc<ApplicationState>, PhantomData<M>);

impl<M: Mode> Application<M> {
    pub fn new(state: Arc<ApplicationState>) -> Self {
        Self(state, PhantomData)
    }

    /// Waits for the block interval, then takes the transactions offered since the parent's proposal.
    async fn build_block(
        &self,
        context: BlockContext<M>,
        mut ancestry: impl Ancestry<Block<M>>,
    ) -> Option<Digested<Block<M>>> {
        let ApplicationState { arguments, schedule, clock, .. } = &*self.0;
        let digested_parent = ancestry.next().await?;
        let parent = digested_parent.inner();
        let due_at = parent.proposed_at + arguments.block_interval.as_micros() as u64;
        self.0.context.sleep(clock.compute_delay(due_at)).await;
        let proposed_at = clock.read_time().max(parent.proposed_at);
        let offered_count = schedule.count_offered(proposed_at) - schedule.count_offered(parent.proposed_at);
        let transaction_count = offered_count.min(arguments.max_block_txs.into()) as usize;
        let block = Block {
            context,
            parent: digested_parent.digest(),
            height: parent.height.next(),
            proposed_at,
            payload: self.0.transactions.slice(..transaction_count * TRANSACTION_BYTES),
        };
        Some(Digested::compute(block, &self.0.strategy).await)
    }

    /// Consensus does not ask a leader to verify its own block, nor a validator that saw the finalization
    /// first. Those blocks are verified here, after the commit.
    fn deliver_block(&self, block: &Block<M>, delivered_at: Micros, acknowledgement: impl Acknowledgement) {
        let view = block.context.round.view();
        let delivered = DeliveredBlock {
            proposed_at: block.proposed_at,
            delivered_at,
            transaction_count: block.count_transactions(),
            failed_views: view.get().saturating_sub(block.context.parent.0.get() + 1),
        };
        self.0.recording.lock().blocks.insert(block.height.get(), delivered);
        let mut verified_views = self.0.verified_views.lock();
        let is_verified = verified_views.contains(&view);
        verified_views.retain(|verified_view| *verified_view > view);
        let (application, payload) = (self.clone(), block.payload.clone());
        self.0.context.child("deliver").spawn(move |_| async move {
            assert!(is_verified || application.verify_payload(payload).await, "invalid block in view {view}");
            acknowledgement.acknowledge();
        });
    }

    async fn verify_payload(&self, payload: Bytes) -> bool {
        !self.0.arguments.verify_signatures
            || (self.0.signature_strategy)
                .spawn(payload.len(), move |strategy| verify_transactions(&payload, &strategy))
                .await
    }
}

impl<M: Mode> commonware_consensus::Application<Context> for Application<M> {
    type SigningScheme = Scheme;
    type Context = BlockContext<M>;
    type Block = Block<M>;
    type Input = ();

    async fn prepare(
        &mut self,
        (_, context): (Context, Self::Context),
        ancestry: impl Ancestry<Block<M>>,
        (): (),
    ) -> Handoff<Digested<Block<M>>> {
        let build_handoff = match self.0.arguments.handoff {
            HandoffPolicy::Vote => Handoff::Vote,
            HandoffPolicy::Stage => Handoff::Stage,
            HandoffPolicy::Wait => return Handoff::Wait,
        };
        self.build_block(context, ancestry).await.map_or(Handoff::Wait, build_handoff)
    }

    async fn propose(
        &mut self,
        (_, context): (Context, Self::Context),
        ancestry: impl Ancestry<Block<M>>,
        (): (),
    ) -> Option<Digested<Block<M>>> {
        self.build_block(context, ancestry).await
    }

    async fn verify(
        &mut self,
        (_, context): (Context, Self::Context),
        mut ancestry: impl Ancestry<Block<M>>,
    ) -> bool {
        let Some(block) = ancestry.next().await else { return false };
        self.0.verified_views.lock().insert(context.round.view());
        self.verify_payload(block.inner().payload.clone()).await
    }
}

impl<M: Mode> Reporter for Application<M> {
    type Activity = Update<Block<M>>;

    fn report(&mut self, update: Self::Activity) -> Feedback {
        let now = self.0.clock.read_time();
        match update {
            Update::Tip(_, height, _) => self.0.recording.lock().record_tip(height.get(), now),
            Update::Block(block, acknowledgement) => self.deliver_block(block.inner(), now, acknowledgement),
        }
        Feedback::Ok
    }
}
