//! Limits the reads in flight on one connection to what it answers within a target latency.
//!
//! The excess waits in the client, where it delays no submission or probe, and can be refused at no cost to the node.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

const MIN_WINDOW_SIZE: usize = 16;
const INITIAL_WINDOW_SIZE: usize = 256;
pub(crate) const MAX_WINDOW_SIZE: usize = 1024;

pub(crate) struct ReadWindow {
    target_latency: Duration,
    size: AtomicUsize,
    permits: Arc<Semaphore>,
    overflow_signal: Notify,
}

/// Hold it until the answer arrives. Its lifetime is a sample of the latency.
pub(crate) struct ReadPermit {
    window: Arc<ReadWindow>,
    permit: Option<OwnedSemaphorePermit>,
    acquired_at: Instant,
    /// The reads in flight at that time, this one included.
    flight_count: usize,
}

impl ReadWindow {
    pub fn new(target_latency: Duration) -> Arc<Self> {
        let (size, permits) = (INITIAL_WINDOW_SIZE.into(), Arc::new(Semaphore::new(INITIAL_WINDOW_SIZE)));
        Arc::new(Self { target_latency, size, permits, overflow_signal: Notify::new() })
    }

    /// Once one read has waited for `max_wait`, all waiting reads get `None`. Refusing only the oldest would keep the queue
    /// at its limit, and with 30% of spare capacity it would then delay every read for 5 s after the overload.
    pub async fn acquire_permit(self: &Arc<Self>, max_wait: Duration) -> Option<ReadPermit> {
        let permit = tokio::select! {
            biased;
            permit = self.permits.clone().acquire_owned() => permit.ok(),
            () = self.overflow_signal.notified() => return None,
            () = sleep(max_wait) => {
                self.overflow_signal.notify_waiters();
                return None;
            }
        };
        let flight_count = self.get_flight_count();
        Some(ReadPermit { window: self.clone(), permit, acquired_at: Instant::now(), flight_count })
    }

    fn get_flight_count(&self) -> usize {
        self.size.load(Relaxed).saturating_sub(self.permits.available_permits())
    }

    pub fn has_backlog(&self) -> bool {
        self.get_flight_count() > MIN_WINDOW_SIZE
    }
}

impl ReadPermit {
    /// Whether the client's own earlier reads can explain a late answer.
    pub fn follows_backlog(&self) -> bool {
        self.flight_count > MIN_WINDOW_SIZE
    }
}

impl Drop for ReadPermit {
    /// Moves the size by one toward that which has the target latency, by Little's law.
    fn drop(&mut self) {
        let window = &self.window;
        let speed = window.target_latency.div_duration_f64(self.acquired_at.elapsed());
        let ideal_size = (self.flight_count as f64 * speed) as usize;
        let compute_size = |size: usize| {
            if speed < 1.0 {
                (self.follows_backlog() && size > ideal_size.max(MIN_WINDOW_SIZE)).then(|| size - 1)
            } else {
                (2 * self.flight_count >= size && size < ideal_size.min(MAX_WINDOW_SIZE)).then(|| size + 1)
            }
        };
        match window.size.fetch_update(Relaxed, Relaxed, compute_size) {
            Ok(_) if speed < 1.0 => self.permit.take().into_iter().for_each(OwnedSemaphorePermit::forget),
            Ok(_) => window.permits.add_permits(1),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    const TARGET_LATENCY: Duration = Duration::from_millis(750);
    const MAX_WAIT: Duration = Duration::from_millis(1500);

    /// Offers `rate` reads per 10 ms to a link that answers one per `answer_interval`. Returns the latency of each read
    /// by the second of its start, or `None` for a refusal.
    async fn run_load(rates: &[usize], answer_interval: Duration) -> Vec<Vec<Option<Duration>>> {
        let (window, started_at) = (ReadWindow::new(TARGET_LATENCY), Instant::now());
        let link_idle_at = std::cell::Cell::new(started_at);
        let run_read = async |start_ms: usize| {
            let start = started_at + Duration::from_millis(start_ms as u64);
            tokio::time::sleep_until(start).await;
            let _permit = window.acquire_permit(MAX_WAIT).await?;
            link_idle_at.set(link_idle_at.get().max(Instant::now()) + answer_interval);
            assert!(link_idle_at.get() - Instant::now() < MAX_WAIT, "a call in flight is late");
            tokio::time::sleep_until(link_idle_at.get()).await;
            Some(start.elapsed())
        };
        let run_second = |(second, rate): (usize, &usize)| {
            join_all(Vec::from_iter((0..100 * rate).map(|index| run_read(1000 * second + index / rate * 10))))
        };
        join_all(rates.iter().enumerate().map(run_second)).await
    }

    #[tokio::test(start_paused = true)]
    async fn overload_keeps_the_link_busy_and_ends_with_its_cause() {
        let seconds = run_load(&[[30; 6], [7; 6], [7; 6]].concat(), Duration::from_millis(1)).await;
        assert!(seconds[..6].iter().flatten().flatten().count() >= 6000);
        assert!(seconds[8..].iter().flatten().all(Option::is_some));
        assert!(seconds[13..].iter().flatten().all(|latency| latency.unwrap() < Duration::from_millis(20)));
    }

    #[tokio::test(start_paused = true)]
    async fn burst_that_drains_in_time_is_not_refused() {
        let seconds = run_load(&[200], Duration::from_micros(100)).await;
        assert!(seconds[0].iter().all(Option::is_some));
    }
}
