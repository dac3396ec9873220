//! The pool's CPU time for one client session, by the length of its backlog.

use std::time::{Duration, Instant};

use jonquil_mempool::{Mempool, MempoolConfig, SelectionRequest};
use jonquil_types::testing::sign_session_transaction;
use jonquil_types::*;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BACKLOG_LENGTHS: [usize; 3] = [1000, 10_000, 100_000];
const BLOCK_LENGTH: usize = 500;
const RUN_COUNT: usize = 7;
const START_TIME: Timestamp = Timestamp(1_000_000_000);
const BLOCK_TIME: Timestamp = Timestamp(START_TIME.0 + 1_000_000);

fn sign_backlog(length: usize) -> Vec<VerifiedTransaction> {
    let sign_index = |index: u64| {
        let after = index.checked_sub(1).map(|previous| Timestamp(START_TIME.0 + previous));
        let position = SessionPosition { session_id: 0, after };
        sign_session_transaction(ChainId::default(), 0, position, Timestamp(START_TIME.0 + index), &[0; 128])
    };
    let transactions = (0..length as u64).into_par_iter().map(sign_index).collect();
    verify_transactions(ChainId::default(), transactions).into_iter().flatten().collect()
}

fn insert_backlog(mempool: &mut Mempool, backlog: &[VerifiedTransaction], wall: Timestamp) {
    let arrivals = std::iter::repeat((ValidatorIndex(1), Now { wall, ..Now::default() }));
    mempool.insert_gossip(backlog.to_vec(), arrivals, Height(0));
    mempool.prepare_selection(usize::MAX);
}

fn select_block(mempool: &mut Mempool) -> Block {
    let request = SelectionRequest {
        block_time: BLOCK_TIME,
        max_count: BLOCK_LENGTH,
        max_bytes: usize::MAX,
        max_work: u64::MAX,
        ancestors: &[],
    };
    let now = Now { wall: BLOCK_TIME, monotonic: MonotonicTime(1_000_000) };
    let position = BlockPosition { time: BLOCK_TIME, ..Default::default() };
    Block::new(position, Default::default(), mempool.select_transactions(request, now))
}

/// Returns the median time of `run` on a pool that `prepare` has filled.
fn measure_time(prepare: impl Fn(&mut Mempool), run: impl Fn(&mut Mempool)) -> Duration {
    let mut durations = [(); RUN_COUNT].map(|()| {
        let mut mempool = Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 1);
        prepare(&mut mempool);
        let started_at = Instant::now();
        run(&mut mempool);
        started_at.elapsed()
    });
    durations.sort();
    durations[RUN_COUNT / 2]
}

fn main() {
    for length in BACKLOG_LENGTHS {
        let backlog = sign_backlog(length);
        let commit_backlog = |mempool: &mut Mempool| {
            insert_backlog(mempool, &backlog, BLOCK_TIME);
            while mempool.get_transaction_count() > 0 {
                let block = select_block(mempool);
                mempool.create_validator().check_block(&block).expect("the block is valid");
                mempool.commit_block(&block);
            }
        };
        let commit_ns = measure_time(|_| {}, commit_backlog).as_nanos() / length as u128;
        let [current_time, matured_time] = [BLOCK_TIME, START_TIME - Duration::from_secs(10)].map(|wall| {
            let select_nothing =
                |mempool: &mut Mempool| assert_eq!(select_block(mempool).get_transactions(), []);
            measure_time(|mempool| insert_backlog(mempool, &backlog[1..], wall), select_nothing)
        });
        println!(
            "backlog {length}: {commit_ns} ns per transaction from insertion to commit; a selection behind a gap \
             takes {current_time:.2?}, and {matured_time:.2?} if the backlog was post-dated"
        );
    }
}
