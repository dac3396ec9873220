//! The time with which a process signs, without I/O. `vectors/clock.json` has its test cases.
//!
//! The chain orders a signer's orders and cancels by `valid_from`, so that must increase. It must not lead the block time
//! either, or the correction of a fast clock would delay every later transaction. So the system clock is capped by an
//! *estimate*: a lower bound of the chain's time, which follows from verified headers and the monotonic clock. The *lead*
//! is how far the system clock is ahead of it. See `journal/order-identity.md`.

mod barrier;
mod poll;
pub(crate) mod process;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use jonquil_exchange::CLOCK_SKEW_ALLOWANCE;
use jonquil_types::{MonotonicTime, Now, Timestamp, ValidityWindow};

pub use self::barrier::PassedBarrier;
pub use self::poll::ClockPoll;

const DEFAULT_WINDOW_LENGTH: Duration = Duration::from_secs(30);
pub const DEFAULT_LIFETIME: Duration = DEFAULT_WINDOW_LENGTH.saturating_sub(CLOCK_SKEW_ALLOWANCE);
/// The cap on the lead. It exceeds the age of the latest header, so that a correct clock is not capped.
const MAX_LEAD: Duration = Duration::from_secs(2);
/// A greater change of a verified lead is a step of a clock or a suspension, and needs another verification.
const MAX_LEAD_CHANGE: Duration = Duration::from_secs(1);
/// A capped time needs a header that is this new, because the block time jumps when validators correct their clocks.
const MAX_HEADER_AGE: Duration = Duration::from_secs(2);
/// The estimate loses one part in this many of the monotonic time, which exceeds the drift of that clock.
const DRIFT_DIVISOR: u64 = 1000;

/// All values are in microseconds. It has no lock, because a fork may copy it while a thread records a header.
#[derive(Debug, Default)]
pub struct SigningClock {
    /// The estimate at the monotonic time 0. It is 0 without a header.
    origin: AtomicU64,
    /// The highest time of a header, and the monotonic time of its first verification.
    block_time: AtomicU64,
    block_verified_at: AtomicU64,
    /// The lead when a barrier last proved that the system clock is fast.
    verified_lead: AtomicU64,
    last_valid_from: AtomicU64,
}

/// Returns a window of 30 s that starts 5 s before `now`.
pub fn build_default_window(now: Timestamp) -> ValidityWindow {
    let valid_from = now - CLOCK_SKEW_ALLOWANCE;
    ValidityWindow { valid_from, expires_at: valid_from + DEFAULT_WINDOW_LENGTH }
}

/// Returns the default window of a signer without a client, moved so that it starts after `last_valid_from`.
///
/// A `last_valid_from` after `now` is ignored: the clock was corrected by more than 5 s, and a window that followed the
/// wrong reading would delay the transaction until the clock reached it.
pub fn build_next_window(last_valid_from: Timestamp, now: Timestamp) -> ValidityWindow {
    build_successor_window(last_valid_from, now, now)
}

/// A `last_valid_from` above `max_valid_from` is ignored. Only a signing without a client, before a step back of the
/// system clock, produces one.
fn build_successor_window(
    last_valid_from: Timestamp,
    now: Timestamp,
    max_valid_from: Timestamp,
) -> ValidityWindow {
    let earliest_time = last_valid_from + CLOCK_SKEW_ALLOWANCE + Duration::from_micros(1);
    build_default_window(if last_valid_from > max_valid_from { now } else { now.max(earliest_time) })
}

fn subtract_drift(MonotonicTime(time): MonotonicTime) -> u64 {
    time - time / DRIFT_DIVISOR
}

impl SigningClock {
    /// A header with `block_time` was verified at `verified_at`.
    pub fn record_header(&self, block_time: Timestamp, verified_at: MonotonicTime) {
        self.origin.fetch_max(block_time.0.saturating_sub(subtract_drift(verified_at)), Relaxed);
        if self.block_time.fetch_max(block_time.0, Relaxed) < block_time.0 {
            self.block_verified_at.fetch_max(verified_at.0, Relaxed);
        }
    }

    /// Declares the present lead an error of the system clock. Only [`PassedBarrier::proves_fast_clock`] justifies that: a
    /// stall or a lagging endpoint causes a lead too, and the cap would then backdate `valid_from` and deadlines.
    pub fn record_fast_clock(&self, now: Now) {
        if let Some(estimate) = self.compute_estimate(now) {
            self.verified_lead.store(now.wall.0.saturating_sub(estimate.0), Relaxed);
        }
    }

    /// Makes later windows start after `valid_from`, which an earlier process has used.
    pub fn raise_last_valid_from(&self, valid_from: Timestamp) {
        self.last_valid_from.fetch_max(valid_from.0, Relaxed);
    }

    fn compute_estimate(&self, now: Now) -> Option<Timestamp> {
        let origin = self.origin.load(Relaxed);
        (origin > 0).then(|| Timestamp(origin.saturating_add(subtract_drift(now.monotonic))))
    }

    /// Returns the estimate, if the lead is small or verified.
    fn find_verified_estimate(&self, now: Now) -> Option<Timestamp> {
        let verified_lead = Duration::from_micros(self.verified_lead.load(Relaxed));
        let is_verified =
            |lead: Duration| lead <= MAX_LEAD || lead.abs_diff(verified_lead) <= MAX_LEAD_CHANGE;
        self.compute_estimate(now).filter(|estimate| is_verified(now.wall - *estimate))
    }

    /// Returns the signing time and the estimate.
    fn compute_times(&self, has_client: bool, now: Now) -> Option<(Timestamp, Timestamp)> {
        let estimate = if has_client { self.find_verified_estimate(now)? } else { now.wall };
        let time = now.wall.min(estimate + MAX_LEAD);
        let header_age = now.monotonic - MonotonicTime(self.block_verified_at.load(Relaxed));
        (time == now.wall || header_age <= MAX_HEADER_AGE).then_some((time, estimate))
    }

    /// Returns the time to compare validity windows with: the system clock, which only a verified lead caps.
    pub fn compute_window_time(&self, now: Now) -> Timestamp {
        self.find_verified_estimate(now).map_or(now.wall, |estimate| now.wall.min(estimate + MAX_LEAD))
    }

    /// Returns `None` if a process with a client needs a newer header or [`Self::record_fast_clock`] first.
    pub fn get_time(&self, has_client: bool, now: Now) -> Option<Timestamp> {
        self.compute_times(has_client, now).map(|(time, _)| time)
    }

    /// Returns the default window for [`Self::get_time`], after that of the previous call. It expires `lifetime` from now.
    pub fn reserve_window(
        &self,
        has_client: bool,
        lifetime: Duration,
        read_clocks: impl Fn() -> Now,
    ) -> Option<ValidityWindow> {
        let mut valid_from = Timestamp(0);
        // The clocks are read after `last_valid_from`, or a pause of this thread would make that look ahead.
        let advance = |last_valid_from| {
            let now = read_clocks();
            let (time, estimate) = self.compute_times(has_client, now)?;
            let max_valid_from = estimate.max(now.wall);
            valid_from = build_successor_window(Timestamp(last_valid_from), time, max_valid_from).valid_from;
            Some(valid_from.0)
        };
        self.last_valid_from.fetch_update(Relaxed, Relaxed, advance).ok()?;
        Some(ValidityWindow { valid_from, expires_at: valid_from + CLOCK_SKEW_ALLOWANCE + lifetime })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Known issue: nothing verifies its time, and a window that followed the wrong reading would be delayed.
    #[test]
    #[should_panic(expected = "valid_from has decreased")]
    fn signer_without_a_client_keeps_its_order_across_a_step_back() {
        let earlier = build_default_window(Timestamp(1 << 50));
        let later = build_next_window(earlier.valid_from, Timestamp(1 << 50) - Duration::from_secs(12));
        assert!(earlier.valid_from < later.valid_from, "valid_from has decreased");
    }

    /// Known issue: the process with a client cannot know of that window, and its own must be valid at once.
    #[test]
    #[should_panic(expected = "the cancel precedes the order")]
    fn cancel_follows_an_order_of_an_unrelated_process_with_the_same_fast_clock() {
        let (block_time, clock) = (Timestamp(1 << 50), SigningClock::default());
        let now = Now { monotonic: MonotonicTime(0), wall: block_time + Duration::from_secs(4) };
        let order = SigningClock::default().reserve_window(false, DEFAULT_LIFETIME, || now).unwrap();
        clock.record_header(block_time, now.monotonic);
        clock.record_fast_clock(now);
        let later = Now { monotonic: MonotonicTime(1000), wall: now.wall + Duration::from_millis(1) };
        let cancel = clock.reserve_window(true, DEFAULT_LIFETIME, || later).unwrap();
        assert!(order.valid_from < cancel.valid_from, "the cancel precedes the order");
    }

    pub(super) fn read_vectors() -> Value {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/clock.json");
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    }

    #[test]
    fn clock_agrees_with_the_vectors() {
        for program in read_vectors()["programs"].as_array().unwrap() {
            let clock = SigningClock::default();
            for step in program["steps"].as_array().unwrap() {
                let parse_number = |key: &str| step[key].as_u64().unwrap();
                let monotonic = MonotonicTime(parse_number("monotonic"));
                let read_clocks = || Now { monotonic, wall: Timestamp(parse_number("systemTime")) };
                match step["action"].as_str().unwrap() {
                    "header" => clock.record_header(Timestamp(parse_number("blockTime")), monotonic),
                    "fastClock" => clock.record_fast_clock(read_clocks()),
                    action => {
                        let has_client = action == "sign";
                        let window = clock.reserve_window(has_client, DEFAULT_LIFETIME, read_clocks);
                        let time = clock.get_time(has_client, read_clocks());
                        assert_eq!(time.is_some(), window.is_some());
                        let actual = window.map(|it| json!({"time": time, "validFrom": it.valid_from}));
                        assert_eq!(json!(actual), step["expected"], "{}: {step}", program["name"]);
                    }
                }
            }
        }
    }
}
