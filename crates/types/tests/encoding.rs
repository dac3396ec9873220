use std::time::Duration;

use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::merkle::{MerkleTree, verify_proof};
use jonquil_types::testing::{build_genesis, sign_certificate, sign_transaction};
use jonquil_types::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const CHAIN_ID: ChainId = ChainId([7; 32]);

fn build_block(transaction_count: u64) -> Block {
    let transactions =
        (0..transaction_count).map(|nonce| sign_transaction(CHAIN_ID, 0, nonce, Timestamp(0), b"x"));
    Block::new(BlockPosition::default(), BlockMetadata::default(), transactions.collect())
}

#[test]
fn forged_signature_fails_alone_in_its_batch() {
    let mut transactions = build_block(5).get_transactions().to_vec();
    transactions[2] = sign_transaction(ChainId([8; 32]), 0, 2, Timestamp(0), b"x");
    let verdicts: Vec<_> = verify_transactions(CHAIN_ID, transactions).iter().map(Result::is_ok).collect();
    assert_eq!(verdicts, [true, true, false, true, true]);
}

#[test]
fn malformed_transaction_names_its_defect() {
    let valid = sign_transaction(CHAIN_ID, 0, 0, Timestamp(0), b"").as_bytes().to_vec();
    let overwrite = |offset: usize, bytes: &[u8]| {
        let mut modified = valid.clone();
        modified[offset..offset + bytes.len()].copy_from_slice(bytes);
        modified
    };
    let cases = [
        (valid[1..].to_vec(), TransactionError::Truncated(valid.len() - 1)),
        (vec![1; MAX_TRANSACTION_BYTES + 1], TransactionError::Oversized(MAX_TRANSACTION_BYTES + 1)),
        (overwrite(0, &[3]), TransactionError::UnsupportedVersion(3)),
        (overwrite(1, &[0; 32]), TransactionError::SmallOrderSigner),
        (overwrite(49, &0u64.to_le_bytes()), TransactionError::InvalidWindow),
        (overwrite(49, &120_000_001u64.to_le_bytes()), TransactionError::InvalidWindow),
    ];
    for (bytes, expected) in cases {
        assert_eq!(Transaction::from_bytes(&bytes), Err(expected));
    }
}

#[test]
fn certificate_needs_more_than_two_thirds_of_distinct_validators() {
    let committee = build_genesis(0, 6, Duration::ZERO, Hash::default()).to_committee();
    let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(None) };
    let sign_with = |signers: &[u16]| {
        sign_certificate(0, committee.chain_id, vote, signers.iter().copied().map(ValidatorIndex))
    };
    let verify_with = |signers: &[u16]| sign_with(signers).verify_quorum(&committee);
    assert_eq!(verify_with(&[0, 1, 2, 3, 5]), Ok(()));
    assert_eq!(verify_with(&[0, 1, 2, 3]), Err(CertificateError::NoQuorum { signer_count: 4, quorum: 5 }));
    assert_eq!(verify_with(&[0, 1, 2, 3, 3]), Err(CertificateError::UnorderedSigners));
    assert_eq!(verify_with(&[0, 1, 2, 3, 6]), Err(CertificateError::UnknownSigner(ValidatorIndex(6))));
    let relabelled = Certificate { vote: Vote { round: Round(1), ..vote }, ..sign_with(&[0, 1, 2, 3, 4]) };
    assert_eq!(relabelled.verify_quorum(&committee), Err(CertificateError::InvalidSignature));
}

#[test]
fn fragments_must_be_cut_at_the_fixed_boundaries() {
    let block = build_block(70);
    let assemble_at = |boundary: usize| {
        let (left, right) = block.get_transactions().split_at(boundary);
        let fragments = vec![Fragment::new(left.to_vec()), Fragment::new(right.to_vec())];
        Block::from_fragments(block.get_header(), BlockMetadata::default(), fragments)
    };
    assert_eq!(assemble_at(64).as_ref(), Ok(&block));
    assert_eq!(assemble_at(63), Err(BlockError::HeaderMismatch));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn block_with_a_flipped_bit_does_not_decode_to_the_same_id(count in 0u64..70, bit: prop::sample::Index) {
        let block = build_block(count);
        let mut bytes = encode_value(&block);
        prop_assert_eq!(&borsh::from_slice::<Block>(&bytes).unwrap(), &block);
        let bit = bit.index(bytes.len() * 8);
        bytes[bit / 8] ^= 1 << (bit % 8);
        prop_assert_ne!(borsh::from_slice::<Block>(&bytes).ok().map(|it| it.get_id()), Some(block.get_id()));
    }

    #[test]
    fn merkle_proof_binds_each_leaf_to_its_index(selection in prop::collection::vec(any::<bool>(), 1..70)) {
        let get_leaf = |index: usize| hash_value("leaf", &(index as u64));
        let count = selection.len();
        let tree = MerkleTree::new((0..count).map(get_leaf).collect());
        let indexes: Vec<_> = (0..count).filter(|index| selection[*index] || *index == count - 1).collect();
        let proof = tree.build_proof(&indexes).unwrap();
        let leaves: Vec<_> = indexes.iter().map(|index| (*index, get_leaf(*index))).collect();
        prop_assert!(verify_proof(tree.get_root(), count, leaves.clone(), &proof));
        prop_assert!(!verify_proof(tree.get_root(), count + 1, leaves.clone(), &proof));
        let shifted = leaves.iter().map(|(index, leaf)| (index ^ 1, *leaf)).collect();
        prop_assert!(!verify_proof(tree.get_root(), count, shifted, &proof));
    }

    #[test]
    fn address_text_round_trips_in_either_case(bytes: [u8; 32]) {
        let text = PublicKey(bytes).to_string();
        prop_assert_eq!(text.to_uppercase().parse::<Address>().unwrap(), PublicKey(bytes));
        prop_assert!(text[..text.len() - 1].parse::<Address>().is_err());
    }
}
