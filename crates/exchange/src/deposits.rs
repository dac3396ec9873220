//! The deposit for each state entry, which makes filling the state cost capital.
//!
//! A deposit moves from the free to the held balance of its payer, and back when the entry is deleted. So it changes
//! neither the supply nor the total of an account, and a refund needs no history entry. See `journal/deposits.md`.

use jonquil_types::Address;

use crate::book::NewOrder;
use crate::execution::require_condition;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{Balance, BalanceDeposit, Deposit, ENTRY_DEPOSIT_TAG, LevelId, Order, concatenate_parts};
use crate::tables::{BalanceKey, BalanceSuffix, BalanceValue};
use crate::{Allowance, AssetId, FailureReason, MAX_ORDER_ALIASES, Operation, QUOTE_ASSET, Side};

/// The default deposit of a new network is its fee times this.
pub const DEFAULT_DEPOSIT_FEE_COUNT: u64 = 100;
/// An order prepays its two entries, a price level, its account's count of orders or its index entry, and its aliases.
pub const ORDER_DEPOSIT_COUNT: u64 = 4 + MAX_ORDER_ALIASES as u64;
/// The grant and the record of its deposit.
pub const TRADE_KEY_DEPOSIT_COUNT: u64 = 2;
/// The allowance and the record of its deposit.
pub const ALLOWANCE_DEPOSIT_COUNT: u64 = 2;
/// The deadline, its queue entry and the record of its deposit.
pub const DEADLINE_DEPOSIT_COUNT: u64 = 3;

impl Operation {
    /// Returns the most entries for which the item, which is no batch, can take a deposit.
    pub(crate) fn count_max_deposits(&self) -> u64 {
        match self {
            Self::Transfer { .. } | Self::Mint { .. } => 2,
            Self::Place { .. } | Self::Replace { .. } => ORDER_DEPOSIT_COUNT + 1,
            Self::GrantKey { .. } => TRADE_KEY_DEPOSIT_COUNT + 1,
            Self::ScheduleCancel { .. } => DEADLINE_DEPOSIT_COUNT,
            Self::GrantAllowance { .. } => ALLOWANCE_DEPOSIT_COUNT + 1,
            Self::Cancel { .. }
            | Self::RevokeAllowance { .. }
            | Self::CancelAll { .. }
            | Self::Batch { .. }
            | Self::RevokeKey { .. }
            | Self::Reduce { .. }
            | Self::Burn { .. } => 0,
        }
    }
}

impl Ledger<'_, '_> {
    pub(crate) fn compute_deposit(&self, entry_count: u64) -> u64 {
        self.deposit.saturating_mul(entry_count)
    }

    /// Takes `amount` from the current payer, or fails and writes nothing.
    pub(crate) fn pay_deposit(&mut self, amount: u128) -> Result<(), FailureReason> {
        let is_covered = self.get_payer_funds() >= amount;
        require_condition(is_covered, FailureReason::InsufficientDeposit).map(|()| self.hold_deposit(amount))
    }

    /// The caller has checked that the funds of the current payer cover `amount`.
    fn hold_deposit(&mut self, amount: u128) {
        let (credit, debit) = (Balance { free: 0, held: amount }, Balance { free: amount, held: 0 });
        self.change_balance(self.get_payer(), QUOTE_ASSET, credit, debit);
        self.update_allowance(self.account, self.sponsor, |it| Allowance {
            deposits: it.deposits + amount as u64,
            ..it
        });
        self.deposit_change += amount as i128;
    }

    fn refund_deposit(&mut self, owner: Address, Deposit { amount, payer }: Deposit, is_sponsored: bool) {
        let (credit, debit) =
            (Balance { free: amount.into(), held: 0 }, Balance { free: 0, held: amount.into() });
        self.change_balance(payer.unwrap_or(owner), QUOTE_ASSET, credit, debit);
        self.update_allowance(owner, payer.filter(|_| is_sponsored), |allowance| {
            allowance.apply_refund(amount)
        });
        if payer.unwrap_or(owner) == self.get_payer() {
            self.deposit_change -= i128::from(amount);
        } else if payer.unwrap_or(owner) == self.account && self.has_version_6() {
            self.sponsored_account_refund += u128::from(amount);
        }
    }

    /// Records that the current payer has paid `amount` for the entry of the current account with `key`.
    pub(crate) fn record_entry_deposit(&mut self, key: &[u8], amount: u64) {
        if amount > 0 {
            self.put_entry(
                &concatenate_parts(&[&[ENTRY_DEPOSIT_TAG], key]),
                &Deposit { amount, payer: self.sponsor },
            );
        }
    }

    /// Deletes the entry of the current account with `key`, and refunds its recorded deposit.
    pub(crate) fn delete_and_refund_entry(&mut self, key: &[u8]) {
        self.overlay.delete_value(key);
        let record_key = concatenate_parts(&[&[ENTRY_DEPOSIT_TAG], key]);
        if let Some(deposit) = self.get_entry::<Deposit>(&record_key) {
            self.overlay.delete_value(&record_key);
            self.refund_deposit(self.account, deposit, deposit.payer.is_some());
        }
    }

    fn needs_balance_deposit(&self, address: Address, asset: AssetId) -> bool {
        self.deposit > 0 && !self.has_balance(address, asset)
    }

    /// The caller takes the deposit. The balance of asset 0 has the heads of the account's lists, so it is permanent and
    /// needs no record of that.
    pub(crate) fn put_empty_balance(&mut self, address: Address, asset: AssetId) {
        let payer = Some(self.get_payer()).filter(|payer| *payer != address);
        let is_sponsored = self.sponsor.is_some() && address == self.account;
        let record = BalanceDeposit { amount: self.deposit, bid_count: 0, payer, is_sponsored };
        let mut empty = BalanceValue::new_empty(asset);
        if let BalanceSuffix::Deposit(deposit) = &mut empty.suffix {
            *deposit = Some(record);
        }
        self.update_balance(address, asset, |value| *value = Some(empty));
    }

    /// Creates an empty balance, whose deposit the caller has checked that the current payer can pay.
    fn open_balance(&mut self, address: Address, asset: AssetId) {
        self.put_empty_balance(address, asset);
        self.hold_deposit(self.deposit.into());
        if address != self.account || asset == QUOTE_ASSET {
            self.count_deposit_as_fee(self.deposit);
        }
    }

    /// Makes the current payer pay for the balances that `recipient` lacks to receive `asset`. It fails, and writes
    /// nothing, unless the current account can then still send `amount` of `asset`.
    pub(crate) fn open_recipient_balances(
        &mut self,
        recipient: Address,
        asset: AssetId,
        amount: u64,
    ) -> Result<(), FailureReason> {
        let assets = [Some(QUOTE_ASSET), (asset != QUOTE_ASSET).then_some(asset)];
        let assets = assets.map(|asset| asset.filter(|asset| self.needs_balance_deposit(recipient, *asset)));
        let deposit = u128::from(self.deposit) * assets.iter().flatten().count() as u128;
        if deposit > 0 {
            let remainder = self.get_balance(self.account, asset).free.checked_sub(amount.into());
            let remainder = remainder.ok_or(FailureReason::InsufficientBalance)?;
            let available = if asset == QUOTE_ASSET && self.sponsor.is_none() {
                remainder
            } else {
                self.get_payer_funds()
            };
            require_condition(available >= deposit, FailureReason::InsufficientDeposit)?;
            assets.into_iter().flatten().for_each(|asset| self.open_balance(recipient, asset));
        }
        Ok(())
    }

    fn needs_bid_balance(&self, level: LevelId) -> bool {
        level.side == Side::Buy && self.needs_balance_deposit(self.account, level.market + 1)
    }

    /// Returns what an order holds of the funds that also pay fees and deposits.
    fn compute_payer_hold(&self, level: LevelId, quantity: u64) -> u128 {
        if level.side == Side::Buy && self.sponsor.is_none() {
            self.compute_hold(level, quantity).1
        } else {
            0
        }
    }

    /// Returns the most of those funds that `order` takes, without fees.
    pub(crate) fn compute_order_funds(&self, order: NewOrder) -> u128 {
        self.compute_payer_hold(order.level, order.quantity)
            + u128::from(self.compute_deposit(if order.can_rest() { ORDER_DEPOSIT_COUNT } else { 0 }))
            + u128::from(self.compute_deposit(self.needs_bid_balance(order.level).into()))
    }

    pub(crate) fn read_order_deposit(&self, order: Order) -> Deposit {
        self.read_queue_value(order, |value| value.deposit)
    }

    /// Returns what the end of `order` refunds to `payer`, which is `None` for its owner.
    pub(crate) fn read_order_refund(&self, order: Order, payer: Option<Address>) -> u64 {
        let deposit = self.read_order_deposit(order);
        if deposit.payer == payer { deposit.amount } else { 0 }
    }

    /// Checks that the current payer can pay the deposits of `order` beside its hold, once `replaced` is cancelled.
    pub(crate) fn check_order_deposit(
        &self,
        order: NewOrder,
        replaced: Option<Order>,
    ) -> Result<(), FailureReason> {
        if self.deposit == 0 {
            return Ok(());
        }
        let required = self.compute_order_funds(order);
        let is_covered_without = |old: Order| {
            let funds = self.compute_refunded_funds(self.read_order_refund(old, self.sponsor));
            funds + self.compute_payer_hold(old.level, old.quantity) >= required
        };
        require_condition(
            self.get_payer_funds() >= required || replaced.is_some_and(is_covered_without),
            FailureReason::InsufficientDeposit,
        )
    }

    /// Creates the balance that a fill of the current account's order at `level` credits, so that no fill needs a deposit.
    pub(crate) fn open_bid_balance(&mut self, level: LevelId) {
        if self.needs_bid_balance(level) {
            self.open_balance(self.account, level.market + 1);
            self.emptied_balances.push((self.account, level.market + 1));
        }
    }

    /// Takes the deposit for a new order of the current account at `level`, and returns it.
    pub(crate) fn pay_order_deposit(&mut self, level: LevelId) -> Deposit {
        let amount = self.compute_deposit(ORDER_DEPOSIT_COUNT);
        if amount > 0 {
            self.hold_deposit(amount.into());
            self.change_bid_count(self.account, level, 1);
        }
        Deposit { amount, payer: self.sponsor.filter(|_| amount > 0) }
    }

    pub(crate) fn refund_order_deposit(&mut self, owner: Address, level: LevelId, deposit: Deposit) {
        if deposit.amount > 0 {
            self.refund_deposit(owner, deposit, deposit.payer.is_some());
            self.sponsored_removal_count += usize::from(deposit.payer.is_some());
            self.change_bid_count(owner, level, -1);
        }
    }

    /// A balance without a deposit is never deleted, so it counts no bids.
    fn change_bid_count(&mut self, owner: Address, level: LevelId, change: i32) {
        let asset = level.market + 1;
        if level.side == Side::Buy
            && let Some((balance, mut record)) = self.find_balance_deposit(owner, asset)
        {
            record.bid_count = record.bid_count.checked_add_signed(change).expect(SCHEMA_INVARIANT);
            let suffix = BalanceSuffix::Deposit(Some(record));
            self.update_balance(owner, asset, |value| *value = Some(BalanceValue { balance, suffix }));
            self.emptied_balances.extend((record.bid_count == 0).then_some((owner, asset)));
        }
    }

    /// `asset` is not 0.
    fn find_balance_deposit(&self, address: Address, asset: AssetId) -> Option<(Balance, BalanceDeposit)> {
        self.tables.balances.read_value(self.overlay, &BalanceKey(address, asset), |value| {
            match value.suffix {
                BalanceSuffix::Deposit(deposit) => Some((value.balance, deposit?)),
                BalanceSuffix::Account { .. } => None,
            }
        })?
    }

    /// It runs only at the end of a transaction, so that a replacement or a batch keeps the balance of its bids.
    pub(crate) fn delete_unused_balances(&mut self) {
        while let Some((address, asset)) = self.emptied_balances.pop() {
            if let Some((
                Balance { free: 0, held: 0 },
                BalanceDeposit { amount, bid_count: 0, payer, is_sponsored },
            )) = self.find_balance_deposit(address, asset)
            {
                self.update_balance(address, asset, |value| *value = None);
                self.refund_deposit(address, Deposit { amount, payer }, is_sponsored);
            }
        }
    }
}
