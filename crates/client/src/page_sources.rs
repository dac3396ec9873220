//! Moves histories away from a node that is slow to serve their pages. It could answer with one entry at a time, each
//! within its timeout, and pass every probe.

use std::time::Duration;

use jonquil_api::locks::Mutex;

use crate::Client;
use crate::routing::EndpointIndex;

#[derive(Default)]
pub(crate) struct PageSources(Mutex<PageRecord>);

#[derive(Default)]
struct PageRecord {
    slow_endpoints: Vec<EndpointIndex>,
    /// Both are sums over the pages since the last `limit` entries, or since the last change of `slow_endpoints`.
    entry_count: usize,
    duration: Duration,
}

impl Client {
    /// Returns the router's choice among the endpoints that have not been slow. Once all have, it starts again.
    pub(crate) fn select_page_source(&self) -> EndpointIndex {
        let slow_endpoints = self.route.page_sources.0.lock().slow_endpoints.clone();
        let source =
            self.context.driver.query_router(|router| router.select_endpoint(self.route.id, &slow_endpoints));
        source.unwrap_or_else(|| {
            self.route.page_sources.0.lock().slow_endpoints.clear();
            *self.route.watch_activations().borrow()
        })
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
        let is_slow = record.duration > self.context.config.request_timeout;
        if is_slow && !record.slow_endpoints.contains(&source) {
            record.slow_endpoints.push(source);
        }
        if is_slow || record.entry_count >= limit {
            (record.entry_count, record.duration) = (0, Duration::ZERO);
        }
    }
}
