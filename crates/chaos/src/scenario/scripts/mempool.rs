//! Mempools that lack transactions, or hold too many.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use jonquil_workload::Report;

use crate::scenario::connection::open_unread_subscriber;
use crate::scenario::fault::{FAULT_COUNTER, Fault};
use crate::scenario::filler::{DEFAULT_FILL_RATE, Filler};
use crate::scenario::run::Run;

/// With one other candidate per prefix, about 1 short ID in 64 is ambiguous.
const NARROW_KEYED_BITS: u8 = 6;
/// A lookalike shares this many ID bits beyond the narrow prefix.
const EXTRA_GROUND_BITS: u32 = 8;
/// The load driver sends this fraction of `--rate`, and a flood sends the rest.
const OVERLOAD_FACTOR: u32 = 5;
const UNREAD_SUBSCRIBERS_PER_NODE: usize = 4;
/// Until a submission is accepted or refused.
const ANSWER_LIMIT: Duration = Duration::from_secs(1);

/// Makes 30% of the validators lack between 5% and 10% of each block, and returns them.
fn install_gossip_lag(run: &mut Run<'_>) -> Result<Vec<usize>> {
    let count = (run.get_validator_count() * 3 + 5) / 10;
    let is_shared = run.arguments.shared_misses;
    let lagging = if is_shared { Vec::from_iter(0..count) } else { run.select_spread_validators(count) };
    for (position, &index) in lagging.iter().enumerate() {
        if is_shared {
            run.install_fault(index, Fault::RegionGossipLag, Fault::RegionGossipLag.get_default_share())?;
        } else {
            run.install_fault(index, Fault::GossipLag, 0.10 - 0.05 * position as f64 / count as f64)?;
        }
    }
    Ok(lagging)
}

fn expect_first_round_commits(run: &mut Run<'_>, load: &Report) {
    run.findings.expect_at_most("failed_rounds", load.nodes.failed_rounds as f64, 0.0);
    run.expect_confirmations(load);
}

/// Sends `--pending` post-dated transactions, and records how many the emptiest mempool holds.
async fn fill_mempools(run: &mut Run<'_>, prefix_bits: u32) -> Result<Filler> {
    eprintln!("Sending {} post-dated transactions", run.arguments.pending);
    let (genesis, endpoints) = (run.localnet.get_genesis(), run.localnet.get_endpoints());
    let mut filler = Filler::connect_to(genesis, endpoints, run.signers.clone(), prefix_bits).await?;
    filler.fill_mempools(run.arguments.pending, DEFAULT_FILL_RATE).await?;
    let validators = run.list_honest_validators();
    run.wait_until_voting(&validators, run.get_height() + 3).await?;
    let get_pending_count =
        |index| Some(run.get_observer(index).get_record().status.as_ref()?.engine.pending_transaction_count);
    let pending_count = validators.into_iter().filter_map(get_pending_count).min().unwrap_or(0);
    run.findings.add_evidence("pending_txs_in_smallest_mempool", pending_count as u64);
    Ok(filler)
}

pub async fn run_gossip_lag(run: &mut Run<'_>) -> Result<()> {
    let lagging = install_gossip_lag(run)?;
    run.start_cluster().await?;
    run.switch_faults(&lagging, true)?;
    run.start_load();
    let load = run.finish_load().await?;

    run.findings.add_evidence("lost_gossip_txs", run.sum_counters(&lagging, FAULT_COUNTER));
    let repaired_count = run.sum_counters(&lagging, "repaired_txs");
    run.add_main_evidence("repaired_txs_at_lagging_validators", repaired_count);
    let from_proposer = run.sum_counters(&lagging, "repaired_txs_from_proposer");
    run.findings.expect_at_most(
        "repaired_txs_from_proposer",
        from_proposer as f64,
        (repaired_count / 50) as f64,
    );
    let synced_count = run.sum_counters(&lagging, "synced_blocks");
    run.findings.expect_at_most("blocks_synced_by_lagging_validators", synced_count as f64, 0.0);
    expect_first_round_commits(run, &load);
    Ok(())
}

pub async fn run_short_id_collisions(run: &mut Run<'_>) -> Result<()> {
    let prefix_bits = run.arguments.pending.next_power_of_two().ilog2();
    for index in 0..run.get_validator_count() {
        run.edit_config(index, |config| {
            config.engine.mempool.prefix_bits = prefix_bits as _;
            config.engine.propagation.short_id_keyed_bits = NARROW_KEYED_BITS as _;
        })?;
    }
    // A false match needs a mempool that lacks the listed transaction.
    let lagging = install_gossip_lag(run)?;
    run.start_cluster().await?;
    let mut filler = fill_mempools(run, (prefix_bits + EXTRA_GROUND_BITS).min(32)).await?;
    run.switch_faults(&lagging, true)?;
    run.start_load();
    while run.is_load_running() {
        filler.send_lookalikes().await?;
    }
    let load = run.finish_load().await?;

    run.add_main_evidence("short_id_collisions", load.nodes.short_id_collisions);
    run.findings.add_evidence("ground_lookalikes", filler.counts.lookalikes);
    run.findings.add_evidence("payloads_with_two_signatures", filler.counts.signature_pairs);
    let suspension_count = run.sum_counters(&run.list_honest_validators(), "gossip_relay_suspensions");
    run.findings.expect_at_most("gossip_relay_suspensions", suspension_count as f64, 0.0);
    expect_first_round_commits(run, &load);
    Ok(())
}

pub async fn run_overload(run: &mut Run<'_>) -> Result<()> {
    // The post-dated capacity keeps its default proportion to the pending transactions. The other transactions get
    // as much as remains of it, so that a small run fills their capacity too.
    let pending_count = run.arguments.pending as usize;
    let capacity = pending_count * 13 / 10;
    for index in 0..run.get_validator_count() {
        run.edit_config(index, |config| {
            config.engine.mempool.max_transaction_count = capacity - pending_count;
            config.engine.mempool.max_post_dated_count = capacity;
        })?;
    }
    run.start_cluster().await?;
    let filler = fill_mempools(run, 32).await?;
    let endpoints = run.localnet.get_endpoints().iter().flat_map(|item| [item; UNREAD_SUBSCRIBERS_PER_NODE]);
    let subscribers = try_join_all(endpoints.map(|endpoint| open_unread_subscriber(endpoint))).await?;
    let flood_rate = run.load_options.rate - run.load_options.rate / OVERLOAD_FACTOR;
    run.load_options.rate /= OVERLOAD_FACTOR;
    run.start_load();
    let flood = filler.flood_nodes(flood_rate, run.get_load_duration()).await?;
    let load = run.finish_load().await?;

    run.add_main_evidence("refused_txs", flood.refused + load.total.counts.refused);
    run.findings.add_evidence("flood_txs", flood.sent);
    run.findings.add_evidence("unread_subscribers", subscribers.len() as u64);
    run.findings.expect_within("longest_submission_answer", flood.longest_answer, ANSWER_LIMIT);
    run.expect_commit_gaps(&load, Duration::from_millis(800));
    Ok(())
}
