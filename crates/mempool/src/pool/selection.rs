//! Chooses the transactions of a proposal in two steps: a round robin over the accounts allocates the
//! space, then priority and arrival decide the order. Both steps keep each account's own order.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{Block, MonotonicTime, NonceKey, Now, Priority, Timestamp, Transaction};

use super::Mempool;
use super::containers::Slot;
use super::queues::{Entry, Lane};

/// `High` accounts that are served per `Normal` account, so that neither lane can starve the other.
const HIGH_ACCOUNTS_PER_NORMAL: usize = 3;
/// A transaction uses one turn of its account per this many bytes.
const TURN_BYTES: usize = 512;
/// Limit on the young, expired and not yet valid transactions that one selection passes over.
const MAX_SKIPPED_COUNT: usize = 65_536;
/// The block counts as full after this many transactions did not fit in `max_bytes`.
const MAX_OVERSIZED_COUNT: usize = 64;
const READ_AHEAD_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct SelectionRequest<'a> {
    pub block_time: Timestamp,
    pub max_count: usize,
    pub max_bytes: usize,
    /// The parent of a pipelined proposal. Its nonces are excluded.
    pub uncommitted_parent: Option<&'a Block>,
}

/// Progress through the queue of one account.
struct Cursor {
    slot: Slot,
    /// Numbers the accounts of one selection from 0.
    account_number: usize,
    /// Turns that the account still owes for a large transaction.
    owed_turn_count: usize,
}

struct Selection<'a> {
    mempool: &'a Mempool,
    request: SelectionRequest<'a>,
    now: MonotonicTime,
    parent_nonces: HashSet<NonceKey, FixedState>,
    /// Account number and entry, in the order of allocation.
    selected: Vec<(usize, &'a Entry)>,
    selected_bytes: usize,
    skipped_count: usize,
    oversized_count: usize,
}

impl Mempool {
    /// Returns the transactions of a proposal, and removes nothing. They pass [`Mempool::check_block`] at
    /// `request.block_time` once `request.uncommitted_parent` has committed.
    pub fn select_transactions(&mut self, mut request: SelectionRequest<'_>, now: Now) -> Vec<Transaction> {
        request.max_count = request.max_count.min(MAX_BLOCK_TRANSACTIONS);
        request.max_bytes = request.max_bytes.min(MAX_BLOCK_BYTES);
        self.remove_committed(usize::MAX);
        self.queues.activate_accounts(request.block_time, request.max_count);
        let mut parent_nonces = HashSet::with_hasher(FixedState::with_seed(self.seed));
        let parent_transactions = request.uncommitted_parent.map_or(&[][..], Block::get_transactions);
        parent_nonces.extend(parent_transactions.iter().map(Transaction::get_nonce_key));
        let mut selection = Selection {
            mempool: self,
            request,
            now: now.monotonic,
            parent_nonces,
            selected: Vec::new(),
            selected_bytes: 0,
            skipped_count: 0,
            oversized_count: 0,
        };
        let account_count = selection.allocate_space();
        order_transactions(&selection.selected, account_count)
    }

    /// Returns the first entry of each active account, in the order in which the accounts are served.
    fn iter_scheduled_entries(&self) -> impl Iterator<Item = Slot> {
        // After a mass expiry the front of each lane is expired until enough commits have removed it.
        let is_reversed = self.expiry_index.find_expired(self.replay_set.get_committed_time()).is_some();
        let mut lanes =
            [Lane::High, Lane::Normal].map(|lane| self.queues.iter_first_entries(lane, is_reversed).fuse());
        let mut turn = 0;
        iter::from_fn(move || {
            turn += 1;
            let preferred_index = usize::from(turn % (HIGH_ACCOUNTS_PER_NORMAL + 1) == 0);
            [preferred_index, 1 - preferred_index].into_iter().find_map(|index| lanes[index].next())
        })
    }
}

/// Yields the same items, and takes each from `items` early, so that its prefetch has time to finish.
fn read_ahead<T>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let (mut items, mut buffer) = (items.fuse(), VecDeque::new());
    iter::from_fn(move || {
        buffer.extend(items.by_ref().take(READ_AHEAD_COUNT - buffer.len()));
        buffer.pop_front()
    })
}

impl Selection<'_> {
    /// Fills `selected`, and returns the number of accounts visited.
    fn allocate_space(&mut self) -> usize {
        let entries = &self.mempool.queues.entries;
        let first_entries =
            self.mempool.iter_scheduled_entries().inspect(|slot| entries.prefetch_value(*slot));
        let mut first_entries = read_ahead(
            read_ahead(first_entries).inspect(|slot| entries[*slot].transaction.prefetch_header()),
        );
        let mut cursors = VecDeque::new();
        let mut account_count = 0;
        while self.selected.len() < self.request.max_count
            && self.skipped_count < MAX_SKIPPED_COUNT
            && self.oversized_count < MAX_OVERSIZED_COUNT
        {
            let new_cursor = first_entries.next().map(|slot| {
                account_count += 1;
                Cursor { slot, account_number: account_count - 1, owed_turn_count: 0 }
            });
            let Some(cursor) = new_cursor.or_else(|| cursors.pop_front()) else { break };
            if let Some(upcoming) = cursors.get(READ_AHEAD_COUNT) {
                entries[upcoming.slot].transaction.prefetch_header();
            }
            cursors.extend(self.take_turn(cursor).inspect(|cursor| entries.prefetch_value(cursor.slot)));
        }
        account_count
    }

    /// Returns the advanced cursor, or `None` if the account has nothing more for this block.
    fn take_turn(&mut self, mut cursor: Cursor) -> Option<Cursor> {
        if cursor.owed_turn_count > 0 {
            cursor.owed_turn_count -= 1;
            return Some(cursor);
        }
        let entry = &self.mempool.queues.entries[cursor.slot];
        let (window, size) = (entry.transaction.get_window(), entry.transaction.get_size());
        if self.parent_nonces.contains(&entry.transaction.get_nonce_key()) {
            // The parent has served this turn. Its size bounds how often this happens.
        } else if window.expires_at <= self.request.block_time {
            self.skipped_count += 1;
        } else if window.valid_from > self.request.block_time || !self.has_min_age(entry) {
            self.skipped_count += 1;
            return None;
        } else if self.selected_bytes + size > self.request.max_bytes {
            self.oversized_count += 1;
            return None;
        } else {
            self.selected.push((cursor.account_number, entry));
            self.selected_bytes += size;
            cursor.owed_turn_count = (size - 1) / TURN_BYTES;
        }
        Some(Cursor { slot: entry.next?, ..cursor })
    }

    fn has_min_age(&self, entry: &Entry) -> bool {
        let Mempool { config, origins, own_index, gossip_tick, .. } = self.mempool;
        // A local transaction first waits for the gossip tick, which a gossiped one has behind it.
        let tick_wait = if *own_index == Some(entry.origin) { *gossip_tick } else { Duration::ZERO };
        entry.arrived_at
            + config.min_age
            + tick_wait
            + origins.get_origin(entry.origin).get_extra_age(self.now)
            <= self.now
    }
}

/// Orders the block in three sections, each by arrival: every account's leading `High` transactions; what
/// remains up to each account's last `High` transaction; and the rest, which are all `Normal`.
fn order_transactions(selected: &[(usize, &Entry)], account_count: usize) -> Vec<Transaction> {
    let mut first_normal_indexes = vec![u64::MAX; account_count];
    let mut last_high_indexes = vec![0; account_count];
    for &(account, entry) in selected {
        match entry.priority {
            Priority::High => last_high_indexes[account] = entry.arrival_index,
            Priority::Normal => {
                first_normal_indexes[account] = first_normal_indexes[account].min(entry.arrival_index)
            }
        }
    }
    let build_sort_item = |&(account, entry): &(usize, &Entry)| {
        let section = match entry.arrival_index {
            index if index < first_normal_indexes[account] => 0_u8,
            index if index <= last_high_indexes[account] => 1,
            _ => 2,
        };
        ((section, entry.arrival_index), Transaction::clone(&entry.transaction))
    };
    let mut items: Vec<_> = selected.iter().map(build_sort_item).collect();
    items.sort_unstable_by_key(|item| item.0);
    items.into_iter().map(|item| item.1).collect()
}
