//! Checks the answers of untrusted nodes against the validator sets that follow from the genesis file or a
//! trusted checkpoint. No socket or thread.

mod old_blocks;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use jonquil_api::locks::{Mutex, RwLock};
use jonquil_api::{
    BlockDetail, BlockResult, ConfirmationBatch, DecodeError, EvidenceResult, OptionalHeader,
    ReceiptsCommitment, StateResult, TransactionResult, TransactionStatus,
};
use jonquil_exchange::{Position, Query, QueryError, Receipt};
use jonquil_state::ProvenLeaves;
use jonquil_types::limits::FRAGMENT_TRANSACTIONS;
use jonquil_types::{
    Block, BlockId, CertificateError, CertifiedHeader, ChainId, ChangeError, ChangeProof, Committee, Epoch,
    Evidence, ExecutionResult, Genesis, Header, Height, Receipts, SignedVote, TransactionId,
    ValidatorHistory, hash_fragment, hash_fragment_list, hash_receipt, merkle,
};

use crate::ancestry::{Ancestry, UnlinkedBlock};
use crate::clock::process::ProcessClock;

/// The lowest height is evicted first.
const MAX_CACHED_HEADERS: usize = 4096;
/// Nodes are rarely further apart than this many heights.
const KNOWN_HEIGHT_COUNT: usize = 11;
const VERIFICATION_LOCK_COUNT: usize = 8;
/// The memory of a stored receipt beside its bytes, which is highest if it is the only one of its height.
const RECEIPT_OVERHEAD_BYTES: usize = 256;

pub(crate) type HeaderMap = BTreeMap<Height, Arc<VerifiedHeader>>;

/// Verifies each certificate once, however many threads and connections present it.
pub struct Verifier {
    chain_id: ChainId,
    /// Read-locked while a header is verified and cached, so that a change evicts all that it must.
    history: RwLock<Arc<ValidatorHistory>>,
    headers: RwLock<HeaderMap>,
    /// Whether its owner fetches the evidence after [`VerificationError::Unlinked`].
    requires_links: bool,
    /// Gets the time of each header, if a client owns this verifier.
    clock: Option<Arc<ProcessClock>>,
    /// `None` while no epoch is retired. No other lock is taken while it is held.
    pub(crate) ancestry: RwLock<Option<Ancestry>>,
    /// From the block proofs since the last change proof. No other lock is taken while it is held.
    proven: RwLock<ProvenLeaves>,
    /// The validator sets from the genesis to the trusted checkpoint, once a block has needed them.
    pub(crate) earlier_history: OnceLock<ValidatorHistory>,
    /// Selected by height, so that the second caller waits for the result of the first.
    verification_locks: [Mutex<()>; VERIFICATION_LOCK_COUNT],
}

/// A header and an execution result that a quorum has signed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct VerifiedHeader {
    pub header: Header,
    pub block_id: BlockId,
    pub result: ExecutionResult,
}

/// A value of the state at the height of `header`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T> {
    pub header: Arc<VerifiedHeader>,
    pub value: T,
}

/// A transaction at `index` in a committed block, with its receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirmation {
    pub transaction_id: TransactionId,
    pub header: Arc<VerifiedHeader>,
    pub index: u32,
    pub receipt_bytes: Vec<u8>,
}

/// Receipts that match a commitment which no certificate covers yet. Their contents cannot be read.
pub(crate) struct UnprovenReceipts {
    commitment: ReceiptsCommitment,
    /// The ID of each transaction, its index and its receipt.
    items: Vec<(TransactionId, u32, Vec<u8>)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBlock {
    pub header: Arc<VerifiedHeader>,
    /// Present for [`BlockDetail::TransactionIds`].
    pub transaction_ids: Option<Vec<TransactionId>>,
    /// Present for [`BlockDetail::Full`].
    pub contents: Option<(Arc<Block>, Receipts)>,
}

/// Only `Confirmed` is verified; the others are the claim of one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionLookup<T = Confirmation> {
    Confirmed(T),
    Pending,
    Expired,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("{0}; {cause}", cause = describe_cause(.0))]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Change(ChangeError),
    #[error("the answer lacks the member {0}")]
    MissingMember(&'static str),
    #[error("expected height {expected}, found height {found}")]
    WrongHeight { expected: Height, found: Height },
    #[error("the answer is at height {height}, below the minimum height {min_height}")]
    StaleAnswer { height: Height, min_height: Height },
    #[error("the receipts do not match the certified receipts root")]
    InvalidReceiptProof,
    #[error("the confirmation is for another transaction")]
    WrongTransaction,
    #[error("the transactions do not match the certified header")]
    InvalidBlockContents,
    #[error("invalid state proof: {0}")]
    InvalidStateProof(#[from] QueryError),
    #[error(transparent)]
    InvalidEvents(#[from] jonquil_exchange::EventError),
    #[error("the answer has {0}")]
    WrongSubject(&'static str),
    #[error("the answer omits the entry at {0}")]
    OmittedEntry(Position),
    #[error("the answer omits the entry that follows {0} in the same block")]
    OmittedSuccessor(Position),
    #[error("the evidence is not a pair of conflicting signed votes")]
    InvalidEvidence,
    #[error("two different blocks are certified at height {0}: a third or more of the validators are faulty")]
    ConflictingCertificates(Height),
    #[error("no headers link {} of the blocks that retired keys have certified to their successors", .0.len())]
    Unlinked(Vec<UnlinkedBlock>),
}

fn describe_cause(error: &CertificateError) -> &'static str {
    match error {
        CertificateError::BeforeCheckpoint(_) => "read it with an earlier checkpoint, or with none",
        _ => "the node is faulty or belongs to another chain than the genesis file",
    }
}

impl VerifiedHeader {
    pub fn get_height(&self) -> Height {
        self.header.height
    }

    fn get_receipts_commitment(&self) -> ReceiptsCommitment {
        ReceiptsCommitment::new(&self.header, &self.result)
    }
}

impl UnprovenReceipts {
    pub fn from_batch(
        batch: &ConfirmationBatch,
        commitment: ReceiptsCommitment,
    ) -> Result<Self, VerificationError> {
        let mut items = Vec::with_capacity(batch.transactions.len());
        let mut leaves = Vec::with_capacity(batch.transactions.len());
        for item in &batch.transactions {
            let receipt_bytes = item.receipt.decode_bytes()?;
            leaves.push((item.index as usize, hash_receipt(item.id, &receipt_bytes)));
            items.push((item.id, item.index, receipt_bytes));
        }
        let (root, leaf_count) = (commitment.receipts_root, commitment.transaction_count as usize);
        if !merkle::verify_proof(root, leaf_count, leaves, &batch.proof.decode_value()?) {
            return Err(VerificationError::InvalidReceiptProof);
        }
        Ok(Self { commitment, items })
    }

    pub fn estimate_size(&self) -> usize {
        self.items.iter().map(|(.., receipt_bytes)| receipt_bytes.len() + RECEIPT_OVERHEAD_BYTES).sum()
    }

    pub fn prove_with(self, header: &Arc<VerifiedHeader>) -> Result<Vec<Confirmation>, VerificationError> {
        if self.commitment != header.get_receipts_commitment() {
            return Err(VerificationError::InvalidReceiptProof);
        }
        let build_confirmation = |(transaction_id, index, receipt_bytes)| Confirmation {
            transaction_id,
            header: header.clone(),
            index,
            receipt_bytes,
        };
        Ok(self.items.into_iter().map(build_confirmation).collect())
    }
}

impl<T> Verified<T> {
    pub fn get_height(&self) -> Height {
        self.header.get_height()
    }
}

impl Confirmation {
    pub fn get_height(&self) -> Height {
        self.header.get_height()
    }

    pub fn get_block_id(&self) -> BlockId {
        self.header.block_id
    }

    /// Fails only if the chain runs a newer receipt format than this client.
    pub fn decode_receipt(&self) -> Result<Receipt, jonquil_exchange::DecodeError> {
        Receipt::from_bytes(&self.receipt_bytes)
    }
}

impl Verifier {
    pub fn new(genesis: &Genesis) -> Self {
        Self::from_checkpoint(genesis.to_committee())
    }

    pub fn from_checkpoint(trusted: Committee) -> Self {
        Self {
            chain_id: trusted.chain_id,
            history: RwLock::new(Arc::new(ValidatorHistory::from_committee(trusted))),
            headers: RwLock::default(),
            requires_links: false,
            clock: None,
            ancestry: RwLock::default(),
            proven: RwLock::default(),
            earlier_history: OnceLock::new(),
            verification_locks: Default::default(),
        }
    }

    pub(crate) fn with_links(self) -> Self {
        Self { requires_links: true, clock: Some(ProcessClock::for_chain(self.chain_id)), ..self }
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    pub fn get_history(&self) -> Arc<ValidatorHistory> {
        self.history.read().clone()
    }

    /// Returns the latest known epoch.
    pub fn get_epoch(&self) -> Epoch {
        self.history.read().get_epoch()
    }

    /// Verifies `proof`, which must end a known epoch. The retired set can then certify no later height or time.
    pub fn add_change_proof(&self, proof: &ChangeProof) -> Result<(), VerificationError> {
        let (mut history, height) = (self.history.write(), proof.header.height);
        match Arc::make_mut(&mut history).add_proof(proof) {
            Ok(true) => {
                // The change may also retire a set from before the checkpoint.
                let heights = history.get_committees()[0].first_height..=height;
                self.headers.write().retain(|_, cached| {
                    heights.contains(&cached.get_height())
                        && history.check_epoch_end(&cached.header, cached.result.compute_hash()).is_ok()
                });
                *self.proven.write() = ProvenLeaves::default();
                let last = history.find_retired_proof().filter(|_| self.requires_links).map(|it| &it.header);
                let mut ancestry = self.ancestry.write();
                if ancestry.as_ref().map(Ancestry::get_last_height) != last.map(|header| header.height) {
                    *ancestry = last.map(Ancestry::new);
                }
            }
            Ok(false) => {}
            Err(ChangeError::ConflictingProofs(_)) => {
                return Err(VerificationError::ConflictingCertificates(height));
            }
            Err(error) => return Err(VerificationError::Change(error)),
        }
        Ok(())
    }

    pub fn get_cached_header(&self, height: Height) -> Option<Arc<VerifiedHeader>> {
        self.get_unlinked_header(height)
            .filter(|cached| self.check_links(&cached.header, &cached.result).is_ok())
    }

    /// Its epoch may have been retired since its verification.
    fn get_unlinked_header(&self, height: Height) -> Option<Arc<VerifiedHeader>> {
        self.headers.read().get(&height).cloned()
    }

    pub(crate) fn get_highest_height(&self) -> Height {
        self.headers.read().keys().next_back().copied().unwrap_or_default()
    }

    pub fn get_highest_header(&self) -> Option<Arc<VerifiedHeader>> {
        self.headers.read().values().next_back().cloned()
    }

    /// Returns the `knownHeights` of a read of the latest state.
    pub fn get_known_heights(&self) -> Vec<Height> {
        let lowest_height = self.get_retired_height() + 1;
        self.headers.read().range(lowest_height..).rev().take(KNOWN_HEIGHT_COUNT).map(|it| *it.0).collect()
    }

    /// Verifies the signatures of `certified` unless the same header and result are cached.
    pub fn verify_header(
        &self,
        certified: CertifiedHeader,
    ) -> Result<Arc<VerifiedHeader>, VerificationError> {
        let height = certified.header.height;
        let _guard = self.verification_locks[height.0 as usize % VERIFICATION_LOCK_COUNT].lock();
        let history = self.history.read();
        let cached = self.get_cached_header(height);
        if let Some(cached) = &cached
            && (&cached.header, cached.result) == (&certified.header, certified.result)
        {
            return Ok(cached.clone());
        }
        match history.verify_header(&certified) {
            Err(CertificateError::BeforeCheckpoint(_)) if self.requires_links => {
                self.verify_before_checkpoint(&certified, &history)?
            }
            result => result?,
        }
        match self.check_links(&certified.header, &certified.result) {
            Ok(()) | Err(VerificationError::Unlinked(_)) if cached.is_some() => {
                return Err(VerificationError::ConflictingCertificates(height));
            }
            result => result?,
        }
        let CertifiedHeader { header, result, .. } = certified;
        self.clock.iter().for_each(|clock| clock.record_header(header.time));
        let verified = Arc::new(VerifiedHeader { block_id: header.compute_id(), header, result });
        let mut headers = self.headers.write();
        headers.insert(height, verified.clone());
        if headers.len() > MAX_CACHED_HEADERS {
            headers.pop_first();
        }
        Ok(verified)
    }

    /// Returns the cached header of `height` without decoding `encoded`, if there is one.
    pub(crate) fn resolve_header(
        &self,
        height: Height,
        encoded: &OptionalHeader,
    ) -> Result<Arc<VerifiedHeader>, VerificationError> {
        let Some(cached) = self.get_unlinked_header(height) else {
            return self.verify_encoded_header(height, encoded);
        };
        match self.check_links(&cached.header, &cached.result) {
            Err(_) if encoded.is_some() => self.verify_encoded_header(height, encoded),
            result => result.map(|()| cached),
        }
    }

    fn verify_encoded_header(
        &self,
        height: Height,
        encoded: &OptionalHeader,
    ) -> Result<Arc<VerifiedHeader>, VerificationError> {
        self.verify_header(decode_header(height, encoded)?)
    }

    pub fn verify_confirmations(
        &self,
        batch: &ConfirmationBatch,
    ) -> Result<Vec<Confirmation>, VerificationError> {
        prove_batch(batch, &self.resolve_header(batch.height, &batch.certified_header)?)
    }

    /// Checks the answer to a request about transaction `id`.
    pub fn verify_transaction(
        &self,
        id: TransactionId,
        result: &TransactionResult,
    ) -> Result<TransactionLookup, VerificationError> {
        self.verify_list_item(id, result, &HeaderMap::new())
    }

    /// [`Self::verify_transaction`] for one result of a list. A list has the header of each height only once, and a
    /// full cache keeps no old header, so the caller retains those of the earlier results in `earlier_headers`.
    pub(crate) fn verify_list_item(
        &self,
        id: TransactionId,
        result: &TransactionResult,
        earlier_headers: &HeaderMap,
    ) -> Result<TransactionLookup, VerificationError> {
        Ok(match result.status {
            TransactionStatus::Unknown => TransactionLookup::Unknown,
            TransactionStatus::Pending => TransactionLookup::Pending,
            TransactionStatus::Expired => TransactionLookup::Expired,
            TransactionStatus::Confirmed => {
                let batch =
                    result.confirmation.as_ref().ok_or(VerificationError::MissingMember("confirmation"))?;
                let confirmations = match earlier_headers.get(&batch.height) {
                    Some(header) => prove_batch(batch, header),
                    None => self.verify_confirmations(batch),
                };
                let found = confirmations?.into_iter().find(|item| item.transaction_id == id);
                TransactionLookup::Confirmed(found.ok_or(VerificationError::WrongTransaction)?)
            }
        })
    }

    /// Checks the answer to `query`, the caller's own request. The value is decoded from the proofs.
    pub fn verify_state<Q: Query, V>(
        &self,
        query: &Q,
        min_height: Height,
        result: &StateResult<V>,
    ) -> Result<Verified<Q::Answer>, VerificationError> {
        check_min_height(result.height, min_height)?;
        let header = self.resolve_header(result.height, &result.certified_header)?;
        let value = query.verify_answer(header.result.state_root, &result.proof.decode_value()?)?;
        Ok(Verified { header, value })
    }

    /// Checks the answer to a request for the block at `height`, or else for the latest block.
    pub fn verify_block(
        &self,
        height: Option<Height>,
        min_height: Height,
        detail: BlockDetail,
        result: BlockResult,
    ) -> Result<VerifiedBlock, VerificationError> {
        match height {
            Some(expected) if expected != result.height => {
                return Err(VerificationError::WrongHeight { expected, found: result.height });
            }
            Some(_) => {}
            None => check_min_height(result.height, min_height)?,
        }
        // A header that the node sent is compared with the cached one, so that a fork is reported.
        let header = match result.certified_header {
            Some(_) => self.verify_encoded_header(result.height, &result.certified_header)?,
            None => self.resolve_header(result.height, &None)?,
        };
        let mut block = VerifiedBlock { header, transaction_ids: None, contents: None };
        match detail {
            BlockDetail::Header => {}
            BlockDetail::TransactionIds => {
                let ids = result.transaction_ids.ok_or(VerificationError::MissingMember("transactionIds"))?;
                check_transaction_ids(&block.header.header, &ids)?;
                block.transaction_ids = Some(ids);
            }
            BlockDetail::Full => {
                let contents =
                    result.contents.ok_or(VerificationError::MissingMember("contents"))?.decode_value()?;
                check_contents(&block.header, &contents)?;
                block.contents = Some(contents);
            }
        }
        Ok(block)
    }

    pub fn verify_evidence(&self, result: &EvidenceResult) -> Result<Evidence, VerificationError> {
        let evidence @ Evidence { first, second } = result.votes.decode_value()?;
        let committee = self.get_history().find_signing_committee(&first).cloned();
        let is_signed = |vote: SignedVote| {
            committee
                .as_ref()
                .and_then(|it| vote.build_signature_check(it))
                .is_some_and(|check| check.is_valid())
        };
        let is_conflict = first.signer == second.signer
            && first.vote.get_position() == second.vote.get_position()
            && first.vote != second.vote;
        if is_conflict && is_signed(second) { Ok(evidence) } else { Err(VerificationError::InvalidEvidence) }
    }
}

pub(crate) fn decode_header(
    height: Height,
    encoded: &OptionalHeader,
) -> Result<CertifiedHeader, VerificationError> {
    let certified =
        encoded.as_ref().ok_or(VerificationError::MissingMember("certifiedHeader"))?.decode_value()?;
    if certified.header.height != height {
        return Err(VerificationError::WrongHeight { expected: height, found: certified.header.height });
    }
    Ok(certified)
}

pub(crate) fn prove_batch(
    batch: &ConfirmationBatch,
    header: &Arc<VerifiedHeader>,
) -> Result<Vec<Confirmation>, VerificationError> {
    UnprovenReceipts::from_batch(batch, header.get_receipts_commitment())?.prove_with(header)
}

pub(crate) fn check_min_height(height: Height, min_height: Height) -> Result<(), VerificationError> {
    if height < min_height { Err(VerificationError::StaleAnswer { height, min_height }) } else { Ok(()) }
}

fn check_transaction_ids(header: &Header, ids: &[TransactionId]) -> Result<(), VerificationError> {
    let hashes: Vec<_> =
        ids.chunks(FRAGMENT_TRANSACTIONS).map(|run| hash_fragment(run.iter().copied())).collect();
    if hash_fragment_list(&hashes) != header.fragments_hash {
        return Err(VerificationError::InvalidBlockContents);
    }
    Ok(())
}

fn check_contents(
    header: &VerifiedHeader,
    (block, receipts): &(Arc<Block>, Receipts),
) -> Result<(), VerificationError> {
    if block.get_id() != header.block_id {
        return Err(VerificationError::InvalidBlockContents);
    }
    if !receipts.matches_result(block, &header.result) {
        return Err(VerificationError::InvalidReceiptProof);
    }
    Ok(())
}
