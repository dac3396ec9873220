//! Execution of whole blocks, with the state root and the receipts root, on 2 million accounts.

#[path = "../tests/support/mod.rs"]
mod support;

use criterion::{Criterion, criterion_group, criterion_main};
use jonquil_exchange::{Exchange, Operation, OrderBookQuery, Query, Side};
use jonquil_state::{Application, OverlayBuilder, execute_block};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::{Chain, build_order, get_address};

const ACCOUNT_COUNT: u64 = 2_000_000;
const MAKER_COUNT: u64 = 1000;
const RESTING_COUNT: u64 = 50_000;
const BLOCK_LENGTH: u64 = 4000;
/// Distinct blocks in rotation, so that their keys are not in the CPU caches.
const BLOCK_VARIANT_COUNT: usize = 64;

fn run_benchmarks(criterion: &mut Criterion) {
    let quote_balances = (0..ACCOUNT_COUNT).map(|account| (account, 0, 1 << 40));
    let mut chain = Chain::new(0, quote_balances.chain((0..MAKER_COUNT).map(|maker| (maker, 1, 1 << 40))));
    let build_ask = |id| (id % MAKER_COUNT, build_order(id, Side::Sell, 1000 + id % 499, 1));
    chain.commit_operations((0..RESTING_COUNT).map(build_ask));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut build_transfer = |_| {
        let to = get_address(random.random_range(0..ACCOUNT_COUNT));
        (random.random_range(0..ACCOUNT_COUNT), Operation::Transfer { to, asset: 0, amount: 1 })
    };
    let transfers =
        (0..BLOCK_VARIANT_COUNT).map(|_| chain.build_block((0..BLOCK_LENGTH).map(&mut build_transfer)));
    let build_replace = |order_id| {
        let (new_order_id, price) = (order_id, 1000 + order_id % 491);
        (
            order_id % MAKER_COUNT,
            Operation::Replace { market: 0, order_id, new_order_id, price, quantity: 2, post_only: true },
        )
    };
    let replaces = (0..RESTING_COUNT / BLOCK_LENGTH).map(|index| {
        chain.build_block((index * BLOCK_LENGTH..(index + 1) * BLOCK_LENGTH).map(build_replace))
    });
    let build_sweep = |price| (MAKER_COUNT, build_order(0, Side::Buy, price, RESTING_COUNT));
    let cases = [
        ("4000_transfers", transfers.collect()),
        ("4000_replaces", replaces.collect()),
        ("sweep_of_50000", vec![chain.build_block([build_sweep(2000)])]),
        ("4000_unfunded_sweeps", vec![chain.build_block((0..BLOCK_LENGTH).map(|_| build_sweep(1 << 40)))]),
    ];
    for (name, blocks) in cases {
        let mut blocks = blocks.iter().cycle();
        criterion.bench_function(&format!("{name}/without_roots"), |bencher| {
            bencher.iter(|| {
                Exchange::execute_block(blocks.next().unwrap(), &mut OverlayBuilder::new(&chain.state))
            });
        });
        criterion.bench_function(&format!("{name}/with_roots"), |bencher| {
            bencher.iter(|| execute_block::<Exchange>(&chain.state, blocks.next().unwrap()).unwrap());
        });
    }
    let query = OrderBookQuery { market: 0, depth: 10 };
    println!(
        "depth-10 proof: {} bytes",
        jonquil_types::encode_value(&query.prove_answer(&chain.state)).len()
    );
    criterion.bench_function("prove_depth_10", |bencher| bencher.iter(|| query.prove_answer(&chain.state)));
}

criterion_group! {
    name = benches;
    config = Criterion::default().sample_size(20);
    targets = run_benchmarks
}
criterion_main!(benches);
