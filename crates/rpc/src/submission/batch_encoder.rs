//! Encodes the confirmations of one block for its subscribers. That runs on the dispatch thread, for which all clients
//! wait, so a large receipt is encoded once, and one client causes no more output than it may buffer.

use std::sync::Arc;

use foldhash::HashMap;
use jonquil_api::{ConfirmationBatch, ErrorKind, RpcError};
use jonquil_types::{Block, ExecutionOutput};

use crate::connection::Connection;
use crate::limits::MAX_INLINE_RECEIPT_BYTES;
use crate::memory::{ByteLimit, Json};
use crate::message::Message;
use crate::receipts::{build_confirmed_item, iter_entries};

/// No other member of a batch can contain this text.
const LIST_START: &str = r#""transactions":["#;

pub struct BatchEncoder<'a> {
    block: &'a Block,
    output: &'a ExecutionOutput,
    /// The keys are the index in the block, and whether the outcome is included.
    large_items: HashMap<(usize, bool), Result<Json, RpcError>>,
    /// The bytes that were encoded for one client alone.
    client_bytes: HashMap<*const ByteLimit, usize>,
}

impl<'a> BatchEncoder<'a> {
    pub fn new(block: &'a Block, output: &'a ExecutionOutput) -> Self {
        Self { block, output, large_items: HashMap::default(), client_bytes: HashMap::default() }
    }

    /// Appends `batch`, which lists no transaction yet, with those at `indexes`.
    pub fn append_batch(
        &mut self,
        mut batch: ConfirmationBatch,
        indexes: &[usize],
        connection: &Connection,
        message: &mut Message,
    ) -> Result<(), RpcError> {
        let (limit, has_outcomes) =
            (connection.memory.get_client_limit(), connection.get_options().has_outcomes);
        let client_bytes = self.client_bytes.entry(Arc::as_ptr(limit)).or_default();
        if *client_bytes > limit.get_max_bytes() {
            return Err(ErrorKind::RateLimited.with_message("the confirmations exceed client_buffered_bytes"));
        }
        let iter_items = || iter_entries(self.block, self.output, indexes);
        if iter_items().all(|(_, _, receipt)| receipt.len() <= MAX_INLINE_RECEIPT_BYTES) {
            batch.transactions =
                iter_items().map(|entry| build_confirmed_item(entry, has_outcomes)).collect();
            let json = connection.encode_json(&batch)?;
            *client_bytes += json.get_size();
            message.push_json(json);
            return Ok(());
        }
        let text = serde_json::to_string(&batch).expect("a batch has only string keys");
        let (prefix, suffix) = text.split_once(LIST_START).expect("a batch has a list of transactions");
        let mut bytes = [prefix, LIST_START].concat().into_bytes();
        for (position, entry @ (index, _, receipt)) in iter_items().enumerate() {
            bytes.extend((position > 0).then_some(b','));
            let build_item = || build_confirmed_item(entry, has_outcomes);
            if receipt.len() <= MAX_INLINE_RECEIPT_BYTES {
                serde_json::to_writer(&mut bytes, &build_item()).expect("a receipt has only string keys");
                continue;
            }
            *client_bytes += bytes.len();
            message.push_bytes(std::mem::take(&mut bytes));
            let json = self.large_items.entry((index, has_outcomes));
            message.push_json(json.or_insert_with(|| connection.encode_json(&build_item())).clone()?);
        }
        bytes.extend(suffix.bytes());
        *client_bytes += bytes.len();
        message.push_bytes(bytes);
        Ok(())
    }
}
