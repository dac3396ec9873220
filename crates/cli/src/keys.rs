//! The `keys` commands. A secret is written only to a new file with mode 0600, and is never printed.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use jonquil_node::{read_key_file, write_key_file};
use jonquil_types::SigningKey;
use jonquil_types::testing::derive_account_key;
use serde_json::json;

use crate::output::print_output;

pub const GENERATE_EXAMPLE: &str = "Example:\n  jonquil keys generate alice.key";

#[derive(Debug, Subcommand)]
pub enum KeysCommand {
    /// Write a new random key, and print its address
    #[command(after_help = GENERATE_EXAMPLE)]
    Generate(KeyFileArguments),
    /// Print the address of a key file
    #[command(after_help = "Example:\n  jonquil keys show alice.key")]
    Show(KeyFileArguments),
    /// Write the key of an account of a test network. Anyone can derive it from the seed
    #[command(after_help = "Example:\n  jonquil keys export --account 7 account-7.key")]
    Export {
        /// Index of the account
        #[arg(long, value_name = "INDEX")]
        account: u64,
        /// Seed of the test network
        #[arg(long, default_value_t = 0)]
        seed: u64,
        #[command(flatten)]
        arguments: KeyFileArguments,
    },
}

#[derive(Debug, Args)]
pub struct KeyFileArguments {
    /// Key file; an existing one is never overwritten
    file: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run_keys(command: KeysCommand) -> Result<()> {
    let (arguments, new_key) = match command {
        KeysCommand::Generate(arguments) => (arguments, Some(SigningKey::generate_random())),
        KeysCommand::Export { account, seed, arguments } => {
            (arguments, Some(derive_account_key(seed, account)))
        }
        KeysCommand::Show(arguments) => (arguments, None),
    };
    if let Some(key) = new_key {
        write_key_file(&arguments.file, &key)?;
    }
    let address = read_key_file(&arguments.file)?.get_public_key();
    print_output(arguments.json, &json!({"address": address}), address)
}
