//! Checks the fees of an upcoming proposer's transactions as they arrive, so that its draft needs only a lookup for each.
//!
//! The bounds cover every checked transaction, and every ancestor above the oldest state that was read. If no payer's
//! debits exceed its balance in that sum, any subset pays in any order. Otherwise the draft gets the ordinary check.

use foldhash::HashSet;
use jonquil_state::{Application, BlockDebits, DebitRates, FeeBounds, State};
use jonquil_types::limits::{MAX_BLOCK_TRANSACTIONS, MAX_HEIGHT_WINDOW};
use jonquil_types::{Block, BlockId, Height, Transaction, TransactionId};

/// The precheck starts again beyond this many transactions.
const MAX_CHECKED_COUNT: usize = 4 * MAX_BLOCK_TRANSACTIONS;

#[derive(Default)]
pub(crate) struct FeePrecheck {
    /// The height and the rates of the first state that was read. It is `None` before the first transaction.
    base: Option<(Height, DebitRates)>,
    bounds: FeeBounds,
    transaction_ids: HashSet<TransactionId>,
    block_ids: HashSet<BlockId>,
}

impl FeePrecheck {
    pub(crate) fn clear_checks(&mut self) {
        self.base = None;
        self.bounds.clear_bounds();
        self.transaction_ids.clear();
        self.block_ids.clear();
    }

    /// Returns the height above which the ancestors of a draft must be added, unless the precheck is empty or of no use.
    pub(crate) fn get_base_height(&self) -> Option<Height> {
        self.base.as_ref().map(|base| base.0).filter(|_| !self.bounds.is_uncertain())
    }

    /// Ignores the transactions that it has checked before.
    pub(crate) fn add_transactions<A: Application>(&mut self, state: &State, transactions: &[Transaction]) {
        let (height, rates) = (state.get_height(), A::read_debit_rates(state));
        let is_stale = |base: &(Height, DebitRates)| {
            base.1 != rates || !(base.0..base.0 + MAX_HEIGHT_WINDOW).contains(&height)
        };
        if self.base.as_ref().is_some_and(is_stale) || self.transaction_ids.len() > MAX_CHECKED_COUNT {
            self.clear_checks();
        }
        let (_, rates) = self.base.get_or_insert((height, rates));
        if self.bounds.is_uncertain() {
            return;
        }
        // A pass of its own, so that the cache misses overlap.
        let ids = Vec::from_iter(transactions.iter().map(Transaction::get_id));
        let pairs = transactions.iter().zip(ids).filter(|(_, id)| self.transaction_ids.insert(*id));
        A::add_fee_bounds(
            state,
            &Vec::from_iter(pairs.map(|(item, _)| item.clone())),
            rates,
            &mut self.bounds,
        );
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
