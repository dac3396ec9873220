//! CPU time on the engine thread for a block of 8,000 transactions at 100 validators.
//!
//! `PENDING_COUNT` in the environment sets the mempool size; the default is 100,000.

#[path = "../tests/support/mod.rs"]
mod support;

use criterion::{BatchSize, Criterion, criterion_group, criterion_main};
use jonquil_propagation::{Context, PropagationAction, PropagationConfig, PropagationMessage, Propagator};
use jonquil_types::{Now, Round};
use rayon::prelude::*;
use support::fixtures::*;
use support::{Network, to_index};

const BLOCK_TRANSACTION_COUNT: usize = 8000;

fn measure_block(criterion: &mut Criterion) {
    let pending_count: u64 =
        std::env::var("PENDING_COUNT").map_or(100_000, |text| text.parse().expect("an integer"));
    let sign_batch = |batch: u64| sign_transactions(batch * 1000..(batch + 1) * 1000, 0);
    let pending: Vec<_> = (0..pending_count / 1000).into_par_iter().flat_map_iter(sign_batch).collect();
    let selected: Vec<_> = pending.iter().step_by(pending.len() / BLOCK_TRANSACTION_COUNT).cloned().collect();
    let block = build_block(&selected[..BLOCK_TRANSACTION_COUNT]);
    let mut network = Network::new(100);
    network.fill_mempools(&pending, |node, _| node == 0);
    let (topology, reachable, node) = (network.topology, network.reachable, &mut network.nodes[0]);
    node.mempool.store.publish_changes();
    let (proposer, store) = (&mut node.propagator, &node.mempool.store.create_reader());

    criterion.bench_function("encode", |bencher| {
        bencher.iter(|| proposer.encode_announcement(block.clone(), store))
    });

    let encoded = proposer.encode_announcement(block.clone(), store);
    let proposal = sign_proposal(0, Round(0), block.get_id(), encoded.get_commitment());
    let (now, mut actions) = (Now::default(), Vec::new());
    proposer.send_proposal(
        proposal,
        encoded,
        Round(0),
        &mut Context { now, store, reachable: &reachable, actions: &mut actions },
    );
    // Every second shard of the last group, so that half of those that decode are recovery shards.
    let bundles: Vec<(_, PropagationMessage)> = actions
        .into_iter()
        .filter_map(|action| match action {
            PropagationAction::Send { to, message } if to[0].0 >= 75 && to[0].0 % 2 == 1 => {
                Some((to[0], message))
            }
            _ => None,
        })
        .collect();
    let build_input = || {
        (Propagator::new(PropagationConfig::default(), topology.clone(), to_index(76), 0), bundles.clone())
    };
    let mut reconstruct_block = |(mut propagator, bundles): (Propagator, Vec<_>)| {
        let context = &mut Context { now, store, reachable: &reachable, actions: &mut Vec::new() };
        propagator.admit_proposal(&proposal, context);
        bundles.into_iter().for_each(|(from, message)| propagator.handle_message(from, message, context));
        assert!(matches!(context.actions.last(), Some(PropagationAction::BlockReady(_))));
        propagator
    };
    criterion.bench_function("reconstruct", |bencher| {
        bencher.iter_batched(build_input, &mut reconstruct_block, BatchSize::PerIteration);
    });
    // A real block arrives once, when neither the index nor the transactions are in the cache.
    let mut eviction_buffer = vec![0_u8; 256 << 20];
    let mut build_cold_input = || {
        eviction_buffer.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        build_input()
    };
    criterion.bench_function("reconstruct_cold", |bencher| {
        bencher.iter_batched(&mut build_cold_input, &mut reconstruct_block, BatchSize::PerIteration);
    });
}

criterion_group! { name = benches; config = Criterion::default().sample_size(20); targets = measure_block }
criterion_main!(benches);
