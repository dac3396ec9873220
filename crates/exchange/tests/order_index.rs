//! A cancel-all of one market takes no step for the orders of other markets.

mod support;

use jonquil_exchange::*;
use jonquil_types::RulesVersion;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::*;

const ORDER_INDEX_TAG: u8 = 24;

fn build_bid(market: MarketId, order_id: OrderId) -> Operation {
    Operation::Place {
        market,
        order_id,
        side: Side::Buy,
        price: 1,
        quantity: 1,
        time_in_force: TimeInForce::Gtc,
    }
}

fn draw_item(rng: &mut ChaCha8Rng) -> Operation {
    let (market, order_id) = (rng.random_range(0..2), rng.random_range(0..300));
    match rng.random_range(0..200) {
        0 => Operation::CancelAll { market: None, from_order_id: 0 },
        1..5 => Operation::CancelAll { market: Some(market), from_order_id: order_id },
        5..7 => build_order(order_id, Side::Sell, 1, 9),
        7..30 => build_replacement(order_id, rng.random_range(0..300), 1),
        30..40 => Operation::Cancel { market, order_id },
        _ => build_bid(market, order_id),
    }
}

#[test]
fn index_gives_the_results_of_a_scan_also_after_an_upgrade() {
    let count_index_entries =
        |chain: &Chain| chain.list_entries().iter().filter(|(key, _)| key[0] == ORDER_INDEX_TAG).count();
    let mut indexed_block_count = 0;
    for seed in 0..40 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [mut scanning, mut indexing] = [(); 2].map(|()| {
            Chain::new(0, (1..3).flat_map(|account| [(account, 0, 1 << 40), (account, 1, 1 << 40)]))
        });
        scanning.rules_version = RulesVersion::V4;
        for height in 0..60 {
            indexing.rules_version = if height < seed { RulesVersion::V4 } else { RulesVersion::V5 };
            let operations =
                [(BatchMode::PerItem, 60), (BatchMode::AllOrNothing, 8)].map(|(mode, item_count)| {
                    (
                        rng.random_range(1..3),
                        build_batch(mode, &Vec::from_iter((0..item_count).map(|_| draw_item(rng)))),
                    )
                });
            assert_eq!(
                indexing.commit_operations(operations.clone()),
                scanning.commit_operations(operations)
            );
            indexed_block_count += u32::from(count_index_entries(&indexing) > 0);
        }
        indexing.commit_operations(
            [1, 2].map(|account| (account, Operation::CancelAll { market: None, from_order_id: 0 })),
        );
        assert_eq!(count_index_entries(&indexing), 0);
    }
    assert!(indexed_block_count > 500, "only {indexed_block_count} blocks had an index");
}

#[test]
fn cancel_alls_that_match_nothing_leave_the_work_limits_to_others() {
    let accounts = 1..=u64::from(RESERVE_SHARE_COUNT) + 1;
    let mut chain = Chain::new(0, accounts.clone().map(|account| (account, 0, 10_000)));
    chain.rules_version = RulesVersion::V4;
    chain.commit_operations(
        accounts.clone().flat_map(|account| (0..1400).map(move |id| (account, build_bid(0, id)))),
    );
    chain.commit_operations([(*accounts.end(), build_bid(1, 1400))]);
    chain.rules_version = RulesVersion::V5;
    let cancel_all = Operation::CancelAll { market: Some(1), from_order_id: 0 };
    let flood = (1, build_batch(BatchMode::PerItem, &vec![cancel_all.clone(); 100]));
    let receipts = chain
        .commit_operations([flood].into_iter().chain(accounts.map(|account| (account, cancel_all.clone()))));
    assert_eq!(receipts.last(), Some(&Receipt::CancelledAll { order_count: 1, next_order_id: None }));
}
