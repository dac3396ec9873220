//! `jonquil init`: a new home for an independent operator.

use std::fs;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use jonquil_node::{
    CONFIG_FILE_NAME, DATA_DIRECTORY_NAME, DEFAULT_MONITORING_PORT, DEFAULT_RPC_PORT, KEY_FILE_NAME,
    create_identity, read_private_key_file, write_json_file, write_key_file, write_text_file,
};
use jonquil_types::{SigningKey, ValidatorRecord};
use serde_json::json;
use toml_edit::{DocumentMut, table, value};

use crate::output::print_output;

pub const INIT_EXAMPLE: &str = "Example:\n  \
    jonquil init --home /var/lib/jonquil --name alpha --region europe --peer-address alpha.example.com:26600";
pub const RECORD_FILE_NAME: &str = "validator.json";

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
}

#[derive(Debug, Args)]
pub struct InitArguments {
    /// Directory to create; an existing home is never overwritten
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    #[command(flatten)]
    record: RecordArguments,
    /// Copy this key instead of generating one. The node then starts as after a lost disk, so use a new
    /// key for a new chain
    #[arg(long, value_name = "FILE")]
    import_key: Option<PathBuf>,
    /// Local address for peers [default: every interface, on the port of --peer-address]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen: Option<SocketAddr>,
    /// Local address of JSON-RPC
    #[arg(long, value_name = "IP:PORT", default_value_t = (Ipv4Addr::LOCALHOST, DEFAULT_RPC_PORT).into())]
    rpc_listen: SocketAddr,
    /// Local address of /metrics, /livez and /readyz
    #[arg(long, value_name = "IP:PORT", default_value_t = (Ipv4Addr::LOCALHOST, DEFAULT_MONITORING_PORT).into())]
    monitoring_listen: SocketAddr,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl RecordArguments {
    pub fn sign_record(&self, key: &SigningKey) -> Result<ValidatorRecord> {
        Ok(ValidatorRecord::sign_fields(
            key,
            self.name.clone(),
            self.region.clone(),
            self.peer_address.clone(),
        )?)
    }
}

fn derive_listen_address(peer_address: &str) -> Result<SocketAddr> {
    let port: u16 = peer_address.rsplit(':').next().unwrap_or_default().parse()?;
    Ok(match peer_address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
        _ => (Ipv4Addr::UNSPECIFIED, port).into(),
    })
}

/// Writes only the addresses, so that every other key follows the defaults of a later version.
fn build_config(listen_addresses: &[(&str, SocketAddr)]) -> DocumentMut {
    let mut config = DocumentMut::new();
    for (section, address) in listen_addresses {
        config[section] = table();
        config[section]["listen_address"] = value(address.to_string());
    }
    config
}

fn create_directory(home: &Path) -> Result<()> {
    for path in [KEY_FILE_NAME, CONFIG_FILE_NAME, DATA_DIRECTORY_NAME].map(|name| home.join(name)) {
        ensure!(!path.exists(), "{} exists; choose another --home", path.display());
    }
    fs::create_dir_all(home).with_context(|| format!("cannot create {}", home.display()))
}

pub fn run_init(arguments: InitArguments) -> Result<()> {
    let home = &arguments.home;
    let imported_key = arguments.import_key.as_deref().map(read_private_key_file).transpose()?;
    let key = imported_key.unwrap_or_else(SigningKey::generate_random);
    let record = arguments.record.sign_record(&key)?;
    let peer_listen =
        arguments.peer_listen.map_or_else(|| derive_listen_address(&record.peer_address), Ok)?;
    let config = build_config(&[
        ("network", peer_listen),
        ("rpc", arguments.rpc_listen),
        ("monitoring", arguments.monitoring_listen),
    ]);
    create_directory(home)?;
    match arguments.import_key {
        Some(_) => write_key_file(&home.join(KEY_FILE_NAME), &key)?,
        None => create_identity(home, &key)?,
    }
    let record_path = home.join(RECORD_FILE_NAME);
    write_json_file(&record_path, &record)?;
    write_text_file(&home.join(CONFIG_FILE_NAME), &config.to_string())?;
    let text = format!(
        "public key {}\nSend {} to the other operators. Back up {}, and keep it secret.",
        record.public_key,
        record_path.display(),
        home.join(KEY_FILE_NAME).display()
    );
    let result = json!({"publicKey": record.public_key, "record": record_path.to_string_lossy()});
    print_output(arguments.json, &result, text)
}
