//! A differential test of `RoundMachine` against Malachite's core driver, an independent Tendermint.

mod comparison;
mod context;
mod inbox;
mod machines;
mod schedule;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use jonquil_consensus::FIRST_PLAIN_ROUND;
use jonquil_types::testing::build_genesis;
use jonquil_types::{Hash, ValidatorSet, VoteKind};

use crate::comparison::{Comparison, Difference, Ending};
use crate::machines::Effect;
use crate::schedule::generate_schedule;

const DIFFERENCE_COUNT: usize = Difference::OnlyFirstProposalIsJudged as usize + 1;

/// Runs the schedule of `seed`, and panics on an unrecognized divergence.
fn compare_schedule(seed: u64, validator_sets: &BTreeMap<u16, ValidatorSet>) -> (Comparison, Option<Ending>) {
    let schedule = generate_schedule(seed);
    let mut comparison = Comparison::new(&validator_sets[&schedule.validator_count]);
    for (index, event) in schedule.events.iter().enumerate() {
        match comparison.compare_event(event) {
            Ok(None) => {}
            Ok(ending) => return (comparison, ending),
            Err(divergence) => panic!(
                "seed {seed}, {} validators: Jonquil and Malachite differ in {divergence}\nevents: {:?}\nJonquil: {:?}\nMalachite: {:?}",
                schedule.validator_count,
                &schedule.events[..=index],
                comparison.jonquil.record,
                comparison.malachite.record,
            ),
        }
    }
    (comparison, None)
}

/// Returns whether the compared part of a schedule reached each situation.
fn list_coverage(comparison: &Comparison, ending: Option<Ending>) -> [(&'static str, bool); 7] {
    let (inbox, mut lock) = (&comparison.inbox, None);
    let (mut has_reproposal, mut has_refusal, mut has_unlock) = (false, false, false);
    for effect in &comparison.malachite.record.effects {
        let Effect::Vote(vote) = *effect else { continue };
        if vote.kind == VoteKind::Precommit {
            lock = vote.block.or(lock);
        } else if let Some(proposal) = inbox.list_proposals(vote.round).first() {
            let is_against_lock =
                proposal.block.is_valid() && lock.is_some_and(|block| block != proposal.block);
            let is_reproposal = proposal.valid_round.is_some() && vote.block == Some(proposal.block);
            has_reproposal |= is_reproposal;
            has_unlock |= is_reproposal && is_against_lock;
            has_refusal |= is_against_lock && vote.block.is_none();
        }
    }
    [
        ("compared to the end", ending != Some(Ending::Diverged)),
        ("decision", ending == Some(Ending::Decided)),
        ("lock", lock.is_some()),
        ("prevote for a re-proposal", has_reproposal),
        ("nil prevote while locked", has_refusal),
        ("re-proposal releases a lock", has_unlock),
        ("plain round", comparison.jonquil.machine.get_round() >= FIRST_PLAIN_ROUND),
    ]
}

fn compare_schedules(seeds: Range<u64>) {
    let build_set =
        |count: u16| (count, build_genesis(0, count.into(), Duration::ZERO, Hash::default()).validators);
    let validator_sets = (4..=7).map(build_set).collect();
    let (mut differences, mut coverage) = (BTreeMap::new(), BTreeMap::new());
    for seed in seeds.clone() {
        let (comparison, ending) = compare_schedule(seed, &validator_sets);
        for (name, is_reached) in list_coverage(&comparison, ending) {
            *coverage.entry(name).or_insert(0) += u64::from(is_reached);
        }
        comparison
            .differences
            .into_iter()
            .for_each(|difference| *differences.entry(difference).or_insert(0) += 1);
    }
    println!(
        "schedules of {} with each situation: {coverage:#?}\nwith each difference: {differences:#?}",
        seeds.end
    );
    assert_eq!(differences.len(), DIFFERENCE_COUNT, "a listed difference never occurred");
    for (name, count) in coverage {
        let min_percent = match name {
            "compared to the end" => 85,
            "decision" | "lock" => 50,
            _ => 1,
        };
        assert!(count * 100 >= min_percent * seeds.end, "{name}: {count} schedules, below {min_percent}%");
    }
}

#[test]
fn round_machine_matches_malachite() {
    compare_schedules(0..10_000);
}

#[test]
#[ignore = "takes minutes"]
fn round_machine_matches_malachite_on_more_schedules() {
    compare_schedules(0..200_000);
}
