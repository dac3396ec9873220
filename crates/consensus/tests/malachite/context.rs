//! The types that Malachite's driver is generic over: equal voting power and no signatures.

use std::convert::Infallible;
use std::fmt;

use arc_malachitebft_core_types::{self as malachite, NilOrVal, Round, SignedExtension, VoteType};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Context;

/// Serves as height, address, validator and value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Number(pub u64);

pub const HEIGHT: Number = Number(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet(pub Vec<Number>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub round: Round,
    pub value: Number,
    pub valid_round: Round,
    pub proposer: Number,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub vote_type: VoteType,
    pub round: Round,
    pub value: NilOrVal<Number>,
    pub signer: Number,
}

impl fmt::Display for Number {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl malachite::Address for Number {}

impl malachite::Height for Number {
    const ZERO: Self = Self(0);
    const INITIAL: Self = HEIGHT;

    fn increment_by(&self, count: u64) -> Self {
        Self(self.0 + count)
    }
    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.0.checked_sub(count).map(Self)
    }
    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl malachite::Value for Number {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

impl malachite::ProposalPart<Context> for Number {
    fn is_first(&self) -> bool {
        true
    }
    fn is_last(&self) -> bool {
        true
    }
}

impl malachite::Validator<Context> for Number {
    fn address(&self) -> &Self {
        self
    }
    fn public_key(&self) -> &() {
        &()
    }
    fn voting_power(&self) -> u64 {
        1
    }
}

impl malachite::ValidatorSet<Context> for ValidatorSet {
    fn count(&self) -> usize {
        self.0.len()
    }
    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }
    fn get_by_address(&self, address: &Number) -> Option<&Number> {
        self.0.get(address.0 as usize)
    }
    fn get_by_index(&self, index: usize) -> Option<&Number> {
        self.0.get(index)
    }
}

impl malachite::Proposal<Context> for Proposal {
    fn height(&self) -> Number {
        HEIGHT
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &Number {
        &self.value
    }
    fn take_value(self) -> Number {
        self.value
    }
    fn pol_round(&self) -> Round {
        self.valid_round
    }
    fn validator_address(&self) -> &Number {
        &self.proposer
    }
}

impl malachite::Vote<Context> for Vote {
    fn height(&self) -> Number {
        HEIGHT
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &NilOrVal<Number> {
        &self.value
    }
    fn take_value(self) -> NilOrVal<Number> {
        self.value
    }
    fn vote_type(&self) -> VoteType {
        self.vote_type
    }
    fn validator_address(&self) -> &Number {
        &self.signer
    }
    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }
    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }
    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}

impl malachite::SigningScheme for Context {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }
    fn encode_signature(_: &()) -> Vec<u8> {
        Vec::new()
    }
    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }
    fn encode_public_key(_: &()) -> Vec<u8> {
        Vec::new()
    }
}

impl malachite::Context for Context {
    type Address = Number;
    type Height = Number;
    type ProposalPart = Number;
    type Proposal = Proposal;
    type Validator = Number;
    type ValidatorSet = ValidatorSet;
    type Timeouts = malachite::LinearTimeouts;
    type Value = Number;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Self;

    fn select_proposer<'a>(&self, _: &'a ValidatorSet, _: Number, _: Round) -> &'a Number {
        unreachable!("the driver receives the proposer with each new round")
    }

    fn new_proposal(
        &self,
        _: Number,
        round: Round,
        value: Number,
        valid_round: Round,
        proposer: Number,
    ) -> Proposal {
        Proposal { round, value, valid_round, proposer }
    }

    fn new_prevote(&self, _: Number, round: Round, value: NilOrVal<Number>, signer: Number) -> Vote {
        Vote { vote_type: VoteType::Prevote, round, value, signer }
    }

    fn new_precommit(&self, _: Number, round: Round, value: NilOrVal<Number>, signer: Number) -> Vote {
        Vote { vote_type: VoteType::Precommit, round, value, signer }
    }
}
