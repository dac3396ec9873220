//! The home directory of a node: `config.toml`, `genesis.json`, `validator.key` and `data/`.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use jonquil_storage::{FileSystemDisk, VoteLog};
use jonquil_types::{Genesis, SigningKey};

use crate::{NodeConfig, read_key_file, write_key_file};

pub const CONFIG_FILE_NAME: &str = "config.toml";
pub const GENESIS_FILE_NAME: &str = "genesis.json";
pub const KEY_FILE_NAME: &str = "validator.key";
pub const DATA_DIRECTORY_NAME: &str = "data";

/// A loaded home directory. That of a follower has no key.
#[derive(Clone, Debug)]
pub struct Home<Key = SigningKey> {
    pub directory: PathBuf,
    pub config: NodeConfig,
    pub genesis: Genesis,
    pub key: Key,
}

impl<Key> Home<Key> {
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY_NAME)
    }

    pub fn get_genesis_state_path(&self) -> PathBuf {
        self.directory.join(&self.config.genesis_state_file)
    }
}

/// Writes the key file, an empty vote log and `config.toml`. Fails if `directory` already has a key.
///
/// `new_key` must never have signed on the chain: an empty vote log states exactly that. To import a
/// key that has signed, copy its file instead; the node then starts as after a lost disk.
pub fn create_home(directory: &Path, config: &NodeConfig, new_key: &SigningKey) -> Result<()> {
    let data_directory = directory.join(DATA_DIRECTORY_NAME);
    fs::create_dir_all(&data_directory)
        .with_context(|| format!("cannot create the directory {}", data_directory.display()))?;
    write_key_file(&directory.join(KEY_FILE_NAME), new_key)?;
    VoteLog::create_for_new_key(&FileSystemDisk::new(data_directory))?;
    write_config(directory, config)
}

/// Writes or replaces `config.toml` in `directory`.
pub fn write_config(directory: &Path, config: &NodeConfig) -> Result<()> {
    write_text_file(&directory.join(CONFIG_FILE_NAME), &toml::to_string_pretty(config)?)
}

/// Writes or replaces `genesis.json` in `directory`.
pub fn write_genesis(directory: &Path, genesis: &Genesis) -> Result<()> {
    write_text_file(&directory.join(GENESIS_FILE_NAME), &(serde_json::to_string_pretty(genesis)? + "\n"))
}

/// [`create_home`] and [`write_genesis`]. The caller writes the file that `genesis_state_file` names.
pub fn write_home(
    directory: &Path,
    config: &NodeConfig,
    genesis: &Genesis,
    new_key: &SigningKey,
) -> Result<()> {
    create_home(directory, config, new_key)?;
    write_genesis(directory, genesis)
}

/// Reads `config.toml` in `directory`.
pub fn load_config(directory: &Path) -> Result<NodeConfig> {
    let path = directory.join(CONFIG_FILE_NAME);
    let describe_file = || format!("config file {}", path.display());
    NodeConfig::from_toml(&fs::read_to_string(&path).with_context(describe_file)?).with_context(describe_file)
}

pub fn load_home(directory: &Path) -> Result<Home> {
    Ok(Home {
        directory: directory.to_owned(),
        config: load_config(directory)?,
        genesis: Genesis::read_file(&directory.join(GENESIS_FILE_NAME))?,
        key: read_key_file(&directory.join(KEY_FILE_NAME))?,
    })
}

fn write_text_file(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
