//! Tests against real PostgreSQL: `cargo test --workspace --test postgres -- --ignored`.

mod api;
#[path = "../../../exchange/tests/support/mod.rs"]
mod chain;
mod fixture;
mod server;

use std::time::Duration;

use jonquil_exchange::{MarketEvents, MarketStatus, Setting, iter_market_topics};
use jonquil_indexer::{Writer, WriterConfig};
use jonquil_types::{Height, RulesVersion};
use rand::RngExt;

use crate::chain::get_address;
use crate::fixture::{Fixture, build_asset_setting};

async fn assert_refusal(config: WriterConfig, expected_message: &str) {
    let error = format!("{:#}", Writer::open_database(config).await.err().expect("the database is refused"));
    assert!(error.contains(expected_message), "{error}");
}

/// Returns the trades as the market events state them, which the indexer does not read.
fn list_event_trades(fixture: &Fixture) -> Vec<String> {
    let mut lines = Vec::new();
    for source in &fixture.blocks {
        for (market, bytes) in iter_market_topics(&source.receipts.events) {
            lines.extend(MarketEvents::from_bytes(bytes).unwrap().trades.iter().map(|it| {
                let (height, index) = (source.block.get_height(), it.transaction_index);
                let (taker, maker) = (hex::encode(it.taker.0), hex::encode(it.maker.0));
                let order_ids = format!("{} {}", it.taker_order_id, it.maker_order_id);
                let side = it.maker_side.get_opposite();
                format!(
                    "{height} {market} {index} {taker} {maker} {order_ids} {side} {} {}",
                    it.price, it.quantity
                )
            }));
        }
    }
    lines
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL"]
async fn tables_match_the_state_under_every_rules_version_and_across_restarts() {
    let mut fixture = Fixture::new(1);
    let mut writer = fixture.open_writer().await;
    fixture.assert_state();
    for version in 1..=RulesVersion::LATEST.0 {
        fixture.chain.rules_version = RulesVersion(version);
        for step in 0..12 {
            let set_status = |status| Some(vec![Setting::MarketStatus(1, status)]);
            match (version, step) {
                (2, 1) => {
                    fixture.chain.settings = Some(vec![build_asset_setting(1, "BTC", 8), Setting::Fee(7)])
                }
                (3, 1) => fixture.chain.settings = Some(vec![Setting::FeeAccount(get_address(3))]),
                (5, 1) => fixture.add_settings_block(),
                (6, 1) => fixture.chain.settings = set_status(MarketStatus::Closed),
                (6, 3) => fixture.chain.settings = set_status(MarketStatus::Active),
                _ => {}
            }
            (0..6).for_each(|_| fixture.add_random_block());
            if step == 0 || fixture.random.random_bool(0.2) {
                drop(writer);
                writer = fixture.open_writer().await;
            }
            writer = fixture.write_blocks(writer).await;
            fixture.assert_state();
        }
    }
    let server = &fixture.server;
    server.assert_consistency();
    let sql = "SELECT height, market, transaction_index, encode(taker, 'hex'), encode(maker, 'hex'), taker_order_id,
        maker_order_id, taker_side, price, quantity FROM trades ORDER BY height, market, id";
    assert_eq!(server.query_lines(sql), list_event_trades(&fixture));
    for covered in [
        "transactions WHERE operation = 'skip'",
        "transactions WHERE operation = 'malformed'",
        "transactions WHERE operation = 'batch' AND failure_reason IS NOT NULL",
        "transactions WHERE payer <> account AND fee > 0",
        "transactions WHERE signer <> account AND failure_reason IS NULL",
        "transactions WHERE failure_reason = 'order_voided'",
        "transactions JOIN blocks USING (height) WHERE rules_version < 5 AND failure_reason = 'unauthorized_key'",
        r"transactions WHERE memo = '\x00ff0a222c3b'",
        "balances WHERE balance > 2::numeric ^ 64",
        "balance_changes WHERE kind = 'burn'",
        "trades WHERE maker_rebate > 0",
        "trades WHERE maker_fee > 0 AND quote_amount * 100 = price * quantity",
        "ended_orders WHERE order_id > 2::numeric ^ 63",
        "ended_orders GROUP BY account, market, order_id, time HAVING count(*) > 1",
        "ended_orders HAVING count(DISTINCT status) = 7",
    ] {
        assert!(
            server.query_count(&format!("SELECT count(*) FROM (SELECT FROM {covered}) rows")) > 0,
            "{covered}"
        );
    }
    let sql = format!("SELECT encode(decode_address('{}'), 'hex')", get_address(1));
    assert_eq!(server.query_lines(&sql), [hex::encode(get_address(1).0)]);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL"]
async fn second_writer_other_chain_and_later_schema_are_refused() {
    let fixture = Fixture::new(2);
    let writer = fixture.open_writer().await;
    assert_refusal(fixture.config.clone(), "another indexer is writing").await;
    drop(writer);
    let mut config = fixture.config.clone();
    config.genesis.chain_name += "-other";
    assert_refusal(config, &format!("belongs to chain {}", fixture.config.genesis.compute_chain_id())).await;
    assert_refusal(WriterConfig { partition_interval: Duration::ZERO, ..fixture.config.clone() }, "from 1s")
        .await;
    fixture.server.query_lines("INSERT INTO indexer_migrations VALUES (1000)");
    assert_refusal(fixture.config.clone(), "schema version 1000").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL"]
async fn failed_run_of_blocks_stores_nothing() {
    let mut fixture = Fixture::new(3);
    (0..4).for_each(|_| fixture.add_random_block());
    let with_gap = [0, 1, 3].map(|index| fixture.blocks[index].clone());
    let error = fixture.open_writer().await.write_blocks(with_gap.into()).await.err().unwrap();
    assert!(error.to_string().contains("block 4 has the parent"), "{error}");
    // The last statement of the transaction fails.
    fixture.server.query_lines("ALTER TABLE chain ADD CONSTRAINT fault CHECK (height = 0)");
    assert!(fixture.open_writer().await.write_blocks(fixture.blocks.clone()).await.is_err());
    assert_eq!(fixture.server.query_count("SELECT count(*) FROM transactions"), 0);
    fixture.server.query_lines("ALTER TABLE chain DROP CONSTRAINT fault");
    let writer = fixture.open_writer().await;
    assert_eq!(writer.get_next_height(), Height(1));
    fixture.write_blocks(writer).await;
    fixture.assert_state();
    fixture.server.assert_consistency();
}
