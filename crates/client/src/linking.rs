//! Fetches what [`Ancestry`] needs to decide on a block of a retired epoch from before the accumulator.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use jonquil_api::{BlockDetail, BlockResult, ErrorKind, GetBlockParameters, methods};
use jonquil_types::{Block, CertificateError, CertifiedHeader, Height, Receipts, compute_height_window};
use tokio::time::{Instant, sleep, timeout};

use crate::ancestry::{Ancestry, LinkedResult, MAX_LINK_COUNT, UnlinkedBlock};
use crate::connection::Purpose;
use crate::endpoint::Endpoint;
use crate::verification::decode_header;
use crate::{ClientError, VerificationError};

const CONCURRENT_HEADER_COUNT: usize = 64;
const CONCURRENT_BLOCK_COUNT: usize = 16;
/// A stream that delivers every height fetches this many results ahead.
const PREFETCHED_RESULT_COUNT: u64 = 32;
/// The links for one answer may take this many times `request_timeout`, and as much more as the round trips that they need.
const LINKING_TIMEOUT_FACTOR: u32 = 16;
const ROUND_TRIP_ALLOWANCE: Duration = Duration::from_millis(500);
/// The allowance covers no more headers, because a forged height could demand any number.
const MAX_ALLOWED_HEADER_COUNT: u64 = 16_384;

fn is_missing_block(error: &ClientError) -> bool {
    let kinds = [ErrorKind::HistoryPruned, ErrorKind::NodeBehind, ErrorKind::ChainStalled];
    error.get_rpc_error().is_some_and(|error| kinds.contains(&error.kind))
}

impl Endpoint {
    /// As [`Self::fetch_evidence`]. A timeout keeps the links that have arrived.
    pub fn link_blocks(
        &self,
        blocks: Vec<UnlinkedBlock>,
        started_at: Instant,
    ) -> BoxFuture<'_, Result<(), ClientError>> {
        let lowest_height = blocks.iter().map(|block| block.height).min().unwrap_or_default();
        let header_count = (self.context.chain.verifier.get_retired_height() - lowest_height.0).0;
        let round_trip_count = header_count.min(MAX_ALLOWED_HEADER_COUNT) as usize / CONCURRENT_HEADER_COUNT
            + blocks.len() / CONCURRENT_BLOCK_COUNT;
        let duration = (self.context.config.request_timeout.saturating_mul(LINKING_TIMEOUT_FACTOR))
            .saturating_add(ROUND_TRIP_ALLOWANCE * round_trip_count as u32);
        let link = async move {
            let mut result = self.fetch_all_links(&blocks).await;
            // A node with an old block may lack later ones, and a node that has those may lack the old one.
            let mut others = (0..self.context.endpoints.len()).filter(|index| *index != self.index);
            let mut may_exist = false;
            while result.as_ref().is_err_and(is_missing_block)
                && let Some(index) = others.next()
            {
                match self.context.get_endpoint(index).fetch_all_links(&blocks).await {
                    Ok(()) => return Ok(()),
                    Err(error) if error.is_fork() => return Err(error),
                    Err(error) => {
                        may_exist |=
                            !is_missing_block(&error) && !matches!(error, ClientError::Unreachable { .. })
                    }
                }
                result = self.fetch_all_links(&blocks).await;
            }
            // Otherwise a gap would make true blocks unreadable for good. A proof of absence fails instead.
            let is_read = blocks.iter().all(|block| block.result_hash.is_some());
            if is_read && result.as_ref().is_err_and(is_missing_block) && !may_exist {
                let height = blocks.iter().map(|block| block.height).max().unwrap_or_default();
                self.update_ancestry(None, |it| it.mark_unlinkable(height));
                return Ok(());
            }
            result
        };
        let build_error = move |_| {
            let reason = format!("the headers that link height {lowest_height} did not arrive in time");
            Err(ClientError::NoResponse { endpoint: self.get_name(), reason })
        };
        let remaining_time = duration.saturating_sub(started_at.elapsed());
        timeout(remaining_time, link).map(move |result| result.unwrap_or_else(build_error)).boxed()
    }

    async fn fetch_all_links(&self, blocks: &[UnlinkedBlock]) -> Result<(), ClientError> {
        // Concurrent reads need the same headers.
        let guard = self.get_state().linking_lock.lock().await;
        let Some(last_height) = self.update_ancestry(None, |it| it.get_last_height()) else { return Ok(()) };
        self.confirm_last_block(last_height).await?;
        for block in blocks.iter().rev() {
            self.fetch_links(last_height, *block).await?;
        }
        drop(guard);
        let fetch_result = |block| self.fetch_result(last_height, block);
        stream::iter(blocks.to_vec())
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, fetch_result)
            .await
    }

    /// Fetches the results above the linked `height`. A failure shows when one of them is needed.
    pub async fn prefetch_results(&self, height: Height) {
        let last_height = self.context.chain.verifier.get_retired_height();
        if self.update_ancestry(Some(last_height), |it| it.get_block_id(height)).flatten().is_none() {
            return;
        }
        let heights = stream::iter(1..=PREFETCHED_RESULT_COUNT).map(|offset| Ok(height + offset));
        let fetch_result = |height| self.fetch_included_result(last_height, height);
        let prefetch = heights.try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, fetch_result);
        _ = timeout(self.context.config.request_timeout, prefetch).await;
    }

    /// Returns `None` if a change proof has replaced the ancestry of `last_height`.
    fn update_ancestry<T>(
        &self,
        last_height: Option<Height>,
        update: impl FnOnce(&mut Ancestry) -> T,
    ) -> Option<T> {
        let mut ancestry = self.context.chain.verifier.ancestry.write();
        ancestry
            .as_mut()
            .filter(|it| last_height.is_none_or(|height| height == it.get_last_height()))
            .map(update)
    }

    /// Only the height of the header is verified.
    async fn fetch_raw_block(
        &self,
        height: Height,
        detail: BlockDetail,
    ) -> Result<(CertifiedHeader, BlockResult), ClientError> {
        let purpose = if detail == BlockDetail::Header { Purpose::Interactive } else { Purpose::Bulk };
        let parameters = GetBlockParameters {
            height: Some(height),
            detail,
            min_height: height,
            known_heights: Vec::new(),
        };
        loop {
            match self.call_method::<BlockResult>(purpose, methods::GET_BLOCK, &parameters).await {
                Ok(result) => {
                    let header = decode_header(height, &result.certified_header);
                    return Ok((header.map_err(|error| self.reject_answer(error))?, result));
                }
                Err(error) if error.is_connection_failure() => return Err(error),
                Err(error) => sleep(error.get_rpc_error().and_then(|it| it.retry_after).ok_or(error)?).await,
            }
        }
    }

    async fn confirm_last_block(&self, last_height: Height) -> Result<(), ClientError> {
        let verifier = &self.context.chain.verifier;
        if verifier.get_highest_height() <= last_height
            || self.update_ancestry(Some(last_height), |it| it.is_confirmed) != Some(false)
        {
            return Ok(());
        }
        let (child, _) = self.fetch_raw_block(last_height + 1, BlockDetail::Header).await?;
        verifier.get_history().verify_header(&child).map_err(|error| self.reject_answer(error.into()))?;
        let confirm = |ancestry: &mut Ancestry| {
            ancestry.is_confirmed = ancestry.get_block_id(last_height) == Some(child.header.parent_id);
            ancestry.is_confirmed
        };
        if self.update_ancestry(Some(last_height), confirm) == Some(false) {
            let error = VerificationError::ConflictingCertificates(last_height);
            return Err(ClientError::Verification { endpoint: self.get_name(), error });
        }
        Ok(())
    }

    async fn fetch_links(&self, last_height: Height, block: UnlinkedBlock) -> Result<(), ClientError> {
        let find_height =
            || self.update_ancestry(Some(last_height), |it| it.find_missing_height(block)).flatten();
        let heights = (block.height.0..=find_height().unwrap_or_default().0).rev().map(Height);
        let mut headers = stream::iter(heights)
            .map(|height| self.fetch_raw_block(height, BlockDetail::Header))
            .buffered(CONCURRENT_HEADER_COUNT);
        while let Some(height) = find_height() {
            if height + MAX_LINK_COUNT <= last_height {
                let error = VerificationError::Unlinked(vec![block]);
                return Err(ClientError::Verification { endpoint: self.get_name(), error });
            }
            let Some(answer) = headers.next().await else { break };
            let (certified, _) = answer?;
            let result = self.update_ancestry(Some(last_height), |it| it.add_link(&certified.header));
            result.transpose().map_err(|error| self.reject_answer(error))?;
        }
        Ok(())
    }

    /// Returns `None` if `height` is not linked.
    async fn fetch_linked_block(
        &self,
        last_height: Height,
        height: Height,
    ) -> Result<Option<(CertifiedHeader, Arc<Block>, Receipts)>, ClientError> {
        let Some(id) = self.update_ancestry(Some(last_height), |it| it.get_block_id(height)).flatten() else {
            return Ok(None);
        };
        let (certified, result) = self.fetch_raw_block(height, BlockDetail::Full).await?;
        let decode_contents = || {
            let (block, receipts) =
                result.contents.ok_or(VerificationError::MissingMember("contents"))?.decode_value()?;
            if block.get_id() != id {
                return Err(CertificateError::ContradictsProof(height).into());
            }
            Ok(Some((certified, block, receipts)))
        };
        decode_contents().map_err(|error| self.reject_answer(error))
    }

    /// Adds the result of the linked `height`, if a later block includes it.
    async fn fetch_included_result(&self, last_height: Height, height: Height) -> Result<(), ClientError> {
        let history = self.context.chain.verifier.get_history();
        let is_missing = self.update_ancestry(Some(last_height), |it| !it.has_included_result(height));
        let Some(committee) = history.get_committee(height).filter(|_| is_missing == Some(true)) else {
            return Ok(());
        };
        let window = compute_height_window(committee.get_block_interval(self.context.genesis_interval));
        let later = self.fetch_linked_block(last_height, height + window).await?;
        let certificate = later.as_ref().and_then(|(_, later, _)| later.get_metadata().certificate.as_ref());
        if let Some(decision) =
            certificate.filter(|it| it.vote.height == height).and_then(|it| it.get_decision())
        {
            let result = LinkedResult::Included(decision.result_hash);
            self.update_ancestry(Some(last_height), |it| it.add_result(height, result));
        }
        Ok(())
    }

    async fn fetch_result(&self, last_height: Height, block: UnlinkedBlock) -> Result<(), ClientError> {
        let is_missing = |it: &mut Ancestry| it.get_block_id(block.height).is_some() && !it.has_result(block);
        if self.update_ancestry(Some(last_height), is_missing) == Some(true) {
            self.fetch_included_result(last_height, block.height).await?;
        }
        if self.update_ancestry(Some(last_height), is_missing) == Some(true)
            && let Some((CertifiedHeader { result, .. }, contents, receipts)) =
                self.fetch_linked_block(last_height, block.height).await?
        {
            let hash = result.compute_hash();
            if !receipts.matches_result(&contents, &result) {
                return Err(self.reject_answer(VerificationError::InvalidReceiptProof));
            } else if block.result_hash != Some(hash) {
                // Another node may have shown `block`, so this one is not suspended.
                let error = VerificationError::InvalidReceiptProof;
                return Err(ClientError::Verification { endpoint: self.get_name(), error });
            }
            self.update_ancestry(Some(last_height), |it| {
                it.add_result(block.height, LinkedResult::Consistent(hash))
            });
        }
        Ok(())
    }
}
