//! One run of a scenario: the cluster, its observers and its load, and the checks that every run ends with.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use jonquil::{Localnet, NodeCommand};
use jonquil_node::{NodeConfig, load_config, write_config};
use jonquil_types::Height;
use jonquil_workload::{
    CheckArguments, CheckReport, HistoryEvent, HistoryWriter, LoadOptions, Report, ViolationKind, run_check,
    run_load,
};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use super::ScenarioArguments;
use super::fault::{CRASH_EXIT_CODE, Fault};
use super::observer::{Observer, ProcessRecord};
use super::report::{Findings, ScenarioReport};
use super::signers::Signers;
use crate::links::LinkSummary;

const DEFAULT_DURATION: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A condition that is still false after this long is a stall on any machine.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
/// Counters that stay at zero while no validator lies.
const ACCUSATION_COUNTERS: [&str; 3] = ["equivocations", "invalid_blocks", "invalid_messages"];

pub struct Run<'a> {
    pub arguments: &'a ScenarioArguments,
    pub localnet: Localnet,
    pub signers: Signers,
    pub findings: Findings,
    /// The entry of `findings.fault_evidence` that is reported as `faults_injected`.
    pub main_evidence: &'static str,
    pub byzantine_nodes: Vec<usize>,
    /// The injected crashes so far.
    pub crash_count: usize,
    /// The validator that has been sent SIGTERM.
    stopping_index: Option<usize>,
    observers: BTreeMap<usize, Observer>,
    /// The records of the processes that have ended, each with its validator.
    past_records: Vec<(usize, ProcessRecord)>,
    shown_height: Arc<AtomicU64>,
    pub load_options: LoadOptions,
    load_task: Option<JoinHandle<Result<Report>>>,
    load_report: Option<Report>,
    history_directory: TempDir,
    _link_summary: LinkSummary,
}

impl<'a> Run<'a> {
    /// Writes the homes. Starts no process.
    pub fn new(arguments: &'a ScenarioArguments) -> Result<Self> {
        let options = &arguments.localnet;
        ensure!(
            options.validators.is_none_or(|count| count >= 4),
            "--validators must be at least 4, so that f is 1"
        );
        ensure!(!options.load.presign, "--presign has no failover, which the load of a scenario needs");
        options.load.create_report_files()?;
        if let Some(directory) = &options.data_dir {
            ensure!(
                !directory.join(jonquil_node::GENESIS_FILE_NAME).exists(),
                "--data-dir {} already has a chain; a scenario damages its data, and needs a new one",
                directory.display()
            );
        }
        let (localnet, link_summary) = arguments.link_options.create_localnet(options)?;
        let history_directory = TempDir::with_prefix("jonquil-scenario-")?;
        let mut load_options =
            LoadOptions { report: None, html: None, ..localnet.get_load_options().clone() };
        load_options.history.get_or_insert_with(|| history_directory.path().join("load.history"));
        if !load_options.is_load_requested() {
            load_options.duration = Some(DEFAULT_DURATION);
        }
        Ok(Self {
            arguments,
            signers: Signers::new(localnet.get_genesis(), options.fee.unwrap_or(0))?,
            localnet,
            findings: Findings::default(),
            main_evidence: "",
            byzantine_nodes: Vec::new(),
            crash_count: 0,
            stopping_index: None,
            observers: BTreeMap::new(),
            past_records: Vec::new(),
            shown_height: Arc::default(),
            load_options,
            load_task: None,
            load_report: None,
            history_directory,
            _link_summary: link_summary,
        })
    }

    pub fn get_validator_count(&self) -> usize {
        self.localnet.get_endpoints().len()
    }

    pub fn get_fault_tolerance(&self) -> usize {
        self.localnet.get_genesis().validators.get_fault_tolerance()
    }

    /// Returns `count` validators that are spread evenly over the regions.
    pub fn select_spread_validators(&self, count: usize) -> Vec<usize> {
        (0..count).map(|index| index * self.get_validator_count() / count).collect()
    }

    pub fn list_honest_validators(&self) -> Vec<usize> {
        (0..self.get_validator_count()).filter(|index| !self.byzantine_nodes.contains(index)).collect()
    }

    pub fn get_load_duration(&self) -> Duration {
        self.load_options.duration.unwrap_or(DEFAULT_DURATION)
    }

    /// A fault begins after one phase and lasts for another, which leaves half of the load for recovery.
    pub fn get_phase_duration(&self) -> Duration {
        self.get_load_duration() / 4
    }

    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut NodeConfig)) -> Result<()> {
        let home = self.localnet.get_home(index);
        let mut config = load_config(&home)?;
        edit(&mut config);
        write_config(&home, &config)
    }

    /// Sets the arguments after `jonquil-chaos node`, from the next start on.
    pub fn set_node_arguments(&mut self, index: usize, arguments: &str) -> Result<()> {
        let mut command = NodeCommand::new(std::env::current_exe()?);
        command.arguments.extend(arguments.split_whitespace().map(OsString::from));
        self.localnet.set_command(index, command);
        Ok(())
    }

    /// The fault is disabled at each start, until `switch_faults`.
    pub fn install_fault(&mut self, index: usize, fault: Fault, share: f64) -> Result<()> {
        let seed = self.load_options.seed;
        self.set_node_arguments(
            index,
            &format!("--fault {fault} --share {share} --seed {seed} --wait-for-signal"),
        )
    }

    pub fn switch_faults(&self, indexes: &[usize], is_enabled: bool) -> Result<()> {
        let signal = if is_enabled { Signal::USR1 } else { Signal::USR2 };
        indexes.iter().try_for_each(|&index| self.localnet.send_signal(index, signal))
    }

    pub fn start_node(&mut self, index: usize) -> Result<()> {
        self.localnet.start_node(index)?;
        let (genesis, endpoint) = (self.localnet.get_genesis(), &self.localnet.get_endpoints()[index]);
        let observer =
            Observer::start_tasks(genesis, endpoint, self.signers.choose_key(), self.shown_height.clone())?;
        self.past_records
            .extend(self.observers.insert(index, observer).map(|old| (index, old.into_record())));
        Ok(())
    }

    /// Sends SIGTERM, and waits for a successful exit.
    pub async fn stop_node(&mut self, index: usize) -> Result<()> {
        self.localnet.send_signal(index, Signal::TERM)?;
        self.stopping_index = Some(index);
        let has_exited = |run: &Self| !run.localnet.list_running().contains(&index);
        self.wait_until(&format!("validator {index} exits"), has_exited).await.map(drop)
    }

    pub async fn start_cluster(&mut self) -> Result<()> {
        eprintln!("Starting {} validators", self.get_validator_count());
        (0..self.get_validator_count()).try_for_each(|index| self.start_node(index))?;
        // A Byzantine node that is quarantined for its first message is never active.
        self.localnet
            .wait_until_active_except(&self.byzantine_nodes, self.arguments.localnet.start_timeout)
            .await
    }

    pub fn start_load(&mut self) {
        eprintln!("Starting the load");
        let (options, genesis) = (self.load_options.clone(), self.localnet.get_genesis().clone());
        let endpoints = self.localnet.get_endpoints().to_vec();
        self.load_task = Some(tokio::spawn(async move { run_load(&options, &genesis, &endpoints).await }));
    }

    pub fn is_load_running(&self) -> bool {
        self.load_task.as_ref().is_some_and(|task| !task.is_finished())
    }

    /// Waits for the end of the load, and returns its report.
    pub async fn finish_load(&mut self) -> Result<Report> {
        if let Some(task) = self.load_task.take() {
            self.load_report = Some(task.await??);
        }
        self.load_report.clone().context("the load has no report")
    }

    pub fn get_observer(&self, index: usize) -> &Observer {
        &self.observers[&index]
    }

    /// Returns the highest height that the current process of an honest validator has reported.
    pub fn get_height(&self) -> Height {
        let get_height = |index| self.get_observer(index).get_record().get_height();
        self.list_honest_validators().into_iter().map(get_height).max().unwrap_or_default()
    }

    /// Sums a counter over the current processes of `indexes`.
    pub fn sum_counters(&self, indexes: &[usize], name: &str) -> u64 {
        indexes.iter().map(|&index| self.get_observer(index).get_record().get_counter(name)).sum()
    }

    /// Counts injected crashes, and fails if an honest validator has exited for another reason.
    fn poll_exits(&mut self) -> Result<()> {
        loop {
            let running = self.localnet.list_running();
            let Some((status, message)) = self.localnet.poll_exit()? else { return Ok(()) };
            let still_running = self.localnet.list_running();
            if self.stopping_index.take_if(|index| !still_running.contains(index)).is_some()
                && status.success()
            {
                continue;
            }
            if status.code() == Some(CRASH_EXIT_CODE) {
                self.crash_count += 1;
            } else if self
                .byzantine_nodes
                .iter()
                .any(|byzantine| running.contains(byzantine) && !still_running.contains(byzantine))
            {
                eprintln!("lying {message}");
            } else {
                self.findings.add_violation(ViolationKind::NodeExited, message);
                bail!("an honest validator exited");
            }
        }
    }

    /// Returns how long it took for `condition` to hold.
    pub async fn wait_until(
        &mut self,
        description: &str,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<Duration> {
        let started_at = Instant::now();
        loop {
            self.poll_exits()?;
            if condition(self) {
                return Ok(started_at.elapsed());
            }
            let describe_node = |observer: &Observer| {
                observer
                    .get_record()
                    .status
                    .as_ref()
                    .map(|it| (it.engine.phase, it.engine.height.0, it.engine.round.0))
            };
            ensure!(
                started_at.elapsed() < STALL_TIMEOUT,
                "waited {STALL_TIMEOUT:?} until {description}; phases, heights and rounds: {:?}",
                Vec::from_iter(self.observers.values().map(describe_node))
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until each of `indexes` is active and votes above `height`.
    pub async fn wait_until_voting(&mut self, indexes: &[usize], height: Height) -> Result<Duration> {
        let description = format!("validators {indexes:?} vote above height {height}");
        let is_voting = |run: &Self, index| run.get_observer(index).get_record().is_voting_above(height);
        self.wait_until(&description, |run| indexes.iter().all(|&index| is_voting(run, index))).await
    }

    /// Requires progress of every honest validator, stops the cluster, and checks all records.
    pub async fn check_results(&mut self, script_result: Result<()>) -> Result<ScenarioReport> {
        let (mut load, mut progress_result) = match (self.finish_load().await, script_result) {
            (Ok(load), script_result) => (load, script_result),
            (Err(error), script_result) => return Err(script_result.err().unwrap_or(error)),
        };
        if progress_result.is_ok() {
            let (honest, height) = (self.list_honest_validators(), self.get_height());
            progress_result = self.wait_until_voting(&honest, height).await.map(drop);
        }
        if let Err(error) = progress_result {
            self.findings.add_violation(ViolationKind::NoProgress, format!("{error:#}"));
        }
        let observers = std::mem::take(&mut self.observers);
        self.past_records
            .extend(observers.into_iter().map(|(index, observer)| (index, observer.into_record())));
        self.past_records.retain(|(index, _)| !self.byzantine_nodes.contains(index));
        self.localnet.stop_all().await?;

        eprintln!("Checking the histories and the chains");
        self.check_process_records();
        let CheckReport { checked, unchecked, violations, .. } = self.check_histories().await?;
        let faults_injected = self.findings.fault_evidence.get(self.main_evidence).copied().unwrap_or(0);
        load.violations.extend(violations);
        load.violations.extend(self.findings.list_violations(self.arguments.ignore_speed));
        let (scenario, findings) = (self.arguments.scenario, std::mem::take(&mut self.findings));
        Ok(ScenarioReport { scenario, faults_injected, findings, checked, unchecked, load })
    }

    fn check_process_records(&mut self) {
        for (index, record) in &self.past_records {
            if let Some(error) = record.verification_errors.first() {
                let count = record.verification_errors.len();
                let detail = format!("validator {index} gave {count} invalid answers, the first: {error}");
                self.findings.add_violation(ViolationKind::InvalidAnswer, detail);
            }
        }
        let records = self.past_records.iter().map(|(_, record)| record);
        let peak_rss =
            records.clone().filter_map(|record| Some(record.status.as_ref()?.peak_rss_bytes)).max();
        self.findings.require_at_most("peak_rss_bytes", peak_rss.unwrap_or(0), self.arguments.max_rss_bytes);
        for name in ACCUSATION_COUNTERS.into_iter().filter(|_| self.byzantine_nodes.is_empty()) {
            self.findings.require_at_most(
                name,
                records.clone().map(|record| record.get_counter(name)).sum(),
                0,
            );
        }
    }

    /// Writes the streamed blocks as a client history, so that the check compares them with the chain.
    fn write_stream_history(&self) -> Result<PathBuf> {
        let path = self.history_directory.path().join("streams.history");
        let mut writer = HistoryWriter::create_file(&path, self.localnet.get_genesis().compute_chain_id())?;
        let blocks: BTreeSet<_> =
            self.past_records.iter().flat_map(|(_, record)| &record.streamed_blocks).collect();
        for &(height, block_id, result_hash) in blocks {
            writer.write_event(HistoryEvent::Block { height, block_id, result_hash })?;
        }
        writer.finish_file().map(|()| path)
    }

    async fn check_histories(&self) -> Result<CheckReport> {
        let arguments = CheckArguments {
            histories: self
                .load_options
                .history
                .iter()
                .cloned()
                .chain([self.write_stream_history()?])
                .collect(),
            homes: self
                .list_honest_validators()
                .into_iter()
                .map(|index| self.localnet.get_home(index))
                .collect(),
            faulty: self.byzantine_nodes.iter().map(|&index| index as u16).collect(),
            ..CheckArguments::default()
        };
        run_check(&arguments).await
    }
}
