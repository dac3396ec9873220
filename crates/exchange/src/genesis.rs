//! The parameters, the state of height 0 and the conservation check.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::State;
use jonquil_types::Address;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::schema::{
    BALANCE_TAG, Balance, DEPOSIT_KEY, InlineBytes, PARAMETERS_KEY, STATE_LIMITS_KEY, build_balance_key,
    concatenate_parts, encode_inline, get_key_suffix,
};
use crate::{AssetId, DecodeError, ParametersQuery, Query, StateLimits};

/// The asset of prices and of the fee.
pub const QUOTE_ASSET: AssetId = 0;
/// One range proof covers all balances of an account.
pub const MAX_ASSET_COUNT: u16 = jonquil_state::MAX_RANGE_ENTRIES as u16;

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Parameters {
    pub asset_count: u16,
    /// Every market has a lower number.
    pub market_count: u16,
    /// Charged in asset 0 for each transaction, also for one that fails.
    #[serde_as(as = "DisplayFromStr")]
    pub fee: u64,
    pub fee_account: Address,
}

/// A free balance at height 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Allocation {
    pub address: Address,
    pub asset: AssetId,
    pub amount: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisStateError {
    #[error(
        "expected market_count < asset_count <= {MAX_ASSET_COUNT}, \
         found market_count {market_count} and asset_count {asset_count}"
    )]
    InvalidCounts { asset_count: u16, market_count: u16 },
    #[error("{0} is a small-order key, which cannot own an account")]
    SmallOrderAddress(Address),
    #[error("the allocation to {address} names asset {asset}, which is not below asset_count")]
    UnknownAsset { address: Address, asset: AssetId },
    #[error("{address} has two allocations of asset {asset}")]
    DuplicateAllocation { address: Address, asset: AssetId },
    #[error(
        "{allocation_count} allocations fill the state; raise max_state_entries from {max_state_entries}"
    )]
    TooManyAllocations { allocation_count: u64, max_state_entries: u64 },
}

/// Returns the entries of the state at height 0 in ascending key order. `allocations` may have any order.
pub fn build_genesis_entries(
    parameters: Parameters,
    mut allocations: Vec<Allocation>,
) -> Result<impl Iterator<Item = (InlineBytes, InlineBytes)>, GenesisStateError> {
    let Parameters { asset_count, market_count, fee, fee_account } = parameters;
    if market_count >= asset_count || asset_count > MAX_ASSET_COUNT {
        return Err(GenesisStateError::InvalidCounts { asset_count, market_count });
    }
    if fee > 0 && fee_account.is_small_order() {
        return Err(GenesisStateError::SmallOrderAddress(fee_account));
    }
    allocations.sort_unstable();
    let mut previous = None;
    for &Allocation { address, asset, .. } in &allocations {
        if address.is_small_order() {
            return Err(GenesisStateError::SmallOrderAddress(address));
        } else if asset >= asset_count {
            return Err(GenesisStateError::UnknownAsset { address, asset });
        } else if previous.replace((address, asset)) == Some((address, asset)) {
            return Err(GenesisStateError::DuplicateAllocation { address, asset });
        }
    }
    let balances = allocations.into_iter().map(|Allocation { address, asset, amount }| {
        (build_balance_key(address, asset), Balance { free: amount.into(), held: 0 }.encode_value())
    });
    let parameters_entry = (PARAMETERS_KEY.iter().copied().collect(), encode_inline(&parameters));
    Ok(std::iter::once(parameters_entry).chain(balances))
}

pub fn build_genesis_state(
    parameters: Parameters,
    allocations: Vec<Allocation>,
) -> Result<State, GenesisStateError> {
    build_limited_genesis_state(parameters, StateLimits::DEFAULT, 0, allocations)
}

/// The default `limits` and a `deposit` of 0 have no entry, so they leave the state root and the chain ID unchanged.
pub fn build_limited_genesis_state(
    parameters: Parameters,
    limits: StateLimits,
    deposit: u64,
    allocations: Vec<Allocation>,
) -> Result<State, GenesisStateError> {
    let (allocation_count, max_state_entries) = (allocations.len() as u64, limits.max_state_entries);
    let limits_entry = (limits != StateLimits::DEFAULT)
        .then(|| (concatenate_parts(&[STATE_LIMITS_KEY]), encode_inline(&limits)));
    if allocation_count >= max_state_entries {
        return Err(GenesisStateError::TooManyAllocations { allocation_count, max_state_entries });
    }
    let deposit_entry = (deposit > 0).then(|| (concatenate_parts(&[DEPOSIT_KEY]), encode_inline(&deposit)));
    let mut entries = build_genesis_entries(parameters, allocations)?;
    let entries = entries.next().into_iter().chain(deposit_entry).chain(entries).chain(limits_entry);
    Ok(State::from_entries(entries).expect("the entries are ascending and within the size limits"))
}

/// Returns the sum of the free and held amounts of each asset, indexed by asset. It reads every balance.
pub fn compute_asset_totals(state: &State) -> Result<Vec<u128>, DecodeError> {
    let entries = state.iter_from(&[BALANCE_TAG]).take_while(|(key, _)| key[0] == BALANCE_TAG);
    sum_balances(ParametersQuery.read_state(state)?.asset_count, entries)
}

/// Returns the sum of the free and the held amount of each balance, by ascending address and asset.
pub fn iter_balances(state: &State) -> impl Iterator<Item = Result<(Address, AssetId, u128), DecodeError>> {
    state.iter_from(&[BALANCE_TAG]).take_while(|(key, _)| key[0] == BALANCE_TAG).map(|(key, value)| {
        let (_, address, asset): (u8, Address, [u8; 2]) = crate::schema::decode_value(key)?;
        let (Balance { free, held }, _) = Balance::decode_value(value)?;
        Ok((address, AssetId::from_be_bytes(asset), free + held))
    })
}

pub(crate) fn sum_balances<'a>(
    asset_count: u16,
    entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) -> Result<Vec<u128>, DecodeError> {
    let mut totals = vec![0; asset_count.into()];
    for (key, value) in entries {
        let asset = AssetId::from_be_bytes(get_key_suffix(key)?);
        let (Balance { free, held }, _) = Balance::decode_value(value)?;
        *totals.get_mut(usize::from(asset)).ok_or(DecodeError("state key"))? += free + held;
    }
    Ok(totals)
}
