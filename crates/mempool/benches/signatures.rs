//! The time per transaction of a signature job, by the size of the job.

use std::time::Instant;

use jonquil_types::testing::sign_transaction;
use jonquil_types::{CachingVerifier, ChainId, Timestamp, TransactionVerifier};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTION_COUNT: u64 = 1 << 17;

fn main() {
    // A few accounts sign most transactions.
    let sign_random_transaction = |nonce| {
        let account = 2e6_f64.powf(ChaCha8Rng::seed_from_u64(nonce).random()) as u64;
        sign_transaction(ChainId::default(), account, nonce, Timestamp(0), &[0; 130])
    };
    let transactions: Vec<_> = (0..TRANSACTION_COUNT).into_par_iter().map(sign_random_transaction).collect();
    for job_length in [128, 256, 512, 1024, 2048, 4096] {
        let verifier = CachingVerifier::new(ChainId::default(), TransactionVerifier::default());
        let mut durations = Vec::from_iter(transactions.chunks(job_length).map(<[_]>::to_vec).map(|job| {
            let started_at = Instant::now();
            assert!(verifier.verify_transactions(job).iter().all(Result::is_ok));
            started_at.elapsed() / job_length as u32
        }));
        durations.sort();
        println!("{job_length}: best {:?}, median {:?}", durations[0], durations[durations.len() / 2]);
    }
}
