//! Proposer election: a shuffled rotation in which runs of validators from one region follow each other, so
//! that a proposer has its parent at once. Validators with a bad record are skipped.
//!
//! Each block carries the records, updated from its parent's. The schedule of a height reads the records of the
//! block one window below it, so the proposers of all heights in flight are known. Rounds are given as offsets
//! from the first round of their height.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use jonquil_types::{
    Certificate, Hash, Height, ReputationEntry, Round, ValidatorIndex, ValidatorSet, hash_value,
};

use crate::FIRST_PLAIN_ROUND;

/// A Byzantine region proposes at most this many blocks in a row.
const MAX_RUN_LENGTH: usize = 13;
/// Consecutive certificates, beyond `count_byzantine_turns`, that must lack a validator before it is skipped.
/// Byzantine regions therefore cannot exclude any validator.
const ABSENCE_MARGIN: u16 = 2;
/// From this far above the threshold, a precommit only halves the absence, so rare precommits regain no turn.
const LONG_ABSENCE_MARGIN: u16 = 5;
const MAX_FAILURE_COUNT: u8 = 8;
/// The `complaint_count`, beyond `count_byzantine_turns`, from which a validator is skipped. With a third of the
/// turns, Byzantine proposers alone hold a count this high at about one height in 2^16.
const COMPLAINT_MARGIN: u8 = 15;
/// How far a count rises above that, which keeps a few Byzantine proposers from ending a justified skip.
const COMPLAINT_HEADROOM: u8 = 8;
/// A `complaint_count` has eight bits. Only a set of 700 or more validators in small regions reaches this limit.
const MAX_COMPLAINT_THRESHOLD: u8 = u8::MAX - COMPLAINT_HEADROOM;

/// Returns the rotations for which a first failure or complaint counts. More heights pass in the same time when
/// more are in flight.
pub fn compute_penalty_rotations(height_window: u64) -> u64 {
    2 * height_window.max(4)
}

/// The limits of the records, which follow from the validator set and the window.
#[derive(Clone, Copy, Debug)]
struct Thresholds {
    absence_count: u16,
    complaint_count: u8,
    suspension_heights: u64,
}

/// All validators, with the runs of each region spread evenly.
#[derive(Clone, Debug)]
pub struct Rotation {
    regions: Vec<Vec<ValidatorIndex>>,
    /// The index into `regions` and the number of the run, for each turn.
    turns: Vec<(usize, u16)>,
    /// Covers the validator set and no block, so a proposer cannot influence the order.
    seed: Hash,
    /// Of the longest run.
    run_length: u64,
    fault_tolerance: usize,
    thresholds: Thresholds,
}

/// The proposer of every round of one height.
#[derive(Clone, Debug)]
pub struct Schedule {
    height: Height,
    first_round: Round,
    order: Vec<ValidatorIndex>,
    /// By round, repeating, below `FIRST_PLAIN_ROUND`.
    early_proposers: Vec<ValidatorIndex>,
    /// By validator.
    is_skipped: Vec<bool>,
    thresholds: Thresholds,
}

/// Returns the most consecutive `turns` that Byzantine regions can hold: those of one run, or of adjacent regions
/// with at most `fault_tolerance` members in total.
fn count_byzantine_turns(
    turns: &[(usize, u16)],
    regions: &[Vec<ValidatorIndex>],
    fault_tolerance: usize,
) -> usize {
    let count_turns_from = |start: usize| {
        let (mut seen_regions, mut member_count) = (BTreeSet::new(), 0);
        let is_byzantine = |turn: &&(usize, u16)| {
            if seen_regions.insert(turn.0) {
                member_count += regions[turn.0].len();
            }
            **turn == turns[start] || member_count <= fault_tolerance
        };
        turns[start..].iter().chain(&turns[..start]).take_while(is_byzantine).count()
    };
    (0..turns.len()).map(count_turns_from).max().unwrap_or(1)
}

impl Rotation {
    pub fn new(validators: &ValidatorSet, height_window: u64) -> Self {
        let (regions, mut runs) = (validators.group_by_region(), Vec::new());
        let fault_tolerance = validators.get_fault_tolerance();
        // The two halves of the regions alternate, so that the remote ones, listed last, never follow each other.
        let half_count = regions.len().div_ceil(2);
        for (region, members) in regions.iter().enumerate() {
            let run_count = members.len().div_ceil(MAX_RUN_LENGTH.min(fault_tolerance.max(1)));
            let build_run =
                |rank| (((2 * rank + 1) << 20) / run_count, region, (members.len() + rank) / run_count);
            runs.extend((0..run_count).map(build_run));
        }
        runs.sort_unstable_by_key(|(position, region, _)| (*position, region % half_count, *region));
        let run_length = runs.iter().map(|(.., length)| *length as u64).max().unwrap_or(1);
        let turns: Vec<_> = runs
            .into_iter()
            .zip(0..)
            .flat_map(|((_, region, length), number)| vec![(region, number); length])
            .collect();
        let turn_count = count_byzantine_turns(&turns, &regions, fault_tolerance);
        let keys: Vec<_> = validators.as_slice().iter().map(|validator| validator.public_key).collect();
        let thresholds = Thresholds {
            absence_count: turn_count as u16 + ABSENCE_MARGIN,
            complaint_count: (turn_count + usize::from(COMPLAINT_MARGIN)).min(MAX_COMPLAINT_THRESHOLD.into())
                as u8,
            suspension_heights: compute_penalty_rotations(height_window) * keys.len() as u64,
        };
        Self { regions, turns, seed: hash_value("rotation", &keys), run_length, fault_tolerance, thresholds }
    }

    fn derive_number(&self, purpose: &str, inputs: (u64, u16)) -> u64 {
        let hash = hash_value(purpose, &(self.seed, inputs));
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer than 8 bytes"))
    }

    /// Each rotation has its own order inside each region, so Byzantine members are seldom adjacent.
    fn shuffle_order(&self, rotation_index: u64) -> Vec<ValidatorIndex> {
        let mut regions = self.regions.clone();
        for members in &mut regions {
            members.sort_by_cached_key(|member| self.derive_number("turn", (rotation_index, member.0)));
        }
        self.turns.iter().filter_map(|(region, _)| regions[*region].pop()).collect()
    }

    /// Returns whether each validator, by index, is among the at most `f` with the worst records.
    fn mark_skipped(&self, height: Height, reputation: &[ReputationEntry]) -> Vec<bool> {
        let get_penalty = |entry: &ReputationEntry| {
            let absence =
                if entry.absence_count >= self.thresholds.absence_count { entry.absence_count } else { 0 };
            let failures = if entry.suspended_until >= height { entry.failure_count } else { 0 };
            let has_complaints = entry.complaint_count >= self.thresholds.complaint_count;
            // One failure ranks above the short absence that consecutive Byzantine proposers can fabricate.
            let weight = u32::from(self.thresholds.absence_count + LONG_ABSENCE_MARGIN);
            u32::from(absence) + weight * (u32::from(failures) + u32::from(has_complaints))
        };
        let mut entries: Vec<_> = reputation.iter().filter(|entry| get_penalty(entry) > 0).collect();
        entries.sort_by_key(|entry| Reverse(get_penalty(entry)));
        let mut is_skipped = vec![false; self.turns.len()];
        for entry in entries.into_iter().take(self.fault_tolerance) {
            if let Some(slot) = is_skipped.get_mut(entry.validator.to_usize()) {
                *slot = true;
            }
        }
        is_skipped
    }

    /// `reputation` is that of the block one window below `height`, and is empty if that is not in the epoch.
    pub fn build_schedule(&self, height: Height, reputation: &[ReputationEntry]) -> Schedule {
        self.elect_proposers(height, Round(0), self.mark_skipped(height, reputation))
    }

    /// Returns `schedule` for a height that inherits `first_round`. Each failed round has moved the rotation ahead by
    /// a run, so a region that is down costs one round per run, and not one per turn.
    pub fn shift_schedule<'a>(&self, schedule: &'a Schedule, first_round: Round) -> Cow<'a, Schedule> {
        if schedule.first_round == first_round {
            return Cow::Borrowed(schedule);
        }
        Cow::Owned(self.elect_proposers(schedule.height, first_round, schedule.is_skipped.clone()))
    }

    fn elect_proposers(&self, height: Height, first_round: Round, is_skipped: Vec<bool>) -> Schedule {
        let (count, position) =
            (self.turns.len(), height.0.wrapping_add(u64::from(first_round.0) * self.run_length));
        let (order, turn) = (self.shuffle_order(position / count as u64), (position % count as u64) as usize);
        // Backward from this turn: these have just proposed, so a failed round is seldom followed by another.
        let mut turns: Vec<_> = (0..count).map(|distance| (turn + count - distance) % count).collect();
        turns.retain(|turn| !is_skipped[order[*turn].to_usize()]);
        if turns[0] != turn {
            let index = self.choose_substitute(position, &turns);
            turns[..=index].rotate_right(1);
        }
        // Each round goes to another region while there is one, because a whole region may have failed.
        let mut region_counts = vec![0; self.regions.len()];
        turns.sort_by_cached_key(|turn| {
            region_counts[self.turns[*turn].0] += 1;
            region_counts[self.turns[*turn].0]
        });
        let early_proposers =
            turns.into_iter().take(FIRST_PLAIN_ROUND.0 as usize).map(|turn| order[turn]).collect();
        Schedule { height, first_round, order, early_proposers, is_skipped, thresholds: self.thresholds }
    }

    /// Returns an index into the eligible `turns`. A run stays in its region, or else moves to another as a whole.
    fn choose_substitute(&self, position: u64, turns: &[usize]) -> usize {
        let (count, get_region) = (self.turns.len() as u64, |turn: usize| self.turns[turn].0);
        let (mut region, run_number) = self.turns[(position % count) as usize];
        if turns.iter().all(|turn| get_region(*turn) != region) {
            let number = self.derive_number("substitute region", (position / count, run_number));
            region = get_region(turns[(number % turns.len() as u64) as usize]);
        }
        let indexes: Vec<_> = (0..turns.len()).filter(|index| get_region(turns[*index]) == region).collect();
        indexes[(self.derive_number("substitute", (position, 0)) % indexes.len() as u64) as usize]
    }
}

impl Schedule {
    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Returns `is_skipped` by validator.
    pub fn get_skipped(&self) -> &[bool] {
        &self.is_skipped
    }

    pub fn is_skipped(&self, validator: ValidatorIndex) -> bool {
        self.is_skipped[validator.to_usize()]
    }

    pub fn get_proposer(&self, round: Round) -> ValidatorIndex {
        if round < FIRST_PLAIN_ROUND {
            return self.early_proposers[round.0 as usize % self.early_proposers.len()];
        }
        self.order[(self.height.0.wrapping_add(round.0.into()) % self.order.len() as u64) as usize]
    }
}

/// Returns whether the proposer of a block with `reputation` complained about `validator`.
pub fn has_complaint(
    schedule: &Schedule,
    parent_reputation: &[ReputationEntry],
    reputation: &[ReputationEntry],
    validator: ValidatorIndex,
) -> bool {
    let get_count = |entries: &[ReputationEntry]| {
        let index = entries.binary_search_by_key(&validator, |entry| entry.validator);
        index.map_or(0, |index| entries[index].complaint_count)
    };
    get_count(reputation)
        > get_count(parent_reputation).min(schedule.thresholds.complaint_count + COMPLAINT_HEADROOM - 1)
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
    let validator_count = schedule.order.len();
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
                count if count >= schedule.thresholds.absence_count + LONG_ABSENCE_MARGIN => count / 2,
                _ => 0,
            };
        }
    }
    for entry in &mut entries {
        let step = if has_complaint(entry.validator) { 1 } else { -1 };
        entry.complaint_count = entry
            .complaint_count
            .saturating_add_signed(step)
            .min(schedule.thresholds.complaint_count + COMPLAINT_HEADROOM);
    }
    let get_suspension = |entry: &ReputationEntry| {
        schedule.thresholds.suspension_heights << entry.failure_count.min(MAX_FAILURE_COUNT)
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
