//! Fetches the evidence for blocks whose certificates do not suffice.

use std::collections::BTreeSet;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use jonquil_api::{
    BlockProofResult, GetBlockProofParameters, GetValidatorChangesParameters, ValidatorChangesResult, methods,
};
use jonquil_state::MAX_PROVEN_HEIGHTS;
use jonquil_types::{Committee, Height, ValidatorHistory};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::ancestry::{MissingEvidence, UnlinkedBlock};
use crate::connection::Purpose;
use crate::endpoint::{Endpoint, ReadResult};
use crate::verification::check_min_height;
use crate::{ClientError, VerificationError};

/// A call that a rate limit refuses is repeated for this many times `request_timeout`.
const RETRY_TIMEOUT_FACTOR: u32 = 2;

/// Extends `history` toward `trusted` by at least one epoch.
fn add_earlier_proofs(
    history: &mut ValidatorHistory,
    trusted: &Committee,
    result: &ValidatorChangesResult,
) -> Result<(), VerificationError> {
    let old_epoch = history.get_epoch();
    for proof in result.proofs.iter().take((trusted.epoch.0 - old_epoch.0) as usize) {
        history.add_proof(&proof.decode_value()?).map_err(VerificationError::Change)?;
    }
    let is_valid = (old_epoch + 1..trusted.epoch).contains(&history.get_epoch())
        || history.get_latest().matches_checkpoint(trusted);
    is_valid
        .then_some(())
        .ok_or(VerificationError::WrongSubject("no changes that lead to the trusted checkpoint"))
}

impl Endpoint {
    /// `Ok` means that the verification of `blocks`, which first failed at `started_at`, is worth repeating. Boxed, so
    /// that this rare path does not enlarge the future of every submission.
    pub fn fetch_evidence(
        &self,
        blocks: Vec<UnlinkedBlock>,
        started_at: Instant,
    ) -> BoxFuture<'_, Result<(), ClientError>> {
        let unproven = blocks.iter().filter(|block| block.missing == MissingEvidence::BlockProof);
        let heights = BTreeSet::from_iter(unproven.map(|block| block.height));
        if !heights.is_empty() {
            self.prove_heights(heights).boxed()
        } else if blocks.iter().any(|block| block.missing == MissingEvidence::EarlierChanges) {
            self.fetch_earlier_changes().boxed()
        } else {
            self.link_blocks(blocks, started_at)
        }
    }

    /// Tries every endpoint, because a node with an old block may lack a later state.
    async fn prove_heights(&self, heights: BTreeSet<Height>) -> Result<(), ClientError> {
        let (verifier, mut last_error) = (&self.context.chain.verifier, None);
        let others = (0..self.context.endpoints.len()).filter(|index| *index != self.index);
        for index in std::iter::once(self.index).chain(others) {
            match self.context.get_endpoint(index).fetch_block_proof(&heights).await {
                Err(error) if !error.is_fork() => last_error = Some(error.select_informative(last_error)),
                result => return result,
            }
        }
        // The validators of the checkpoint may have certified these heights themselves.
        let lacks_earlier_changes = verifier.earlier_history.get().is_none()
            && heights.first().is_some_and(|height| *height < verifier.get_checkpoint_height());
        if lacks_earlier_changes && self.fetch_earlier_changes().await.is_ok() {
            return Ok(());
        }
        Err(last_error.unwrap_or(ClientError::NoEndpoints))
    }

    async fn fetch_block_proof(&self, heights: &BTreeSet<Height>) -> Result<(), ClientError> {
        // Concurrent reads need the same leaves.
        let guard = self.get_state().linking_lock.lock().await;
        let verifier = &self.context.chain.verifier;
        let mut heights =
            Vec::from_iter(heights.iter().copied().filter(|height| verifier.needs_block_proof(*height)));
        let Some(last_height) = heights.last() else { return Ok(()) };
        // Streams and expiry scans need the following heights next, and adjacent leaves share their siblings.
        let min_height = verifier.get_min_anchor_height();
        heights.extend((last_height.0 + 1..min_height.0).map(Height).take(MAX_PROVEN_HEIGHTS));
        heights.truncate(MAX_PROVEN_HEIGHTS);
        let parameters = GetBlockProofParameters { heights, min_height };
        let result: BlockProofResult = self.call_with_retries(methods::GET_BLOCK_PROOF, &parameters).await?;
        let add_proof = || {
            let proof = result.proof.decode_value()?;
            check_min_height(proof.anchor.header.height, min_height)?;
            verifier.add_block_proof(&parameters.heights, &proof)
        };
        if add_proof().is_ok() {
            return Ok(());
        }
        // The anchor may need evidence of its own.
        drop(guard);
        self.verify_answer(|_| add_proof()).await
    }

    /// This node could serve one proof per call, each just within the timeout, so a further endpoint joins after each
    /// `request_timeout`. Only an error of this node fails the call.
    async fn fetch_earlier_changes(&self) -> Result<(), ClientError> {
        let fetch_from_other = async |(turn, index): (u32, usize)| {
            sleep(self.context.config.request_timeout.saturating_mul(turn)).await;
            self.context.get_endpoint(index).fetch_earlier_pages().await.is_ok()
        };
        let others = (0..self.context.endpoints.len()).filter(|index| *index != self.index);
        let fetches = FuturesUnordered::from_iter((1..).zip(others).map(fetch_from_other));
        tokio::select! {
            result = self.fetch_earlier_pages() => result,
            true = fetches.any(std::future::ready) => Ok(()),
        }
    }

    async fn fetch_earlier_pages(&self) -> Result<(), ClientError> {
        let verifier = &self.context.chain.verifier;
        let trusted = verifier.get_history().get_committees()[0].clone();
        let mut history = ValidatorHistory::from_committee(self.context.genesis_committee.clone());
        while history.get_epoch() < trusted.epoch {
            let parameters = GetValidatorChangesParameters { from_epoch: history.get_epoch() };
            let result = self.call_with_retries(methods::GET_VALIDATOR_CHANGES, &parameters).await?;
            add_earlier_proofs(&mut history, &trusted, &result).map_err(|error| self.reject_answer(error))?;
        }
        _ = verifier.earlier_history.set(history);
        Ok(())
    }

    async fn call_with_retries<R: ReadResult>(
        &self,
        method: &'static str,
        parameters: &(impl Serialize + Sync),
    ) -> Result<R, ClientError> {
        let (started_at, limit) =
            (Instant::now(), self.context.config.request_timeout.saturating_mul(RETRY_TIMEOUT_FACTOR));
        loop {
            let error = match self.call_method(Purpose::Interactive, method, parameters).await {
                Err(error) if !error.is_connection_failure() => error,
                result => return result,
            };
            let delay = error.get_rpc_error().and_then(|it| it.retry_after);
            sleep(delay.filter(|delay| *delay < limit.saturating_sub(started_at.elapsed())).ok_or(error)?)
                .await;
        }
    }
}
