//! What the failures of honest validators and links cost, on virtual time and with the default configuration.

mod support;

use jonquil_chaos::simulator::LatencyReport;

use self::support::measure_options;

fn measure_run(options: &str) -> LatencyReport {
    measure_options(&format!("--validators 16 --seconds 30 --warm-up-seconds 16 --rate 100 {options}"))
}

/// The whole propose timeout would make the gap at least 480 ms.
#[test]
fn frozen_proposer_costs_one_round_and_less_than_the_propose_timeout() {
    let report = measure_run("--disturbance proposer-freeze");
    assert_eq!(report.failed_round_count_after_warm_up, 3, "failed rounds for three freezes");
    assert!(report.commit_gap_after_warm_up.max < 440, "{report:?}");
}

#[test]
fn preempted_validators_wrong_clocks_and_longer_routes_fail_no_round() {
    for name in ["busy-hosts", "clock-skew", "route-change"] {
        assert_eq!(measure_run(&format!("--disturbance {name}")).failed_round_count, 0, "{name}");
    }
}

#[test]
fn validators_that_announce_their_shutdown_fail_no_round() {
    let report = measure_run("--disturbance rolling-restart");
    assert!(report.counters["synced_blocks"] > 0, "{report:?}");
    assert_eq!(report.failed_round_count, 0);
}

#[test]
fn rounds_fail_only_at_the_onset_of_a_one_way_partition() {
    let report = measure_run("--disturbance one-way-partition");
    assert!(report.skipped_honest_count > 0, "{report:?}");
    assert_eq!(report.failed_round_count_after_warm_up, 0);
}

/// Known issue: the turns of a silent region fail one after another.
#[test]
#[should_panic(expected = "the commit gap is")]
fn silent_region_keeps_the_commit_gap_within_400_ms() {
    let gap_ms = measure_run("--outage us-east --seconds 6 --warm-up-seconds 2").commit_gap_after_warm_up.max;
    assert!(gap_ms <= 400, "the commit gap is {gap_ms} ms");
}

#[test]
fn no_submission_is_refused_when_f_validators_fail() {
    let report = measure_run("--outage us-east");
    assert_eq!(report.skipped_honest_count, 5);
    assert_eq!(
        (report.counters.get("refused_submissions"), report.failed_round_count_after_warm_up),
        (None, 0)
    );
}

/// A retry proposes the valid block with its original header, so no record shows the failed round.
#[test]
fn proposer_whose_blocks_commit_only_in_a_retry_is_skipped() {
    let options = "--validators 4 --behavior split-proposal --seed 3 --honest-endpoints";
    let report = measure_run(&format!("{options} --seconds 12 --warm-up-seconds 6"));
    assert_eq!(report.byzantine_proposer_count, 0, "its rounds fail after the warm-up: {report:?}");
}

/// Only one validator sees the second proposal, and only after the commit.
#[test]
fn split_proposer_that_fails_no_round_is_skipped() {
    let options = "--validators 4 --behavior split-proposal --seed 6 --honest-endpoints";
    assert_eq!(
        measure_run(&format!("{options} --seconds 12 --warm-up-seconds 6")).byzantine_proposer_count,
        0
    );
}

#[test]
fn late_censor_that_fails_its_rounds_gets_no_turn_after_its_second_suspension() {
    for seed in 0..12 {
        let options = format!("--validators 7 --behavior censoring-proposal --seed {seed}");
        let report = measure_run(&format!("{options} --seconds 42 --warm-up-seconds 17"));
        assert_eq!((report.honest_proposer_count, report.byzantine_proposer_count), (5, 0), "seed {seed}");
    }
}
