//! An overload of the validators ends with its cause. The smallest set that counts as large stands in for 400 validators.

mod support;

use jonquil_chaos::simulator::{LatencyReport, SecondReport};

use self::support::measure_options;

const LARGE_SET: &str = "--validators 151 --block-interval 200ms --rate 20 --warm-up-seconds 1";
const BLOCKS_PER_SECOND: u64 = 5;
/// Twice the inbound packets of a healthy validator of `LARGE_SET`.
const PACKET_RATE: usize = 1900;

fn get_second(report: &LatencyReport, second: usize) -> &SecondReport {
    &report.timeline[second - 1]
}

fn count_blocks(report: &LatencyReport, start_second: usize, end_second: usize) -> u64 {
    get_second(report, end_second).height.0 - get_second(report, start_second).height.0
}

#[test]
fn limited_validators_regain_their_block_rate_within_3_s_after_a_pause_of_half() {
    let report =
        measure_options(&format!("{LARGE_SET} --packet-rate {PACKET_RATE} --quorum-pause 3,5 --end-at 10"));
    assert!(2 * get_second(&report, 3).packet_rate >= PACKET_RATE, "{:#?}", report.timeline);
    assert_eq!(count_blocks(&report, 4, 5), 0, "{:#?}", report.timeline);
    assert!(count_blocks(&report, 8, 10) >= 2 * BLOCKS_PER_SECOND - 1, "{:#?}", report.timeline);
    assert_eq!(report.counters["vote_relay_additions"], 0);
}

#[test]
fn exact_quorum_with_a_limited_lagging_member_regains_its_block_rate_within_10_s() {
    let faults =
        format!("--slow-validators 120 --slow-packet-rate {PACKET_RATE} --slow-pause 2.5,6 --kill-at 4");
    let report = measure_options(&format!("{LARGE_SET} {faults} --end-at 18"));
    assert!(count_blocks(&report, 16, 18) >= 2 * BLOCKS_PER_SECOND - 1, "{:#?}", report.timeline);
    assert_eq!(report.counters["vote_relay_additions"], 0);
}

#[test]
fn relays_that_withhold_votes_are_replaced_by_backups_and_then_by_more_relays() {
    let report = measure_options(
        "--validators 40 --behavior dropping-relay --rate 20 --seconds 5 --warm-up-seconds 2",
    );
    assert!(
        report.counters["vote_backup_certificates"] > 0 && report.counters["vote_relay_additions"] > 0,
        "{report:?}"
    );
    assert!(report.commit_gap.max < 250, "a step waited for the relay timeout: {report:?}");
}

#[test]
fn validator_without_one_link_keeps_its_turns_and_needs_no_sync() {
    let options = "--validators 4 --rate 100 --seconds 20 --warm-up-seconds 10";
    let (healthy, report) =
        (measure_options(options), measure_options(&format!("{options} --disturbance broken-link")));
    assert_eq!((report.honest_proposer_count, report.skipped_honest_count), (4, 0), "{report:?}");
    assert_eq!(report.failed_round_count_after_warm_up, 0);
    assert!(
        2 * report.latency_after_warm_up.p99 <= 3 * healthy.latency_after_warm_up.p99,
        "{report:?} {healthy:?}"
    );
}

/// Known issue: a large set adds relays late, and only on the side of the signers.
#[test]
#[should_panic(expected = "the p99 from a proposal to its commit is")]
fn withholding_relays_of_a_large_set_keep_commits_within_400_ms() {
    let options = "--validators 160 --block-interval 50ms --behavior withheld-votes --rate 20";
    let p99_ms = measure_options(&format!("{options} --seconds 2 --warm-up-seconds 1")).propose_to_commit.p99;
    assert!(p99_ms <= 400, "the p99 from a proposal to its commit is {p99_ms} ms");
}
