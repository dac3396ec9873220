//! The submissions whose predecessor this validator had, each with the chain sum of that predecessor.
//!
//! A client requires a record only until it has the answers to its earlier sends. A record that is dropped before that
//! costs a resend, and never the order.

use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use jonquil_types::{NonceKey, Timestamp};

/// A generation ends after this much block time, or at this many records. A record outlasts one more generation.
const GENERATION_DURATION: Duration = Duration::from_secs(2);
const MAX_GENERATION_COUNT: usize = 65_536;

pub struct ChainedSet {
    /// The current generation is first.
    generations: [HashSet<(NonceKey, u64), FixedState>; 2],
    generation_ends_at: Timestamp,
}

impl ChainedSet {
    pub fn new(seed: u64) -> Self {
        let generations = [(); 2].map(|()| HashSet::with_hasher(FixedState::with_seed(seed)));
        Self { generations, generation_ends_at: Timestamp(0) }
    }

    pub fn has_record(&self, key: NonceKey, chain_sum: u64) -> bool {
        self.generations.iter().any(|records| records.contains(&(key, chain_sum)))
    }

    pub fn insert_record(&mut self, key: NonceKey, chain_sum: u64) {
        if self.generations[0].len() >= MAX_GENERATION_COUNT {
            self.start_generation();
        }
        self.generations[0].insert((key, chain_sum));
    }

    pub fn advance_time(&mut self, block_time: Timestamp) {
        if block_time >= self.generation_ends_at {
            self.generation_ends_at = block_time + GENERATION_DURATION;
            self.start_generation();
        }
    }

    fn start_generation(&mut self) {
        self.generations.swap(0, 1);
        self.generations[0].clear();
    }
}
