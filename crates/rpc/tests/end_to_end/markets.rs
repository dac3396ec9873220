//! A market that does not exist is an error, and the library takes no node's word on which exist.

use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{ClientError, changes};
use jonquil_exchange::{
    AssetDefinition, MarketSizes, Operation, Setting, Side, TimeInForce, encode_settings,
};
use jonquil_rpc::Backend;
use jonquil_types::testing::{approve_change, derive_validator_key};
use jonquil_types::{ParameterChange, RulesVersion, ValidatorChange, write_json_file};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};

fn set_market<const MARKET: u16>(request: &mut Value) {
    if let Some(market) = request.pointer_mut("/params/market") {
        *market = json!(MARKET);
    }
}

#[tokio::test]
async fn an_unknown_market_is_an_error_in_every_method() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for method in ["getOrderBook", "subscribeBook", "subscribeFills"] {
        let error = connection.call_method(method, json!({"market": 2})).await["error"].take();
        assert_eq!(
            error["message"], "market 2 does not exist: expected a market below 2 that is listed",
            "{method}"
        );
    }
    let response = connection.call_method("subscribeBook", json!({"market": 2, "fromHeight": 1})).await;
    assert_eq!(response["error"]["data"]["name"], "InvalidParams");
}

#[tokio::test]
async fn the_library_verifies_whether_a_market_exists() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    // Without orders, the proof of one empty book is that of every other.
    let serving_node = start_proxy(node.get_endpoint(), set_market::<1>, |_| ()).await;
    for endpoint in [serving_node, node.get_endpoint()] {
        let client = chain.build_client(&[endpoint]);
        let expected = Some(ClientError::UnknownMarket { market: 2, market_count: 2 });
        assert_eq!(client.get_order_book(2, 10).await.err(), expected);
        assert_eq!(client.subscribe_book(2).await.err(), expected);
        assert_eq!(client.subscribe_book_changes(2, None).await.err(), expected);
        assert_eq!(client.subscribe_market_fills(2, None).await.err(), expected);
    }
    let endpoints = [start_proxy(node.get_endpoint(), set_market::<2>, |_| ()).await, node.get_endpoint()];
    let result = chain.build_client(&endpoints[..1]).get_order_book(1, 10).await;
    assert!(matches!(result, Err(ClientError::Rpc { .. })), "{result:?}");
    assert_eq!(chain.build_client(&endpoints).get_order_book(1, 10).await.unwrap().value.market, 1);
}

#[tokio::test]
async fn a_running_client_follows_a_parameter_change_and_the_node_refuses_an_invalid_one() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    chain.start_producing(Duration::from_millis(50));
    let client = chain.build_client(&[node.get_endpoint()]);
    assert!(client.get_order_book(2, 10).await.is_err());
    let committee = client.get_validator_history().await.unwrap().get_latest().clone();
    let sign_settings = |settings: &[Setting]| {
        let parameters =
            ParameterChange { block_interval_us: Some(50_000), settings: encode_settings(settings) };
        approve_change(chain.seed, &committee, ValidatorChange::from_parameters(&committee, parameters))
    };
    let settings = [
        Setting::Asset(3, AssetDefinition { symbol: "GOLD".into(), ..Default::default() }),
        Setting::Market(MarketSizes { market: 2, tick_size: 1, lot_size: 1 }),
    ];
    let error = client.submit_validator_change(&sign_settings(&settings[1..])).await.unwrap_err();
    assert!(error.to_string().contains("market 2 would trade an asset that does not exist"), "{error}");
    client.submit_validator_change(&sign_settings(&settings)).await.unwrap();
    assert_eq!(client.get_order_book(2, 10).await.unwrap().value.market, 2);
    let intervals =
        [client.get_block_interval(), client.get_parameters().await.unwrap().value.block_interval];
    assert_eq!(intervals, [Duration::from_millis(50); 2]);
}

#[tokio::test]
async fn denial_of_a_market_is_reported_only_with_a_proof() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let damage_proof = |result: &mut Value| {
        if let Some(proof) = result.get_mut("proof") {
            *proof = json!("");
        }
    };
    let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| (), damage_proof).await]);
    let result = client.get_order_book(2, 10).await;
    assert!(matches!(result, Err(ClientError::Verification { .. })), "{result:?}");

    fn deny_once(request: &mut Value) {
        static HAS_DENIED: std::sync::Once = std::sync::Once::new();
        if request["method"] == "getOrderBook" {
            HAS_DENIED.call_once(|| set_market::<2>(request));
        }
    }
    let client = chain.build_client(&[start_proxy(node.get_endpoint(), deny_once, |_| ()).await]);
    assert_eq!(client.get_order_book(1, 10).await.unwrap().value.market, 1);
}

#[tokio::test]
async fn repeated_submission_reports_whether_that_change_has_applied() {
    for rules_version in [RulesVersion::V5, RulesVersion::V6] {
        let (chain, directory) = (Chain::new(4), tempfile::tempdir().unwrap());
        *chain.rules_version.lock() = rules_version;
        let node = chain.start_node().await;
        let client = chain.build_client(&[node.get_endpoint()]);
        // Returns the path of the change, followed by those of its approvals.
        let commit_change = |settings: &[Setting], transactions| {
            let committee = node.backend.get_validator_history().get_latest().clone();
            let parameters = ParameterChange { block_interval_us: None, settings: encode_settings(settings) };
            let change = ValidatorChange::from_parameters(&committee, parameters);
            let mut paths = vec![directory.path().join(change.epoch.to_string())];
            write_json_file(&paths[0], &change).unwrap();
            for index in committee.validators.iter_indexes() {
                let approval = changes::approve_change(&change, &derive_validator_key(chain.seed, index));
                paths.push(paths[0].with_extension(index.to_string()));
                write_json_file(paths.last().unwrap(), &approval).unwrap();
            }
            node.backend.submit_validator_change(Arc::new(approve_change(chain.seed, &committee, change)));
            chain.commit_block(transactions);
            chain.commit_block(Vec::new());
            paths
        };
        let assert_outcome = async |paths: &[std::path::PathBuf], expected: &str| {
            let result = client.submit_change_files(&paths[0], &paths[1..]).await;
            let outcome = result.map_or_else(|error| error.to_string(), |_| "succeeded".to_owned());
            assert!(outcome.contains(expected), "version {rules_version}: {outcome}");
        };
        let set_tick = |tick_size| Setting::Market(MarketSizes { market: 2, tick_size, lot_size: 1 });
        let asset = Setting::Asset(3, AssetDefinition { symbol: "GOLD".into(), ..Default::default() });
        let listing = commit_change(&[asset, set_tick(10), Setting::PriceScale(2, 10)], Vec::new());
        assert_outcome(&listing, "succeeded").await;

        let (side, time_in_force) = (Side::Buy, TimeInForce::Gtc);
        let bid = Operation::Place { market: 2, order_id: 1, side, price: 20, quantity: 1, time_in_force };
        let ignored =
            commit_change(&[set_tick(20)], vec![chain.build_signer(1).sign_operation(bid, &[]).unwrap()]);
        assert_outcome(&ignored, "only its block interval applies").await;

        commit_change(&[Setting::MaxAccountOrders(7)], Vec::new());
        let has_event = rules_version == RulesVersion::V6;
        assert_outcome(&ignored, if has_event { "only its block interval" } else { "is unknown" }).await;
        assert_outcome(&listing, if has_event { "succeeded" } else { "is unknown" }).await;
    }
}
