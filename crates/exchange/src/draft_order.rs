//! Keeps a proposer from including a transaction ahead of an unpaid one of its signer, which other pools still hold.
//!
//! Only a removal without a balance passes an unpaid transaction. What could pay behind it is deferred, until a later
//! draft includes both in order, or until the commit of that removal has dropped the unpaid one from every pool.
//! The check skips a deferred transaction while it executes the draft, so that its removal changes no later verdict.

use foldhash::HashMap;
use jonquil_state::FeeVerdict;
use jonquil_types::Address;

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::{Operation, QUOTE_ASSET};

impl Operation {
    /// A removal must take effect, and a later cancel of a replacement's new ID reaches the old order only through it.
    pub(crate) fn may_execute_late(&self) -> bool {
        self.is_removal() || self.get_items().iter().any(|item| matches!(item, Self::Replace { .. }))
    }
}

/// A signer and its payer.
type SequenceKey = (Address, Address);

/// The transactions of one `SequenceKey` that the block omits.
#[derive(Default)]
struct OmittedSet {
    /// The indexes of those that are unpaid, and have no successor that executes or is deferred.
    trailing_indexes: Vec<usize>,
    /// The last arrival among those that a removal without a balance can end.
    max_arrival_index: Option<u64>,
    has_replacement: bool,
    /// It defers no other removal, because the order of two removals leaves the same orders open.
    has_removal: bool,
}

impl OmittedSet {
    fn add_operation(&mut self, operation: Option<&Operation>, arrival_index: u64) {
        if operation.is_some_and(Operation::is_removal) {
            self.has_removal = true;
        } else if operation.is_some_and(Operation::may_execute_late) {
            self.has_replacement = true;
        } else {
            self.max_arrival_index = self.max_arrival_index.max(Some(arrival_index));
        }
    }

    fn must_defer(&self, is_removal: bool) -> bool {
        self.max_arrival_index.is_some() || self.has_replacement || self.has_removal && !is_removal
    }

    /// The payer has been credited after these unpaid transactions, so this pool must keep them as the others do.
    fn defer_trailing(&mut self, verdicts: &mut [FeeVerdict]) {
        self.trailing_indexes.drain(..).for_each(|index| verdicts[index] = FeeVerdict::Deferred);
    }
}

pub(crate) struct DraftOrder<'a> {
    verdicts: Vec<FeeVerdict>,
    arrival_indexes: &'a [u64],
    omitted: HashMap<SequenceKey, OmittedSet>,
    /// The last request and its index, if it is a removal that found the balance below the fee.
    running_removal: Option<(SequenceKey, usize)>,
}

impl<'a> DraftOrder<'a> {
    /// `verdicts` has `Deferred` for each transaction that must await a commit, and otherwise `Paid`.
    pub fn new(verdicts: Vec<FeeVerdict>, arrival_indexes: &'a [u64]) -> Self {
        Self { verdicts, arrival_indexes, omitted: HashMap::default(), running_removal: None }
    }

    /// Call it before each request of the draft. Returns whether that may execute.
    pub fn check_request(&mut self, ledger: &mut Ledger<'_, '_>, request: &Request, fee: u64) -> bool {
        self.finish_removal(&ledger.unfunded_removal_indexes);
        let (payer, is_authorized) = ledger.find_payer(request);
        let (key, index) = ((request.signer, payer), ledger.transaction_index as usize);
        let operation = request.payload.as_ref().ok().map(|payload| &payload.operation);
        let (is_removal, arrival_index) =
            (operation.is_some_and(Operation::is_removal), self.get_arrival_index(index));
        let can_pay = ledger.get_balance(payer, QUOTE_ASSET).free >= fee.into();
        let is_behind_omitted = self.omitted.get(&key).is_some_and(|set| set.must_defer(is_removal));
        if self.verdicts[index] == FeeVerdict::Deferred || is_authorized && can_pay && is_behind_omitted {
            self.verdicts[index] = FeeVerdict::Deferred;
            let set = self.omitted.entry(key).or_default();
            set.add_operation(operation, arrival_index);
            set.defer_trailing(&mut self.verdicts);
            return false;
        } else if is_authorized && !can_pay && is_removal {
            self.running_removal = Some((key, index));
        } else if is_authorized && !can_pay {
            let set = self.omitted.entry(key).or_default();
            set.add_operation(operation, arrival_index);
            set.trailing_indexes.push(index);
        }
        true
    }

    /// Returns `Deferred` for each transaction that must stay in the pool, and otherwise `Paid`.
    pub fn finish_draft(mut self, unfunded_removal_indexes: &[u32]) -> Vec<FeeVerdict> {
        self.finish_removal(unfunded_removal_indexes);
        self.verdicts
    }

    fn get_arrival_index(&self, index: usize) -> u64 {
        self.arrival_indexes.get(index).copied().unwrap_or(index as u64)
    }

    fn finish_removal(&mut self, unfunded_removal_indexes: &[u32]) {
        let Some((key, index)) = self.running_removal.take() else { return };
        let arrival_index = self.get_arrival_index(index);
        let set = self.omitted.entry(key).or_default();
        if unfunded_removal_indexes.last() == Some(&(index as u32)) {
            set.defer_trailing(&mut self.verdicts);
            // The commit of the removal drops what arrived before it, so nothing waits for that.
            set.max_arrival_index.take_if(|last| *last < arrival_index);
        } else {
            set.has_removal = true;
            set.trailing_indexes.push(index);
        }
    }
}
