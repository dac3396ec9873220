//! The `jonquil-chaos` command.

use anyhow::Result;
use clap::Parser;
use jonquil_chaos::behavior;

/// Fault tests for Jonquil.
#[derive(Parser)]
#[command(name = "jonquil-chaos", version)]
enum Command {
    /// Run a validator that deviates from the protocol.
    Node(behavior::NodeArguments),
    /// Run seeded fault simulations on virtual time.
    Simulate(jonquil_chaos::simulator::SimulateArguments),
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Node(arguments) => behavior::run_lying_node(arguments),
        Command::Simulate(arguments) => jonquil_chaos::simulator::run_simulate(&arguments),
    }
}
