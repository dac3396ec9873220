//! The entry points, which route each event to the proposal or block that it concerns.

use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::TransactionStore;
use jonquil_types::{
    Block, BlockId, Counters, Height, MonotonicTime, Proposal, Round, SignedProposal, Topology,
    TransactionId, ValidatorIndex, VerifiedTransaction,
};

use crate::environment::Environment;
use crate::erasure::initialize_tables;
use crate::message::MAX_FRAGMENT_COUNT;
use crate::proposal::ShardProgress;
use crate::pull::{PullKey, Puller};
use crate::reconstruction::{Outcome, Reconstruction};
use crate::serving::{ProposerBudget, admit_request, build_payload, send_replies};
use crate::store::{BlockState, Store};
use crate::{
    BlockKey, Context, EncodedAnnouncement, EncodedFragment, ErasureCode, FragmentReply, FragmentRequest,
    PropagationAction, PropagationConfig, PropagationMessage, ShardBundle,
};

/// Keeps the fragments off the uplink until the shards and the proposer's prevote have left.
const BROADCAST_DELAY: Duration = Duration::from_millis(6);

pub struct Propagator {
    environment: Environment,
    code: ErasureCode,
    store: Store,
    puller: Puller,
    /// Announcements that this validator relays. It rebuilds their blocks in the next call, so that its group does not wait for that.
    relayed_payloads: Vec<(MonotonicTime, BlockKey, ValidatorIndex, Vec<u8>)>,
}

impl Propagator {
    /// `seed` keys the short-ID salts, so a production node must keep it secret.
    pub fn new(
        config: PropagationConfig,
        topology: Arc<Topology>,
        own_index: ValidatorIndex,
        seed: u64,
    ) -> Self {
        initialize_tables();
        Self {
            code: ErasureCode::new(&topology),
            environment: Environment::new(config, topology, own_index, seed),
            store: Store::default(),
            puller: Puller::default(),
            relayed_payloads: Vec::new(),
        }
    }

    /// `is_avoided` is indexed by validator. Such a validator relays an announcement only if its group has no others.
    pub fn avoid_relays(&mut self, is_avoided: &[bool]) {
        is_avoided.clone_into(&mut self.environment.is_avoided);
    }

    /// Takes the first proposer of each height in flight, who gets the announcement of its parent without a relay.
    pub fn set_proposers(&mut self, proposers: impl IntoIterator<Item = (Height, ValidatorIndex)>) {
        self.environment.proposers = proposers.into_iter().collect();
    }

    /// Prepares a proposal of `block`. The caller signs the commitment, and makes that durable,
    /// before it calls [`Self::send_proposal`].
    pub fn encode_announcement(
        &mut self,
        block: Arc<Block>,
        store: &TransactionStore,
    ) -> EncodedAnnouncement {
        let payload = build_payload(&block, &self.environment, store.get_prefix_bits());
        EncodedAnnouncement::new(block, &payload, self.code)
    }

    /// Sends the shards now and the fragments behind them. Admits `proposal` and holds its block,
    /// without a `BlockReady`. `round_offset` counts the failed rounds of its height.
    pub fn send_proposal(
        &mut self,
        proposal: SignedProposal,
        encoded: EncodedAnnouncement,
        round_offset: Round,
        context: &mut Context,
    ) {
        let now = context.now.monotonic;
        encoded.send_shards(proposal, self.code, &mut self.environment, context);
        self.environment.statistics.proposals_sent += 1;
        self.insert_block(encoded.block);
        self.admit_proposal(&proposal, context);
        if let Some(held) = self.store.get_held_block(BlockKey::from_proposal(&proposal)) {
            held.budget = Some(ProposerBudget::new(round_offset, now));
        }
        // A quorum prevoted for a re-proposed block, so it has enough holders.
        let needs_broadcast = proposal.proposal.valid_round.is_none();
        if let Some(state) = self.store.find_proposal(&proposal) {
            state.broadcast_at = needs_broadcast.then_some(now + BROADCAST_DELAY);
        }
    }

    /// Accepts content for `proposal`, whose signature and signer the caller has checked. Idempotent.
    pub fn admit_proposal(&mut self, proposal: &SignedProposal, context: &mut Context) {
        let key = BlockKey::from_proposal(proposal);
        if key.height <= self.store.committed_height || self.store.find_proposal(proposal).is_some() {
            return;
        }
        self.store.insert_proposal(*proposal);
        if let Some(reconstruction) = self.start_reconstruction(key, context) {
            reconstruction.adopt_proposal(proposal);
        }
    }

    /// Returns `None` if the block is already held or invalid.
    fn start_reconstruction(&mut self, key: BlockKey, context: &Context) -> Option<&mut Reconstruction> {
        self.store.blocks.entry(key).or_insert_with(|| {
            let mut reconstruction = Reconstruction::new(key, &self.environment, context.now.monotonic);
            self.puller.iter_holders(key).for_each(|holder| reconstruction.schedule.add_source(holder));
            BlockState::Reconstructing(Box::new(reconstruction))
        });
        self.store.get_reconstruction(key)
    }

    /// `from` is the authenticated sender. Requests are also answered for recently committed heights.
    pub fn handle_message(
        &mut self,
        from: ValidatorIndex,
        message: PropagationMessage,
        context: &mut Context,
    ) {
        if !self.environment.is_peer(from) {
            return;
        }
        match message {
            PropagationMessage::Shards { proposal, bundle } => {
                self.handle_shards(from, &proposal, bundle, context)
            }
            PropagationMessage::Fragments { proposal, fragments }
                if fragments.len() <= MAX_FRAGMENT_COUNT =>
            {
                self.handle_fragments(from, &proposal, fragments, context);
            }
            PropagationMessage::AnnouncementRequest { key, proposal_round, needs_payload } => {
                self.serve_announcement(from, key, proposal_round, needs_payload, context);
            }
            PropagationMessage::AnnouncementReply { key, payload, .. } => {
                // An unsolicited reply could plant false short IDs ahead of the proposer's shards.
                if self.puller.record_reply(key, from, context.now.monotonic) {
                    if !payload.is_empty() {
                        self.update_block(key, context, |reconstruction, environment, context| {
                            reconstruction.accept_payload(&payload, None, environment, context);
                        });
                    }
                    self.send_pull_requests(context);
                }
            }
            PropagationMessage::RepairRequest { key, fragments } if fragments.len() <= MAX_FRAGMENT_COUNT => {
                self.serve_repair(from, key, fragments, context);
            }
            PropagationMessage::RepairReply { key, has_block, fragments }
                if fragments.len() <= MAX_FRAGMENT_COUNT =>
            {
                self.update_block(key, context, |reconstruction, environment, context| {
                    reconstruction.accept_replies(from, has_block, fragments, environment, context);
                });
            }
            PropagationMessage::Fragments { .. }
            | PropagationMessage::RepairRequest { .. }
            | PropagationMessage::RepairReply { .. } => self.environment.statistics.rejected_copies += 1,
        }
    }

    fn handle_shards(
        &mut self,
        from: ValidatorIndex,
        proposal: &SignedProposal,
        bundle: ShardBundle,
        context: &mut Context,
    ) {
        let key = BlockKey::from_proposal(proposal);
        let needs_payload = self.store.get_reconstruction(key).is_some_and(|item| item.needs_announcement());
        let Some(state) = self.store.find_proposal(proposal) else { return };
        let action_count = context.actions.len();
        let payload =
            match state.accept_bundle(from, bundle, needs_payload, self.code, &mut self.environment, context)
            {
                ShardProgress::Unchanged => return,
                ShardProgress::Collected => None,
                ShardProgress::Decoded(payload) if context.actions.len() > action_count => {
                    self.relayed_payloads.push((context.now.monotonic, key, proposal.signer, payload));
                    None
                }
                ShardProgress::Decoded(payload) => Some(payload),
            };
        self.update_block(key, context, |reconstruction, environment, context| {
            reconstruction.last_progress = Some(context.now.monotonic);
            if let Some(payload) = payload {
                reconstruction.accept_payload(&payload, Some(proposal.signer), environment, context);
            }
        });
    }

    fn handle_fragments(
        &mut self,
        from: ValidatorIndex,
        proposal: &SignedProposal,
        fragments: Vec<EncodedFragment>,
        context: &mut Context,
    ) {
        if self.store.find_proposal(proposal).is_some_and(|state| state.signed.signer == from) {
            self.update_block(
                BlockKey::from_proposal(proposal),
                context,
                |reconstruction, environment, context| {
                    fragments
                        .into_iter()
                        .for_each(|fragment| reconstruction.accept_broadcast(fragment, environment, context));
                },
            );
        }
    }

    fn serve_announcement(
        &mut self,
        requester: ValidatorIndex,
        key: BlockKey,
        proposal_round: Option<Round>,
        needs_payload: bool,
        context: &mut Context,
    ) {
        let now = context.now.monotonic;
        if !admit_request(requester, 0, &mut self.environment, now) {
            return;
        }
        let proposal = proposal_round.and_then(|round| self.store.find_round_proposal(key, round));
        // A requester that lacks the proposal cannot use the payload without it.
        let is_usable = needs_payload && proposal.is_some() == proposal_round.is_some();
        let held = self.store.get_held_block(key);
        let is_own_block = held.as_ref().is_some_and(|held| held.budget.is_some());
        let payload = held.filter(|_| is_usable).map_or_else(Vec::new, |held| {
            held.get_payload(&self.environment, context.store.get_prefix_bits()).to_vec()
        });
        let sent_bytes =
            context.send_message(requester, PropagationMessage::AnnouncementReply { key, proposal, payload });
        self.environment.limiter.charge_bytes(requester, sent_bytes, now);
        if is_own_block {
            self.environment.statistics.proposer_bytes += sent_bytes as u64;
        }
    }

    fn serve_repair(
        &mut self,
        requester: ValidatorIndex,
        key: BlockKey,
        requests: Vec<FragmentRequest>,
        context: &mut Context,
    ) {
        let environment = &mut self.environment;
        let now = context.now.monotonic;
        // Such a request was overtaken by the requester's vote, or is part of a flood.
        if environment.is_holder(requester, key, now) {
            environment.statistics.rate_limited_requests += 1;
            return;
        }
        if !admit_request(requester, requests.len(), environment, now) {
            return;
        }
        match self.store.blocks.get_mut(&key) {
            Some(BlockState::Held(held)) => held.serve_repair(requester, requests, environment, context),
            Some(BlockState::Reconstructing(item)) => {
                item.serve_repair(requester, requests, environment, context)
            }
            Some(BlockState::Invalid) | None => {
                let replies =
                    requests.iter().map(|request| FragmentReply::new_empty(request.index)).collect();
                send_replies(requester, key, false, replies, context);
            }
        }
    }

    /// Applies `update` to the reconstruction of `key`, if there is one, and reports its outcome.
    fn update_block(
        &mut self,
        key: BlockKey,
        context: &mut Context,
        update: impl FnOnce(&mut Reconstruction, &mut Environment, &mut Context),
    ) {
        let Some(reconstruction) = self.store.get_reconstruction(key) else { return };
        update(reconstruction, &mut self.environment, context);
        match reconstruction.advance_block(&mut self.environment, context) {
            Some(Outcome::Ready(block)) => {
                self.store.hold_block(block.clone());
                context.actions.push(PropagationAction::BlockReady(block));
            }
            Some(Outcome::Invalid) => {
                self.store.blocks.insert(key, BlockState::Invalid);
                context
                    .actions
                    .push(PropagationAction::BlockInvalid { height: key.height, block_id: key.block_id });
            }
            None => {}
        }
    }

    /// Takes the answer to a `VerifyTransactions` action.
    pub fn handle_verified_transactions(
        &mut self,
        block_id: BlockId,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
        context: &mut Context,
    ) {
        let keys: Vec<_> = self.store.blocks.keys().copied().filter(|key| key.block_id == block_id).collect();
        for key in keys {
            self.update_block(key, context, |reconstruction, _, _| reconstruction.accept_verdicts(&results));
        }
    }

    /// `holder` voted for `block_id` at `(height, round)`, so it is a source for repair. If the shards
    /// do not decode shortly, the announcement and its proposal are pulled from such holders.
    pub fn add_holder(
        &mut self,
        height: Height,
        round: Round,
        block_id: BlockId,
        holder: ValidatorIndex,
        context: &mut Context,
    ) {
        if !self.environment.is_peer(holder) {
            return;
        }
        let key = PullKey { block: BlockKey { height, block_id }, round: Some(round) };
        self.environment.record_holding(holder, key.block, context.now.monotonic);
        if let Some(reconstruction) = self.store.get_reconstruction(key.block) {
            reconstruction.schedule.add_source(holder);
        }
        if self.store.find_pull_target(key).is_some() {
            self.puller.add_holder(key, holder, context.now.monotonic);
        }
    }

    /// Fetches the certified `block_id` from `holders` until it is ready, even without a proposal.
    /// Asks every validator if `holders` names no peer. Idempotent.
    pub fn require_block(
        &mut self,
        height: Height,
        block_id: BlockId,
        mut holders: Vec<ValidatorIndex>,
        context: &mut Context,
    ) {
        if height <= self.store.committed_height {
            return;
        }
        if !holders.iter().any(|holder| self.environment.is_peer(*holder)) {
            holders = self.environment.iter_validators().collect();
        }
        holders.retain(|holder| self.environment.is_peer(*holder));
        let block = BlockKey { height, block_id };
        let Some(reconstruction) = self.start_reconstruction(block, context) else { return };
        reconstruction.schedule.is_required = true;
        holders.iter().for_each(|holder| reconstruction.schedule.add_source(*holder));
        if reconstruction.needs_announcement() {
            for holder in holders {
                self.puller.add_holder(PullKey { block, round: None }, holder, context.now.monotonic);
            }
            self.send_pull_requests(context);
        }
    }

    /// Call it after `require_block` for a commit certificate. The block is then ready once its content is here.
    pub fn record_decision(&mut self, key: BlockKey, context: &mut Context) {
        self.update_block(key, context, |reconstruction, _, _| reconstruction.is_decided = true);
    }

    fn send_pull_requests(&mut self, context: &mut Context) {
        self.puller.send_requests(|key| self.store.find_pull_target(key), &mut self.environment, context);
    }

    /// Holds a valid block from the disk or from sync, and stops its reconstruction without a `BlockReady`.
    pub fn insert_block(&mut self, block: Arc<Block>) {
        if block.get_height() > self.store.committed_height {
            self.store.hold_block(block);
        }
    }

    /// Drops the shards and requests of every proposal for which `keep_proposal` is false, then every
    /// undecided block, complete or not, that no kept proposal names and for which `keep_block` is false.
    pub fn retain_proposals(
        &mut self,
        keep_proposal: impl Fn(&Proposal) -> bool,
        keep_block: impl Fn(BlockKey) -> bool,
    ) {
        self.puller.retain_pulls(|key| {
            let proposal = key.round.and_then(|round| self.store.find_round_proposal(key.block, round));
            proposal.is_none_or(|signed| keep_proposal(&signed.proposal))
        });
        self.store.retain_proposals(keep_proposal, keep_block);
        self.puller.retain_pulls(|key| self.store.find_pull_target(key).is_some());
    }

    /// Drops everything at or below the height of `block`, except the last few committed blocks.
    pub fn commit_block(&mut self, block: Arc<Block>) {
        self.store.commit_block(block);
        self.puller.retain_pulls(|key| self.store.find_pull_target(key).is_some());
    }

    /// Returns when the unfinished reconstruction of `block_id` last gained a shard, a fragment or its IDs.
    pub fn get_last_progress(&self, block_id: BlockId) -> Option<MonotonicTime> {
        let matching = self.store.iter_reconstructions().filter(|(key, _)| key.block_id == block_id);
        matching.filter_map(|(_, reconstruction)| reconstruction.last_progress).max()
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let is_due = |deadline: Option<MonotonicTime>| deadline.is_some_and(|deadline| deadline <= now);
        for (_, key, signer, payload) in std::mem::take(&mut self.relayed_payloads) {
            self.update_block(key, context, |reconstruction, environment, context| {
                reconstruction.accept_payload(&payload, Some(signer), environment, context)
            });
        }
        for state in self.store.proposals.iter_mut().filter(|state| is_due(state.broadcast_at)) {
            state.broadcast_at = None;
            if let Some(BlockState::Held(held)) =
                self.store.blocks.get(&BlockKey::from_proposal(&state.signed))
            {
                state.broadcast_fragments(&held.block, &mut self.environment, context);
            }
        }
        let due =
            self.store.iter_reconstructions().filter(|(_, reconstruction)| is_due(reconstruction.deadline));
        for key in due.map(|(key, _)| key).collect::<Vec<_>>() {
            self.update_block(key, context, |_, _, _| {});
        }
        if is_due(self.puller.deadline) {
            self.send_pull_requests(context);
        }
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let broadcasts = self.store.proposals.iter().map(|state| state.broadcast_at);
        let repairs = self.store.iter_reconstructions().map(|(_, reconstruction)| reconstruction.deadline);
        broadcasts
            .chain(repairs)
            .chain([self.puller.deadline, self.relayed_payloads.first().map(|entry| entry.0)])
            .flatten()
            .min()
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        self.environment.statistics.add_counters(counters);
    }
}
