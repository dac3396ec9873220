//! Symbols and exact decimal amounts, for every client. The chain itself has only numbers and integers.
//!
//! A number with a symbol is in display units, and one without is the chain's integer. Nothing is rounded, and any
//! other form is refused. See `journal/display-units.md`.

use std::fmt::{self, Display};
use std::str::FromStr;

use jonquil_exchange::{AssetId, ChainParameters, Market, MarketId, QUOTE_ASSET};
use serde::{Deserialize, Deserializer, de};

use crate::{Client, ClientError};

/// Longer than any amount that fits 64 bits in any unit.
const MAX_TEXT_LENGTH: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum UnitError {
    #[error(
        "expected an integer of the smallest unit, or digits with an optional decimal point, a space and a symbol \
         as in \"1.5 BTC\", found {0:?}"
    )]
    Malformed(String),
    #[error("no asset has the symbol {0:?}")]
    UnknownSymbol(String),
    #[error("{0} has no market")]
    UnknownMarket(String),
    #[error("expected a number with a symbol, as in \"1.5 BTC\", found the integer {0}")]
    MissingSymbol(u64),
    #[error("expected a number of {expected}, found \"{amount}\"")]
    WrongSymbol { amount: Amount, expected: String },
    #[error("expected an integer, because the asset has no symbol, found \"{0}\"")]
    UndefinedAsset(Amount),
    #[error("\"{amount}\" is not a multiple of {step}")]
    Inexact { amount: Amount, step: String },
    #[error("\"{amount}\" exceeds the maximum, {maximum}")]
    TooLarge { amount: String, maximum: String },
}

/// An amount, price or quantity as a user writes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Amount {
    /// The value that the chain stores.
    Integer(u64),
    Decimal(DecimalAmount),
}

/// A number of whole units with their symbol, such as `1.5 BTC`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecimalAmount {
    /// ASCII digits with at most one decimal point.
    number: String,
    symbol: String,
}

/// The display unit of one kind of integer: the integer is the displayed number times 10^`decimals`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unit<'a> {
    /// Empty if an asset is undefined. Its integers are then displayed unchanged.
    pub symbol: &'a str,
    /// Negative for a price whose integer 1 is worth 10 or more whole units.
    pub decimals: i32,
}

/// The symbols, decimals and market sizes of one epoch. The default has none, and converts only integers.
#[derive(Clone, Debug, Default)]
pub struct Units {
    /// The symbol and the decimals, indexed by asset.
    assets: Vec<(String, u8)>,
    markets: Vec<Market>,
}

impl UnitError {
    /// Whether the [`Units`] lack an asset or a market, as their default lacks all.
    pub fn is_lookup_failure(&self) -> bool {
        matches!(self, Self::UnknownSymbol(_) | Self::UnknownMarket(_) | Self::UndefinedAsset(_))
    }
}

impl FromStr for Amount {
    type Err = UnitError;

    fn from_str(text: &str) -> Result<Self, UnitError> {
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        let build_error = || UnitError::Malformed(text.chars().take(MAX_TEXT_LENGTH).collect());
        if text.len() > MAX_TEXT_LENGTH {
            return Err(build_error());
        }
        // The space is required because a symbol can start with digits, as 1000PEPE does.
        match *Vec::from_iter(text.strip_prefix('+').unwrap_or(text).split_whitespace()) {
            [number] if is_digits(number) => (number.parse().map(Self::Integer))
                .map_err(|_| UnitError::TooLarge { amount: number.into(), maximum: u64::MAX.to_string() }),
            [number, symbol] if number.splitn(2, '.').all(is_digits) && !is_digits(symbol) => {
                let amount = DecimalAmount { number: number.into(), symbol: symbol.into() };
                let is_symbol = symbol.bytes().all(|byte| byte.is_ascii_alphanumeric());
                is_symbol.then_some(Self::Decimal(amount)).ok_or_else(build_error)
            }
            _ => Err(build_error()),
        }
    }
}

impl Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(value) => value.fmt(formatter),
            Self::Decimal(DecimalAmount { number, symbol }) => write!(formatter, "{number} {symbol}"),
        }
    }
}

/// Accepts an integer or a string. A float has already lost digits.
impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = serde_json::Value::deserialize(deserializer)?;
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse).map_err(de::Error::custom)
    }
}

impl Amount {
    pub fn get_symbol(&self) -> Option<&str> {
        match self {
            Self::Integer(_) => None,
            Self::Decimal(amount) => Some(&amount.symbol),
        }
    }

    /// Refuses an integer. Beside a value in display units, it was most likely meant in display units too.
    pub fn require_symbol(&self) -> Result<&Self, UnitError> {
        match *self {
            Self::Integer(value) => Err(UnitError::MissingSymbol(value)),
            Self::Decimal(_) => Ok(self),
        }
    }
}

impl DecimalAmount {
    /// Returns the digits without trailing zeros, and the power of ten that multiplies them.
    pub(crate) fn split_exponent(&self) -> (String, i32) {
        let (whole, fraction) = self.number.split_once('.').unwrap_or((&self.number, ""));
        let digits = [whole, fraction].concat().trim_end_matches('0').to_owned();
        let exponent = whole.len() as i32 - digits.len() as i32;
        (digits, exponent)
    }
}

impl Unit<'_> {
    pub fn convert_amount(self, amount: &Amount) -> Result<u64, UnitError> {
        self.convert_multiple(amount, 1)
    }

    /// A decimal `amount` must be a multiple of the integer `step`. An integer is left to the chain's checks.
    fn convert_multiple(self, amount: &Amount, step: u64) -> Result<u64, UnitError> {
        let (digits, exponent) = match amount {
            Amount::Integer(value) => return Ok(*value),
            _ if self.symbol.is_empty() => return Err(UnitError::UndefinedAsset(amount.clone())),
            Amount::Decimal(it) if it.symbol.eq_ignore_ascii_case(self.symbol) => it.split_exponent(),
            _ => return Err(UnitError::WrongSymbol { amount: amount.clone(), expected: self.symbol.into() }),
        };
        if digits.is_empty() {
            return Ok(0);
        }
        let build_inexact_error =
            || UnitError::Inexact { amount: amount.clone(), step: self.format_amount(step) };
        let zero_count = usize::try_from(exponent + self.decimals).map_err(|_| build_inexact_error())?;
        let value: u64 = (digits + &"0".repeat(zero_count)).parse().map_err(|_| UnitError::TooLarge {
            amount: amount.to_string(),
            maximum: self.format_amount(u64::MAX),
        })?;
        value.is_multiple_of(step).then_some(value).ok_or_else(build_inexact_error)
    }

    /// Returns the exact number of display units, without an exponent or trailing zeros in its fraction.
    pub fn format_number(self, value: impl Into<u128>) -> String {
        let (value, shift) = (value.into(), self.decimals.unsigned_abs() as usize);
        if self.decimals < 0 && value > 0 {
            return format!("{value}{}", "0".repeat(shift));
        }
        let digits = format!("{value:00$}", shift + 1);
        let (whole, fraction) = digits.split_at(digits.len() - shift);
        format!("{whole}.{}", fraction.trim_end_matches('0')).trim_end_matches('.').to_owned()
    }

    /// Returns a text that [`Self::convert_amount`] maps back to `value`.
    pub fn format_amount(self, value: impl Into<u128>) -> String {
        format!("{} {}", self.format_number(value), self.symbol).trim_end().to_owned()
    }
}

impl Units {
    pub fn new(parameters: &ChainParameters) -> Self {
        let definitions = parameters.assets.iter().map(|asset| &asset.definition);
        Self {
            assets: definitions.map(|it| (it.symbol.clone(), it.decimals)).collect(),
            markets: parameters.markets.clone(),
        }
    }

    /// `name` is a number, which is not checked, or a symbol in any case.
    pub fn find_asset(&self, name: &str) -> Result<AssetId, UnitError> {
        let has_name = |(symbol, _): &(String, u8)| !name.is_empty() && symbol.eq_ignore_ascii_case(name);
        let asset = name.parse().ok().or_else(|| self.assets.iter().position(has_name)?.try_into().ok());
        asset.ok_or_else(|| UnitError::UnknownSymbol(name.chars().take(MAX_TEXT_LENGTH).collect()))
    }

    /// `name` is a number, which is not checked, or the symbol of the traded asset.
    pub fn find_market(&self, name: &str) -> Result<MarketId, UnitError> {
        name.parse().or_else(|_| {
            let market = self.find_asset(name)?.checked_sub(1).and_then(|market| self.get_market(market));
            market.map(|it| it.market).ok_or_else(|| UnitError::UnknownMarket(name.into()))
        })
    }

    fn get_market(&self, market: MarketId) -> Option<&Market> {
        self.markets.binary_search_by_key(&market, |it| it.market).ok().map(|index| &self.markets[index])
    }

    pub fn get_asset_unit(&self, asset: AssetId) -> Unit<'_> {
        let definition = self.assets.get(usize::from(asset));
        definition.map(|(symbol, decimals)| Unit { symbol, decimals: (*decimals).into() }).unwrap_or_default()
    }

    pub fn get_quantity_unit(&self, market: MarketId) -> Unit<'_> {
        self.get_asset_unit(market.saturating_add(1))
    }

    /// Whole units of asset 0 for one whole unit of the traded asset.
    pub fn get_price_unit(&self, market: MarketId) -> Unit<'_> {
        let build_unit = |it: &Market| self.build_price_unit(market, it.rules.price_scale.ilog10());
        self.get_market(market).map(build_unit).unwrap_or_default()
    }

    pub(crate) fn build_price_unit(&self, market: MarketId, scale_exponent: u32) -> Unit<'_> {
        let (quote, base) = (self.get_asset_unit(QUOTE_ASSET), self.get_quantity_unit(market));
        if quote.symbol.is_empty() || base.symbol.is_empty() {
            return Unit::default();
        }
        Unit { symbol: quote.symbol, decimals: scale_exponent as i32 + quote.decimals - base.decimals }
    }

    /// Returns the asset and the integer of a text such as `1.5 BTC`.
    pub fn parse_amount(&self, text: &str) -> Result<(AssetId, u64), UnitError> {
        self.convert_amount(None, text.parse::<Amount>()?.require_symbol()?)
    }

    /// Converts a text such as `65000.10 USDC`, which must be a multiple of the tick.
    pub fn parse_price(&self, market: MarketId, text: &str) -> Result<u64, UnitError> {
        self.convert_price(market, text.parse::<Amount>()?.require_symbol()?)
    }

    /// Converts a text such as `0.5 BTC`, which must be a multiple of the lot.
    pub fn parse_quantity(&self, market: MarketId, text: &str) -> Result<u64, UnitError> {
        self.convert_quantity(market, text.parse::<Amount>()?.require_symbol()?)
    }

    /// Without `asset_name`, the asset is that of the symbol in `amount`, or else asset 0.
    pub fn convert_amount(
        &self,
        asset_name: Option<&str>,
        amount: &Amount,
    ) -> Result<(AssetId, u64), UnitError> {
        let asset =
            asset_name.or(amount.get_symbol()).map_or(Ok(QUOTE_ASSET), |name| self.find_asset(name))?;
        Ok((asset, self.get_asset_unit(asset).convert_amount(amount)?))
    }

    pub fn convert_price(&self, market: MarketId, price: &Amount) -> Result<u64, UnitError> {
        self.get_price_unit(market).convert_multiple(price, self.get_sizes(market, price)?.0)
    }

    pub fn convert_quantity(&self, market: MarketId, quantity: &Amount) -> Result<u64, UnitError> {
        self.get_quantity_unit(market).convert_multiple(quantity, self.get_sizes(market, quantity)?.1)
    }

    /// Returns the tick and the lot. Only a decimal `amount` requires a listed market.
    fn get_sizes(&self, market: MarketId, amount: &Amount) -> Result<(u64, u64), UnitError> {
        match (self.get_market(market), amount) {
            (Some(it), _) => Ok((it.tick_size, it.lot_size)),
            (None, Amount::Integer(_)) => Ok((1, 1)),
            (None, _) => Err(UnitError::UnknownMarket(format!("asset {}", u32::from(market) + 1))),
        }
    }

    /// Returns `1.5 BTC`, or `150 of asset 3` for an asset without a symbol.
    pub fn describe_amount(&self, asset: AssetId, amount: impl Into<u128>) -> String {
        match self.get_asset_unit(asset) {
            Unit { symbol: "", .. } => format!("{} of asset {asset}", amount.into()),
            unit => unit.format_amount(amount),
        }
    }
}

impl Client {
    /// Returns the units of the latest verified parameters. Read them again after a parameter change.
    pub async fn get_units(&self) -> Result<Units, ClientError> {
        Ok(Units::new(&self.get_parameters().await?.value))
    }
}
