//! The first signing of a process verifies the chain's time. The mock chain lags to make the system clock look fast.

use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{SigningError, TransactionSigner};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Timestamp, Transaction};

use crate::mock_chain::{Chain, Node, build_transfer};

const CLOCK_LEAD: Duration = Duration::from_secs(600);

/// Unlike that of the mock chain, this signer leaves the clock to the library.
fn sign_transfer(chain: &Chain) -> Result<Transaction, SigningError> {
    let signer = TransactionSigner::new(derive_account_key(0, 0), chain.genesis.compute_chain_id());
    signer.sign_operation(build_transfer(1), b"")
}

/// Signs on the only thread of a runtime, which a poll must not need.
async fn sign_in_other_runtime(chain: &Arc<Chain>) -> Result<Transaction, SigningError> {
    let chain = chain.clone();
    let run = move || {
        tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap()
            .block_on(async { sign_transfer(&chain) })
    };
    tokio::task::spawn_blocking(run).await.unwrap()
}

/// Returns the time of the new block.
fn commit_lagging_block(chain: &Chain, lag: Duration) -> Timestamp {
    let time = Timestamp::read_system_clock() - lag;
    chain.set_block_time(Some(time));
    chain.commit_block(Vec::new());
    time
}

fn spawn_lagging_blocks(chain: &Arc<Chain>, lag: Duration) {
    let chain = chain.clone();
    tokio::spawn(async move {
        loop {
            commit_lagging_block(&chain, lag);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
}

#[tokio::test]
async fn signing_fails_in_a_stall_and_succeeds_after_it() {
    let chain = Chain::new(1);
    commit_lagging_block(&chain, CLOCK_LEAD);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    assert!(matches!(sign_in_other_runtime(&chain).await, Err(SigningError::UnverifiedClock(_))));
    assert!(matches!(client.fetch_time().await, Err(SigningError::UnverifiedClock(_))));
    let started_at = Timestamp::read_system_clock();
    spawn_lagging_blocks(&chain, Duration::ZERO);
    let transaction = sign_in_other_runtime(&chain).await.unwrap();
    assert!(transaction.is_in_session());
    assert!(transaction.get_window().valid_from >= started_at - Duration::from_secs(5));
}

#[tokio::test]
async fn fast_clock_signs_windows_that_are_valid_at_once() {
    let chain = Chain::new(1);
    spawn_lagging_blocks(&chain, CLOCK_LEAD);
    let node = chain.start_node().await;
    let _client = chain.build_client(&[node.get_endpoint()]);
    let signings = futures_util::future::join_all([(); 4].map(|()| sign_in_other_runtime(&chain))).await;
    let block_time = Timestamp::read_system_clock() - CLOCK_LEAD;
    for transaction in signings {
        assert!(transaction.unwrap().get_window().contains_time(block_time));
    }
}

#[tokio::test]
async fn outdated_or_unreachable_endpoints_do_not_cap_a_correct_clock() {
    let chain = Chain::new(1);
    commit_lagging_block(&chain, CLOCK_LEAD);
    let (outdated, current) = (chain.start_node().await, chain.start_node().await);
    outdated.backend.behavior.lock().is_partitioned = true;
    spawn_lagging_blocks(&chain, Duration::ZERO);
    let _unreachable_client = chain.build_client(&["127.0.0.1:1".to_owned()]);
    let _client = chain.build_client(&[outdated.get_endpoint(), current.get_endpoint()]);
    let started_at = Timestamp::read_system_clock();
    let window = sign_in_other_runtime(&chain).await.unwrap().get_window();
    assert!(window.valid_from >= started_at - Duration::from_secs(5));
}

/// The node's barriers stay open, as those of a node that is behind the validators.
async fn start_lagging_node(chain: &Arc<Chain>) -> Node {
    let node = chain.start_node().await;
    node.backend.behavior.lock().open_barriers = Some(Vec::new());
    node
}

#[tokio::test]
async fn node_that_replays_old_blocks_verifies_no_clock() {
    let chain = Chain::new(1);
    let (node, replayed_chain) = (start_lagging_node(&chain).await, chain.clone());
    tokio::spawn(async move {
        for lag in (1..10_000).rev().map(|step| step * CLOCK_LEAD) {
            commit_lagging_block(&replayed_chain, lag);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    let client = chain.build_client(&[node.get_endpoint()]);
    assert!(matches!(client.fetch_time().await, Err(SigningError::UnverifiedClock(_))));
}

#[tokio::test]
async fn node_with_a_constant_lag_caps_no_clock_while_another_is_unreachable() {
    let chain = Chain::new(1);
    spawn_lagging_blocks(&chain, Duration::from_secs(15));
    let node = start_lagging_node(&chain).await;
    let client = chain.build_client(&[node.get_endpoint(), "127.0.0.1:1".to_owned()]);
    assert!(matches!(client.fetch_time().await, Err(SigningError::UnverifiedClock(_))));
}

/// Known issue: the client gets no proof of the barrier, so this is indistinguishable from a fast clock.
#[tokio::test]
#[should_panic(expected = "the time is capped")]
async fn only_reachable_node_that_lies_about_its_barrier_caps_no_clock() {
    let chain = Chain::new(1);
    spawn_lagging_blocks(&chain, Duration::from_secs(15));
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint(), "127.0.0.1:1".to_owned()]);
    assert!(client.fetch_time().await.is_err(), "the time is capped");
}

#[tokio::test]
async fn blocks_that_were_in_flight_before_a_stall_cap_no_clock() {
    let (chain, stall_duration) = (Chain::new(1), Duration::from_secs(14));
    commit_lagging_block(&chain, stall_duration);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let commit_old_blocks = async {
        for _ in 0..chain.genesis.get_height_window() {
            tokio::time::sleep(Duration::from_millis(100)).await;
            commit_lagging_block(&chain, stall_duration);
        }
    };
    let (result, ()) = tokio::join!(client.fetch_time(), commit_old_blocks);
    assert!(matches!(result, Err(SigningError::UnverifiedClock(_))), "{result:?}");
}

#[tokio::test]
async fn process_without_a_client_signs_by_the_system_clock() {
    let chain = Chain::new(1);
    let client = chain.build_client(&["127.0.0.1:1".to_owned()]);
    assert!(sign_transfer(&chain).unwrap_err().to_string().contains("cannot connect to 127.0.0.1:1"));
    client.mark_closed();
    assert!(!sign_transfer(&chain).unwrap().is_in_session());
}
