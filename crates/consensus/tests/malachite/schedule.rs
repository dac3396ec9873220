//! Seeded schedules of what one validator receives from the others: reordered, lossy and partly faulty.

use jonquil_types::VoteKind;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The rounds go beyond `FIRST_PLAIN_ROUND`, so that both sets of rules are compared.
const MAX_ROUND_COUNT: u32 = 10;
const ROUND_DURATION: u32 = 100;
const LOSS_PROBABILITY: f64 = 0.06;
/// The validator under test.
pub const OWN_INDEX: u16 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Block {
    /// The round in which it was built.
    pub round: u8,
    pub variant: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub round: u32,
    pub block: Block,
    pub valid_round: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub round: u32,
    pub kind: VoteKind,
    pub block: Option<Block>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The proposal arrives with its block, which is executed at once or only on demand.
    Proposal {
        proposal: Proposal,
        is_executed: bool,
    },
    Vote(u16, Vote),
    Certificate(Vec<u16>, Vote),
    /// The block of the highest prevote certificate is fetched without a proposal.
    FetchValidBlock,
    /// One scheduled timeout expires; the value selects it.
    Timeout(usize),
}

pub struct Schedule {
    pub validator_count: u16,
    pub events: Vec<Event>,
}

struct Generator {
    random: ChaCha8Rng,
    validator_count: u16,
    timed_events: Vec<(u32, Event)>,
    /// The rounds in which a block can have a prevote quorum.
    valid_blocks: Vec<(u32, Block)>,
}

impl Block {
    const INVALID_VARIANT: u8 = 2;

    pub fn is_valid(self) -> bool {
        self.variant != Self::INVALID_VARIANT
    }
}

pub fn compute_quorum(validator_count: u16) -> usize {
    usize::from(validator_count) * 2 / 3 + 1
}

impl Generator {
    fn send_event(&mut self, time: u32, event: Event) {
        let max_delay = if self.random.random_bool(0.08) { 3 * ROUND_DURATION } else { 25 };
        if !self.random.random_bool(LOSS_PROBABILITY) {
            self.timed_events.push((time + self.random.random_range(0..max_delay), event));
        }
    }

    /// Delays the events of a few rounds, which then arrive together in any order.
    fn add_outage(&mut self) {
        let start = self.random.random_range(0..4 * ROUND_DURATION);
        let end = start + self.random.random_range(2 * ROUND_DURATION..5 * ROUND_DURATION);
        for (time, _) in self.timed_events.iter_mut().filter(|(time, _)| (start..end).contains(time)) {
            *time = end + self.random.random_range(0..ROUND_DURATION / 2);
        }
    }

    fn choose_proposal(&mut self, round: u32) -> Proposal {
        let build_block = |variant| Block { round: round as u8, variant };
        let is_newest = self.random.random_bool(0.6);
        let earlier =
            if is_newest { self.valid_blocks.last() } else { self.valid_blocks.choose(&mut self.random) }
                .copied();
        let (block, valid_round) = match (self.random.random_range(0..100), earlier) {
            (0..50, Some((valid_round, block))) => (block, Some(valid_round)),
            // A faulty proposer: an old block as a new one, a false `valid_round`, an invalid block.
            (50..52, Some((_, block))) => (block, None),
            (52..56, _) => (build_block(0), round.checked_sub(self.random.random_range(1..3))),
            (56..58, _) => (build_block(Block::INVALID_VARIANT), round.checked_sub(1)),
            (58..64, _) => (build_block(Block::INVALID_VARIANT), None),
            _ => (build_block(self.random.random_range(0..2)), None),
        };
        Proposal { round, block, valid_round }
    }

    /// Returns how many of the other validators voted for `block`.
    fn send_votes(&mut self, time: u32, vote: Vote, support: f64) -> usize {
        let mut supporters = Vec::new();
        for signer in OWN_INDEX + 1..self.validator_count {
            let block = vote.block.filter(|_| self.random.random_bool(support));
            supporters.extend(block.map(|_| signer));
            self.send_event(time, Event::Vote(signer, Vote { block, ..vote }));
            if signer == 1 && self.random.random_bool(0.1) {
                self.send_event(time, Event::Vote(signer, Vote { block: block.xor(vote.block), ..vote }));
            }
        }
        let supporter_count = supporters.len();
        if supporter_count >= compute_quorum(self.validator_count) && self.random.random_bool(0.4) {
            self.send_event(time + 10, Event::Certificate(supporters, vote));
        }
        supporter_count
    }

    fn generate_round(&mut self, round: u32) {
        let start = round * ROUND_DURATION;
        let proposal = self.choose_proposal(round);
        let rival = self.random.random_bool(0.05).then(|| self.choose_proposal(round));
        for proposal in rival.into_iter().chain([proposal]) {
            let is_executed = self.random.random_bool(0.9);
            self.send_event(start, Event::Proposal { proposal, is_executed });
        }
        let block = Some(proposal.block).filter(|block| block.is_valid());
        let support = [0.0, 0.5, 0.9, 1.0, 1.0][self.random.random_range(0..5)];
        let prevote_count =
            self.send_votes(start + 20, Vote { round, kind: VoteKind::Prevote, block }, support);
        let block = block.filter(|_| prevote_count + 1 >= compute_quorum(self.validator_count));
        self.valid_blocks.extend(block.map(|block| (round, block)));
        let support = [0.0, 0.0, 0.2, 0.4, 1.0][self.random.random_range(0..5)];
        self.send_votes(start + 50, Vote { round, kind: VoteKind::Precommit, block }, support);
        self.send_event(start + 35, Event::FetchValidBlock);
        for offset in [15, 45, 75, 80] {
            let selector = self.random.random_range(0..6);
            self.send_event(start + offset, Event::Timeout(selector));
        }
    }
}

pub fn generate_schedule(seed: u64) -> Schedule {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let validator_count = random.random_range(4..=7);
    let mut generator =
        Generator { random, validator_count, timed_events: Vec::new(), valid_blocks: Vec::new() };
    (0..MAX_ROUND_COUNT).for_each(|round| generator.generate_round(round));
    if generator.random.random_bool(0.3) {
        generator.add_outage();
    }
    generator.timed_events.sort_by_key(|(time, _)| *time);
    Schedule { validator_count, events: generator.timed_events.into_iter().map(|(_, event)| event).collect() }
}
