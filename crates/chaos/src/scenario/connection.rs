//! RPC connections without the client library's failover and resending, which hide what one node answers.

use std::time::Duration;

use anyhow::{Context, Result};
use jonquil_api::methods::{BLOCKS, CONFIRMATIONS, SEND_TRANSACTIONS};
use jonquil_api::{Base64, BlockResult, ErrorKind, SubmissionResult};
use jonquil_types::Transaction;
use jsonrpsee::client_transport::ws::{Url, WsTransportClientBuilder};
use jsonrpsee::core::client::{
    Client, ClientT, Subscription, SubscriptionClientT, TransportReceiverT, TransportSenderT,
};
use jsonrpsee::core::params::ObjectParams;
use serde_json::json;
use tokio::net::TcpStream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Block subscriptions on one connection that is never read. They multiply the node's backlog.
const UNREAD_SUBSCRIPTION_COUNT: usize = 64;

pub struct RawConnection {
    client: Client,
    endpoint: String,
}

async fn open_transport(
    endpoint: &str,
) -> Result<(impl TransportSenderT + Send + use<>, impl TransportReceiverT + Send + use<>)> {
    let address = endpoint.split_once("://").map_or(endpoint, |(_, address)| address).trim_end_matches('/');
    let url = Url::parse(&format!("ws://{address}"))?;
    let connect = async {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        anyhow::Ok(WsTransportClientBuilder::default().build_with_stream(url, stream).await?)
    };
    tokio::time::timeout(CONNECT_TIMEOUT, connect).await?
}

/// Subscribes to everything and never reads. Dropping the result closes the connection.
pub async fn open_unread_subscriber(endpoint: &str) -> Result<impl Send + use<>> {
    let (mut sender, receiver) = open_transport(endpoint).await?;
    let methods = [BLOCKS.subscribe; UNREAD_SUBSCRIPTION_COUNT].into_iter().chain([CONFIRMATIONS.subscribe]);
    for (id, method) in methods.enumerate() {
        sender.send(json!({"jsonrpc": "2.0", "id": id, "method": method, "params": []}).to_string()).await?;
    }
    Ok((sender, receiver))
}

impl RawConnection {
    pub async fn connect_to(endpoint: &str) -> Result<Self> {
        let (sender, receiver) = open_transport(endpoint).await?;
        let client = Client::builder().request_timeout(REQUEST_TIMEOUT).build_with_tokio(sender, receiver);
        Ok(Self { client, endpoint: endpoint.into() })
    }

    /// Returns, for each transaction, why the node refused it, or `None` if it accepted it.
    pub async fn send_transactions(&self, transactions: &[Transaction]) -> Result<Vec<Option<ErrorKind>>> {
        let encoded: Vec<_> = transactions.iter().map(|item| Base64::from_bytes(item.as_bytes())).collect();
        let mut parameters = ObjectParams::new();
        parameters.insert("transactions", encoded)?;
        let results: Vec<SubmissionResult> = (self.client.request(SEND_TRANSACTIONS, parameters).await)
            .with_context(|| format!("no answer from {}, whose node may have stopped", self.endpoint))?;
        let get_refusal = |result| match result {
            SubmissionResult::Result(_) => None,
            SubmissionResult::Error(error) => Some(error.kind),
        };
        Ok(results.into_iter().map(get_refusal).collect())
    }

    pub async fn subscribe_blocks(&self) -> Result<Subscription<BlockResult>> {
        Ok(self.client.subscribe(BLOCKS.subscribe, [(); 0], BLOCKS.unsubscribe).await?)
    }
}
