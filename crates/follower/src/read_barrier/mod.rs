//! The read barrier: evidence, free of clocks, that a height is at or above every block that was confirmed before a
//! call. `docs/protocol.md` describes it.
//!
//! The requests of local calls and of followers are collected into rounds. The nonce of a round is the root of a hash
//! tree over one random leaf and the followers' nonces, so one quorum of claims proves its freshness to all of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_engine::{ReadQuorum, Verifier, compute_probe_interval};
use jonquil_types::{Committee, Hash, Height, hash_value};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

/// The requests of a round fail at this age. The value is below the request timeout of the client library.
pub(crate) const ROUND_TIMEOUT: Duration = Duration::from_millis(1250);
/// While a call waits, a new round follows after this time, because a probe can be lost or meet a new epoch.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A probe that has passed this many followers is dropped, which ends its way around a cycle.
const MAX_HOP_COUNT: u8 = 8;
/// A follower's interval is the validators' divided by this, so that the waits of several tiers add little.
const FOLLOWER_INTERVAL_DIVISOR: u32 = 4;
const MIN_FOLLOWER_INTERVAL: Duration = Duration::from_millis(10);
/// A Byzantine upstream can pad a path until a later follower drops it. A round therefore stays open after a longer path
/// than this, for a proof with at most half of that length.
const MAX_FINAL_PATH_LENGTH: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadProbe {
    pub nonce: Hash,
    /// The number of followers that have passed on the nearest request of the round.
    pub hop_count: u8,
}

/// The answer to the [`ReadProbe`] with `nonce`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReadProof {
    pub nonce: Hash,
    /// The siblings on the way from `nonce` to the nonce that the validators have signed.
    pub path: Vec<Hash>,
    pub quorum: Arc<ReadQuorum>,
}

#[derive(Default)]
pub struct ReadBarrier {
    rounds: Mutex<Rounds>,
    request_signal: Notify,
}

#[derive(Default)]
struct Rounds {
    /// The requests for which no probe has been sent.
    next: Option<Requests>,
    /// The rounds without a proof, oldest first.
    open: VecDeque<Round>,
}

struct Requests {
    expires_at: Instant,
    calls: Vec<oneshot::Sender<Height>>,
    probes: Vec<OpenProbe>,
}

struct OpenProbe {
    probe: ReadProbe,
    proofs: mpsc::Sender<ReadProof>,
    /// Counts the probe against the capacity of `proofs` until its first answer.
    permit: Option<mpsc::OwnedPermit<ReadProof>>,
}

struct Round {
    requests: Requests,
    /// The levels of the hash tree, from the leaves to the root. The leaves begin with the nonces of the probes.
    levels: Vec<Vec<Hash>>,
    max_path_length: usize,
}

/// The order of the children is not hashed, since the tree only has to depend on each leaf.
fn hash_children(left: Hash, right: Hash) -> Hash {
    hash_value("read_probe", &(left.min(right), left.max(right)))
}

impl ReadProof {
    pub(crate) fn is_valid(&self, committee: &Committee) -> bool {
        self.quorum.is_valid(self.path.iter().copied().fold(self.nonce, hash_children), committee)
    }
}

impl Default for Requests {
    fn default() -> Self {
        Self { expires_at: Instant::now() + ROUND_TIMEOUT, calls: Vec::new(), probes: Vec::new() }
    }
}

impl Round {
    fn new(requests: Requests) -> Self {
        let nonces = requests.probes.iter().map(|open| open.probe.nonce);
        let mut levels = vec![Vec::from_iter(nonces.chain([Hash(rand::random())]))];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents = level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(hash_children));
            levels.push(parents.collect());
        }
        Self { requests, levels, max_path_length: usize::MAX }
    }

    fn get_nonce(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    fn needs_proof(&self, proof: &ReadProof) -> bool {
        self.get_nonce() == proof.nonce && proof.path.len() <= self.max_path_length
    }

    fn send_proofs(&mut self, proof: &ReadProof) {
        for (index, OpenProbe { probe, proofs, permit }) in self.requests.probes.iter_mut().enumerate() {
            let levels = self.levels.iter().enumerate();
            let siblings = levels.filter_map(|(depth, level)| level.get((index >> depth) ^ 1));
            let path = siblings.chain(&proof.path).copied().collect();
            *permit = None;
            _ = proofs.try_send(ReadProof { nonce: probe.nonce, path, quorum: proof.quorum.clone() });
        }
    }
}

impl Rounds {
    /// Drops the expired rounds, and returns the probe of a new one if any request needs it.
    fn start_round(&mut self) -> Option<ReadProbe> {
        self.open.retain(|round| round.requests.expires_at > Instant::now());
        let mut all_requests = self.open.iter().map(|round| &round.requests).chain(&self.next);
        let has_call = all_requests.any(|requests| requests.calls.iter().any(|call| !call.is_closed()));
        let requests = self.next.take().unwrap_or_default();
        let hop_counts = requests.probes.iter().map(|open| open.probe.hop_count + 1);
        let hop_count = hop_counts.chain(has_call.then_some(0)).min()?;
        let round = Round::new(requests);
        let probe = ReadProbe { nonce: round.get_nonce(), hop_count };
        self.open.push_back(round);
        Some(probe)
    }
}

impl ReadBarrier {
    /// The receiver gets a height that no earlier certificate exceeds, or fails after `ROUND_TIMEOUT`.
    pub fn request_height(&self) -> oneshot::Receiver<Height> {
        let (sender, receiver) = oneshot::channel();
        self.rounds.lock().next.get_or_insert_default().calls.push(sender);
        self.request_signal.notify_one();
        receiver
    }

    /// Answers a follower's `probe` on `proofs`, unless the capacity of that channel is used up by open probes.
    pub(crate) fn request_proof(&self, probe: ReadProbe, proofs: &mpsc::Sender<ReadProof>) {
        if probe.hop_count < MAX_HOP_COUNT
            && let Ok(permit) = proofs.clone().try_reserve_owned()
        {
            let open = OpenProbe { probe, proofs: proofs.clone(), permit: Some(permit) };
            self.rounds.lock().next.get_or_insert_default().probes.push(open);
            self.request_signal.notify_one();
        }
    }

    pub(crate) fn needs_proof(&self, proof: &ReadProof) -> bool {
        self.rounds.lock().open.iter().any(|round| round.needs_proof(proof))
    }

    /// `proof` is valid for `committee`, which is the latest one of a node that has committed the claimed height.
    pub fn complete_round(&self, proof: &ReadProof, committee: &Committee) {
        let open = &mut self.rounds.lock().open;
        let Some(index) = open.iter().position(|round| round.needs_proof(proof)) else { return };
        let height = proof.quorum.get_claimed_height().max(committee.first_height - 1);
        // The nonce is also newer than the calls of the earlier rounds.
        for call in open.range_mut(..=index).flat_map(|round| round.requests.calls.drain(..)) {
            _ = call.send(height);
        }
        open[index].send_proofs(proof);
        open[index].max_path_length = proof.path.len() / 2;
        if proof.path.len() <= MAX_FINAL_PATH_LENGTH {
            open.remove(index);
        }
    }

    /// Passes the probe of each round to `send_probe`, at a bounded rate. Never returns.
    pub async fn run_rounds(
        self: Arc<Self>,
        verifier: Arc<Verifier>,
        is_validator: bool,
        send_probe: impl Fn(ReadProbe),
    ) {
        loop {
            let delay = self.rounds.lock().open.front().map_or(Duration::MAX, |oldest| {
                RETRY_INTERVAL.min(oldest.requests.expires_at - Instant::now())
            });
            _ = timeout(delay, self.request_signal.notified()).await;
            let Some(probe) = self.rounds.lock().start_round() else { continue };
            send_probe(probe);
            let interval = compute_probe_interval(verifier.get_history().get_latest());
            let follower_interval = MIN_FOLLOWER_INTERVAL.max(interval / FOLLOWER_INTERVAL_DIVISOR);
            sleep(if is_validator { interval } else { follower_interval }).await;
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
