//! A flood: the accounts of one client take turns to pay the merchants.

use std::ops::Range;

use super::Content;
use crate::Surge;
use crate::trace::TraceOperation;

pub(super) const FLOOD_ACCOUNT_COUNT: u32 = 500;

/// Returns evenly spaced transfers with their `at_us`.
pub(super) fn generate_flood(
    surge: Surge,
    accounts: Range<u32>,
    merchants: Range<u32>,
) -> impl Iterator<Item = (u64, Content)> {
    let rate = u64::from(surge.rate);
    let times_us = surge
        .get_seconds()
        .flat_map(move |second| (0..rate).map(move |index| second * 1_000_000 + index * 1_000_000 / rate));
    let build_transfer =
        |(account, to)| Content::new(account, TraceOperation::Transfer { to, asset: 0, amount: 1 });
    times_us.zip(accounts.cycle().zip(merchants.cycle()).map(build_transfer))
}
