//! The subscribers of refused transactions, which may still commit through another node.
//!
//! Most refusals precede the signature check, so anyone can create records. They are therefore small, and have their
//! own limit, so that they never evict an accepted transaction.

use std::collections::BinaryHeap;
use std::sync::Weak;

use foldhash::{HashMap, HashSet};
use jonquil_types::{Timestamp, TransactionId};
use smallvec::SmallVec;

use crate::connection::Connection;
use crate::quota::ClientId;

/// 64 bits of an ID. A collision only sends a connection the true confirmation of another transaction, so a commit
/// must not remove the record.
type Key = u64;

struct Record<C> {
    expires_at: Timestamp,
    connections: SmallVec<[Weak<C>; 1]>,
}

pub struct RefusedSet<C = Connection> {
    records: HashMap<Key, Record<C>>,
    /// The number of connections in all of `records`.
    subscriber_count: usize,
}

/// The first bytes select the shard of the tracker.
fn get_key(id: &TransactionId) -> Key {
    Key::from_le_bytes(id.0.as_chunks().0[1])
}

impl<C> Default for RefusedSet<C> {
    fn default() -> Self {
        Self { records: HashMap::default(), subscriber_count: 0 }
    }
}

impl<C> RefusedSet<C> {
    pub fn get_subscriber_count(&self) -> usize {
        self.subscriber_count
    }

    pub fn add_subscriber(&mut self, id: &TransactionId, expires_at: Timestamp, connection: Weak<C>) {
        let record =
            self.records.entry(get_key(id)).or_insert(Record { expires_at, connections: SmallVec::new() });
        record.expires_at = record.expires_at.max(expires_at);
        if !record.connections.iter().any(|other| other.ptr_eq(&connection)) {
            record.connections.push(connection);
            self.subscriber_count += 1;
        }
    }

    pub fn get_subscribers(&self, id: &TransactionId) -> &[Weak<C>] {
        self.records.get(&get_key(id)).map_or(&[], |record| &record.connections)
    }

    /// Keeps the open connections for which `is_kept` holds. It also gets the `expires_at` of the transaction.
    pub fn retain_subscribers(&mut self, mut is_kept: impl FnMut(&C, Timestamp) -> bool) {
        self.subscriber_count = 0;
        self.records.retain(|_, Record { expires_at, connections }| {
            connections.retain(|connection| connection.upgrade().is_some_and(|it| is_kept(&it, *expires_at)));
            self.subscriber_count += connections.len();
            !connections.is_empty()
        });
        self.records.shrink_to(2 * self.records.len());
    }

    /// Removes the largest connection of the largest client until at most `max_count` subscribers remain, and
    /// passes each to `close_connection`.
    #[cold]
    pub fn evict_connections(
        &mut self,
        max_count: usize,
        get_client: impl Fn(&C) -> ClientId,
        close_connection: impl Fn(&C),
    ) {
        let mut counts = HashMap::default();
        for connection in self.records.values().flat_map(|record| &record.connections) {
            counts.entry(connection.as_ptr()).or_insert_with(|| (0, connection.upgrade())).0 += 1;
        }
        let mut clients: HashMap<ClientId, (usize, BinaryHeap<_>)> = HashMap::default();
        for (address, (count, connection)) in &counts {
            let Some(connection) = connection else { continue };
            let (total, connections) = clients.entry(get_client(connection)).or_default();
            *total += count;
            connections.push((*count, *address));
        }
        let mut totals = BinaryHeap::from_iter(clients.iter().map(|(client, (total, _))| (*total, *client)));
        let (mut remaining_count, mut evicted) =
            (totals.iter().map(|it| it.0).sum::<usize>(), HashSet::default());
        while remaining_count > max_count
            && let Some((total, client)) = totals.pop()
            && let Some((count, address)) = clients.get_mut(&client).and_then(|it| it.1.pop())
        {
            remaining_count -= count;
            totals.push((total - count, client));
            evicted.insert(address);
            counts[&address].1.as_deref().inspect(|connection| close_connection(connection));
        }
        self.retain_subscribers(|connection, _| !evicted.contains(&std::ptr::from_ref(connection)));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    #[test]
    fn an_eviction_closes_only_the_largest_connection_of_the_largest_client() {
        let (mut set, mut ids) = (RefusedSet::default(), (0..=u8::MAX).map(|byte| TransactionId([byte; 32])));
        let connections = [(1, 50), (2, 40), (2, 30), (3, 1)].map(|(client, count)| {
            let connection = Arc::new((client, AtomicBool::new(false)));
            ids.by_ref()
                .take(count)
                .for_each(|id| set.add_subscriber(&id, Timestamp(9), Arc::downgrade(&connection)));
            connection
        });
        ids.for_each(|id| set.add_subscriber(&id, Timestamp(9), Weak::new()));
        set.evict_connections(100, |connection| connection.0, |connection| connection.1.store(true, Relaxed));
        assert_eq!(
            connections.each_ref().map(|connection| connection.1.load(Relaxed)),
            [false, true, false, false]
        );
        assert_eq!((set.get_subscriber_count(), set.records.len()), (81, 81));
        set.retain_subscribers(|_, expires_at| expires_at > Timestamp(9));
        assert_eq!((set.get_subscriber_count(), set.records.capacity()), (0, 0));
    }
}
