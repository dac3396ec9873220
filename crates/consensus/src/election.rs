//! Proposer election: a rotation that alternates regions and skips validators with a bad record.
//!
//! Each block carries the records, updated from its parent's. The schedule of a height reads the
//! records of its grandparent, so the next proposer is known before the parent is decided.

use std::cmp::Reverse;
use std::sync::Arc;

use jonquil_types::{Certificate, Height, ReputationEntry, Round, ValidatorIndex, ValidatorSet};

use crate::FIRST_PLAIN_ROUND;

/// Consecutive certificates that must lack a validator before it is skipped. They come from
/// different proposers, so one liar cannot exclude anybody.
const ABSENCE_THRESHOLD: u16 = 3;
/// Rotations for which a first failed round suspends its proposer. Each further one doubles it.
const SUSPENSION_ROTATIONS: u64 = 8;
const MAX_FAILURE_COUNT: u8 = 8;
/// Ranks one failure above the short absence that a run of lying proposers can fabricate.
const FAILURE_WEIGHT: u32 = 8;

/// All validators, with the members of each region spread evenly.
#[derive(Clone, Debug)]
pub struct Rotation {
    order: Arc<[ValidatorIndex]>,
    fault_tolerance: usize,
}

/// The proposer of every round of one height.
#[derive(Clone, Debug)]
pub struct Schedule {
    height: Height,
    everyone: Arc<[ValidatorIndex]>,
    eligible: Vec<ValidatorIndex>,
}

impl Rotation {
    pub fn new(validators: &ValidatorSet) -> Self {
        let mut slots = Vec::new();
        for members in validators.group_by_region() {
            let get_offset = |rank: usize| ((2 * rank + 1) << 20) / members.len();
            slots.extend(members.iter().enumerate().map(|(rank, member)| (get_offset(rank), *member)));
        }
        slots.sort_unstable();
        let order = slots.into_iter().map(|(_, member)| member).collect();
        Self { order, fault_tolerance: validators.get_fault_tolerance() }
    }

    /// `reputation` is that of the block at `height - 2`, and is empty at heights 1 and 2.
    pub fn build_schedule(&self, height: Height, reputation: &[ReputationEntry]) -> Schedule {
        let get_penalty = |entry: &ReputationEntry| {
            let absence = if entry.absence_count >= ABSENCE_THRESHOLD { entry.absence_count } else { 0 };
            let failures = if entry.suspended_until >= height { entry.failure_count } else { 0 };
            u32::from(absence) + FAILURE_WEIGHT * u32::from(failures)
        };
        let mut skipped: Vec<_> = reputation.iter().filter(|entry| get_penalty(entry) > 0).collect();
        skipped.sort_by_key(|entry| Reverse(get_penalty(entry)));
        skipped.truncate(if jonquil_types::is_ablation("no-skipping") { 0 } else { self.fault_tolerance });
        let is_eligible =
            |validator: &ValidatorIndex| skipped.iter().all(|entry| entry.validator != *validator);
        let eligible = self.order.iter().copied().filter(is_eligible).collect();
        Schedule { height, everyone: self.order.clone(), eligible }
    }
}

impl Schedule {
    pub fn get_proposer(&self, round: Round) -> ValidatorIndex {
        let candidates = if round < FIRST_PLAIN_ROUND { &self.eligible[..] } else { &self.everyone[..] };
        candidates[(self.height.0.wrapping_add(round.0.into()) % candidates.len() as u64) as usize]
    }
}

/// Returns the records of a block that is built in `round` of `schedule` and includes `certificate`.
pub fn update_reputation(
    parent_reputation: &[ReputationEntry],
    schedule: &Schedule,
    round: Round,
    certificate: Option<&Certificate>,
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
            entry.absence_count = if is_present { 0 } else { entry.absence_count.saturating_add(1) };
        }
    }
    // Beyond the early rounds the network is the likelier cause of a failure than the proposer.
    for failed_round in 0..round.min(FIRST_PLAIN_ROUND).0 {
        let entry = &mut entries[schedule.get_proposer(Round(failed_round)).to_usize()];
        let suspension = (SUSPENSION_ROTATIONS * validator_count as u64) << entry.failure_count;
        entry.suspended_until = schedule.height + suspension;
        entry.failure_count = (entry.failure_count + 1).min(MAX_FAILURE_COUNT);
    }
    let proposer = &mut entries[schedule.get_proposer(round).to_usize()];
    proposer.failure_count = proposer.failure_count.saturating_sub(1);
    entries.retain(|entry| entry.absence_count > 0 || entry.failure_count > 0);
    entries
}
