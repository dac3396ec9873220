//! Both round machines behind the same inputs and the same record of their outputs.

use std::collections::BTreeSet;

use arc_malachitebft_core_driver::{self as driver, Driver};
use arc_malachitebft_core_types::{self as malachite, NilOrVal, SignedMessage, TimeoutKind, VoteType};
use jonquil_consensus::{BlockStatus, Input, Output, RoundMachine, Step};
use jonquil_types::{
    Ballot, BlockId, Certificate, Decision, Hash, Height, Round, Signature, SignedVote, ValidatorIndex,
    ValidatorSet, VoteKind,
};

use crate::context::{self, Context, HEIGHT, Number};
use crate::schedule::{Block, OWN_INDEX, Proposal, Vote};

const PROPOSER: Number = Number(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    StartRound(u32),
    Vote(Vote),
}

#[derive(Debug, Default)]
pub struct Record {
    pub effects: Vec<Effect>,
    pub scheduled_timeouts: BTreeSet<(u32, Step)>,
    pub decision: Option<(u32, Block)>,
}

pub struct Jonquil {
    pub machine: RoundMachine,
    pub record: Record,
}

pub struct Malachite {
    driver: Driver<Context>,
    pub record: Record,
    /// The next round change goes at least to this round.
    pub min_round: u32,
}

impl Block {
    fn to_id(self) -> BlockId {
        BlockId(std::array::from_fn(|index| [self.round, self.variant][index % 2]))
    }

    fn from_id(BlockId([round, variant, ..]): BlockId) -> Self {
        Self { round, variant }
    }

    fn to_value(self) -> Number {
        Number(u16::from_le_bytes([self.round, self.variant]).into())
    }

    fn from_value(value: Number) -> Self {
        let [round, variant, ..] = value.0.to_le_bytes();
        Self { round, variant }
    }
}

impl Vote {
    fn to_jonquil(self) -> jonquil_types::Vote {
        let block_id = self.block.map(Block::to_id);
        let ballot = match self.kind {
            VoteKind::Prevote => Ballot::Prevote(block_id),
            VoteKind::Precommit => Ballot::Precommit(
                block_id.map(|block_id| Decision { block_id, result_hash: Hash::default() }),
            ),
        };
        jonquil_types::Vote { height: Height(1), round: Round(self.round), ballot }
    }

    fn from_jonquil(jonquil_types::Vote { round, ballot, .. }: jonquil_types::Vote) -> Self {
        Self { round: round.0, kind: ballot.get_kind(), block: ballot.get_block_id().map(Block::from_id) }
    }
}

fn read_certified_block(certificate: &Certificate) -> Option<(u32, Block)> {
    let vote = Vote::from_jonquil(certificate.vote);
    Some((vote.round, vote.block?))
}

impl Jonquil {
    pub fn new(validators: &ValidatorSet) -> Self {
        let machine = RoundMachine::new(Height(1), validators);
        let mut jonquil = Self { machine, record: Record::default() };
        jonquil.apply_input(Input::Start);
        jonquil
    }

    fn apply_input(&mut self, input: Input) {
        let record = &mut self.record;
        for output in self.machine.handle_input(input) {
            match output {
                Output::RoundStarted(round) => record.effects.push(Effect::StartRound(round.0)),
                Output::CastVote { vote, lock } => {
                    let vote = Vote::from_jonquil(vote);
                    let locked = vote.block.filter(|_| vote.kind == VoteKind::Precommit);
                    assert_eq!(
                        lock.as_ref().and_then(read_certified_block),
                        locked.map(|block| (vote.round, block))
                    );
                    record.effects.push(Effect::Vote(vote));
                }
                Output::ScheduleTimeout(step, round) => {
                    record.scheduled_timeouts.insert((round.0, step));
                }
                Output::Decided(certificate) => record.decision = read_certified_block(&certificate),
                Output::ValidBlock(_) | Output::Equivocation(_) => {}
            }
        }
    }

    pub fn deliver_block(&mut self, block: Block, is_executed: bool) {
        let (fresh_round, result_hash) = (Some(Round(block.round.into())), is_executed.then(Hash::default));
        let status = if block.is_valid() {
            BlockStatus::Valid { fresh_round, result_hash }
        } else {
            BlockStatus::Invalid
        };
        self.apply_input(Input::Block(block.to_id(), status));
    }

    pub fn deliver_proposal(&mut self, Proposal { round, block, valid_round }: Proposal) {
        let (round, valid_round) = (Round(round), valid_round.map(Round));
        self.apply_input(Input::Proposal { round, block_id: block.to_id(), valid_round });
    }

    pub fn deliver_vote(&mut self, signer: u16, vote: Vote) {
        let (signer, signature) = (ValidatorIndex(signer), Signature([0; 64]));
        self.apply_input(Input::Vote(SignedVote { vote: vote.to_jonquil(), signer, signature }));
    }

    pub fn deliver_certificate(&mut self, signers: &[u16], vote: Vote) {
        let signatures = signers.iter().map(|signer| (ValidatorIndex(*signer), Signature([0; 64]))).collect();
        self.apply_input(Input::Certificate(Certificate { vote: vote.to_jonquil(), signatures }));
    }

    pub fn expire_timeout(&mut self, round: u32, step: Step) {
        self.apply_input(Input::Timeout(step, Round(round)));
    }

    pub fn get_lock(&self) -> Option<(u32, Block)> {
        self.machine.get_lock().map(|(round, block_id)| (round.0, Block::from_id(block_id)))
    }

    pub fn get_valid_block(&self) -> Option<(u32, Block)> {
        self.machine.get_valid_certificate().and_then(read_certified_block)
    }
}

fn read_round_value(round: malachite::Round, value: Number) -> Option<(u32, Block)> {
    Some((round.as_u32()?, Block::from_value(value)))
}

impl Malachite {
    pub fn new(validator_count: u16) -> Self {
        let validators = context::ValidatorSet((0..validator_count.into()).map(Number).collect());
        let driver = Driver::new(Context, HEIGHT, validators, Number(OWN_INDEX.into()), Default::default());
        let mut malachite = Self { driver, record: Record::default(), min_round: 0 };
        malachite.start_round(0);
        malachite
    }

    /// The validator is never the proposer: a proposer's choice is its valid value, which is compared.
    fn start_round(&mut self, round: u32) {
        let round = round.max(self.min_round);
        self.record.effects.push(Effect::StartRound(round));
        self.apply_input(driver::Input::NewRound(HEIGHT, round.into(), PROPOSER));
    }

    fn apply_input(&mut self, input: driver::Input<Context>) {
        for output in self.driver.process(input).unwrap() {
            match output {
                driver::Output::NewRound(_, round) => self.start_round(round.as_u32().unwrap()),
                driver::Output::Vote(context::Vote { vote_type, round, value, .. }) => {
                    let kind =
                        if vote_type == VoteType::Prevote { VoteKind::Prevote } else { VoteKind::Precommit };
                    let block = value.map(|value| Some(Block::from_value(value))).value_or_default();
                    self.record.effects.push(Effect::Vote(Vote {
                        round: round.as_u32().unwrap(),
                        kind,
                        block,
                    }));
                }
                driver::Output::ScheduleTimeout(timeout) => {
                    let step = match timeout.kind {
                        TimeoutKind::Propose => Step::Propose,
                        TimeoutKind::Prevote => Step::Prevote,
                        _ => Step::Precommit,
                    };
                    self.record.scheduled_timeouts.insert((timeout.round.as_u32().unwrap(), step));
                }
                // The first field is the current round, not that of the certificate.
                driver::Output::Decide(_, proposal) => {
                    self.record.decision = read_round_value(proposal.round, proposal.value)
                }
                output => panic!("unexpected output of a non-proposer: {output:?}"),
            }
        }
    }

    pub fn deliver_proposal(&mut self, Proposal { round, block, valid_round }: Proposal) {
        let valid_round = valid_round.map_or(malachite::Round::Nil, Into::into);
        let proposal = context::Proposal {
            round: round.into(),
            value: block.to_value(),
            valid_round,
            proposer: PROPOSER,
        };
        let validity = malachite::Validity::from_bool(block.is_valid());
        self.apply_input(driver::Input::Proposal(SignedMessage::new(proposal, ()), validity));
    }

    pub fn deliver_vote(&mut self, signer: u16, Vote { round, kind, block }: Vote) {
        let vote_type = if kind == VoteKind::Prevote { VoteType::Prevote } else { VoteType::Precommit };
        let value = block.map_or(NilOrVal::Nil, |block| NilOrVal::Val(block.to_value()));
        let vote = context::Vote { vote_type, round: round.into(), value, signer: Number(signer.into()) };
        self.apply_input(driver::Input::Vote(SignedMessage::new(vote, ())));
    }

    pub fn deliver_certificate(&mut self, signers: &[u16], vote: Vote) {
        let (height, round, value_id) = (HEIGHT, vote.round.into(), vote.block.unwrap().to_value());
        let addresses = signers.iter().map(|signer| Number((*signer).into()));
        self.apply_input(if vote.kind == VoteKind::Prevote {
            let polka_signatures =
                addresses.map(|address| malachite::PolkaSignature::new(address, ())).collect();
            driver::Input::PolkaCertificate(malachite::PolkaCertificate {
                height,
                round,
                value_id,
                polka_signatures,
            })
        } else {
            let build_signature =
                |address| malachite::ExtendedCommitSignature { address, signature: (), extension: None };
            let commit_signatures = addresses.map(build_signature).collect();
            driver::Input::CommitCertificate(malachite::ExtendedCommitCertificate {
                height,
                round,
                value_id,
                commit_signatures,
            })
        });
    }

    pub fn expire_timeout(&mut self, round: u32, step: Step) {
        let kind = match step {
            Step::Propose => TimeoutKind::Propose,
            Step::Prevote => TimeoutKind::Prevote,
            Step::Precommit => TimeoutKind::Precommit,
        };
        self.apply_input(driver::Input::TimeoutElapsed(malachite::Timeout::new(round.into(), kind)));
    }

    pub fn get_round(&self) -> u32 {
        self.driver.round().as_u32().unwrap()
    }

    pub fn get_lock(&self) -> Option<(u32, Block)> {
        self.driver
            .round_state()
            .locked
            .as_ref()
            .and_then(|locked| read_round_value(locked.round, locked.value))
    }

    pub fn get_valid_block(&self) -> Option<(u32, Block)> {
        self.driver.valid_value().and_then(|valid| read_round_value(valid.round, valid.value))
    }
}
