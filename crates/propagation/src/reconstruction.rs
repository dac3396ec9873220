//! The owner of everything about one unfinished block: content, requests, and the requests of peers
//! that wait for it. Dropping it cancels all of them.
//!
//! The methods that add content change state only; [`Reconstruction::advance_block`] must follow them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::{
    Block, MonotonicTime, SignedProposal, Transaction, TransactionId, ValidatorIndex, VerifiedTransaction,
};

use crate::announcement::AnnouncementError;
use crate::assembly::Assembly;
use crate::environment::Environment;
use crate::message::{MAX_FRAGMENT_COUNT, build_slot_mask};
use crate::schedule::RepairSchedule;
use crate::serving::{send_replies, serve_fragment};
use crate::{
    Announcement, BlockKey, Context, EncodedFragment, FragmentReply, FragmentRequest, PropagationAction,
    PropagationMessage,
};

/// Deferred requests per requester. Further ones get only the immediate answer.
const MAX_DEFERRED_REQUESTS: usize = 256;
/// Broadcast fragments kept until the announcement decodes. Further ones are dropped.
const MAX_EARLY_FRAGMENT_BYTES: usize = MAX_MESSAGE_BYTES;
/// Bounds of the interval at which missing transactions are looked up again, for late gossip.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Extends the interval per missing transaction, which keeps the lookups near a tenth of the thread's time.
const POLL_INTERVAL_PER_SLOT: Duration = Duration::from_micros(2);
/// The interval is at least this fraction of the age of the reconstruction.
const POLL_AGE_DIVISOR: u32 = 16;

pub(crate) enum Outcome {
    Ready(Arc<Block>),
    Invalid,
}

enum Content {
    AwaitingAnnouncement { early_fragments: BTreeMap<u16, EncodedFragment>, early_bytes: usize },
    Assembling(Box<Assembly>),
    Oversized,
}

pub(crate) struct Reconstruction {
    key: BlockKey,
    content: Content,
    pub schedule: RepairSchedule,
    /// The unanswered remainder of peers' requests, by requester and fragment.
    deferred_requests: BTreeMap<ValidatorIndex, BTreeMap<u16, FragmentRequest>>,
    /// The signer of the proposal that commits to the announcement. `None` for a pulled one, which any holder may alter.
    announcer: Option<ValidatorIndex>,
    has_sent_request: bool,
    created_at: MonotonicTime,
    poll_at: MonotonicTime,
    /// A decided block needs no signature check: honest validators have made it.
    pub is_decided: bool,
    pub deadline: Option<MonotonicTime>,
    pub last_progress: Option<MonotonicTime>,
}

impl Reconstruction {
    pub fn new(key: BlockKey, environment: &Environment, now: MonotonicTime) -> Self {
        Self {
            key,
            content: Content::AwaitingAnnouncement { early_fragments: BTreeMap::new(), early_bytes: 0 },
            schedule: RepairSchedule::new(key.block_id, environment.topology.get_validator_count()),
            deferred_requests: BTreeMap::new(),
            announcer: None,
            has_sent_request: false,
            created_at: now,
            poll_at: now,
            is_decided: false,
            deadline: None,
            last_progress: None,
        }
    }

    pub fn needs_announcement(&self) -> bool {
        matches!(self.content, Content::AwaitingAnnouncement { .. })
    }

    pub fn accept_payload(
        &mut self,
        payload: &[u8],
        announcer: Option<ValidatorIndex>,
        environment: &mut Environment,
        context: &mut Context,
    ) {
        let Content::AwaitingAnnouncement { early_fragments, .. } = &mut self.content else { return };
        match Announcement::from_payload(payload, self.key) {
            Ok(announcement) => {
                context.actions.push(PropagationAction::AnnouncementDecoded { block_id: self.key.block_id });
                let builder = announcement.header.proposer;
                self.schedule.proposer =
                    self.schedule.proposer.or(environment.is_peer(builder).then_some(builder));
                let mut assembly = Box::new(Assembly::new(announcement, context.store));
                for fragment in early_fragments.values() {
                    apply_broadcast_fragment(&mut assembly, fragment, environment, context);
                }
                (self.content, self.announcer) = (Content::Assembling(assembly), announcer);
            }
            Err(AnnouncementError::OversizedBlock) => self.content = Content::Oversized,
            Err(AnnouncementError::BadCopy) => environment.statistics.rejected_copies += 1,
        }
    }

    pub fn accept_broadcast(
        &mut self,
        fragment: EncodedFragment,
        environment: &mut Environment,
        context: &Context,
    ) {
        match &mut self.content {
            Content::AwaitingAnnouncement { early_fragments, early_bytes } => {
                *early_bytes = early_bytes.saturating_add(fragment.bytes.len());
                if usize::from(fragment.index) < MAX_FRAGMENT_COUNT
                    && *early_bytes <= MAX_EARLY_FRAGMENT_BYTES
                {
                    early_fragments.insert(fragment.index, fragment);
                }
            }
            Content::Assembling(assembly) => {
                apply_broadcast_fragment(assembly, &fragment, environment, context)
            }
            Content::Oversized => {}
        }
    }

    /// The newest proposer of a block is its last resort, and determines the fragment holders.
    pub fn adopt_proposal(&mut self, proposal: &SignedProposal) {
        self.schedule.proposer = Some(proposal.signer);
    }

    pub fn accept_replies(
        &mut self,
        from: ValidatorIndex,
        has_block: bool,
        replies: Vec<FragmentReply>,
        environment: &mut Environment,
        context: &Context,
    ) {
        let Content::Assembling(assembly) = &mut self.content else { return };
        if !self.schedule.was_asked(from) {
            return;
        }
        if has_block {
            self.schedule.add_source(from);
        }
        let mut round_trip = None;
        for reply in replies {
            let (index, is_deferred) = (reply.index.into(), reply.is_deferred);
            let outcome = assembly.accept_reply(reply, context.store);
            let statistics = &mut environment.statistics;
            statistics.repaired_txs += outcome.accepted_count as u64;
            if self.schedule.proposer == Some(from) {
                statistics.repaired_txs_from_proposer += outcome.accepted_count as u64;
            }
            if outcome.is_rejected {
                statistics.rejected_copies += 1;
                self.schedule.record_failure(from);
            } else if outcome.accepted_count > 0 {
                self.schedule.record_delivery(from);
            }
            let is_deferred = is_deferred && !outcome.is_rejected;
            let sample =
                self.schedule.record_answer(from, index, is_deferred, assembly, context.now.monotonic);
            round_trip = round_trip.or(sample);
            if assembly.is_invalid() {
                break;
            }
        }
        if let Some(sample) = round_trip {
            environment.record_round_trip(from, sample);
        }
    }

    pub fn accept_verdicts(&mut self, verdicts: &[Result<VerifiedTransaction, TransactionId>]) {
        if let Content::Assembling(assembly) = &mut self.content {
            verdicts.iter().for_each(|verdict| assembly.record_verdict(verdict));
        }
    }

    /// Answers at once with what is present, and defers the remainder where the requester allows it.
    pub fn serve_repair(
        &mut self,
        requester: ValidatorIndex,
        requests: Vec<FragmentRequest>,
        environment: &mut Environment,
        context: &mut Context,
    ) {
        let assembly = match &self.content {
            Content::Assembling(assembly) => Some(assembly),
            _ => None,
        };
        let deferred = self.deferred_requests.entry(requester).or_default();
        let serve_request = |request: FragmentRequest| {
            let read_fragment = || assembly.map(|assembly| assembly.read_fragment(request));
            let mut reply = serve_fragment(requester, request, read_fragment, environment, context);
            let remainder = request.subtract_reply(&reply);
            let is_fetching =
                assembly.is_none_or(|assembly| assembly.get_deficit(request.index.into()).is_some());
            deferred.remove(&request.index);
            reply.is_deferred = request.can_defer
                && is_fetching
                && !remainder.is_empty()
                && deferred.len() < MAX_DEFERRED_REQUESTS;
            if reply.is_deferred {
                deferred.insert(request.index, remainder);
            }
            reply
        };
        let replies = requests.into_iter().map(serve_request).collect();
        let has_block = assembly.is_some_and(|assembly| assembly.has_all_fragments());
        send_replies(requester, self.key, has_block, replies, context);
    }

    /// Sends the requests, deferred replies and verification jobs that are due. Returns the outcome
    /// once there is one; the caller then drops `self`.
    pub fn advance_block(&mut self, environment: &mut Environment, context: &mut Context) -> Option<Outcome> {
        self.request_missing_content(environment, context);
        let assembly = match &mut self.content {
            Content::AwaitingAnnouncement { .. } => return None,
            Content::Assembling(assembly) if !assembly.is_invalid() => assembly,
            Content::Assembling(_) | Content::Oversized => return Some(Outcome::Invalid),
        };
        let changes = assembly.take_changes();
        environment.statistics.short_id_collisions += changes.collision_count as u64;
        // Single transactions do not count, or a proposer could extend its timeout with each of them.
        if changes.has_proven_content {
            self.last_progress = Some(context.now.monotonic);
        }
        if changes.has_new_content {
            for (requester, requests) in &mut self.deferred_requests {
                serve_deferred_requests(*requester, self.key, requests, assembly, environment, context);
            }
        }
        if self.is_decided {
            assembly.skip_verification();
        }
        let transactions = assembly.take_verification_queue();
        if !transactions.is_empty() {
            context
                .actions
                .push(PropagationAction::VerifyTransactions { block_id: self.key.block_id, transactions });
        }
        let Ok(block) = assembly.is_complete().then(|| assembly.take_block())? else {
            return Some(Outcome::Invalid);
        };
        if let Some(signer) = self.announcer.filter(|_| self.has_sent_request)
            && assembly.has_false_short_ids(
                &block,
                context.store.get_prefix_bits(),
                environment.config.short_id_keyed_bits,
            )
        {
            context.actions.push(PropagationAction::FalseShortIds { block_id: self.key.block_id, signer });
        }
        Some(Outcome::Ready(Arc::new(block)))
    }

    fn request_missing_content(&mut self, environment: &mut Environment, context: &mut Context) {
        let Content::Assembling(assembly) = &mut self.content else { return };
        let now = context.now.monotonic;
        let is_poll_due = self.poll_at <= now;
        let is_due = |index: &usize| is_poll_due || self.schedule.is_due(*index, assembly, now);
        let indexes: Vec<usize> = assembly.iter_unproven_indexes().filter(is_due).collect();
        assembly.search_store(&indexes, context.store);
        for (peer, fragments) in self.schedule.plan_requests(&indexes, assembly, environment, context) {
            self.has_sent_request = true;
            context.send_message(peer, PropagationMessage::RepairRequest { key: self.key, fragments });
        }
        if is_poll_due {
            let interval = (POLL_INTERVAL_PER_SLOT * assembly.count_missing_slots())
                .max((now - self.created_at) / POLL_AGE_DIVISOR);
            self.poll_at = now + interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        }
        let poll_at = (!assembly.has_all_fragments()).then_some(self.poll_at);
        self.deadline = poll_at.into_iter().chain(self.schedule.get_next_deadline()).min();
    }
}

fn apply_broadcast_fragment(
    assembly: &mut Assembly,
    fragment: &EncodedFragment,
    environment: &mut Environment,
    context: &Context,
) {
    if assembly.is_invalid() || assembly.get_deficit(fragment.index.into()).is_none() {
        return;
    }
    let Ok(transactions) = borsh::from_slice::<Vec<Transaction>>(&fragment.bytes) else {
        environment.statistics.rejected_copies += 1;
        return;
    };
    let slot_mask = build_slot_mask(transactions.len());
    let reply = FragmentReply { slot_mask, transactions, ..FragmentReply::new_empty(fragment.index) };
    let outcome = assembly.accept_reply(reply, context.store);
    environment.statistics.fragment_broadcast_txs += outcome.accepted_count as u64;
    environment.statistics.rejected_copies += u64::from(outcome.is_rejected);
}

fn serve_deferred_requests(
    requester: ValidatorIndex,
    key: BlockKey,
    requests: &mut BTreeMap<u16, FragmentRequest>,
    assembly: &Assembly,
    environment: &mut Environment,
    context: &mut Context,
) {
    let mut replies = Vec::new();
    requests.retain(|index, request| {
        let read_fragment = || Some(assembly.read_fragment(*request));
        let reply = serve_fragment(requester, *request, read_fragment, environment, context);
        *request = request.subtract_reply(&reply);
        let is_deferred = !request.is_empty() && assembly.get_deficit((*index).into()).is_some();
        if reply.get_size() > 0 {
            replies.push(FragmentReply { is_deferred, ..reply });
        }
        is_deferred
    });
    if !replies.is_empty() {
        send_replies(requester, key, assembly.has_all_fragments(), replies, context);
    }
}
