//! Who pays the fee of a transaction, and the removals that need no free balance.

use jonquil_types::Address;

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::schema::{InlineBytes, ORDER_TAG, Order, build_allowance_key, build_grant_key, build_order_key};
use crate::tables::OrderKey;
use crate::{
    Allowance, BatchMode, Delegation, MAX_UNINDEXED_ORDERS, MarketId, Operation, OrderId, QUOTE_ASSET,
    Receipt,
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
    /// Whether the operation can only remove orders, a trade key or an allowance.
    pub fn is_removal(&self) -> bool {
        let is_removal_item = |item: &Self| {
            matches!(
                item,
                Self::Cancel { .. }
                    | Self::CancelAll { .. }
                    | Self::RevokeKey { .. }
                    | Self::RevokeAllowance { .. }
            )
        };
        self.get_items().iter().all(is_removal_item)
    }

    pub(crate) fn is_complete_cancel_all(&self) -> bool {
        *self == Self::CancelAll { market: None, from_order_id: 0 }
    }

    /// Whether the removal can fail although [`Ledger::find_removed_key`] finds an entry: it can abort, or stop at aliases.
    pub(crate) fn can_miss_entry(&self) -> bool {
        matches!(self, Self::Batch { mode: BatchMode::AllOrNothing, .. })
            || self.get_items().iter().any(|item| matches!(item, Self::CancelAll { from_order_id: 1.., .. }))
    }

    /// Returns the state key of the grant or allowance that the operation of `owner` revokes.
    pub(crate) fn build_revoked_key(&self, owner: Address) -> Option<InlineBytes> {
        match *self {
            Self::RevokeKey { key } => Some(build_grant_key(owner, key)),
            Self::RevokeAllowance { account } => Some(build_allowance_key(account, owner)),
            _ => None,
        }
    }
}

impl Receipt {
    /// Whether the removal with this receipt has removed an entry.
    pub(crate) fn has_removed_entry(&self) -> bool {
        let is_effective = |result: &Self| {
            matches!(result, Self::Success { .. } | Self::CancelledAll { order_count: 1.., .. })
        };
        self.get_results().iter().any(is_effective)
    }
}

impl Ledger<'_, '_> {
    /// Returns the account that `request` acts for, and whether the signer is authorized. An unauthorized trade key
    /// acts for its own account, and so pays its own fee.
    pub fn find_account(&self, &Request { signer, ref payload, .. }: &Request) -> (Address, bool) {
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

    /// Takes the result of [`Self::find_account`]. A transaction whose sponsor cannot pay the fee has none, so that a
    /// revocation stops no cancel.
    pub fn select_payer(&mut self, request: &Request, (account, is_authorized): (Address, bool)) {
        self.account = account;
        let sponsor = request.get_sponsor();
        let is_sufficient = |funds| funds >= self.fee.into() && !self.can_account_cancel_more(request, funds);
        self.sponsor =
            sponsor.filter(|it| is_authorized && self.find_sponsor_funds(*it, 0).is_some_and(is_sufficient));
    }

    pub fn get_payer(&self) -> Address {
        self.sponsor.unwrap_or(self.account)
    }

    /// Returns what the payer of the current transaction can spend on fees and deposits.
    pub fn get_payer_funds(&self) -> u128 {
        self.compute_refunded_funds(0)
    }

    /// Returns [`Self::get_payer_funds`] after `refund` for an entry of the current account.
    pub fn compute_refunded_funds(&self, refund: u64) -> u128 {
        match self.sponsor {
            Some(sponsor) => {
                self.find_sponsor_funds(sponsor, refund).expect("only the sponsor deletes its allowance")
            }
            None => self.get_balance(self.account, QUOTE_ASSET).free + u128::from(refund),
        }
    }

    /// Returns false, and writes nothing, if the payer's balance is below `amount`. The caller has checked an allowance.
    pub fn pay_fee(&mut self, amount: u64) -> bool {
        if amount > 0
            && self.transfer_amount(self.get_payer(), self.fee_account, QUOTE_ASSET, amount).is_err()
        {
            return false;
        }
        self.update_allowance(self.account, self.sponsor, |it| Allowance { fees: it.fees + amount, ..it });
        self.paid_fee += amount;
        true
    }

    pub fn has_paid_fee(&self) -> bool {
        self.paid_fee >= self.fee
    }

    /// Returns the state key of the first entry of the current account that `operation` removes, if it is a removal
    /// that needs no free balance. It writes nothing, and only predicts the execution. Rules version 5 requires it.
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
        let key = items.iter().find_map(|item| self.find_item_key(item, &mut search))?;
        (operation.is_complete_cancel_all() || !self.is_unfunded_sponsored_order(&key)).then_some(key)
    }

    /// Whether `key` is that of an order whose deposit returns to a sponsor, and whose hold cannot pay the fee either.
    fn is_unfunded_sponsored_order(&mut self, key: &[u8]) -> bool {
        let order_key = (key[0] == ORDER_TAG).then(|| OrderKey::decode_key(key));
        let Some(order) = order_key.and_then(|OrderKey(owner, order_id)| self.get_order(owner, order_id))
        else {
            return false;
        };
        self.read_order_deposit(order).payer.is_some() && {
            self.load_market(order.level.market);
            let (asset, hold) = self.compute_hold(order.level, order.quantity);
            asset != QUOTE_ASSET || hold < self.fee.into()
        }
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
            _ => item.build_revoked_key(owner).filter(|key| self.overlay.get_value(key).is_some()),
        }
    }

    fn find_first_order(
        &mut self,
        market: Option<MarketId>,
        start_id: OrderId,
        search: &mut RemovalSearch,
    ) -> Option<OrderId> {
        match market {
            None => self.list_orders(self.account, (start_id, None), 1).pop().map(|(order_id, _)| order_id),
            Some(market) if self.read_order_count(self.account).has_index => {
                self.list_indexed_ids(self.account, market, (start_id, None), 1).pop()
            }
            Some(market) => {
                let read_orders = || self.list_orders(self.account, (0, None), MAX_UNINDEXED_ORDERS as usize);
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
