//! From an executed or a committed block to the receipts of each connection.

use std::sync::Weak;

use foldhash::HashMap;
use jonquil_api::{ConfirmationBatch, ConnectionOptions};
use jonquil_types::{CertifiedHeader, Timestamp, Transaction, TransactionId};

use super::Submissions;
use super::batch_encoder::BatchEncoder;
use super::certificates::ExecutionNumber;
use crate::ExecutedBlock;
use crate::connection::Connection;
use crate::receipts::BlockReceipts;

/// A connection with split confirmations gets a part as soon as this many of its transactions are found.
const PART_TRANSACTION_COUNT: usize = 256;

/// Takes the indexes of transactions, and returns their batch without them.
type BuildBatch<'a> = &'a dyn Fn(&[usize]) -> ConfirmationBatch;

impl Submissions {
    /// Serves the connections with the option `earlyReceipts`.
    pub fn send_unproven_receipts(&self, executed: &ExecutedBlock, number: ExecutionNumber) {
        let holders = send_receipts(
            &Vec::from_iter(executed.block.get_transactions().iter().map(Transaction::get_id)),
            |ids, subscribers| self.tracker.mark_executed(ids, number, subscribers),
            &|indexes| executed.build_unproven_batch(indexes),
            BatchEncoder::new(&executed.block, &executed.output),
        );
        self.certificates.record_execution(executed, number, holders);
    }

    /// Call it after `block` is queryable, and before the dispatched height advances.
    pub fn send_confirmations(
        &self,
        block: &BlockReceipts,
        certified: CertifiedHeader,
        serves_watchers: bool,
    ) {
        let number = self.certificates.record_commit(block.summary.block_id, certified, serves_watchers);
        send_receipts(
            &block.ids,
            |ids, subscribers| self.tracker.remove_committed(ids, number, subscribers),
            &|indexes| block.build_certified_batch(indexes),
            BatchEncoder::new(&block.block, &block.output),
        );
    }

    /// Call it if a height up to that of the state gets no `send_confirmations`.
    pub fn report_skipped_heights(&self) {
        let reason = "this node has skipped blocks that may include your transactions; reconnect and resend";
        self.tracker.remove_valid_transactions(self.tip.read_state_tip().time, reason);
    }

    /// Call it if this node gets no further blocks.
    pub fn end_all_confirmations(&self) {
        let reason = "this node has left the validator set; resend to another node";
        self.tracker.remove_valid_transactions(Timestamp(u64::MAX), reason);
    }

    pub fn expire_transactions(&self, block_time: Timestamp) {
        self.tracker.expire_transactions(block_time);
    }
}

/// Returns the connections that `find_subscribers` has named for any of `ids`.
fn send_receipts(
    ids: &[TransactionId],
    find_subscribers: impl Fn(&[TransactionId], &mut Vec<(usize, Weak<Connection>)>),
    build_batch: BuildBatch<'_>,
    mut encoder: BatchEncoder<'_>,
) -> Vec<Weak<Connection>> {
    let (mut receivers, mut subscribers) = (HashMap::default(), Vec::new());
    for (chunk_index, ids) in ids.chunks(PART_TRANSACTION_COUNT).enumerate() {
        find_subscribers(ids, &mut subscribers);
        for (offset, subscriber) in subscribers.drain(..) {
            let receiver = receivers.entry(subscriber.as_ptr()).or_insert_with(|| Receiver::new(subscriber));
            receiver.indexes.push(chunk_index * PART_TRANSACTION_COUNT + offset);
            if receiver.options.splits_confirmations && receiver.indexes.len() == PART_TRANSACTION_COUNT {
                receiver.send_part(build_batch, &mut encoder);
            }
        }
    }
    receivers.values_mut().for_each(|receiver| receiver.send_part(build_batch, &mut encoder));
    receivers.into_values().map(|receiver| receiver.connection).collect()
}

/// One connection that has transactions in the block that is being dispatched.
struct Receiver {
    connection: Weak<Connection>,
    options: ConnectionOptions,
    /// The indexes in the block of the transactions whose receipts are not yet sent.
    indexes: Vec<usize>,
    has_header: bool,
}

impl Receiver {
    fn new(connection: Weak<Connection>) -> Self {
        let options = connection.upgrade().map(|connection| connection.get_options()).unwrap_or_default();
        Self { connection, options, indexes: Vec::new(), has_header: false }
    }

    fn send_part(&mut self, build_batch: BuildBatch<'_>, encoder: &mut BatchEncoder<'_>) {
        if let Some(connection) = self.connection.upgrade().filter(|_| !self.indexes.is_empty()) {
            connection.send_confirmations(|message| {
                let mut batch = build_batch(&self.indexes);
                batch.certified_header.take_if(|_| std::mem::replace(&mut self.has_header, true));
                message.push_header(connection.detach_header(&mut batch));
                encoder.append_batch(batch, &self.indexes, &connection, message)
            });
        }
        self.indexes.clear();
    }
}
