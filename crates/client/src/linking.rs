//! Fetches what [`Ancestry`] needs to decide on a block of a retired epoch, from the node that has shown that block.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use jonquil_api::{BlockDetail, BlockResult, GetBlockParameters, methods};
use jonquil_types::{Block, CertificateError, CertifiedHeader, Height, Receipts, compute_height_window};
use tokio::time::{sleep, timeout};

use crate::ancestry::{Ancestry, LinkedResult, MAX_LINK_COUNT, UnlinkedBlock};
use crate::connection::Purpose;
use crate::endpoint::Endpoint;
use crate::verification::decode_header;
use crate::{ClientError, VerificationError};

const CONCURRENT_HEADER_COUNT: usize = 32;

impl Endpoint {
    /// `Ok` means that the verification of `block` is worth repeating. The links that arrive within `duration` are kept.
    /// Boxed, so that this rare path does not enlarge the future of every submission.
    pub fn link_block(
        &self,
        block: UnlinkedBlock,
        duration: Duration,
    ) -> BoxFuture<'_, Result<(), ClientError>> {
        let link = async move {
            // Concurrent reads need the same headers.
            let _guard = self.get_state().linking_lock.lock().await;
            let Some(last_height) = self.update_ancestry(None, |it| it.get_last_height()) else {
                return Ok(());
            };
            self.confirm_last_block(last_height).await?;
            self.fetch_links(last_height, block).await?;
            self.fetch_result(last_height, block).await
        };
        let build_error = move |_| {
            let reason = format!("the headers that link height {} did not arrive in time", block.height);
            Err(ClientError::NoResponse { endpoint: self.get_name(), reason })
        };
        timeout(duration, link).map(move |result| result.unwrap_or_else(build_error)).boxed()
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
                let error = VerificationError::Unlinked(block);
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

    async fn fetch_result(&self, last_height: Height, block: UnlinkedBlock) -> Result<(), ClientError> {
        let is_missing = |it: &mut Ancestry| it.get_block_id(block.height).is_some() && !it.has_result(block);
        if self.update_ancestry(Some(last_height), is_missing) != Some(true) {
            return Ok(());
        }
        let history = self.context.chain.verifier.get_history();
        let Some(committee) = history.get_committee(block.height) else { return Ok(()) };
        let interval = committee.get_block_interval(self.context.genesis_interval);
        let later =
            self.fetch_linked_block(last_height, block.height + compute_height_window(interval)).await?;
        let certificate = later.as_ref().and_then(|(_, later, _)| later.get_metadata().certificate.as_ref());
        let decision =
            certificate.filter(|it| it.vote.height == block.height).and_then(|it| it.get_decision());
        let result = if let Some(decision) = decision {
            LinkedResult::Included(decision.result_hash)
        } else {
            let Some((CertifiedHeader { result, .. }, contents, receipts)) =
                self.fetch_linked_block(last_height, block.height).await?
            else {
                return Ok(());
            };
            if block.result_hash != Some(result.compute_hash())
                || !receipts.matches_result(&contents, &result)
            {
                return Err(self.reject_answer(VerificationError::InvalidReceiptProof));
            }
            LinkedResult::Consistent(result.compute_hash())
        };
        self.update_ancestry(Some(last_height), |it| it.add_result(block.height, result));
        Ok(())
    }
}
