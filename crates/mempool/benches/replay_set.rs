//! Prints the time of a commit into replay sets of several sizes. Each block has 20,000 new nonces, 40 ms after its parent.

use std::time::{Duration, Instant};

use jonquil_mempool::ReplaySet;
use jonquil_types::{NonceKey, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BLOCK_INTERVAL: Duration = Duration::from_millis(40);

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for live_block_count in [50, 250, 1000] {
        let (mut set, mut durations) = (ReplaySet::new(1), Vec::new());
        for height in 0..3 * live_block_count {
            let time = Timestamp(0) + BLOCK_INTERVAL * height;
            let keys = Vec::from_iter((0..20_000).map(|_| NonceKey(rng.random())));
            let started_at = Instant::now();
            set.advance_time(time);
            set.insert_nonces(&keys, |key| (*key, time + BLOCK_INTERVAL * live_block_count));
            durations.extend((height >= live_block_count).then(|| started_at.elapsed()));
        }
        durations.sort();
        let [median, tail] = [50, 99].map(|percentile| durations[durations.len() * percentile / 100]);
        println!("{} nonces: p50 {median:.2?}, p99 {tail:.2?}", live_block_count * 20_000);
    }
}
