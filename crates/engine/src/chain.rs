//! The newest committed blocks, and the rules that they set for the next ones. Each epoch starts as the
//! chain does, with no reputation and no included certificate, because both name validators by index.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use jonquil_consensus::{Rotation, Schedule, has_complaint, update_reputation};
use jonquil_types::{
    Block, BlockId, BlockMetadata, Certificate, CertifiedBlock, Committee, Height, RegionRoute,
    ReputationEntry, Round, RulesVersion, SignedVote, Timestamp, ValidatorIndex, ValidatorSet,
};

use crate::schedule_window::ScheduleWindow;

/// Largest accepted difference between a new block's time and the local clock, in the first round of a height.
pub(crate) const CLOCK_TOLERANCE: Duration = Duration::from_secs(3);
/// The growth is linear, because Byzantine proposers can fail many rounds in a row to widen the tolerance.
const CLOCK_TOLERANCE_PER_ROUND: Duration = Duration::from_millis(500);
pub(crate) const MIN_BLOCK_TIME_STEP: Duration = Duration::from_micros(1);
/// No block of an epoch precedes its first window, which therefore has the election of the earlier releases.
const FIRST_WINDOW_VERSION: RulesVersion = RulesVersion::V4;

pub(crate) struct Chain {
    validators: ValidatorSet,
    /// The rotation of the newest schedule.
    rotation: Arc<Rotation>,
    /// The rules version and the route of the tip, from which `rotation` follows.
    rotation_inputs: (RulesVersion, Vec<u16>),
    genesis_id: BlockId,
    /// First height of the latest epoch, which the chain may not have reached.
    first_height: Height,
    height_window: u64,
    quorum: usize,
    /// The last window of committed blocks, ascending. Their certificates gain late precommits.
    recent_blocks: Vec<CertifiedBlock>,
    /// One for each height of the latest epoch's next window.
    schedules: ScheduleWindow,
}

fn get_block_time(block: Option<&Block>) -> Timestamp {
    block.map_or(Timestamp(0), |block| block.get_header().time)
}

impl Chain {
    pub(crate) fn new(committee: &Committee, height_window: u64, recent_blocks: Vec<CertifiedBlock>) -> Self {
        let rotation =
            Arc::new(Rotation::with_rules(&committee.validators, height_window, FIRST_WINDOW_VERSION, &[]));
        let (genesis_id, first_height) = (committee.chain_id.to_genesis_block_id(), committee.first_height);
        let schedules = ScheduleWindow::new(&rotation, first_height, height_window);
        let quorum = committee.validators.get_quorum();
        let mut chain = Self {
            validators: committee.validators.clone(),
            rotation,
            rotation_inputs: (FIRST_WINDOW_VERSION, Vec::new()),
            genesis_id,
            first_height,
            height_window,
            quorum,
            recent_blocks: Vec::new(),
            schedules,
        };
        recent_blocks.into_iter().for_each(|certified| chain.append_block(certified));
        chain
    }

    pub(crate) fn enter_epoch(&mut self, committee: &Committee, height_window: u64) {
        *self = Self::new(committee, height_window, std::mem::take(&mut self.recent_blocks));
    }

    /// After a jump in height, the schedules are right again once a window of blocks is appended.
    pub(crate) fn append_block(&mut self, certified: CertifiedBlock) {
        let block = &certified.block;
        if block.get_height() >= self.first_height {
            let inputs = (block.get_rules_version(), block.get_metadata().region_route.regions.clone());
            if self.rotation_inputs != inputs {
                self.rotation =
                    Arc::new(Rotation::with_rules(&self.validators, self.height_window, inputs.0, &inputs.1));
                self.rotation_inputs = inputs;
            }
            self.schedules.append_block(block, self.rotation.clone());
        }
        self.recent_blocks.push(certified);
        self.recent_blocks.drain(..self.recent_blocks.len().saturating_sub(self.height_window as usize));
    }

    pub(crate) fn get_tip(&self) -> Option<&Block> {
        self.recent_blocks.last().map(|certified| &*certified.block)
    }

    /// Yields the last window of committed blocks, ascending.
    pub(crate) fn iter_recent_blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.recent_blocks.iter().map(|certified| &certified.block)
    }

    pub(crate) fn get_tip_id(&self) -> BlockId {
        self.get_tip().map_or(self.genesis_id, Block::get_id)
    }

    pub(crate) fn get_committed_height(&self) -> Height {
        self.get_tip().map_or(Height(0), Block::get_height)
    }

    /// Returns the height that consensus is deciding.
    pub(crate) fn get_next_height(&self) -> Height {
        self.get_committed_height() + 1
    }

    /// Returns `None` unless `height` is in the next window, and the chain has reached
    /// the latest epoch. The schedule holds unless a round fails below `height`.
    pub(crate) fn get_schedule(&self, height: Height) -> Option<&Schedule> {
        self.predict_schedule(height, Round(0))
    }

    /// Like `get_schedule`, if the block of the next height is built in `round`.
    pub(crate) fn predict_schedule(&self, height: Height, round: Round) -> Option<&Schedule> {
        let round_offset = round - self.get_first_round(self.get_tip()).0;
        Some(self.schedules.predict_schedule(self.find_window_index(height)?, round_offset))
    }

    /// Returns the schedule of the child of `parent`, which is the tip or an undecided descendant of the tip.
    pub(crate) fn get_child_schedule(&self, parent: Option<&Block>) -> Option<Cow<'_, Schedule>> {
        let index = self.find_window_index(parent.map_or(Height(0), Block::get_height) + 1)?;
        Some(match parent.filter(|_| index > 0) {
            Some(parent) => self.schedules.get_child_schedule(index, parent),
            None => Cow::Borrowed(self.get_next_schedule()),
        })
    }

    fn find_window_index(&self, height: Height) -> Option<usize> {
        let next_height = Some(self.get_next_height()).filter(|next| *next >= self.first_height)?;
        let index = usize::try_from(height.0.checked_sub(next_height.0)?).ok()?;
        (self.schedules.get_height(index) == Some(height)).then_some(index)
    }

    /// Yields each height of the next window with the proposer of its first round.
    pub(crate) fn iter_first_proposers(&self) -> impl Iterator<Item = (Height, ValidatorIndex)> {
        let schedules = (0..).map_while(|offset| self.get_schedule(self.get_next_height() + offset));
        schedules.map(|schedule| (schedule.get_height(), schedule.get_proposer(Round(0))))
    }

    pub(crate) fn get_next_schedule(&self) -> &Schedule {
        self.schedules.predict_schedule(0, Round(0))
    }

    pub(crate) fn get_certificate(&self, height: Height) -> Option<&Certificate> {
        self.recent_blocks.iter().map(|certified| &certified.certificate).find(|it| it.vote.height == height)
    }

    /// Returns the certificate that a block at `height` includes.
    fn get_included_certificate(&self, height: Height) -> Option<&Certificate> {
        self.get_certificate(height - self.height_window).filter(|it| it.vote.height >= self.first_height)
    }

    /// Returns the round in which the height after `parent` starts.
    pub(crate) fn get_first_round(&self, parent: Option<&Block>) -> Round {
        parent.map_or(Round(0), Block::get_child_round)
    }

    /// Adds a precommit that came after the quorum, so that the election sees its signer as present.
    pub(crate) fn add_late_precommit(&mut self, signed: SignedVote) {
        let mut certificates = self.recent_blocks.iter_mut().map(|certified| &mut certified.certificate);
        if let Some(certificate) = certificates.find(|certificate| certificate.vote == signed.vote)
            && let Err(index) = certificate.signatures.binary_search_by_key(&signed.signer, |entry| entry.0)
        {
            certificate.signatures.insert(index, (signed.signer, signed.signature));
        }
    }

    /// Whether this node has already verified every signature of `certificate`.
    pub(crate) fn has_all_signatures(&self, certificate: &Certificate) -> bool {
        self.recent_blocks.iter().map(|certified| &certified.certificate).any(|own| {
            let mut own_signatures = own.signatures.iter();
            own.vote == certificate.vote
                && certificate
                    .signatures
                    .iter()
                    .all(|entry| own_signatures.any(|own_entry| own_entry == entry))
        })
    }

    /// Builds the metadata of a child of `parent`, which is the tip or an undecided descendant of the tip.
    pub(crate) fn build_metadata(
        &self,
        parent: Option<&Block>,
        round: Round,
        reachable: &[bool],
        has_complaint: impl Fn(ValidatorIndex) -> bool,
        choose_route: impl FnOnce(&Rotation, &RegionRoute) -> Option<Vec<u16>>,
    ) -> Option<BlockMetadata> {
        let height = parent.map_or(Height(0), Block::get_height) + 1;
        let mut certificate = self.get_included_certificate(height).cloned();
        // The election so learns a window earlier of the validators that have failed since they signed.
        if let Some(Certificate { signatures, .. }) = &mut certificate {
            let surplus_count = signatures.len().saturating_sub(self.quorum);
            let unreachable = signatures.extract_if(.., |(signer, _)| !reachable[signer.to_usize()]);
            unreachable.take(surplus_count).for_each(drop);
        }
        let reputation = update_reputation(
            self.get_reputation(parent),
            &*self.get_child_schedule(parent)?,
            round - self.get_first_round(parent).0,
            certificate.as_ref(),
            has_complaint,
        );
        let parent_route = self.get_region_route(parent);
        let supported_route = choose_route(&self.rotation, &parent_route);
        Some(BlockMetadata {
            rules_version: RulesVersion::LATEST,
            certificate,
            reputation,
            region_route: self.rotation.update_route(&parent_route, height, supported_route.as_deref()),
            validator_change: None,
        })
    }

    /// Whether the header and metadata of `block` follow from its `parent`. The signatures of the included
    /// certificate and validator change are verified separately.
    pub(crate) fn is_valid_child(&self, block: &Block, parent: Option<&Block>, schedule: &Schedule) -> bool {
        let (header, metadata, first_round) =
            (block.get_header(), block.get_metadata(), self.get_first_round(parent));
        let get_subject = |certificate: &Certificate| (certificate.vote.height, certificate.get_decision());
        let (certificate, parent_reputation) = (metadata.certificate.as_ref(), self.get_reputation(parent));
        let is_accused =
            |validator| has_complaint(schedule, parent_reputation, &metadata.reputation, validator);
        let (parent_version, round_offset) =
            (parent.map_or(RulesVersion::V1, Block::get_rules_version), header.round - first_round.0);
        let (route, parent_route) = (&metadata.region_route, self.get_region_route(parent));
        let yields_route = |vote| self.rotation.update_route(&parent_route, header.height, vote) == *route;
        let follows_election = || {
            header.round >= first_round
                && header.proposer == schedule.get_proposer(round_offset)
                && certificate.map(get_subject)
                    == self.get_included_certificate(header.height).map(get_subject)
                && (yields_route(None) || yields_route(Some(&route.candidate)))
                && metadata.reputation
                    == update_reputation(parent_reputation, schedule, round_offset, certificate, is_accused)
        };
        // A block of version 1 had another election, and gets a prevote only with the quorum that checked it.
        (parent_version..=RulesVersion::LATEST).contains(&metadata.rules_version)
            && header.time > get_block_time(parent)
            && (metadata.rules_version == RulesVersion::V1 || follows_election())
    }

    /// Whether a valid child of `parent` may be prevoted without an earlier prevote quorum. A block with older
    /// rules is valid but not fresh, because validators may have locked on it before an upgrade. The smallest possible
    /// time is always plausible, so that a step back of all clocks does not halt the chain. A block may be
    /// older by `disk_delay`, because its time precedes the writes of its proposer.
    pub(crate) fn is_fresh_child(
        &self,
        block: &Block,
        parent: Option<&Block>,
        arrived_at: Timestamp,
        disk_delay: Duration,
    ) -> bool {
        let header = block.get_header();
        let tolerance =
            CLOCK_TOLERANCE + CLOCK_TOLERANCE_PER_ROUND * (header.round - self.get_first_round(parent).0).0;
        let latest_time = (arrived_at + tolerance).max(get_block_time(parent) + MIN_BLOCK_TIME_STEP);
        block.get_rules_version() == RulesVersion::LATEST
            && (arrived_at - (tolerance + disk_delay)..=latest_time).contains(&header.time)
    }

    pub(crate) fn get_tip_time(&self) -> Timestamp {
        get_block_time(self.get_tip())
    }

    fn get_region_route(&self, block: Option<&Block>) -> RegionRoute {
        let block = block.filter(|block| block.get_height() >= self.first_height);
        block.map(|block| block.get_metadata().region_route.clone()).unwrap_or_default()
    }

    fn get_reputation<'a>(&self, block: Option<&'a Block>) -> &'a [ReputationEntry] {
        let block = block.filter(|block| block.get_height() >= self.first_height);
        block.map_or(&[], |block| &block.get_metadata().reputation)
    }
}
