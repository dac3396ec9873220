//! The blocks of retired epochs from before the accumulator, which parent IDs prove. No socket or thread.
//!
//! Retired keys can certify any block and result of their own epoch. But the first block of their successors names
//! their last one, each header names its parent, and a block includes the result of the block one window below it.
//! That costs a header for each height in between, so only a proof of absence requires it at any distance.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use jonquil_types::{BlockId, CertificateError, Hash, Header, Height, Timestamp};

use crate::VerificationError;

/// A read needs links this close to the last retired block. Further down they would overload nodes, or cross their gaps.
const LINKED_HEIGHT_COUNT: u64 = 64;
/// 40 MB. A proof of absence from further down fails.
pub(crate) const MAX_LINK_COUNT: u64 = 1 << 20;
/// Missing links are requested again after this time, because an endpoint may have been down or behind.
const LINK_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// A block whose certificate does not suffice, and whose further evidence has yet to be fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnlinkedBlock {
    pub(crate) height: Height,
    pub(crate) time: Timestamp,
    /// `None` in a proof of absence, where only the header matters.
    pub(crate) result_hash: Option<Hash>,
    pub(crate) missing: MissingEvidence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MissingEvidence {
    BlockProof,
    /// The change proofs from the genesis to the trusted checkpoint.
    EarlierChanges,
    Links,
}

pub(crate) struct Ancestry {
    last_height: Height,
    /// The ID and the time of each block from `last_height` down. Never empty.
    links: Vec<(BlockId, Timestamp)>,
    /// The parent of the lowest link.
    parent_id: BlockId,
    /// The first link is from a change proof, which the retired keys could have forged. Their successors have named it.
    pub is_confirmed: bool,
    /// No endpoint had the links to this height at `unlinkable_at`.
    unlinkable_height: Height,
    unlinkable_at: Option<Instant>,
    results: BTreeMap<Height, LinkedResult>,
}

#[derive(Clone, Copy)]
pub(crate) enum LinkedResult {
    /// A linked block includes it.
    Included(Hash),
    /// No block includes it. Its receipts are those of the linked block's transactions, but may be false.
    Consistent(Hash),
}

impl Ancestry {
    pub fn new(last: &Header) -> Self {
        Self {
            last_height: last.height,
            links: vec![(last.compute_id(), last.time)],
            parent_id: last.parent_id,
            is_confirmed: false,
            unlinkable_height: Height(0),
            unlinkable_at: None,
            results: BTreeMap::new(),
        }
    }

    pub fn get_last_height(&self) -> Height {
        self.last_height
    }

    pub fn get_link_count(&self) -> usize {
        self.links.len()
    }

    pub fn get_block_id(&self, height: Height) -> Option<BlockId> {
        self.links.get(self.last_height.0.checked_sub(height.0)? as usize).map(|link| link.0)
    }

    /// Whether a certificate has to suffice for a read at `height`.
    fn is_unlinkable(&self, height: Height) -> bool {
        height <= self.unlinkable_height
            && self.unlinkable_at.is_some_and(|time| time.elapsed() < LINK_RETRY_INTERVAL)
    }

    pub fn mark_unlinkable(&mut self, height: Height) {
        if !self.is_unlinkable(height + 1) {
            (self.unlinkable_height, self.unlinkable_at) = (height, Some(Instant::now()));
        }
    }

    /// Whether a read of the block with `header` needs links.
    pub fn covers_header(&self, header: &Header) -> bool {
        (Height(1)..=self.last_height).contains(&header.height)
            && !self.is_unlinkable(header.height)
            && header.height + LINKED_HEIGHT_COUNT > self.last_height
    }

    /// Whether a link that has arrived names another block at the height of `header`.
    pub fn refutes_header(&self, header: &Header) -> bool {
        self.get_block_id(header.height).is_some_and(|id| id != header.compute_id())
    }

    /// Returns the height of the next link, unless the links prove or refute `block`.
    pub fn find_missing_height(&self, block: UnlinkedBlock) -> Option<Height> {
        let height = self.last_height - self.links.len() as u64;
        let is_too_late = self.links.last().is_some_and(|(_, time)| *time < block.time);
        (height >= block.height && !is_too_late).then_some(height)
    }

    /// Ignores a header that is not the next link, since several endpoints may deliver the same.
    pub fn add_link(&mut self, header: &Header) -> Result<(), VerificationError> {
        if header.height + self.links.len() as u64 != self.last_height {
            return Ok(());
        } else if header.compute_id() != self.parent_id {
            return Err(CertificateError::ContradictsProof(header.height).into());
        }
        self.links.push((std::mem::replace(&mut self.parent_id, header.parent_id), header.time));
        Ok(())
    }

    pub fn add_result(&mut self, height: Height, result: LinkedResult) {
        if !self.has_included_result(height) {
            self.results.insert(height, result);
        }
    }

    pub fn has_included_result(&self, height: Height) -> bool {
        matches!(self.results.get(&height), Some(LinkedResult::Included(_)))
    }

    /// Whether the results prove or refute that of `block`.
    pub fn has_result(&self, block: UnlinkedBlock) -> bool {
        block.result_hash.is_none_or(|expected| match self.results.get(&block.height) {
            Some(LinkedResult::Included(_)) => true,
            Some(LinkedResult::Consistent(hash)) => *hash == expected,
            None => false,
        })
    }

    /// `header` must be at most at the last height. `has_successor` says that a later block is known.
    pub fn check_block(
        &self,
        header: &Header,
        result_hash: Option<Hash>,
        has_successor: bool,
    ) -> Result<(), VerificationError> {
        let block = UnlinkedBlock {
            height: header.height,
            time: header.time,
            result_hash,
            missing: MissingEvidence::Links,
        };
        if has_successor && !self.is_confirmed || self.find_missing_height(block).is_some() {
            return Err(VerificationError::Unlinked(vec![block]));
        }
        let has_false_result = matches!(
            (self.results.get(&block.height), result_hash),
            (Some(LinkedResult::Included(included)), Some(hash)) if *included != hash
        );
        if has_false_result || self.get_block_id(block.height) != Some(header.compute_id()) {
            return Err(CertificateError::ContradictsProof(block.height).into());
        }
        if self.has_result(block) { Ok(()) } else { Err(VerificationError::Unlinked(vec![block])) }
    }
}
