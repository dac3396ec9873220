//! Bounds the memory of the responses and stream notifications that clients have not read. The limits of a
//! connection count messages, and one message can have tens of megabytes.

use crate::connection::Connection;
use crate::limits::{LARGE_UNSENT_BYTES, MAX_UNSENT_BYTES};
use crate::service::Service;

impl Service {
    /// Counts `byte_count` until the socket of `connection` has taken as many bytes.
    pub fn charge_output(&self, connection: &Connection, byte_count: usize) {
        let old_count = connection.add_unsent_bytes(byte_count);
        // The scan visits every connection, so it runs once per `LARGE_UNSENT_BYTES` of growth.
        if old_count.is_some_and(|old| (old + byte_count) / LARGE_UNSENT_BYTES > old / LARGE_UNSENT_BYTES) {
            self.close_largest_backlogs();
        }
    }

    fn close_largest_backlogs(&self) {
        let connections = self.list_connections().into_iter().map(|it| (it.get_unsent_bytes(), it));
        let mut backlogs: Vec<_> = connections.filter(|(count, _)| *count >= LARGE_UNSENT_BYTES).collect();
        backlogs.sort_unstable_by_key(|(count, _)| *count);
        let mut total_bytes = 0;
        for (byte_count, connection) in backlogs {
            total_bytes += byte_count;
            if total_bytes > MAX_UNSENT_BYTES {
                tracing::debug!(byte_count, "closing a connection with too much unsent output");
                connection.close_socket();
            }
        }
    }
}
