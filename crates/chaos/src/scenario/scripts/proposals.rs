//! Proposals that are incomplete, lose their round, or come from Byzantine nodes.

use std::time::Duration;

use anyhow::Result;

use super::{RECOVERY_LIMIT, RESUMPTION_LIMIT};
use crate::scenario::fault::{FAULT_COUNTER, Fault};
use crate::scenario::run::Run;

/// Too few shards for a quorum to decode, enough of them, and half of the fragments.
const CRASHES: [(Fault, f64); 3] =
    [(Fault::CrashInShards, 0.2), (Fault::CrashInShards, 0.7), (Fault::CrashInFragments, 0.5)];

pub async fn run_proposer_crash(run: &mut Run<'_>) -> Result<()> {
    let proposers = run.select_spread_validators(CRASHES.len());
    for (&index, (fault, share)) in proposers.iter().zip(CRASHES) {
        run.install_fault(index, fault, share)?;
    }
    run.start_and_warm_up().await?;
    // At most `f` validators are down at once.
    for group in proposers.chunks(run.get_fault_tolerance()) {
        for &index in group {
            let previous_count = run.crash_count;
            run.switch_faults(&[index], true)?;
            run.wait_until(&format!("validator {index} proposes"), |run| run.crash_count > previous_count)
                .await?;
            run.add_main_evidence("proposer_crashes", 1);
            run.start_node(index)?;
        }
        let elapsed = run.wait_until_voting(group, run.get_height()).await?;
        run.findings.expect_within(&format!("validators_{group:?}_voting"), elapsed, RECOVERY_LIMIT);
    }
    let load = run.finish_load().await?;
    run.expect_commit_gaps(&load, Duration::from_millis(800));
    run.expect_confirmations(&load);
    Ok(())
}

/// The next round's proposer selects from the same mempool, so its block touches the same accounts.
pub async fn run_failed_rounds(run: &mut Run<'_>) -> Result<()> {
    // Even if one of them proposes, `f + 1` prevote nil.
    let faulty = run.select_spread_validators(run.get_fault_tolerance() + 2);
    for &index in &faulty {
        run.install_fault(index, Fault::LostProposal, Fault::LostProposal.get_default_share())?;
    }
    run.start_cluster().await?;
    let validators = run.list_honest_validators();
    let initial_count = run.sum_counters(&validators, "discarded_overlays");
    let count_discarded = |run: &Run<'_>| run.sum_counters(&validators, "discarded_overlays") - initial_count;
    run.switch_faults(&faulty, true)?;
    run.start_load();
    run.wait_until("an overlay is discarded", |run| count_discarded(run) > 0).await?;
    let load = run.finish_load().await?;

    run.add_main_evidence("discarded_overlays", count_discarded(run));
    run.findings.add_evidence("lost_proposal_messages", run.sum_counters(&faulty, FAULT_COUNTER));
    run.expect_commit_gaps(&load, Duration::from_millis(1800));
    run.expect_confirmations(&load);
    Ok(())
}

pub async fn run_byzantine(run: &mut Run<'_>) -> Result<()> {
    let count = run.get_fault_tolerance();
    let byzantine_nodes =
        if run.arguments.fill_regions { (0..count).collect() } else { run.select_spread_validators(count) };
    let accomplices = Vec::from_iter(byzantine_nodes.iter().map(usize::to_string)).join(",");
    let seed = run.arguments.localnet.load.seed;
    for (&index, behavior) in byzantine_nodes.iter().zip(run.arguments.behavior.iter().cycle()) {
        run.set_node_arguments(
            index,
            &format!("--behavior {behavior} --accomplices {accomplices} --seed {seed}"),
        )?;
    }
    if run.arguments.no_quarantine {
        for index in 0..run.get_validator_count() {
            run.edit_config(index, |config| config.engine.consensus.quarantine_duration = Duration::ZERO)?;
        }
    }
    run.byzantine_nodes.clone_from(&byzantine_nodes);
    run.start_cluster().await?;
    run.start_load();
    let load = run.finish_load().await?;

    run.add_main_evidence("lies", run.sum_counters(&byzantine_nodes, FAULT_COUNTER));
    run.expect_commit_gaps(&load, RESUMPTION_LIMIT);
    run.expect_confirmations(&load);
    Ok(())
}
