//! Validators that become silent and return with their memory intact.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use jonquil_client::ErrorKind;
use tokio::time::sleep;

use super::{RECOVERY_LIMIT, RESUMPTION_LIMIT};
use crate::scenario::fault::{FAULT_COUNTER, Fault};
use crate::scenario::run::Run;

/// From the loss of the quorum until every node refuses submissions.
const REFUSAL_LIMIT: Duration = Duration::from_secs(3);
/// Blocks that the others commit at least during an outage. A node that lacks so many has to sync.
pub(super) const MIN_MISSED_BLOCKS: u64 = 6;
/// The longest commit gap at the onset of an outage, beyond the block interval.
const ONSET_GAP_LIMIT: Duration = Duration::from_millis(1300);
/// The pause is below `peer_timeout`, so the connections survive and deliver their old messages afterwards.
const SHORT_PAUSE: Duration = Duration::from_secs(1);
/// Lets a read reach the socket of a paused node.
const READ_DELIVERY_DELAY: Duration = Duration::from_millis(20);

/// Starts the run, then isolates the first `count` validators, which fill the regions in order. Returns
/// them, and the time of the isolation, once each has lost a message.
async fn start_isolation(run: &mut Run<'_>, count: usize) -> Result<(Vec<usize>, Instant)> {
    let isolated = Vec::from_iter(0..count);
    isolated.iter().try_for_each(|&index| run.install_fault(index, Fault::Isolation, 1.0))?;
    run.start_and_warm_up().await?;
    let isolated_at = Instant::now();
    run.switch_faults(&isolated, true)?;
    let has_lost_message = |run: &Run<'_>, index| run.sum_counters(&[index], FAULT_COUNTER) > 0;
    run.wait_until("the isolation begins", |run| isolated.iter().all(|&index| has_lost_message(run, index)))
        .await?;
    Ok((isolated, isolated_at))
}

/// Waits for `duration` and for `block_count` commits of the validators outside `absent`.
pub(super) async fn wait_for_commits(
    run: &mut Run<'_>,
    absent: &[usize],
    duration: Duration,
    block_count: u64,
) -> Result<()> {
    let present = Vec::from_iter((0..run.get_validator_count()).filter(|index| !absent.contains(index)));
    let height = run.get_height() + block_count;
    sleep(duration).await;
    run.wait_until_voting(&present, height).await.map(drop)
}

pub(super) fn count_missed_blocks(run: &Run<'_>, absent: &[usize]) -> u64 {
    absent
        .iter()
        .map(|&index| run.get_height().0.saturating_sub(run.get_observer(index).get_record().get_height().0))
        .sum()
}

pub async fn run_region_outage(run: &mut Run<'_>) -> Result<()> {
    let (isolated, _) = start_isolation(run, run.get_fault_tolerance()).await?;
    wait_for_commits(run, &isolated, run.get_phase_duration(), MIN_MISSED_BLOCKS).await?;
    run.add_main_evidence("missed_blocks", count_missed_blocks(run, &isolated));
    run.switch_faults(&isolated, false)?;
    let elapsed = run.wait_until_voting(&isolated, run.get_height()).await?;
    run.findings.expect_within("voting_after_outage", elapsed, RECOVERY_LIMIT);

    let load = run.finish_load().await?;
    run.findings.add_evidence("lost_messages", run.sum_counters(&isolated, FAULT_COUNTER));
    run.expect_commit_gaps(&load, ONSET_GAP_LIMIT);
    run.expect_confirmations(&load);
    Ok(())
}

/// Returns when node `index` first answered `ChainStalled` to a submission sent after `since`.
fn find_first_refusal(run: &Run<'_>, index: usize, since: Instant) -> Option<Instant> {
    let record = run.get_observer(index).get_record();
    let mut probes = record.submissions.iter().filter(|probe| probe.sent_at >= since);
    probes.find(|probe| probe.refusal == Some(ErrorKind::ChainStalled)).map(|probe| probe.answered_at)
}

pub async fn run_quorum_loss(run: &mut Run<'_>) -> Result<()> {
    let count = run.get_validator_count() - run.localnet.get_genesis().validators.get_quorum() + 1;
    let (isolated, isolated_at) = start_isolation(run, count).await?;
    let validators = run.list_honest_validators();
    let get_vote_height =
        |index| Some(run.get_observer(index).get_record().status.as_ref()?.engine.last_vote_height);
    let last_vote_height = isolated.iter().copied().filter_map(get_vote_height).max().unwrap_or_default();
    let find_last_refusal = |run: &Run<'_>| {
        let times = validators.iter().map(|&index| find_first_refusal(run, index, isolated_at));
        times.collect::<Option<Vec<_>>>()?.into_iter().max()
    };
    run.wait_until("every node answers ChainStalled", |run| find_last_refusal(run).is_some()).await?;
    let refused_at = find_last_refusal(run).unwrap_or(isolated_at);
    run.findings.expect_within("chain_stalled", refused_at - isolated_at, REFUSAL_LIMIT);
    sleep(run.get_phase_duration()).await;

    // Every quorum includes an isolated validator, and its later votes were lost.
    let stalled_height = run.get_height();
    run.findings.require_at_most(
        "blocks_without_quorum",
        stalled_height.0.saturating_sub(last_vote_height.0),
        0,
    );
    let (mut refused_count, mut accepted_count) = (0, 0);
    for &index in &validators {
        for probe in
            run.get_observer(index).get_record().submissions.iter().filter(|it| it.sent_at > refused_at)
        {
            *(if probe.refusal.is_some() { &mut refused_count } else { &mut accepted_count }) += 1;
        }
    }
    run.add_main_evidence("refused_probes", refused_count);
    run.findings.expect_at_most("probes_accepted_during_stall", accepted_count as f64, 0.0);
    run.switch_faults(&isolated, false)?;
    let elapsed = run.wait_until_voting(&validators, stalled_height + 1).await?;
    run.findings.expect_within("resumption", elapsed, RESUMPTION_LIMIT);
    let load = run.finish_load().await?;
    run.expect_final_confirmations(&load);
    run.findings.add_evidence("lost_messages", run.sum_counters(&isolated, FAULT_COUNTER));
    Ok(())
}

pub async fn run_pause(run: &mut Run<'_>) -> Result<()> {
    let paused = run.select_spread_validators(run.get_fault_tolerance());
    run.start_and_warm_up().await?;
    for (name, duration, block_count) in [
        ("voting_after_short_pause", SHORT_PAUSE, 1),
        ("voting_after_long_pause", run.get_phase_duration(), MIN_MISSED_BLOCKS),
    ] {
        paused.iter().try_for_each(|&index| run.localnet.pause_node(index))?;
        wait_for_commits(run, &paused, duration, block_count).await?;
        run.add_main_evidence("missed_blocks", count_missed_blocks(run, &paused));
        // These reads are among the first input of the resumed nodes. The observers record a stale answer.
        let height = run.get_height();
        let reads =
            tokio::spawn(join_all(paused.iter().map(|&index| run.get_observer(index).probe_read(height))));
        sleep(READ_DELIVERY_DELAY).await;
        paused.iter().try_for_each(|&index| run.localnet.resume_node(index))?;
        let elapsed = run.wait_until_voting(&paused, height).await?;
        run.findings.expect_within(name, elapsed, RECOVERY_LIMIT);
        run.findings.add_evidence("reads_at_resumption", reads.await?.len() as u64);
    }
    let load = run.finish_load().await?;
    run.expect_commit_gaps(&load, ONSET_GAP_LIMIT);
    run.expect_confirmations(&load);
    Ok(())
}
