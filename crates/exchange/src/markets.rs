//! The rules of one market: its sizes, price scale, trading fees and status. See `journal/market-rules.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::execution::require_condition;
use crate::schema::LevelId;
use crate::{AssetId, FailureReason, FillFees, MarketId, QUOTE_ASSET, Side};

pub const MAX_PRICE_SCALE: u64 = 10u64.pow(18);
/// Limit on the fee of each side, in parts per million.
pub const MAX_FEE_PPM: u32 = 100_000;
const PPM_DIVISOR: u128 = 1_000_000;

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Market {
    pub market: MarketId,
    /// The price of a new order is a multiple of it.
    #[serde_as(as = "DisplayFromStr")]
    pub tick_size: u64,
    /// The quantity of a new or reduced order is a multiple of it.
    #[serde_as(as = "DisplayFromStr")]
    pub lot_size: u64,
    #[serde(flatten)]
    pub rules: MarketRules,
}

/// The fields of a [`Market`] that its listing sets. In the state, sizes of 0 mark a number without a market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarketSizes {
    pub market: MarketId,
    pub tick_size: u64,
    pub lot_size: u64,
}

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct MarketRules {
    /// A price is the amount of asset 0 for this quantity. It is a power of ten that divides `tick_size * lot_size`.
    #[serde_as(as = "DisplayFromStr")]
    pub price_scale: u64,
    /// Parts per million of what the maker receives. A negative value is a rebate, of what the taker receives.
    pub maker_fee_ppm: i32,
    /// Parts per million of what the taker receives.
    pub taker_fee_ppm: u32,
    pub status: MarketStatus,
}

/// Every status admits cancels and reductions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarketStatus {
    Active,
    /// Admits only post-only orders and replacements, so nothing trades.
    PostOnly,
    /// Admits no order or replacement.
    CancelOnly,
    /// As `CancelOnly`, and the following blocks cancel the open orders.
    Closed,
}

impl Default for MarketRules {
    fn default() -> Self {
        Self { price_scale: 1, maker_fee_ppm: 0, taker_fee_ppm: 0, status: MarketStatus::Active }
    }
}

impl Market {
    /// Combines the state's entries for a `market` below `market_count`. A market of the genesis has neither.
    pub(crate) fn from_entries(
        market: MarketId,
        sizes: Option<MarketSizes>,
        rules: Option<MarketRules>,
    ) -> Option<Self> {
        let (tick_size, lot_size) = sizes.map_or((1, 1), |sizes| (sizes.tick_size, sizes.lot_size));
        (tick_size > 0).then(|| Self { market, tick_size, lot_size, rules: rules.unwrap_or_default() })
    }

    pub fn get_sizes(&self) -> MarketSizes {
        MarketSizes { market: self.market, tick_size: self.tick_size, lot_size: self.lot_size }
    }

    /// Whether the change to `new` would round the fills of an open order, or revive it.
    pub fn requires_empty_book(&self, new: &Self) -> bool {
        (self.rules.price_scale > 1 && self.get_sizes() != new.get_sizes())
            || (self.rules.status == MarketStatus::Closed && new.rules.status != MarketStatus::Closed)
    }
}

impl MarketRules {
    /// Returns the amount of asset 0 for `quantity` at `price`. It is exact for multiples of the tick and the lot.
    pub fn compute_quote_amount(&self, price: u64, quantity: u64) -> u128 {
        let product = u128::from(price) * u128::from(quantity);
        // A division of 128 bits is a library call.
        if self.price_scale > 1 { product / u128::from(self.price_scale) } else { product }
    }

    /// Returns the asset and the amount that `quantity` holds at `level`.
    pub(crate) fn compute_hold(&self, level: LevelId, quantity: u64) -> (AssetId, u128) {
        match level.side {
            Side::Buy => (QUOTE_ASSET, self.compute_quote_amount(level.price, quantity)),
            Side::Sell => (level.get_held_asset(), quantity.into()),
        }
    }

    pub(crate) fn has_fees(&self) -> bool {
        self.maker_fee_ppm != 0 || self.taker_fee_ppm != 0
    }

    /// The amounts are what each side of one fill receives before its fee. Fees round up and the rebate down, so
    /// splitting a fill never lowers a fee or raises a rebate.
    pub(crate) fn compute_fees(&self, taker_amount: u128, maker_amount: u128) -> FillFees {
        if !self.has_fees() {
            return FillFees::default();
        }
        let compute_fee = |amount: u128, ppm: u32| (amount * u128::from(ppm)).div_ceil(PPM_DIVISOR) as u64;
        let rebate_ppm = u128::from(self.maker_fee_ppm.min(0).unsigned_abs());
        FillFees {
            taker_fee: compute_fee(taker_amount, self.taker_fee_ppm),
            maker_fee: compute_fee(maker_amount, self.maker_fee_ppm.max(0).unsigned_abs()),
            maker_rebate: (taker_amount * rebate_ppm / PPM_DIVISOR) as u64,
        }
    }
}

impl MarketStatus {
    pub(crate) fn check_new_order(self, may_cross: bool) -> Result<(), FailureReason> {
        match self {
            Self::Active => Ok(()),
            Self::PostOnly => require_condition(!may_cross, FailureReason::MarketPostOnly),
            Self::CancelOnly => Err(FailureReason::MarketCancelOnly),
            Self::Closed => Err(FailureReason::MarketClosed),
        }
    }
}

impl Side {
    /// Returns the asset that an order of this side in `market` pays with.
    pub fn get_paid_asset(self, market: MarketId) -> AssetId {
        match self {
            Self::Buy => QUOTE_ASSET,
            Self::Sell => market + 1,
        }
    }
}
