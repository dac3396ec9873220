//! The execution workers on any number of threads, against the serial `execute_block` on one flat state per block.
//!
//! `DIFFERENTIAL_SEEDS=START..END` runs other seeds. The oracle shares the exchange's code, so digests pin its results.

mod replay;
mod script;
mod traffic;

use std::collections::BTreeSet;
use std::ops::Range;

use jonquil_exchange::*;
use jonquil_types::{Hash, RulesVersion, Timestamp, hash_parts};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::replay::check_script;
use crate::script::Script;
use crate::traffic::{Traffic, build_genesis, build_transaction};

const DEFAULT_SEEDS: Range<u64> = 0..60;
/// Of the results of the even default seeds, which use rules version 6.
const RANDOM_DIGEST: &str = "03453b205787516c8ba2806a7b0406a9eb575f371ed0bfcefdb767453663907f";
const WORK_LIMIT_DIGEST: &str = "8b48a556ed804ff16bc38eb0acdc57c9f0db6df36019c703156bd30624f8a837";

fn build_random_script(seed: u64) -> Script {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let traffic = Traffic::new(rng);
    let rules_version = if seed.is_multiple_of(2) { RulesVersion::V6 } else { RulesVersion::LATEST };
    let mut script = Script::new(traffic.build_state(rng), rules_version);
    // The share of commits decides how deep the undecided branches get.
    let commit_weight = rng.random_range(15..60);
    for _ in 0..60 {
        let is_newest = rng.random_ratio(4, 5);
        let parent =
            if is_newest { script.count_undecided() } else { rng.random_range(0..=script.count_undecided()) };
        match rng.random_range(0..60 + commit_weight) {
            0..50 => _ = script.execute_block(parent, |time| traffic.draw_block(rng, time)),
            50..55 => script.discard_block(rng.random(), rng.random_ratio(1, 2)),
            55..57 => script.commit_unexecuted(|time| traffic.draw_block(rng, time)),
            57 => script.restore_unexecuted(|time| traffic.draw_block(rng, time)),
            58 | 59 => script.commit_child(rng.random()),
            _ => script.commit_oldest(),
        }
    }
    script.commit_unexecuted(|_| Default::default());
    script
}

#[test]
fn random_branches_match_serial_execution() {
    let parse_seeds = |text: String| {
        let (start, end) = text.split_once("..").expect("DIFFERENTIAL_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    };
    let seeds = std::env::var("DIFFERENTIAL_SEEDS").map_or(DEFAULT_SEEDS, parse_seeds);
    let (mut covered_cases, mut digest) = (BTreeSet::new(), Hash::default());
    for seed in seeds.clone() {
        println!("seed {seed}");
        let script = build_random_script(seed);
        check_script(&script, seed);
        if seed.is_multiple_of(2) {
            digest = hash_parts(&[&digest.0, &script.digest.0]);
        }
        covered_cases.extend(script.covered_cases);
    }
    if seeds == DEFAULT_SEEDS {
        let expected_cases = "InsufficientFee InsufficientBalance InsufficientDeposit DuplicateOrderId OrderNotFound \
            PostOnlyCrosses UnauthorizedKey OrderVoided StateFull TooManyOrders NotFilled DeadlinePassed MarketClosed \
            NoAccount Filled Cancelled Replaced SelfTrade Deadline Dropped rollback cancel-all trade-key sponsor";
        let missing_cases = expected_cases.split(' ').filter(|case| !covered_cases.contains(*case));
        assert_eq!(Vec::from_iter(missing_cases), [""; 0], "covered: {covered_cases:?}");
        assert_eq!(digest.to_string(), RANDOM_DIGEST);
    }
}

fn build_order(
    market: MarketId,
    order_id: u64,
    side: Side,
    quantity: u64,
    time_in_force: TimeInForce,
) -> Operation {
    let price = if side == Side::Sell { 100 + order_id % 3000 } else { 5000 };
    Operation::Place { market, order_id, side, price, quantity, time_in_force }
}

fn build_batches(items: impl Iterator<Item = Operation>) -> Vec<Operation> {
    let build_batch = |items: &[_]| Operation::Batch { mode: BatchMode::PerItem, items: items.to_vec() };
    Vec::from_iter(items).chunks(200).map(build_batch).collect()
}

/// Each block reaches one limit on orders that its undecided ancestors have placed or removed.
#[test]
fn blocks_at_each_work_limit_match_serial_execution() {
    use {FailureReason::*, Side::*, TimeInForce::*};
    let account_count = MAX_BLOCK_DEADLINES as u64 + 10;
    let state = build_genesis(account_count, (1, 1, StateLimits::DEFAULT), || 1 << 50);
    let mut script = Script::new(state, RulesVersion::V6);
    // Each request is an account, the age of its transaction in microseconds, and an operation.
    let mut run_block = |requests: Vec<(u64, u64, Operation)>, settings: Vec<Setting>| {
        if script.count_undecided() > 3 {
            script.commit_oldest();
        }
        script.execute_block(script.count_undecided(), |time| {
            let build_request = |(account, age, operation): (_, u64, Operation)| {
                build_transaction(account, time.0 - age, &Payload::from(operation).to_bytes())
            };
            (requests.into_iter().map(build_request).collect(), settings)
        })
    };
    let assign_account =
        |account, operations: Vec<_>| Vec::from_iter(operations.into_iter().map(|it| (account, 0, it)));
    let build_asks =
        |market, ids: Range<u64>| build_batches(ids.map(|id| build_order(market, id, Sell, 1, PostOnly)));
    let (match_count, cancel_count) = (u64::from(MAX_BLOCK_MATCHES), u64::from(MAX_BLOCK_CANCELS));
    let count_fills = |receipts: &[Receipt]| receipts.last().unwrap().get_fills().len() as u64;
    let has_reason =
        |receipts: &[Receipt], reason| receipts.last().unwrap().get_failure_reason() == Some(reason);
    let book_length = 2 * match_count + 2000;
    for ids in [0..book_length / 2, book_length / 2..book_length] {
        run_block(assign_account(1, build_asks(0, ids)), vec![]);
    }
    run_block(assign_account(2, build_asks(1, 0..cancel_count * 3 / 2)), vec![]);

    let unfillable_order = build_order(1, 0, Buy, book_length, Fok);
    let skips = run_block(assign_account(3, vec![unfillable_order; 8]), vec![]);
    assert!(has_reason(&skips[..1], NotFilled) && has_reason(&skips, WorkLimit), "{skips:?}");

    let items = vec![build_order(0, 0, Buy, 2 * u64::from(MAX_BLOCK_REVERSIBLE_STEPS), Ioc)];
    let batch = Operation::Batch { mode: BatchMode::AllOrNothing, items };
    assert!(has_reason(&run_block(vec![(3, 0, batch)], vec![]), WorkLimit));

    let sweep = (3, 0, build_order(0, 0, Buy, book_length, Ioc));
    let matches = run_block(vec![sweep.clone()], vec![]);
    assert!(matches[0].is_incomplete() && count_fills(&matches) >= match_count);

    let cancels = build_batches((0..40_000).map(|order_id| Operation::Cancel { market: 0, order_id }));
    let shared_work = run_block([assign_account(4, cancels), vec![sweep]].concat(), vec![]);
    assert!(shared_work.last().unwrap().is_incomplete() && count_fills(&shared_work) < match_count);

    let overtaken_order = (4, 10_000_000, build_order(0, 50_000, Sell, 1, Gtc));
    let page_reads = run_block(vec![overtaken_order; 8], vec![]);
    assert!(page_reads[0].get_failure_reason().is_none() && has_reason(&page_reads, CancelLogLimit));

    let cancel_all = Operation::CancelAll { market: None, from_order_id: 0 };
    assert!(run_block(vec![(2, 0, cancel_all.clone())], vec![])[0].is_incomplete());

    // The first block after a market closes, or after deadlines pass, removes only a part of their orders.
    run_block(vec![], vec![Setting::MarketStatus(1, MarketStatus::Closed)]);
    let removal = run_block(vec![(2, 0, cancel_all)], vec![]);
    assert!(matches!(removal[0], Receipt::CancelledAll { order_count: 1.., next_order_id: None }));
    let deadline = Some(Timestamp(script::compute_block_time(13).0));
    let schedule_cancel = |account| {
        let operations = [build_order(0, 60_000, Sell, 1, Gtc), Operation::ScheduleCancel { deadline }];
        operations.map(|operation| (account, 0, operation))
    };
    run_block((5..account_count).flat_map(schedule_cancel).collect(), vec![]);
    assert_eq!(script.count_order_ends(OrderEndReason::Deadline), 0);
    for expected_count in [MAX_BLOCK_DEADLINES, 5] {
        script.execute_block(script.count_undecided(), |_| Default::default());
        assert_eq!(script.count_order_ends(OrderEndReason::Deadline), expected_count);
    }
    while script.count_undecided() > 0 {
        script.commit_oldest();
    }
    check_script(&script, 0);
    assert_eq!(script.digest.to_string(), WORK_LIMIT_DIGEST);
}
