//! Accepts connections and serves HTTP/1.1 and WebSocket on them. There is no HTTP/2, whose streams would evade
//! the limits on connections.

mod deduplication;
mod drain;
mod frames;
mod http;
mod proxy_header;
mod websocket;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use jonquil_api::RpcError;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::io::InspectWriter;
use tokio_util::sync::CancellationToken;

pub use self::drain::Drain;
use crate::connection::Connection;
use crate::limits::{REFUSED_CONNECTION_DIVISOR, TRANSFER_TIMEOUT};
use crate::quota::ConnectionPermit;
use crate::request::CallError;
use crate::service::Service;

/// `accept` fails while the process is out of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The subscribers of a failed node all connect at once.
pub const LISTEN_BACKLOG: u32 = 4096;
/// An idle connection is probed after this time, and then at `KEEPALIVE_INTERVAL` until `TRANSFER_TIMEOUT` has passed.
const KEEPALIVE_DELAY: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Input is discarded for this long after the last write. To close a socket with unread input resets the
/// connection, which may discard the response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);

pub fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(stream);
    // A backlog then stays in the outbox, where it is charged and confirmations can pass it. Sandboxed kernels
    // lack the option.
    #[cfg(target_os = "linux")]
    let _ = socket.set_tcp_notsent_lowat(128 << 10);
    // A vanished client must not keep the quota of its address, and no keepalive runs while data is unacknowledged.
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(TRANSFER_TIMEOUT))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_DELAY).with_interval(KEEPALIVE_INTERVAL),
    )?;
    stream.set_nodelay(true)
}

/// Answers HTTP 429 without parsing the request.
async fn refuse_connection(mut stream: TcpStream, error: RpcError, _permit: OwnedSemaphorePermit) {
    let retry_seconds = error.retry_after.unwrap_or_default().as_secs();
    let body = CallError::from(error).encode_response();
    let response = format!(
        "HTTP/1.1 429 Too Many Requests\r\nRetry-After: {retry_seconds}\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    let respond = async {
        stream.write_all(response.as_bytes()).await?;
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = tokio::time::timeout(LINGER_TIMEOUT, respond).await;
}

#[derive(Clone)]
struct Acceptor {
    service: Arc<Service>,
    refusal_permits: Arc<Semaphore>,
}

impl Acceptor {
    /// Counts `stream` against the limits of `address`, or refuses it.
    fn admit_client(&self, stream: TcpStream, address: IpAddr) -> Option<(TcpStream, ConnectionPermit)> {
        match self.service.quotas.add_connection(address) {
            Ok(permit) => Some((stream, permit)),
            Err(error) => {
                tokio::spawn(refuse_connection(
                    stream,
                    error,
                    self.refusal_permits.clone().try_acquire_owned().ok()?,
                ));
                None
            }
        }
    }

    /// Moves a connection of a proxy to the limits of its client. Only an exempt peer may name a client, since any other
    /// could evade its own limits that way.
    async fn resolve_proxy(
        &self,
        mut stream: TcpStream,
        permit: ConnectionPermit,
        drain_signal: &CancellationToken,
    ) -> Option<(TcpStream, ConnectionPermit)> {
        if !permit.quota.is_exempt() {
            return Some((stream, permit));
        }
        let read_address =
            tokio::time::timeout(TRANSFER_TIMEOUT, proxy_header::read_client_address(&mut stream));
        let address = tokio::select! {
            biased;
            result = read_address => result.ok()?.ok()?,
            () = http::wait_for_drain(drain_signal) => return None,
        };
        let Some(address) = address else { return Some((stream, permit)) };
        drop(permit);
        self.admit_client(stream, address)
    }
}

/// Never returns, but closes `listener` when `drain` begins. Dropping the future closes every connection.
pub async fn accept_connections(listener: TcpListener, service: Arc<Service>, drain: Drain) {
    let refusal_permits =
        Arc::new(Semaphore::new(service.descriptors.reserved_count / REFUSED_CONNECTION_DIVISOR));
    let acceptor = Acceptor { service, refusal_permits };
    let stop_signal = CancellationToken::new();
    let _stop_guard = stop_signal.clone().drop_guard();
    while let Some(accepted) = drain.signal.run_until_cancelled(listener.accept()).await {
        let Ok((stream, peer_address)) = accepted else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let acceptor = acceptor.clone();
        let Some((stream, permit)) = acceptor.admit_client(stream, peer_address.ip()) else { continue };
        // Each poll locks the token, so the connections do not share one.
        let (close_signal, drain_signal) = (stop_signal.child_token(), drain.signal.child_token());
        drain.connections.spawn(close_signal.clone().run_until_cancelled_owned(async move {
            let (stream, permit) = acceptor.resolve_proxy(stream, permit, &drain_signal).await?;
            let memory = acceptor.service.memory.open_account(permit.buffered_bytes.clone(), close_signal);
            let connection = Arc::new(Connection::new(memory, permit));
            serve_connection(stream, acceptor.service, connection, drain_signal).await;
            Some(())
        }));
    }
    drop(listener);
    drain.connections.close();
    std::future::pending().await
}

async fn serve_connection(
    stream: TcpStream,
    service: Arc<Service>,
    connection: Arc<Connection>,
    drain_signal: CancellationToken,
) {
    let Ok(()) = configure_stream(&stream) else { return };
    let memory = connection.memory.clone();
    let inspect = move |bytes: &[u8]| memory.record_sent_bytes(bytes.len());
    let mut socket = TimeoutWriter::new(InspectWriter::new(stream, inspect));
    socket.set_timeout(Some(TRANSFER_TIMEOUT));
    if let Some(socket) =
        Box::pin(http::serve_requests(Box::pin(socket), &service, &connection, &drain_signal)).await
    {
        websocket::serve_messages(socket, service, connection, &drain_signal).await;
    }
}
