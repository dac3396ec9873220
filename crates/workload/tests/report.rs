use std::time::Duration;

use jonquil_types::{BlockTimeline, Height, Round, Timestamp, ValidatorIndex};
use jonquil_workload::report::*;
use jonquil_workload::{Shard, Surge, SurgeKind, Violation, ViolationKind};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const START: Timestamp = Timestamp(1_000_000_000);

fn convert_millis(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[test]
fn percentiles_are_at_most_one_percent_above_the_exact_ones() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for sample_count in [1, 2, 99, 1000, 5001usize] {
        let mut samples: Vec<u64> =
            (0..sample_count).map(|_| random.random::<u64>() >> random.random_range(36..64)).collect();
        let mut histogram = Histogram::default();
        samples.iter().for_each(|micros| histogram.record_duration(Duration::from_micros(*micros)));
        samples.sort_unstable();
        let Percentiles { p50, p99, p999, max, .. } = histogram.compute_percentiles();
        for (actual, per_mille) in [(p50, 500), (p99, 990), (p999, 999)] {
            let exact = samples[(sample_count * per_mille).div_ceil(1000) - 1] as f64 / 1000.0;
            assert!((exact..=exact * 1.01).contains(&actual.unwrap()), "{actual:?}, expected {exact}");
        }
        assert_eq!(max, Some(samples[sample_count - 1] as f64 / 1000.0));
    }
}

/// A run of 3 s with a warm-up of 1 s. Each entry is a second and a latency; `None` is unresolved.
fn build_report(index: u32, samples: &[(usize, Option<u64>)]) -> Report {
    let mut measurements = Measurements {
        run: RunDescription {
            transaction_count: 201,
            duration_us: 3_000_000,
            warm_up_s: 1,
            ..Default::default()
        },
        parts: vec![Part { region_index: None, shard: Shard { index, count: 2 } }],
        ..Default::default()
    };
    for (second, latency) in samples {
        let mut tally = Tally::default();
        (tally.counts.offered, tally.counts.confirmed) = (1, latency.is_some().into());
        latency.iter().for_each(|latency| tally.confirm_latency.record_duration(convert_millis(*latency)));
        measurements.add_second(["europe", "asia"][second % 2], *second, tally);
    }
    Report::new(measurements, NodeFigures::default())
}

fn build_samples() -> Vec<(usize, Option<u64>)> {
    (1..200)
        .map(|latency| (1 + latency as usize % 2, Some(latency)))
        .chain([(2, None), (0, Some(9000))])
        .collect()
}

#[test]
fn unresolved_transactions_are_infinite_and_the_warm_up_is_left_out() {
    let json = serde_json::to_value(build_report(0, &build_samples())).unwrap();
    // These are the upper bounds of the buckets of 100 ms and 198 ms.
    let expected =
        serde_json::json!({"p50": 100.351, "p99": 198.655, "p999": null, "max": null, "count": 200});
    assert_eq!(json["confirm_latency_ms"], expected);
    assert_eq!([&json["offered"], &json["confirmed"], &json["unresolved"]], [201, 200, 1]);
    assert_eq!(json["per_second"][0]["confirm_latency_ms"]["max"], 9000.0);
    assert_eq!(json["per_region"]["asia"]["confirm_latency_ms"]["max"], 198.0);
    let keys = "validators refused expired confirmed_per_s mean_tx_bytes commit_gap_ms propose_to_commit_ms \
                read_latency_ms send_lag_ms mean_block_bytes proposer_bytes_per_block repaired_txs \
                repaired_txs_from_proposer short_id_collisions failed_rounds discarded_overlays \
                cores_per_validator max_rss_bytes violations";
    keys.split_whitespace().for_each(|key| assert!(!json[key].is_null(), "{key}"));
}

#[test]
fn merged_report_files_equal_the_report_of_the_whole_run() {
    let (directory, samples) = (tempfile::tempdir().unwrap(), build_samples());
    let paths = ["a.json", "b.json"].map(|name| directory.path().join(name));
    build_report(0, &samples[..77]).write_file(&paths[0]).unwrap();
    build_report(1, &samples[77..]).write_file(&paths[1]).unwrap();
    assert_eq!(Report::read_file(&paths[0]).unwrap().warnings, ["this report covers 77 of 201 transactions"]);
    let mut merged = Report::merge_files(&paths).unwrap();
    merged.measurements.parts.pop();
    assert_eq!(merged, build_report(0, &samples));
}

#[test]
fn repeated_overlapping_and_unrelated_reports_do_not_merge() {
    let samples = build_samples();
    let mut unrelated = build_report(1, &[]);
    unrelated.measurements.run.duration_us += 1;
    for (other, expected) in [
        (build_report(0, &[]), "repeats"),
        (build_report(1, &samples), "overlap"),
        (unrelated, "another run"),
    ] {
        let error = build_report(0, &samples).merge_report(other).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

/// A part of a run with a warm-up of 2 s, in which each region sends 100 transactions per second. They take 300 ms,
/// except for those of `outliers`: a second, a count and a latency, all in asia.
fn build_windowed_report(index: u32, second_count: usize, outliers: &[(usize, u64, Option<u64>)]) -> Report {
    let mut measurements = Measurements {
        run: RunDescription { transaction_count: u64::MAX, warm_up_s: 2, ..Default::default() },
        parts: vec![Part { region_index: None, shard: Shard { index, count: 2 } }],
        ..Default::default()
    };
    for (region, second) in (0..second_count).flat_map(|second| [("asia", second), ("europe", second)]) {
        let outlier = outliers.iter().find(|outlier| region == "asia" && outlier.0 == second);
        let (_, outlier_count, latency) = outlier.copied().unwrap_or_default();
        let mut tally = Tally::default();
        tally.confirm_latency.record_durations(convert_millis(300), 100 - outlier_count);
        if let Some(latency) = latency {
            tally.confirm_latency.record_durations(convert_millis(latency), outlier_count);
        }
        (tally.counts.offered, tally.counts.confirmed) = (100, tally.confirm_latency.count_finite());
        measurements.add_second(region, second, tally);
    }
    Report::new(measurements, NodeFigures::default())
}

#[test]
fn the_worst_window_slides_over_each_region_after_the_warm_up() {
    let find_p99 =
        |second_count, outliers: &[_]| build_windowed_report(0, second_count, outliers).worst_window_p99_ms;
    let report = build_windowed_report(0, 60, &[(17, 6, Some(900)), (26, 5, Some(900))]);
    assert_eq!(serde_json::to_value(&report).unwrap()["worst_window_p99_ms"], 900.0);
    assert!(report.per_region["asia"].confirm_latency_ms.p99.unwrap() < 303.0);
    assert!(report.to_string().contains("p99 900.0 ms in asia, from 17 s to 27 s"), "{report}");
    assert!(find_p99(60, &[(17, 6, Some(900)), (27, 5, Some(900))]).unwrap() < 303.0);
    assert_eq!(find_p99(60, &[(1, 100, None)]), Some(300.0));
    assert_eq!(find_p99(60, &[(5, 50, Some(900)), (59, 11, None)]), None);
    assert_eq!(find_p99(5, &[(4, 4, Some(900))]), Some(900.0));
    assert_eq!(build_windowed_report(0, 2, &[]).worst_window, None);
}

#[test]
fn the_worst_window_of_merged_reports_is_that_of_all_their_samples() {
    let first = build_windowed_report(0, 60, &[(10, 15, Some(2000)), (40, 10, Some(900))]);
    let second = build_windowed_report(1, 60, &[(25, 15, Some(2000)), (45, 11, Some(900))]);
    assert_eq!([first.worst_window_p99_ms, second.worst_window_p99_ms], [Some(2000.0); 2]);
    assert_eq!(first.merge_report(second).unwrap().worst_window_p99_ms, Some(900.0));
}

/// Validator 0 proposes every 200 ms, and every node commits 150 ms later, `block_count` times. The node
/// uses half a core and repairs 10 transactions a second. It is polled for 11 s.
fn observe_node(
    index: u16,
    clock_offsets_ms: [u64; 2],
    restart_second: u64,
    block_count: u64,
) -> NodeObservation {
    let (mut observation, offset) = (NodeObservation::default(), clock_offsets_ms[usize::from(index)]);
    for second in 0..=11 {
        let uptime_s = if second < restart_second { 100 + second } else { second - restart_second + 1 };
        // Only every fifth round trip is short and symmetric.
        let round_trip_ms = if second % 5 == 0 { 2 } else { 80 };
        observation.record_status(StatusSample {
            requested_at: START + convert_millis(second * 1000),
            round_trip: convert_millis(round_trip_ms),
            node_time: START + convert_millis(second * 1000 + 1 + offset),
            process_started_at: Timestamp((second >= restart_second).into()),
            validator: Some(ValidatorIndex(index)),
            cpu_seconds: uptime_s as f64 / 2.0,
            peak_rss_bytes: uptime_s,
            counters: [("repaired_txs", 10), ("proposals_sent", 2), ("proposer_bytes", 6000)]
                .map(|(name, rate)| (name.to_owned(), rate * uptime_s))
                .into(),
        });
    }
    let build_timeline = |height: u64| BlockTimeline {
        height: Height(height),
        round: Round(if height == 7 { 2 } else { 0 }),
        body_bytes: 1000,
        proposed_at: START + convert_millis(height * 200 + clock_offsets_ms[0]),
        committed_at: START + convert_millis(height * 200 + 150 + offset),
        ..Default::default()
    };
    observation.record_timelines((1..=block_count).map(build_timeline).collect());
    observation
}

fn build_window() -> RunWindow {
    RunWindow { started_at: START, measured: START + convert_millis(2000)..START + convert_millis(10_000) }
}

#[test]
fn node_figures_correct_for_clock_offsets_and_restarts() {
    let nodes =
        [observe_node(0, [70, 5], 99, 54), observe_node(1, [70, 5], 6, 54), NodeObservation::default()];
    let figures = NodeFigures::new(&nodes, &build_window());
    assert_eq!(
        (figures.propose_to_commit_ms.p50, figures.propose_to_commit_ms.max),
        (Some(150.0), Some(150.0))
    );
    assert_eq!(
        (figures.commit_gap_ms.max, figures.median_node_commit_gap_ms.max),
        (Some(200.0), Some(200.0))
    );
    assert_eq!((figures.observed_nodes, figures.node_restarts, figures.max_clock_offset_ms), (2, 1, 70.0));
    assert_eq!((figures.blocks, figures.mean_block_bytes, figures.failed_rounds), (40, 1000, 2));
    assert_eq!(
        (figures.repaired_txs, figures.proposer_bytes_per_block, figures.max_rss_bytes),
        (220, 3000, 111)
    );
    assert!((figures.cores_per_validator - 0.5).abs() < 0.01);
}

#[test]
fn a_stall_at_the_end_of_the_run_is_a_commit_gap() {
    let figures = NodeFigures::new(&[observe_node(0, [0, 0], 99, 20)], &build_window());
    assert!(figures.commit_gap_ms.max > Some(6800.0) && figures.median_node_commit_gap_ms.max > Some(6800.0));
}

#[test]
fn an_outage_of_all_polled_nodes_is_a_commit_gap() {
    let mut restarted_node = observe_node(0, [0, 0], 9, 20);
    let build_timeline = |height: u64| BlockTimeline {
        height: Height(height),
        committed_at: START + convert_millis(height * 200 + 4150),
        ..Default::default()
    };
    restarted_node.record_timelines((25..=35).map(build_timeline).collect());
    let mut stopped_node = observe_node(0, [0, 0], 99, 54);
    stopped_node.record_unanswered_poll(START + convert_millis(15_950));
    let window = RunWindow { started_at: START, measured: START..START + convert_millis(15_000) };
    for node in [restarted_node, stopped_node] {
        let figures = NodeFigures::new(&[node], &window);
        assert_eq!([figures.commit_gap_ms.max, figures.median_node_commit_gap_ms.max], [Some(5000.0); 2]);
    }
}

#[test]
fn surge_figures_cover_its_seconds_and_recovery_needs_three_normal_ones() {
    let build_figures = |latencies: &[u64]| {
        let surge = Some(Surge { rate: 2, start_s: 1, duration_s: 1, ..Surge::default() });
        let mut measurements =
            Measurements { run: RunDescription { surge, ..Default::default() }, ..Default::default() };
        for (second, latency) in latencies.iter().enumerate() {
            let mut tally = Tally::default();
            // The surge has a second cancel, which gets no answer.
            let offered = 1 + u64::from(second == 1);
            tally.counts = Counts { offered, offered_fair_cancels: offered, confirmed: 1, ..tally.counts };
            tally.confirm_latency.record_duration(convert_millis(*latency));
            tally.fair_cancel_latency.record_duration(convert_millis(*latency));
            tally.decision_latency.record_duration(convert_millis(5));
            measurements.add_second("asia", second, tally);
        }
        measurements.goodput_per_second = vec![1, 7, 100];
        Report::new(measurements, NodeFigures::default()).surge.unwrap()
    };
    let figures = build_figures(&[400, 900, 400, 600, 500, 400, 400]);
    let Percentiles { p50, max, count, .. } = figures.during.fair_cancel_latency_ms;
    assert_eq!((p50, max, count), (Some(900.0), None, 2));
    assert_eq!(
        (figures.during.decision_latency_ms.max, figures.after.decision_latency_ms.max),
        (None, Some(5.0))
    );
    assert_eq!((figures.recovery_s, figures.goodput_per_s), (Some(2), 7.0));
    assert_eq!(build_figures(&[400, 900, 400, 600, 400, 400]).recovery_s, None);
}

#[test]
fn a_flooder_counts_only_in_goodput_and_decisions_and_a_refused_cancel_is_infinite() {
    let mut tallies = OutcomeTallies::new(vec!["asia".into()]);
    for (is_flood, is_refused, latency_ms) in
        [(false, false, 300), (false, true, 5), (true, false, 4000), (true, true, 700)]
    {
        let key = RequestKey { is_flood, is_cancel: !is_flood, ..RequestKey::default() };
        tallies.record_send(key, 0, Some(250));
        tallies.record_decision(key, if is_refused { latency_ms * 1000 } else { 1000 });
        if is_refused {
            tallies.record_refusal(key, latency_ms * 1000);
        } else {
            tallies.record_confirmation(key, latency_ms * 1000, false);
        }
    }
    let surge = Some(Surge { kind: SurgeKind::Flood, duration_s: 5, ..Surge::default() });
    let run = RunDescription { surge, transaction_count: 4, ..Default::default() };
    let report = Report::new(
        tallies.complete_measurements(Measurements { run, ..Default::default() }),
        NodeFigures::default(),
    );
    let merged = report.clone().merge_report(report).unwrap();
    let figures = merged.surge.unwrap();
    for counts in [merged.total.counts, figures.during.counts, figures.flooder.unwrap().counts] {
        assert_eq!((counts.offered, counts.confirmed, counts.refused), (4, 2, 2));
    }
    assert_eq!((figures.goodput_per_s, figures.decision_latency_ms.max), (4.0 / 5.0, Some(700.0)));
    assert_eq!(figures.during.accepted_latency_ms.max, Some(300.0));
    assert_eq!((figures.cancel_latency_ms.p50, figures.cancel_latency_ms.p99), (Some(300.0), None));
}

#[test]
fn the_block_timeline_surrounds_the_longest_gap() {
    let mut node = observe_node(0, [0, 0], 99, 20);
    let build_timeline = |height: u64| BlockTimeline {
        height: Height(height),
        proposed_at: START + convert_millis(height * 200 + 3000),
        executed_at: Some(START + convert_millis(height * 200 + 3040)),
        committed_at: START + convert_millis(height * 200 + 3150),
        ..Default::default()
    };
    node.record_timelines((21..=40).map(build_timeline).collect());
    let blocks = NodeFigures::new(&[node], &build_window()).blocks_around_longest_gap;
    assert_eq!(blocks.iter().map(|block| block.height.0).collect::<Vec<_>>(), Vec::from_iter(15..=27));
    assert_eq!((blocks[5].commit_gap_ms, blocks[6].commit_gap_ms), (Some(200.0), Some(3200.0)));
    assert_eq!(blocks[6].since_proposal_ms, [("committed".into(), 150.0), ("executed".into(), 40.0)].into());
}

#[test]
fn html_keeps_text_as_text_and_marks_unconfirmed_seconds() {
    const MARKUP: &str = "\"></title></pre><script src=x>";
    let mut measurements = build_report(0, &build_samples()).measurements;
    let tally = Tally { counts: Counts { offered: 5, ..Default::default() }, ..Default::default() };
    measurements.add_second(MARKUP, 3, tally);
    measurements.run.workload = MARKUP.into();
    measurements.warnings.push(MARKUP.into());
    measurements.causes.insert(MARKUP.into(), 1);
    measurements.violations.push(Violation { kind: ViolationKind::InvalidAnswer, detail: MARKUP.into() });
    let nodes = NodeFigures::new(&[observe_node(0, [0, 0], 99, 20)], &build_window());
    let page = Report::new(measurements, nodes).render_html();
    assert!(page.contains("<td>&quot;&gt;&lt;/title&gt;&lt;/pre&gt;&lt;script src=x&gt;</td>"));
    for forbidden in ["<script", "href", "url(", "://", "NaN"] {
        assert!(!page.contains(forbidden), "{forbidden}");
    }
    // Second 3 in two client charts, and seconds 5 to 9, which have no commit, in two commit charts.
    assert_eq!(page.matches("class=\"column infinite\"").count(), 2 + 2 * 5);
    assert!(page.contains("commit at 150.0 ms"));
}

#[test]
fn html_of_an_empty_or_day_long_run_is_small_and_keeps_the_worst_second() {
    assert!(build_report(0, &[]).render_html().contains("polled no node"));
    let samples: Vec<_> =
        (0..86_400).map(|second| (second, Some(if second == 777 { 7000 } else { 400 }))).collect();
    let page = build_report(0, &samples).render_html();
    assert!(page.len() < 500_000 && page.contains("p99: 7,000 ms"), "{} bytes", page.len());
}

/// Each transaction takes 1, 100, 200, 10 and 2 ms in its five stages. One in `slow_interval` is received 500 ms later.
/// The clock of the node, which also proposes, is 50 ms ahead.
fn build_traced_report(index: u32, transaction_count: u64, slow_interval: u64) -> Report {
    let (mut report, mut sampler) = (build_report(index, &[]), TraceSampler::default());
    report.measurements.started_at = START;
    let (height, to_node_time) = (Height(9), |milliseconds: u64| START + convert_millis(milliseconds + 50));
    for number in 1..=transaction_count {
        let received_at_us = if number % slow_interval == 0 { 1_811_000 } else { 1_311_000 };
        sampler.offer_trace(ClientTrace {
            key: RequestKey { at_us: 1_000_000, ..RequestKey::default() },
            submitted_at_us: 1_001_000,
            accepted_at_us: Some(1_005_000),
            delivery: Some((0, received_at_us)),
            verified_at_us: received_at_us + 2000,
            height,
            proposer: ValidatorIndex(3),
            block_time: to_node_time(1101),
        });
    }
    let mut node = NodeObservation::default();
    let (node_time, validator) = (to_node_time(0), Some(ValidatorIndex(3)));
    node.record_status(StatusSample { requested_at: START, node_time, validator, ..Default::default() });
    node.record_timelines(vec![BlockTimeline {
        height,
        committed_at: to_node_time(1301),
        ..Default::default()
    }]);
    let (regions, endpoints) = (vec![format!("region-{index}")], vec![format!("host-{index}")]);
    let samples = sampler.into_samples(&report.measurements, &[node], regions, endpoints);
    report.measurements.stage_samples.push(samples);
    serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
}

#[test]
fn merged_stage_trace_weights_the_parts_and_attributes_the_tail() {
    // The first part is sampled. The second has a fifth of the samples, but only 2.4% of the transactions.
    let report =
        build_traced_report(0, 80_000, u64::MAX).merge_report(build_traced_report(1, 2000, 2)).unwrap();
    let trace = report.stage_trace.as_ref().unwrap();
    let medians: Vec<_> = trace.stages.iter().map(|stage| stage.duration_ms.p50.unwrap()).collect();
    // A percentile below the maximum is the upper bound of its bucket.
    assert_eq!(medians, [1.0, 100.0, 200.0, 10.047, 2.0, 4.0, 313.343]);
    let tail_means: Vec<_> = trace.stages.iter().map(|stage| stage.tail_mean_ms).collect();
    assert_eq!(tail_means, [1.0, 100.0, 200.0, 510.0, 2.0, 4.0, 813.0]);
    assert_eq!(trace.stages[0].duration_ms.count, 82_000);
    assert_eq!(trace.tail_shares["region"], [("region-1".to_owned(), 1.0)]);
    assert!(report.to_string().contains("Slowest 1% by endpoint: host-1 (100%)"), "{report}");
}

#[test]
fn races_are_decided_by_position_also_across_shards() {
    // The cancel's lead and send lag in ms, and the positions of the cancel and of the taker's order.
    let races = [
        (20, 0, [Some((5, 9)), Some((6, 0))]),
        (20, 0, [Some((5, 9)), Some((5, 8))]),
        (20, 0, [None, Some((5, 8))]),
        (20, 11, [Some((6, 0)), Some((5, 0))]),
        (-20, 0, [Some((5, 0)), Some((5, 1))]),
    ];
    let [cancels, takers] = [0, 1].map(|role| {
        let mut tallies = OutcomeTallies::new(vec!["asia".into()]);
        for (race, (lead_ms, lag_ms, positions)) in (0..).zip(races) {
            let is_cancel = role == 0;
            let at_us = (1_000_000 - i64::from(is_cancel) * lead_ms * 1000) as u64;
            let key = RequestKey { at_us, is_cancel, race: Some(race), ..RequestKey::default() };
            tallies.record_send(key, at_us + u64::from(is_cancel) * lag_ms * 1000, Some(250));
            if let Some((height, index)) = positions[role] {
                tallies.record_position(key, (Height(height), index));
            }
        }
        let run = RunDescription { transaction_count: 10, ..Default::default() };
        Report::new(
            tallies.complete_measurements(Measurements { run, ..Default::default() }),
            Default::default(),
        )
    });
    let figures = cancels.merge_report(takers).unwrap().races.unwrap();
    let counts =
        [figures.cancel_first, figures.taker_first].map(|it| (it.races, it.cancel_wins, it.same_block));
    assert_eq!((counts, figures.mistimed), ([(3, 1, 1), (1, 1, 1)], 1));
}
