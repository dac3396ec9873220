//! One signer's order while its stream moves after a refusal.

use std::time::Duration;

use jonquil_api::ErrorKind;
use jonquil_client::routing::{Action, CallId, Event, Reply, Router};
use jonquil_client::{ClientConfig, ClientError, build_default_window};
use jonquil_types::{MonotonicTime, Now, PublicKey, Signature, Timestamp, Transaction};

/// Handles `event`, and returns the call and the nonces of what is sent in the next 20 ms.
fn collect_send(router: &mut Router<()>, event: Event<()>, now: &mut Now) -> Option<(CallId, Vec<u64>)> {
    router.handle_event(event, *now);
    now.monotonic = now.monotonic + Duration::from_millis(20);
    router.handle_timeout(now.monotonic);
    let sends = std::iter::from_fn(|| router.poll_action()).filter_map(|action| match action {
        Action::Send { call, transactions, .. } => {
            Some((call, transactions.iter().map(Transaction::get_nonce).collect()))
        }
        _ => None,
    });
    sends.last()
}

#[test]
fn new_transaction_waits_for_the_answer_to_a_resend_that_may_be_pending() {
    let mut router =
        Router::new(&["0", "1"].map(String::from), &ClientConfig::default(), Duration::from_millis(80));
    let (route, wall) = (router.add_route(&[0, 1]), Timestamp(1 << 50));
    let now = &mut Now { monotonic: MonotonicTime(0), wall };
    let build_submission = |nonce| {
        let window = build_default_window(wall);
        let transaction =
            Transaction::sign_externally(PublicKey([7; 32]), nonce, window, b"", |_| Signature([0; 64]));
        Event::Submitted { route, transaction: transaction.unwrap() }
    };
    let build_acceptance = || Reply::Pending { was_pending: false };
    let (call, _) = collect_send(&mut router, build_submission(0), now).unwrap();
    collect_send(&mut router, Event::Replied { call, replies: vec![build_acceptance()] }, now);
    let (call, _) = collect_send(&mut router, build_submission(1), now).unwrap();
    let refusal =
        ClientError::Rpc { endpoint: String::new(), error: ErrorKind::RateLimited.with_message("") };
    let event = Event::Replied { call, replies: vec![Reply::Failed(refusal)] };
    let (call, nonces) = collect_send(&mut router, event, now).unwrap();
    assert_eq!(nonces, [0, 1]);
    assert!(collect_send(&mut router, build_submission(2), now).is_none());
    let event = Event::Replied { call, replies: vec![build_acceptance(), build_acceptance()] };
    assert_eq!(collect_send(&mut router, event, now).unwrap().1, [2]);
}
