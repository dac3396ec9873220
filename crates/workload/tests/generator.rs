mod support;

use std::collections::{BTreeMap, BTreeSet};

use clap::{Args, Command, FromArgMatches};
use jonquil_exchange::Receipt;
use jonquil_workload::trace::{TraceOperation, TraceRecord};
use jonquil_workload::{Allocations, Generator, GeneratorConfig, HotSpot, LoadOptions};
use support::{BLOCK_INTERVAL, TestChain, build_config};

fn generate_records(config: GeneratorConfig, second_count: u64) -> Vec<TraceRecord> {
    Generator::new(config).unwrap().take_while(|record| record.at_us < second_count * 1_000_000).collect()
}

fn generate_transactions(config: GeneratorConfig, second_count: u64) -> Vec<TraceRecord> {
    let mut records = generate_records(config, second_count);
    records.retain(|record| !record.operation.is_read());
    records
}

fn compute_share(records: &[TraceRecord], predicate: impl Fn(&TraceRecord) -> bool) -> f64 {
    records.iter().filter(|record| predicate(record)).count() as f64 / records.len() as f64
}

#[test]
fn the_seed_determines_the_records() {
    let config = build_config(1000, 2000);
    assert_eq!(generate_records(config, 2), generate_records(config, 2));
    assert_ne!(generate_records(config, 2), generate_records(GeneratorConfig { seed: 1, ..config }, 2));
}

#[test]
fn records_are_valid_and_sorted_and_each_second_has_the_exact_rate() {
    for (account_count, rate) in [(100, 1), (100, 777), (12_345, 5000), (2_000_000, 20_000)] {
        let config = build_config(account_count, rate);
        let (header, records) = (Generator::new(config).unwrap().get_header(), generate_records(config, 3));
        assert!(records.is_sorted_by_key(|record| record.at_us));
        records.iter().for_each(|record| header.check_record(record).unwrap());
        for second in 0..3 {
            let in_second = records.iter().filter(|record| record.at_us / 1_000_000 == second);
            let (reads, transactions): (Vec<&TraceRecord>, _) =
                in_second.partition(|record| record.operation.is_read());
            assert_eq!((transactions.len(), reads.len()), (rate as usize, rate as usize / 20));
        }
    }
}

#[test]
fn the_default_workload_is_uneven_with_a_mean_size_of_250_bytes() {
    let records = generate_transactions(build_config(2_000_000, 20_000), 5);
    let total_bytes: f64 = records.iter().map(|record| f64::from(record.size.unwrap())).sum();
    assert!((total_bytes / records.len() as f64 - 250.0).abs() < 1.0);
    let mut counts = [0; 100];
    records.iter().for_each(|record| counts[(record.at_us / 50_000) as usize] += 1);
    assert!((2900..=3100).contains(counts.iter().max().unwrap()), "a burst has three times the mean rate");
    assert!(compute_share(&records, |record| (record.region, record.endpoint) == (0, 0)) > 0.05);
    let is_order_in = |market| move |record: &TraceRecord| matches!(record.operation, TraceOperation::Replace { market: other, .. } if other == market);
    let last_market_share = compute_share(&records, is_order_in(31));
    assert!(last_market_share > 0.0 && compute_share(&records, is_order_in(0)) > 10.0 * last_market_share);
}

#[test]
fn the_hot_account_and_the_hot_ingress_have_their_shares() {
    let config = GeneratorConfig {
        hot_account_rate: 5000,
        hot_ingress_share: 0.85,
        ..build_config(2_000_000, 20_000)
    };
    let records = generate_transactions(config, 3);
    assert!((compute_share(&records, |record| record.account == 1_999_999) - 0.25).abs() < 0.001);
    let share = compute_share(&records, |record| record.region == 0 && record.endpoint < 3);
    assert!((0.85..0.91).contains(&share), "{share}");
}

#[test]
fn the_hot_spot_gets_a_third_of_the_transactions() {
    let generate = |hot_spot| {
        let config = GeneratorConfig { hot_spot: Some(hot_spot), ..build_config(2_000_000, 20_000) };
        generate_transactions(config, 4).split_off(21_000)
    };
    let market_share = compute_share(&generate(HotSpot::Market), |record| {
        use TraceOperation::{Cancel, Place, Replace};
        matches!(
            record.operation,
            Place { market: 0, .. } | Replace { market: 0, .. } | Cancel { market: 0, .. }
        )
    });
    let merchant_share = compute_share(&generate(HotSpot::Merchant), |record| {
        matches!(record.operation, TraceOperation::Transfer { to: 20_256, .. })
    });
    for share in [market_share, merchant_share] {
        assert!((0.32..0.37).contains(&share), "{market_share}, {merchant_share}");
    }
}

#[test]
fn firms_quote_in_every_market_with_little_spare_capital_and_succeed() {
    let config = GeneratorConfig { hot_spot: Some(HotSpot::Merchant), ..build_config(20_000, 40_000) };
    let (mut chain, records) = (TestChain::new(20_000), generate_transactions(config, 2));
    let mut markets = BTreeMap::<u32, BTreeSet<u16>>::new();
    for block_records in records.chunk_by(|left, right| left.at_us / 200_000 == right.at_us / 200_000) {
        let transactions = block_records.iter().filter_map(|record| chain.sign_record(record)).collect();
        let receipts = &chain.commit_block(transactions).1.receipts;
        for (record, receipt) in block_records.iter().zip(receipts.iter_receipts()) {
            if let TraceOperation::Replace { market, .. } = record.operation {
                assert_eq!(Receipt::from_bytes(receipt).unwrap().get_failure_reason(), None, "{record:?}");
                markets.entry(record.account).or_default().insert(market);
            }
        }
    }
    assert_eq!(Vec::from_iter(markets.values().map(BTreeSet::len)), [32; 5]);
    for firm in markets.into_keys() {
        let (asset, amount) = (0, 100_000_000_000);
        let operation = TraceOperation::Transfer { to: 0, asset, amount };
        let transfer =
            chain.sign_record(&TraceRecord { account: firm, operation, ..records[records.len() - 1] });
        let receipts = &chain.commit_block(Vec::from_iter(transfer)).1.receipts;
        let receipt = Receipt::from_bytes(receipts.iter_receipts().next().unwrap()).unwrap();
        assert!(receipt.get_failure_reason().is_some(), "firm {firm} has a tenth of its capital free");
    }
}

#[test]
fn the_genesis_has_about_one_entry_per_account() {
    for (account_count, max_holding_count) in [(100, 15), (10_000, 1300), (2_000_000, 21_000)] {
        assert!(Allocations::for_generator(account_count).unwrap().holdings.len() <= max_holding_count);
    }
    assert!(Allocations::for_generator(99).unwrap_err().to_string().contains("--accounts 99"));
}

/// Executes 60 s of the workload without every `loss_interval`-th record. Returns the share of failed
/// receipts, the number of fills, and the number of state entries after 30 s and after 60 s.
fn execute_workload(account_count: u32, loss_interval: usize) -> (f64, usize, [u64; 2]) {
    let mut chain = TestChain::new(account_count);
    let mut records = generate_transactions(build_config(account_count, 1000), 60);
    let mut index = 0;
    records.retain(|_| {
        index += 1;
        index % loss_interval != 0
    });
    let (mut failure_count, mut fill_count, mut entry_counts) = (0, 0, Vec::new());
    for block_records in records.chunk_by(|left, right| left.at_us / 200_000 == right.at_us / 200_000) {
        let transactions = block_records.iter().filter_map(|record| chain.sign_record(record)).collect();
        for receipt in chain.commit_block(transactions).1.receipts.iter_receipts() {
            let receipt = Receipt::from_bytes(receipt).unwrap();
            failure_count += usize::from(receipt.get_failure_reason().is_some());
            fill_count += receipt.get_fills().len();
        }
        entry_counts.push(jonquil_exchange::count_state_entries(&chain.state).unwrap());
    }
    (failure_count as f64 / records.len() as f64, fill_count, [entry_counts[149], entry_counts[299]])
}

#[test]
fn most_transactions_succeed_and_the_books_do_not_grow() {
    for account_count in [100, 20_000] {
        let (failure_share, fill_count, [middle_count, last_count]) =
            execute_workload(account_count, usize::MAX);
        assert!(failure_share < 0.02, "{failure_share}");
        assert!(fill_count > 1000, "{fill_count}");
        assert!(last_count < middle_count + 100, "{middle_count} entries grew to {last_count}");
    }
}

#[test]
fn quotes_recover_from_lost_transactions() {
    let (failure_share, ..) = execute_workload(1000, 100);
    assert!(failure_share < 0.04, "{failure_share}");
}

fn parse_config(options: &str) -> GeneratorConfig {
    let line = format!("load --accounts 1000 --rate 500 {options}");
    let matches =
        LoadOptions::augment_args(Command::new("load")).try_get_matches_from(line.split_whitespace());
    LoadOptions::from_arg_matches(&matches.unwrap()).unwrap().to_generator_config(BLOCK_INTERVAL)
}

/// Returns the number of transactions, or of reads, in each of the first six seconds.
fn count_per_second(options: &str, is_read: bool) -> [usize; 6] {
    let (records, mut counts) = (generate_records(parse_config(options), 6), [0; 6]);
    assert!(records.is_sorted_by_key(|record| record.at_us));
    for record in records.iter().filter(|record| record.operation.is_read() == is_read) {
        counts[(record.at_us / 1_000_000) as usize] += 1;
    }
    counts
}

#[test]
fn a_surge_raises_the_rates_of_its_seconds_only() {
    let step = "--surge-rate 2500 --surge-start 1s --surge-duration 4s";
    assert_eq!(count_per_second(step, false), [500, 2500, 2500, 2500, 2500, 500]);
    assert_eq!(count_per_second(step, true), [25; 6]);
    let decaying = format!("{step} --surge-decay --surge-read-rate 425");
    assert_eq!(count_per_second(&decaying, false), [500, 2500, 2000, 1500, 1000, 500]);
    assert_eq!(count_per_second(&decaying, true), [25, 425, 325, 225, 125, 25]);
}

#[test]
fn the_rate_peaks_or_varies_at_random_once_per_interval() {
    assert_eq!(count_per_second("--peak-rate 750 --rate-interval 3s", false), [500, 500, 750, 500, 500, 750]);
    let [first, second] = [0, 1]
        .map(|seed| count_per_second(&format!("--max-rate 5000 --rate-interval 2s --seed {seed}"), false));
    assert!(first.iter().all(|rate| (500..=5000).contains(rate)) && first != second);
    assert_eq!(first.chunk_by(PartialEq::eq).map(<[_]>::len).collect::<Vec<_>>(), [2, 2, 2]);
}

/// Executes 12 s of the workload, and returns its records with their receipts.
fn execute_options(options: &str) -> Vec<(TraceRecord, Receipt)> {
    let (mut chain, mut results) = (TestChain::new(1000), Vec::new());
    let records = generate_transactions(parse_config(options), 12);
    for block_records in records.chunk_by(|left, right| left.at_us / 200_000 == right.at_us / 200_000) {
        let transactions = block_records.iter().filter_map(|record| chain.sign_record(record)).collect();
        let output = chain.commit_block(transactions).1;
        let receipts = output.receipts.iter_receipts().map(|bytes| Receipt::from_bytes(bytes).unwrap());
        results.extend(block_records.iter().copied().zip(receipts));
    }
    results
}

#[test]
fn batches_have_20_to_100_items_that_succeed() {
    for options in ["--batch-share 0.1", "--batch-share 0.1 --separate-cancels"] {
        let receipts = execute_options(options).into_iter().map(|(_, receipt)| receipt);
        let batches: Vec<_> = receipts
            .filter_map(|it| if let Receipt::Batch { results } = it { Some(results) } else { None })
            .collect();
        assert!((500..700).contains(&batches.len()), "{}", batches.len());
        assert!(batches.iter().all(|results| (20..=100).contains(&results.len())));
        let results = batches.concat();
        let failure_count = results.iter().filter(|result| result.get_failure_reason().is_some()).count();
        assert!(failure_count < results.len() / 100, "{failure_count} of {} items failed", results.len());
    }
}

#[test]
fn separate_cancels_replace_every_replacement() {
    const MAKER_COUNT: u32 = 50;
    let results = execute_options("--separate-cancels");
    let records: Vec<_> = results.iter().map(|(record, _)| *record).collect();
    assert_eq!(
        compute_share(&records, |record| matches!(record.operation, TraceOperation::Replace { .. })),
        0.0
    );
    assert!(
        compute_share(&records, |record| matches!(record.operation, TraceOperation::Cancel { .. })) > 0.18
    );
    let mut quotes = results.iter().filter(|(record, _)| record.account < MAKER_COUNT);
    assert!(quotes.all(|(_, receipt)| receipt.get_failure_reason().is_none()));
}

#[test]
fn each_sweep_fills_nearly_its_depth() {
    let results = execute_options("--sweep-depth 5050 --sweep-interval 4s");
    let fill_counts = results.iter().map(|(_, receipt)| receipt.get_fills().len());
    let fill_counts: Vec<_> = fill_counts.filter(|count| *count > 20).collect();
    assert!(
        fill_counts.len() == 3 && fill_counts.iter().all(|count| (4900..=5050).contains(count)),
        "{fill_counts:?}"
    );
}

#[test]
fn a_crash_cancels_every_quote_at_once_and_sweeps_50000_orders_twice() {
    let (options, maker_count) = ("--crash --surge-start 5s", 50);
    assert_eq!(count_per_second(options, true), [25, 25, 25, 25, 25, 125]);
    let results = execute_options(options);
    let count_transactions =
        |second| results.iter().filter(|(record, _)| record.at_us / 1_000_000 == second).count();
    assert_eq!([4, 7, 9, 10].map(count_transactions), [500, 2500, 2500, 500]);
    let fill_counts = results.iter().map(|(record, receipt)| (record.at_us, receipt.get_fills().len()));
    let sweeps: Vec<_> = fill_counts.filter(|(_, fill_count)| *fill_count > 20).collect();
    assert_eq!(sweeps, [(5_000_000, 50_000), (6_000_000, 50_000)]);
    let (mut open_quotes, mut open_counts) = (BTreeSet::new(), BTreeMap::new());
    for (record, receipt) in results.iter().filter(|(record, _)| record.account < maker_count) {
        match record.operation {
            TraceOperation::Place { order_id, .. } => assert!(open_quotes.insert(order_id)),
            TraceOperation::Cancel { order_id, .. } => _ = open_quotes.remove(&order_id),
            _ => assert_eq!(receipt.get_failure_reason(), None),
        }
        open_counts.insert(record.at_us, open_quotes.len());
    }
    let count_quotes = |at_us| *open_counts.range(..=at_us).next_back().unwrap().1;
    assert_eq!([4_999_999, 5_000_000, 6_000_000].map(|at_us| count_quotes(at_us).min(39)), [39, 0, 39]);
}

#[test]
fn a_flood_comes_from_500_accounts_of_its_own_beside_the_usual_rate() {
    let options = "--presign --flood-rate 3000 --surge-start 2s --surge-duration 3s";
    assert_eq!(count_per_second(options, false), [500, 500, 3500, 3500, 3500, 500]);
    let (config, mut counts) = (parse_config(options), BTreeMap::new());
    let accounts = config.get_flood_accounts().unwrap();
    for record in generate_records(config, 6).iter().filter(|record| accounts.contains(&record.account)) {
        *counts.entry(record.account).or_insert(0) += 1;
    }
    assert_eq!(Vec::from_iter(counts.into_values()), [3 * 3000 / 500; 500]);
}

/// Published figures are comparable only while this digest holds.
#[test]
fn the_default_workload_is_pinned() {
    let text = serde_json::to_vec(&generate_records(build_config(2_000_000, 5000), 15)).unwrap();
    assert_eq!(
        jonquil_types::hash_parts(&[&text]).to_string(),
        "3c554b7ff43fcd2c49f1c07d927aad31f80a6a93f9f57d2dc76a118f09f7ad0f"
    );
}

#[test]
fn each_race_has_a_cancel_and_a_taker_in_one_region_and_every_second_is_a_control() {
    let results = execute_options("--race-rate 50 --race-lead 30ms");
    assert!(results.is_sorted_by_key(|(record, _)| record.at_us));
    let mut races: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (record, _) in results {
        record.race.inspect(|race| races.entry(*race).or_default().push(record));
    }
    for race in 0..1000 {
        let [first, second] = races[&race][..] else { panic!("race {race}: {:?}", races[&race]) };
        assert_eq!((second.at_us - first.at_us, second.region), (30_000, first.region));
        let is_cancel = [first, second].map(|it| matches!(it.operation, TraceOperation::Cancel { .. }));
        assert_eq!(is_cancel, [race % 2 == 0, race % 2 == 1]);
    }
}

#[test]
fn the_hot_ingress_moves_through_all_regions() {
    let options = "--hot-ingress-share 0.85 --hot-region-interval 2s";
    let records = generate_transactions(GeneratorConfig { region_count: 6, ..parse_config(options) }, 14);
    for (interval, records) in (0..).zip(records.chunks(1000)) {
        let share = compute_share(records, |record| record.region == interval % 6 && record.endpoint < 3);
        assert!(share > 0.75, "interval {interval}: {share}");
        assert_eq!(BTreeSet::from_iter(records.iter().map(|record| record.region)).len(), 6);
    }
}

#[test]
fn almost_all_of_500_markets_are_quoted_by_funded_makers() {
    let config = GeneratorConfig { market_count: 500, ..build_config(100_000, 20_000) };
    let (holdings, mut markets) =
        (Allocations::for_population(100_000, 500).unwrap().holdings, BTreeSet::new());
    for record in generate_transactions(config, 3) {
        if let TraceOperation::Replace { market, .. } = record.operation {
            assert!(holdings.contains(&(record.account, market + 1)));
            markets.insert(market);
        }
    }
    assert!(markets.len() > 480, "{}", markets.len());
    assert!(Allocations::for_population(100, 0).unwrap_err().to_string().contains("--markets 0"));
}

#[test]
fn resting_orders_are_placed_during_the_warm_up() {
    let mut order_count = 0;
    for (record, receipt) in execute_options("--resting-orders 12345 --warm-up 3s") {
        if let Receipt::Batch { results } = receipt {
            assert!(record.at_us < 3_000_000);
            order_count += results.iter().filter(|result| result.get_failure_reason().is_none()).count();
        }
    }
    assert_eq!(order_count, 12_345);
}
