//! The validation of settings, and the changes that the reference model lacks.

mod support;

use jonquil_exchange::*;
use jonquil_types::{ParameterChange, PublicKey, RulesVersion};
use support::{Chain, build_order, build_parameter_change, get_address};

fn build_asset(asset: AssetId, symbol: &str, decimals: u8) -> Setting {
    Setting::Asset(asset, AssetDefinition { symbol: symbol.into(), decimals, issuer: Some(get_address(1)) })
}

fn build_market(market: MarketId, tick_size: u64, lot_size: u64) -> Setting {
    Setting::Market(MarketSizes { market, tick_size, lot_size })
}

#[test]
fn invalid_setting_names_its_cause_and_voids_the_whole_change() {
    let (mut chain, weak_key) = (Chain::new(1, []), PublicKey([0; 32]));
    chain.commit_block(&chain.build_raw_block(Vec::new()));
    let (entries, parameters) = (chain.list_entries(), chain.run_query(ChainParametersQuery::default()));
    let weak_definition = AssetDefinition { symbol: "A".into(), decimals: 0, issuer: Some(weak_key) };
    let symbols = ["", "12", "A B", "\u{410}", "THIRTEENCHARS"]
        .map(|symbol| (build_asset(4, symbol, 0), "expected a symbol"));
    for (setting, expected) in symbols.into_iter().chain([
        (build_asset(0, "gold", 0), "asset 3 already has the symbol GOLD"),
        (build_asset(4, "A", 19), "at most 18 decimals"),
        (build_asset(5, "A", 0), "asset 5 is neither"),
        (Setting::Asset(4, weak_definition), "small-order"),
        (Setting::FeeAccount(weak_key), "small-order"),
        (build_market(3, 1, 1), "market 3 would"),
        (build_market(MarketId::MAX, 1, 1), "does not exist"),
        (build_market(0, 0, 1), "at least 1"),
        (build_market(0, 1, 0), "at least 1"),
        (Setting::MaxStateEntries(0), "max_state_entries"),
        (Setting::MaxAccountOrders(0), "max_account_orders"),
    ]) {
        let settings = vec![build_asset(3, "GOLD", 18), setting];
        let error = parameters.clone().apply_change(&build_parameter_change(&settings)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        chain.settings = Some(settings);
        chain.commit_block(&chain.build_raw_block(Vec::new()));
        assert_eq!(chain.list_entries(), entries);
    }
    let truncated = ParameterChange { block_interval_us: None, settings: vec![2, 0] };
    assert_eq!(parameters.apply_change(&truncated), Err(SettingError::Malformed));
}

#[test]
fn state_limit_and_fee_account_apply_from_the_next_block() {
    let mut chain = Chain::new(1, [(1, 0, 100), (2, 0, 100)]);
    chain.settings = Some(vec![
        Setting::MaxStateEntries(1),
        Setting::FeeAccount(get_address(2)),
        build_asset(0, "USD", 2),
    ]);
    assert_eq!(chain.commit_timed(1, 0, build_order(1, Side::Buy, 1, 1)).get_failure_reason(), None);
    let operations =
        [build_order(2, Side::Buy, 1, 1), Operation::Mint { to: get_address(9), asset: 0, amount: 1 }]
            .map(|item| (1, item));
    chain.settings = Some(vec![Setting::MaxStateEntries(100)]);
    assert_eq!(chain.commit_operations(operations.clone()), vec![FailureReason::StateFull.into(); 2]);
    assert!(chain.commit_operations(operations).iter().all(|receipt| receipt.get_failure_reason().is_none()));
    let balances = [0, 2, 9]
        .map(|account| chain.run_query(AccountQuery { address: get_address(account) }).get_balance(0).free);
    assert_eq!(balances, [1, 104, 1]);
}

#[test]
fn asset_with_a_symbol_keeps_its_decimals_from_rules_version_7() {
    for (rules_version, expected) in [(RulesVersion::V6, ("XBT", 6)), (RulesVersion::V7, ("WBTC", 8))] {
        let mut chain = Chain::new(0, []);
        chain.rules_version = rules_version;
        for (symbol, decimals) in [("BTC", 8), ("WBTC", 8), ("XBT", 6)] {
            chain.commit_settings(&[build_asset(1, symbol, decimals)]);
        }
        let definition = &chain.run_query(ChainParametersQuery::default()).assets[1].definition;
        assert_eq!((definition.symbol.as_str(), definition.decimals), expected);
    }
}

#[test]
fn listing_a_market_does_not_list_the_lower_numbers() {
    let mut chain = Chain::new(0, [(1, 0, 100)]);
    chain.settings = Some(vec![build_asset(3, "A", 0), build_asset(4, "B", 0), build_market(3, 5, 2)]);
    chain.commit_block(&chain.build_raw_block(Vec::new()));
    let reasons = [2, 3].map(|market| {
        let order = Operation::Place {
            market,
            order_id: 1,
            side: Side::Buy,
            price: 5,
            quantity: 2,
            time_in_force: TimeInForce::Gtc,
        };
        chain.commit_timed(1, 0, order).get_failure_reason()
    });
    assert_eq!(reasons, [Some(FailureReason::UnknownMarket), None]);
}

#[test]
fn encoding_of_the_settings_is_pinned() {
    let settings = [
        Setting::Asset(3, AssetDefinition { symbol: "A".into(), decimals: 2, issuer: None }),
        build_market(2, 5, 6),
        Setting::Fee(7),
        Setting::MaxStateEntries(8),
        Setting::MaxAccountOrders(9),
        Setting::FeeAccount(PublicKey([0xaa; 32])),
    ];
    let expected = "00030001000000410200 01020005000000000000000600000000000000 020700000000000000 \
        040800000000000000 0509000000 03";
    assert_eq!(hex::encode(encode_settings(&settings)), expected.replace(' ', "") + &"aa".repeat(32));
}
