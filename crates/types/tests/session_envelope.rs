//! The envelope of a version 2 transaction.

use std::time::Duration;

use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::testing::sign_transaction;
use jonquil_types::*;

const CHAIN_ID: ChainId = ChainId([1; 32]);
const VALID_FROM: Timestamp = Timestamp(1 << 40);

fn sign_after(after: Option<Timestamp>, payload: &[u8]) -> Result<Transaction, TransactionError> {
    let window = ValidityWindow { valid_from: VALID_FROM, expires_at: VALID_FROM + Duration::from_secs(1) };
    let position = SessionPosition { session_id: 7, after };
    Transaction::sign_in_session(&testing::derive_account_key(0, 0), CHAIN_ID, position, window, payload)
}

#[test]
fn fields_round_trip_and_the_signature_covers_after() {
    for after in
        [None, Some(Timestamp(VALID_FROM.0 - 1)), Some(Timestamp(VALID_FROM.0 - u64::from(u32::MAX)))]
    {
        let transaction = sign_after(after, b"payload").unwrap();
        assert_eq!(transaction.get_session_position(), Some(SessionPosition { session_id: 7, after }));
        assert_eq!(transaction.get_payload(), b"payload");
        assert_eq!(transaction.get_replay_expiry(), VALID_FROM + MAX_VALIDITY_WINDOW);

        let mut bytes = transaction.as_bytes().to_vec();
        bytes[57] ^= 2;
        let altered = Transaction::from_bytes(&bytes).unwrap();
        assert_ne!(altered.get_session_position(), transaction.get_session_position());
        let results = verify_transactions(CHAIN_ID, vec![transaction, altered]);
        assert!(results[0].is_ok() && results[1].is_err());
    }
}

#[test]
fn after_must_precede_valid_from_within_the_offset_range() {
    for after in [VALID_FROM.0, VALID_FROM.0 + 1, VALID_FROM.0 - (1 << 32)] {
        assert_eq!(sign_after(Some(Timestamp(after)), b""), Err(TransactionError::InvalidAfter));
    }
    let mut bytes = sign_after(Some(Timestamp(VALID_FROM.0 - 9)), b"").unwrap().as_bytes().to_vec();
    bytes[41..57].copy_from_slice(&encode_value(&(5_u64, 6_u64)));
    assert_eq!(Transaction::from_bytes(&bytes), Err(TransactionError::InvalidAfter));
}

#[test]
fn only_an_empty_version_2_payload_is_a_skip() {
    let skip = sign_after(None, b"").unwrap();
    assert!(skip.is_skip() && !sign_after(None, &[0]).unwrap().is_skip());
    for payload in [&[][..], &[0; 4]] {
        assert!(!sign_transaction(CHAIN_ID, 0, 7, VALID_FROM, payload).is_skip());
    }
    for size in TRANSACTION_ENVELOPE_BYTES..SESSION_ENVELOPE_BYTES {
        assert_eq!(Transaction::from_bytes(&skip.as_bytes()[..size]), Err(TransactionError::Truncated(size)));
    }
}

#[test]
fn session_key_differs_from_the_key_of_an_equal_nonce() {
    let transaction = sign_after(None, b"payload").unwrap();
    let independent = sign_transaction(CHAIN_ID, 0, 7, VALID_FROM, b"payload");
    assert_eq!(transaction.get_nonce_key(), NonceKey::from_session(transaction.get_signer(), 7));
    assert_eq!(independent.get_nonce_key(), NonceKey::from_nonce(transaction.get_signer(), 7));
    assert_ne!(transaction.get_nonce_key(), independent.get_nonce_key());
    assert_eq!(independent.get_session_position(), None);
}
