//! What origins and proposers learn about fees from the committed state.

mod support;

use jonquil_exchange::*;
use jonquil_state::Application;
use jonquil_state::FeeVerdict::Paid;
use jonquil_types::testing::{derive_account_key, sign_transaction};
use jonquil_types::{Block, ChainId, Timestamp, verify_transactions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::*;

const FEE: u64 = 10;

#[test]
fn funding_names_the_payer_and_an_existing_removal() {
    let (owner, key) = (get_address(1), derive_account_key(0, 0).get_public_key());
    let mut chain = Chain::new(FEE, [(1, 0, 100)]);
    chain.commit_operations([(1, Operation::GrantKey { key }), (1, build_order(7, Side::Buy, 5, 15))]);
    let read_funding = |grant_id: Option<u64>, operation| {
        let delegation = grant_id.map(|grant_id| Delegation { account: owner, grant_id });
        let payload = Payload { sponsor: None, delegation, operation, memo: Vec::new() }.to_bytes();
        let transaction = sign_transaction(ChainId::default(), 0, 0, Timestamp(0), &payload);
        let verified = verify_transactions(ChainId::default(), vec![transaction]).remove(0).unwrap();
        Exchange::read_funding(&chain.state, &[verified])[0]
    };
    let build_cancel = |order_id| Operation::Cancel { market: 0, order_id };
    for (grant_id, operation, expected) in [
        (Some(1), build_cancel(7), (owner, 5, 0, true)),
        (Some(1), build_cancel(8), (owner, 5, 0, false)),
        (Some(2), build_cancel(7), (key, 0, 0, false)),
        (None, Operation::Transfer { to: owner, asset: 0, amount: 3 }, (key, 0, 3, false)),
    ] {
        let funding = read_funding(grant_id, operation);
        assert_eq!(
            (funding.payer, funding.balance, funding.transfer_amount, funding.removal.is_some()),
            expected
        );
    }
    let cancel_all = Operation::CancelAll { market: None, from_order_id: 0 };
    assert_eq!(read_funding(Some(1), cancel_all).removal, read_funding(Some(1), build_cancel(7)).removal);
    assert_eq!(Exchange::get_fee(&chain.state), FEE);
}

fn build_small_chain(deposit: u64) -> Chain {
    let allocations = (1..4).flat_map(|account| [(account, 0, 120), (account, 1, 100)]);
    Chain::with_deposit(FEE, StateLimits::DEFAULT, deposit, allocations)
}

fn draw_request(rng: &mut ChaCha8Rng) -> (u64, Payload) {
    let (signer, other) = (rng.random_range(1..4), get_address(rng.random_range(1..4)));
    let (order_id, price, quantity) =
        (rng.random_range(0..2), rng.random_range(4..7), rng.random_range(1..20));
    let kind = rng.random_range(0..8);
    let operation = match kind {
        0 => Operation::Transfer { to: other, asset: 0, amount: rng.random_range(1..120) },
        1 => Operation::GrantKey { key: other },
        2 => Operation::RevokeKey { key: other },
        3 => Operation::Cancel { market: 0, order_id },
        4 => Operation::Replace {
            market: 0,
            order_id,
            new_order_id: order_id,
            price,
            quantity,
            post_only: false,
        },
        5 => build_order(order_id, Side::Sell, price, quantity),
        _ => build_order(order_id, Side::Buy, price, quantity),
    };
    let delegation =
        (kind > 2 && rng.random_ratio(1, 3)).then_some(Delegation { account: other, grant_id: 1 });
    (signer, Payload { sponsor: None, delegation, operation, memo: Vec::new() })
}

/// As [`draw_request`]. With `has_sponsors`, it also draws allowances and sponsored transactions.
fn draw_any_request(rng: &mut ChaCha8Rng, has_sponsors: bool) -> (u64, Payload) {
    let (signer, payload) = draw_request(rng);
    match has_sponsors.then(|| rng.random_range(0..10)) {
        None | Some(0..2) => (signer, payload),
        Some(2) => (1, Operation::RevokeAllowance { account: get_address(signer) }.into()),
        Some(3 | 4) => (
            1,
            Operation::GrantAllowance { account: get_address(signer), limit: rng.random_range(1..60) }.into(),
        ),
        _ => (signer, Payload { sponsor: Some(get_address(1)), ..payload }),
    }
}

/// Seeds from 2,000 on have deposits, and from 4,000 on one rich sponsor and alternately no deposits.
fn build_seeded_chain(seed: u64) -> Chain {
    if seed < 4000 {
        return build_small_chain(if seed < 2000 { 0 } else { 3 });
    }
    Chain::with_deposit(
        FEE,
        StateLimits::DEFAULT,
        seed % 2,
        [(1, 0, 200), (2, 1, 100), (3, 0, 20), (3, 1, 100)],
    )
}

#[test]
fn every_transaction_that_a_proposer_keeps_pays_or_removes_an_entry() {
    let read_fees =
        |chain: &Chain| chain.run_query(AccountQuery { address: get_address(0) }).get_balance(0).free;
    let (mut dropped_count, mut prepaid_count) = (0, 0);
    for seed in 0..8000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut chain = build_seeded_chain(seed);
        let mut draw_requests =
            || Vec::from_iter((0..rng.random_range(0..10)).map(|_| draw_any_request(rng, seed >= 4000)));
        chain.commit_operations(draw_requests());
        let (state, parent) = (chain.state.clone(), chain.build_block(draw_requests()));
        chain.commit_block(&parent);
        let draft = chain.build_block(draw_requests());
        let verdicts = support::find_unpaid(&state, &[(&parent, &chain.sum_debits(&parent))], &draft);
        for (transaction, verdict) in draft.get_transactions().iter().zip(verdicts) {
            let is_dropped = verdict != Paid;
            let previous_fees = read_fees(&chain);
            let reason =
                chain.commit_block(&chain.build_raw_block(vec![transaction.clone()]))[0].get_failure_reason();
            let is_paid = read_fees(&chain) > previous_fees;
            assert_eq!(is_dropped, !is_paid && reason.is_some(), "seed {seed}: {reason:?}");
            dropped_count += usize::from(is_dropped);
            prepaid_count += usize::from(!is_paid && !is_dropped);
        }
    }
    assert!(dropped_count > 100 && prepaid_count > 10, "{dropped_count} dropped, {prepaid_count} prepaid");
}

#[test]
fn transaction_that_is_not_uncertain_pays_whichever_others_are_removed() {
    let mut kept_count = 0;
    for seed in 0..8000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut chain = build_seeded_chain(seed);
        chain.commit_operations(Vec::from_iter((0..5).map(|_| draw_any_request(rng, seed >= 4000))));
        let draft = chain.build_block(Vec::from_iter((0..10).map(|_| draw_any_request(rng, seed >= 4000))));
        let pairs = draft.get_transactions().iter().zip(Exchange::find_uncertain(&chain.state, &[], &draft));
        let kept = pairs.filter(|(_, is_uncertain)| !is_uncertain && rng.random_ratio(3, 4));
        let block = chain.build_raw_block(kept.map(|(item, _)| item.clone()).collect());
        assert!(!chain.find_omitted(&block).contains(&true), "seed {seed}");
        assert!(!chain.commit_block(&block).contains(&FailureReason::InsufficientFee.into()), "seed {seed}");
        kept_count += block.get_transactions().len();
    }
    assert!(kept_count > 2000, "only {kept_count} transactions were kept");
}

/// Reads the funding of `operation`, which the test key `key_index` signs for its own account.
fn has_own_removal(chain: &Chain, key_index: u64, operation: Operation) -> bool {
    let payload = Payload::from(operation).to_bytes();
    let transaction = sign_transaction(ChainId::default(), key_index, 0, Timestamp(1), &payload);
    let verified = verify_transactions(ChainId::default(), vec![transaction]).remove(0).unwrap();
    Exchange::read_funding(&chain.state, &[verified])[0].removal.is_some()
}

/// Funds the test key `key_index` with exactly what `operations` take, which are bids at price 1 or failing replacements.
fn spend_whole_balance(chain: &mut Chain, key_index: u64, operations: Vec<Operation>) {
    let to = derive_account_key(0, key_index).get_public_key();
    let bid_count = operations.iter().filter(|item| matches!(item, Operation::Place { .. })).count() as u64;
    chain.commit_operations([(
        1,
        Operation::Transfer { to, asset: 0, amount: FEE * operations.len() as u64 + bid_count },
    )]);
    for chunk in operations.chunks(5000) {
        let sign_operation = |item: &Operation| {
            sign_transaction(
                ChainId::default(),
                key_index,
                0,
                Timestamp(0),
                &Payload::from(item.clone()).to_bytes(),
            )
        };
        chain.commit_block(&chain.build_raw_block(chunk.iter().map(sign_operation).collect()));
    }
}

#[test]
fn cancel_of_an_alias_is_a_removal() {
    let mut chain = Chain::new(FEE, [(1, 0, 1000)]).with_renamings();
    spend_whole_balance(&mut chain, 0, vec![build_order(1, Side::Buy, 1, 1), build_replacement(1, 2, 0)]);
    let has_removal = |order_id| has_own_removal(&chain, 0, build_cancel(order_id));
    assert_eq!([1, 2, 3].map(has_removal), [true, true, false]);
    let has_removal = |from_order_id| {
        let cancel_all = Operation::CancelAll { market: None, from_order_id };
        has_own_removal(&chain, 0, cancel_all)
    };
    assert_eq!([1, 2, 3].map(has_removal), [true, true, false]);
}

/// The transaction's own steps pass one alias, and its share of the reserve 64.
#[test]
fn trial_of_a_removal_skips_at_most_65_aliases() {
    let mut chain = Chain::new(FEE, [(1, 0, 1_000_000)]).with_renamings();
    let build_aliased = |order_id| {
        let (market, side, time_in_force) = (u16::from(order_id == 66), Side::Buy, TimeInForce::Gtc);
        let new_order_id = 1000 + order_id;
        [
            Operation::Place { market, order_id, side, price: 1, quantity: 1, time_in_force },
            Operation::Replace { market, order_id, new_order_id, price: 0, quantity: 1, post_only: false },
        ]
    };
    spend_whole_balance(&mut chain, 0, (0..=66).flat_map(build_aliased).collect());
    let has_removal =
        |from_order_id| has_own_removal(&chain, 0, Operation::CancelAll { market: Some(1), from_order_id });
    assert_eq!([0, 1000, 1001].map(has_removal), [true, false, true]);
}

#[test]
fn bounds_of_the_fee_check_follow_the_price_scale() {
    let chain = Chain::new(FEE, [(1, 0, 100)]).with_settings(&[
        Setting::Market(MarketSizes { market: 0, tick_size: 1, lot_size: 1000 }),
        Setting::PriceScale(0, 1000),
    ]);
    let draft = chain.build_block((0..3).map(|order_id| (1, build_order(order_id, Side::Buy, 36, 1000))));
    assert_eq!(Exchange::find_uncertain(&chain.state, &[], &draft), [false, false, true]);
}

#[test]
fn second_removal_of_a_proposer_leaves_no_transaction_unpaid() {
    let mut second_removal_count = 0;
    for seed in 0..20_000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chain::new(FEE, (1..4).flat_map(|account| [(account, 0, 60), (account, 1, 100)]));
        chain.commit_operations(Vec::from_iter((0..2).map(|_| draw_request(rng))));
        let remove_transactions = |block: Block, verdicts: Vec<bool>| {
            let pairs = block.get_transactions().iter().zip(verdicts).filter(|(_, is_removed)| !is_removed);
            chain.build_raw_block(pairs.map(|(item, _)| item.clone()).collect())
        };
        let draft = chain.build_block(Vec::from_iter((0..20).map(|_| draw_request(rng))));
        let pairs = chain.find_omitted(&draft).into_iter().zip(Exchange::find_changed_grants(&[], &draft));
        let block = remove_transactions(
            draft,
            pairs.map(|(is_unpaid, is_changed)| is_unpaid || is_changed).collect(),
        );
        let verdicts = chain.find_omitted(&block);
        second_removal_count += usize::from(verdicts.contains(&true));
        let block = remove_transactions(block, verdicts);
        assert!(!chain.find_omitted(&block).contains(&true), "seed {seed}");
    }
    assert!(second_removal_count > 10, "only {second_removal_count} drafts had a second removal");
}

#[test]
fn grant_counts_as_changed_in_an_ancestor_and_anywhere_in_the_block() {
    let chain = Chain::new(FEE, [(1, 0, 100)]);
    let delegation = Some(Delegation { account: get_address(1), grant_id: 1 });
    let parent = chain.build_block([(1, Operation::GrantKey { key: get_address(2) })]);
    let delegated = [2, 3, 4].map(|key| (key, Payload { delegation, ..build_cancel(1).into() }));
    let block = chain
        .build_block(delegated.into_iter().chain([(1, Operation::RevokeKey { key: get_address(3) }.into())]));
    let verdicts = Exchange::find_changed_grants(&[(&parent, &chain.sum_debits(&parent))], &block);
    assert_eq!(verdicts, [true, true, false, false]);
}

#[test]
fn cancel_all_is_a_removal_behind_any_number_of_orders_of_other_markets() {
    let mut chain = Chain::new(FEE, [(1, 0, 10_000_000)]);
    let (side, time_in_force) = (Side::Buy, TimeInForce::Gtc);
    let last_order =
        Operation::Place { market: 1, order_id: u64::MAX, side, price: 1, quantity: 1, time_in_force };
    let cancel_all = Operation::CancelAll { market: Some(1), from_order_id: 0 };
    for (key_index, order_count) in (0..).zip([63, 64, 20_000].into_iter().chain([1000; 37])) {
        let orders = (0..order_count).map(|order_id| build_order(order_id, Side::Buy, 1, 1));
        spend_whole_balance(&mut chain, key_index, orders.chain([last_order.clone()]).collect());
    }
    for key_index in [2; 150].into_iter().chain((0..40).rev()) {
        assert!(has_own_removal(&chain, key_index, cancel_all.clone()), "payer {key_index}");
    }
}

#[test]
fn replacement_that_a_removal_without_a_balance_has_passed_still_ends_its_order() {
    let sign_operation = |valid_from, operation: Operation| {
        let payload = Payload::from(operation).to_bytes();
        sign_transaction(ChainId::default(), 0, valid_from, Timestamp(valid_from), &payload)
    };
    let (mut chain, signer) =
        (Chain::new(FEE, [(1, 0, 1000)]).with_renamings(), derive_account_key(0, 0).get_public_key());
    spend_whole_balance(&mut chain, 0, vec![build_order(1, Side::Buy, 1, 1)]);
    chain.commit_operations([(1, Operation::Transfer { to: signer, asset: 0, amount: 100 })]);
    let passing = [(1, build_order(6, Side::Buy, 1, 100 - FEE)), (3, build_cancel(6)), (4, build_cancel(2))];
    chain.commit_block(&chain.build_raw_block(passing.map(|it| sign_operation(it.0, it.1)).into()));
    let draft = chain.build_raw_block(vec![sign_operation(2, build_replacement(1, 2, 1))]);
    assert_eq!(chain.find_omitted(&draft), [false]);
    chain.commit_block(&draft);
    assert_eq!(chain.run_query(AccountQuery { address: signer }).get_balance(0).held, 0);
}
