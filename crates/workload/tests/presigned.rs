//! `load --presign` against a stub node that refuses transactions or forges answers.

#[path = "support/stub_node.rs"]
mod stub_node;

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jonquil_api::{Base64, ConfirmationBatch, Encoded, ErrorKind};
use jonquil_types::testing::derive_account_key;
use jonquil_types::verify_transactions;
use jonquil_workload::{LoadOptions, Report, run_load};
use stub_node::StubNode;

const ACCOUNT_COUNT: u32 = 1000;

/// Half of the transactions are in the session of the last account.
fn build_options() -> LoadOptions {
    LoadOptions {
        accounts: ACCOUNT_COUNT,
        rate: 2000,
        hot_account_rate: 1000,
        read_rate: Some(0),
        duration: Some(Duration::from_secs(5)),
        presign: true,
        ..LoadOptions::default()
    }
}

/// The clients of one process share the certificates of a chain, so each test has a node with its own seed.
async fn run_against_node(node: StubNode, options: LoadOptions) -> anyhow::Result<Report> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let (genesis, endpoints) = (node.genesis.clone(), [listener.local_addr()?.to_string()]);
    tokio::spawn(node.serve_listener(listener));
    run_load(&options, &genesis, &endpoints).await
}

#[tokio::test]
async fn a_session_continues_after_a_refusal_which_counts_with_its_successors_in_flight() {
    let (mut node, has_refused) = (StubNode::new(1), AtomicBool::new(false));
    let (chain_id, hot_signer) = (
        node.genesis.compute_chain_id(),
        derive_account_key(1, u64::from(ACCOUNT_COUNT) - 1).get_public_key(),
    );
    node.admission_policy = Box::new(move |_, transaction| {
        if verify_transactions(chain_id, vec![transaction.clone()])[0].is_err() {
            return Some(ErrorKind::InvalidTransaction);
        }
        let has_predecessor = transaction.get_session_position()?.after.is_some();
        (transaction.get_signer() == hot_signer
            && has_predecessor
            && !has_refused.swap(true, Ordering::Relaxed))
        .then_some(ErrorKind::RateLimited)
    });
    let report = run_against_node(node, build_options()).await.unwrap();
    let (counts, causes) = (report.total.counts, &report.causes);
    assert_eq!(causes["refused: RateLimited"], 1, "{report}");
    assert_eq!(counts.refused, 1 + causes.get("refused: PredecessorMissing").unwrap_or(&0), "{report}");
    assert_eq!((counts.offered, counts.confirmed + counts.refused), (10_000, 10_000), "{report}");
    assert_eq!(report.per_second[4].counts.confirmed, 2000, "{report}");
}

#[tokio::test]
async fn sessions_continue_after_a_node_has_lost_accepted_transactions() {
    let (mut node, has_failed) = (StubNode::new(2), AtomicBool::new(false));
    // The driver closes the connection, and with it the stub drops its sessions.
    node.alter_notification = Box::new(move |batch| {
        if !has_failed.swap(true, Ordering::Relaxed) {
            forge_receipts(batch);
        }
    });
    // Every session then has a transaction in each millisecond.
    let options = LoadOptions { rate: 1000, ..build_options() };
    let report = run_against_node(node, options).await.unwrap();
    assert_eq!(report.total.unresolved, report.causes["unknown outcome: Verification"], "{report}");
    assert_eq!(report.total.counts.refused, report.causes["refused: PredecessorMissing"], "{report}");
    assert_eq!(report.per_second[4].counts.confirmed, 1000, "{report}");
}

fn forge_receipts(batch: &mut ConfirmationBatch) {
    batch.transactions.iter_mut().for_each(|item| item.receipt = Base64::from_bytes(&[1, 0]));
}

fn forge_certificate(batch: &mut ConfirmationBatch) {
    if let Some(encoded) = &mut batch.certified_header {
        let mut certified = encoded.decode_value().unwrap();
        certified.certificate.signatures[0].1.0[0] ^= 1;
        *encoded = Encoded::from_value(&certified);
    }
}

#[tokio::test]
async fn nothing_is_confirmed_without_a_valid_proof_and_certificate() {
    let omit_certificate = |batch: &mut ConfirmationBatch| batch.certified_header = None;
    for (seed, alter_notification) in (3..).zip([forge_receipts, forge_certificate, omit_certificate]) {
        let mut node = StubNode::new(seed);
        node.alter_notification = Box::new(alter_notification);
        let duration = Duration::from_secs(1);
        let options = LoadOptions { duration: Some(duration), drain_timeout: duration, ..build_options() };
        let report = run_against_node(node, options).await.unwrap();
        assert_eq!((report.total.counts.offered, report.total.counts.confirmed), (2000, 0), "{report}");
        assert!(report.total.unresolved > 0, "{report}");
    }
}

/// Only Linux has 127.0.0.2 by default.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_flooder_has_an_address_and_figures_of_its_own() {
    let mut node = StubNode::new(6);
    node.admission_policy =
        Box::new(|address, _| (address != Ipv4Addr::LOCALHOST).then_some(ErrorKind::RateLimited));
    let options =
        LoadOptions { flood_rate: Some(5000), surge_start: 1, surge_duration: 2, ..build_options() };
    let report = run_against_node(node, options.clone()).await.unwrap();
    let flooder = report.surge.as_ref().unwrap().flooder.unwrap().counts;
    assert_eq!((flooder.offered, flooder.refused), (10_000, 10_000), "{report}");
    assert_eq!((report.total.counts.offered, report.total.counts.confirmed), (10_000, 10_000), "{report}");

    let options = LoadOptions { flood_source: "::1".parse().unwrap(), ..options };
    let error = run_against_node(StubNode::new(7), options).await.unwrap_err();
    assert_eq!(error.to_string(), "--flood-source ::1 can connect to no endpoint");
}
