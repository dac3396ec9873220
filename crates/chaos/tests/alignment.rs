//! On virtual time: proposals keep their slots, and gossip reaches them in time.

use clap::{Args, Command, FromArgMatches};
use jonquil_chaos::simulator::{PredictArguments, Prediction, predict_run};

fn run_prediction(options: &str) -> Prediction {
    let line = format!("predict --threads 1 --accounts 1000 --rate 1000 --block-interval 40ms {options}");
    let matches = PredictArguments::augment_args(Command::new("predict")).get_matches_from(line.split(' '));
    predict_run(&PredictArguments::from_arg_matches(&matches).unwrap()).unwrap()
}

#[test]
fn reference_network_confirms_within_the_repricing_period() {
    let prediction = run_prediction("--validators 20 --duration 5s");
    let latency = prediction.report.total.confirm_latency_ms;
    assert!(latency.p50.unwrap() < 295.0 && latency.p99.unwrap() < 380.0, "{prediction}");
}

/// The listed order of these sites allows 16 blocks a second.
#[test]
fn uneven_sites_agree_on_a_route_that_keeps_the_interval() {
    let prediction = run_prediction("--validators 16 --topology uneven --warm-up 5s --duration 10s");
    assert!(prediction.report.nodes.blocks >= 5 * 24, "{prediction}");
    assert!(prediction.to_string().contains("; 0 failed rounds"), "{prediction}");
}
