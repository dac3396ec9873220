//! Builds the results of calls. A receipt may have megabytes, and anyone may ask for it, so a large one is decoded and
//! encoded off the runtime, in the client's turn, and only if the response has room for it.

use jonquil_api::{RpcError, TransactionResult, TransactionStatus};
use jonquil_types::Height;
use serde::Serialize;

use super::Submissions;
use crate::blocks::{BlockStore, Inclusion};
use crate::call_group::check_response_size;
use crate::connection::Connection;
use crate::limits::MAX_INLINE_RECEIPT_BYTES;
use crate::memory::Json;

#[derive(Clone)]
pub enum ItemStatus {
    Complete(TransactionResult),
    /// Confirmed, with a large receipt. It holds no block, because a call may wait long for its turn.
    Deferred {
        height: Height,
        index: usize,
        needs_header: bool,
    },
}

/// Loads the blocks of deferred results.
pub struct ReceiptLoader<'a> {
    blocks: &'a BlockStore,
    has_outcomes: bool,
    response_check: Result<(), RpcError>,
}

pub fn has_large_receipt((block, index): &Inclusion) -> bool {
    block.get_receipt(*index).len() > MAX_INLINE_RECEIPT_BYTES
}

/// Returns the `confirmed` result for `inclusion`, with the certified header if `needs_header`.
pub fn build_confirmed_result(
    (block, index): &Inclusion,
    needs_header: bool,
    has_outcomes: bool,
) -> TransactionResult {
    let mut confirmation = block.build_confirmations(&[*index], has_outcomes);
    confirmation.certified_header.take_if(|_| !needs_header);
    TransactionResult {
        id: block.ids[*index],
        status: TransactionStatus::Confirmed,
        height: confirmation.height,
        confirmation: Some(confirmation),
        was_pending: false,
    }
}

impl ItemStatus {
    pub fn from_inclusion(inclusion: &Inclusion, needs_header: bool, has_outcomes: bool) -> Self {
        if has_large_receipt(inclusion) {
            Self::Deferred { height: inclusion.0.summary.height, index: inclusion.1, needs_header }
        } else {
            Self::Complete(build_confirmed_result(inclusion, needs_header, has_outcomes))
        }
    }

    pub fn is_deferred(&self) -> bool {
        matches!(self, Self::Deferred { .. })
    }
}

impl ReceiptLoader<'_> {
    pub fn load_inclusion(&self, height: Height, index: usize) -> Result<Inclusion, RpcError> {
        self.response_check.clone().map_err(|error| RpcError::for_full_response(error.message))?;
        Ok((self.blocks.load_block(height)?, index))
    }

    pub fn complete_result(&self, status: ItemStatus) -> Result<TransactionResult, RpcError> {
        match status {
            ItemStatus::Complete(result) => Ok(result),
            ItemStatus::Deferred { height, index, needs_header } => Ok(build_confirmed_result(
                &self.load_inclusion(height, index)?,
                needs_header,
                self.has_outcomes,
            )),
        }
    }
}

impl Submissions {
    /// Encodes the value of `build_result`, which may load a receipt only if `is_deferred`.
    pub(super) async fn encode_result<T: Serialize>(
        &self,
        is_deferred: bool,
        connection: &Connection,
        build_result: impl FnOnce(&ReceiptLoader) -> Result<T, RpcError> + Send + 'static,
    ) -> Result<Json, RpcError> {
        let has_outcomes = connection.get_options().has_outcomes;
        if !is_deferred {
            let loader = ReceiptLoader { blocks: &self.blocks, has_outcomes, response_check: Ok(()) };
            return connection.encode_json(&build_result(&loader)?);
        }
        let _turn = connection.get_quota().shares.receipt_lock.lock().await;
        let (pool, response_check) = (connection.memory.get_pool().clone(), check_response_size());
        let encode = move |blocks: &BlockStore| {
            pool.encode_json(&build_result(&ReceiptLoader { blocks, has_outcomes, response_check })?)
        };
        self.blocks.run_encoding(encode).await
    }
}
