//! One script per scenario. A script starts the cluster and the load, injects its fault, and records the
//! evidence and the expectations. It waits for conditions, so a slow machine delays it and cannot fail it.

mod mempool;
mod outages;
mod proposals;
mod restarts;
mod tail_latency;

use std::time::Duration;

use anyhow::Result;
use jonquil_workload::Report;
use jonquil_workload::report::Counts;

use super::Scenario;
use super::run::Run;

/// From the end of a fault until commits resume.
const RESUMPTION_LIMIT: Duration = Duration::from_secs(5);
/// From a restart or a reconnection until a validator votes again.
const RECOVERY_LIMIT: Duration = Duration::from_secs(15);

pub async fn run_script(run: &mut Run<'_>) -> Result<()> {
    match run.arguments.scenario {
        Scenario::GossipLag => mempool::run_gossip_lag(run).await,
        Scenario::ShortIdCollisions => mempool::run_short_id_collisions(run).await,
        Scenario::Overload => mempool::run_overload(run).await,
        Scenario::ProposerCrash => proposals::run_proposer_crash(run).await,
        Scenario::FailedRounds => proposals::run_failed_rounds(run).await,
        Scenario::Byzantine => proposals::run_byzantine(run).await,
        Scenario::RegionOutage => outages::run_region_outage(run).await,
        Scenario::QuorumLoss => outages::run_quorum_loss(run).await,
        Scenario::Pause => outages::run_pause(run).await,
        Scenario::RestartAll => restarts::run_restart_all(run).await,
        Scenario::DiskRollback => restarts::run_disk_rollback(run).await,
        Scenario::SiteOutage => tail_latency::run_site_outage(run).await,
        Scenario::SpreadOutage => tail_latency::run_spread_outage(run).await,
        Scenario::ProposerFreeze => tail_latency::run_proposer_freeze(run).await,
        Scenario::SlowValidators => tail_latency::run_slow_validators(run).await,
        Scenario::RollingRestart => tail_latency::run_rolling_restart(run).await,
    }
}

impl Run<'_> {
    /// Starts the cluster and the load, and returns when the fault is due.
    async fn start_and_warm_up(&mut self) -> Result<()> {
        self.start_cluster().await?;
        self.start_load();
        tokio::time::sleep(self.get_phase_duration()).await;
        Ok(())
    }

    fn add_main_evidence(&mut self, name: &'static str, count: u64) {
        self.main_evidence = name;
        self.findings.add_evidence(name, count);
    }

    /// Expects that commits continued with gaps of at most `gap_limit` beyond the block interval.
    fn expect_commit_gaps(&mut self, load: &Report, gap_limit: Duration) {
        let limit = self.localnet.get_genesis().block_interval + gap_limit;
        let gap = load.nodes.median_node_commit_gap_ms.max.unwrap_or(f64::INFINITY);
        self.findings.expect_at_most("longest_commit_gap_ms", gap, limit.as_millis() as f64);
    }

    /// Expects that 99.9% of the transactions were confirmed.
    fn expect_confirmations(&mut self, load: &Report) {
        self.expect_confirmed_share("unconfirmed_txs", load.total.counts);
    }

    /// The same for the last quarter of the load, after a fault during which refusals are correct.
    fn expect_final_confirmations(&mut self, load: &Report) {
        let mut counts = Counts::default();
        let seconds = &load.per_second[load.per_second.len() * 3 / 4..];
        seconds.iter().for_each(|second| counts.add_counts(&second.counts));
        self.expect_confirmed_share("unconfirmed_txs_of_last_quarter", counts);
    }

    fn expect_confirmed_share(&mut self, name: &str, Counts { offered, confirmed, .. }: Counts) {
        self.findings.expect_at_most(name, (offered - confirmed) as f64, (offered / 1000) as f64);
    }
}
