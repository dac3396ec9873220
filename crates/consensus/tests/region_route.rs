use std::time::Duration;

use jonquil_consensus::Rotation;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::testing::{REGION_NAMES, build_genesis, get_reference_delay};
use jonquil_types::{Height, RegionRoute, Round, RulesVersion, ValidatorSet};

const BLOCK_INTERVAL: Duration = Duration::from_millis(40);
/// The size and the position of each region on a circle of 240 ms. Neighbours in this list are far apart.
const REGIONS: [(usize, u64); 6] = [(30, 0), (16, 130), (20, 50), (3, 170), (23, 10), (8, 80)];

fn build_validators() -> ValidatorSet {
    let mut members =
        build_genesis(0, 100, BLOCK_INTERVAL, Default::default()).validators.as_slice().to_vec();
    let regions = REGIONS.iter().flat_map(|(size, position)| vec![position.to_string(); *size]);
    members.iter_mut().zip(regions).for_each(|(member, region)| member.region = region);
    members.try_into().unwrap()
}

fn compute_delay(from: u64, to: u64) -> Duration {
    Duration::from_millis(from.abs_diff(to).min(240 - from.abs_diff(to)))
}

/// Returns each height that replaces the route, with its route. `get_false_vote` returns `None` for an honest proposer.
fn run_chain(get_false_vote: impl Fn(Height) -> Option<Vec<u16>>) -> Vec<(Height, Vec<u16>)> {
    let delays = REGIONS.map(|from| REGIONS.map(|to| compute_delay(from.1, to.1)).to_vec());
    let (rotation, mut state) =
        (Rotation::new(&build_validators(), MAX_HEIGHT_WINDOW), RegionRoute::default());
    let append_block = |height| {
        let vote = get_false_vote(height).or_else(|| rotation.choose_route(&state, &delays, BLOCK_INTERVAL));
        let child = rotation.update_route(&state, height, vote.as_deref());
        (std::mem::replace(&mut state, child).regions != state.regions)
            .then(|| (height, state.regions.clone()))
    };
    (1..2000).map(Height).filter_map(append_block).collect()
}

#[test]
fn proposers_adopt_a_short_route_despite_a_byzantine_third() {
    let replacements = run_chain(|height| (height.0 % 12 < 4).then(|| vec![0, 1, 2, 3, 4, 5]));
    // The false candidate is better than the initial route, so it may be adopted first.
    assert!(replacements.len() <= 2, "{replacements:?}");
    let (height, route) = replacements.last().unwrap();
    let validators = build_validators();
    let rotation = Rotation::with_rules(&validators, MAX_HEIGHT_WINDOW, RulesVersion::V5, route);
    let get_proposer =
        |offset| rotation.build_schedule(*height + MAX_HEIGHT_WINDOW + offset, &[]).get_proposer(Round(0));
    let get_position =
        |offset| validators.as_slice()[get_proposer(offset).to_usize()].region.parse().unwrap();
    let delays = (0..100).map(|offset| compute_delay(get_position(offset), get_position(offset + 1)));
    assert_eq!(delays.sum::<Duration>(), Duration::from_millis(6 * 240));
    let mut proposers = Vec::from_iter((0..100).map(get_proposer));
    proposers.sort();
    assert_eq!(proposers, Vec::from_iter(validators.iter_indexes()));
}

#[test]
fn invalid_routes_get_no_support() {
    let routes: [&[u16]; 6] = [
        &[],
        &[0, 1, 2, 3, 4],
        &[0, 1, 2, 3, 4, 5, 6],
        &[0, 1, 2, 1, 3, 1, 4, 5],
        &[1, 0, 2, 3, 4, 5],
        &[0, 1, 2, 3, 4, 5, 0],
    ];
    for route in routes {
        assert_eq!(run_chain(|_| Some(route.to_vec())), [], "{route:?}");
    }
}

#[test]
fn reference_network_keeps_its_initial_route() {
    let validators = build_genesis(0, 100, BLOCK_INTERVAL, Default::default()).validators;
    let delays =
        REGION_NAMES.map(|from| REGION_NAMES.map(|to| get_reference_delay(from, to).unwrap()).to_vec());
    let rotation = Rotation::new(&validators, MAX_HEIGHT_WINDOW);
    assert_eq!(rotation.choose_route(&RegionRoute::default(), &delays, BLOCK_INTERVAL), None);
}

#[test]
fn runs_follow_the_window_from_rules_version_5() {
    let validators = build_genesis(0, 96, BLOCK_INTERVAL, Default::default()).validators;
    let find_longest_run = |(height_window, rules_version)| {
        let rotation = Rotation::with_rules(&validators, height_window, RulesVersion(rules_version), &[]);
        let get_region = |height| rotation.build_schedule(Height(height), &[]).get_proposer(Round(0)).0 / 24;
        Vec::from_iter((0..96).map(get_region)).chunk_by(u16::eq).map(<[_]>::len).max().unwrap()
    };
    assert_eq!([(12, 4), (2, 5), (7, 5), (10, 5), (12, 5)].map(find_longest_run), [2, 2, 2, 4, 5]);
}
