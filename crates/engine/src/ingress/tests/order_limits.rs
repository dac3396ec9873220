//! Expected failures: cases in which a pool holds a transaction without its signer's earlier ones.

use super::*;

fn assert_no_pending_gap(fixture: &Fixture, transactions: &[Transaction]) {
    let pending = fixture.list_pending(transactions);
    assert!(transactions.starts_with(&pending), "a transaction is pending without its predecessor");
}

#[test]
#[ignore = "known issue: journal/bug-gossip-quota-reorders-signer.md"]
#[should_panic(expected = "pending without its predecessor")]
fn post_dated_gossip_beyond_its_capacity_keeps_its_order() {
    let mut fixture = Fixture::new(100_000);
    let config = MempoolConfig { max_post_dated_count: 100, ..MempoolConfig::default() };
    fixture.ingress.mempool = Mempool::new(config, |_| Priority::Normal, 0);
    let delay = Duration::from_secs(10);
    let transactions: Vec<_> = (0..151)
        .map(|nonce| sign_transaction(ChainId::default(), 0, nonce, Timestamp(0) + delay, b""))
        .collect();
    transactions[..150].chunks(10).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    fixture.run_jobs();
    assert!(!fixture.list_pending(&transactions).is_empty(), "the pool took no post-dated gossip");

    fixture.advance_time(delay);
    fixture.deliver_transactions(1, &transactions[150..]);
    fixture.run_jobs();
    assert_no_pending_gap(&fixture, &transactions);
}

#[test]
#[ignore = "known issue: journal/bug-used-nonce-predecessor-reorders.md"]
#[should_panic(expected = "pending without its predecessor")]
fn other_bytes_with_the_nonce_and_expiry_of_a_predecessor_do_not_replace_it() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..3, b""));
    fixture.commit_block(&sign_payloads(0, 1..2, b"other"));
    // The first two went to a node that has failed, and may still execute the first.
    fixture.submitter.predecessors = vec![Some(PredecessorId::from_transaction(&transactions[1]))];
    fixture.submit_transactions(&transactions[2..]);
    assert_no_pending_gap(&fixture, &transactions);
}

#[test]
#[ignore = "known issue: journal/bug-audit-drops-payable-gossip.md"]
#[should_panic(expected = "pending without its predecessor")]
fn gossip_that_is_a_second_ahead_of_the_certificates_keeps_its_order() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..11, b""));
    fixture.ingress.mempool.set_fee(1);
    fixture.balance = 0;
    fixture.deliver_transactions(1, &transactions[..10]);
    fixture.run_jobs();
    assert_eq!(fixture.list_pending(&transactions), transactions[..10]);

    // The origin had eight more blocks, the last of which funds the payer. They arrive one by one.
    for _ in 0..7 {
        fixture.advance_time(Duration::from_millis(200));
        fixture.commit_block(&[]);
    }
    fixture.balance = 11;
    fixture.commit_block(&[]);
    fixture.deliver_transactions(1, &transactions[10..]);
    fixture.run_jobs();
    assert_no_pending_gap(&fixture, &transactions);
}
