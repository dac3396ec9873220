//! The blocks that precede a snapshot. Each goes to the block log as it arrives, but the chain and the replay set take
//! them only with the restored state, so an aborted restore changes neither.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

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

    /// Returns the replay expiries and the last block of a complete history.
    pub(crate) fn take_nonces(&mut self) -> (Vec<(NonceKey, Timestamp)>, Arc<Block>) {
        let tip = self.recent_blocks.back().expect("a complete history has the block of the snapshot");
        (std::mem::take(&mut self.nonces), tip.block.clone())
    }

    pub(crate) fn into_recent_blocks(self) -> VecDeque<CertifiedBlock> {
        self.recent_blocks
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_mempool::{Mempool, MempoolConfig};
    use jonquil_types::testing::{
        build_genesis, certify_vote, derive_validator_key, sign_session_transaction,
    };
    use jonquil_types::*;

    use super::*;
    use crate::{EngineConfig, PeerTable};

    #[test]
    fn floor_of_a_session_outlasts_the_window_of_its_last_transaction() {
        let genesis = build_genesis(0, 1, Duration::from_millis(200), Hash::default());
        let validators = Arc::new(ValidatorHistory::from_genesis(&genesis));
        let table = PeerTable::new(
            validators,
            derive_validator_key(0, ValidatorIndex(0)).get_public_key(),
            Height(0),
        );
        let context = Context::new(EngineConfig::default(), &genesis, table, 0, Now::default());
        let get_time = |height| Timestamp(0) + Duration::from_secs(100 + 40 * height);
        let build_block = |height, transactions| {
            let position =
                BlockPosition { height: Height(height), time: get_time(height), ..Default::default() };
            Block::new(position, Default::default(), transactions)
        };
        let sign_at_height = |after, height| {
            let position = SessionPosition { session_id: 0, after };
            vec![sign_session_transaction(ChainId::default(), 0, position, get_time(height), b"payment")]
        };
        let blocks =
            [build_block(1, sign_at_height(None, 1)), build_block(2, vec![]), build_block(3, vec![])];
        let mut history = SnapshotHistory {
            first_header: blocks[0].get_header().clone(),
            checkpoint_header: blocks[2].get_header().clone(),
            next_height: Height(1),
            parent_id: None,
            recent_blocks: VecDeque::new(),
            nonces: Vec::new(),
        };
        for block in blocks {
            let vote = Vote { height: block.get_height(), round: Round(0), ballot: Ballot::Precommit(None) };
            let certificate = certify_vote(0, context.get_committee(), vote);
            history.append_block(CertifiedBlock { block: Arc::new(block), certificate }, &context);
        }
        let mut mempool = Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 0);
        let successor = build_block(3, sign_at_height(Some(get_time(1)), 3));
        assert!(mempool.create_validator().check_block(&successor).is_err());
        let (nonces, tip) = history.take_nonces();
        mempool.restore_nonces(&nonces, tip.get_header().time);
        mempool.commit_block(&tip);
        assert_eq!(mempool.create_validator().check_block(&successor), Ok(()));
    }
}
