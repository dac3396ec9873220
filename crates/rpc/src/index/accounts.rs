//! The account index: from an address to the heights whose transactions or trades name it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use jonquil_exchange::{Position, iter_named_accounts};
use jonquil_types::{Address, Block, ExecutionOutput, Height};

use super::TransactionIndex;
use crate::events::iter_traders;

/// The first 64 bits of an address. A collision only makes a reader load a block in vain.
pub type AccountKey = u64;

/// An account of one block, with the index of the last transaction that names it. It has none if it only traded.
pub type AccountEntry = (AccountKey, Option<u32>);

/// A search for positions reads at most this many runs, because its result only makes a history page faster.
const MAX_POSITION_RUN_READS: usize = 4;

/// The accounts that one block names, each with the index of the transaction, in ascending order.
pub struct AccountTable(Vec<(AccountKey, u32)>);

fn get_account_key(address: Address) -> AccountKey {
    AccountKey::from_be_bytes(address.0.as_chunks().0[0])
}

fn find_entry(entries: &[AccountEntry], key: AccountKey) -> Option<AccountEntry> {
    entries.binary_search_by_key(&key, |entry| entry.0).ok().map(|index| entries[index])
}

impl AccountTable {
    pub fn new(block: &Block) -> Self {
        let mut entries = Vec::with_capacity(2 * block.get_transactions().len());
        for (transaction, index) in block.get_transactions().iter().zip(0..) {
            entries.extend(iter_named_accounts(transaction).map(|address| (get_account_key(address), index)));
        }
        entries.sort_unstable();
        entries.dedup();
        Self(entries)
    }

    /// Returns one entry for each of these accounts and of those that traded in `output`, in ascending order.
    pub fn list_entries(&self, output: Option<&ExecutionOutput>) -> Vec<AccountEntry> {
        let named = self.0.chunk_by(|left, right| left.0 == right.0).filter_map(<[_]>::last);
        let traders =
            output.into_iter().flat_map(iter_traders).map(|(_, address, _)| (get_account_key(address), None));
        let mut entries = Vec::from_iter(named.map(|&(key, index)| (key, Some(index))).chain(traders));
        // The stable sort uses the sorted prefix, and keeps its entries first.
        entries.sort_by_key(|entry| entry.0);
        entries.dedup_by_key(|entry| entry.0);
        entries
    }

    /// Returns the indexes of the transactions that may name `address`, in ascending order.
    pub fn iter_indexes(&self, address: Address) -> impl Iterator<Item = usize> {
        let key = get_account_key(address);
        let entries = &self.0[self.0.partition_point(|entry| entry.0 < key)..];
        entries.iter().take_while(move |entry| entry.0 == key).map(|entry| entry.1 as usize)
    }
}

impl TransactionIndex {
    /// Returns the first height from `height` on that may name `address` or is not indexed yet. Returns `None`
    /// if the index does not cover `height`. May block.
    pub fn find_account_height(&self, address: Address, height: Height) -> Option<Height> {
        let (memory, key) = (self.memory.read(), get_account_key(address));
        if memory.check_complete(height).is_err() || height <= memory.gaps.get_output_height() {
            return None;
        }
        let (mut found_height, stored_runs) = (memory.indexed_height + 1, memory.stored_runs.clone());
        for (block_height, entries) in memory.iter_runs().flat_map(|run| &run.accounts) {
            if (height..found_height).contains(block_height) && find_entry(entries, key).is_some() {
                found_height = *block_height;
            }
        }
        drop(memory);
        for run in stored_runs.iter() {
            if run.get_period().overlaps_heights(&(height..=found_height - 1)) {
                let stored_height = self.read_run(run, |run| run.read_account_height(key, height)).ok()?;
                found_height = stored_height.into_iter().fold(found_height, Ord::min);
            }
        }
        Some(found_height)
    }

    /// Returns the last transaction that may name `address` in up to `count` of the highest blocks of `heights`, in
    /// descending order. It may omit any. May block.
    pub fn list_account_positions(
        &self,
        address: Address,
        heights: &RangeInclusive<Height>,
        count: usize,
    ) -> Vec<Position> {
        let (memory, key) = (self.memory.read(), get_account_key(address));
        let blocks = memory.iter_runs().flat_map(|run| &run.accounts).filter(|it| heights.contains(&it.0));
        let mut indexes = BTreeMap::from_iter(
            blocks.filter_map(|(height, entries)| Some((*height, find_entry(entries, key)?.1?))),
        );
        let stored_runs = memory.stored_runs.clone();
        drop(memory);
        let runs = stored_runs
            .iter()
            .rev()
            .filter(|run| !run.is_archived() && run.get_period().overlaps_heights(heights));
        for run in runs.take(MAX_POSITION_RUN_READS) {
            // After a rebuild, the memory can have lower heights than a run.
            if indexes.range(run.get_period().last_height..).count() < count {
                let positions = self.read_run(run, |run| run.read_account_positions(key, heights, count));
                indexes.extend(positions.into_iter().flatten().map(|it| (it.height, it.index)));
            }
        }
        indexes.into_iter().rev().take(count).map(|(height, index)| Position { height, index }).collect()
    }
}
