//! Ordinary failures, each with a limit on the worst window: the highest p99 of any 10 s in any client region.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use jonquil_types::Timestamp;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_workload::Report;
use jonquil_workload::report::WorstWindow;
use tokio::time::sleep;

use super::RECOVERY_LIMIT;
use super::outages::{MIN_MISSED_BLOCKS, count_missed_blocks, wait_for_commits};
use crate::scenario::fault::{FAULT_COUNTER, Fault};
use crate::scenario::run::Run;

const SPREAD_OUTAGE_PERCENT: usize = 24;
/// The transactions of this time after the start of an outage belong to its onset.
const ONSET_DURATION: Duration = Duration::from_secs(3);
const ONSET_WINDOW_LIMIT_MS: f64 = 2000.0;
const LATER_WINDOW_LIMIT_MS: f64 = 1000.0;
const OUTAGE_GAP_LIMIT: Duration = Duration::from_millis(1300);
/// The limit for the faults of single validators.
const WINDOW_LIMIT_MS: f64 = 850.0;
const FREEZE_INTERVAL: Duration = Duration::from_secs(5);
/// A slow validator runs for a quarter of this time, which is the default period of a cgroup's CPU quota.
const THROTTLING_PERIOD: Duration = Duration::from_millis(100);

impl Run<'_> {
    fn expect_worst_window(&mut self, load: &Report, limit_ms: f64) {
        let p99_ms = load.worst_window_p99_ms.unwrap_or(f64::INFINITY);
        self.findings.expect_at_most("worst_window_p99_ms", p99_ms, limit_ms);
        self.expect_confirmations(load);
    }
}

pub async fn run_site_outage(run: &mut Run<'_>) -> Result<()> {
    let sites = run.localnet.get_genesis().validators.group_by_region();
    let site = sites.into_iter().rev().max_by_key(Vec::len).unwrap_or_default();
    let fault_tolerance = run.get_fault_tolerance();
    ensure!(
        site.len() <= fault_tolerance,
        "the largest site has {} validators, and f is {fault_tolerance}",
        site.len()
    );
    run_outage(run, &Vec::from_iter(site.iter().map(|validator| validator.to_usize()))).await
}

pub async fn run_spread_outage(run: &mut Run<'_>) -> Result<()> {
    let count = (run.get_validator_count() * SPREAD_OUTAGE_PERCENT).div_ceil(100);
    run_outage(run, &run.select_spread_validators(count.min(run.get_fault_tolerance()))).await
}

/// SIGSTOP makes the validators in `silent` as silent toward clients as toward peers.
async fn run_outage(run: &mut Run<'_>, silent: &[usize]) -> Result<()> {
    run.start_and_warm_up().await?;
    let onset_end = Timestamp::read_system_clock() + ONSET_DURATION;
    silent.iter().try_for_each(|&index| run.localnet.pause_node(index))?;
    wait_for_commits(run, silent, run.get_phase_duration() * 2, MIN_MISSED_BLOCKS).await?;
    run.add_main_evidence("missed_blocks", count_missed_blocks(run, silent));
    silent.iter().try_for_each(|&index| run.localnet.resume_node(index))?;
    let elapsed = run.wait_until_voting(silent, run.get_height()).await?;
    run.findings.expect_within("voting_after_outage", elapsed, RECOVERY_LIMIT);

    let load = run.finish_load().await?;
    run.expect_worst_window(&load, ONSET_WINDOW_LIMIT_MS);
    let first_second = (onset_end - load.measurements.started_at).as_secs() as usize;
    if let Some(window) = WorstWindow::find_from_second(&load.measurements, first_second) {
        run.findings.expect_at_most("later_window_p99_ms", window.get_p99_ms(), LATER_WINDOW_LIMIT_MS);
    }
    run.expect_commit_gaps(&load, OUTAGE_GAP_LIMIT);
    Ok(())
}

pub async fn run_proposer_freeze(run: &mut Run<'_>) -> Result<()> {
    let interval = FREEZE_INTERVAL.min(run.get_phase_duration() * 2);
    let freeze_count = run.get_load_duration().div_duration_f64(interval) as usize;
    let proposers = run.select_spread_validators(freeze_count.min(run.get_validator_count()));
    proposers.iter().try_for_each(|&index| run.install_fault(index, Fault::FreezeAtProposal, 0.0))?;
    run.start_and_warm_up().await?;
    for &index in proposers.iter().cycle() {
        let started_at = Instant::now();
        run.switch_faults(&[index], true)?;
        sleep(interval / 2).await;
        run.switch_faults(&[index], false)?;
        // The freeze may begin after a SIGCONT, as long as the signal that disables it is undelivered.
        let height = run.get_height() + MAX_HEIGHT_WINDOW;
        run.wait_until(&format!("validator {index} votes above height {height}"), |run| {
            run.localnet.resume_node(index).is_ok()
                && started_at.elapsed() >= interval
                && run.get_observer(index).get_record().is_voting_above(height)
        })
        .await?;
        if !run.is_load_running() && run.sum_counters(&proposers, FAULT_COUNTER) > 0 {
            break;
        }
    }
    run.add_main_evidence("proposer_freezes", run.sum_counters(&proposers, FAULT_COUNTER));
    let load = run.finish_load().await?;
    run.expect_worst_window(&load, WINDOW_LIMIT_MS);
    Ok(())
}

pub async fn run_slow_validators(run: &mut Run<'_>) -> Result<()> {
    let slow = run.select_spread_validators(run.get_validator_count().div_ceil(10));
    run.start_and_warm_up().await?;
    loop {
        slow.iter().try_for_each(|&index| run.localnet.pause_node(index))?;
        sleep(THROTTLING_PERIOD * 3 / 4).await;
        slow.iter().try_for_each(|&index| run.localnet.resume_node(index))?;
        sleep(THROTTLING_PERIOD / 4).await;
        run.add_main_evidence("throttled_periods", 1);
        if !run.is_load_running() {
            break;
        }
    }
    let load = run.finish_load().await?;
    run.expect_worst_window(&load, WINDOW_LIMIT_MS);
    Ok(())
}

pub async fn run_rolling_restart(run: &mut Run<'_>) -> Result<()> {
    run.start_and_warm_up().await?;
    let mut unloaded_count = 0;
    for index in 0..run.get_validator_count() {
        run.stop_node(index).await?;
        run.start_node(index)?;
        run.wait_until_voting(&[index], run.get_height()).await?;
        run.add_main_evidence("restarted_validators", 1);
        unloaded_count += u32::from(!run.is_load_running());
    }
    run.findings.expect_at_most("restarts_after_load", unloaded_count.into(), 0.0);
    let load = run.finish_load().await?;
    run.expect_worst_window(&load, WINDOW_LIMIT_MS);
    Ok(())
}
