//! Ed25519 under the ZIP-215 rules, which give single and batch verification the same verdict.

use std::borrow::Borrow;
use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::{VerificationKeyBytes, batch};
use serde::{Deserialize, Serialize};

use crate::ChainId;

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("jq");

/// An Ed25519 public key. Its text form is a bech32m string that starts with `jq1`.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct PublicKey(pub [u8; 32]);

/// An account is identified by the public key that owns it.
pub type Address = PublicKey;

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

/// The kind of a signed message. A signature of one kind is invalid for every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureDomain {
    Transaction,
    Proposal,
    Vote,
    ValidatorRecord,
    ValidatorChange,
    GossipBatch,
    ReadClaim,
    VoteExport,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid address {text:?}: {reason}")]
pub struct AddressError {
    text: String,
    reason: String,
}

/// One signature to verify. `signed_bytes` comes from [`build_signed_bytes`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SignatureCheck {
    pub public_key: PublicKey,
    pub signature: Signature,
    pub signed_bytes: Vec<u8>,
}

/// Returns `len(namespace) ‖ namespace ‖ message`, where the namespace is a domain tag and `chain_id`.
pub fn build_signed_bytes(domain: SignatureDomain, chain_id: ChainId, message: &[u8]) -> Vec<u8> {
    let tag: &[u8] = match domain {
        SignatureDomain::Transaction => b"jonquil/transaction",
        SignatureDomain::Proposal => b"jonquil/proposal",
        SignatureDomain::Vote => b"jonquil/vote",
        SignatureDomain::ValidatorRecord => b"jonquil/validator-record",
        SignatureDomain::ValidatorChange => b"jonquil/validator-change",
        SignatureDomain::GossipBatch => b"jonquil/gossip-batch",
        SignatureDomain::ReadClaim => b"jonquil/read-claim",
        SignatureDomain::VoteExport => b"jonquil/vote-export",
    };
    [&[(tag.len() + chain_id.0.len()) as u8], tag, &chain_id.0, message].concat()
}

impl SignatureCheck {
    pub fn is_valid(&self) -> bool {
        self.to_batch_item().verify_single().is_ok()
    }

    fn to_batch_item(&self) -> batch::Item {
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature.0);
        (VerificationKeyBytes::from(self.public_key.0), signature, &self.signed_bytes).into()
    }
}

/// Returns one verdict per check. A failed batch is verified singly, which is cheaper than bisection
/// when an attacker chooses the number of bad signatures.
pub fn verify_signatures(checks: &[SignatureCheck]) -> Vec<bool> {
    if checks.len() > 1 && is_valid_zebra_batch(checks) {
        return vec![true; checks.len()];
    }
    checks.iter().map(SignatureCheck::is_valid).collect()
}

pub(crate) fn is_valid_zebra_batch(checks: impl IntoIterator<Item: Borrow<SignatureCheck>>) -> bool {
    let mut verifier = batch::Verifier::new();
    checks.into_iter().for_each(|check| verifier.queue(check.borrow().to_batch_item()));
    verifier.verify(rand::rng()).is_ok()
}

impl SigningKey {
    pub fn generate_random() -> Self {
        Self::from_bytes(rand::random())
    }

    pub fn from_bytes(secret: [u8; 32]) -> Self {
        Self(secret.into())
    }

    /// Derives key number `index` of `role` from a public `seed`. For test networks only.
    pub fn derive_for_test(role: &str, seed: u64, index: u64) -> Self {
        Self::from_bytes(crate::testing::derive_secret(role, seed, index))
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    pub fn sign_message(&self, domain: SignatureDomain, chain_id: ChainId, message: &[u8]) -> Signature {
        Signature(self.0.sign(&build_signed_bytes(domain, chain_id, message)).to_bytes())
    }
}

/// The y coordinates of the eight small-order points, and the non-canonical encodings of 0 and 1.
const SMALL_ORDER_COORDINATES: [[u128; 2]; 7] = [
    [0, 0],
    [1, 0],
    [0xf098eff2_89f4c345_b027b2c2_8f95e826, 0x05fc536d_880238b1_3933c6d3_05acdfd5],
    [0x0f67100d_760b3cba_4fd84d3d_706a17c7, 0x7a03ac92_77fdc74e_c6cc392c_fa53202a],
    [u128::MAX - 19, u128::MAX >> 1],
    [u128::MAX - 18, u128::MAX >> 1],
    [u128::MAX - 17, u128::MAX >> 1],
];

impl PublicKey {
    /// Anyone can sign for a small-order key under ZIP-215, so it must not own an account or a vote.
    pub fn is_small_order(&self) -> bool {
        let (halves, _) = self.0.as_chunks::<16>();
        let coordinate = [u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1]) & (u128::MAX >> 1)];
        SMALL_ORDER_COORDINATES.contains(&coordinate)
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(formatter, ADDRESS_PREFIX, &self.0).map_err(|_| fmt::Error)
    }
}

impl FromStr for PublicKey {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let build_error = |reason: String| AddressError { text: text.chars().take(80).collect(), reason };
        let decoded = CheckedHrpstring::new::<Bech32m>(text).map_err(|error| {
            build_error(format!(
                "{error}; expected 61 characters that begin with jq1 and end with a valid checksum"
            ))
        })?;
        if decoded.hrp() != ADDRESS_PREFIX {
            return Err(build_error(format!("expected the prefix {ADDRESS_PREFIX}")));
        }
        // The last data character has four padding bits. Ignoring them would give each address 16 spellings.
        decoded.validate_segwit_padding().map_err(|error| build_error(error.to_string()))?;
        let bytes: Vec<u8> = decoded.byte_iter().collect();
        let byte_count = bytes.len();
        bytes.try_into().map(Self).map_err(|_| build_error(format!("expected 32 bytes, found {byte_count}")))
    }
}

impl From<PublicKey> for String {
    fn from(public_key: PublicKey) -> Self {
        public_key.to_string()
    }
}

impl TryFrom<String> for PublicKey {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..4]))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey({})", self.get_public_key())
    }
}
