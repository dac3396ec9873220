//! Opens the connections to one node when they are first needed.

use std::sync::{Arc, Weak};

use jonquil_api::locks::Mutex;
use jonquil_api::{ConfirmationBatch, RpcError};
use jonquil_dial::HostDialer;
use jsonrpsee::client_transport::ws::Url;
use jsonrpsee::core::client::Subscription;
use tokio::time::{Instant, timeout};

use crate::connection::{Connection, Purpose};
use crate::{ClientConfig, ClientError};

type Confirmations = Subscription<ConfirmationBatch>;

pub(crate) struct Connector {
    name: String,
    url: Url,
    dialer: HostDialer,
    /// The slots are indexed by `Purpose`.
    slots: [Slot; 2],
}

#[derive(Default)]
struct Slot {
    connection: Mutex<Option<Arc<Connection>>>,
    /// Held while connecting. Callers that waited for a failed attempt share its error.
    last_failure: tokio::sync::Mutex<Option<(Instant, ClientError)>>,
}

fn parse_url(text: &str) -> Result<Url, String> {
    let address = match text.split_once("://") {
        None => text,
        Some((scheme, address)) if ["ws", "http"].contains(&&*scheme.to_ascii_lowercase()) => address,
        Some((scheme, _)) => return Err(format!("expected the scheme ws or http, found {scheme}")),
    };
    Url::parse(&format!("ws://{address}")).map_err(|error| error.to_string())
}

impl Connector {
    pub fn new(name: &str) -> Result<Self, ClientError> {
        let url = parse_url(name)
            .map_err(|reason| ClientError::InvalidEndpoint { endpoint: name.to_owned(), reason })?;
        let port = url.port_or_known_default().unwrap_or_default();
        let dialer = HostDialer::new(format!("{}:{port}", url.host_str().unwrap_or_default()));
        Ok(Self { name: name.to_owned(), url, dialer, slots: Default::default() })
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn is_open(&self, connection: &Arc<Connection>) -> bool {
        self.slots
            .iter()
            .any(|slot| slot.connection.lock().as_ref().is_some_and(|it| Arc::ptr_eq(it, connection)))
    }

    /// Returns the purpose of `connection`, or `None` if it was already closed.
    pub fn close_connection(&self, connection: &Weak<Connection>) -> Option<Purpose> {
        [Purpose::Interactive, Purpose::Bulk].into_iter().find(|&purpose| {
            let mut current = self.slots[purpose as usize].connection.lock();
            current.take_if(|current| Arc::as_ptr(current) == connection.as_ptr()).is_some()
        })
    }

    /// Calls `start_receiver` if the connection is new.
    pub async fn get_connection(
        &self,
        purpose: Purpose,
        config: &ClientConfig,
        start_receiver: impl FnOnce(&Arc<Connection>, Confirmations),
    ) -> Result<Arc<Connection>, ClientError> {
        let slot = &self.slots[purpose as usize];
        if let Some(connection) = slot.connection.lock().clone() {
            return Ok(connection);
        }
        let requested_at = Instant::now();
        let mut last_failure = slot.last_failure.lock().await;
        if let Some(connection) = slot.connection.lock().clone() {
            return Ok(connection);
        }
        if let Some((_, error)) = last_failure.as_ref().filter(|(failed_at, _)| *failed_at > requested_at) {
            return Err(error.clone());
        }
        // Boxed, so that this rare path does not enlarge the future of every read.
        let result = Box::pin(self.open_connection(purpose, config)).await;
        let (connection, confirmations) =
            result.inspect_err(|error| *last_failure = Some((Instant::now(), error.clone())))?;
        *slot.connection.lock() = Some(connection.clone());
        start_receiver(&connection, confirmations);
        Ok(connection)
    }

    /// Returns the interactive connection if it is open, or else one that closes when the caller drops it.
    pub async fn borrow_connection(
        &self,
        config: &ClientConfig,
    ) -> Result<(Arc<Connection>, Option<Confirmations>), ClientError> {
        if let Some(connection) = self.slots[Purpose::Interactive as usize].connection.lock().clone() {
            return Ok((connection, None));
        }
        let (connection, confirmations) = self.open_connection(Purpose::Interactive, config).await?;
        Ok((connection, Some(confirmations)))
    }

    async fn open_connection(
        &self,
        purpose: Purpose,
        config: &ClientConfig,
    ) -> Result<(Arc<Connection>, Confirmations), ClientError> {
        let handshake = |stream| async {
            timeout(
                config.connect_timeout,
                Connection::connect_to(stream, &self.url, &self.name, purpose, config),
            )
            .await
            .unwrap_or_else(|_| Err(format!("no handshake within {:?}", config.connect_timeout).into()))
        };
        let result = self.dialer.dial_host(config.connect_timeout, handshake).await;
        result.map_err(|reason| match reason.downcast::<RpcError>() {
            Ok(error) => ClientError::ConnectionRefused { endpoint: self.name.clone(), error: *error },
            Err(reason) => {
                ClientError::Unreachable { endpoint: self.name.clone(), reason: reason.to_string() }
            }
        })
    }
}
