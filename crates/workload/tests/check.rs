//! The checker accepts a correct run, and reports each kind of violation in an altered one.

mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jonquil_types::testing::derive_validator_key;
use jonquil_types::{
    Ballot, BlockId, CertifiedBlock, ChainId, Evidence, Hash, Height, Round, Timestamp, TransactionId,
    ValidatorIndex, Vote,
};
use jonquil_workload::ViolationKind::{self, *};
use jonquil_workload::check::{BlockBody, NodeChain, Records, replay_chain};
use jonquil_workload::{Generator, History, HistoryEvent, HistoryWriter, ReceiptDigest, check_records};
use support::{TestChain, build_config};

const TIP: Height = Height(4);

/// Returns the records of four blocks of ten transactions on four nodes, with one client.
fn build_run() -> (TestChain, Records) {
    let mut chain = TestChain::new(100);
    let (genesis_state, mut generator) =
        (chain.state.clone(), Generator::new(build_config(100, 19)).unwrap());
    let mut records = Records::new(chain.genesis.to_committee());
    let (mut headers, mut blocks, mut events) = (Vec::new(), BTreeMap::new(), Vec::new());
    for height in (1..=TIP.0).map(Height) {
        let transactions =
            generator.by_ref().take(10).filter_map(|record| chain.sign_record(&record)).collect();
        let (block, output, certified) = chain.commit_block(transactions);
        let (result_hash, time) = (output.result.compute_hash(), height.0 * 100);
        events.push(HistoryEvent::Block { height, block_id: block.get_id(), result_hash });
        for (transaction, receipt) in block.get_transactions().iter().zip(output.receipts.iter_receipts()) {
            let (id, receipt) = (transaction.get_id(), ReceiptDigest::new(receipt));
            events.push(HistoryEvent::Confirmed { id, account: 1, height, receipt, shown_at_us: time });
        }
        events.push(HistoryEvent::Read {
            account: 1,
            height,
            started_at_us: time + 1,
            shown_at_us: time + 2,
        });
        records.bodies.insert(height, BlockBody::new(&block, Some(&output.receipts)));
        blocks.insert(
            height,
            CertifiedBlock { block: Arc::new(block), certificate: certified.certificate.clone() },
        );
        headers.push(certified);
    }
    events.push(HistoryEvent::Expired { id: TransactionId([1; 32]) });
    let build_chain = |index| NodeChain {
        name: format!("node{index}"),
        validator: Some(ValidatorIndex(index)),
        headers: headers.clone(),
        evidence: Some(Vec::new()),
    };
    records.chains = (0..4).map(build_chain).collect();
    records.histories.push(History { name: "client".into(), events, is_truncated: false });
    records.replay = Some(replay_chain(genesis_state, |height| blocks.remove(&height)).unwrap());
    (chain, records)
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], alter_records: impl FnOnce(&TestChain, &mut Records)) {
    let (chain, mut records) = build_run();
    alter_records(&chain, &mut records);
    let report = check_records(&records);
    let kinds: BTreeSet<_> = report.violations.iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected.iter().copied().collect(), "{report}");
}

#[track_caller]
fn assert_unchecked(expected: &str, alter_records: impl FnOnce(&mut Records)) {
    let (_, mut records) = build_run();
    alter_records(&mut records);
    let report = check_records(&records);
    assert!(
        report.violations.is_empty() && report.unchecked.iter().any(|line| line.contains(expected)),
        "{report}"
    );
}

fn add_event(records: &mut Records, event: HistoryEvent) {
    records.histories[0].events.push(event);
}

fn build_confirmation(id: TransactionId, height: Height) -> HistoryEvent {
    HistoryEvent::Confirmed { id, account: 2, height, receipt: ReceiptDigest([0; 8]), shown_at_us: 0 }
}

fn get_included_id(records: &Records) -> TransactionId {
    records.bodies[&TIP].transactions[0].id
}

/// Gives node 3 another last block, certified in a later round.
fn fork_last_node(chain: &TestChain, records: &mut Records) {
    let mut last = records.chains[3].headers.pop().unwrap();
    last.header.round = Round(1);
    records.chains[3].headers.push(chain.certify_header(last.header, last.result));
}

fn add_evidence(records: &mut Records, key_index: u16) {
    let key = derive_validator_key(0, ValidatorIndex(key_index));
    let [first, second] = [None, Some(BlockId([1; 32]))].map(|block_id| {
        let vote = Vote { height: Height(9), round: Round(0), ballot: Ballot::Prevote(block_id) };
        vote.sign_as(ValidatorIndex(2), &key, records.get_latest_committee().chain_id)
    });
    records.chains[0].evidence = Some(vec![Evidence { first, second }]);
}

#[test]
fn a_correct_run_passes_and_everything_that_records_can_show_is_checked() {
    let report = check_records(&build_run().1);
    assert_eq!((report.violations.len(), report.unchecked.len()), (0, 1), "{report}");
    assert!(report.to_string().contains("with the client's receipt: 40 transactions"), "{report}");
}

#[test]
fn forks_are_reported_unless_the_node_is_declared_faulty() {
    assert_violations(&[Fork], fork_last_node);
    assert_violations(&[], |chain, records| {
        fork_last_node(chain, records);
        records.faulty.insert(ValidatorIndex(3));
    });
    assert_violations(&[Fork], |_, records| {
        add_event(
            records,
            HistoryEvent::Block { height: TIP, block_id: BlockId([1; 32]), result_hash: Hash([1; 32]) },
        );
    });
}

#[test]
fn another_state_root_is_reported_with_the_votes_that_certify_it() {
    assert_violations(&[ResultMismatch, Equivocation], |chain, records| {
        let mut last = records.chains[3].headers.pop().unwrap();
        last.result.state_root = Hash([1; 32]);
        records.chains[3].headers.push(chain.certify_header(last.header, last.result));
    });
}

#[test]
fn invalid_certificates_are_reported() {
    assert_violations(&[InvalidCertificate], |_, records| {
        records.chains[1].headers[0].certificate.signatures[2].1.0[0] ^= 1;
    });
    assert_violations(&[InvalidCertificate], |_, records| {
        records.chains[0].headers[1].certificate.signatures.pop();
    });
    assert_violations(&[InvalidCertificate], |_, records| {
        records.chains[0].headers[1].result.state_root.0[0] ^= 1
    });
}

#[test]
fn a_wrong_parent_and_a_time_that_goes_back_are_reported() {
    for is_time_altered in [false, true] {
        assert_violations(&[BrokenChain], |chain, records| {
            let mut next = records.chains[0].headers[3].clone();
            if is_time_altered {
                next.header.parent_id = next.header.compute_id();
            } else {
                next.header.time.0 += 1;
            }
            next.header.height = TIP + 1;
            records.chains[0].headers.push(chain.certify_header(next.header, next.result));
        });
    }
}

#[test]
fn a_body_that_is_not_the_certified_one_is_reported() {
    assert_violations(&[BodyMismatch], |_, records| records.bodies.get_mut(&TIP).unwrap().block_id.0[0] ^= 1);
    assert_violations(&[BodyMismatch], |_, records| {
        records.bodies.get_mut(&TIP).unwrap().receipts_root = Some(Hash([1; 32]));
    });
}

#[test]
fn replayed_transactions_and_nonces_are_reported() {
    let cases = [
        (0, None, DuplicateTransaction),
        (1, None, ReplayedNonce),
        (1, Some(Timestamp(1)), OutsideValidityWindow),
    ];
    for (id_mask, expires_at, expected) in cases {
        assert_violations(&[expected], |_, records| {
            let mut transaction = records.bodies[&Height(1)].transactions[0];
            transaction.id.0[0] ^= id_mask;
            if let Some(expires_at) = expires_at {
                (transaction.window.expires_at, transaction.nonce_key.0) = (expires_at, [0; 12]);
            }
            records.bodies.get_mut(&TIP).unwrap().transactions.push(transaction);
        });
    }
}

#[test]
fn lost_transactions_are_reported() {
    let absent_id = TransactionId([2; 32]);
    assert_violations(&[LostTransaction], |_, records| {
        add_event(records, build_confirmation(absent_id, TIP))
    });
    assert_violations(&[LostTransaction], |_, records| {
        add_event(records, build_confirmation(absent_id, TIP + 2))
    });
    assert_violations(&[LostTransaction], |_, records| {
        add_event(records, build_confirmation(get_included_id(records), TIP - 1));
    });
}

#[test]
fn a_wrong_receipt_and_a_false_expiry_are_reported() {
    assert_violations(&[ReceiptMismatch], |_, records| {
        add_event(records, build_confirmation(get_included_id(records), TIP));
    });
    assert_violations(&[ExpiredButIncluded], |_, records| {
        add_event(records, HistoryEvent::Expired { id: get_included_id(records) });
    });
    assert_violations(&[], |_, records| {
        add_event(records, HistoryEvent::Refused { id: get_included_id(records) })
    });
}

#[test]
fn a_read_is_stale_only_if_its_account_was_shown_a_newer_height_before_it_started() {
    for (account, started_at_us, expected) in [(1, 401, &[StaleRead][..]), (1, 399, &[]), (2, 401, &[])] {
        assert_violations(expected, |_, records| {
            add_event(
                records,
                HistoryEvent::Read { account, height: TIP - 1, started_at_us, shown_at_us: 500 },
            );
        });
    }
}

#[test]
fn equivocation_needs_valid_signatures_of_a_validator_that_is_not_declared_faulty() {
    assert_violations(&[Equivocation], |_, records| add_evidence(records, 2));
    assert_violations(&[], |_, records| add_evidence(records, 1));
    assert_violations(&[], |_, records| {
        add_evidence(records, 2);
        records.faulty.insert(ValidatorIndex(2));
    });
}

#[test]
fn differences_from_the_replay_are_reported() {
    assert_violations(&[ReplayMismatch], |_, records| {
        records.replay.as_mut().unwrap().results.get_mut(&TIP).unwrap().state_root.0[0] ^= 1;
    });
    assert_violations(&[AssetTotalChanged], |_, records| {
        records.replay.as_mut().unwrap().asset_totals.get_mut(&TIP).unwrap()[0].balance_sum += 1;
    });
    assert_violations(&[AssetTotalChanged], |_, records| {
        let total = &mut records.replay.as_mut().unwrap().asset_totals.get_mut(&TIP).unwrap()[0];
        total.certified_supply = Some(total.issued + 1);
    });
}

#[test]
fn missing_records_are_listed_as_unchecked() {
    assert_unchecked("no history was given", |records| records.histories.clear());
    assert_unchecked("the file is truncated", |records| records.histories[0].is_truncated = true);
    assert_unchecked("asset totals", |records| records.replay = None);
    assert_unchecked("chains of 2 honest validators", |records| records.chains.truncate(2));
    assert_unchecked("evidence of equivocation on 1 nodes", |records| records.chains[0].evidence = None);
    assert_unchecked("10 confirmations", |records| drop(records.bodies.remove(&TIP)));
    assert_unchecked("1 confirmations", |records| {
        add_event(records, build_confirmation(TransactionId([2; 32]), TIP + 1))
    });
}

#[test]
fn a_history_file_is_read_back_and_any_truncation_is_detected() {
    let (_, records) = build_run();
    let (chain_id, events) = (records.get_latest_committee().chain_id, &records.histories[0].events);
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut writer = HistoryWriter::create_file(file.path(), chain_id).unwrap();
    events.iter().for_each(|event| writer.write_event(*event).unwrap());
    writer.finish_file().unwrap();
    let history = History::read_file(file.path(), chain_id).unwrap();
    assert_eq!((&history.events, history.is_truncated), (events, false));
    let error = History::read_file(file.path(), ChainId([1; 32])).unwrap_err();
    assert!(format!("{error:#}").contains("recorded on chain"));
    for length in (48..file.as_file().metadata().unwrap().len()).rev() {
        file.as_file().set_len(length).unwrap();
        let history = History::read_file(file.path(), chain_id).unwrap();
        assert!(history.is_truncated && events.starts_with(&history.events));
    }
}
