//! Moves histories away from a node that is slow to serve their pages. It could answer with one entry at a time, each
//! within its timeout, and pass every probe.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_api::locks::Mutex;
use tokio::time::Instant;

use crate::Client;
use crate::routing::EndpointIndex;

/// The retry time of a slow endpoint is this multiple of its duration for `limit` entries away.
const RETRY_DELAY_FACTOR: f64 = 8.0;
/// That duration is extrapolated to at most this many request timeouts, because one short page is a poor measurement.
const MAX_EXTRAPOLATED_TIMEOUT_COUNT: u32 = 8;

#[derive(Default)]
pub(crate) struct PageSources(Mutex<PageRecord>);

#[derive(Default)]
struct PageRecord {
    /// Each has its retry time.
    slow_endpoints: BTreeMap<EndpointIndex, Instant>,
    /// Both are sums over the pages since the last `limit` entries, or since the last change of `slow_endpoints`.
    entry_count: usize,
    duration: Duration,
}

impl PageRecord {
    fn add_slow_endpoint(&mut self, source: EndpointIndex, limit: usize, timeout: Duration, now: Instant) {
        let page_count = (limit as f64 / self.entry_count.max(1) as f64).max(1.0);
        let max_duration = timeout.saturating_mul(MAX_EXTRAPOLATED_TIMEOUT_COUNT).max(self.duration);
        let duration = self.duration.mul_f64(page_count).min(max_duration);
        self.slow_endpoints.insert(source, now + duration.mul_f64(RETRY_DELAY_FACTOR));
    }

    fn select_slow_endpoint(&self) -> Option<EndpointIndex> {
        self.slow_endpoints.iter().min_by_key(|(_, retry_time)| **retry_time).map(|(index, _)| *index)
    }
}

impl Client {
    /// Returns the router's choice among the endpoints that have not been slow, or else the one with the earliest
    /// retry time. That is mostly the fastest.
    pub(crate) fn select_page_source(&self) -> EndpointIndex {
        let (slow_endpoints, fallback) = {
            let record = self.route.page_sources.0.lock();
            (Vec::from_iter(record.slow_endpoints.keys().copied()), record.select_slow_endpoint())
        };
        let source =
            self.context.driver.query_router(|router| router.select_endpoint(self.route.id, &slow_endpoints));
        source.or(fallback).unwrap_or_else(|| *self.route.watch_activations().borrow())
    }

    /// `source` is slow once `limit` entries have taken longer than `request_timeout`, including any failover from it.
    pub(crate) fn record_page(
        &self,
        source: EndpointIndex,
        entry_count: usize,
        limit: usize,
        duration: Duration,
    ) {
        let mut record = self.route.page_sources.0.lock();
        record.entry_count += entry_count;
        record.duration += duration;
        let timeout = self.context.config.request_timeout;
        let is_slow = record.duration > timeout;
        if is_slow {
            record.add_slow_endpoint(source, limit, timeout, Instant::now());
        } else if record.entry_count >= limit {
            record.slow_endpoints.remove(&source);
        }
        if is_slow || record.entry_count >= limit {
            (record.entry_count, record.duration) = (0, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(1500);

    #[test]
    fn much_slower_endpoint_gets_few_pages_when_all_are_slow() {
        // The second endpoint causes a timeout, or serves 2 of 100 entries.
        for slower_page in [(Duration::from_secs(14), 100), (Duration::from_secs(2), 2)] {
            let pages = [(Duration::from_millis(1600), 100), slower_page];
            let (mut record, mut now, mut page_counts) = (PageRecord::default(), Instant::now(), [0; 2]);
            for index in 0..50 {
                let source = if index < 2 { index } else { record.select_slow_endpoint().unwrap() };
                (record.duration, record.entry_count) = pages[source];
                now += record.duration;
                record.add_slow_endpoint(source, 100, TIMEOUT, now);
                page_counts[source] += 1;
            }
            assert_eq!(page_counts, [49, 1]);
        }
    }

    #[test]
    fn one_short_and_late_page_excludes_no_endpoint_for_long_beside_a_slow_one() {
        // The second endpoint serves one of 1,000 entries per second, and has also served the page of the first.
        for first_duration in [Duration::from_millis(2300), Duration::from_secs(13)] {
            let (mut record, started_at) = (PageRecord::default(), Instant::now());
            (record.duration, record.entry_count) = (first_duration, 1);
            record.add_slow_endpoint(0, 1000, TIMEOUT, started_at);
            (record.duration, record.entry_count) = (Duration::from_secs(2), 2);
            record.add_slow_endpoint(1, 1000, TIMEOUT, started_at + Duration::from_secs(10));
            assert_eq!(record.select_slow_endpoint(), Some(0), "{first_duration:?}");
        }
    }
}
