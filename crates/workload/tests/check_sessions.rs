//! The checker accepts valid client sessions, and reports chains that reorder one.

#[expect(dead_code)]
mod support;

use std::time::Duration;

use jonquil_exchange::{Operation, Payload};
use jonquil_types::testing::sign_session_transaction;
use jonquil_types::{ChainId, Height, SessionPosition, Timestamp, Transaction};
use jonquil_workload::ViolationKind::{self, *};
use jonquil_workload::check::{BlockBody, NodeChain, Records};
use jonquil_workload::{History, HistoryEvent, check_records};
use support::{BLOCK_INTERVAL, TestChain};

const START: Timestamp = Timestamp(1_000_000_000);

/// `after_us` and `valid_from_us` count from `START`.
fn sign_payload(session_id: u64, after_us: Option<i64>, valid_from_us: i64, payload: &[u8]) -> Transaction {
    let convert_offset = |offset_us| Timestamp(START.0.strict_add_signed(offset_us));
    let position = SessionPosition { session_id, after: after_us.map(convert_offset) };
    sign_session_transaction(ChainId::default(), 0, position, convert_offset(valid_from_us), payload)
}

fn sign_cancel(session_id: u64, after_us: Option<i64>, valid_from_us: i64) -> Transaction {
    let payload = Payload::from(Operation::Cancel { market: 0, order_id: 1 });
    sign_payload(session_id, after_us, valid_from_us, &payload.to_bytes())
}

fn sign_session() -> [Transaction; 3] {
    [sign_cancel(7, None, 1), sign_cancel(7, Some(1), 2), sign_cancel(7, Some(2), 3)]
}

/// `signed` is the history of one client, in signing order.
fn build_records(blocks: &[&[&Transaction]], signed: &[&Transaction]) -> Records {
    let mut chain = TestChain::new(100);
    chain.time = START;
    let (mut records, mut node) = (Records::new(chain.genesis.to_committee()), NodeChain::default());
    for transactions in blocks {
        let (block, _, certified) = chain.commit_block(transactions.iter().copied().cloned().collect());
        records.bodies.insert(certified.header.height, BlockBody::new(&block, None));
        node.headers.push(certified);
    }
    records.chains.push(node);
    let build_event = |(sequence, transaction): (_, &&Transaction)| HistoryEvent::Signed {
        id: transaction.get_id(),
        sequence,
    };
    records
        .histories
        .push(History { events: (0..).zip(signed).map(build_event).collect(), ..History::default() });
    records
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], records: &Records) {
    let report = check_records(records);
    assert_eq!(
        Vec::from_iter(report.violations.iter().map(|violation| violation.kind)),
        expected,
        "{report}"
    );
}

#[test]
fn interleaved_sessions_of_one_signer_pass() {
    let ([first, second, third], other) = (&sign_session(), &sign_cancel(8, None, 9));
    let records = build_records(&[&[other, first], &[], &[second, third]], &[first, second, third, other]);
    assert_violations(&[], &records);
    let text = check_records(&records).to_string();
    assert!(text.contains("4 transactions in 2 client sessions"), "{text}");
    assert!(text.contains("signing order of their client session: 4 transactions"), "{text}");
}

#[test]
fn a_missing_predecessor_and_a_valid_from_at_the_floor_are_reported() {
    let [first, second, third] = &sign_session();
    assert_violations(&[InvalidSessionPosition], &build_records(&[&[second]], &[]));
    assert_violations(&[InvalidSessionPosition], &build_records(&[&[first], &[third]], &[]));
    assert_violations(
        &[InvalidSessionPosition],
        &build_records(&[&[first, second, &sign_cancel(7, None, 2)]], &[]),
    );
    assert_violations(
        &[InvalidSessionPosition, InvalidSessionPosition, SigningOrderChanged],
        &build_records(&[&[first, third, second]], &[first, second, third]),
    );
}

#[test]
fn a_skip_expires_a_transaction_before_the_end_of_its_window() {
    let ([first, second, third], skip) = (&sign_session(), &sign_payload(7, Some(1), 2, &[]));
    let build_expired_records = |blocks: &[&[&Transaction]]| {
        let mut records = build_records(blocks, &[first, second, third]);
        records.histories[0].events.push(HistoryEvent::Expired { id: second.get_id() });
        records
    };
    assert_violations(&[], &build_expired_records(&[&[first], &[skip, third]]));
    assert_violations(
        &[InvalidSessionPosition, ExpiredButIncluded],
        &build_expired_records(&[&[first], &[skip, second, third]]),
    );
}

#[test]
fn the_floor_is_at_least_120_seconds_before_the_block_time() {
    let floor_us = -((Duration::from_secs(120) - BLOCK_INTERVAL).as_micros() as i64);
    assert_violations(&[], &build_records(&[&[&sign_cancel(7, Some(floor_us), 1)]], &[]));
    assert_violations(
        &[InvalidSessionPosition],
        &build_records(&[&[&sign_cancel(7, Some(floor_us + 1), 1)]], &[]),
    );
}

#[test]
fn a_client_that_signs_a_decreasing_valid_from_is_reported() {
    let (first, second) = (&sign_cancel(7, None, 2), &sign_cancel(7, None, 1));
    assert_violations(&[SigningOrderChanged], &build_records(&[&[second], &[first]], &[first, second]));
}

#[test]
fn a_predecessor_that_may_be_in_an_unread_block_is_listed_as_unchecked() {
    let [first, second, _] = &sign_session();
    let mut records = build_records(&[&[first], &[second]], &[first, second]);
    records.bodies.remove(&Height(1));
    assert_violations(&[], &records);
    let report = check_records(&records);
    assert!(report.unchecked.iter().any(|line| line.contains("predecessors of 1 transactions")), "{report}");
    let mut records = build_records(&[&[], &[], &[&sign_cancel(7, Some(400_000), 400_001)]], &[]);
    records.bodies.remove(&Height(1));
    assert_violations(&[InvalidSessionPosition], &records);
}
