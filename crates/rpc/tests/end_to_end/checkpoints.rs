//! What a client with a trusted checkpoint reads of the heights before it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use jonquil_api::BlockDetail;
use jonquil_client::{Client, ClientConfig, ClientError, Outcome, TransactionLookup, VerificationError};
use jonquil_rpc::Backend;
use jonquil_types::testing::{approve_change, build_added_validator};
use jonquil_types::*;

use crate::mock_chain::*;
use crate::proxy::start_proxy;

struct CheckpointedChain {
    chain: Arc<Chain>,
    _node: Node,
    client: Client,
    /// They are at heights 1, 3 and 5.
    payments: Vec<Transaction>,
}

impl CheckpointedChain {
    /// Height 2 replaces all validators, and height 4 changes a parameter. The checkpoint starts at height 5.
    async fn new(rules_version: RulesVersion) -> Self {
        let (chain, mut payments) = (Chain::new(4), Vec::new());
        let (node, start_time) =
            (chain.start_node().await, Timestamp::read_system_clock() - Duration::from_secs(50));
        *chain.rules_version.lock() = rules_version;
        for height in 1..=5 {
            let (time, committee) =
                (start_time + Duration::from_secs(10 * height), chain.history.lock().get_latest().clone());
            chain.set_block_time(Some(time));
            if height % 2 == 1 {
                let payment = chain.sign_expiring_transfer(height, time + Duration::from_secs(1));
                chain.commit_block(vec![payment.clone()]);
                payments.push(payment);
                continue;
            }
            let removed = committee.validators.as_slice().iter().map(|it| it.public_key).collect();
            let added = (4..8).map(|index| build_added_validator(chain.seed, index, "localhost:1".into()));
            let change = match height {
                2 => ValidatorChange::new(&committee, removed, added.collect()),
                _ => {
                    let parameters =
                        ParameterChange { block_interval_us: Some(100_000), ..Default::default() };
                    ValidatorChange::from_parameters(&committee, parameters)
                }
            };
            node.backend.submit_validator_change(Arc::new(approve_change(chain.seed, &committee, change)));
            chain.commit_block(Vec::new());
        }
        let trusted_checkpoint = Some(Committee::clone(chain.history.lock().get_latest()));
        let config = ClientConfig { trusted_checkpoint, ..ClientConfig::default() };
        let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
        Self { chain, _node: node, client: client.with_min_height(Height(5)), payments }
    }

    /// Returns the heights of the entries of all pages, and the error that has ended them.
    async fn read_history(&self) -> (Vec<u64>, Option<ClientError>) {
        let (mut heights, mut cursor) = (Vec::new(), None);
        while heights.is_empty() || cursor.is_some() {
            let page = match self.client.get_account_history(get_address(1), cursor, 10).await {
                Ok(page) => page.value,
                Err(error) => return (heights, Some(error)),
            };
            heights.extend(page.entries.iter().map(|entry| entry.get_position().height.0));
            cursor = page.next_cursor;
        }
        (heights, None)
    }
}

#[tokio::test]
async fn checkpoint_hides_no_history_since_the_upgrade() {
    assert_eq!(
        CheckpointedChain::new(RulesVersion::LATEST).await.read_history().await,
        (vec![5, 3, 1], None)
    );
}

#[tokio::test]
async fn earlier_history_is_readable_back_to_a_retired_set_and_no_node_is_blamed() {
    let (heights, error) = CheckpointedChain::new(RulesVersion::V4).await.read_history().await;
    let Some(ClientError::Verification { error, .. }) = error else { panic!("{error:?}") };
    assert!(!error.to_string().contains("faulty"), "{error}");
    let expected = VerificationError::Certificate(CertificateError::BeforeCheckpoint(Height(1)));
    assert_eq!((heights, error), (vec![5, 3], expected));
}

#[tokio::test]
async fn payment_before_the_checkpoint_is_found_and_an_unsent_one_expires() {
    for rules_version in [RulesVersion::V4, RulesVersion::LATEST] {
        let CheckpointedChain { chain, client, payments, _node } =
            CheckpointedChain::new(rules_version).await;
        let unsent = chain.sign_expiring_transfer(100, payments[1].get_window().expires_at);
        assert_eq!(client.resolve_transaction(&unsent).await, Outcome::Expired);
        assert_eq!(expect_confirmed(client.resolve_transaction(&payments[1]).await).get_height(), Height(3));
        let lookup = client.get_transaction(payments[1].get_id()).await;
        assert!(matches!(lookup, Ok(TransactionLookup::Confirmed(_))), "{lookup:?}");
    }
}

/// Three validators join the four of the genesis. After the checkpoint, three of those four are removed.
#[tokio::test]
async fn change_after_the_checkpoint_retires_a_set_before_it() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    *chain.rules_version.lock() = RulesVersion::V4;
    let commit_change = |removed, added| {
        let committee = chain.history.lock().get_latest().clone();
        let change = ValidatorChange::new(&committee, removed, added);
        node.backend.submit_validator_change(Arc::new(approve_change(chain.seed, &committee, change)));
        (0..2).for_each(|_| _ = chain.commit_block(Vec::new()));
    };
    chain.commit_block(Vec::new());
    let added = (4..7).map(|index| build_added_validator(chain.seed, index, "localhost:1".into()));
    commit_change(Vec::new(), added.collect());
    let trusted_checkpoint = Some(Committee::clone(chain.history.lock().get_latest()));
    let config = ClientConfig { trusted_checkpoint, ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
    let read_block = async |height| client.get_block(Some(Height(height)), BlockDetail::Header).await;
    read_block(1).await.unwrap();

    commit_change(
        chain.genesis.validators.as_slice()[..3].iter().map(|it| it.public_key).collect(),
        Vec::new(),
    );
    read_block(5).await.unwrap();
    let result = read_block(1).await;
    let Err(ClientError::Verification { error, .. }) = result else { panic!("{result:?}") };
    assert_eq!(error, VerificationError::Certificate(CertificateError::BeforeCheckpoint(Height(1))));
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_node_does_not_hold_the_changes_before_the_checkpoint() {
    const CHANGE_COUNT: usize = 100;
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    *chain.rules_version.lock() = RulesVersion::V4;
    for index in 1..=CHANGE_COUNT as u64 {
        let committee = chain.history.lock().get_latest().clone();
        let parameters = ParameterChange { block_interval_us: Some(100_000 + index), ..Default::default() };
        let change = ValidatorChange::from_parameters(&committee, parameters);
        node.backend.submit_validator_change(Arc::new(approve_change(chain.seed, &committee, change)));
        chain.commit_block(Vec::new());
    }
    chain.commit_block(Vec::new());
    let trusted_checkpoint = Some(Committee::clone(chain.history.lock().get_latest()));
    let config = ClientConfig { trusted_checkpoint, ..ClientConfig::default() };
    let (page_count, delay) = (Arc::new(AtomicUsize::new(0)), config.request_timeout / 30);
    let proxy_page_count = page_count.clone();
    let delay_proofs = move |result: &mut serde_json::Value| {
        if let Some(proofs) = result.get_mut("proofs").and_then(|it| it.as_array_mut()) {
            proofs.truncate(1);
            proxy_page_count.fetch_add(1, Ordering::Relaxed);
            tokio::task::block_in_place(|| std::thread::sleep(delay));
        }
    };
    let proxy = start_proxy(node.get_endpoint(), |_| {}, delay_proofs).await;
    let client = Client::new(&chain.genesis, &[proxy, node.get_endpoint()], config).unwrap();
    client.get_block(Some(Height(1)), BlockDetail::Header).await.unwrap();
    let page_count = page_count.load(Ordering::Relaxed);
    assert!(page_count < CHANGE_COUNT, "the slow node has served {page_count} pages");
}
