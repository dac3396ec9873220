//! What the mempool knows about the transactions of a block that is about to commit.

use std::collections::{HashMap, HashSet};

use jonquil_mempool::{Availability, Mempool};
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_COST, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{Block, NonceKey, Priority, Receipts, Timestamp, Transaction};

/// Transactions of a block that are looked up in the mempool.
const SAMPLE_COUNT: usize = 512;

pub(super) struct SampledTransaction {
    /// The index in the block.
    index: usize,
    pub valid_from: Timestamp,
    pub priority: Priority,
    pub availability: Availability,
}

/// Has only gossiped transactions, so that padding a block with private ones hides nothing.
pub(super) struct Sample {
    /// Has no skip or unpaid removal, because its successor decides its block.
    pub transactions: Vec<SampledTransaction>,
    /// Transactions that each sampled one stands for.
    pub stride: usize,
    byte_count: usize,
    cost: u32,
    work: u64,
}

impl Sample {
    pub fn new(block: &Block, receipts: &Receipts, mempool: &Mempool, seed: u64) -> Self {
        let stride = block.get_transactions().len().div_ceil(SAMPLE_COUNT).max(1);
        let mut sample = Self { transactions: Vec::new(), stride, byte_count: 0, cost: 0, work: 0 };
        let members =
            block.get_transactions().iter().enumerate().skip((seed % stride as u64) as usize).step_by(stride);
        members.clone().for_each(|(_, transaction)| transaction.prefetch_id());
        let ids: Vec<_> = members.clone().map(|(_, transaction)| transaction.get_id()).collect();
        for ((index, transaction), availability) in members.zip(mempool.list_availabilities(&ids)) {
            let Some(availability) = availability else { continue };
            // This pool knows that a removal cannot pay only if it has drafted or audited it.
            let is_unpaid = receipts.get_receipt(index).is_some_and(|it| mempool.rules.is_unpaid_receipt(it));
            if !availability.is_dependent && !is_unpaid {
                let (valid_from, priority) =
                    (transaction.get_window().valid_from, mempool.rules.classify_transaction(transaction));
                sample.transactions.push(SampledTransaction { index, valid_from, priority, availability });
            }
            sample.byte_count += transaction.get_size() * stride;
            sample.work += mempool.rules.compute_work(transaction) * stride as u64;
            sample.cost += mempool.rules.compute_cost(transaction) * stride as u32;
        }
        sample
    }

    pub fn estimate_count(&self) -> usize {
        self.transactions.len() * self.stride
    }

    /// Whether the block is below half of each limit.
    pub fn has_room(&self, work_limit: u64) -> bool {
        self.work < work_limit / 2
            && self.estimate_count() < MAX_BLOCK_TRANSACTIONS / 2
            && self.byte_count < MAX_BLOCK_BYTES / 2
            && self.cost < MAX_BLOCK_COST / 2
    }

    /// Returns `members`, which ascend by index, each available no earlier than the transactions that precede it in its
    /// client session and in `block`. Otherwise a withheld predecessor would get the proposers blamed that could not
    /// include its successors. A session that only the block time has released is valid from that time.
    pub fn apply_predecessors(
        members: &[&SampledTransaction],
        block: &Block,
        mempool: &Mempool,
    ) -> Vec<SampledTransaction> {
        let transactions = &block.get_transactions()[..members.last().map_or(0, |last| last.index + 1)];
        let keys: HashSet<NonceKey> =
            members.iter().map(|it| transactions[it.index].get_nonce_key()).collect();
        let (indexes, ids): (Vec<_>, Vec<_>) = (transactions.iter().enumerate())
            .filter(|(_, transaction)| keys.contains(&transaction.get_nonce_key()))
            .map(|(index, transaction)| (index, transaction.get_id()))
            .unzip();
        let blocked = Availability { blocked_height: block.get_height(), ..Default::default() };
        let (mut sessions, mut members, mut results) =
            (HashMap::new(), members.iter().peekable(), Vec::new());
        for (index, own) in indexes.into_iter().zip(mempool.list_availabilities(&ids)) {
            let transaction = &transactions[index];
            let (latest, released_at) = sessions.entry(transaction.get_nonce_key()).or_insert_with(|| {
                (own.unwrap_or(blocked), Mempool::find_release_time(transaction, block.get_header().time))
            });
            // Another origin may have withheld the predecessor from some proposers.
            let own = own.filter(|own| own.origin == latest.origin).unwrap_or(blocked);
            latest.arrived_at = latest.arrived_at.max(own.arrived_at);
            latest.blocked_height = latest.blocked_height.max(own.blocked_height);
            let member = members.next_if(|member| member.index == index);
            results.extend(member.map(|member| SampledTransaction {
                availability: Availability { origin: member.availability.origin, ..*latest },
                valid_from: member.valid_from.max(released_at.unwrap_or_default()),
                ..**member
            }));
        }
        results
    }

    /// Returns the sampled priority transactions that follow a sampled normal one, but no normal one of their signer.
    pub fn list_misordered(&self, block: &Block, mempool: &Mempool) -> Vec<&SampledTransaction> {
        let tail = self.transactions.iter().skip_while(|it| it.priority == Priority::High);
        let mut members: Vec<_> = tail.filter(|it| it.priority == Priority::High).collect();
        let (transactions, mut signers, mut start) = (block.get_transactions(), HashSet::new(), 0);
        members.retain(|member| {
            let preceding = &transactions[std::mem::replace(&mut start, member.index)..member.index];
            let is_normal = |it: &&Transaction| mempool.rules.classify_transaction(it) == Priority::Normal;
            signers.extend(preceding.iter().filter(is_normal).map(Transaction::get_signer));
            !signers.contains(&transactions[member.index].get_signer())
        });
        members
    }
}
