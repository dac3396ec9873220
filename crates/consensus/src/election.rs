//! Proposer election: a shuffled rotation that alternates regions and skips validators with a bad record.
//!
//! Each block carries the records, updated from its parent's. The schedule of a height reads the
//! records of its grandparent, so the next proposer is known before the parent is decided.

use std::cmp::Reverse;

use jonquil_types::{
    Certificate, Hash, Height, ReputationEntry, Round, ValidatorIndex, ValidatorSet, hash_value,
};

use crate::FIRST_PLAIN_ROUND;

/// Consecutive certificates that must lack a validator before it is skipped. They come from
/// different proposers, so one liar cannot exclude anybody.
const ABSENCE_THRESHOLD: u16 = 3;
/// From this count on, a precommit only halves the absence, so rare precommits do not regain a turn.
const LONG_ABSENCE_COUNT: u16 = 8;
/// Rotations for which a first failed round suspends its proposer. Each further one doubles it.
const SUSPENSION_ROTATIONS: u64 = 8;
const MAX_FAILURE_COUNT: u8 = 8;
/// Ranks one failure above the short absence that a run of lying proposers can fabricate.
const FAILURE_WEIGHT: u32 = 8;
/// The `complaint_count` from which a validator is skipped. With a third of the turns, liars alone hold
/// a count this high at about one height in 2^16.
const COMPLAINT_THRESHOLD: u8 = 16;
/// The distance to `COMPLAINT_THRESHOLD` keeps a run of lying proposers from ending a justified skip.
const MAX_COMPLAINT_COUNT: u8 = 24;

/// All validators, with the members of each region spread evenly.
#[derive(Clone, Debug)]
pub struct Rotation {
    regions: Vec<Vec<ValidatorIndex>>,
    /// Index into `regions` for each turn.
    turn_regions: Vec<usize>,
    /// Covers the validator set and no block, so a proposer cannot influence the order.
    seed: Hash,
    fault_tolerance: usize,
}

/// The proposer of every round of one height.
#[derive(Clone, Debug)]
pub struct Schedule {
    height: Height,
    everyone: Vec<ValidatorIndex>,
    /// By round, repeating, below `FIRST_PLAIN_ROUND`.
    early_proposers: Vec<ValidatorIndex>,
    /// By validator.
    is_skipped: Vec<bool>,
}

impl Rotation {
    pub fn new(validators: &ValidatorSet) -> Self {
        let regions = validators.group_by_region();
        let mut turns = Vec::new();
        for (region, members) in regions.iter().enumerate() {
            turns.extend((0..members.len()).map(|rank| (((2 * rank + 1) << 20) / members.len(), region)));
        }
        turns.sort_unstable();
        let keys: Vec<_> = validators.as_slice().iter().map(|validator| validator.public_key).collect();
        Self {
            regions,
            turn_regions: turns.into_iter().map(|(_, region)| region).collect(),
            seed: hash_value("rotation", &keys),
            fault_tolerance: validators.get_fault_tolerance(),
        }
    }

    fn derive_number(&self, purpose: &str, inputs: (u64, u16)) -> u64 {
        let hash = hash_value(purpose, &(self.seed, inputs));
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer than 8 bytes"))
    }

    /// Each rotation has its own order inside each region, so liars cannot hold a long run of turns.
    fn shuffle_order(&self, rotation_index: u64) -> Vec<ValidatorIndex> {
        let mut regions = self.regions.clone();
        for members in &mut regions {
            members.sort_by_cached_key(|member| self.derive_number("turn", (rotation_index, member.0)));
        }
        self.turn_regions.iter().filter_map(|region| regions[*region].pop()).collect()
    }

    /// Returns whether each validator, by index, is among the at most `f` with the worst records.
    fn mark_skipped(&self, height: Height, reputation: &[ReputationEntry]) -> Vec<bool> {
        let get_penalty = |entry: &ReputationEntry| {
            let absence = if entry.absence_count >= ABSENCE_THRESHOLD { entry.absence_count } else { 0 };
            let failures = if entry.suspended_until >= height { entry.failure_count } else { 0 };
            let has_complaints = entry.complaint_count >= COMPLAINT_THRESHOLD;
            u32::from(absence) + FAILURE_WEIGHT * (u32::from(failures) + u32::from(has_complaints))
        };
        let mut entries: Vec<_> = reputation.iter().filter(|entry| get_penalty(entry) > 0).collect();
        entries.sort_by_key(|entry| Reverse(get_penalty(entry)));
        let mut is_skipped = vec![false; self.turn_regions.len()];
        for entry in entries.into_iter().take(self.fault_tolerance) {
            if let Some(slot) = is_skipped.get_mut(entry.validator.to_usize()) {
                *slot = true;
            }
        }
        is_skipped
    }

    /// `reputation` is that of the block at `height - 2`, and is empty at heights 1 and 2.
    pub fn build_schedule(&self, height: Height, reputation: &[ReputationEntry]) -> Schedule {
        let count = self.turn_regions.len();
        let everyone = self.shuffle_order(height.0 / count as u64);
        let (turn, is_skipped) = ((height.0 % count as u64) as usize, self.mark_skipped(height, reputation));
        // Backward from the grandparent's turn: these have just proposed without being suspended, so a
        // failed round is seldom followed by another.
        let mut eligible: Vec<_> = (2..count + 2)
            .map(|distance| everyone[(turn + 2 * count - distance) % count])
            .filter(|validator| !is_skipped[validator.to_usize()])
            .collect();
        let first_index =
            eligible.iter().position(|validator| *validator == everyone[turn]).unwrap_or_else(|| {
                (self.derive_number("substitute", (height.0, 0)) % eligible.len() as u64) as usize
            });
        eligible[..=first_index].rotate_right(1);
        eligible.truncate(FIRST_PLAIN_ROUND.0 as usize);
        Schedule { height, everyone, early_proposers: eligible, is_skipped }
    }
}

impl Schedule {
    /// Gives round 1 to `proposer`, who built the grandparent. The validators before this turn may have
    /// been skipped at their own turn, and so have proven nothing.
    pub fn set_fallback_proposer(&mut self, proposer: ValidatorIndex) {
        if self.is_skipped.get(proposer.to_usize()) == Some(&false) && self.early_proposers[0] != proposer {
            self.early_proposers.retain(|validator| *validator != proposer);
            self.early_proposers.insert(1, proposer);
        }
    }

    pub fn is_skipped(&self, validator: ValidatorIndex) -> bool {
        self.is_skipped[validator.to_usize()]
    }

    pub fn get_proposer(&self, round: Round) -> ValidatorIndex {
        if round < FIRST_PLAIN_ROUND {
            return self.early_proposers[round.0 as usize % self.early_proposers.len()];
        }
        self.everyone[(self.height.0.wrapping_add(round.0.into()) % self.everyone.len() as u64) as usize]
    }
}

/// Returns whether the proposer of a block with `reputation` complained about `validator`.
pub fn has_complaint(
    parent_reputation: &[ReputationEntry],
    reputation: &[ReputationEntry],
    validator: ValidatorIndex,
) -> bool {
    let get_count = |entries: &[ReputationEntry]| {
        let index = entries.binary_search_by_key(&validator, |entry| entry.validator);
        index.map_or(0, |index| entries[index].complaint_count)
    };
    get_count(reputation) > get_count(parent_reputation).min(MAX_COMPLAINT_COUNT - 1)
}

/// Returns the records of a block that is built in `round` of `schedule` and includes `certificate`.
/// `has_complaint` is the opinion of its proposer, which moves each `complaint_count` by one.
pub fn update_reputation(
    parent_reputation: &[ReputationEntry],
    schedule: &Schedule,
    round: Round,
    certificate: Option<&Certificate>,
    has_complaint: impl Fn(ValidatorIndex) -> bool,
) -> Vec<ReputationEntry> {
    let validator_count = schedule.everyone.len();
    let build_clean_entry = |validator| ReputationEntry { validator, ..ReputationEntry::default() };
    let mut entries: Vec<_> =
        (0..validator_count as u16).map(ValidatorIndex).map(build_clean_entry).collect();
    for entry in parent_reputation {
        if let Some(slot) = entries.get_mut(entry.validator.to_usize()) {
            *slot = *entry;
        }
    }
    if let Some(certificate) = certificate {
        let mut signers = certificate.iter_signers().peekable();
        for entry in &mut entries {
            let is_present = signers.next_if_eq(&entry.validator).is_some();
            entry.absence_count = match entry.absence_count {
                count if !is_present => count.saturating_add(1),
                count if count >= LONG_ABSENCE_COUNT => count / 2,
                _ => 0,
            };
        }
    }
    for entry in &mut entries {
        let step = if has_complaint(entry.validator) { 1 } else { -1 };
        entry.complaint_count = entry.complaint_count.saturating_add_signed(step).min(MAX_COMPLAINT_COUNT);
    }
    let get_suspension = |entry: &ReputationEntry| {
        (SUSPENSION_ROTATIONS * validator_count as u64) << entry.failure_count.min(MAX_FAILURE_COUNT)
    };
    // Beyond the early rounds the network is the likelier cause of a failure than the proposer.
    for failed_round in 0..round.min(FIRST_PLAIN_ROUND).0 {
        let entry = &mut entries[schedule.get_proposer(Round(failed_round)).to_usize()];
        entry.suspended_until = schedule.height + get_suspension(entry);
        entry.failure_count = entry.failure_count.saturating_add(1).min(MAX_FAILURE_COUNT);
    }
    // If each success counted, a proposer that alternates successes and failures would avoid the doubling.
    let proposer = &mut entries[schedule.get_proposer(round).to_usize()];
    if schedule.height > proposer.suspended_until + get_suspension(proposer) {
        proposer.failure_count = proposer.failure_count.saturating_sub(1);
    }
    entries.retain(|entry| entry.absence_count > 0 || entry.failure_count > 0 || entry.complaint_count > 0);
    entries
}
