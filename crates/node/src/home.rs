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

/// A loaded home directory.
#[derive(Clone, Debug)]
pub struct Home<Key = SigningKey> {
    pub directory: PathBuf,
    pub config: NodeConfig,
    pub genesis: Genesis,
    pub key: Key,
}

/// The home of a follower, or that of a validator whose key is not needed.
pub type KeylessHome = Home<()>;

impl<Key> Home<Key> {
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY_NAME)
    }

    pub fn get_genesis_state_path(&self) -> PathBuf {
        self.directory.join(&self.config.genesis_state_file)
    }
}

/// [`create_identity`] and [`write_config`].
pub fn create_home(directory: &Path, config: &NodeConfig, new_key: &SigningKey) -> Result<()> {
    create_identity(directory, new_key)?;
    write_config(directory, config)
}

/// Writes the key file and an empty vote log. Fails if `directory` already has a key.
///
/// `new_key` must never have signed on the chain: an empty vote log states exactly that. To import a
/// key that has signed, copy its file instead; the node then starts as after a lost disk.
pub fn create_identity(directory: &Path, new_key: &SigningKey) -> Result<()> {
    let data_directory = directory.join(DATA_DIRECTORY_NAME);
    fs::create_dir_all(&data_directory)
        .with_context(|| format!("cannot create the directory {}", data_directory.display()))?;
    write_key_file(&directory.join(KEY_FILE_NAME), new_key)?;
    Ok(VoteLog::create_for_new_key(&FileSystemDisk::new(data_directory))?)
}

/// Writes `config.toml` in a new or existing directory. `config.follower` must be set.
pub fn create_follower_home(directory: &Path, config: &NodeConfig) -> Result<()> {
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create the directory {}", directory.display()))?;
    write_config(directory, config)
}

/// Writes or replaces `config.toml` in `directory`.
pub fn write_config(directory: &Path, config: &NodeConfig) -> Result<()> {
    write_text_file(&directory.join(CONFIG_FILE_NAME), &toml::to_string_pretty(config)?)
}

/// Writes or replaces `genesis.json` in `directory`.
pub fn write_genesis(directory: &Path, genesis: &Genesis) -> Result<()> {
    write_json_file(&directory.join(GENESIS_FILE_NAME), genesis)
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
    let Home { directory, config, genesis, key: () } = load_keyless_home(directory)?;
    Ok(Home { key: read_key_file(&directory.join(KEY_FILE_NAME))?, directory, config, genesis })
}

/// Reads all but the key.
pub fn load_keyless_home(directory: &Path) -> Result<KeylessHome> {
    Ok(Home {
        directory: directory.to_owned(),
        config: load_config(directory)?,
        genesis: Genesis::read_file(&directory.join(GENESIS_FILE_NAME))?,
        key: (),
    })
}

pub fn write_json_file(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    write_text_file(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

pub fn write_text_file(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
