//! The ZIP-215 and RFC 8032 cases get one verdict on every verification path.

mod cases;
mod paths;

use curve25519_dalek::Scalar;
use hex::FromHex;
use jonquil_types::testing::sign_transaction;
use jonquil_types::*;

use crate::cases::*;

const VERIFIERS: [TransactionVerifier; 3] =
    [TransactionVerifier::Zebra, TransactionVerifier::Avx2, TransactionVerifier::Commonware];

/// Tests 1 to 3 of RFC 8032, section 7.1: secret key, public key, message, signature.
const RFC_8032_VECTORS: [[&str; 4]; 3] = [
    [
        "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
        "",
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155\
         5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
    ],
    [
        "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
        "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
        "72",
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da\
         085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
    ],
    [
        "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
        "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
        "af82",
        "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac\
         18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a",
    ],
];

fn build_test_message() -> Vec<u8> {
    build_signed_bytes(SignatureDomain::Transaction, ChainId([1; 32]), b"Zcash")
}

fn build_ordinary_check() -> SignatureCheck {
    let key = SigningKey::from_bytes([1; 32]);
    let signature = key.sign_message(SignatureDomain::Transaction, ChainId([1; 32]), b"Zcash");
    SignatureCheck { public_key: key.get_public_key(), signature, signed_bytes: build_test_message() }
}

/// Verifies each check singly, in a batch with ordinary signatures, and in one batch with all others.
fn assert_verdicts(cases: &[(SignatureCheck, bool)]) {
    let ordinary = build_ordinary_check();
    for (check, is_valid) in cases {
        assert_eq!(check.is_valid(), *is_valid, "{check:?}");
        assert_eq!(verify_signatures(std::slice::from_ref(check)), [*is_valid], "{check:?}");
        for verifier in VERIFIERS {
            let verdicts = verifier.verify_signatures(&[check.clone(), ordinary.clone(), ordinary.clone()]);
            assert_eq!(verdicts, [*is_valid, true, true], "{verifier:?}, {check:?}");
        }
    }
    let (checks, expected): (Vec<_>, Vec<_>) = cases.iter().cloned().unzip();
    VERIFIERS.iter().for_each(|verifier| assert_eq!(verifier.verify_signatures(&checks), expected));
}

/// A failed batch falls back to single verification, which would hide a batch verifier that is too strict.
fn assert_batch_verifiers_agree(cases: &[(SignatureCheck, bool)]) {
    for (check, is_valid) in cases {
        for verifier in VERIFIERS {
            assert_eq!(
                verifier.is_valid_batch(std::slice::from_ref(check)),
                *is_valid,
                "{verifier:?}, {check:?}"
            );
        }
    }
}

#[test]
fn forgeries_whose_errors_cancel_are_found_in_a_large_batch() {
    for forged_indexes in [[0, 1], [63, 64], [130, 257]] {
        let mut checks = vec![build_ordinary_check(); 258];
        for (index, error) in forged_indexes.into_iter().zip([Scalar::ONE, -Scalar::ONE]) {
            let response = checks[index].signature.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        }
        let expected = Vec::from_iter((0..checks.len()).map(|index| !forged_indexes.contains(&index)));
        VERIFIERS.iter().for_each(|verifier| assert_eq!(verifier.verify_signatures(&checks), expected));
    }
}

fn list_small_order_checks(response: [u8; 32], is_valid: bool) -> Vec<(SignatureCheck, bool)> {
    let encodings = list_small_order_encodings();
    let build_check = |key, commitment| SignatureCheck {
        public_key: PublicKey(key),
        signature: build_signature(commitment, response),
        signed_bytes: build_test_message(),
    };
    let pairs = encodings.iter().flat_map(|key| encodings.iter().map(move |commitment| (*key, *commitment)));
    pairs.map(|(key, commitment)| (build_check(key, commitment), is_valid)).collect()
}

#[test]
fn all_196_small_order_pairs_are_valid() {
    let cases = list_small_order_checks([0; 32], true);
    assert_eq!(cases.len(), 196);
    assert_verdicts(&cases);
    assert_batch_verifiers_agree(&cases);
}

#[test]
fn small_order_pairs_with_a_non_canonical_s_are_invalid() {
    let cases = list_small_order_checks(add_group_order(Scalar::ZERO, 1), false);
    assert_verdicts(&cases);
    assert_batch_verifiers_agree(&cases);
}

#[test]
fn mixed_order_keys_get_the_verdicts_of_zip_215() {
    let mut cases = Vec::new();
    for key in list_test_keys() {
        for Case { signature, is_valid, .. } in key.list_cases(&build_test_message()) {
            cases.push((
                SignatureCheck { public_key: key.public_key, signature, signed_bytes: build_test_message() },
                is_valid,
            ));
        }
    }
    cases.push((
        SignatureCheck { public_key: PublicKey(find_off_curve_encoding()), ..build_ordinary_check() },
        false,
    ));
    assert_verdicts(&cases);
    assert_batch_verifiers_agree(&cases);
}

#[test]
fn rfc_8032_vectors_are_valid_and_every_flipped_byte_is_invalid() {
    for [secret, public_key, message, signature] in RFC_8032_VECTORS {
        let check = SignatureCheck {
            public_key: PublicKey(FromHex::from_hex(public_key).unwrap()),
            signature: Signature(FromHex::from_hex(signature).unwrap()),
            signed_bytes: hex::decode(message).unwrap(),
        };
        assert_eq!(
            SigningKey::from_bytes(FromHex::from_hex(secret).unwrap()).get_public_key(),
            check.public_key
        );
        let mut cases = vec![(check.clone(), true)];
        for index in 0..64 {
            let mut forged = check.clone();
            forged.signature.0[index] ^= 1 << (index % 8);
            cases.push((forged, false));
        }
        assert_verdicts(&cases);
    }
}

#[test]
fn is_small_order_agrees_with_the_curve_library() {
    let small_order = list_small_order_encodings();
    let mut encodings = [list_unreduced_encodings(), small_order.clone()].concat();
    for (mut encoding, bit) in small_order.iter().flat_map(|encoding| (0..256).map(|bit| (*encoding, bit))) {
        encoding[bit / 8] ^= 1 << (bit % 8);
        encodings.push(encoding);
    }
    encodings.extend(list_test_keys().map(|key| key.public_key.0));
    for encoding in encodings {
        let expected = decode_point(encoding).is_some_and(|point| point.is_small_order());
        assert_eq!(PublicKey(encoding).is_small_order(), expected, "{}", hex::encode(encoding));
    }
}

#[test]
fn small_order_keys_cannot_sign_transactions_or_be_validators() {
    for encoding in list_small_order_encodings() {
        let mut bytes = sign_transaction(ChainId::default(), 0, 0, Timestamp(0), b"").as_bytes().to_vec();
        bytes[1..33].copy_from_slice(&encoding);
        assert_eq!(Transaction::from_bytes(&bytes), Err(TransactionError::SmallOrderSigner));
        let prefixed = [&(bytes.len() as u16).to_le_bytes()[..], &bytes].concat();
        assert!(borsh::from_slice::<Transaction>(&prefixed).unwrap_err().to_string().contains("small-order"));

        let public_key = PublicKey(encoding);
        let validators = vec![Validator {
            name: "name".into(),
            public_key,
            region: "region".into(),
            governance_key: None,
        }];
        let json = serde_json::to_string(&validators).unwrap();
        assert_eq!(ValidatorSet::try_from(validators), Err(ValidatorSetError::SmallOrderKey(public_key)));
        assert!(serde_json::from_str::<ValidatorSet>(&json).unwrap_err().to_string().contains("small order"));
    }
}
