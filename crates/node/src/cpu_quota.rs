//! Bounds the CPU time that each peer's messages on one channel cost. A peer over its quota is not read for a
//! while, so nothing is dropped and TCP slows that peer alone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_engine::{PeerTable, VerificationWork, combines_votes};
use jonquil_types::{Height, TokenBucket, Topology, ValidatorHistory, ValidatorIndex};

/// Estimates, including the engine's work. They are not measured, so a busy machine throttles nobody.
const MESSAGE_COST: Duration = Duration::from_micros(5);
/// Decrypting, decoding and copying.
const BYTE_COST: Duration = Duration::from_nanos(4);
/// Hashing and indexing one gossip batch or header, also an empty one.
const ITEM_COST: Duration = Duration::from_micros(2);
const CACHED_SIGNATURE_COST: Duration = Duration::from_micros(1);
const NEW_SIGNATURE_COST: Duration = Duration::from_micros(20);
/// A forged signature fails its whole batch, whose signatures are then verified singly.
const INVALID_MESSAGE_MULTIPLIER: u32 = 10;
/// The peers share this fraction of one core equally.
const BASE_CORE_FRACTION: f64 = 0.5;
/// A member of the own group also relays votes. Its extra share covers this many equal shares of all
/// votes: there are two relays per vote, and a relay also takes the turns of unusable members.
const RELAY_SHARE_MULTIPLIER: f64 = 20.0;
/// The same for the votes of its group that a validator of a large set combines.
const COMBINED_SHARE_MULTIPLIER: f64 = 8.0;
const MIN_BLOCK_INTERVAL: Duration = Duration::from_millis(1);
/// A peer may be ahead of its rate by this duration, and by `BURST_CERTIFICATE_COUNT` new certificates.
const BURST_DURATION: Duration = Duration::from_secs(1);
const BURST_CERTIFICATE_COUNT: u32 = 4;

#[derive(Clone, Copy, Default)]
pub(crate) struct MessageSize {
    pub(crate) byte_count: usize,
    /// The result of `Message::count_items`.
    pub(crate) item_count: usize,
}

#[derive(Clone)]
struct Bucket {
    core_fraction: f64,
    tokens: TokenBucket<Instant>,
}

#[derive(Clone)]
pub(crate) struct CpuQuota {
    table: Arc<PeerTable>,
    genesis_interval: Duration,
    burst_cost: Duration,
    /// The buckets have the indexes of `table`.
    buckets: Vec<Bucket>,
}

impl CpuQuota {
    pub(crate) fn new(table: Arc<PeerTable>, genesis_interval: Duration, now: Instant) -> Self {
        let (validators, own_index) = (&table.get_committee().validators, table.get_own_index());
        let (topology, count) = (Topology::new(validators), validators.get_count());
        let group = if table.is_validator(own_index) { topology.get_group(own_index) } else { &[] };
        let certificate_cost = NEW_SIGNATURE_COST * count as u32;
        let block_interval = table.get_committee().get_block_interval(genesis_interval);
        let vote_fraction = (certificate_cost * 2).div_duration_f64(block_interval.max(MIN_BLOCK_INTERVAL));
        let combined_fraction =
            if combines_votes(&topology) { vote_fraction * COMBINED_SHARE_MULTIPLIER } else { 0.0 };
        let bucket = Bucket {
            core_fraction: (BASE_CORE_FRACTION + combined_fraction) / count as f64,
            tokens: TokenBucket::new(now),
        };
        let mut buckets = vec![bucket; table.get_peer_count()];
        for member in group {
            buckets[member.to_usize()].core_fraction +=
                vote_fraction * RELAY_SHARE_MULTIPLIER / group.len() as f64;
        }
        Self { table, genesis_interval, burst_cost: certificate_cost * BURST_CERTIFICATE_COUNT, buckets }
    }

    /// Starts again with the shares of the latest set, if it has changed.
    pub(crate) fn follow_history(&mut self, history: Arc<ValidatorHistory>, now: Instant) {
        if history.get_epoch() > self.table.get_committee().epoch {
            let table = PeerTable::new(history, self.table.get_own_peer().public_key, Height(0));
            *self = Self::new(Arc::new(table), self.genesis_interval, now);
        }
    }

    /// Returns how long the peer with the mesh index `peer` must not be read.
    pub(crate) fn charge_message(
        &mut self,
        peer: ValidatorIndex,
        work: VerificationWork,
        size: MessageSize,
        is_valid: bool,
        now: Instant,
    ) -> Duration {
        // The session of any other peer is being closed.
        let Some(peer) = self.table.find_index(peer) else { return Duration::ZERO };
        let cost = MESSAGE_COST
            + BYTE_COST * size.byte_count as u32
            + ITEM_COST * size.item_count as u32
            + CACHED_SIGNATURE_COST * work.cached_signature_count
            + NEW_SIGNATURE_COST * work.new_signature_count;
        let cost = if is_valid { cost } else { cost * INVALID_MESSAGE_MULTIPLIER };
        let Bucket { core_fraction, tokens } = &mut self.buckets[peer.to_usize()];
        tokens.add_cost(cost.div_f64(*core_fraction), now);
        tokens.get_debt(now).saturating_sub(BURST_DURATION + self.burst_cost.div_f64(*core_fraction))
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::build_genesis;

    use super::*;

    const VOTE_BYTES: usize = 144;

    fn build_quota(validator_count: u32, interval_ms: u64, now: Instant) -> CpuQuota {
        let interval = Duration::from_millis(interval_ms);
        let genesis = build_genesis(0, validator_count as usize, interval, Default::default());
        let (history, own_key) =
            (ValidatorHistory::from_genesis(&genesis), genesis.validators.as_slice()[0].public_key);
        CpuQuota::new(Arc::new(PeerTable::new(Arc::new(history), own_key, Height(0))), interval, now)
    }

    fn build_work(new_signature_count: u32, cached_signature_count: u32) -> VerificationWork {
        VerificationWork { new_signature_count, cached_signature_count }
    }

    #[test]
    fn flood_is_limited_to_the_share_of_its_sender() {
        for (byzantine, is_valid, expected_rates) in
            [(99, true, 240..260), (1, true, 1030..1070), (99, false, 24..28)]
        {
            let start = Instant::now();
            let (mut quota, mut now, mut signature_count) = (build_quota(100, 200, start), start, 0);
            while now - start < Duration::from_secs(100) {
                now += quota.charge_message(
                    ValidatorIndex(byzantine),
                    build_work(150, 0),
                    MessageSize::default(),
                    is_valid,
                    now,
                );
                signature_count += 150;
                assert_eq!(
                    quota.charge_message(
                        ValidatorIndex(98),
                        build_work(1, 0),
                        MessageSize::default(),
                        true,
                        now
                    ),
                    Duration::ZERO
                );
            }
            assert!(expected_rates.contains(&(signature_count / 100)), "{signature_count} signatures");
        }
    }

    #[test]
    fn large_messages_are_limited_by_their_bytes() {
        let start = Instant::now();
        let (mut quota, mut now) = (build_quota(100, 200, start), start);
        for _ in 0..100 {
            let size = MessageSize { byte_count: 1_250_000, item_count: 0 };
            now += quota.charge_message(ValidatorIndex(99), build_work(0, 1), size, true, now);
        }
        assert_eq!((now - start).as_secs(), 97);
    }

    #[test]
    fn honest_gossip_is_never_throttled() {
        for (count, interval_ms) in [(4, 40), (100, 40), (100, 400), (400, 130)] {
            let start = Instant::now();
            let mut quota = build_quota(count, interval_ms, start);
            for tick in 0..1000 {
                // A remote origin publishes 13 or 32 MB/s, and a member relays a batch of every origin in every tick.
                let remote_messages = std::iter::repeat_n((count - 1, 1), if count > 100 { 8 } else { 20 });
                for (peer, item_count) in remote_messages.chain([(1, count as usize)]) {
                    let (size, now) =
                        (MessageSize { byte_count: 0, item_count }, start + Duration::from_millis(40 * tick));
                    let pause =
                        quota.charge_message(ValidatorIndex(peer as u16), build_work(0, 0), size, true, now);
                    assert_eq!(pause, Duration::ZERO, "peer {peer} of {count}, tick {tick}");
                }
            }
        }
    }

    #[test]
    fn honest_peers_are_never_throttled() {
        for (count, interval_ms) in [(8, 2), (32, 10), (100, 100), (400, 130)] {
            let start = Instant::now();
            let mut quota = build_quota(count, interval_ms, start);
            for height in 0..1000 {
                // Two votes, two shards and a heartbeat; sometimes a certificate of unseen votes.
                let mut messages = [(1, 0), (1, 0), (1, 0), (0, 1), (0, 0)].to_vec();
                messages.extend((height % 200 == 0).then_some((count, 0)));
                let now = start + Duration::from_millis(height * interval_ms);
                let mut check_message = |peer: u32, (new_count, cached_count)| {
                    let work = build_work(new_count, cached_count);
                    let byte_count = VOTE_BYTES * (1 + new_count + cached_count) as usize;
                    let size = MessageSize { byte_count, item_count: 0 };
                    let pause = quota.charge_message(ValidatorIndex(peer as u16), work, size, true, now);
                    assert_eq!(pause, Duration::ZERO, "peer {peer} of {count}, height {height}");
                };
                for message in messages {
                    check_message(1, message);
                    check_message(count - 1, message);
                }
                // The group member relays half of all votes, as it does behind 5 unreachable members.
                check_message(1, (count, 0));
            }
        }
    }
}
