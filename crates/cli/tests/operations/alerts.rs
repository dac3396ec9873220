//! `deploy/alerts.yml`, evaluated by `promtool` on the series that real nodes export.
//!
//! Each case is one Prometheus job, in which one scrape of each node is extended over `DURATION_SECONDS`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::process::Command;

use serde_json::{Value, json};

use crate::network::{Network, Operator, VALIDATOR_COUNT};
use crate::support::{Workspace, wait_until};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");
const SCRAPE_INTERVALS_SECONDS: [u32; 5] = [5, 15, 30, 60, 120];
/// It exceeds the longest `for` of a rule.
const DURATION_SECONDS: u32 = 36 * 60;
const BLOCKS_PER_SECOND: f64 = 20.0;
/// Stands for infinity, which the notation of `promtool` cannot repeat.
const MAX_VALUE: f64 = 1e15;

/// The first value and the increase per second of each series that a rule reads.
#[derive(Clone)]
struct Scrape(BTreeMap<String, (f64, f64)>);

/// A series, its first value, and its increase per second.
type SeriesChange<'a> = (&'a str, f64, f64);

struct Case {
    scrapes: Vec<Scrape>,
    /// The indexes of the nodes that answer only the first scrape.
    stopped_indexes: Vec<usize>,
    expected_alerts: Vec<&'static str>,
}

impl Scrape {
    /// Waits for a scrape that has `expected_values`, and in which `up_count` validators are up.
    fn wait_for_values(operator: &Operator, up_count: usize, expected_values: &[(&str, f64)]) -> Self {
        let mut series = BTreeMap::new();
        wait_until(
            &format!("{} exports {expected_values:?} and {up_count} validators", operator.home),
            || {
                let (_, page) = operator.fetch_page("/metrics").unwrap_or_default();
                series = (page.lines().filter_map(|line| line.strip_prefix("jonquil_")?.rsplit_once(' ')))
                    .filter(|(name, _)| {
                        RULES.contains(&format!("jonquil_{}", name.split('{').next().unwrap()))
                    })
                    .map(|(name, value)| {
                        (name.to_owned(), (value.parse::<f64>().unwrap().min(MAX_VALUE), 0.0))
                    })
                    .collect();
                let is_up = |(name, (value, _)): &(&String, &(f64, f64))| {
                    name.starts_with("validator_up") && *value > 0.0
                };
                series.iter().filter(is_up).count() == up_count
                    && expected_values.iter().all(|(name, value)| series.get(*name) == Some(&(*value, 0.0)))
            },
        );
        // These depend on the other processes of the machine.
        Self(series).change_series(&[("memory_used_bytes", 1.0, 0.0), ("disk_full_seconds", MAX_VALUE, 0.0)])
    }

    fn change_series(mut self, changes: &[SeriesChange]) -> Self {
        for &(name, value, slope) in changes {
            *self.0.get_mut(name).unwrap_or_else(|| panic!("the node does not export {name}")) =
                (value, slope);
        }
        self
    }

    fn add_commits(mut self) -> Self {
        for name in ["height", "last_vote_height"] {
            self.0
                .entry(name.into())
                .and_modify(|(value, slope)| *slope = BLOCKS_PER_SECOND * value.min(1.0));
        }
        self
    }

    /// Adds ten fsyncs of `duration_seconds` to the vote log in each second.
    fn add_fsyncs(mut self, duration_seconds: f64) -> Self {
        for (name, (_, slope)) in &mut self.0 {
            let bound = name.split_once("le=\"").and_then(|(_, rest)| rest.split('"').next()?.parse().ok());
            if name.starts_with("fsync_seconds_bucket")
                && name.contains("votes")
                && bound >= Some(duration_seconds)
            {
                *slope = 10.0;
            }
        }
        self
    }

    fn rename_series(self, old_text: &str, new_text: &str) -> Self {
        Self(self.0.into_iter().map(|(name, values)| (name.replace(old_text, new_text), values)).collect())
    }
}

impl Case {
    fn new(scrapes: Vec<Scrape>, expected_alerts: &[&'static str]) -> Self {
        Self { scrapes, stopped_indexes: Vec::new(), expected_alerts: expected_alerts.into() }
    }

    fn list_input_series(&self, job: &str, interval_seconds: u32) -> Vec<Value> {
        let (mut inputs, step_count) = (Vec::new(), DURATION_SECONDS / interval_seconds);
        for (index, Scrape(series)) in self.scrapes.iter().enumerate() {
            let (target, is_stopped) =
                (format!(r#"job="{job}",instance="node-{index}""#), self.stopped_indexes.contains(&index));
            let up_values = format!("1 {}+0x{step_count}", u8::from(!is_stopped));
            inputs.push(json!({"series": format!("up{{{target}}}"), "values": up_values}));
            for (name, (value, slope)) in series {
                let (name, labels) = name.split_once('{').unwrap_or((name, "}"));
                let values = match is_stopped {
                    true => format!("{value} stale"),
                    false => format!("{value}{:+}x{step_count}", slope * f64::from(interval_seconds)),
                };
                inputs
                    .push(json!({"series": format!("jonquil_{name}{{{target},{labels}"), "values": values}));
            }
        }
        inputs
    }
}

/// Asserts that exactly the expected alerts of each case ever fire, and that they still do at the end.
fn check_alerts(workspace: &Workspace, cases: &[Case]) {
    let jobs = Vec::from_iter(cases.iter().enumerate().map(|(index, case)| (format!("chain-{index}"), case)));
    let expected_samples = Vec::from_iter(jobs.iter().flat_map(|(job, case)| {
        let build_sample =
            move |name| json!({"labels": format!(r#"{{job="{job}",alertname="{name}"}}"#), "value": 1});
        case.expected_alerts.iter().map(build_sample)
    }));
    let queries = [r#"ALERTS{alertstate="firing"}"#, r#"max_over_time(ALERTS{alertstate="firing"}[1h])"#].map(|alerts| {
        let expression = format!("max by (job, alertname) ({alerts})");
        json!({"expr": expression, "eval_time": format!("{DURATION_SECONDS}s"), "exp_samples": expected_samples})
    });
    let groups = SCRAPE_INTERVALS_SECONDS.map(|seconds| {
        let inputs = Vec::from_iter(jobs.iter().flat_map(|(job, case)| case.list_input_series(job, seconds)));
        let interval = format!("{seconds}s");
        json!({"name": interval, "interval": interval, "input_series": inputs, "promql_expr_test": queries})
    });
    let test_file = json!({"rule_files": ["alerts.yml"], "evaluation_interval": "15s", "tests": groups});
    std::fs::write(workspace.get_path("alerts.yml"), RULES).unwrap();
    std::fs::write(workspace.get_path("test.yml"), test_file.to_string()).unwrap();
    match Command::new("promtool").args(["test", "rules"]).arg(workspace.get_path("test.yml")).status() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            eprintln!("skipped: promtool is not on the PATH")
        }
        status => assert!(status.unwrap().success(), "promtool reports other alerts than expected"),
    }
}

/// Returns the cases in which one value of the first node of `healthy` differs.
fn list_single_node_cases(healthy: &[Scrape]) -> Vec<Case> {
    let changes: [(_, &[SeriesChange]); 17] = [
        ("NodeNotReady", &[("ready", 0.0, 0.0)]),
        ("ValidatorNotVoting", &[("last_vote_height", 1.0, 0.0)]),
        ("LogLinesDropped", &[("dropped_log_lines_total", 0.0, 1.0)]),
        ("StateNearlyFull", &[("state_entries", 801.0, 0.0), ("state_entry_limit", 1000.0, 0.0)]),
        ("BlockTimeFarFromClock", &[("block_time_offset_seconds", -11.0, 0.0)]),
        ("BlockTimeFarFromClock", &[("block_time_offset_seconds", 11.0, 0.0)]),
        ("DiskFullWithinAnHour", &[("disk_free_bytes", 3000.0, -1.0)]),
        ("DiskFullWithinAWeek", &[("disk_full_seconds", 86_400.0, 0.0)]),
        ("MemoryNearLimit", &[("memory_used_bytes", 81.0, 0.0), ("memory_limit_bytes", 100.0, 0.0)]),
        ("ArchiveBehind", &[("archive_pending_blocks", 0.0, BLOCKS_PER_SECOND)]),
        ("ArchiveFailing", &[("archive_failures_total", 0.0, 1.0)]),
        ("ArchiveCopyLost", &[("archive_lost_copies_total", 0.0, 1.0)]),
        ("BackfillStuck", &[("backfill_missing_blocks", 7.0, 0.0), ("backfill_pending", 1.0, 0.0)]),
        ("HistoryLost", &[("backfill_missing_blocks", 7.0, 0.0)]),
        ("ConflictingVotes", &[("equivocations_total", 0.0, 1.0)]),
        ("UnlinkedSnapshot", &[("unlinked_snapshots_total", 1.0, 0.0)]),
        ("RollbackDetected", &[("rollbacks_detected_total", 1.0, 0.0)]),
    ];
    let first = || healthy[0].clone();
    let changed = changes.into_iter().map(|(alert, changes)| (first().change_series(changes), vec![alert]));
    let others = [
        (first().add_fsyncs(0.04), vec![]),
        (first().add_fsyncs(0.06), vec!["SlowVoteLog"]),
        (first().rename_series(r#"transport="tcp""#, r#"transport="fallback""#), vec!["DatagramFallback"]),
    ];
    changed.chain(others).map(|(scrape, alerts)| Case::new(vec![scrape], &alerts)).collect()
}

#[test]
fn each_alert_fires_on_its_condition_and_on_no_healthy_chain() {
    let (mut network, mut follower) = (Network::create_homes(), Operator::new("follower"));
    let upstream_port = network.operators[0].feed_port;
    follower.run_init(&network.workspace, &format!("--follower --upstreams 127.0.0.1:{upstream_port}"));
    network.workspace.run_json("genesis install --home follower --from net");
    network.start_nodes(0..VALIDATOR_COUNT);
    follower.start_node(&network.workspace);
    let scrape_validators = |network: &Network, count: usize, margin: f64| {
        let expected_values = [("failures_to_stall", margin), ("ready", margin.min(1.0))];
        let operators = network.operators[..count].iter();
        Vec::from_iter(operators.map(|operator| Scrape::wait_for_values(operator, count, &expected_values)))
    };
    let mut healthy = scrape_validators(&network, 4, 2.0);
    healthy.push(Scrape::wait_for_values(&follower, 4, &[("ready", 1.0)]));
    let without_commits =
        healthy.iter().map(|it| it.clone().change_series(&[("commit_age_seconds", 0.0, 1.0)]));
    let mut cases = vec![Case::new(without_commits.collect(), &["ChainStalled"])];
    let healthy = Vec::from_iter(healthy.into_iter().map(Scrape::add_commits));
    cases.push(Case::new(healthy.clone(), &[]));
    // The follower has the instance label that a validator has in the other jobs.
    cases.push(Case::new(healthy[4..].into(), &[]));
    cases.extend(list_single_node_cases(&healthy));

    network.operators[3].stop_node();
    let survivors = Vec::from_iter(scrape_validators(&network, 3, 1.0).into_iter().map(Scrape::add_commits));
    let build_case = |last: &Scrape, alert| {
        Case::new(
            [&survivors[..], std::slice::from_ref(last)].concat(),
            &["OneFailureFromStall", "ValidatorDown", alert],
        )
    };
    cases.push(Case { stopped_indexes: vec![3], ..build_case(&healthy[3], "NodeDown") });
    let in_larger_set =
        survivors.iter().map(|it| it.clone().change_series(&[("failures_to_stall", 2.0, 0.0)]));
    cases.push(Case::new(in_larger_set.collect(), &["TwoFailuresFromStall", "ValidatorDown"]));

    // It cannot dial its peers, and listens on a port that they do not know.
    (0..3).for_each(|peer_index| network.set_closed_address(3, peer_index));
    let [old_port, new_port] =
        [&network.operators[3], &Operator::new("unused")].map(|it| format!(":{}\"", it.peer_port));
    network.operators[3].edit_config(&network.workspace, |text| text.replace(&old_port, &new_port));
    network.start_nodes([3]);
    let cut_off =
        Scrape::wait_for_values(&network.operators[3], 1, &[("failures_to_stall", 0.0), ("ready", 0.0)]);
    // Its start may have committed a block from its log.
    cases.push(build_case(&cut_off.change_series(&[("commit_age_seconds", 60.0, 1.0)]), "NodeNotReady"));

    network.operators[2].stop_node();
    cases.push(Case::new(
        scrape_validators(&network, 2, 0.0),
        &["ChainStalled", "ValidatorDown", "NodeNotReady"],
    ));

    let shipped_alerts =
        BTreeSet::from_iter(RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")));
    assert_eq!(
        BTreeSet::from_iter(cases.iter().flat_map(|case| case.expected_alerts.clone())),
        shipped_alerts
    );
    check_alerts(&network.workspace, &cases);
}
