//! The forwarded transactions that no block includes yet, and when each is resent. Free of I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use jonquil_submission::{ClientId, PostDatedShares};
use jonquil_types::{Address, Backoff, Block, Height, Timestamp, TransactionId, is_within_dependent_limits};

use super::item::{DeliveryKey, Item};
use super::known_nonces::KnownNonces;
use super::ranks::AcceptanceRanks;

/// Current and post-dated transactions each have this limit. Further ones are refused.
const MAX_UNCONFIRMED_BYTES: usize = 256 << 20;
/// A later `valid_from` does not postpone a resend further. A silent upstream has not checked it.
const MAX_RESEND_LEAD: Duration = Duration::from_secs(120);
/// A new upstream does not get a transaction at once that becomes valid later than this.
const MAX_FAILOVER_LEAD: Duration = Duration::from_secs(4);
/// A transaction is resent once this time has passed, and one block for each `TIME_PER_BLOCK` of it.
const RESEND_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(800), Duration::MAX);
const TIME_PER_BLOCK: Duration = Duration::from_millis(200);
/// A transaction is forgotten after this many doublings of that time. Its client can still resend it.
const MAX_RESEND_COUNT: u32 = 5;
/// How often a transaction is sent along with a successor, which bounds what a client can make this node send.
const MAX_COPY_COUNT: u32 = 3;
/// An upstream is dropping if at one block it has more than this many overdue transactions per committed one.
const MAX_OVERDUE_RATIO: f64 = 0.1;

pub(super) enum Tracking {
    Started,
    /// It is not sent again, and the open delivery has no result yet.
    InDelivery,
    /// It is being resent, and an upstream has or may have accepted it before.
    InRedelivery,
    Full,
}

struct Entry {
    /// The first accepted delivery, or a later one whose skip has lowered the required floor.
    /// Its client is that in `UnconfirmedSet::signer_clients`.
    item: Item,
    /// The position in the order of submission.
    number: u64,
    /// The last upstream that has or may have accepted it.
    upstream: Option<usize>,
    ranks: AcceptanceRanks,
    is_post_dated: bool,
    /// Whether a block that this set has not seen may include it.
    may_be_committed: bool,
    resend_count: u32,
    copy_count: u32,
    /// Its key in `schedule`.
    deadline: Option<Deadline>,
    min_resend_height: Height,
}

/// The number keeps the order of submission.
type Deadline = (Timestamp, u64);

/// The transactions to resend that one upstream had accepted.
#[derive(Clone, Default)]
pub(super) struct Overdue {
    pub items: Vec<Item>,
    pub is_dropping: bool,
}

pub(super) struct UnconfirmedSet {
    entries: HashMap<TransactionId, Entry>,
    deliveries: BTreeSet<DeliveryKey>,
    schedule: BTreeMap<Deadline, TransactionId>,
    pub known_nonces: KnownNonces,
    /// The client under which each signer's transactions are resent, and the number of its entries. The fair queue of an
    /// upstream keeps the order only within one client.
    signer_clients: HashMap<Address, (ClientId, usize)>,
    next_number: u64,
    /// The counts are indexed by `is_post_dated`.
    byte_counts: [usize; 2],
    post_dated_shares: PostDatedShares,
    height: Height,
    upstream_count: usize,
}

fn is_in_delivery(deliveries: &BTreeSet<DeliveryKey>, id: TransactionId) -> bool {
    deliveries.range((id, None)..).next().is_some_and(|key| key.0 == id)
}

impl UnconfirmedSet {
    pub fn new(upstream_count: usize) -> Self {
        Self {
            entries: HashMap::default(),
            deliveries: BTreeSet::new(),
            schedule: BTreeMap::new(),
            known_nonces: KnownNonces::new(),
            signer_clients: HashMap::default(),
            next_number: 0,
            byte_counts: [0; 2],
            post_dated_shares: PostDatedShares::default(),
            height: Height(0),
            upstream_count,
        }
    }

    pub fn begin_delivery(&mut self, item: &Item, now: Timestamp) -> Tracking {
        let id = item.transaction.get_id();
        if self.deliveries.contains(&item.get_key()) {
            let is_accepted = self.entries.get(&id).is_some_and(|entry| entry.upstream.is_some());
            return if is_accepted { Tracking::InRedelivery } else { Tracking::InDelivery };
        }
        if !self.entries.contains_key(&id) && !self.try_insert_entry(item, now) {
            return Tracking::Full;
        }
        self.deliveries.insert(item.get_key());
        Tracking::Started
    }

    fn try_insert_entry(&mut self, item: &Item, now: Timestamp) -> bool {
        let is_post_dated = item.transaction.get_window().valid_from > now;
        let byte_count = &mut self.byte_counts[usize::from(is_post_dated)];
        let free_bytes = MAX_UNCONFIRMED_BYTES.saturating_sub(*byte_count);
        if free_bytes == 0
            || is_post_dated && !self.post_dated_shares.has_share(item.client, *byte_count, free_bytes)
        {
            return false;
        }
        *byte_count += item.get_charged_size();
        self.next_number += 1;
        self.signer_clients.entry(item.transaction.get_signer()).or_insert((item.client, 0)).1 += 1;
        let entry = Entry {
            item: item.clone(),
            number: self.next_number,
            upstream: None,
            ranks: AcceptanceRanks::default(),
            is_post_dated,
            may_be_committed: false,
            resend_count: 0,
            copy_count: 0,
            deadline: None,
            min_resend_height: Height(0),
        };
        self.entries.insert(item.transaction.get_id(), entry);
        self.known_nonces.add_unconfirmed(&item.transaction);
        true
    }

    /// `item` is that of `begin_delivery`, and `upstream` is `None` if all refused. A client's own resend does not
    /// postpone the next resend.
    pub fn end_delivery(&mut self, item: Item, upstream: Option<usize>, height: Height, now: Timestamp) {
        let item = Item { removals: Vec::new(), ..item };
        let (id, valid_from) = (item.transaction.get_id(), item.transaction.get_window().valid_from);
        self.deliveries.remove(&item.get_key());
        let client = self.get_resend_client(&item);
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if entry.is_post_dated && entry.upstream.is_none() && upstream.is_some() {
            self.post_dated_shares.add_bytes(
                item.client,
                item.get_charged_size(),
                valid_from.min(now + MAX_RESEND_LEAD),
            );
        }
        let has_new_skip = upstream.is_some() && item.get_required_floor() < entry.item.get_required_floor();
        if entry.upstream.is_none() || has_new_skip {
            let byte_count = &mut self.byte_counts[usize::from(entry.is_post_dated)];
            *byte_count = *byte_count + item.get_charged_size() - entry.item.get_charged_size();
            entry.item = Item { client, ..item };
        }
        entry.upstream = upstream.or(entry.upstream);
        upstream.inspect(|upstream| entry.ranks.record_acceptance(*upstream));
        // The timeout doubles only once the resends can have reached every upstream.
        let doubling_count = entry.resend_count.saturating_sub(self.upstream_count.saturating_sub(2) as u32);
        if entry.upstream.is_none() || doubling_count == MAX_RESEND_COUNT {
            if !is_in_delivery(&self.deliveries, id) {
                self.remove_entry(id);
            }
        } else if entry.deadline.is_none() {
            let timeout = RESEND_TIMEOUT.compute_delay(doubling_count);
            let deadline = (valid_from.clamp(now, now + MAX_RESEND_LEAD) + timeout, entry.number);
            entry.min_resend_height = height + (timeout.as_millis() / TIME_PER_BLOCK.as_millis()) as u64;
            entry.deadline = Some(deadline);
            self.schedule.insert(deadline, id);
        }
    }

    /// Returns whether an earlier submission to this node is the predecessor that an upstream has lacked for `item`. Adds the
    /// accepted predecessors to `copies`, by their position in the order of submission. Any other may still be refused.
    pub fn copy_predecessors(&mut self, item: &Item, copies: &mut BTreeMap<u64, Item>) -> bool {
        let Some(number) = self.entries.get(&item.transaction.get_id()).map(|entry| entry.number) else {
            return false;
        };
        let (mut next_id, mut has_predecessor) = (self.known_nonces.find_predecessor(item), false);
        while let Some(entry) = next_id.and_then(|id| self.entries.get_mut(&id))
            && entry.number < number
            && !self.known_nonces.is_excluded(&entry.item.transaction)
        {
            has_predecessor = true;
            if entry.upstream.is_none()
                || entry.copy_count == MAX_COPY_COUNT
                || copies.contains_key(&entry.number)
            {
                break;
            }
            entry.copy_count += 1;
            copies.insert(entry.number, entry.item.clone());
            next_id = self.known_nonces.find_predecessor(&entry.item);
        }
        has_predecessor
    }

    /// No upstream admits an unpaid removal or its successor alone, and the two can be overdue at different blocks. Each of
    /// `items`, which are in the order of submission, therefore gets the accepted removals before it, unless a later one has it.
    pub fn attach_removals(&self, items: &mut [Item]) {
        let mut attached_ids = BTreeSet::new();
        for item in items.iter_mut().rev() {
            if attached_ids.contains(&item.transaction.get_id()) {
                continue;
            }
            let (mut removals, mut successor) = (Vec::new(), &*item);
            while let Some(entry) =
                self.known_nonces.find_predecessor(successor).and_then(|id| self.entries.get(&id))
                && entry.upstream.is_some()
                && entry.item.may_depend_on(successor)
                && !self.known_nonces.is_excluded(&entry.item.transaction)
                && is_within_dependent_limits(removals.iter().chain([&entry.item.transaction]))
            {
                successor = &entry.item;
                attached_ids.insert(successor.transaction.get_id());
                removals.extend([&successor.transaction].into_iter().chain(&successor.skip).cloned());
            }
            removals.reverse();
            item.removals = removals;
        }
    }

    pub fn get_resend_client(&self, item: &Item) -> ClientId {
        self.signer_clients.get(&item.transaction.get_signer()).map_or(item.client, |it| it.0)
    }

    pub fn get_ranks(&self, item: &Item) -> AcceptanceRanks {
        self.entries.get(&item.transaction.get_id()).map(|entry| entry.ranks).unwrap_or_default()
    }

    pub fn sort_items(&self, items: &mut [Item]) {
        items.sort_by_cached_key(|it| self.entries.get(&it.transaction.get_id()).map(|entry| entry.number));
    }

    /// Begins the delivery of the current transactions that another upstream than `upstream` has accepted, and
    /// returns them.
    pub fn begin_failover(&mut self, upstream: usize, now: Timestamp) -> Vec<Item> {
        let ids = self
            .schedule
            .range(..=(now + MAX_FAILOVER_LEAD + RESEND_TIMEOUT.compute_delay(MAX_RESEND_COUNT), u64::MAX))
            .map(|item| *item.1);
        let is_moved = |id: &TransactionId| {
            let entry = &self.entries[id];
            entry.upstream != Some(upstream)
                && entry.item.transaction.get_window().valid_from <= now + MAX_FAILOVER_LEAD
        };
        self.begin_resends(ids.filter(is_moved).collect())
    }

    /// Restarts their timeouts, so that the next upstream is not blamed for the time at the previous one.
    fn begin_resends(&mut self, ids: Vec<TransactionId>) -> Vec<Item> {
        let begin_resend = |id: TransactionId| {
            let entry = self.entries.get_mut(&id)?;
            if is_in_delivery(&self.deliveries, id) || self.known_nonces.is_excluded(&entry.item.transaction)
            {
                return None;
            }
            self.deliveries.insert(entry.item.get_key());
            entry.deadline.take().inspect(|deadline| _ = self.schedule.remove(deadline));
            Some(entry.item.clone())
        };
        ids.into_iter().filter_map(begin_resend).collect()
    }

    fn remove_entry(&mut self, id: TransactionId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.known_nonces.remove_unconfirmed(&entry.item.transaction);
        let signer = entry.item.transaction.get_signer();
        if let Some((client, count @ 2..)) = self.signer_clients.remove(&signer) {
            self.signer_clients.insert(signer, (client, count - 1));
        }
        self.byte_counts[usize::from(entry.is_post_dated)] -= entry.item.get_charged_size();
        entry.deadline.inspect(|deadline| _ = self.schedule.remove(deadline));
        Some(entry)
    }

    /// Forgets the transactions of the committed `block`, and begins the delivery of the overdue ones,
    /// which it returns by upstream.
    pub fn record_block(&mut self, block: &Block, now: Timestamp) -> Vec<Overdue> {
        self.known_nonces.record_block(block);
        self.post_dated_shares.release_matured(now);
        // A snapshot or a full queue skips blocks.
        if std::mem::replace(&mut self.height, block.get_height()) + 1 != block.get_height() {
            self.entries.values_mut().for_each(|entry| entry.may_be_committed = true);
        }
        let mut committed_counts = vec![0usize; self.upstream_count];
        for transaction in block.get_transactions() {
            let Some(entry) = self.remove_entry(transaction.get_id()) else { continue };
            entry.upstream.inspect(|upstream| committed_counts[*upstream] += 1);
        }
        let is_due = |_: &Deadline, id: &mut TransactionId| {
            self.entries.get(id).is_none_or(|entry| {
                !is_in_delivery(&self.deliveries, *id) && entry.min_resend_height <= block.get_height()
            })
        };
        let due_ids: Vec<_> = self.schedule.extract_if(..(now, u64::MAX), is_due).map(|(_, id)| id).collect();
        let mut overdue = vec![Overdue::default(); self.upstream_count];
        let mut first_resend_counts = vec![0usize; self.upstream_count];
        for id in due_ids {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            if self.known_nonces.is_excluded(&entry.item.transaction) {
                self.remove_entry(id);
                continue;
            }
            entry.deadline = None;
            self.deliveries.insert(entry.item.get_key());
            entry.resend_count += 1;
            overdue[entry.upstream.unwrap_or(0)].items.push(entry.item.clone());
            // A transaction that a second upstream cannot get committed either says nothing about it, nor does one
            // that waits for its predecessor.
            let is_dropped = entry.resend_count == 1
                && !entry.may_be_committed
                && entry.item.get_required_floor() <= self.known_nonces.get_floor(&entry.item.transaction)
                && entry.item.transaction.get_window().valid_from <= now;
            if let Some(upstream) = entry.upstream.filter(|_| is_dropped) {
                first_resend_counts[upstream] += 1;
            }
        }
        for (upstream, overdue) in overdue.iter_mut().enumerate() {
            overdue.is_dropping =
                first_resend_counts[upstream] as f64 > committed_counts[upstream] as f64 * MAX_OVERDUE_RATIO;
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::sign_transaction;
    use jonquil_types::{BlockPosition, ChainId};
    use rand::{RngExt, SeedableRng};

    use super::*;

    const BLOCK_INTERVAL: Duration = Duration::from_millis(200);

    /// Upstream 0 drops each transaction with `drop_probability`, and upstream 1 drops none. Returns the
    /// number of resends and whether upstream 0 was blamed.
    fn simulate_forwarding(seed: u64, drop_probability: f64) -> (usize, bool) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut set, mut mempool) = (UnconfirmedSet::new(2), Vec::new());
        let (mut accepted_count, mut committed_count, mut resent_count, mut is_blamed) = (0, 0, 0, false);
        for height in (1..40).map(Height) {
            let time = Timestamp(0) + BLOCK_INTERVAL * (100 + height.0 as u32);
            committed_count += mempool.len();
            let position = BlockPosition { height, time, ..Default::default() };
            let overdue =
                set.record_block(&Block::new(position, Default::default(), mempool.split_off(0)), time);
            assert!(overdue[1].items.is_empty() && !overdue[1].is_dropping);
            assert!(overdue[0].items.is_sorted_by_key(|item| item.transaction.get_nonce()));
            is_blamed |= overdue[0].is_dropping;
            for item in &overdue[0].items {
                set.end_delivery(item.clone(), Some(1), height, time);
                mempool.push(item.transaction.clone());
                resent_count += 1;
            }
            for index in 0..if height.0 < 25 { random.random_range(0..20) } else { 0 } {
                let item =
                    Item::from(sign_transaction(ChainId::default(), 0, height.0 * 100 + index, time, b""));
                assert!(matches!(set.begin_delivery(&item, time), Tracking::Started));
                let is_refused = random.random_bool(0.1);
                // A duplicate during the delivery shares its result, and so must not keep a refused transaction.
                let is_duplicated = drop_probability > 0.0 && random.random_bool(0.2);
                assert!(!is_duplicated || matches!(set.begin_delivery(&item, time), Tracking::InDelivery));
                set.end_delivery(item.clone(), (!is_refused).then_some(0), height, time);
                accepted_count += usize::from(!is_refused);
                mempool.extend(
                    (!is_refused && !random.random_bool(drop_probability)).then_some(item.transaction),
                );
            }
        }
        assert_eq!(committed_count, accepted_count, "seed {seed}");
        assert_eq!((set.entries.len(), set.schedule.len(), set.byte_counts), (0, 0, [0; 2]), "seed {seed}");
        assert!(set.signer_clients.is_empty(), "seed {seed}");
        (resent_count, is_blamed)
    }

    #[test]
    fn each_acknowledged_transaction_commits_once_and_only_a_dropping_upstream_is_blamed() {
        for seed in 0..10 {
            assert_eq!(simulate_forwarding(seed, 0.0), (0, false));
            assert!(matches!(simulate_forwarding(seed, 0.3), (1.., true)));
            assert!(matches!(simulate_forwarding(seed, 1.0), (1.., true)));
        }
    }

    fn build_empty_block(height: u64, time: Timestamp) -> Block {
        Block::new(
            BlockPosition { height: Height(height), time, ..Default::default() },
            Default::default(),
            Vec::new(),
        )
    }

    #[test]
    fn post_dated_transactions_have_their_own_limit_and_a_bounded_lifetime() {
        let (mut set, mut now) = (UnconfirmedSet::new(1), Timestamp(0) + Duration::from_secs(100));
        let sign_at = |nonce, time| Item::from(sign_transaction(ChainId::default(), 0, nonce, time, b""));
        let distant = sign_at(0, now + Duration::from_secs(365 * 24 * 3600));
        set.begin_delivery(&distant, now);
        set.end_delivery(distant.clone(), Some(0), Height(0), now);
        set.byte_counts[1] += MAX_UNCONFIRMED_BYTES;
        assert!(matches!(set.begin_delivery(&sign_at(1, now + MAX_RESEND_LEAD), now), Tracking::Full));
        assert!(matches!(set.begin_delivery(&sign_at(2, now), now), Tracking::Started));
        for height in 1..1000 {
            now = now + Duration::from_secs(1);
            let overdue = set.record_block(&build_empty_block(height, now), now).remove(0);
            assert!(!overdue.is_dropping);
            overdue.items.iter().for_each(|item| set.end_delivery(item.clone(), None, Height(height), now));
        }
        assert_eq!(set.byte_counts[1], MAX_UNCONFIRMED_BYTES);
    }

    #[test]
    fn post_dated_flood_leaves_space_to_another_client() {
        let (mut set, now) = (UnconfirmedSet::new(1), Timestamp(0));
        set.byte_counts[1] = MAX_UNCONFIRMED_BYTES - 100_000;
        let mut is_accepted = |address_hash, account| {
            let transaction = sign_transaction(ChainId::default(), account, 0, now + MAX_RESEND_LEAD, b"");
            let item = Item { client: ClientId::from_address_hash(address_hash), ..transaction.into() };
            let is_started = matches!(set.begin_delivery(&item, now), Tracking::Started);
            set.end_delivery(item, Some(0), Height(0), now);
            is_started
        };
        assert!((1..1000).any(|account| !is_accepted(1, account)));
        assert!(is_accepted(2, 0));
    }

    #[test]
    fn skipped_blocks_do_not_count_against_an_upstream() {
        let (mut set, now) = (UnconfirmedSet::new(1), Timestamp(0) + Duration::from_secs(100));
        let item = Item::from(sign_transaction(ChainId::default(), 0, 0, now, b""));
        set.begin_delivery(&item, now);
        set.end_delivery(item.clone(), Some(0), Height(0), now);
        let later = now + Duration::from_secs(1);
        let overdue = set.record_block(&build_empty_block(50, later), later).remove(0);
        assert_eq!((overdue.items, overdue.is_dropping), (vec![item], false));
    }
}
