//! One FIFO queue of transactions per account, and the order in which the accounts are served.
//!
//! Every account with a pending transaction is in exactly one lane. Accounts whose first transaction is not
//! yet valid are in `Lane::Deferred`, where selection never visits them.

use std::collections::BTreeSet;
use std::iter;
use std::time::Duration;

use jonquil_types::{Address, MonotonicTime, Now, Priority, Timestamp, ValidatorIndex, VerifiedTransaction};

use super::containers::{Arena, Slot, SlotIndex};

/// A `valid_from` this close to the block time or the local clock is not deferred: the next block may reach it.
const DEFERRAL_MARGIN: Duration = Duration::from_millis(500);
const NEXT: usize = 0;
const PREVIOUS: usize = 1;

pub struct Entry {
    pub transaction: VerifiedTransaction,
    pub origin: ValidatorIndex,
    pub priority: Priority,
    pub arrived_at: MonotonicTime,
    /// Position in the order of arrival.
    pub arrival_index: u64,
    pub next: Option<Slot>,
    /// A copy, so that scheduling the account does not read the transaction.
    valid_from: Timestamp,
    previous: Option<Slot>,
    account: Slot,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Accounts with a `High` transaction anywhere in their queue, least recently served first.
    High,
    /// The other accounts, in the same order.
    Normal,
    /// By the `valid_from` of the first transaction.
    Deferred,
}

struct Account {
    address: Address,
    first: Slot,
    last: Slot,
    weight: usize,
    entry_count: u32,
    high_count: u32,
    /// `None` only while the account is being moved.
    lane: Option<Lane>,
    /// The sort key in `Lane::Deferred`.
    deferred_until: Timestamp,
    /// In the other lanes, indexed by `NEXT` and `PREVIOUS`.
    neighbors: [Option<Slot>; 2],
}

/// A transaction that passed admission.
pub struct Arrival {
    pub transaction: VerifiedTransaction,
    pub origin: ValidatorIndex,
    pub priority: Priority,
    pub weight: usize,
    pub now: Now,
}

pub struct AccountQueues {
    pub entries: Arena<Entry>,
    /// Entries of the accounts in `Lane::Deferred`.
    pub deferred_count: usize,
    accounts: Arena<Account>,
    account_index: SlotIndex,
    /// For `Lane::High` and `Lane::Normal`, the account at which a traversal in each direction starts.
    lane_ends: [[Option<Slot>; 2]; 2],
    deferred_accounts: BTreeSet<(Timestamp, Slot)>,
    arrival_count: u64,
    /// Accounts whose first transaction is valid from a later time are deferred.
    deferral_time: Timestamp,
}

impl AccountQueues {
    pub fn new(seed: u64) -> Self {
        Self {
            entries: Arena::new(),
            deferred_count: 0,
            accounts: Arena::new(),
            account_index: SlotIndex::new(seed),
            lane_ends: Default::default(),
            deferred_accounts: BTreeSet::new(),
            arrival_count: 0,
            deferral_time: Timestamp(0),
        }
    }

    fn find_account(&self, address: Address) -> Option<Slot> {
        self.account_index.find_slots(address).find(|slot| self.accounts[*slot].address == address)
    }

    pub fn get_account_weight(&self, address: Address) -> usize {
        self.find_account(address).map_or(0, |slot| self.accounts[slot].weight)
    }

    pub fn prefetch_account_index(&self, address: Address) {
        self.account_index.prefetch_key(address);
    }

    pub fn prefetch_account(&self, address: Address) {
        self.account_index.find_slots(address).take(1).for_each(|slot| self.accounts.prefetch_value(slot));
    }

    /// Returns the first entry of each account in `lane`, which is not `Lane::Deferred`.
    pub fn iter_first_entries(&self, lane: Lane, is_reversed: bool) -> impl Iterator<Item = Slot> {
        let direction = if is_reversed { PREVIOUS } else { NEXT };
        let get_neighbor = move |slot: &Slot| self.accounts[*slot].neighbors[direction];
        iter::successors(self.lane_ends[lane as usize][direction], get_neighbor)
            .map(|slot| self.accounts[slot].first)
    }

    pub fn push_entry(&mut self, arrival: Arrival) -> Slot {
        let Arrival { transaction, origin, priority, weight, now } = arrival;
        self.deferral_time = self.deferral_time.max(now.wall + DEFERRAL_MARGIN);
        let address = transaction.get_signer();
        let existing_slot = self.find_account(address);
        let account_slot = existing_slot.unwrap_or_else(|| self.create_account(address));
        let previous = existing_slot.map(|slot| self.accounts[slot].last);
        self.arrival_count += 1;
        let slot = self.entries.insert_value(Entry {
            valid_from: transaction.get_window().valid_from,
            transaction,
            origin,
            priority,
            arrived_at: now.monotonic,
            arrival_index: self.arrival_count,
            next: None,
            previous,
            account: account_slot,
        });
        let account = &mut self.accounts[account_slot];
        match previous {
            Some(previous) => self.entries[previous].next = Some(slot),
            None => account.first = slot,
        }
        account.last = slot;
        account.weight += weight;
        account.entry_count += 1;
        self.deferred_count += usize::from(account.lane == Some(Lane::Deferred));
        account.high_count += u32::from(priority == Priority::High);
        if previous.is_none() || (priority == Priority::High && account.lane == Some(Lane::Normal)) {
            self.reschedule_account(account_slot);
        }
        slot
    }

    fn create_account(&mut self, address: Address) -> Slot {
        let account = Account {
            address,
            first: 0,
            last: 0,
            weight: 0,
            entry_count: 0,
            high_count: 0,
            lane: None,
            deferred_until: Timestamp(0),
            neighbors: [None; 2],
        };
        let slot = self.accounts.insert_value(account);
        self.account_index.insert_slot(address, slot);
        slot
    }

    /// Removes the entry at `slot`. Removing an account's first entry uses up the account's turn.
    pub fn remove_entry(&mut self, slot: Slot, weight: usize) -> Entry {
        let entry = self.entries.remove_value(slot);
        let account = &mut self.accounts[entry.account];
        account.weight -= weight;
        account.entry_count -= 1;
        self.deferred_count -= usize::from(account.lane == Some(Lane::Deferred));
        account.high_count -= u32::from(entry.priority == Priority::High);
        match (entry.previous, entry.next) {
            (None, None) => {
                self.leave_lane(entry.account);
                let account = self.accounts.remove_value(entry.account);
                self.account_index.remove_slot(account.address, entry.account);
                return entry;
            }
            (None, Some(next)) => account.first = next,
            (Some(previous), None) => account.last = previous,
            (Some(_), Some(_)) => {}
        }
        if let Some(previous) = entry.previous {
            self.entries[previous].next = entry.next;
        }
        if let Some(next) = entry.next {
            self.entries[next].previous = entry.previous;
        }
        if entry.previous.is_none() || (account.lane == Some(Lane::High) && account.high_count == 0) {
            self.reschedule_account(entry.account);
        }
        entry
    }

    /// Returns the link that leads on in `direction` from the account at `from`, or into `lane` for `None`.
    fn get_link(&mut self, lane: Lane, from: Option<Slot>, direction: usize) -> &mut Option<Slot> {
        match from {
            Some(slot) => &mut self.accounts[slot].neighbors[direction],
            None => &mut self.lane_ends[lane as usize][direction],
        }
    }

    fn link_accounts(&mut self, lane: Lane, previous: Option<Slot>, next: Option<Slot>) {
        *self.get_link(lane, previous, NEXT) = next;
        *self.get_link(lane, next, PREVIOUS) = previous;
    }

    fn leave_lane(&mut self, account_slot: Slot) {
        let account = &mut self.accounts[account_slot];
        match (account.lane.take(), account.neighbors) {
            (None, _) => {}
            (Some(Lane::Deferred), _) => {
                self.deferred_accounts.remove(&(account.deferred_until, account_slot));
                self.deferred_count -= account.entry_count as usize;
            }
            (Some(lane), neighbors) => self.link_accounts(lane, neighbors[PREVIOUS], neighbors[NEXT]),
        }
    }

    /// Moves the account to the end of the lane that its queue calls for.
    fn reschedule_account(&mut self, account_slot: Slot) {
        self.leave_lane(account_slot);
        let account = &mut self.accounts[account_slot];
        let valid_from = self.entries[account.first].valid_from;
        if valid_from > self.deferral_time {
            (account.lane, account.deferred_until) = (Some(Lane::Deferred), valid_from);
            self.deferred_accounts.insert((valid_from, account_slot));
            self.deferred_count += account.entry_count as usize;
        } else {
            let lane = if account.high_count > 0 { Lane::High } else { Lane::Normal };
            account.lane = Some(lane);
            self.link_accounts(lane, self.lane_ends[lane as usize][PREVIOUS], Some(account_slot));
            self.link_accounts(lane, Some(account_slot), None);
        }
    }

    /// Activates at most `max_count` deferred accounts that are valid at `time` or shortly after it.
    pub fn activate_accounts(&mut self, time: Timestamp, max_count: usize) {
        self.deferral_time = time + DEFERRAL_MARGIN;
        let due_accounts = self.deferred_accounts.range(..=(self.deferral_time, Slot::MAX));
        let account_slots: Vec<_> = due_accounts.take(max_count).map(|item| item.1).collect();
        account_slots.into_iter().for_each(|slot| self.reschedule_account(slot));
    }
}
