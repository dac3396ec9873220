//! Measures the round trip to each validator and the offset of its clock, as NTP does.
//!
//! The results only time proposals and gossip, and reveal a wrong clock. No vote and no block time depends on them.

use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{MonotonicTime, Now, Timestamp, Topology, ValidatorIndex};

/// Applies to another group until one of its members has replied.
const INITIAL_REMOTE_ROUND_TRIP: Duration = Duration::from_millis(150);
/// Bounds the effect of a group in which most members delay their replies.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Sample {
    round_trip: Duration,
    /// The peer's wall clock at `MonotonicTime(0)`, so that a step of the own wall clock changes no sample.
    clock_origin: Timestamp,
}

#[derive(Clone, Copy, Default)]
struct Link {
    probed_at: Option<MonotonicTime>,
    awaits_reply: bool,
    sample: Option<Sample>,
}

pub(crate) struct LinkDelays {
    topology: Arc<Topology>,
    own_index: ValidatorIndex,
    /// The links are indexed by validator.
    links: Vec<Link>,
    /// The median of the members' newest samples, by group.
    round_trips: Vec<Duration>,
    /// Each validator's own `round_trips`, or nothing before its first reply.
    reported_round_trips_ms: Vec<Vec<u16>>,
    /// The median `Sample::clock_origin`, including the own one.
    median_clock_origin: Option<Timestamp>,
}

/// Returns the lower median.
pub(crate) fn find_median<T: Ord + Copy>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

fn compute_clock_origin(now: Now) -> Timestamp {
    now.wall - (now.monotonic - MonotonicTime(0))
}

impl LinkDelays {
    pub(crate) fn new(topology: Arc<Topology>, own_index: ValidatorIndex) -> Self {
        let groups = topology.get_groups().iter();
        let round_trips =
            groups.map(|group| INITIAL_REMOTE_ROUND_TRIP * u32::from(!group.contains(&own_index))).collect();
        let links = vec![Link::default(); topology.get_validator_count()];
        let reported_round_trips_ms = vec![Vec::new(); links.len()];
        Self { topology, own_index, links, round_trips, reported_round_trips_ms, median_clock_origin: None }
    }

    /// Returns the recipients of a `Message::DelayProbe` with the time `now`: up to `max_count` peers that have become
    /// reachable, or else the one with the oldest probe. Call it on each tick.
    pub(crate) fn start_probes(
        &mut self,
        reachable: &[bool],
        max_count: usize,
        now: MonotonicTime,
    ) -> Vec<ValidatorIndex> {
        let mut peers = Vec::new();
        for (peer, link) in (0..).map(ValidatorIndex).zip(&mut self.links) {
            if !reachable[peer.to_usize()] {
                *link = Link::default();
            } else if peer != self.own_index {
                peers.push((link.probed_at, peer));
            }
        }
        // Neighbours in this order are in different groups, and differ by prober.
        peers.sort_by_key(|(probed_at, peer)| (*probed_at, (peer.0 + self.own_index.0).reverse_bits()));
        peers.truncate(peers.partition_point(|(probed_at, _)| probed_at.is_none()).clamp(1, max_count));
        for (_, peer) in &peers {
            let link = &mut self.links[peer.to_usize()];
            // In a small set, the turn of a peer returns before its reply.
            if !link.awaits_reply || link.probed_at < Some(now - MAX_ROUND_TRIP) {
                (link.probed_at, link.awaits_reply) = (Some(now), true);
            }
        }
        let peers = peers.into_iter().map(|(_, peer)| peer);
        peers.filter(|peer| self.links[peer.to_usize()].probed_at == Some(now)).collect()
    }

    /// Ignores all but the first reply to the newest probe. `peer_time` is the wall clock of `peer` at its reply.
    pub(crate) fn record_reply(
        &mut self,
        peer: ValidatorIndex,
        probed_at: MonotonicTime,
        peer_time: Timestamp,
        now: Now,
    ) {
        let link = &mut self.links[peer.to_usize()];
        if link.probed_at != Some(probed_at) || !std::mem::take(&mut link.awaits_reply) {
            return;
        }
        let round_trip = (now.monotonic - probed_at).min(MAX_ROUND_TRIP);
        let reading = Now { monotonic: now.monotonic - round_trip / 2, wall: peer_time };
        link.sample = Some(Sample { round_trip, clock_origin: compute_clock_origin(reading) });
        let members = self.topology.get_group(peer).iter();
        let round_trips = members.filter_map(|member| Some(self.links[member.to_usize()].sample?.round_trip));
        self.round_trips[self.topology.get_group_index(peer)] =
            find_median(round_trips).unwrap_or(round_trip);
        let origins = self.links.iter().filter_map(|link| Some(link.sample?.clock_origin));
        self.median_clock_origin = find_median(origins.chain([compute_clock_origin(now)]));
    }

    /// Returns the median of the group of `validator`, or zero for this validator. It includes the waits for both
    /// engine threads.
    pub(crate) fn get_round_trip(&self, validator: ValidatorIndex) -> Duration {
        self.round_trips[self.topology.get_group_index(validator)] * u32::from(validator != self.own_index)
    }

    pub(crate) fn list_round_trips_ms(&self) -> Vec<u16> {
        self.round_trips.iter().map(|round_trip| round_trip.as_millis() as u16).collect()
    }

    pub(crate) fn record_reported_round_trips(&mut self, peer: ValidatorIndex, round_trips_ms: Vec<u16>) {
        if round_trips_ms.len() == self.round_trips.len() {
            self.reported_round_trips_ms[peer.to_usize()] = round_trips_ms;
        }
    }

    /// Returns how much later a message of `origin` arrives here through `intermediary` than directly. A false report
    /// changes only the results for its own sender as `origin`.
    pub(crate) fn estimate_detour(&self, origin: ValidatorIndex, intermediary: ValidatorIndex) -> Duration {
        let (direct, last_hop) = (self.get_round_trip(origin), self.get_round_trip(intermediary));
        let reported =
            self.reported_round_trips_ms[origin.to_usize()].get(self.topology.get_group_index(intermediary));
        let first_hop = reported.map_or(direct + last_hop, |it| Duration::from_millis((*it).into()));
        (first_hop + last_hop).saturating_sub(direct) / 2
    }

    /// Returns the one-way delay between the groups of `first` and `second`, from the median of what the members of both report.
    pub(crate) fn estimate_delay(&self, first: ValidatorIndex, second: ValidatorIndex) -> Duration {
        let iter_reports = |from, to| {
            let (members, index) = (self.topology.get_group(from).iter(), self.topology.get_group_index(to));
            members.filter_map(move |member| self.reported_round_trips_ms[member.to_usize()].get(index))
        };
        let reports = iter_reports(first, second).chain(iter_reports(second, first));
        // The first reports of an epoch precede the measurements.
        let round_trips = reports
            .map(|ms| Duration::from_millis((*ms).into()))
            .filter(|it| *it != INITIAL_REMOTE_ROUND_TRIP);
        let default = INITIAL_REMOTE_ROUND_TRIP * u32::from(!self.topology.is_same_group(first, second));
        find_median(round_trips)
            .unwrap_or(default)
            .min(self.get_round_trip(first) + self.get_round_trip(second))
            / 2
    }

    /// Returns `estimate_delay` for each two of `regions`.
    pub(crate) fn build_delay_matrix(&self, regions: &[Vec<ValidatorIndex>]) -> Vec<Vec<Duration>> {
        regions
            .iter()
            .map(|from| regions.iter().map(|to| self.estimate_delay(from[0], to[0])).collect())
            .collect()
    }

    /// Returns `now` with the median of the reachable validators' clocks as its wall time.
    pub(crate) fn read_median_clock(&self, now: Now) -> Now {
        let origin = self.median_clock_origin.unwrap_or(compute_clock_origin(now));
        Now { wall: origin + (now.monotonic - MonotonicTime(0)), ..now }
    }

    /// Returns the distance of the clock of `validator` from the median clock, or zero if that is unknown.
    pub(crate) fn get_clock_error(&self, validator: ValidatorIndex, now: Now) -> Duration {
        self.convert_time(validator, now.wall, now).get_distance(now.wall)
    }

    /// Converts `time` from the clock of `validator` to the median clock.
    pub(crate) fn convert_time(&self, validator: ValidatorIndex, time: Timestamp, now: Now) -> Timestamp {
        let sample = self.links[validator.to_usize()].sample;
        let own_origin = (validator == self.own_index).then(|| compute_clock_origin(now));
        let origins = self.median_clock_origin.zip(own_origin.or(sample.map(|it| it.clock_origin)));
        origins.map_or(time, |(median, origin)| time + (median - origin) - (origin - median))
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::build_genesis;

    use super::*;

    const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);

    fn read_clocks(time_ms: u64, error_ms: u64) -> Now {
        let wall = START_TIME + Duration::from_millis(time_ms + error_ms);
        Now { monotonic: MonotonicTime(time_ms * 1000), wall }
    }

    /// Returns the state of validator 0 among four groups of three.
    fn build_link_delays() -> LinkDelays {
        let genesis = build_genesis(0, 12, Duration::ZERO, Default::default());
        LinkDelays::new(Arc::new(Topology::new(&genesis.validators)), ValidatorIndex(0))
    }

    #[test]
    fn medians_ignore_a_minority_of_false_replies_and_a_wrong_own_clock() {
        let mut delays = build_link_delays();
        let byzantine_peers = Vec::from_iter(delays.topology.get_groups()[1..].iter().map(|group| group[0]));
        for peer in delays.start_probes(&[true; 12], 12, MonotonicTime(0)) {
            let (peer_time, reply_time_ms) = match byzantine_peers.contains(&peer) {
                true => (Timestamp(u64::MAX), 400),
                false => (read_clocks(30, 0).wall, 60),
            };
            delays.record_reply(peer, MonotonicTime(0), peer_time, read_clocks(reply_time_ms, 2000));
            delays.record_reply(peer, MonotonicTime(0), Timestamp(0), read_clocks(450, 2000));
        }
        let (now, expected) = (read_clocks(500, 2000), read_clocks(500, 0));
        assert_eq!(delays.get_round_trip(byzantine_peers[0]), Duration::from_millis(60));
        assert_eq!(delays.read_median_clock(now), expected);
        assert_eq!(delays.convert_time(ValidatorIndex(0), now.wall, now), expected.wall);
    }

    #[test]
    fn probes_visit_each_reachable_peer_in_turn_and_wait_for_its_reply() {
        let (mut delays, mut reachable) = (build_link_delays(), [true; 12]);
        reachable[5] = false;
        assert_eq!(delays.start_probes(&reachable, 12, MonotonicTime(0)).len(), 10);
        assert_eq!(delays.start_probes(&reachable, 12, MonotonicTime(50_000)), []);
        let times = (0..10).map(|tick| MonotonicTime(1_000_000 + tick));
        let mut peers: Vec<_> = times.flat_map(|time| delays.start_probes(&reachable, 12, time)).collect();
        peers.sort();
        assert_eq!(peers, [1, 2, 3, 4, 6, 7, 8, 9, 10, 11].map(ValidatorIndex));
    }
}
