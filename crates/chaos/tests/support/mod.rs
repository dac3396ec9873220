//! Runs `jonquil-chaos measure` in this process.

use clap::Parser;
use jonquil_chaos::simulator::{LatencyReport, MeasureArguments, measure_latency};

#[derive(Parser)]
#[command(args_override_self = true)]
struct Command {
    #[command(flatten)]
    arguments: MeasureArguments,
}

pub fn measure_options(options: &str) -> LatencyReport {
    let arguments = ["measure"].into_iter().chain(options.split_whitespace());
    measure_latency(&Command::parse_from(arguments).arguments).unwrap()
}
