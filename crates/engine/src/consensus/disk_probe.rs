//! Tells a slow disk from a hung one, also between two blocks, when no vote would reveal either. The timeouts
//! allow for slow disks, and a validator with a hung one counts toward no quorum.

use std::time::Duration;

use jonquil_types::MonotonicTime;

use crate::context::Context;
use crate::engine::TICK_INTERVAL;
use crate::signer::{LogProgress, Signer};

/// Up to this block interval, the writes of the next block reveal hung disks soon enough.
const MAX_UNPROBED_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// With `WRITE_TIMEOUT` and the heartbeat interval, it adds up to less than 3 s.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// A proposal may wait for a write in progress, for the commit of its parent, and for its own write.
const PROPOSAL_WRITE_COUNT: u32 = 3;
/// The prevote, the body and the precommit follow, and each vote may wait for a probe.
const COMMIT_WRITE_COUNT: u32 = PROPOSAL_WRITE_COUNT + 5;
/// The longest time that slow disks add to the stall timeout.
pub(crate) const MAX_COMMIT_DISK_DELAY: Duration = WRITE_TIMEOUT.saturating_mul(COMMIT_WRITE_COUNT);

#[derive(Default)]
pub(super) struct DiskProbe {
    next_probe_at: MonotonicTime,
    /// One for each log. A vote waits for several writes in sequence, whose sum says nothing about a hang.
    timers: [WriteTimer; 2],
    /// Of a write of this validator or of the fastest quorum, whichever is longer.
    expected_duration: Duration,
}

#[derive(Default)]
struct WriteTimer {
    /// The sequence number that was synced at the last tick.
    synced_sequence: u64,
    /// The first and the last tick that saw a pending write after `synced_sequence`.
    pending_ticks: Option<(MonotonicTime, MonotonicTime)>,
    /// Of the last writes, oldest first. It is zero for a write that was not pending at two ticks.
    write_durations: [Duration; 3],
}

impl WriteTimer {
    fn handle_tick(&mut self, log: LogProgress, now: MonotonicTime) {
        if std::mem::replace(&mut self.synced_sequence, log.synced_sequence) != log.synced_sequence {
            let ticks = self.pending_ticks.take().filter(|(first, last)| first < last);
            self.write_durations[0] =
                ticks.map_or(Duration::ZERO, |(first, last)| last - first + TICK_INTERVAL);
            self.write_durations.rotate_left(1);
        }
        let first_tick = self.pending_ticks.map_or(now, |(first, _)| first);
        self.pending_ticks = log.is_awaited.then_some((first_tick, now));
    }

    /// The median ignores a single slow write.
    fn get_median_duration(&self) -> Duration {
        let mut durations = self.write_durations;
        durations.sort_unstable();
        durations[durations.len() / 2]
    }
}

impl DiskProbe {
    pub(super) fn handle_tick(&mut self, signer: &mut Signer, context: &mut Context) {
        let now = context.now.monotonic;
        if context.block_interval > MAX_UNPROBED_BLOCK_INTERVAL
            && self.next_probe_at <= now
            && let Some(write) = signer.repeat_last_write()
        {
            self.next_probe_at = now + PROBE_INTERVAL;
            context.push_action(write);
        }
        for (timer, log) in self.timers.iter_mut().zip(signer.get_log_progress()) {
            timer.handle_tick(log, now);
        }
        self.update_expected_duration(context);
    }

    pub(super) fn is_write_overdue(&self) -> bool {
        self.timers
            .iter()
            .filter_map(|timer| timer.pending_ticks)
            .any(|(first, last)| last - first >= WRITE_TIMEOUT)
    }

    pub(super) fn get_own_duration_ms(&self) -> u16 {
        let [block_log, vote_log] = self.timers.each_ref().map(WriteTimer::get_median_duration);
        block_log.max(vote_log).min(WRITE_TIMEOUT).as_millis() as u16
    }

    /// Every quorum includes one of the `f + 1` slowest validators, and one of those is honest.
    fn update_expected_duration(&mut self, context: &Context) {
        let (own_ms, validators) = (self.get_own_duration_ms(), &context.get_committee().validators);
        let mut claims_ms =
            Vec::from_iter(context.peers.iter_write_durations_ms().filter(|claim| *claim > own_ms));
        claims_ms.sort_unstable();
        let quorum_ms = claims_ms.into_iter().nth_back(validators.get_count() - validators.get_quorum());
        self.expected_duration = Duration::from_millis(quorum_ms.unwrap_or(own_ms).into()).min(WRITE_TIMEOUT);
    }

    /// Returns how long a proposal may wait for its disk.
    pub(super) fn estimate_proposal_delay(&self) -> Duration {
        self.expected_duration * PROPOSAL_WRITE_COUNT
    }

    /// Returns how long the steps of a height may wait for disks.
    pub(super) fn estimate_commit_delay(&self) -> Duration {
        self.expected_duration * COMMIT_WRITE_COUNT
    }
}
