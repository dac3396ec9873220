//! Finds the transfers and burns that must fail in a branch, and so take only their fee.
//!
//! The free and held balances of asset 0 together rise only by a transfer or mint to the account, by a fill of its asks, and
//! for the fee account. Without the last two, that gives a *ceiling* which no balance in the branch exceeds.

use foldhash::HashMap;
use jonquil_state::{OverlayBuilder, State};
use jonquil_types::{Address, Block};

use super::iter_requests;
use crate::execution::Request;
use crate::ledger::Ledger;
use crate::schema::build_order_prefix;
use crate::{Operation, ParametersQuery, QUOTE_ASSET, Query, Side};

#[derive(Default)]
pub(super) struct BalanceCeilings(HashMap<Address, u128>);

impl BalanceCeilings {
    /// Returns the ceilings of those `accounts` that have one in `blocks`, which continue `state`.
    pub fn compute_for<'a>(
        accounts: impl Iterator<Item = Address>,
        state: &State,
        blocks: impl Iterator<Item = &'a Block>,
    ) -> Self {
        let mut overlay = OverlayBuilder::new(state);
        let ledger = Ledger::new(&mut overlay);
        let fee_account = ParametersQuery.read_state(state).ok().map(|parameters| parameters.fee_account);
        let read_total = |account: Address| {
            let prefix = build_order_prefix(account);
            let has_order = state.iter_from(&prefix).next().is_some_and(|(key, _)| key.starts_with(&prefix));
            let balance = ledger.get_balance(account, QUOTE_ASSET);
            (!has_order && Some(account) != fee_account).then_some((account, balance.free + balance.held))
        };
        let mut ceilings =
            Self(foldhash::HashSet::from_iter(accounts).into_iter().filter_map(read_total).collect());
        for block in blocks {
            if !ceilings.is_empty() {
                iter_requests(block.get_transactions()).for_each(|request| ceilings.add_credits(&request));
            }
        }
        ceilings
    }

    fn add_credits(&mut self, Request { signer, payload, .. }: &Request) {
        let Ok(payload) = payload else { return };
        let account = payload.delegation.map_or(*signer, |delegation| delegation.account);
        for item in payload.operation.get_items() {
            match *item {
                // The ceiling of `account` has all credits that precede `item`.
                Operation::Transfer { to, .. } if to == account || self.is_overdraft(&account, item) => {}
                Operation::Transfer { to, asset: QUOTE_ASSET, amount }
                | Operation::Mint { to, asset: QUOTE_ASSET, amount } => {
                    _ = self.0.entry(to).and_modify(|ceiling| *ceiling += u128::from(amount))
                }
                Operation::Place { side: Side::Sell, .. } => _ = self.0.remove(&account),
                _ => {}
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `item` of `account` takes more of asset 0 than the account can have.
    pub fn is_overdraft(&self, account: &Address, item: &Operation) -> bool {
        match *item {
            Operation::Transfer { asset: QUOTE_ASSET, amount, .. }
            | Operation::Burn { asset: QUOTE_ASSET, amount } => {
                self.0.get(account).is_some_and(|ceiling| u128::from(amount) > *ceiling)
            }
            _ => false,
        }
    }
}
