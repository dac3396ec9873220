//! Start-up, the accept loop and shutdown.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jonquil_api::RpcError;
use jonquil_api::coalescing::{CoalescingWriter, LINGER_TIMEOUT};
use jonquil_api::limits::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use jonquil_types::{ChainId, ValidatorIndex};
use jsonrpsee::Methods;
use jsonrpsee::server::ws::is_upgrade_request;
use jsonrpsee::server::{
    BatchRequestConfig, HttpRequest, Server, ServerConfig, serve_with_graceful_shutdown, stop_channel,
};
use rustix::net::sockopt;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream, UnixStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tower::ServiceExt;

use crate::connection::{Connection, SharedWriter};
use crate::index::{IndexWriter, TransactionIndex};
use crate::limits::{
    MAX_BATCH_CALLS, MAX_CONNECTION_BACKLOG, MAX_CONNECTION_SUBSCRIPTIONS, MAX_REFUSED_CONNECTIONS,
};
use crate::service::{Service, read_state_height};
use crate::{Backend, Feed, RpcLimits};

/// `accept` fails while the process is out of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The subscribers of a failed node all connect at once.
const LISTEN_BACKLOG: u32 = 4096;
/// Between TCP keepalive probes. A connection whose client has vanished must not count against its address forever.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub struct RpcConfig {
    pub listen_address: SocketAddr,
    /// Holds the transaction index and nothing else: it is deleted if the index is damaged.
    pub index_directory: PathBuf,
    pub chain_id: ChainId,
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
    method_names: Vec<&'static str>,
    feed: Feed,
    service: Arc<Service>,
    /// Accept connections and measure the delay.
    tasks: JoinSet<()>,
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
        let height = read_state_height(&*backend);
        let has_accounts = config.account_index.unwrap_or(config.validator_index.is_none());
        let (index, index_writer) = TransactionIndex::start_writer(
            &config.index_directory,
            config.chain_id,
            has_accounts,
            height,
            backend.clone(),
        )
        .map_err(|error| StartError::Index { directory: config.index_directory.clone(), error })?;
        let service = Arc::new(Service::new(config, backend, index, height));
        let feed = Feed::start_dispatch(&service).map_err(StartError::Dispatch)?;
        let methods = Methods::from(crate::routes::build_module(service.clone()));
        let method_names = methods.method_names().collect();
        let mut tasks = JoinSet::new();
        tasks.spawn(accept_connections(listener, methods, service.clone()));
        let probed = service.clone();
        tasks.spawn(async move { probed.shedder.probe_sockets(probe_sockets).await });
        Ok(Self { local_address, method_names, feed, service, tasks, index_writer })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub fn get_method_names(&self) -> &[&'static str] {
        &self.method_names
    }

    pub fn get_feed(&self) -> Feed {
        self.feed.clone()
    }

    /// Closes the port, every connection and the index.
    pub async fn stop_serving(mut self) {
        self.tasks.shutdown().await;
        self.service.list_connections().iter().for_each(|connection| connection.close_socket());
        let _ = tokio::task::spawn_blocking(|| self.index_writer.stop_thread()).await;
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?;
    stream.set_nodelay(true)
}

/// Answers HTTP 429 without parsing the request.
async fn refuse_connection(mut stream: TcpStream, error: RpcError, _permit: OwnedSemaphorePermit) {
    let retry_seconds = error.retry_after.unwrap_or_default().as_secs();
    let body = serde_json::json!({"jsonrpc": "2.0", "id": null, "error": error}).to_string();
    let response = format!(
        "HTTP/1.1 429 Too Many Requests\r\nRetry-After: {retry_seconds}\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    let respond = async {
        stream.write_all(response.as_bytes()).await?;
        stream.shutdown().await?;
        // To close a socket with unread input resets the connection, which may discard the response.
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = tokio::time::timeout(LINGER_TIMEOUT, respond).await;
}

async fn accept_connections(listener: TcpListener, methods: Methods, service: Arc<Service>) {
    let config = ServerConfig::builder()
        .max_connections(service.config.limits.max_connections.get())
        .max_subscriptions_per_connection(MAX_CONNECTION_SUBSCRIPTIONS)
        .max_request_body_size(MAX_REQUEST_BYTES)
        .max_response_body_size(MAX_RESPONSE_BYTES)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH_CALLS))
        .set_message_buffer_capacity(MAX_CONNECTION_BACKLOG)
        .build();
    let builder = Server::builder().set_config(config).to_service_builder();
    let refusal_permits = Arc::new(Semaphore::new(MAX_REFUSED_CONNECTIONS));
    // Dropping `_server_handle` with this task stops the connections.
    let (stop_handle, _server_handle) = stop_channel();
    loop {
        let Ok((stream, peer_address)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let permit = match service.quotas.add_connection(peer_address.ip()) {
            Ok(permit) => permit,
            Err(error) => {
                if let Ok(permit) = refusal_permits.clone().try_acquire_owned() {
                    tokio::spawn(refuse_connection(stream, error, permit));
                }
                continue;
            }
        };
        let Ok(()) = configure_stream(&stream) else { continue };
        let (reader, writer) = stream.into_split();
        let writer = SharedWriter::new(writer);
        let connection = Arc::new(Connection::new(writer.clone(), permit));
        service.add_connection(&connection);
        // HTTP/1.1 has one call in progress per connection, so a delay would coalesce nothing.
        let is_websocket = Arc::new(AtomicBool::new(false));
        let stream = tokio::io::join(reader, CoalescingWriter::new(writer, is_websocket.clone()));
        let handler = builder.clone().build(methods.clone(), stop_handle.clone());
        let handler = handler.map_request(move |mut request: HttpRequest<_>| {
            is_websocket.store(is_upgrade_request(&request), Ordering::Relaxed);
            request.extensions_mut().insert(connection.clone());
            request
        });
        tokio::spawn(serve_with_graceful_shutdown(stream, handler, stop_handle.clone().shutdown()));
    }
}
