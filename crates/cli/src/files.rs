//! File operations that several commands share. Each error names its path.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
pub use jonquil_client::changes::read_json_file;
use jonquil_node::GENESIS_FILE_NAME;
use jonquil_types::Genesis;

pub const STATE_FILE_NAME: &str = "genesis.state";

pub fn create_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Fails if `directory` has a genesis file that differs from `genesis`.
pub fn check_existing_genesis(directory: &Path, genesis: &Genesis) -> Result<()> {
    let path = directory.join(GENESIS_FILE_NAME);
    ensure!(
        !path.exists() || Genesis::read_file(&path)? == *genesis,
        "{} belongs to another chain, or to a network with other options; choose another directory",
        path.display()
    );
    Ok(())
}
