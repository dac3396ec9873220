//! From a TCP connection to one authenticated half of a session.
//!
//! 1. TLS: both keys are proven, and ALPN agrees on the wire version, the chain ID and the channel.
//! 2. The dialer sends a random session ID, the same on both channels, and `PADDING`.
//! 3. Once it holds both channels of that session, the listener confirms it with `PADDING` on each. TLS 1.3
//!    itself does not tell a client that its key was accepted.
//! 4. The confirmation of the side with the lower index selects the session. If that side is the dialer, it
//!    therefore answers with a confirmation of its own.
//!
//! A third ALPN protocol, which needs no key of the dialer, carries an [introduction](crate::introduction).

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use jonquil_dial::{HostDialer, connect_socket};
use jonquil_types::{ChainId, Channel, Epoch, PublicKey, ValidatorIndex};
use rustls::ServerConfig;
use rustls::server::NoClientAuth;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::CHANNELS;
use crate::introduction::{Introductions, build_introduction_protocol};
use crate::tls::{PinnedKeys, TlsIdentity};

/// Changes with the framing or with the encoding of any peer message.
pub(crate) const WIRE_VERSION: u32 = 7;
/// It fills a packet of the full size, also with jumbo frames. A path that drops those would otherwise connect again
/// after each timeout, and count as a working link.
const PADDING: [u8; 9216] = [0; 9216];
/// Ends a dial before the kernel's SYN retransmissions are more than a second apart.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_900);

/// Boxed, because the TLS state is over a kilobyte and passes through channels and futures.
pub(crate) type Stream = Box<TlsStream<TcpStream>>;

pub(crate) struct Dialer {
    host: HostDialer,
    connectors: [TlsConnector; 2],
    introduction_connector: TlsConnector,
}

pub(crate) struct Acceptor {
    session_config: Arc<ServerConfig>,
    introduction_config: Arc<ServerConfig>,
    clients: Arc<PinnedKeys>,
    protocols: [Vec<u8>; 2],
}

/// An authenticated inbound connection that waits for the other channel of its session.
pub(crate) struct AcceptedConnection {
    pub(crate) peer: ValidatorIndex,
    pub(crate) channel: Channel,
    pub(crate) session_id: u64,
    pub(crate) stream: Stream,
}

fn build_protocol_name(chain_id: ChainId, channel: Channel) -> Vec<u8> {
    format!("jonquil/{WIRE_VERSION}/{chain_id}/{}", channel as usize).into_bytes()
}

async fn limit_duration<T>(
    step: &str,
    limit: Duration,
    future: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let build_error = |_| io::Error::new(ErrorKind::TimedOut, format!("{step} took more than {limit:?}"));
    tokio::time::timeout(limit, future).await.map_err(build_error)?
}

async fn skip_padding(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    stream.read_exact(&mut vec![0; PADDING.len()]).await.map(drop)
}

impl Dialer {
    pub(crate) fn new(
        identity: &TlsIdentity,
        chain_id: ChainId,
        server: (PublicKey, ValidatorIndex),
        address: String,
    ) -> io::Result<Self> {
        let server = identity.pin_keys([server]);
        let build_connector = |protocol, is_anonymous| {
            let config = identity.build_client_config(server.clone(), protocol, is_anonymous);
            config.map(|config| TlsConnector::from(Arc::new(config))).map_err(io::Error::other)
        };
        let [consensus, bulk] =
            CHANNELS.map(|channel| build_connector(build_protocol_name(chain_id, channel), false));
        Ok(Self {
            host: HostDialer::new(address),
            connectors: [consensus?, bulk?],
            introduction_connector: build_connector(build_introduction_protocol(chain_id), true)?,
        })
    }

    pub(crate) fn get_address(&self) -> &str {
        self.host.get_address()
    }

    pub(crate) fn has_source(&self, address: IpAddr) -> bool {
        self.host.has_source(address)
    }

    /// Returns the connections in the order of `CHANNELS`, once the listener has confirmed them.
    pub(crate) async fn dial_session(&self, timeout: Duration) -> io::Result<[Stream; 2]> {
        self.host.dial_host(CONNECT_TIMEOUT, |socket| self.open_session(socket, timeout)).await
    }

    pub(crate) async fn dial_introduction(
        &self,
        introductions: &Introductions,
        timeout: Duration,
    ) -> io::Result<Epoch> {
        let send_proofs = |socket: TcpStream| async {
            socket.set_nodelay(true)?;
            let server_name = socket.peer_addr()?.ip().into();
            introductions.send_proofs(self.introduction_connector.connect(server_name, socket).await?).await
        };
        let handshake = |socket| limit_duration("the introduction", timeout, send_proofs(socket));
        self.host.dial_host(CONNECT_TIMEOUT, handshake).await
    }

    async fn open_session(&self, consensus_socket: TcpStream, timeout: Duration) -> io::Result<[Stream; 2]> {
        let (address, session_id) = (consensus_socket.peer_addr()?, rand::random());
        let consensus = self.open_channel(consensus_socket, Channel::Consensus, session_id, timeout);
        let bulk = async {
            self.open_channel(
                connect_socket(address, CONNECT_TIMEOUT).await?,
                Channel::Bulk,
                session_id,
                timeout,
            )
            .await
        };
        Ok(tokio::try_join!(consensus, bulk)?.into())
    }

    async fn open_channel(
        &self,
        socket: TcpStream,
        channel: Channel,
        session_id: u64,
        timeout: Duration,
    ) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        let handshake = async {
            let server_name = socket.peer_addr()?.ip().into();
            let mut stream = self.connectors[channel as usize].connect(server_name, socket).await?;
            if stream.get_ref().1.alpn_protocol().is_none() {
                return Err(io::Error::other("the peer selected no ALPN protocol"));
            }
            stream.write_all(&[&session_id.to_le_bytes()[..], &PADDING].concat()).await?;
            stream.flush().await?;
            skip_padding(&mut stream).await?;
            Ok(Box::new(stream.into()))
        };
        limit_duration("the handshake", timeout, handshake).await
    }
}

impl Acceptor {
    pub(crate) fn new(
        identity: &TlsIdentity,
        chain_id: ChainId,
        clients: Arc<PinnedKeys>,
    ) -> io::Result<Self> {
        let protocols = CHANNELS.map(|channel| build_protocol_name(chain_id, channel));
        let build_config = |clients, protocols| {
            identity.build_server_config(clients, protocols).map(Arc::new).map_err(io::Error::other)
        };
        let session_config = build_config(clients.clone(), protocols.to_vec())?;
        let introduction_config =
            build_config(Arc::new(NoClientAuth), vec![build_introduction_protocol(chain_id)])?;
        Ok(Self { session_config, introduction_config, clients, protocols })
    }

    /// Returns `None` after an introduction.
    pub(crate) async fn accept_connection(
        &self,
        socket: TcpStream,
        introductions: Option<&Introductions>,
        timeout: Duration,
    ) -> io::Result<Option<AcceptedConnection>> {
        socket.set_nodelay(true)?;
        let handshake = async {
            let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
            let is_introduction = (start.client_hello().alpn())
                .is_some_and(|offered| offered.eq(&self.introduction_config.alpn_protocols));
            if let Some(introductions) = introductions.filter(|_| is_introduction) {
                introductions
                    .receive_proofs(start.into_stream(self.introduction_config.clone()).await?)
                    .await?;
                return Ok(None);
            }
            let mut stream = start.into_stream(self.session_config.clone()).await?;
            let tls = stream.get_ref().1;
            let is_selected =
                |channel: &Channel| tls.alpn_protocol() == Some(&self.protocols[*channel as usize]);
            let channel = CHANNELS.into_iter().find(is_selected);
            let raw_key = tls.peer_certificates().and_then(<[_]>::first);
            let (channel, raw_key) = channel
                .zip(raw_key)
                .ok_or_else(|| io::Error::other("the peer offered no ALPN protocol or key"))?;
            let peer = self.clients.find_validator(raw_key).map_err(io::Error::other)?;
            let session_id = stream.read_u64_le().await?;
            skip_padding(&mut stream).await?;
            Ok(Some(AcceptedConnection { peer, channel, session_id, stream: Box::new(stream.into()) }))
        };
        limit_duration("the handshake", timeout, handshake).await
    }
}

pub(crate) async fn send_confirmation(streams: &mut [Stream; 2], timeout: Duration) -> io::Result<()> {
    let confirmation = async {
        for stream in streams {
            stream.write_all(&PADDING).await?;
            stream.flush().await?;
        }
        Ok(())
    };
    limit_duration("the confirmation", timeout, confirmation).await
}

pub(crate) async fn receive_confirmation(streams: &mut [Stream; 2], timeout: Duration) -> io::Result<()> {
    let confirmation = async {
        for stream in streams {
            skip_padding(stream).await?;
        }
        Ok(())
    };
    limit_duration("the confirmation", timeout, confirmation).await
}
