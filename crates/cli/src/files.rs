//! File operations that several commands share. Each error names its path.

use std::path::Path;

use anyhow::{Result, ensure};
pub use jonquil_client::changes::read_json_file;
use jonquil_node::GENESIS_FILE_NAME;
pub use jonquil_node::create_directory;
use jonquil_types::Genesis;

pub const STATE_FILE_NAME: &str = "genesis.state";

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
