//! Costs under sustained load, which a per-iteration benchmark cannot show. Linux only.
//!
//!     cargo bench -p jonquil-rpc --bench load -- index [TRANSACTION_COUNT]
//!     cargo bench -p jonquil-rpc --bench load -- confirm [TRANSACTIONS_PER_S] [READS_PER_S] [FLOOD_CALL_COUNT]
//!     cargo bench -p jonquil-rpc --bench load -- sequential [CALLER_COUNT]
//!     cargo bench -p jonquil-rpc --bench load -- subscribers [CONNECTION_COUNT] [VALIDATOR_COUNT]

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/end_to_end/mock_chain.rs"]
mod mock_chain;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::{SinkExt, StreamExt};
use jonquil_client::{BlockDetail, Client, ClientConfig};
use jonquil_rpc::index::{IndexedBlock, TransactionIndex};
use jonquil_types::{Height, Timestamp, TransactionId, hash_value};
use mock_chain::*;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};
use tokio_tungstenite::tungstenite::protocol::{Message, WebSocketConfig};

/// The allocator of the `jonquil` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_TRANSACTIONS: u64 = 4000;
const LOAD_SECONDS: u64 = 10;

fn read_proc_field(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap_or_default();
    let value =
        text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok());
    value.unwrap_or(0)
}

/// Returns the CPU seconds of the live threads, summed by thread name.
fn read_thread_times() -> BTreeMap<String, f64> {
    let mut times = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let stat = std::fs::read_to_string(task.path().join("stat")).unwrap_or_default();
        let Some((name, fields)) = stat.split_once('(').and_then(|(_, rest)| rest.rsplit_once(')')) else {
            continue;
        };
        let ticks: f64 =
            fields.split_whitespace().skip(11).take(2).map(|field| field.parse::<f64>().unwrap()).sum();
        *times.entry(name.to_owned()).or_default() += ticks / 100.0;
    }
    times
}

/// Returns the voluntary context switches of the live threads, summed by thread name.
fn read_wakeup_counts() -> BTreeMap<String, u64> {
    let mut counts = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let name = std::fs::read_to_string(task.path().join("comm")).unwrap_or_default();
        let file = format!("task/{}/status", task.file_name().display());
        *counts.entry(name.trim().to_owned()).or_default() +=
            read_proc_field(&file, "voluntary_ctxt_switches:");
    }
    counts
}

/// Prints the TCP segment counters of the server's sockets. Requires `ss` from iproute2.
fn print_segment_counts(port: u16) {
    let filter = format!("sport = :{port}");
    let Ok(output) = std::process::Command::new("ss").args(["-tinH", &filter]).output() else { return };
    let text = String::from_utf8_lossy(&output.stdout);
    let counters: Vec<_> = text.split_whitespace().filter(|field| field.contains("segs_")).collect();
    println!("server TCP segments in {LOAD_SECONDS} s: {}", counters.join(" "));
}

fn print_percentiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort();
    if let Some(max) = samples.last() {
        let (p50, p99) = (samples[samples.len() / 2], samples[samples.len() * 99 / 100]);
        println!("{name}: {} samples, p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}", samples.len());
    }
}

fn build_runtime(name: &str, thread_count: usize) -> Runtime {
    Builder::new_multi_thread().worker_threads(thread_count).thread_name(name).enable_all().build().unwrap()
}

/// Inserts blocks at 25 times the rate of a chain that commits 20,000 transactions a second.
fn measure_index(transaction_count: u64) {
    let chain = Chain::new(1);
    let runtime = build_runtime("server", 2);
    let node = runtime.block_on(chain.start_node());
    let (directory, chain_id) = (node.directory.path().join("measured"), chain.genesis.compute_chain_id());
    let (index, writer) =
        TransactionIndex::start_writer(&directory, chain_id, true, Height(0), node.backend.clone()).unwrap();
    let build_id = |number: u64| TransactionId(hash_value("id", &number).0);
    let get_time = |height: u64| jonquil_types::Timestamp(height * 200_000);
    let mut insert_times = Vec::new();
    for height in 1..=transaction_count / BLOCK_TRANSACTIONS {
        let ids: Vec<_> =
            ((height - 1) * BLOCK_TRANSACTIONS..height * BLOCK_TRANSACTIONS).map(build_id).collect();
        let mut accounts =
            Vec::from_iter(ids.iter().map(|id| u64::from_be_bytes(id.0.as_chunks().0[1]) >> 43 << 43));
        accounts.sort_unstable();
        let start = Instant::now();
        index.insert_block(IndexedBlock {
            height: Height(height),
            time: get_time(height),
            ids: &ids,
            accounts: accounts.into_iter().map(|key| (key, Some(0))).collect(),
            outline: None,
        });
        insert_times.push(start.elapsed());
        assert_eq!(index.get_indexed_height(), Height(height), "the writer fell behind");
        std::thread::sleep(Duration::from_millis(8));
    }
    println!("CPU seconds for {transaction_count} transactions: {:.2?}", read_thread_times());
    let written_bytes = read_proc_field("io", "wchar:") / transaction_count;
    println!(
        "peak RSS {} MB, {written_bytes} bytes written per transaction",
        read_proc_field("status", "VmHWM:") / 1024
    );
    print_percentiles("insert a block", insert_times);
    let time_lookup = |number| {
        let start = Instant::now();
        let valid_from = get_time(number % transaction_count / BLOCK_TRANSACTIONS + 1);
        let times = valid_from..=valid_from + Duration::from_secs(120);
        assert_eq!(
            index
                .find_location(&build_id(number), &times, &(Height(0)..=Height(0)), |_| Ok(Some(())))
                .unwrap()
                .is_some(),
            number < transaction_count
        );
        start.elapsed()
    };
    print_percentiles(
        "hit",
        (0..2000).map(|sample| time_lookup(sample * (transaction_count / 2000))).collect(),
    );
    print_percentiles("miss", (0..2000).map(|sample| time_lookup(transaction_count + sample)).collect());
    writer.stop_thread();
}

/// Starts `rate` tasks a second for `LOAD_SECONDS`, and returns their results.
async fn run_open_loop<F: Future<Output: Send> + Send + 'static>(
    rate: u64,
    mut start: impl FnMut() -> F,
) -> Vec<F::Output> {
    let (begin, mut tasks) = (Instant::now(), tokio::task::JoinSet::new());
    while (tasks.len() as u64) < rate * LOAD_SECONDS {
        let due_count = (begin.elapsed().as_micros() as u64 * rate / 1_000_000).min(rate * LOAD_SECONDS);
        (tasks.len() as u64..due_count).for_each(|_| _ = tasks.spawn(start()));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    tasks.join_all().await
}

/// Repeats one read: an ID list, as in an expiry scan, if `index` is a multiple of 8, and else an account.
async fn flood_reads(client: Client, index: u64) {
    loop {
        if index.is_multiple_of(8) {
            let _ = client.get_block(None, BlockDetail::TransactionIds).await;
        } else {
            let _ = client.get_account(get_address(1)).await;
        }
        tokio::task::yield_now().await;
    }
}

/// Each caller on the one connection awaits its reply before its next call.
fn measure_sequential_calls(caller_count: u64) {
    const DURATION: Duration = Duration::from_secs(2);
    let (chain, server_runtime) = (Chain::new(4), build_runtime("server", 1));
    let node = server_runtime.block_on(chain.start_node());
    chain.commit_block(Vec::new());
    let (client, start) = (chain.build_client(&[node.get_endpoint()]), Instant::now());
    let count_calls = async |_| {
        let mut call_count = 0;
        while start.elapsed() < DURATION {
            client.get_account(get_address(1)).await.unwrap();
            call_count += 1;
        }
        call_count
    };
    let counts = build_runtime("client", 2)
        .block_on(futures_util::future::join_all((0..caller_count).map(count_calls)));
    println!("{caller_count} callers: {} calls/s", counts.iter().sum::<u64>() / DURATION.as_secs());
}

/// One node of 100 validators on one thread, without signature checks, and one client on two threads.
fn measure_confirmations(transaction_rate: u64, read_rate: u64, flood_call_count: u64) {
    let chain = Chain::new(100);
    let (server_runtime, client_runtime) = (build_runtime("server", 1), build_runtime("client", 2));
    let node = server_runtime.block_on(chain.start_node());
    node.backend.behavior.lock().skips_signatures = true;
    let (signer, transfer, now) = (chain.build_signer(0), build_transfer(1), Timestamp::read_system_clock());
    let window =
        jonquil_types::ValidityWindow { valid_from: now, expires_at: now + Duration::from_secs(120) };
    let payload =
        jonquil_exchange::Payload { sponsor: None, delegation: None, operation: transfer, memo: vec![0; 82] };
    let mut transactions: Vec<_> = (0..transaction_rate * LOAD_SECONDS)
        .map(|nonce| signer.sign_payload(&payload, nonce, window).unwrap())
        .collect();
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], ClientConfig::default()).unwrap();
    let (reader, address) = (client.clone(), get_address(1));
    // Keeps the socket open until its counters are read.
    let _connection_owner = client.clone();
    chain.commit_block(Vec::new());
    (0..flood_call_count).for_each(|index| _ = client_runtime.spawn(flood_reads(client.clone(), index)));
    let submissions = client_runtime.spawn(run_open_loop(transaction_rate, move || {
        let (start, submission) =
            (Instant::now(), client.submit_timed_transaction(transactions.pop().unwrap()));
        async move {
            let (outcome, accepted_at) = submission.await;
            (expect_confirmed(outcome).get_height(), Instant::now(), accepted_at.map(|time| time - start))
        }
    }));
    let reads = client_runtime.spawn(run_open_loop(read_rate, move || {
        let (reader, start) = (reader.clone(), Instant::now());
        async move { reader.get_account(address).await.map(|_| start.elapsed()).unwrap() }
    }));
    let mut commit_times = BTreeMap::new();
    while !submissions.is_finished() || !reads.is_finished() {
        std::thread::sleep(Duration::from_millis(200));
        commit_times.insert(chain.commit_block(Vec::new()), Instant::now());
    }
    println!("CPU seconds in {LOAD_SECONDS} s: {:.2?}", read_thread_times());
    println!("thread wake-ups in {LOAD_SECONDS} s: {:?}", read_wakeup_counts());
    print_segment_counts(node.get_endpoint().rsplit(':').next().unwrap().parse().unwrap());
    let samples = client_runtime.block_on(submissions).unwrap();
    print_percentiles("submitted to accepted", samples.iter().filter_map(|sample| sample.2).collect());
    let mut blocks: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (height, time, _) in samples {
        blocks.entry(height).or_default().push(time - commit_times[&height]);
    }
    print_percentiles(
        "commit to first verified",
        blocks.values().filter_map(|it| it.iter().copied().min()).collect(),
    );
    print_percentiles("commit to verified", blocks.into_values().flatten().collect());
    print_percentiles("verified read", client_runtime.block_on(reads).unwrap());
}

/// One node on two threads. The subscribers are a second process, which has its own open-file limit.
fn measure_subscribers(connection_count: u64, validator_count: u64) {
    let (chain, runtime) = (Chain::new(validator_count as usize), build_runtime("server", 2));
    let node = runtime.block_on(chain.start_node());
    chain.commit_block(Vec::new());
    let arguments = ["subscribe".to_owned(), connection_count.to_string(), node.get_endpoint()];
    let mut child =
        std::process::Command::new(std::env::current_exe().unwrap()).args(arguments).spawn().unwrap();
    let get_connection_count = || node.server.get_feed().get_status().unwrap().connection_count;
    while get_connection_count() < connection_count {
        assert!(child.try_wait().unwrap().is_none(), "the subscribers have exited");
        std::thread::sleep(Duration::from_millis(500));
    }
    let (start, start_seconds) = (Instant::now(), read_thread_times()["server"]);
    while child.try_wait().unwrap().is_none() {
        chain.commit_block(Vec::new());
        std::thread::sleep(Duration::from_millis(200));
    }
    let core_count = (read_thread_times()["server"] - start_seconds) / start.elapsed().as_secs_f64();
    println!("server: {core_count:.2} cores, peak RSS {} MB", read_proc_field("status", "VmHWM:") / 1024);
}

/// Each connection receives five blocks for each of `LOAD_SECONDS`. One in 100 decodes and times them.
async fn receive_blocks(connection_count: u64, endpoint: &str) {
    let mut tasks = tokio::task::JoinSet::new();
    for index in 0..connection_count {
        let config = WebSocketConfig::default().read_buffer_size(16 << 10);
        let connection =
            tokio_tungstenite::connect_async_with_config(format!("ws://{endpoint}"), Some(config), true);
        let mut socket = connection.await.unwrap().0;
        let call =
            json!({"jsonrpc": "2.0", "id": 0, "method": "subscribeBlocks", "params": {"fromHeight": 2}});
        socket.send(Message::text(call.to_string())).await.unwrap();
        tasks.spawn(async move {
            let (mut messages, mut latencies) = (socket.skip(1), Vec::new());
            for height in 2..2 + 5 * LOAD_SECONDS {
                let message = messages.next().await.unwrap().unwrap();
                if index % 100 == 0 {
                    let message: Value = serde_json::from_slice(&message.into_data()).unwrap();
                    let block = &message["params"]["result"]["block"];
                    assert_eq!(block["height"], height);
                    latencies
                        .push(Timestamp::read_system_clock() - Timestamp(block["time"].as_u64().unwrap()));
                }
            }
            (latencies, messages)
        });
    }
    print_percentiles(
        "block time to received",
        tasks.join_all().await.into_iter().flat_map(|result| result.0).collect(),
    );
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let get_number =
        |index: usize, default| arguments.get(index).map_or(default, |text| text.parse().unwrap());
    match arguments.first().map(String::as_str) {
        Some("index") => measure_index(get_number(1, 12_000_000)),
        Some("subscribers") => measure_subscribers(get_number(1, 10_000), get_number(2, 100)),
        Some("subscribe") => {
            Runtime::new().unwrap().block_on(receive_blocks(get_number(1, 0), &arguments[2]))
        }
        Some("sequential") => measure_sequential_calls(get_number(1, 1)),
        _ => measure_confirmations(get_number(1, 6000), get_number(2, 5000), get_number(3, 0)),
    }
}
