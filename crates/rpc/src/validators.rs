//! The methods for validator set changes.

use std::sync::Arc;

use jonquil_api::{
    Encoded, ErrorKind, GetValidatorChangesParameters, RpcError, SendValidatorChangeParameters,
    ValidatorChangesResult,
};
use jonquil_exchange::{ChainParametersQuery, Query, has_open_orders};
use jonquil_types::{Epoch, Height, NodePhase, ParameterChange, SignedChange, ValidatorHistory};

use crate::Backend;
use crate::service::Service;
use crate::tip::ChainTip;

/// The history gets a proof before the state applies its block, so later reads must wait for that. A halted node applies
/// no further block, and so omits the proofs of those.
fn build_result(
    history: &ValidatorHistory,
    first_epoch: Epoch,
    backend: &dyn Backend,
    tip: &ChainTip,
) -> ValidatorChangesResult {
    let (mut proofs, mut epoch) = (history.list_proofs(first_epoch), history.get_epoch());
    if backend.get_phase() == NodePhase::Halted {
        let height = tip.read_state_tip().height;
        let count = proofs.partition_point(|proof| proof.header.height <= height);
        epoch = proofs.get(count).map_or(epoch, |proof| proof.change.epoch);
        proofs.truncate(count);
    }
    proofs.last().inspect(|proof| tip.set_change_height(proof.header.height));
    ValidatorChangesResult { epoch, proofs: proofs.iter().map(Encoded::from_value).collect() }
}

/// Answers in every phase, because a proof needs no freshness.
pub fn get_validator_changes(
    service: &Service,
    parameters: GetValidatorChangesParameters,
) -> ValidatorChangesResult {
    build_result(
        &service.backend.get_validator_history(),
        parameters.from_epoch,
        &*service.backend,
        &service.tip,
    )
}

pub async fn send_validator_change(
    service: Arc<Service>,
    parameters: SendValidatorChangeParameters,
) -> Result<ValidatorChangesResult, RpcError> {
    let signed =
        parameters.change.decode_value().map_err(|error| ErrorKind::InvalidParams.with_message(error))?;
    let (backend, tip) = (service.backend.clone(), service.tip.clone());
    // The signature checks must not block the runtime.
    service.blocks.read_disk(move |_| submit_change(&*backend, signed, &tip)).await
}

/// Refuses settings that execution would ignore. The state must include the previous change, at `min_height`.
fn check_settings(
    backend: &dyn Backend,
    change: &ParameterChange,
    min_height: Height,
) -> Result<(), RpcError> {
    let mut result = None;
    backend.visit_state(&mut |state, _| {
        let parameters = ChainParametersQuery::default().read_state(state).ok();
        result = parameters.filter(|_| state.get_height() >= min_height).map(|old| {
            let new = old.clone().apply_change(change)?;
            old.check_decimals(&new)?;
            old.check_listed_markets(&new, |market| has_open_orders(state, market))
        });
    });
    let result =
        result.ok_or_else(|| ErrorKind::NodeBehind.with_message("this node lacks the current parameters"))?;
    result.map_err(|error| ErrorKind::InvalidParams.with_message(error))
}

/// A change that is already committed succeeds, with its proof.
fn submit_change(
    backend: &dyn Backend,
    signed: SignedChange,
    tip: &ChainTip,
) -> Result<ValidatorChangesResult, RpcError> {
    let (history, epoch) = (backend.get_validator_history(), signed.change.epoch);
    if history.get_proofs_from(epoch).first().is_none_or(|proof| proof.change != signed.change) {
        let kind = if epoch > history.get_epoch() { ErrorKind::NodeBehind } else { ErrorKind::InvalidParams };
        signed.verify_approvals(history.get_latest()).map_err(|error| kind.with_message(error))?;
        if backend.get_validator_index().is_none() {
            let message = "this node is not a validator; send the change to one";
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        if let Some(change) = &signed.change.parameters {
            check_settings(backend, change, history.get_decided_height())?;
        }
        backend.submit_validator_change(Arc::new(signed));
    }
    Ok(build_result(&history, epoch, backend, tip))
}
