//! The cores of one machine. Runnable threads share them by weight, as under Linux's fair scheduler, and no
//! thread gets more than one core.

use std::time::Duration;

use jonquil_types::MonotonicTime;

/// The scheduler's weight of nice 5, relative to nice 0.
const BACKGROUND_WEIGHT: f64 = 335.0 / 1024.0;

struct Job<T> {
    /// Microseconds of one core, as of `Processor::updated_at`.
    remaining_work: f64,
    is_background: bool,
    output: T,
}

pub(super) struct Processor<T> {
    core_count: f64,
    jobs: Vec<Job<T>>,
    /// The cores of one normal thread and of one background thread.
    shares: [f64; 2],
    updated_at: MonotonicTime,
}

impl<T> Processor<T> {
    pub fn new(core_count: f64) -> Self {
        Self { core_count, jobs: Vec::new(), shares: [1.0; 2], updated_at: MonotonicTime(0) }
    }

    /// `work` is in microseconds of one core. `now` must not be after the next completion.
    pub fn start_job(&mut self, work: f64, is_background: bool, output: T, now: MonotonicTime) {
        self.advance_jobs(now);
        self.jobs.push(Job { remaining_work: work, is_background, output });
        self.update_shares();
    }

    pub fn get_next_completion(&self) -> Option<MonotonicTime> {
        self.jobs.iter().map(|job| self.compute_completion(job)).min()
    }

    pub fn pop_completed(&mut self, now: MonotonicTime) -> Option<T> {
        let index = self.jobs.iter().position(|job| self.compute_completion(job) <= now)?;
        self.advance_jobs(now);
        let job = self.jobs.remove(index);
        self.update_shares();
        Some(job.output)
    }

    fn compute_completion(&self, job: &Job<T>) -> MonotonicTime {
        let micros = job.remaining_work / self.shares[usize::from(job.is_background)];
        self.updated_at + Duration::from_micros((micros + 0.5) as u64)
    }

    fn advance_jobs(&mut self, now: MonotonicTime) {
        let elapsed = (now.0 - self.updated_at.0) as f64;
        for job in &mut self.jobs {
            job.remaining_work -= elapsed * self.shares[usize::from(job.is_background)];
        }
        self.updated_at = now;
    }

    fn update_shares(&mut self) {
        let background_count = self.jobs.iter().filter(|job| job.is_background).count() as f64;
        let normal_count = self.jobs.len() as f64 - background_count;
        let normal_share = (self.core_count / (normal_count + background_count * BACKGROUND_WEIGHT)).min(1.0);
        let remaining_cores = self.core_count - normal_count * normal_share;
        self.shares = [normal_share, (remaining_cores / background_count.max(1.0)).min(1.0)];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts jobs of 1 ms together, and returns the completion time of each.
    fn run_jobs(core_count: f64, background_flags: &[bool]) -> Vec<u64> {
        let (mut processor, mut times) = (Processor::new(core_count), vec![0; background_flags.len()]);
        for (index, is_background) in background_flags.iter().enumerate() {
            processor.start_job(1000.0, *is_background, index, MonotonicTime(0));
        }
        while let Some(time) = processor.get_next_completion() {
            times[processor.pop_completed(time).unwrap()] = time.0;
        }
        times
    }

    #[test]
    fn threads_share_cores_by_weight_and_use_at_most_one_each() {
        assert_eq!(run_jobs(4.0, &[false, true]), [1000, 1000]);
        assert_eq!(run_jobs(2.0, &[false; 4]), [2000; 4]);
        assert_eq!(run_jobs(1.0, &[false, true]), [1327, 2000]);
    }
}
