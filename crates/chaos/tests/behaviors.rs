//! Every Byzantine behaviour in the simulator: it must deviate, provoke the expected defence, and break nothing.

use clap::ValueEnum;
use jonquil_chaos::behavior::Behavior::{self, *};
use jonquil_chaos::simulator::{Defect, Fault, RunOptions, RunReport, ViolationKind, simulate_seed};

const SEEDS: std::ops::Range<u64> = 0..3;

fn build_options(behavior: Behavior, validator_count: usize, seed: u64) -> RunOptions {
    // The bursts supply transactions. Narrow IDs put the ground transactions into one bucket.
    let mut faults = vec![Fault::TransactionBurst];
    faults.extend((behavior == StuffedPrefix).then_some(Fault::NarrowShortIds));
    RunOptions {
        behavior: Some(behavior),
        faults,
        has_sessions: behavior == ReorderedSession,
        ..RunOptions::new(seed, validator_count..=validator_count)
    }
}

/// Returns the counter of the honest validators that shows that they met the behaviour.
fn get_expected_effect(behavior: Behavior) -> Option<&'static str> {
    Some(match behavior {
        ForgedSignature | ReplayedNonce | ExpiredTransaction | OversizedBlock | WrongParent
        | FalseReputation | ExcessiveCost | EarlyCertificate | UnapprovedChange | HiddenQuorum
        | HiddenCommit | ReorderedSession => "invalid_blocks",
        InvalidCertificate | ForgedSync | ForgedFlood | BoundaryFlood => "invalid_messages",
        InconsistentFragments | InconsistentShards | WrongRepair => "rejected_copies",
        WithheldBodies | ExtremeTime | SilentRepair => "failed_rounds",
        FalseShortIds | StuffedPrefix => "short_id_collisions",
        UnseenBlock | NonceRival | RepeatedRepair | TricklingRepair => "repaired_txs",
        SplitProposal | TimeOnlyRival | UnspreadProposal => "announcement_pulls",
        HiddenParent => "discarded_overlays",
        Equivocation => "equivocations",
        FalseRefusal => "refused_submissions",
        _ => return None,
    })
}

fn check_behaviors(validator_count: usize) {
    for &behavior in Behavior::value_variants() {
        // Four validators form four groups of one, so nothing is relayed.
        if matches!(behavior, DroppingRelay | IgnoredGroup) && validator_count == 4 {
            continue;
        }
        let runs: Vec<_> =
            SEEDS.map(|seed| simulate_seed(&build_options(behavior, validator_count, seed))).collect();
        for run in &runs {
            assert_eq!(run.violation, None, "{behavior}, seed {}", run.seed);
        }
        let lies = format!("lies: {behavior}");
        for name in [lies.as_str()].into_iter().chain(get_expected_effect(behavior)) {
            let has_effect = |run: &RunReport| run.effects.get(name).is_some_and(|count| *count > 0);
            assert!(runs.iter().any(has_effect), "{behavior}: the counter {name:?} is 0 in seeds {SEEDS:?}");
        }
    }
}

#[test]
fn one_byzantine_validator_of_four_breaks_nothing() {
    check_behaviors(4);
}

#[test]
fn two_byzantine_validators_of_seven_break_nothing() {
    check_behaviors(7);
}

/// The plan disables the quarantine in `SEEDS`, and gives these seeds a long and a short one.
#[test]
fn provable_lies_lead_to_a_quarantine() {
    for behavior in [
        Equivocation,
        LateRival,
        SplitBrain,
        WrongResult,
        ReplayedNonce,
        ForgedFlood,
        FutureFlood,
        BoundaryFlood,
    ] {
        let runs = [4, 12].map(|seed| simulate_seed(&build_options(behavior, 7, seed)));
        assert!(runs.iter().all(|run| run.violation.is_none()), "{behavior}: {runs:?}");
        assert!(runs.iter().any(|run| run.effects["quarantines"] > 0), "{behavior}");
    }
}

#[test]
fn byzantine_region_breaks_nothing() {
    for behavior in [OmittedSigners, CensoringProposal, HiddenParent, EarlyCertificate] {
        let mut options = build_options(behavior, 13, 0);
        options.faults.push(Fault::ByzantineRegion);
        let run = simulate_seed(&options);
        assert_eq!(run.violation, None, "{behavior}");
        assert!(run.effects[&format!("lies: {behavior}")] > 0, "{behavior}");
    }
}

/// In a group of fewer than three validators all shards are equal, and so valid under any index.
#[test]
fn shards_with_another_index_are_rejected() {
    let run = simulate_seed(&build_options(WrongIndex, 16, 0));
    assert_eq!(run.violation, None);
    assert!(run.effects["rejected_copies"] > 0);
}

#[test]
fn split_brain_forks_with_more_than_f_byzantine_validators() {
    for validator_count in [4, 7] {
        let has_fork = |seed| {
            let options = build_options(SplitBrain, validator_count, seed);
            let run = simulate_seed(&RunOptions { defect: Some(Defect::TooManyByzantine), ..options });
            run.violation.is_some_and(|violation| violation.kind == ViolationKind::Fork)
        };
        assert!(SEEDS.clone().any(has_fork), "no fork with {validator_count} validators in seeds {SEEDS:?}");
    }
}

#[test]
fn mixed_behavior_replays_from_its_seed() {
    let options = RunOptions { behavior: Some(Mixed), ..RunOptions::new(1, 7..=7) };
    assert_eq!(simulate_seed(&options), simulate_seed(&options));
}

#[test]
fn manual_lists_every_behavior() {
    let manual = include_str!("../../../docs/lying-validators.md");
    for behavior in Behavior::value_variants() {
        assert!(manual.contains(&format!("| `{behavior}` |")), "no row for {behavior}");
    }
}
