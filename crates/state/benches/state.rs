//! The state at production size: 2 million balances and a million order entries.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use criterion::{Criterion, criterion_group, criterion_main};
use jonquil_state::{KeyRange, State, execute_block, verify_range_proof};
use jonquil_types::{encode_value, hash_value};
use support::*;

const ACCOUNT_COUNT: u64 = 2_000_000;
const ORDER_COUNT: u64 = 1_000_000;
const ORDER_PREFIX: u8 = 2;
const ORDER_VALUE: [u8; 48] = [1; 48];

/// Keys ascend with `index`.
fn build_key<const LENGTH: usize>(prefix: u8, index: u64) -> [u8; LENGTH] {
    let mut key = [prefix; LENGTH];
    key[1..9].copy_from_slice(&index.to_be_bytes());
    key
}

fn build_balance_key(index: u64) -> Vec<u8> {
    build_key::<37>(1, index % ACCOUNT_COUNT).to_vec()
}

fn build_order_key(index: u64) -> Vec<u8> {
    build_key::<48>(ORDER_PREFIX, index % (2 * ORDER_COUNT)).to_vec()
}

fn build_state(order_count: u64) -> State {
    let balances = (0..ACCOUNT_COUNT).map(|index| (build_balance_key(index), &[1; 16][..]));
    let orders = (0..order_count).map(|index| (build_order_key(2 * index), &ORDER_VALUE[..]));
    State::from_entries(balances.chain(orders)).unwrap()
}

fn draw_number(domain: &str, seed: u64) -> u64 {
    u64::from_le_bytes(*hash_value(domain, &seed).0.first_chunk().unwrap()) >> 1
}

/// Three of four transactions are transfers; the fourth replaces an order. Keys are uniformly
/// random, which is the worst case for the caches and for shared tree nodes.
fn build_operations(seed: u64) -> Vec<Operation> {
    let update_balance = |domain| {
        let key = build_balance_key(draw_number(domain, seed));
        [Operation::Get(key.clone()), Operation::Put(key, u128::from(seed).to_le_bytes().to_vec())]
    };
    let replace_order = [
        Operation::Delete(build_order_key(2 * draw_number("old", seed))),
        Operation::Put(build_order_key(draw_number("new", seed) | 1), ORDER_VALUE.to_vec()),
    ];
    [
        update_balance("sender"),
        if seed.is_multiple_of(4) { replace_order } else { update_balance("receiver") },
    ]
    .concat()
}

/// Commits a new block of 4,000 transactions and returns the times to execute it and to apply it.
fn commit_next_block(chain: &mut Chain) -> [Duration; 2] {
    let payloads: Vec<_> = (chain.state.get_height().0 * 4000..).take(4000).map(build_operations).collect();
    let block = chain.build_block(payloads.iter().map(Vec::as_slice));
    let start = Instant::now();
    let (overlay, _) = execute_block::<MapApplication>(&chain.state, &block).unwrap();
    let execution_time = start.elapsed();
    chain.commit_overlay(overlay);
    [execution_time, start.elapsed() - execution_time]
}

fn measure_blocks(criterion: &mut Criterion, chain: &mut Chain) {
    for (name, phase, has_snapshot) in
        [("execute", 0, false), ("apply", 1, false), ("apply_with_snapshot", 1, true)]
    {
        let _snapshot = has_snapshot.then(|| chain.state.begin_snapshot());
        criterion.bench_function(&format!("{name}_4000_transactions"), |bencher| {
            bencher.iter_custom(|count| (0..count).map(|_| commit_next_block(chain)[phase]).sum())
        });
    }
    let sweep = [Operation::Sweep { start: vec![ORDER_PREFIX], count: 50_000 }];
    criterion
        .bench_function("execute_sweep_50000", |bencher| bencher.iter(|| chain.execute_operations(&sweep)));
}

fn measure_proofs(criterion: &mut Criterion, state: &State) {
    for (name, range, limit) in [
        ("point", KeyRange::for_key(&build_balance_key(12_345)), 1),
        ("range_100", KeyRange::for_prefix(&[ORDER_PREFIX]), 100),
    ] {
        let proof = state.prove_range(&range, limit);
        println!("{name} proof: {} bytes", encode_value(&proof).len());
        criterion.bench_function(&format!("prove_{name}"), |bencher| {
            bencher.iter(|| state.prove_range(&range, limit))
        });
        criterion.bench_function(&format!("verify_{name}"), |bencher| {
            bencher.iter(|| verify_range_proof(state.get_root(), &range, limit, &proof).unwrap())
        });
    }
}

fn measure_snapshots(criterion: &mut Criterion) {
    criterion.bench_function("build_tiny", |bencher| bencher.iter(|| State::from_entries([([1], [1])])));
    criterion.bench_function("build_2m", |bencher| bencher.iter(|| build_state(0)));
    let state = build_state(0);
    let snapshot = state.begin_snapshot();
    let chunks = read_chunks(&snapshot, &state);
    let mut indexes = (0..snapshot.get_chunk_count()).cycle();
    criterion.bench_function("read_chunk", |bencher| {
        bencher.iter(|| snapshot.read_chunk(&state, indexes.next().unwrap()))
    });
    criterion.bench_function("restore_2m", |bencher| bencher.iter(|| restore_state(&snapshot, &chunks)));
}

fn measure_state(criterion: &mut Criterion) {
    let mut chain = Chain {
        state: build_state(ORDER_COUNT),
        block_id: Default::default(),
        rules_version: Default::default(),
    };
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status
        .lines()
        .filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"))
        .for_each(|line| println!("{line}"));
    measure_blocks(criterion, &mut chain);
    measure_proofs(criterion, &chain.state);
    drop(chain);
    measure_snapshots(criterion);
}

criterion_group! {
    name = benches;
    config = Criterion::default()
        .sample_size(10)
        .warm_up_time(Duration::from_millis(300))
        .measurement_time(Duration::from_secs(1));
    targets = measure_state
}
criterion_main!(benches);
