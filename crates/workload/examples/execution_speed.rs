//! Executes and applies blocks of the built-in workload, and prints the median time of each phase.
//!
//! Addresses are hashes and signatures are zeros: execution reads neither as a curve point, and deriving
//! 2 million keys would take longer than the measurement.

use std::collections::VecDeque;
use std::hint::black_box;
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Parser;
use jonquil_engine::{Event, ExecutionJob};
use jonquil_exchange::{
    Allocation, BatchMode, Exchange, Operation, Parameters, Payload, QUOTE_ASSET, Side, StateLimits,
    TimeInForce, build_limited_genesis_state,
};
use jonquil_state::{Application, OverlayBuilder, State};
use jonquil_storage::{AccumulatorStore, FileSystemDisk};
use jonquil_types::{
    Address, Ballot, Block, BlockId, BlockMetadata, BlockPosition, Certificate, CertifiedBlock, Decision,
    ExecutionOutput, Height, Priority, Receipts, Round, RulesVersion, Transaction, Vote, encode_value,
    hash_value,
};
use jonquil_workers::{CommittedState, ExecutionOutcome, ExecutionWorker};
use jonquil_workload::trace::{TraceHeader, TraceRecord};
use jonquil_workload::{Allocations, Generator, GeneratorConfig, LoadOptions};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The number of resting orders is stable after 10 s.
const WARM_UP_SECONDS: u32 = 12;
/// Read before each phase, because a validator's other threads evict the state from the caches.
const EVICTION_BYTES: usize = 64 << 20;
const BOOK_ORDER_COUNT: u64 = 1_000_000;
const SWEEP_ORDER_COUNT: u64 = 50_000;
/// This ID is above the order IDs of the generator.
const FIRST_BOOK_ORDER_ID: u64 = 1 << 40;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    account_count: u32,
    /// Transactions per block.
    #[arg(long, default_value_t = 4_000)]
    transaction_count: u32,
    #[arg(long, default_value_t = 60)]
    block_count: u32,
    #[arg(long, default_value_t = 5)]
    blocks_per_second: u32,
    /// The number of undecided ancestors on which each block is executed.
    #[arg(long, default_value_t = 0)]
    depth: usize,
    #[arg(long, default_value_t = 0)]
    fee: u64,
    #[arg(long, default_value_t = 0)]
    deposit: u64,
    /// Keeps a snapshot live during the measured blocks.
    #[arg(long)]
    snapshot: bool,
    /// Adds this many orders to each measured block, each of which crosses 50,000 of a million resting orders.
    #[arg(long, default_value_t = 0)]
    sweep_count: u64,
    /// Threads that help with the roots and with `State::apply_overlay`.
    #[arg(long, default_value_t = 0)]
    helper_count: usize,
    /// Adds this many batches of 100 replacements to each block, each from its own account and with new order IDs.
    #[arg(long, default_value_t = 0)]
    requote_count: u32,
    /// Executes under version 1 of the rules.
    #[arg(long)]
    version_1: bool,
    /// Queues the measured blocks at once for two threads, as on a node with a backlog, and prints the mean times.
    #[arg(long)]
    pipelined: bool,
}

/// The exchange, with a record of the time at which it returned.
struct TimedExchange;

static APPLICATION_END: Mutex<Option<Instant>> = Mutex::new(None);

impl Application for TimedExchange {
    fn classify_payload(payload: &[u8]) -> Priority {
        Exchange::classify_payload(payload)
    }

    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        let receipts = Exchange::execute_block(block, overlay);
        *APPLICATION_END.lock().unwrap() = Some(Instant::now());
        receipts
    }
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

fn derive_address(account: u32) -> Address {
    jonquil_types::PublicKey(hash_value("address", &account).0)
}

/// Has one market more than the generator uses, for the sweeps. Returns that market too.
fn build_state(account_count: u32, fee: u64, deposit: u64) -> Result<(State, u16)> {
    let Allocations { header, holdings, .. } = Allocations::for_generator(account_count)?;
    let TraceHeader { market_count: market, .. } = header;
    let maker_holdings = (0..account_count / 20).map(|account| (account, market + 1));
    let balances =
        (0..account_count).map(|account| (account, QUOTE_ASSET)).chain(holdings).chain(maker_holdings);
    let amount = header.initial_balance;
    let allocations =
        balances.map(|(account, asset)| Allocation { address: derive_address(account), asset, amount });
    let parameters =
        Parameters { asset_count: market + 2, market_count: market + 1, fee, fee_account: derive_address(0) };
    Ok((
        build_limited_genesis_state(parameters, StateLimits::DEFAULT, deposit, allocations.collect())?,
        market,
    ))
}

fn build_transaction(account: u32, payload: &Payload) -> Result<Transaction> {
    let (version, nonce, window) = (1u8, 0u64, [0u64, 1]);
    let envelope = encode_value(&(version, derive_address(account), nonce, window));
    let mut transaction = Transaction::from_bytes(&[&envelope[..], &payload.to_bytes(), &[0; 64]].concat())?;
    transaction.store_profile(Exchange::profile_payload);
    Ok(transaction)
}

fn convert_record(record: TraceRecord) -> Result<Transaction> {
    build_transaction(record.account, &record.to_payload(derive_address).expect("read_rate is 0"))
}

/// Places asks above the price of the sweeps if `step` is 0, and otherwise replaces them.
fn build_requote(account: u32, market: u16, step: u64) -> Result<Transaction> {
    let item_count = 100;
    let build_item = |index| {
        let (order_id, price, quantity) = (2 * FIRST_BOOK_ORDER_ID + index, 3000 + index + step % 2, 1);
        let (side, time_in_force) = (Side::Sell, TimeInForce::PostOnly);
        match step {
            0 => Operation::Place { market, order_id, side, price, quantity, time_in_force },
            _ => Operation::Replace {
                market,
                order_id,
                new_order_id: order_id,
                price,
                quantity,
                post_only: true,
            },
        }
    };
    let items = (0..item_count).map(build_item).collect();
    build_transaction(account, &Operation::Batch { mode: BatchMode::PerItem, items }.into())
}

fn certify_block(block: Arc<Block>, output: &ExecutionOutput) -> CertifiedBlock {
    let decision = Decision { block_id: block.get_id(), result_hash: output.result.compute_hash() };
    let vote =
        Vote { height: block.get_height(), round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
    CertifiedBlock { block, certificate: Certificate { vote, signatures: Vec::new() } }
}

/// Gives the execution worker the jobs that the engine would.
struct Pipeline {
    worker: ExecutionWorker<TimedExchange>,
    depth: usize,
    undecided: VecDeque<CertifiedBlock>,
    eviction_buffer: Vec<u8>,
}

impl Pipeline {
    fn evict_caches(&self) {
        black_box(self.eviction_buffer.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
    }

    /// Returns the time that the proposer of `block` waits for its fee check.
    fn time_fee_check(&self, block: &Block) -> Duration {
        let blocks = self.undecided.iter().map(|certified| &*certified.block);
        let rates = Exchange::read_debit_rates(&self.worker.get_shared_state().read_committed().state);
        let debits = Vec::from_iter(blocks.clone().map(|block| Exchange::sum_debits(block, &rates)));
        let ancestors = Vec::from_iter(blocks.zip(&debits));
        self.evict_caches();
        let start = Instant::now();
        let state = &self.worker.get_shared_state().read_committed().state;
        black_box(self.worker.get_write_sets().find_unpaid::<Exchange>(&ancestors, block, state));
        start.elapsed()
    }

    /// Returns the outcomes of `job`, its start, the time until its outcomes and the CPU time of all threads.
    fn time_job(
        &mut self,
        job: ExecutionJob,
    ) -> Result<(Vec<ExecutionOutcome>, Instant, Duration, Duration)> {
        self.evict_caches();
        let (start, cpu_start) = (Instant::now(), read_cpu_time(ClockId::ProcessCPUTime));
        let outcomes = self.worker.handle_job(job)?;
        let outcome_time = start.elapsed();
        Ok((outcomes, start, outcome_time, read_cpu_time(ClockId::ProcessCPUTime) - cpu_start))
    }

    /// Executes `block` and commits its ancestor at `depth`. Returns the times of the application, the roots, the
    /// commit and their sum, the CPU time of all threads, and the time of the fee check.
    fn push_block(&mut self, block: Arc<Block>) -> Result<[Duration; 6]> {
        let fee_check_time = self.time_fee_check(&block);
        let (outcomes, start, execution_time, execution_cpu_time) =
            self.time_job(ExecutionJob::Execute(block.clone()))?;
        let application_time = APPLICATION_END.lock().unwrap().expect("the application ran") - start;
        let [ExecutionOutcome::Event(Event::Executed { output, .. })] = &outcomes[..] else {
            bail!("the execution of height {} gave no output", block.get_height());
        };
        self.undecided.push_back(certify_block(block, output));
        let (mut apply_time, mut apply_cpu_time) = Default::default();
        if self.undecided.len() > self.depth
            && let Some(oldest) = self.undecided.pop_front()
        {
            (_, _, apply_time, apply_cpu_time) = self.time_job(ExecutionJob::Commit(oldest))?;
        }
        Ok([
            application_time,
            execution_time - application_time,
            apply_time,
            execution_time + apply_time,
            execution_cpu_time + apply_cpu_time,
            fee_check_time,
        ])
    }

    /// Executes `blocks`, and commits the ancestor at `depth` of each. Returns the elapsed time, and the CPU times of the
    /// application's thread and of all threads.
    fn run_backlog(&mut self, blocks: &[Arc<Block>]) -> Result<[Duration; 3]> {
        let Self { worker, undecided, depth, .. } = self;
        let ((prepared_queue, prepared_jobs), (output_queue, outputs)) = (mpsc::channel(), mpsc::channel());
        let mut application = worker.create_application_worker();
        let run_application = move || {
            let mut executed =
                blocks.iter().zip(outputs).map(|(block, it): (_, Arc<_>)| certify_block(block.clone(), &it));
            let mut push_job = |job| anyhow::Ok(_ = prepared_queue.send(application.prepare_job(job)?));
            for (index, block) in (undecided.len()..).zip(blocks) {
                push_job(ExecutionJob::Execute(block.clone()))?;
                if index >= *depth
                    && let Some(oldest) = undecided.pop_front().or_else(|| executed.next())
                {
                    push_job(ExecutionJob::Commit(oldest))?;
                }
            }
            anyhow::Ok(read_cpu_time(ClockId::ThreadCPUTime))
        };
        let (start, cpu_start) = (Instant::now(), read_cpu_time(ClockId::ProcessCPUTime));
        let application_time = thread::scope(|scope| {
            let (application_thread, output_queue) = (scope.spawn(run_application), output_queue);
            for job in prepared_jobs {
                if let Some(ExecutionOutcome::Event(Event::Executed { output, .. })) =
                    worker.finish_job(job)?.pop()
                {
                    _ = output_queue.send(output);
                }
            }
            application_thread.join().expect("the application does not panic")
        })?;
        Ok([start.elapsed(), application_time, read_cpu_time(ClockId::ProcessCPUTime) - cpu_start])
    }
}

fn main() -> Result<()> {
    let Arguments {
        account_count,
        transaction_count,
        block_count,
        blocks_per_second,
        depth,
        fee,
        deposit,
        snapshot,
        sweep_count,
        helper_count,
        requote_count,
        version_1,
        pipelined,
    } = Arguments::parse();
    let rules_version = if version_1 { RulesVersion::V1 } else { RulesVersion::LATEST };
    jonquil_state::start_helper_threads(helper_count)?;
    let mut generator = Generator::new(GeneratorConfig {
        seed: 1,
        account_count,
        rate: transaction_count * blocks_per_second,
        read_rate: 0,
        burst_factor: 1.0,
        ..LoadOptions::default().to_generator_config(Duration::from_secs(1) / blocks_per_second)
    })?;
    let (state, market) = build_state(account_count, fee, deposit)?;
    let accumulator = AccumulatorStore::new(Arc::new(FileSystemDisk::new(std::env::temp_dir())));
    let worker =
        ExecutionWorker::new(CommittedState { state, certified: None }, accumulator, NonZeroU64::MAX);
    let committed = worker.get_shared_state().clone();
    let mut pipeline =
        Pipeline { worker, depth, undecided: VecDeque::new(), eviction_buffer: vec![1; EVICTION_BYTES] };
    let (mut parent_id, mut height) = (BlockId::default(), Height(0));
    let warm_up_block_count = WARM_UP_SECONDS * blocks_per_second;
    let mut build_next_block = |mut transactions: Vec<Transaction>| {
        for record in generator.by_ref().take(transaction_count as usize) {
            transactions.push(convert_record(record)?);
        }
        for account in 0..requote_count {
            transactions.push(build_requote(account, market, height.0)?);
        }
        height = height + 1;
        let position = BlockPosition { height, parent_id, ..Default::default() };
        let block = Block::new(position, BlockMetadata { rules_version, ..Default::default() }, transactions);
        parent_id = block.get_id();
        anyhow::Ok(Arc::new(block))
    };
    let build_order = |account, index, side, price, quantity| {
        let (order_id, time_in_force) = (FIRST_BOOK_ORDER_ID + index, TimeInForce::Gtc);
        build_transaction(
            account,
            &Operation::Place { market, order_id, side, price, quantity, time_in_force }.into(),
        )
    };
    let build_ask = |index: u64| {
        let maker = (index * 7919 % u64::from(account_count / 20)) as u32;
        build_order(maker, index, Side::Sell, 1000 + index % 997, 1)
    };
    let mut asks = (0..if sweep_count > 0 { BOOK_ORDER_COUNT } else { 0 }).map(build_ask);
    for _ in 0..warm_up_block_count {
        let batch = asks.by_ref().take(BOOK_ORDER_COUNT.div_ceil(warm_up_block_count.into()) as usize);
        pipeline.push_block(build_next_block(batch.collect::<Result<_>>()?)?)?;
    }
    let _snapshot = snapshot.then(|| committed.read_committed().state.begin_snapshot());
    let build_sweep = |index| build_order(account_count - 1, index, Side::Buy, 2000, SWEEP_ORDER_COUNT);
    let blocks =
        (0..block_count).map(|_| build_next_block((0..sweep_count).map(build_sweep).collect::<Result<_>>()?));
    if pipelined {
        let times = pipeline.run_backlog(&Result::<Vec<_>>::from_iter(blocks)?)?;
        for (name, time) in ["elapsed", "application cpu", "cpu"].into_iter().zip(times) {
            print!("{name} {:.2} ms, ", time.as_secs_f64() * 1e3 / f64::from(block_count));
        }
    } else {
        let mut samples = Result::<Vec<_>>::from_iter(blocks.map(|block| pipeline.push_block(block?)))?;
        for (phase, name) in
            ["application", "roots", "apply", "total", "cpu", "fee check"].into_iter().enumerate()
        {
            samples.sort_unstable_by_key(|times| times[phase]);
            let median = samples.get(samples.len() / 2).map_or(Duration::ZERO, |times| times[phase]);
            print!("{name} {:.2} ms, ", median.as_secs_f64() * 1e3);
        }
    }
    println!("state root {:?}", committed.read_committed().state.get_root());
    Ok(())
}
