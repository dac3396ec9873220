//! The blocks that precede a snapshot. Each goes to the block log as it arrives, but the chain and the replay set take
//! them only with the restored state, so an aborted restore changes neither.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use jonquil_mempool::Mempool;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{Block, BlockId, CertifiedBlock, Header, Height, NonceKey, RulesVersion, Timestamp};

use crate::SnapshotManifest;
use crate::chain::Chain;
use crate::context::{Context, Role};

pub(crate) struct SnapshotHistory {
    first_header: Header,
    checkpoint_header: Header,
    next_height: Height,
    /// `None` at the start of a history that does not adjoin the chain.
    parent_id: Option<BlockId>,
    /// The last `MAX_HEIGHT_WINDOW` blocks, ascending.
    recent_blocks: VecDeque<CertifiedBlock>,
    /// The nonces that are in use at the time of the checkpoint, each with its replay expiry.
    nonces: Vec<(NonceKey, Timestamp)>,
}

impl SnapshotHistory {
    pub(super) fn new(manifest: &SnapshotManifest, chain: &Chain) -> Self {
        let next_height = manifest.history_header.height.max(chain.get_next_height());
        let adjoins_chain = next_height == chain.get_next_height();
        Self {
            first_header: manifest.history_header.clone(),
            checkpoint_header: manifest.checkpoint.header.clone(),
            next_height,
            parent_id: adjoins_chain.then(|| chain.get_tip_id()),
            recent_blocks: VecDeque::new(),
            nonces: Vec::new(),
        }
    }

    /// The range is empty once the history is complete.
    pub(super) fn get_missing_heights(&self) -> RangeInclusive<Height> {
        self.next_height..=self.checkpoint_header.height
    }

    pub(super) fn get_last_rules_version(&self) -> RulesVersion {
        self.recent_blocks.back().map_or(RulesVersion::LATEST, |last| last.block.get_rules_version())
    }

    /// Whether `block`, which has the first missing height, is a child of the previous block.
    pub(super) fn is_linked(&self, block: &Block) -> bool {
        self.parent_id.is_none_or(|parent_id| parent_id == block.get_header().parent_id)
    }

    /// Whether the manifest has no other header at the height of `header`.
    pub(super) fn matches_manifest(&self, header: &Header) -> bool {
        [&self.first_header, &self.checkpoint_header]
            .into_iter()
            .all(|it| it.height != header.height || it == header)
    }

    pub(super) fn append_block(&mut self, certified: CertifiedBlock, context: &Context) {
        let block = &certified.block;
        (self.next_height, self.parent_id) = (block.get_height() + 1, Some(block.get_id()));
        // A follower has no replay set.
        if context.role == Role::Validator {
            let nonces =
                block.get_transactions().iter().map(|it| (it.get_nonce_key(), it.get_replay_expiry()));
            self.nonces.extend(nonces.filter(|(_, expiry)| *expiry > self.checkpoint_header.time));
        }
        if self.recent_blocks.len() == MAX_HEIGHT_WINDOW as usize {
            self.recent_blocks.pop_front();
        }
        self.recent_blocks.push_back(certified);
    }

    pub(crate) fn commit_nonces(&self, mempool: &mut Mempool) {
        mempool.restore_nonces(&self.nonces, self.checkpoint_header.time);
        self.recent_blocks.back().inspect(|tip| mempool.commit_block(&tip.block));
    }

    pub(crate) fn into_recent_blocks(self) -> VecDeque<CertifiedBlock> {
        self.recent_blocks
    }
}
