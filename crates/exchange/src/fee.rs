//! Who pays the fee of a transaction, and the removals that need no free balance.

use jonquil_types::Address;

use crate::execution::Request;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{InlineBytes, Order, build_grant_key, build_order_key, build_order_prefix, decode_value};
use crate::{ALIAS_SKIP_COUNT, BatchMode, Delegation, Operation, Parameters, QUOTE_ASSET, Receipt};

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

    /// Returns false, and writes nothing, if the free balance of `payer` is below the fee.
    pub fn charge_fee(&mut self, payer: Address, &Parameters { fee, fee_account, .. }: &Parameters) -> bool {
        let is_paid = fee == 0 || self.transfer_amount(payer, fee_account, QUOTE_ASSET, fee).is_ok();
        self.paid_fee = if is_paid { fee } else { 0 };
        is_paid
    }

    /// Returns the state key of the first order or trade key of `owner` that `operation` removes, if it is a
    /// removal. It writes nothing. What it skips is subtracted from `skip_limit`, and the
    /// search for a cancel-all fails at 0.
    pub fn find_removed_key(
        &mut self,
        owner: Address,
        operation: &Operation,
        skip_limit: &mut u32,
    ) -> Option<InlineBytes> {
        let items = operation.is_removal().then(|| operation.get_items())?;
        let is_missing = |item| {
            matches!(item, &Operation::Cancel { .. }) && self.find_item_key(owner, item, &mut 0).is_none()
        };
        if matches!(operation, Operation::Batch { mode: BatchMode::AllOrNothing, .. })
            && items.iter().any(is_missing)
        {
            return None;
        }
        items.iter().find_map(|item| self.find_item_key(owner, item, skip_limit))
    }

    fn find_item_key(
        &mut self,
        owner: Address,
        item: &Operation,
        skip_limit: &mut u32,
    ) -> Option<InlineBytes> {
        match *item {
            Operation::Cancel { market, order_id } => {
                let named = self.find_order(market, order_id).map(|order| (order_id, order));
                let (order_id, _) =
                    named.or_else(|| self.find_aliased_orders(Some(market), order_id).pop())?;
                Some(build_order_key(owner, order_id))
            }
            Operation::CancelAll { market, from_order_id } => {
                let prefix = build_order_prefix(owner);
                for (key, value) in self.overlay.iter_prefix(&prefix, &build_order_key(owner, from_order_id))
                {
                    let order: Order = decode_value(value).expect(SCHEMA_INVARIANT);
                    if market.is_none_or(|market| market == order.level.market) {
                        return key.try_into().ok();
                    }
                    *skip_limit = skip_limit.checked_sub(1)?;
                }
                let mut start_id = (from_order_id > 0).then_some(from_order_id)?;
                loop {
                    let alias = self.find_next_alias(start_id)?;
                    if let Some((order_id, _)) = self.find_aliased_orders(market, alias).pop() {
                        return Some(build_order_key(owner, order_id));
                    }
                    (*skip_limit, start_id) =
                        (skip_limit.checked_sub(ALIAS_SKIP_COUNT)?, alias.checked_add(1)?);
                }
            }
            Operation::RevokeKey { key } => {
                self.get_grant_id(owner, key).map(|_| build_grant_key(owner, key))
            }
            _ => None,
        }
    }
}
