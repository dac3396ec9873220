//! Checks the blocks below a trusted validator set, where retired keys can certify anything.
//!
//! A decision counts if a block proof has its leaf. Below the accumulator, and if no peer has a proof, a chain of parent
//! IDs must lead to the block from a checked one. An ID does not cover the result, which is then taken from the
//! certificate that a later block includes.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_state::ProvenLeaves;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{
    Block, BlockId, CertifiedBlock, Decision, Hash, Header, Height, MonotonicTime, ValidatorIndex,
};

use super::get_block_window;
use crate::context::{Context, Role};
use crate::{BlockLink, SyncRequest};

/// Bounds the memory. Further above the lowest known ID, only those of multiples of this height stay, and the blocks
/// between are fetched once more.
const MAX_CONSECUTIVE_IDS: u64 = if cfg!(test) { 32 } else { 1 << 18 };

/// A peer that lacked a proof may have fetched its tiles since.
const PROOF_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A read of the own block log may have failed only once.
const LINK_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Link {
    sender: ValidatorIndex,
    block_id: BlockId,
    parent_id: BlockId,
    included_result: Option<(Height, Hash)>,
}

#[derive(Default)]
pub(super) struct TrustedAncestors {
    /// The first height of the trusted set, or 0.
    trusted_height: Height,
    proven: ProvenLeaves,
    /// Every peer has failed to prove this height, and when that was.
    unprovable: Option<(Height, MonotonicTime)>,
    /// The height whose link was last requested from the own block log, and when that was.
    last_link_read: Option<(Height, MonotonicTime)>,
    block_ids: BTreeMap<Height, BlockId>,
    result_hashes: BTreeMap<Height, Hash>,
    /// The unchecked blocks of the window that ends at `get_lowest_height`.
    links: BTreeMap<Height, Link>,
}

impl Link {
    fn new(sender: ValidatorIndex, block: &Block) -> Self {
        let (block_id, parent_id) = (block.get_id(), block.get_header().parent_id);
        Self { sender, block_id, parent_id, included_result: block.get_metadata().get_included_result() }
    }
}

impl TrustedAncestors {
    /// `height` is the first of a trusted set. It takes precedence over a proof that ends just below it.
    pub(super) fn set_trusted_height(&mut self, height: Height) {
        if height >= self.trusted_height {
            *self = Self { trusted_height: height, ..Self::default() };
        }
    }

    /// `header` is the last of its epoch. The first block of the next one may not exist before this validator votes.
    pub(super) fn insert_last_header(&mut self, header: &Header) {
        if header.height >= self.trusted_height {
            // The keys that certified the anchors of the leaves may be among the retired ones.
            (self.trusted_height, self.proven) = (header.height + 1, ProvenLeaves::default());
            self.block_ids.insert(header.height, header.compute_id());
        }
    }

    /// Whether a certificate suffices at `height`.
    pub(super) fn is_trusted_height(&self, height: Height) -> bool {
        height >= self.trusted_height
    }

    /// Returns the lowest height from `first_height` on at which a block can be checked.
    pub(super) fn get_lowest_height(&self, first_height: Height) -> Height {
        let linked_height = self.block_ids.range(first_height..).next().map(|(height, _)| *height);
        let proven_height = self.proven.leaves.range(first_height..).next().map(|(height, _)| *height);
        linked_height
            .into_iter()
            .chain(proven_height)
            .fold(self.trusted_height.max(first_height), Height::min)
    }

    /// Takes the leaves of a proof whose anchor is trusted, in place of the earlier ones.
    pub(super) fn set_leaves(&mut self, proven: ProvenLeaves) {
        self.proven = proven;
        self.proven.leaves.split_off(&self.trusted_height);
    }

    pub(super) fn record_unprovable(&mut self, height: Height, now: MonotonicTime) {
        self.unprovable = Some((height, now));
    }

    /// Returns `None` unless a leaf or a later block names the result of `height`.
    pub(super) fn check_result(&self, height: Height, decision: Decision) -> Option<bool> {
        let matches_leaf = self.proven.leaves.get(&height).map(|leaf| *leaf == decision.compute_leaf());
        matches_leaf.or_else(|| Some(self.get_result_hash(height)? == decision.result_hash))
    }

    /// Returns `None` while the ID of that height is unknown.
    fn check_id(&self, height: Height, block_id: BlockId) -> Option<bool> {
        Some(self.is_trusted_height(height) || *self.block_ids.get(&height)? == block_id)
    }

    /// Like `check_id`, and also checks the result if it is known.
    pub(super) fn check_block(&self, CertifiedBlock { block, certificate }: &CertifiedBlock) -> Option<bool> {
        let (height, decision) = (block.get_height(), certificate.get_decision()?);
        let has_true_id =
            self.proven.leaves.contains_key(&height) || self.check_id(height, block.get_id())?;
        Some(has_true_id && self.check_result(height, decision) != Some(false))
    }

    /// No block names the results of the last window of an epoch.
    pub(super) fn get_result_hash(&self, height: Height) -> Option<Hash> {
        self.result_hashes.get(&height).copied()
    }

    /// Returns the sender of a block that turns out to be forged. `first_height` is the lowest one that is needed.
    pub(super) fn insert_block(
        &mut self,
        sender: ValidatorIndex,
        certified: &CertifiedBlock,
        first_height: Height,
        window: u64,
    ) -> Option<ValidatorIndex> {
        if self.check_block(certified) == Some(false) {
            return Some(sender);
        }
        let height = certified.block.get_height();
        if self.proven.leaves.contains_key(&height) {
            self.block_ids.insert(height, certified.block.get_id());
            self.result_hashes
                .extend(certified.certificate.get_decision().map(|it| (height, it.result_hash)));
        }
        let lowest_height = self.get_lowest_height(first_height);
        let heights = (lowest_height + 1 - window).max(first_height + 1)..=lowest_height;
        self.links.insert(height, Link::new(sender, &certified.block));
        self.links.retain(|height, _| heights.contains(height));
        while let Some((height, link)) = self.links.remove_entry(&self.get_lowest_height(first_height)) {
            if self.check_id(height, link.block_id) != Some(true) {
                return Some(link.sender);
            }
            self.follow_link(height, link);
        }
        None
    }

    /// Takes unverified headers in descending order. They name no results.
    pub(super) fn insert_headers(
        &mut self,
        sender: ValidatorIndex,
        headers: &[Header],
        first_height: Height,
    ) {
        for header in headers.iter().filter(|header| header.height > first_height) {
            let (block_id, parent_id) = (header.compute_id(), header.parent_id);
            if header.height == self.get_lowest_height(first_height)
                && self.block_ids.get(&header.height) == Some(&block_id)
            {
                self.follow_link(header.height, Link { sender, block_id, parent_id, included_result: None });
            }
        }
    }

    /// Takes the undecided blocks of this node, of which it may have the only copies.
    pub(super) fn insert_own_blocks<'a>(
        &mut self,
        blocks: impl Iterator<Item = &'a Block>,
        own_index: ValidatorIndex,
    ) {
        let mut blocks = Vec::from_iter(blocks.filter(|block| !self.is_trusted_height(block.get_height())));
        blocks.sort_by_key(|block| block.get_height());
        for block in blocks.into_iter().rev() {
            if self.check_id(block.get_height(), block.get_id()) == Some(true) {
                self.follow_link(block.get_height(), Link::new(own_index, block));
            }
        }
    }

    /// Returns whether to read the link of `height`, which no peer has sent, from the own block log. After a start at a
    /// gap, that may have the only copy.
    pub(super) fn try_start_link_read(&mut self, height: Height, now: MonotonicTime) -> bool {
        let is_due =
            self.last_link_read.is_none_or(|last| last.0 != height || now - last.1 >= LINK_RETRY_DELAY);
        if is_due {
            self.last_link_read = Some((height, now));
        }
        is_due
    }

    /// Returns whether `link` has the ID that a checked block names.
    pub(super) fn insert_stored_link(&mut self, link: BlockLink, own_index: ValidatorIndex) -> bool {
        let BlockLink { height, block_id, parent_id, included_result } = link;
        let is_checked = self.block_ids.get(&height) == Some(&block_id);
        if is_checked {
            self.follow_link(height, Link { sender: own_index, block_id, parent_id, included_result });
        }
        is_checked
    }

    fn follow_link(&mut self, height: Height, link: Link) {
        self.block_ids.insert(height - 1, link.parent_id);
        self.result_hashes.extend(link.included_result);
        let far_height = height + MAX_CONSECUTIVE_IDS;
        if !far_height.0.is_multiple_of(MAX_CONSECUTIVE_IDS) && far_height + 1 < self.trusted_height {
            self.block_ids.remove(&far_height);
        }
        // The blocks above a kept ID are not fetched again before those below it.
        if far_height.0.next_multiple_of(MAX_CONSECUTIVE_IDS) - far_height.0 >= MAX_HEIGHT_WINDOW {
            self.result_hashes.remove(&far_height);
        }
    }

    pub(super) fn discard_below(&mut self, height: Height) {
        self.block_ids.extract_if(..height, |_, _| true).for_each(drop);
        self.result_hashes.extract_if(..height, |_, _| true).for_each(drop);
    }

    /// Returns the next requests, descending, until a block at `height` can be checked.
    pub(super) fn list_requests(&self, height: Height, context: &Context) -> Vec<SyncRequest> {
        let has_failed = |(failed_height, time): (Height, MonotonicTime)| {
            failed_height == height && context.now.monotonic - time < PROOF_RETRY_DELAY
        };
        if height >= self.proven.first_height && !self.unprovable.is_some_and(has_failed) {
            return vec![SyncRequest::BlockProof(height)];
        }
        let lowest_height = self.get_lowest_height(height);
        // An archive checks each result by execution. It must reach its next block before retention deletes that.
        if context.role == Role::Archive && self.block_ids.contains_key(&lowest_height) {
            return vec![SyncRequest::Ancestors(lowest_height)];
        }
        let heights = (height.0 + 1..=lowest_height.0).rev().map(Height);
        let window = heights.take(get_block_window(context) as usize);
        // A link that an own block has made the lowest is followed only when its block arrives again.
        window
            .filter(|height| *height == lowest_height || !self.links.contains_key(height))
            .map(SyncRequest::Block)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use jonquil_types::{Ballot, BlockMetadata, BlockPosition, Certificate, Round, Vote};

    use super::*;

    #[test]
    fn long_epoch_is_checked_in_bounded_memory() {
        let (last_height, window) = (10 * MAX_CONSECUTIVE_IDS + 5, MAX_HEIGHT_WINDOW);
        let mut blocks: Vec<CertifiedBlock> = Vec::new();
        for height in (1..=last_height).map(Height) {
            let parent_id = blocks.last().map_or(BlockId::default(), |parent| parent.block.get_id());
            let certificate = blocks.iter().rev().nth(window as usize - 1).map(|it| it.certificate.clone());
            let position = BlockPosition { height, parent_id, ..BlockPosition::default() };
            let block = Block::new(position, BlockMetadata { certificate, ..Default::default() }, Vec::new());
            let decision = Decision { block_id: block.get_id(), result_hash: Hash::default() };
            let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
            let certificate = Certificate { vote, signatures: Vec::new() };
            blocks.push(CertifiedBlock { block: Arc::new(block), certificate });
        }
        let (mut ancestors, mut download_count) = (TrustedAncestors::default(), 0);
        ancestors.insert_last_header(blocks.last().unwrap().block.get_header());
        for certified in &blocks {
            let height = certified.block.get_height();
            ancestors.discard_below(height);
            while ancestors.check_block(certified).is_none() {
                let block = &blocks[ancestors.get_lowest_height(height).0 as usize - 1];
                assert_eq!(ancestors.insert_block(ValidatorIndex(1), block, height, 16), None);
                assert!(ancestors.block_ids.len() < 2 * MAX_CONSECUTIVE_IDS as usize);
                download_count += 1;
            }
            assert_eq!(ancestors.check_block(certified), Some(true));
            assert_eq!(
                ancestors.get_result_hash(height).is_some(),
                height.0 + window <= last_height,
                "{height}"
            );
        }
        assert!(download_count < 2 * last_height);
    }
}
