//! Decides which repair requests count as misses. A request proves nothing, so several peers must agree.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

/// Requests older than this do not count toward a miss.
const REQUEST_LIFETIME: Duration = Duration::from_secs(10);

/// The peer that needed a repair.
#[derive(Clone, Copy, Debug)]
pub struct MissReport {
    pub requester: ValidatorIndex,
    /// This many distinct requesters cause no miss.
    pub tolerated_requester_count: usize,
}

/// By origin: the requesters since its last miss, at most `tolerated_requester_count` of them.
#[derive(Default)]
pub struct MissFilter(BTreeMap<ValidatorIndex, Vec<(ValidatorIndex, MonotonicTime)>>);

impl MissFilter {
    /// Returns whether `report` completes a miss for `origin`.
    pub fn add_report(&mut self, origin: ValidatorIndex, report: MissReport, now: MonotonicTime) -> bool {
        let requests = self.0.entry(origin).or_default();
        requests.retain(|(requester, time)| *requester != report.requester && now - *time < REQUEST_LIFETIME);
        requests.push((report.requester, now));
        let is_miss = requests.len() > report.tolerated_requester_count;
        if is_miss {
            requests.clear();
        }
        is_miss
    }
}
