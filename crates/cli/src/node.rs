//! `jonquil node`: the log format and the exit code of a node process.

use std::path::PathBuf;

use clap::{Args, ValueEnum};
use jonquil_node::{exit_with_failure, initialize_logging, run_node};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum LogFormat {
    Text,
    /// One object per line
    Json,
}

#[derive(Debug, Args)]
pub struct NodeArguments {
    /// Directory with config.toml, genesis.json and, for a validator, its key
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Format of the log on standard error
    #[arg(long, value_name = "FORMAT", env = "JONQUIL_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

/// A failure exits the process, so that it is reported once and in the format of the log.
pub fn run_node_command(arguments: &NodeArguments) {
    let _log_guard = initialize_logging(arguments.log_format == LogFormat::Json);
    if let Err(error) = run_node(&arguments.home) {
        exit_with_failure(&error);
    }
}
