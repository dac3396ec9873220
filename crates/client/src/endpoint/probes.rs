//! Asks a node for its latest block. A connection has one such call in flight, which all callers share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use jonquil_api::{BlockDetail, BlockResult, GetBlockParameters, methods};
use jonquil_types::Height;
use tokio::sync::Mutex;

use crate::connection::{Connection, Purpose};
use crate::endpoint::Endpoint;
use crate::{ClientError, VerifiedHeader};

#[derive(Default)]
pub(crate) struct SharedProbe {
    /// The numbers of the last probe that has started, and of the last that has ended.
    started_number: AtomicU64,
    ended_number: AtomicU64,
    /// Locked during a probe.
    last_result: Mutex<Option<Result<BlockResult, ClientError>>>,
}

impl SharedProbe {
    /// Returns the answer to a probe that starts after this call, or the failure of the one in flight.
    async fn join_probe(
        &self,
        probe: impl Future<Output = Result<BlockResult, ClientError>>,
    ) -> Result<BlockResult, ClientError> {
        let (ended_number, started_number) =
            (self.ended_number.load(SeqCst), self.started_number.load(SeqCst));
        let mut last_result = self.last_result.lock().await;
        let is_usable = |result: &&Result<_, _>| {
            self.ended_number.load(SeqCst) > if result.is_ok() { started_number } else { ended_number }
        };
        if let Some(result) = last_result.as_ref().filter(is_usable) {
            return result.clone();
        }
        let number = self.started_number.fetch_add(1, SeqCst) + 1;
        let result = last_result.insert(probe.await).clone();
        self.ended_number.store(number, SeqCst);
        result
    }
}

fn build_parameters(known_heights: Vec<Height>) -> GetBlockParameters {
    GetBlockParameters { height: None, detail: BlockDetail::Header, min_height: Height(0), known_heights }
}

impl Endpoint {
    /// Returns the verified header of the latest block of the node, at whatever height.
    pub async fn fetch_tip(&self) -> Result<Arc<VerifiedHeader>, ClientError> {
        let connection = self.get_connection(Purpose::Interactive).await?;
        let call = |parameters| self.call_on_connection(&connection, methods::GET_BLOCK, parameters);
        let result = connection.probe.join_probe(self.fetch_latest_block(call)).await?;
        let block = self.verify_answer(|verifier| {
            verifier.verify_block(None, Height(0), BlockDetail::Header, result.clone())
        });
        let header = block.await?.header;
        let newest = self.context.chain.verifier.get_highest_header();
        if self.context.is_outdated_time(header.header.time)
            || newest.is_some_and(|newest| self.context.is_superseded(&header, &newest))
        {
            self.start_backend_search();
        }
        Ok(header)
    }

    /// As [`Self::fetch_tip`], unverified, for a connection that need not be this endpoint's present one.
    pub(super) async fn fetch_backend_block(
        &self,
        connection: &Connection,
    ) -> Result<BlockResult, ClientError> {
        self.fetch_latest_block(|parameters| connection.call_method(methods::GET_BLOCK, parameters)).await
    }

    /// The result has a certificate only if the client lacks its height, or has another block there, which may be a fork.
    async fn fetch_latest_block<F: Future<Output = Result<BlockResult, ClientError>>>(
        &self,
        call: impl Fn(GetBlockParameters) -> F,
    ) -> Result<BlockResult, ClientError> {
        let verifier = &self.context.chain.verifier;
        let result = call(build_parameters(verifier.get_known_heights())).await?;
        let is_same_block = |cached: Arc<VerifiedHeader>| {
            (cached.block_id, cached.result.state_root) == (result.block_id, result.state_root)
        };
        if result.certified_header.is_some()
            || verifier.get_cached_header(result.height).is_some_and(is_same_block)
        {
            return Ok(result);
        }
        call(build_parameters(Vec::new())).await
    }
}
