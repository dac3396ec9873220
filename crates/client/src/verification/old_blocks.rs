//! Checks the blocks for which a certificate does not suffice: those of a retired set, and those below a trusted
//! checkpoint. Each needs its leaf from a block proof, unless such a proof shows that it precedes the accumulator.

use jonquil_api::{BlockDetail, BlockResult};
use jonquil_state::BlockProof;
use jonquil_types::{
    CertificateError, CertifiedHeader, Decision, ExecutionResult, Hash, Header, Height, Timestamp,
    TransactionId, ValidatorHistory,
};

use super::{VerificationError, Verifier, check_transaction_ids, decode_header};
use crate::ancestry::{Ancestry, MissingEvidence, UnlinkedBlock};

/// About 8 MB. Beyond it the leaves are dropped, and fetched again as needed.
const MAX_CACHED_LEAVES: usize = 1 << 17;

fn build_unlinked_error(header: &Header, missing: MissingEvidence) -> VerificationError {
    let block = UnlinkedBlock { height: header.height, time: header.time, result_hash: None, missing };
    VerificationError::Unlinked(vec![block])
}

impl Verifier {
    /// Returns the last height of the newest retired epoch, or 0.
    pub(crate) fn get_retired_height(&self) -> Height {
        self.ancestry.read().as_ref().map_or(Height(0), Ancestry::get_last_height)
    }

    /// Returns the first height of the trusted checkpoint or of the genesis.
    pub(crate) fn get_checkpoint_height(&self) -> Height {
        self.get_history().get_committees()[0].first_height
    }

    /// Returns the lowest height whose state no retired keys can have forged. The change proof fixes their last one,
    /// but may itself be forged, so that counts only while no later block is known.
    pub(crate) fn get_min_anchor_height(&self) -> Height {
        let retired_height = self.get_retired_height();
        self.get_highest_height().clamp(retired_height, retired_height + 1).max(self.get_checkpoint_height())
    }

    pub(crate) fn needs_block_proof(&self, height: Height) -> bool {
        !self.proven.read().covers_height(height)
    }

    /// Checks the answer to a request for `heights`. It is ignored if a change proof has outdated its anchor meanwhile.
    pub(crate) fn add_block_proof(
        &self,
        heights: &[Height],
        proof: &BlockProof,
    ) -> Result<(), VerificationError> {
        let epoch = self.get_epoch();
        if proof.anchor.header.height < self.get_min_anchor_height() {
            return Ok(());
        }
        self.verify_header(proof.anchor.clone())?;
        let verified =
            proof.verify_leaves().filter(|it| heights.iter().all(|height| it.covers_height(*height)));
        let verified = verified
            .ok_or(VerificationError::WrongSubject("no valid block proof of the requested heights"))?;
        let (history, mut proven) = (self.history.read(), self.proven.write());
        if proven.leaves.len() > MAX_CACHED_LEAVES {
            proven.leaves.clear();
        }
        if history.get_epoch() == epoch {
            proven.first_height = proven.first_height.max(verified.first_height);
            proven.leaves.extend(verified.leaves);
        }
        Ok(())
    }

    /// Returns `false` if the block precedes the accumulator.
    fn check_leaf(&self, header: &Header, result: &ExecutionResult) -> Result<bool, VerificationError> {
        let (height, retired_height) = (header.height, self.get_retired_height());
        let decision = Decision { block_id: header.compute_id(), result_hash: result.compute_hash() };
        let proven = self.proven.read();
        match proven.leaves.get(&height) {
            Some(leaf) if *leaf == decision.compute_leaf() => Ok(true),
            // The block matches the change proof, so that is forged.
            Some(_) if height == retired_height => Err(VerificationError::ConflictingCertificates(height)),
            Some(_) => Err(VerificationError::WrongSubject("a block or a result that a block proof refutes")),
            None if height < proven.first_height => Ok(false),
            None => Err(build_unlinked_error(header, MissingEvidence::BlockProof)),
        }
    }

    /// Without a leaf, the certificate counts unless its set is retired. `history` begins at the checkpoint.
    pub(super) fn verify_before_checkpoint(
        &self,
        certified: &CertifiedHeader,
        history: &ValidatorHistory,
    ) -> Result<(), VerificationError> {
        let CertifiedHeader { header, result, .. } = certified;
        // This hash fixes the last block and result of a retired set.
        let has_proofs_hash = history.get_committees()[0].proofs_hash.is_some();
        let is_retired = |earlier: &ValidatorHistory| {
            let proof = earlier.find_proof_retired_by(history.get_latest());
            proof.is_some_and(|proof| header.height + u64::from(has_proofs_hash) <= proof.header.height)
        };
        match self.earlier_history.get() {
            Some(earlier) if !is_retired(earlier) => Ok(earlier.verify_header(certified)?),
            _ if header.height == Height(0) => Err(CertificateError::WrongSubject.into()),
            _ if self.check_leaf(header, result)? => Ok(()),
            Some(_) => Err(CertificateError::BeforeCheckpoint(header.height).into()),
            None => Err(build_unlinked_error(header, MissingEvidence::EarlierChanges)),
        }
    }

    /// Checks a block with a valid certificate, whose epoch may be retired.
    pub(super) fn check_links(
        &self,
        header: &Header,
        result: &ExecutionResult,
    ) -> Result<(), VerificationError> {
        let retired_height = self.get_retired_height();
        let is_anchor = header.height > retired_height
            || header.height == retired_height && self.get_highest_height() <= retired_height;
        if is_anchor || self.check_leaf(header, result)? {
            return Ok(());
        }
        match self.ancestry.read().as_ref() {
            Some(ancestry) if ancestry.covers_header(header) => {}
            // A header that was cached on its certificate would otherwise fail every true answer at its height.
            Some(ancestry) if ancestry.refutes_header(header) => {
                return Err(CertificateError::ContradictsProof(header.height).into());
            }
            _ => return Ok(()),
        }
        self.check_ancestry(header, Some(result.compute_hash()))
    }

    fn check_ancestry(&self, header: &Header, result_hash: Option<Hash>) -> Result<(), VerificationError> {
        let highest_height = self.get_highest_height();
        match self.ancestry.read().as_ref().filter(|it| header.height <= it.get_last_height()) {
            Some(it) => it.check_block(header, result_hash, highest_height > it.get_last_height()),
            None => Err(CertificateError::ContradictsProof(header.height).into()),
        }
    }

    /// Checks the header and the IDs, if any, of a `height` up to [`Self::get_retired_height`] by its leaf, or
    /// else by its links. Its certificate never suffices, because a forged ID list would give a false `Expired`.
    pub(crate) fn verify_retired_block(
        &self,
        height: Height,
        detail: BlockDetail,
        result: BlockResult,
    ) -> Result<(Timestamp, Vec<TransactionId>), VerificationError> {
        let certified = decode_header(height, &result.certified_header)?;
        let header = certified.header.clone();
        if height >= self.proven.read().first_height {
            self.verify_header(certified)?;
        } else {
            self.check_ancestry(&header, None)?;
        }
        let ids = result.transaction_ids.unwrap_or_default();
        if detail == BlockDetail::TransactionIds {
            check_transaction_ids(&header, &ids)?;
        }
        Ok((header.time, ids))
    }
}
