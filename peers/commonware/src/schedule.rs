//! The offered load: consecutive steps of constant rate, by the reference clock.

use std::ops::Range;

use crate::arguments::RunArguments;
use crate::clock::Micros;

pub const MICROS_PER_SECOND: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub struct Step {
    pub rate: u32,
    pub started_at: Micros,
    pub measured: Range<Micros>,
}

#[derive(Clone, Debug)]
pub struct Schedule {
    pub steps: Vec<Step>,
}

impl Schedule {
    pub fn new(arguments: &RunArguments) -> Self {
        let warmup = arguments.warmup.as_micros() as u64;
        let step_length = warmup + arguments.duration.as_micros() as u64;
        let build_step = |(index, rate): (u64, &u32)| {
            let started_at = arguments.start_at * MICROS_PER_SECOND + index * step_length;
            Step { rate: *rate, started_at, measured: started_at + warmup..started_at + step_length }
        };
        Self { steps: (0..).zip(&arguments.rates).map(build_step).collect() }
    }

    /// Returns the transactions offered before `time`. The last rate continues after the last step.
    pub fn count_offered(&self, time: Micros) -> u64 {
        let ends = self.steps.iter().skip(1).map(|next| next.started_at).chain([Micros::MAX]);
        let count_step = |(step, end): (&Step, Micros)| {
            time.min(end).saturating_sub(step.started_at) * u64::from(step.rate) / MICROS_PER_SECOND
        };
        self.steps.iter().zip(ends).map(count_step).sum()
    }
}

#[test]
fn offered_count_integrates_each_rate_over_its_step() {
    let build_step = |rate, second| Step { rate, started_at: second * MICROS_PER_SECOND, measured: 0..0 };
    let schedule = Schedule { steps: vec![build_step(100, 10), build_step(1000, 12)] };
    let counts = [5, 11, 12, 20].map(|second| schedule.count_offered(second * MICROS_PER_SECOND));
    assert_eq!(counts, [0, 100, 200, 8200]);
}
