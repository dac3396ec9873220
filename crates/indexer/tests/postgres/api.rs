//! The HTTP API. Every answer is also checked against the OpenAPI document.

use std::net::SocketAddr;
use std::time::Duration;

use jonquil_exchange::{AccountQuery, AssetId};
use jonquil_indexer::{Progress, build_router};
use jonquil_types::{Address, Timestamp};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::chain::get_address;
use crate::fixture::{ACCOUNT_COUNT, Fixture, START_TIME};
use crate::server::fetch_path;

struct Api {
    address: SocketAddr,
    document: Value,
}

fn parse_amount(value: &Value) -> i128 {
    value.as_str().unwrap().parse().unwrap()
}

fn format_members(item: &Value, names: &[&str]) -> String {
    Vec::from_iter(names.iter().map(|name| item[name].to_string().replace('"', ""))).join(" ")
}

fn read_total(fixture: &Fixture, address: Address, asset: AssetId) -> i128 {
    let balances = fixture.chain.run_query(AccountQuery { address }).balances;
    balances.iter().filter(|it| it.asset == asset).map(|it| (it.free + it.held) as i128).sum()
}

impl Api {
    async fn start_server(fixture: &Fixture) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let router =
            build_router(fixture.config.database.clone(), watch::channel(Progress::default()).1).unwrap();
        tokio::spawn(axum::serve(listener, router).into_future());
        Self {
            address,
            document: serde_json::from_str(&fetch_path(address, "/v1/openapi.json").unwrap().1).unwrap(),
        }
    }

    fn get_json(&self, path: &str) -> Value {
        let (status, body) = fetch_path(self.address, path).unwrap();
        assert_eq!(status, 200, "{path}: {body}");
        let last_segment = path.split('?').next().unwrap().rsplit('/').next();
        let paths = self.document["paths"].as_object().unwrap();
        let (_, item) =
            paths.iter().find(|(template, _)| template.rsplit('/').next() == last_segment).unwrap();
        let mut schema = item["get"]["responses"]["200"]["content"]["application/json"]["schema"].clone();
        schema["components"] = self.document["components"].clone();
        let value = serde_json::from_str(&body).unwrap();
        jsonschema::validate(&schema, &value).unwrap_or_else(|error| panic!("{path}: {error}"));
        value
    }

    /// `path` has a query.
    fn list_items(&self, path: &str) -> Vec<Value> {
        let (mut items, mut cursor) = (Vec::new(), String::new());
        loop {
            let page = self.get_json(&format!("{path}{cursor}"));
            items.extend(page["items"].as_array().unwrap().clone());
            let Some(next_cursor) = page["nextCursor"].as_str() else { return items };
            cursor = format!("&cursor={next_cursor}");
        }
    }

    /// Checks that the statement adds up, and returns its opening and closing balances.
    fn check_statement(&self, address: Address, query: &str) -> (i128, i128) {
        let path = format!("/v1/accounts/{address}/statement?limit=500&{query}");
        let first_page = self.get_json(&path);
        let [opening, closing] =
            ["openingBalance", "closingBalance"].map(|name| parse_amount(&first_page[name]));
        let total = self.list_items(&path).iter().fold(opening, |balance, entry| {
            assert_eq!(balance + parse_amount(&entry["amount"]), parse_amount(&entry["balance"]), "{path}");
            parse_amount(&entry["balance"])
        });
        assert_eq!(total, closing, "{path}");
        (opening, closing)
    }
}

/// Indexes about 30 hours.
async fn build_indexed_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    fixture.block_interval = Duration::from_secs(7 * 60);
    fixture.add_settings_block();
    (0..260).for_each(|_| fixture.add_random_block());
    fixture.write_blocks(fixture.open_writer().await).await;
    fixture
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL"]
async fn pages_of_each_list_have_the_rows_of_its_table() {
    let fixture = build_indexed_fixture(4).await;
    let (api, address) = (Api::start_server(&fixture).await, get_address(4));
    let (account, prefix) = (format!("decode_address('{address}')"), format!("/v1/accounts/{address}"));
    let [from_time, to_time] = [20, 200].map(|index| fixture.blocks[index].block.get_header().time);
    let range = format!("fromTime={}&toTime={}", from_time.0, to_time.to_rfc3339());
    let in_range = format!("time BETWEEN '{}' AND '{}'", from_time.to_rfc3339(), to_time.to_rfc3339());
    let fills = format!(
        "SELECT id, CASE WHEN (taker = {account}) = (taker_side = 'buy') THEN 'buy' ELSE 'sell' END,
            CASE WHEN taker = {account} THEN taker_fee ELSE maker_fee END FROM trades WHERE {account} IN (taker, maker)"
    );
    let cases: [(String, &[&str], String); 7] = [
        (
            format!("/v1/markets/0/trades?{range}"),
            &["id", "price"],
            format!("SELECT id, price FROM trades WHERE market = 0 AND {in_range} ORDER BY id"),
        ),
        (
            "/v1/markets/1/candles?interval=15m".into(),
            &["open", "volume"],
            "SELECT open, volume FROM candles WHERE market = 1 AND interval_seconds = 900 ORDER BY time".into(),
        ),
        (format!("{prefix}/fills?"), &["id", "side", "fee"], format!("{fills} ORDER BY id")),
        (format!("{prefix}/fills?market=2"), &["id", "side", "fee"], format!("{fills} AND market = 2 ORDER BY id")),
        (
            format!("{prefix}/orders?status=ended"),
            &["id", "status"],
            format!("SELECT id, status FROM ended_orders WHERE account = {account} ORDER BY time, id"),
        ),
        (
            format!("{prefix}/orders?status=open"),
            &["id", "orderId"],
            format!("SELECT id, order_id FROM open_orders WHERE account = {account} ORDER BY id"),
        ),
        (
            format!("{prefix}/transfers?"),
            &["amount", "transactionId", "memo"],
            format!(
                "SELECT amount, encode(cause.id, 'hex') || ' ' || encode(memo, 'hex') || '.' FROM balance_changes change
                JOIN transactions cause ON (cause.height, index) = (change.height, transaction_index)
                WHERE change.account = {account} AND kind IN ('transfer', 'mint', 'burn') ORDER BY change.id"
            ),
        ),
    ];
    for (path, names, sql) in cases {
        // The full stop keeps the space before an empty last value.
        let mut expected =
            Vec::from_iter(fixture.server.query_lines(&sql).iter().map(|it| it.replace('.', "")));
        assert!(!expected.is_empty(), "{sql}");
        let limit = expected.len() / 7 + 1;
        for order in ["asc", "desc"] {
            let items = api.list_items(&format!("{path}&limit={limit}&order={order}"));
            assert_eq!(
                Vec::from_iter(items.iter().map(|it| format_members(it, names))),
                expected,
                "{path} {order}"
            );
            expected.reverse();
        }
    }
    let names =
        ["market", "open", "high", "low", "close", "lastPrice", "volume", "quoteVolume", "tradeCount"];
    let expected = fixture.server.query_lines(
        "SELECT market, (array_agg(price ORDER BY id))[1], max(price), min(price), (array_agg(price ORDER BY id DESC))[1],
            (array_agg(price ORDER BY id DESC))[1], sum(quantity), sum(quote_amount), count(*)
        FROM trades WHERE time >= (SELECT time - interval '1439 minutes' FROM chain) GROUP BY market ORDER BY market",
    );
    let tickers = api.list_items("/v1/tickers");
    assert_eq!(Vec::from_iter(tickers.iter().map(|it| format_members(it, &names))), expected);
    for item in api.list_items(&format!("{prefix}/balances")) {
        let asset = item["asset"].as_u64().unwrap() as AssetId;
        assert_eq!(parse_amount(&item["balance"]), read_total(&fixture, address, asset));
    }
    assert_eq!(api.get_json("/v1/status")["error"], json!(null));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL"]
async fn statements_have_the_balances_of_the_state_also_after_retention() {
    let mut fixture = build_indexed_fixture(5).await;
    let api = Api::start_server(&fixture).await;
    let subjects =
        Vec::from_iter((0..ACCOUNT_COUNT).flat_map(|account| [0, 3].map(|it| (get_address(account), it))));
    let record_totals = |fixture: &Fixture| {
        (fixture.chain.time, Vec::from_iter(subjects.iter().map(|it| read_total(fixture, it.0, it.1))))
    };
    let (first_time, openings) = record_totals(&fixture);
    (0..20).for_each(|_| fixture.add_random_block());
    let (last_time, closings) = record_totals(&fixture);
    for retention in [None, Some(Duration::from_secs(12 * 3600))] {
        fixture.config.retention = retention;
        let mut writer = fixture.open_writer().await;
        for _ in 0..6 {
            fixture.add_random_block();
            writer = fixture.write_blocks(writer).await;
        }
        fixture.assert_state();
        for (index, &(address, asset)) in subjects.iter().enumerate() {
            let query = format!("asset={asset}&fromTime={}&toTime={}", first_time.0 + 1, last_time.0);
            assert_eq!(api.check_statement(address, &query), (openings[index], closings[index]));
            let (opening, closing) = api.check_statement(address, &format!("asset={asset}"));
            assert_eq!(closing, read_total(&fixture, address, asset));
            assert!(retention.is_some() || opening == 0);
        }
    }
    let retained_from = Timestamp(api.get_json("/v1/tickers")["retainedFrom"].as_u64().unwrap());
    assert_eq!(retained_from, START_TIME + Duration::from_secs(18 * 3600));
    let sql = format!("SELECT count(*) FROM transactions WHERE time < '{}'", retained_from.to_rfc3339());
    assert_eq!(fixture.server.query_count(&sql), 0);
    for path in ["statement?asset=0&fromTime", "statement.csv?asset=0&toTime", "fills?fromTime"] {
        let path = format!("/v1/accounts/{}/{path}={}", get_address(1), retained_from.0 - 1);
        assert_eq!(fetch_path(api.address, &path).unwrap().0, 410, "{path}");
    }
    assert_eq!(api.list_items("/v1/markets/0/candles?interval=1d&order=asc")[0]["time"], START_TIME.0);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL"]
async fn csv_statement_has_every_entry_in_display_units_and_keeps_memos_as_text() {
    let mut fixture = build_indexed_fixture(6).await;
    (0..120).for_each(|_| fixture.add_random_block());
    fixture.write_blocks(fixture.open_writer().await).await;
    let (api, address) = (Api::start_server(&fixture).await, get_address(1));
    let entries = api.list_items(&format!("/v1/accounts/{address}/statement?asset=0&limit=2000"));
    assert!(entries.len() > 2000, "the export has one page: {}", entries.len());
    let (_, text) =
        fetch_path(api.address, &format!("/v1/accounts/{address}/statement.csv?asset=0")).unwrap();
    let records = Vec::from_iter(csv::Reader::from_reader(text.as_bytes()).records().map(Result::unwrap));
    let [first, rows @ .., last] = records.as_slice() else { panic!("{text}") };
    let parse_cents = |cell: &str| {
        let (whole, fraction) = cell.split_once('.').unwrap_or((cell, ""));
        format!("{whole}{fraction:0<2}").parse::<i128>().unwrap()
    };
    assert_eq!((&first[1], &first[2], &first[3]), ("opening_balance", "USD", "0"));
    assert_eq!((&last[1], parse_cents(&last[3])), ("closing_balance", read_total(&fixture, address, 0)));
    let amounts = Vec::from_iter(entries.iter().map(|entry| parse_amount(&entry["amount"])));
    assert_eq!(Vec::from_iter(rows.iter().map(|row| parse_cents(&row[4]))), amounts);
    let memos = std::collections::BTreeSet::from_iter(rows.iter().map(|row| &row[10]));
    assert_eq!(memos, ["", "'=1+1", "'\\0\u{fffd}\\n\",\\u{3b}", "'invoice"].into());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL"]
async fn bad_parameter_is_named_and_a_stopped_database_is_reported() {
    let mut fixture = Fixture::new(7);
    fixture.add_random_block();
    fixture.write_blocks(fixture.open_writer().await).await;
    let (api, prefix) = (Api::start_server(&fixture).await, format!("accounts/{}", get_address(1)));
    for (path, name) in [
        ("markets/BTC/trades", "market"),
        ("markets/9/candles", "market"),
        ("markets/0/candles?interval=2m", "interval"),
        ("markets/0/trades?limit=0", "limit"),
        ("markets/0/trades?limit=2001", "limit"),
        ("markets/0/trades?limit=1&limit=2", "limit"),
        ("markets/0/trades?cursor=1", "cursor"),
        ("markets/0/trades?order=up", "order"),
        ("markets/0/trades?fromTime=yesterday", "fromTime"),
        ("markets/0/trades?fromTime=2&toTime=1", "toTime"),
        ("tickers?markt=0", "markt"),
        ("accounts/jq1'/fills", "address"),
        (&format!("{prefix}/orders?status=filled"), "status"),
        (&format!("{prefix}/statement"), "asset"),
        (&format!("{prefix}/statement.csv?asset=3"), "asset"),
        (&format!("{prefix}/statement?asset=0&fromTime={}", u64::MAX), "fromTime"),
    ] {
        let (status, body) = fetch_path(api.address, &format!("/v1/{path}")).unwrap();
        assert_eq!(
            (status, &serde_json::from_str::<Value>(&body).unwrap()["parameter"]),
            (400, &json!(name)),
            "{path}"
        );
    }
    api.get_json(&format!("/v1/markets/0/trades?toTime={0}&cursor={0}:{1}", u64::MAX, i64::MIN));
    assert_eq!(fetch_path(api.address, "/v1/nothing").unwrap().0, 404);
    fixture.server.kill_server();
    assert_eq!(fetch_path(api.address, "/v1/tickers").unwrap().0, 503);
    fixture.server.restart_server();
    assert_eq!(api.get_json("/v1/tickers")["height"], 1);
}
