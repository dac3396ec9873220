//! Shares a limit on unauthenticated inbound connections among their sources.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

use tokio::task::JoinHandle;

/// The tasks that serve inbound connections, oldest first, each with its source.
#[derive(Default)]
pub struct InboundTasks(Vec<(IpAddr, JoinHandle<()>)>);

/// One IPv6 host can use every address of its /64 network.
fn get_source(address: IpAddr) -> IpAddr {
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

    /// Aborts the oldest task of the source with the most tasks, if that has at least `min_surplus` more than the
    /// source of `address`. Returns whether it did.
    pub fn evict_task(&mut self, address: IpAddr, min_surplus: usize) -> bool {
        let mut counts = BTreeMap::<_, usize>::new();
        self.0.iter().for_each(|(source, _)| *counts.entry(*source).or_default() += 1);
        let min_count = counts.get(&get_source(address)).unwrap_or(&0) + min_surplus;
        let max_count = counts.values().max().filter(|count| **count >= min_count);
        let index = self.0.iter().position(|(source, _)| counts.get(source) == max_count);
        index.map(|index| self.0.remove(index).1.abort()).is_some()
    }
}
