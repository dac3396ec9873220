use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_consensus::{
    FIRST_PLAIN_ROUND, Rotation, Schedule, has_complaint, list_suspensions, replace_suspensions,
    update_reputation,
};
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::testing::build_genesis;
use jonquil_types::{
    Ballot, Certificate, Hash, Height, ReputationEntry, Round, RulesVersion, Signature, ValidatorIndex,
    ValidatorSet, Vote,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const HEIGHT_WINDOW: u64 = 2;
/// The longest run of proposers from one of four regions of 25 validators.
const RUN_LENGTH: usize = 2;

fn build_validators(count: usize) -> ValidatorSet {
    build_genesis(0, count, Duration::from_millis(200), Hash::default()).validators
}

fn build_certificate(signers: impl Iterator<Item = ValidatorIndex>) -> Certificate {
    let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Precommit(None) };
    Certificate { vote, signatures: signers.map(|signer| (signer, Signature([0; 64]))).collect() }
}

fn get_complaint_count(reputation: &[ReputationEntry], validator: ValidatorIndex) -> u8 {
    reputation.iter().find(|entry| entry.validator == validator).map_or(0, |entry| entry.complaint_count)
}

fn run_chain(
    validators: &ValidatorSet,
    height_count: u64,
    is_signing: impl Fn(Height, ValidatorIndex) -> bool,
    is_proposing: impl Fn(Height, ValidatorIndex) -> bool,
) -> Vec<(Schedule, Round)> {
    run_chain_with_complaints(validators, HEIGHT_WINDOW, height_count, is_signing, is_proposing, |_, _, _| {
        false
    })
}

/// Returns the schedule and the deciding round of each height. `is_accusing` takes the proposer first.
fn run_chain_with_complaints(
    validators: &ValidatorSet,
    height_window: u64,
    height_count: u64,
    is_signing: impl Fn(Height, ValidatorIndex) -> bool,
    is_proposing: impl Fn(Height, ValidatorIndex) -> bool,
    is_accusing: impl Fn(ValidatorIndex, Height, ValidatorIndex) -> bool,
) -> Vec<(Schedule, Round)> {
    let rotation = Rotation::new(validators, height_window);
    let mut reputations = VecDeque::from(vec![Vec::new(); height_window as usize]);
    let decide_height = |height: Height| {
        let suspensions = list_suspensions(reputations.back().unwrap(), height);
        let schedule = rotation
            .build_schedule(height, &replace_suspensions(&reputations.pop_front().unwrap(), &suspensions));
        let round =
            (0..).map(Round).find(|round| is_proposing(height, schedule.get_proposer(*round))).unwrap();
        let certificate = build_certificate(validators.iter_indexes().filter(|it| is_signing(height, *it)));
        let is_accused = |validator| is_accusing(schedule.get_proposer(round), height, validator);
        let parent_reputation = reputations.back().unwrap();
        let reputation =
            update_reputation(parent_reputation, &schedule, round, Some(&certificate), is_accused);
        for validator in validators.iter_indexes() {
            if schedule.counts_complaints() {
                assert_eq!(
                    has_complaint(&schedule, parent_reputation, &reputation, validator),
                    is_accused(validator)
                );
            } else {
                assert_eq!(
                    get_complaint_count(&reputation, validator),
                    get_complaint_count(parent_reputation, validator)
                );
            }
        }
        reputations.push_back(reputation);
        (schedule, round)
    };
    (1..=height_count).map(Height).map(decide_height).collect()
}

fn collect_proposers(heights: &[(Schedule, Round)]) -> BTreeSet<ValidatorIndex> {
    heights.iter().map(|(schedule, round)| schedule.get_proposer(*round)).collect()
}

fn get_region(validator: ValidatorIndex) -> u16 {
    validator.0 / 25
}

#[test]
fn healthy_rotation_gives_equal_turns_in_bounded_regional_runs() {
    let heights = run_chain(&build_validators(100), 499, |_, _| true, |_, _| true);
    assert!(heights[99..].chunks_exact(100).all(|rotation| collect_proposers(rotation).len() == 100));
    let regions: Vec<_> =
        heights[99..].iter().map(|(schedule, _)| get_region(schedule.get_proposer(Round(0)))).collect();
    let run_lengths: BTreeSet<_> = regions.chunk_by(u16::eq).map(<[_]>::len).collect();
    assert_eq!(run_lengths, BTreeSet::from([RUN_LENGTH - 1, RUN_LENGTH]));
}

#[test]
fn blocks_travel_between_neighbouring_regions() {
    let heights = run_chain(&build_validators(104), 105, |_, _| true, |_, _| true);
    let regions = Vec::from_iter(heights.iter().map(|(schedule, _)| schedule.get_proposer(Round(0)).0 / 26));
    let links: BTreeSet<_> = regions.array_windows().filter(|[from, to]| from != to).copied().collect();
    assert_eq!(links, BTreeSet::from([[0, 1], [1, 0], [0, 2], [2, 0], [1, 3], [3, 1]]));
}

/// The Byzantine proposers complain about all other validators and omit them from each certificate.
fn assert_no_validator_is_skipped(validators: &ValidatorSet, is_byzantine: impl Fn(ValidatorIndex) -> bool) {
    let rotation = Rotation::new(validators, MAX_HEIGHT_WINDOW);
    let is_signing = |height, validator| {
        is_byzantine(validator) || !is_byzantine(rotation.build_schedule(height, &[]).get_proposer(Round(0)))
    };
    let is_accusing = |proposer, _, accused| is_byzantine(proposer) && !is_byzantine(accused);
    let heights =
        run_chain_with_complaints(validators, MAX_HEIGHT_WINDOW, 1000, is_signing, |_, _| true, is_accusing);
    for (schedule, _) in heights {
        let skipped = validators.iter_indexes().find(|validator| schedule.is_skipped(*validator));
        assert_eq!(skipped, None, "height {}", schedule.get_height());
    }
}

#[test]
fn byzantine_region_skips_no_honest_validator() {
    for region in 0..4 {
        assert_no_validator_is_skipped(&build_validators(100), |validator| get_region(validator) == region);
    }
}

#[test]
fn adjacent_byzantine_regions_skip_no_honest_validator() {
    for (region_size, byzantine_count) in [(1, 33), (11, 33), (13, 26)] {
        let mut members = build_validators(100).as_slice().to_vec();
        for (index, member) in members.iter_mut().enumerate() {
            member.region = format!("region-{}", index / region_size);
        }
        assert_no_validator_is_skipped(&members.try_into().unwrap(), |validator| {
            validator.0 < byzantine_count
        });
    }
}

#[test]
fn dead_validators_are_skipped_and_return_after_a_restart() {
    let is_up = |height: Height, validator: ValidatorIndex| validator.0 >= 33 || height > Height(200);
    let heights = run_chain(&build_validators(100), 2000, is_up, is_up);
    // The absence must outlast one run by two blocks, and then reach the schedule.
    let detection_count = RUN_LENGTH + 1 + HEIGHT_WINDOW as usize;
    assert!(heights[..detection_count].iter().any(|(_, round)| *round > Round(0)));
    assert!(heights[detection_count..].iter().all(|(_, round)| *round == Round(0)));
    assert_eq!(collect_proposers(&heights[1899..][..100]).len(), 100);
}

#[test]
fn validator_that_votes_but_never_proposes_fails_ever_fewer_rounds() {
    let heights = run_chain(&build_validators(4), 2000, |_, _| true, |_, validator| validator.0 != 2);
    let failure_count = heights.iter().filter(|(_, round)| *round > Round(0)).count();
    assert!((1..=7).contains(&failure_count), "{failure_count} failed rounds");
}

#[test]
fn one_certificate_that_omits_a_validator_does_not_skip_it() {
    let is_signing =
        |height: Height, validator: ValidatorIndex| validator.0 != 1 || height.0.is_multiple_of(2);
    let heights = run_chain(&build_validators(4), 40, is_signing, |_, _| true);
    assert!(heights.chunks(4).all(|rotation| collect_proposers(rotation).len() == 4));
}

#[test]
fn validators_with_consecutive_turns_are_scattered_in_the_next_rotations() {
    let heights = run_chain(&build_validators(100), 5000, |_, _| true, |_, _| true);
    let byzantine_nodes = collect_proposers(&heights[..33]);
    let is_honest =
        |(schedule, round): &(Schedule, Round)| !byzantine_nodes.contains(&schedule.get_proposer(*round));
    let longest_run = heights[99..].split(is_honest).map(<[_]>::len).max().unwrap();
    assert!(longest_run <= 9, "{longest_run} turns in a row");
}

#[test]
fn each_failed_round_goes_to_another_region() {
    for (schedule, _) in run_chain(&build_validators(100), 300, |_, _| true, |_, _| true) {
        let regions: BTreeSet<_> =
            (0..4).map(|round| get_region(schedule.get_proposer(Round(round)))).collect();
        assert_eq!(regions.len(), 4, "height {}", schedule.get_height());
    }
}

#[test]
fn failed_round_goes_to_a_recent_proposer_whose_turn_the_records_cover() {
    let window = HEIGHT_WINDOW as usize;
    for heights in
        run_chain(&build_validators(100), 99, |_, _| true, |_, _| true).windows(RUN_LENGTH + window + 1)
    {
        let proposer = heights[RUN_LENGTH + window].0.get_proposer(Round(1));
        assert!(collect_proposers(&heights[..=RUN_LENGTH]).contains(&proposer));
    }
}

/// The thresholds count consecutive turns, so Byzantine proposers must gain none that count by failing their own rounds.
#[test]
fn turns_that_failed_rounds_move_count_no_absence_and_no_complaint() {
    let validators = build_validators(100);
    let healthy = run_chain(&validators, 99, |_, _| true, |_, _| true);
    let is_proposing = |height, validator: ValidatorIndex| height < Height(20) || validator.0 % 3 != 1;
    let faulty = run_chain(&validators, 99, |_, _| true, is_proposing);
    assert!(faulty.iter().filter(|(_, round)| *round > Round(0)).count() > 20);
    let (empty_certificate, mut moved_count) = (build_certificate(std::iter::empty()), 0);
    for ((expected, _), (schedule, _)) in healthy.iter().zip(&faulty) {
        if schedule.get_proposer(Round(0)) != expected.get_proposer(Round(0)) {
            moved_count += 1;
            assert_eq!(update_reputation(&[], schedule, Round(0), Some(&empty_certificate), |_| true), []);
        }
    }
    assert!(moved_count > 0);
}

#[test]
fn failed_round_skips_its_region_only_from_version_7() {
    let count_regions = |validator_count: usize, version| {
        let validators = build_validators(validator_count);
        let rotation = Rotation::with_rules(&validators, MAX_HEIGHT_WINDOW, version, &[]);
        let schedule = rotation.build_schedule(Height(100), &[]);
        let reputation = update_reputation(&[], &schedule, Round(1), None, |_| false);
        let proposers = (101..125)
            .map(|height| rotation.build_schedule(Height(height), &reputation).get_proposer(Round(0)));
        BTreeSet::from_iter(proposers.map(|proposer| &validators.as_slice()[proposer.to_usize()].region))
            .len()
    };
    assert_eq!([RulesVersion::V6, RulesVersion::V7].map(|version| count_regions(100, version)), [4, 3]);
}

/// Each Byzantine proposer fails whenever it has a turn, and so takes the next turns of its whole region.
#[test]
fn deliberate_failures_take_a_shrinking_share_of_the_turns_of_a_region() {
    let is_honest = |validator: ValidatorIndex| validator.0 >= 24;
    let heights = run_chain_with_complaints(
        &build_validators(100),
        MAX_HEIGHT_WINDOW,
        20_000,
        |_, _| true,
        |_, validator| is_honest(validator),
        |_, _, _| false,
    );
    let turn_counts =
        Vec::from_iter(heights.chunks(2500).map(|period| {
            period.iter().filter(|(schedule, _)| schedule.get_proposer(Round(0)).0 == 24).count()
        }));
    assert!(
        turn_counts.iter().all(|count| *count >= 12) && turn_counts.iter().sum::<usize>() >= 160,
        "{turn_counts:?} of 25 each"
    );
}

#[test]
fn region_skips_leave_an_honest_proposer_in_sets_of_any_size_and_layout() {
    // Each string lists the sizes of the regions.
    for sizes in ["1", "2", "11", "3", "111", "4", "31", "221", "222", "7", "511", "322", "2221", "9331"] {
        let regions =
            sizes.bytes().enumerate().flat_map(|(region, size)| vec![region; usize::from(size - b'0')]);
        let mut members = build_validators(regions.clone().count()).as_slice().to_vec();
        members
            .iter_mut()
            .zip(regions)
            .for_each(|(member, region)| member.region = format!("region-{region}"));
        let validators = ValidatorSet::try_from(members).unwrap();
        let (count, fault_tolerance) = (validators.get_count(), validators.get_fault_tolerance());
        for first_index in 0..count {
            let is_up = |_, validator: ValidatorIndex| {
                (validator.to_usize() + first_index) % count >= fault_tolerance
            };
            let heights =
                run_chain_with_complaints(&validators, MAX_HEIGHT_WINDOW, 300, is_up, is_up, |_, _, _| false);
            let failed_round_count: u32 = heights.iter().map(|(_, round)| round.0).sum();
            assert!(
                failed_round_count as usize <= fault_tolerance,
                "{failed_round_count} failed rounds with {sizes}"
            );
            assert_eq!(collect_proposers(&heights[200..]).len(), count - fault_tolerance, "{sizes}");
        }
    }
}

#[test]
fn last_member_of_a_region_does_not_inherit_its_turns() {
    let is_up = |_, validator: ValidatorIndex| validator.0 >= 24;
    let heights = run_chain(&build_validators(100), 1099, is_up, is_up);
    let turns = heights[99..].iter().filter(|(schedule, _)| schedule.get_proposer(Round(0)).0 == 24);
    assert!(turns.count() <= 30);
}

#[test]
fn each_outage_fails_one_round_whatever_the_earlier_failures() {
    // Validator 0 is down in the first twelve periods of 200 heights. Then the validators are down in turn.
    let get_victim = |height: Height| ValidatorIndex((height.0 / 200).saturating_sub(11) as u16 % 4);
    let is_up = |height: Height, validator| height.0 % 200 < 140 || validator != get_victim(height);
    let heights = run_chain_with_complaints(
        &build_validators(4),
        MAX_HEIGHT_WINDOW,
        20_000,
        is_up,
        is_up,
        |_, _, _| false,
    );
    for (index, period) in heights.chunks(200).enumerate() {
        let failed_round_count: u32 = period.iter().map(|(_, round)| round.0).sum();
        assert!(failed_round_count <= 1, "{failed_round_count} failed rounds in period {index}");
    }
}

#[test]
fn successes_between_failures_do_not_prevent_the_doubling() {
    // Validator 2 fails in every other rotation.
    let is_proposing = |height: Height, validator: ValidatorIndex| validator.0 != 2 || height.0 % 8 < 4;
    let heights = run_chain(&build_validators(4), 4000, |_, _| true, is_proposing);
    let failure_count = heights.iter().filter(|(_, round)| *round > Round(0)).count();
    assert!((1..=8).contains(&failure_count), "{failure_count} failed rounds");
}

#[test]
fn honest_complaints_skip_byzantine_proposers_and_false_complaints_skip_nobody() {
    for count in [4, 7, 31, 100] {
        let validators = build_validators(count);
        let is_byzantine = |validator: ValidatorIndex| validator.0 % 3 == 2;
        let is_accusing = |proposer, height, accused| match is_byzantine(proposer) {
            true => !is_byzantine(accused),
            false => is_byzantine(accused) && height < Height(400),
        };
        let heights = run_chain_with_complaints(
            &validators,
            HEIGHT_WINDOW,
            3000,
            |_, _| true,
            |_, _| true,
            is_accusing,
        );
        let honest: BTreeSet<_> = validators.iter_indexes().filter(|it| !is_byzantine(*it)).collect();
        assert_eq!(collect_proposers(&heights[100..400]), honest);
        let mut rotations = heights[5 * count.max(100) / count * count - 1..].chunks_exact(count);
        assert!(rotations.all(|rotation| collect_proposers(rotation).len() == count), "{count} validators");
    }
}

#[test]
fn byzantine_substitute_does_not_keep_an_honest_validator_skipped() {
    let validators = build_validators(4);
    for (honest, byzantine) in
        [(0, 1), (1, 0), (2, 3), (3, 2)].map(|it| (ValidatorIndex(it.0), ValidatorIndex(it.1)))
    {
        let is_accusing = |proposer, height, accused| match proposer == byzantine {
            true => accused != byzantine,
            false if height < Height(100) => accused == honest,
            false => accused == byzantine,
        };
        let heights =
            run_chain_with_complaints(&validators, HEIGHT_WINDOW, 400, |_, _| true, |_, _| true, is_accusing);
        assert!(!collect_proposers(&heights[50..100]).contains(&honest));
        let expected = BTreeSet::from_iter(validators.iter_indexes().filter(|it| *it != byzantine));
        assert_eq!(collect_proposers(&heights[300..]), expected);
    }
}

/// A block that was locked before an upgrade must keep its reputation record valid.
#[test]
fn turn_of_a_skipped_validator_counts_complaints_only_before_version_6() {
    let (validators, skipped) = (build_validators(4), ValidatorIndex(0));
    let reputation = [ReputationEntry { validator: skipped, complaint_count: 12, ..Default::default() }];
    for (rules_version, expected_counts) in
        [(RulesVersion::V5, [11; 4]), (RulesVersion::V6, [11, 11, 11, 12])]
    {
        let rotation = Rotation::with_rules(&validators, HEIGHT_WINDOW, rules_version, &[]);
        let mut counts = [4, 5, 6, 7].map(|height| {
            let schedule = rotation.build_schedule(Height(height), &reputation);
            assert!(schedule.is_skipped(skipped));
            get_complaint_count(
                &update_reputation(&reputation, &schedule, Round(0), None, |_| false),
                skipped,
            )
        });
        counts.sort_unstable();
        assert_eq!(counts, expected_counts, "{rules_version:?}");
    }
}

#[test]
fn small_set_skips_accused_proposers_within_three_rotations_and_no_others() {
    let validators = build_validators(16);
    let is_accusing =
        |proposer: ValidatorIndex, _, accused: ValidatorIndex| (proposer.0 < 5) != (accused.0 < 5);
    let heights = run_chain_with_complaints(
        &validators,
        MAX_HEIGHT_WINDOW,
        3000,
        |_, _| true,
        |_, _| true,
        is_accusing,
    );
    for rotation in heights[3 * 16 - 1..].chunks_exact(16) {
        assert_eq!(collect_proposers(rotation), (5..16).map(ValidatorIndex).collect());
    }
}

#[test]
fn rare_precommits_do_not_end_a_long_absence() {
    let is_signing =
        |height: Height, validator: ValidatorIndex| validator.0 != 1 || height.0.is_multiple_of(21);
    let heights = run_chain(&build_validators(4), 400, is_signing, |_, _| true);
    assert!(!collect_proposers(&heights[5..]).contains(&ValidatorIndex(1)));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn skips_at_most_f_and_plain_rounds_elect_everyone(count in 1usize..40, absence_count: u16, height in 1u64..1 << 40) {
        let validators = build_validators(count);
        let build_entry = |validator| ReputationEntry { validator, absence_count, ..ReputationEntry::default() };
        let reputation: Vec<_> = validators.iter_indexes().map(build_entry).collect();
        let (rotation, height) = (Rotation::new(&validators, HEIGHT_WINDOW), height * count as u64);
        let get_proposer = |offset: u64, round| rotation.build_schedule(Height(height + offset), &reputation).get_proposer(round);
        let early: BTreeSet<_> = (0..count as u64).map(|offset| get_proposer(offset, Round(0))).collect();
        prop_assert!(early.len() >= count - validators.get_fault_tolerance());
        let plain: BTreeSet<_> = (0..count as u32).map(|offset| get_proposer(0, FIRST_PLAIN_ROUND + offset)).collect();
        prop_assert_eq!(plain.len(), count);
    }
}

#[test]
fn dead_region_fails_one_round() {
    let validators = build_validators(100);
    for onset in (1..=100).map(Height) {
        let is_up = |height, validator: ValidatorIndex| height < onset || validator.0 >= 25;
        let chain = run_chain(&validators, 300, is_up, is_up);
        let failed_round_count: u32 = chain.iter().map(|(_, round)| round.0).sum();
        assert!(failed_round_count <= 1, "{failed_round_count} failed rounds after height {onset}");
    }
}
