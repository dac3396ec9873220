//! Benchmark adapter for `commonware-consensus`. See README.md.

mod application;
mod arguments;
mod block;
mod clock;
mod dissemination;
// Jonquil's own histogram, so that both sides round and rank their samples alike.
#[allow(dead_code)]
#[path = "../../../crates/workload/src/report/histogram.rs"]
mod histogram;
mod measurement;
mod merge;
mod schedule;
mod stack;
mod transactions;
mod validator;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmark adapter for commonware-consensus (Simplex).
#[derive(Parser)]
enum Command {
    Run(Box<arguments::RunArguments>),
    Merge(merge::MergeArguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Run(arguments) => validator::run_validator(*arguments),
        Command::Merge(arguments) => merge::print_merged_results(&arguments),
    }
}
