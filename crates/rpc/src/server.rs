//! Start-up, the accept loop and shutdown.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jonquil_api::coalescing::wrap_stream;
use jonquil_api::limits::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use jonquil_types::{ChainId, ValidatorIndex};
use jsonrpsee::Methods;
use jsonrpsee::server::ws::is_upgrade_request;
use jsonrpsee::server::{
    BatchRequestConfig, HttpRequest, Server, ServerConfig, serve_with_graceful_shutdown, stop_channel,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tower::ServiceExt;

use crate::connection::Connection;
use crate::index::{IndexWriter, TransactionIndex};
use crate::limits::{MAX_BATCH_CALLS, MAX_CONNECTION_BACKLOG, MAX_CONNECTIONS};
use crate::service::{Service, read_state_height};
use crate::{Backend, Feed};

/// `accept` fails while the process is out of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct RpcConfig {
    pub listen_address: SocketAddr,
    /// Holds the transaction index and nothing else: it is deleted if the index is damaged.
    pub index_directory: PathBuf,
    pub chain_id: ChainId,
    pub validator_index: Option<ValidatorIndex>,
    pub region: String,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen for RPC on {address}: {error}")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot start the transaction index in {directory}: {error}")]
    Index { directory: PathBuf, error: io::Error },
    #[error("cannot start the RPC dispatch thread: {0}")]
    Dispatch(io::Error),
}

pub struct RpcServer {
    local_address: SocketAddr,
    feed: Feed,
    service: Arc<Service>,
    accept_task: JoinHandle<()>,
    index_writer: IndexWriter,
}

impl RpcServer {
    /// Starts serving on the current Tokio runtime. The state of `backend` should be at the last
    /// height of the block log: index entries above its height are written again.
    pub async fn start(config: RpcConfig, backend: Arc<dyn Backend>) -> Result<Self, StartError> {
        let build_listen_error = |error| StartError::Listen { address: config.listen_address, error };
        let listener = TcpListener::bind(config.listen_address).await.map_err(build_listen_error)?;
        let local_address = listener.local_addr().map_err(build_listen_error)?;
        let height = read_state_height(&*backend);
        let (index, index_writer) =
            TransactionIndex::start_writer(&config.index_directory, config.chain_id, height, backend.clone())
                .map_err(|error| StartError::Index { directory: config.index_directory.clone(), error })?;
        let service = Arc::new(Service::new(config, backend, index, height));
        let feed = Feed::start_dispatch(&service).map_err(StartError::Dispatch)?;
        let accept_task = tokio::spawn(accept_connections(listener, service.clone()));
        Ok(Self { local_address, feed, service, accept_task, index_writer })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub fn get_feed(&self) -> Feed {
        self.feed.clone()
    }

    /// Closes the port, every connection and the index.
    pub async fn stop(self) {
        self.accept_task.abort();
        let _ = self.accept_task.await;
        self.service.list_connections().iter().for_each(|connection| connection.close_socket());
        let _ = tokio::task::spawn_blocking(|| self.index_writer.stop_thread()).await;
    }
}

fn prepare_connection(
    stream: TcpStream,
    permit: OwnedSemaphorePermit,
) -> io::Result<(TcpStream, Arc<Connection>)> {
    stream.set_nodelay(true)?;
    let stream = stream.into_std()?;
    let connection = Arc::new(Connection::new(stream.try_clone()?, permit));
    Ok((TcpStream::from_std(stream)?, connection))
}

async fn accept_connections(listener: TcpListener, service: Arc<Service>) {
    let config = ServerConfig::builder()
        .max_connections(MAX_CONNECTIONS as u32)
        .max_request_body_size(MAX_REQUEST_BYTES)
        .max_response_body_size(MAX_RESPONSE_BYTES)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH_CALLS))
        .set_message_buffer_capacity(MAX_CONNECTION_BACKLOG)
        .build();
    let builder = Server::builder().set_config(config).to_service_builder();
    let methods = Methods::from(crate::routes::build_module(service.clone()));
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    // Dropping `_server_handle` with this task stops the connections.
    let (stop_handle, _server_handle) = stop_channel();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let Ok((stream, connection)) = prepare_connection(stream, permit) else { continue };
        service.add_connection(&connection);
        // HTTP/1.1 has one call in progress per connection, so a delay would coalesce nothing.
        let is_websocket = Arc::new(AtomicBool::new(false));
        let stream = wrap_stream(stream, is_websocket.clone());
        let handler = builder.clone().build(methods.clone(), stop_handle.clone());
        let handler = handler.map_request(move |mut request: HttpRequest<_>| {
            is_websocket.store(is_upgrade_request(&request), Ordering::Relaxed);
            request.extensions_mut().insert(connection.clone());
            request
        });
        tokio::spawn(serve_with_graceful_shutdown(stream, handler, stop_handle.clone().shutdown()));
    }
}
