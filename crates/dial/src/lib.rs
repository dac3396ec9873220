//! Connects to a `host:port`, for validators, followers and clients. Neither a slow name lookup nor an
//! unresponsive IP address consumes the timeout of another address.

mod ca_file;
mod inbound;
mod runtime;
mod sockets;
#[cfg(test)]
mod tests;
mod tls;

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

pub use crate::inbound::{InboundTasks, get_source};
pub use crate::runtime::build_runtime;
pub use crate::sockets::{CongestionControl, bind_listener, bind_socket, select_congestion_control};

pub use self::tls::{ReadHalf, TlsClient, WriteHalf, split_stream};

/// How long an attempt or a repeated lookup runs alone before the next address is tried.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The dials of this time share the result of a successful lookup. The system resolver does not report the TTL.
const LOOKUP_REUSE_DURATION: Duration = Duration::from_secs(1);

type LookupResult = io::Result<Vec<SocketAddr>>;
type Resolver = Box<dyn Fn(String) -> BoxFuture<'static, LookupResult> + Send + Sync>;

/// Dials one `host:port`. Keep it between dials, because it caches the result of the name lookup.
pub struct HostDialer {
    address: String,
    resolver: Resolver,
    cache: Mutex<LookupCache>,
    /// The result of the last successful lookup. A lookup in progress holds `cache`, and must not block its readers.
    socket_addresses: watch::Sender<Vec<SocketAddr>>,
}

#[derive(Default)]
struct LookupCache {
    /// A lookup outlives the dial that started it, so that the next dial can use its result.
    pending_lookup: Option<JoinHandle<LookupResult>>,
    resolved_at: Option<Instant>,
}

/// Opens a TCP connection to one IP address, or fails with `ErrorKind::TimedOut` after `connect_timeout`.
pub async fn connect_socket(address: SocketAddr, connect_timeout: Duration) -> io::Result<TcpStream> {
    let build_error = |_| {
        io::Error::new(ErrorKind::TimedOut, format!("no connection to {address} within {connect_timeout:?}"))
    };
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    select_congestion_control((&socket).into(), CongestionControl::Cubic);
    timeout(connect_timeout, socket.connect(address)).await.map_err(build_error)?
}

impl HostDialer {
    pub fn new(address: String) -> Self {
        let resolver: Resolver =
            Box::new(|address| Box::pin(async { Ok(lookup_host(address).await?.collect()) }));
        let socket_addresses = watch::Sender::new(Vec::from_iter(address.parse().ok()));
        Self { address, resolver, cache: Mutex::default(), socket_addresses }
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Whether a known IP address of the host has the [source](get_source) of `address`. It starts no lookup.
    pub fn has_source(&self, address: IpAddr) -> bool {
        self.socket_addresses.borrow().iter().any(|known| get_source(known.ip()) == get_source(address))
    }

    /// Connects to the IP addresses of the host in overlapping attempts, and returns the first result of
    /// `handshake` that succeeds.
    ///
    /// Each TCP connection has `connect_timeout`, and `handshake` must limit its own duration. Only the system
    /// resolver limits the first lookup. A cancelled dial does not lose that lookup.
    pub async fn dial_host<T, E: From<io::Error>, Handshake: Future<Output = Result<T, E>>>(
        &self,
        connect_timeout: Duration,
        handshake: impl Fn(TcpStream) -> Handshake,
    ) -> Result<T, E> {
        let handshake = &handshake;
        self.race_attempts(|address| async move {
            Ok(handshake(connect_socket(address, connect_timeout).await?).await)
        })
        .await
    }

    /// An attempt's outer error is that of its connection, and the inner one is that of its handshake.
    /// A handshake error says more, so it is preferred.
    async fn race_attempts<T, E: From<io::Error>, Attempt: Future<Output = io::Result<Result<T, E>>>>(
        &self,
        start_attempt: impl Fn(SocketAddr) -> Attempt,
    ) -> Result<T, E> {
        let mut untried_addresses = self.resolve_addresses().await?.into_iter();
        let mut attempts = FuturesUnordered::new();
        let mut connect_error = io::Error::new(ErrorKind::NotFound, "the host has no IP address");
        let mut handshake_error = None;
        loop {
            attempts.extend(untried_addresses.next().map(&start_attempt));
            tokio::select! {
                biased;
                result = attempts.next() => match result {
                    Some(Ok(Ok(connection))) => return Ok(connection),
                    Some(Ok(Err(error))) => handshake_error = Some(error),
                    Some(Err(error)) => connect_error = error,
                    None => return Err(handshake_error.unwrap_or_else(|| connect_error.into())),
                },
                () = sleep(ATTEMPT_DELAY), if untried_addresses.len() > 0 => {}
            }
        }
    }

    /// Looks the host up again. Returns the previous result if that is recent, or if the lookup is slow or fails.
    async fn resolve_addresses(&self) -> LookupResult {
        let LookupCache { pending_lookup, resolved_at } = &mut *self.cache.lock().await;
        let socket_addresses = self.socket_addresses.borrow().clone();
        if resolved_at.is_some_and(|time| time.elapsed() < LOOKUP_REUSE_DURATION) {
            return Ok(socket_addresses);
        }
        let lookup =
            pending_lookup.get_or_insert_with(|| tokio::spawn((self.resolver)(self.address.clone())));
        let result = tokio::select! {
            biased;
            result = lookup => result,
            () = sleep(ATTEMPT_DELAY), if !socket_addresses.is_empty() => return Ok(socket_addresses),
        };
        *pending_lookup = None;
        match result? {
            Ok(resolved_addresses) => {
                self.socket_addresses.send_replace(resolved_addresses);
                *resolved_at = Some(Instant::now());
            }
            Err(error) if socket_addresses.is_empty() => return Err(error),
            Err(_) => {}
        }
        Ok(self.socket_addresses.borrow().clone())
    }
}
