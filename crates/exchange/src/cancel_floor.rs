//! The cancels of signers without an account, in a full state of rules versions 3 and 4. Later rules only let it expire.
//!
//! Such signers are free, so a page for each would make the state unbounded. One entry instead holds the greatest
//! `valid_from` of their cancels. An account that is created while it exists treats its older orders as voided.

use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Address, Timestamp};

use crate::ledger::Ledger;
use crate::schema::CANCEL_FLOOR_KEY;

impl Ledger<'_, '_> {
    /// Reads the floor, or deletes it if every order that it can void has expired.
    pub(crate) fn open_cancel_floor(&mut self) {
        self.cancel_floor = self.get_entry(CANCEL_FLOOR_KEY);
        if self.cancel_floor.take_if(|floor| *floor + MAX_VALIDITY_WINDOW <= self.block_time).is_some() {
            self.overlay.delete_value(CANCEL_FLOOR_KEY);
        }
    }

    pub(crate) fn raise_cancel_floor(&mut self, valid_from: Timestamp) {
        if self.has_version_3() && self.cancel_floor < Some(valid_from) {
            self.cancel_floor = Some(valid_from);
            self.put_entry(CANCEL_FLOOR_KEY, &valid_from);
        }
    }

    /// Returns the floor if `address` has no account.
    pub(crate) fn find_cancel_floor(&mut self, address: Address) -> Option<Timestamp> {
        self.cancel_floor.filter(|_| !self.has_account(address))
    }

    /// Returns those of the lazily listed `addresses` that inherit the floor if they get an account.
    pub(crate) fn list_missing_accounts<I: Iterator<Item = Address>>(
        &mut self,
        list_addresses: impl FnOnce() -> I,
    ) -> Vec<(Address, Timestamp)> {
        let addresses = self.cancel_floor.map(|_| list_addresses()).into_iter().flatten();
        addresses.filter_map(|address| Some((address, self.find_cancel_floor(address)?))).collect()
    }

    /// Takes the result of [`Self::list_missing_accounts`] from before the current transaction.
    pub(crate) fn inherit_cancel_floors(&mut self, accounts: Vec<(Address, Timestamp)>) {
        for (address, floor) in accounts {
            if self.has_account(address) {
                self.create_head_page(address, floor);
            }
        }
    }
}
