//! Shares a limit on unauthenticated inbound connections among their sources.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

use tokio::task::JoinHandle;

/// The tasks that serve inbound connections, oldest first, each with its source.
#[derive(Default)]
pub struct InboundTasks(Vec<(IpAddr, JoinHandle<()>)>);

/// One IPv6 host can use every address of its /64 network.
pub fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl InboundTasks {
    pub fn insert_task(&mut self, address: IpAddr, task: JoinHandle<()>) {
        self.0.push((get_source(address), task));
    }

    /// Forgets the finished tasks.
    pub fn count_running(&mut self) -> usize {
        self.0.retain(|(_, task)| !task.is_finished());
        self.0.len()
    }

    pub fn count_source_tasks(&self, address: IpAddr) -> usize {
        self.0.iter().filter(|(source, _)| *source == get_source(address)).count()
    }

    /// Aborts the oldest task of the source with the most tasks, if that has at least `min_count`. Returns whether it did.
    pub fn evict_from_largest_source(&mut self, min_count: usize) -> bool {
        let mut counts = BTreeMap::<_, usize>::new();
        self.0.iter().for_each(|(source, _)| *counts.entry(*source).or_default() += 1);
        let max_count = counts.values().max().filter(|count| **count >= min_count);
        let index = self.0.iter().position(|(source, _)| counts.get(source) == max_count);
        index.map(|index| self.0.remove(index).1.abort()).is_some()
    }

    /// Aborts the oldest task, of which there must be one.
    pub fn evict_oldest(&mut self) {
        self.0.remove(0).1.abort();
    }
}
