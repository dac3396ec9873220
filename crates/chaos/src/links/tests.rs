use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::conditions::{LinkConditions, parse_rules};
use super::shaping::{BandwidthQueue, MAX_QUEUE_DELAY, PathState, REORDER_DELAY};
use super::topology::SiteTopology;

const PACKET_COUNT: u32 = 200_000;
const PACKET_INTERVAL: Duration = Duration::from_micros(100);
const US_DELAY: Duration = Duration::from_millis(32);

/// Nodes 0 and 1 are in us-east, 2 and 3 in us-west, and 6 and 7 in asia.
fn build_conditions(text: &str) -> anyhow::Result<LinkConditions> {
    let sites = SiteTopology::Reference.assign_sites(8);
    LinkConditions::from_topology(SiteTopology::Reference, &sites)?.apply_rules(&parse_rules(text)?, &sites)
}

/// Returns the delay of each packet from node 0 to node 2.
fn send_packets(rule: &str) -> Vec<Option<Duration>> {
    let path = build_conditions(&format!("[[rule]]\n{rule}")).unwrap().paths[0][2];
    let (mut state, mut random, start_time) =
        (PathState::default(), ChaCha8Rng::seed_from_u64(1), Instant::now());
    let send_times = (0..PACKET_COUNT).map(|index| start_time + PACKET_INTERVAL * index);
    send_times.map(|time| Some(state.compute_arrival_time(&path, time, &mut random)? - time)).collect()
}

#[test]
fn uneven_topology_has_its_shares_and_symmetric_delays() {
    let sites = SiteTopology::Uneven.assign_sites(100);
    assert_eq!(Vec::from_iter(sites.chunk_by(PartialEq::eq).map(<[_]>::len)), [30, 18, 20, 8, 16, 8]);
    let paths = LinkConditions::from_topology(SiteTopology::Uneven, &sites).unwrap().paths;
    assert!((0..100).all(|from| (0..100).all(|to| paths[from][to] == paths[to][from])));
}

#[test]
fn bursts_keep_the_total_loss() {
    for (percent, burst) in [(0.0, 1), (1.0, 1), (1.0, 5), (50.0, 5), (100.0, 5)] {
        let delays = send_packets(&format!("loss_percent = {percent}\nloss_burst = {burst}"));
        let lost_count = delays.iter().filter(|delay| delay.is_none()).count();
        assert!((100.0 * lost_count as f64 / f64::from(PACKET_COUNT) - percent).abs() <= percent / 10.0);
        assert!(delays.split(Option::is_some).rev().skip(1).all(|losses| losses.len() % burst == 0));
    }
}

#[test]
fn jitter_is_bounded_and_keeps_the_order() {
    let delays = Vec::from_iter(send_packets("jitter = '4ms'").into_iter().map(Option::unwrap));
    let max_jitter = *delays.iter().max().unwrap() - US_DELAY;
    assert!((1990..=2000).contains(&max_jitter.as_micros()), "{max_jitter:?}");
    assert!(delays.windows(2).all(|pair| pair[0] <= pair[1] + PACKET_INTERVAL));
}

#[test]
fn reordering_delays_only_its_share() {
    let delays = send_packets("reorder_percent = 2");
    let count_packets = |expected| delays.iter().filter(|delay| **delay == Some(expected)).count();
    assert!((3600..4400).contains(&count_packets(US_DELAY + REORDER_DELAY)));
    assert_eq!(count_packets(US_DELAY) + count_packets(US_DELAY + REORDER_DELAY), delays.len());
}

#[test]
fn bandwidth_limit_spaces_packets_and_drops_the_excess() {
    let (mut queue, now) = (BandwidthQueue::default(), Instant::now());
    let times = (0..100).filter_map(|_| queue.compute_departure_time(NonZeroU32::new(8), 1000, now));
    let expected = Vec::from_iter(1..=MAX_QUEUE_DELAY.as_millis() + 1);
    assert_eq!(Vec::from_iter(times.map(|time| (time - now).as_millis())), expected);
}

#[test]
fn rules_select_one_direction_and_override_only_their_values() {
    let text = "\u{feff}[[rule]]\r\nloss_percent = 1\r\nextra_delay = '8ms'\r\n\r\n\
        [[rule]]\nfrom = ['US-East']\nto = [2]\nloss_percent = 100\n\
        [[rule]]\nfrom = [6]\ninside_sites = true\nblock_udp = true\nnode_mbit_per_s = 200";
    let LinkConditions { paths, node_mbit_per_s } = build_conditions(text).unwrap();
    assert_eq!(
        [paths[1][2], paths[2][1], paths[1][3], paths[0][1]].map(|it| it.loss_share),
        [1.0, 0.01, 0.01, 0.0]
    );
    assert_eq!(paths[1][2].delay, US_DELAY + Duration::from_millis(8));
    assert_eq!([paths[6][7], paths[6][0], paths[7][6]].map(|path| path.blocks_udp), [true, true, false]);
    assert_eq!(node_mbit_per_s[6..], [NonZeroU32::new(200), None]);
}

#[test]
fn invalid_rule_is_named() {
    for (line, expected) in
        [("from = ['mars']", "mars"), ("to = [8]", "8"), ("los = 1", "los"), ("loss_percent = 101", "101")]
    {
        let error = build_conditions(&format!("[[rule]]\n{line}")).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
