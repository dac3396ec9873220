//! Client sessions in the simulator, and the proof that each weaker design fails there.

use jonquil_chaos::behavior::Behavior;
use jonquil_chaos::simulator::ViolationKind::{self, *};
use jonquil_chaos::simulator::{Defect, Fault, RunOptions, RunReport, simulate_seed};
use rayon::prelude::*;

/// Each search for a defect ends at its first detection.
const MAX_SEARCHED_SEEDS: u64 = 1000;

fn build_options(seed: u64, faults: &[Fault]) -> RunOptions {
    RunOptions { has_sessions: true, faults: faults.to_vec(), ..RunOptions::new(seed, 4..=4) }
}

fn assert_passing(seed_count: u64, build_options: impl Fn(u64) -> RunOptions + Sync, effects: &[&str]) {
    let runs: Vec<_> =
        (0..seed_count).into_par_iter().map(|seed| simulate_seed(&build_options(seed))).collect();
    runs.iter().for_each(|run| assert_eq!(run.violation, None, "seed {}", run.seed));
    for name in effects {
        let has_effect = |run: &RunReport| run.effects.get(*name).is_some_and(|count| *count > 0);
        assert!(runs.iter().any(has_effect), "the counter {name:?} is 0");
    }
}

/// Requires a seed that has a violation of `expected` with `defect`, and none without it.
fn assert_detected(defect: Defect, faults: &[Fault], expected: ViolationKind) {
    let find_violation =
        |seed, defect| simulate_seed(&RunOptions { defect, ..build_options(seed, faults) }).violation;
    let is_detected = |seed: &u64| find_violation(*seed, Some(defect)).is_some_and(|it| it.kind == expected);
    let seed = Vec::from_iter(0..MAX_SEARCHED_SEEDS)
        .into_par_iter()
        .by_uniform_blocks(8)
        .find_first(is_detected)
        .unwrap_or_else(|| panic!("no seed detects {defect:?}"));
    assert_eq!(find_violation(seed, None), None, "seed {seed}");
}

#[test]
fn sessions_survive_the_faults_of_clients_and_the_follower() {
    let effects = [
        "sessions: Expired",
        "sessions: Refused",
        "sessions: RateLimited",
        "sessions: PredecessorMissing",
        "sessions: committed skips",
        "sessions: forwarded skips",
        "sessions: early resolutions",
        "sessions: post-dated payments",
        "sessions: capped signings",
        "sessions: order_voided",
        "sessions: deadline_passed",
        "sessions: final cancels",
    ];
    assert_passing(40, |seed| build_options(seed, &[]), &effects);
}

/// The progress check allows further attempts only for the sake of faulty validators.
#[test]
fn final_cancel_needs_one_attempt_if_no_validator_is_faulty() {
    let count_unpayable_cancels = |seed| {
        let run = simulate_seed(&build_options(seed, &[]));
        assert_eq!(run.violation, None, "seed {seed}");
        assert_eq!(run.effects.get("sessions: refused final cancels"), None, "seed {seed}");
        run.effects.get("sessions: unpayable final cancels").copied().unwrap_or_default()
    };
    // Another session must spend the funds of the final order, which is rare.
    let counts: Vec<_> = (0..40).into_par_iter().map(count_unpayable_cancels).collect();
    assert!(counts.iter().sum::<u64>() <= 2, "unpayable final cancels by seed: {counts:?}");
}

/// In these seeds a block holds four transactions, so each exceeds the work up to which a cancel has priority.
#[test]
fn final_cancel_is_confirmed_in_the_seeds_that_once_refused_it() {
    assert_passing(2, |index| build_options([795, 1162][index as usize], &[]), &["sessions: final cancels"]);
}

#[test]
fn sessions_survive_all_faults_of_validators() {
    assert_passing(
        70,
        |seed| RunOptions { has_sessions: true, ..RunOptions::new(seed, 4..=7) },
        &["discarded_overlays"],
    );
}

/// It also accepts transactions that cannot pay, and so blocks their successors.
#[test]
fn byzantine_proposer_neither_reorders_nor_blocks_a_session() {
    let behavior = Some(Behavior::ReorderedSession);
    assert_passing(20, |seed| RunOptions { behavior, ..build_options(seed, &[]) }, &["invalid_blocks"]);
}

#[test]
fn seed_with_sessions_replays_exactly() {
    (0..8).into_par_iter().for_each(|seed| {
        let options = build_options(seed, &Fault::list_all());
        assert_eq!(simulate_seed(&options), simulate_seed(&options));
    });
}

#[test]
fn checker_catches_each_weaker_library() {
    for (defect, expected) in [
        (Defect::SignsAgain, DoublePayment),
        (Defect::ExpiryWithoutScan, WrongOutcome),
        (Defect::UnsignedAfter, SupersededWithoutConsent),
        (Defect::SkipWithoutAfter, SupersededWithoutConsent),
        (Defect::NoSkip, SessionBlocked),
        (Defect::WaitsForUnsubmitted, SessionBlocked),
        (Defect::UncappedClock, PostDatedWindow),
        (Defect::DecreasingValidFrom, OrderOpenAfterCancel),
        (Defect::DecreasingValidFrom, OperationUndone),
        (Defect::DecreasingValidFrom, FalseVoiding),
        (Defect::DecreasingValidFrom, PaymentOrder),
    ] {
        assert_detected(defect, &[], expected);
    }
}

#[test]
fn checker_catches_a_fee_check_that_ignores_sessions() {
    assert_detected(Defect::FeeCheckIgnoresSessions, &[], HonestBlockRejected);
}

#[test]
fn checker_catches_floors_that_a_start_loses() {
    for defect in [Defect::ShortSessionHistory, Defect::RecordEndsAtExpiry] {
        let faults = [Fault::CrashAll, Fault::ConnectionReset, Fault::GossipLoss, Fault::DelaySpike];
        assert_detected(defect, &faults, DuplicateTransaction);
    }
}
