//! Deliberate defects, which prove that the checker can fail. They wrap the engine or change its
//! driver, so the shipped crates contain no switch.

use std::collections::BTreeMap;
use std::sync::Arc;

use clap::ValueEnum;
use jonquil_engine::{Action, ChallengeAnswer, Engine, Event, ExecutionJob, Message, Verifier};
use jonquil_exchange::Exchange;
use jonquil_node::Protocol;
use jonquil_state::execute_block;
use jonquil_types::{
    Ballot, Block, BlockId, Committee, Height, Now, Round, SignedVote, SigningKey, ValidatorIndex, Vote,
};
use jonquil_workers::SharedState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Defect {
    /// Half of the validators are Twins.
    TooManyByzantine,
    /// A locked validator prevotes whatever is proposed.
    NoLockRule,
    /// A validator precommits a child without its parent: it omits its precommits at every second height.
    NoParentPrecommit,
    /// The driver acknowledges a vote log write before its fsync.
    VoteBeforeFsync,
    /// After a start on a damaged disk, the driver acknowledges a block log write before its fsync.
    BlockBeforeFsyncAfterDamage,
    /// The writes of a discarded block remain visible to the next block.
    OverlayKept,
    /// Clients accept an answer of any height.
    MinHeightIgnored,
    /// The start-up handshake ends at once, as if no peer had seen this validator.
    NoRecoveryHandshake,
    /// The library signs a successor again, in place of a skip. This and the later defects need --sessions.
    SignsAgain,
    /// A confirmed successor alone counts as proof that a transaction never executed.
    ExpiryWithoutScan,
    /// No transaction signs its predecessor.
    UnsignedAfter,
    /// A skip signs no predecessor.
    SkipWithoutAfter,
    /// The library signs no skip.
    NoSkip,
    /// The library signs no skip for a transaction that was never submitted.
    WaitsForUnsubmitted,
    /// A process signs by its system clock alone.
    UncappedClock,
    /// The signing time is capped, but `valid_from` follows a step back of the clock by over 5 s.
    DecreasingValidFrom,
    /// The fee check removes an unpaid transaction, and keeps its successors.
    FeeCheckIgnoresSessions,
    /// A start restores the session floors of only the last block.
    ShortSessionHistory,
    /// A start restores no floor of a session whose last transaction has expired.
    RecordEndsAtExpiry,
}

pub(super) struct DefectiveEngine {
    defect: Defect,
    engine: Engine,
    key: SigningKey,
    committee: Committee,
    committed_state: SharedState,
    now: Now,
    proposals: BTreeMap<(Height, Round), BlockId>,
    /// The prevotes that were sent, so that a repetition is not an equivocation.
    prevotes: BTreeMap<(Height, Round), SignedVote>,
    locked_height: Height,
    executed_blocks: BTreeMap<BlockId, Arc<Block>>,
    discarded_block: Option<Arc<Block>>,
}

impl DefectiveEngine {
    pub fn new(
        defect: Defect,
        engine: Engine,
        key: SigningKey,
        committee: Committee,
        state: SharedState,
    ) -> Self {
        Self {
            defect,
            engine,
            key,
            committee,
            committed_state: state,
            now: Now::default(),
            proposals: BTreeMap::new(),
            prevotes: BTreeMap::new(),
            locked_height: Height(0),
            executed_blocks: BTreeMap::new(),
            discarded_block: None,
        }
    }

    fn ignore_lock(&mut self, signed: &mut SignedVote) {
        let Vote { height, round, ballot } = signed.vote;
        match ballot {
            _ if signed.signer != self.engine.get_own_index() => {}
            Ballot::Precommit(Some(_)) => self.locked_height = height,
            Ballot::Prevote(None) => {
                let proposed = self.proposals.get(&(height, round)).filter(|_| self.locked_height == height);
                let vote = Vote { height, round, ballot: Ballot::Prevote(proposed.copied()) };
                let replacement = vote.sign_as(signed.signer, &self.key, self.committee.epoch_id);
                *signed = *self.prevotes.entry((height, round)).or_insert(replacement);
            }
            _ => {}
        }
    }

    /// Replaces the result of `block_id` with its result on top of the discarded block.
    fn leak_overlay(&self, event: &mut Event) {
        let Event::Executed { block_id, output } = event else { return };
        let (Some(discarded), Some(block)) = (&self.discarded_block, self.executed_blocks.get(block_id))
        else {
            return;
        };
        let transactions = [discarded.get_transactions(), block.get_transactions()].concat();
        let merged = Block::new(block.get_header().get_position(), Default::default(), transactions);
        if let Ok((_, leaked)) =
            execute_block::<Exchange>(&self.committed_state.read_committed().state, &merged)
        {
            Arc::make_mut(output).result.state_root = leaked.result.state_root;
        }
    }

    fn answer_own_challenge(&mut self, answer: ChallengeAnswer) {
        let own_index = self.engine.get_own_index();
        let peers = self.committee.validators.iter_indexes().filter(|peer| *peer != own_index);
        let build_answer = |peer: ValidatorIndex| (peer, Message::ChallengeAnswer(Box::new(answer.clone())));
        for event in Verifier::new(self.committee.clone()).verify_messages(peers.map(build_answer).collect())
        {
            self.engine.handle_event(event, self.now);
        }
    }

    fn rewrite_action(&mut self, action: &mut Action) {
        let is_kept = |SignedVote { vote, .. }: &SignedVote| {
            matches!(vote.ballot, Ballot::Prevote(_)) || vote.height.0.is_multiple_of(2)
        };
        match (self.defect, action) {
            (Defect::NoParentPrecommit, Action::WriteVoteLog { state, .. }) => state.votes.retain(is_kept),
            (Defect::NoParentPrecommit, Action::Send { message, .. })
                if !message.get_votes().iter().all(is_kept) =>
            {
                *message = Message::Votes(message.get_votes().iter().copied().filter(is_kept).collect());
            }
            (Defect::NoLockRule, Action::Send { message: Message::Votes(votes), .. }) => {
                votes.iter_mut().for_each(|signed| self.ignore_lock(signed));
            }
            (Defect::OverlayKept, Action::Execute(ExecutionJob::Execute(block))) => {
                self.executed_blocks.insert(block.get_id(), block.clone());
            }
            (Defect::OverlayKept, Action::Execute(ExecutionJob::Discard(block_id))) => {
                self.discarded_block = self.executed_blocks.remove(block_id);
            }
            (
                Defect::NoRecoveryHandshake,
                &mut Action::Send { message: Message::Challenge(challenge), .. },
            ) => {
                self.answer_own_challenge(ChallengeAnswer {
                    challenge,
                    certificate: None,
                    votes: Vec::new(),
                    proposals: Vec::new(),
                });
            }
            _ => {}
        }
    }
}

impl Protocol for DefectiveEngine {
    fn handle_event(&mut self, mut event: Event, now: Now) {
        self.now = now;
        self.leak_overlay(&mut event);
        if let Event::Message { message, .. } = &event {
            match message.as_message() {
                Message::ChallengeAnswer(_) if self.defect == Defect::NoRecoveryHandshake => return,
                Message::Propagation(message) => {
                    let proposal = message.get_proposal().map(|signed| signed.proposal);
                    self.proposals.extend(proposal.map(|it| ((it.height, it.round), it.block_id)));
                }
                _ => {}
            }
        }
        self.engine.handle_event(event, now);
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        let mut actions = self.engine.drain_actions();
        actions.iter_mut().for_each(|action| self.rewrite_action(action));
        actions
    }

    fn get_engine(&self) -> &Engine {
        &self.engine
    }
}
