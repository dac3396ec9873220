//! The backlog: one queue of transactions per account, in ascending order of `valid_from`, and the order in which the
//! accounts are served. Every account with a queued transaction is in exactly one lane.

use std::iter;

use jonquil_types::Priority;

use super::entry::{Entry, Location, SignerHash, SortKey};
use crate::containers::{Arena, Slot, SlotIndex};

/// Queue entries that each arrival allows its account to search for the positions of late arrivals. Without a
/// limit, an account that shuffles `valid_from` would cost quadratic time.
const SEARCH_STEPS_PER_ARRIVAL: u32 = 16;
const NEXT: usize = 0;
const PREVIOUS: usize = 1;

/// The position of an entry in `Location::Queue`. A selection also sets `next` of the deferred ones.
#[derive(Clone, Copy, Default)]
pub struct QueueLinks {
    pub next: Option<Slot>,
    previous: Option<Slot>,
    account: Slot,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Accounts with a `High` transaction anywhere in their queue, least recently served first.
    High,
    /// The other accounts, in the same order.
    Normal,
}

struct Account {
    signer_hash: SignerHash,
    first: Slot,
    last: Slot,
    /// The last entry that was inserted before another one. A delayed run of transactions continues after it.
    last_late_arrival: Option<Slot>,
    search_step_count: u32,
    weight: usize,
    high_count: u32,
    /// `None` only while the account is being moved.
    lane: Option<Lane>,
    /// The adjacent accounts of the lane, indexed by `NEXT` and `PREVIOUS`.
    neighbors: [Option<Slot>; 2],
}

pub struct AccountQueues {
    /// All entries of the pool, whatever their location.
    pub entries: Arena<Entry>,
    /// The number of entries in `Location::Queue`.
    pub queued_count: usize,
    accounts: Arena<Account>,
    account_index: SlotIndex,
    /// For each lane, the account at which a traversal in each direction starts.
    lane_ends: [[Option<Slot>; 2]; 2],
}

impl AccountQueues {
    pub fn new(seed: u64) -> Self {
        Self {
            entries: Arena::new(),
            queued_count: 0,
            accounts: Arena::new(),
            account_index: SlotIndex::new(seed),
            lane_ends: Default::default(),
        }
    }

    fn find_account(&self, signer_hash: SignerHash) -> Option<Slot> {
        self.account_index
            .find_slots(signer_hash)
            .find(|slot| self.accounts[*slot].signer_hash == signer_hash)
    }

    pub fn get_account_weight(&self, signer_hash: SignerHash) -> usize {
        self.find_account(signer_hash).map_or(0, |slot| self.accounts[slot].weight)
    }

    pub fn get_account_count(&self) -> usize {
        self.accounts.get_count()
    }

    pub fn has_account(&self, signer_hash: SignerHash) -> bool {
        self.queued_count > 0 && self.find_account(signer_hash).is_some()
    }

    /// Returns the first entry of each account in `lane`.
    pub fn iter_first_entries(&self, lane: Lane) -> impl Iterator<Item = Slot> {
        let get_neighbor = move |slot: &Slot| self.accounts[*slot].neighbors[NEXT];
        iter::successors(self.lane_ends[lane as usize][NEXT], get_neighbor)
            .map(|slot| self.accounts[slot].first)
    }

    /// Adds the entry at `slot` to the queue of its signer.
    pub fn enqueue_entry(&mut self, slot: Slot, weight: usize) {
        let Entry { signer_hash, priority, .. } = self.entries[slot];
        let links = match self.find_account(signer_hash) {
            Some(account) => self.find_position(account, self.entries[slot].get_sort_key()),
            None => QueueLinks { next: None, previous: None, account: self.create_account(signer_hash) },
        };
        (self.entries[slot].links, self.entries[slot].location) = (links, Location::Queue);
        let account = &mut self.accounts[links.account];
        match links.previous {
            Some(previous) => self.entries[previous].links.next = Some(slot),
            None => account.first = slot,
        }
        match links.next {
            Some(next) => {
                (self.entries[next].links.previous, account.last_late_arrival) = (Some(slot), Some(slot))
            }
            None => account.last = slot,
        }
        self.queued_count += 1;
        account.weight += weight;
        account.high_count += u32::from(priority == Priority::High);
        if account.lane.is_none() || (priority == Priority::High && account.lane == Some(Lane::Normal)) {
            self.reschedule_account(links.account);
        }
    }

    /// Returns the position after the account's entries up to `sort_key`. An account that has used up its
    /// search steps gets the position that the search has reached.
    fn find_position(&mut self, account_slot: Slot, sort_key: SortKey) -> QueueLinks {
        let (account, entries) = (&mut self.accounts[account_slot], &self.entries);
        account.search_step_count = account.search_step_count.saturating_add(SEARCH_STEPS_PER_ARRIVAL);
        let is_earlier = |slot: &Slot| entries[*slot].get_sort_key() <= sort_key;
        if !is_earlier(&account.last) && !is_earlier(&account.first) {
            return QueueLinks { next: Some(account.first), previous: None, account: account_slot };
        }
        let mut candidates = iter::once(account.last).chain(account.last_late_arrival);
        let mut slot = candidates.find(is_earlier).unwrap_or(account.last);
        let get_closer_slot = |slot| {
            let links = entries[slot].links;
            if is_earlier(&slot) { links.next.filter(is_earlier) } else { links.previous }
        };
        while let Some(closer_slot) = get_closer_slot(slot).filter(|_| account.search_step_count > 0) {
            slot = closer_slot;
            account.search_step_count -= 1;
        }
        QueueLinks { next: entries[slot].links.next, previous: Some(slot), account: account_slot }
    }

    fn create_account(&mut self, signer_hash: SignerHash) -> Slot {
        let account = Account {
            signer_hash,
            first: 0,
            last: 0,
            last_late_arrival: None,
            search_step_count: 0,
            weight: 0,
            high_count: 0,
            lane: None,
            neighbors: [None; 2],
        };
        let slot = self.accounts.insert_value(account);
        self.account_index.insert_slot(signer_hash, slot);
        slot
    }

    /// Takes the entry at `slot` out of its queue. Taking an account's first entry uses up the account's turn.
    pub fn dequeue_entry(&mut self, slot: Slot, weight: usize) {
        let Entry { links, priority, .. } = self.entries[slot];
        self.entries[slot].location = Location::Suspended;
        let account = &mut self.accounts[links.account];
        self.queued_count -= 1;
        account.weight -= weight;
        account.high_count -= u32::from(priority == Priority::High);
        account.last_late_arrival.take_if(|late_slot| *late_slot == slot);
        match (links.previous, links.next) {
            (None, None) => {
                self.leave_lane(links.account);
                let account = self.accounts.remove_value(links.account);
                return self.account_index.remove_slot(account.signer_hash, links.account);
            }
            (None, Some(next)) => account.first = next,
            (Some(previous), None) => account.last = previous,
            (Some(_), Some(_)) => {}
        }
        if let Some(previous) = links.previous {
            self.entries[previous].links.next = links.next;
        }
        if let Some(next) = links.next {
            self.entries[next].links.previous = links.previous;
        }
        if links.previous.is_none() || (account.lane == Some(Lane::High) && account.high_count == 0) {
            self.reschedule_account(links.account);
        }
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
        if let (Some(lane), neighbors) = (account.lane.take(), account.neighbors) {
            self.link_accounts(lane, neighbors[PREVIOUS], neighbors[NEXT]);
        }
    }

    /// Moves the account to the end of the lane that its queue calls for.
    fn reschedule_account(&mut self, account_slot: Slot) {
        self.leave_lane(account_slot);
        let account = &mut self.accounts[account_slot];
        let lane = if account.high_count > 0 { Lane::High } else { Lane::Normal };
        account.lane = Some(lane);
        self.link_accounts(lane, self.lane_ends[lane as usize][PREVIOUS], Some(account_slot));
        self.link_accounts(lane, Some(account_slot), None);
    }
}
