//! A proposer that tries to reorder client sessions with the transactions that it has seen.

use std::collections::{BTreeMap, VecDeque};

use jonquil_engine::Event;
use jonquil_types::{Block, NonceKey, SessionStatus, Timestamp, Transaction};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::forging::{Draft, Forgery};
use super::{Behavior, ByzantineEngine};

/// The oldest transaction, and any session, is forgotten beyond this count.
const MAX_KNOWN_COUNT: usize = 256;
const MAX_PROPOSED_COUNT: usize = 4;

type Floors = BTreeMap<NonceKey, Timestamp>;

#[derive(Default)]
pub(super) struct SessionState {
    /// Includes those that the engine has refused, dropped or committed.
    transactions: VecDeque<Transaction>,
    committed_floors: Floors,
}

fn raise_floors(floors: &mut Floors, transactions: &[Transaction]) {
    for transaction in transactions.iter().filter(|it| it.is_in_session()) {
        let floor = floors.entry(transaction.get_nonce_key()).or_default();
        *floor = transaction.get_window().valid_from.max(*floor);
    }
}

impl SessionState {
    fn record_transaction(&mut self, transaction: &Transaction) {
        if transaction.is_in_session() && !self.transactions.contains(transaction) {
            self.transactions.push_front(transaction.clone());
            self.transactions.truncate(MAX_KNOWN_COUNT);
        }
    }
}

impl ByzantineEngine {
    pub(super) fn record_session_transactions(&mut self, event: &Event) {
        match event {
            _ if !self.is_active(Behavior::ReorderedSession) => {}
            Event::Submit { transactions, .. } => {
                transactions.iter().for_each(|it| self.sessions.record_transaction(it))
            }
            Event::TransactionsVerified { results, .. } => {
                results.iter().flatten().for_each(|it| self.sessions.record_transaction(it))
            }
            _ => {}
        }
    }

    pub(super) fn record_session_floors(&mut self, committed: &Block) {
        if self.is_active(Behavior::ReorderedSession) {
            let floors = &mut self.sessions.committed_floors;
            raise_floors(floors, committed.get_transactions());
            while floors.len() > MAX_KNOWN_COUNT {
                floors.pop_first();
            }
        }
    }

    /// Proposes any transactions that the session rule allows, paid or not. Every third block ends with one that the rule
    /// forbids, because it is superseded or lacks its predecessor.
    pub(super) fn forge_session_order(&mut self, mut draft: Draft) -> Option<Forgery> {
        let mut floors = self.sessions.committed_floors.clone();
        let find_parent = |block: &Block| self.engine.find_block(block.get_header().parent_id);
        let ancestors =
            std::iter::successors(self.engine.find_block(draft.position.parent_id), |it| find_parent(it));
        ancestors.for_each(|block| raise_floors(&mut floors, block.get_transactions()));
        draft.transactions.clear();
        let (count, breaks_rule) =
            (self.rng.random_range(1..=MAX_PROPOSED_COUNT), self.rng.random_ratio(1, 3));
        for remaining_count in (0..count).rev() {
            let is_candidate = |it: &&Transaction| {
                let is_ready =
                    it.compare_with_floor(floors.get(&it.get_nonce_key()).copied()) == SessionStatus::Ready;
                it.get_window().contains_time(draft.position.time)
                    && is_ready != (breaks_rule && remaining_count == 0)
            };
            draft.transactions.extend(
                self.sessions.transactions.iter().filter(is_candidate).choose(&mut self.rng).cloned(),
            );
            raise_floors(&mut floors, &draft.transactions);
        }
        (!draft.transactions.is_empty()).then(|| self.build_forgery(draft))
    }
}
