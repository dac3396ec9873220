//! Keeps a proposer from including a transaction ahead of an unpaid one of its signer, which other pools still hold.
//!
//! The check skips such a transaction while it executes the draft, so that the removal changes no later verdict.

use foldhash::HashMap;
use jonquil_state::PayerKey;
use jonquil_types::Timestamp;

use crate::QUOTE_ASSET;
use crate::execution::Request;
use crate::ledger::Ledger;

#[derive(Default)]
pub(crate) struct DraftOrder {
    /// The `valid_from` of the latest transaction of each key that found the balance below the fee.
    unpaid_times: HashMap<PayerKey, Timestamp>,
}

impl DraftOrder {
    /// Call it before each request of the draft. Returns whether that may execute.
    pub fn check_request(&mut self, ledger: &mut Ledger<'_, '_>, request: &Request, fee: u64) -> bool {
        let (payer, is_authorized) = ledger.find_payer(request);
        let key = (request.signer, payer);
        if fee == 0 || !is_authorized {
            return true;
        } else if ledger.is_passed_as_unpaid(request, payer) {
            return false;
        } else if ledger.get_balance(payer, QUOTE_ASSET).free >= fee.into() {
            // The payer has been credited since, so the next proposer can include both in order.
            let is_waiting = |time: &Timestamp| {
                *time < request.valid_from && !ledger.overlay.has_later_unfunded_removal(key, *time)
            };
            return !self.unpaid_times.get(&key).is_some_and(is_waiting);
        }
        if !request.payload.as_ref().is_ok_and(|payload| payload.operation.is_removal()) {
            self.unpaid_times.insert(key, request.valid_from);
        }
        true
    }
}
