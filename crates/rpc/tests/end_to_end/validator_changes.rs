//! Clients follow validator set changes by themselves, and refuse the certificates of a retired set.

use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{BlockDetail, Client, ClientConfig, ClientError};
use jonquil_rpc::Backend;
use jonquil_types::limits::MAX_PROOFS_PER_PAGE;
use jonquil_types::testing::{approve_change, build_added_validator, certify_empty_block};
use jonquil_types::*;
use serde_json::json;

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};

/// Replaces the first validator with the derived key number `key_index`.
pub fn sign_rotation(chain: &Chain, key_index: u16) -> SignedChange {
    let committee = chain.history.lock().get_latest().clone();
    let removed = vec![committee.validators.as_slice()[0].public_key];
    let added = vec![build_added_validator(chain.seed, key_index, "localhost:1".into())];
    approve_change(chain.seed, &committee, ValidatorChange::new(&committee, removed, added))
}

pub fn commit_rotation(chain: &Chain, node: &Node, key_index: u16) {
    node.backend.submit_validator_change(Arc::new(sign_rotation(chain, key_index)));
    chain.commit_block(Vec::new());
}

#[tokio::test]
async fn reads_streams_and_confirmations_follow_changes() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let change_count = MAX_PROOFS_PER_PAGE as u16 + 2;
    (4..4 + change_count).for_each(|key_index| commit_rotation(&chain, &node, key_index));
    let height = chain.commit_block(Vec::new());
    assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), height);
    assert_eq!(client.get_verifier().get_epoch(), Epoch(change_count.into()));
    client.get_block(Some(Height(1)), BlockDetail::Full).await.unwrap();

    let mut blocks = client.subscribe_blocks(Some(height + 1)).await.unwrap();
    commit_rotation(&chain, &node, 100);
    chain.commit_block(Vec::new());
    for expected in [height + 1, height + 2] {
        assert_eq!(blocks.receive_update().await.unwrap().get_height(), expected);
    }

    commit_rotation(&chain, &node, 101);
    chain.start_producing(Duration::from_millis(20));
    expect_confirmed(client.submit_transaction(chain.sign_transfer(1)).await);
    assert_eq!(client.get_verifier().get_epoch(), Epoch(u32::from(change_count) + 2));
}

#[tokio::test]
async fn retired_set_cannot_certify_for_a_client_that_knows_the_change() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    commit_rotation(&chain, &node, 4);
    let forged = certify_empty_block(chain.seed, &chain.genesis.to_committee(), Height(2), None);
    let (header, certificate) = (forged.block.get_header().clone(), forged.certificate);
    let forged = CertifiedHeader { header, result: ExecutionResult::default(), certificate };
    // The long-range limit: without the proof, the retired set is all that the client can trust.
    client.get_verifier().verify_header(forged.clone()).unwrap();
    let history = client.fetch_validator_changes().await.unwrap();
    let error = client.get_verifier().verify_header(forged.clone()).unwrap_err();
    assert_eq!(error, CertificateError::InvalidSignature.into());

    let trusted_checkpoint = Some(Committee::clone(history.get_latest()));
    let config = ClientConfig { trusted_checkpoint, ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config.clone()).unwrap();
    assert!(client.get_verifier().verify_header(forged).is_err());
    commit_rotation(&chain, &node, 5);
    // The node learns of a commit on another thread.
    let client = client.with_min_height(chain.commit_block(Vec::new()));
    assert_eq!(client.get_block(None, BlockDetail::Header).await.unwrap().header.get_height(), Height(3));
    let old_block = client.get_block(Some(Height(1)), BlockDetail::Header).await.unwrap();
    assert_eq!(old_block.header.block_id, chain.get_block(Height(1)).block.get_id());
    let other_client = Client::new(&Chain::new(4).genesis, &[node.get_endpoint()], config);
    assert!(matches!(other_client, Err(ClientError::ForeignCheckpoint)));
}

#[tokio::test]
async fn change_is_submitted_once_and_only_with_a_quorum() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    chain.start_producing(Duration::from_millis(20));
    let (signed, rival) = (sign_rotation(&chain, 4), sign_rotation(&chain, 5));
    let unapproved = SignedChange { approvals: signed.approvals[..2].to_vec(), ..signed.clone() };
    let error = client.submit_validator_change(&unapproved).await.unwrap_err();
    assert!(error.to_string().contains("has 2 approvals, but needs 3"), "{error}");
    for submitted in [&signed, &signed, &rival] {
        assert_eq!(client.submit_validator_change(submitted).await.unwrap().change, signed.change);
    }
    assert_eq!(client.get_validator_history().await.unwrap().get_epoch(), Epoch(1));
}

#[tokio::test]
async fn accepted_change_ends_with_the_proof_of_the_change_that_voids_it() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let (signed, other) = (sign_rotation(&chain, 4), sign_rotation(&chain, 5));
    let (answer_count, expected) = (std::sync::atomic::AtomicUsize::new(0), other.change.clone());
    let (proxy_chain, backend, other) = (chain.clone(), node.backend.clone(), std::sync::Arc::new(other));
    // The first answer is to `getValidatorChanges`, and the second accepts the change.
    let commit_other_change = move |result: &mut serde_json::Value| {
        if result.get("proofs").is_some()
            && answer_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) == 1
        {
            jonquil_rpc::Backend::submit_validator_change(&*backend, other.clone());
            proxy_chain.commit_block(Vec::new());
        }
    };
    let proxy = crate::proxy::start_proxy(node.get_endpoint(), |_| (), commit_other_change).await;
    assert_eq!(chain.build_client(&[proxy]).submit_validator_change(&signed).await.unwrap().change, expected);
}

#[tokio::test]
async fn submitted_change_outlasts_errors_after_its_acceptance() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let (answer_count, proxy_chain) = (std::sync::atomic::AtomicUsize::new(0), chain.clone());
    // The first answer is to `getValidatorChanges`, and the second accepts the change.
    let fail_two_answers = move |result: &mut serde_json::Value| {
        if result.get("proofs").is_none() && result.get("proof").is_none() {
            return;
        }
        match answer_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) {
            2 => {
                proxy_chain.commit_block(Vec::new());
                *result = "malformed".into();
            }
            4 => *result = "malformed".into(),
            _ => {}
        }
    };
    let proxy = crate::proxy::start_proxy(node.get_endpoint(), |_| (), fail_two_answers).await;
    let client = chain.build_client(&[proxy]);
    let proof = client.submit_validator_change(&sign_rotation(&chain, 4)).await.unwrap();
    assert_eq!(client.wait_for_parameters().await.unwrap().get_height(), proof.header.height);
}

#[tokio::test]
async fn no_read_is_below_a_change_proof_that_the_node_has_returned() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().is_partitioned = true;
    commit_rotation(&chain, &node, 4);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let response = connection.call_method("getValidatorChanges", json!({"fromEpoch": 0})).await;
    assert_eq!(response["result"]["proofs"].as_array().map(Vec::len), Some(1), "{response}");
    let response = connection.call_until_admitted("getParameters", json!({})).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{response}");
}

#[tokio::test]
async fn stored_blocks_stay_readable_below_a_returned_change_proof() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().is_partitioned = true;
    commit_rotation(&chain, &node, 4);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    connection.call_method("getValidatorChanges", json!({"fromEpoch": 0})).await;
    let response = connection.call_until_admitted("getBlock", json!({"height": 1})).await;
    assert_eq!(response["result"]["height"], 1, "{response}");
    let response = connection.call_until_admitted("getBlock", json!({})).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{response}");
}

#[tokio::test]
async fn checkpoint_has_the_newest_set_of_all_endpoints() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let (lagging_node, node) = (chain.start_node().await, chain.start_node().await);
    let old_history = lagging_node.backend.get_validator_history();
    {
        let behavior = &mut *lagging_node.backend.behavior.lock();
        (behavior.is_partitioned, behavior.validator_history) = (true, Some(old_history));
    }
    commit_rotation(&chain, &node, 4);
    let client = chain.build_client(&[lagging_node.get_endpoint(), node.get_endpoint()]);
    assert_eq!(client.with_endpoint_order(&[0, 1]).fetch_checkpoint().await.unwrap().epoch, Epoch(1));
}

#[tokio::test]
async fn halted_node_returns_no_proof_above_its_state_and_keeps_serving_reads() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    {
        let behavior = &mut *node.backend.behavior.lock();
        (behavior.is_partitioned, behavior.phase) = (true, NodePhase::Halted);
    }
    commit_rotation(&chain, &node, 4);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let response = connection.call_method("getValidatorChanges", json!({"fromEpoch": 0})).await;
    assert_eq!(response["result"], json!({"epoch": 0, "proofs": []}));
    let response = connection.call_until_admitted("getParameters", json!({})).await;
    assert_eq!(response["result"]["height"], 1, "{response}");
}

#[tokio::test]
async fn history_has_the_next_set_although_the_first_node_withholds_its_proof() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let (faulty_node, node) = (chain.start_node().await, chain.start_node().await);
    let withhold_proofs = |result: &mut serde_json::Value| {
        if result.get("proofs").is_some() {
            *result = json!({"epoch": 0, "proofs": []});
        }
    };
    let proxy = start_proxy(faulty_node.get_endpoint(), |_| {}, withhold_proofs).await;
    commit_rotation(&chain, &node, 4);
    let client = chain.build_client(&[proxy, node.get_endpoint()]);
    assert_eq!(client.get_validator_history().await.unwrap().get_epoch(), Epoch(1));
}
