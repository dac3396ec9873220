//! Faults of all clocks at once. The block time must be right afterward, with no operator.

use std::time::Duration;

use super::scheduler::Task;
use super::scripted_tests::assert_script_result;
use super::simulation::Simulation;
use super::violation::Checked;

const HOUR: Duration = Duration::from_secs(3600);
const MAX_BLOCK_TIME_ERROR: Duration = Duration::from_secs(3);

impl Simulation<'_> {
    fn set_clock_offsets(&mut self, offset_micros: i64) {
        self.nodes.iter_mut().for_each(|node| node.clock_offset_micros = offset_micros);
    }

    /// Runs for `duration`, and asserts that the chain advances in it.
    #[track_caller]
    fn run_with_progress(&mut self, duration: Duration) -> Checked {
        let (deadline, height) = (self.scheduler.now + duration, self.checker.get_height());
        self.run_until(|it| it.scheduler.now >= deadline)?;
        assert!(self.checker.get_height() > height + 3, "seed {}: the chain stalls", self.options.seed);
        Ok(())
    }

    #[track_caller]
    fn assert_true_block_time_after(&mut self, duration: Duration) -> Checked {
        self.run_with_progress(duration)?;
        let error = self.checker.get_block_time().get_distance(self.get_true_time());
        assert!(
            error < MAX_BLOCK_TIME_ERROR,
            "seed {}: the block time is off by {error:?}",
            self.options.seed
        );
        Ok(())
    }

    fn pause_all_for_an_hour(&mut self) -> Checked {
        self.all_paused_until = self.scheduler.now + HOUR;
        for node in 0..self.nodes.len() {
            self.pause_process(node, self.all_paused_until);
            self.scheduler.schedule_at(self.all_paused_until, Task::Restart(node));
        }
        while self.scheduler.now < self.all_paused_until {
            self.run_next_task()?;
        }
        Ok(())
    }
}

#[test]
fn brief_forward_step_of_all_clocks_does_not_move_the_block_time() {
    assert_script_result(None, |simulation| {
        simulation.set_clock_offsets(HOUR.as_micros() as i64);
        simulation.assert_true_block_time_after(Duration::from_secs(5))?;
        simulation.set_clock_offsets(0);
        simulation.assert_true_block_time_after(Duration::from_secs(5))
    });
}

#[test]
fn brief_backward_step_of_all_clocks_only_pauses_the_block_time() {
    assert_script_result(None, |simulation| {
        simulation.set_clock_offsets(-(HOUR.as_micros() as i64));
        simulation.run_with_progress(Duration::from_secs(5))?;
        simulation.set_clock_offsets(0);
        simulation.assert_true_block_time_after(Duration::from_secs(5))
    });
}

/// Known issue: the block time follows a quorum's wrong clocks, and cannot decrease.
#[test]
#[should_panic(expected = "the block time is off by")]
fn block_time_returns_after_a_lasting_forward_step_of_all_clocks() {
    assert_script_result(None, |simulation| {
        simulation.set_clock_offsets(HOUR.as_micros() as i64);
        simulation.run_with_progress(Duration::from_secs(40))?;
        simulation.set_clock_offsets(0);
        simulation.assert_true_block_time_after(Duration::from_secs(45))
    });
}

/// A suspension of all machines, which stops their monotonic clocks, looks the same.
#[test]
fn lasting_correction_of_all_clocks_is_followed() {
    assert_script_result(None, |simulation| {
        simulation.epoch = simulation.epoch + HOUR;
        // A restarted validator follows the step at once, so with two of them no quorum agrees at first.
        let restart_count = simulation.options.seed as usize % simulation.nodes.len();
        (0..restart_count).for_each(|node| simulation.stop_process(node, false));
        simulation.assert_true_block_time_after(Duration::from_secs(45))
    });
}

#[test]
fn block_time_is_right_at_once_after_a_pause_or_a_halt_of_an_hour() {
    for is_halt in [false, true] {
        assert_script_result(None, |simulation| {
            if is_halt {
                (0..simulation.nodes.len()).for_each(|node| simulation.stop_process(node, false));
            }
            simulation.pause_all_for_an_hour()?;
            simulation.assert_true_block_time_after(Duration::from_secs(8))
        });
    }
}
