//! `BlockNonces` against the full decoder.

use std::time::Duration;

use jonquil_types::testing::sign_transaction;
use jonquil_types::{Block, BlockMetadata, BlockNonces, BlockPosition, ChainId, Timestamp, encode_value};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);

/// The transactions differ in size and in `expires_at`.
fn build_block(transaction_count: u64) -> Block {
    let build_transaction = |index| {
        let (time, payload) = (START_TIME + Duration::from_secs(index), vec![7; index as usize * 3]);
        sign_transaction(ChainId::default(), index % 5, index, time, &payload)
    };
    let transactions = (0..transaction_count).map(build_transaction).collect();
    Block::new(BlockPosition::default(), BlockMetadata::default(), transactions)
}

#[test]
fn nonces_are_those_of_the_transactions_that_expire_after_the_time() {
    for transaction_count in [0, 1, 63, 64, 65, 130] {
        let block = build_block(transaction_count);
        let all_nonces: Vec<_> = block
            .get_transactions()
            .iter()
            .map(|it| (it.get_nonce_key(), it.get_window().expires_at))
            .collect();
        for first_index in 0..=all_nonces.len() {
            let time = first_index.checked_sub(1).map_or(Timestamp(0), |index| all_nonces[index].1);
            let decoded = BlockNonces::decode_block(&encode_value(&block), time).unwrap();
            assert_eq!(
                (&decoded.header, &decoded.nonces[..]),
                (block.get_header(), &all_nonces[first_index..])
            );
        }
    }
}

#[test]
fn changed_or_resized_encoding_is_an_error_or_has_another_header() {
    let block = build_block(3);
    let bytes = encode_value(&block);
    let is_accepted = |bytes: &[u8]| {
        BlockNonces::decode_block(bytes, Timestamp(u64::MAX)).is_ok_and(|it| it.header == *block.get_header())
    };
    assert!(is_accepted(&bytes));
    assert!(!is_accepted(&[&bytes[..], &[0]].concat()));
    for index in 0..bytes.len() {
        let mut changed_bytes = bytes.clone();
        changed_bytes[index] ^= 0xff;
        assert!(!is_accepted(&changed_bytes), "byte {index} is not covered");
        assert!(!is_accepted(&bytes[..index]), "a prefix of {index} bytes is accepted");
    }
}
