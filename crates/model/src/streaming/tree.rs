//! The blocks that proposers may build in one run of the model.

/// An index into `Parameters::blocks`.
pub type BlockId = u8;

/// What the validators prevote in the first round of an epoch with sections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    Empty,
    /// A faulty proposer can sign several.
    Signed(u8),
}

/// How a block differs from its parent.
#[derive(Clone, Copy, Debug)]
pub struct BlockSpec {
    /// An earlier block of the tree, or `None` for a child of the genesis.
    pub parent: Option<BlockId>,
    /// The number of rounds that failed at the block's height before it was built.
    pub round_offset: u8,
    /// Whether the block changes the validator set, which ends its epoch.
    pub has_change: bool,
    /// The block is derived from this and its parent. Two blocks with both in common are the outcomes of a
    /// nondeterministic execution.
    pub section: Option<Section>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Header {
    pub parent: Option<BlockId>,
    pub height: u8,
    pub round: u8,
    pub epoch: u8,
    pub has_change: bool,
    pub section: Option<Section>,
}

#[derive(Clone, Debug)]
pub(super) struct BlockTree {
    headers: Vec<Header>,
    inherits_rounds: bool,
}

impl BlockTree {
    pub fn new(specs: &[BlockSpec], inherits_rounds: bool) -> Self {
        let mut tree = Self { headers: Vec::new(), inherits_rounds };
        specs.iter().for_each(|spec| _ = tree.add_block(*spec));
        tree
    }

    pub fn add_block(&mut self, spec: BlockSpec) -> BlockId {
        let BlockSpec { parent, round_offset, has_change, section } = spec;
        let (height, epoch) = (self.get_height(parent) + 1, self.get_child_epoch(parent));
        let round = self.get_child_round(parent) + round_offset;
        self.headers.push(Header { parent, height, round, epoch, has_change, section });
        self.headers.len() as BlockId - 1
    }

    pub fn get_header(&self, block: BlockId) -> Header {
        self.headers[usize::from(block)]
    }

    pub fn get_height(&self, block: Option<BlockId>) -> u8 {
        block.map_or(0, |block| self.get_header(block).height)
    }

    /// Returns the round in which the height after `parent` starts.
    pub fn get_child_round(&self, parent: Option<BlockId>) -> u8 {
        let header = parent.map(|parent| self.get_header(parent)).unwrap_or_default();
        if self.inherits_rounds && !header.has_change { header.round } else { 0 }
    }

    pub fn get_child_epoch(&self, parent: Option<BlockId>) -> u8 {
        let header = parent.map(|parent| self.get_header(parent)).unwrap_or_default();
        header.epoch + u8::from(header.has_change)
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = (BlockId, Header)> + Clone {
        (0..).zip(self.headers.iter().copied())
    }

    /// Returns `block`, then its ancestors.
    pub fn iter_branch(&self, block: Option<BlockId>) -> impl Iterator<Item = BlockId> {
        std::iter::successors(block, |child| self.get_header(*child).parent)
    }
}
