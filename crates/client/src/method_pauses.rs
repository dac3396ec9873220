//! Repeats a node's refusal or timeout of a method for a while, without a call. A refusal costs a node about
//! as much as an answer, so an overloaded node recovers only if further calls are not sent.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_api::locks::Mutex;
use tokio::time::Instant;

use crate::ClientError;

/// A longer delay is cut to this.
const MAX_DELAY: Duration = Duration::from_secs(5);

/// For one node, the last such error of each method and the time until which it is repeated.
#[derive(Default)]
pub(crate) struct MethodPauses(Mutex<BTreeMap<String, (ClientError, Instant)>>);

impl MethodPauses {
    pub(crate) fn pause_method(&self, method: &str, error: &ClientError, delay: Duration) {
        self.0.lock().insert(method.to_owned(), (error.clone(), Instant::now() + delay.min(MAX_DELAY)));
    }

    /// While `method` is paused, fails with its error, whose retry hint is the rest of the pause.
    pub(crate) fn check_method(&self, method: &str) -> Result<(), ClientError> {
        let now = Instant::now();
        match self.0.lock().get(method).filter(|(_, retry_at)| now < *retry_at).cloned() {
            Some((ClientError::Rpc { endpoint, error }, retry_at)) => {
                Err(ClientError::Rpc { endpoint, error: error.with_retry_after(retry_at - now) })
            }
            Some((error, _)) => Err(error),
            None => Ok(()),
        }
    }
}
