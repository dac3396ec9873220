//! The price scale, the trading fees and the status of a market.

mod support;

use jonquil_exchange::*;
use jonquil_types::RulesVersion;
use support::*;

const USDC: u64 = 1_000_000;
const BTC: u64 = 100_000_000;
/// A tick of 0.10 USDC and a lot of 0.00001 BTC.
const BTC_LISTING: [Setting; 2] = [
    Setting::Market(MarketSizes { market: 0, tick_size: USDC / 10, lot_size: 1000 }),
    Setting::PriceScale(0, BTC),
];

fn build_fees(maker_fee_ppm: i32, taker_fee_ppm: u32) -> Setting {
    Setting::TradingFees { market: 0, maker_fee_ppm, taker_fee_ppm }
}

/// Returns `(free, held)` of assets 0 and 1.
fn read_balances(chain: &Chain, account: u64) -> [(u64, u64); 2] {
    let account = chain.run_query(AccountQuery { address: get_address(account) });
    [0, 1].map(|asset| account.get_balance(asset)).map(|it| (it.free as u64, it.held as u64))
}

fn read_market(chain: &Chain) -> Market {
    chain.run_query(ChainParametersQuery::default()).markets[0]
}

#[test]
fn scaled_trade_pays_the_fee_and_the_rebate_in_the_asset_that_the_taker_receives() {
    let mut chain = Chain::new(0, [(1, 0, 1_000_000 * USDC), (2, 1, 10 * BTC)]).with_settings(&BTC_LISTING);
    chain.commit_settings(&[build_fees(-100, 500)]);
    // The product of the price and the quantity exceeds 64 bits.
    let price = 50_000 * USDC + USDC / 10;
    let receipts = chain.commit_operations([
        (1, build_order(1, Side::Buy, price, 10 * BTC)),
        (2, build_order(1, Side::Sell, price, BTC)),
    ]);
    let fees = FillFees { taker_fee: 25_000_050, maker_fee: 0, maker_rebate: 5_000_010 };
    assert_eq!((receipts[1].get_fills()[0].fees, chain.verify_events(0).trades[0].fees), (fees, fees));
    assert_eq!(serde_json::from_value::<Receipt>(serde_json::json!(receipts[1])).unwrap(), receipts[1]);
    assert_eq!(read_balances(&chain, 0), [(20_000_040, 0), (0, 0)]);
    assert_eq!(read_balances(&chain, 1), [(500_004_000_010, 9 * price), (BTC, 0)]);
    assert_eq!(read_balances(&chain, 2), [(49_975_099_950, 0), (9 * BTC, 0)]);
}

#[test]
fn splitting_a_fill_gains_neither_side_anything() {
    for maker_fee_ppm in [-700, -1, 0, 333] {
        let trade_parts = |part_count: u64| {
            let mut chain = Chain::new(0, [(1, 0, 1_000_000), (2, 1, 5040)]);
            chain.commit_settings(&[build_fees(maker_fee_ppm, 700)]);
            chain.commit_operations([(1, build_order(0, Side::Buy, 13, 5040))]);
            chain.commit_operations(
                (0..part_count).map(|id| (2, build_order(id, Side::Sell, 13, 5040 / part_count))),
            );
            [1, 2].map(|account| read_balances(&chain, account)).concat()
        };
        let whole = trade_parts(1);
        for part_count in [2, 7, 60, 5040] {
            assert!(trade_parts(part_count).iter().zip(&whole).all(|(split, whole)| split <= whole));
        }
    }
}

#[test]
fn invalid_market_setting_names_its_value_and_changes_nothing() {
    let mut chain = Chain::new(0, [(1, 0, 100)]);
    let parameters = chain.run_query(ChainParametersQuery::default());
    for (setting, expected) in [
        (Setting::PriceScale(0, 0), "found 0"),
        (Setting::PriceScale(0, 20), "found 20"),
        (Setting::PriceScale(0, 10), "tick 1 times lot 1 is not a multiple of the price scale 10"),
        (Setting::MarketStatus(2, MarketStatus::Closed), "market 2 is not listed"),
        (build_fees(-6, 5), "maker fee of -6 ppm"),
        (build_fees(0, MAX_FEE_PPM + 1), "taker fee of 100001 ppm"),
    ] {
        let settings = [setting];
        let error = parameters.clone().apply_change(&build_parameter_change(&settings)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        chain.commit_settings(&settings);
        assert_eq!(read_market(&chain), parameters.markets[0]);
    }
}

#[test]
fn listing_sets_a_scale_from_rules_version_5_on() {
    let listing = [
        Setting::Asset(3, AssetDefinition { symbol: "BTC".into(), decimals: 8, issuer: None }),
        Setting::Market(MarketSizes { market: 2, tick_size: USDC / 10, lot_size: 1000 }),
        Setting::PriceScale(2, BTC),
    ];
    let mut chain = Chain::new(0, [(1, 0, 100)]);
    for (rules_version, expected) in [(RulesVersion::V4, None), (RulesVersion::V5, Some(BTC))] {
        chain.rules_version = rules_version;
        chain.commit_settings(&listing);
        let parameters = chain.run_query(ChainParametersQuery::default());
        assert_eq!(parameters.find_market(2).map(|market| market.rules.price_scale), expected);
    }
}

#[test]
fn price_keeps_its_meaning_across_an_attempt_to_rescale_a_closed_market() {
    let mut chain = Chain::new(0, [(1, 0, 100_000 * USDC)]).with_settings(&BTC_LISTING);
    chain.commit_settings(&[Setting::MarketStatus(0, MarketStatus::Closed)]);
    chain.commit_settings(&[Setting::PriceScale(0, BTC / 10)]);
    chain.commit_settings(&[Setting::MarketStatus(0, MarketStatus::Active)]);
    chain.commit_operations([(1, build_order(1, Side::Buy, 5000 * USDC, BTC))]);
    assert_eq!(read_balances(&chain, 1)[0], (95_000 * USDC, 5000 * USDC));
}

#[test]
fn closing_releases_every_hold_over_several_blocks_before_the_market_can_reopen() {
    let order_count = 2 * MAX_BLOCK_CLOSED_ORDERS + 5;
    let mut chain = Chain::with_deposit(0, StateLimits::DEFAULT, 1, [(1, 0, USDC)]);
    chain.commit_operations((0..order_count).map(|id| (1, build_order(id.into(), Side::Buy, 3, 1))));
    chain.commit_settings(&[Setting::MarketStatus(0, MarketStatus::Closed)]);
    for expected in [
        (MAX_BLOCK_CLOSED_ORDERS + 5, MarketStatus::Closed),
        (5, MarketStatus::Closed),
        (0, MarketStatus::Active),
    ] {
        chain.settings = Some(vec![Setting::MarketStatus(0, MarketStatus::Active)]);
        let receipts = chain.commit_operations([(1, build_order(u64::MAX, Side::Buy, 3, 1))]);
        assert_eq!(receipts, [FailureReason::MarketClosed.into()]);
        assert_eq!(
            (chain.verify_events(0).level_changes[0].order_count, read_market(&chain).rules.status),
            expected
        );
    }
    assert_eq!(read_balances(&chain, 1), [(USDC, 0), (0, 0)]);
}

#[test]
fn genesis_settings_equal_the_same_parameter_change() {
    let definition = AssetDefinition { symbol: "BTC".into(), decimals: 8, issuer: None };
    let settings = [&BTC_LISTING[..], &[Setting::Asset(1, definition), Setting::StepFee(2)]].concat();
    let [changed, initialized] = [(); 2].map(|()| Chain::new(0, [(1, 0, 100), (1, 1, 7)]));
    let (mut changed, mut initialized) =
        (changed.with_settings(&BTC_LISTING), initialized.with_settings(&settings));
    changed.commit_settings(&settings);
    initialized.commit_block(&initialized.build_raw_block(Vec::new()));
    let query = ChainParametersQuery::default();
    assert_eq!(initialized.run_query(query), changed.run_query(query));
}
