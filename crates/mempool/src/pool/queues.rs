//! One FIFO queue of transactions per account, and the order in which the accounts are served.
//!
//! Every account with a pending transaction is in exactly one lane. Accounts whose first transaction is not
//! yet valid are in `Lane::Deferred`, where selection never visits them.

use std::collections::BTreeSet;
use std::time::Duration;

use jonquil_types::{Address, MonotonicTime, Now, Priority, Timestamp, ValidatorIndex, VerifiedTransaction};

use super::containers::{Arena, Slot, SlotIndex};

/// A `valid_from` this close to the block time or the local clock is not deferred: the next block may reach it.
const DEFERRAL_MARGIN: Duration = Duration::from_millis(500);

pub struct Entry {
    pub transaction: VerifiedTransaction,
    pub origin: ValidatorIndex,
    pub priority: Priority,
    pub arrived_at: MonotonicTime,
    /// Position in the order of arrival.
    pub arrival_index: u64,
    pub next: Option<Slot>,
    previous: Option<Slot>,
    account: Slot,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Accounts with a `High` transaction anywhere in their queue, by ticket.
    High,
    /// The other accounts, by ticket.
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
    /// Lane and sort key in `AccountQueues::schedule`.
    position: (Lane, u64),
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
    schedule: BTreeSet<((Lane, u64), Slot)>,
    next_ticket: u64,
    /// Accounts whose first transaction is valid from a later time are deferred.
    deferral_time: Timestamp,
}

impl Account {
    fn count_deferred_entries(&self) -> usize {
        if self.position.0 == Lane::Deferred { self.entry_count as usize } else { 0 }
    }
}

impl AccountQueues {
    pub fn new(seed: u64) -> Self {
        Self {
            entries: Arena::new(),
            deferred_count: 0,
            accounts: Arena::new(),
            account_index: SlotIndex::new(seed),
            schedule: BTreeSet::new(),
            next_ticket: 0,
            deferral_time: Timestamp(0),
        }
    }

    fn find_account(&self, address: Address) -> Option<Slot> {
        self.account_index.find_slots(address).find(|slot| self.accounts[*slot].address == address)
    }

    pub fn get_account_weight(&self, address: Address) -> usize {
        self.find_account(address).map_or(0, |slot| self.accounts[slot].weight)
    }

    /// Returns the first entry of each account in `lane`, least recently served first.
    pub fn iter_first_entries(&self, lane: Lane) -> impl DoubleEndedIterator<Item = Slot> {
        let range = ((lane, 0), 0)..=((lane, u64::MAX), Slot::MAX);
        self.schedule.range(range).map(|(_, account_slot)| self.accounts[*account_slot].first)
    }

    fn take_ticket(&mut self) -> u64 {
        self.next_ticket += 1;
        self.next_ticket
    }

    pub fn push_entry(&mut self, arrival: Arrival) -> Slot {
        let Arrival { transaction, origin, priority, weight, now } = arrival;
        self.deferral_time = self.deferral_time.max(now.wall + DEFERRAL_MARGIN);
        let address = transaction.get_signer();
        let existing_slot = self.find_account(address);
        let account_slot = existing_slot.unwrap_or_else(|| self.create_account(address));
        let previous = existing_slot.map(|slot| self.accounts[slot].last);
        let arrival_index = self.take_ticket();
        let slot = self.entries.insert_value(Entry {
            transaction,
            origin,
            priority,
            arrived_at: now.monotonic,
            arrival_index,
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
        self.deferred_count += usize::from(account.position.0 == Lane::Deferred);
        account.high_count += u32::from(priority == Priority::High);
        if previous.is_none() || (priority == Priority::High && account.position.0 == Lane::Normal) {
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
            position: (Lane::High, 0),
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
        self.deferred_count -= usize::from(account.position.0 == Lane::Deferred);
        account.high_count -= u32::from(entry.priority == Priority::High);
        match (entry.previous, entry.next) {
            (None, None) => {
                let account = self.accounts.remove_value(entry.account);
                self.schedule.remove(&(account.position, entry.account));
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
        if entry.previous.is_none() || (account.position.0 == Lane::High && account.high_count == 0) {
            self.reschedule_account(entry.account);
        }
        entry
    }

    /// Moves the account to the end of the lane that its queue calls for.
    fn reschedule_account(&mut self, account_slot: Slot) {
        let ticket = self.take_ticket();
        let account = &mut self.accounts[account_slot];
        self.schedule.remove(&(account.position, account_slot));
        self.deferred_count -= account.count_deferred_entries();
        let valid_from = self.entries[account.first].transaction.get_window().valid_from;
        account.position = if valid_from > self.deferral_time {
            (Lane::Deferred, valid_from.0)
        } else {
            (if account.high_count > 0 { Lane::High } else { Lane::Normal }, ticket)
        };
        self.deferred_count += account.count_deferred_entries();
        self.schedule.insert((account.position, account_slot));
    }

    /// Activates at most `max_count` deferred accounts that are valid at `time` or shortly after it.
    pub fn activate_accounts(&mut self, time: Timestamp, max_count: usize) {
        self.deferral_time = time + DEFERRAL_MARGIN;
        let range = ((Lane::Deferred, 0), 0)..=((Lane::Deferred, self.deferral_time.0), Slot::MAX);
        let account_slots: Vec<_> = self.schedule.range(range).take(max_count).map(|item| item.1).collect();
        account_slots.into_iter().for_each(|slot| self.reschedule_account(slot));
    }
}
