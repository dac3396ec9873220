//! Start-up and shutdown.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{ChainId, NodePhase, ValidatorIndex};
use tokio::net::{TcpSocket, UnixStream};
use tokio::task::JoinSet;

use crate::index::{IndexWriter, TransactionIndex};
use crate::service::Service;
use crate::tip::ChainTip;
use crate::transport::{Drain, LISTEN_BACKLOG, accept_connections, bind_socket};
use crate::{Backend, Feed, RpcLimits};

const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(5);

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
    /// `None` once the port is open.
    socket: Option<TcpSocket>,
    service: Arc<Service>,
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
        let mut server = Self::bind_port(config, backend).await?;
        server.open_port(Duration::ZERO).await?;
        Ok(server)
    }

    /// As [`Self::start_serving`], but the port refuses connections until [`Self::open_port`].
    pub async fn bind_port(config: RpcConfig, backend: Arc<dyn Backend>) -> Result<Self, StartError> {
        let build_listen_error = |error| StartError::Listen { address: config.listen_address, error };
        let socket = bind_socket(config.listen_address).map_err(build_listen_error)?;
        let local_address = socket.local_addr().map_err(build_listen_error)?;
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
        tasks.spawn(service.clone().watch_membership());
        let probed = service.clone();
        tasks.spawn(async move { probed.state.get_shedder().probe_sockets(probe_sockets).await });
        Ok(Self { local_address, socket: Some(socket), service, feed, tasks, drain, index_writer })
    }

    /// Starts listening once the node is active or halted, or else after `max_delay`.
    pub async fn open_port(&mut self, max_delay: Duration) -> Result<(), StartError> {
        let (Some(socket), address) = (self.socket.take(), self.local_address) else { return Ok(()) };
        let deadline = tokio::time::Instant::now() + max_delay;
        while tokio::time::Instant::now() < deadline
            && !matches!(self.service.get_status().engine.phase, NodePhase::Active | NodePhase::Halted)
        {
            tokio::time::sleep(PHASE_POLL_INTERVAL).await;
        }
        let listener =
            socket.listen(LISTEN_BACKLOG).map_err(|error| StartError::Listen { address, error })?;
        self.tasks.spawn(accept_connections(listener, self.service.clone(), self.drain.clone()));
        Ok(())
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub fn get_feed(&self) -> Feed {
        self.feed.clone()
    }

    /// Counts the calls and streams that wait for a block.
    pub fn count_height_watchers(&self) -> usize {
        self.service.tip.count_height_watchers()
    }

    /// Closes the port, and each connection once its calls in progress are answered. Waits up to 5 s for that.
    pub async fn drain_connections(&self) {
        self.drain.drain_connections(&self.service.submissions.wait_end).await;
    }

    /// Closes the port, every connection and the index.
    pub async fn stop_serving(mut self) {
        self.tasks.shutdown().await;
        drop(self.service);
        let _ = tokio::task::spawn_blocking(|| self.index_writer.stop_thread()).await;
    }
}
