//! Prints virtual-time latency and traffic for each configuration and miss pattern, at 100 validators
//! and 8,000 transactions. The figures are deterministic, and exclude CPU time other than signature checks.

#[path = "../tests/support/mod.rs"]
mod support;

use support::Network;
use support::fixtures::*;

type MissPattern = (&'static str, fn(usize, usize) -> bool);

const MISS_PATTERNS: [MissPattern; 6] = [
    ("none", |_, _| true),
    ("30% lack 5-10% each", is_pending_under_lag),
    ("30% lack the same 10%", |node, position| node % 10 < 7 || position % 10 != 0),
    ("one group lacks 5%", |node, position| node < 75 || position % 20 != 0),
    ("only the proposer has 5%", |_, position| position % 20 != 0),
    ("only the proposer has the block", |_, _| false),
];

fn main() {
    let block = build_block(get_transactions(8000));
    println!(
        "| Misses | Last ready, ms | Last commit, ms | Proposer, MB | Repaired | From proposer | Sent between groups | Messages |"
    );
    for (pattern_name, is_pending) in MISS_PATTERNS {
        let mut network = Network::new(100);
        network.fill_mempools(get_transactions(8000), is_pending);
        network.propose_block(0, &block);
        network.run_for_millis(20_000);
        println!(
            "| {pattern_name} | {} | {} | {:.2} | {} | {} | {} | {} |",
            network.assert_ready(&block, 1..100).as_millis(),
            network.compute_commit_time(&block).as_millis(),
            network.sum_counter("proposer_bytes") as f64 / 1e6,
            network.sum_counter("repaired_txs"),
            network.sum_counter("repaired_txs_from_proposer"),
            network.remote_repair_count,
            network.nodes.iter().map(|node| node.sent_message_count).sum::<usize>(),
        );
    }
}
