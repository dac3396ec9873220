//! The client sessions of one connection in which the rate limit has left a gap. The successors that were already under
//! way cannot be accepted, so they take no tokens from the transactions that can.

use std::time::Duration;

use foldhash::HashMap;
use jonquil_api::{Base64, RpcError};
use jonquil_types::{NonceKey, SESSION_ENVELOPE_BYTES, Timestamp, Transaction};
use tokio::time::Instant;

use super::ItemResult;
use crate::quota::ClientQuota;

/// It covers a round trip. Afterwards another node may have accepted the refused transaction.
const GAP_DURATION: Duration = Duration::from_millis(500);
/// A further session is not recorded, which costs only its client's tokens.
const MAX_SESSION_COUNT: usize = 256;

struct Gap {
    /// The highest `valid_from` that was refused since the session's last charged transaction.
    refused_until: Timestamp,
    /// `GAP_DURATION` after the session's last lack of tokens, which caused `error`.
    ends_at: Instant,
    error: RpcError,
}

#[derive(Default)]
pub struct RateGaps(HashMap<NonceKey, Gap>);

/// Returns a transaction with the session position of `encoded`, in a time that does not depend on its size.
fn decode_position(encoded: &Base64) -> Option<Transaction> {
    let transaction = Transaction::from_bytes(&encoded.decode_prefix(SESSION_ENVELOPE_BYTES)?).ok();
    transaction.filter(Transaction::is_in_session)
}

impl RateGaps {
    /// Charges `encoded` to `quota` in order, and sets the `results` of the refused ones.
    pub(super) fn charge_call(
        &mut self,
        encoded: &[Base64],
        quota: &ClientQuota,
        results: &mut [Option<ItemResult>],
    ) {
        let (now, mut charged_count) = (Instant::now(), encoded.len());
        if !self.0.is_empty() {
            self.0.retain(|_, gap| now < gap.ends_at);
            for (item, result) in encoded.iter().zip(&mut *results) {
                if let Some(error) = decode_position(item).and_then(|it| self.extend_gap(&it)) {
                    *result = Some(Err(error));
                    charged_count -= 1;
                }
            }
            if self.0.is_empty() {
                self.0.shrink_to_fit();
            }
        }
        let Err((admitted_count, error)) = quota.charge_transactions(charged_count) else { return };
        for (item, result) in encoded.iter().zip(results).filter(|it| it.1.is_none()).skip(admitted_count) {
            *result = Some(Err(error.clone()));
            decode_position(item).inspect(|transaction| self.record_refusal(transaction, &error, now));
        }
    }

    fn record_refusal(&mut self, transaction: &Transaction, error: &RpcError, now: Instant) {
        let (key, valid_from) = (transaction.get_nonce_key(), transaction.get_window().valid_from);
        let refused_until = self.0.remove(&key).map_or(valid_from, |gap| gap.refused_until.max(valid_from));
        if self.0.len() < MAX_SESSION_COUNT {
            self.0.insert(key, Gap { refused_until, ends_at: now + GAP_DURATION, error: error.clone() });
        }
    }

    /// Returns the error if `transaction` follows a refused one. Otherwise it forgets the session.
    fn extend_gap(&mut self, transaction: &Transaction) -> Option<RpcError> {
        let key = transaction.get_nonce_key();
        let gap = self.0.remove(&key).filter(|gap| Some(gap.refused_until) == transaction.get_after())?;
        let error = gap.error.clone();
        self.0.insert(key, Gap { refused_until: transaction.get_window().valid_from, ..gap });
        Some(error)
    }
}
