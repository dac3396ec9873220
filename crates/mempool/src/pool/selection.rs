//! Chooses the transactions of a proposal in two steps. A round robin over the accounts allocates the space, within
//! a share per origin, and the matured post-dated transactions that precede no queued one get what it leaves.
//! Then priority, arrival and `valid_from` decide the order.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_COST, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{MonotonicTime, Now, Timestamp, Transaction};

use super::containers::Slot;
use super::ordering::order_transactions;
use super::post_dated::MaturedCursor;
use super::queues::{Entry, Lane};
use super::{CheckedBlock, Mempool, compute_block_space};

/// `High` accounts that are served per `Normal` account, so that neither lane can starve the other.
const HIGH_ACCOUNTS_PER_NORMAL: usize = 3;
/// A transaction uses one turn of its account per this many bytes.
const TURN_BYTES: usize = 512;
/// Limit on the young and not yet valid transactions that one selection passes over. Expired ones do not count: they
/// pay no fee, and are removed only after a later commit, so they could keep every block empty.
const MAX_SKIPPED_COUNT: usize = 65_536;
/// The block counts as full after this many transactions did not fit in `max_bytes`, `max_work` or `MAX_BLOCK_COST`.
const MAX_OVERSIZED_COUNT: usize = 64;
const READ_AHEAD_COUNT: usize = 8;
/// Matured transactions that precede the round robin, so that a few scheduled ones do not expire while all blocks
/// are full. They take at most one in this many transactions of a small block.
const MATURED_RESERVE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct SelectionRequest<'a> {
    pub block_time: Timestamp,
    pub max_count: usize,
    pub max_bytes: usize,
    /// The block is full once its [`Mempool::compute_work`] reaches this.
    pub max_work: u64,
    /// The undecided ancestors of the block. Their nonces are excluded.
    pub ancestors: &'a [&'a CheckedBlock],
}

/// Progress through the queue of one account.
struct Cursor {
    slot: Slot,
    /// Numbers the accounts of one selection from 0.
    account_number: usize,
    /// Turns that the account still owes for a large transaction.
    owed_turn_count: usize,
}

/// What became of an entry that was offered to the block.
enum Offer {
    Selected,
    /// The entry is in an ancestor or outside its window, and its account's later entries go ahead.
    Skipped,
    /// The entry is too young, or too large for the rest of the block. Its account's later entries wait for it,
    /// because a cancel that overtakes an order voids it. The wait is short: the account keeps its turn.
    Postponed,
}

struct Selection<'a> {
    mempool: &'a Mempool,
    request: SelectionRequest<'a>,
    now: MonotonicTime,
    /// Account number and entry, in the order of allocation.
    selected: Vec<(usize, &'a Entry)>,
    /// The post-dated entries that were selected outside the round robin.
    matured: Vec<&'a Entry>,
    matured_cursor: MaturedCursor<'a>,
    selected_bytes: usize,
    selected_work: u64,
    selected_cost: u32,
    skipped_count: usize,
    oversized_count: usize,
    /// The fraction of the block that the round robin has given to each origin.
    origin_fractions: Vec<f64>,
}

impl Mempool {
    /// Returns the transactions of a proposal, and removes nothing. They pass [`Mempool::check_block`] at
    /// `request.block_time` once `request.ancestors` have committed.
    pub fn select_transactions(&mut self, mut request: SelectionRequest<'_>, now: Now) -> Vec<Transaction> {
        request.max_count = request.max_count.min(MAX_BLOCK_TRANSACTIONS);
        request.max_bytes = request.max_bytes.min(MAX_BLOCK_BYTES);
        self.remove_committed(usize::MAX);
        self.forget_undecided(|block| request.ancestors.iter().all(|ancestor| ancestor.id != block.get_id()));
        self.enqueue_deferred(usize::MAX);
        self.resume_predecessors();
        let mut selection = Selection {
            mempool: self,
            request,
            now: now.monotonic,
            selected: Vec::new(),
            matured: Vec::new(),
            matured_cursor: self.post_dated.create_cursor(request.block_time),
            selected_bytes: 0,
            selected_work: 0,
            selected_cost: 0,
            skipped_count: 0,
            oversized_count: 0,
            origin_fractions: vec![0.0; self.origin_works.len()],
        };
        selection.fill_matured_reserve();
        let account_count = selection.allocate_space();
        let matured_slots = selection.matured_cursor.clone().into_slots();
        selection.add_matured(self.prefetch_entries(matured_slots), request.max_count);
        let account_count = selection.merge_matured(account_count);
        order_transactions(selection.selected, account_count)
    }

    /// Yields `slots`, each after its entry and its transaction have been prefetched.
    fn prefetch_entries(&self, slots: impl Iterator<Item = Slot>) -> impl Iterator<Item = Slot> {
        let entries = &self.queues.entries;
        let slots = read_ahead(slots.inspect(|slot| entries.prefetch_value(*slot)));
        read_ahead(slots.inspect(|slot| entries[*slot].transaction.prefetch_envelope()))
    }

    /// Returns the first entry of each account, in the order in which the accounts are served.
    fn iter_scheduled_entries(&self) -> impl Iterator<Item = Slot> {
        let mut lanes = [Lane::High, Lane::Normal].map(|lane| self.queues.iter_first_entries(lane).fuse());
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

impl<'a> Selection<'a> {
    fn has_space(&self) -> bool {
        self.selected.len() + self.matured.len() < self.request.max_count
            && self.skipped_count < MAX_SKIPPED_COUNT
            && self.oversized_count < MAX_OVERSIZED_COUNT
    }

    /// Leaves out the entries behind a queued one, for which the round robin may have no space.
    fn fill_matured_reserve(&mut self) {
        let queues = &self.mempool.queues;
        let slots = self.matured_cursor.clone().into_slots().take(MAX_SKIPPED_COUNT);
        self.add_matured(
            slots.filter(|slot| !queues.has_predecessor(&queues.entries[*slot])),
            MATURED_RESERVE_COUNT.min(self.request.max_count / MATURED_RESERVE_COUNT),
        );
        for entry in &self.matured {
            self.matured_cursor.skip_entries(entry.transaction.get_signer(), entry.get_sort_key());
        }
    }

    /// Takes from `slots` until `matured` has `max_count` entries.
    fn add_matured(&mut self, mut slots: impl Iterator<Item = Slot>, max_count: usize) {
        while self.matured.len() < max_count
            && self.has_space()
            && let Some(slot) = slots.next()
        {
            let entry = &self.mempool.queues.entries[slot];
            match self.offer_entry(entry) {
                Offer::Selected => self.matured.push(entry),
                Offer::Skipped => {}
                Offer::Postponed => return,
            }
        }
    }

    /// Moves `matured` into `selected`, which has `account_count` accounts. Returns the new number of accounts.
    fn merge_matured(&mut self, mut account_count: usize) -> usize {
        if self.matured.is_empty() {
            return account_count;
        }
        let mut numbers = HashMap::with_hasher(FixedState::with_seed(self.mempool.seed));
        numbers.extend(self.selected.iter().map(|(number, entry)| (entry.transaction.get_signer(), *number)));
        for entry in self.matured.drain(..) {
            let number = *numbers.entry(entry.transaction.get_signer()).or_insert(account_count);
            account_count = account_count.max(number + 1);
            self.selected.push((number, entry));
        }
        account_count
    }

    /// Fills `selected`, and returns the number of accounts visited. Accounts are free to create, so each origin
    /// first gets an equal share of the block. The share doubles while space is left.
    fn allocate_space(&mut self) -> usize {
        let entries = &self.mempool.queues.entries;
        let mut first_entries = self.mempool.prefetch_entries(self.mempool.iter_scheduled_entries());
        let (mut cursors, mut paused_cursors) = (VecDeque::new(), VecDeque::new());
        let mut account_count = 0;
        let mut share = 1.0 / self.mempool.origin_works.iter().filter(|work| **work > 0).count() as f64;
        while self.has_space() {
            let new_cursor = first_entries.next().map(|slot| {
                account_count += 1;
                Cursor { slot, account_number: account_count - 1, owed_turn_count: 0 }
            });
            if new_cursor.is_none() && cursors.is_empty() {
                std::mem::swap(&mut cursors, &mut paused_cursors);
                share *= 2.0;
            }
            let Some(cursor) = new_cursor.or_else(|| cursors.pop_front()) else { break };
            if share < 1.0 && self.origin_fractions[entries[cursor.slot].origin.to_usize()] >= share {
                paused_cursors.push_back(cursor);
                continue;
            }
            if let Some(upcoming) = cursors.get(READ_AHEAD_COUNT) {
                entries[upcoming.slot].transaction.prefetch_envelope();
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
        let entries = &self.mempool.queues.entries;
        let queued_entry = &entries[cursor.slot];
        let matured_slot = self.matured_cursor.take_predecessor(queued_entry);
        let entry = matured_slot.map_or(queued_entry, |slot| &entries[slot]);
        match self.offer_entry(entry) {
            Offer::Selected => {
                self.selected.push((cursor.account_number, entry));
                self.origin_fractions[queued_entry.origin.to_usize()] += self.compute_block_fraction(entry);
                cursor.owed_turn_count = (entry.transaction.get_size() - 1) / TURN_BYTES;
            }
            Offer::Skipped => {}
            Offer::Postponed => {
                // A busy signer always has a young entry, which must not make its matured ones expire.
                if matured_slot.is_some() || self.has_min_age(entry) {
                    let max_key = (self.request.block_time, u64::MAX);
                    self.matured_cursor.skip_entries(entry.transaction.get_signer(), max_key);
                }
                return None;
            }
        }
        let slot = if matured_slot.is_some() { cursor.slot } else { entry.links.next? };
        Some(Cursor { slot, ..cursor })
    }

    fn compute_block_fraction(&self, entry: &Entry) -> f64 {
        let space = compute_block_space(entry.transaction.get_size(), entry.cost);
        (space as f64 / f64::from(MAX_BLOCK_COST)).max(entry.get_work() as f64 / self.request.max_work as f64)
    }

    /// Charges the size and the cost of `entry` to the block if the result is `Selected`.
    fn offer_entry(&mut self, entry: &Entry) -> Offer {
        let nonce_key = entry.transaction.get_nonce_key();
        let hash = self.mempool.hash_nonce(nonce_key);
        if self.request.ancestors.iter().any(|ancestor| ancestor.find_expiry(hash, nonce_key).is_some()) {
            // The size of the ancestors bounds how often this happens.
            return Offer::Skipped;
        }
        let (size, cost) = (entry.transaction.get_size(), entry.cost);
        let window = entry.transaction.get_window();
        if !window.contains_time(self.request.block_time) {
            self.skipped_count += usize::from(self.request.block_time < window.valid_from);
            Offer::Skipped
        } else if !self.has_min_age(entry) {
            self.skipped_count += 1;
            Offer::Postponed
        } else if self.selected_bytes + size > self.request.max_bytes
            || self.selected_work >= self.request.max_work
            || self.selected_cost + cost > MAX_BLOCK_COST
        {
            self.oversized_count += 1;
            Offer::Postponed
        } else {
            self.selected_bytes += size;
            self.selected_work += entry.get_work();
            self.selected_cost += cost;
            Offer::Selected
        }
    }

    fn has_min_age(&self, entry: &Entry) -> bool {
        let Mempool { config, own_index, gossip_tick, .. } = self.mempool;
        // A local transaction first waits for the gossip tick, which a gossiped one has behind it.
        let tick_wait = if *own_index == Some(entry.origin) { *gossip_tick } else { Duration::ZERO };
        entry.arrived_at + config.min_age + tick_wait <= self.now
    }
}
