//! The method that proves earlier blocks from the newest certificate.

use std::collections::BTreeSet;
use std::sync::Arc;

use jonquil_api::{BlockProofResult, Encoded, ErrorKind, GetBlockProofParameters, RpcError};
use jonquil_state::MAX_PROVEN_HEIGHTS;

use crate::service::Service;

pub async fn get_block_proof(
    service: Arc<Service>,
    GetBlockProofParameters { heights, min_height }: GetBlockProofParameters,
) -> Result<BlockProofResult, RpcError> {
    if heights.len() > MAX_PROVEN_HEIGHTS {
        let message =
            format!("heights has {} elements, expected at most {MAX_PROVEN_HEIGHTS}", heights.len());
        return Err(ErrorKind::InvalidParams.with_message(message));
    }
    let (heights, backend) = (BTreeSet::from_iter(heights), service.backend.clone());
    service.state.begin_read(heights.last().map_or(min_height, |last| min_height.max(*last)), &[]).await?;
    let read_proof = move |_: &_| {
        let message = "this node lacks hashes of the block accumulator for these heights";
        let proof =
            backend.prove_heights(heights).ok_or_else(|| ErrorKind::HistoryPruned.with_message(message))?;
        Ok(BlockProofResult { height: proof.anchor.header.height, proof: Encoded::from_value(&proof) })
    };
    service.blocks.read_disk(read_proof).await
}
