//! Selects the one upstream that pushes bodies.

use jonquil_types::Height;

use crate::upstream::Upstreams;

/// A height whose body was not pushed in time, or not alone, adds this to the score; any other subtracts 1.
const MISS_PENALTY: u32 = 4;
/// At this score another upstream pushes the bodies.
const MAX_MISS_SCORE: u32 = 10;

pub(super) struct BodySourceSelector {
    height_window: u64,
    /// The source may have published the bodies up to this height before it was selected.
    handover_height: Height,
    miss_score: u32,
}

impl BodySourceSelector {
    pub fn new(height_window: u64) -> Self {
        Self { height_window, handover_height: Height(0), miss_score: 0 }
    }

    /// `is_hit` says that the body after `parent_height` was pushed in time, and that no other was executed.
    pub fn record_commit(&mut self, parent_height: Height, is_hit: bool, upstreams: &Upstreams) {
        let is_catching_up = upstreams.get_highest_height() > parent_height + upstreams.get_max_active_lag();
        self.miss_score = if is_hit || is_catching_up || parent_height < self.handover_height {
            self.miss_score.saturating_sub(1)
        } else {
            self.miss_score + MISS_PENALTY
        };
    }

    /// Replaces a source that is disconnected or often misses with the next one in order of preference.
    pub fn select_source(&mut self, upstreams: &Upstreams) {
        let current = upstreams.get_body_source();
        if current.is_some() && self.miss_score < MAX_MISS_SCORE {
            return;
        }
        let ranking = upstreams.list_preferred();
        let next_position =
            ranking.iter().position(|index| Some(*index) == current).map_or(0, |position| position + 1);
        if let Some(source) = ranking.get(next_position).or(ranking.first()) {
            upstreams.set_body_source(*source);
        }
        (self.miss_score, self.handover_height) = (0, upstreams.get_highest_height() + self.height_window);
    }
}
