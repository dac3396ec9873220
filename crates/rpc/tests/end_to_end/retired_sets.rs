//! What a client that has a change proof accepts from a stale node, and from the keys of the retired set.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use jonquil_client::{
    BlockDetail, Client, ClientConfig, ClientError, Outcome, TransactionLookup, VerificationError,
};
use jonquil_rpc::Backend;
use jonquil_state::{BlockProof, State};
use jonquil_types::testing::{approve_change, build_added_validator, certify_vote};
use jonquil_types::*;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};
use crate::validator_changes::sign_rotation;

/// Retired blocks need links under the first version, and block proofs under the second.
const RULES_VERSIONS: [RulesVersion; 2] = [RulesVersion::V4, RulesVersion::LATEST];

/// Commits a change, and returns its proof.
fn commit_rotation(chain: &Chain, node: &Node) -> Arc<ChangeProof> {
    node.backend.submit_validator_change(Arc::new(sign_rotation(chain, 4)));
    chain.commit_block(Vec::new());
    chain.history.lock().get_proofs()[0].clone()
}

/// Certifies `block` with the keys of epoch 0. Each of its transactions has an empty receipt.
fn forge_header(chain: &Chain, block: &Block) -> CertifiedHeader {
    let mut receipts = Receipts::default();
    block.get_transactions().iter().for_each(|_| receipts.push_receipt(&()));
    let result =
        ExecutionResult { receipts_root: receipts.build_tree(block).get_root(), ..Default::default() };
    let decision = Decision { block_id: block.get_id(), result_hash: result.compute_hash() };
    let vote =
        Vote { height: block.get_height(), round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
    let certificate = certify_vote(chain.seed, &chain.genesis.to_committee(), vote);
    CertifiedHeader { header: block.get_header().clone(), result, certificate }
}

fn build_block(height: u64, time: Timestamp, transactions: Vec<Transaction>) -> Block {
    let position = BlockPosition { height: Height(height), time, ..Default::default() };
    Block::new(position, Default::default(), transactions)
}

#[tokio::test]
async fn read_is_not_older_than_the_newest_proof() {
    let chain = Chain::new(4);
    let (current, stale) = (chain.start_node().await, chain.start_node().await);
    chain.commit_block(Vec::new());
    stale.backend.behavior.lock().is_partitioned = true;
    let proof = commit_rotation(&chain, &current);
    let client = chain.build_client(&[stale.get_endpoint(), current.get_endpoint()]);
    client.get_verifier().add_change_proof(&proof).unwrap();
    assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), proof.header.height);
}

#[tokio::test]
async fn retired_set_cannot_replace_its_last_block_or_certify_a_later_time() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let proof = commit_rotation(&chain, &node);
    let client = chain.build_client(&[node.get_endpoint()]);
    let (verifier, end_time) = (client.get_verifier(), proof.header.time);
    let forgeries = [(1, end_time + Duration::from_secs(1)), (2, end_time)]
        .map(|(height, time)| forge_header(&chain, &build_block(height, time, Vec::new())));
    // Without the proof they enter the cache.
    forgeries.iter().for_each(|forged| drop(verifier.verify_header(forged.clone()).unwrap()));
    verifier.add_change_proof(&proof).unwrap();
    for forged in forgeries {
        assert_eq!(verifier.get_cached_header(forged.header.height), None);
        assert!(verifier.verify_header(forged).is_err());
    }
}

/// A false `Expired` makes the caller pay again.
#[tokio::test]
async fn id_lists_of_a_retired_set_prove_no_expiry() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let proof = commit_rotation(&chain, &node);
    let expires_at = Timestamp::read_system_clock() + Duration::from_secs(1);
    let transaction = chain.sign_expiring_transfer(1, expires_at);
    chain.commit_block(vec![transaction.clone()]);
    tokio::time::sleep(expires_at - Timestamp::read_system_clock()).await;
    chain.commit_block(Vec::new());

    let forgeries = [(2, proof.header.time + Duration::from_micros(1)), (3, expires_at)]
        .map(|(height, time)| forge_header(&chain, &build_block(height, time, Vec::new())));
    let replace_block = move |result: &mut Value| {
        if let Some(forged) = forgeries.iter().find(|it| json!(it.header.height) == result["height"]) {
            result["certifiedHeader"] = json!(jonquil_api::Encoded::from_value(forged));
            result["transactionIds"] = json!([]);
        }
    };
    let byzantine = start_proxy(node.get_endpoint(), |_| (), replace_block).await;
    let client = chain.build_client(&[byzantine, node.get_endpoint()]);
    assert_eq!(
        client.with_endpoint_order(&[0]).resolve_transaction(&transaction).await,
        Outcome::Expired,
        "the long-range limit"
    );
    client.get_verifier().add_change_proof(&proof).unwrap();
    expect_confirmed(client.with_endpoint_order(&[1]).resolve_transaction(&transaction).await);
}

#[tokio::test]
async fn retired_set_cannot_confirm_a_later_transaction() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let proof = commit_rotation(&chain, &node);
    let transaction = chain.sign_expiring_transfer(1, proof.header.time + Duration::from_secs(6));
    let block = build_block(1, proof.header.time, vec![transaction.clone()]);
    let confirmation = json!({
        "height": 1,
        "certifiedHeader": jonquil_api::Encoded::from_value(&forge_header(&chain, &block)),
        "transactions": [{"index": 0, "id": transaction.get_id(), "receipt": ""}],
        "proof": jonquil_api::Encoded::from_value(&Vec::<Hash>::new()),
    });
    let claim_confirmation = move |result: &mut Value| {
        if let Some(result) = result.pointer_mut("/0/result") {
            (result["status"], result["confirmation"]) = (json!("confirmed"), confirmation.clone());
        }
    };
    let byzantine = start_proxy(node.get_endpoint(), |_| (), claim_confirmation).await;
    let client = Client::new(&chain.genesis, &[byzantine], ClientConfig::default()).unwrap();
    client.get_verifier().add_change_proof(&proof).unwrap();
    let outcome = client.submit_transaction(transaction).await;
    assert!(
        matches!(&outcome, Outcome::Unknown(error) if error.to_string().contains("window")),
        "{outcome:?}"
    );
}

/// A chain whose block 2 has `payment`, and whose keys of epoch 0 are all removed at `last_height`.
struct RetiredChain {
    chain: Arc<Chain>,
    node: Node,
    payment: Transaction,
    proof: ChangeProof,
}

impl RetiredChain {
    /// The blocks are 1 s apart, and the window of `payment` has the first four.
    async fn new(rules_version: RulesVersion, last_height: u64) -> Self {
        Self::with_payments(rules_version, last_height, 2..=2).await
    }

    /// Each of `heights` above 2 has a further payment.
    async fn with_payments(
        rules_version: RulesVersion,
        last_height: u64,
        heights: std::ops::RangeInclusive<u64>,
    ) -> Self {
        let chain = Chain::new(4);
        *chain.rules_version.lock() = rules_version;
        chain.includes_certificates.store(true, std::sync::atomic::Ordering::Relaxed);
        let start_time = Timestamp::read_system_clock() - Duration::from_secs(last_height + 1);
        let payment = chain.sign_expiring_transfer(1, start_time + Duration::from_secs(5));
        let commit_block = |height| {
            chain.set_block_time(Some(start_time + Duration::from_secs(height)));
            let expires_at = start_time + Duration::from_secs(height + 1);
            let sign_payment = || {
                if height == 2 { payment.clone() } else { chain.sign_expiring_transfer(height, expires_at) }
            };
            chain.commit_block(Vec::from_iter(heights.contains(&height).then(sign_payment)));
        };
        (1..last_height).for_each(commit_block);
        let (node, committee) = (chain.start_node().await, chain.genesis.to_committee());
        let removed = committee.validators.as_slice().iter().map(|it| it.public_key).collect();
        let added = (4..8).map(|index| build_added_validator(chain.seed, index, "localhost:1".into()));
        let change = ValidatorChange::new(&committee, removed, added.collect());
        node.backend.submit_validator_change(Arc::new(approve_change(chain.seed, &committee, change)));
        (last_height..=last_height + 1).for_each(commit_block);
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        let parameters = json!({"id": payment.get_id(), "minHeight": last_height + 1});
        wait_until(async || {
            let response = connection.call_method("getTransaction", parameters.clone()).await;
            response["result"]["status"] == "confirmed"
        })
        .await;
        let proof = ChangeProof::clone(&chain.history.lock().get_proofs()[0]);
        Self { chain, node, payment, proof }
    }

    /// Returns a client with the proof. Its endpoint 0 shows `forged`, and 1 is honest.
    async fn build_client(&self, forged: CertifiedHeader, confirmed_id: TransactionId) -> Client {
        let (height, header) =
            (json!(forged.header.height), json!(jonquil_api::Encoded::from_value(&forged)));
        let confirmation = json!({
            "height": height,
            "certifiedHeader": header,
            "transactions": [{"index": 0, "id": confirmed_id, "receipt": ""}],
            "proof": jonquil_api::Encoded::from_value(&Vec::<Hash>::new()),
        });
        let replace_block = move |result: &mut Value| {
            let result = if result.get("block").is_some() { &mut result["block"] } else { result };
            if result.get("status").is_some() {
                (result["status"], result["confirmation"]) = (json!("confirmed"), confirmation.clone());
            } else if result.get("blockId").is_some() && result["height"] == height {
                (result["certifiedHeader"], result["transactionIds"]) = (header.clone(), json!([]));
            }
        };
        let byzantine = start_proxy(self.node.get_endpoint(), |_| (), replace_block).await;
        let endpoints = [byzantine, self.node.get_endpoint()];
        // A loaded machine needs long for thousands of headers.
        let config = ClientConfig { expiry_timeout: Duration::from_secs(300), ..ClientConfig::default() };
        let client = Client::new(&self.chain.genesis, &endpoints, config).unwrap();
        client.get_verifier().add_change_proof(&self.proof).unwrap();
        client
    }

    /// Returns a client with the proof, and its nodes: one that ends at height 7, and one that has only the newest block.
    async fn build_client_with_gap(&self) -> (Client, [Node; 2]) {
        let stopped = self.chain.restart_node(tempfile::TempDir::new().unwrap(), 0, Height(7)).await;
        self.chain.set_first_stored_height(self.proof.header.height + 1);
        let nodes = [stopped, self.chain.start_node().await];
        let client = self.chain.build_client(&nodes.each_ref().map(Node::get_endpoint));
        client.get_verifier().add_change_proof(&self.proof).unwrap();
        (client.with_min_height(Height(0)), nodes)
    }

    /// Returns the block at `height` with other `transactions`.
    fn forge_block(&self, height: u64, transactions: Vec<Transaction>) -> Block {
        let position = self.chain.get_block(Height(height)).block.get_header().get_position();
        Block::new(position, Default::default(), transactions)
    }
}

#[tokio::test]
async fn retired_quorum_cannot_hide_a_payment_of_its_own_epoch_at_any_distance() {
    for rules_version in RULES_VERSIONS {
        for last_height in [10, 4200] {
            let retired = RetiredChain::new(rules_version, last_height).await;
            let forged = forge_header(&retired.chain, &retired.forge_block(2, Vec::new()));
            let client = retired.build_client(forged, retired.payment.get_id()).await;
            assert_eq!(
                expect_confirmed(client.resolve_transaction(&retired.payment).await).get_height(),
                Height(2)
            );
            let unsent = retired.chain.sign_expiring_transfer(2, retired.payment.get_window().expires_at);
            assert_eq!(client.resolve_transaction(&unsent).await, Outcome::Expired);
        }
    }
}

#[tokio::test]
async fn retired_quorum_cannot_hide_a_payment_by_withholding_the_links() {
    let retired = RetiredChain::new(RulesVersion::V4, 10).await;
    let (_first_client, [stopped, pruned]) = retired.build_client_with_gap().await;
    let forged = forge_header(&retired.chain, &retired.forge_block(2, Vec::new()));
    let replace_block = move |result: &mut Value| {
        if result.get("blockId").is_some() && result["height"] == 2 {
            result["certifiedHeader"] = json!(jonquil_api::Encoded::from_value(&forged));
            result["transactionIds"] = json!([]);
        }
    };
    let endpoints = [start_proxy(stopped.get_endpoint(), |_| (), replace_block).await, pruned.get_endpoint()];
    let client = retired.chain.build_client(&endpoints);
    wait_until(async || {
        let outcome = client.resolve_transaction(&retired.payment).await;
        assert_ne!(outcome, Outcome::Expired);
        matches!(outcome, Outcome::Confirmed(_))
    })
    .await;
}

#[tokio::test]
async fn links_of_an_expiry_scan_replace_a_cached_forged_header() {
    let retired = RetiredChain::new(RulesVersion::V4, 100).await;
    let (chain, payment) = (&retired.chain, &retired.payment);
    let forged = forge_header(chain, &retired.forge_block(2, Vec::new()));
    let client = retired.build_client(forged.clone(), payment.get_id()).await;
    // No links reach height 2 yet, so its certificate suffices.
    wait_until(async || {
        _ = client.with_endpoint_order(&[0]).get_transaction(payment.get_id()).await;
        client.get_verifier().get_cached_header(Height(2)).is_some_and(|it| it.header == forged.header)
    })
    .await;
    let unsent = chain.sign_expiring_transfer(2, payment.get_window().expires_at);
    assert_eq!(client.resolve_transaction(&unsent).await, Outcome::Expired);
    assert_eq!(client.get_verifier().get_cached_header(Height(2)), None);
    let confirmation = expect_confirmed(client.resolve_transaction(payment).await);
    assert_eq!(confirmation.get_block_id(), chain.get_block(Height(2)).block.get_id());
}

#[tokio::test]
async fn expiry_in_a_retired_epoch_outlasts_its_timeout_while_links_arrive() {
    let retired = RetiredChain::new(RulesVersion::V4, 5500).await;
    // The links take at least 11 s.
    let (delay_sender, delays) = std::sync::mpsc::channel();
    let delay_answer = move |_: &mut Value| _ = delay_sender.send(Duration::from_millis(2));
    let endpoints = [start_proxy(retired.node.get_endpoint(), |_| (), delay_answer).await];
    let (request_timeout, expiry_timeout) = (Duration::from_secs(60), Duration::from_secs(10));
    let config = ClientConfig { request_timeout, expiry_timeout, ..ClientConfig::default() };
    let client = Client::new(&retired.chain.genesis, &endpoints, config).unwrap();
    let unsent = retired.chain.sign_expiring_transfer(2, retired.payment.get_window().expires_at);
    tokio::time::pause();
    let started_at = tokio::time::Instant::now();
    let resolution = tokio::spawn(async move { client.resolve_transaction(&unsent).await });
    while !resolution.is_finished() {
        // While a blocking task runs, only `advance` moves a paused clock. The added millisecond ends the client's sleeps.
        tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(50))).await.unwrap();
        tokio::time::advance(delays.try_iter().sum::<Duration>() + Duration::from_millis(1)).await;
    }
    assert_eq!(resolution.await.unwrap(), Outcome::Expired);
    assert!(started_at.elapsed() > expiry_timeout);
}

#[tokio::test]
async fn links_come_from_several_nodes_if_none_has_them_all() {
    for rules_version in RULES_VERSIONS {
        let retired = RetiredChain::new(rules_version, 10).await;
        let chain = &retired.chain;
        let stopped = chain.restart_node(tempfile::TempDir::new().unwrap(), 0, Height(7)).await;
        chain.set_first_stored_height(Height(8));
        let pruned = chain.start_node().await;
        let client = chain.build_client(&[pruned.get_endpoint(), stopped.get_endpoint()]);
        client.get_block(Some(Height(11)), BlockDetail::Header).await.unwrap();
        let block = client.get_block(Some(Height(2)), BlockDetail::Header).await.unwrap();
        assert_eq!(block.header.block_id, chain.get_block(Height(2)).block.get_id());
    }
}

#[tokio::test]
async fn old_payment_of_a_retired_epoch_is_confirmed_without_the_later_blocks() {
    for last_height in [10, 100] {
        let retired = RetiredChain::new(RulesVersion::V4, last_height).await;
        let (client, _nodes) = retired.build_client_with_gap().await;
        wait_until(async || {
            matches!(
                client.get_transaction(retired.payment.get_id()).await,
                Ok(TransactionLookup::Confirmed(_))
            )
        })
        .await;
    }
}

#[tokio::test]
async fn links_that_were_missing_once_are_required_again() {
    let (retired, link_count) =
        (RetiredChain::new(RulesVersion::V4, 10).await, Arc::new(AtomicUsize::new(0)));
    let (first_client, _nodes) = retired.build_client_with_gap().await;
    first_client.get_block(Some(Height(2)), BlockDetail::Header).await.unwrap();

    let counter = link_count.clone();
    let count_link =
        move |result: &mut Value| _ = counter.fetch_add((result["height"] == 8).into(), Ordering::Relaxed);
    // The clients of one process share their verifier.
    let client =
        retired.chain.build_client(&[start_proxy(retired.node.get_endpoint(), |_| (), count_link).await]);
    wait_until(async || {
        client.get_block(Some(Height(2)), BlockDetail::Header).await.unwrap();
        link_count.load(Ordering::Relaxed) > 0
    })
    .await;
}

#[tokio::test]
async fn read_far_below_the_end_of_a_retired_epoch_fetches_no_links() {
    let (retired, header_count) =
        (RetiredChain::new(RulesVersion::V4, 100).await, Arc::new(AtomicUsize::new(0)));
    let counter = header_count.clone();
    let count_header = move |result: &mut Value| {
        counter.fetch_add(result.get("certifiedHeader").is_some().into(), Ordering::Relaxed);
    };
    let client =
        retired.chain.build_client(&[start_proxy(retired.node.get_endpoint(), |_| (), count_header).await]);
    client.get_verifier().add_change_proof(&retired.proof).unwrap();
    client.get_block(Some(Height(2)), BlockDetail::Header).await.unwrap();
    // The links would take 98 headers, and a slow answer repeats only one request.
    assert!((1..10).contains(&header_count.load(Ordering::Relaxed)), "{header_count:?}");
}

#[tokio::test]
async fn retired_quorum_cannot_confirm_with_a_false_block_or_result() {
    for rules_version in RULES_VERSIONS {
        // No block includes the result of height 9.
        for (height, has_true_header) in [(2, false), (2, true), (9, false), (9, true)] {
            let retired = RetiredChain::new(rules_version, 10).await;
            let (chain, unsent) = (&retired.chain, retired.chain.sign_transfer(2));
            let mut forged = forge_header(chain, &retired.forge_block(height, vec![unsent.clone()]));
            if has_true_header {
                forged.header = chain.get_block(Height(height)).block.get_header().clone();
                let decision = Decision {
                    block_id: forged.header.compute_id(),
                    result_hash: forged.result.compute_hash(),
                };
                let vote = Vote { ballot: Ballot::Precommit(Some(decision)), ..forged.certificate.vote };
                forged.certificate = chain.sign_vote(vote);
            }
            let client = retired.build_client(forged, unsent.get_id()).await;
            let lookup = client.with_endpoint_order(&[0]).get_transaction(unsent.get_id()).await;
            assert!(lookup.is_err(), "{lookup:?}");
            let block = client.get_block(Some(Height(height)), BlockDetail::Header).await.unwrap();
            assert_eq!(block.header.result, chain.get_block(Height(height)).output.result);
            let lookup = client.get_transaction(retired.payment.get_id()).await;
            assert!(matches!(lookup, Ok(TransactionLookup::Confirmed(it)) if !it.receipt_bytes.is_empty()));
        }
    }
}

#[tokio::test]
async fn stream_takes_only_the_true_blocks_of_a_retired_quorum() {
    for rules_version in RULES_VERSIONS {
        let retired = RetiredChain::new(rules_version, 10).await;
        let forged = forge_header(&retired.chain, &retired.forge_block(2, Vec::new()));
        let client = retired.build_client(forged, retired.payment.get_id()).await;
        let mut stream = client.subscribe_blocks(Some(Height(1))).await.unwrap();
        for height in (1..=11).map(Height) {
            let block_id = stream.receive_update().await.unwrap().header.block_id;
            assert_eq!(block_id, retired.chain.get_block(height).block.get_id());
        }
    }
}

#[tokio::test]
async fn results_of_a_history_page_and_of_a_stream_are_fetched_concurrently() {
    for is_stream in [false, true] {
        let retired = RetiredChain::with_payments(RulesVersion::V4, 30, 2..=20).await;
        // The proxy drops whole blocks, but for a stream's first, so a client that awaits each requests no further one.
        let (sender, mut block_counts) = tokio::sync::watch::channel(0);
        let count_blocks = move |result: &mut Value| {
            // A slow node may cut a page short, which then needs fewer blocks.
            if let Some(batches) = result.get("batches").and_then(Value::as_array) {
                sender.send_replace(10usize.saturating_sub(batches.len()));
            }
            if result.get("contents").is_some() {
                sender.send_modify(|count| *count += 1);
                if !is_stream || *sender.borrow() > 1 {
                    result.take();
                }
            }
        };
        let endpoints = [start_proxy(retired.node.get_endpoint(), |_| (), count_blocks).await];
        let config = ClientConfig { request_timeout: Duration::from_secs(3600), ..ClientConfig::default() };
        let client = Client::new(&retired.chain.genesis, &endpoints, config).unwrap();
        client.get_verifier().add_change_proof(&retired.proof).unwrap();
        let read = async {
            if !is_stream {
                // A slow node may shed the read.
                return wait_until(async || {
                    client.get_account_history(get_address(1), None, 100).await.is_ok()
                })
                .await;
            }
            let mut stream = client.subscribe_blocks(Some(Height(1))).await.unwrap();
            while stream.receive_update().await.is_ok() {}
        };
        let wait = tokio::time::timeout(Duration::from_secs(60), block_counts.wait_for(|count| *count >= 10));
        tokio::select! {
            () = read => panic!("the read has ended without its blocks"),
            result = wait => assert!(result.is_ok(), "is_stream {is_stream}"),
        }
    }
}

#[tokio::test]
async fn forged_last_block_of_a_retired_quorum_conflicts_with_its_successor() {
    for rules_version in RULES_VERSIONS {
        let mut retired = RetiredChain::new(rules_version, 10).await;
        let last = retired.chain.get_block(Height(10)).block;
        let unsent = vec![retired.chain.sign_transfer(2)];
        let block = Block::new(last.get_header().get_position(), last.get_metadata().clone(), unsent);
        let forged = forge_header(&retired.chain, &block);
        let certified = CertifiedBlock { block: Arc::new(block), certificate: forged.certificate.clone() };
        retired.proof = ChangeProof::from_block(&certified).unwrap();
        let client = retired.build_client(forged, retired.payment.get_id()).await;
        client.get_block(Some(Height(11)), BlockDetail::Header).await.unwrap();
        let result = client.get_block(Some(Height(10)), BlockDetail::Header).await;
        let conflict = VerificationError::ConflictingCertificates(Height(10));
        assert!(
            matches!(&result, Err(ClientError::Verification { error, .. }) if *error == conflict),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn retired_quorum_can_forge_no_state_root_at_any_distance() {
    offer_forged_state_roots(RulesVersion::LATEST).await;
}

/// Known issue: before the accumulator, a block that no links cover rests on its certificate.
#[tokio::test]
#[should_panic(expected = "the forged block is accepted")]
async fn forged_state_root_from_before_the_accumulator_is_rejected() {
    offer_forged_state_roots(RulesVersion::V4).await;
}

/// Links do not reach height 1, and no block includes the result of height 99. The last case has no block proof at all.
async fn offer_forged_state_roots(rules_version: RulesVersion) {
    for (height, has_proofs) in [(1, true), (99, true), (1, false)] {
        let retired = RetiredChain::new(rules_version, 100).await;
        let stored = retired.chain.get_block(Height(height));
        let result = ExecutionResult { state_root: Hash([7; 32]), ..stored.output.result };
        let decision = Decision { block_id: stored.block.get_id(), result_hash: result.compute_hash() };
        let vote = Vote { ballot: Ballot::Precommit(Some(decision)), ..stored.certificate.vote };
        let header = stored.block.get_header().clone();
        let forged = CertifiedHeader { header, result, certificate: retired.chain.sign_vote(vote) };
        let replace_block = move |result: &mut Value| {
            if result.get("blockId").is_some() && result["height"] == height {
                result["certifiedHeader"] = json!(jonquil_api::Encoded::from_value(&forged));
            } else if result.get("proof").is_some() && !has_proofs {
                result.take();
            }
        };
        let client =
            retired
                .chain
                .build_client(&[start_proxy(retired.node.get_endpoint(), |_| (), replace_block).await]);
        client.get_verifier().add_change_proof(&retired.proof).unwrap();
        let error = client
            .get_block(Some(Height(height)), BlockDetail::Header)
            .await
            .expect_err("the forged block is accepted");
        assert_eq!(error.to_string().contains("a block proof refutes"), has_proofs, "{error}");
    }
}

/// The state of the forged anchor has no accumulator, which would leave height 1 to its certificate.
#[tokio::test]
async fn retired_quorum_cannot_anchor_a_block_proof() {
    for anchor_height in [99, 100, 101] {
        let retired = RetiredChain::new(RulesVersion::LATEST, 100).await;
        let state = State::from_entries([([1], [1])]).unwrap();
        let mut anchor = forge_header(&retired.chain, &retired.chain.get_block(Height(anchor_height)).block);
        anchor.result.state_root = state.get_root();
        let vote =
            Vote { ballot: Ballot::Precommit(Some(anchor.compute_decision())), ..anchor.certificate.vote };
        anchor.certificate = certify_vote(retired.chain.seed, &retired.chain.genesis.to_committee(), vote);
        let forged = json!(jonquil_api::Encoded::from_value(&BlockProof::from_state(&state, anchor)));
        let replace_proof =
            move |result: &mut Value| result.get_mut("proof").into_iter().for_each(|it| *it = forged.clone());
        let client =
            retired
                .chain
                .build_client(&[start_proxy(retired.node.get_endpoint(), |_| (), replace_proof).await]);
        client.get_verifier().add_change_proof(&retired.proof).unwrap();
        let result = client.get_block(Some(Height(1)), BlockDetail::Header).await;
        assert!(matches!(result, Err(ClientError::Verification { .. })), "{anchor_height}: {result:?}");
    }
}

#[tokio::test]
async fn stream_needs_one_block_proof_for_128_heights() {
    let (retired, proof_count) =
        (RetiredChain::new(RulesVersion::LATEST, 300).await, Arc::new(AtomicUsize::new(0)));
    let counter = proof_count.clone();
    let count_proof = move |result: &mut Value| {
        _ = counter.fetch_add(result.get("proof").is_some().into(), Ordering::Relaxed)
    };
    let endpoints = [start_proxy(retired.node.get_endpoint(), |_| (), count_proof).await];
    let config = ClientConfig { request_timeout: Duration::from_secs(60), ..ClientConfig::default() };
    let client = Client::new(&retired.chain.genesis, &endpoints, config).unwrap();
    client.get_block(Some(Height(301)), BlockDetail::Header).await.unwrap();
    let mut stream = client.subscribe_blocks(Some(Height(1))).await.unwrap();
    for height in (1..=301).map(Height) {
        assert_eq!(stream.receive_update().await.unwrap().get_height(), height);
    }
    assert_eq!(proof_count.load(Ordering::Relaxed), 3);
}
