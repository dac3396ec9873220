//! Keeps a saturated server at about its peak rate. `journal/followers.md` has the measurements.
//!
//! Nearly all the cost of a small read is its socket and its tasks, which a refusal has too. So the runtime
//! leaves the excess in the sockets, where the calls of a connection merge into one read and one write, and a
//! refusal tells the client how long to send no read.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::TokenBucket;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::runtime::Runtime;

use crate::limits::RESERVE_SHARE_COUNT;
use crate::shares::get_client_shares;

/// A thread polls the sockets every 61 tasks, and a call needs about three. With Tokio's default of 1,024,
/// new calls enter faster than they finish, and every response and notification queues behind them.
const MAX_SOCKET_EVENTS_PER_POLL: usize = 16;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The shortest delay of this many probes counts, so that the fan-out of a block or a pause is no overload.
const PROBE_COUNT: usize = 3;
/// Between these delays, the refused share of the reads rises from none to `MAX_REFUSED_SHARE`.
const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(100);
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(500);
/// More refusals would only replace answers while clients ignore the retry hint.
const MAX_REFUSED_SHARE: f64 = 0.3;
/// The retry hint, as a multiple of the delay.
const RETRY_DELAY_FACTOR: u32 = 10;
/// The reads of one connection yield the thread after this time, so that it polls the sockets for submissions.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// Reads without a size limit hold the state lock, which commits need. They get the inverse of this share of the time.
const UNBOUNDED_READ_COST_FACTOR: u32 = 20;
const MAX_UNBOUNDED_READ_DEBT: Duration = Duration::from_secs(4);

/// Builds the runtime on which `RpcServer` should run.
pub fn build_runtime(thread_count: usize) -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder
        .worker_threads(thread_count)
        .thread_name("rpc")
        .max_io_events_per_tick(MAX_SOCKET_EVENTS_PER_POLL);
    jonquil_dial::build_runtime(&mut builder)
}

/// The time for which a task has run since it last yielded.
pub struct TimeSlice(Instant);

impl TimeSlice {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    pub async fn yield_if_expired(&mut self) {
        if self.0.elapsed() > TIME_SLICE {
            tokio::task::yield_now().await;
            *self = Self::new();
        }
    }
}

#[derive(Default)]
pub struct ReadShedder {
    state: Mutex<ShedderState>,
    refused_count: AtomicU64,
    unbounded_read_budget: tokio::sync::Mutex<Option<TokenBucket<tokio::time::Instant>>>,
}

#[derive(Default)]
struct ShedderState {
    /// The delays are newest first.
    probe_delays: VecDeque<Duration>,
    /// Grows by the refused share with each read, and falls by one with each refusal.
    refusal_debt: f64,
}

impl ReadShedder {
    /// Runs `read`, which must not wait, if the time budget of such reads allows it.
    pub async fn run_unbounded_read<T>(
        &self,
        read: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let mut budget = self.unbounded_read_budget.lock().await;
        let started_at = tokio::time::Instant::now();
        let budget = budget.get_or_insert(TokenBucket::new(started_at));
        let shares = get_client_shares().filter(|shares| {
            shares.unbounded_read_budget.lock().get_debt(started_at) < MAX_UNBOUNDED_READ_DEBT
        });
        let max_debt = MAX_UNBOUNDED_READ_DEBT * if shares.is_some() { 2 } else { 1 };
        if let Some(delay) = budget.get_debt(started_at).checked_sub(max_debt) {
            return Err(ErrorKind::RateLimited
                .with_message("reads with `all` have used up their time budget")
                .with_retry_after(delay));
        }
        let result = read.await;
        let cost = started_at.elapsed() * UNBOUNDED_READ_COST_FACTOR;
        budget.add_cost(cost, started_at);
        if let Some(shares) = shares {
            shares.unbounded_read_budget.lock().add_cost(cost * RESERVE_SHARE_COUNT, started_at);
        }
        result
    }

    /// Measures how long input waits in a socket, with a socket pair of its own. Never returns.
    pub async fn probe_sockets(&self, (mut writer, mut reader): (UnixStream, UnixStream)) {
        loop {
            let sent_at = Instant::now();
            // A read that leaves room in its buffer clears the readiness, so the next one waits for the poll.
            let is_received = writer.write_u8(0).await.is_ok() && reader.read(&mut [0; 2]).await.is_ok();
            self.record_probe(if is_received { sent_at.elapsed() } else { Duration::ZERO });
            tokio::time::sleep_until((sent_at + PROBE_INTERVAL).into()).await;
        }
    }

    fn record_probe(&self, delay: Duration) {
        let delays = &mut self.state.lock().probe_delays;
        delays.push_front(delay);
        delays.resize(PROBE_COUNT, Duration::ZERO);
    }

    pub fn admit_read(&self) -> Result<(), RpcError> {
        let mut state = self.state.lock();
        let delay = state.probe_delays.iter().copied().min().unwrap_or_default().min(MAX_REFUSAL_DELAY);
        let excess = delay.saturating_sub(MIN_REFUSAL_DELAY);
        state.refusal_debt +=
            MAX_REFUSED_SHARE * excess.div_duration_f64(MAX_REFUSAL_DELAY - MIN_REFUSAL_DELAY);
        if state.refusal_debt < 1.0 {
            return Ok(());
        }
        state.refusal_debt -= 1.0;
        self.refused_count.fetch_add(1, Ordering::Relaxed);
        let error = ErrorKind::RateLimited.with_message("this node receives more calls than it can answer");
        Err(error.with_retry_after(delay * RETRY_DELAY_FACTOR))
    }

    pub fn get_refused_count(&self) -> u64 {
        self.refused_count.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::shares::{ClientShares, set_client_shares};

    #[tokio::test(start_paused = true)]
    async fn unbounded_reads_of_one_client_leave_a_share_to_another() {
        let (shedder, flooder, other) = (ReadShedder::default(), Arc::default(), Arc::default());
        let try_read = async |shares: &Arc<ClientShares>, duration_ms| {
            let read = async {
                tokio::time::advance(Duration::from_millis(duration_ms)).await;
                Ok(())
            };
            set_client_shares(shares.clone(), shedder.run_unbounded_read(read)).await.is_ok()
        };
        let started_at = tokio::time::Instant::now();
        for _ in 0..100 {
            while try_read(&flooder, 10).await {}
            assert!(try_read(&other, 1).await, "the read of the other client is refused");
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(started_at.elapsed().as_secs(), 105, "expected reads in a twentieth of the time");
    }

    #[test]
    fn only_a_lasting_delay_refuses_reads_and_most_are_still_answered() {
        let shedder = ReadShedder::default();
        let count_refusals = |delay_ms| {
            shedder.record_probe(Duration::from_millis(delay_ms));
            (0..1000).filter(|_| shedder.admit_read().is_err()).count().next_multiple_of(10)
        };
        let delays_ms = [60_000, 60_000, 90, 300, 60_000, 60_000, 60_000, 0];
        assert_eq!(delays_ms.map(count_refusals), [0, 0, 0, 0, 0, 150, 300, 0]);
    }
}
