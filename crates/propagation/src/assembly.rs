//! The content of a block under reconstruction: which transaction fills each slot, and how certain that is.
//!
//! A slot filled by short ID is a guess until its fragment matches the fragment hash. Signatures are
//! verified only after that, so a forged transaction is always proven to be in the block.

use std::collections::HashSet;

use jonquil_mempool::{StoreIndex, TransactionStore};
use jonquil_types::limits::FRAGMENT_TRANSACTIONS;
use jonquil_types::{
    Block, BlockError, BlockMetadata, Fragment, Hash, Header, Transaction, TransactionId,
    VerifiedTransaction, hash_fragment,
};

use crate::message::{build_slot_mask, iter_slots};
use crate::{Announcement, FragmentReply, FragmentRequest, ShortId, ShortIdScheme};

/// Enough lookups to overlap their cache misses, and few enough that the transactions are still in the
/// cache and the TLB when they are matched and hashed.
const SEARCH_BATCH_FRAGMENTS: usize = 4;

pub(crate) struct Assembly {
    header: Header,
    metadata: BlockMetadata,
    fragment_hashes: Vec<Hash>,
    scheme: ShortIdScheme,
    short_ids: Vec<ShortId>,
    fragments: Vec<FragmentState>,
    /// Bytes accepted from peers by short ID. Past `Header::body_bytes`, only full IDs are trusted.
    guessed_bytes: usize,
    /// Bytes accepted from peers by full ID. Past `Header::body_bytes`, the block is invalid.
    proven_bytes: usize,
    /// Transactions of proven fragments that have no verdict yet.
    unverified_ids: HashSet<TransactionId>,
    verification_queue: Vec<Transaction>,
    has_forged_signature: bool,
    changes: Changes,
}

/// What happened since the last [`Assembly::take_changes`].
#[derive(Default)]
pub(crate) struct Changes {
    pub has_new_content: bool,
    /// A fragment, or the list of its IDs, has matched its hash.
    pub has_proven_content: bool,
    pub collision_count: usize,
}

#[derive(Default)]
pub(crate) struct ReplyOutcome {
    /// Transactions of the reply that filled a slot.
    pub accepted_count: usize,
    /// Some content contradicts the announcement.
    pub is_rejected: bool,
}

/// What identifies the transactions of an unproven fragment. It only advances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Stage {
    /// Only the short IDs are known.
    #[default]
    Guessing,
    /// The short IDs led to a wrong hash or contradicted a reply.
    AwaitingIds,
    /// The full IDs are known, and match the fragment hash.
    Identified,
}

enum FragmentState {
    Partial(PartialFragment),
    Proven(Fragment),
}

#[derive(Default)]
struct PartialFragment {
    slots: Vec<Option<Transaction>>,
    missing_mask: u64,
    /// Slots filled by a peer or by unverified gossip.
    unverified_mask: u64,
    /// Slots whose short ID matches several pending transactions.
    ambiguous_mask: u64,
    stage: Stage,
    /// Matches the fragment hash. Empty before `Stage::Identified`.
    ids: Vec<TransactionId>,
}

impl PartialFragment {
    fn fill_slot(&mut self, slot: usize, transaction: Transaction) {
        self.slots[slot] = Some(transaction);
        self.missing_mask &= !(1 << slot);
    }

    fn clear_slot(&mut self, slot: usize) {
        self.slots[slot] = None;
        self.missing_mask |= 1 << slot;
        self.unverified_mask &= !(1 << slot);
    }

    /// Adopts the proven `ids`, and returns the number of false matches that they remove.
    fn adopt_ids(&mut self, ids: Vec<TransactionId>) -> usize {
        let previous_missing_mask = self.missing_mask;
        for (slot, id) in ids.iter().enumerate() {
            if self.slots[slot].as_ref().is_some_and(|transaction| transaction.get_id() != *id) {
                self.clear_slot(slot);
            }
        }
        (self.ids, self.stage) = (ids, Stage::Identified);
        (self.missing_mask ^ previous_missing_mask).count_ones() as usize
    }

    fn distrust_short_ids(&mut self) {
        if self.stage == Stage::Guessing {
            self.stage = Stage::AwaitingIds;
        }
    }
}

impl Assembly {
    /// `announcement` must come from [`Announcement::from_payload`], which checks its lengths.
    pub fn new(announcement: Announcement, store: &TransactionStore) -> Self {
        let Announcement { header, metadata, scheme, short_ids, fragment_hashes } = announcement;
        let build_fragment = |index: usize| {
            let start = index * FRAGMENT_TRANSACTIONS;
            let slot_count = (header.transaction_count as usize - start).min(FRAGMENT_TRANSACTIONS);
            let (slots, missing_mask) = (vec![None; slot_count], build_slot_mask(slot_count));
            FragmentState::Partial(PartialFragment { slots, missing_mask, ..PartialFragment::default() })
        };
        let indexes: Vec<usize> = (0..fragment_hashes.len()).collect();
        let mut assembly = Self {
            fragments: indexes.iter().copied().map(build_fragment).collect(),
            header,
            metadata,
            fragment_hashes,
            scheme,
            short_ids,
            guessed_bytes: 0,
            proven_bytes: 0,
            unverified_ids: HashSet::new(),
            verification_queue: Vec::new(),
            has_forged_signature: false,
            changes: Changes { has_new_content: true, has_proven_content: true, collision_count: 0 },
        };
        assembly.search_store(&indexes, store);
        assembly
    }

    /// Fills the missing slots of the fragments at `indexes` from `store`.
    pub fn search_store(&mut self, indexes: &[usize], store: &TransactionStore) {
        indexes
            .chunks(SEARCH_BATCH_FRAGMENTS)
            .for_each(|batch| self.search_batch(batch, &store.lock_index()));
    }

    fn search_batch(&mut self, indexes: &[usize], store: &StoreIndex) {
        let (mut positions, mut searched) = (Vec::new(), Vec::new());
        for &index in indexes {
            let FragmentState::Partial(partial) = &mut self.fragments[index] else { continue };
            searched.push((index, partial.missing_mask));
            if partial.stage == Stage::Identified {
                for slot in iter_slots(partial.missing_mask) {
                    if let Some((transaction, is_verified)) = store.find_transaction(&partial.ids[slot]) {
                        partial.fill_slot(slot, transaction.clone());
                        partial.unverified_mask |= u64::from(!is_verified) << slot;
                    }
                }
            } else {
                let slots = iter_slots(partial.missing_mask & !partial.ambiguous_mask);
                positions.extend(slots.map(|slot| index * FRAGMENT_TRANSACTIONS + slot));
            }
        }
        let prefixes: Vec<u32> = positions.iter().map(|&position| self.short_ids[position].prefix).collect();
        store.visit_candidates(&prefixes, |query, candidate| {
            self.match_candidate(positions[query], candidate)
        });
        positions.into_iter().for_each(|position| self.search_unverified(position, store));
        for (index, previous_missing_mask) in searched {
            if self.get_partial(index).is_some_and(|partial| partial.missing_mask != previous_missing_mask) {
                self.changes.has_new_content = true;
                self.prove_fragment(index, store);
            }
        }
    }

    fn search_unverified(&mut self, position: usize, store: &StoreIndex) {
        let (index, slot_mask) = (position / FRAGMENT_TRANSACTIONS, 1 << (position % FRAGMENT_TRANSACTIONS));
        if let FragmentState::Partial(partial) = &mut self.fragments[index]
            && partial.missing_mask & slot_mask != 0
        {
            // `prove_fragment` ignores the mark if the transaction has been verified by then.
            partial.unverified_mask |= slot_mask;
            for candidate in store.iter_unverified_candidates(self.short_ids[position].prefix) {
                self.match_candidate(position, candidate);
            }
        }
    }

    fn match_candidate(&mut self, position: usize, candidate: &Transaction) {
        let (index, slot) = (position / FRAGMENT_TRANSACTIONS, position % FRAGMENT_TRANSACTIONS);
        let FragmentState::Partial(partial) = &mut self.fragments[index] else { return };
        let is_match = self.scheme.compute_short_id(&candidate.get_id()) == self.short_ids[position];
        if !is_match || partial.ambiguous_mask & (1 << slot) != 0 {
            return;
        }
        let Some(rival) = &partial.slots[slot] else { return partial.fill_slot(slot, candidate.clone()) };
        self.changes.collision_count += 1;
        // Every validator has the same two matches, so a repair would have to reach the proposer's region.
        // The cheapest lookalikes to keep pending are post-dated, and a valid block cannot include those.
        let is_includable =
            |transaction: &Transaction| transaction.get_window().contains_time(self.header.time);
        match (is_includable(rival), is_includable(candidate)) {
            (true, false) => {}
            (false, true) => partial.fill_slot(slot, candidate.clone()),
            _ => {
                partial.clear_slot(slot);
                partial.ambiguous_mask |= 1 << slot;
            }
        }
    }

    /// Compares a fragment that has no missing slot with its hash.
    fn prove_fragment(&mut self, index: usize, store: &StoreIndex) {
        let FragmentState::Partial(partial) = &mut self.fragments[index] else { return };
        if partial.missing_mask != 0 {
            return;
        }
        let mut transactions = Vec::with_capacity(partial.slots.len());
        transactions.extend(partial.slots.drain(..).flatten());
        let fragment = Fragment::new(transactions);
        if fragment.get_hash() != self.fragment_hashes[index] {
            partial.slots.extend(fragment.get_transactions().iter().cloned().map(Some));
            partial.distrust_short_ids();
            return;
        }
        for transaction in iter_slots(partial.unverified_mask).map(|slot| &fragment.get_transactions()[slot])
        {
            let id = transaction.get_id();
            if !store.is_verified(&id) && self.unverified_ids.insert(id) {
                self.verification_queue.push(transaction.clone());
            }
        }
        self.fragments[index] = FragmentState::Proven(fragment);
        self.changes.has_proven_content = true;
    }

    /// Takes from `reply` what the announcement confirms. A rejected reply removes nothing.
    pub fn accept_reply(&mut self, reply: FragmentReply, store: &TransactionStore) -> ReplyOutcome {
        let index = usize::from(reply.index);
        let Some(FragmentState::Partial(partial)) = self.fragments.get_mut(index) else {
            return ReplyOutcome::default();
        };
        let full_mask = build_slot_mask(partial.slots.len());
        if reply.slot_mask & !full_mask != 0
            || reply.slot_mask.count_ones() as usize != reply.transactions.len()
        {
            return ReplyOutcome { accepted_count: 0, is_rejected: true };
        }
        let mut outcome = ReplyOutcome::default();
        // A whole fragment is checked against the hash, so it needs no correct short IDs.
        let ids = match reply.slot_mask == full_mask {
            true => reply.transactions.iter().map(Transaction::get_id).collect(),
            false => reply.ids,
        };
        let has_new_ids = partial.stage != Stage::Identified && !ids.is_empty();
        if has_new_ids {
            if ids.len() != partial.slots.len()
                || hash_fragment(ids.iter().copied()) != self.fragment_hashes[index]
            {
                return ReplyOutcome { accepted_count: 0, is_rejected: true };
            }
            self.changes.collision_count += partial.adopt_ids(ids);
        }
        for (slot, transaction) in iter_slots(reply.slot_mask).zip(reply.transactions) {
            if partial.slots[slot].is_some() {
                continue;
            }
            let id = transaction.get_id();
            let (is_match, accepted_bytes) = if partial.stage == Stage::Identified {
                (partial.ids[slot] == id, &mut self.proven_bytes)
            } else {
                let short_id = self.short_ids[index * FRAGMENT_TRANSACTIONS + slot];
                let has_capacity = self.guessed_bytes < self.header.body_bytes as usize;
                (has_capacity && self.scheme.compute_short_id(&id) == short_id, &mut self.guessed_bytes)
            };
            if is_match {
                *accepted_bytes += transaction.get_size();
                partial.fill_slot(slot, transaction);
                partial.unverified_mask |= 1 << slot;
                outcome.accepted_count += 1;
            } else {
                // The reply or the short ID is false; only the full IDs can tell which.
                partial.distrust_short_ids();
                outcome.is_rejected = true;
            }
        }
        if has_new_ids || outcome.accepted_count > 0 {
            self.changes.has_new_content = true;
            self.changes.has_proven_content |= has_new_ids;
            self.prove_fragment(index, &store.lock_index());
        }
        outcome
    }

    /// Returns the requested content that is present, including guesses that nothing has contradicted.
    pub fn read_fragment(&self, request: FragmentRequest) -> FragmentReply {
        match self.fragments.get(usize::from(request.index)) {
            Some(FragmentState::Proven(fragment)) => {
                FragmentReply::from_complete_fragment(request, fragment.get_transactions())
            }
            Some(FragmentState::Partial(partial)) if partial.stage != Stage::AwaitingIds => {
                let slot_mask =
                    request.slot_mask & build_slot_mask(partial.slots.len()) & !partial.missing_mask;
                FragmentReply {
                    slot_mask,
                    transactions: iter_slots(slot_mask)
                        .filter_map(|slot| partial.slots[slot].clone())
                        .collect(),
                    ids: if request.needs_ids { partial.ids.clone() } else { Vec::new() },
                    ..FragmentReply::new_empty(request.index)
                }
            }
            _ => FragmentReply::new_empty(request.index),
        }
    }

    fn get_partial(&self, index: usize) -> Option<&PartialFragment> {
        match self.fragments.get(index)? {
            FragmentState::Partial(partial) => Some(partial),
            FragmentState::Proven(_) => None,
        }
    }

    /// Returns the stage and the missing slots of a fragment, or `None` if it is proven or out of range.
    pub fn get_deficit(&self, index: usize) -> Option<(Stage, u64)> {
        self.get_partial(index).map(|partial| (partial.stage, partial.missing_mask))
    }

    pub fn iter_unproven_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.fragments.len()).filter(|index| self.get_partial(*index).is_some())
    }

    pub fn count_missing_slots(&self) -> u32 {
        let partials = (0..self.fragments.len()).filter_map(|index| self.get_partial(index));
        partials.map(|partial| partial.missing_mask.count_ones()).sum()
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    pub fn take_verification_queue(&mut self) -> Vec<Transaction> {
        std::mem::take(&mut self.verification_queue)
    }

    pub fn skip_verification(&mut self) {
        self.unverified_ids.clear();
        self.verification_queue.clear();
    }

    pub fn record_verdict(&mut self, verdict: &Result<VerifiedTransaction, TransactionId>) {
        let id = verdict.as_ref().map_or_else(|id| *id, |transaction| transaction.get_id());
        self.has_forged_signature |= self.unverified_ids.remove(&id) && verdict.is_err();
    }

    pub fn has_all_fragments(&self) -> bool {
        self.iter_unproven_indexes().next().is_none()
    }

    pub fn is_invalid(&self) -> bool {
        self.has_forged_signature || self.proven_bytes > self.header.body_bytes as usize
    }

    pub fn is_complete(&self) -> bool {
        self.unverified_ids.is_empty() && self.has_all_fragments()
    }

    /// Moves the content of a complete assembly into its block. An error means that the header is false.
    pub fn take_block(&mut self) -> Result<Block, BlockError> {
        let fragments = self.fragments.drain(..).filter_map(|state| match state {
            FragmentState::Proven(fragment) => Some(fragment),
            FragmentState::Partial(_) => None,
        });
        Block::from_fragments(&self.header, std::mem::take(&mut self.metadata), fragments.collect())
    }

    /// Whether an honest validator with `prefix_bits` and `keyed_bits` would not have announced `block` with these short IDs.
    pub fn has_false_short_ids(&self, block: &Block, prefix_bits: u32, keyed_bits: u8) -> bool {
        let is_false = |(short_id, transaction): (&ShortId, &Transaction)| {
            u32::from(self.scheme.prefix_bits) < prefix_bits
                || self.scheme.keyed_bits < keyed_bits.min(u32::BITS as u8)
                || *short_id != self.scheme.compute_short_id(&transaction.get_id())
        };
        self.short_ids.iter().zip(block.get_transactions()).any(is_false)
    }
}
