//! Keeps a proposer from including a transaction ahead of an unpaid one of its signer, which other pools still hold.
//!
//! The check skips such a transaction while it executes the draft, so that the removal changes no later verdict.

use foldhash::HashMap;
use jonquil_state::State;
use jonquil_types::{Address, Block, Height, Timestamp, Transaction};

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::{Operation, QUOTE_ASSET};

/// A removal must take effect, and a later cancel of a replacement's new ID reaches the old order only through it.
fn may_execute_late(request: &Request) -> bool {
    request.payload.as_ref().is_ok_and(|payload| {
        payload.operation.is_removal()
            || payload.operation.get_items().iter().any(|item| matches!(item, Operation::Replace { .. }))
    })
}

/// A transaction that arrives after the removal may have been signed after it, whatever its `valid_from`.
pub(crate) fn find_passed(state: &State, block: &Block, arrival_heights: &[Height]) -> Vec<bool> {
    let is_passed = |(transaction, arrival_height): (&Transaction, &Height)| {
        state.find_later_unfunded_removal(transaction).is_some_and(|height| *arrival_height < height)
            && !may_execute_late(&Request::new(transaction))
    };
    block.get_transactions().iter().zip(arrival_heights).map(is_passed).collect()
}

#[derive(Default)]
pub(crate) struct DraftOrder {
    /// The `valid_from` of the latest transaction of each signer and payer that found the balance below the fee.
    unpaid_times: HashMap<(Address, Address), Timestamp>,
}

impl DraftOrder {
    /// Call it before each request of the draft. Returns whether that may execute.
    pub fn check_request(&mut self, ledger: &mut Ledger<'_, '_>, request: &Request, fee: u64) -> bool {
        let (payer, is_authorized) = ledger.find_payer(request);
        let key = (request.signer, payer);
        if fee == 0 || !is_authorized {
            return true;
        } else if ledger.overlay.has_later_unfunded_removal(request.signer, request.valid_from)
            && !may_execute_late(request)
        {
            return false;
        } else if ledger.get_balance(payer, QUOTE_ASSET).free >= fee.into() {
            // The payer has been credited since, so the next proposer can include both in order.
            let is_waiting = |time: &Timestamp| {
                *time < request.valid_from
                    && !ledger.overlay.has_later_unfunded_removal(request.signer, *time)
            };
            return !self.unpaid_times.get(&key).is_some_and(is_waiting);
        }
        if !request.payload.as_ref().is_ok_and(|payload| payload.operation.is_removal()) {
            self.unpaid_times.insert(key, request.valid_from);
        }
        true
    }
}
