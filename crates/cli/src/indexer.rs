//! The `indexer` command, and the indexer of `localnet`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use jonquil_client::{Client, ClientConfig};
use jonquil_indexer::{Indexer, WriterConfig};
use jonquil_types::Genesis;
use jonquil_workload::TlsOptions;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::files::STATE_FILE_NAME;
use crate::launcher::{DEFAULT_ENDPOINT, Localnet};

const DEFAULT_PARTITION_INTERVAL: &str = "1d";

#[derive(Debug, Args)]
pub struct IndexerArguments {
    /// PostgreSQL URL or key-value string of an existing database
    #[arg(long, value_name = "URL", env = "JONQUIL_DATABASE_URL", hide_env_values = true)]
    database_url: String,
    /// Address of the HTTP API [default: none]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Genesis file, against which every block is verified
    #[arg(long, value_name = "FILE", env = "JONQUIL_GENESIS")]
    genesis: PathBuf,
    /// State of height 0, for an empty database [default: genesis.state beside the genesis file]
    #[arg(long, value_name = "FILE")]
    genesis_state: Option<PathBuf>,
    /// RPC endpoints in order of preference, separated by commas
    #[arg(long, value_name = "URL", env = "JONQUIL_ENDPOINTS")]
    #[arg(value_delimiter = ',', default_value = DEFAULT_ENDPOINT)]
    endpoints: Vec<String>,
    #[command(flatten)]
    tls: TlsOptions,
    /// Delete history that is older, except candles, balances and open orders [default: keep all]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// Block time that each new partition spans. Retention deletes whole partitions
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[arg(default_value = DEFAULT_PARTITION_INTERVAL)]
    partition_interval: Duration,
    /// Log JSON Lines
    #[arg(long)]
    json: bool,
}

fn build_config(
    database_url: &str,
    genesis_path: &Path,
    state_path: Option<PathBuf>,
) -> Result<WriterConfig> {
    let genesis = Genesis::read_file(genesis_path)?;
    let state_path = state_path.unwrap_or_else(|| genesis_path.with_file_name(STATE_FILE_NAME));
    let state_root = genesis.state_root;
    Ok(WriterConfig {
        database: database_url.parse().context("invalid database URL")?,
        genesis,
        read_genesis_state: Arc::new(move || {
            Ok(jonquil_workers::read_genesis_state(&state_path, state_root)?)
        }),
        partition_interval: humantime::parse_duration(DEFAULT_PARTITION_INTERVAL)?,
        retention: None,
    })
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

pub async fn run_indexer(arguments: IndexerArguments) -> Result<()> {
    let IndexerArguments { retention, partition_interval, .. } = arguments;
    let _log_guard = jonquil_node::initialize_logging(arguments.json);
    let config = build_config(&arguments.database_url, &arguments.genesis, arguments.genesis_state)?;
    let client = Client::new(&config.genesis, &arguments.endpoints, arguments.tls.build_config())?;
    let follow_chain = async {
        let listener = match arguments.listen {
            Some(address) => Some(bind_listener(address).await?),
            None => None,
        };
        let indexer =
            Indexer::open_database(WriterConfig { retention, partition_interval, ..config }, client);
        indexer.await?.follow_chain(listener).await
    };
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        result = follow_chain => result,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Opens the database for the chain of `localnet`, and returns the future that indexes it and serves `address`.
pub async fn open_localnet_indexer(
    localnet: &Localnet,
    database_url: &str,
    address: SocketAddr,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    let config = build_config(database_url, &localnet.get_genesis_path(), None)?;
    let client = Client::new(&config.genesis, localnet.get_client_endpoints(), ClientConfig::default())?;
    let listener = bind_listener(address).await?;
    let indexer = Indexer::open_database(config, client).await?;
    eprintln!("The indexer serves http://{}/v1/status", listener.local_addr()?);
    Ok(indexer.follow_chain(Some(listener)))
}
