//! Checks that a snapshot above a gap continues this node's chain. A restore skips the execution, which would reveal
//! that the child of the tip has another parent, so the peers are asked for a block proof of the tip. For a tip from
//! before the accumulator, they are asked for the header of its child.
//!
//! Each answer has a certificate, so a faulty peer can withhold the evidence of a fork but cannot fabricate it.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_state::BlockProof;
use jonquil_types::{BlockId, Hash, HeaderChain, Height, MonotonicTime, RulesVersion, ValidatorIndex};

use super::download::REQUEST_TIMEOUT;
use crate::chain::Chain;
use crate::context::Context;
use crate::{HaltReason, Message, SyncRequest};

/// The wait for the remaining peers if no source of the manifest has sent the evidence.
const UNLINKED_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Linked,
    /// Retired keys may have signed the evidence.
    Conflicting,
    Unavailable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TipVerdict {
    Linked,
    /// No peer has the evidence.
    Unlinked,
    /// No source of the manifest has answered, other than with conflicting evidence.
    Rejected,
}

pub(super) struct TipCheck {
    child_height: Height,
    tip_id: BlockId,
    /// `None` before rules version 5.
    tip_leaf: Option<Hash>,
    started_at: MonotonicTime,
    next_request_at: MonotonicTime,
    answers: BTreeMap<ValidatorIndex, Answer>,
}

impl TipCheck {
    pub(super) fn new(chain: &Chain, now: MonotonicTime) -> Self {
        let tip = chain.get_tip().filter(|tip| tip.get_rules_version() >= RulesVersion::V5);
        Self {
            tip_leaf: tip.and_then(|tip| {
                Some(chain.get_certificate(tip.get_height())?.get_decision()?.compute_leaf())
            }),
            child_height: chain.get_next_height(),
            tip_id: chain.get_tip_id(),
            started_at: now,
            next_request_at: now,
            answers: BTreeMap::new(),
        }
    }

    /// Call it when the peer indexes change.
    pub(super) fn forget_peers(&mut self, now: MonotonicTime) {
        (self.started_at, self.next_request_at) = (now, now);
        self.answers.clear();
    }

    pub(super) fn record_headers(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        chain: Option<&HeaderChain>,
        context: &mut Context,
    ) {
        if self.get_request() == SyncRequest::Headers(height) {
            let evidence =
                chain.map(|it| (it.headers[0].parent_id == self.tip_id, it.certificate.vote.height));
            self.record_answer(from, evidence, context);
        }
    }

    pub(super) fn record_proof(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        proof: Option<&BlockProof>,
        context: &mut Context,
    ) {
        if self.get_request() == SyncRequest::BlockProof(height) {
            let evidence = proof.and_then(|it| {
                Some((
                    it.verify_leaves()?.leaves.get(&height) == self.tip_leaf.as_ref(),
                    it.anchor.header.height,
                ))
            });
            self.record_answer(from, evidence, context);
        }
    }

    fn get_request(&self) -> SyncRequest {
        match self.tip_leaf {
            Some(_) => SyncRequest::BlockProof(self.child_height - 1),
            None => SyncRequest::Headers(self.child_height),
        }
    }

    /// `evidence` is whether the chain of the peer has the tip, and the height of the certificate that shows it. For a
    /// certificate of retired keys, the node halts only once an honest peer has presented a conflict.
    fn record_answer(
        &mut self,
        from: ValidatorIndex,
        evidence: Option<(bool, Height)>,
        context: &mut Context,
    ) {
        let answer = match evidence {
            None => Answer::Unavailable,
            Some((true, _)) => Answer::Linked,
            Some((false, _)) => Answer::Conflicting,
        };
        self.answers.insert(from, answer);
        let (Some((false, certified_height)), height) = (evidence, self.child_height) else { return };
        let reporters = self.answers.iter().filter(|(_, answer)| **answer == Answer::Conflicting);
        if !context.is_retired_height(certified_height)
            || context.has_honest_member(reporters.map(|(peer, _)| *peer))
        {
            context.halt_node(HaltReason::ConflictingChain { height });
        } else {
            tracing::warn!(%height, peer = %from, "a peer has a conflicting chain that a retired set has certified");
        }
    }

    /// Sends the due requests, and returns `None` while the check continues. `sources` have offered the manifest, so
    /// only their chain is that of the snapshot.
    pub(super) fn advance_check(
        &mut self,
        sources: &[ValidatorIndex],
        extra_delay: Duration,
        context: &mut Context,
    ) -> Option<TipVerdict> {
        let now = context.now.monotonic;
        let count_sources =
            |answer| sources.iter().filter(|peer| self.answers.get(peer) == Some(&answer)).count();
        let (linked_count, unavailable_count) =
            (count_sources(Answer::Linked), count_sources(Answer::Unavailable));
        let mut awaited_peers = context.peers.list_all_connected();
        awaited_peers.retain(|peer| {
            context.peers.get_all_reachable()[peer.to_usize()] && !self.answers.contains_key(peer)
        });
        let timeout = if linked_count > 0 { REQUEST_TIMEOUT } else { UNLINKED_TIMEOUT } + 2 * extra_delay;
        let has_honest_link = linked_count >= sources.len().clamp(1, context.get_fault_tolerance() + 1);
        if !has_honest_link && !awaited_peers.is_empty() && now - self.started_at < timeout {
            if self.next_request_at <= now {
                self.next_request_at = now + REQUEST_TIMEOUT + extra_delay;
                context.send_message(awaited_peers, Message::SyncRequest(self.get_request()));
            }
            return None;
        }
        let has_answer = |answer| self.answers.values().any(|other| *other == answer);
        Some(if linked_count + unavailable_count == 0 {
            TipVerdict::Rejected
        } else if has_answer(Answer::Linked) {
            TipVerdict::Linked
        } else {
            TipVerdict::Unlinked
        })
    }
}
