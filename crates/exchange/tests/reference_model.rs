//! Compares the exchange with a naive model: one list of orders in time order, signed balances,
//! held amounts derived from the orders, a list of all cancels, and a rollback by cloning.

mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jonquil_exchange::FailureReason::*;
use jonquil_exchange::*;
use jonquil_state::{OverlayTree, WriteSetTree};
use jonquil_types::{Address, Block, Height, RulesVersion, Timestamp};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};
use support::{Chain, Statements, get_address};

const ACCOUNT_COUNT: u64 = 5;
/// The genesis has the assets up to 2.
const MAX_ASSET: AssetId = 4;
/// The model has no roots, so these pin them. The first covers released rules, and may change only with the generators.
const RESULT_DIGESTS: [&str; 4] = [
    "c2cb92ee47560e766bdf028c9cf9ee6ff6d23c1d06a23f19da91fdd8dcfe4d77",
    "c5f655fd36027ee493dd15ee03e724b5e209412193061226aaca96c5057dae42",
    "c175802b3ba861f2e71971adcaf0c86751ad990b77aa7168a7df7d9e1f832b2e",
    "092b5c5029b5f72551aeb77cbaea1f88a438b0a2d16f709dea3ebf03bdcd18ac",
];
/// The microseconds by which each transaction advances the block time.
const TIME_STEP: u64 = 200_000;
const IMMEDIATE: [TimeInForce; 2] = [TimeInForce::Ioc, TimeInForce::Fok];
/// Holds the trading fees until the end of the block.
const COLLECTOR: Address = jonquil_types::PublicKey([0; 32]);

/// The delegation and the `valid_from` of a transaction.
type Origin = (Option<Delegation>, u64);
/// The fee, the allocations, the blocks, the height of rules version 2 and the limit on an account's orders.
type Case = (u64, Vec<u64>, Vec<(Vec<(u64, u64, Payload)>, Option<Vec<Setting>>)>, (u64, u32));

#[derive(Clone)]
struct Alias {
    owner: Address,
    order_id: OrderId,
    /// The delegation of the signer, and the ID that it uses.
    name: (Option<Delegation>, OrderId),
    valid_from_range: std::ops::Range<u64>,
    is_version_4: bool,
}

/// An entry of an account, other than an order, that can have a deposit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Balance(AssetId),
    GrantCounter,
    TradeKey(Address),
    Deadline,
    Allowance(Address),
}

#[derive(Clone, Default)]
struct Model {
    /// Free plus held.
    totals: BTreeMap<(Address, AssetId), i128>,
    orders: Vec<(Address, OpenOrder)>,
    /// Every key that each account has granted, oldest first, or `None` once it is revoked.
    grants: BTreeMap<Address, Vec<Option<Address>>>,
    height: Height,
    transaction_index: u32,
    /// Those of the current block.
    trades: Vec<(MarketId, Trade)>,
    ends: Vec<(MarketId, OrderEnd)>,
    /// Every entry of every list, oldest first.
    entries: Vec<(AccountList, Address, Position)>,
    is_version_2: bool,
    is_version_3: bool,
    is_version_4: bool,
    is_version_5: bool,
    is_version_6: bool,
    is_version_7: bool,
    /// The parameter, which only version 5 applies.
    deposit: u64,
    /// The payer and the deposit of the newest order with each owner and ID. It counts only while that order is open.
    order_deposits: BTreeMap<(Address, OrderId), (Address, i128)>,
    /// The entries whose deposit a transaction of their owner has paid.
    own_entries: BTreeSet<(Address, Entry)>,
    /// By account and sponsor.
    allowances: BTreeMap<(Address, Address), Allowance>,
    /// That of the current transaction, if it pays.
    sponsor: Option<Address>,
    /// The payer and the amount, which is not 0.
    entry_deposits: BTreeMap<(Address, Entry), (Address, i128)>,
    /// Those of the transactions of the current block.
    charges: Vec<Charges>,
    /// Oldest first. An element counts only while its order is open.
    aliases: Vec<Alias>,
    /// The items of the current batch that have yet to start.
    later_items: Vec<Operation>,
    max_account_orders: u32,
    /// The origin of the current transaction.
    origin: Origin,
    /// The origin of the newest order with each owner and ID. Version 1 records none.
    order_origins: BTreeMap<(Address, OrderId), Origin>,
    /// Every item of every paid transaction of version 2, with its account.
    past_items: Vec<(Address, Origin, Operation)>,
    time: Timestamp,
    /// The issuer and the supply, indexed by asset.
    assets: Vec<(Option<Address>, i128)>,
    /// The tick size and the lot size of each listed market.
    markets: BTreeMap<MarketId, (u64, u64)>,
    rules: BTreeMap<MarketId, MarketRules>,
    /// By account: the deadline, and whether the start of a block has applied it.
    deadlines: BTreeMap<Address, (Timestamp, bool)>,
}

impl Model {
    fn get_rules(&self, market: MarketId) -> MarketRules {
        self.rules.get(&market).copied().unwrap_or_default()
    }

    fn compute_value(&self, order: &OpenOrder) -> u128 {
        let (product, scale) =
            (u128::from(order.price) * u128::from(order.quantity), self.get_rules(order.market).price_scale);
        assert!(product.is_multiple_of(scale.into()), "{order:?} needs rounding at scale {scale}");
        product / u128::from(scale)
    }

    fn compute_hold(&self, order: &OpenOrder) -> (AssetId, i128) {
        match order.side {
            Side::Buy => (0, self.compute_value(order) as i128),
            Side::Sell => (order.market + 1, order.quantity.into()),
        }
    }

    /// `filled` is the filled part of the maker's order.
    fn settle_fill(&mut self, taker: Address, maker: Address, filled: OpenOrder) -> FillFees {
        let rules = self.get_rules(filled.market);
        let (taker_asset, taker_amount) = self.compute_hold(&filled);
        let (maker_asset, maker_amount) =
            self.compute_hold(&OpenOrder { side: filled.side.get_opposite(), ..filled });
        let taker_fee = (taker_amount * i128::from(rules.taker_fee_ppm) + 999_999) / 1_000_000;
        let maker_fee = (maker_amount * i128::from(rules.maker_fee_ppm.max(0)) + 999_999) / 1_000_000;
        let rebate = taker_amount * i128::from((-rules.maker_fee_ppm).max(0)) / 1_000_000;
        self.move_amount(maker, COLLECTOR, taker_asset, taker_amount);
        self.move_amount(taker, COLLECTOR, maker_asset, maker_amount);
        for (recipient, asset, amount) in [
            (taker, taker_asset, taker_amount - taker_fee),
            (maker, maker_asset, maker_amount - maker_fee),
            (maker, taker_asset, rebate),
        ] {
            self.move_amount(COLLECTOR, recipient, asset, amount);
        }
        FillFees { taker_fee: taker_fee as u64, maker_fee: maker_fee as u64, maker_rebate: rebate as u64 }
    }

    fn record_end(&mut self, owner: Address, order: OpenOrder, reason: OrderEndReason) {
        self.ends.push((
            order.market,
            OrderEnd { owner, order_id: order.order_id, remaining_quantity: order.quantity, reason },
        ));
    }

    /// Returns the number of orders.
    fn end_orders(
        &mut self,
        reason: OrderEndReason,
        is_selected: impl Fn(Address, &OpenOrder) -> bool,
    ) -> usize {
        let mut orders =
            Vec::from_iter(self.orders.extract_if(.., |(owner, order)| is_selected(*owner, order)));
        orders.sort_by_key(|(_, it)| if it.side == Side::Buy { (0, !it.price) } else { (1, it.price) });
        for &(owner, order) in &orders {
            self.restore_allowance(owner, self.order_deposits[&(owner, order.order_id)]);
            self.record_end(owner, order, reason);
        }
        orders.len()
    }

    /// Ignores the order within one cancel-all, which depends on the aliases.
    fn assert_equal_ends(&self, chain: &Chain, market: MarketId) {
        let mut lists = [
            chain.list_order_ends(market),
            self.ends.iter().filter(|it| it.0 == market).map(|it| it.1).collect(),
        ];
        lists.iter_mut().for_each(|ends| ends.sort_by_key(|end| end.order_id));
        assert_eq!(lists[0], lists[1]);
    }

    fn collect_fees(&mut self) {
        for asset in 0..=MAX_ASSET {
            self.move_amount(COLLECTOR, get_address(0), asset, self.get_balance(COLLECTOR, asset).0);
        }
    }

    fn get_balance(&self, address: Address, asset: AssetId) -> (i128, i128) {
        let holds = self
            .orders
            .iter()
            .filter(|(owner, _)| *owner == address)
            .map(|(_, order)| self.compute_hold(order));
        let held: i128 = holds.filter(|hold| hold.0 == asset).map(|hold| hold.1).sum();
        let held = held + if asset == 0 { self.sum_deposits(address) } else { 0 };
        (self.totals.get(&(address, asset)).unwrap_or(&0) - held, held)
    }

    fn compute_deposit(&self, entry_count: i128) -> i128 {
        if self.is_version_5 { entry_count * i128::from(self.deposit) } else { 0 }
    }

    fn sum_deposits(&self, payer: Address) -> i128 {
        let orders = self.orders.iter().map(|(owner, order)| &self.order_deposits[&(*owner, order.order_id)]);
        orders.chain(self.entry_deposits.values()).filter(|it| it.0 == payer).map(|it| it.1).sum()
    }

    fn get_allowance_mut(&mut self, account: Address) -> Option<&mut Allowance> {
        self.allowances.get_mut(&(account, self.sponsor?))
    }

    /// Counts a deposit toward the allowance of the current transaction, which acts for `account`.
    fn draw_allowance(&mut self, account: Address, amount: i128) -> Result<(), FailureReason> {
        let Some(allowance) = self.get_allowance_mut(account).filter(|_| amount > 0) else { return Ok(()) };
        allowance.deposits += amount as u64;
        if allowance.fees + allowance.deposits > allowance.limit { Err(InsufficientDeposit) } else { Ok(()) }
    }

    fn restore_allowance(&mut self, owner: Address, (payer, amount): (Address, i128)) {
        if let Some(allowance) = self.allowances.get_mut(&(owner, payer)) {
            allowance.deposits -= allowance.deposits.min(amount as u64);
        }
    }

    fn delete_entry(&mut self, owner: Address, entry: Entry) {
        if let Some(deposit) = self.entry_deposits.remove(&(owner, entry))
            && self.own_entries.remove(&(owner, entry))
        {
            self.restore_allowance(owner, deposit);
        }
    }

    fn take_order(&mut self, index: usize) -> OpenOrder {
        let (owner, order) = self.orders.remove(index);
        self.restore_allowance(owner, self.order_deposits[&(owner, order.order_id)]);
        order
    }

    /// Does nothing if the entry exists. The current transaction acts for `creator`.
    fn create_entry(&mut self, creator: Address, owner: Address, entry: Entry) -> Result<(), FailureReason> {
        let payer = self.sponsor.unwrap_or(creator);
        let exists = match entry {
            Entry::Balance(0) => self.has_account(owner),
            Entry::Balance(asset) => self.totals.contains_key(&(owner, asset)),
            Entry::GrantCounter => self.grants.contains_key(&owner),
            Entry::TradeKey(key) => self.list_keys(owner).iter().any(|it| it.key == key),
            Entry::Allowance(account) => self.allowances.contains_key(&(account, owner)),
            Entry::Deadline => self.deadlines.contains_key(&owner),
        };
        let entry_count = match entry {
            Entry::TradeKey(_) | Entry::Allowance(_) => 2,
            Entry::Deadline => 3,
            _ => 1,
        };
        if !exists && self.compute_deposit(1) > 0 {
            self.entry_deposits.insert((owner, entry), (payer, self.compute_deposit(entry_count)));
            let amount = self.compute_deposit(entry_count);
            self.draw_allowance(creator, amount)?;
            self.own_entries.extend((owner == creator).then_some((owner, entry)));
            let is_spent = owner != creator || matches!(entry, Entry::Balance(0) | Entry::GrantCounter);
            if let Some(allowance) = self.get_allowance_mut(creator).filter(|_| is_spent) {
                allowance.deposits -= amount as u64;
                allowance.fees += amount as u64;
            }
            if let Entry::Balance(asset) = entry {
                self.totals.insert((owner, asset), 0);
            }
        }
        if self.get_balance(payer, 0).0 < 0 { Err(InsufficientDeposit) } else { Ok(()) }
    }

    /// `payer` has been debited.
    fn credit_recipient(
        &mut self,
        payer: Address,
        to: Address,
        asset: AssetId,
        amount: i128,
    ) -> Result<Receipt, FailureReason> {
        self.create_entry(payer, to, Entry::Balance(0))?;
        self.create_entry(payer, to, Entry::Balance(asset))?;
        *self.totals.entry((to, asset)).or_default() += amount;
        Ok(Receipt::EMPTY_SUCCESS)
    }

    fn delete_unused_balances(&mut self) {
        for key in Vec::from_iter(self.entry_deposits.keys().copied()) {
            let (owner, Entry::Balance(asset @ 1..)) = key else { continue };
            let has_bid = self.orders.iter().any(|(other, order)| {
                (*other, order.market + 1, order.side) == (owner, asset, Side::Buy)
                    && self.order_deposits[&(owner, order.order_id)].1 > 0
            });
            if !has_bid && self.totals[&(owner, asset)] == 0 {
                self.totals.remove(&(owner, asset));
                self.delete_entry(owner, key.1);
            }
        }
    }

    fn has_account(&self, address: Address) -> bool {
        self.totals.contains_key(&(address, 0)) || self.entries.iter().any(|entry| entry.1 == address)
    }

    fn select_reason(&self, reason: FailureReason, earlier_reason: FailureReason) -> FailureReason {
        if self.is_version_5 { reason } else { earlier_reason }
    }

    fn charge_fee(&mut self, payer: Address, fee: u64) -> bool {
        let can_pay = self.get_balance(payer, 0).0 >= fee.into();
        if can_pay && fee > 0 {
            self.move_amount(payer, get_address(0), 0, fee.into());
            self.charges.last_mut().unwrap().fee = fee;
        }
        can_pay
    }

    fn move_amount(&mut self, from: Address, to: Address, asset: AssetId, amount: i128) {
        if amount > 0 {
            *self.totals.entry((from, asset)).or_default() -= amount;
            *self.totals.entry((to, asset)).or_default() += amount;
        }
    }

    fn list_keys(&self, account: Address) -> Vec<TradeKey> {
        let grants = (1..).zip(self.grants.get(&account).into_iter().flatten());
        let mut keys: Vec<_> =
            grants.filter_map(|(grant_id, key)| Some(TradeKey { key: (*key)?, grant_id })).collect();
        keys.sort_by_key(|trade_key| trade_key.key);
        keys
    }

    fn execute_transaction(&mut self, signer: Address, fee: u64, payload: Payload) -> Receipt {
        use Operation::{Burn, GrantKey, Mint, RevokeKey, Transfer};
        let is_fill_or_kill =
            |item: &Operation| matches!(item, Operation::Place { time_in_force: TimeInForce::Fok, .. });
        let is_allowance =
            matches!(payload.operation, Operation::GrantAllowance { .. } | Operation::RevokeAllowance { .. });
        let needs_version_5 = is_allowance
            || payload.sponsor.is_some()
            || payload.operation.get_items().iter().any(is_fill_or_kill);
        let is_new = needs_version_5
            || payload.operation.get_items().iter().any(|item| {
                matches!(
                    item,
                    Operation::ScheduleCancel { .. } | Operation::Reduce { .. } | Mint { .. } | Burn { .. }
                )
            });
        let is_malformed = !self.is_version_2 && is_new || !self.is_version_5 && needs_version_5;
        let is_forbidden = is_malformed
            || payload.delegation.is_some() && is_allowance
            || payload.delegation.is_some()
                && matches!(
                    payload.operation,
                    Transfer { .. } | Mint { .. } | Burn { .. } | GrantKey { .. } | RevokeKey { .. }
                );
        let owner = payload.delegation.map_or(Some(signer), |Delegation { account, grant_id }| {
            self.list_keys(account).contains(&TradeKey { key: signer, grant_id }).then_some(account)
        });
        let payer = owner.filter(|_| !is_forbidden).unwrap_or(signer);
        self.charges.push(Charges::default());
        self.sponsor = payload.sponsor.filter(|sponsor| {
            let allowance =
                self.allowances.get(&(payer, *sponsor)).filter(|_| owner.is_some() && !is_forbidden);
            allowance.is_some_and(|it| fee == 0 || it.fees + it.deposits + fee <= it.limit)
                && self.get_balance(*sponsor, 0).0 >= fee.into()
                && !matches!(payload.operation, Operation::Transfer { to, .. } | Operation::Mint { to, .. } if to == *sponsor)
        });
        self.get_allowance_mut(payer).into_iter().for_each(|allowance| allowance.fees += fee);
        let charged = self.sponsor.unwrap_or(payer);
        let (old_deposits, can_pay) = (self.sum_deposits(charged), self.charge_fee(charged, fee));
        let has_history = (fee == 0 && self.compute_deposit(1) == 0) || self.has_account(payer);
        let recipient =
            if let Transfer { to, .. } | Mint { to, .. } = payload.operation { Some(to) } else { None };
        let receipt = match owner {
            None if !is_forbidden => UnauthorizedKey.into(),
            _ if !can_pay && !is_forbidden && self.is_version_2 => {
                self.execute_unpaid(payer, fee, &payload.operation)
            }
            _ if !can_pay => InsufficientFee.into(),
            _ if is_malformed => MalformedPayload.into(),
            _ if is_forbidden => self.select_reason(ForbiddenOperation, UnauthorizedKey).into(),
            _ if !has_history => NoAccount.into(),
            _ if self.is_version_7 && payload.operation.get_items().iter().any(is_renaming) => {
                OrderIdChanged.into()
            }
            _ => self.execute_atomically(payer, payload.operation.clone()),
        };
        self.delete_unused_balances();
        let (change, charges) = (self.sum_deposits(charged) - old_deposits, self.charges.last_mut().unwrap());
        *(if change > 0 { &mut charges.deposit } else { &mut charges.refund }) = change.unsigned_abs();
        if self.is_version_2
            && !matches!(
                receipt.get_failure_reason(),
                Some(InsufficientFee | UnauthorizedKey | NoAccount | MalformedPayload | OrderIdChanged)
            )
        {
            for (index, item) in payload.operation.get_items().iter().enumerate() {
                let has_failed = receipt.get_failure_reason().is_some()
                    || receipt.get_results()[index].get_failure_reason().is_some();
                if !(has_failed && matches!(item, Operation::ScheduleCancel { .. })) {
                    self.past_items.push((payer, self.origin, item.clone()));
                }
            }
        }
        let is_success = receipt.get_failure_reason().is_none();
        let is_unpaid_new = receipt == InsufficientFee.into() && is_new;
        // Version 3 lists such a transaction for the key's account too, as it does a transfer for its recipient.
        let recipient =
            if is_unpaid_new && self.is_version_3 { Some(payer) } else { recipient.filter(|_| is_success) };
        let payer = if is_unpaid_new { signer } else { payer };
        let sender = ((fee == 0 && self.compute_deposit(1) == 0) || self.has_account(payer)).then_some(payer);
        for address in BTreeSet::from_iter(
            sender.into_iter().chain(recipient.filter(|recipient| *recipient != payer)).chain(self.sponsor),
        ) {
            let position = Position { height: self.height, index: self.transaction_index };
            self.entries.push((AccountList::History, address, position));
        }
        receipt
    }

    fn find_first_removed(&self, owner: Address, item: &Operation) -> Option<OpenOrder> {
        let mut orders = self.orders.iter().filter(|it| it.0 == owner).map(|it| it.1);
        let named = orders.clone().filter(|it| match *item {
            Operation::Cancel { market, order_id } => (market, order_id) == (it.market, it.order_id),
            Operation::CancelAll { market, from_order_id } => {
                market.unwrap_or(it.market) == it.market && it.order_id >= from_order_id
            }
            _ => false,
        });
        let aliased_id = self.list_matched_ids(owner, item).pop();
        named.min_by_key(|it| it.order_id).or_else(|| orders.find(|it| Some(it.order_id) == aliased_id))
    }

    fn execute_unpaid(&mut self, owner: Address, fee: u64, operation: &Operation) -> Receipt {
        use Operation::{Cancel, CancelAll, RevokeAllowance, RevokeKey};
        if !operation.get_items().iter().all(|item| {
            matches!(item, Cancel { .. } | CancelAll { .. } | RevokeKey { .. } | RevokeAllowance { .. })
        }) {
            return InsufficientFee.into();
        }
        let removes_all = *operation == CancelAll { market: None, from_order_id: 0 };
        if let Some(order) =
            operation.get_items().iter().find_map(|item| self.find_first_removed(owner, item))
            && !self.is_version_6
            && self.order_deposits[&(owner, order.order_id)].0 != owner
            && self.order_deposits[&(owner, order.order_id)].1 > 0
            && (order.side == Side::Sell || self.compute_value(&order) < fee.into())
            && !removes_all
        {
            return InsufficientFee.into();
        }
        let count_entries =
            |model: &Self| model.orders.len() + model.list_keys(owner).len() + model.allowances.len();
        let (before, receipt) = (self.clone(), self.execute_atomically(owner, operation.clone()));
        if count_entries(self) == count_entries(&before) {
            return InsufficientFee.into();
        }
        self.delete_unused_balances();
        let count_sponsored = |model: &Self| {
            let deposits = model.orders.iter().map(|it| (it.0, model.order_deposits[&(it.0, it.1.order_id)]));
            deposits.filter(|(owner, (payer, amount))| payer != owner && *amount > 0).count()
        };
        let is_prepaid = removes_all
            || count_sponsored(&before) - count_sponsored(self)
                < count_entries(&before) - count_entries(self);
        if !self.charge_fee(owner, fee) && !is_prepaid && self.is_version_6 {
            *self = before;
            return InsufficientFee.into();
        }
        receipt
    }

    fn is_later(&self, (delegation, valid_from): Origin) -> bool {
        delegation == self.origin.0 && valid_from > self.origin.1
    }

    fn is_voided(&self, owner: Address, order_market: MarketId, id: OrderId) -> bool {
        let mut items = self.past_items.iter().filter(|item| item.0 == owner && self.is_later(item.1));
        items.any(|item| match item.2 {
            Operation::Cancel { market, order_id } | Operation::Replace { market, order_id, .. } => {
                (market, order_id) == (order_market, id)
            }
            Operation::CancelAll { market, from_order_id } => {
                market.unwrap_or(order_market) == order_market && id >= from_order_id
            }
            _ => false,
        })
    }

    fn issue_amount(
        &mut self,
        signer: Address,
        to: Address,
        asset: AssetId,
        amount: i128,
    ) -> Result<Receipt, FailureReason> {
        self.assets[usize::from(asset)].1 += amount;
        match amount {
            0 => Err(ZeroAmount),
            _ if self.assets[usize::from(asset)].0 != Some(signer) => Err(NotIssuer),
            _ if self.get_balance(to, asset).0 + amount < 0 => Err(InsufficientBalance),
            _ => self.credit_recipient(signer, to, asset, amount),
        }
    }

    /// Returns the next model and fee, or `None` if a setting is invalid.
    fn apply_settings(mut self, mut fee: u64, settings: &[Setting]) -> Option<(Self, u64)> {
        let old = self.clone();
        for setting in settings {
            match *setting {
                Setting::Asset(asset, AssetDefinition { issuer, .. }) => {
                    self.assets.extend((usize::from(asset) == self.assets.len()).then_some((None, 0)));
                    self.assets.get_mut(usize::from(asset))?.0 = issuer;
                }
                Setting::Market(MarketSizes { market, tick_size, lot_size }) => {
                    self.assets.get(usize::from(market) + 1)?;
                    self.markets.insert(market, (tick_size, lot_size));
                }
                Setting::PriceScale(market, scale) => self.find_rules_mut(market)?.price_scale = scale,
                Setting::MarketStatus(market, status) => self.find_rules_mut(market)?.status = status,
                Setting::TradingFees { market, maker_fee_ppm, taker_fee_ppm } => {
                    let rules = self.find_rules_mut(market)?;
                    (rules.maker_fee_ppm, rules.taker_fee_ppm) = (maker_fee_ppm, taker_fee_ppm);
                }
                Setting::Fee(new_fee) => fee = new_fee,
                Setting::MaxAccountOrders(count) => self.max_account_orders = count,
                Setting::Deposit(deposit) => self.deposit = self.is_version_5.then_some(deposit)?,
                _ => unreachable!("generate_setting has no other setting"),
            }
        }
        let is_valid = self.markets.iter().all(|(&market, &(tick, lot))| {
            let (rules, old_rules) = (self.get_rules(market), old.get_rules(market));
            let keeps_orders = (rules.price_scale == 1 || old.markets.get(&market) == Some(&(tick, lot)))
                && (old_rules.status != MarketStatus::Closed || rules.status == MarketStatus::Closed);
            (tick * lot).is_multiple_of(rules.price_scale)
                && (rules.price_scale == old_rules.price_scale || !old.markets.contains_key(&market))
                && rules.maker_fee_ppm + rules.taker_fee_ppm as i32 >= 0
                && (keeps_orders || self.orders.iter().all(|(_, order)| order.market != market))
        });
        is_valid.then_some((self, fee))
    }

    fn find_rules_mut(&mut self, market: MarketId) -> Option<&mut MarketRules> {
        (self.is_version_5 && self.markets.contains_key(&market))
            .then(|| self.rules.entry(market).or_default())
    }

    fn assert_equal_parameters(&self, chain: &Chain) {
        let supplies = Vec::from_iter(self.assets.iter().map(|asset| asset.1 as u128));
        assert_eq!(compute_asset_totals(&chain.state).unwrap(), supplies);
        let ChainParameters { assets, markets, .. } = chain.run_query(ChainParametersQuery::default());
        let expected =
            self.assets.iter().map(|asset| (asset.0, self.is_version_2.then_some(asset.1 as u128)));
        assert!(assets.iter().map(|it| (it.definition.issuer, it.supply)).eq(expected), "{assets:?}");
        assert_eq!(
            BTreeMap::from_iter(markets.iter().map(|it| (it.market, (it.tick_size, it.lot_size)))),
            self.markets
        );
        for market in 0..MAX_ASSET {
            assert_eq!(has_market(&chain.state, market), Ok(self.markets.contains_key(&market)));
        }
    }

    fn apply_deadlines(&mut self) {
        for (_, account) in BTreeSet::from_iter(self.deadlines.iter().map(|(account, it)| (it.0, *account))) {
            if self.is_expiring(account) {
                self.deadlines.get_mut(&account).unwrap().1 = true;
                self.end_orders(OrderEndReason::Deadline, |owner, _| owner == account);
            }
        }
        for market in 0..MAX_ASSET {
            if self.get_rules(market).status == MarketStatus::Closed {
                self.end_orders(OrderEndReason::MarketClosed, |_, order| order.market == market);
            }
        }
        self.delete_unused_balances();
    }

    fn is_expiring(&self, account: Address) -> bool {
        self.deadlines
            .get(&account)
            .is_some_and(|&(deadline, is_applied)| deadline <= self.time && !is_applied)
    }

    fn schedule_cancel(
        &mut self,
        owner: Address,
        deadline: Option<Timestamp>,
    ) -> Result<Receipt, FailureReason> {
        let mut items = self.past_items.iter().filter(|item| item.0 == owner && self.is_later(item.1));
        if !items.any(|item| matches!(item.2, Operation::ScheduleCancel { .. })) {
            if self.is_expiring(owner) && self.orders.iter().any(|order| order.0 == owner) {
                return Err(DeadlinePassed);
            }
            match deadline {
                Some(_) => self.create_entry(owner, owner, Entry::Deadline)?,
                None => self.delete_entry(owner, Entry::Deadline),
            }
            self.deadlines.remove(&owner);
            self.deadlines.extend(deadline.map(|deadline| (owner, (deadline, false))));
        } else if self.is_version_7 {
            return Err(OrderVoided);
        }
        Ok(Receipt::EMPTY_SUCCESS)
    }

    fn reduce_order(&mut self, index: usize, quantity: u64) -> Result<Receipt, FailureReason> {
        if quantity == 0 {
            return Err(ZeroAmount);
        }
        let order = &mut self.orders[index].1;
        if !quantity.is_multiple_of(self.markets[&order.market].1) {
            return Err(InvalidQuantity);
        }
        order.quantity = order.quantity.min(quantity);
        Ok(Receipt::Success { fills: vec![], self_trade_order_ids: vec![], resting_quantity: order.quantity })
    }

    fn add_fill_entries(&mut self) {
        let height = self.height;
        let traders =
            self.trades.iter().flat_map(|&(market, trade)| [(market, trade.taker), (market, trade.maker)]);
        for (market, address) in
            BTreeSet::from_iter(traders.chain(self.ends.iter().map(|(market, end)| (*market, end.owner))))
        {
            self.entries.push((AccountList::Fills, address, Position { height, index: market.into() }));
        }
    }

    fn list_positions(&self, list: AccountList, address: Address) -> Vec<Position> {
        let entries = self.entries.iter().filter(|entry| (entry.0, entry.1) == (list, address));
        std::iter::once(Position::default()).chain(entries.map(|entry| entry.2)).collect()
    }

    /// `position` is in the current block.
    fn find_link(&self, list: AccountList, address: Address, position: Position) -> Option<Link> {
        let positions = self.list_positions(list, address);
        let index = positions.iter().position(|other| *other == position)?;
        Some(Link { previous: positions[index - 1], is_last: index + 1 == positions.len() })
    }

    fn assert_equal_links(&self, chain: &Chain, block: &Block) {
        for ((index, transaction), receipt) in
            (0..).zip(block.get_transactions()).zip(chain.list_linked_receipts())
        {
            let position = Position { height: block.get_height(), index };
            for address in (0..=ACCOUNT_COUNT).map(get_address) {
                let link = receipt.find_link(transaction, address);
                assert_eq!(link, self.find_link(AccountList::History, address, position));
                assert!(link.is_none() || iter_named_accounts(transaction).any(|named| named == address));
            }
        }
    }

    fn execute_atomically(&mut self, owner: Address, operation: Operation) -> Receipt {
        let (checkpoint, inherited) = (self.clone(), self.find_inherited_alias(owner, &operation));
        let receipt = self.execute_operation(owner, operation.clone()).unwrap_or_else(Receipt::from);
        let matched_ids = checkpoint.list_matched_ids(owner, &operation);
        if receipt.get_failure_reason().is_none() {
            self.consume_aliases(owner, &matched_ids);
            self.follow_item(owner, &operation, false, inherited);
            return receipt;
        }
        *self = checkpoint;
        self.consume_aliases(owner, &matched_ids);
        for item in operation.get_items() {
            self.follow_item(owner, item, true, self.find_inherited_alias(owner, item));
        }
        receipt
    }

    /// Returns the indexes of the aliases `id` of the current signer's open orders. From version 4 on, a newer alias hides an
    /// older one.
    fn list_visible_aliases(&self, owner: Address, id: OrderId) -> Vec<usize> {
        let is_open =
            |alias: &Alias| self.orders.iter().any(|it| (it.0, it.1.order_id) == (owner, alias.order_id));
        let aliases = self.aliases.iter().enumerate().filter(|(_, it)| {
            (it.owner, it.name) == (owner, (self.origin.0, id))
                && is_open(it)
                && it.valid_from_range.start <= self.origin.1
        });
        let start =
            aliases.clone().filter(|it| it.1.is_version_4).map(|it| it.1.valid_from_range.start).max();
        let visible = aliases.filter(|(_, it)| !it.is_version_4 || Some(it.valid_from_range.start) == start);
        visible.map(|(index, _)| index).collect()
    }

    /// Returns the IDs of the open orders of `market` that have the alias `id`.
    fn resolve_alias(&self, owner: Address, market: MarketId, id: OrderId) -> Vec<OrderId> {
        let named = self.list_visible_aliases(owner, id).into_iter().map(|index| &self.aliases[index]);
        let current = named.filter(|it| it.valid_from_range.contains(&self.origin.1));
        let start = current.clone().map(|it| it.valid_from_range.start).max();
        let ids = current.filter(|it| Some(it.valid_from_range.start) == start).map(|it| it.order_id);
        ids.filter(|id| self.find_order(owner, market, *id).is_ok()).collect()
    }

    /// Returns the IDs of the orders whose alias `item` names, if it is a cancel or a cancel-all.
    fn list_matched_ids(&self, owner: Address, item: &Operation) -> Vec<OrderId> {
        match *item {
            Operation::Cancel { market, order_id } => self.resolve_alias(owner, market, order_id),
            Operation::CancelAll { market, from_order_id } if self.is_version_4 => {
                let markets = self.markets.keys().filter(|it| market.unwrap_or(**it) == **it);
                let ids = self.aliases.iter().map(|it| it.name.1).filter(|id| *id >= from_order_id);
                let resolve_id = |id| markets.clone().flat_map(move |it| self.resolve_alias(owner, *it, id));
                ids.flat_map(resolve_id).collect()
            }
            _ => Vec::new(),
        }
    }

    fn consume_aliases(&mut self, owner: Address, order_ids: &[OrderId]) {
        let is_consumed =
            |it: &Alias| (it.owner, it.name.0) == (owner, self.origin.0) && order_ids.contains(&it.order_id);
        self.aliases.retain(|it| !(self.is_version_4 && is_consumed(it)));
    }

    /// As `list_matched_ids`, without the orders that a later item of the batch replaces.
    fn select_aliased_ids(&self, owner: Address, item: &Operation) -> Vec<OrderId> {
        let mut ids = self.list_matched_ids(owner, item);
        for item in &self.later_items {
            if let Operation::Replace { market, order_id, .. } = *item {
                ids.retain(|id| *id != order_id || self.find_order(owner, market, order_id).is_err());
            }
        }
        ids
    }

    /// Returns the index of the alias of an order that the current signer's next one replaces.
    fn find_own_alias(&self, owner: Address, order_id: OrderId) -> Option<usize> {
        self.aliases.iter().position(|it| {
            (it.owner, it.order_id) == (owner, order_id) && (!self.is_version_4 || it.name.0 == self.origin.0)
        })
    }

    fn find_inherited_alias(&self, owner: Address, item: &Operation) -> Option<Alias> {
        let Operation::Replace { market, order_id, .. } = *item else { return None };
        self.find_order(owner, market, order_id)
            .ok()
            .zip(self.resolve_alias(owner, market, order_id).pop())?;
        self.find_own_alias(owner, order_id).map(|index| self.aliases[index].clone())
    }

    fn follow_item(&mut self, owner: Address, item: &Operation, has_failed: bool, inherited: Option<Alias>) {
        let (delegation, valid_from) = self.origin;
        let (market, new_id, remaining_ids) = match *item {
            _ if !self.is_version_3 => return,
            Operation::Place { market, order_id, .. } => (market, order_id, Vec::new()),
            Operation::Replace { market, order_id, new_order_id, .. }
                if self.is_version_6
                    && has_failed
                    && order_id == new_order_id
                    && !self.is_voided(owner, market, order_id)
                    && self.find_order(owner, market, order_id).is_err() =>
            {
                return;
            }
            Operation::Replace { market, order_id, new_order_id, .. } => {
                let is_spared =
                    self.is_version_6 && order_id == new_order_id && self.is_voided(owner, market, order_id);
                let is_left = has_failed
                    && !is_spared
                    && inherited.is_none()
                    && self.find_order(owner, market, order_id).is_ok()
                    && !self.order_origins.get(&(owner, order_id)).is_some_and(|it| self.is_later(*it));
                let mut ids = self.resolve_alias(owner, market, order_id);
                ids.extend(is_left.then_some(order_id));
                (market, new_order_id, ids)
            }
            _ => return,
        };
        if let Some(alias) = inherited.filter(|_| !has_failed && !self.is_voided(owner, market, new_id)) {
            self.aliases.retain(|it| (it.owner, it.order_id) != (owner, new_id));
            self.aliases.extend((alias.name.1 != new_id).then_some(Alias { order_id: new_id, ..alias }));
        }
        for index in self.list_visible_aliases(owner, new_id) {
            let alias = &mut self.aliases[index];
            if alias.valid_from_range.contains(&valid_from) {
                alias.valid_from_range.end = valid_from;
            }
        }
        for (index, order_id) in remaining_ids.into_iter().enumerate() {
            self.find_own_alias(owner, order_id).map(|index| self.aliases.remove(index));
            if self.is_voided(owner, market, new_id) || index >= 2 && order_id != new_id {
                self.cancel_order(owner, market, order_id).unwrap();
            } else if order_id != new_id {
                let valid_from_range = valid_from..u64::MAX;
                let (name, is_version_4) = ((delegation, new_id), self.is_version_4);
                self.aliases.push(Alias { owner, order_id, name, valid_from_range, is_version_4 });
            }
        }
    }

    fn execute_batch(&mut self, owner: Address, mode: BatchMode, items: Vec<Operation>) -> Receipt {
        let execute_item = |index: usize| {
            self.later_items = items[index + 1..].to_vec();
            self.execute_atomically(owner, items[index].clone())
        };
        let results: Vec<_> = (0..items.len()).map(execute_item).collect();
        let limit_reason = self.select_reason(TooManyOrders, WorkLimit);
        let get_reason =
            |result: &Receipt| result.get_failure_reason().or(result.is_incomplete().then_some(limit_reason));
        let failure = (0..).zip(&results).find_map(|(index, result)| Some((index, get_reason(result)?)));
        match failure.filter(|_| mode == BatchMode::AllOrNothing) {
            Some((item_index, reason)) => Receipt::BatchAborted { item_index, reason },
            None => Receipt::Batch { results },
        }
    }

    fn change_grant(
        &mut self,
        owner: Address,
        key: Address,
        is_grant: bool,
    ) -> Result<Receipt, FailureReason> {
        if is_grant {
            self.create_entry(owner, owner, Entry::GrantCounter)?;
            self.create_entry(owner, owner, Entry::TradeKey(key))?;
        } else {
            self.delete_entry(owner, Entry::TradeKey(key));
        }
        let grants = self.grants.entry(owner).or_default();
        match (grants.iter().position(|granted| *granted == Some(key)), is_grant) {
            (Some(_), true) => Err(DuplicateKey),
            (None, false) => Err(KeyNotFound),
            (None, true) => {
                grants.push(Some(key));
                Ok(Receipt::KeyGranted { grant_id: grants.len() as u64 })
            }
            (Some(index), false) => {
                grants[index] = None;
                Ok(Receipt::EMPTY_SUCCESS)
            }
        }
    }

    fn execute_operation(&mut self, signer: Address, operation: Operation) -> Result<Receipt, FailureReason> {
        match operation {
            Operation::Transfer { asset, .. }
            | Operation::Mint { asset, .. }
            | Operation::Burn { asset, .. }
                if usize::from(asset) >= self.assets.len() =>
            {
                Err(UnknownAsset)
            }
            Operation::Mint { to, asset, amount } => self.issue_amount(signer, to, asset, amount.into()),
            Operation::Burn { asset, amount } => {
                self.issue_amount(signer, signer, asset, -i128::from(amount))
            }
            Operation::Transfer { amount: 0, .. } => Err(ZeroAmount),
            Operation::Transfer { asset, amount, .. }
                if self.get_balance(signer, asset).0 < amount.into() =>
            {
                Err(InsufficientBalance)
            }
            Operation::Transfer { to, asset, amount } => {
                *self.totals.entry((signer, asset)).or_default() -= i128::from(amount);
                self.credit_recipient(signer, to, asset, amount.into())
            }
            _ if operation.get_market().is_some_and(|market| !self.markets.contains_key(&market)) => {
                Err(UnknownMarket)
            }
            Operation::Place { market, order_id, .. } if self.is_voided(signer, market, order_id) => {
                Err(self.select_reason(OrderVoided, OrderNotFound))
            }
            Operation::Replace { market, order_id, new_order_id, .. }
                if self.is_voided(signer, market, new_order_id) =>
            {
                self.cancel_order(signer, market, order_id)?;
                let is_later =
                    self.order_origins.get(&(signer, order_id)).is_some_and(|origin| self.is_later(*origin));
                if is_later || self.is_version_6 && order_id == new_order_id {
                    Err(self.select_reason(OrderVoided, OrderNotFound))
                } else {
                    Ok(Receipt::EMPTY_SUCCESS)
                }
            }
            Operation::Place { market, order_id, side, price, quantity, time_in_force }
                if !IMMEDIATE.contains(&time_in_force) && self.is_account_full(signer) =>
            {
                self.place_without_resting(
                    signer,
                    OpenOrder { order_id, market, side, price, quantity, time_in_force },
                )
            }
            Operation::Place { market, order_id, side, price, quantity, time_in_force } => self.place_order(
                signer,
                OpenOrder { order_id, market, side, price, quantity, time_in_force },
                false,
                !IMMEDIATE.contains(&time_in_force),
            ),
            Operation::Replace { market, order_id, new_order_id, price, quantity, post_only } => {
                let old = self.remove_order(signer, market, order_id)?;
                let origin = self.order_origins.get(&(signer, order_id));
                if self.is_version_7 && origin.is_some_and(|origin| self.is_later(*origin)) {
                    return Err(OrderVoided);
                }
                if new_order_id != order_id {
                    self.record_end(signer, old, OrderEndReason::Replaced);
                }
                self.place_order(
                    signer,
                    OpenOrder { order_id: new_order_id, price, quantity, ..old },
                    post_only,
                    true,
                )
            }
            Operation::Cancel { market, order_id } => {
                let ids = self.select_aliased_ids(signer, &operation).into_iter().chain([order_id]);
                let removed_count = ids.filter(|id| self.cancel_order(signer, market, *id).is_ok()).count();
                (removed_count > 0).then_some(Receipt::EMPTY_SUCCESS).ok_or(OrderNotFound)
            }
            Operation::CancelAll { market, from_order_id } => {
                let aliased_ids = self.select_aliased_ids(signer, &operation);
                let order_count = self.end_orders(OrderEndReason::Cancelled, |owner, order| {
                    owner == signer
                        && (order.order_id >= from_order_id || aliased_ids.contains(&order.order_id))
                        && market.unwrap_or(order.market) == order.market
                });
                Ok(Receipt::CancelledAll { order_count: order_count as u32, next_order_id: None })
            }
            Operation::Batch { mode, items } => Ok(self.execute_batch(signer, mode, items)),
            Operation::GrantAllowance { limit: 0, .. } => Err(ZeroAmount),
            Operation::GrantAllowance { account, .. } if account == signer => Err(SelfAllowance),
            Operation::GrantAllowance { account, limit } => {
                self.create_entry(signer, signer, Entry::Allowance(account))?;
                let allowance = self.allowances.entry((account, signer)).or_default();
                (allowance.limit, allowance.fees) = (limit, 0);
                self.credit_recipient(signer, account, 0, 0)
            }
            Operation::RevokeAllowance { account } => {
                self.delete_entry(signer, Entry::Allowance(account));
                self.allowances
                    .remove(&(account, signer))
                    .map(|_| Receipt::EMPTY_SUCCESS)
                    .ok_or(AllowanceNotFound)
            }
            Operation::GrantKey { key } => self.change_grant(signer, key, true),
            Operation::RevokeKey { key } => self.change_grant(signer, key, false),
            Operation::ScheduleCancel { deadline } => self.schedule_cancel(signer, deadline),
            Operation::Reduce { market, order_id, quantity } => {
                self.reduce_order(self.find_order(signer, market, order_id)?, quantity)
            }
        }
    }

    fn is_account_full(&self, account: Address) -> bool {
        let order_count = self.orders.iter().filter(|(owner, _)| *owner == account).count();
        self.is_version_2 && order_count >= self.max_account_orders as usize
    }

    fn place_without_resting(&mut self, owner: Address, order: OpenOrder) -> Result<Receipt, FailureReason> {
        let is_crossing = self.find_best_match(&order).is_some();
        match self.place_order(owner, order, false, false)? {
            _ if !is_crossing => Err(self.select_reason(TooManyOrders, TooManyKeys)),
            Receipt::Success { fills, self_trade_order_ids, resting_quantity: 1.. } => {
                self.orders.pop();
                Ok(Receipt::Truncated { fills, self_trade_order_ids })
            }
            receipt => Ok(receipt),
        }
    }

    fn cancel_order(&mut self, owner: Address, market: MarketId, id: u64) -> Result<(), FailureReason> {
        self.remove_order(owner, market, id)
            .map(|order| self.record_end(owner, order, OrderEndReason::Cancelled))
    }

    fn remove_order(
        &mut self,
        signer: Address,
        market: MarketId,
        id: u64,
    ) -> Result<OpenOrder, FailureReason> {
        Ok(self.take_order(self.find_order(signer, market, id)?))
    }

    fn find_order(&self, signer: Address, market: MarketId, id: u64) -> Result<usize, FailureReason> {
        let mut orders = self.orders.iter();
        orders
            .position(|(owner, order)| (*owner, order.market, order.order_id) == (signer, market, id))
            .ok_or(OrderNotFound)
    }

    fn find_best_match(&self, taker: &OpenOrder) -> Option<usize> {
        let sign = if taker.side == Side::Buy { 1 } else { -1 };
        let get_cost = |order: &OpenOrder| sign * i128::from(order.price);
        let candidates = self.orders.iter().enumerate().filter(|(_, (_, order))| {
            order.market == taker.market && order.side != taker.side && get_cost(order) <= get_cost(taker)
        });
        candidates.min_by_key(|(index, (_, order))| (get_cost(order), *index)).map(|(index, _)| index)
    }

    fn check_order(&self, signer: Address, order: &OpenOrder) -> Result<(), FailureReason> {
        let is_signed_before = |deadline: Timestamp| self.origin.1 + 5_000_000 < deadline.0;
        let deadline =
            self.deadlines.get(&signer).map(|entry| entry.0).filter(|deadline| *deadline <= self.time);
        if self.is_expiring(signer) || deadline.is_some_and(is_signed_before) {
            Err(DeadlinePassed)
        } else if order.price == 0 || order.quantity == 0 {
            Err(ZeroAmount)
        } else if !order.price.is_multiple_of(self.markets[&order.market].0) {
            Err(InvalidPrice)
        } else if !order.quantity.is_multiple_of(self.markets[&order.market].1) {
            Err(InvalidQuantity)
        } else if self.compute_value(order) > u64::MAX.into() {
            Err(Overflow)
        } else if self.orders.iter().any(|(owner, open)| (*owner, open.order_id) == (signer, order.order_id))
        {
            Err(DuplicateOrderId)
        } else if self.get_balance(signer, self.compute_hold(order).0).0 < self.compute_hold(order).1 {
            Err(InsufficientBalance)
        } else {
            Ok(())
        }
    }

    fn place_order(
        &mut self,
        signer: Address,
        mut order: OpenOrder,
        post_only: bool,
        may_rest: bool,
    ) -> Result<Receipt, FailureReason> {
        match self.get_rules(order.market).status {
            MarketStatus::PostOnly if !post_only && order.time_in_force != TimeInForce::PostOnly => {
                Err(MarketPostOnly)
            }
            MarketStatus::CancelOnly => Err(MarketCancelOnly),
            MarketStatus::Closed => Err(MarketClosed),
            _ => self.check_order(signer, &order),
        }?;
        let (deposit, is_bid) = (self.compute_deposit(8 * i128::from(may_rest)), order.side == Side::Buy);
        if is_bid {
            self.create_entry(signer, signer, Entry::Balance(order.market + 1))?;
        }
        let payer = self.sponsor.unwrap_or(signer);
        if self.get_balance(payer, 0).0
            < deposit + i128::from(is_bid && payer == signer) * self.compute_hold(&order).1
        {
            return Err(InsufficientDeposit);
        }
        self.draw_allowance(signer, deposit)?;
        self.restore_allowance(signer, (payer, deposit));
        self.order_deposits.insert((signer, order.order_id), (payer, deposit));
        let (mut fills, mut self_trade_order_ids) = (Vec::new(), Vec::new());
        while let Some(index) = self.find_best_match(&order).filter(|_| order.quantity > 0) {
            if post_only || order.time_in_force == TimeInForce::PostOnly {
                return Err(PostOnlyCrosses);
            }
            let (maker, resting) = self.orders[index];
            if maker == signer {
                self_trade_order_ids.push(self.take_order(index).order_id);
                self.record_end(maker, resting, OrderEndReason::SelfTrade);
                continue;
            }
            if self.is_expiring(maker) {
                self.take_order(index);
                self.record_end(maker, resting, OrderEndReason::Deadline);
                continue;
            }
            let (price, quantity) = (resting.price, resting.quantity.min(order.quantity));
            let fees = self.settle_fill(signer, maker, OpenOrder { quantity, ..resting });
            fills.push(Fill {
                maker,
                maker_order_id: resting.order_id,
                maker_side: resting.side,
                price,
                quantity,
                fees,
            });
            let trade = Trade {
                transaction_index: self.transaction_index,
                taker: signer,
                taker_order_id: order.order_id,
                maker,
                maker_order_id: resting.order_id,
                maker_side: resting.side,
                price,
                quantity,
                maker_remaining_quantity: resting.quantity - quantity,
                fees,
            };
            self.trades.push((order.market, trade));
            order.quantity -= quantity;
            self.orders[index].1.quantity -= quantity;
            self.end_orders(OrderEndReason::Filled, |_, open| open.quantity == 0);
        }
        match order.time_in_force {
            _ if order.quantity == 0 => self.record_end(signer, order, OrderEndReason::Filled),
            TimeInForce::Fok => return Err(NotFilled),
            _ if !may_rest => self.record_end(signer, order, OrderEndReason::Dropped),
            _ => {}
        }
        let resting_quantity = if order.time_in_force == TimeInForce::Ioc { 0 } else { order.quantity };
        self.draw_allowance(signer, deposit * i128::from(resting_quantity > 0)).unwrap();
        self.orders.extend((resting_quantity > 0).then_some((signer, order)));
        self.aliases.retain(|it| (it.owner, it.order_id) != (signer, order.order_id));
        self.order_origins.extend(self.is_version_2.then_some(((signer, order.order_id), self.origin)));
        Ok(Receipt::Success { fills, self_trade_order_ids, resting_quantity })
    }

    fn list_levels(&self, market: MarketId, side: Side) -> Vec<PriceLevel> {
        let mut levels = BTreeMap::new();
        for (_, order) in self.orders.iter().filter(|(_, order)| (order.market, order.side) == (market, side))
        {
            let price = order.price;
            let level = levels.entry(price).or_insert(PriceLevel { price, quantity: 0, order_count: 0 });
            level.quantity += u128::from(order.quantity);
            level.order_count += 1;
        }
        if side == Side::Buy { levels.into_values().rev().collect() } else { levels.into_values().collect() }
    }

    fn list_events(&self, parent: &Self, market: MarketId) -> MarketEvents {
        let mut level_changes = Vec::new();
        for side in [Side::Buy, Side::Sell] {
            let (old, new) = (parent.list_levels(market, side), self.list_levels(market, side));
            let removed = old.iter().map(|level| (level.price, (0, 0)));
            let present = new.iter().map(|level| (level.price, (level.quantity, level.order_count)));
            let mut changes: Vec<_> = BTreeMap::from_iter(removed.chain(present))
                .into_iter()
                .filter(|&(price, (quantity, order_count))| {
                    !old.contains(&PriceLevel { price, quantity, order_count })
                })
                .map(|(price, (quantity, order_count))| LevelChange { side, price, quantity, order_count })
                .collect();
            if side == Side::Buy {
                changes.reverse();
            }
            level_changes.extend(changes);
        }
        let trades: Vec<_> =
            self.trades.iter().filter(|trade| trade.0 == market).map(|trade| trade.1).collect();
        let (position, mut seen) = (Position { height: self.height, index: market.into() }, BTreeSet::new());
        let traders = trades
            .iter()
            .flat_map(|trade| [trade.taker, trade.maker])
            .chain(self.ends.iter().filter(|it| it.0 == market).map(|it| it.1.owner))
            .filter(|address| seen.insert(*address));
        let link_trader = |address| (address, self.find_link(AccountList::Fills, address, position).unwrap());
        MarketEvents { traders: traders.map(link_trader).collect(), trades, level_changes }
    }

    fn assert_equal_state(&self, chain: &Chain) {
        for address in (0..=ACCOUNT_COUNT).map(get_address) {
            let account = chain.run_query(AccountQuery { address });
            for asset in 0..=MAX_ASSET {
                let AssetBalance { free, held, .. } = account.get_balance(asset);
                assert_eq!((free as i128, held as i128), self.get_balance(address, asset));
                let is_expected = if asset == 0 {
                    self.has_account(address)
                } else {
                    self.totals.contains_key(&(address, asset))
                };
                assert_eq!(account.balances.iter().any(|it| it.asset == asset), is_expected);
            }
            for list in [AccountList::History, AccountList::Fills] {
                let head = chain.run_query(ListHeadsQuery { address }).get_head(list);
                assert_eq!(Some(&head), self.list_positions(list, address).last());
            }
            for sponsor in (0..=ACCOUNT_COUNT).map(get_address) {
                let allowance =
                    AllowanceQuery { address, sponsor }.read_state(&chain.state).unwrap().allowance;
                assert_eq!(allowance, self.allowances.get(&(address, sponsor)).copied());
            }
            assert_eq!(chain.run_query(TradeKeysQuery { address }).keys, self.list_keys(address));
            let mut expected: Vec<_> =
                self.orders.iter().filter(|item| item.0 == address).map(|item| item.1).collect();
            expected.sort_by_key(|order| order.order_id);
            assert_eq!(
                chain.run_query(OpenOrdersQuery { address, after_order_id: None, limit: 100 }).orders,
                expected
            );
        }
        for market in 0..MAX_ASSET {
            let book = chain.run_query(OrderBookQuery { market, depth: 100 });
            assert_eq!(book.bids, self.list_levels(market, Side::Buy));
            assert_eq!(book.asks, self.list_levels(market, Side::Sell));
        }
    }
}

fn generate_amount(typical: std::ops::Range<u64>) -> impl Strategy<Value = u64> + Clone {
    let extremes = prop::sample::select(vec![0, 1, 1, 200, 1 << 32, u64::MAX / 2, u64::MAX]);
    prop_oneof![6 => typical, 1 => extremes]
}

fn generate_order_operation() -> impl Strategy<Value = Operation> {
    let market = prop::sample::select(vec![0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 3, MarketId::MAX]);
    let order_id = prop_oneof![9 => 0..8u64, 1 => Just(u64::MAX)];
    let side = prop::sample::select(vec![Side::Buy, Side::Sell]);
    let time_in_force = prop::sample::select(vec![
        TimeInForce::Gtc,
        TimeInForce::Gtc,
        TimeInForce::Gtc,
        TimeInForce::Ioc,
        TimeInForce::Fok,
        TimeInForce::PostOnly,
    ]);
    let order = (market, order_id.clone(), generate_amount(8..13), generate_amount(1..12));
    prop_oneof![
        1 => (prop::option::of(0..3u16), 0..4u64)
            .prop_map(|(market, from_order_id)| Operation::CancelAll { market, from_order_id }),
        20 => (order.clone(), side, time_in_force).prop_map(|((market, order_id, price, quantity), side, time_in_force)| {
            Operation::Place { market, order_id, side, price, quantity, time_in_force }
        }),
        10 => (order.clone(), order_id, any::<bool>()).prop_map(|((market, order_id, price, quantity), new_order_id, post_only)| {
            Operation::Replace { market, order_id, new_order_id, price, quantity, post_only }
        }),
        4 => order.clone().prop_map(|(market, order_id, _, quantity)| Operation::Reduce { market, order_id, quantity }),
        1 => prop::option::weighted(0.8, 0..400u64)
            .prop_map(|step| Operation::ScheduleCancel { deadline: step.map(|step| Timestamp(step * TIME_STEP)) }),
        3 => order.prop_map(|(market, order_id, ..)| Operation::Cancel { market, order_id }),
    ]
}

fn generate_payload() -> impl Strategy<Value = Payload> {
    let mode = prop::sample::select(vec![BatchMode::PerItem, BatchMode::AllOrNothing]);
    let operation = prop_oneof![
        12 => generate_order_operation(),
        4 => (mode, prop::collection::vec(generate_order_operation(), 1..5))
            .prop_map(|(mode, items)| Operation::Batch { mode, items }),
        2 => (0..=ACCOUNT_COUNT, 0..4u16, generate_amount(1..300))
            .prop_map(|(to, asset, amount)| Operation::Transfer { to: get_address(to), asset, amount }),
        1 => (0..=ACCOUNT_COUNT, 0..=MAX_ASSET, generate_amount(1..300))
            .prop_map(|(to, asset, amount)| Operation::Mint { to: get_address(to), asset, amount }),
        1 => (0..=MAX_ASSET, generate_amount(1..300)).prop_map(|(asset, amount)| Operation::Burn { asset, amount }),
        3 => (0..=ACCOUNT_COUNT, generate_amount(1..80))
            .prop_map(|(account, limit)| Operation::GrantAllowance { account: get_address(account), limit }),
        1 => (0..=ACCOUNT_COUNT).prop_map(|account| Operation::RevokeAllowance { account: get_address(account) }),
        2 => (0..3u64).prop_map(|key| Operation::GrantKey { key: get_address(key) }),
        1 => (0..3u64).prop_map(|key| Operation::RevokeKey { key: get_address(key) }),
    ];
    let delegation = (0..3u64, 1..4u64)
        .prop_map(|(account, grant_id)| Delegation { account: get_address(account), grant_id });
    let sponsor = prop::option::weighted(0.4, (0..ACCOUNT_COUNT).prop_map(get_address));
    (sponsor, prop::option::weighted(0.2, delegation), operation)
        .prop_map(|(sponsor, delegation, operation)| Payload { sponsor, delegation, ..operation.into() })
}

fn generate_setting() -> impl Strategy<Value = Setting> {
    prop_oneof![
        4 => (0..=MAX_ASSET, prop::option::weighted(0.9, 0..ACCOUNT_COUNT)).prop_map(|(asset, issuer)| {
            let (symbol, issuer) = (format!("A{asset}"), issuer.map(get_address));
            Setting::Asset(asset, AssetDefinition { symbol, decimals: 2, issuer })
        }),
        2 => (0..MAX_ASSET, 1..3u64, 1..3u64)
            .prop_map(|(market, tick_size, lot_size)| Setting::Market(MarketSizes { market, tick_size, lot_size })),
        1 => (0..2u16, prop::sample::select(vec![1, 10])).prop_map(|(market, scale)| Setting::PriceScale(market, scale)),
        3 => (0..2u16, -60_000..100_000, 0..100_000u32)
            .prop_map(|(market, maker_fee_ppm, taker_fee_ppm)| Setting::TradingFees { market, maker_fee_ppm, taker_fee_ppm }),
        1 => (0..3u16, 0..4u8)
            .prop_map(|(market, code)| Setting::MarketStatus(market, borsh::from_slice(&[code]).unwrap())),
        1 => (0..3u64).prop_map(Setting::Fee),
        1 => (0..4u64).prop_map(Setting::Deposit),
        1 => (2..20u32).prop_map(Setting::MaxAccountOrders),
    ]
}

fn is_renaming(item: &Operation) -> bool {
    matches!(item, Operation::Replace { order_id, new_order_id, .. } if order_id != new_order_id)
}

/// Leaves few renamings, so that most replacements execute under rules version 7.
fn remove_most_renamings(operation: &mut Operation) {
    match operation {
        Operation::Replace { order_id, new_order_id, .. } if *new_order_id != 0 => *new_order_id = *order_id,
        Operation::Batch { items, .. } => items.iter_mut().for_each(remove_most_renamings),
        _ => {}
    }
}

fn describe_case(receipt: &Receipt, payload: &Payload) -> String {
    match receipt {
        Receipt::Failure { reason: OrderNotFound }
            if matches!(payload.operation, Operation::Place { .. }) =>
        {
            "voided order".to_owned()
        }
        _ if *receipt == Receipt::EMPTY_SUCCESS && matches!(payload.operation, Operation::Replace { .. }) => {
            "voided replacement".to_owned()
        }
        Receipt::Failure { reason } => format!("{reason:?}"),
        _ if payload.delegation.is_some() => "trade key".to_owned(),
        _ if matches!(
            payload.operation,
            Operation::Mint { .. } | Operation::Burn { .. } | Operation::Reduce { .. }
        ) =>
        {
            format!("operation {:?}", std::mem::discriminant(&payload.operation))
        }
        Receipt::Success { fills, self_trade_order_ids, .. } => {
            format!("sweep {}, self-trade {}", fills.len() > 3, !self_trade_order_ids.is_empty())
        }
        Receipt::BatchAborted { item_index, .. } => format!("rollback {}", *item_index > 0),
        other => format!("{:?}", std::mem::discriminant(other)),
    }
}

#[test]
fn receipts_and_state_match_the_reference_model() {
    let amounts = prop::collection::vec(
        prop::sample::select(vec![20, 500, 5000, u64::MAX]),
        3 * ACCOUNT_COUNT as usize,
    );
    // A transaction's `valid_from` is its position in the chain plus this offset less 60, so that it overtakes some others.
    let transaction = (0..=ACCOUNT_COUNT, 0..100u64, generate_payload());
    let build_scaled_listing = |market| {
        vec![
            Setting::Market(MarketSizes { market, tick_size: 5, lot_size: 2 }),
            Setting::PriceScale(market, 10),
        ]
    };
    let scaled_listing = (0..MAX_ASSET).prop_map(build_scaled_listing);
    let settings = prop_oneof![6 => prop::collection::vec(generate_setting(), 1..4), 1 => scaled_listing];
    let settings = prop::option::weighted(0.5, settings);
    let blocks = prop::collection::vec((prop::collection::vec(transaction, 0..50), settings), 1..12);
    let rules =
        (prop::sample::select(vec![0, 0, 0, 2, 4, u64::MAX]), prop::sample::select(vec![3, 100, 100]));
    let config =
        Config { cases: 1500, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let covered_cases = std::cell::RefCell::new(BTreeSet::new());
    // Of the results of all blocks before rules version 5, and of the cases that end with version 5, 6 and 7.
    let digests = std::cell::RefCell::new([jonquil_types::Hash::default(); 4]);
    // Each case runs under rules version 2 alone, and with upgrades to each later version.
    let check_case = |case: Case, block_counts: [u64; 3], last_version: u16| {
        let [version_2_block_count, version_3_block_count, version_4_block_count] = block_counts;
        let deposit = case.2.len() as u64 % 3;
        let (mut fee, amounts, blocks, rules) = case;
        let (upgrade_height, max_account_orders) = rules;
        let allocations = (0..).zip(amounts).map(|(index, amount)| (index / 3, (index % 3) as u16, amount));
        let mut chain = Chain::with_deposit(
            fee,
            StateLimits { max_account_orders, ..StateLimits::DEFAULT },
            deposit,
            allocations.clone(),
        );
        let totals =
            allocations.map(|(account, asset, amount)| ((get_address(account), asset), amount.into()));
        let mut model = Model { totals: totals.collect(), max_account_orders, deposit, ..Model::default() };
        let asset_totals = compute_asset_totals(&chain.state).unwrap();
        model.assets = asset_totals.into_iter().map(|total| (None, total as i128)).collect();
        model.markets = [(0, (1, 1)), (1, (1, 1))].into();
        if blocks.len() % 4 == 3 && upgrade_height == 0 && block_counts == [0; 3] {
            chain = chain.with_settings(&build_scaled_listing(0));
            model.markets.insert(0, (5, 2));
            model.rules.entry(0).or_default().price_scale = 10;
        }
        let mut statements = Statements::new(&chain, 0..=ACCOUNT_COUNT);
        let (mut positions, genesis_state, mut committed_blocks) = (0.., chain.state.clone(), Vec::new());
        for (mut operations, settings) in blocks {
            chain.settings.clone_from(&settings);
            operations.iter_mut().zip(&mut positions).for_each(|(operation, position)| {
                operation.1 = (operation.1 + position).saturating_sub(60) * TIME_STEP
            });
            chain.time = Timestamp(positions.start * TIME_STEP);
            model.time = chain.time;
            model.is_version_2 = model.height.0 >= upgrade_height;
            model.is_version_3 =
                model.is_version_2 && model.height.0 - upgrade_height >= version_2_block_count;
            model.is_version_4 = model.is_version_3
                && model.height.0 - upgrade_height - version_2_block_count >= version_3_block_count;
            model.is_version_5 = model.is_version_4
                && model.height.0 - upgrade_height - version_2_block_count - version_3_block_count
                    >= version_4_block_count;
            model.is_version_6 = model.is_version_5 && last_version >= 6;
            // The blocks of version 6 before it leave aliases.
            model.is_version_7 = model.is_version_6 && last_version >= 7 && model.height.0 > deposit;
            operations
                .iter_mut()
                .filter(|_| model.is_version_7)
                .for_each(|it| remove_most_renamings(&mut it.2.operation));
            // Earlier rules cannot decode a sponsor, so only the first transaction keeps one.
            operations
                .iter_mut()
                .skip(1)
                .for_each(|it| it.2.sponsor = it.2.sponsor.filter(|_| model.is_version_5));
            let versions = [
                true,
                model.is_version_2,
                model.is_version_3,
                model.is_version_4,
                model.is_version_5,
                model.is_version_6,
                model.is_version_7,
            ];
            chain.rules_version = RulesVersion(versions.map(u16::from).iter().sum());
            (model.height, model.transaction_index, model.trades) = (model.height + 1, 0, Vec::new());
            let (parent, block) = (model.clone(), chain.build_timed_block(operations.clone()));
            model.ends.clear();
            model.apply_deadlines();
            for (receipt, (account, valid_from, payload)) in chain.commit_block(&block).iter().zip(operations)
            {
                covered_cases.borrow_mut().insert(describe_case(receipt, &payload));
                model.origin = (payload.delegation, valid_from);
                assert_eq!(*receipt, model.execute_transaction(get_address(account), fee, payload));
                covered_cases.borrow_mut().extend(
                    model
                        .sponsor
                        .filter(|_| model.charges.last().unwrap().refund > 0)
                        .map(|_| "sponsored refund".to_owned()),
                );
                model.transaction_index += 1;
            }
            for (index, charges) in (0..).zip(std::mem::take(&mut model.charges)) {
                assert_eq!(chain.get_charges(index), model.is_version_5.then_some(charges));
            }
            if model.is_version_5 {
                statements.reconcile_block(&chain, &block);
            } else {
                statements = Statements::new(&chain, 0..=ACCOUNT_COUNT);
            }
            model.collect_fees();
            model.ends.retain(|_| model.is_version_5);
            (0..MAX_ASSET).for_each(|market| model.assert_equal_ends(&chain, market));
            covered_cases
                .borrow_mut()
                .extend(model.ends.iter().map(|(_, end)| format!("end {:?}", end.reason)));
            model.add_fill_entries();
            model.assert_equal_links(&chain, &block);
            model.assert_equal_state(&chain);
            (0..MAX_ASSET).for_each(|market| {
                assert_eq!(chain.verify_events(market), model.list_events(&parent, market))
            });
            if let Some(next) =
                settings.filter(|_| model.is_version_2).and_then(|it| model.clone().apply_settings(fee, &it))
            {
                (model, fee) = next;
            }
            model.assert_equal_parameters(&chain);
            let digest = &mut digests.borrow_mut()[if last_version >= 6 {
                usize::from(last_version) - 4
            } else {
                usize::from(model.is_version_5)
            }];
            *digest = jonquil_types::hash_parts(&[&digest.0, &chain.state.get_result_hash().0]);
            committed_blocks.push((Arc::new(block), chain.state.get_result_hash()));
        }
        // The same blocks, each executed on its undecided parent.
        let (write_sets, mut overlays) = (WriteSetTree::default(), OverlayTree::default());
        for (block, result_hash) in committed_blocks.iter().filter(|_| deposit == 1) {
            let writes = write_sets.execute_block::<Exchange>(block, &mut &genesis_state).unwrap();
            let overlay = overlays.compute_roots(block, &writes, &genesis_state).unwrap();
            assert_eq!(overlay.get_decision().result_hash, *result_hash);
        }
    };
    let result = TestRunner::new(config).run(&(0..3u64, amounts, blocks, rules), |case| {
        check_case(case.clone(), [u64::MAX; 3], 5);
        check_case(case.clone(), [case.0, u64::MAX, u64::MAX], 5);
        check_case(case.clone(), [0, 2 * case.0, u64::MAX], 5);
        check_case(case.clone(), [0, 0, case.0], 5);
        check_case(case.clone(), [0, 0, case.0], 6);
        check_case(case.clone(), [0; 3], 7);
        Ok(())
    });
    result.unwrap();
    // Failure reasons; successes with and without a sweep and a self-trade; aborts with and without a
    // rollback; the four other kinds of receipt; a trade key; the two voided operations; a mint, a burn and a reduction;
    // the reasons for the end of an order; a refund to a sponsor.
    assert_eq!(covered_cases.borrow().len(), 30 + 4 + 2 + 4 + 1 + 2 + 3 + 7 + 1, "{covered_cases:?}");
    assert_eq!(digests.into_inner().map(|digest| digest.to_string()), RESULT_DIGESTS);
}
