//! Which blocks draw a complaint, among four validators.

use std::sync::Arc;

use jonquil_mempool::MempoolConfig;
use jonquil_types::testing::{
    build_added_validator, build_genesis, certify_empty_block, derive_validator_key,
    sign_session_transaction, sign_transaction,
};
use jonquil_types::{
    BlockPosition, ChainId, Hash, Now, Priority, SessionPosition, Timestamp, Transaction, ValidatorChange,
    ValidatorHistory, verify_transactions,
};

use super::*;
use crate::context::Context;
use crate::{EngineConfig, PeerTable};

const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
const SUSPECT: ValidatorIndex = ValidatorIndex(1);
const OTHER_PROPOSER: ValidatorIndex = ValidatorIndex(2);
/// Each has one client session. They are more than `f`.
const ORIGIN_COUNT: usize = 2;

struct Fixture {
    complaints: Complaints,
    mempool: Mempool,
    /// Those of the next blocks.
    receipts: Receipts,
    work_limit: u64,
    reachable_since: MonotonicTime,
    height: Height,
    now: Now,
}

fn sign_at_position(valid_from: u64, payload: &[u8]) -> [Transaction; ORIGIN_COUNT] {
    let position =
        SessionPosition { session_id: 0, after: (valid_from > 1).then_some(Timestamp(valid_from - 1)) };
    std::array::from_fn(|account| {
        sign_session_transaction(ChainId::default(), account as u64, position, Timestamp(valid_from), payload)
    })
}

fn sign_session() -> Vec<Transaction> {
    (1..=200).flat_map(|valid_from| sign_at_position(valid_from, b"payment")).collect()
}

fn build_mempool() -> Mempool {
    let classify =
        |payload: &[u8]| if matches!(payload, b"cancel" | b"") { Priority::High } else { Priority::Normal };
    Mempool::new(MempoolConfig::default(), classify, 0)
}

impl Fixture {
    fn new() -> Self {
        Self::with_rotated_keys(0)
    }

    /// The first `rotated_count` validators have replaced their keys, and have the mesh indexes from 4 on.
    fn with_rotated_keys(rotated_count: u16) -> Self {
        let (genesis, now) = (build_genesis(0, 4, BLOCK_INTERVAL, Hash::default()), Now::default());
        let mut history = ValidatorHistory::from_genesis(&genesis);
        for index in 0..rotated_count {
            let build_validator = |index| build_added_validator(0, index, format!("host-{index}:1"));
            let (committee, removed) = (history.get_latest(), vec![build_validator(index).public_key]);
            let change = ValidatorChange::new(committee, removed, vec![build_validator(index + 4)]);
            let height = Height(u64::from(index) + 1);
            history.add_block(&certify_empty_block(0, committee, height, Some(change))).unwrap();
        }
        let table = PeerTable::new(
            Arc::new(history),
            derive_validator_key(0, ValidatorIndex(3)).get_public_key(),
            Height(0),
        );
        Self {
            complaints: Complaints::new(&IngressContext::new(&Context::new(
                EngineConfig::default(),
                &genesis,
                table,
                0,
                now,
            ))),
            mempool: build_mempool(),
            receipts: Receipts::default(),
            work_limit: u64::MAX,
            reachable_since: now.monotonic,
            height: Height(0),
            now,
        }
    }

    fn insert_gossip(&mut self, transactions: &[Transaction]) {
        self.insert_from_origins(transactions, &[2, 3]);
    }

    /// The `origins` take turns.
    fn insert_from_origins(&mut self, transactions: &[Transaction], origins: &[u16]) {
        let results = verify_transactions(ChainId::default(), transactions.to_vec());
        for (result, origin) in results.into_iter().zip(origins.iter().cycle()) {
            self.mempool.insert_transaction(result.unwrap(), ValidatorIndex(*origin), self.now).unwrap();
        }
    }

    /// Returns whether the block is censoring. `SUSPECT` proposes the empty ones.
    fn commit_block(&mut self, transactions: &[Transaction], delay: Duration) -> bool {
        self.advance_time(BLOCK_INTERVAL);
        let proposer = if transactions.is_empty() { SUSPECT } else { OTHER_PROPOSER };
        self.commit_proposal(proposer, transactions, [delay, Duration::ZERO])
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = Now { monotonic: self.now.monotonic + duration, wall: self.now.wall + duration };
    }

    fn commit_proposal(
        &mut self,
        proposer: ValidatorIndex,
        transactions: &[Transaction],
        [announcement_delay, repair_delay]: [Duration; 2],
    ) -> bool {
        self.height = self.height + 1;
        let position =
            BlockPosition { height: self.height, proposer, time: self.now.wall, ..Default::default() };
        let block = Block::new(position, Default::default(), transactions.to_vec());
        let selection_times = Some(vec![self.now.monotonic; 4]);
        let observation = Observation {
            announcement_delay,
            repair_delay,
            selection_times,
            reachable_since: self.reachable_since,
            work_limit: self.work_limit,
        };
        let is_censoring =
            self.complaints.record_block(&block, &self.receipts, Some(observation), &self.mempool);
        self.mempool.commit_block(&block);
        is_censoring
    }
}

/// `SUSPECT` omits `early_gossip`. Then `late_gossip` arrives, and `blocks` commit.
fn is_suspect_blamed(
    early_gossip: &[Transaction],
    late_gossip: &[Transaction],
    blocks: [&[Transaction]; 2],
) -> bool {
    let mut fixture = Fixture::new();
    fixture.insert_gossip(early_gossip);
    fixture.commit_block(&[], Duration::ZERO);
    fixture.insert_gossip(late_gossip);
    for transactions in blocks.into_iter().filter(|transactions| !transactions.is_empty()) {
        fixture.commit_block(transactions, Duration::ZERO);
    }
    fixture.complaints.has_complaint(SUSPECT, fixture.height)
}

#[test]
fn session_counts_as_omitted_only_while_its_predecessors_were_available() {
    let (session, skip) = (sign_session(), sign_at_position(1, b""));
    let skipped_session = [&skip, &session[ORIGIN_COUNT..]].concat();
    for split_index in [0, 1, 3].map(|position| position * ORIGIN_COUNT) {
        let blocks = session.split_at(split_index).into();
        assert!(is_suspect_blamed(&session, &[], blocks), "split at {split_index}");
        assert!(
            !is_suspect_blamed(&session[ORIGIN_COUNT..], &session[..ORIGIN_COUNT], blocks),
            "split at {split_index}"
        );
        assert!(!is_suspect_blamed(&session[ORIGIN_COUNT..], &[], blocks), "split at {split_index}");
        let blocks = skipped_session.split_at(split_index).into();
        assert!(!is_suspect_blamed(&session, &skip, blocks), "split at {split_index}");
        assert!(!is_suspect_blamed(&session, &[], blocks), "split at {split_index}");
    }
}

#[test]
fn session_that_the_block_time_releases_is_omitted_only_from_that_time() {
    let lost_at = Timestamp(1);
    let sign_position = |index: u64| {
        let valid_from = Timestamp(100_000_000 + index);
        let after = Some(if index == 0 { lost_at } else { Timestamp(valid_from.0 - 1) });
        let position = SessionPosition { session_id: 0, after };
        [0, 1].map(|account| {
            sign_session_transaction(ChainId::default(), account, position, valid_from, b"cancel")
        })
    };
    let session = Vec::from_iter((0..100).flat_map(sign_position));
    let released_at = lost_at + jonquil_types::limits::MAX_VALIDITY_WINDOW;
    for (suspect_time, split_index, expected) in [
        (released_at - BLOCK_INTERVAL, 0, false),
        (released_at - BLOCK_INTERVAL, ORIGIN_COUNT, false),
        (released_at, 0, true),
    ] {
        let mut fixture = Fixture::new();
        fixture.advance_time(Duration::from_micros(suspect_time.0) - BLOCK_INTERVAL);
        fixture.insert_gossip(&session);
        fixture.commit_block(&[], Duration::ZERO);
        let blocks = [&session[..split_index], &session[split_index..]];
        for transactions in blocks.into_iter().filter(|transactions| !transactions.is_empty()) {
            fixture.advance_time(BLOCK_INTERVAL);
            fixture.commit_proposal(OTHER_PROPOSER, transactions, Default::default());
        }
        let has_complaint = fixture.complaints.has_complaint(SUSPECT, fixture.height);
        assert_eq!(has_complaint, expected, "at {suspect_time:?}, split at {split_index}");
    }
}

#[test]
fn late_block_that_leaves_only_blocked_transactions_is_not_censoring() {
    for (first_index, expected) in [(0, true), (ORIGIN_COUNT, false)] {
        let mut fixture = Fixture::new();
        fixture.insert_gossip(&sign_session()[first_index..]);
        assert_eq!(fixture.commit_block(&[], Duration::from_secs(1)), expected);
    }
}

fn sign_transactions(accounts: std::ops::Range<u64>, payload: &[u8]) -> Vec<Transaction> {
    let nonce = payload.len() as u64;
    accounts
        .map(|account| sign_transaction(ChainId::default(), account, nonce, Timestamp(0), payload))
        .collect()
}

/// Returns whether `SUSPECT` has a complaint after the default number of turns, each with a new pool. That verdict must
/// equal the one of a single turn with a `min_turn_count` of 1.
fn is_repeated_turn_blamed(run_turn: impl Fn(&mut Fixture)) -> bool {
    let verdicts = [omissions::MIN_TURN_COUNT, 1].map(|turn_count| {
        let mut fixture = Fixture::new();
        fixture.complaints.omissions.min_turn_count = turn_count;
        for _ in 0..turn_count {
            fixture.mempool = build_mempool();
            fixture.advance_time(BLOCK_INTERVAL);
            run_turn(&mut fixture);
        }
        fixture.complaints.has_complaint(SUSPECT, fixture.height)
    });
    assert_eq!(verdicts[0], verdicts[1], "the verdict depends on min_turn_count");
    verdicts[0]
}

/// `origins` gossip `transactions`. `SUSPECT` proposes `included` 5 ms later, and the next block has the rest.
fn is_proposal_blamed(transactions: &[Transaction], origins: &[u16], included: &[Transaction]) -> bool {
    let rest: Vec<_> = transactions.iter().filter(|it| !included.contains(it)).cloned().collect();
    is_repeated_turn_blamed(|fixture| {
        fixture.insert_from_origins(transactions, origins);
        fixture.advance_time(Duration::from_millis(5));
        fixture.commit_proposal(SUSPECT, included, Default::default());
        fixture.commit_proposal(OTHER_PROPOSER, &rest, Default::default());
    })
}

#[test]
fn timely_block_that_omits_cancels_is_blamed_only_with_more_than_f_origins() {
    let transactions = [sign_transactions(0..40, b"cancel"), sign_transactions(40..500, b"order")].concat();
    assert!(is_proposal_blamed(&transactions, &[0, 2, 3], &transactions[40..]));
    assert!(!is_proposal_blamed(&transactions, &[3], &transactions[40..]));
    assert!(!is_proposal_blamed(&transactions, &[0, 2, 3], &transactions));
    assert!(!is_proposal_blamed(&transactions, &[0, 2, 3], &[]), "whole batches may have been too late");
}

/// Known issue: `f` origins could have hidden their gossip from the proposer, so their omissions do not count.
#[test]
#[should_panic(expected = "the censor draws no complaint")]
fn block_that_omits_the_cancels_of_one_origin_is_blamed() {
    let transactions = [sign_transactions(0..40, b"cancel"), sign_transactions(40..500, b"order")].concat();
    assert!(is_proposal_blamed(&transactions, &[3], &transactions[40..]), "the censor draws no complaint");
}

/// Known issue: the work limits of honest validators differ, so a block above a quarter of the own one counts as full.
#[test]
#[should_panic(expected = "a third of the work limit hides the omissions")]
fn block_that_omits_cancels_is_blamed_although_it_is_a_third_full() {
    let (cancels, orders) = (sign_transactions(0..40, b"cancel"), sign_transactions(40..500, b"order"));
    let is_blamed = |limit_factor| {
        is_repeated_turn_blamed(|fixture| {
            let work: u64 = orders.iter().map(|order| fixture.mempool.rules.compute_work(order)).sum();
            fixture.work_limit = limit_factor * work;
            fixture.insert_from_origins(&[&cancels[..], &orders].concat(), &[0, 2, 3]);
            fixture.advance_time(Duration::from_millis(5));
            fixture.commit_proposal(SUSPECT, &orders, Default::default());
            fixture.commit_proposal(OTHER_PROPOSER, &cancels, Default::default());
        })
    };
    assert!(is_blamed(5));
    assert!(is_blamed(3), "a third of the work limit hides the omissions");
}

#[test]
fn proposer_that_has_reconnected_is_excused_only_for_old_gossip() {
    for (has_reconnected, age_seconds, expected) in [(true, 10, false), (true, 1, true), (false, 10, true)] {
        let (mut fixture, transactions) = (Fixture::new(), sign_transactions(0..90, b"payment"));
        fixture.advance_time(Duration::from_secs(5));
        fixture.insert_from_origins(&transactions, &[0, 2, 3]);
        fixture.advance_time(Duration::from_secs(age_seconds));
        if has_reconnected {
            fixture.reachable_since = fixture.now.monotonic;
        }
        fixture.commit_block(&[], Duration::ZERO);
        fixture.commit_block(&transactions, Duration::ZERO);
        let has_complaint = fixture.complaints.has_complaint(SUSPECT, fixture.height);
        assert_eq!(has_complaint, expected, "has_reconnected {has_reconnected}, after {age_seconds} s");
    }
}

fn list_accused(turns: &[(u16, usize)]) -> Vec<u16> {
    list_accused_at_load(120, turns)
}

/// In each of `turns`, the block lacks the given number of `payment_count` payments, which the next block includes.
/// Returns the validators with a complaint. No observer can tell whether those payments could pay their fees.
fn list_accused_at_load(payment_count: u64, turns: &[(u16, usize)]) -> Vec<u16> {
    let mut fixture = Fixture::new();
    for (index, &(proposer, omitted_count)) in (0..).zip(turns) {
        let payments = sign_transactions(payment_count * index..payment_count * (index + 1), b"payment");
        fixture.advance_time(BLOCK_INTERVAL);
        fixture.insert_from_origins(&payments, &[0, 1, 2, 3]);
        fixture.advance_time(BLOCK_INTERVAL);
        let (omitted, included) = payments.split_at(omitted_count);
        fixture.commit_proposal(ValidatorIndex(proposer), included, Default::default());
        fixture.commit_proposal(ValidatorIndex(3), omitted, Default::default());
    }
    (0..4).filter(|index| fixture.complaints.has_complaint(ValidatorIndex(*index), fixture.height)).collect()
}

#[test]
fn omissions_draw_a_complaint_only_far_above_those_of_the_median_proposer() {
    assert_eq!(list_accused(&[(0, 60), (1, 0), (2, 0)].repeat(3)), [0]);
    assert_eq!(list_accused(&[(0, 60), (1, 40), (2, 60)].repeat(3)), [0; 0]);
    assert_eq!(list_accused(&[(0, 120), (1, 40), (2, 40)].repeat(3)), [0]);
}

#[test]
fn omissions_draw_a_complaint_only_in_the_third_turn() {
    assert_eq!(list_accused(&[(0, 110)]), [0; 0]);
    assert_eq!(list_accused(&[(0, 110), (0, 110)]), [0; 0]);
    assert_eq!(list_accused(&[(0, 110), (0, 110), (0, 110)]), [0]);
    assert_eq!(list_accused(&[(0, 110), (0, 0), (0, 110), (0, 0), (0, 110)]), [0]);
    assert_eq!(list_accused(&[(0, 4), (0, 4), (0, 110)]), [0; 0], "a low ratio counts no turn");
    let separate_bursts = [&[(0, 110)][..], &[(0, 0); 8]].concat().repeat(3);
    assert_eq!(list_accused(&separate_bursts), [0; 0], "a decayed ratio resets the turn count");
    assert_eq!(list_accused(&[(0, 120)]), [0], "one block without gossip suffices");
}

/// With 400 payments, each turn halves the counts, so the ratio is below an eighth until its omissions are revealed.
#[test]
fn steady_omissions_above_an_eighth_draw_a_complaint_although_the_counts_decay() {
    assert_eq!(list_accused_at_load(400, &[(0, 64); 3]), [0]);
    assert_eq!(list_accused_at_load(400, &[(0, 64); 6]), [0]);
    assert_eq!(list_accused_at_load(400, &[(0, 40); 6]), [0; 0]);
}

/// In each of `turns`, the block lacks the given number of 100 cancels beside 400 orders, which the next block includes.
/// Returns whether `SUSPECT` has a complaint after any turn.
fn is_censor_ever_blamed(turns: &[(ValidatorIndex, usize)]) -> bool {
    let transactions = [sign_transactions(0..100, b"cancel"), sign_transactions(100..500, b"order")].concat();
    let mut fixture = Fixture::new();
    turns.iter().any(|&(proposer, omitted_count)| {
        fixture.mempool = build_mempool();
        fixture.advance_time(BLOCK_INTERVAL);
        fixture.insert_from_origins(&transactions, &[0, 1, 2, 3]);
        fixture.advance_time(Duration::from_millis(5));
        let (omitted, included) = transactions.split_at(omitted_count);
        fixture.commit_proposal(proposer, included, Default::default());
        fixture.commit_proposal(ValidatorIndex(3), omitted, Default::default());
        fixture.complaints.has_complaint(SUSPECT, fixture.height)
    })
}

/// Known issue: the ratio decays between the turns with omissions, which resets their count before it reaches three.
#[test]
#[should_panic(expected = "the censor of 2 in 5 turns draws no complaint")]
fn censor_of_over_an_eighth_is_blamed_although_it_omits_in_few_turns() {
    let is_blamed = |counts: &[usize]| {
        is_censor_ever_blamed(&Vec::from_iter(counts.repeat(4).into_iter().map(|count| (SUSPECT, count))))
    };
    assert!(is_blamed(&[40; 5]));
    assert!(is_blamed(&[100, 100, 0, 0, 0]), "the censor of 2 in 5 turns draws no complaint");
}

/// Known issue: omissions that the load causes at every proposer raise the limit to three times their ratio.
#[test]
#[should_panic(expected = "the censor of 28% draws no complaint")]
fn censor_of_over_an_eighth_is_blamed_although_the_others_omit_some() {
    let is_blamed = |count| {
        is_censor_ever_blamed(&[(ValidatorIndex(0), count), (OTHER_PROPOSER, count), (SUSPECT, 28)].repeat(8))
    };
    assert!(is_blamed(0));
    assert!(is_blamed(12), "the censor of 28% draws no complaint");
}

/// Each of `turns` has `payment_count` payments, and gives the number of cancels that its block omits.
/// Returns whether their proposer has a complaint after each.
fn list_complaints_beside_payments(payment_count: u64, turns: &[u64]) -> Vec<bool> {
    let mut fixture = Fixture::new();
    let mut results = Vec::new();
    for (first, &omitted_count) in (0..).step_by(400).zip(turns) {
        let payments = sign_transactions(first..first + payment_count, b"payment");
        let cancels = sign_transactions(first..first + omitted_count, b"cancel");
        fixture.advance_time(BLOCK_INTERVAL);
        fixture.insert_from_origins(&[&cancels[..], &payments].concat(), &[0, 1, 2, 3]);
        fixture.advance_time(BLOCK_INTERVAL);
        fixture.commit_proposal(SUSPECT, &payments, Default::default());
        fixture.commit_proposal(OTHER_PROPOSER, &cancels, Default::default());
        results.push(fixture.complaints.has_complaint(SUSPECT, fixture.height));
    }
    results
}

/// Known issue: the payments halve the counts of the priority class in every turn.
#[test]
#[should_panic(expected = "the censor of 4 cancels per turn draws no complaint")]
fn payments_do_not_hide_the_omission_of_a_few_cancels_per_turn() {
    let is_blamed = |omitted_count| list_complaints_beside_payments(400, &[omitted_count; 8])[7];
    assert!(is_blamed(40));
    assert!(is_blamed(4), "the censor of 4 cancels per turn draws no complaint");
}

/// Every eleventh turn omits 40 cancels.
fn are_distant_omissions_blamed(payment_count: u64) -> bool {
    list_complaints_beside_payments(payment_count, &[&[40][..], &[0; 10]].concat().repeat(4)).contains(&true)
}

#[test]
fn distant_turns_with_omitted_cancels_draw_no_complaint() {
    assert!(!are_distant_omissions_blamed(400));
}

/// Known issue: only transactions decay the counts, so a light load keeps the omissions of distant turns.
#[test]
#[should_panic(expected = "distant omissions draw a complaint")]
fn distant_turns_at_a_light_load_draw_no_complaint() {
    assert!(!are_distant_omissions_blamed(4), "distant omissions draw a complaint");
}

/// Known issue: a client can time payments that cannot pay yet for the turns of one proposer.
#[test]
#[should_panic(expected = "one proposer is blamed")]
fn payments_that_are_unpaid_only_in_the_turns_of_one_proposer_draw_no_complaint() {
    assert!(list_accused(&[(0, 60), (1, 0), (2, 0)].repeat(3)).is_empty(), "one proposer is blamed");
}

#[test]
fn omissions_count_only_for_current_origins_after_a_key_rotation() {
    for (origins, expected) in [([4, 5, 6], true), ([0, 1, 2], false)] {
        let (mut fixture, transactions) =
            (Fixture::with_rotated_keys(3), sign_transactions(0..90, b"cancel"));
        fixture.insert_from_origins(&transactions, &origins);
        fixture.commit_block(&[], Duration::ZERO);
        fixture.commit_block(&transactions, Duration::ZERO);
        assert_eq!(
            fixture.complaints.has_complaint(SUSPECT, fixture.height),
            expected,
            "origins {origins:?}"
        );
    }
}

#[test]
fn cancels_may_follow_only_the_orders_of_their_own_signers() {
    for (accounts, expected) in [(0..40, false), (40..80, true)] {
        let transactions =
            [sign_transactions(0..40, b"order"), sign_transactions(accounts, b"cancel")].concat();
        assert_eq!(is_proposal_blamed(&transactions, &[0, 2, 3], &transactions), expected);
    }
}

#[test]
fn skip_directly_before_a_payment_is_not_misordered() {
    let sign_pair = |account| {
        [(None, 1, &b""[..]), (Some(Timestamp(1)), 2, b"payment")].map(|(after, valid_from, payload)| {
            let position = SessionPosition { session_id: 0, after };
            sign_session_transaction(ChainId::default(), account, position, Timestamp(valid_from), payload)
        })
    };
    let transactions = Vec::from_iter((0..100).flat_map(sign_pair));
    assert!(!is_proposal_blamed(&transactions, &[0, 0, 2, 2, 3, 3], &transactions));
}

/// Returns 100 cancels and their successors.
fn sign_cancels_with_successors() -> (Vec<Transaction>, Vec<Transaction>) {
    let sign_all = |after, valid_from, payload| {
        let position = SessionPosition { session_id: 0, after };
        let sign_account =
            |account| sign_session_transaction(ChainId::default(), account, position, valid_from, payload);
        Vec::from_iter((0..100).map(sign_account))
    };
    (sign_all(None, Timestamp(1), b"cancel"), sign_all(Some(Timestamp(1)), Timestamp(2), b"payment"))
}

#[test]
fn cancel_that_this_pool_has_not_checked_is_omitted_only_if_it_has_paid() {
    for is_unpaid in [false, true] {
        let ((cancels, successors), mut fixture) = (sign_cancels_with_successors(), Fixture::new());
        fixture.mempool = fixture.mempool.with_unpaid_function(|receipt| receipt == [1]);
        fixture.insert_from_origins(&cancels, &[0, 2, 3]);
        fixture.advance_time(2 * BLOCK_INTERVAL);
        fixture.commit_proposal(SUSPECT, &[], Default::default());
        fixture.insert_from_origins(&successors, &[0, 2, 3]);
        cancels.iter().for_each(|_| fixture.receipts.push_receipt(&is_unpaid));
        fixture.commit_proposal(OTHER_PROPOSER, &[cancels, successors].concat(), Default::default());
        assert_eq!(fixture.complaints.has_complaint(SUSPECT, fixture.height), !is_unpaid);
    }
}

#[test]
fn unpaid_cancel_that_waits_for_its_successor_is_not_omitted() {
    let (cancels, successors) = sign_cancels_with_successors();
    let mut fixture = Fixture::new();
    fixture.mempool = fixture.mempool.with_removal_function(|payload| payload == b"cancel");
    fixture.mempool.set_fee(1);
    fixture.insert_from_origins(&cancels, &[0, 2, 3]);
    fixture
        .mempool
        .remove_unpaid(&Vec::from_iter(cancels.iter().map(Transaction::get_id)), fixture.now.monotonic);
    fixture.advance_time(2 * BLOCK_INTERVAL);
    fixture.commit_proposal(SUSPECT, &[], Default::default());
    fixture.insert_from_origins(&successors, &[0, 2, 3]);
    fixture.commit_proposal(OTHER_PROPOSER, &[cancels, successors].concat(), Default::default());
    assert!(!fixture.complaints.has_complaint(SUSPECT, fixture.height));
}

/// Origin 4 has left the set.
#[test]
fn predecessors_from_another_origin_frame_no_proposer() {
    for (split_index, origin) in [(0, 0), (ORIGIN_COUNT, 0), (0, 4)] {
        let (mut fixture, session) = (Fixture::new(), sign_session());
        fixture.insert_from_origins(&session[..ORIGIN_COUNT], &[origin]);
        fixture.insert_gossip(&session[ORIGIN_COUNT..]);
        fixture.commit_block(&[], Duration::ZERO);
        for transactions in [&session[..split_index], &session[split_index..]] {
            fixture.commit_proposal(OTHER_PROPOSER, transactions, Default::default());
        }
        assert!(!fixture.complaints.has_complaint(SUSPECT, fixture.height), "split at {split_index}");
    }
}

#[test]
fn early_copy_of_a_later_batch_frames_no_proposer() {
    let transactions = sign_transactions(0..102, b"cancel");
    let (earlier, copies) = transactions.split_at(100);
    assert!(!is_repeated_turn_blamed(|fixture| {
        let proposed_at = fixture.now;
        fixture.insert_gossip(earlier);
        fixture.advance_time(Duration::from_millis(40));
        fixture.insert_gossip(copies);
        fixture.now = proposed_at;
        fixture.commit_proposal(SUSPECT, copies, Default::default());
        fixture.commit_block(earlier, Duration::ZERO);
    }));
}

#[test]
fn moderate_delays_draw_a_complaint_only_twice_in_a_row() {
    for (delays_ms, expected) in [
        (&[[200, 0], [0, 0], [0, 100]][..], false),
        (&[[200, 0], [0, 100]], true),
        (&[[310, 0]], true),
        (&[[0, 160]], true),
    ] {
        let mut fixture = Fixture::new();
        for delays_ms in delays_ms {
            fixture.commit_proposal(SUSPECT, &[], delays_ms.map(Duration::from_millis));
        }
        assert_eq!(fixture.complaints.has_complaint(SUSPECT, fixture.height), expected, "{delays_ms:?}");
    }
}

#[test]
fn simultaneous_complaints_end_at_separate_heights() {
    let mut complaints = Fixture::new().complaints;
    (0..4).for_each(|index| complaints.add_complaint(ValidatorIndex(index), Height(7)));
    let mut heights: Vec<_> = complaints.complaints.values().map(|complaint| complaint.ends_at.0).collect();
    heights.sort_unstable();
    assert!(heights[0] >= 7 + complaints.base_duration);
    assert!(heights.array_windows().all(|[first, second]| second - first == complaints.base_duration / 4));
}
