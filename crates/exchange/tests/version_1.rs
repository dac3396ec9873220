//! Blocks of earlier rules versions must keep the results that the releases with those rules computed.

mod support;

use jonquil_exchange::*;
use jonquil_types::{Hash, RulesVersion, hash_value};
use support::{Chain, build_cancel, build_order, build_replacement, get_address};

const ACCOUNT_COUNT: u64 = 8;
/// The hash of all state roots, receipts and events. Never update it.
const EXPECTED_DIGEST: &str = "e06d743056aafebc6daeb843b5cf8381e53168205a468e8102a7ac672e6f7b8c";
/// The same for rules version 2.
const EXPECTED_VERSION_2_DIGEST: &str = "87157bb5766326d020549d52840580b252853c48979ff59961f75a55ed7b070d";
/// The same for rules version 3.
const EXPECTED_VERSION_3_DIGEST: &str = "dfa442a2b97287bed73dbc757a7737ce7ea9b3f09eb6b6328c10d04e38d8ad66";

/// Depends on no library's algorithm, so that the digest outlives updates.
fn draw_number(counter: &mut u64, bound: u64) -> u64 {
    *counter += 1;
    u64::from_le_bytes(hash_value("number", counter).0.as_chunks().0[0]) % bound
}

fn draw_item(counter: &mut u64) -> Operation {
    let [kind, market, order_id, new_order_id, price, quantity, choice] =
        [10, 2, 12, 12, 14, 9, 6].map(|bound| draw_number(counter, bound));
    let (market, side) = (market as MarketId, [Side::Buy, Side::Sell][choice as usize % 2]);
    let time_in_force = [TimeInForce::Gtc, TimeInForce::Ioc, TimeInForce::PostOnly][choice as usize / 2];
    match kind {
        0..5 => Operation::Place { market, order_id, side, price, quantity, time_in_force },
        5..8 => {
            Operation::Replace { market, order_id, new_order_id, price, quantity, post_only: choice == 0 }
        }
        8 => Operation::Cancel { market, order_id },
        _ => Operation::CancelAll { market: (choice > 1).then_some(market), from_order_id: order_id },
    }
}

fn draw_transaction(counter: &mut u64) -> (u64, u64, Payload) {
    let [kind, signer, other, valid_from, choice] =
        [12, ACCOUNT_COUNT + 1, ACCOUNT_COUNT + 1, 1000, 6].map(|bound| draw_number(counter, bound));
    let (key, mode) = (get_address(other), [BatchMode::PerItem, BatchMode::AllOrNothing][kind as usize % 2]);
    let operation = match kind {
        0 => Operation::Transfer { to: key, asset: choice as AssetId, amount: valid_from },
        1 => Operation::GrantKey { key },
        2 => Operation::RevokeKey { key },
        3..7 => Operation::Batch { mode, items: (0..=choice).map(|_| draw_item(counter)).collect() },
        _ => draw_item(counter),
    };
    let delegation = (valid_from % 4 == 0).then_some(Delegation { account: key, grant_id: choice });
    (signer, valid_from, Payload { delegation, ..operation.into() })
}

/// Returns a block of asks, and one whose matches and cancels exceed `MAX_BLOCK_WORK`.
fn build_large_blocks() -> [Vec<(u64, u64, Payload)>; 2] {
    let asks = (0..130_000).map(|id| (1, build_order(100 + id, Side::Sell, 20, 1)));
    let bids = (0..2500).map(|id| (2, build_order(100 + id, Side::Buy, 20, 1000)));
    let aborted = Operation::Batch {
        mode: BatchMode::AllOrNothing,
        items: vec![build_order(99, Side::Buy, 20, 10_000)],
    };
    let cancels =
        [Some(1), Some(1), None].map(|market| (1, Operation::CancelAll { market, from_order_id: 0 }));
    let to_transaction = |(account, operation): (u64, Operation)| (account, 0, operation.into());
    [
        asks.map(to_transaction).collect(),
        cancels.into_iter().chain([(2, aborted)]).chain(bids).map(to_transaction).collect(),
    ]
}

/// Returns a block in which a list of aliases overflows, and a cancel and a cancel-all name the ID.
fn build_alias_block() -> Vec<(u64, u64, Payload)> {
    let fail = |id| [(2000, build_order(id, Side::Buy, 1, 1)), (2000 + id, build_replacement(id, 50, 0))];
    let cancels =
        [(2020, build_cancel(50)), (2050, Operation::CancelAll { market: None, from_order_id: 50 })];
    let operations = (20..30).flat_map(fail).chain(cancels);
    operations.map(|(valid_from, operation)| (2, valid_from, operation.into())).collect()
}

fn compute_digest(rules_version: RulesVersion) -> String {
    let (mut counter, mut digest) = (0, Hash::default());
    for fee in [0, 3] {
        let get_amount = |account| if account < 3 { 1 << 40 } else { 500 };
        let allocations = (0..ACCOUNT_COUNT)
            .flat_map(|account| (0..3).map(move |asset| (account, asset, get_amount(account))));
        let mut chain = Chain::new(fee, allocations);
        chain.rules_version = rules_version;
        let mut blocks =
            Vec::from_iter((0..40).map(|_| (0..100).map(|_| draw_transaction(&mut counter)).collect()));
        blocks.extend((rules_version >= RulesVersion::V3).then(build_alias_block));
        blocks.extend((fee > 0).then(build_large_blocks).into_iter().flatten());
        for transactions in blocks {
            chain.commit_block(&chain.build_timed_block(transactions));
            let events = [0, 1].map(|market| chain.verify_events(market));
            digest =
                hash_value("digest", &(digest, chain.state.get_root(), chain.list_linked_receipts(), events));
        }
    }
    digest.to_string()
}

#[test]
fn results_of_rules_version_1_are_pinned() {
    assert_eq!(compute_digest(RulesVersion::V1), EXPECTED_DIGEST);
}

#[test]
fn results_of_rules_version_2_are_pinned() {
    assert_eq!(compute_digest(RulesVersion::V2), EXPECTED_VERSION_2_DIGEST);
}

#[test]
fn results_of_rules_version_3_are_pinned() {
    assert_eq!(compute_digest(RulesVersion::V3), EXPECTED_VERSION_3_DIGEST);
}
