//! Proposer election: a shuffled rotation that moves between neighbouring regions, so that a proposer has its parent
//! in time and no region holds many turns in a row. Validators with a bad record are skipped.
//!
//! Each block carries the records, updated from its parent's. The schedule of a height reads the records of the
//! block one window below it, so the proposers of all heights in flight are known. From rules version 6 it reads the
//! suspensions of its parent, which change only if a round fails. Rounds are given as offsets from the first round of
//! their height.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_types::{
    Certificate, Hash, Height, RegionRoute, ReputationEntry, Round, RulesVersion, ValidatorIndex,
    ValidatorSet, hash_value,
};

use crate::FIRST_PLAIN_ROUND;
use crate::region_route::{RouteSearch, arrange_turns, update_region_route};

/// A run lasts this percentage of the window, about 200 ms, in which the chain regains the time that the change of region
/// has cost. Each block of a Byzantine region's run can be empty and almost a propose timeout late.
const RUN_WINDOW_PERCENT: usize = 42;
/// Before rules version 5, every run has this length.
const MIN_RUN_LENGTH: usize = 2;
/// Skipping a smaller region saves at most one round, and its turns count no complaint for several rotations of a small set.
const MIN_SKIPPED_REGION_SIZE: usize = 3;
/// Substitutes come from a pool only while each of them gets at most this many turns per rotation on average.
const MAX_TURNS_PER_SUBSTITUTE: usize = 3;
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
/// Lets the smallest sets withdraw a mistaken complaint before it takes effect.
const MIN_COMPLAINT_THRESHOLD: usize = 11;
/// A `complaint_count` has eight bits. Only a set of 700 or more validators in small regions reaches this limit.
const MAX_COMPLAINT_THRESHOLD: u8 = u8::MAX - COMPLAINT_HEADROOM;
/// The support, beyond the threshold for complaints, with which a route is replaced. Byzantine proposers alone reach
/// it at about one height in 2^40.
const ROUTE_SUPPORT_MARGIN: u16 = 25;
// Validators check a route with the rotation of their own tip. Tips differ by up to a window, in which no second route may win.
const _: () = assert!(ROUTE_SUPPORT_MARGIN as u64 > jonquil_types::limits::MAX_HEIGHT_WINDOW);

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
    run_length: usize,
    /// The index into `regions` for each turn.
    turns: Vec<usize>,
    /// Covers the validator set and no block, so a proposer cannot influence the order.
    seed: Hash,
    height_window: usize,
    fault_tolerance: usize,
    rules_version: RulesVersion,
    thresholds: Thresholds,
}

/// The proposer of every round of one height.
#[derive(Clone, Debug)]
pub struct Schedule {
    height: Height,
    order: Vec<ValidatorIndex>,
    /// The proposers of the rounds below `FIRST_PLAIN_ROUND`, indexed by round modulo the length.
    early_proposers: Vec<ValidatorIndex>,
    /// The flags are indexed by validator.
    is_skipped: Vec<bool>,
    /// False in the turn of a skipped validator. Its substitute would otherwise have two votes per rotation on that skip.
    counts_complaints: bool,
    /// False in the turn of a skipped region, so that the turns which a deliberate failure moves get nobody skipped.
    counts_absences: bool,
    thresholds: Thresholds,
}

/// Returns the most consecutive `turns` that Byzantine regions can hold: those of one run, or of adjacent regions
/// with at most `fault_tolerance` members in total. The turns that a failed round moves count no absence.
fn count_byzantine_turns(
    turns: &[(usize, usize)],
    regions: &[Vec<ValidatorIndex>],
    fault_tolerance: usize,
) -> usize {
    let count_turns_from = |start: usize| {
        let (mut seen_regions, mut member_count) = (BTreeSet::new(), 0);
        let is_byzantine = |turn: &&(usize, usize)| {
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
        Self::with_rules(validators, height_window, RulesVersion::LATEST, &[])
    }

    /// `route` is `RegionRoute::regions`.
    pub fn with_rules(
        validators: &ValidatorSet,
        height_window: u64,
        rules_version: RulesVersion,
        route: &[u16],
    ) -> Self {
        let (regions, fault_tolerance) = (validators.group_by_region(), validators.get_fault_tolerance());
        let max_run_length = match rules_version >= RulesVersion::V5 {
            true => MIN_RUN_LENGTH.max(height_window as usize * RUN_WINDOW_PERCENT / 100),
            false => MIN_RUN_LENGTH,
        };
        let run_length = fault_tolerance.clamp(1, max_run_length);
        let turns = arrange_turns(&regions, route, run_length);
        let turn_count = count_byzantine_turns(&turns, &regions, fault_tolerance);
        let keys: Vec<_> = validators.as_slice().iter().map(|validator| validator.public_key).collect();
        // Byzantine proposers raise a count by at most `2 f`, at the end of one rotation and the start of the next.
        let max_complaint_count = match rules_version >= RulesVersion::V5 {
            true => (2 * fault_tolerance + 1).clamp(MIN_COMPLAINT_THRESHOLD, MAX_COMPLAINT_THRESHOLD.into()),
            false => MAX_COMPLAINT_THRESHOLD.into(),
        };
        let thresholds = Thresholds {
            absence_count: turn_count as u16 + ABSENCE_MARGIN,
            complaint_count: (turn_count + usize::from(COMPLAINT_MARGIN)).min(max_complaint_count) as u8,
            suspension_heights: compute_penalty_rotations(height_window) * keys.len() as u64,
        };
        Self {
            regions,
            run_length,
            turns: turns.into_iter().map(|(region, _)| region).collect(),
            seed: hash_value("rotation", &keys),
            height_window: height_window as usize,
            fault_tolerance,
            rules_version,
            thresholds,
        }
    }

    /// Returns the route for which the proposer of a child of `parent` votes. `delays` has the one-way delay between
    /// each two regions.
    pub fn choose_route(
        &self,
        parent: &RegionRoute,
        delays: &[Vec<Duration>],
        block_interval: Duration,
    ) -> Option<Vec<u16>> {
        let search =
            RouteSearch { regions: &self.regions, run_length: self.run_length, delays, block_interval };
        search.choose_supported_route(&parent.regions, &parent.candidate)
    }

    /// Returns the `RegionRoute` of the block at `height`, whose proposer votes for `supported_route`.
    pub fn update_route(
        &self,
        parent: &RegionRoute,
        height: Height,
        supported_route: Option<&[u16]>,
    ) -> RegionRoute {
        let starts_rotation = (height.0 + self.height_window as u64).is_multiple_of(self.turns.len() as u64);
        let min_support = u16::from(self.thresholds.complaint_count) + ROUTE_SUPPORT_MARGIN;
        update_region_route(parent, supported_route, self.regions.len(), min_support, starts_rotation)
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
        self.turns.iter().filter_map(|region| regions[*region].pop()).collect()
    }

    /// Returns the height of the last failed round of `entry`, if an absence since then cannot show at `height` yet.
    /// Up to `uncounted_turns` blocks since then count no absence.
    fn find_recent_failure(
        &self,
        height: Height,
        entry: &ReputationEntry,
        uncounted_turns: usize,
    ) -> Option<Height> {
        let Thresholds { absence_count, suspension_heights, .. } = self.thresholds;
        // The certificate of a height is included a window later, and is read after another.
        let recent_heights = height
            - (2 * self.height_window as u64 + u64::from(absence_count) + uncounted_turns as u64)
            ..height;
        // The count before the last failure has determined the suspension. At the limit, there are two such counts.
        let max_count = entry.failure_count.checked_sub((entry.failure_count < MAX_FAILURE_COUNT).into())?;
        (entry.failure_count - 1..=max_count)
            .map(|count| entry.suspended_until - (suspension_heights << count))
            .find(|failed_at| entry.suspended_until >= height && recent_heights.contains(failed_at))
    }

    /// Ranks the validators that are probably down at `height` above those that have failed earlier and vote again.
    fn rank_outage(&self, height: Height, entry: &ReputationEntry) -> (Option<Height>, bool) {
        let margin = if entry.suspended_until >= height { 0 } else { LONG_ABSENCE_MARGIN };
        (
            self.find_recent_failure(height, entry, 0),
            entry.absence_count >= self.thresholds.absence_count + margin,
        )
    }

    /// Returns whether each validator, by index, is among the at most `f` with the worst records.
    fn mark_skipped(&self, height: Height, reputation: &[ReputationEntry]) -> Vec<bool> {
        let get_penalty = |entry: &ReputationEntry| {
            let absence =
                if entry.absence_count >= self.thresholds.absence_count { entry.absence_count } else { 0 };
            let failures = if entry.suspended_until >= height { entry.failure_count } else { 0 };
            let has_complaints = entry.complaint_count >= self.thresholds.complaint_count;
            // One failure ranks above the short absence that consecutive Byzantine proposers can fabricate.
            // Complaints rank last, because such a proposer fails no round.
            let weight = u32::from(self.thresholds.absence_count + LONG_ABSENCE_MARGIN);
            u32::from(absence) + weight * u32::from(failures) + u32::from(has_complaints)
        };
        let mut entries: Vec<_> = reputation.iter().filter(|entry| get_penalty(entry) > 0).collect();
        let rank_outage =
            |entry| (self.rules_version >= RulesVersion::V6).then(|| self.rank_outage(height, entry));
        entries.sort_by_key(|entry| Reverse((rank_outage(entry), get_penalty(entry))));
        let mut is_skipped = vec![false; self.turns.len()];
        for entry in entries.into_iter().take(self.fault_tolerance) {
            if let Some(slot) = is_skipped.get_mut(entry.validator.to_usize()) {
                *slot = true;
            }
        }
        is_skipped
    }

    /// Returns whether each region is skipped, from rules version 7. A failed proposer may be the first of a whole region,
    /// whose absence shows only two windows later. The latest failures come first, up to `f` validators in all.
    fn mark_skipped_regions(&self, height: Height, reputation: &[ReputationEntry]) -> Vec<bool> {
        let find_failure = |entry: &ReputationEntry| {
            let failed_at = self.find_recent_failure(height, entry, self.run_length)?;
            Some((
                Reverse(failed_at),
                self.regions.iter().position(|members| members.contains(&entry.validator))?,
            ))
        };
        let entries = reputation.iter().filter(|_| self.rules_version >= RulesVersion::V7);
        let (mut is_skipped, mut member_count) = (vec![false; self.regions.len()], 0);
        for (_, region) in BTreeSet::from_iter(entries.filter_map(find_failure)) {
            let size = self.regions[region].len();
            if !is_skipped[region]
                && size >= MIN_SKIPPED_REGION_SIZE
                && member_count + size <= self.fault_tolerance
            {
                (is_skipped[region], member_count) = (true, member_count + size);
            }
        }
        is_skipped
    }

    /// `reputation` is that of the block one window below `height`, and is empty if that is not in the epoch. After a
    /// parent with rules version 6, it has passed through `replace_suspensions`.
    pub fn build_schedule(&self, height: Height, reputation: &[ReputationEntry]) -> Schedule {
        let (count, is_skipped) = (self.turns.len(), self.mark_skipped(height, reputation));
        let (order, turn) = (self.shuffle_order(height.0 / count as u64), (height.0 % count as u64) as usize);
        // Backward from one window ago: `reputation` covers these turns, so a failed round is seldom followed by another.
        let mut turns: Vec<_> = (0..count)
            .map(|distance| (turn + count - (self.height_window + distance) % count) % count)
            .collect();
        let is_region_skipped = self.mark_skipped_regions(height, reputation);
        turns.retain(|turn| !is_skipped[order[*turn].to_usize()] && !is_region_skipped[self.turns[*turn]]);
        let own_index = turns.iter().position(|eligible| *eligible == turn);
        let index = own_index.unwrap_or_else(|| self.choose_substitute(height, self.turns[turn], &turns));
        turns[..=index].rotate_right(1);
        // Each round goes to another region while there is one, because a whole region may have failed.
        let mut region_counts = vec![0; self.regions.len()];
        turns.sort_by_cached_key(|turn| {
            region_counts[self.turns[*turn]] += 1;
            region_counts[self.turns[*turn]]
        });
        let early_proposers =
            turns.into_iter().take(FIRST_PLAIN_ROUND.0 as usize).map(|turn| order[turn]).collect();
        let counts_complaints = own_index.is_some() || self.rules_version < RulesVersion::V6;
        Schedule {
            height,
            order,
            early_proposers,
            is_skipped,
            counts_complaints,
            counts_absences: !is_region_skipped[self.turns[turn]],
            thresholds: self.thresholds,
        }
    }

    /// Returns an index into `eligible_turns` for a skipped turn of `region`. The substitute is from that region, or
    /// else from its half of the regions, so that the blocks travel as far as before.
    fn choose_substitute(&self, height: Height, region: usize, eligible_turns: &[usize]) -> usize {
        let list_pool = |region_count: usize| {
            let is_in_pool = |other: usize| other / region_count == region / region_count;
            let indexes: Vec<_> = (0..eligible_turns.len())
                .filter(|index| is_in_pool(self.turns[eligible_turns[*index]]))
                .collect();
            let turn_count = self.turns.iter().filter(|other| is_in_pool(**other)).count();
            (turn_count <= MAX_TURNS_PER_SUBSTITUTE * indexes.len()).then_some(indexes)
        };
        let pool = [1, self.regions.len().div_ceil(2), self.regions.len()].into_iter().find_map(list_pool);
        let indexes = pool.expect("at most `2 f` validators are skipped");
        indexes[(self.derive_number("substitute", (height.0, 0)) % indexes.len() as u64) as usize]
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

    /// Whether a block of this height moves the complaint counts.
    pub fn counts_complaints(&self) -> bool {
        self.counts_complaints
    }

    pub fn get_proposer(&self, round: Round) -> ValidatorIndex {
        if round < FIRST_PLAIN_ROUND {
            return self.early_proposers[round.0 as usize % self.early_proposers.len()];
        }
        self.order[(self.height.0.wrapping_add(round.0.into()) % self.order.len() as u64) as usize]
    }
}

/// Returns the entries of `reputation` that are suspended at `height`, without their absences and complaints.
pub fn list_suspensions(reputation: &[ReputationEntry], height: Height) -> Vec<ReputationEntry> {
    let entries = reputation.iter().filter(|entry| entry.suspended_until >= height);
    entries.map(|entry| ReputationEntry { absence_count: 0, complaint_count: 0, ..*entry }).collect()
}

/// Returns the absences and complaints of `reputation` with the failures of `suspensions`, from `list_suspensions`.
pub fn replace_suspensions(
    reputation: &[ReputationEntry],
    suspensions: &[ReputationEntry],
) -> Vec<ReputationEntry> {
    let mut entries = BTreeMap::from_iter(suspensions.iter().map(|entry| (entry.validator, *entry)));
    for &ReputationEntry { validator, absence_count, complaint_count, .. } in reputation {
        let entry = entries.entry(validator).or_insert(ReputationEntry { validator, ..Default::default() });
        (entry.absence_count, entry.complaint_count) = (absence_count, complaint_count);
    }
    entries.into_values().collect()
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
/// `has_complaint` is the opinion of its proposer, which moves each `complaint_count` by one if `schedule` counts complaints.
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
                count if !is_present => count.saturating_add(schedule.counts_absences.into()),
                count if count >= schedule.thresholds.absence_count + LONG_ABSENCE_MARGIN => count / 2,
                _ => 0,
            };
        }
    }
    for entry in entries.iter_mut().filter(|_| schedule.counts_complaints) {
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
