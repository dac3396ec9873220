//! The schedules of the heights above the tip.
//!
//! A schedule reads the absences and complaints of the block one window below it, and from rules version 6 the
//! suspensions of its parent. A failed round therefore changes the schedules of the heights above it.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use jonquil_consensus::{
    FIRST_PLAIN_ROUND, Rotation, Schedule, list_suspensions, replace_suspensions, update_reputation,
};
use jonquil_types::{Block, Height, ReputationEntry, Round, RulesVersion};

/// The suspensions that a block sets for its child. `None` before rules version 6.
type Suspensions = Option<Vec<ReputationEntry>>;

struct Entry {
    height: Height,
    /// The rotation and the records of the block one window below `height`.
    rotation: Arc<Rotation>,
    reputation: Vec<ReputationEntry>,
    /// Indexed by the number of rounds that fail at the next height. Later rounds suspend nobody.
    schedules: [OnceLock<Schedule>; FIRST_PLAIN_ROUND.0 as usize + 1],
}

pub(crate) struct ScheduleWindow {
    /// Begins with the next height.
    entries: VecDeque<Entry>,
    tip_reputation: Vec<ReputationEntry>,
    tip_suspensions: Suspensions,
}

fn list_child_suspensions(parent: &Block) -> Suspensions {
    (parent.get_rules_version() >= RulesVersion::V6)
        .then(|| list_suspensions(&parent.get_metadata().reputation, parent.get_height() + 1))
}

impl Entry {
    fn new(height: Height, rotation: Arc<Rotation>, reputation: Vec<ReputationEntry>) -> Self {
        Self { height, rotation, reputation, schedules: Default::default() }
    }

    fn build_schedule(&self, suspensions: &Suspensions) -> Schedule {
        let reputation = suspensions.as_ref().map(|it| replace_suspensions(&self.reputation, it));
        self.rotation.build_schedule(self.height, reputation.as_ref().unwrap_or(&self.reputation))
    }
}

impl ScheduleWindow {
    /// Returns the window at the start of an epoch.
    pub(crate) fn new(rotation: &Arc<Rotation>, first_height: Height, height_window: u64) -> Self {
        let entries =
            (0..height_window).map(|it| Entry::new(first_height + it, rotation.clone(), Vec::new()));
        Self { entries: entries.collect(), tip_reputation: Vec::new(), tip_suspensions: None }
    }

    /// `block` is the new tip, and `rotation` follows from it.
    pub(crate) fn append_block(&mut self, block: &Block, rotation: Arc<Rotation>) {
        let (height, suspensions) =
            (block.get_height() + self.entries.len() as u64, list_child_suspensions(block));
        self.entries.pop_front();
        let retained_count = usize::from(suspensions == self.tip_suspensions);
        for entry in &mut self.entries {
            entry.schedules[retained_count..].fill_with(OnceLock::new);
        }
        (self.tip_reputation, self.tip_suspensions) = (block.get_metadata().reputation.clone(), suspensions);
        self.entries.push_back(Entry::new(height, rotation, self.tip_reputation.clone()));
    }

    pub(crate) fn get_height(&self, index: usize) -> Option<Height> {
        self.entries.get(index).map(|entry| entry.height)
    }

    /// Returns the schedule at `index` if `round_offset` rounds fail at the next height, and none above it.
    pub(crate) fn predict_schedule(&self, index: usize, round_offset: Round) -> &Schedule {
        let (entry, failed_count) =
            (&self.entries[index], if index == 0 { Round(0) } else { round_offset.min(FIRST_PLAIN_ROUND) });
        entry.schedules[failed_count.0 as usize].get_or_init(|| {
            if failed_count == Round(0) {
                return entry.build_schedule(&self.tip_suspensions);
            }
            let next_schedule = self.predict_schedule(0, Round(0));
            let reputation =
                update_reputation(&self.tip_reputation, next_schedule, failed_count, None, |_| false);
            entry.build_schedule(&Some(list_suspensions(&reputation, entry.height)))
        })
    }

    /// Returns the schedule at `index` for a child of the undecided block `parent`.
    pub(crate) fn get_child_schedule(&self, index: usize, parent: &Block) -> Cow<'_, Schedule> {
        let suspensions = list_child_suspensions(parent);
        if suspensions == self.tip_suspensions {
            Cow::Borrowed(self.predict_schedule(index, Round(0)))
        } else {
            Cow::Owned(self.entries[index].build_schedule(&suspensions))
        }
    }
}
