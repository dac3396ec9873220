//! Chooses the transactions of a proposal in two steps. A round robin over the accounts allocates the space, within
//! a share per origin. The matured post-dated transactions get half of the block before it, and then what it leaves.
//! Then priority, arrival and `valid_from` decide the order. Each client session is selected, and listed, in ascending
//! `valid_from`.

use std::collections::VecDeque;
use std::iter;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_COST, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{
    MAX_DEPENDENT_COUNT, MonotonicTime, NonceKey, Now, SessionStatus, Timestamp, Transaction, TransactionId,
    is_within_dependent_limits,
};

use super::Mempool;
use super::entry::Entry;
use super::ordering::order_transactions;
use super::queues::Lane;
use crate::CheckedBlock;
use crate::containers::Slot;
use crate::payload_rules::compute_block_space;
use crate::replay::convert_expiry_to_floor;
use crate::replay::find_branch_expiry;

/// `High` accounts that are served per `Normal` account, so that neither lane can starve the other.
const HIGH_ACCOUNTS_PER_NORMAL: usize = 3;
/// A transaction uses one turn of its account per this many bytes.
const TURN_BYTES: usize = 512;
/// Limit on the young and not yet valid transactions that one selection passes over. Expired and blocked ones do not
/// count: they pay no fee, and are removed only after a later commit, so they could keep every block empty.
const MAX_SKIPPED_COUNT: usize = 65_536;
/// Limit on the blocked transactions that one pass over the matured ones visits. Credit does not bound their
/// number, and they leave the pool only at a commit, so without it they could make every proposal miss its timeout.
const MAX_BLOCKED_MATURED_COUNT: usize = 16_384;
/// The block counts as full after this many transactions did not fit in `max_bytes`, `max_work` or `MAX_BLOCK_COST`.
const MAX_OVERSIZED_COUNT: usize = 64;
const READ_AHEAD_COUNT: usize = 8;
/// The fraction of the block in which matured transactions precede the round robin, so that neither starves the other.
const MATURED_SHARE: f64 = 0.5;

#[derive(Clone, Copy, Debug)]
pub struct SelectionRequest<'a> {
    pub block_time: Timestamp,
    pub max_count: usize,
    pub max_bytes: usize,
    /// The block is full once its [`PayloadRules::compute_work`](crate::PayloadRules::compute_work) reaches this.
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
    /// The branch excludes the entry, or it is outside its window. Its account's later entries go ahead.
    Skipped,
    /// The branch lacks the predecessor of the entry. Its account's later entries go ahead.
    Blocked,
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
    /// The entries that were selected outside the round robin: matured ones, and those that it found blocked.
    extra_entries: Vec<&'a Entry>,
    /// The selected dependents that are no skips. They are ordered like any other entry.
    unpaid_removals: Vec<&'a Entry>,
    /// The selected skips, by the ID of their successor.
    skips: HashMap<TransactionId, &'a Entry, FixedState>,
    /// The `valid_from` of the last selected entry of each client session.
    floors: HashMap<NonceKey, Timestamp, FixedState>,
    /// The session of each entry that the round robin found blocked.
    blocked_sessions: Vec<NonceKey>,
    selected_bytes: usize,
    selected_work: u64,
    selected_cost: u32,
    skipped_count: usize,
    oversized_count: usize,
    /// The fraction of the block that the round robin has given to each origin.
    origin_fractions: Vec<f64>,
}

impl Mempool {
    /// Returns the transactions of a proposal, and removes nothing. They pass the `ReplayValidator` at
    /// `request.block_time` once `request.ancestors` have committed.
    pub fn select_transactions(&mut self, mut request: SelectionRequest<'_>, now: Now) -> Vec<Transaction> {
        request.max_count = request.max_count.min(MAX_BLOCK_TRANSACTIONS);
        request.max_bytes = request.max_bytes.min(MAX_BLOCK_BYTES);
        self.remove_committed(usize::MAX);
        self.forget_undecided(|block| request.ancestors.iter().all(|ancestor| ancestor.id != block.id));
        self.prepare_selection(usize::MAX);
        self.enqueue_overdue(now.monotonic);
        let deferred_lanes = self.link_deferred();
        let deferred_account_count: usize = deferred_lanes.iter().map(Vec::len).sum();
        let mut selection = Selection {
            mempool: self,
            request,
            now: now.monotonic,
            selected: Vec::with_capacity(self.get_selectable_count().min(request.max_count)),
            extra_entries: Vec::new(),
            unpaid_removals: Vec::new(),
            skips: HashMap::with_hasher(FixedState::with_seed(self.seed)),
            floors: HashMap::with_capacity_and_hasher(
                (self.queues.queued_count + deferred_account_count).min(request.max_count),
                FixedState::with_seed(self.seed),
            ),
            blocked_sessions: Vec::new(),
            selected_bytes: 0,
            selected_work: 0,
            selected_cost: 0,
            skipped_count: 0,
            oversized_count: 0,
            origin_fractions: vec![0.0; self.origin_works.len()],
        };
        let mut matured_slots =
            self.prefetch_entries(self.post_dated.create_cursor(request.block_time).into_slots());
        let waiting_slots = selection.add_matured(&mut matured_slots, MATURED_SHARE);
        let account_count = selection.allocate_space(self.iter_scheduled_entries(&deferred_lanes));
        // A queue that has used up its search steps may have an entry before its predecessor.
        selection.blocked_sessions.dedup();
        for key in std::mem::take(&mut selection.blocked_sessions) {
            selection.add_queued_successors(key, 1.0);
        }
        selection.add_matured(waiting_slots.into_iter().chain(matured_slots), 1.0);
        let transactions = selection.into_transactions(account_count);
        if account_count < self.queues.get_account_count() + deferred_account_count {
            self.deferred.backlog_arrival_index = self.arrival_count;
        }
        transactions
    }

    /// Yields `slots`, each after its entry has been prefetched.
    fn prefetch_entries(&self, slots: impl Iterator<Item = Slot>) -> impl Iterator<Item = Slot> {
        read_ahead(slots.inspect(|slot| self.queues.entries.prefetch_value(*slot)))
    }

    /// Returns the first entry of each account, in the order in which the accounts are served.
    fn iter_scheduled_entries(&self, deferred_lanes: &[Vec<Slot>; 2]) -> impl Iterator<Item = Slot> {
        let mut lanes = [Lane::High, Lane::Normal].map(|lane| {
            self.queues.iter_first_entries(lane).chain(deferred_lanes[lane as usize].iter().copied())
        });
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
    fn get_selected_count(&self) -> usize {
        self.selected.len() + self.extra_entries.len() + self.unpaid_removals.len() + self.skips.len()
    }

    fn has_space(&self) -> bool {
        self.get_selected_count() < self.request.max_count
            && self.skipped_count < MAX_SKIPPED_COUNT
            && self.oversized_count < MAX_OVERSIZED_COUNT
    }

    /// Whether the block has space, and has less than `share` of each of its limits.
    fn has_share(&self, share: f64) -> bool {
        let SelectionRequest { max_count, max_bytes, max_work, .. } = self.request;
        self.has_space()
            && (self.get_selected_count() + 1) as f64 <= max_count as f64 * share
            && (self.selected_bytes as f64) < max_bytes as f64 * share
            && (self.selected_work as f64) < max_work as f64 * share
            && f64::from(self.selected_cost) < f64::from(MAX_BLOCK_COST) * share
    }

    /// Takes from `slots` until the block has `share` of a limit. Returns the blocked and postponed ones.
    fn add_matured(&mut self, mut slots: impl Iterator<Item = Slot>, share: f64) -> Vec<Slot> {
        let mut waiting_slots = Vec::new();
        while waiting_slots.len() < MAX_BLOCKED_MATURED_COUNT
            && self.has_share(share)
            && let Some(slot) = slots.next()
        {
            let entry = &self.mempool.queues.entries[slot];
            match self.offer_entry(entry) {
                Offer::Selected => {
                    self.extra_entries.push(entry);
                    if entry.is_in_session {
                        self.add_queued_successors(entry.nonce_key, share);
                    }
                }
                Offer::Skipped => {}
                Offer::Blocked => waiting_slots.push(slot),
                Offer::Postponed => {
                    waiting_slots.push(slot);
                    break;
                }
            }
        }
        waiting_slots
    }

    /// Continues the client session `key` while its next entry is queued, until the block has `share` of a limit.
    fn add_queued_successors(&mut self, key: NonceKey, share: f64) {
        let mempool = self.mempool;
        let find_next = |floor| mempool.find_next_slot(key, floor).map(|slot| &mempool.queues.entries[slot]);
        while self.has_share(share) {
            let next =
                iter::successors(find_next(self.find_branch_floor(key)), |it| find_next(Some(it.valid_from)))
                    .take(MAX_DEPENDENT_COUNT + 1)
                    .find(|entry| !entry.location.is_dependent());
            let Some(entry) = next.filter(|entry| entry.location.is_selectable()) else { return };
            let Offer::Selected = self.offer_entry(entry) else { return };
            self.extra_entries.push(entry);
        }
    }

    /// `selected` has `account_count` accounts.
    fn into_transactions(mut self, mut account_count: usize) -> Vec<Transaction> {
        self.extra_entries.append(&mut self.unpaid_removals);
        if !self.extra_entries.is_empty() {
            let mut numbers = HashMap::with_hasher(FixedState::with_seed(self.mempool.seed));
            numbers.extend(
                self.selected.iter().map(|(number, entry)| (entry.transaction.get_signer(), *number)),
            );
            for entry in self.extra_entries {
                let number = *numbers.entry(entry.transaction.get_signer()).or_insert(account_count);
                account_count = account_count.max(number + 1);
                self.selected.push((number, entry));
            }
        }
        let transactions = order_transactions(self.selected, account_count);
        if self.skips.is_empty() {
            return transactions;
        }
        let prepend_skip = |transaction: Transaction| {
            let skip =
                self.skips.get(&transaction.get_id()).map(|skip| Transaction::clone(&skip.transaction));
            skip.into_iter().chain([transaction])
        };
        transactions.into_iter().flat_map(prepend_skip).collect()
    }

    /// Fills `selected`, and returns the number of accounts visited. Accounts are free to create, so each origin
    /// first gets an equal share of the block. The share doubles while space is left.
    fn allocate_space(&mut self, first_entries: impl Iterator<Item = Slot>) -> usize {
        let entries = &self.mempool.queues.entries;
        let mut first_entries = self.mempool.prefetch_entries(first_entries);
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
                entries.prefetch_value(upcoming.slot);
            }
            cursors.extend(self.take_turn(cursor));
        }
        account_count
    }

    /// Returns the advanced cursor, or `None` if the account has nothing more for this block.
    fn take_turn(&mut self, mut cursor: Cursor) -> Option<Cursor> {
        if cursor.owed_turn_count > 0 {
            cursor.owed_turn_count -= 1;
            return Some(cursor);
        }
        let (entry, earlier_bytes) = (&self.mempool.queues.entries[cursor.slot], self.selected_bytes);
        match self.offer_entry(entry) {
            Offer::Selected => {
                self.selected.push((cursor.account_number, entry));
                self.origin_fractions[entry.origin.to_usize()] += self.compute_block_fraction(entry);
                cursor.owed_turn_count = (self.selected_bytes - earlier_bytes - 1) / TURN_BYTES;
            }
            Offer::Skipped => {}
            Offer::Blocked => self.blocked_sessions.push(entry.nonce_key),
            Offer::Postponed => return None,
        }
        Some(Cursor { slot: entry.links.next?, ..cursor })
    }

    fn compute_block_fraction(&self, entry: &Entry) -> f64 {
        let space = compute_block_space(entry.transaction.get_size(), entry.cost);
        (space as f64 / f64::from(MAX_BLOCK_COST)).max(entry.get_work() as f64 / self.request.max_work as f64)
    }

    fn find_ancestor_expiry(&self, key: NonceKey) -> Option<Timestamp> {
        find_branch_expiry(self.request.ancestors, key)
    }

    /// Returns the floor of the client session `key`, if the ancestors or the selected entries have advanced it.
    fn find_branch_floor(&self, key: NonceKey) -> Option<Timestamp> {
        self.floors.get(&key).copied().or_else(|| convert_expiry_to_floor(self.find_ancestor_expiry(key)?))
    }

    /// The committed blocks supersede no entry, so only a blocked one needs the replay set.
    fn compute_status(&self, entry: &Entry) -> SessionStatus {
        if !entry.is_in_session {
            return self
                .find_ancestor_expiry(entry.nonce_key)
                .map_or(SessionStatus::Ready, |_| SessionStatus::Superseded);
        }
        match entry.compare_with_floor(self.find_branch_floor(entry.nonce_key)) {
            SessionStatus::Blocked
                if self.mempool.is_released(&entry.transaction, self.request.block_time) =>
            {
                SessionStatus::Ready
            }
            status => status,
        }
    }

    /// Returns the dependents with which the block could include the blocked `transaction` next, newest first.
    fn find_ready_dependents(&self, transaction: &Transaction) -> Option<Vec<&'a Entry>> {
        let mut dependents = Vec::new();
        let first = (self.mempool.iter_earlier_dependents(transaction).take(MAX_DEPENDENT_COUNT))
            .take_while(|entry| entry.get_window().contains_time(self.request.block_time))
            .inspect(|entry| dependents.push(*entry))
            .find_map(|entry| Some(self.compute_status(entry)).filter(|it| *it != SessionStatus::Blocked))?;
        let is_covered = is_within_dependent_limits(dependents.iter().map(|entry| &*entry.transaction));
        (first == SessionStatus::Ready && is_covered).then_some(dependents)
    }

    /// If the result is `Selected`, it charges `entry` to the block, with the dependents that it needs.
    fn offer_entry(&mut self, entry: &Entry) -> Offer {
        let (transaction, window) = (&entry.transaction, entry.get_window());
        if !window.contains_time(self.request.block_time) {
            self.skipped_count += usize::from(self.request.block_time < window.valid_from);
            return Offer::Skipped;
        }
        let dependents = match self.compute_status(entry) {
            SessionStatus::Ready => Vec::new(),
            SessionStatus::Superseded => return Offer::Skipped,
            SessionStatus::Blocked => match self.find_ready_dependents(transaction) {
                Some(dependents) => dependents,
                None => return Offer::Blocked,
            },
        };
        if !self.charge_entries(dependents.iter().copied().chain([entry])) {
            return Offer::Postponed;
        }
        if entry.is_in_session {
            self.floors.insert(entry.nonce_key, entry.valid_from);
        }
        let mut successor = transaction;
        for dependent in dependents {
            if dependent.transaction.is_skip() {
                self.skips.insert(successor.get_id(), dependent);
            } else {
                self.origin_fractions[dependent.origin.to_usize()] += self.compute_block_fraction(dependent);
                self.unpaid_removals.push(dependent);
            }
            successor = &dependent.transaction;
        }
        Offer::Selected
    }

    /// Charges the size and the cost of all `entries` to the block, and returns `true`, unless any must wait.
    fn charge_entries<'b>(&mut self, entries: impl Iterator<Item = &'b Entry>) -> bool {
        let (mut count, mut byte_count) = (self.get_selected_count(), self.selected_bytes);
        let (mut work, mut cost) = (self.selected_work, self.selected_cost);
        for entry in entries {
            if !self.has_min_age(entry) {
                self.skipped_count += 1;
                return false;
            }
            count += 1;
            byte_count += entry.transaction.get_size();
            work += entry.get_work();
            cost += entry.cost;
        }
        if count > self.request.max_count
            || byte_count > self.request.max_bytes
            || self.selected_work >= self.request.max_work
            || cost > MAX_BLOCK_COST
        {
            self.oversized_count += 1;
            return false;
        }
        (self.selected_bytes, self.selected_work, self.selected_cost) = (byte_count, work, cost);
        true
    }

    fn has_min_age(&self, entry: &Entry) -> bool {
        let Mempool { config, own_index, unpublished_since, .. } = self.mempool;
        let is_unpublished = *own_index == Some(entry.origin)
            && unpublished_since.is_some_and(|time| time <= entry.arrived_at);
        !is_unpublished && entry.arrived_at + config.min_age <= self.now
    }
}
