//! Supplies the certified headers that a node has detached from its messages.
//!
//! A header comes from the verifier, from the `certificate` notifications of the connection, or else from one `getBlock`.
//! Only two watched connections of a client get those notifications. The others are *light*, and report only heights.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_api::locks::Mutex;
use jonquil_api::{
    BlockDetail, BlockResult, DetachedHeader, ErrorKind, GetBlockParameters, OptionalHeader, Provable,
    SENT_CERTIFICATE_COUNT, WATCH_DURATION, WatchCertificatesParameters, methods,
};
use jonquil_types::Height;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::ClientError;
use crate::connection::{Connection, Purpose};
use crate::endpoint::Endpoint;
use crate::routing::EndpointIndex;

/// Past either limit, the oldest header of a connection is evicted. An answer is resolved some time after its arrival.
const MAX_STORED_COUNT: usize = 2 * SENT_CERTIFICATE_COUNT;
const MAX_STORED_BYTES: usize = 8 << 20;
const FULL_STREAM_COUNT: usize = 2;
/// The full streams get this long to deliver a header that another node has announced first.
const STREAM_WAIT: Duration = Duration::from_millis(10);
/// And so does the fetch of another connection, which a faulty node can leave unanswered.
const FETCH_WAIT: Duration = Duration::from_millis(50);

/// The unverified headers of one connection, in order of arrival.
#[derive(Default)]
pub(crate) struct HeaderStore {
    headers: Mutex<VecDeque<DetachedHeader>>,
    fetch_lock: tokio::sync::Mutex<()>,
}

/// What the connections of one client share.
#[derive(Default)]
pub(crate) struct CertificateStreams {
    /// The endpoints whose watch is not light, with the time of its request.
    full_watches: Mutex<Vec<(EndpointIndex, Instant)>>,
    fetch_lock: tokio::sync::Mutex<()>,
    /// A header has been verified.
    pub arrival_signal: Notify,
}

impl HeaderStore {
    pub fn insert_header(&self, header: DetachedHeader) {
        let mut headers = self.headers.lock();
        headers.push_back(header);
        let mut byte_count: usize = headers.iter().map(|it| it.certified_header.get_size()).sum();
        while headers.len() > MAX_STORED_COUNT || byte_count > MAX_STORED_BYTES {
            byte_count -= headers.pop_front().map_or(0, |it| it.certified_header.get_size());
        }
    }

    fn find_header(&self, height: Height) -> OptionalHeader {
        self.headers.lock().iter().rfind(|it| it.height == height).map(|it| it.certified_header.clone())
    }

    /// Whether the node has shown that it follows `certificatesOnce`.
    fn is_in_use(&self) -> bool {
        !self.headers.lock().is_empty()
    }
}

impl CertificateStreams {
    /// Returns whether `index` is one of the full streams, which it becomes if one of those has lapsed.
    fn try_renew_full_watch(&self, index: EndpointIndex) -> bool {
        let mut watches = self.full_watches.lock();
        watches.retain(|(other, requested_at)| *other != index && requested_at.elapsed() < WATCH_DURATION);
        let has_room = watches.len() < FULL_STREAM_COUNT;
        watches.extend(has_room.then(|| (index, Instant::now())));
        has_room
    }
}

impl Endpoint {
    pub async fn watch_certificates(&self) -> Result<bool, ClientError> {
        let connection = self.get_connection(Purpose::Interactive).await?;
        let light =
            !self.context.certificates.try_renew_full_watch(self.index) && connection.headers.is_in_use();
        self.call_on_connection(
            &connection,
            methods::WATCH_CERTIFICATES,
            WatchCertificatesParameters { light },
        )
        .await
    }

    /// Restores the header of `message`, which has arrived on `connection`, unless the verifier has it. If the node cannot
    /// supply it, `message` fails its verification.
    pub async fn attach_header(
        &self,
        connection: &Connection,
        message: &mut impl Provable,
    ) -> Result<(), ClientError> {
        let Some((height, member @ None)) = message.get_header_member() else { return Ok(()) };
        if !self.has_header(connection, height) && connection.headers.is_in_use() {
            let wait = timeout(self.context.config.request_timeout, self.wait_for_header(connection, height));
            Box::pin(wait).await.unwrap_or_else(|_| Err(connection.build_timeout_error()))?;
        }
        *member = connection.headers.find_header(height);
        Ok(())
    }

    fn has_header(&self, connection: &Connection, height: Height) -> bool {
        self.context.chain.verifier.get_cached_header(height).is_some()
            || connection.headers.find_header(height).is_some()
    }

    async fn wait_for_header(&self, connection: &Connection, height: Height) -> Result<(), ClientError> {
        let streams = &self.context.certificates;
        let wait_for_arrival = async {
            loop {
                let arrival = streams.arrival_signal.notified();
                if self.has_header(connection, height) {
                    return;
                }
                arrival.await;
            }
        };
        let fetch_in_turn = async {
            sleep(STREAM_WAIT).await;
            let _client_turn = timeout(FETCH_WAIT, streams.fetch_lock.lock()).await;
            let _connection_turn = connection.headers.fetch_lock.lock().await;
            if self.has_header(connection, height) {
                Ok(())
            } else {
                self.fetch_header(connection, height).await
            }
        };
        tokio::select! {
            biased;
            () = wait_for_arrival => Ok(()),
            result = fetch_in_turn => result,
        }
    }

    async fn fetch_header(&self, connection: &Connection, height: Height) -> Result<(), ClientError> {
        let parameters = GetBlockParameters {
            height: Some(height),
            detail: BlockDetail::Header,
            min_height: height,
            known_heights: Vec::new(),
        };
        match connection.call_method::<BlockResult>(methods::GET_BLOCK, parameters).await {
            Ok(BlockResult { certified_header: Some(certified_header), .. }) => {
                // The caller reports a failure. A success spares the other connections their fetch.
                _ = self.context.chain.verifier.resolve_header(height, &Some(certified_header.clone()));
                connection.headers.insert_header(DetachedHeader { height, certified_header });
                self.context.certificates.arrival_signal.notify_waiters();
                Ok(())
            }
            Err(error) if error.get_rpc_error().is_none_or(|it| it.kind == ErrorKind::RateLimited) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }
}
