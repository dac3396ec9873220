//! Start-up and shutdown.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{ChainId, ValidatorIndex};
use tokio::net::UnixStream;
use tokio::task::JoinSet;

use crate::index::{IndexWriter, TransactionIndex};
use crate::service::Service;
use crate::tip::ChainTip;
use crate::transport::{Drain, accept_connections, bind_listener};
use crate::{Backend, Feed, RpcLimits};

#[derive(Clone, Debug)]
pub struct RpcConfig {
    pub listen_address: SocketAddr,
    /// Holds the transaction index. Other files in it are left alone.
    pub index_directory: PathBuf,
    pub chain_id: ChainId,
    pub block_interval: Duration,
    pub validator_index: Option<ValidatorIndex>,
    pub region: String,
    /// Whether to index accounts. `None` means: unless the node is a validator.
    pub account_index: Option<bool>,
    pub limits: RpcLimits,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen for RPC on {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot start the transaction index in {directory}: {error}")]
    Index { directory: PathBuf, error: io::Error },
    #[error("cannot start the RPC dispatch thread: {0}")]
    Dispatch(io::Error),
    #[error("cannot create the socket pair that measures the RPC delay: {0}")]
    Probe(io::Error),
}

pub struct RpcServer {
    local_address: SocketAddr,
    feed: Feed,
    /// Accept connections, watch the membership and measure the delay.
    tasks: JoinSet<()>,
    drain: Drain,
    index_writer: IndexWriter,
}

impl RpcServer {
    /// Starts serving on the current Tokio runtime. The state of `backend` should be at the last
    /// height of the block log: index entries above its height are written again.
    pub async fn start_serving(config: RpcConfig, backend: Arc<dyn Backend>) -> Result<Self, StartError> {
        let build_listen_error = |error| StartError::Listen { address: config.listen_address, error };
        let listener = bind_listener(config.listen_address).map_err(build_listen_error)?;
        let local_address = listener.local_addr().map_err(build_listen_error)?;
        let probe_sockets = UnixStream::pair().map_err(StartError::Probe)?;
        let tip = Arc::new(ChainTip::new(backend.clone(), config.validator_index.is_some()));
        let has_accounts = config.account_index.unwrap_or(config.validator_index.is_none());
        let (index, index_writer) = TransactionIndex::start_writer(
            &config.index_directory,
            config.chain_id,
            has_accounts,
            tip.get_dispatched_height(),
            backend.clone(),
        )
        .map_err(|error| StartError::Index { directory: config.index_directory.clone(), error })?;
        let service = Arc::new(Service::new(&config, backend, tip, index));
        let feed = Feed::start_dispatch(&service).map_err(StartError::Dispatch)?;
        let (mut tasks, drain) = (JoinSet::new(), Drain::default());
        tasks.spawn(accept_connections(listener, service.clone(), drain.clone()));
        tasks.spawn(service.clone().watch_membership());
        let probed = service.clone();
        tasks.spawn(async move { probed.state.get_shedder().probe_sockets(probe_sockets).await });
        Ok(Self { local_address, feed, tasks, drain, index_writer })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub fn get_feed(&self) -> Feed {
        self.feed.clone()
    }

    /// Closes the port, and each connection once its calls in progress are answered. Waits up to 5 s for that.
    pub async fn drain_connections(&self) {
        self.drain.drain_connections().await;
    }

    /// Closes the port, every connection and the index.
    pub async fn stop_serving(mut self) {
        self.tasks.shutdown().await;
        let _ = tokio::task::spawn_blocking(|| self.index_writer.stop_thread()).await;
    }
}
