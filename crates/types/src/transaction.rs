//! The signed transaction envelope. Its payload belongs to the application.
//!
//! Encoding: `version (1) ‖ signer (32) ‖ nonce (8) ‖ valid_from (8) ‖ expires_at (8) ‖ payload ‖
//! signature (64)`, with little-endian integers. The signature covers all that precedes it.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_TRANSACTION_BYTES, MAX_VALIDITY_WINDOW};
use crate::{
    Address, ChainId, PublicKey, Signature, SignatureCheck, SignatureDomain, SigningKey, Timestamp,
    TransactionId, TransactionVerifier, build_signed_bytes, hash_messages, hash_parts,
};

const FORMAT_VERSION: u8 = 1;
const SIGNATURE_BYTES: usize = 64;
const NONCE_KEY_OFFSET: usize = 32;
const ENCODING_OFFSET: usize = NONCE_KEY_OFFSET + 16;
const SIGNER_OFFSET: usize = ENCODING_OFFSET + 1;
const NONCE_OFFSET: usize = SIGNER_OFFSET + 32;
const VALID_FROM_OFFSET: usize = NONCE_OFFSET + 8;
const EXPIRES_AT_OFFSET: usize = VALID_FROM_OFFSET + 8;
const PAYLOAD_OFFSET: usize = EXPIRES_AT_OFFSET + 8;
/// Size of a transaction with an empty payload.
pub const TRANSACTION_ENVELOPE_BYTES: usize = PAYLOAD_OFFSET - ENCODING_OFFSET + SIGNATURE_BYTES;

/// A well-formed transaction whose signature is not yet verified.
///
/// One shared allocation holds `ID ‖ nonce key ‖ encoding`, so a clone copies a pointer and nothing
/// is hashed twice.
#[derive(Clone)]
pub struct Transaction(Arc<[u8]>);

/// A transaction whose signature this process has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedTransaction(Transaction);

/// 128-bit digest of `(signer, nonce)`: the unit of replay protection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NonceKey(pub [u8; 16]);

/// A block may include a transaction when `valid_from <= block time < expires_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValidityWindow {
    pub valid_from: Timestamp,
    pub expires_at: Timestamp,
}

/// Proposer policy: `High` goes ahead of other accounts' `Normal` transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    High,
    Normal,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error("transaction of {0} bytes is shorter than the {TRANSACTION_ENVELOPE_BYTES}-byte envelope")]
    Truncated(usize),
    #[error("transaction of {0} bytes exceeds the limit of {MAX_TRANSACTION_BYTES} bytes")]
    Oversized(usize),
    #[error("unsupported transaction format version {0}")]
    UnsupportedVersion(u8),
    #[error("expires_at must be after valid_from by at most {MAX_VALIDITY_WINDOW:?}")]
    InvalidWindow,
    #[error("the signer is a small-order key, which cannot own an account")]
    SmallOrderSigner,
    #[error("the signature is invalid for this signer and chain")]
    InvalidSignature,
}

impl NonceKey {
    pub fn from_nonce(signer: Address, nonce: u64) -> Self {
        Self::from_digest(hash_parts(&[&signer.0, &nonce.to_le_bytes()]))
    }

    fn from_digest(digest: crate::Hash) -> Self {
        Self(digest.0.as_chunks().0[0])
    }
}

impl ValidityWindow {
    pub fn contains_time(&self, time: Timestamp) -> bool {
        (self.valid_from..self.expires_at).contains(&time)
    }
}

impl Transaction {
    pub fn sign_payload(
        key: &SigningKey,
        chain_id: ChainId,
        nonce: u64,
        window: ValidityWindow,
        payload: &[u8],
    ) -> Result<Self, TransactionError> {
        let sign_message = |message: &[u8]| key.sign_message(SignatureDomain::Transaction, chain_id, message);
        Self::sign_externally(key.get_public_key(), nonce, window, payload, sign_message)
    }

    /// `sign_message` must sign as [`SigningKey::sign_message`] does with `SignatureDomain::Transaction`.
    pub fn sign_externally(
        signer: Address,
        nonce: u64,
        window: ValidityWindow,
        payload: &[u8],
        sign_message: impl FnOnce(&[u8]) -> Signature,
    ) -> Result<Self, TransactionError> {
        let fields = (FORMAT_VERSION, signer, nonce, window.valid_from, window.expires_at);
        let mut bytes = crate::encode_value(&fields);
        bytes.extend_from_slice(payload);
        let signature = sign_message(&bytes);
        bytes.extend_from_slice(&signature.0);
        Self::from_bytes(&bytes)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, TransactionError> {
        let mut buffer = allocate_buffer(bytes.len())?;
        get_unique_bytes(&mut buffer)[ENCODING_OFFSET..].copy_from_slice(bytes);
        Self::from_buffer(buffer)
    }

    fn from_buffer(buffer: Arc<[u8]>) -> Result<Self, TransactionError> {
        let encoding = &buffer[ENCODING_OFFSET..];
        let (id, nonce_key) = (hash_parts(&[encoding]), compute_nonce_key(encoding));
        Self::from_hashed_buffer(buffer, id, nonce_key)
    }

    fn from_hashed_buffer(
        mut buffer: Arc<[u8]>,
        id: crate::Hash,
        nonce_key: NonceKey,
    ) -> Result<Self, TransactionError> {
        let bytes = get_unique_bytes(&mut buffer);
        bytes[..NONCE_KEY_OFFSET].copy_from_slice(&id.0);
        bytes[NONCE_KEY_OFFSET..ENCODING_OFFSET].copy_from_slice(&nonce_key.0);
        let transaction = Self(buffer);
        let window = transaction.get_window();
        let window_length = window.expires_at - window.valid_from;
        match transaction.0[ENCODING_OFFSET] {
            FORMAT_VERSION if window_length.is_zero() || window_length > MAX_VALIDITY_WINDOW => {
                Err(TransactionError::InvalidWindow)
            }
            FORMAT_VERSION if transaction.get_signer().is_small_order() => {
                Err(TransactionError::SmallOrderSigner)
            }
            FORMAT_VERSION => Ok(transaction),
            version => Err(TransactionError::UnsupportedVersion(version)),
        }
    }

    #[inline]
    fn read_field<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        *self.0[offset..].first_chunk().expect("the constructor checked the envelope length")
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0[ENCODING_OFFSET..]
    }

    /// Starts to load the ID, the signer and the first 64 bytes of the payload into the processor's caches.
    #[inline]
    pub fn prefetch_header(&self) {
        for offset in (0..PAYLOAD_OFFSET + 128).step_by(64) {
            prefetch_index::prefetch_index(&*self.0, offset);
        }
    }

    /// Like [`Self::prefetch_header`], for a caller that does not read the payload.
    #[inline]
    pub fn prefetch_envelope(&self) {
        for offset in [0, 64, PAYLOAD_OFFSET - 1] {
            prefetch_index::prefetch_index(&*self.0, offset);
        }
    }

    #[inline]
    pub fn get_size(&self) -> usize {
        self.0.len() - ENCODING_OFFSET
    }

    #[inline]
    pub fn get_id(&self) -> TransactionId {
        TransactionId(self.read_field(0))
    }

    #[inline]
    pub fn get_nonce_key(&self) -> NonceKey {
        NonceKey(self.read_field(NONCE_KEY_OFFSET))
    }

    #[inline]
    pub fn get_signer(&self) -> Address {
        PublicKey(self.read_field(SIGNER_OFFSET))
    }

    #[inline]
    pub fn get_nonce(&self) -> u64 {
        u64::from_le_bytes(self.read_field(NONCE_OFFSET))
    }

    #[inline]
    pub fn get_window(&self) -> ValidityWindow {
        let read_time = |offset| Timestamp(u64::from_le_bytes(self.read_field(offset)));
        ValidityWindow { valid_from: read_time(VALID_FROM_OFFSET), expires_at: read_time(EXPIRES_AT_OFFSET) }
    }

    #[inline]
    pub fn get_payload(&self) -> &[u8] {
        &self.0[PAYLOAD_OFFSET..self.0.len() - SIGNATURE_BYTES]
    }

    pub(crate) fn apply_verdict(self, is_valid: bool) -> Result<VerifiedTransaction, TransactionId> {
        if is_valid { Ok(VerifiedTransaction(self)) } else { Err(self.get_id()) }
    }

    /// Returns the signed message and its signature.
    pub(crate) fn split_signature(&self) -> (&[u8], Signature) {
        let signature_offset = self.0.len() - SIGNATURE_BYTES;
        (&self.0[ENCODING_OFFSET..signature_offset], Signature(self.read_field(signature_offset)))
    }

    pub(crate) fn build_signature_check(&self, chain_id: ChainId) -> SignatureCheck {
        let (message, signature) = self.split_signature();
        SignatureCheck {
            public_key: self.get_signer(),
            signature,
            signed_bytes: build_signed_bytes(SignatureDomain::Transaction, chain_id, message),
        }
    }
}

fn check_size(size: usize) -> Result<(), TransactionError> {
    match size {
        ..TRANSACTION_ENVELOPE_BYTES => Err(TransactionError::Truncated(size)),
        TRANSACTION_ENVELOPE_BYTES..=MAX_TRANSACTION_BYTES => Ok(()),
        _ => Err(TransactionError::Oversized(size)),
    }
}

fn allocate_buffer(size: usize) -> Result<Arc<[u8]>, TransactionError> {
    check_size(size)?;
    Ok(std::iter::repeat_n(0, ENCODING_OFFSET + size).collect())
}

/// `encoding` has passed `check_size`.
fn get_signer_and_nonce(encoding: &[u8]) -> &[u8] {
    &encoding[SIGNER_OFFSET - ENCODING_OFFSET..VALID_FROM_OFFSET - ENCODING_OFFSET]
}

fn compute_nonce_key(encoding: &[u8]) -> NonceKey {
    NonceKey::from_digest(hash_parts(&[get_signer_and_nonce(encoding)]))
}

/// Returns the nonce key and the `expires_at` of an encoded transaction, unless it has expired at `time`.
pub(crate) fn read_open_nonce(
    encoding: &[u8],
    time: Timestamp,
) -> Result<Option<(NonceKey, Timestamp)>, TransactionError> {
    check_size(encoding.len())?;
    let expires_at =
        Timestamp(u64::from_le_bytes(encoding[EXPIRES_AT_OFFSET - ENCODING_OFFSET..].as_chunks().0[0]));
    Ok((expires_at > time).then(|| (compute_nonce_key(encoding), expires_at)))
}

fn get_unique_bytes(buffer: &mut Arc<[u8]>) -> &mut [u8] {
    Arc::get_mut(buffer).expect("a buffer under construction has one owner")
}

/// [`TransactionVerifier::verify_transactions`] with the default verifier.
pub fn verify_transactions(
    chain_id: ChainId,
    transactions: Vec<Transaction>,
) -> Vec<Result<VerifiedTransaction, TransactionId>> {
    TransactionVerifier::default().verify_transactions(chain_id, transactions)
}

impl TransactionVerifier {
    /// Verifies the signatures as one batch. Each result is the transaction, or its ID if forged.
    pub fn verify_transactions(
        self,
        chain_id: ChainId,
        transactions: Vec<Transaction>,
    ) -> Vec<Result<VerifiedTransaction, TransactionId>> {
        let verdicts = self.compute_verdicts(chain_id, &Vec::from_iter(&transactions));
        transactions.into_iter().zip(verdicts).map(|(item, is_valid)| item.apply_verdict(is_valid)).collect()
    }
}

impl VerifiedTransaction {
    pub fn into_inner(self) -> Transaction {
        self.0
    }
}

impl Deref for VerifiedTransaction {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.0
    }
}

impl std::borrow::Borrow<Transaction> for VerifiedTransaction {
    fn borrow(&self) -> &Transaction {
        &self.0
    }
}

impl PartialEq for Transaction {
    fn eq(&self, other: &Self) -> bool {
        self.get_id() == other.get_id()
    }
}

impl Eq for Transaction {}

impl std::fmt::Debug for Transaction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Transaction({:?})", self.get_id())
    }
}

/// Inside other values a transaction has a 16-bit length prefix.
impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.get_size() as u16).serialize(writer)?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_buffer(read_buffer(reader)?).map_err(io::Error::other)
    }
}

fn read_buffer(reader: &mut impl io::Read) -> io::Result<Arc<[u8]>> {
    let mut buffer = allocate_buffer(u16::deserialize_reader(reader)?.into()).map_err(io::Error::other)?;
    reader.read_exact(&mut get_unique_bytes(&mut buffer)[ENCODING_OFFSET..])?;
    Ok(buffer)
}

/// Decodes a `Vec<Transaction>` as Borsh does, but hashes the transactions in parallel SIMD lanes.
pub fn deserialize_transactions<R: io::Read>(reader: &mut R) -> io::Result<Vec<Transaction>> {
    // Enough to fill the lanes with encodings of equal length, and few enough to stay in the cache.
    const CHUNK_LENGTH: usize = 256;
    let count = u32::deserialize_reader(reader)? as usize;
    let (mut transactions, mut buffers) = (Vec::new(), Vec::with_capacity(count.min(CHUNK_LENGTH)));
    while transactions.len() < count {
        for _ in 0..CHUNK_LENGTH.min(count - transactions.len()) {
            buffers.push(read_buffer(reader)?);
        }
        let encodings = buffers.iter().map(|buffer| &buffer[ENCODING_OFFSET..]);
        let (ids, digests) =
            (hash_messages(encodings.clone()), hash_messages(encodings.map(get_signer_and_nonce)));
        transactions.reserve(buffers.len());
        for ((buffer, id), digest) in buffers.drain(..).zip(ids).zip(digests) {
            let transaction = Transaction::from_hashed_buffer(buffer, id, NonceKey::from_digest(digest));
            transactions.push(transaction.map_err(io::Error::other)?);
        }
    }
    Ok(transactions)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::sign_transaction;

    #[test]
    fn list_decoder_agrees_with_borsh() {
        let list_buffers = |result: io::Result<Vec<Transaction>>| {
            result.ok().map(|transactions| Vec::from_iter(transactions.into_iter().map(|item| item.0)))
        };
        let compare_decoders = |bytes: &[u8]| {
            let actual = list_buffers(deserialize_transactions(&mut &*bytes));
            assert_eq!(actual, list_buffers(Vec::deserialize_reader(&mut &*bytes)));
            actual.map(|buffers| buffers.len())
        };
        let sign_nonce = |nonce: u64| {
            sign_transaction(
                ChainId::default(),
                nonce % 3,
                nonce,
                Timestamp(0),
                &vec![1; nonce as usize * 37 % 200],
            )
        };
        let transactions = Vec::from_iter((0..600).map(sign_nonce));
        for count in [0, 1, 8, 17, 256, 600] {
            assert_eq!(compare_decoders(&crate::encode_value(&transactions[..count])), Some(count));
        }
        let mut bytes = crate::encode_value(&transactions[..9]);
        for offset in 0..bytes.len() {
            assert_eq!(compare_decoders(&bytes[..offset]), None);
            bytes[offset] ^= 0xff;
            compare_decoders(&bytes);
            bytes[offset] ^= 0xff;
        }
    }
}
