//! The simulation with cores and costs: its determinism, its conditions, and that costs limit the throughput.

use std::sync::LazyLock;

use clap::{Args, Command, FromArgMatches};
use jonquil_chaos::simulator::{PredictArguments, Prediction, predict_run};

fn run_prediction(options: &str) -> anyhow::Result<Prediction> {
    let line = format!("predict --validators 7 --accounts 1000 --rate 1000 --duration 5s {options}");
    let matches = PredictArguments::augment_args(Command::new("predict").args_override_self(true))
        .try_get_matches_from(line.split_whitespace())?;
    predict_run(&PredictArguments::from_arg_matches(&matches)?)
}

#[test]
fn healthy_run_confirms_everything_and_does_not_depend_on_the_thread_count() {
    let prediction = run_prediction("--threads 1").unwrap();
    let total = prediction.report.total;
    assert_eq!((total.counts.confirmed, total.counts.verified_reads), (5000, 250));
    assert!((250.0..500.0).contains(&total.confirm_latency_ms.p50.unwrap()), "{prediction}");
    assert_eq!(prediction.usage_per_second.iter().map(|usage| usage.submitted_txs).sum::<u64>(), 5000);
    assert!(prediction.usage.sent_frames["Votes"] > 0.0);
    assert!(prediction == run_prediction("--threads 3").unwrap());
}

#[test]
fn execution_cost_bounds_the_goodput() {
    let prediction =
        run_prediction("--threads 1 --cost executed_transaction=2000 --drain-timeout 1s").unwrap();
    let goodput = &prediction.report.measurements.goodput_per_second;
    assert!((1..500 * goodput.len() as u64).contains(&goodput.iter().sum()), "{prediction}");
}

#[test]
fn clients_fail_over_from_frozen_and_byzantine_validators() {
    for condition in ["--frozen 2 --freeze-at 1s", "--behavior dropped-submissions"] {
        let prediction = run_prediction(&format!("--threads 1 --faulty-region us-east {condition}")).unwrap();
        assert_eq!(prediction.report.total.counts.confirmed, 5000, "{prediction}");
        assert!(prediction.usage_per_second.iter().skip(1).all(|usage| usage.validator_seconds == 5.0));
    }
}

fn assert_no_failed_round_at_freeze(validator_count: u16, interval: &str) {
    let condition = "--rate 100 --frozen 2 --freeze-at 1s --freeze-in-proposal";
    let options =
        format!("--threads 1 --validators {validator_count} --block-interval {interval} {condition}");
    let prediction = run_prediction(&options).unwrap();
    assert_eq!(prediction.usage_per_second.last().unwrap().validator_seconds, f64::from(validator_count - 2));
    assert!(prediction.to_string().contains("; 0 failed rounds"), "a round failed: {prediction}");
}

#[test]
fn proposer_that_freezes_during_its_announcement_fails_no_round() {
    assert_no_failed_round_at_freeze(32, "80ms");
    assert_no_failed_round_at_freeze(80, "40ms");
}

/// Known issue: a short rotation gives a frozen validator its next turn before the election skips it.
#[test]
#[should_panic(expected = "a round failed")]
fn proposer_that_freezes_in_a_short_rotation_fails_no_round() {
    assert_no_failed_round_at_freeze(7, "40ms");
    assert_no_failed_round_at_freeze(32, "40ms");
}

/// Known issue: a proposer that lacks CPU time misses the timeouts of the others.
#[test]
#[should_panic(expected = "a round failed")]
fn slow_validators_fail_no_round() {
    for seed in 0..4 {
        let options =
            format!("--threads 1 --validators 20 --rate 3000 --slow 4 --slow-speed 0.2 --seed {seed}");
        let prediction = run_prediction(&options).unwrap();
        assert!(prediction.to_string().contains("; 0 failed rounds"), "a round failed: {prediction}");
    }
}

#[test]
fn reconnected_region_catches_up_without_slowing_the_clients() {
    let condition = "--frozen 2 --faulty-region us-east --freeze-at 1s --reconnect-after 8s";
    let prediction = run_prediction(&format!("--threads 1 --duration 13s {condition}")).unwrap();
    let get_median = |second: usize| prediction.report.per_second[second].accepted_latency_ms.p50.unwrap();
    let outage_median = (5..9).map(get_median).fold(0.0, f64::max);
    assert!((9..13).all(|second| get_median(second) <= 1.1 * outage_median), "{prediction}");
    assert!(prediction.report.nodes.counters["synced_blocks"] > 100, "{prediction}");
    assert_eq!(prediction.report.total.counts.confirmed, 13_000);
}

/// Known issue: a validator precommits only after it has executed the sweep.
#[test]
#[should_panic(expected = "has a commit gap of")]
fn sweep_keeps_the_commit_gap_with_each_seed() {
    let load =
        "--threads 1 --validators 4 --accounts 100000 --block-interval 170ms --rate 20000 --duration 10s";
    for seed in 0..4 {
        let prediction = run_prediction(&format!("{load} --sweep-depth 50000 --seed {seed}")).unwrap();
        let gap_ms = prediction.report.nodes.commit_gap_ms.max.unwrap();
        assert!(gap_ms <= 400.0, "seed {seed} has a commit gap of {gap_ms} ms");
    }
}

/// Limits the chain to about 10,000 tx/s, so that an overload needs few transactions.
const SLOW_EXECUTION: &str = "--threads 1 --accounts 10000 --cost executed_transaction=60";

fn predict_surge(options: &str) -> Prediction {
    run_prediction(&format!("{SLOW_EXECUTION} --validators 4 --rate 5500 --surge-start 4s {options}"))
        .unwrap()
}

const FIVEFOLD_SURGE: &str = "--surge-rate 55000 --surge-duration 10s --duration 19s";

static FIVEFOLD_OVERLOADS: LazyLock<[Prediction; 4]> = LazyLock::new(|| predict_seeds(FIVEFOLD_SURGE, 0));

fn predict_seeds(options: &str, first_seed: u64) -> [Prediction; 4] {
    std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3]
            .map(|offset| first_seed + offset)
            .map(|seed| scope.spawn(move || predict_surge(&format!("{options} --seed {seed}"))));
        threads.map(|thread| thread.join().unwrap())
    })
}

fn get_goodput(prediction: &Prediction) -> f64 {
    prediction.report.surge.as_ref().unwrap().goodput_per_s
}

fn compute_mean_goodput(predictions: &[Prediction]) -> f64 {
    predictions.iter().map(get_goodput).sum::<f64>() / predictions.len() as f64
}

/// One more message in a run changes its goodput by up to 15%, so this is the mean of four seeds.
static CAPACITY: LazyLock<f64> = LazyLock::new(|| {
    compute_mean_goodput(&predict_seeds("--surge-rate 14000 --surge-duration 8s --duration 13s", 0))
});

#[test]
fn fivefold_overload_keeps_the_goodput() {
    let (capacity, goodput) = (*CAPACITY, compute_mean_goodput(&*FIVEFOLD_OVERLOADS));
    assert!(5.0 * capacity <= 55_000.0, "capacity {capacity}");
    assert!((0.85..=1.05).contains(&(goodput / capacity)), "capacity {capacity}, goodput {goodput}");
    for prediction in &*FIVEFOLD_OVERLOADS {
        assert!(get_goodput(prediction) >= 0.7 * capacity, "{prediction}");
        assert_eq!((prediction.report.total.counts.expired, prediction.report.total.unresolved), (0, 0));
    }
}

#[test]
fn each_seed_of_a_fivefold_overload_keeps_the_goodput() {
    for goodput in FIVEFOLD_OVERLOADS.iter().map(get_goodput) {
        assert!(goodput >= 0.85 * *CAPACITY, "a seed has a goodput of {goodput} tx/s");
    }
}

fn assert_no_late_refusal(prediction: &Prediction) {
    let refused_count: u64 = prediction.report.per_second[16..].iter().map(|it| it.counts.refused).sum();
    assert_eq!(refused_count, 0, "refusals continued 2 s after the surge");
}

#[test]
fn refusals_end_two_seconds_after_a_fivefold_overload() {
    assert_no_late_refusal(&FIVEFOLD_OVERLOADS[0]);
}

#[test]
fn refusals_end_two_seconds_after_each_seed_of_a_fivefold_overload() {
    FIVEFOLD_OVERLOADS.iter().for_each(assert_no_late_refusal);
    for first_seed in (4..20).step_by(4) {
        predict_seeds(FIVEFOLD_SURGE, first_seed).iter().for_each(assert_no_late_refusal);
    }
}

fn assert_no_refused_fair_cancel(prediction: &Prediction) {
    let latencies = prediction.report.surge.as_ref().unwrap().during.fair_cancel_latency_ms;
    assert!(latencies.max.is_some_and(f64::is_finite), "a cancel within the fair share was refused");
}

#[test]
fn fivefold_overload_refuses_no_cancel_within_the_fair_share() {
    FIVEFOLD_OVERLOADS.iter().for_each(assert_no_refused_fair_cancel);
}

/// A validator that lacks the CPU time to read the flood answers the cancels behind it late, so the client must leave it.
#[test]
fn fivefold_overload_of_slow_validators_refuses_no_cancel_within_the_fair_share() {
    assert_no_refused_fair_cancel(&predict_surge(&format!("{FIVEFOLD_SURGE} --slow 2 --slow-speed 0.3")));
}

/// The engine thread limits the chain to about 6,000 tx/s, which the time of block execution does not show.
fn assert_no_expiry_in_overestimated_chain(options: &str) {
    let load = "--threads 1 --accounts 10000 --cores 16 --duration 20s --drain-timeout 20s";
    let prediction = run_prediction(&format!("{load} {options}")).unwrap();
    let total = &prediction.report.total;
    assert_eq!(
        (total.counts.expired, total.unresolved),
        (0, 0),
        "accepted transactions expired: {prediction}"
    );
}

/// Known issue: the admission window does not follow a bottleneck outside block execution. Only some seeds fail.
#[test]
#[should_panic(expected = "accepted transactions expired")]
fn chain_that_commits_less_than_estimated_refuses_what_would_expire() {
    for seed in 1..=6 {
        assert_no_expiry_in_overestimated_chain(&format!(
            "--rate 10000 --cost pool_insert=100 --validity-window 20s --seed {seed}"
        ));
    }
}

/// Known issue: as above, and the validators accept seconds of load before any commit can show the backlog.
#[test]
#[should_panic(expected = "accepted transactions expired")]
fn chain_that_commits_less_than_estimated_expires_no_window_of_10_s() {
    assert_no_expiry_in_overestimated_chain(
        "--validators 4 --rate 8000 --cost pool_insert=150 --validity-window 10s",
    );
}

#[test]
fn bursts_and_a_short_outage_are_not_refused() {
    let conditions = "--burst-factor 3 --frozen 2 --freeze-at 4s --reconnect-after 1900ms";
    let prediction =
        run_prediction(&format!("{SLOW_EXECUTION} --rate 7000 --duration 9s {conditions}")).unwrap();
    assert_eq!(prediction.report.total.counts.confirmed, 63_000, "{prediction}");
}

#[test]
fn failure_of_a_third_of_the_validators_causes_no_refusal_below_the_capacity() {
    let load = "--threads 1 --validators 40 --accounts 100000 --rate 20000 --duration 4s";
    let prediction =
        run_prediction(&format!("{load} --frozen 13 --freeze-at 1s --faulty-region us-east")).unwrap();
    assert_eq!(prediction.report.total.counts.confirmed, 80_000, "{prediction}");
}

#[test]
fn options_of_the_real_driver_are_rejected() {
    for (option, name) in [("--presign", "--presign"), ("--submit-to 0", "--submit-to")] {
        assert!(format!("{:#}", run_prediction(option).unwrap_err()).contains(name));
    }
}

#[test]
fn unknown_keys_are_named() {
    for option in ["--set engine.consensus.no_such_key=40ms", "--cost no_such_key=1"] {
        assert!(format!("{:#}", run_prediction(option).unwrap_err()).contains("no_such_key"));
    }
}
