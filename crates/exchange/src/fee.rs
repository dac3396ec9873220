//! Who pays the fee of a transaction, and the removals that need no free balance.

use jonquil_types::Address;

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::order_index::list_orders;
use crate::schema::{InlineBytes, Order, build_grant_key, build_order_key};
use crate::{
    BatchMode, Delegation, MAX_UNINDEXED_ORDERS, MarketId, Operation, OrderId, QUOTE_ASSET, Receipt,
};

/// Aliases that the search for one transaction's removal reads. Nobody pays for that search.
const MAX_SEARCHED_ALIASES: u32 = 64;

/// What the items of one transaction share in the search for its removal.
#[derive(Default)]
struct RemovalSearch {
    unindexed_orders: Option<Vec<(OrderId, Order)>>,
    alias_count: u32,
}

impl Operation {
    /// Whether the operation can only remove orders or a trade key.
    pub fn is_removal(&self) -> bool {
        let is_removal_item = |item: &Self| {
            matches!(item, Self::Cancel { .. } | Self::CancelAll { .. } | Self::RevokeKey { .. })
        };
        self.get_items().iter().all(is_removal_item)
    }
}

impl Receipt {
    /// Whether the removal with this receipt has removed an order or a trade key.
    pub(crate) fn has_removed_entry(&self) -> bool {
        let is_effective = |result: &Self| {
            matches!(result, Self::Success { .. } | Self::CancelledAll { order_count: 1.., .. })
        };
        self.get_results().iter().any(is_effective)
    }
}

impl Ledger<'_, '_> {
    /// Returns the account that pays for `request`, and whether the signer is authorized. The account pays the fee
    /// of an authorized trade key. Any other signer pays its own.
    pub fn find_payer(&self, &Request { signer, ref payload, .. }: &Request) -> (Address, bool) {
        match payload.as_ref().ok().and_then(|payload| payload.delegation) {
            None => (signer, true),
            Some(Delegation { account, grant_id })
                if self.get_grant_id(account, signer) == Some(grant_id) =>
            {
                (account, true)
            }
            Some(_) => (signer, false),
        }
    }

    /// Returns what the payer of the current transaction can spend on fees and deposits.
    pub fn get_payer_funds(&self) -> u128 {
        self.get_balance(self.account, QUOTE_ASSET).free
    }

    /// Returns false, and writes nothing, if the payer's funds are below `amount`.
    pub fn pay_fee(&mut self, amount: u64) -> bool {
        let is_paid =
            amount == 0 || self.transfer_amount(self.account, self.fee_account, QUOTE_ASSET, amount).is_ok();
        self.paid_fee += if is_paid { amount } else { 0 };
        is_paid
    }

    pub fn has_paid_fee(&self) -> bool {
        self.paid_fee >= self.fee
    }

    /// Returns the state key of the first entry of the current account that `operation` removes, if it is a removal.
    /// It writes nothing.
    pub fn find_removed_key(&mut self, operation: &Operation) -> Option<InlineBytes> {
        let items = operation.is_removal().then(|| operation.get_items())?;
        let mut search = RemovalSearch::default();
        let is_missing = |item| {
            matches!(item, &Operation::Cancel { .. }) && self.find_item_key(item, &mut search).is_none()
        };
        if matches!(operation, Operation::Batch { mode: BatchMode::AllOrNothing, .. })
            && items.iter().any(is_missing)
        {
            return None;
        }
        items.iter().find_map(|item| self.find_item_key(item, &mut search))
    }

    fn find_item_key(&mut self, item: &Operation, search: &mut RemovalSearch) -> Option<InlineBytes> {
        let owner = self.account;
        match *item {
            Operation::Cancel { market, order_id } => {
                let named = self.find_order(market, order_id).map(|order| (order_id, order));
                let (order_id, _) =
                    named.or_else(|| self.find_aliased_orders(Some(market), order_id).pop())?;
                Some(build_order_key(owner, order_id))
            }
            Operation::CancelAll { market, from_order_id } => {
                let order_id = self.find_first_order(market, from_order_id, search);
                Some(build_order_key(
                    owner,
                    order_id.or_else(|| self.find_first_aliased(market, from_order_id, search))?,
                ))
            }
            Operation::RevokeKey { key } => {
                self.get_grant_id(owner, key).map(|_| build_grant_key(owner, key))
            }
            _ => None,
        }
    }

    fn find_first_order(
        &mut self,
        market: Option<MarketId>,
        start_id: OrderId,
        search: &mut RemovalSearch,
    ) -> Option<OrderId> {
        match market {
            None => list_orders(self.overlay, self.account, start_id, 1).pop().map(|(order_id, _)| order_id),
            Some(market) if self.read_order_count(self.account).has_index => {
                self.list_indexed_ids(self.account, market, start_id, 1).pop()
            }
            Some(market) => {
                let read_orders =
                    || list_orders(self.overlay, self.account, 0, MAX_UNINDEXED_ORDERS as usize);
                let mut orders = search.unindexed_orders.get_or_insert_with(read_orders).iter();
                orders.find(|(id, order)| *id >= start_id && order.level.market == market).map(|(id, _)| *id)
            }
        }
    }

    fn find_first_aliased(
        &mut self,
        market: Option<MarketId>,
        from_order_id: OrderId,
        search: &mut RemovalSearch,
    ) -> Option<OrderId> {
        let mut start_id = (from_order_id > 0).then_some(from_order_id)?;
        while search.alias_count < MAX_SEARCHED_ALIASES {
            let alias = self.find_next_alias(start_id)?;
            if let Some((order_id, _)) = self.find_aliased_orders(market, alias).pop() {
                return Some(order_id);
            }
            (search.alias_count, start_id) = (search.alias_count + 1, alias.checked_add(1)?);
        }
        None
    }
}
