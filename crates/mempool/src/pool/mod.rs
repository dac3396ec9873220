//! The pool of pending transactions. No method does work in proportion to the size of the pool, except that a
//! selection passes over the expired and blocked entries that are not removed yet, and the accounts of a flooding origin.
//!
//! Invariant: the pool holds at most one transaction per version 1 nonce, and one per client session and `valid_from`.
//! Once `remove_committed` has finished, it holds none that a committed transaction excludes. Selection relies on both.
//! An entry keeps its slot until it leaves the pool, and a dependent is in no queue or cursor.

mod commit;
mod conflicts;
mod deferred;
mod dependents;
mod entry;
mod expiry;
mod fees;
mod gaps;
mod insertion;
mod invariants;
mod nonce_index;
mod ordering;
mod post_dated;
mod queues;
mod quota;
mod selection;
mod session_positions;
mod sessions;
mod submissions;
mod undecided;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::quality::FixedState;
use jonquil_submission::{AdmissionError, Inserted};
use jonquil_types::{
    Address, Height, MonotonicTime, Now, Priority, Transaction, TransactionId, ValidatorIndex,
    VerifiedTransaction,
};
use serde::{Deserialize, Serialize};

use self::conflicts::ConflictStore;
use self::deferred::DeferredList;
pub use self::entry::SortKey;
use self::entry::{Location, SignerHash};
use self::expiry::ExpiryIndex;
use self::fees::FeeState;
pub use self::fees::{FeeJob, FeeReport, FundingList};
use self::gaps::GapTimers;
use self::insertion::Requirements;
use self::nonce_index::NonceIndex;
use self::post_dated::PostDatedSet;
use self::queues::AccountQueues;
use self::quota::Quota;
pub use self::selection::SelectionRequest;
pub use self::sessions::Availability;
use self::undecided::UndecidedBlock;
use crate::containers::{Slot, SlotIndex};
use crate::replay::{BlockRecords, get_id_head};
use crate::single_writer::Writer;
use crate::store::get_full_prefix;
use crate::{PREFETCH_COUNT, PayloadRules, ReplaySet, ReplayValidator, StoreWriter};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MempoolConfig {
    /// Limit on the transactions that are not post-dated.
    pub max_transaction_count: usize,
    /// Limit on their summed sizes. A transaction counts as at least `max_bytes / max_transaction_count`.
    pub max_bytes: usize,
    /// Replaces `max_transaction_count` for post-dated transactions.
    pub max_post_dated_count: usize,
    /// Replaces `max_bytes` for post-dated transactions.
    pub max_post_dated_bytes: usize,
    /// How long the proposer holds a transaction before it selects it. Local ones also wait for their gossip batch.
    #[serde(with = "humantime_serde")]
    pub min_age: Duration,
    /// How far in the future `valid_from` may be.
    #[serde(with = "humantime_serde")]
    pub max_valid_from_lead: Duration,
    /// Width of the prefix index of the store, at most 32. Tests lower it to force collisions.
    pub prefix_bits: u32,
}

impl Default for MempoolConfig {
    fn default() -> Self {
        Self {
            max_transaction_count: 1_300_000,
            max_bytes: 384 << 20,
            max_post_dated_count: 1_300_000,
            max_post_dated_bytes: 320 << 20,
            min_age: Duration::from_millis(2),
            max_valid_from_lead: Duration::from_secs(120),
            prefix_bits: 32,
        }
    }
}

pub struct Mempool {
    pub rules: PayloadRules,
    /// Its owner also adds the unverified gossip, and publishes the changes.
    pub store: StoreWriter,
    config: MempoolConfig,
    seed: u64,
    own_index: Option<ValidatorIndex>,
    unpublished_since: Option<MonotonicTime>,
    arrival_count: u64,
    /// `arrival_count` when the last committed block was checked.
    decided_arrival_count: u64,
    queues: AccountQueues,
    deferred: DeferredList,
    post_dated: PostDatedSet,
    prefix_index: SlotIndex,
    nonce_index: NonceIndex,
    expiry_index: ExpiryIndex,
    conflicts: ConflictStore,
    /// The list has at most one block per height above `committed_height`.
    undecided: Vec<UndecidedBlock>,
    /// The last committed block, and how many of its records `remove_committed` has handled.
    removal: Option<(Arc<BlockRecords>, usize)>,
    replay_set: Writer<ReplaySet>,
    gap_timers: GapTimers,
    committed_height: Height,
    quota: Quota,
    post_dated_quota: Quota,
    /// The work of the entries that are not post-dated, indexed by origin.
    origin_works: Vec<u64>,
    accepted_byte_count: u64,
    fees: Option<FeeState>,
}

impl Mempool {
    /// `classify` takes the payload. `seed` keys the hashers, so a node keeps it secret.
    pub fn new(config: MempoolConfig, classify: fn(&[u8]) -> Priority, seed: u64) -> Self {
        Self {
            rules: PayloadRules::new(classify),
            store: StoreWriter::new(config.prefix_bits, seed),
            seed,
            own_index: None,
            unpublished_since: None,
            arrival_count: 0,
            decided_arrival_count: 0,
            queues: AccountQueues::new(seed),
            deferred: DeferredList::new(),
            post_dated: PostDatedSet::new(seed),
            prefix_index: SlotIndex::new(seed),
            nonce_index: NonceIndex::new(seed),
            expiry_index: ExpiryIndex::default(),
            conflicts: ConflictStore::new(config.max_bytes, seed),
            undecided: Vec::new(),
            removal: None,
            replay_set: Writer::new(ReplaySet::new(seed)),
            gap_timers: GapTimers::new(seed),
            committed_height: Height(0),
            quota: Quota::new(config.max_transaction_count, config.max_bytes),
            post_dated_quota: Quota::new(config.max_post_dated_count, config.max_post_dated_bytes),
            origin_works: Vec::new(),
            accepted_byte_count: 0,
            fees: None,
            config,
        }
    }

    /// `cost_function` takes the payload. Without it every transaction costs 1.
    pub fn with_cost_function(self, cost_function: fn(&[u8]) -> u32) -> Self {
        Self { rules: PayloadRules { cost_function, ..self.rules }, ..self }
    }

    /// Gives every transaction `cost`, whatever its payload and profile. The simulator fills blocks with it.
    pub fn with_uniform_cost(self, cost: u32) -> Self {
        Self { rules: PayloadRules { uniform_cost: Some(cost), ..self.rules }, ..self }
    }

    /// `removal_function` takes the payload. Without it no transaction is a removal.
    pub fn with_removal_function(self, removal_function: fn(&[u8]) -> bool) -> Self {
        Self { rules: PayloadRules { removal_function, ..self.rules }, ..self }
    }

    /// `post_dating_function` takes the payload. Without it every submission may be post-dated.
    pub fn with_post_dating_function(self, post_dating_function: fn(&[u8]) -> bool) -> Self {
        Self { rules: PayloadRules { post_dating_function, ..self.rules }, ..self }
    }

    /// `unpaid_function` takes a receipt. Without it every transaction has paid.
    pub fn with_unpaid_function(self, unpaid_function: fn(&[u8]) -> bool) -> Self {
        Self { rules: PayloadRules { unpaid_function, ..self.rules }, ..self }
    }

    /// Returns a validator that continues from the last committed block. It shares the replay set with this pool.
    pub fn create_validator(&self) -> ReplayValidator {
        ReplayValidator::new(self.rules, self.seed, self.replay_set.create_reader())
    }

    /// Names the origin that stands for local clients. It has stricter limits, which keeps room for gossip.
    pub fn set_local_origin(&mut self, own_index: ValidatorIndex) {
        self.own_index = Some(own_index);
    }

    /// Excludes from selection the local transactions that arrived at or after `time`, which gossip has not sent yet.
    pub fn set_unpublished_since(&mut self, time: Option<MonotonicTime>) {
        self.unpublished_since = time;
    }

    pub fn get_committed_height(&self) -> Height {
        self.committed_height
    }

    /// Counts the transactions that have ever entered the pool.
    pub fn get_arrival_count(&self) -> u64 {
        self.arrival_count
    }

    /// Returns [`Self::get_arrival_count`] at the arrival of the last committed block. It can have a transaction that entered
    /// later only from another origin.
    pub fn get_decided_arrival_count(&self) -> u64 {
        self.decided_arrival_count
    }

    pub fn get_transaction_count(&self) -> usize {
        self.queues.entries.get_count()
    }

    /// Counts the transactions that are not post-dated, also those in undecided blocks.
    pub fn get_current_count(&self) -> usize {
        self.get_transaction_count() - self.post_dated.get_count()
    }

    /// Leaves out the post-dated transactions, even matured ones, which wait for spare capacity, the dependents, and those
    /// that [`Self::prepare_selection`] has found in undecided blocks.
    pub fn get_selectable_count(&self) -> usize {
        self.queues.queued_count + self.deferred.get_count()
    }

    /// Returns the work of the pending transactions that are not post-dated, indexed by origin. Trailing origins
    /// without any may be left out.
    pub fn get_origin_works(&self) -> &[u64] {
        &self.origin_works
    }

    /// Returns the summed sizes of the transactions that have committed, or have entered the pool as post-dated,
    /// since the last call.
    pub fn take_accepted_byte_count(&mut self) -> u64 {
        std::mem::take(&mut self.accepted_byte_count)
    }

    fn hash_signer(&self, signer: Address) -> SignerHash {
        FixedState::with_seed(self.seed).hash_one(signer)
    }

    #[inline]
    fn get_slot_transaction(&self, slot: Slot) -> &VerifiedTransaction {
        &self.queues.entries[slot].transaction
    }

    fn find_by_id(&self, id: &TransactionId) -> Option<Slot> {
        self.prefix_index.find_slots(get_full_prefix(id)).find(|slot| {
            let entry = &self.queues.entries[*slot];
            entry.id_head == get_id_head(id) && entry.transaction.get_id() == *id
        })
    }

    /// Returns the entry with the nonce of `transaction`, or with its client session and `valid_from`.
    fn find_holder(&self, transaction: &Transaction) -> Option<Slot> {
        if transaction.is_in_session() {
            self.find_by_position(transaction.get_nonce_key(), transaction.get_window().valid_from)
        } else {
            self.find_next_slot(transaction.get_nonce_key(), None)
        }
    }

    fn find_conflicting(&self, id: &TransactionId) -> Option<&VerifiedTransaction> {
        self.conflicts.find_transactions(get_full_prefix(id)).find(|item| item.get_id() == *id)
    }

    /// Also finds a recent gossiped transaction that has lost its nonce or position to another.
    pub fn get_transaction(&self, id: &TransactionId) -> Option<&VerifiedTransaction> {
        self.find_by_id(id).map(|slot| self.get_slot_transaction(slot)).or_else(|| self.find_conflicting(id))
    }

    pub fn get_arrival_time(&self, id: &TransactionId) -> Option<MonotonicTime> {
        self.find_by_id(id).map(|slot| self.queues.entries[slot].arrived_at)
    }

    /// Checks `transaction` against the committed chain.
    fn check_replay(&self, transaction: &Transaction) -> Result<(), AdmissionError> {
        let committed_time = self.replay_set.get_committed_time();
        if transaction.get_window().expires_at <= committed_time {
            return Err(AdmissionError::Expired);
        }
        if self.replay_set.is_replayed(transaction) {
            return Err(AdmissionError::NonceUsed);
        }
        Ok(())
    }

    /// Checks `transaction` against the pending ones. Of two at one position of a client session a skip stays, then the
    /// lower `after`, and then, as in version 1, the first to arrive. Against a post-dated one, gossip wins by the lower
    /// `valid_from` and then ID, so that all pools agree: no store of losers could last until their maturity.
    fn check_novelty(&self, transaction: &Transaction, is_gossip: bool) -> Result<Inserted, AdmissionError> {
        let Some(holder) = self.find_holder(transaction).map(|slot| &self.queues.entries[slot]) else {
            return Ok(Inserted::New);
        };
        if *holder.transaction == *transaction {
            return Ok(Inserted::AlreadyPending);
        }
        let ignores_arrival = is_gossip && holder.location == Location::PostDated;
        let get_rank = |item: &Transaction| {
            (
                !item.is_skip(),
                item.get_after(),
                ignores_arrival.then(|| (item.get_window().valid_from, item.get_id())),
            )
        };
        let is_outranked = get_rank(&holder.transaction) <= get_rank(transaction);
        if is_outranked { Err(AdmissionError::NonceConflict) } else { Ok(Inserted::New) }
    }

    /// Overlaps the cache misses of [`Self::find_known_result`] for the first [`PREFETCH_COUNT`] of `transactions`.
    pub fn prefetch_lookups(&self, transactions: &[Transaction]) {
        let transactions = &transactions[..transactions.len().min(PREFETCH_COUNT)];
        self.replay_set.prefetch_transactions(transactions);
        transactions.iter().for_each(|item| self.prefetch_id(item));
    }

    fn prefetch_indexes(&self, transaction: &Transaction) {
        self.nonce_index.prefetch_key(transaction.get_nonce_key());
        self.prefetch_id(transaction);
    }

    fn prefetch_id(&self, transaction: &Transaction) {
        self.prefix_index.prefetch_key(get_full_prefix(&transaction.get_id()));
    }

    /// Whether more gossip of `origin` may follow `count` transactions of `byte_count` bytes that are about to be inserted.
    /// Otherwise it must wait: if the pool refused some of it, a signer's later transactions would overtake those.
    pub fn has_gossip_space(&self, origin: ValidatorIndex, count: usize, byte_count: usize) -> bool {
        self.quota.has_space(origin, count, byte_count)
    }

    /// Moves held gossip into the pool. `arrivals` has the origin and the arrival time of each of `transactions`.
    /// They passed [`Self::filter_unverified`] when the committed height was `filtered_height`.
    /// The caller obeys [`Self::has_gossip_space`]. A refused transaction is repaired from peers if a block includes it.
    pub fn insert_gossip(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        mut arrivals: impl Iterator<Item = (ValidatorIndex, Now)>,
        filtered_height: Height,
    ) {
        let needs_replay_check = filtered_height != self.committed_height;
        self.visit_prefetched(transactions, needs_replay_check, |mempool, transaction| {
            let (origin, arrived_at) = arrivals.next().expect("arrivals has one item per transaction");
            let (id, requirements) =
                (transaction.get_id(), Requirements { is_space_checked: true, ..Requirements::default() });
            if needs_replay_check && mempool.check_replay(&transaction).is_err()
                || mempool.insert_entry(transaction, requirements, origin, arrived_at) != Ok(Inserted::New)
            {
                mempool.store.release_unverified(&id);
            }
        });
    }

    fn visit_prefetched(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        needs_replay_check: bool,
        mut visit: impl FnMut(&mut Self, VerifiedTransaction),
    ) {
        let mut remaining = transactions.into_iter();
        while let Some(chunk) = remaining.as_slice().chunks(PREFETCH_COUNT).next() {
            if needs_replay_check {
                self.replay_set.prefetch_transactions(chunk);
            } else {
                chunk.iter().for_each(|item| item.prefetch_envelope());
                let successors = chunk.iter().filter(|item| item.get_after().is_some());
                successors.for_each(|item| self.replay_set.prefetch_nonce(item.get_nonce_key()));
            }
            chunk.iter().for_each(|item| self.prefetch_indexes(item));
            chunk.iter().for_each(|item| self.nonce_index.prefetch_session(item.get_nonce_key()));
            remaining.by_ref().take(PREFETCH_COUNT).for_each(|item| visit(self, item));
        }
    }

    /// Returns those of `transactions` for which [`Self::needs_verification`] holds. It calls
    /// [`StoreWriter::release_unverified`] for the others.
    pub fn filter_unverified(&mut self, mut transactions: Vec<Transaction>) -> Vec<Transaction> {
        let mut kept_count = 0;
        for start in (0..transactions.len()).step_by(PREFETCH_COUNT) {
            let end = transactions.len().min(start + PREFETCH_COUNT);
            self.prefetch_lookups(&transactions[start..end]);
            for index in start..end {
                if self.needs_verification(&transactions[index]) {
                    transactions.swap(kept_count, index);
                    kept_count += 1;
                } else {
                    self.store.release_unverified(&transactions[index].get_id());
                }
            }
        }
        transactions.truncate(kept_count);
        transactions
    }

    /// Returns the result of inserting `transaction` if no signature check can change it: `transaction` is
    /// expired or already stored, or its nonce is committed.
    pub fn find_known_result(&self, transaction: &Transaction) -> Option<Result<Inserted, AdmissionError>> {
        if let Err(error) = self.check_replay(transaction) {
            return Some(Err(error));
        }
        // Most transactions are new, and the lookup by ID is prefetched, unlike one in a client session.
        self.get_transaction(&transaction.get_id())?;
        Some(self.check_novelty(transaction, false)).filter(|result| *result != Ok(Inserted::New))
    }

    pub fn needs_verification(&self, transaction: &Transaction) -> bool {
        self.find_known_result(transaction).is_none()
    }

    /// Adds `transaction`, which validator `origin` admitted. It evicts nothing for space, and does not check the fee.
    pub fn insert_transaction(
        &mut self,
        transaction: VerifiedTransaction,
        origin: ValidatorIndex,
        now: Now,
    ) -> Result<Inserted, AdmissionError> {
        self.check_replay(&transaction)?;
        self.insert_entry(transaction, Requirements::default(), origin, now)
    }

    /// Whether [`Self::remove_expired`] has work left. A commit removes only a few thousand expired transactions.
    pub fn may_have_expired(&self) -> bool {
        let time = self.replay_set.get_committed_time();
        self.expiry_index.may_have_expired(time) || self.gap_timers.find_due_slot(time).is_some()
    }

    /// Removes at most `max_count` transactions that have expired at the committed time, or have been blocked for too long.
    pub fn remove_expired(&mut self, max_count: usize) {
        let time = self.replay_set.get_committed_time();
        if self.deferred.may_have_expired(time) {
            self.enqueue_expiring(time);
        }
        self.expiry_index.sort_slots(time, max_count);
        for _ in 0..max_count {
            if let Some(slot) = self.expiry_index.find_expired(time) {
                self.remove_slot(slot);
            } else if !self.remove_overdue_gap() {
                return;
            }
        }
    }
}
