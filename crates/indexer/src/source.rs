//! Fetches verified blocks in order. Concurrent `getBlock` calls hide the round trip and spread the verification.

use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use jonquil_client::{BlockDetail, Client, ClientError, VerificationError};
use jonquil_exchange::ChainParameters;
use jonquil_types::{Block, Hash, Height, Receipts};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;

use crate::Progress;
use crate::indexer::RETRY_BACKOFF;

const MAX_CONCURRENT_FETCHES: usize = 8;
/// The blocks that wait for the writer, all of which it takes as one transaction. Fetching pauses at either limit.
pub const MAX_QUEUED_BLOCKS: usize = 1024;
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// A verified block with its result.
#[derive(Clone)]
pub struct SourceBlock {
    pub block: Arc<Block>,
    pub receipts: Receipts,
    pub state_root: Hash,
    /// For a block with a parameter change: the parameters at its height or any later one.
    pub parameters: Option<ChainParameters>,
}

pub type QueuedBlock = (SourceBlock, OwnedSemaphorePermit);

/// Repeats `call` until it succeeds. Only conflicting certificates are an error, because no other node can remedy those.
async fn retry_call<T, F: Future<Output = Result<T, ClientError>>>(
    progress: &watch::Sender<Progress>,
    call: impl Fn() -> F,
) -> Result<T> {
    let mut backoff = RETRY_BACKOFF;
    loop {
        match call().await {
            Ok(value) => return Ok(value),
            Err(
                fork @ ClientError::Verification {
                    error: VerificationError::ConflictingCertificates(_), ..
                },
            ) => {
                return Err(fork.into());
            }
            Err(error) => progress.send_modify(|progress| progress.record_error(error.to_string())),
        }
        tokio::time::sleep(backoff.record_failure()).await;
    }
}

/// Keeps `chain_height` of `progress` current.
pub async fn follow_chain_height(client: &Client, progress: &watch::Sender<Progress>) -> Result<()> {
    let record_height = |height: Height| {
        progress.send_modify(|progress| progress.chain_height = progress.chain_height.max(height))
    };
    let follow_stream = || async {
        record_height(client.get_block(None, BlockDetail::Header).await?.header.get_height());
        let mut blocks = client.subscribe_blocks(None).await?;
        loop {
            record_height(blocks.receive_update().await?.get_height());
        }
    };
    retry_call(progress, follow_stream).await
}

async fn fetch_block(
    client: Client,
    progress: watch::Sender<Progress>,
    height: Height,
) -> Result<SourceBlock> {
    progress.subscribe().wait_for(|progress| progress.chain_height >= height).await?;
    let verified = retry_call(&progress, || client.get_block(Some(height), BlockDetail::Full)).await?;
    let (block, receipts) = verified.contents.context("a full block has contents")?;
    let parameters = match block.get_metadata().get_parameter_change() {
        // The client now accepts no state below `height`.
        Some(_) => Some(retry_call(&progress, || client.get_parameters()).await?.value),
        None => None,
    };
    Ok(SourceBlock { block, receipts, state_root: verified.header.result.state_root, parameters })
}

/// Sends every block from `first_height` on.
pub async fn fetch_blocks(
    client: Client,
    progress: watch::Sender<Progress>,
    first_height: Height,
    sender: mpsc::Sender<QueuedBlock>,
) -> Result<()> {
    let start_fetch = |height| {
        // Dropping a set aborts its task.
        let mut task = JoinSet::new();
        task.spawn(fetch_block(client.clone(), progress.clone(), Height(height)));
        async move { task.join_next().await.expect("the set has a task")? }
    };
    let mut blocks = pin!(stream::iter(first_height.0..).map(start_fetch).buffered(MAX_CONCURRENT_FETCHES));
    let capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
    while let Some(source) = blocks.next().await.transpose()? {
        let byte_count = source.block.get_header().body_bytes as usize + source.receipts.get_size();
        let permit = capacity.clone().acquire_many_owned(byte_count.min(MAX_QUEUED_BYTES) as u32).await?;
        if sender.send((source, permit)).await.is_err() {
            break;
        }
    }
    Ok(())
}
