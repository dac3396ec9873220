//! Opens a WebSocket to a node, and encodes and decodes its JSON-RPC messages.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt};
use jonquil_api::limits::MAX_RESPONSE_BYTES;
use jonquil_api::{ConfirmationBatch, RpcError, SubmissionResult, methods};
use jonquil_client::EndpointAddress;
use jonquil_dial::{ReadHalf, WriteHalf};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

/// Covers all handshakes and the subscription.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) type Socket = WebSocketStream<tokio::io::Join<ReadHalf, WriteHalf>>;

#[derive(Clone)]
pub(super) struct Target {
    pub node_index: usize,
    pub address: EndpointAddress,
    /// The local address. A node tells its clients apart by it.
    pub source: Option<IpAddr>,
}

/// The response to a `sendTransactions` call, or a notification.
#[derive(Deserialize)]
pub(super) struct IncomingMessage {
    pub id: Option<u64>,
    pub result: Option<Vec<SubmissionResult>>,
    pub error: Option<RpcError>,
    pub params: Option<Notification>,
}

#[derive(Deserialize)]
pub(super) struct Notification {
    pub result: ConfirmationBatch,
}

pub(super) fn encode_call(id: u64, method: &str, params: impl Serialize) -> Message {
    #[derive(Serialize)]
    struct Call<'a, P> {
        jsonrpc: &'a str,
        id: u64,
        method: &'a str,
        params: P,
    }
    Message::text(
        serde_json::to_string(&Call { jsonrpc: "2.0", id, method, params }).expect("params has no map"),
    )
}

impl Target {
    async fn open_stream(&self) -> Result<TcpStream> {
        let Some(source) = self.source else { return Ok(TcpStream::connect(&self.address.authority).await?) };
        let address =
            lookup_host(&self.address.authority).await?.find(|address| address.is_ipv4() == source.is_ipv4());
        let socket = if source.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.bind(SocketAddr::new(source, 0))?;
        Ok(socket
            .connect(address.with_context(|| format!("it has no address in the family of {source}"))?)
            .await?)
    }

    /// Returns a socket that is subscribed to confirmations.
    pub async fn open_socket(&self) -> Result<Socket> {
        let handshake = async {
            let (reader, writer) = self.address.secure_stream(self.open_stream().await?).await?;
            let max_size = Some(MAX_RESPONSE_BYTES as usize);
            let config = WebSocketConfig::default().max_message_size(max_size).max_frame_size(max_size);
            let mut request = self.address.url.as_str().into_client_request()?;
            request.headers_mut().extend(self.address.headers.clone());
            let (mut socket, _) =
                client_async_with_config(request, tokio::io::join(reader, writer), Some(config)).await?;
            socket.send(encode_call(0, methods::CONFIRMATIONS.subscribe, [(); 0])).await?;
            let response = socket.next().await.context("the node closed the connection")??;
            let response: serde_json::Value = serde_json::from_slice(&response.into_data())?;
            ensure!(response.get("result").is_some(), "subscribeConfirmations failed: {}", response["error"]);
            Ok(socket)
        };
        let result = tokio::time::timeout(CONNECT_TIMEOUT, handshake).await;
        result.with_context(|| format!("no handshake within {CONNECT_TIMEOUT:?}"))?
    }
}
