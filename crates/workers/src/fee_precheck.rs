//! Checks the fees of an upcoming proposer's transactions as they arrive, so that its draft needs only a lookup for each.
//!
//! The bounds cover every checked transaction, and every ancestor above the oldest state that was read. If no payer's
//! debits exceed its balance in that sum, any subset pays in any order. Otherwise the draft gets the ordinary check.

use std::borrow::Cow;

use foldhash::HashSet;
use jonquil_state::{Application, BlockDebits, DebitRates, FeeBounds, State};
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_HEIGHT_WINDOW};
use jonquil_types::{Block, BlockId, Height, Transaction};

/// The precheck starts again beyond this size of its transactions.
const MAX_CHECKED_BYTES: usize = 4 * MAX_BLOCK_BYTES;

#[derive(Default)]
pub(crate) struct FeePrecheck {
    /// The height and the rates of the first state that was read. It is `None` before the first transaction.
    base: Option<(Height, DebitRates)>,
    bounds: FeeBounds,
    /// The results of `get_address` for `transactions`. Another copy of one is checked again, which only raises a bound.
    addresses: HashSet<usize>,
    /// They are kept so that no other transaction gets their addresses.
    transactions: Vec<Transaction>,
    byte_count: usize,
    block_ids: HashSet<BlockId>,
}

/// Unlike the ID, it needs no read of the transaction, which is in the cache of another core.
fn get_address(transaction: &Transaction) -> usize {
    transaction.as_bytes().as_ptr().addr()
}

impl FeePrecheck {
    /// Forgets all checks. A proposal waits for this, so the memory is left to [`Self::release_memory`].
    pub(crate) fn end_checks(&mut self) {
        self.base = None;
    }

    pub(crate) fn release_memory(&mut self) {
        if self.base.is_none() {
            self.bounds.clear_bounds();
            self.addresses.clear();
            self.transactions.clear();
            self.block_ids.clear();
            self.byte_count = 0;
        }
    }

    /// Ignores the transactions that it has checked before.
    pub(crate) fn add_transactions<'a, A: Application>(
        &mut self,
        state: &State,
        transactions: impl IntoIterator<Item = Cow<'a, Transaction>>,
    ) {
        let (height, rates) = (state.get_height(), A::read_debit_rates(state));
        self.base.take_if(|base| {
            base.1 != rates
                || !(base.0..base.0 + MAX_HEIGHT_WINDOW).contains(&height)
                || self.byte_count > MAX_CHECKED_BYTES
        });
        self.release_memory();
        let (_, rates) = self.base.get_or_insert((height, rates));
        if self.bounds.is_uncertain() {
            return;
        }
        let start = self.transactions.len();
        let is_new = |item: &Cow<Transaction>| self.addresses.insert(get_address(item));
        self.transactions.extend(transactions.into_iter().filter(is_new).map(Cow::into_owned));
        self.byte_count += self.transactions[start..].iter().map(Transaction::get_size).sum::<usize>();
        A::add_fee_bounds(state, &self.transactions[start..], rates, &mut self.bounds);
    }

    /// Returns the height above which the ancestors of a draft must be added, unless the precheck is empty or of no use.
    pub(crate) fn get_base_height(&self) -> Option<Height> {
        self.base.as_ref().map(|base| base.0).filter(|_| !self.bounds.is_uncertain())
    }

    /// `debits` are those of `block` at `rates`.
    pub(crate) fn add_block(&mut self, block: &Block, debits: &BlockDebits, rates: &DebitRates) {
        if block.get_metadata().get_parameter_change().is_some()
            || self.base.as_ref().is_none_or(|base| base.1 != *rates)
        {
            self.bounds.mark_uncertain();
        } else if self.block_ids.insert(block.get_id()) {
            self.bounds.add_debits(debits);
        }
    }

    /// Whether all of `draft` pays. Its transactions must have been added.
    pub(crate) fn is_certain<'a>(&self, ancestors: impl Iterator<Item = &'a Block>, draft: &Block) -> bool {
        self.get_base_height().is_some_and(|base_height| {
            let added =
                ancestors.filter(|it| it.get_height() > base_height && self.block_ids.contains(&it.get_id()));
            base_height + added.count() as u64 + 1 == draft.get_height()
        })
    }
}
