//! Asks the peers about a decision that retired keys may have forged, and that no later block names: a result of the
//! last window of an epoch, or a block below a gap.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{HeaderChain, Height, MonotonicTime, ValidatorIndex};

use super::download::REQUEST_TIMEOUT;
use crate::context::Context;
use crate::{Message, SyncRequest, UnprovenDecision};

/// Long, because an answer may be queued behind a page.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct DecisionPoll {
    subject: UnprovenDecision,
    started_at: MonotonicTime,
    next_request_at: MonotonicTime,
    /// Whether each peer has the same decision; `None` if it does not know.
    answers: BTreeMap<ValidatorIndex, Option<bool>>,
}

impl DecisionPoll {
    pub(super) fn new(subject: UnprovenDecision, now: MonotonicTime) -> Self {
        Self { subject, started_at: now, next_request_at: now, answers: BTreeMap::new() }
    }

    /// Call it when the peer indexes change.
    pub(super) fn forget_peers(&mut self, now: MonotonicTime) {
        *self = Self::new(self.subject, now);
    }

    pub(super) fn record_answer(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        chain: Option<&HeaderChain>,
    ) {
        let UnprovenDecision { decision, is_block_proven, .. } = self.subject;
        let compare_decision = |chain: &HeaderChain| match &chain.headers[..] {
            [_] => Some(chain.certificate.get_decision() == Some(decision)),
            // The peer has pruned the certificate of this height.
            [header, ..] if !is_block_proven => Some(header.compute_id() == decision.block_id),
            _ => None,
        };
        if height == self.subject.height {
            self.answers.insert(from, chain.and_then(compare_decision));
        }
    }

    /// Sends the due requests, and returns whether the decision is accepted once that is known. A block needs an honest
    /// peer. A result is also accepted if no peer has another, because after a change only removed validators may have it.
    pub(super) fn advance_poll(&mut self, extra_delay: Duration, context: &mut Context) -> Option<bool> {
        let now = context.now.monotonic;
        let supporters = self.answers.iter().filter(|(_, answer)| **answer == Some(true));
        if context.has_honest_member(supporters.map(|(peer, _)| *peer)) {
            return Some(true);
        }
        let mut awaited_peers = context.peers.list_all_connected();
        awaited_peers.retain(|peer| !self.answers.contains_key(peer));
        if awaited_peers.is_empty() || now - self.started_at >= POLL_TIMEOUT + 2 * extra_delay {
            let has_answer = |answer| self.answers.values().any(|other| *other == Some(answer));
            return Some(self.subject.is_block_proven && has_answer(true) && !has_answer(false));
        }
        if self.next_request_at <= now {
            self.next_request_at = now + REQUEST_TIMEOUT + extra_delay;
            context
                .send_message(awaited_peers, Message::SyncRequest(SyncRequest::Headers(self.subject.height)));
        }
        None
    }
}
