//! The signed transaction envelope. Its payload belongs to the application.
//!
//! Version 1 is independent of every other transaction: `version (1) ‖ signer (32) ‖ nonce (8) ‖ valid_from (8) ‖
//! expires_at (8) ‖ payload ‖ signature (64)`.
//!
//! Version 2 has a position in a client session: `version (1) ‖ signer (32) ‖ session_id (8) ‖ valid_from (8) ‖
//! expires_at (8) ‖ after_offset (4) ‖ payload ‖ signature (64)`.
//!
//! Integers are little-endian, and the signature covers all that precedes it.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_TRANSACTION_BYTES, MAX_VALIDITY_WINDOW};
use crate::{
    Address, ChainId, PublicKey, Signature, SignatureDomain, SigningKey, Timestamp, TransactionId,
    TransactionVerifier, hash_messages, hash_parts,
};

const INDEPENDENT_VERSION: u8 = 1;
const SESSION_VERSION: u8 = 2;
/// The upper 40 bits of the nonces that signing refuses. They are valid in a block.
const RESERVED_NONCE_PREFIX: u64 = u64::from_be_bytes(*b"nonce\0\0\0");
const RESERVED_NONCE_SUFFIX_MASK: u64 = (1 << 24) - 1;
const SIGNATURE_BYTES: usize = 64;
const NONCE_KEY_OFFSET: usize = 32;
/// `cost (2) ‖ has high priority (1) ‖ is_removal (1)`. A cost of 0 stands for no profile.
const PROFILE_OFFSET: usize = NONCE_KEY_OFFSET + size_of::<NonceKey>();
const ENCODING_OFFSET: usize = PROFILE_OFFSET + 4;
const SIGNER_OFFSET: usize = ENCODING_OFFSET + 1;
const NONCE_OFFSET: usize = SIGNER_OFFSET + 32;
const VALID_FROM_OFFSET: usize = NONCE_OFFSET + 8;
const EXPIRES_AT_OFFSET: usize = VALID_FROM_OFFSET + 8;
/// The end of the fields that both versions have: the payload of version 1, and `after_offset` of version 2.
const COMMON_FIELDS_END: usize = EXPIRES_AT_OFFSET + 8;
const SESSION_PAYLOAD_OFFSET: usize = COMMON_FIELDS_END + 4;
/// Size of a version 1 transaction with an empty payload.
pub const TRANSACTION_ENVELOPE_BYTES: usize = COMMON_FIELDS_END - ENCODING_OFFSET + SIGNATURE_BYTES;
/// Size of a version 2 transaction with an empty payload, which is a skip.
pub const SESSION_ENVELOPE_BYTES: usize = SESSION_PAYLOAD_OFFSET - ENCODING_OFFSET + SIGNATURE_BYTES;

/// A well-formed transaction whose signature is not yet verified.
///
/// One shared allocation holds `ID ‖ nonce key ‖ profile ‖ encoding`, so a clone copies a pointer and nothing
/// is hashed twice.
#[derive(Clone)]
pub struct Transaction(Arc<[u8]>);

/// A transaction whose signature this process has verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedTransaction(Transaction);

/// The unit of replay protection: a 96-bit digest of `(signer, nonce)` in version 1, and of
/// `(2, signer, session_id)` in version 2, where all transactions of a client session share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NonceKey(pub [u8; 12]);

/// A block may include a transaction when `valid_from <= block time < expires_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValidityWindow {
    pub valid_from: Timestamp,
    pub expires_at: Timestamp,
}

/// Where a version 2 transaction stands in its client session. Its sequence number is its `valid_from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionPosition {
    pub session_id: u64,
    /// The `valid_from` of the predecessor.
    pub after: Option<Timestamp>,
}

/// How a version 2 transaction relates to the floor of its client session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionStatus {
    /// `floor < after`: its predecessor is not included yet.
    Blocked,
    Ready,
    /// `valid_from <= floor`: no descendant block can include it.
    Superseded,
}

/// Proposer policy: `High` goes ahead of other accounts' `Normal` transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    High,
    Normal,
}

/// What admission, selection and the check of a block need to know about a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadProfile {
    pub cost: u32,
    pub priority: Priority,
    pub is_removal: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error(
        "transaction of {0} bytes is shorter than its envelope: {TRANSACTION_ENVELOPE_BYTES} bytes in \
         version 1 and {SESSION_ENVELOPE_BYTES} in version 2"
    )]
    Truncated(usize),
    #[error("transaction of {0} bytes exceeds the limit of {MAX_TRANSACTION_BYTES} bytes")]
    Oversized(usize),
    #[error("unsupported transaction format version {0}")]
    UnsupportedVersion(u8),
    #[error("expires_at must be after valid_from by at most {MAX_VALIDITY_WINDOW:?}")]
    InvalidWindow,
    #[error("after must be a positive time that precedes valid_from by 1 to {} microseconds", u32::MAX)]
    InvalidAfter,
    #[error(
        "the nonce is that of a session's transaction, which has none, so both would execute; submit that transaction \
         again, or sign both with an explicit nonce"
    )]
    ReservedNonce,
    #[error("the signer is a small-order key, which cannot own an account")]
    SmallOrderSigner,
    #[error("the signature is invalid for this signer and chain")]
    InvalidSignature,
}

impl NonceKey {
    pub fn from_nonce(signer: Address, nonce: u64) -> Self {
        Self::from_digest(hash_parts(&[&signer.0, &nonce.to_le_bytes()]))
    }

    pub fn from_session(signer: Address, session_id: u64) -> Self {
        Self::from_digest(hash_parts(&[&[SESSION_VERSION], &signer.0, &session_id.to_le_bytes()]))
    }

    fn from_digest(digest: crate::Hash) -> Self {
        Self(digest.0.as_chunks().0[0])
    }
}

impl SessionStatus {
    /// The session rule: a block may include a version 2 transaction only where `after <= floor < valid_from`.
    /// A `floor` of `None` precedes every time.
    #[inline]
    pub fn from_floor(floor: Option<Timestamp>, valid_from: Timestamp, after_offset: u32) -> Self {
        if floor >= Some(valid_from) {
            Self::Superseded
        } else if floor < compute_after(valid_from, after_offset) {
            Self::Blocked
        } else {
            Self::Ready
        }
    }
}

#[inline]
fn compute_after(valid_from: Timestamp, after_offset: u32) -> Option<Timestamp> {
    (after_offset > 0).then(|| Timestamp(valid_from.0.saturating_sub(after_offset.into())))
}

impl ValidityWindow {
    #[inline]
    pub fn contains_time(&self, time: Timestamp) -> bool {
        (self.valid_from..self.expires_at).contains(&time)
    }
}

impl Transaction {
    /// Signs a version 1 transaction.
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
        if nonce & !RESERVED_NONCE_SUFFIX_MASK == RESERVED_NONCE_PREFIX {
            return Err(TransactionError::ReservedNonce);
        }
        let fields = (INDEPENDENT_VERSION, signer, nonce, window.valid_from, window.expires_at);
        Self::sign_fields(&fields, payload, sign_message)
    }

    /// Signs a version 2 transaction. With an empty `payload` it is a skip.
    pub fn sign_in_session(
        key: &SigningKey,
        chain_id: ChainId,
        position: SessionPosition,
        window: ValidityWindow,
        payload: &[u8],
    ) -> Result<Self, TransactionError> {
        let sign_message = |message: &[u8]| key.sign_message(SignatureDomain::Transaction, chain_id, message);
        Self::sign_externally_in_session(key.get_public_key(), position, window, payload, sign_message)
    }

    /// [`Self::sign_externally`] for version 2.
    pub fn sign_externally_in_session(
        signer: Address,
        position: SessionPosition,
        window: ValidityWindow,
        payload: &[u8],
        sign_message: impl FnOnce(&[u8]) -> Signature,
    ) -> Result<Self, TransactionError> {
        let after_offset =
            match position.after.map(|after| u32::try_from((window.valid_from - after).as_micros())) {
                None => 0,
                Some(Ok(offset @ 1..)) => offset,
                Some(_) => return Err(TransactionError::InvalidAfter),
            };
        let fields = (
            SESSION_VERSION,
            signer,
            position.session_id,
            window.valid_from,
            window.expires_at,
            after_offset,
        );
        Self::sign_fields(&fields, payload, sign_message)
    }

    fn sign_fields(
        fields: &impl BorshSerialize,
        payload: &[u8],
        sign_message: impl FnOnce(&[u8]) -> Signature,
    ) -> Result<Self, TransactionError> {
        let mut bytes = crate::encode_value(fields);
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
        bytes[NONCE_KEY_OFFSET..PROFILE_OFFSET].copy_from_slice(&nonce_key.0);
        let transaction = Self(buffer);
        transaction.check_fields()?;
        Ok(transaction)
    }

    fn check_fields(&self) -> Result<(), TransactionError> {
        let window = self.get_window();
        let window_length = window.expires_at - window.valid_from;
        match self.0[ENCODING_OFFSET] {
            version if version != INDEPENDENT_VERSION && version != SESSION_VERSION => {
                Err(TransactionError::UnsupportedVersion(version))
            }
            SESSION_VERSION if self.get_size() < SESSION_ENVELOPE_BYTES => {
                Err(TransactionError::Truncated(self.get_size()))
            }
            SESSION_VERSION if self.get_after() == Some(Timestamp(0)) => Err(TransactionError::InvalidAfter),
            _ if window_length.is_zero() || window_length > MAX_VALIDITY_WINDOW => {
                Err(TransactionError::InvalidWindow)
            }
            _ if self.get_signer().is_small_order() => Err(TransactionError::SmallOrderSigner),
            _ => Ok(()),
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
        for offset in (0..SESSION_PAYLOAD_OFFSET + 128).step_by(64) {
            prefetch_index::prefetch_index(&*self.0, offset);
        }
    }

    /// Like [`Self::prefetch_header`], for a caller that does not read the payload.
    #[inline]
    pub fn prefetch_envelope(&self) {
        for offset in [0, 64, SESSION_PAYLOAD_OFFSET - 1] {
            prefetch_index::prefetch_index(&*self.0, offset);
        }
    }

    /// Starts to load the ID, the nonce key, the profile and the reference count, which a clone or a drop writes.
    #[inline]
    pub fn prefetch_id(&self) {
        prefetch_index::prefetch_index(&*self.0, 0);
        prefetch_index::prefetch_index(&*self.0, ENCODING_OFFSET - 1);
    }

    /// Stores the profile of the payload beside the ID, so that the engine thread reads no payload. The thread that has
    /// decoded the transaction calls it: after a clone it has no effect.
    pub fn store_profile(&mut self, profile_payload: impl FnOnce(&[u8]) -> PayloadProfile) {
        let PayloadProfile { cost, priority, is_removal } = profile_payload(self.get_payload());
        if let Some((bytes, cost)) = Arc::get_mut(&mut self.0).zip(u16::try_from(cost).ok()) {
            let ([low, high], is_high) = (cost.to_le_bytes(), priority == Priority::High);
            bytes[PROFILE_OFFSET..ENCODING_OFFSET].copy_from_slice(&[
                low,
                high,
                is_high.into(),
                is_removal.into(),
            ]);
        }
    }

    #[inline]
    pub fn get_profile(&self) -> Option<PayloadProfile> {
        let [low, high, is_high, is_removal] = self.read_field(PROFILE_OFFSET);
        let (cost, priority) = (
            u16::from_le_bytes([low, high]).into(),
            if is_high == 1 { Priority::High } else { Priority::Normal },
        );
        (cost > 0).then_some(PayloadProfile { cost, priority, is_removal: is_removal == 1 })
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

    /// Version 2 has no nonce, and returns one that cannot be signed. A caller that signed a retry with its `session_id`
    /// would expect only one of the two to execute. The values of a session are distinct within 16 s of `valid_from`.
    #[inline]
    pub fn get_nonce(&self) -> u64 {
        if !self.is_in_session() {
            return self.read_nonce_field();
        }
        let suffix = self.read_nonce_field().wrapping_add(self.get_window().valid_from.0);
        RESERVED_NONCE_PREFIX | (suffix & RESERVED_NONCE_SUFFIX_MASK)
    }

    #[inline]
    fn read_nonce_field(&self) -> u64 {
        u64::from_le_bytes(self.read_field(NONCE_OFFSET))
    }

    #[inline]
    pub fn get_window(&self) -> ValidityWindow {
        let read_time = |offset| Timestamp(u64::from_le_bytes(self.read_field(offset)));
        ValidityWindow { valid_from: read_time(VALID_FROM_OFFSET), expires_at: read_time(EXPIRES_AT_OFFSET) }
    }

    /// Whether this is a version 2 transaction.
    #[inline]
    pub fn is_in_session(&self) -> bool {
        self.0[ENCODING_OFFSET] == SESSION_VERSION
    }

    /// Returns `None` for version 1.
    #[inline]
    pub fn get_session_position(&self) -> Option<SessionPosition> {
        self.is_in_session()
            .then(|| SessionPosition { session_id: self.read_nonce_field(), after: self.get_after() })
    }

    /// Returns the `valid_from` of the predecessor in the client session. Version 1 has none.
    #[inline]
    pub fn get_after(&self) -> Option<Timestamp> {
        compute_after(self.get_window().valid_from, self.get_after_offset())
    }

    /// Returns the microseconds from [`Self::get_after`] to `valid_from`, or 0 without a predecessor.
    #[inline]
    pub fn get_after_offset(&self) -> u32 {
        if self.is_in_session() { u32::from_le_bytes(self.read_field(COMMON_FIELDS_END)) } else { 0 }
    }

    /// Applies [`SessionStatus::from_floor`] to this version 2 transaction.
    #[inline]
    pub fn compare_with_floor(&self, floor: Option<Timestamp>) -> SessionStatus {
        SessionStatus::from_floor(floor, self.get_window().valid_from, self.get_after_offset())
    }

    /// Whether this is a skip at the position that `successor` waits for, and `successor` is no skip.
    pub fn is_skip_for(&self, successor: &Self) -> bool {
        self.is_skip() && self.is_predecessor_of(successor)
    }

    /// Whether this is at the position that `successor` waits for, and at most one of the two is a skip.
    pub fn is_predecessor_of(&self, successor: &Self) -> bool {
        successor.get_after() == Some(self.get_window().valid_from)
            && self.get_nonce_key() == successor.get_nonce_key()
            && !(self.is_skip() && successor.is_skip())
    }

    /// A skip only advances the floor of its client session: it has no fee, effect or history entry.
    #[inline]
    pub fn is_skip(&self) -> bool {
        self.get_size() == SESSION_ENVELOPE_BYTES && self.is_in_session()
    }

    /// Returns the block time until which the replay set keeps the nonce key of an included transaction.
    #[inline]
    pub fn get_replay_expiry(&self) -> Timestamp {
        read_replay_expiry(self.as_bytes())
    }

    #[inline]
    pub fn get_payload(&self) -> &[u8] {
        let offset = if self.is_in_session() { SESSION_PAYLOAD_OFFSET } else { COMMON_FIELDS_END };
        &self.0[offset..self.0.len() - SIGNATURE_BYTES]
    }

    pub(crate) fn apply_verdict(self, is_valid: bool) -> Result<VerifiedTransaction, TransactionId> {
        if is_valid { Ok(VerifiedTransaction(self)) } else { Err(self.get_id()) }
    }

    /// Returns the signed message and its signature.
    pub(crate) fn split_signature(&self) -> (&[u8], Signature) {
        let signature_offset = self.0.len() - SIGNATURE_BYTES;
        (&self.0[ENCODING_OFFSET..signature_offset], Signature(self.read_field(signature_offset)))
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
fn get_nonce_key_preimage(encoding: &[u8]) -> &[u8] {
    let start_offset = if encoding[0] == SESSION_VERSION { ENCODING_OFFSET } else { SIGNER_OFFSET };
    &encoding[start_offset - ENCODING_OFFSET..VALID_FROM_OFFSET - ENCODING_OFFSET]
}

/// `encoding` has passed `check_size`. A session's record outlasts every transaction that its floor excludes.
#[inline]
fn read_replay_expiry(encoding: &[u8]) -> Timestamp {
    let read_time =
        |offset: usize| Timestamp(u64::from_le_bytes(encoding[offset - ENCODING_OFFSET..].as_chunks().0[0]));
    match encoding[0] {
        SESSION_VERSION => read_time(VALID_FROM_OFFSET) + MAX_VALIDITY_WINDOW,
        _ => read_time(EXPIRES_AT_OFFSET),
    }
}

fn compute_nonce_key(encoding: &[u8]) -> NonceKey {
    NonceKey::from_digest(hash_parts(&[get_nonce_key_preimage(encoding)]))
}

/// Returns the nonce key and the replay expiry of an encoded transaction, unless that has passed at `time`.
pub(crate) fn read_open_nonce(
    encoding: &[u8],
    time: Timestamp,
) -> Result<Option<(NonceKey, Timestamp)>, TransactionError> {
    check_size(encoding.len())?;
    let expiry = read_replay_expiry(encoding);
    Ok((expiry > time).then(|| (compute_nonce_key(encoding), expiry)))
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

    #[inline]
    fn deref(&self) -> &Transaction {
        &self.0
    }
}

impl std::borrow::Borrow<Transaction> for VerifiedTransaction {
    #[inline]
    fn borrow(&self) -> &Transaction {
        &self.0
    }
}

impl PartialEq for Transaction {
    #[inline]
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
            (hash_messages(encodings.clone()), hash_messages(encodings.map(get_nonce_key_preimage)));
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
    use crate::testing::{sign_session_transaction, sign_transaction};

    #[test]
    fn profile_changes_no_other_field_and_no_clone() {
        let original = sign_transaction(ChainId::default(), 0, 1, Timestamp(0), b"payload");
        let profile = PayloadProfile { cost: 442, priority: Priority::High, is_removal: true };
        let (mut decoded, mut clone) =
            (Transaction::from_bytes(original.as_bytes()).unwrap(), original.clone());
        [&mut decoded, &mut clone].into_iter().for_each(|it| it.store_profile(|_| profile));
        assert_eq!([decoded.get_profile(), clone.get_profile()], [Some(profile), None]);
        let get_fields = |it: &Transaction| (it.get_id(), it.get_nonce_key(), it.as_bytes().to_vec());
        assert_eq!(get_fields(&decoded), get_fields(&original));
    }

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
            let payload = vec![1; nonce as usize * 37 % 200];
            let position = SessionPosition { session_id: nonce, after: Some(Timestamp(1)) };
            match nonce % 2 {
                0 => sign_transaction(ChainId::default(), nonce % 3, nonce, Timestamp(0), &payload),
                _ => {
                    sign_session_transaction(ChainId::default(), nonce % 3, position, Timestamp(2), &payload)
                }
            }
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
