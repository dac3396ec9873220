//! Spreads block and chunk requests over the peers that have answered fastest. The number of pending requests and
//! their timeout follow the response times, so that a slow link carries no queue of repeated answers.
//!
//! A slow answer has one of two causes. If the own link is full, all answers are slow, and the window must shrink. If
//! a later request is answered promptly, one connection is slow, as TCP is on a long path with loss. More connections
//! then add throughput.

use std::collections::BTreeSet;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, ValidatorIndex};

use crate::context::{Context, Role};
use crate::peers::{RateLimit, RateLimiter};
use crate::{Message, SyncRequest};

/// Requests that a node serves per peer.
pub(crate) const SERVING_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(4), burst: 128 };
/// Requests that a node serves per peer for blocks that the peer has. An honest peer sends almost none.
pub(crate) const REDUNDANT_SERVING_LIMIT: RateLimit =
    RateLimit { interval: Duration::from_secs(4), burst: 1 };
/// The limit is below `SERVING_LIMIT`, so that an honest requester is never dropped.
const REQUESTING_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(5), burst: 64 };
/// Below this block interval both limits rise in proportion, so that one peer can outpace the chain fourfold.
const MIN_UNSCALED_BLOCK_INTERVAL: Duration = Duration::from_millis(20);
/// Requests that await one peer's answer at once. A server queues twice as many.
pub const MAX_PENDING_SYNC_REQUESTS: usize = 16;
/// A request then goes to another peer, unless even the fastest one needs half this time. A late answer is still accepted.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// Bounds the timeout that follows from slow answers.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The window shrinks to the requests that are answered within this time, or within twice a peer's shortest one.
const TARGET_RESPONSE_TIME: Duration = Duration::from_millis(750);
/// One answer can follow another without a pause.
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 256;
/// A follower also asks another upstream after this time plus twice the wait that it expects there.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// A peer that lacks an item is usually about to have it.
const UNAVAILABLE_BACKOFF: Duration = Duration::from_millis(100);
const INITIAL_GROUP_LATENCY: Duration = Duration::from_millis(10);
/// A block takes several round trips on a connection in TCP slow start, and the blocks after it wait. The
/// latency of a group member includes the time in this node's own queues, which must not make remote peers win.
const INITIAL_REMOTE_LATENCY: Duration = Duration::from_millis(400);
/// A later answer counts as unrequested.
pub(super) const MAX_ANSWER_DELAY: Duration = Duration::from_secs(120);
/// An item that is not needed soon has this multiple of the timeout, because a second request only adds traffic.
/// No chunk is needed soon while other peers send chunks.
const PREFETCH_TIMEOUT_FACTOR: u32 = 4;
const MAX_LATENCY: Duration = Duration::from_secs(60);
/// Byzantine nodes can get honest peers penalized, so a penalty ends. The peer then ranks behind the responsive
/// peers and ahead of those that time out.
const PENALTY_DURATION: Duration = Duration::from_secs(5);
const LATENCY_AFTER_PENALTY: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct Source {
    /// The last response time, or a penalty.
    latency: Duration,
    /// Set from a penalty until the next answer.
    penalized_at: Option<MonotonicTime>,
    blocked_until: MonotonicTime,
    limiter: RateLimiter,
    /// The last response time, or a longer wait that has timed out since. `None` before the first answer.
    response_time: Option<Duration>,
    min_response_time: Duration,
    /// The response time of the last chunk.
    chunk_time: Option<Duration>,
    min_chunk_time: Duration,
    /// The checkpoint height and the arrival time of the last chunk.
    last_chunk: Option<(Height, MonotonicTime)>,
}

/// Limits the pending requests of one kind.
struct Window {
    size: usize,
    /// When the newest request with a prompt answer was sent.
    prompt_sent_at: Option<MonotonicTime>,
    answered_at: Option<MonotonicTime>,
}

struct PendingRequest {
    request: SyncRequest,
    peer: ValidatorIndex,
    sent_at: MonotonicTime,
    /// The pending requests at `sent_at`, including this one.
    pending_count: usize,
}

impl Window {
    fn new(size: usize) -> Self {
        Self { size, prompt_sent_at: None, answered_at: None }
    }

    fn is_overtaken(&self, pending: &PendingRequest) -> bool {
        self.prompt_sent_at > Some(pending.sent_at)
    }
}

impl Source {
    fn get_latency(&self, now: MonotonicTime) -> Duration {
        let has_penalty_ended = self.penalized_at.is_some_and(|time| now - time >= PENALTY_DURATION);
        if has_penalty_ended { self.latency.min(LATENCY_AFTER_PENALTY) } else { self.latency }
    }
}

pub(crate) struct Downloader {
    own_index: ValidatorIndex,
    sources: Vec<Source>,
    /// `REQUESTING_LIMIT` at the block interval of the last request.
    rate_limit: RateLimit,
    /// Only the awaited request and hedges exceed the window of their kind.
    pending: Vec<PendingRequest>,
    /// The expired requests of the last `MAX_ANSWER_DELAY`, and the probes.
    expired: Vec<PendingRequest>,
    block_window: Window,
    /// Chunks may be far larger than blocks, whose response times therefore say nothing about them.
    chunk_window: Window,
    /// The request without which the node cannot advance. Every source gets it before any gets it again.
    awaited_request: Option<SyncRequest>,
    /// The reachable peers that have failed to answer `awaited_request`.
    failed_peers: BTreeSet<ValidatorIndex>,
    /// The timeout allows for this response time, however fast a peer is.
    expected_response_time: Duration,
    /// No Byzantine peer can raise it, so `MAX_REQUEST_TIMEOUT` does not apply.
    fastest_chunk_time: Duration,
}

pub(super) fn scale_limit(limit: RateLimit, block_interval: Duration) -> RateLimit {
    let block_interval = block_interval.clamp(Duration::from_millis(1), MIN_UNSCALED_BLOCK_INTERVAL);
    RateLimit {
        interval: limit.interval.mul_f64(block_interval.div_duration_f64(MIN_UNSCALED_BLOCK_INTERVAL)),
        ..limit
    }
}

fn is_source(peer: ValidatorIndex, request: SyncRequest, context: &Context) -> bool {
    // An upstream sends each of its certificates, whereas the progress of a validator is only a lower bound.
    let next_height = context.peers.get_peer(peer).progress.height;
    context.peers.get_all_reachable()[peer.to_usize()]
        && peer != context.peers.get_own_index()
        && (context.role == Role::Validator
            || !matches!(request, SyncRequest::Block(height) if next_height <= height))
}

impl Downloader {
    pub(crate) fn new(peer_count: usize, own_group: &[ValidatorIndex], own_index: ValidatorIndex) -> Self {
        let (blocked_until, limiter) = Default::default();
        let source = Source {
            latency: INITIAL_REMOTE_LATENCY,
            penalized_at: None,
            blocked_until,
            limiter,
            response_time: None,
            min_response_time: MAX_LATENCY,
            chunk_time: None,
            min_chunk_time: MAX_LATENCY,
            last_chunk: None,
        };
        let mut sources = vec![source; peer_count];
        for member in own_group {
            sources[member.to_usize()].latency = INITIAL_GROUP_LATENCY;
        }
        Self {
            own_index,
            sources,
            rate_limit: REQUESTING_LIMIT,
            pending: Vec::new(),
            expired: Vec::new(),
            block_window: Window::new(MAX_PENDING_SYNC_REQUESTS),
            chunk_window: Window::new(MIN_WINDOW),
            awaited_request: None,
            failed_peers: BTreeSet::new(),
            expected_response_time: Duration::ZERO,
            fastest_chunk_time: Duration::ZERO,
        }
    }

    /// While a chunk is in transit, the timeout also allows for the chunk time of the fastest peer. A peer without one
    /// may be the only honest one, and counts as instant.
    pub(super) fn set_expected_response_time(&mut self, response_time: Duration, context: &Context) {
        let (reachable, now) = (context.peers.get_all_reachable(), context.now.monotonic);
        let chunk_time = self.find_longest_chunk_wait(|_| true, now).and_then(|wait| {
            let peers = (0..self.sources.len() as u16).map(ValidatorIndex);
            let peers = peers.filter(|peer| reachable[peer.to_usize()] && *peer != self.own_index);
            peers.map(|peer| self.estimate_chunk_time(peer, now)).fold(Some(wait), Option::min)
        });
        (self.expected_response_time, self.fastest_chunk_time) =
            (response_time, chunk_time.unwrap_or_default());
    }

    pub(super) fn get_chunk_time(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.sources[peer.to_usize()].chunk_time
    }

    /// Before the first chunk of `peer`, returns the wait for it so far.
    fn estimate_chunk_time(&self, peer: ValidatorIndex, now: MonotonicTime) -> Option<Duration> {
        self.get_chunk_time(peer).or_else(|| self.find_longest_chunk_wait(|other| other == peer, now))
    }

    fn find_longest_chunk_wait(
        &self,
        is_match: impl Fn(ValidatorIndex) -> bool,
        now: MonotonicTime,
    ) -> Option<Duration> {
        let attempts = self.pending.iter().chain(&self.expired);
        let attempts =
            attempts.filter(|it| matches!(it.request, SyncRequest::Chunk { .. }) && is_match(it.peer));
        attempts.map(|attempt| now - attempt.sent_at).max()
    }

    /// Sends `request` outside the window, and without a timeout.
    pub(super) fn send_probe(&mut self, request: SyncRequest, peer: ValidatorIndex, context: &mut Context) {
        let (sent_at, pending_count) = (context.now.monotonic, self.pending.len() + 1);
        self.expired.push(PendingRequest { request, peer, sent_at, pending_count });
        context.send_message(vec![peer], Message::SyncRequest(request));
    }

    /// Forgets the expired requests that a closed connection has lost.
    pub(super) fn retain_peers(&mut self, is_connected: impl Fn(ValidatorIndex) -> bool) {
        self.expired.retain(|expired| is_connected(expired.peer));
    }

    fn get_window_mut(&mut self, request: SyncRequest) -> &mut Window {
        if matches!(request, SyncRequest::Block(_)) { &mut self.block_window } else { &mut self.chunk_window }
    }

    pub(super) fn get_awaited_request(&self) -> Option<SyncRequest> {
        self.awaited_request
    }

    pub(super) fn set_awaited_request(&mut self, request: SyncRequest) {
        if self.awaited_request.replace(request) != Some(request) {
            self.failed_peers.clear();
        }
    }

    /// Whether `request` is awaited and has sources, and each of them has failed to answer it.
    pub(super) fn has_failed_everywhere(&self, request: SyncRequest, context: &Context) -> bool {
        if self.awaited_request != Some(request) {
            return false;
        }
        let peers = (0..self.sources.len() as u16).map(ValidatorIndex);
        let mut sources = peers.filter(|peer| is_source(*peer, request, context)).peekable();
        sources.peek().is_some() && sources.all(|peer| self.failed_peers.contains(&peer))
    }

    /// Returns by how much slow answers have lengthened the timeout.
    pub(super) fn get_extra_delay(&self, context: &Context) -> Duration {
        self.get_timeout(context.peers.get_all_reachable()) - REQUEST_TIMEOUT
    }

    /// The fastest peer sets it, so that a Byzantine one cannot lengthen it while an honest one answers.
    fn get_timeout(&self, reachable: &[bool]) -> Duration {
        let sources = self.sources.iter().zip(reachable).filter(|(_, is_reachable)| **is_reachable);
        let response_time = sources.filter_map(|(source, _)| source.response_time).min();
        (2 * response_time.unwrap_or_default().max(self.expected_response_time))
            .clamp(REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT)
            .max(MAX_ANSWER_DELAY.min(2 * self.fastest_chunk_time))
    }

    /// Sends those of `requests` that are not pending or need a hedge. A run of one kind ends once its window is full or
    /// no peer is available.
    pub(super) fn send_requests(
        &mut self,
        requests: impl IntoIterator<Item = SyncRequest>,
        context: &mut Context,
    ) {
        let mut blocked_kind = None;
        for request in requests {
            let kind = Some(std::mem::discriminant(&request));
            if kind != blocked_kind
                && !self.send_request(request, context)
                && self.awaited_request != Some(request)
            {
                blocked_kind = kind;
            }
        }
    }

    /// Returns whether `request` is pending.
    fn send_request(&mut self, request: SyncRequest, context: &mut Context) -> bool {
        let (is_validator, now) = (context.role == Role::Validator, context.now.monotonic);
        self.rate_limit = scale_limit(REQUESTING_LIMIT, context.block_interval);
        let is_awaited = self.awaited_request == Some(request);
        let is_window_full = !is_awaited && self.pending.len() >= self.get_window_mut(request).size;
        let attempts = Vec::from_iter(self.pending.iter().filter(|pending| pending.request == request));
        if attempts.is_empty() && is_window_full || !attempts.is_empty() && is_validator {
            return !attempts.is_empty();
        }
        // The first upstream to prove a height gets its request, and could delay every block by a timeout.
        let max_wait = attempts.iter().map(|it| (now - it.sent_at).saturating_sub(MIN_HEDGE_DELAY) / 2).min();
        if max_wait == Some(Duration::ZERO) {
            return true;
        }
        // The latency of a peer may stem from a small block, or from a denial.
        let max_chunk_time = max_wait.filter(|_| matches!(request, SyncRequest::Chunk { .. }));
        let skips_failed_peers = is_awaited && !self.has_failed_everywhere(request, context);
        let is_eligible = |peer: ValidatorIndex| {
            is_source(peer, request, context)
                && !(skips_failed_peers && self.failed_peers.contains(&peer))
                && attempts.iter().all(|attempt| attempt.peer != peer)
                && max_chunk_time.is_none_or(|limit| self.estimate_chunk_time(peer, now) <= Some(limit))
        };
        let Some(peer) = self.select_peer(is_eligible, max_wait, now) else { return max_wait.is_some() };
        self.record_request(request, peer, now);
        context.send_message(vec![peer], Message::SyncRequest(request));
        true
    }

    /// Returns the available source with the shortest estimated wait, unless that exceeds `max_wait`.
    fn select_peer(
        &self,
        is_source: impl Fn(ValidatorIndex) -> bool,
        max_wait: Option<Duration>,
        now: MonotonicTime,
    ) -> Option<ValidatorIndex> {
        let source_count = self.sources.len();
        // Ties start after the own index, so that nodes that sync together load different peers.
        let indexes = (1..source_count).map(|offset| (self.own_index.to_usize() + offset) % source_count);
        let is_available = |index: &usize| {
            let source = &self.sources[*index];
            is_source(ValidatorIndex(*index as u16))
                && source.blocked_until <= now
                && source.limiter.has_capacity(self.rate_limit, now)
        };
        let (mut pending_counts, mut longest_waits) =
            (vec![0; source_count], vec![Duration::ZERO; source_count]);
        for PendingRequest { peer, sent_at, .. } in self.pending.iter().rev() {
            pending_counts[peer.to_usize()] += 1;
            longest_waits[peer.to_usize()] = now - *sent_at;
        }
        let estimate_wait = |index: &usize| {
            let source = &self.sources[*index];
            let latency = source.get_latency(now).max(longest_waits[*index]);
            // The oldest penalty wins a tie, so that repeated attempts reach every peer.
            (latency * (pending_counts[*index] as u32 + 1), source.penalized_at)
        };
        let index = indexes.filter(is_available).min_by_key(estimate_wait)?;
        let is_prompt = max_wait.is_none_or(|max_wait| estimate_wait(&index).0 <= max_wait);
        (is_prompt && pending_counts[index] < MAX_PENDING_SYNC_REQUESTS)
            .then_some(ValidatorIndex(index as u16))
    }

    fn record_request(&mut self, request: SyncRequest, peer: ValidatorIndex, now: MonotonicTime) {
        self.sources[peer.to_usize()].limiter.try_acquire(self.rate_limit, now);
        self.pending.push(PendingRequest {
            request,
            peer,
            sent_at: now,
            pending_count: self.pending.len() + 1,
        });
    }

    /// Removes all attempts of `request` at `peer`, and returns the first, to which a response belongs.
    fn take_request(&mut self, request: SyncRequest, peer: ValidatorIndex) -> Option<PendingRequest> {
        let is_match = |attempt: &mut PendingRequest| (attempt.request, attempt.peer) == (request, peer);
        let attempts = self.expired.extract_if(.., is_match).chain(self.pending.extract_if(.., is_match));
        attempts.min_by_key(|attempt| attempt.sent_at)
    }

    /// Returns the response time, if `peer` was sent `request`.
    pub(crate) fn record_answer(
        &mut self,
        request: SyncRequest,
        peer: ValidatorIndex,
        now: MonotonicTime,
    ) -> Option<Duration> {
        let pending = self.take_request(request, peer)?;
        let response_time = (now - pending.sent_at).max(Duration::from_millis(1));
        let source = &mut self.sources[peer.to_usize()];
        (source.latency, source.response_time, source.penalized_at) =
            (response_time, Some(response_time), None);
        let min_time = if let SyncRequest::Chunk { height, .. } = request {
            (source.chunk_time, source.last_chunk) = (Some(response_time), Some((height, now)));
            &mut source.min_chunk_time
        } else {
            &mut source.min_response_time
        };
        *min_time = response_time.min(*min_time);
        let target_time = TARGET_RESPONSE_TIME.max(2 * REQUEST_TIMEOUT.min(*min_time));
        let window = self.get_window_mut(request);
        window.answered_at = Some(now);
        let size = if response_time <= target_time {
            window.prompt_sent_at = window.prompt_sent_at.max(Some(pending.sent_at));
            window.size + 1
        } else if response_time <= 2 * target_time {
            // Random loss spreads the response times this far.
            window.size - usize::from(!window.is_overtaken(&pending))
        } else if window.is_overtaken(&pending) {
            window.size - 1
        } else {
            (pending.pending_count as f64 * target_time.div_duration_f64(response_time)) as usize
        };
        window.size = size.clamp(MIN_WINDOW, MAX_WINDOW);
        Some(response_time)
    }

    pub(crate) fn record_unavailable(
        &mut self,
        request: SyncRequest,
        peer: ValidatorIndex,
        now: MonotonicTime,
    ) {
        if let Some(pending) = self.take_request(request, peer) {
            // Otherwise one slow answer would set the timeout for as long as the peer lacks what is requested.
            let response_time = &mut self.sources[peer.to_usize()].response_time;
            *response_time = (*response_time).min(Some(now - pending.sent_at));
            self.failed_peers.extend((self.awaited_request == Some(request)).then_some(peer));
            self.sources[peer.to_usize()].blocked_until = now + UNAVAILABLE_BACKOFF;
            self.penalize_source(peer, UNAVAILABLE_BACKOFF, now);
        }
    }

    pub(crate) fn record_invalid_answer(&mut self, peer: ValidatorIndex, now: MonotonicTime) {
        self.failed_peers.insert(peer);
        self.penalize_source(peer, MAX_LATENCY, now);
    }

    fn penalize_source(&mut self, peer: ValidatorIndex, min_latency: Duration, now: MonotonicTime) {
        let source = &mut self.sources[peer.to_usize()];
        source.latency = (source.latency * 2).clamp(min_latency, MAX_LATENCY);
        source.penalized_at = Some(now);
    }

    /// Ends the requests that timed out or whose peer is unreachable, so that they are assigned again. Blocks from
    /// `prefetch_height` on are not needed soon.
    pub(crate) fn expire_requests(
        &mut self,
        reachable: &[bool],
        prefetch_height: Height,
        now: MonotonicTime,
    ) {
        let timeout = self.get_timeout(reachable);
        let last_chunks =
            self.sources.iter().enumerate().filter_map(|(index, it)| Some((index, it.last_chunk?)));
        let recent_chunks = Vec::from_iter(last_chunks.filter(|(_, (_, time))| now - *time < 2 * timeout));
        let is_expired = |pending: &mut PendingRequest| {
            let is_prefetch = match pending.request {
                SyncRequest::Block(height) => height >= prefetch_height,
                SyncRequest::Chunk { height, .. } => recent_chunks
                    .iter()
                    .any(|(index, chunk)| chunk.0 == height && *index != pending.peer.to_usize()),
                _ => false,
            };
            let factor = if is_prefetch { PREFETCH_TIMEOUT_FACTOR } else { 1 };
            now - pending.sent_at >= timeout * factor || !reachable[pending.peer.to_usize()]
        };
        let mut peers = Vec::new();
        for pending in Vec::from_iter(self.pending.extract_if(.., is_expired)) {
            let (source, wait) = (&mut self.sources[pending.peer.to_usize()], now - pending.sent_at);
            source.response_time = source.response_time.map(|response_time| response_time.max(wait));
            // The answer may be queued on a slow link. While answers arrive, their response times set the window.
            let answered_at = self.get_window_mut(pending.request).answered_at;
            if wait >= timeout && answered_at.is_none_or(|time| now - time >= timeout) {
                (self.block_window.size, self.chunk_window.size) = (MIN_WINDOW, MIN_WINDOW);
            }
            self.failed_peers.extend((self.awaited_request == Some(pending.request)).then_some(pending.peer));
            peers.push(pending.peer);
            self.expired.push(pending);
        }
        self.expired.retain(|expired| now - expired.sent_at < MAX_ANSWER_DELAY);
        self.failed_peers.retain(|peer| reachable[peer.to_usize()]);
        peers.sort_unstable();
        peers.dedup();
        peers.into_iter().for_each(|peer| self.penalize_source(peer, REQUEST_TIMEOUT, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fastest_peer_gets_no_more_requests_than_it_queues() {
        let mut downloader = Downloader::new(4, &[ValidatorIndex(1)], ValidatorIndex(0));
        let assign_block = |height| {
            let (request, now) = (SyncRequest::Block(Height(height)), MonotonicTime(0));
            downloader
                .select_peer(|_| true, None, now)
                .inspect(|peer| downloader.record_request(request, *peer, now))
        };
        let peers = Vec::from_iter((1..=54).filter_map(assign_block));
        assert_eq!(peers, [ValidatorIndex(1); MAX_PENDING_SYNC_REQUESTS]);
    }

    /// A manifest with a false chunk count makes the chunks of every honest peer invalid.
    #[test]
    fn penalized_honest_peer_is_asked_again_while_others_stall() {
        let own_group: Vec<_> = (0..25).map(ValidatorIndex).collect();
        let (mut downloader, reachable) = (Downloader::new(100, &own_group, ValidatorIndex(0)), [true; 100]);
        let honest_peers = 34..100;
        let mut now = MonotonicTime(0);
        honest_peers.clone().for_each(|peer| downloader.record_invalid_answer(ValidatorIndex(peer), now));
        let is_asked = (0..=33).any(|_| {
            now = now + REQUEST_TIMEOUT;
            downloader.expire_requests(&reachable, Height(2), now);
            assert!(downloader.pending.is_empty(), "a pending request would prevent the next attempt");
            let peer = downloader.select_peer(|_| true, None, now).expect("expected an available peer");
            downloader.record_request(SyncRequest::Block(Height(1)), peer, now);
            honest_peers.contains(&peer.0)
        });
        assert!(is_asked, "34 attempts went to the 33 stalling peers");
    }
}
