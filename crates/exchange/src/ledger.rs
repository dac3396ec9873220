//! Typed access to the overlay. Only this crate writes these entries, so one that is missing or does
//! not decode is a broken invariant and panics.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use jonquil_state::OverlayBuilder;
use jonquil_types::{Address, PublicKey, RulesVersion, Timestamp};

use crate::budget::WorkBudget;
use crate::cancel_log::CancelLog;
use crate::deadlines::DeadlineSummary;
use crate::prefetch::KeyLists;
use crate::schema::{
    Balance, DEPOSIT_KEY, Level, LevelId, MARKET_RULES_TAG, MARKET_TAG, Order, OrderOrigin, PARAMETERS_KEY,
    QueueValue, STEP_FEE_KEY, build_numbered_key, decode_value, encode_inline,
};
use crate::tables::{BalanceKey, BalanceValue, OrderKey, Tables};
use crate::{
    AssetId, FailureReason, GrantId, Market, MarketId, OrderEnd, OrderId, Parameters, QUOTE_ASSET, Side,
    StateLimits, Trade,
};

pub const SCHEMA_INVARIANT: &str = "the state follows the exchange schema";

pub struct Ledger<'a, 'state> {
    pub overlay: &'a mut OverlayBuilder<'state>,
    pub tables: Tables,
    /// Empty between prefetches, which reuse its buffers.
    pub predicted_keys: KeyLists,
    /// Each level that the block has written, with its value before that.
    pub initial_levels: Vec<(LevelId, Level)>,
    /// By market and side: no level has a lower price rank. It saves the search for the best level of most
    /// orders, and affects no result.
    min_price_ranks: Vec<[u64; 2]>,
    /// Pairs of account and grant that have no alias; `None` if no signer has one. It saves seeks, and affects no result.
    pub signers_without_aliases: Option<HashSet<(Address, GrantId)>>,
    /// The listed markets that the block has read, indexed by market number.
    markets: Vec<Option<Market>>,
    /// The index in the block of the transaction that is executing.
    pub transaction_index: u32,
    pub trades: Vec<(MarketId, Trade)>,
    pub order_ends: Vec<(MarketId, OrderEnd)>,
    pub budget: WorkBudget,
    pub rules_version: RulesVersion,
    /// Whether the events state charges, fee incomes and order ends, as they do from rules version 5 on.
    pub has_complete_events: bool,
    pub limits: StateLimits,
    pub cancel_log: CancelLog,
    pub cancel_floor: Option<Timestamp>,
    pub block_time: Timestamp,
    pub deadlines: DeadlineSummary,
    /// The account that the current transaction acts for.
    pub account: Address,
    /// The account that pays the charges of the current transaction instead.
    pub sponsor: Option<Address>,
    /// The origin of the orders of the current transaction.
    pub order_origin: OrderOrigin,
    /// The open orders that `account` has gained in the current transaction, and that its stored count lacks.
    pub order_count_change: i32,
    /// Whether the state had no room for an account at the start of the current transaction.
    pub was_state_full: bool,
    /// The limit on the state that has dropped the remainder of the last order, if any.
    pub truncating_limit: Option<FailureReason>,
    /// The deposit for one new entry.
    pub deposit: u64,
    pub fee: u64,
    pub step_fee: u64,
    pub fee_account: Address,
    /// The fee that the current transaction has paid, with that for its steps.
    pub paid_fee: u64,
    /// The deposits that the payer has paid in the current transaction, less those refunded to it.
    pub deposit_change: i128,
    /// The deposits that the current transaction has refunded to `account`, if `sponsor` is its payer.
    pub sponsored_account_refund: u128,
    /// The length of `order_ends` at the start of the current unpaid removal, unless that cancels everything.
    pub unpaid_end_count: Option<usize>,
    /// The orders with a sponsor's deposit that have ended since the start of the last unpaid removal.
    pub sponsored_removal_count: usize,
    /// The balances that the end of the current transaction deletes if they have a deposit and are unused.
    pub emptied_balances: Vec<(Address, AssetId)>,
}

impl<'a, 'state> Ledger<'a, 'state> {
    pub fn new(overlay: &'a mut OverlayBuilder<'state>) -> Self {
        Self::with_capacity(overlay, 0)
    }

    pub fn with_capacity(overlay: &'a mut OverlayBuilder<'state>, transaction_count: usize) -> Self {
        Self {
            overlay,
            tables: Tables::new(transaction_count),
            predicted_keys: KeyLists::default(),
            initial_levels: Vec::new(),
            min_price_ranks: Vec::new(),
            markets: Vec::new(),
            signers_without_aliases: Some(HashSet::default()),
            transaction_index: 0,
            trades: Vec::new(),
            order_ends: Vec::new(),
            budget: WorkBudget::new(None),
            rules_version: RulesVersion::V1,
            has_complete_events: false,
            limits: StateLimits::UNLIMITED,
            cancel_log: CancelLog::EMPTY,
            cancel_floor: None,
            block_time: Timestamp(0),
            deadlines: DeadlineSummary::default(),
            account: PublicKey([0; 32]),
            sponsor: None,
            order_origin: OrderOrigin::default(),
            order_count_change: 0,
            was_state_full: false,
            truncating_limit: None,
            deposit: 0,
            fee: 0,
            step_fee: 0,
            fee_account: PublicKey([0; 32]),
            paid_fee: 0,
            deposit_change: 0,
            sponsored_account_refund: 0,
            unpaid_end_count: None,
            sponsored_removal_count: 0,
            emptied_balances: Vec::new(),
        }
    }

    /// Selects `rules_version`, and reads the amounts that it charges. Only a state without a genesis gives `None`.
    pub fn load_parameters(&mut self, rules_version: RulesVersion) -> Option<Parameters> {
        self.rules_version = rules_version;
        self.has_complete_events |= self.has_version_5();
        if self.has_version_5() {
            self.deposit = self.get_entry(DEPOSIT_KEY).unwrap_or(0);
            self.step_fee = self.get_entry(STEP_FEE_KEY).unwrap_or(0);
        }
        let parameters: Parameters = self.get_entry(PARAMETERS_KEY)?;
        (self.fee, self.fee_account) = (parameters.fee, parameters.fee_account);
        Some(parameters)
    }

    /// Follows the rollback of the current transaction's items, before which `order_ends` had `end_count` elements.
    pub fn reset_after_rollback(&mut self, end_count: usize) {
        self.invalidate_alias_cache();
        self.order_ends.truncate(end_count);
        (self.order_count_change, self.deposit_change, self.sponsored_account_refund) = (0, 0, 0);
    }

    /// Rules version 1 has no cancel log, order counts, order origins or prepaid removals.
    pub fn is_version_1(&self) -> bool {
        self.rules_version < RulesVersion::V2
    }

    /// Earlier rules have no aliases and no cancel floor.
    pub fn has_version_3(&self) -> bool {
        self.rules_version >= RulesVersion::V3
    }

    /// Earlier rules keep eight aliases for an ID and one for an order, and a cancel-all matches none.
    pub fn has_version_4(&self) -> bool {
        self.rules_version >= RulesVersion::V4
    }

    /// Earlier rules have no deposits and state no fees, and they execute the cancels of a signer without an account.
    pub fn has_version_5(&self) -> bool {
        self.rules_version >= RulesVersion::V5
    }

    /// Earlier rules predict whether a removal needs a free balance, and exempt no alias from its step fees.
    pub fn has_version_6(&self) -> bool {
        self.rules_version >= RulesVersion::V6
    }

    pub fn has_version_7(&self) -> bool {
        self.rules_version >= RulesVersion::V7
    }

    pub fn get_min_price_rank_mut(&mut self, market: MarketId, side: Side) -> &mut u64 {
        if self.min_price_ranks.len() <= market.into() {
            self.min_price_ranks.resize(usize::from(market) + 1, [0; 2]);
        }
        &mut self.min_price_ranks[usize::from(market)][side as usize]
    }

    /// Whether `market`, which is below `market_count`, is listed.
    #[inline]
    pub fn load_market(&mut self, market: MarketId) -> bool {
        matches!(self.markets.get(usize::from(market)), Some(Some(_))) || self.read_market(market)
    }

    #[cold]
    fn read_market(&mut self, market: MarketId) -> bool {
        let index = usize::from(market);
        self.markets.resize(self.markets.len().max(index + 1), None);
        self.markets[index] = Market::from_entries(
            market,
            self.get_entry(&build_numbered_key(MARKET_TAG, market)),
            self.get_entry(&build_numbered_key(MARKET_RULES_TAG, market)),
        );
        self.markets[index].is_some()
    }

    pub fn get_market(&self, market: MarketId) -> &Market {
        self.markets[usize::from(market)].as_ref().expect("load_market has found the market")
    }

    /// Returns the asset and the amount that `quantity` holds at `level`, whose market is loaded.
    pub fn compute_hold(&self, level: LevelId, quantity: u64) -> (AssetId, u128) {
        self.get_market(level.market).rules.compute_hold(level, quantity)
    }

    /// `key` belongs to none of the [`Tables`].
    pub fn get_entry<T: BorshDeserialize>(&self, key: &[u8]) -> Option<T> {
        self.overlay.get_value(key).map(|bytes| decode_value(bytes).expect(SCHEMA_INVARIANT))
    }

    pub fn put_entry(&mut self, key: &[u8], value: &impl BorshSerialize) {
        self.overlay.put_value(key, &encode_inline(value));
    }

    #[inline]
    pub fn get_order(&self, owner: Address, order_id: OrderId) -> Option<Order> {
        self.tables.orders.read_value(self.overlay, &OrderKey(owner, order_id), |order| *order)
    }

    #[inline]
    pub fn get_level(&self, level_id: LevelId) -> Option<Level> {
        self.tables.levels.read_value(self.overlay, &level_id, |level| *level)
    }

    /// `order` is open.
    #[inline]
    pub fn read_queue_value<R>(&self, order: Order, read: impl FnOnce(&QueueValue) -> R) -> R {
        self.tables.queues.read_value(self.overlay, &order.get_queue_key(), read).expect(SCHEMA_INVARIANT)
    }

    #[inline]
    pub fn get_balance(&self, address: Address, asset: AssetId) -> Balance {
        let key = &BalanceKey(address, asset);
        self.tables.balances.read_value(self.overlay, key, |value| value.balance).unwrap_or_default()
    }

    pub fn has_balance(&self, address: Address, asset: AssetId) -> bool {
        self.tables.balances.read_value(self.overlay, &BalanceKey(address, asset), |_| ()).is_some()
    }

    /// `None` means absent.
    #[inline]
    pub fn update_balance<R>(
        &mut self,
        address: Address,
        asset: AssetId,
        update: impl FnOnce(&mut Option<BalanceValue>) -> R,
    ) -> R {
        self.tables.balances.update_value(self.overlay, &BalanceKey(address, asset), update)
    }

    /// Adds `credit` to a balance and subtracts `debit`, which the caller has checked that it covers.
    pub fn change_balance(&mut self, address: Address, asset: AssetId, credit: Balance, debit: Balance) {
        if credit == debit {
            return;
        }
        let change_amount = |amount: u128, credit: u128, debit: u128| {
            let changed = amount.checked_add(credit).and_then(|amount| amount.checked_sub(debit));
            changed.expect("debits are covered and the total of an asset is far below 2^128")
        };
        let is_empty = self.update_balance(address, asset, |value| {
            let Balance { free, held } =
                &mut value.get_or_insert_with(|| BalanceValue::new_empty(asset)).balance;
            *free = change_amount(*free, credit.free, debit.free);
            *held = change_amount(*held, credit.held, debit.held);
            *free == 0 && *held == 0
        });
        if is_empty && asset != QUOTE_ASSET {
            self.emptied_balances.push((address, asset));
        }
    }

    pub fn credit_free(&mut self, address: Address, asset: AssetId, amount: u128) {
        self.change_balance(address, asset, Balance { free: amount, held: 0 }, Balance::default());
    }

    /// Changes nothing if it fails. `amount` is not 0.
    pub fn transfer_amount(
        &mut self,
        from: Address,
        to: Address,
        asset: AssetId,
        amount: u64,
    ) -> Result<(), FailureReason> {
        let free = self.update_balance(from, asset, |value| {
            let balance = &mut value.as_mut()?.balance;
            balance.free = balance.free.checked_sub(amount.into())?;
            Some(balance.free)
        });
        if free.ok_or(FailureReason::InsufficientBalance)? == 0 && asset != QUOTE_ASSET {
            self.emptied_balances.push((from, asset));
        }
        self.credit_free(to, asset, amount.into());
        Ok(())
    }
}
