//! A caller without the library can read what each transaction did.

use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::protocol::encode_transaction;
use crate::proxy::RawConnection;

/// Returns the `outcome` of an overdraft from each kind of message that has its receipt.
async fn collect_outcomes(query: &str, proof_only: bool) -> Vec<Value> {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&(node.get_endpoint() + query)).await;
    let overdraft = chain.sign_transfer(INITIAL_BALANCE + 1);
    let (encoded, address) = (encode_transaction(&overdraft), get_address(0));
    connection.call_method("subscribeConfirmations", json!([])).await;
    connection.call_method("sendTransaction", json!({"transaction": encoded})).await;
    chain.commit_block(Vec::new());
    let mut lists = vec![connection.receive_json().await["params"]["result"]["transactions"].take()];
    for (method, parameters, pointer) in [
        ("getBlock", json!({"height": 1, "detail": "full"}), "/outcomes"),
        ("getTransaction", json!({"id": overdraft.get_id()}), "/confirmation/transactions"),
        ("sendTransaction", json!({"transaction": encoded}), "/confirmation/transactions"),
        ("sendTransactions", json!({"transactions": [encoded]}), "/0/result/confirmation/transactions"),
        (
            "getAccountHistory",
            json!({"address": address, "proofOnly": proof_only}),
            "/batches/0/confirmations/transactions",
        ),
    ] {
        let response = connection.call_method(method, parameters).await;
        lists.push(response.get("result").unwrap().pointer(pointer).cloned().unwrap_or_default());
    }
    let parameters = json!({"address": address, "fromHeight": 1, "proofOnly": proof_only});
    connection.call_method("subscribeAccount", parameters).await;
    let mut notification = connection.receive_json().await;
    lists.push(notification["params"]["result"]["account"]["confirmations"]["transactions"].take());
    lists.iter().map(|list| list[0]["outcome"].clone()).collect()
}

#[tokio::test]
async fn every_receipt_has_its_decoded_outcome() {
    let expected = json!({"result": "failure", "reason": "insufficient_balance"});
    assert_eq!(collect_outcomes("/", false).await, vec![expected; 7]);
}

#[tokio::test]
async fn a_verifying_client_can_opt_out_of_outcomes() {
    assert_eq!(collect_outcomes("/?token=1&outcomes=false", true).await, vec![Value::Null; 7]);
}
