//! One value for each undecided block.

use std::sync::Arc;

use jonquil_types::{Block, BlockId, Height};

use crate::execution::ParentMismatch;
use crate::state::State;

struct Node<T> {
    height: Height,
    block_id: BlockId,
    parent_id: BlockId,
    value: Arc<T>,
}

/// The nodes are in ascending order of height.
pub(crate) struct BlockTree<T>(Vec<Node<T>>);

impl<T> Default for BlockTree<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> BlockTree<T> {
    fn find_node(&self, block_id: BlockId) -> Option<&Node<T>> {
        self.0.iter().find(|node| node.block_id == block_id)
    }

    pub fn find_value(&self, block_id: BlockId) -> Option<&Arc<T>> {
        self.find_node(block_id).map(|node| &node.value)
    }

    pub fn find_height(&self, block_id: BlockId) -> Option<Height> {
        self.find_node(block_id).map(|node| node.height)
    }

    /// Returns the values of the ancestors of `block` above `committed`, from its parent down. It fails unless they
    /// reach `committed`.
    pub fn list_ancestors(&self, block: &Block, committed: &State) -> Result<Vec<Arc<T>>, ParentMismatch> {
        let (mut height, mut parent_id, mut values) =
            (block.get_height(), block.get_header().parent_id, Vec::new());
        while let Some(parent) = self
            .find_node(parent_id)
            .filter(|it| it.height + 1 == height && it.height > committed.get_height())
        {
            values.push(parent.value.clone());
            (height, parent_id) = (parent.height, parent.parent_id);
        }
        committed.check_parent(height, parent_id).map(|()| values)
    }

    /// The tree must not have `block`.
    pub fn insert_value(&mut self, block: &Block, value: Arc<T>) {
        let (height, block_id, parent_id) =
            (block.get_height(), block.get_id(), block.get_header().parent_id);
        let index = self.0.partition_point(|node| node.height <= height);
        self.0.insert(index, Node { height, block_id, parent_id, value });
    }

    /// Keeps the nodes for which `is_kept(height, whether it is block_id or one of its descendants)`.
    pub fn retain_nodes(&mut self, block_id: BlockId, is_kept: impl Fn(Height, bool) -> bool) {
        let mut subtree_ids = vec![block_id];
        self.0.retain(|node| {
            let is_in_subtree = node.block_id == block_id || subtree_ids.contains(&node.parent_id);
            subtree_ids.extend(is_in_subtree.then_some(node.block_id));
            is_kept(node.height, is_in_subtree)
        });
    }

    /// Drops `block_id` and its descendants.
    pub fn discard_block(&mut self, block_id: BlockId) {
        self.retain_nodes(block_id, |_, is_in_subtree| !is_in_subtree);
    }

    /// Keeps only the descendants of `block`.
    pub fn retain_descendants(&mut self, block: &Block) {
        self.retain_nodes(block.get_id(), |height, is_in_subtree| {
            is_in_subtree && height > block.get_height()
        });
    }
}
