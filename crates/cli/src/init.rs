//! `jonquil init`: a new home for an independent operator.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Result, ensure};
use clap::Args;
use jonquil_node::{
    CONFIG_FILE_NAME, DATA_DIRECTORY_NAME, DEFAULT_MONITORING_PORT, DEFAULT_RPC_PORT, KEY_FILE_NAME,
    NodeConfig, RECORD_FILE_NAME, create_file, create_identity, read_private_key_file, replace_json_file,
    write_key_file,
};
use jonquil_types::{PublicKey, SigningKey, ValidatorRecord};
use serde_json::json;
use toml_edit::{Array, DocumentMut, table, value};

use crate::files::create_directory;
use crate::layout::select_listen_ip;
use crate::output::print_output;

pub const INIT_EXAMPLE: &str = "Examples:\n  \
    jonquil init --home /var/lib/jonquil --name alpha --region europe --peer-address alpha.example.com:26600\n  \
    jonquil init --home /var/lib/jonquil --follower --upstreams alpha.example.com:26602";

/// What a validator publishes beside its key.
#[derive(Debug, Args)]
pub struct RecordArguments {
    /// Public name of the validator
    #[arg(long)]
    name: String,
    /// Label that validators with a round trip of a few milliseconds share
    #[arg(long)]
    region: String,
    /// Address that the other validators dial
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: String,
    /// Address of an offline key from `keys generate`, which approves changes instead of the voting key
    #[arg(long, value_name = "ADDRESS")]
    governance_key: Option<PublicKey>,
}

#[derive(Debug, Args)]
pub struct InitArguments {
    /// Directory to create; an existing home is never overwritten
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    #[command(flatten)]
    record: Option<RecordArguments>,
    /// Create the home of a follower, which has no key
    #[arg(long, requires = "upstreams")]
    #[arg(conflicts_with_all = ["name", "region", "peer_address", "governance_key", "import_key", "peer_listen"])]
    follower: bool,
    /// Feeds of the nodes to follow, in order of preference, separated by commas; with the prefix tls:// for a TLS proxy
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "name")]
    upstreams: Vec<String>,
    /// Local address at which followers can follow this node [default: none]
    #[arg(long, value_name = "IP:PORT")]
    feed_listen: Option<SocketAddr>,
    /// Copy this key instead of generating one. The node then starts as after a lost disk, so use a new
    /// key for a new chain or a new validator
    #[arg(long, value_name = "FILE")]
    import_key: Option<PathBuf>,
    /// Local address for peers [default: every interface, on the port of --peer-address]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// Local address of JSON-RPC
    #[arg(long, value_name = "IP:PORT", default_value_t = (Ipv4Addr::LOCALHOST, DEFAULT_RPC_PORT).into())]
    rpc_listen: SocketAddr,
    /// Local address of /metrics, /livez, /healthz and /readyz
    #[arg(long, value_name = "IP:PORT", default_value_t = (Ipv4Addr::LOCALHOST, DEFAULT_MONITORING_PORT).into())]
    monitoring_listen: SocketAddr,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl RecordArguments {
    pub fn sign_record(&self, key: &SigningKey, lacks_vote_log: bool) -> Result<ValidatorRecord> {
        let record = ValidatorRecord::sign_fields(
            key,
            self.name.clone(),
            self.region.clone(),
            self.peer_address.clone(),
        )?;
        Ok(ValidatorRecord { governance_key: self.governance_key, lacks_vote_log, ..record }
            .sign_record(key)?)
    }
}

fn derive_listen_address(peer_address: &str) -> Result<SocketAddr> {
    let port: u16 = peer_address.rsplit(':').next().unwrap_or_default().parse()?;
    let ip = peer_address.parse().ok().map(|address: SocketAddr| address.ip());
    Ok((select_listen_ip(ip), port).into())
}

/// Has only the addresses, so that every other key follows the defaults of a later version.
fn build_config(arguments: &InitArguments, peer_listen: Option<SocketAddr>) -> DocumentMut {
    let mut config = DocumentMut::new();
    let listen_addresses = [
        ("network", peer_listen),
        ("rpc", Some(arguments.rpc_listen)),
        ("monitoring", Some(arguments.monitoring_listen)),
        ("feed", arguments.feed_listen),
    ];
    for (section, address) in
        listen_addresses.into_iter().filter_map(|(section, address)| Some((section, address?)))
    {
        config[section] = table();
        config[section]["listen_address"] = value(address.to_string());
    }
    if arguments.follower {
        config["follower"] = table();
        config["follower"]["upstreams"] = value(Array::from_iter(&arguments.upstreams));
    }
    config
}

/// Creates the home with its `config.toml`.
fn create_configured_home(arguments: &InitArguments, peer_listen: Option<SocketAddr>) -> Result<()> {
    let (home, config) = (&arguments.home, build_config(arguments, peer_listen).to_string());
    NodeConfig::from_toml(&config)?;
    for path in [KEY_FILE_NAME, CONFIG_FILE_NAME, DATA_DIRECTORY_NAME].map(|name| home.join(name)) {
        ensure!(!path.exists(), "{} exists; choose another --home", path.display());
    }
    create_directory(home)?;
    // Of several concurrent commands, only the one that creates this file proceeds.
    create_file(&home.join(CONFIG_FILE_NAME), &config)
}

/// Removes what a failed `init` has created, so that it can be repeated. The files of a concurrent `init` stay.
fn remove_partial_home(home: &Path, key: &SigningKey) -> Result<()> {
    let (key_path, data_path) = (home.join(KEY_FILE_NAME), home.join(DATA_DIRECTORY_NAME));
    if key_path.try_exists()? {
        ensure!(read_private_key_file(&key_path)?.get_public_key() == key.get_public_key(), "another key");
        if data_path.try_exists()? {
            fs::remove_dir_all(data_path)?;
        }
        fs::remove_file(key_path)?;
    }
    Ok(fs::remove_file(home.join(CONFIG_FILE_NAME))?)
}

fn create_validator_home(arguments: &InitArguments, record: &RecordArguments) -> Result<()> {
    let home = &arguments.home;
    let imported_key = arguments.import_key.as_deref().map(read_private_key_file).transpose()?;
    let key = imported_key.unwrap_or_else(SigningKey::generate_random);
    let record = record.sign_record(&key, arguments.import_key.is_some())?;
    let peer_listen =
        arguments.peer_listen.map_or_else(|| derive_listen_address(&record.peer_address), Ok)?;
    create_configured_home(arguments, Some(peer_listen))?;
    let (key_path, record_path) = (home.join(KEY_FILE_NAME), home.join(RECORD_FILE_NAME));
    match arguments.import_key {
        Some(_) => write_key_file(&key_path, &key),
        None => create_identity(home, &key),
    }
    .and_then(|()| replace_json_file(&record_path, &record))
    .inspect_err(|error| {
        // The home belongs to the `init` that has created the key file, which may have imported the same key.
        if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::AlreadyExists)
        {
            _ = remove_partial_home(home, &key);
        }
    })?;
    let text = format!(
        "public key {}\nSend {} to the other operators. Back up {}, and keep it secret.",
        record.public_key,
        record_path.display(),
        key_path.display()
    );
    let result = json!({"home": home.to_string_lossy(), "publicKey": record.public_key, "record": record_path.to_string_lossy()});
    print_output(arguments.json, &result, text)
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    if let Some(record) = &arguments.record {
        return create_validator_home(&arguments, record);
    }
    create_configured_home(&arguments, None)?;
    let home = arguments.home.to_string_lossy();
    print_output(arguments.json, &json!({"home": home}), format!("Install the genesis in {home} next."))
}
