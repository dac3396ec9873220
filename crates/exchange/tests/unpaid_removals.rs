//! Removals of an account without a free balance: admission must agree with their execution.

mod support;

use jonquil_exchange::*;
use jonquil_state::Application;
use jonquil_types::testing::{derive_account_key, sign_transaction};
use jonquil_types::{Address, ChainId, Hash, RulesVersion, Timestamp, Transaction, verify_transactions};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use support::*;

const FEE: u64 = 10;
const SPONSOR: u64 = 1;
const UNPAID: Receipt = Receipt::Failure { reason: FailureReason::InsufficientFee };

/// The user is the test key 0, because admission needs valid signatures.
struct Fixture {
    chain: Chain,
    user: Address,
    valid_from: u64,
}

fn build_placement(market: MarketId, order_id: OrderId, side: Side) -> Operation {
    let price = if side == Side::Buy { FEE } else { 1000 };
    Operation::Place { market, order_id, side, price, quantity: 1, time_in_force: TimeInForce::Gtc }
}

fn build_cancel_all(market: MarketId, from_order_id: OrderId) -> Operation {
    Operation::CancelAll { market: Some(market), from_order_id }
}

impl Fixture {
    fn new(step_fee: u64) -> Self {
        let allocations = [(SPONSOR, 0, 10_000_000), (SPONSOR, 1, 1000), (SPONSOR, 2, 1000)];
        let mut chain = Chain::with_deposit(FEE, StateLimits::DEFAULT, 100, allocations)
            .with_settings(&[Setting::StepFee(step_fee)]);
        let to = derive_account_key(0, 0).get_public_key();
        let transfers = [(0, 1_000_000), (1, 1000), (2, 1000)].map(|(asset, amount)| Operation::Transfer {
            to,
            asset,
            amount,
        });
        let grant = Operation::GrantAllowance { account: to, limit: 1_000_000 };
        chain.commit_operations(transfers.into_iter().chain([grant]).map(|operation| (SPONSOR, operation)));
        Self { chain, user: to, valid_from: 0 }
    }

    fn sign_payload(&mut self, key_index: u64, payload: impl Into<Payload>) -> Transaction {
        self.valid_from += 1;
        sign_transaction(
            ChainId::default(),
            key_index,
            0,
            Timestamp(self.valid_from),
            &payload.into().to_bytes(),
        )
    }

    fn commit_payload(&mut self, payload: impl Into<Payload>) -> Receipt {
        let transaction = self.sign_payload(0, payload);
        self.chain.commit_block(&self.chain.build_raw_block(vec![transaction])).remove(0)
    }

    fn place_sponsored_ask(&mut self, order_id: OrderId) {
        let sponsor = Some(get_address(SPONSOR));
        self.commit_payload(Payload { sponsor, ..build_placement(0, order_id, Side::Sell).into() });
    }

    /// The replacement fails, so `alias` names the order.
    fn add_alias(&mut self, order_id: OrderId, alias: OrderId) {
        let rules_version = self.chain.rules_version;
        self.chain.rules_version = rules_version.min(RulesVersion::V6);
        self.commit_payload(build_replacement(order_id, alias, 0));
        self.chain.rules_version = rules_version;
    }

    fn set_free_balance(&mut self, amount: u64) {
        let free = self.chain.run_query(AccountQuery { address: self.user }).get_balance(0).free as u64;
        self.commit_payload(Operation::Transfer {
            to: get_address(SPONSOR),
            asset: 0,
            amount: free - FEE - amount,
        });
    }

    fn find_claim(&mut self, key_index: u64, payload: impl Into<Payload>) -> Option<Hash> {
        let transaction = self.sign_payload(key_index, payload);
        let verified = verify_transactions(ChainId::default(), vec![transaction]).remove(0).unwrap();
        Exchange::read_funding(&self.chain.state, &[verified])[0].removal
    }

    fn list_order_ids(&self) -> Vec<OrderId> {
        let query = OpenOrdersQuery { address: self.user, after_order_id: None, limit: 1000 };
        self.chain.run_query(query).orders.iter().map(|order| order.order_id).collect()
    }

    fn get_paid_fee(&self) -> u64 {
        self.chain.get_charges(0).unwrap().fee
    }
}

#[test]
fn batch_that_aborts_claims_no_removal() {
    for free_amount in [0, FEE] {
        let mut fixture = Fixture::new(1);
        (0..20).for_each(|order_id| _ = fixture.commit_payload(build_placement(0, order_id, Side::Buy)));
        fixture.set_free_balance(free_amount);
        for (items, expected) in [
            (&[build_cancel(1), build_cancel(2)][..], true),
            (&[build_cancel(1), build_cancel(1)], false),
            (&[build_cancel_all(0, 3)], true),
            (&[build_cancel_all(0, 2)], false),
        ] {
            let claim = fixture.find_claim(0, build_batch(BatchMode::AllOrNothing, items));
            assert_eq!(claim.is_some(), expected, "{items:?} with free_amount {free_amount}");
        }
    }
}

#[test]
fn trade_key_and_owner_have_separate_claims() {
    let mut fixture = Fixture::new(1);
    fixture.commit_payload(Operation::GrantKey { key: derive_account_key(0, 1).get_public_key() });
    fixture.commit_payload(build_placement(0, 1, Side::Buy));
    fixture.set_free_balance(0);
    let delegation = Some(Delegation { account: fixture.user, grant_id: 1 });
    let delegated_claim = fixture.find_claim(1, Payload { delegation, ..build_cancel(1).into() });
    assert_ne!(delegated_claim.unwrap(), fixture.find_claim(0, build_cancel(1)).unwrap());
}

#[test]
fn sponsored_ask_blocks_no_payable_removal_from_version_6_on() {
    let batch = build_batch(BatchMode::PerItem, &[build_cancel(1), build_cancel(2)]);
    for (version, expected_ids) in [(RulesVersion::V5, &[1, 2][..]), (RulesVersion::V6, &[])] {
        for operation in [build_cancel_all(0, 0), batch.clone()] {
            let mut fixture = Fixture::new(1);
            fixture.place_sponsored_ask(1);
            fixture.commit_payload(build_placement(0, 2, Side::Buy));
            fixture.set_free_balance(0);
            assert!(fixture.find_claim(0, operation.clone()).is_some());
            fixture.chain.rules_version = version;
            fixture.commit_payload(operation);
            assert_eq!(fixture.list_order_ids(), expected_ids, "{version:?}");
        }
    }
}

/// The user has `alias_count` sponsored asks from ID 1000 on with the aliases from 1 on, and the bid 100 in market 1.
fn build_aliased_fixture(alias_count: u64) -> Fixture {
    let mut fixture = Fixture::new(1);
    for index in 0..alias_count {
        fixture.place_sponsored_ask(1000 + index);
        fixture.add_alias(1000 + index, 1 + index);
    }
    fixture.commit_payload(build_placement(1, 100, Side::Buy));
    fixture.set_free_balance(0);
    fixture
}

#[test]
fn unpaid_cancel_all_skips_64_aliases_from_version_6_on() {
    for (version, alias_count, expected) in
        [(RulesVersion::V5, 2, false), (RulesVersion::V6, 64, true), (RulesVersion::V6, 65, false)]
    {
        let mut fixture = build_aliased_fixture(alias_count);
        assert_eq!(fixture.find_claim(0, build_cancel_all(1, 1)).is_some(), alias_count <= 64);
        fixture.chain.rules_version = version;
        let receipt = fixture.commit_payload(build_cancel_all(1, 1));
        assert_eq!(receipt != UNPAID, expected, "{alias_count} aliases under {version:?}");
        assert_eq!(!fixture.list_order_ids().contains(&100), expected);
    }
}

#[test]
fn aliases_make_no_cancel_of_a_sponsored_order_free() {
    let mut fixture = build_aliased_fixture(65);
    let batch = build_batch(BatchMode::PerItem, &[build_cancel_all(1, 1), build_cancel(1064)]);
    let order_ids = fixture.list_order_ids();
    assert_eq!(fixture.find_claim(0, batch.clone()), None);
    assert_eq!(fixture.commit_payload(batch), UNPAID);
    assert_eq!(fixture.list_order_ids(), order_ids);
    assert_eq!(fixture.chain.list_order_ends(0), []);
}

/// Otherwise one successor's fee would cover the cancels of a whole block, and their rollback.
#[test]
fn unpaid_cancel_all_stops_after_106_sponsored_orders_that_release_no_fee() {
    let limit = MAX_UNFUNDED_CANCELS as u64;
    for (bid_id, operation, is_effective) in [
        (limit - 1, build_cancel_all(0, 0), true),
        (limit, build_cancel_all(0, 0), false),
        (limit, Operation::CancelAll { market: None, from_order_id: 0 }, true),
    ] {
        let mut fixture = Fixture::new(1);
        (0..2 * limit).filter(|id| *id != bid_id).for_each(|id| fixture.place_sponsored_ask(id));
        fixture.commit_payload(build_placement(0, bid_id, Side::Buy));
        fixture.set_free_balance(0);
        assert_eq!(fixture.find_claim(0, operation.clone()).is_some(), is_effective);
        assert_eq!(fixture.commit_payload(operation) != UNPAID, is_effective, "bid {bid_id}");
        assert_eq!(fixture.list_order_ids().len() as u64, if is_effective { 0 } else { 2 * limit });
    }
}

fn draw_removal(random: &mut ChaCha8Rng) -> Operation {
    let draw_item = |random: &mut ChaCha8Rng| match random.random_range(0..4) {
        0 => Operation::CancelAll { market: None, from_order_id: random.random_range(0..3) * 30 },
        1 => build_cancel_all(random.random_range(0..3), random.random_range(0..60)),
        _ => Operation::Cancel { market: random.random_range(0..2), order_id: random.random_range(0..60) },
    };
    let items = Vec::from_iter((0..random.random_range(1..4)).map(|_| draw_item(random)));
    match random.random_range(0..3) {
        0 => items[0].clone(),
        1 => build_batch(BatchMode::PerItem, &items),
        _ => build_batch(BatchMode::AllOrNothing, &items),
    }
}

/// No account has more orders or aliases than the trial can visit, so admission must also refuse nothing that executes.
#[test]
fn admission_accepts_exactly_the_random_removals_that_take_effect() {
    let mut case_counts = [0; 3];
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut fixture, sponsored_fraction) = (Fixture::new(seed % 2), (seed % 3) as f64 / 2.0);
        for order_id in 30..random.random_range(31..60) {
            let side = if random.random_ratio(1, 8) { Side::Buy } else { Side::Sell };
            let sponsor = random.random_bool(sponsored_fraction).then(|| get_address(SPONSOR));
            let market = u16::from(random.random_ratio(1, 4));
            fixture.commit_payload(Payload { sponsor, ..build_placement(market, order_id, side).into() });
            if random.random_ratio(1, 3) {
                fixture.add_alias(order_id, order_id - 29);
            }
        }
        fixture.set_free_balance(random.random_range(0..FEE));
        while fixture.chain.run_query(AccountQuery { address: fixture.user }).get_balance(0).free < FEE.into()
            && !random.random_ratio(1, 20)
        {
            let (operation, order_ids) = (draw_removal(random), fixture.list_order_ids());
            let is_accepted = fixture.find_claim(0, operation.clone()).is_some();
            let receipt = fixture.commit_payload(operation.clone());
            assert_eq!(is_accepted, receipt != UNPAID, "seed {seed}: {operation:?}");
            assert_eq!(is_accepted, fixture.list_order_ids() != order_ids, "seed {seed}: {operation:?}");
            case_counts[usize::from(is_accepted) + usize::from(fixture.get_paid_fee() > 0)] += 1;
        }
    }
    assert!(case_counts.iter().all(|count| *count >= 5), "refused, free and paid removals: {case_counts:?}");
}

#[test]
fn only_the_stored_receipt_of_an_insufficient_fee_is_unpaid() {
    let mut chain = Chain::new(FEE, [(SPONSOR, 0, 1000)]);
    let receipts = chain.commit_operations([(SPONSOR, build_cancel(1)), (SPONSOR + 1, build_cancel(1))]);
    assert_eq!(receipts, [Receipt::Failure { reason: FailureReason::OrderNotFound }, UNPAID]);
    let is_unpaid = |receipt: &LinkedReceipt| Exchange::is_unpaid_receipt(&borsh::to_vec(receipt).unwrap());
    assert_eq!(Vec::from_iter(chain.list_linked_receipts().iter().map(is_unpaid)), [false, true]);
}
