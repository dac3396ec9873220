//! Times each method on a small and a large input, against a new `jonquil localnet` with the default seed.
//!
//!     cargo bench -p jonquil-rpc --bench methods -- /absolute/path/genesis.json 127.0.0.1:14001

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/end_to_end/proxy.rs"]
mod proxy;

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use jonquil_api::Base64;
use jonquil_client::{BlockDetail, Client, ClientConfig, Confirmation, Outcome, TransactionSigner};
use jonquil_exchange::{Operation, Side, TimeInForce};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Address, Genesis, Height, Transaction};
use proxy::RawConnection;
use serde_json::{Value, json};

const SAMPLE_COUNT: usize = 21;
/// The interval is longer than the interval of write coalescing, which would otherwise be measured.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const LARGE_BLOCK_COUNT: usize = 100;
const LARGE_BLOCK_TRANSACTIONS: u64 = 4000;

struct Bench {
    client: Client,
    connection: RawConnection,
}

fn get_address(account: u64) -> Address {
    derive_account_key(0, account).get_public_key()
}

fn build_transfer(to: u64) -> Operation {
    Operation::Transfer { to: get_address(to), asset: 0, amount: 1 }
}

/// Returns the first time, which is that of cold caches, and the median.
async fn measure_times(mut run: impl AsyncFnMut()) -> String {
    let mut times = Vec::new();
    for _ in 0..SAMPLE_COUNT {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let start = Instant::now();
        run().await;
        times.push(start.elapsed().as_secs_f64() * 1e3);
    }
    let first = times[0];
    times.sort_by(f64::total_cmp);
    format!("{first:7.2} / {:7.2}", times[SAMPLE_COUNT / 2])
}

impl Bench {
    fn sign_operation(&self, account: u64, operation: Operation) -> Transaction {
        let signer = TransactionSigner::new(derive_account_key(0, account), self.client.get_chain_id());
        signer.sign_operation(operation, &[b'm'; 80]).unwrap()
    }

    async fn submit_transactions(&self, transactions: Vec<Transaction>) -> Vec<Confirmation> {
        let outcomes =
            join_all(transactions.into_iter().map(|item| self.client.submit_transaction(item))).await;
        let expect_confirmed = |outcome| match outcome {
            Outcome::Confirmed(confirmation) => confirmation,
            other => panic!("expected a confirmation, found {other:?}"),
        };
        outcomes.into_iter().map(expect_confirmed).collect()
    }

    /// Account 0 opens 1,000 orders on each side of market 0, and account 5000 is paid once in each large
    /// block. Returns a confirmation from each of those.
    async fn fill_chain(&self) -> Vec<Confirmation> {
        let build_order = |price| {
            let side = if price <= 1000 { Side::Buy } else { Side::Sell };
            Operation::Place {
                market: 0,
                order_id: price,
                side,
                price,
                quantity: 1,
                time_in_force: TimeInForce::Gtc,
            }
        };
        self.submit_transactions(
            (1..=2000).map(|price| self.sign_operation(0, build_order(price))).collect(),
        )
        .await;
        let mut confirmations = Vec::new();
        for _ in 0..LARGE_BLOCK_COUNT {
            let sign_transfer = |account| self.sign_operation(account, build_transfer(account + 3000));
            let transactions = (1..=LARGE_BLOCK_TRANSACTIONS).map(sign_transfer).collect();
            confirmations.push(self.submit_transactions(transactions).await.swap_remove(2000));
        }
        confirmations
    }

    async fn time_raw(&mut self, label: &str, method: &str, mut build_parameters: impl FnMut() -> Value) {
        let mut requests: Vec<_> = (0..SAMPLE_COUNT).map(|_| build_parameters()).collect();
        let mut response = Value::Null;
        let times = measure_times(async || {
            response = self.connection.call_method(method, requests.pop().unwrap()).await
        })
        .await;
        assert!(response.get("result").is_some(), "{response}");
        println!("{method:20}{label:28}raw     {times} ms {:9} bytes", response.to_string().len());
    }

    async fn time_read<T, E: std::fmt::Debug>(
        &mut self,
        (method, label, parameters): (&str, &str, Value),
        read: impl AsyncFn(&Client) -> Result<T, E>,
    ) {
        self.time_raw(label, method, || parameters.clone()).await;
        println!(
            "{:48}library {} ms",
            "",
            measure_times(async || drop(read(&self.client).await.unwrap())).await
        );
    }

    async fn time_state_reads(&mut self) {
        let address = get_address(0);
        self.time_read(("getAccount", "", json!({"address": address})), async |client| {
            client.get_account(address).await
        })
        .await;
        self.time_read(("getTradeKeys", "", json!({"address": address})), async |client| {
            client.get_trade_keys(address).await
        })
        .await;
        for size in [10, 1000] {
            let request = ("getOrderBook", &*format!("depth {size}"), json!({"market": 0, "depth": size}));
            self.time_read(request, async |client| client.get_order_book(0, size).await).await;
            let request =
                ("getOpenOrders", &*format!("limit {size}"), json!({"address": address, "limit": size}));
            self.time_read(request, async |client| client.get_open_orders(address, None, size).await).await;
        }
        self.time_read(("getStatus", "", json!({})), async |client| client.get_status().await).await;
        self.time_read(("getBlockTimelines", "all", json!({})), async |client| {
            client.get_block_timelines(Height(0)).await
        })
        .await;
        self.time_read(("getEvidence", "", json!({})), async |client| client.get_evidence().await).await;
        self.time_raw("", "rpc.discover", || json!({})).await;
    }

    async fn time_history_reads(&mut self, confirmations: &[Confirmation]) {
        let mut old = confirmations.iter();
        self.time_raw(
            "each in another old block",
            "getTransaction",
            || json!({"id": old.next().unwrap().transaction_id}),
        )
        .await;
        let (id, height) = (confirmations[0].transaction_id, confirmations[0].get_height());
        self.time_read(("getTransaction", "cached", json!({"id": id})), async |client| {
            client.get_transaction(id).await
        })
        .await;
        for detail in [BlockDetail::Header, BlockDetail::TransactionIds, BlockDetail::Full] {
            let label = format!("{detail:?} of {}", confirmations[0].header.header.transaction_count);
            let request = ("getBlock", &*label, json!({"height": height, "detail": detail}));
            self.time_read(request, async |client| client.get_block(Some(height), detail).await).await;
        }
        for (label, account, limit) in
            [("1 entry", 5000, 1), ("100 in 100 large blocks", 5000, 100), ("1000 in few blocks", 0, 1000)]
        {
            let address = get_address(account);
            let read_entries = async |client: &Client| {
                let (mut cursor, mut count) = (None, 0);
                while count < limit {
                    let page = client.get_account_history(address, cursor, limit - count).await?.value;
                    (cursor, count) = (page.next_cursor, count + page.entries.len() as u32);
                }
                Ok::<_, jonquil_client::ClientError>(())
            };
            self.time_read(
                ("getAccountHistory", label, json!({"address": address, "limit": limit})),
                read_entries,
            )
            .await;
        }
    }

    async fn time_replays(&self, first_height: Height, last_height: Height) {
        let (client, from_height) = (&self.client, Some(first_height));
        let replay_blocks = async || {
            let mut stream = client.subscribe_blocks(from_height).await.unwrap();
            while stream.receive_update().await.unwrap().get_height() < last_height {}
        };
        let replay_fills = async || {
            let mut stream = client.subscribe_market_fills(0, from_height).await.unwrap();
            while stream.receive_update().await.unwrap().get_height() < last_height {}
        };
        let label = format!("replay of {} heights", last_height.0 - first_height.0 + 1);
        println!("{:20}{label:28}library {} ms", "subscribeBlocks", measure_times(replay_blocks).await);
        println!("{:20}{label:28}library {} ms", "subscribeFills", measure_times(replay_fills).await);
    }

    async fn time_submissions(&mut self) {
        for count in [1, 1024] {
            let encode_transfer =
                |account| Base64::from_bytes(self.sign_operation(account, build_transfer(1)).as_bytes());
            let build_call = |_| json!({"transactions": Vec::from_iter((1..=count).map(encode_transfer))});
            let mut calls: Vec<_> = (0..SAMPLE_COUNT).map(build_call).collect();
            self.time_raw(&count.to_string(), "sendTransactions", || calls.pop().unwrap()).await;
        }
    }
}

#[tokio::main]
async fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let [genesis_path, endpoint] = &arguments[..] else {
        return eprintln!("expected the arguments GENESIS ENDPOINT");
    };
    let genesis = Genesis::read_file(genesis_path.as_ref()).unwrap();
    let client = Client::new(&genesis, std::slice::from_ref(endpoint), ClientConfig::default()).unwrap();
    let mut bench = Bench { client, connection: RawConnection::connect_to(endpoint).await };
    let confirmations = bench.fill_chain().await;
    println!("first / median of {SAMPLE_COUNT} calls");
    bench.time_state_reads().await;
    bench.time_history_reads(&confirmations).await;
    bench
        .time_replays(confirmations[0].get_height(), confirmations[LARGE_BLOCK_COUNT - 1].get_height())
        .await;
    bench.time_submissions().await;
}
