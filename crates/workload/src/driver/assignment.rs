//! Assigns requests to client threads by the rate at which they occur, which a trace does not state in advance.
//!
//! Each thread has its own connections, and each connection costs its node packets, so an endpoint gets further
//! threads only when one cannot serve it. An account keeps its thread, and so its order on the wire, except at the
//! few moments at which a thread count doubles.

const WINDOW_US: u64 = 20_000;
/// Above this many requests per thread and window, 7,500 per second, the thread count doubles. A thread could serve
/// five times as many, but it pauses for as long as its part of a block or of a failover takes.
const MAX_REQUESTS_PER_THREAD: usize = 150;
/// Above this many requests per connection and window, the connections to an endpoint double.
const MAX_REQUESTS_PER_CONNECTION: usize = 200;

/// The number of threads that a flow of requests has needed so far.
#[derive(Clone, Copy, Default)]
struct Demand {
    window: u64,
    request_count: usize,
    doubling_count: u32,
}

pub(super) struct ThreadAssignment {
    max_thread_count: usize,
    total_demand: Demand,
    endpoint_demands: Vec<Demand>,
}

/// The hash is multiplicative, because shards and traces select their accounts by remainders.
pub(super) fn select_connection(account: u32, connection_count: usize) -> usize {
    (account.wrapping_mul(0x9E37_79B9) as usize * connection_count) >> u32::BITS
}

impl Demand {
    /// Returns the thread count.
    fn add_request(&mut self, at_us: u64, max_requests_per_thread: usize) -> usize {
        if std::mem::replace(&mut self.window, at_us / WINDOW_US) != self.window {
            self.request_count = 0;
        }
        self.request_count += 1;
        self.doubling_count += u32::from(self.request_count > max_requests_per_thread << self.doubling_count);
        1 << self.doubling_count
    }
}

impl ThreadAssignment {
    pub fn new(max_thread_count: usize, endpoint_count: usize) -> Self {
        Self {
            max_thread_count,
            total_demand: Demand::default(),
            endpoint_demands: vec![Demand::default(); endpoint_count],
        }
    }

    /// `endpoint_index` counts the endpoints of all regions. `at_us` must not decrease.
    pub fn select_thread(&mut self, at_us: u64, endpoint_index: usize, account: u32) -> usize {
        let thread_count =
            self.total_demand.add_request(at_us, MAX_REQUESTS_PER_THREAD).min(self.max_thread_count);
        let demand = self.endpoint_demands[endpoint_index].add_request(at_us, MAX_REQUESTS_PER_CONNECTION);
        let connection_count = demand.min(thread_count);
        let connection = select_connection(account, connection_count);
        (endpoint_index + connection * thread_count / connection_count) % thread_count
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Sends `rate` requests to each endpoint for two seconds, and counts those of the second by endpoint and thread.
    fn count_requests(rate: u64, endpoint_count: usize) -> BTreeMap<(usize, usize), u64> {
        let (mut assignment, mut counts) = (ThreadAssignment::new(16, endpoint_count), BTreeMap::new());
        let mut account_threads = BTreeMap::new();
        for (index, endpoint) in
            (0..2 * rate).flat_map(|index| (0..endpoint_count).map(move |it| (index, it)))
        {
            let account = index as u32 % 1000 * 4;
            let thread = assignment.select_thread(index * 1_000_000 / rate, endpoint, account);
            if index >= rate {
                assert_eq!(*account_threads.entry((endpoint, account)).or_insert(thread), thread);
                *counts.entry((endpoint, thread)).or_default() += 1;
            }
        }
        counts
    }

    #[test]
    fn only_a_busy_endpoint_gets_several_threads() {
        assert_eq!(count_requests(4000, 25).len(), 25);
        assert!(count_requests(100, 25).keys().all(|(_, thread)| *thread == 0));
        assert!(count_requests(100_000, 1).values().all(|count| *count < 7500));
    }
}
