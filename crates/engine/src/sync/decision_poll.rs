//! Asks the peers about a decision that retired keys may have forged, and that no later block names: a result of the
//! last window of an epoch, or a block below a gap.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{Header, HeaderChain, Height, MonotonicTime, ValidatorIndex};

use super::download::REQUEST_TIMEOUT;
use crate::context::Context;
use crate::{Message, SyncRequest, UnprovenDecision};

/// Long, because an answer may be queued behind a page.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct DecisionPoll {
    subject: UnprovenDecision,
    started_at: MonotonicTime,
    /// When each unanswered request is repeated. A peer gets no other before, so that the answers of a faster one
    /// cannot fill its queue and make it miss the timeout.
    retry_times: BTreeMap<ValidatorIndex, MonotonicTime>,
    /// Whether each peer has the same decision; `None` if it does not know.
    answers: BTreeMap<ValidatorIndex, Option<bool>>,
    /// Set once too few peers have confirmed a block: the peers that may still link it to the anchor.
    link_sources: Option<Vec<ValidatorIndex>>,
}

impl DecisionPoll {
    pub(super) fn new(subject: UnprovenDecision, now: MonotonicTime) -> Self {
        Self {
            subject,
            started_at: now,
            retry_times: BTreeMap::new(),
            answers: BTreeMap::new(),
            link_sources: None,
        }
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
        if height == self.subject.height && self.link_sources.is_none() {
            self.answers.insert(from, chain.and_then(compare_decision));
        }
    }

    pub(super) fn record_ancestors(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        headers: &[Header],
        now: MonotonicTime,
    ) {
        let Some(sources) = &mut self.link_sources else { return };
        self.retry_times.remove(&from);
        if !self.subject.follow_ancestors(headers) {
            sources.retain(|peer| *peer != from || Some(height) != self.subject.get_needed_height());
        } else if self.subject.is_block_proven {
            // The answers so far may concern only the block.
            *self = Self::new(self.subject, now);
        } else {
            self.start_link_step(now);
        }
    }

    fn start_link_step(&mut self, now: MonotonicTime) {
        (self.link_sources, self.started_at) = (Some(self.answers.keys().copied().collect()), now);
    }

    fn list_supporters(&self) -> Vec<ValidatorIndex> {
        self.answers.iter().filter(|(_, answer)| **answer == Some(true)).map(|(peer, _)| *peer).collect()
    }

    pub(super) fn has_honest_supporter(&self, context: &Context) -> bool {
        context.has_honest_member(self.list_supporters())
    }

    /// Sends the due requests, and returns whether the decision is accepted once that is known. Without an honest supporter,
    /// it is accepted unless a peer or a chain of headers contradicts it, because a single peer may have the only copy.
    pub(super) fn advance_poll(&mut self, extra_delay: Duration, context: &mut Context) -> Option<bool> {
        let (now, supporters) = (context.now.monotonic, self.list_supporters());
        if self.has_honest_supporter(context) {
            return Some(true);
        }
        let mut awaited_peers = context.peers.list_all_connected();
        awaited_peers.retain(|peer| match &self.link_sources {
            Some(sources) => sources.contains(peer),
            None => !self.answers.contains_key(peer),
        });
        let has_ended = awaited_peers.is_empty() || now - self.started_at >= POLL_TIMEOUT + 2 * extra_delay;
        let request = match (&self.link_sources, self.subject.get_needed_height()) {
            (None, _) if !has_ended => SyncRequest::Headers(self.subject.height),
            (None, Some(_)) if !self.subject.is_block_proven => {
                self.retry_times.clear();
                self.start_link_step(now);
                return self.advance_poll(extra_delay, context);
            }
            (Some(_), Some(height)) if !has_ended => SyncRequest::Ancestors(height),
            _ => {
                let is_contradicted = self.answers.values().any(|answer| *answer == Some(false));
                return Some(!supporters.is_empty() && !is_contradicted && !self.subject.is_block_refuted());
            }
        };
        awaited_peers.retain(|peer| self.retry_times.get(peer).is_none_or(|time| *time <= now));
        self.retry_times
            .extend(awaited_peers.iter().map(|peer| (*peer, now + REQUEST_TIMEOUT + extra_delay)));
        context.send_message(awaited_peers, Message::SyncRequest(request));
        None
    }
}
