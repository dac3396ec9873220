//! State that outlives any one block: identity, round-trip estimates, serving quotas and counters.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{BlockId, Height, MonotonicTime, PeerRateLimiter, Topology, ValidatorIndex, hash_value};

use crate::serving::SERVING_LIMIT;
use crate::{BlockKey, Context, PropagationConfig};

const INITIAL_GROUP_ROUND_TRIP: Duration = Duration::from_millis(3);
const INITIAL_REMOTE_ROUND_TRIP: Duration = Duration::from_millis(150);
/// Samples are capped, so that slow replies of faulty peers cannot inflate the timeouts without bound.
const MAX_GROUP_ROUND_TRIP: Duration = Duration::from_millis(30);
const MAX_REMOTE_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Allows for a peer whose engine thread is busy with its own reconstruction.
const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(4);
/// A vote shows that its signer holds a block only for this long, because the signer may restart.
const HOLDING_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct Environment {
    pub config: PropagationConfig,
    pub topology: Arc<Topology>,
    pub own_index: ValidatorIndex,
    pub limiter: PeerRateLimiter,
    pub statistics: Statistics,
    /// The flags are indexed by validator.
    pub is_avoided: Vec<bool>,
    /// The first proposer of each height in flight.
    pub proposers: BTreeMap<Height, ValidatorIndex>,
    seed: u64,
    /// Smoothed round trip to each group.
    round_trips: Vec<Duration>,
    /// The block that each peer last voted for, and when that became known.
    holdings: BTreeMap<ValidatorIndex, (BlockKey, MonotonicTime)>,
}

jonquil_types::define_counters! {
    pub(crate) struct Statistics {
        proposals_sent,
        proposer_bytes,
        repaired_txs,
        repaired_txs_from_proposer,
        fragment_broadcast_txs,
        short_id_collisions,
        announcement_pulls,
        repair_timeouts,
        repair_escalations,
        rejected_copies,
        rate_limited_requests,
    }
}

impl Environment {
    pub fn new(
        config: PropagationConfig,
        topology: Arc<Topology>,
        own_index: ValidatorIndex,
        seed: u64,
    ) -> Self {
        let mut round_trips = vec![INITIAL_REMOTE_ROUND_TRIP; topology.get_groups().len()];
        round_trips[topology.get_group_index(own_index)] = INITIAL_GROUP_ROUND_TRIP;
        let (limiter, statistics) = (PeerRateLimiter::new(SERVING_LIMIT), Statistics::default());
        Self {
            is_avoided: vec![false; topology.get_validator_count()],
            proposers: BTreeMap::new(),
            config,
            topology,
            own_index,
            limiter,
            statistics,
            seed,
            round_trips,
            holdings: BTreeMap::new(),
        }
    }

    pub fn record_holding(&mut self, holder: ValidatorIndex, key: BlockKey, now: MonotonicTime) {
        if self.holdings.get(&holder).is_none_or(|(held_key, _)| *held_key != key) {
            self.holdings.insert(holder, (key, now));
        }
    }

    /// Returns whether `peer` has recently voted for the block of `key` or for one that implies its commit.
    pub fn is_holder(&self, peer: ValidatorIndex, key: BlockKey, now: MonotonicTime) -> bool {
        self.holdings.get(&peer).is_some_and(|&(held_key, time)| {
            now - time < HOLDING_DURATION
                && (held_key == key || held_key.height >= key.height + MAX_HEIGHT_WINDOW)
        })
    }

    /// Whether `validator` is in the set and is not this validator.
    pub fn is_peer(&self, validator: ValidatorIndex) -> bool {
        validator != self.own_index && validator.to_usize() < self.topology.get_validator_count()
    }

    pub fn is_group_member(&self, peer: ValidatorIndex) -> bool {
        self.topology.get_group_index(peer) == self.topology.get_group_index(self.own_index)
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.topology.get_validator_count() as u16).map(ValidatorIndex)
    }

    pub fn derive_salt(&self, block_id: BlockId) -> [u8; 16] {
        let digest = hash_value("short ID salt", &(self.seed, self.own_index, block_id));
        std::array::from_fn(|index| digest.0[index])
    }

    pub fn get_round_trip(&self, peer: ValidatorIndex) -> Duration {
        self.round_trips[self.topology.get_group_index(peer)]
    }

    pub fn record_round_trip(&mut self, peer: ValidatorIndex, sample: Duration) {
        let limit = if self.is_group_member(peer) { MAX_GROUP_ROUND_TRIP } else { MAX_REMOTE_ROUND_TRIP };
        let estimate = &mut self.round_trips[self.topology.get_group_index(peer)];
        *estimate = (*estimate * 3 + sample.min(limit)) / 4;
    }

    /// Time to wait for a short reply of `peer` before another peer is asked as well.
    pub fn get_hedge_timeout(&self, peer: ValidatorIndex) -> Duration {
        self.get_round_trip(peer) * 3 / 2 + PROCESSING_ALLOWANCE
    }

    /// Returns the validator to which `proposer` broadcasts a fragment. The proposer and a requester
    /// agree on it unless they disagree on reachability.
    pub fn find_fragment_holder(
        &self,
        block_id: BlockId,
        proposer: ValidatorIndex,
        fragment_index: usize,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let offset = compute_rotation_offset(block_id, fragment_index);
        let rank = offset.checked_rem(self.topology.get_validator_count() - 1)? as u16;
        let holder = ValidatorIndex(rank + u16::from(rank >= proposer.0));
        if context.is_reachable(holder) {
            return Some(holder);
        }
        let mut substitutes =
            self.iter_validators().filter(|peer| *peer != proposer && context.is_reachable(*peer));
        substitutes.nth(offset.checked_rem(substitutes.clone().count())?)
    }
}

/// Spreads the fragments of a block evenly over any list of validators, from a start that varies by block.
pub(crate) fn compute_rotation_offset(block_id: BlockId, fragment_index: usize) -> usize {
    usize::from(u16::from_le_bytes([block_id.0[0], block_id.0[1]])) + fragment_index
}
