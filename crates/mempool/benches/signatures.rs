//! The time per transaction of a signature job, by verifier, size of the job and number of forgeries.

use std::time::Instant;

use jonquil_types::TransactionVerifier::{Avx2, Commonware, Zebra};
use jonquil_types::testing::sign_transaction;
use jonquil_types::{ChainId, Timestamp, Transaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTION_COUNT: u64 = 1 << 15;

fn main() {
    // A few accounts sign most transactions.
    let sign_random_transaction = |nonce| {
        let account = 2e6_f64.powf(ChaCha8Rng::seed_from_u64(nonce).random()) as u64;
        sign_transaction(ChainId::default(), account, nonce, Timestamp(0), &[0; 130])
    };
    let transactions: Vec<_> = (0..TRANSACTION_COUNT).into_par_iter().map(sign_random_transaction).collect();
    for job_length in [1, 2, 3, 4, 8, 16, 128, 512, 2048] {
        print_costs(&transactions[..transactions.len().min(1000 * job_length)], job_length, 0);
    }
    for forgery_count in [0, 1, 16] {
        print_costs(&transactions, 1024, forgery_count);
    }
}

/// The verifiers alternate, so that a change of the machine's speed affects all.
fn print_costs(transactions: &[Transaction], job_length: usize, forgery_count: usize) {
    let mut durations = [Zebra, Avx2, Commonware].map(|verifier| (verifier, Vec::new()));
    for mut job in transactions.chunks(job_length).map(<[_]>::to_vec) {
        for index in 0..forgery_count {
            job[index * job_length / forgery_count] =
                sign_transaction(ChainId([1; 32]), 0, 0, Timestamp(0), b"");
        }
        for (verifier, durations) in &mut durations {
            let (job, started_at) = (job.clone(), Instant::now());
            let valid_count = verifier.verify_transactions(ChainId::default(), job).iter().flatten().count();
            durations.push(started_at.elapsed() / job_length as u32);
            assert_eq!(valid_count, job_length - forgery_count);
        }
    }
    let medians = durations.map(|(verifier, mut durations)| {
        durations.sort();
        format!("{verifier:?} {:?}", durations[durations.len() / 2])
    });
    println!("{job_length} with {forgery_count} forged: {}", medians.join(", "));
}
