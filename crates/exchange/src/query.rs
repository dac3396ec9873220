//! Reads as pure pairs: the key ranges of a query, and the decoding of their entries.
//!
//! A server calls [`Query::prove_answer`] and a client calls [`Query::verify_answer`] on its own copy
//! of the query, so both derive the same ranges.

use jonquil_state::{
    KeyRange, MAX_RANGE_ENTRIES, ProofError, RangeProof, State, VerifiedRange, verify_range_proof,
};
use jonquil_types::{Address, Hash};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::schema::{
    Balance, Level, LevelId, Order, PARAMETERS_KEY, build_balance_prefix, build_level_prefix,
    build_order_key, build_order_prefix, decode_value, get_key_suffix,
};
use crate::{AssetId, DecodeError, MAX_ASSET_COUNT, MarketId, OrderId, Parameters, Side, TimeInForce};

/// A larger `depth` or `limit` is reduced to this, and the answer shows that there is more.
pub const MAX_QUERY_LIMIT: u32 = 1000;

/// The first `limit` entries of `range`. They have one proof for each `MAX_RANGE_ENTRIES`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeRequest {
    pub range: KeyRange,
    pub limit: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    #[error("expected {expected} range proofs, found {found}")]
    ProofCount { expected: usize, found: usize },
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl RangeRequest {
    /// Returns the request for the entries that follow a full proof, which ends with `last_key`.
    fn build_rest(&self, last_key: &[u8]) -> Self {
        let range = KeyRange { start: [last_key, &[0]].concat(), end: self.range.end.clone() };
        Self { range, limit: self.limit - MAX_RANGE_ENTRIES }
    }

    /// Returns the request for the entries of `state` that the first proof omits, if there are any.
    fn find_rest(&self, state: &State) -> Option<Self> {
        let entries = (self.limit > MAX_RANGE_ENTRIES).then(|| state.iter_from(&self.range.start))?;
        let mut keys = entries.map(|(key, _)| key).take_while(|key| self.range.contains_key(key));
        let last_key = keys.nth(MAX_RANGE_ENTRIES - 1)?;
        keys.next().map(|_| self.build_rest(last_key))
    }
}

pub trait Query {
    type Answer;

    fn get_ranges(&self) -> Vec<RangeRequest>;

    /// `ranges` has one element for each element of [`Query::get_ranges`].
    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<Self::Answer, DecodeError>;

    /// Answers from a trusted state, without a proof.
    fn read_state(&self, state: &State) -> Result<Self::Answer, DecodeError> {
        let read_range = |RangeRequest { range, limit }| {
            let mut matches = state.iter_from(&range.start).take_while(|(key, _)| range.contains_key(key));
            let selected = matches.by_ref().take(limit);
            let entries: Vec<_> = selected.map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
            VerifiedRange { entries, is_complete: matches.next().is_none() }
        };
        self.decode_ranges(&self.get_ranges().into_iter().map(read_range).collect::<Vec<_>>())
    }

    fn prove_answer(&self, state: &State) -> Vec<RangeProof> {
        let list_parts =
            |request| std::iter::successors(Some(request), |part: &RangeRequest| part.find_rest(state));
        let parts = self.get_ranges().into_iter().flat_map(list_parts);
        parts.map(|part| state.prove_range(&part.range, part.limit)).collect()
    }

    /// Returns the answer in the state with `state_root`. `proofs` is untrusted.
    fn verify_answer(&self, state_root: Hash, proofs: &[RangeProof]) -> Result<Self::Answer, QueryError> {
        let (mut proof_count, found) = (0, proofs.len());
        let mut verify_part = |RangeRequest { range, limit }: &RangeRequest| {
            proof_count += 1;
            let proof =
                proofs.get(proof_count - 1).ok_or(QueryError::ProofCount { expected: proof_count, found })?;
            Ok::<_, QueryError>(verify_range_proof(state_root, range, *limit, proof)?)
        };
        let mut ranges = Vec::new();
        for mut request in self.get_ranges() {
            let mut range = verify_part(&request)?;
            while !range.is_complete
                && request.limit > MAX_RANGE_ENTRIES
                && let Some((last_key, _)) = range.entries.last()
            {
                request = request.build_rest(last_key);
                let VerifiedRange { entries, is_complete } = verify_part(&request)?;
                range.entries.extend(entries);
                range.is_complete = is_complete;
            }
            ranges.push(range);
        }
        if proof_count != found {
            return Err(QueryError::ProofCount { expected: proof_count, found });
        }
        Ok(self.decode_ranges(&ranges)?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParametersQuery;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountQuery {
    pub address: Address,
}

/// The best `depth` price levels of each side. The caller checks that `market` exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderBookQuery {
    pub market: MarketId,
    pub depth: u32,
}

/// Up to `limit` open orders of an account in all markets, by ascending order ID.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OpenOrdersQuery {
    pub address: Address,
    /// Exclusive: the last order ID of the previous page.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub after_order_id: Option<OrderId>,
    pub limit: u32,
}

/// [`OpenOrdersQuery`] without its limit. One answer gives the list of one height, which pages cannot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AllOpenOrdersQuery(pub OpenOrdersQuery);

/// Lists each asset that the account holds, asset 0 once it has any history, and possibly empty balances.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub address: Address,
    /// The balances are sorted by ascending asset.
    pub balances: Vec<AssetBalance>,
}

#[serde_as]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssetBalance {
    pub asset: AssetId,
    #[serde_as(as = "DisplayFromStr")]
    pub free: u128,
    /// Held by open orders, and for asset 0 also as deposits.
    #[serde_as(as = "DisplayFromStr")]
    pub held: u128,
}

/// Each side starts at its best price.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OrderBook {
    pub market: MarketId,
    pub bids: Vec<PriceLevel>,
    pub asks: Vec<PriceLevel>,
    pub has_more_bids: bool,
    pub has_more_asks: bool,
}

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PriceLevel {
    #[serde_as(as = "DisplayFromStr")]
    pub price: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub quantity: u128,
    pub order_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OpenOrders {
    pub orders: Vec<OpenOrder>,
    pub has_more: bool,
}

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct OpenOrder {
    #[serde_as(as = "DisplayFromStr")]
    pub order_id: OrderId,
    pub market: MarketId,
    pub side: Side,
    #[serde_as(as = "DisplayFromStr")]
    pub price: u64,
    /// The unfilled quantity.
    #[serde_as(as = "DisplayFromStr")]
    pub quantity: u64,
    pub time_in_force: TimeInForce,
}

impl Account {
    /// Returns zero amounts for an asset without a balance.
    pub fn get_balance(&self, asset: AssetId) -> AssetBalance {
        let balance = self.balances.iter().find(|balance| balance.asset == asset);
        balance.copied().unwrap_or(AssetBalance { asset, free: 0, held: 0 })
    }
}

pub(crate) fn decode_entries<T>(
    range: &VerifiedRange,
    decode_entry: impl Fn(&[u8], &[u8]) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    range.entries.iter().map(|(key, value)| decode_entry(key, value)).collect()
}

impl Query for ParametersQuery {
    type Answer = Parameters;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        vec![RangeRequest { range: KeyRange::for_key(PARAMETERS_KEY), limit: 1 }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<Parameters, DecodeError> {
        decode_value(&ranges[0].entries.first().ok_or(DecodeError("state: it has no parameters"))?.1)
    }
}

impl Query for AccountQuery {
    type Answer = Account;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        let range = KeyRange::for_prefix(&build_balance_prefix(self.address));
        vec![RangeRequest { range, limit: MAX_ASSET_COUNT.into() }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<Account, DecodeError> {
        let balances = decode_entries(&ranges[0], |key, value| {
            let (Balance { free, held }, _) = Balance::decode_value(value)?;
            Ok(AssetBalance { asset: AssetId::from_be_bytes(get_key_suffix(key)?), free, held })
        })?;
        Ok(Account { address: self.address, balances })
    }
}

impl Query for OrderBookQuery {
    type Answer = OrderBook;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        let build_request = |side| RangeRequest {
            range: KeyRange::for_prefix(&build_level_prefix(self.market, side)),
            limit: self.depth.min(MAX_QUERY_LIMIT) as usize,
        };
        vec![build_request(Side::Buy), build_request(Side::Sell)]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<OrderBook, DecodeError> {
        let decode_side = |range| {
            decode_entries(range, |key, value| {
                let Level { quantity, order_count, .. } = decode_value(value)?;
                Ok(PriceLevel { price: LevelId::decode_key(key)?.price, quantity, order_count })
            })
        };
        Ok(OrderBook {
            market: self.market,
            bids: decode_side(&ranges[0])?,
            asks: decode_side(&ranges[1])?,
            has_more_bids: !ranges[0].is_complete,
            has_more_asks: !ranges[1].is_complete,
        })
    }
}

impl Query for AllOpenOrdersQuery {
    type Answer = OpenOrders;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        let remove_limit = |request| RangeRequest { limit: u32::MAX as usize, ..request };
        self.0.get_ranges().into_iter().map(remove_limit).collect()
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<OpenOrders, DecodeError> {
        self.0.decode_ranges(ranges)
    }
}

impl Query for OpenOrdersQuery {
    type Answer = OpenOrders;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        let mut range = KeyRange::for_prefix(&build_order_prefix(self.address));
        if let Some(order_id) = self.after_order_id {
            range.start = [build_order_key(self.address, order_id).as_slice(), &[0]].concat();
        }
        vec![RangeRequest { range, limit: self.limit.min(MAX_QUERY_LIMIT) as usize }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<OpenOrders, DecodeError> {
        Ok(OpenOrders {
            orders: decode_entries(&ranges[0], decode_open_order)?,
            has_more: !ranges[0].is_complete,
        })
    }
}

pub(crate) fn decode_open_order(key: &[u8], value: &[u8]) -> Result<OpenOrder, DecodeError> {
    let Order { level: LevelId { market, side, price }, quantity, time_in_force, .. } = decode_value(value)?;
    let order_id = OrderId::from_be_bytes(get_key_suffix(key)?);
    Ok(OpenOrder { order_id, market, side, price, quantity, time_in_force })
}
