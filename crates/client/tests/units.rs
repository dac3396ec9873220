//! Display units, and the listings that are built from them.

use jonquil_client::proposals::{AssetProposal, MarketProposal, Proposal, check_listings};
use jonquil_client::units::{Amount, Unit, Units};
use jonquil_exchange::{
    AssetDefinition, ChainParameters, ChainParametersQuery, MarketStatus, Parameters, Query,
    build_genesis_state,
};
use jonquil_types::testing::derive_account_key;

fn apply_proposal(current: &ChainParameters, proposal: &Proposal) -> anyhow::Result<ChainParameters> {
    let next = current.clone().apply_change(&proposal.build_change(current)?)?;
    check_listings(current, &next).map(|()| next)
}

fn build_asset(id: Option<&str>, symbol: &str, decimals: u8) -> AssetProposal {
    let definition = AssetDefinition { symbol: symbol.into(), decimals, issuer: None };
    AssetProposal { id: id.map(String::from), definition }
}

/// Lists `symbol` against USDC, which has 6 decimals.
fn list_market(symbol: &str, decimals: u8, tick: &str, lot: &str) -> anyhow::Result<ChainParameters> {
    let fee_account = derive_account_key(0, 0).get_public_key();
    let state =
        build_genesis_state(Parameters { asset_count: 1, market_count: 0, fee: 0, fee_account }, vec![])?;
    let (tick, lot) = (Some(tick.parse()?), Some(lot.parse()?));
    let proposal = Proposal {
        assets: vec![build_asset(Some("0"), "USDC", 6), build_asset(None, symbol, decimals)],
        markets: vec![MarketProposal { asset: symbol.into(), tick, lot, ..MarketProposal::default() }],
        ..Proposal::default()
    };
    apply_proposal(&ChainParametersQuery::default().read_state(&state)?, &proposal)
}

fn list_bitcoin() -> ChainParameters {
    list_market("BTC", 8, "0.10 USDC", "0.00001 BTC").unwrap()
}

#[track_caller]
fn assert_error<T: std::fmt::Debug>(result: Result<T, impl Into<anyhow::Error>>, expected: &str) {
    let message = format!("{:#}", result.map_err(Into::into).unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[test]
fn every_formatted_amount_converts_back() {
    let values = (0..20).map(|exponent| 10u64.pow(exponent)).flat_map(|power| [power - 1, power, power + 1]);
    for value in values.chain([u64::MAX]) {
        for decimals in -18..=36 {
            let unit = Unit { symbol: "1000PEPE", decimals };
            assert_eq!(unit.convert_amount(&unit.format_amount(value).parse().unwrap()), Ok(value));
        }
    }
    assert_eq!(
        Unit { symbol: "A", decimals: 38 }.format_number(u128::MAX),
        "3.40282366920938463463374607431768211455"
    );
}

#[test]
fn decimals_are_exact_and_integers_are_unchanged() {
    let units = Units::new(&list_bitcoin());
    assert_eq!(units.parse_amount(" 0.29  btc "), Ok((1, 29_000_000)));
    assert_eq!(units.parse_amount("18446744073709.551615000 USDC"), Ok((0, u64::MAX)));
    assert_eq!(units.parse_price(0, "65000.10 USDC"), Ok(65_000_100_000));
    assert_eq!(units.parse_quantity(0, "2 BTC"), Ok(200_000_000));
    assert_eq!(units.convert_amount(Some("BTC"), &"2".parse().unwrap()), Ok((1, 2)));
}

#[test]
fn ambiguous_or_inexact_input_is_refused() {
    for text in [
        "",
        "1.5",
        "1.000",
        "1,5 BTC",
        "1 000",
        "1 000 BTC",
        "1e3 BTC",
        "-1 BTC",
        "51INCH",
        "1. BTC",
        "1.2.3 BTC",
    ] {
        assert_error(text.parse::<Amount>(), &format!("found {text:?}"));
    }
    assert_error(serde_json::from_str::<Amount>("1.0"), "found \"1.0\"");
    let units = Units::new(&list_bitcoin());
    assert_error(units.parse_amount("0.000000001 BTC"), "not a multiple of 0.00000001 BTC");
    assert_error(units.parse_amount("18446744073709.551616 USDC"), "maximum, 18446744073709.551615 USDC");
    assert_error(units.parse_amount("1 ETH"), "no asset has the symbol \"ETH\"");
    assert_error(units.parse_price(0, "65000"), "found the integer 65000");
    assert_error(units.parse_price(0, "65000.15 USDC"), "not a multiple of 0.1 USDC");
    assert_error(units.parse_price(0, "0.5 BTC"), "expected a number of USDC");
    assert_error(units.parse_quantity(0, "0.000001 BTC"), "not a multiple of 0.00001 BTC");
    assert_error(units.find_market("USDC"), "USDC has no market");
}

#[test]
fn expensive_and_cheap_assets_trade_at_their_prices() {
    let cheap = list_market("PEPE", 4, "0.000000001 USDC", "1000 PEPE").unwrap();
    for (parameters, price, quantity, expected) in [
        (list_bitcoin(), "65000.10 USDC", "0.00001 BTC", "0.650001 USDC"),
        (cheap, "0.000010001 USDC", "3000 PEPE", "0.030003 USDC"),
    ] {
        let units = Units::new(&parameters);
        let (price, quantity) =
            (units.parse_price(0, price).unwrap(), units.parse_quantity(0, quantity).unwrap());
        let amount = parameters.markets[0].rules.compute_quote_amount(price, quantity);
        assert_eq!(units.describe_amount(0, amount), expected);
    }
}

#[test]
fn unusable_listing_names_decimals_that_fit() {
    for (tick, lot, max_decimals) in
        [("1", "1", 6), ("0.01 USDC", "0.0001 ETH", 10), ("0.000000001 USDC", "1000 ETH", 7)]
    {
        assert_error(list_market("ETH", 18, tick, lot), &format!("at most {max_decimals} decimals"));
        assert!(list_market("ETH", max_decimals + 1, tick, lot).is_err());
        list_market("ETH", max_decimals, tick, lot).unwrap();
    }
    assert_error(list_market("BTC", 8, "0.01 USDC", "0.00001 BTC"), "by 10, or give asset 0 7 decimals");
    assert_error(list_market("BTC", 8, "1 USDC", "1"), "lot: expected a number with a symbol");
    assert_error(list_market("BTC", 8, "1000000000 USDC", "1 BTC"), "overflows");
}

#[test]
fn listed_market_keeps_its_price_scale_also_when_closed() {
    let change_market = |current: &ChainParameters, tick: &str, status| {
        let (tick, lot) = (tick.parse().ok(), "10 BTC".parse().ok());
        let market = MarketProposal { asset: "BTC".into(), tick, lot, status, ..MarketProposal::default() };
        apply_proposal(current, &Proposal { markets: vec![market], ..Proposal::default() })
    };
    assert_error(change_market(&list_bitcoin(), "0.0000001 USDC", None), "cannot change to 1000000000");
    let closed = change_market(&list_bitcoin(), "0.001 USDC", Some(MarketStatus::Closed)).unwrap();
    assert_eq!(closed.markets[0].rules.price_scale, 100_000_000);
    assert_error(change_market(&closed, "0.0000001 USDC", None), "cannot change to 1000000000");
}
