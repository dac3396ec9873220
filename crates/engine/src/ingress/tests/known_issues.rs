//! Expected failures for the README's known issues. Each asserts the correct behaviour.

use super::*;

const NEW: Result<Inserted, Refusal> = Ok(Inserted::New);

/// Known issue: each client address gets a turn, and addresses cost nothing.
#[test]
#[should_panic(expected = "the flood of 200 addresses has taken the credit")]
fn flood_from_many_addresses_leaves_credit_to_a_payment() {
    for address_count in [1, 200] {
        let mut fixture = Fixture::new(10);
        let flood = Vec::from_iter((1..=200).flat_map(|account| sign_payloads(account, 0..1, b"")));
        for (index, call) in (0..).zip(flood.chunks(1)) {
            fixture.submitter.client = ClientId::from_address_hash(2 + index % address_count);
            fixture.submit_transactions(call);
        }
        fixture.submitter.client = OTHER_CLIENT;
        let result = fixture.submit_payment_during(&flood);
        assert_eq!(result, NEW, "the flood of {address_count} addresses has taken the credit");
    }
}

/// Known issue: only a transaction in a block pays, and a window of 1 µs misses almost every block.
#[test]
#[should_panic(expected = "the pool has accepted a transaction that will pay no fee")]
fn transaction_whose_window_misses_the_blocks_is_refused() {
    let (mut fixture, valid_from) = (Fixture::new(10), Timestamp(60_000_000));
    fixture.ingress.mempool.set_fee(1);
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_micros(1) };
    let key = testing::derive_account_key(0, 0);
    let transaction = Transaction::sign_payload(&key, ChainId::default(), 0, window, b"").unwrap();
    let token = fixture.submit_transactions(&[transaction]);
    assert_ne!(fixture.answers[&token], [NEW], "the pool has accepted a transaction that will pay no fee");
}
