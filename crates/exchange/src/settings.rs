//! The exchange's part of a parameter change.
//!
//! Any other change voids the approvals of a pending one. So settings that are valid for the parameters of their
//! epoch are still valid when they execute, unless they require an empty book that has since got an order.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{OverlayBuilder, State, VerifiedRange};
use jonquil_types::{Address, EventTopic, ParameterChange};

use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{
    ASSET_TAG, BLOCK_INTERVAL_KEY, DEPOSIT_KEY, MARKET_RULES_TAG, MARKET_TAG, PARAMETERS_KEY,
    STATE_LIMITS_KEY, STEP_FEE_KEY, SUPPLY_TAG, build_numbered_key, encode_inline,
};
use crate::{
    Asset, AssetDefinition, AssetId, ChainParameters, ChainParametersQuery, MAX_ASSET_COUNT, MAX_FEE_PPM,
    MAX_PRICE_SCALE, Market, MarketId, MarketRules, MarketSizes, MarketStatus, Query, RangeRequest,
};

/// From rules version 6 on, its events are the byte 1 if the block has ignored the settings of its change.
pub const IGNORED_SETTINGS_TOPIC: EventTopic = 4 << MarketId::BITS;
pub const MAX_SYMBOL_LENGTH: usize = 12;
/// One whole unit then still fits the 64 bits of an amount.
pub const MAX_DECIMALS: u8 = 18;

/// [`ParameterChange::settings`] is a sequence of these, without a count.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Setting {
    /// Adds the asset if its number is `asset_count`, and otherwise replaces its definition.
    Asset(AssetId, AssetDefinition),
    /// Lists the market, or changes its sizes. Its rules and open orders stay as they are.
    Market(MarketSizes),
    Fee(u64),
    FeeAccount(Address),
    MaxStateEntries(u64),
    MaxAccountOrders(u32),
    /// The deposit for each new state entry. Those that were paid keep their amount.
    Deposit(u64),
    /// Valid only in the change that lists the market.
    PriceScale(MarketId, u64),
    TradingFees {
        market: MarketId,
        maker_fee_ppm: i32,
        taker_fee_ppm: u32,
    },
    MarketStatus(MarketId, MarketStatus),
    StepFee(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingError {
    #[error("the settings of the parameter change do not decode")]
    Malformed,
    #[error(
        "expected a symbol of 1 to {MAX_SYMBOL_LENGTH} ASCII letters and digits with a letter, found {0:?}"
    )]
    InvalidSymbol(String),
    #[error("asset {0} already has the symbol {1}")]
    DuplicateSymbol(AssetId, String),
    #[error("expected at most {MAX_DECIMALS} decimals, found {0}")]
    TooManyDecimals(u8),
    #[error("asset {0} is neither an existing asset, nor the next one of at most {MAX_ASSET_COUNT}")]
    InvalidAsset(AssetId),
    #[error("market {0} would trade an asset that does not exist")]
    InvalidMarket(MarketId),
    #[error("{0} must be at least 1")]
    ZeroValue(&'static str),
    #[error("the {0} {1} is a small-order key, for which anyone can sign")]
    SmallOrderAddress(&'static str, Address),
    #[error("market {0} is not listed")]
    UnlistedMarket(MarketId),
    #[error("expected a price scale that is a power of ten up to {MAX_PRICE_SCALE}, found {0}")]
    InvalidPriceScale(u64),
    #[error("market {}: tick {} times lot {} is not a multiple of the price scale {}", .0.market, .0.tick_size, .0.lot_size, .0.rules.price_scale)]
    FractionalQuoteAmount(Market),
    #[error(
        "expected fees of at most {MAX_FEE_PPM} ppm and a rebate of at most the taker fee, \
         found a maker fee of {maker_fee_ppm} ppm and a taker fee of {taker_fee_ppm} ppm"
    )]
    InvalidTradingFees { maker_fee_ppm: i32, taker_fee_ppm: u32 },
    #[error(
        "market {0} has open orders, so it can neither change its scaled sizes nor reopen; \
         close it, and wait until its book is empty"
    )]
    BookNotEmpty(MarketId),
    #[error(
        "market {market} is listed with the price scale {old_scale}, which cannot change to {new_scale}, because \
         signed prices would change their meaning; choose a tick that it can express, or list a new asset"
    )]
    PriceScaleChanged { market: MarketId, old_scale: u64, new_scale: u64 },
    #[error(
        "asset {asset} has {old_decimals} decimals, which cannot change to {new_decimals}, because its past and signed \
         amounts would change their meaning; list a new asset"
    )]
    DecimalsChanged { asset: AssetId, old_decimals: u8, new_decimals: u8 },
}

impl Setting {
    /// Whether earlier rules cannot decode it.
    pub fn needs_version_5(&self) -> bool {
        matches!(
            self,
            Self::Deposit(_)
                | Self::PriceScale(..)
                | Self::TradingFees { .. }
                | Self::MarketStatus(..)
                | Self::StepFee(_)
        )
    }
}

pub fn encode_settings(settings: &[Setting]) -> Vec<u8> {
    settings.iter().flat_map(jonquil_types::encode_value).collect()
}

pub fn decode_settings(mut bytes: &[u8]) -> Result<Vec<Setting>, SettingError> {
    let settings = std::iter::from_fn(|| (!bytes.is_empty()).then(|| Setting::deserialize(&mut bytes)));
    settings.collect::<Result<_, _>>().map_err(|_| SettingError::Malformed)
}

fn check_market(market: &Market) -> Result<(), SettingError> {
    let MarketRules { price_scale, maker_fee_ppm, taker_fee_ppm, .. } = market.rules;
    let maker_fee_range = -i64::from(taker_fee_ppm)..=MAX_FEE_PPM.into();
    if !(1..=MAX_PRICE_SCALE).contains(&price_scale) || 10u64.pow(price_scale.ilog10()) != price_scale {
        Err(SettingError::InvalidPriceScale(price_scale))
    } else if !(u128::from(market.tick_size) * u128::from(market.lot_size)).is_multiple_of(price_scale.into())
    {
        Err(SettingError::FractionalQuoteAmount(*market))
    } else if taker_fee_ppm > MAX_FEE_PPM || !maker_fee_range.contains(&maker_fee_ppm.into()) {
        Err(SettingError::InvalidTradingFees { maker_fee_ppm, taker_fee_ppm })
    } else {
        Ok(())
    }
}

impl ChainParameters {
    /// Returns the parameters after `change`, whose settings apply in order.
    pub fn apply_change(mut self, change: &ParameterChange) -> Result<Self, SettingError> {
        for setting in decode_settings(&change.settings)? {
            match setting {
                Setting::Asset(asset, definition) => self.set_asset(asset, definition)?,
                Setting::Market(market) => self.set_market(market)?,
                Setting::PriceScale(market, scale) => self.get_rules_mut(market)?.price_scale = scale,
                Setting::TradingFees { market, maker_fee_ppm, taker_fee_ppm } => {
                    let rules = self.get_rules_mut(market)?;
                    *rules = MarketRules { maker_fee_ppm, taker_fee_ppm, ..*rules };
                }
                Setting::MarketStatus(market, status) => self.get_rules_mut(market)?.status = status,
                Setting::Fee(fee) => self.base.fee = fee,
                Setting::StepFee(step_fee) => self.step_fee = step_fee,
                Setting::Deposit(deposit) => self.deposit = deposit,
                Setting::FeeAccount(address) => self.base.fee_account = address,
                Setting::MaxStateEntries(0) => return Err(SettingError::ZeroValue("max_state_entries")),
                Setting::MaxStateEntries(count) => self.limits.max_state_entries = count,
                Setting::MaxAccountOrders(0) => return Err(SettingError::ZeroValue("max_account_orders")),
                Setting::MaxAccountOrders(count) => self.limits.max_account_orders = count,
            }
        }
        self.markets.iter().try_for_each(check_market)?;
        let has_fees = self.base.fee > 0
            || self.step_fee > 0
            || self.markets.iter().any(|market| market.rules.has_fees());
        if has_fees && self.base.fee_account.is_small_order() {
            return Err(SettingError::SmallOrderAddress("fee account", self.base.fee_account));
        }
        Ok(Self { block_interval: change.get_block_interval().unwrap_or(self.block_interval), ..self })
    }

    /// Orders do not sign the price scale, so a listed market keeps it in `new`.
    pub fn check_price_scales(&self, new: &Self) -> Result<(), SettingError> {
        self.markets.iter().try_for_each(|&Market { market, rules, .. }| {
            let old_scale = rules.price_scale;
            match new.find_market(market).map(|it| it.rules.price_scale).filter(|it| *it != old_scale) {
                Some(new_scale) => Err(SettingError::PriceScaleChanged { market, old_scale, new_scale }),
                None => Ok(()),
            }
        })
    }

    /// Amounts are stored and signed without their decimals, so an asset with a symbol keeps those in `new`.
    pub fn check_decimals(&self, new: &Self) -> Result<(), SettingError> {
        self.assets.iter().zip(&new.assets).try_for_each(|(old, new)| {
            let (old_decimals, new_decimals) = (old.definition.decimals, new.definition.decimals);
            if old.definition.symbol.is_empty() || old_decimals == new_decimals {
                return Ok(());
            }
            Err(SettingError::DecimalsChanged { asset: old.asset, old_decimals, new_decimals })
        })
    }

    /// Checks that the change to `new` alters the meaning of no signed or open order. A genesis has neither.
    pub fn check_listed_markets(
        &self,
        new: &Self,
        mut has_open_orders: impl FnMut(MarketId) -> bool,
    ) -> Result<(), SettingError> {
        self.check_price_scales(new)?;
        let is_blocked = |old: &&Market| {
            new.find_market(old.market).is_some_and(|new| old.requires_empty_book(new))
                && has_open_orders(old.market)
        };
        self.markets.iter().find(is_blocked).map_or(Ok(()), |old| Err(SettingError::BookNotEmpty(old.market)))
    }

    fn get_rules_mut(&mut self, market: MarketId) -> Result<&mut MarketRules, SettingError> {
        let index = self.search_market(market).map_err(|_| SettingError::UnlistedMarket(market))?;
        Ok(&mut self.markets[index].rules)
    }

    fn set_asset(&mut self, asset: AssetId, definition: AssetDefinition) -> Result<(), SettingError> {
        let AssetDefinition { ref symbol, decimals, issuer } = definition;
        let is_valid_symbol = symbol.len() <= MAX_SYMBOL_LENGTH
            && symbol.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && symbol.bytes().any(|byte| byte.is_ascii_alphabetic());
        if !is_valid_symbol {
            return Err(SettingError::InvalidSymbol(definition.symbol));
        } else if let Some(other) = self.find_asset(symbol).filter(|other| other.asset != asset) {
            return Err(SettingError::DuplicateSymbol(other.asset, other.definition.symbol.clone()));
        } else if decimals > MAX_DECIMALS {
            return Err(SettingError::TooManyDecimals(decimals));
        } else if let Some(issuer) = issuer.filter(|issuer| issuer.is_small_order()) {
            return Err(SettingError::SmallOrderAddress("issuer", issuer));
        }
        if asset == self.base.asset_count && asset < MAX_ASSET_COUNT {
            self.base.asset_count += 1;
            self.assets.push(Asset { asset, definition, supply: Some(0) });
        } else {
            self.assets.get_mut(usize::from(asset)).ok_or(SettingError::InvalidAsset(asset))?.definition =
                definition;
        }
        Ok(())
    }

    fn set_market(
        &mut self,
        MarketSizes { market, tick_size, lot_size }: MarketSizes,
    ) -> Result<(), SettingError> {
        if market >= self.base.asset_count - 1 {
            return Err(SettingError::InvalidMarket(market));
        } else if tick_size == 0 || lot_size == 0 {
            return Err(SettingError::ZeroValue("the tick size and the lot size"));
        }
        self.base.market_count = self.base.market_count.max(market + 1);
        match self.search_market(market) {
            Ok(index) => self.markets[index] = Market { tick_size, lot_size, ..self.markets[index] },
            Err(index) => self
                .markets
                .insert(index, Market { market, tick_size, lot_size, rules: MarketRules::default() }),
        }
        Ok(())
    }
}

/// Returns the genesis `state` with `settings`. Without any, its root stays the same.
pub fn apply_genesis_settings(state: State, settings: &[Setting]) -> Result<State, SettingError> {
    if settings.is_empty() {
        return Ok(state);
    }
    let mut overlay = OverlayBuilder::new(&state);
    let mut ledger = Ledger::new(&mut overlay);
    let old = ledger.read_chain_parameters();
    let change = ParameterChange { block_interval_us: None, settings: encode_settings(settings) };
    ledger.write_parameters(&old, &old.clone().apply_change(&change)?);
    let mut entries = Vec::new();
    for tag in 0..=MARKET_TAG {
        entries
            .extend(overlay.iter_prefix(&[tag], &[tag]).map(|(key, value)| (key.to_vec(), value.to_vec())));
    }
    Ok(State::from_entries(entries).expect(SCHEMA_INVARIANT))
}

impl Ledger<'_, '_> {
    /// Invalid settings, which only a quorum can have approved, are ignored as a whole. The block interval applies
    /// regardless, because consensus follows it. Returns whether the settings apply.
    pub(crate) fn change_parameters(&mut self, change: &ParameterChange) -> bool {
        if let Some(interval_us) = change.block_interval_us {
            self.put_entry(BLOCK_INTERVAL_KEY, &interval_us);
        }
        let old = self.read_chain_parameters();
        let Ok(new) = old.clone().apply_change(change) else { return false };
        let mut settings = decode_settings(&change.settings).into_iter().flatten();
        if (!self.has_version_5() && settings.any(|setting| setting.needs_version_5()))
            || (self.has_version_7() && old.check_decimals(&new).is_err())
            || old
                .check_listed_markets(&new, |market| !self.list_market_orders(market, 1).is_empty())
                .is_err()
        {
            return false;
        }
        self.write_parameters(&old, &new);
        true
    }

    fn write_parameters(&mut self, old: &ChainParameters, new: &ChainParameters) {
        for (key, amount) in [(DEPOSIT_KEY, new.deposit), (STEP_FEE_KEY, new.step_fee)] {
            self.overlay.update_value(key, |_| (amount > 0).then(|| amount.to_le_bytes()));
        }
        self.put_entry(PARAMETERS_KEY, &new.base);
        self.put_entry(STATE_LIMITS_KEY, &new.limits);
        for asset in new.assets.iter().filter(|it| old.assets.get(usize::from(it.asset)) != Some(it)) {
            self.put_entry(&build_numbered_key(ASSET_TAG, asset.asset), &asset.definition);
            if let Some(supply) = asset.supply {
                self.put_entry(&build_numbered_key(SUPPLY_TAG, asset.asset), &supply);
            }
        }
        // The listed markets overwrite their numbers among the new ones.
        for market in old.base.market_count..new.base.market_count {
            self.put_entry(
                &build_numbered_key(MARKET_TAG, market),
                &MarketSizes { market, tick_size: 0, lot_size: 0 },
            );
        }
        new.markets.iter().for_each(|market| self.write_market(market));
    }

    fn write_market(&mut self, listed @ &Market { market, rules, .. }: &Market) {
        self.put_entry(&build_numbered_key(MARKET_TAG, market), &listed.get_sizes());
        let value = (rules != MarketRules::default()).then(|| encode_inline(&rules));
        self.overlay.update_value(&build_numbered_key(MARKET_RULES_TAG, market), |_| value);
        if rules.status == MarketStatus::Closed {
            self.begin_closing(market)
        } else {
            self.end_closing(market)
        }
    }

    fn read_chain_parameters(&mut self) -> ChainParameters {
        let query = ChainParametersQuery::default();
        let read_prefix = |RangeRequest { range, .. }| {
            let entries = self.overlay.iter_prefix(&range.start, &range.start);
            VerifiedRange {
                entries: entries.map(|(key, value)| (key.into(), value.into())).collect(),
                is_complete: true,
            }
        };
        query
            .decode_ranges(&Vec::from_iter(query.get_ranges().into_iter().map(read_prefix)))
            .expect(SCHEMA_INVARIANT)
    }
}
