//! Warns before the disk or the memory is exhausted, in metrics and in the log.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::memory_limit::{MemoryLimit, read_memory_limit, read_reclaimable_bytes};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The walks of the page tables take the inverse of this share of the time, within `MAX_WALK_INTERVAL`.
const WALK_TIME_DIVISOR: u32 = 500;
const MAX_WALK_INTERVAL: Duration = Duration::from_secs(30);
const MIN_FORECAST_WINDOW: Duration = Duration::from_secs(60);
const MAX_FORECAST_WINDOW: Duration = Duration::from_secs(3600);
/// A warning needs a disk that is full within this multiple of the observed window: 7 days for the longest. The first
/// checkpoints of a node would otherwise look like steady growth.
const WARNING_WINDOW_MULTIPLE: f64 = 168.0;
const MEMORY_WARNING_FRACTION: f64 = 0.8;
const WARNING_INTERVAL: Duration = Duration::from_secs(600);
const SECONDS_PER_DAY: f64 = 86_400.0;

#[derive(Clone, Default)]
pub(super) struct ResourceMetrics {
    disk_free_bytes: Gauge<f64, AtomicU64>,
    disk_full_seconds: Gauge<f64, AtomicU64>,
    memory_used_bytes: Gauge<f64, AtomicU64>,
    memory_limit_bytes: Gauge<f64, AtomicU64>,
}

#[derive(Default)]
struct ResourceSampler {
    metrics: ResourceMetrics,
    /// The free bytes of the disk, oldest first.
    disk_samples: VecDeque<(Instant, u64)>,
    inode_samples: VecDeque<(Instant, u64)>,
    /// The time until the inodes are used up.
    inode_full_seconds: Option<f64>,
}

impl ResourceMetrics {
    pub(super) fn register_metrics(self, registry: &mut Registry) {
        for (name, help, gauge) in [
            ("disk_free_bytes", "Free space for the data directory", self.disk_free_bytes),
            (
                "disk_full_seconds",
                "Time until that space or its inodes are used up, at the rate of the last hour",
                self.disk_full_seconds,
            ),
            ("memory_used_bytes", "Memory that counts toward the limit", self.memory_used_bytes),
            (
                "memory_limit_bytes",
                "Nearest limit: machine, control group or rlimit",
                self.memory_limit_bytes,
            ),
        ] {
            registry.register(name, help, gauge);
        }
    }

    /// Starts a thread that samples until the result is dropped.
    pub(super) fn start_sampling(self, data_directory: PathBuf) -> io::Result<mpsc::Sender<()>> {
        self.disk_full_seconds.set(f64::INFINITY);
        let (stop_signal, receiver) = mpsc::channel();
        let mut sampler = ResourceSampler { metrics: self, ..ResourceSampler::default() };
        let (mut delay, mut next_warning_times) = (Duration::ZERO, [Instant::now(); 3]);
        let (mut reclaimable_bytes, mut next_walk_at) = (0, Instant::now());
        std::thread::Builder::new().name("resources".into()).spawn(move || {
            while receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                let started_at = Instant::now();
                if started_at >= next_walk_at {
                    reclaimable_bytes = read_reclaimable_bytes();
                    next_walk_at =
                        started_at + (started_at.elapsed() * WALK_TIME_DIVISOR).min(MAX_WALK_INTERVAL);
                }
                let (now, volume) = (Instant::now(), rustix::fs::statvfs(&data_directory).ok());
                // A file system without a limit reports 0 inodes.
                let free_inodes = volume.as_ref().filter(|it| it.f_files > 0).map(|it| it.f_favail);
                let warnings = [
                    free_inodes.and_then(|count| sampler.record_inodes(now, count)),
                    volume.and_then(|it| sampler.record_disk(now, it.f_bavail.saturating_mul(it.f_frsize))),
                    sampler.record_memory(read_memory_limit(reclaimable_bytes)),
                ];
                for (warning, next_time) in warnings.into_iter().zip(&mut next_warning_times) {
                    if let Some(warning) = warning.filter(|_| now >= *next_time) {
                        tracing::warn!("{warning}");
                        *next_time = now + WARNING_INTERVAL;
                    }
                }
                delay = SAMPLE_INTERVAL;
            }
        })?;
        Ok(stop_signal)
    }
}

/// Adds a sample, and returns the use per second and the seconds of its window. The rate compares the minima of the two
/// halves of the window, which cancels the oscillation that checkpoints and retention cause.
fn update_usage_rate(
    samples: &mut VecDeque<(Instant, u64)>,
    now: Instant,
    free_amount: u64,
) -> Option<(f64, f64)> {
    samples.push_back((now, free_amount));
    while samples.pop_front_if(|(time, _)| now - *time > MAX_FORECAST_WINDOW).is_some() {}
    let window_seconds = Some(now - samples[0].0).filter(|it| *it >= MIN_FORECAST_WINDOW)?.as_secs_f64();
    let middle = samples.len() / 2;
    let [older_amount, newer_amount] = [0..middle, middle..samples.len()]
        .map(|indexes| samples.range(indexes).map(|sample| sample.1).min().unwrap_or(0));
    Some((older_amount.saturating_sub(newer_amount) as f64 / (window_seconds / 2.0), window_seconds))
}

impl ResourceSampler {
    /// Returns a warning if the inodes are used up soon. Call it before `record_disk`, which exports the forecast.
    fn record_inodes(&mut self, now: Instant, free_count: u64) -> Option<String> {
        let (inodes_per_second, window_seconds) =
            update_usage_rate(&mut self.inode_samples, now, free_count)?;
        let remaining_seconds = *self.inode_full_seconds.insert(free_count.max(1) as f64 / inodes_per_second);
        (remaining_seconds < WARNING_WINDOW_MULTIPLE * window_seconds).then(|| {
            let days = remaining_seconds / SECONDS_PER_DAY;
            format!("the disk has no free inode in {days:.3} days: {free_count} are free; delete files, or add space")
        })
    }

    /// Returns a warning if the disk is full soon.
    fn record_disk(&mut self, now: Instant, free_bytes: u64) -> Option<String> {
        self.metrics.disk_free_bytes.set(free_bytes as f64);
        let (bytes_per_second, window_seconds) = update_usage_rate(&mut self.disk_samples, now, free_bytes)?;
        let remaining_seconds = free_bytes.max(1) as f64 / bytes_per_second;
        let days = remaining_seconds / SECONDS_PER_DAY;
        self.metrics
            .disk_full_seconds
            .set(remaining_seconds.min(self.inode_full_seconds.unwrap_or(f64::INFINITY)));
        (remaining_seconds < WARNING_WINDOW_MULTIPLE * window_seconds).then(|| {
            format!(
                "the disk is full in {days:.3} days: {} MB are free, and {:.1} MB/s are added; add space, or set \
                 storage.retained_blocks",
                free_bytes / 1_000_000,
                bytes_per_second / 1e6
            )
        })
    }

    /// Returns a warning if the process is close to its limit.
    fn record_memory(&self, MemoryLimit { source, limit_bytes, used_bytes }: MemoryLimit) -> Option<String> {
        self.metrics.memory_used_bytes.set(used_bytes as f64);
        self.metrics.memory_limit_bytes.set(limit_bytes as f64);
        let [used_megabytes, limit_megabytes] = [used_bytes, limit_bytes].map(|bytes| bytes / 1_000_000);
        (used_bytes as f64 > MEMORY_WARNING_FRACTION * limit_bytes as f64).then(|| {
            format!(
                "the node uses {used_megabytes} MB of memory, and is killed at {limit_megabytes} MB, the limit of {source}"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples two hours with a checkpoint of 100 MB every 30 s. Returns the last forecast and the second of the first warning.
    fn simulate_disk(free_bytes: u64, bytes_per_second: u64) -> (f64, Option<u64>) {
        let (mut sampler, start) = (ResourceSampler::default(), Instant::now());
        let has_warning = |second: &u64| {
            let used_bytes = second * bytes_per_second + if second % 30 < 4 { 100_000_000 } else { 0 };
            sampler.record_disk(start + Duration::from_secs(*second), free_bytes - used_bytes).is_some()
        };
        let first_warning_second = (0..7200).filter(has_warning).min();
        (sampler.metrics.disk_full_seconds.get() / SECONDS_PER_DAY, first_warning_second)
    }

    #[test]
    fn forecast_follows_the_growth_and_ignores_checkpoints() {
        let (days, first_warning_second) = simulate_disk(2_000_000_000_000, 7_000_000);
        assert!((3.2..3.25).contains(&days), "{days}");
        assert!(first_warning_second.unwrap() < 1800);
        assert_eq!(simulate_disk(51_000_000_000, 7_000_000).1, Some(60));
        assert_eq!(simulate_disk(200_000_000, 0), (f64::INFINITY, None));
        assert_eq!(simulate_disk(2_000_000_000_000, 1_000_000).1, None);
    }

    #[test]
    fn forecast_follows_the_inodes_if_they_end_first() {
        let (mut sampler, start) = (ResourceSampler::default(), Instant::now());
        for second in 0..=100 {
            let now = start + Duration::from_secs(second);
            assert_eq!(sampler.record_inodes(now, 1100 - second).is_some(), second >= 60);
            assert_eq!(sampler.record_disk(now, 1 << 40), None);
        }
        assert!((950.0..1050.0).contains(&sampler.metrics.disk_full_seconds.get()));
    }

    #[test]
    fn memory_warning_names_the_limit() {
        let record_memory = |used_bytes| {
            let limit = MemoryLimit { source: "RLIMIT_DATA", limit_bytes: 6_000_000_000, used_bytes };
            ResourceSampler::default().record_memory(limit)
        };
        assert_eq!(record_memory(4_000_000_000), None);
        assert!(record_memory(5_000_000_000).unwrap().ends_with("6000 MB, the limit of RLIMIT_DATA"));
    }
}
