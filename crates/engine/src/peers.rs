//! What the engine knows about each peer. The removed validators follow the current ones in index.

mod message_gaps;

use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, Round, SignedProposal, SignedVote, TokenBucket, ValidatorIndex};

use self::message_gaps::MessageGaps;
use crate::Progress;

/// A vote shows which blocks its signer has only for this long, because the signer may lose its disk.
const VOTE_EVIDENCE_DURATION: Duration = Duration::from_secs(3);
/// A vote that completes no quorum arrives within this time after that quorum.
const LATE_VOTE_DELAY: Duration = Duration::from_millis(300);
/// A vote that arrives this long after the end of a connection was not merely in transit when its signer failed.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(1);

/// Admits one request per `interval` on average, with bursts.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RateLimiter(TokenBucket);

#[derive(Clone, Copy, Debug)]
pub(crate) struct RateLimit {
    pub(crate) interval: Duration,
    pub(crate) burst: u32,
}

impl RateLimiter {
    pub(crate) fn has_capacity(&self, limit: RateLimit, now: MonotonicTime) -> bool {
        self.0.get_debt(now) < limit.interval * limit.burst
    }

    pub(crate) fn try_acquire(&mut self, limit: RateLimit, now: MonotonicTime) -> bool {
        let has_capacity = self.has_capacity(limit, now);
        if has_capacity {
            self.0.add_cost(limit.interval, now);
        }
        has_capacity
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Peer {
    is_connected: bool,
    connection_changed_at: MonotonicTime,
    /// Set by `Message::CatchingUp`.
    is_catching_up: bool,
    /// Set by `Message::Stopping`.
    pub(crate) is_stopping: bool,
    last_heard_at: MonotonicTime,
    /// Like `last_heard_at`, but includes the proposer heartbeats that a relay claims to have received.
    proposer_heard_at: MonotonicTime,
    /// When the first round since `last_heard_at` ended without a vote of the peer.
    missed_vote_at: Option<MonotonicTime>,
    /// When the peer last became reachable, at the earliest the start of the epoch.
    pub(crate) reachable_since: MonotonicTime,
    /// Since when the peer is known to send the frequent heartbeats of a proposer.
    monitored_since: Option<MonotonicTime>,
    pub(crate) progress: Progress,
    /// Returned to the peer in its start-up handshake, where they reveal a rollback.
    /// It has the newest vote of each height in the window that ends with the highest one.
    pub(crate) newest_votes: Vec<SignedVote>,
    /// Likewise, the newest proposal of each height.
    pub(crate) newest_proposals: Vec<SignedProposal>,
    /// Limits the requests that are answered with certificates.
    pub(crate) certificate_limiter: RateLimiter,
    pub(crate) heartbeat_limiter: RateLimiter,
    pub(crate) sync_limiter: RateLimiter,
    pub(crate) proof_limiter: RateLimiter,
    /// Whether the peer has been sent the last change proofs during the current connection, after an invalid message.
    pub(crate) has_last_proofs: bool,
    pub(crate) has_conflicting_change: bool,
    /// Limits the requests of blocks for which `has_committed` is true.
    pub(crate) redundant_sync_limiter: RateLimiter,
    /// When the highest vote arrived, if during the current connection, and the commit that it implies.
    voted_at: Option<(MonotonicTime, Height)>,
}

impl Peer {
    /// Returns whether the peer has recently voted a window above `height`, for which it needed that block.
    pub(crate) fn has_committed(&self, height: Height, now: MonotonicTime) -> bool {
        self.voted_at
            .is_some_and(|(time, committed)| now - time < VOTE_EVIDENCE_DURATION && committed >= height)
    }
}

/// Keeps one message for each height in the window that ends with the highest one. If `message` is kept, returns
/// that highest height.
fn keep_newest_message<T>(
    messages: &mut Vec<T>,
    message: T,
    height_window: u64,
    get_height: impl Fn(&T) -> Height,
    is_superseded: impl Fn(&T) -> bool,
) -> Option<Height> {
    let height = get_height(&message);
    let highest_height = messages.iter().map(&get_height).fold(height, Height::max);
    let is_in_window = |height: Height| height > highest_height - height_window;
    let is_newest = messages.iter().all(|old| get_height(old) != height || is_superseded(old));
    (is_in_window(height) && is_newest).then(|| {
        messages.retain(|old| get_height(old) != height && is_in_window(get_height(old)));
        messages.push(message);
        highest_height
    })
}

pub(crate) struct Peers {
    own_index: ValidatorIndex,
    validator_count: usize,
    /// No peer from this index on is reachable, so it is asked for no block and no manifest.
    sync_peer_count: usize,
    height_window: u64,
    peers: Vec<Peer>,
    /// By validator index: connected, recently heard and not catching up. True for this validator.
    reachable: Vec<bool>,
    /// Counts only the current validators.
    reachable_count: usize,
    /// All validators, with neighbours far apart in index, so that a selection spans several groups.
    order: Vec<ValidatorIndex>,
    /// Where in `order` the next `select_peers` starts, so that repeated requests visit every peer.
    cursor: usize,
    message_gaps: MessageGaps,
}

impl Peers {
    pub(crate) fn new(
        peer_count: usize,
        validator_count: usize,
        own_index: ValidatorIndex,
        height_window: u64,
    ) -> Self {
        let cursor = own_index.to_usize();
        let reachable = (0..peer_count).map(|index| index == cursor).collect();
        let (peers, reachable_count) =
            (vec![Peer::default(); peer_count], usize::from(cursor < validator_count));
        let mut order: Vec<_> = (0..peer_count as u16).map(ValidatorIndex).collect();
        order.sort_by_key(|index| index.0.reverse_bits());
        Self {
            own_index,
            validator_count,
            sync_peer_count: peer_count,
            height_window,
            peers,
            reachable,
            reachable_count,
            order,
            cursor,
            message_gaps: MessageGaps::default(),
        }
    }

    pub(crate) fn get_own_index(&self) -> ValidatorIndex {
        self.own_index
    }

    /// Returns the number of current validators, or of a follower's upstreams.
    pub(crate) fn get_member_count(&self) -> usize {
        self.validator_count
    }

    pub(crate) fn get_peer(&self, index: ValidatorIndex) -> &Peer {
        &self.peers[index.to_usize()]
    }

    pub(crate) fn get_peer_mut(&mut self, index: ValidatorIndex) -> &mut Peer {
        &mut self.peers[index.to_usize()]
    }

    pub(crate) fn is_connected(&self, index: ValidatorIndex) -> bool {
        self.peers[index.to_usize()].is_connected
    }

    /// Whether `index` is this validator, or is reachable and not halted, and has voted during its current connection
    /// at most a window below `certified_height`.
    pub(crate) fn is_voting(&self, index: ValidatorIndex, certified_height: Height) -> bool {
        let peer = self.get_peer(index);
        index == self.own_index
            || self.reachable[index.to_usize()]
                && !peer.progress.is_halted
                && self.find_recent_vote_time(index, certified_height).is_some()
    }

    /// Whether `index` is disconnected, but its votes arrive through other validators.
    pub(crate) fn is_voting_indirectly(&self, index: ValidatorIndex, certified_height: Height) -> bool {
        let peer = self.get_peer(index);
        !peer.is_connected
            && self.find_recent_vote_time(index, certified_height)
                > Some(peer.connection_changed_at + MAX_TRANSIT_TIME)
    }

    fn find_recent_vote_time(
        &self,
        index: ValidatorIndex,
        certified_height: Height,
    ) -> Option<MonotonicTime> {
        let (time, committed) = self.get_peer(index).voted_at?;
        (committed + 2 * self.height_window >= certified_height).then_some(time)
    }

    /// Returns the time of the last message or change of the connection.
    pub(crate) fn get_last_heard_time(&self, index: ValidatorIndex) -> MonotonicTime {
        self.peers[index.to_usize()].last_heard_at
    }

    pub(crate) fn get_proposer_heard_time(&self, index: ValidatorIndex) -> MonotonicTime {
        self.peers[index.to_usize()].proposer_heard_at
    }

    /// Covers the current validators.
    pub(crate) fn get_reachable(&self) -> &[bool] {
        &self.reachable[..self.validator_count]
    }

    /// Returns whether each current validator is reachable and not stopping.
    pub(crate) fn mark_available(&self) -> Vec<bool> {
        let peers = self.get_reachable().iter().zip(&self.peers);
        peers.map(|(is_reachable, peer)| *is_reachable && !peer.is_stopping).collect()
    }

    pub(crate) fn get_all_reachable(&self) -> &[bool] {
        &self.reachable
    }

    pub(crate) fn get_reachable_count(&self) -> usize {
        self.reachable_count
    }

    /// Counts the reachable validators that claim to sign no vote at their next height.
    pub(crate) fn count_halted(&self) -> usize {
        let peers = self.get_reachable().iter().zip(&self.peers);
        peers.filter(|(is_reachable, peer)| **is_reachable && peer.progress.is_halted).count()
    }

    /// Returns what the reachable validators claim. The value for this validator is the default.
    pub(crate) fn iter_reachable_progress(&self) -> impl Iterator<Item = &Progress> {
        let peers = self.get_reachable().iter().zip(&self.peers);
        peers.filter(|(is_reachable, _)| **is_reachable).map(|(_, peer)| &peer.progress)
    }

    /// `count` is at least the number of validators.
    pub(crate) fn set_sync_peer_count(&mut self, count: usize) {
        self.sync_peer_count = count;
        for index in count..self.peers.len() {
            self.reachable[index] = index == self.own_index.to_usize();
        }
    }

    fn set_reachable(&mut self, index: usize, is_reachable: bool) {
        let is_reachable = is_reachable && index < self.sync_peer_count;
        let was_reachable = std::mem::replace(&mut self.reachable[index], is_reachable);
        if index < self.validator_count {
            self.reachable_count =
                self.reachable_count + usize::from(is_reachable) - usize::from(was_reachable);
        }
    }

    pub(crate) fn set_connected(&mut self, index: ValidatorIndex, is_connected: bool, now: MonotonicTime) {
        let peer = self.get_peer_mut(index);
        (peer.is_connected, peer.connection_changed_at) = (is_connected, now);
        // The peer may have restarted from an older disk.
        peer.progress = Progress::default();
        peer.voted_at = None;
        peer.monitored_since = None;
        peer.is_stopping = false;
        peer.has_last_proofs = false;
        self.set_catching_up(index, false, now);
    }

    pub(crate) fn set_catching_up(
        &mut self,
        index: ValidatorIndex,
        is_catching_up: bool,
        now: MonotonicTime,
    ) {
        self.get_peer_mut(index).is_catching_up = is_catching_up;
        self.record_message(index, now);
    }

    pub(crate) fn record_proposer_heartbeat(&mut self, index: ValidatorIndex, now: MonotonicTime) {
        let peer = &mut self.peers[index.to_usize()];
        // The gap of an unreachable peer was a failure.
        if let Some(since) = peer.monitored_since.filter(|_| self.reachable[index.to_usize()]) {
            self.message_gaps.record_gap(now - since.max(peer.proposer_heard_at), now);
        }
        peer.proposer_heard_at = now;
    }

    pub(crate) fn record_message(&mut self, index: ValidatorIndex, now: MonotonicTime) {
        self.record_proposer_heartbeat(index, now);
        let peer = &mut self.peers[index.to_usize()];
        (peer.last_heard_at, peer.missed_vote_at) = (now, None);
        if !self.reachable[index.to_usize()] {
            peer.reachable_since = now;
        }
        let is_reachable = peer.is_connected && !peer.is_catching_up;
        self.set_reachable(index.to_usize(), is_reachable);
    }

    /// From now on, the gaps between the messages of `proposers` determine `get_proposer_silence_timeout`.
    pub(crate) fn monitor_proposers(&mut self, proposers: &[ValidatorIndex], now: MonotonicTime) {
        for (index, peer) in (0..).map(ValidatorIndex).zip(&mut self.peers) {
            peer.monitored_since = proposers.contains(&index).then(|| peer.monitored_since.unwrap_or(now));
        }
    }

    pub(crate) fn get_proposer_silence_timeout(&self, now: MonotonicTime) -> Duration {
        self.message_gaps.get_timeout(now)
    }

    /// Records that `round` of `height` has ended, in which each live validator should have voted.
    pub(crate) fn record_missed_votes(&mut self, height: Height, round: Round, now: MonotonicTime) {
        for peer in &mut self.peers[..self.validator_count] {
            if !peer.newest_votes.iter().rev().any(|it| it.vote.height >= height && it.vote.round >= round) {
                peer.missed_vote_at.get_or_insert(now);
            }
        }
    }

    /// The heartbeats of a peer outside `own_group` can be `rotation_delay` further apart. That extends its `timeout`,
    /// unless it has also missed a vote.
    pub(crate) fn expire_silent_peers(
        &mut self,
        timeout: Duration,
        rotation_delay: Duration,
        own_group: &[ValidatorIndex],
        now: MonotonicTime,
    ) {
        for index in (0..self.peers.len() as u16).map(ValidatorIndex) {
            let Peer { last_heard_at, missed_vote_at, .. } = *self.get_peer(index);
            let is_overdue = || {
                missed_vote_at.is_some_and(|time| now - time >= LATE_VOTE_DELAY) || own_group.contains(&index)
            };
            let silence = now - last_heard_at;
            if index != self.own_index
                && silence > timeout
                && (silence > timeout + rotation_delay || is_overdue())
            {
                self.set_reachable(index.to_usize(), false);
            }
        }
    }

    /// Keeps `signed` for its signer's next handshake. If it is new, returns the highest height of that signer.
    pub(crate) fn keep_vote(&mut self, signed: SignedVote) -> Option<Height> {
        let votes = &mut self.peers[signed.signer.to_usize()].newest_votes;
        keep_newest_message(
            votes,
            signed,
            self.height_window,
            |it| it.vote.height,
            |old| old.vote.get_position() < signed.vote.get_position(),
        )
    }

    /// A new vote shows that its signer is alive, also when a relay delivered it. Returns whether it is new.
    pub(crate) fn record_vote(&mut self, signed: SignedVote, now: MonotonicTime) -> bool {
        let (vote, height_window) = (signed.vote, self.height_window);
        let highest_height = self.keep_vote(signed);
        if let Some(highest_height) = highest_height {
            self.get_peer_mut(signed.signer).voted_at = Some((now, highest_height - height_window));
            self.set_catching_up(signed.signer, false, now);
        }
        // A nil vote is cast only at the signer's next height.
        let height = if vote.ballot.get_block_id().is_some() {
            vote.height - (height_window - 1)
        } else {
            vote.height
        };
        let peer = self.get_peer_mut(signed.signer);
        if height > peer.progress.height {
            peer.progress = Progress { epoch: peer.progress.epoch, height, ..Progress::default() };
        }
        // A validator that votes sends no heartbeats.
        peer.progress.is_halted &= vote.height < peer.progress.height;
        if vote.height == peer.progress.height {
            peer.progress.round = peer.progress.round.max(vote.round);
        }
        highest_height.is_some()
    }

    pub(crate) fn record_proposal(&mut self, signed: &SignedProposal) {
        let proposals = &mut self.peers[signed.signer.to_usize()].newest_proposals;
        keep_newest_message(
            proposals,
            *signed,
            self.height_window,
            |it| it.proposal.height,
            |old| old.proposal.round <= signed.proposal.round,
        );
    }

    /// Includes silent peers: a peer that this validator cannot hear may still hear it.
    pub(crate) fn list_connected(&self) -> Vec<ValidatorIndex> {
        let mut peers = self.list_all_connected();
        peers.retain(|peer| peer.to_usize() < self.validator_count);
        peers
    }

    /// Also includes the removed validators.
    pub(crate) fn list_all_connected(&self) -> Vec<ValidatorIndex> {
        let peers = (0..).map(ValidatorIndex).zip(&self.peers);
        peers.filter(|(_, peer)| peer.is_connected).map(|(index, _)| index).collect()
    }

    /// Returns up to `count` reachable peers that satisfy `predicate`, round-robin across calls.
    pub(crate) fn select_peers(
        &mut self,
        count: usize,
        predicate: impl Fn(&Peer) -> bool,
    ) -> Vec<ValidatorIndex> {
        let ranks = (1..=self.order.len()).map(|offset| (self.cursor + offset) % self.order.len());
        let is_eligible = |rank: &usize| {
            let index = self.order[*rank].to_usize();
            self.reachable[index] && self.peers[index].is_connected && predicate(&self.peers[index])
        };
        let selected: Vec<_> = ranks.filter(is_eligible).take(count).collect();
        self.cursor = selected.last().copied().unwrap_or(self.cursor);
        selected.into_iter().map(|rank| self.order[rank]).collect()
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::{Ballot, Round, Signature, Vote};

    use super::*;

    #[test]
    fn peer_is_voting_until_it_halts_or_falls_a_window_behind() {
        let (mut peers, signer, now) =
            (Peers::new(2, 2, ValidatorIndex(0), 3), ValidatorIndex(1), MonotonicTime(0));
        peers.set_connected(signer, true, now);
        assert!(!peers.is_voting(signer, Height(0)));
        let vote = Vote { height: Height(7), round: Round(0), ballot: Ballot::Prevote(None) };
        peers.record_vote(SignedVote { vote, signer, signature: Signature([0; 64]) }, now);
        assert_eq!([10, 11].map(|height| peers.is_voting(signer, Height(height))), [true, false]);
        peers.get_peer_mut(signer).progress.is_halted = true;
        assert!(!peers.is_voting(signer, Height(7)));
    }

    #[test]
    fn vote_shows_committed_blocks_until_it_is_old_or_the_peer_reconnects() {
        let (mut peers, signer, now) =
            (Peers::new(2, 2, ValidatorIndex(0), 3), ValidatorIndex(1), MonotonicTime(0));
        let vote = Vote { height: Height(7), round: Round(0), ballot: Ballot::Prevote(None) };
        let signed = SignedVote { vote, signer, signature: Signature([0; 64]) };
        peers.record_vote(signed, now);
        let peer = peers.get_peer_mut(signer);
        assert!(peer.has_committed(Height(4), now));
        assert!(!peer.has_committed(Height(5), now));
        assert!(!peer.has_committed(Height(4), now + VOTE_EVIDENCE_DURATION));
        peers.set_connected(signer, true, now);
        // A replay of the vote must not slow the sync of a peer that has lost its disk.
        peers.record_vote(signed, now);
        assert!(!peers.get_peer_mut(signer).has_committed(Height(4), now));
    }
}
