//! A fixed subset of the simulator's seeds, and the proof that its checker can fail.

use std::process::{Command, Output};

use jonquil_chaos::simulator::{Defect, Fault, RunOptions, ViolationKind, simulate_seed};
use serde_json::Value;

/// Each search for a defect ends at its first detection.
const MAX_SEARCHED_SEEDS: u64 = 400;

fn run_command(arguments: &str) -> Output {
    let arguments = arguments.split_whitespace();
    Command::new(env!("CARGO_BIN_EXE_jonquil-chaos")).args(arguments).output().unwrap()
}

fn run_simulation(arguments: &str) -> Value {
    let output = run_command(&format!("simulate --json {arguments}"));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.success(), report["failureCount"] == 0);
    report
}

fn run_passing_simulation(arguments: &str) -> Value {
    let report = run_simulation(arguments);
    assert_eq!(report["failureCount"], 0, "{:#}", report["failures"]);
    report
}

/// Requires a seed that has a violation of `expected` with `defect`, and none without it.
fn assert_detected(defect: Defect, faults: &[Fault], expected: ViolationKind) {
    let build_options =
        |seed, defect| RunOptions { defect, faults: faults.to_vec(), ..RunOptions::new(seed, 4..=4) };
    let is_detected = |seed: &u64| {
        simulate_seed(&build_options(*seed, Some(defect))).violation.is_some_and(|it| it.kind == expected)
    };
    let seed = (0..MAX_SEARCHED_SEEDS).find(is_detected).expect("no seed detects the defect");
    assert_eq!(simulate_seed(&build_options(seed, None)).violation, None);
}

#[test]
fn quick_subset_passes_and_every_fault_takes_effect() {
    let report = run_passing_simulation("--seeds 0..150 --validators 4..10");
    for (name, count) in report["faults"].as_object().unwrap() {
        // `snapshot_sync_survives_crashes` covers these rare ones.
        let is_rare = ["large-state", "crash-during-restore"].contains(&name.as_str());
        assert!(is_rare || *count != 0, "the fault {name} never took effect");
    }
}

#[test]
fn snapshot_sync_survives_crashes() {
    let faults = "retention,time-jump,empty-disk,crash-during-restore";
    let report =
        run_passing_simulation(&format!("--seeds 0..40 --validators 4..5 --faults {faults},slow-disk"));
    assert_ne!(report["faults"]["crash-during-restore"], 0);
    assert_ne!(report["effects"]["restored_snapshots"], 0);
    let report =
        run_passing_simulation(&format!("--seeds 0..4 --validators 4 --faults {faults},large-state"));
    assert_ne!(report["faults"]["large-state"], 0);
}

#[test]
fn chain_resumes_when_every_copy_of_a_valid_block_is_lost() {
    run_passing_simulation("--seeds 0..60 --validators 4 --faults crash-all,slow-disk,vote-loss");
}

#[test]
fn reordered_datagrams_convict_nobody_across_validator_changes() {
    let faults = "reordering,validator-change,transaction-burst";
    let report = run_passing_simulation(&format!("--seeds 0..16 --validators 7..16 --faults {faults}"));
    assert_ne!(report["faults"]["reordering"], 0);
    for name in ["quarantines", "invalid_messages", "rejected_copies"] {
        assert_eq!(report["effects"][name], 0, "{name}");
    }
}

#[test]
fn larger_validator_set_commits() {
    let report = run_passing_simulation("--seeds 0 --validators 31 --faults crash,partition,proposal-loss");
    assert!(report["blockCount"].as_u64().unwrap() >= 5);
}

/// With more than six groups, the relays combine the votes of their own group.
#[test]
fn validator_set_with_combined_votes_commits() {
    let report = run_passing_simulation("--seeds 0 --validators 151 --faults crash,vote-loss");
    assert!(report["effects"]["group_vote_messages"].as_u64() > Some(0));
    assert!(report["blockCount"].as_u64().unwrap() >= 5);
}

#[test]
fn seed_replays_exactly() {
    let run_seed = |seed| simulate_seed(&RunOptions::new(seed, 4..=7));
    for seed in 0..12 {
        let report = run_seed(seed);
        assert_eq!(run_seed(seed), report);
        assert_ne!(run_seed(seed + 100).trace_hash, report.trace_hash);
    }
}

#[test]
fn printed_command_replays_a_failure_with_a_trace() {
    let report = run_simulation("--seeds 5..7 --validators 4..6 --faults crash --defect vote-before-fsync");
    let failure = &report["failures"][0];
    let arguments =
        failure["replayCommand"].as_str().unwrap().strip_prefix("jonquil-chaos simulate").unwrap();
    assert_eq!(run_simulation(&format!("--trace {arguments}"))["failures"][0], *failure);
}

#[test]
fn invalid_ranges_are_refused() {
    for (arguments, expected) in
        [("--seeds 5..5", "no seed"), ("--validators 3", "from 4"), ("--trace", "single seed")]
    {
        let output = run_command(&format!("simulate {arguments}"));
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
}

#[test]
fn checker_finds_the_fork_of_too_many_byzantine_validators() {
    assert_detected(Defect::TooManyByzantine, &[], ViolationKind::Fork);
}

#[test]
fn checker_catches_a_missing_lock_rule() {
    assert_detected(Defect::NoLockRule, &[Fault::VoteLoss, Fault::FrameLoss], ViolationKind::BrokenLock);
}

#[test]
fn checker_catches_a_precommit_without_that_of_the_parent() {
    assert_detected(Defect::NoParentPrecommit, &[], ViolationKind::EarlyVote);
}

#[test]
fn checker_catches_a_vote_before_its_fsync() {
    assert_detected(Defect::VoteBeforeFsync, &[], ViolationKind::NotDurable);
}

#[test]
fn checker_catches_an_overlay_kept_after_a_failed_round() {
    assert_detected(Defect::OverlayKept, &[Fault::ProposalLoss], ViolationKind::ReplayMismatch);
}

#[test]
fn checker_catches_an_ignored_min_height() {
    assert_detected(Defect::MinHeightIgnored, &[Fault::Partition], ViolationKind::StaleRead);
}

#[test]
fn checker_catches_a_missing_recovery_handshake() {
    let faults = [Fault::OldDiskWhenLocked, Fault::EmptyDisk, Fault::VoteLoss];
    assert_detected(Defect::NoRecoveryHandshake, &faults, ViolationKind::Equivocation);
}

#[test]
fn validator_set_changes_survive_crashes_lost_disks_byzantine_faults_and_lag() {
    for faults in [
        "crash,crash-at-send,crash-when-locked,power-loss-at-write,partition,vote-loss",
        "empty-disk,old-disk,bit-flip,retention,time-jump,pause",
        "lying-validators,twins,crash,partition",
    ] {
        let arguments = format!("--seeds 0..20 --validators 4..7 --faults validator-change,{faults}");
        assert!(run_passing_simulation(&arguments)["faults"]["validator-change"].as_u64().unwrap() >= 10);
    }
}

#[test]
fn interval_and_fee_changes_survive_crashes_lost_disks_and_byzantine_faults() {
    for faults in [
        "crash,crash-all,crash-when-locked,power-loss-at-write,vote-loss",
        "empty-disk,old-disk,retention,time-jump,pause",
        "lying-validators,twins,crash,partition",
    ] {
        let arguments = format!("--seeds 0..40 --validators 4..7 --faults parameter-change,{faults}");
        assert!(run_passing_simulation(&arguments)["faults"]["parameter-change"].as_u64().unwrap() >= 10);
    }
}

/// The checks of a precommit exempt those that a start found on a damaged disk, and no other.
#[test]
fn checker_catches_a_vote_before_the_fsync_of_the_block_log_on_a_damaged_disk() {
    let faults = vec![Fault::BitFlip, Fault::OldDisk, Fault::Crash, Fault::SlowDisk];
    let build_options =
        |seed, defect| RunOptions { defect, faults: faults.clone(), ..RunOptions::new(seed, 4..=4) };
    for expected in ["before the fsync of the body", "before the fsync of the commit"] {
        let is_detected = |seed: &u64| {
            let report = simulate_seed(&build_options(*seed, Some(Defect::BlockBeforeFsyncAfterDamage)));
            report
                .violation
                .is_some_and(|it| it.kind == ViolationKind::NotDurable && it.detail.contains(expected))
        };
        let seed = (0..MAX_SEARCHED_SEEDS).find(is_detected).expect(expected);
        assert_eq!(simulate_seed(&build_options(seed, None)).violation, None);
    }
}

/// In this seed a copied disk holds a vote that had not been sent, and the validator sends it while below its bound.
#[test]
fn resent_vote_below_the_bound_is_no_recovery_from_damage() {
    run_passing_simulation("--seeds 13000382 --validators 4..7");
}
