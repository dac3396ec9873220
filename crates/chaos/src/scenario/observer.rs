//! Watches each node separately during a scenario: its status, its answers to reads and submissions, and
//! its block stream. The load cannot show these, because its clients fail over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use jonquil_client::{Client, ClientConfig, ClientError, ErrorKind, NodeStatus, build_default_window};
use jonquil_types::{BlockId, ChainId, Genesis, Hash, Height, NodePhase, SigningKey, Timestamp};
use parking_lot::{Mutex, MutexGuard};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::connection::RawConnection;
use super::filler::sign_transfer;

const STATUS_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The busiest market of the built-in workload, so a leaked overlay would change it.
const PROBED_MARKET: u16 = 0;

#[derive(Clone, Copy, Debug)]
pub struct SubmissionProbe {
    pub sent_at: Instant,
    pub answered_at: Instant,
    pub refusal: Option<ErrorKind>,
}

/// What one process of a node has answered. A restart begins a new record.
#[derive(Debug, Default)]
pub struct ProcessRecord {
    pub status: Option<NodeStatus>,
    /// The lowest `last_vote_height` above 0.
    pub first_vote_height: Option<Height>,
    /// The lowest height of a verified read.
    pub lowest_read_height: Option<Height>,
    pub submissions: Vec<SubmissionProbe>,
    /// Answers that were stale or did not match their proof.
    pub verification_errors: Vec<String>,
    pub streamed_blocks: BTreeSet<(Height, BlockId, Hash)>,
}

/// Dropping it stops its tasks.
pub struct Observer {
    probe: Probe,
    _tasks: JoinSet<()>,
}

#[derive(Clone)]
struct Probe {
    client: Client,
    shown_height: Arc<AtomicU64>,
    record: Arc<Mutex<ProcessRecord>>,
}

impl ProcessRecord {
    pub fn get_height(&self) -> Height {
        self.status.as_ref().map_or(Height(0), |status| status.engine.height)
    }

    pub fn get_counter(&self, name: &str) -> u64 {
        self.status.as_ref().and_then(|status| status.engine.counters.get(name)).copied().unwrap_or(0)
    }

    /// Whether the node is active, and has committed and voted above `height`.
    pub fn is_voting_above(&self, height: Height) -> bool {
        self.status.as_ref().is_some_and(|NodeStatus { engine, .. }| {
            engine.phase == NodePhase::Active && engine.height > height && engine.last_vote_height > height
        })
    }
}

impl Observer {
    /// The observers of a cluster share `shown_height`, the highest height of a verified read.
    /// `key` signs the probing transactions.
    pub fn start_tasks(
        genesis: &Genesis,
        endpoint: &str,
        key: SigningKey,
        shown_height: Arc<AtomicU64>,
    ) -> Result<Self> {
        let client = Client::new(genesis, &[endpoint.to_owned()], ClientConfig::default())?;
        let (probe, mut tasks) = (Probe { client, shown_height, record: Arc::default() }, JoinSet::new());
        tasks.spawn(probe.clone().poll_status());
        tasks.spawn(probe.clone().repeat_reads());
        tasks.spawn(probe.clone().repeat_connections(endpoint.to_owned(), genesis.compute_chain_id(), key));
        Ok(Self { probe, _tasks: tasks })
    }

    pub fn get_record(&self) -> MutexGuard<'_, ProcessRecord> {
        self.probe.record.lock()
    }

    /// Stops the tasks and returns what they have recorded.
    pub fn into_record(self) -> ProcessRecord {
        std::mem::take(&mut self.get_record())
    }

    /// Returns whether the node answered with a valid proof at `min_height` or above.
    pub fn probe_read(&self, min_height: Height) -> impl Future<Output = bool> + Send + use<> {
        let probe = self.probe.clone();
        async move { probe.probe_read(min_height).await }
    }
}

impl Probe {
    async fn poll_status(self) {
        loop {
            if let Ok(status) = self.client.get_status().await {
                let mut record = self.record.lock();
                let vote_height = Some(status.engine.last_vote_height).filter(|height| *height > Height(0));
                record.first_vote_height = record.first_vote_height.or(vote_height);
                record.status = Some(status);
            }
            sleep(STATUS_INTERVAL).await;
        }
    }

    async fn probe_read(&self, min_height: Height) -> bool {
        let result = self.client.with_min_height(min_height).get_order_book(PROBED_MARKET, 10).await;
        let mut record = self.record.lock();
        match &result {
            Ok(book) => {
                let height = book.header.header.height;
                self.shown_height.fetch_max(height.0, Ordering::Relaxed);
                record.lowest_read_height = Some(record.lowest_read_height.unwrap_or(height).min(height));
            }
            Err(error @ ClientError::Verification { .. }) => {
                record.verification_errors.push(error.to_string())
            }
            Err(_) => {}
        }
        result.is_ok()
    }

    /// A read without a `minHeight` shows whether a restarted node answers before it has caught up.
    async fn repeat_reads(self) {
        loop {
            let min_height = Height(self.shown_height.load(Ordering::Relaxed));
            tokio::join!(self.probe_read(min_height), self.probe_read(Height(0)));
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn repeat_connections(self, endpoint: String, chain_id: ChainId, key: SigningKey) {
        loop {
            if let Ok(connection) = RawConnection::connect_to(&endpoint).await {
                // Both end only with the connection, which a fault may close.
                let _ = tokio::try_join!(
                    self.record_blocks(&connection),
                    self.repeat_submissions(&connection, chain_id, &key)
                );
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn record_blocks(&self, connection: &RawConnection) -> Result<()> {
        let mut subscription = connection.subscribe_blocks().await?;
        loop {
            let block = subscription.next().await.context("the block stream ended")??;
            let mut record = self.record.lock();
            match block.certified_header.and_then(|encoded| encoded.decode_value().ok()) {
                Some(certified) => {
                    record.streamed_blocks.insert((
                        block.height,
                        block.block_id,
                        certified.result.compute_hash(),
                    ));
                }
                None => {
                    record.verification_errors.push(format!("streamed block {} has no header", block.height))
                }
            }
        }
    }

    /// These also keep the blocks from being empty once the load has ended.
    async fn repeat_submissions(
        &self,
        connection: &RawConnection,
        chain_id: ChainId,
        key: &SigningKey,
    ) -> Result<()> {
        loop {
            let transaction =
                sign_transfer(key, chain_id, build_default_window(Timestamp::read_system_clock()));
            let sent_at = Instant::now();
            let refusal = connection.send_transactions(&[transaction]).await?.pop().flatten();
            self.record.lock().submissions.push(SubmissionProbe {
                sent_at,
                answered_at: Instant::now(),
                refusal,
            });
            sleep(PROBE_INTERVAL).await;
        }
    }
}
