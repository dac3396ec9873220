//! Each address's share of a node's space for post-dated transactions. An accepted transaction cannot be evicted, so
//! the last part of the space is left to those that hold little.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use jonquil_types::Timestamp;

use crate::ClientId;

/// Once less than the capacity divided by this is free, an address may hold the free space divided by this.
const RESERVE_DIVISOR: usize = 32;
/// The holdings of an address that end within one such interval share an entry.
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);

/// It counts by address and not by connection, because the transactions outlast their connections.
#[derive(Default)]
pub struct PostDatedShares {
    byte_counts: HashMap<u32, usize>,
    /// The parts of `byte_counts` by the time at which they are valid.
    releases: BTreeMap<(Timestamp, u32), usize>,
}

impl PostDatedShares {
    /// `used_bytes` and `free_bytes` are those of all clients together.
    pub fn has_share(&self, client: ClientId, used_bytes: usize, free_bytes: usize) -> bool {
        free_bytes > (used_bytes + free_bytes) / RESERVE_DIVISOR
            || self
                .byte_counts
                .get(&client.address_hash)
                .is_none_or(|count| *count <= free_bytes / RESERVE_DIVISOR)
    }

    /// Counts `byte_count` toward the share of `client` until `valid_from`.
    pub fn add_bytes(&mut self, client: ClientId, byte_count: usize, valid_from: Timestamp) {
        let release_time = Timestamp(valid_from.0.next_multiple_of(RELEASE_INTERVAL.as_micros() as u64));
        *self.releases.entry((release_time, client.address_hash)).or_default() += byte_count;
        *self.byte_counts.entry(client.address_hash).or_default() += byte_count;
    }

    pub fn release_matured(&mut self, now: Timestamp) {
        for ((_, address_hash), byte_count) in self.releases.extract_if(..=(now, u32::MAX), |_, _| true) {
            if let Some(count) = self.byte_counts.remove(&address_hash).filter(|count| *count > byte_count) {
                self.byte_counts.insert(address_hash, count - byte_count);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_address_gets_a_part_of_the_remaining_space_until_the_transactions_are_valid() {
        let (mut shares, mut used_bytes) = (PostDatedShares::default(), 0);
        let byte_counts = [0, 1, 2].map(|address_hash| {
            let start_bytes = used_bytes;
            let build_client = |number| ClientId { address_hash, connection_number: number as u32 };
            while shares.has_share(build_client(used_bytes), used_bytes, 32_000 - used_bytes) {
                shares.add_bytes(build_client(used_bytes), 1, Timestamp(1));
                used_bytes += 1;
            }
            used_bytes - start_bytes
        });
        assert_eq!(byte_counts, [31_000, 31, 30]);
        shares.release_matured(Timestamp(0) + RELEASE_INTERVAL);
        assert!(shares.byte_counts.is_empty() && shares.releases.is_empty());
    }
}
