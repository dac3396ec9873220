//! Per-block costs, for blocks of 8,000 transactions of 250 bytes, a million pending transactions of
//! distinct accounts and 2.4 million committed nonces.

use std::hint::black_box;
use std::time::{Duration, Instant};

use criterion::{Criterion, criterion_group, criterion_main};
use jonquil_mempool::{Mempool, MempoolConfig, SelectionRequest};
use jonquil_types::testing::sign_transaction;
use jonquil_types::*;
use rayon::prelude::*;

const POOL_LENGTH: usize = 1_000_000;
const BLOCK_LENGTH: usize = 8000;
const GOSSIP_BATCH_LENGTH: usize = 8;
const COMMITTED_BLOCK_COUNT: usize = 300;
const NOW: Now = Now { monotonic: MonotonicTime(1_000_000), wall: Timestamp(1_000_000) };

struct Workload {
    mempool: Mempool,
    next_account: u64,
}

fn build_block(transactions: Vec<Transaction>) -> Block {
    Block::new(BlockPosition { time: NOW.wall, ..Default::default() }, Default::default(), transactions)
}

fn measure_duration(operation: impl FnOnce()) -> Duration {
    let started_at = Instant::now();
    operation();
    started_at.elapsed()
}

impl Workload {
    fn sign_transactions(&mut self, count: usize) -> Vec<VerifiedTransaction> {
        let accounts = Vec::from_iter(self.next_account..self.next_account + count as u64);
        self.next_account += count as u64;
        let sign_chunk = |accounts: &[u64]| {
            let sign_one = |account: &u64| {
                sign_transaction(ChainId::default(), *account, 0, Timestamp(*account / 8), &[0; 129])
            };
            verify_transactions(ChainId::default(), accounts.iter().map(sign_one).collect())
                .into_iter()
                .flatten()
        };
        accounts.par_chunks(250).flat_map_iter(sign_chunk).collect()
    }

    fn insert_transactions(&mut self, transactions: Vec<VerifiedTransaction>) {
        let mut transactions = transactions.into_iter();
        for index in 0..transactions.len().div_ceil(GOSSIP_BATCH_LENGTH) {
            let batch = transactions.by_ref().take(GOSSIP_BATCH_LENGTH).collect();
            let results = self.mempool.insert_submissions(
                batch,
                None,
                ValidatorIndex((index % 100) as u16),
                Now::default(),
            );
            assert!(results.iter().all(Result::is_ok));
        }
    }

    fn select_transactions(&mut self) -> Vec<Transaction> {
        let request = SelectionRequest {
            block_time: NOW.wall,
            max_count: BLOCK_LENGTH,
            max_bytes: usize::MAX,
            max_work: u64::MAX,
            ancestors: &[],
        };
        let transactions = self.mempool.select_transactions(request, NOW);
        assert_eq!(transactions.len(), BLOCK_LENGTH);
        transactions
    }

    /// Runs one block through the pool, so that every stage meets new transactions. Returns the durations
    /// in the order of `STAGE_NAMES`.
    fn run_block(&mut self) -> [Duration; 5] {
        let arrivals = self.sign_transactions(BLOCK_LENGTH);
        let insert = measure_duration(|| self.insert_transactions(arrivals));
        let mut transactions = Vec::new();
        let select = measure_duration(|| transactions = self.select_transactions());
        let get_prefix = |item: &Transaction| u32::from_le_bytes(*item.get_id().0.first_chunk().unwrap());
        let prefixes: Vec<_> = transactions.iter().map(get_prefix).collect();
        let block = build_block(transactions);
        self.mempool.store.publish_changes();
        let visit = measure_duration(|| {
            self.mempool
                .store
                .create_reader()
                .lock_index()
                .visit_candidates(&prefixes, |_, candidate| _ = black_box(candidate.get_id()))
        });
        let check = measure_duration(|| {
            self.mempool.create_validator().check_block(&block).expect("the block is valid")
        });
        [insert, select, visit, check, measure_duration(|| self.mempool.commit_block(&block))]
    }
}

const STAGE_NAMES: [&str; 5] = ["insert", "select", "visit_candidates", "check", "commit"];

fn measure_stages(criterion: &mut Criterion) {
    let mempool = Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 1);
    let mut workload = Workload { mempool, next_account: 0 };
    let transactions = workload.sign_transactions(POOL_LENGTH);
    workload.insert_transactions(transactions);
    let samples: Vec<_> = (0..COMMITTED_BLOCK_COUNT).map(|_| workload.run_block()).collect();
    let mut group = criterion.benchmark_group("8000_of_a_million");
    group.sampling_mode(criterion::SamplingMode::Flat).sample_size(20);
    // Criterion budgets wall time, which signing dominates.
    group.warm_up_time(Duration::from_millis(200)).measurement_time(Duration::from_millis(800));
    for (stage_index, name) in STAGE_NAMES.into_iter().enumerate() {
        let max_duration = samples.iter().map(|durations| durations[stage_index]).max().unwrap_or_default();
        println!(
            "{name}: slowest of {COMMITTED_BLOCK_COUNT} blocks while the replay set grew: {max_duration:?}"
        );
        group.bench_function(name, |bencher| {
            bencher
                .iter_custom(|block_count| (0..block_count).map(|_| workload.run_block()[stage_index]).sum())
        });
    }
}

criterion_group!(benches, measure_stages);
criterion_main!(benches);
