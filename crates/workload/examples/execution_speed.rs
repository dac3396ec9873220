//! Executes and applies blocks of the built-in workload, and prints the median thread CPU time of each phase.
//!
//! Addresses are hashes and signatures are zeros: execution reads neither as a curve point, and deriving
//! 2 million keys would take longer than the measurement.

use std::hint::black_box;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use jonquil_exchange::{Allocation, Exchange, Parameters, QUOTE_ASSET, build_genesis_state};
use jonquil_state::{Application, OverlayBuilder, State, execute_block};
use jonquil_types::{
    Address, Ballot, Block, BlockId, BlockMetadata, BlockPosition, Certificate, Priority, Receipts, Round,
    Transaction, Vote, encode_value, hash_value,
};
use jonquil_workload::trace::{TraceHeader, TraceRecord};
use jonquil_workload::{Allocations, Generator, GeneratorConfig};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS_PER_SECOND: u32 = 5;
/// The number of resting orders is stable after 10 s.
const WARM_UP_BLOCK_COUNT: u32 = 12 * BLOCKS_PER_SECOND;
/// Read before each phase, because a validator's other threads evict the state from the caches.
const EVICTION_BYTES: usize = 64 << 20;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    account_count: u32,
    /// Transactions per block.
    #[arg(long, default_value_t = 4_000)]
    transaction_count: u32,
    #[arg(long, default_value_t = 60)]
    block_count: u32,
    /// Keeps a snapshot live during the measured blocks.
    #[arg(long)]
    snapshot: bool,
}

/// The exchange, with a record of the time at which it returned.
struct TimedExchange;

static APPLICATION_END: Mutex<Duration> = Mutex::new(Duration::ZERO);

impl Application for TimedExchange {
    fn classify_payload(payload: &[u8]) -> Priority {
        Exchange::classify_payload(payload)
    }

    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        let receipts = Exchange::execute_block(block, overlay);
        *APPLICATION_END.lock().unwrap() = read_thread_time();
        receipts
    }
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn derive_address(account: u32) -> Address {
    jonquil_types::PublicKey(hash_value("address", &account).0)
}

fn build_state(account_count: u32) -> Result<State> {
    let Allocations { header, holdings } = Allocations::for_generator(account_count)?;
    let TraceHeader { asset_count, market_count, initial_balance: amount, .. } = header;
    let balances = (0..account_count).map(|account| (account, QUOTE_ASSET)).chain(holdings);
    let allocations =
        balances.map(|(account, asset)| Allocation { address: derive_address(account), asset, amount });
    let parameters = Parameters { asset_count, market_count, fee: 0, fee_account: derive_address(0) };
    Ok(build_genesis_state(parameters, allocations.collect())?)
}

fn build_transaction(record: TraceRecord) -> Result<Transaction> {
    let payload = record.to_payload(derive_address).expect("read_rate is 0").to_bytes();
    let (version, nonce, window) = (1u8, record.at_us, [0u64, 1]);
    let envelope = encode_value(&(version, derive_address(record.account), nonce, window));
    Ok(Transaction::from_bytes(&[&envelope[..], &payload, &[0; 64]].concat())?)
}

/// Returns the times of the application, the roots, `State::apply` and their sum.
fn commit_block(state: &mut State, block: &Block, eviction_buffer: &[u8]) -> Result<[Duration; 4]> {
    let evict_caches = || black_box(eviction_buffer.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
    evict_caches();
    let execution_start = read_thread_time();
    let (overlay, _) = execute_block::<TimedExchange>(state, block)?;
    let (execution_end, application_end) = (read_thread_time(), *APPLICATION_END.lock().unwrap());
    let ballot = Ballot::Precommit(Some(overlay.get_decision()));
    let vote = Vote { height: block.get_height(), round: Round(0), ballot };
    evict_caches();
    let apply_start = read_thread_time();
    state.apply(overlay, &Certificate { vote, signatures: Vec::new() })?;
    let apply_time = read_thread_time() - apply_start;
    let total_time = execution_end - execution_start + apply_time;
    Ok([application_end - execution_start, execution_end - application_end, apply_time, total_time])
}

fn main() -> Result<()> {
    let Arguments { account_count, transaction_count, block_count, snapshot } = Arguments::parse();
    let mut generator = Generator::new(GeneratorConfig {
        seed: 1,
        account_count,
        rate: transaction_count * BLOCKS_PER_SECOND,
        read_rate: 0,
        hot_account_rate: 0,
        hot_ingress_share: 0.0,
        burst_factor: 1.0,
        surge: None,
        block_interval: Duration::from_secs(1) / BLOCKS_PER_SECOND,
    })?;
    let (mut state, mut parent_id) = (build_state(account_count)?, BlockId::default());
    let eviction_buffer = vec![1; EVICTION_BYTES];
    let mut commit_next_block = |state: &mut State| {
        let records = generator.by_ref().take(transaction_count as usize);
        let transactions = records.map(build_transaction).collect::<Result<_>>()?;
        let position = BlockPosition { height: state.get_height() + 1, parent_id, ..Default::default() };
        let block = Block::new(position, BlockMetadata::default(), transactions);
        parent_id = block.get_id();
        commit_block(state, &block, &eviction_buffer)
    };
    (0..WARM_UP_BLOCK_COUNT).try_for_each(|_| commit_next_block(&mut state).map(drop))?;
    let _snapshot = snapshot.then(|| state.begin_snapshot());
    let mut samples = (0..block_count).map(|_| commit_next_block(&mut state)).collect::<Result<Vec<_>>>()?;
    for (phase, name) in ["application", "roots", "apply", "total"].into_iter().enumerate() {
        samples.sort_unstable_by_key(|times| times[phase]);
        let median = samples.get(samples.len() / 2).map_or(Duration::ZERO, |times| times[phase]);
        print!("{name} {:.2} ms, ", median.as_secs_f64() * 1e3);
    }
    println!("state root {:?}", state.get_root());
    Ok(())
}
