//! The IDs of the blocks below a trusted validator set. Retired keys can certify any block there, so a block counts
//! only if a chain of parent IDs leads to it from the first block of that set, or from the stored proof that names it.

use std::collections::BTreeMap;

use jonquil_types::{Block, BlockId, Header, Height, ValidatorIndex};

use super::get_block_window;
use crate::SyncRequest;
use crate::context::Context;

struct Link {
    sender: ValidatorIndex,
    block_id: BlockId,
    parent_id: BlockId,
}

#[derive(Default)]
pub(super) struct TrustedAncestors {
    /// The first height of the trusted set, or 0.
    trusted_height: Height,
    /// The IDs descend from the height below `trusted_height`.
    block_ids: Vec<BlockId>,
    /// The unchecked blocks of the window that ends at `get_lowest_height`.
    links: BTreeMap<Height, Link>,
}

impl TrustedAncestors {
    pub(super) fn new(trusted_height: Height) -> Self {
        Self { trusted_height, ..Self::default() }
    }

    /// `header` is the last of its epoch. The first block of the next one may not exist before this validator votes.
    pub(super) fn from_last_header(header: &Header) -> Self {
        Self { block_ids: vec![header.compute_id()], ..Self::new(header.height + 1) }
    }

    /// Whether a certificate suffices at `height`.
    pub(super) fn is_trusted_height(&self, height: Height) -> bool {
        height >= self.trusted_height
    }

    /// Returns the lowest height at which a block can be checked.
    pub(super) fn get_lowest_height(&self) -> Height {
        self.trusted_height - self.block_ids.len() as u64
    }

    /// Returns `None` while the ID of that height is unknown.
    pub(super) fn check_block(&self, height: Height, block_id: BlockId) -> Option<bool> {
        let Some(index) = self.trusted_height.0.checked_sub(height.0 + 1) else { return Some(true) };
        Some(*self.block_ids.get(index as usize)? == block_id)
    }

    /// Returns the sender of a block that turns out to be forged.
    pub(super) fn insert_block(
        &mut self,
        sender: ValidatorIndex,
        block: &Block,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let (header, lowest_height) = (block.get_header(), self.get_lowest_height());
        if self.check_block(header.height, block.get_id()) == Some(false) {
            return Some(sender);
        }
        if (lowest_height + 1 - get_block_window(context)..=lowest_height).contains(&header.height) {
            self.links.insert(
                header.height,
                Link { sender, block_id: block.get_id(), parent_id: header.parent_id },
            );
        }
        while let Some(link) = self.links.remove(&self.get_lowest_height()) {
            if self.check_block(self.get_lowest_height(), link.block_id) != Some(true) {
                return Some(link.sender);
            }
            self.block_ids.push(link.parent_id);
        }
        None
    }

    /// Returns the next requests, descending, until a block at `height` can be checked.
    pub(super) fn list_requests(&self, height: Height, context: &Context) -> Vec<SyncRequest> {
        let heights = (height.0 + 1..=self.get_lowest_height().0).rev().map(Height);
        let window = heights.take(get_block_window(context) as usize);
        window.filter(|height| !self.links.contains_key(height)).map(SyncRequest::Block).collect()
    }
}
