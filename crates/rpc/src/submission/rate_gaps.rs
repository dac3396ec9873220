//! The client sessions of one connection in which the rate limit has left a gap. The successors that were already under
//! way cannot be accepted, so they take no tokens from the transactions that can.

use std::time::Duration;

use foldhash::HashMap;
use jonquil_api::{Base64, RpcError};
use jonquil_types::{NonceKey, Timestamp, Transaction};
use tokio::time::Instant;

use super::{ItemResult, decode_transaction};
use crate::quota::ClientQuota;

/// It covers a round trip. Afterwards another node may have accepted the refused transaction.
const GAP_DURATION: Duration = Duration::from_millis(500);
/// A further session is not recorded, which costs only its client's tokens.
const MAX_SESSION_COUNT: usize = 256;

#[derive(Default)]
pub struct RateGaps {
    /// The highest `valid_from` that was refused since the session's last charged transaction.
    refused_until: HashMap<NonceKey, Timestamp>,
    /// The time and the error of the last lack of tokens.
    last_refusal: Option<(Instant, RpcError)>,
}

impl RateGaps {
    /// Charges `encoded` to `quota` in order, and sets the `results` of the refused ones.
    pub(super) fn charge_call(
        &mut self,
        encoded: &[Base64],
        quota: &ClientQuota,
        results: &mut [Option<ItemResult>],
    ) {
        if self.last_refusal.take_if(|(time, _)| time.elapsed() >= GAP_DURATION).is_some() {
            self.refused_until = HashMap::default();
        }
        let mut charged_count = encoded.len();
        if let Some((_, error)) = self.last_refusal.clone().filter(|_| !self.refused_until.is_empty()) {
            for (item, result) in encoded.iter().zip(&mut *results) {
                if decode_transaction(item).is_ok_and(|transaction| self.extend_gap(&transaction)) {
                    *result = Some(Err(error.clone()));
                    charged_count -= 1;
                }
            }
        }
        let Err((admitted_count, error)) = quota.charge_transactions(charged_count) else { return };
        for (item, result) in encoded.iter().zip(results).filter(|it| it.1.is_none()).skip(admitted_count) {
            *result = Some(Err(error.clone()));
            _ = decode_transaction(item).inspect(|transaction| self.record_refusal(transaction));
        }
        self.last_refusal = Some((Instant::now(), error));
    }

    fn record_refusal(&mut self, transaction: &Transaction) {
        let key = transaction.get_nonce_key();
        if transaction.is_in_session()
            && (self.refused_until.len() < MAX_SESSION_COUNT || self.refused_until.contains_key(&key))
        {
            let time = self.refused_until.entry(key).or_default();
            *time = transaction.get_window().valid_from.max(*time);
        }
    }

    /// Returns whether `transaction` follows a refused one. Otherwise it forgets the session.
    fn extend_gap(&mut self, transaction: &Transaction) -> bool {
        let time = self.refused_until.remove(&transaction.get_nonce_key());
        let has_gap = time.is_some() && time == transaction.get_after();
        if has_gap {
            self.record_refusal(transaction);
        }
        has_gap
    }
}
