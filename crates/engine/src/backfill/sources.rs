//! What a backfill knows about its peers, and its choice between them.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, ValidatorIndex};

use super::{BackfillContext, MAX_UNPROVEN_PAGE_BYTES, REQUEST_TIMEOUT};

/// Assumed for a peer that has not been asked, so that it is tried only if the known peers are slow.
const INITIAL_LATENCY: Duration = Duration::from_millis(100);
/// Replaces `INITIAL_LATENCY` for a peer of another group, whose first page takes many round trips.
const INITIAL_REMOTE_LATENCY: Duration = Duration::from_secs(2);
/// Peers within this factor of the lowest latency take turns, which spreads the load over them.
const LATENCY_FACTOR: u32 = 2;
/// The received parts of a page are discarded only for a peer that is also faster by this much.
const SWITCH_MARGIN: Duration = Duration::from_secs(1);
/// Bounds the time for which a peer that has answered slowly can hold up a pass.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(160);

#[derive(Default)]
pub(super) struct Sources(BTreeMap<ValidatorIndex, Source>);

#[derive(Clone, Copy, Default)]
struct Source {
    /// The smoothed time from a request to its response.
    latency: Option<Duration>,
    requested_at: MonotonicTime,
    /// When the oldest request that has timed out since the last response was sent.
    late_request_at: Option<MonotonicTime>,
    /// The time that its last part of a page took, also after a timeout.
    part_duration: Duration,
    /// The size that it announced for the current page, if that is above `MAX_UNPROVEN_PAGE_BYTES`.
    announced_bytes: usize,
    claim: Claim,
}

/// What a peer has said in the current pass.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Claim {
    #[default]
    Unknown,
    /// It lacks the heights above this one, up to the one that it was asked for.
    NextHeight(Height),
    /// It has sent a block that nothing proves, and is not asked for the heights above this one. That is no denial.
    Unconfirmed(Height),
    /// It timed out or sent an invalid response, so it may have any height.
    Failed,
}

impl Source {
    /// That of a remote peer is scaled, so that it takes no turns with a faster near one.
    fn get_latency(&self, is_remote: bool) -> Duration {
        if is_remote {
            self.latency.unwrap_or(INITIAL_REMOTE_LATENCY) * LATENCY_FACTOR
        } else {
            self.latency.unwrap_or(INITIAL_LATENCY)
        }
    }

    /// Returns the highest height that the peer offers, if it cannot supply `height`.
    fn get_offer_below(&self, height: Height) -> Option<Height> {
        match self.claim {
            Claim::NextHeight(next_height) | Claim::Unconfirmed(next_height) if next_height < height => {
                Some(next_height)
            }
            _ => None,
        }
    }
}

impl Sources {
    fn get_source(&self, peer: ValidatorIndex) -> Source {
        self.0.get(&peer).copied().unwrap_or_default()
    }

    fn get_source_mut(&mut self, peer: ValidatorIndex) -> &mut Source {
        self.0.entry(peer).or_default()
    }

    pub(super) fn clear_claims(&mut self) {
        self.0.values_mut().for_each(|source| source.claim = Claim::Unknown);
    }

    /// A peer that has failed stays excluded.
    pub(super) fn clear_denials(&mut self) {
        let sources = self.0.values_mut().filter(|source| source.claim != Claim::Failed);
        sources.for_each(|source| source.claim = Claim::Unknown);
    }

    pub(super) fn clear_announcements(&mut self) {
        self.0.values_mut().for_each(|source| source.announced_bytes = 0);
    }

    /// Returns a connected peer that may have `height`. `current` is the sender of the parts received so far.
    pub(super) fn select_peer(
        &mut self,
        height: Height,
        current: Option<ValidatorIndex>,
        context: &BackfillContext,
    ) -> Option<ValidatorIndex> {
        let mut candidates: Vec<_> =
            context.connected_peers.iter().map(|peer| (*peer, self.get_source(*peer))).collect();
        candidates
            .retain(|(_, source)| source.claim != Claim::Failed && source.get_offer_below(height).is_none());
        let min_bytes = candidates.iter().map(|(_, source)| source.announced_bytes).min()?;
        candidates.retain(|(_, source)| source.announced_bytes == min_bytes);
        let get_latency = |(peer, source): &(_, Source)| {
            source.get_latency(context.remote_peers.binary_search(peer).is_ok())
        };
        let max_latency = candidates.iter().map(get_latency).min()? * LATENCY_FACTOR;
        candidates.retain(|candidate| {
            get_latency(candidate) <= max_latency + SWITCH_MARGIN * u32::from(Some(candidate.0) == current)
        });
        // Validators with adjacent indexes tend to share a region.
        let own_index = context.own_index.unwrap_or_default();
        let (peer, _) = candidates.into_iter().min_by_key(|(peer, source)| {
            (Some(*peer) != current, source.requested_at, peer.0.abs_diff(own_index.0))
        })?;
        self.get_source_mut(peer).requested_at = context.now;
        Some(peer)
    }

    pub(super) fn record_latency(&mut self, peer: ValidatorIndex, sample: Duration) {
        let latency = &mut self.get_source_mut(peer).latency;
        *latency = Some((latency.unwrap_or(sample) + sample) / 2);
    }

    pub(super) fn get_timeout(&self, peer: ValidatorIndex) -> Duration {
        (2 * self.get_source(peer).part_duration).clamp(REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT)
    }

    pub(super) fn record_timeout(&mut self, peer: ValidatorIndex) {
        let source = self.get_source_mut(peer);
        source.late_request_at.get_or_insert(source.requested_at);
    }

    /// Takes every response, because only a late one shows that the link is slow and the peer not silent.
    pub(super) fn record_response(&mut self, peer: ValidatorIndex, is_part: bool, now: MonotonicTime) {
        let Some(source) = self.0.get_mut(&peer) else { return };
        let requested_at = source.late_request_at.take().unwrap_or(source.requested_at);
        if is_part {
            source.part_duration = now - requested_at;
        }
    }

    pub(super) fn record_failure(&mut self, peer: ValidatorIndex) {
        self.record_latency(peer, REQUEST_TIMEOUT);
        self.get_source_mut(peer).claim = Claim::Failed;
    }

    pub(super) fn record_unconfirmed(&mut self, peer: ValidatorIndex, next_height: Height) {
        self.get_source_mut(peer).claim = Claim::Unconfirmed(next_height);
    }

    /// A peer that denies the height that it offered has failed. It could otherwise prolong a pass by one
    /// request per missing height.
    pub(super) fn record_denial(&mut self, peer: ValidatorIndex, height: Height, next_height: Height) {
        let previous =
            std::mem::replace(&mut self.get_source_mut(peer).claim, Claim::NextHeight(next_height));
        if next_height >= height || previous == Claim::NextHeight(height) {
            self.record_failure(peer);
        }
    }

    /// Returns whether a page of `page_bytes` may be received from `peer` before the other peers are asked.
    pub(super) fn record_announcement(&mut self, peer: ValidatorIndex, page_bytes: usize) -> bool {
        page_bytes <= MAX_UNPROVEN_PAGE_BYTES
            || page_bytes <= std::mem::replace(&mut self.get_source_mut(peer).announced_bytes, page_bytes)
    }

    /// Whether `page_bytes` contradicts what `peer` announced for the current page.
    pub(super) fn has_announced_other_size(&self, peer: ValidatorIndex, page_bytes: usize) -> bool {
        ![0, page_bytes].contains(&self.get_source(peer).announced_bytes)
    }

    /// Returns the highest height below `height` that a peer offers, or 0.
    pub(super) fn find_next_height(&self, height: Height) -> Height {
        self.0.values().filter_map(|source| source.get_offer_below(height)).max().unwrap_or_default()
    }

    pub(super) fn has_denied(&self, peer: ValidatorIndex, height: Height) -> bool {
        matches!(self.get_source(peer).claim, Claim::NextHeight(next_height) if next_height < height)
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::Epoch;

    use super::*;

    fn build_context(peers: &[ValidatorIndex], near_count: usize) -> BackfillContext {
        BackfillContext {
            now: MonotonicTime(0),
            is_caught_up: true,
            epoch: Epoch(0),
            possible_holders: peers.to_vec(),
            own_index: None,
            connected_peers: peers.to_vec(),
            remote_peers: peers[near_count..].to_vec(),
        }
    }

    #[test]
    fn remote_peer_is_asked_only_once_the_near_ones_lack_the_height() {
        let (mut sources, peers) = (Sources::default(), [1, 2, 3, 4].map(ValidatorIndex));
        let (mut context, latency) = (build_context(&peers, 2), Duration::from_millis(150));
        for expected_peer in peers[..2].repeat(3) {
            context.now = context.now + latency;
            assert_eq!(sources.select_peer(Height(99), None, &context), Some(expected_peer));
            sources.record_latency(expected_peer, latency);
        }
        peers[..2].iter().for_each(|peer| sources.record_denial(*peer, Height(99), Height(0)));
        assert_eq!(sources.select_peer(Height(99), None, &context), Some(peers[2]));
    }

    #[test]
    fn unconfirmed_block_skips_to_the_next_linkable_height_and_is_no_denial() {
        let (mut sources, peer) = (Sources::default(), ValidatorIndex(1));
        let context = build_context(&[peer], 1);
        sources.record_unconfirmed(peer, Height(50));
        assert_eq!(sources.select_peer(Height(99), None, &context), None);
        assert!(!sources.has_denied(peer, Height(99)));
        assert_eq!(sources.find_next_height(Height(99)), Height(50));
        assert_eq!(sources.select_peer(Height(50), None, &context), Some(peer));
        sources.clear_denials();
        assert_eq!(sources.select_peer(Height(100), None, &context), Some(peer));
    }
}
