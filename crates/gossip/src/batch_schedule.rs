//! Chooses when an origin cuts its next batch: just in time for each proposal, and once per tick in between.

use std::time::Duration;

use jonquil_types::{MonotonicTime, Now, ValidatorIndex};

/// A predicted proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProposalSlot {
    /// Counts block intervals, and is equal at all origins.
    pub index: u64,
    pub proposer: ValidatorIndex,
    /// A batch that leaves this validator later misses the block.
    pub send_deadline: MonotonicTime,
}

pub(crate) struct ScheduledBatch {
    pub(crate) due_at: MonotonicTime,
    /// Origins with equal indexes choose equal relays.
    pub(crate) tick_index: u64,
    /// The proposers for which this is the last batch in time. They get it directly.
    pub(crate) proposers: Vec<ValidatorIndex>,
}

pub(crate) struct BatchSchedule {
    pub(crate) tick: Duration,
    ticks_per_slot: u64,
    /// The slots ascend by index. Their deadlines need not, because the next proposer may be much further away.
    slots: Vec<ProposalSlot>,
}

impl BatchSchedule {
    pub(crate) fn new(tick: Duration) -> Self {
        Self { tick, ticks_per_slot: 1, slots: Vec::new() }
    }

    pub(crate) fn set_slots(&mut self, slots: Vec<ProposalSlot>, block_interval: Duration) {
        self.ticks_per_slot = block_interval.div_duration_f64(self.tick).round().max(1.0) as u64;
        self.slots = slots;
    }

    /// Returns the end of the wall-clock tick that is in progress at `time`.
    pub(crate) fn find_tick_end(&self, time: MonotonicTime, now: Now) -> ScheduledBatch {
        let wall_micros = (now.wall + (time - now.monotonic) - (now.monotonic - time)).0;
        let tick_micros = self.tick.as_micros() as u64;
        ScheduledBatch {
            due_at: time + Duration::from_micros(tick_micros - wall_micros % tick_micros),
            tick_index: wall_micros / tick_micros,
            proposers: Vec::new(),
        }
    }

    /// Returns the batch for a transaction from `queued_at`, or `None` if no predicted proposal is late enough.
    ///
    /// Deadlines within half a tick share one batch, so a short block interval at most doubles the frames.
    pub(crate) fn find_aligned_batch(
        &self,
        queued_at: MonotonicTime,
        previous_batch_at: MonotonicTime,
    ) -> Option<ScheduledBatch> {
        let earliest_time = queued_at.max(previous_batch_at + self.tick / 2);
        let open_slots = self.slots.iter().filter(|slot| slot.send_deadline >= earliest_time);
        let deadline = open_slots.clone().map(|slot| slot.send_deadline).min()?;
        let slots = open_slots.filter(|slot| slot.send_deadline < deadline + self.tick / 2);
        // Earlier batches spread the relays' upload and the signature checks over a long interval.
        let spare_time = deadline - queued_at.max(previous_batch_at + self.tick * 3 / 4);
        let spare_tick_count = spare_time.div_duration_f64(self.tick) as u32;
        let last_tick_index = slots.clone().next()?.index.wrapping_mul(self.ticks_per_slot);
        Some(ScheduledBatch {
            due_at: deadline - self.tick * spare_tick_count,
            tick_index: last_tick_index.wrapping_sub(spare_tick_count.into()),
            proposers: slots.filter(|_| spare_tick_count == 0).map(|slot| slot.proposer).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time and the proposers of each batch of an origin whose queue is never empty.
    fn list_batches(interval_ms: u64, deadlines_ms: &[u64]) -> Vec<(u64, Vec<u16>)> {
        let build_slot = |(index, deadline_ms): (u16, &u64)| ProposalSlot {
            index: index.into(),
            proposer: ValidatorIndex(index),
            send_deadline: MonotonicTime(deadline_ms * 1000),
        };
        let mut schedule = BatchSchedule::new(Duration::from_millis(40));
        schedule
            .set_slots((0..).zip(deadlines_ms).map(build_slot).collect(), Duration::from_millis(interval_ms));
        let find_next = |time| schedule.find_aligned_batch(time, time);
        std::iter::successors(find_next(MonotonicTime(0)), |batch| find_next(batch.due_at))
            .map(|batch| (batch.due_at.0 / 1000, batch.proposers.iter().map(|it| it.0).collect()))
            .collect()
    }

    #[test]
    fn close_deadlines_share_a_batch_and_a_long_gap_gets_another() {
        let expected = [(40, vec![0]), (75, vec![1, 2]), (115, vec![3]), (160, vec![]), (200, vec![4])];
        assert_eq!(list_batches(40, &[40, 80, 75, 115, 200]), expected);
    }

    #[test]
    fn long_interval_has_one_batch_per_tick_and_the_last_meets_the_deadline() {
        assert_eq!(list_batches(135, &[135]), [(55, vec![]), (95, vec![]), (135, vec![0])]);
    }
}
