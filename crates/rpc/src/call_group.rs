//! What the concurrent calls of one request share.

use std::cell::Cell;

use jonquil_api::{ErrorKind, RpcError};
use tokio::time::Instant;

use crate::limits::MAX_BATCH_RESPONSE_BYTES;

tokio::task_local! {
    static RESPONSE_BYTES: Cell<usize>;
    static START_TIME: Instant;
}

/// `response_bytes` is the size of the earlier results of the batch.
pub async fn run_in_group<T>(response_bytes: usize, calls: impl Future<Output = T>) -> T {
    RESPONSE_BYTES.scope(Cell::new(response_bytes), START_TIME.scope(Instant::now(), calls)).await
}

/// A repeated call keeps this time, from which its timeout counts.
pub fn get_start_time() -> Instant {
    START_TIME.get()
}

pub fn add_response_bytes(byte_count: usize) {
    RESPONSE_BYTES.with(|total| total.update(|total| total + byte_count));
}

/// Call it before a result is built.
pub fn check_response_size() -> Result<(), RpcError> {
    if RESPONSE_BYTES.with(Cell::get) > MAX_BATCH_RESPONSE_BYTES {
        let message = format!("the results of this batch exceed {MAX_BATCH_RESPONSE_BYTES} bytes");
        return Err(ErrorKind::RateLimited.with_message(message));
    }
    Ok(())
}
