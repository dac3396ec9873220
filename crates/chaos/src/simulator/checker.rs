//! The safety oracle. It builds a reference chain from the first commit of each height, executes it
//! without speculation, and records what each honest key has signed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jonquil_engine::Verifier;
use jonquil_exchange::{Exchange, FailureReason, Receipt, compute_asset_totals};
use jonquil_state::{Application, State, execute_block};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{
    Ballot, Block, BlockId, Certificate, CertifiedBlock, ChainId, ChangeError, Epoch, ExecutionOutput,
    Genesis, Hash, Height, NonceKey, Proposal, Round, SignedProposal, SignedVote, SigningState, Timestamp,
    Transaction, TransactionId, ValidatorHistory, ValidatorIndex, Vote, VoteKind, is_within_dependent_limits,
};

use super::ViolationKind;
use super::violation::{Checked, require};

pub(super) type VotePosition = (Height, Round, VoteKind);

/// Whether `state` prevents a second vote at `position`.
pub(super) fn is_recorded_position(state: &SigningState, position: VotePosition) -> bool {
    let (height, ..) = position;
    height <= state.committed_height.max(state.vote_bound)
        || state.iter_votes(height).any(|it| it.vote.get_position() >= position)
}

pub(super) struct ReferenceBlock {
    pub block: Arc<Block>,
    pub certificate: Certificate,
    pub output: Arc<ExecutionOutput>,
    result_hash: Hash,
}

pub(super) struct Checker {
    chain_id: ChainId,
    /// Follows the reference chain, and no change proof.
    validator_history: ValidatorHistory,
    genesis_root: Hash,
    asset_totals: Vec<u128>,
    state: State,
    /// The block of height `h` is at index `h - 1`.
    chain: Vec<ReferenceBlock>,
    inclusion_heights: BTreeMap<TransactionId, Height>,
    nonce_expiries: BTreeMap<NonceKey, Timestamp>,
    /// The `valid_from` of the last transaction of each session. Unlike a replay set, it forgets none.
    session_floors: BTreeMap<NonceKey, Timestamp>,
    /// The votes are indexed by the mesh index of the signer.
    votes: Vec<BTreeMap<VotePosition, Ballot>>,
    proposals: BTreeMap<(ValidatorIndex, Height, Round, BlockId), Proposal>,
    /// Each block whose body some node has stored.
    bodies: BTreeMap<BlockId, Arc<Block>>,
    /// The validators that count toward `f`. They may sign anything.
    pub faulty: BTreeSet<ValidatorIndex>,
}

impl Checker {
    pub fn new(genesis: &Genesis, state: State, key_count: usize, faulty: BTreeSet<ValidatorIndex>) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            validator_history: ValidatorHistory::from_genesis(genesis),
            genesis_root: state.get_root(),
            asset_totals: compute_asset_totals(&state).expect("the genesis state is well-formed"),
            state,
            chain: Vec::new(),
            inclusion_heights: BTreeMap::new(),
            nonce_expiries: BTreeMap::new(),
            session_floors: BTreeMap::new(),
            votes: vec![BTreeMap::new(); key_count],
            proposals: BTreeMap::new(),
            bodies: BTreeMap::new(),
            faulty,
        }
    }

    pub fn get_height(&self) -> Height {
        Height(self.chain.len() as u64)
    }

    pub fn get_state(&self) -> &State {
        &self.state
    }

    pub fn get_block_time(&self) -> Timestamp {
        self.chain.last().map_or(Timestamp(0), |tip| tip.block.get_header().time)
    }

    pub fn get_block(&self, height: Height) -> Option<&ReferenceBlock> {
        self.chain.get((height.0 as usize).checked_sub(1)?)
    }

    pub fn get_inclusion_height(&self, id: TransactionId) -> Option<Height> {
        self.inclusion_heights.get(&id).copied()
    }

    pub fn get_last_vote(&self, signer: ValidatorIndex) -> Option<VotePosition> {
        self.votes[signer.to_usize()].keys().next_back().copied()
    }

    pub fn find_unrecorded_vote(&self, signer: ValidatorIndex, state: &SigningState) -> Option<VotePosition> {
        self.votes[signer.to_usize()].keys().copied().find(|it| !is_recorded_position(state, *it))
    }

    pub fn has_vote(&self, signed: &SignedVote) -> bool {
        self.votes[signed.signer.to_usize()].get(&signed.vote.get_position()) == Some(&signed.vote.ballot)
    }

    /// Checks a block that a node commits, and extends the reference chain if it is the first of its height.
    pub fn check_commit(&mut self, certified: &CertifiedBlock, verifier: &Verifier) -> Checked {
        let CertifiedBlock { block, certificate } = certified;
        let (height, block_id) = (block.get_height(), block.get_id());
        require!(
            certificate.commits_header(block.get_header()),
            InvalidCertificate,
            "height {height}: wrong subject"
        );
        if height > self.get_height() {
            require!(
                verifier.is_valid_certificate(certificate)
                    && verifier.get_history().get_committee(height)
                        == Some(self.validator_history.get_latest()),
                InvalidCertificate,
                "height {height}: no quorum"
            );
            self.extend_chain(certified)?;
            self.apply_change(certified).map_err(|error| ViolationKind::InvalidBlock.with_detail(error))?;
        }
        let reference = &self.chain[height.0 as usize - 1];
        let expected_id = reference.block.get_id();
        require!(
            block_id == expected_id,
            Fork,
            "height {height} has the blocks {expected_id:?} and {block_id:?}"
        );
        let is_expected =
            certificate.get_decision().is_some_and(|it| it.result_hash == reference.result_hash);
        require!(is_expected, ReplayMismatch, "height {height} has two certified results");
        Ok(())
    }

    fn apply_change(&mut self, certified: &CertifiedBlock) -> Result<(), ChangeError> {
        let Some(signed) = &certified.block.get_metadata().validator_change else { return Ok(()) };
        signed.verify_approvals(self.validator_history.get_latest())?;
        // What was signed above the change belongs to a lost branch, and verifies under no later epoch.
        for votes in &mut self.votes {
            votes.retain(|(height, ..), _| *height <= certified.block.get_height());
        }
        self.validator_history.add_block(certified).map(drop)
    }

    pub fn has_epoch_ended(&self, epoch: Epoch, height: Height) -> bool {
        self.validator_history.get_committee(height).is_some_and(|committee| committee.epoch > epoch)
    }

    fn extend_chain(&mut self, CertifiedBlock { block, certificate }: &CertifiedBlock) -> Checked {
        let (height, header) = (block.get_height(), block.get_header());
        let tip_id = self.chain.last().map_or(self.chain_id.to_genesis_block_id(), |tip| tip.block.get_id());
        require!(
            header.parent_id == tip_id,
            Fork,
            "the parent of height {height} is not the committed block"
        );
        require!(
            header.time > self.get_block_time(),
            InvalidBlock,
            "the time of height {height} does not advance"
        );
        for transaction in block.get_transactions() {
            let (id, window) = (transaction.get_id(), transaction.get_window());
            require!(
                window.contains_time(header.time),
                InvalidBlock,
                "{id:?} is outside its window at {height}"
            );
            let earlier_height = self.inclusion_heights.insert(id, height);
            require!(
                earlier_height.is_none(),
                DuplicateTransaction,
                "{id:?} is at {earlier_height:?} and {height}"
            );
            if transaction.is_in_session() {
                self.check_session_order(transaction, header.time)?;
                continue;
            }
            let earlier_expiry = self.nonce_expiries.insert(transaction.get_nonce_key(), window.expires_at);
            require!(
                earlier_expiry <= Some(header.time),
                DuplicateTransaction,
                "{id:?} reuses a nonce at {height}"
            );
        }
        let (overlay, output) = execute_block::<Exchange>(&self.state, block)
            .map_err(|error| ViolationKind::InvalidBlock.with_detail(error))?;
        self.state
            .apply_overlay(overlay, certificate)
            .map_err(|error| ViolationKind::ReplayMismatch.with_detail(error))?;
        if header.transaction_count > 0 {
            let totals = compute_asset_totals(&self.state);
            require!(
                totals.as_ref() == Ok(&self.asset_totals),
                AssetTotalChanged,
                "{totals:?} at height {height}"
            );
        }
        self.check_fees(block, &output)?;
        self.chain.push(ReferenceBlock {
            block: block.clone(),
            certificate: certificate.clone(),
            result_hash: output.result.compute_hash(),
            output,
        });
        Ok(())
    }

    fn check_session_order(&mut self, transaction: &Transaction, time: Timestamp) -> Checked {
        let (after, valid_from) = (transaction.get_after(), transaction.get_window().valid_from);
        let last = self.session_floors.insert(transaction.get_nonce_key(), valid_from);
        require!(
            last < Some(valid_from) && after <= last.max(Some(time - MAX_VALIDITY_WINDOW)),
            SessionOrder,
            "{transaction:?} has after {after:?} and valid_from {valid_from:?}, and follows {last:?}"
        );
        Ok(())
    }

    fn check_fees(&self, block: &Block, output: &ExecutionOutput) -> Checked {
        // Only in the first epoch is the index of the proposer also its mesh index.
        let is_first_epoch = self.validator_history.get_committees().len() == 1;
        let is_honest =
            self.faulty.is_empty() || (is_first_epoch && !self.faulty.contains(&block.get_header().proposer));
        if !is_honest {
            return Ok(());
        }
        // The skips and unpaid removals of each session that no paying successor has covered yet.
        let mut sessions = BTreeMap::<_, Vec<&Transaction>>::new();
        for (transaction, receipt) in block.get_transactions().iter().zip(output.receipts.iter_receipts()) {
            let failure = Receipt::from_bytes(receipt).ok().and_then(|receipt| receipt.get_failure_reason());
            let mut dependents = sessions.remove(&transaction.get_nonce_key()).unwrap_or_default();
            let last = dependents.last();
            require!(
                last.is_none_or(|last| last.is_predecessor_of(transaction)),
                UnpaidTransaction,
                "{last:?} has no successor"
            );
            if transaction.is_skip() || failure == Some(FailureReason::InsufficientFee) {
                dependents.push(transaction);
                require!(
                    (transaction.is_skip() || Exchange::is_removal(transaction.get_payload()))
                        && is_within_dependent_limits(dependents.iter().copied()),
                    UnpaidTransaction,
                    "no fee covers {transaction:?} at height {}",
                    block.get_height()
                );
                sessions.insert(transaction.get_nonce_key(), dependents);
            }
        }
        require!(sessions.is_empty(), UnpaidTransaction, "{sessions:?} have no successor");
        Ok(())
    }

    /// Checks the committed state of a node, however it got there: execution, a snapshot or a restart.
    pub fn check_state(&self, state: &State) -> Checked {
        let (height, root) = (state.get_height(), state.get_root());
        let expected = match height {
            Height(0) => Some(self.genesis_root),
            _ => self.get_block(height).map(|reference| reference.output.result.state_root),
        };
        require!(
            Some(root) == expected,
            ReplayMismatch,
            "root {root:?} at height {height}, expected {expected:?}"
        );
        Ok(())
    }

    /// Checks the execution output of a block, if that block is committed.
    pub fn check_output(&self, block: &Block, output: &ExecutionOutput) -> Checked {
        let height = block.get_height();
        let is_expected = self.get_block(height).is_some_and(|reference| *reference.output == *output);
        require!(is_expected, ReplayMismatch, "the result or the receipts of height {height} differ");
        Ok(())
    }

    /// Records a vote that its signer sends for the first time.
    pub fn check_vote(&mut self, SignedVote { vote, signer, .. }: &SignedVote) -> Checked {
        if !self.faulty.contains(signer) {
            let earlier = self.votes[signer.to_usize()].get(&vote.get_position());
            require!(earlier.is_none(), Equivocation, "validator {signer} signed {vote:?} after {earlier:?}");
            self.check_lock(*signer, vote)?;
        }
        self.votes[signer.to_usize()].insert(vote.get_position(), vote.ballot);
        Ok(())
    }

    pub fn record_body(&mut self, block: &Arc<Block>) {
        self.bodies.insert(block.get_id(), block.clone());
    }

    /// Checks a `vote` that has just been added to `state`.
    pub fn check_early_vote(&self, state: &SigningState, vote: Vote) -> Checked {
        if vote.height <= state.committed_height + 1 {
            return Ok(());
        }
        require!(vote.ballot.get_block_id().is_some(), EarlyVote, "{vote:?} precedes the parent's commit");
        let Ballot::Precommit(Some(decision)) = vote.ballot else { return Ok(()) };
        let block = &self.bodies[&decision.block_id];
        require!(block.get_metadata().validator_change.is_none(), EarlyVote, "{vote:?} is for a change");
        let has_parent_precommit = state.iter_votes(vote.height - 1).any(|parent| {
            let parent_id = block.get_header().parent_id;
            matches!(parent.vote.ballot, Ballot::Precommit(Some(it)) if it.block_id == parent_id)
                && parent.vote.round == vote.round
        });
        require!(has_parent_precommit, EarlyVote, "{vote:?} lacks a precommit for the parent in its round");
        Ok(())
    }

    /// Whether another block has committed in place of an ancestor of `block_id`.
    fn is_orphaned(&self, height: Height, block_id: BlockId) -> bool {
        let Some(block) = self.bodies.get(&block_id).filter(|_| height > Height(1)) else {
            return false;
        };
        let parent_id = block.get_header().parent_id;
        self.get_block(height - 1)
            .map_or_else(|| self.is_orphaned(height - 1, parent_id), |it| it.block.get_id() != parent_id)
    }

    fn check_lock(&self, signer: ValidatorIndex, vote: &Vote) -> Checked {
        let Vote { height, round, ballot: Ballot::Prevote(Some(block_id)) } = *vote else { return Ok(()) };
        let earlier_votes =
            self.votes[signer.to_usize()].range((height, Round(0), VoteKind::Prevote)..vote.get_position());
        let lock = earlier_votes.rev().find_map(|(&(_, round, _), ballot)| match ballot {
            Ballot::Precommit(Some(decision)) => Some((round, decision.block_id)),
            _ => None,
        });
        let Some((locked_round, locked_id)) =
            lock.filter(|(_, locked_id)| *locked_id != block_id && !self.is_orphaned(height, *locked_id))
        else {
            return Ok(());
        };
        let committee =
            self.validator_history.get_committee(height).expect("the history starts at the genesis");
        let quorum = committee.validators.get_quorum();
        // The faulty validators may have prevoted anything.
        let may_have_quorum = |round: u32| {
            let honest_votes =
                (0..).zip(&self.votes).filter(|(index, _)| !self.faulty.contains(&ValidatorIndex(*index)));
            let prevotes =
                honest_votes.filter_map(|(_, votes)| votes.get(&(height, Round(round), VoteKind::Prevote)));
            let mut rivals: Vec<_> =
                prevotes.filter_map(Ballot::get_block_id).filter(|id| *id != locked_id).collect();
            rivals.sort_unstable();
            rivals.chunk_by(BlockId::eq).any(|supporters| supporters.len() + self.faulty.len() >= quorum)
        };
        require!(
            (locked_round.0 + 1..=round.0).any(may_have_quorum),
            BrokenLock,
            "validator {signer} signed {vote:?} while locked on {locked_id:?} since round {locked_round}"
        );
        Ok(())
    }

    /// Returns whether the signer sends this proposal for the first time.
    pub fn check_proposal(
        &mut self,
        SignedProposal { proposal, signer, .. }: &SignedProposal,
    ) -> Checked<bool> {
        let earlier =
            self.proposals.insert((*signer, proposal.height, proposal.round, proposal.parent_id), *proposal);
        let is_consistent =
            earlier.is_none_or(|earlier| earlier == *proposal) || self.faulty.contains(signer);
        require!(is_consistent, Equivocation, "validator {signer} signed {proposal:?} after {earlier:?}");
        Ok(earlier.is_none())
    }
}
