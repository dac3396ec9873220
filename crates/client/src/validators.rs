//! Follows validator set changes, and submits them.
//!
//! A certificate of a later epoch fails verification. The node that sent it is then asked for change
//! proofs, and is rejected only if it has none.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use jonquil_api::{
    ActivityReport, BlockDetail, Encoded, GetValidatorChangesParameters, SendValidatorChangeParameters,
    ValidatorChangesResult, methods,
};
use jonquil_exchange::ChainParameters;
use jonquil_types::{
    CertificateError, ChangeProof, Committee, Epoch, Height, SignedChange, ValidatorHistory,
};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{Connection, Purpose};
use crate::endpoint::Endpoint;
use crate::{Client, ClientError, ErrorKind, VerificationError, Verified, Verifier};

/// A change is sent again at this interval until it is committed, since validators do not store it.
const CHANGE_RESEND_INTERVAL: Duration = Duration::from_millis(200);
const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);

fn add_proofs(verifier: &Verifier, result: &ValidatorChangesResult) -> Result<(), VerificationError> {
    result.proofs.iter().try_for_each(|proof| verifier.add_change_proof(&proof.decode_value()?))
}

/// Calls `fetch_page`, which adds proofs and returns the node's epoch, while that brings the verifier closer.
async fn fetch_pages<F: Future<Output = Result<Epoch, ClientError>>>(
    verifier: &Verifier,
    fetch_page: impl Fn(GetValidatorChangesParameters) -> F,
) -> Result<(), ClientError> {
    loop {
        let from_epoch = verifier.get_epoch();
        let node_epoch = fetch_page(GetValidatorChangesParameters { from_epoch }).await?;
        if !(from_epoch + 1..node_epoch).contains(&verifier.get_epoch()) {
            return Ok(());
        }
    }
}

impl Endpoint {
    /// Boxed, so that this rare path does not enlarge the future of every submission.
    fn fetch_changes<'a>(&'a self) -> Pin<Box<dyn Future<Output = Result<(), ClientError>> + Send + 'a>> {
        let verifier = &self.context.chain.verifier;
        let fetch_page = move |parameters| async move {
            let result =
                self.call_method(Purpose::Interactive, methods::GET_VALIDATOR_CHANGES, parameters).await?;
            add_proofs(verifier, &result).map(|()| result.epoch).map_err(|error| self.reject_answer(error))
        };
        Box::pin(fetch_pages(verifier, fetch_page))
    }

    /// Fetches the change proofs of the backend of `connection`, which need not be this endpoint's present one.
    pub async fn fetch_backend_changes(&self, connection: &Connection) -> Result<(), ClientError> {
        let verifier = &self.context.chain.verifier;
        let fetch_page = move |parameters| async move {
            let result = connection.call_method(methods::GET_VALIDATOR_CHANGES, parameters).await?;
            add_proofs(verifier, &result)
                .map(|()| result.epoch)
                .map_err(|error| ClientError::Verification { endpoint: self.get_name(), error })
        };
        fetch_pages(verifier, fetch_page).await
    }

    /// Handles `error` of a verification that began in `old_epoch`, and first at `started_at`. `Ok` means that it is worth repeating.
    pub async fn follow_changes(
        &self,
        old_epoch: Epoch,
        started_at: Instant,
        error: VerificationError,
    ) -> Result<(), ClientError> {
        if let VerificationError::Unlinked(blocks) = error {
            return self.fetch_evidence(blocks, started_at).await;
        } else if matches!(error, VerificationError::Certificate(CertificateError::BeforeCheckpoint(_))) {
            // The node does not know the checkpoint, so it is not suspended.
            return Err(ClientError::Verification { endpoint: self.get_name(), error });
        }
        let has_advanced = || self.context.chain.verifier.get_epoch() > old_epoch;
        if !matches!(error, VerificationError::Certificate(_) | VerificationError::InvalidEvidence) {
            return Err(self.reject_answer(error));
        }
        // A node whose proofs could not be fetched has not been shown to be faulty.
        if !has_advanced()
            && let Err(error) = self.fetch_changes().await
            && (matches!(error, ClientError::Verification { .. }) || !has_advanced())
        {
            return Err(error);
        }
        if has_advanced() { Ok(()) } else { Err(self.reject_answer(error)) }
    }

    /// Runs `verify` on an answer of this node, under the validator set that the answer needs.
    pub async fn verify_answer<T>(
        &self,
        verify: impl Fn(&Verifier) -> Result<T, VerificationError>,
    ) -> Result<T, ClientError> {
        let (verifier, mut started_at) = (&self.context.chain.verifier, None);
        loop {
            let epoch = verifier.get_epoch();
            match verify(verifier) {
                Ok(value) => return Ok(value),
                Err(error) => {
                    self.follow_changes(epoch, *started_at.get_or_insert_with(Instant::now), error).await?
                }
            }
        }
    }
}

impl Client {
    /// Returns the validator sets up to that of the block after the latest one, which may be outdated.
    pub async fn get_validator_history(&self) -> Result<Arc<ValidatorHistory>, ClientError> {
        let height = self.get_block(None, BlockDetail::Header).await?.header.get_height();
        // That block may itself be the last of its epoch.
        let history = self.fetch_changes_from_first().await?;
        if history.get_decided_height() >= height || self.route.order.len() == 1 {
            return Ok(history);
        }
        // One node can withhold that proof, but a later block needs it.
        tokio::select! {
            history = Box::pin(self.fetch_validator_changes()) => history,
            Ok(()) = Box::pin(self.wait_for_block_above(height)) => Ok(self.get_verifier().get_history()),
        }
    }

    /// Polls instead of requiring the height of a node, which would count as behind.
    async fn wait_for_block_above(&self, height: Height) -> Result<(), ClientError> {
        loop {
            sleep(BLOCK_POLL_INTERVAL).await;
            if self.get_block(None, BlockDetail::Header).await?.header.get_height() > height {
                return Ok(());
            }
        }
    }

    /// Returns the current set, for `ClientConfig::trusted_checkpoint`. Fails if the latest block is outdated.
    /// It asks every endpoint, because a block that is not yet outdated may still precede a change.
    pub async fn fetch_checkpoint(&self) -> Result<Arc<Committee>, ClientError> {
        let client = self.with_read_tracking();
        client.get_block(None, BlockDetail::Header).await?;
        let history = client.fetch_validator_changes().await?;
        match client.take_outdated_header() {
            Some(header) => Err(ClientError::OutdatedCheckpoint { height: header.get_height() }),
            None => Ok(history.get_latest().clone()),
        }
    }

    /// Not verified: who votes, proposes and is down, according to the first validator that answers, or else the first follower.
    pub async fn get_validator_activity(&self) -> Result<ActivityReport, ClientError> {
        let follower_report = OnceLock::new();
        let select_report = |report: ActivityReport| {
            if report.failures_to_stall.is_some() {
                return Ok(Some(report));
            }
            _ = follower_report.set(report);
            Ok(None)
        };
        let result = self.try_endpoints(methods::GET_VALIDATOR_ACTIVITY, [(); 0], select_report).await;
        result.or_else(|error| follower_report.into_inner().ok_or(error))
    }

    /// Adds the proofs of every endpoint, whatever its height, and returns all known sets. It needs no block, so it also
    /// works in a stall, and waits for the timeouts of silent endpoints. Fails if none answers.
    pub async fn fetch_validator_changes(&self) -> Result<Arc<ValidatorHistory>, ClientError> {
        let fetch_from = async |index| self.with_endpoint_order(&[index]).fetch_changes_from_first().await;
        let results = join_all(self.route.order.iter().copied().map(fetch_from)).await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        if let Some(error) = errors.iter().find(|error| error.is_fork()) {
            return Err(error.clone());
        } else if errors.len() < self.route.order.len() {
            return Ok(self.get_verifier().get_history());
        }
        let error = errors.into_iter().reduce(|earlier, error| error.select_informative(Some(earlier)));
        Err(error.unwrap_or(ClientError::NoEndpoints))
    }

    /// [`Self::fetch_validator_changes`] from only the first node that answers, which may be outdated.
    pub(crate) async fn fetch_changes_from_first(&self) -> Result<Arc<ValidatorHistory>, ClientError> {
        let verifier = self.get_verifier();
        let verify =
            |result: ValidatorChangesResult| add_proofs(verifier, &result).map(|()| Some(result.epoch));
        let fetch_page = |parameters| self.try_endpoints(methods::GET_VALIDATOR_CHANGES, parameters, verify);
        fetch_pages(verifier, fetch_page).await.map(|()| verifier.get_history())
    }

    /// Sends `signed` until its epoch has ended, and returns the verified proof of that end. Its `change`
    /// differs from the submitted one if another was committed first.
    pub async fn submit_validator_change(
        &self,
        signed: &SignedChange,
    ) -> Result<Arc<ChangeProof>, ClientError> {
        let (verifier, epoch) = (self.get_verifier(), signed.change.epoch);
        let parameters = SendValidatorChangeParameters { change: Encoded::from_value(signed) };
        let submit_until_committed = async {
            self.fetch_changes_from_first().await?;
            // Each node in turn comes first, because one may accept the change and then withhold it.
            let (mut turns, mut is_accepted) = (self.route.order.iter().cycle(), false);
            loop {
                if let Some(proof) = verifier.get_history().get_proofs_from(epoch).first() {
                    return Ok(proof.clone());
                }
                let verify = |result: ValidatorChangesResult| add_proofs(verifier, &result).map(Some);
                let mut client = self.with_first_endpoint(*turns.next().expect("a route has an endpoint"));
                // Each follower refuses the change, and a validator may be the last endpoint.
                client.max_read_attempt_count = usize::MAX;
                let result = client.try_endpoints(methods::SEND_VALIDATOR_CHANGE, &parameters, verify).await;
                // That is also the answer once another change has ended the epoch.
                let rpc_error = result.as_ref().err().and_then(ClientError::get_rpc_error);
                if rpc_error.is_some_and(|error| error.kind == ErrorKind::InvalidParams) {
                    _ = client.fetch_changes_from_first().await;
                }
                match result {
                    Ok(()) => is_accepted = true,
                    Err(error) if verifier.get_epoch() > epoch && !error.is_fork() => {}
                    // An error would suggest that the change has failed, although it may commit.
                    Err(error) if is_accepted && !error.is_fork() => {}
                    Err(error) => return Err(error),
                }
                if verifier.get_epoch() <= epoch {
                    sleep(CHANGE_RESEND_INTERVAL).await;
                }
            }
        };
        let limit = self.context.config.change_timeout;
        timeout(limit, submit_until_committed).await.unwrap_or(Err(ClientError::ChangeTimeout))
    }

    /// [`Self::get_parameters`] after a change, whose proof a node may show before it has applied that block. It repeats
    /// the read for `change_timeout`.
    pub async fn wait_for_parameters(&self) -> Result<Verified<ChainParameters>, ClientError> {
        let started_at = Instant::now();
        loop {
            match self.get_parameters().await {
                Err(error)
                    if !error.is_fork() && started_at.elapsed() < self.context.config.change_timeout =>
                {
                    sleep(CHANGE_RESEND_INTERVAL).await
                }
                result => return result,
            }
        }
    }
}
