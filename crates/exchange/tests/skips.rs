//! A skip has no fee, effect or history entry.

mod support;

use jonquil_exchange::*;
use jonquil_state::Application;
use jonquil_types::{Priority, Transaction};
use support::{Chain, build_order, build_session_transaction, build_transaction, get_address};

fn build_skip(account: u64) -> Transaction {
    build_session_transaction(account, 1, 0, &[])
}

#[test]
fn skip_changes_no_entry_and_has_no_link() {
    for fee in [0, 1] {
        let mut chain = Chain::new(fee, [(1, 0, 10)]);
        let entries = chain.compute_unchanged_entries(&[]);
        chain.commit_block(&chain.build_raw_block(vec![build_skip(1), build_skip(2)]));
        let expected = LinkedReceipt {
            receipt: Receipt::EMPTY_SUCCESS,
            sender_link: None,
            recipient_link: None,
            sponsor_link: None,
        };
        assert_eq!(chain.list_linked_receipts(), vec![expected; 2]);
        assert_eq!(chain.list_entries(), entries);
    }
}

#[test]
fn skip_counts_in_the_positions_of_links_and_trades() {
    let mut chain = Chain::new(0, [(1, 0, 10), (2, 1, 10)]);
    let [ask, bid] = [(2, Side::Sell), (1, Side::Buy)].map(|(account, side)| {
        build_transaction(account, &Payload::from(build_order(1, side, 1, 1)).to_bytes())
    });
    chain.commit_block(&chain.build_raw_block(vec![ask, build_skip(1), bid]));
    assert_eq!(chain.verify_events(0).trades[0].transaction_index, 2);
    assert_eq!(chain.run_query(ListHeadsQuery { address: get_address(1) }).history.index, 2);
}

#[test]
fn fee_check_reserves_no_fee_for_a_skip() {
    let chain = Chain::new(10, [(1, 0, 10)]);
    let ask = Payload::from(build_order(1, Side::Sell, 1, 1)).to_bytes();
    let payloads = (1..).zip([[].as_slice(), &ask].repeat(2));
    let build_item =
        |(valid_from, payload)| build_session_transaction(1, valid_from, (valid_from > 1).into(), payload);
    let draft = chain.build_raw_block(payloads.map(build_item).collect());
    assert_eq!(chain.find_omitted(&draft), [false, false, true, true]);
    assert_eq!(Exchange::find_uncertain(&chain.state, &[], &draft), [false, false, false, true]);
}

#[test]
fn only_version_2_admits_an_empty_payload() {
    assert_eq!(check_transaction(&build_skip(1)), Ok(()));
    assert!(check_transaction(&build_transaction(1, &[])).is_err());
    assert_eq!((compute_cost(&[]), classify_payload(&[])), (1, Priority::High));
}
