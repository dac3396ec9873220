//! Repeats the reads that nodes refuse for their rate. A node that only refuses is waited for once.

use std::time::Duration;

use anyhow::{Result, anyhow};
use jonquil_api::{ErrorKind, RpcError};
use jonquil_client::ClientError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A node that has served no read for this long is no longer waited for.
const RATE_LIMIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The concurrent reads share one rate, so a node's hint for one of them is too short.
const MIN_RATE_LIMIT_DELAY: Duration = Duration::from_millis(50);

/// All reads of one node share it.
pub(super) struct Source<Node> {
    pub(super) node: Node,
    /// The time of the first refusal since the last successful read.
    refusing_since: Mutex<Option<Instant>>,
}

impl<Node> Source<Node> {
    pub(super) fn new(node: Node) -> Self {
        Self { node, refusing_since: Mutex::new(None) }
    }

    /// Returns when to repeat a read that has failed with `error`, if at all.
    fn schedule_retry(&self, error: &anyhow::Error) -> Option<Instant> {
        let (error, now) =
            (find_rpc_error(error).filter(|it| it.kind == ErrorKind::RateLimited)?, Instant::now());
        let deadline = *self.refusing_since.lock().get_or_insert(now) + RATE_LIMIT_TIMEOUT;
        let delay = error.retry_after.unwrap_or_default().clamp(MIN_RATE_LIMIT_DELAY, RATE_LIMIT_TIMEOUT);
        (now < deadline).then(|| deadline.min(now + delay))
    }
}

pub(super) fn find_rpc_error(error: &anyhow::Error) -> Option<&RpcError> {
    error.downcast_ref::<ClientError>()?.get_rpc_error()
}

/// Returns the first successful `read` of `sources`, or the last error. It asks all of them before it waits for any.
pub(super) async fn read_from_any<'a, Node, Value, Read: Future<Output = Result<Value>>>(
    mut sources: Vec<&'a Source<Node>>,
    read: impl Fn(&'a Node) -> Read,
) -> Result<Value> {
    loop {
        let (mut last_error, mut retry_times) = (None, Vec::new());
        for source in std::mem::take(&mut sources) {
            match read(&source.node).await {
                Ok(value) => {
                    *source.refusing_since.lock() = None;
                    return Ok(value);
                }
                Err(error) => {
                    if let Some(retry_time) = source.schedule_retry(&error) {
                        sources.push(source);
                        retry_times.push(retry_time);
                    }
                    last_error = Some(error);
                }
            }
        }
        match retry_times.into_iter().min() {
            Some(retry_time) => sleep_until(retry_time).await,
            None => return Err(last_error.unwrap_or_else(|| anyhow!("the read has no source"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node refuses each read before `serves_from`.
    async fn read_block(serves_from: &Instant) -> Result<()> {
        let error = RpcError { kind: ErrorKind::RateLimited, message: String::new(), retry_after: None };
        anyhow::ensure!(Instant::now() >= *serves_from, ClientError::Rpc { endpoint: String::new(), error });
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn node_that_only_refuses_costs_one_timeout_and_none_beside_another_source() {
        let started_at = Instant::now();
        let [honest, limited, faulty] =
            [0, 30, 86_400].map(|seconds| Source::new(started_at + Duration::from_secs(seconds)));
        for (sources, is_success, expected_seconds) in
            [(vec![&faulty, &honest], true, 0), (vec![&limited], true, 30), (vec![&faulty], false, 60)]
        {
            for _ in 0..10 {
                assert_eq!(read_from_any(sources.clone(), read_block).await.is_ok(), is_success);
            }
            assert_eq!(started_at.elapsed().as_secs(), expected_seconds);
        }
    }
}
