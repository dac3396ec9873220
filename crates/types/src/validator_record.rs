//! The public record that an operator hands to the others, to join a genesis or a validator set.

use std::num::NonZeroU16;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{
    ChainId, PublicKey, Signature, SignatureCheck, SignatureDomain, SigningKey, Validator,
    build_signed_bytes, encode_value, read_json_file,
};

const MAX_LABEL_BYTES: usize = 64;
/// The longest DNS name with a port.
const MAX_ADDRESS_BYTES: usize = 259;
/// A record precedes the genesis from which the chain ID is derived.
const RECORD_CHAIN_ID: ChainId = ChainId([0; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorRecord {
    pub name: String,
    pub public_key: PublicKey,
    pub region: String,
    /// The `host:port` that the other validators dial.
    pub peer_address: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub governance_key: Option<PublicKey>,
    /// The key had no intact vote log when it signed this record, so its node starts as after a lost disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_vote_log: bool,
    /// The signature of the other fields by `public_key`. It proves possession of the secret key.
    #[serde(with = "hex")]
    pub proof: [u8; 64],
}

#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error(
        "{field} {value:?}: expected 1 to {MAX_LABEL_BYTES} bytes, with no control character and no outer space"
    )]
    InvalidLabel { field: &'static str, value: String },
    #[error("expected host:port, found {0:?}")]
    InvalidAddress(String),
    #[error("proof is not a signature of these fields by {0}; a record cannot be edited, only signed again")]
    InvalidProof(PublicKey),
    #[error("the governance key {0} is the voting key or has small order")]
    InvalidGovernanceKey(PublicKey),
    #[error("validator record {path}: {reason}")]
    File { path: String, reason: String },
}

/// Accepts a socket address, or a host name with a port.
pub fn check_peer_address(address: &str) -> Result<(), RecordError> {
    let is_name_character = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        let is_name = !host.is_empty() && host.chars().all(is_name_character);
        port.parse::<NonZeroU16>().is_ok() && (is_name || address.parse::<std::net::SocketAddr>().is_ok())
    });
    let is_valid = is_valid && address.len() <= MAX_ADDRESS_BYTES;
    if is_valid { Ok(()) } else { Err(RecordError::InvalidAddress(address.to_owned())) }
}

/// Accepts a name that is safe to print in a table or a log.
pub fn check_label(field: &'static str, value: &str) -> Result<(), RecordError> {
    let is_valid = (1..=MAX_LABEL_BYTES).contains(&value.len())
        && value.trim() == value
        && !value.contains(char::is_control);
    if is_valid { Ok(()) } else { Err(RecordError::InvalidLabel { field, value: value.to_owned() }) }
}

impl ValidatorRecord {
    pub fn sign_fields(
        key: &SigningKey,
        name: String,
        region: String,
        peer_address: String,
    ) -> Result<Self, RecordError> {
        let public_key = key.get_public_key();
        Self {
            name,
            public_key,
            region,
            peer_address,
            governance_key: None,
            lacks_vote_log: false,
            proof: [0; 64],
        }
        .sign_record(key)
    }

    /// Replaces `proof`. `key` is the secret of `public_key`.
    pub fn sign_record(mut self, key: &SigningKey) -> Result<Self, RecordError> {
        self.proof =
            key.sign_message(SignatureDomain::ValidatorRecord, RECORD_CHAIN_ID, &self.encode_fields()).0;
        self.verify_fields().map(|()| self)
    }

    /// Reads a JSON file, and verifies it.
    pub fn read_file(path: &Path) -> Result<Self, RecordError> {
        let read_record = || -> Result<Self, Box<dyn std::error::Error>> {
            let record: Self = read_json_file(path)?;
            record.verify_fields()?;
            Ok(record)
        };
        read_record().map_err(|error| RecordError::File {
            path: path.display().to_string(),
            reason: error.to_string(),
        })
    }

    pub fn verify_fields(&self) -> Result<(), RecordError> {
        check_label("name", &self.name)?;
        check_label("region", &self.region)?;
        check_peer_address(&self.peer_address)?;
        if let Some(key) = self.governance_key.filter(|key| *key == self.public_key || key.is_small_order()) {
            return Err(RecordError::InvalidGovernanceKey(key));
        }
        let signed_bytes =
            build_signed_bytes(SignatureDomain::ValidatorRecord, RECORD_CHAIN_ID, &self.encode_fields());
        let check =
            SignatureCheck { public_key: self.public_key, signature: Signature(self.proof), signed_bytes };
        let is_valid = !self.public_key.is_small_order() && check.is_valid();
        if is_valid { Ok(()) } else { Err(RecordError::InvalidProof(self.public_key)) }
    }

    pub fn to_validator(&self) -> Validator {
        Validator {
            name: self.name.clone(),
            public_key: self.public_key,
            region: self.region.clone(),
            governance_key: self.governance_key,
        }
    }

    fn encode_fields(&self) -> Vec<u8> {
        let mut bytes = encode_value(&(self.to_validator(), &self.peer_address));
        bytes.extend(self.governance_key.iter().flat_map(|key| key.0));
        bytes.extend(self.lacks_vote_log.then_some(1));
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_covers_every_field() {
        let key = SigningKey::from_bytes([1; 32]);
        let record = ValidatorRecord::sign_fields(&key, "Zürich A".into(), "europe".into(), "[::1]:1".into());
        let edits: [fn(&mut ValidatorRecord); 7] = [
            |record| record.lacks_vote_log = true,
            |record| record.governance_key = Some(SigningKey::from_bytes([2; 32]).get_public_key()),
            |record| record.name.push('x'),
            |record| record.region.push('x'),
            |record| record.peer_address.push('0'),
            |record| record.public_key = SigningKey::from_bytes([2; 32]).get_public_key(),
            // ZIP-215 accepts the zero signature for this small-order key.
            |record| (record.public_key, record.proof) = (PublicKey([0; 32]), [0; 64]),
        ];
        for edit in edits {
            let mut edited = record.as_ref().unwrap().clone();
            edit(&mut edited);
            assert!(matches!(edited.verify_fields(), Err(RecordError::InvalidProof(_))), "{edited:?}");
        }
    }

    #[test]
    fn labels_and_addresses_are_checked() {
        for label in ["", " a", "a\nb", "\u{1b}[2J", &"a".repeat(MAX_LABEL_BYTES + 1)] {
            assert!(check_label("name", label).is_err(), "{label:?}");
        }
        for address in ["host", ":1", "host:0", "host:65536", "::1:5", "http://host:1", "a b:1"] {
            assert!(check_peer_address(address).is_err(), "{address:?}");
        }
    }
}
