//! Expected failures for the README's known issues. Each asserts the correct behaviour.

use crate::fixture::*;
use crate::*;

const BLOCK_CAPACITY: usize = 100;

/// Known issue: matured transactions get only the space that others leave, and 16 positions.
#[test]
#[should_panic(expected = "the flood has displaced matured transactions")]
fn flood_of_one_account_displaces_no_matured_transaction_of_others() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    (1..=50)
        .for_each(|account| fixture.insert_new(&sign_with_window(account, account, NORMAL, 1000..60_000)));
    fixture.time_ms = 2000;
    (1000..2000).for_each(|nonce| fixture.insert_new(&sign_payload(0, nonce, NORMAL)));
    let nonces = get_nonces(&fixture.commit_next_block(BLOCK_CAPACITY));
    let matured_count = nonces.iter().filter(|nonce| **nonce <= 50).count();
    assert_eq!(matured_count, 50, "the flood has displaced matured transactions");
}

/// Known issue: an origin's first turns go by `valid_from`, and restart in each block.
#[test]
#[should_panic(expected = "the payment is in none of five blocks")]
fn matured_backlogs_of_many_accounts_starve_no_later_payment_of_their_origin() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    for nonce in 0..10 * BLOCK_CAPACITY as u64 {
        let account = 1 + nonce % BLOCK_CAPACITY as u64;
        fixture.insert_new(&sign_with_window(account, nonce, NORMAL, 1000..60_000));
    }
    let payment = sign_with_window(0, 0, NORMAL, 1001..60_000);
    fixture.insert_new(&payment);
    fixture.time_ms = 2000;
    (0..5).for_each(|_| _ = fixture.commit_next_block(BLOCK_CAPACITY));
    assert!(!fixture.is_pending(&payment), "the payment is in none of five blocks");
}
