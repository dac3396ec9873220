//! Schedules the relays. Origins whose batches reach a group together share a relay, which saves frames.
//! A relay uploads what it receives once per member, so busy origins are spread over several lanes.

use std::time::Duration;

use jonquil_types::{MonotonicTime, Topology, ValidatorIndex};

/// The groups form this many zones, one per region if there are four. Each zone has its own lanes.
const ZONE_COUNT: usize = 4;
/// Relay upload that one lane carries before the lanes double. A lower value suits slow links, but each
/// lane costs every member a frame per tick (`journal/constrained-links.md`).
const LANE_BYTES_PER_SECOND: usize = 40 << 20;
/// More lanes than this would give every member of a full group a turn in each tick.
const MAX_SHARED_LANE_COUNT: usize = 4;
/// The parts of one large batch may use this many.
const MAX_LANE_COUNT: usize = 8;
/// Odd, so that the parts of neighbouring origins start in different lanes.
const ORIGIN_STRIDE: usize = 3;
const VOLUME_WINDOW: Duration = Duration::from_secs(1);

fn compute_zone(topology: &Topology, origin: ValidatorIndex) -> usize {
    topology.get_group_index(origin) * ZONE_COUNT / topology.get_groups().len()
}

/// The bytes that the origins of the own zone publish.
#[derive(Default)]
pub struct Lanes {
    window_ends_at: MonotonicTime,
    window_bytes: usize,
    previous_window_bytes: usize,
}

/// Which of the `count` batches that an origin cuts in one tick.
#[derive(Clone, Copy)]
pub struct Part {
    pub tick_index: u64,
    pub index: usize,
    pub count: usize,
}

impl Lanes {
    pub fn record_batch(
        &mut self,
        topology: &Topology,
        own_index: ValidatorIndex,
        origin: ValidatorIndex,
        byte_count: usize,
        now: MonotonicTime,
    ) {
        if now >= self.window_ends_at {
            let is_adjacent = now < self.window_ends_at + VOLUME_WINDOW;
            self.previous_window_bytes = if is_adjacent { self.window_bytes } else { 0 };
            (self.window_ends_at, self.window_bytes) = (now + VOLUME_WINDOW, 0);
        }
        if compute_zone(topology, origin) == compute_zone(topology, own_index) {
            self.window_bytes += byte_count;
        }
    }

    /// Returns the position of the relay in a group of `member_count`. Lane counts are powers of two, so
    /// origins that estimate the volume differently still use subsets of the same relays.
    pub fn compute_relay_position(
        &self,
        topology: &Topology,
        own_index: ValidatorIndex,
        part: Part,
        member_count: usize,
    ) -> usize {
        let upload_bytes = self.window_bytes.max(self.previous_window_bytes) * member_count.saturating_sub(1);
        let shared_count = upload_bytes.div_ceil(LANE_BYTES_PER_SECOND).min(MAX_SHARED_LANE_COUNT);
        let lane_count = shared_count.max(part.count).next_power_of_two().min(MAX_LANE_COUNT);
        let lane = (own_index.to_usize() * ORIGIN_STRIDE + part.index) % lane_count;
        // Lanes are evenly spaced, so that a relay has drained one turn before its next.
        let lane_offset = lane * member_count / lane_count;
        let zone_offset = compute_zone(topology, own_index) * (member_count / ZONE_COUNT + 1);
        ((part.tick_index % member_count as u64) as usize + zone_offset + lane_offset) % member_count
    }
}
