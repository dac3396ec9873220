//! Lets a follower leave a snapshot whose sources are slow. No other upstream may have its chunks or its history, and each
//! item that arrives in time prevents the abort of a stalled restore.
//!
//! A probe of one chunk does not show the throughput of a fast link, so a switch may gain nothing. Each switch more than
//! doubles the estimate of the upstream that caused it, so neither a slow link nor a faulty upstream causes many.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

/// The rate of the chunks is measured over this time.
const SAMPLE_DURATION: Duration = Duration::from_secs(10);
/// A shorter sample could show only a pause, or the slow start of a connection.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(1500);
/// A restore that ends within this time is never left.
const SWITCH_MARGIN: Duration = Duration::from_secs(20);

/// The time of a whole restore from each upstream. It is zero for an untried one.
#[derive(Default)]
pub(super) struct RestoreEstimates(BTreeMap<ValidatorIndex, Duration>);

/// The rate of the chunks of one restore.
pub(super) struct ChunkPace {
    pub(super) restore_started_at: MonotonicTime,
    last_missing_count: u32,
    /// The start of the current sample, and the chunks that were missing then.
    sample: Option<(MonotonicTime, u32)>,
}

impl ChunkPace {
    pub(super) fn new(now: MonotonicTime) -> Self {
        Self { restore_started_at: now, last_missing_count: 0, sample: None }
    }

    /// Returns the time per chunk at the end of each sample. A restore that is younger than `SAMPLE_DURATION` loses
    /// little by a switch, so each of its chunks gives a result too.
    pub(super) fn update_sample(&mut self, missing_count: u32, now: MonotonicTime) -> Option<Duration> {
        let (started_at, initial_count) = *self.sample.get_or_insert((now, missing_count));
        let has_new_chunk = missing_count < std::mem::replace(&mut self.last_missing_count, missing_count);
        if has_new_chunk
            && now - started_at >= MIN_SAMPLE_DURATION
            && now - self.restore_started_at < SAMPLE_DURATION
        {
            return Some((now - started_at) / (initial_count - missing_count));
        }
        (now - started_at >= SAMPLE_DURATION).then(|| {
            self.sample = Some((now, missing_count));
            // The next chunk may be about to arrive.
            (now - started_at) / (initial_count - missing_count + 1)
        })
    }
}

impl RestoreEstimates {
    pub(super) fn get_estimate(&self, sources: &[ValidatorIndex]) -> Duration {
        let estimates = sources.iter().map(|peer| self.0.get(peer).copied().unwrap_or_default());
        estimates.min().unwrap_or_default()
    }

    /// Returns one of `alternatives` if it may be much faster than `sources`, and then ranks it above them.
    pub(super) fn select_alternative(
        &mut self,
        sources: &[ValidatorIndex],
        alternatives: &[ValidatorIndex],
        remaining_duration: Duration,
        total_duration: Duration,
    ) -> Option<ValidatorIndex> {
        let peer = *alternatives.iter().min_by_key(|peer| self.get_estimate(&[**peer]))?;
        let threshold = 2 * self.get_estimate(&[peer]) + SWITCH_MARGIN;
        (remaining_duration > threshold).then(|| {
            self.0.extend(sources.iter().map(|source| (*source, total_duration)).chain([(peer, threshold)]));
            peer
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_link_or_an_upstream_without_a_snapshot_causes_few_switches() {
        let (peers, duration) = ([[ValidatorIndex(0)], [ValidatorIndex(1)]], Duration::from_secs(1000));
        for (is_other_chosen, expected_count) in [(true, 1), (false, 5)] {
            let mut estimates = RestoreEstimates::default();
            let switch_count = (0..100).position(|attempt| {
                let index = if is_other_chosen { attempt % 2 } else { 0 };
                estimates.select_alternative(&peers[index], &peers[1 - index], duration, duration).is_none()
            });
            assert_eq!(switch_count, Some(expected_count));
        }
    }
}
