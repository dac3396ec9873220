//! The pool's CPU time per gossiped transaction from arrival to commit, on a voter and on a proposer, for each
//! transaction version.
//!
//! It makes the calls of the engine, for 100 origins with a tick of 40 ms, and 40,000 transactions per second. The caches are evicted
//! before each stage, as the other threads of a validator do.

use std::collections::{HashMap, VecDeque};
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_exchange::{Operation, Payload, Side, TimeInForce, classify_payload, compute_cost};
use jonquil_mempool::{CheckedBlock, Mempool, MempoolConfig, SelectionRequest};
use jonquil_types::testing::derive_account_key;
use jonquil_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ORIGIN_COUNT: usize = 100;
const BATCH_LENGTH: usize = 16;
const JOBS_PER_BLOCK: usize = 2;
const BLOCK_LENGTH: usize = ORIGIN_COUNT * BATCH_LENGTH * JOBS_PER_BLOCK;
/// The mean number of batches of a job that arrived before the last commit.
const STALE_BATCH_COUNT: usize = ORIGIN_COUNT / JOBS_PER_BLOCK / 2;
const BLOCK_INTERVAL: Duration = Duration::from_millis(80);
const WINDOW_BLOCK_COUNT: u32 = 375;
const ANCESTOR_COUNT: usize = 5;
const BLOCK_COUNT: usize = 100;
const EVICTION_BYTES: usize = 32 << 20;
const STAGE_NAMES: [&str; 10] = [
    "decode",
    "hold",
    "start_job",
    "insert",
    "prepare",
    "select",
    "reconstruct",
    "check",
    "commit",
    "remove",
];

struct Validator {
    mempool: Mempool,
    now: Now,
    rng: ChaCha8Rng,
    ancestors: VecDeque<(Arc<Block>, CheckedBlock)>,
    eviction_buffer: Vec<u8>,
    /// The last `valid_from` of each account's client session. It is `None` for version 1.
    sessions: Option<HashMap<u64, Timestamp>>,
    last_valid_from: Timestamp,
    /// For the current block, in the order of `STAGE_NAMES`.
    durations: [Duration; STAGE_NAMES.len()],
}

fn sign_random_transaction(
    seed: u64,
    account: u64,
    position: Option<SessionPosition>,
    time: Timestamp,
) -> Transaction {
    let (mut rng, key) = (ChaCha8Rng::seed_from_u64(seed), derive_account_key(0, account));
    let (market, order_id, side, price, quantity) = (0, seed, Side::Buy, 1, 1);
    let time_in_force = if rng.random() { TimeInForce::Gtc } else { TimeInForce::PostOnly };
    let operation = match rng.random_range(0..4) {
        0 => Operation::Transfer { to: key.get_public_key(), asset: 0, amount: 1 },
        1 => Operation::Place { market, order_id, side, price, quantity, time_in_force },
        2 => {
            Operation::Replace { market, order_id, new_order_id: order_id, price, quantity, post_only: true }
        }
        _ => Operation::Cancel { market, order_id },
    };
    let payload = Payload { memo: vec![0; rng.random_range(0..190)], ..operation.into() };
    let window = ValidityWindow { valid_from: time, expires_at: time + BLOCK_INTERVAL * WINDOW_BLOCK_COUNT };
    let result = match position {
        Some(position) => {
            Transaction::sign_in_session(&key, ChainId::default(), position, window, &payload.to_bytes())
        }
        None => Transaction::sign_payload(&key, ChainId::default(), seed, window, &payload.to_bytes()),
    };
    result.unwrap()
}

impl Validator {
    fn new(has_sessions: bool) -> Self {
        let mut mempool =
            Mempool::new(MempoolConfig::default(), classify_payload, 1).with_cost_function(compute_cost);
        let (mut rng, now) = (ChaCha8Rng::seed_from_u64(1), Now::default());
        let build_nonce =
            |index| (NonceKey(rng.random()), now.wall + BLOCK_INTERVAL * (1 + index % WINDOW_BLOCK_COUNT));
        let nonces: Vec<_> = (0..WINDOW_BLOCK_COUNT * BLOCK_LENGTH as u32).map(build_nonce).collect();
        mempool.set_fee(1);
        mempool.restore_nonces(&nonces, now.wall);
        // Each commit brings one shard of the replay set to its steady size.
        let empty_block = Block::new(Default::default(), Default::default(), Vec::new());
        (0..WINDOW_BLOCK_COUNT).for_each(|_| mempool.commit_block(&empty_block));
        let (ancestors, durations, last_valid_from) = Default::default();
        let (eviction_buffer, sessions) = (vec![1; EVICTION_BYTES], has_sessions.then(HashMap::new));
        Self { mempool, now, rng, ancestors, eviction_buffer, sessions, last_valid_from, durations }
    }

    /// A few accounts sign most transactions.
    fn sign_transactions(&mut self, count: usize) -> Vec<Transaction> {
        let draw_fields = |_| {
            let account = 2e6_f64.powf(self.rng.random()) as u64;
            let time = self.last_valid_from.max(self.now.wall - BLOCK_INTERVAL) + Duration::from_micros(1);
            self.last_valid_from = time;
            let sessions = self.sessions.as_mut();
            let position =
                sessions.map(|it| SessionPosition { session_id: 0, after: it.insert(account, time) });
            (self.rng.random(), account, position, time)
        };
        let fields = Vec::from_iter((0..count).map(draw_fields)).into_par_iter();
        fields
            .map(|(seed, account, position, time)| sign_random_transaction(seed, account, position, time))
            .collect()
    }

    fn measure_stage<T>(&mut self, name: &str, stage: impl FnOnce(&mut Self) -> T) -> T {
        black_box(self.eviction_buffer.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
        let (index, started_at) = (STAGE_NAMES.iter().position(|item| *item == name), Instant::now());
        let result = stage(self);
        self.durations[index.expect("name is in STAGE_NAMES")] += started_at.elapsed();
        result
    }

    /// Receives and verifies one batch of each origin, and returns the IDs of the transactions.
    fn receive_gossip(&mut self) -> Vec<TransactionId> {
        let (now, signed) = (self.now, self.sign_transactions(ORIGIN_COUNT * BATCH_LENGTH));
        let encodings: Vec<_> = signed.chunks(BATCH_LENGTH).map(encode_value).collect();
        let decoded: Vec<Transaction> = self.measure_stage("decode", |_| {
            encodings.iter().flat_map(|bytes| deserialize_transactions(&mut &bytes[..]).unwrap()).collect()
        });
        let batches: Vec<_> = self.measure_stage("hold", |Self { mempool, .. }| {
            let hold_batch = |batch: &[Transaction]| {
                batch.iter().for_each(Transaction::prefetch_header);
                let transactions = mempool.filter_unverified(batch.to_vec());
                black_box(transactions.iter().map(|item| mempool.rules.compute_work(item)).sum::<u64>());
                transactions.iter().for_each(|item| mempool.store.hold_unverified(item));
                transactions
            };
            decoded.chunks(BATCH_LENGTH).map(hold_batch).collect()
        });
        let job = self.measure_stage("start_job", |Self { mempool, .. }| {
            let filter_batch = |(index, batch)| {
                if index < STALE_BATCH_COUNT { mempool.filter_unverified(batch) } else { batch }
            };
            batches.into_iter().enumerate().flat_map(filter_batch).collect()
        });
        let results = verify_transactions(ChainId::default(), job);
        self.measure_stage("insert", |Self { mempool, .. }| {
            let arrivals =
                (0..results.len()).map(|index| (ValidatorIndex((index / BATCH_LENGTH) as u16), now));
            mempool.insert_gossip(
                results.into_iter().filter_map(Result::ok).collect(),
                arrivals,
                mempool.get_committed_height(),
            );
        });
        decoded.iter().map(Transaction::get_id).collect()
    }

    /// Only the `select` stage delays a proposal.
    fn propose_block(&mut self) {
        self.measure_stage("prepare", |Self { mempool, .. }| mempool.prepare_selection(usize::MAX));
        let block = self.measure_stage("select", |Self { mempool, ancestors, now, .. }| {
            let request = SelectionRequest {
                block_time: now.wall,
                max_count: usize::MAX,
                max_bytes: usize::MAX,
                max_work: u64::MAX,
                ancestors: &Vec::from_iter(ancestors.iter().map(|item| &item.1)),
            };
            let now = Now { monotonic: now.monotonic + BLOCK_INTERVAL, ..*now };
            Block::new(Default::default(), Default::default(), mempool.select_transactions(request, now))
        });
        assert_eq!(block.get_transactions().len(), BLOCK_LENGTH);
    }

    fn run_block(&mut self, height: Height, is_proposer: bool) -> [Duration; STAGE_NAMES.len()] {
        self.now =
            Now { monotonic: self.now.monotonic + BLOCK_INTERVAL, wall: self.now.wall + BLOCK_INTERVAL };
        let ids: Vec<_> = (0..JOBS_PER_BLOCK).flat_map(|_| self.receive_gossip()).collect();
        if is_proposer {
            self.propose_block();
        }
        let prefixes: Vec<_> =
            ids.iter().map(|id| u32::from_le_bytes(*id.0.first_chunk().unwrap())).collect();
        let mut transactions = Vec::with_capacity(BLOCK_LENGTH);
        self.measure_stage("reconstruct", |Self { mempool, .. }| {
            mempool.store.publish_changes();
            mempool.store.get_index().visit_candidates(&prefixes, |index, item| {
                transactions.extend((item.get_id() == ids[index]).then(|| Transaction::clone(item)))
            })
        });
        assert_eq!(transactions.len(), BLOCK_LENGTH);
        let position = BlockPosition { height, time: self.now.wall, ..Default::default() };
        let block = Arc::new(Block::new(position, Default::default(), transactions));
        let checked = self.measure_stage("check", |Self { mempool, ancestors, .. }| {
            mempool
                .create_validator()
                .check_descendant(&block, &Vec::from_iter(ancestors.iter().map(|item| &item.1)))
        });
        let checked = checked.expect("the block is valid");
        self.mempool.record_undecided(&checked);
        self.ancestors.push_back((block, checked));
        if self.ancestors.len() > ANCESTOR_COUNT
            && let Some((block, _)) = self.ancestors.pop_front()
        {
            self.measure_stage("commit", |Self { mempool, .. }| {
                mempool.apply_commit(&mempool.create_validator().commit_block(&block, None))
            });
            self.measure_stage("remove", |Self { mempool, .. }| mempool.remove_committed(usize::MAX));
        }
        assert_eq!(self.mempool.get_transaction_count(), self.ancestors.len() * BLOCK_LENGTH);
        std::mem::take(&mut self.durations)
    }
}

fn main() {
    for is_proposer in [true, false] {
        [1, 2].into_iter().for_each(|version| measure_validator(is_proposer, version));
    }
}

fn measure_validator(is_proposer: bool, version: u8) {
    let mut validator = Validator::new(version == 2);
    let mut samples: Vec<_> =
        (1..=BLOCK_COUNT as u64).map(|height| validator.run_block(Height(height), is_proposer)).collect();
    let mut total_ns = 0;
    print!("{}, version {version}: ", if is_proposer { "proposer" } else { "voter" });
    for (index, name) in STAGE_NAMES.iter().enumerate() {
        samples.sort_by_key(|durations| durations[index]);
        let median_ns = samples[BLOCK_COUNT / 2][index].as_nanos() / BLOCK_LENGTH as u128;
        total_ns += median_ns;
        print!("{name} {median_ns}, ");
    }
    println!("total {total_ns} ns per transaction");
}
