//! From a committed block to the confirmations of each connection.

use std::sync::Weak;

use foldhash::HashMap;
use jonquil_api::ConnectionOptions;
use jonquil_types::Timestamp;

use super::Submissions;
use crate::connection::Connection;
use crate::receipts::BlockReceipts;

/// A connection with split confirmations gets a part as soon as this many of its transactions are found.
const PART_TRANSACTION_COUNT: usize = 256;

impl Submissions {
    /// Call it after `block` is queryable, and before the dispatched height advances.
    pub fn send_confirmations(&self, block: &BlockReceipts) {
        if block.summary.height > self.tip.get_dispatched_height() + 1 {
            self.tracker.forget_acceptances();
        }
        let (mut receivers, mut subscribers) = (HashMap::default(), Vec::new());
        for (chunk_index, ids) in block.ids.chunks(PART_TRANSACTION_COUNT).enumerate() {
            self.tracker.remove_committed(ids, &mut subscribers);
            for (offset, subscriber) in subscribers.drain(..) {
                let receiver =
                    receivers.entry(subscriber.as_ptr()).or_insert_with(|| Receiver::new(subscriber));
                receiver.indexes.push(chunk_index * PART_TRANSACTION_COUNT + offset);
                if receiver.options.splits_confirmations && receiver.indexes.len() == PART_TRANSACTION_COUNT {
                    receiver.send_part(block);
                }
            }
        }
        receivers.values_mut().for_each(|receiver| receiver.send_part(block));
    }

    pub fn expire_transactions(&self, block_time: Timestamp) {
        self.tracker.expire_transactions(block_time);
    }
}

/// One connection that has transactions in the block that is being dispatched.
struct Receiver {
    connection: Weak<Connection>,
    options: ConnectionOptions,
    /// The indexes in the block of the transactions whose confirmations are not yet sent.
    indexes: Vec<usize>,
    has_header: bool,
}

impl Receiver {
    fn new(connection: Weak<Connection>) -> Self {
        let options = connection.upgrade().map(|connection| connection.get_options()).unwrap_or_default();
        Self { connection, options, indexes: Vec::new(), has_header: false }
    }

    fn send_part(&mut self, block: &BlockReceipts) {
        if let Some(connection) = self.connection.upgrade().filter(|_| !self.indexes.is_empty()) {
            let mut batch = block.build_confirmations(&self.indexes, self.options.has_outcomes);
            batch.certified_header.take_if(|_| std::mem::replace(&mut self.has_header, true));
            connection.send_confirmations(&batch);
        }
        self.indexes.clear();
    }
}
