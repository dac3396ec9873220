//! Tells a slow disk from a hung one, also between two blocks, when no vote would reveal either. The timeouts
//! allow for slow disks, and a validator with a hung one counts toward no quorum.

use std::time::Duration;

use jonquil_types::MonotonicTime;

use crate::LogKind;
use crate::context::Context;
use crate::engine::TICK_INTERVAL;
use crate::signer::{LogProgress, Signer};

/// Up to this block interval, the writes of the next block reveal hung disks soon enough.
const MAX_UNPROBED_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// With `FSYNC_TIMEOUT` and the heartbeat interval, it adds up to less than 3 s.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const FSYNC_TIMEOUT: Duration = Duration::from_secs(2);
/// A usual write of the vote log syncs its frame and then its marker.
const MAX_WRITE_DURATION: Duration = FSYNC_TIMEOUT.saturating_mul(2);
/// A proposal may wait for a write in progress, for the commit of its parent, and for its own write.
const PROPOSAL_WRITE_COUNT: u32 = 3;
/// The prevote, the body and the precommit follow, and each vote may wait for a probe.
const COMMIT_WRITE_COUNT: u32 = PROPOSAL_WRITE_COUNT + 5;

#[derive(Default)]
pub(super) struct DiskProbe {
    next_probe_at: MonotonicTime,
    /// Indexed by `LogKind`. A vote waits for several writes in sequence, whose sum says nothing about a hang.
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
    last_fsync_ended_at: MonotonicTime,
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

    pub(super) fn record_fsync(&mut self, log: LogKind, now: MonotonicTime) {
        self.timers[log as usize].last_fsync_ended_at = now;
    }

    /// The number of fsyncs of a write varies, so only a single one shows a hang.
    pub(super) fn is_write_overdue(&self) -> bool {
        self.timers.iter().any(|timer| {
            timer
                .pending_ticks
                .is_some_and(|(first, last)| last - first.max(timer.last_fsync_ended_at) >= FSYNC_TIMEOUT)
        })
    }

    pub(super) fn get_own_duration_ms(&self) -> u16 {
        let [block_log, vote_log] = self.timers.each_ref().map(WriteTimer::get_median_duration);
        block_log.max(vote_log).min(MAX_WRITE_DURATION).as_millis() as u16
    }

    /// A claim counts only if every quorum of the reachable validators has a member that is as slow, or every
    /// quorum of those that are not halted. Byzantine validators therefore raise the value only while they are needed.
    fn update_expected_duration(&mut self, context: &mut Context) {
        let quorum = context.get_committee().validators.get_quorum();
        let find_quorum_ms = |includes_halted: bool| {
            let claims =
                context.peers.iter_reachable_progress().filter(|it| includes_halted || !it.is_halted);
            let mut claims_ms = Vec::from_iter(claims.map(|progress| progress.write_duration_ms));
            claims_ms.sort_unstable();
            claims_ms.get(quorum - 1).copied()
        };
        let quorum_ms = find_quorum_ms(true).max(find_quorum_ms(false)).unwrap_or(0);
        self.expected_duration =
            Duration::from_millis(quorum_ms.max(self.get_own_duration_ms()).into()).min(MAX_WRITE_DURATION);
        context.proposal_disk_delay = self.expected_duration * PROPOSAL_WRITE_COUNT;
    }

    /// Returns how long the steps of a height may wait for disks.
    pub(super) fn estimate_commit_delay(&self) -> Duration {
        self.expected_duration * COMMIT_WRITE_COUNT
    }
}
