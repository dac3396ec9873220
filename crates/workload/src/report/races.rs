//! Which transaction of each cancel race executed first.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use jonquil_types::Height;
use serde::{Deserialize, Serialize};

use super::{Measurements, compute_ratio};

/// The cancel or the taker's order of a race.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contender {
    pub scheduled_at_us: u64,
    pub sent_at_us: u64,
    /// The height and the index in that block; `None` without a confirmation.
    pub position: Option<(Height, u32)>,
}

/// A contender is `None` if another shard sends it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Race {
    pub cancel: Option<Contender>,
    pub taker: Option<Contender>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RaceCounts {
    pub races: u64,
    /// An unconfirmed cancel loses.
    pub cancel_wins: u64,
    pub cancel_win_share: f64,
    pub same_block: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RaceFigures {
    pub cancel_first: RaceCounts,
    pub taker_first: RaceCounts,
    /// Races that are not counted, because the send lag changed the lead by more than half.
    pub mistimed: u64,
}

pub(super) fn merge_races(races: &mut BTreeMap<u32, Race>, other_races: BTreeMap<u32, Race>) {
    for (id, other) in other_races {
        let race = races.entry(id).or_default();
        *race = Race { cancel: race.cancel.or(other.cancel), taker: race.taker.or(other.taker) };
    }
}

impl RaceCounts {
    fn add_race(&mut self, cancel: Option<(Height, u32)>, taker: Option<(Height, u32)>) {
        self.races += 1;
        self.cancel_wins += u64::from(cancel.is_some_and(|cancel| taker.is_none_or(|taker| cancel < taker)));
        self.same_block += u64::from(cancel.zip(taker).is_some_and(|(cancel, taker)| cancel.0 == taker.0));
        self.cancel_win_share = compute_ratio(self.cancel_wins as f64, self.races as f64);
    }
}

impl RaceFigures {
    /// Covers the races after the warm-up. Returns `None` for a run without races.
    pub(super) fn new(measurements: &Measurements) -> Option<Self> {
        let mut figures = Self::default();
        let races = measurements.races.values().filter_map(|race| race.cancel.zip(race.taker));
        for (cancel, taker) in
            races.filter(|(cancel, _)| cancel.scheduled_at_us / 1_000_000 >= measurements.run.warm_up_s)
        {
            let scheduled_lead_us = taker.scheduled_at_us as i64 - cancel.scheduled_at_us as i64;
            let lead_us = taker.sent_at_us as i64 - cancel.sent_at_us as i64;
            if 2 * lead_us.abs_diff(scheduled_lead_us) > scheduled_lead_us.unsigned_abs() {
                figures.mistimed += 1;
            } else if scheduled_lead_us > 0 {
                figures.cancel_first.add_race(cancel.position, taker.position);
            } else {
                figures.taker_first.add_race(cancel.position, taker.position);
            }
        }
        (!measurements.races.is_empty()).then_some(figures)
    }
}

impl fmt::Display for RaceFigures {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\nCancel races ({} more were mistimed by the driver)", self.mistimed)?;
        for (label, counts) in [("cancel first", self.cancel_first), ("taker first", self.taker_first)] {
            let RaceCounts { races, cancel_wins, cancel_win_share, same_block } = counts;
            let percent = 100.0 * cancel_win_share;
            writeln!(
                formatter,
                "  {label}: the cancel won {cancel_wins} of {races} ({percent:.1}%); {same_block} in one block"
            )?;
        }
        Ok(())
    }
}
