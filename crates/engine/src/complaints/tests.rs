//! Omissions of the transactions of a client session.

use std::sync::Arc;

use jonquil_mempool::MempoolConfig;
use jonquil_types::testing::{build_genesis, derive_validator_key, sign_session_transaction};
use jonquil_types::{
    BlockPosition, ChainId, Hash, Priority, SessionPosition, Transaction, ValidatorHistory,
    verify_transactions,
};

use super::*;
use crate::{EngineConfig, PeerTable};

const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
/// It proposes only empty blocks.
const SUSPECT: ValidatorIndex = ValidatorIndex(1);

struct Fixture {
    complaints: Complaints,
    mempool: Mempool,
    height: Height,
    now: Now,
}

fn sign_at_position(valid_from: u64, payload: &[u8]) -> Transaction {
    let position =
        SessionPosition { session_id: 0, after: (valid_from > 1).then_some(Timestamp(valid_from - 1)) };
    sign_session_transaction(ChainId::default(), 0, position, Timestamp(valid_from), payload)
}

fn sign_session() -> Vec<Transaction> {
    (1..=200).map(|valid_from| sign_at_position(valid_from, b"payment")).collect()
}

impl Fixture {
    fn new() -> Self {
        let (genesis, now) = (build_genesis(0, 4, BLOCK_INTERVAL, Hash::default()), Now::default());
        let history = Arc::new(ValidatorHistory::from_genesis(&genesis));
        let table =
            PeerTable::new(history, derive_validator_key(0, ValidatorIndex(0)).get_public_key(), Height(0));
        let complaints = Complaints::new(&Context::new(EngineConfig::default(), &genesis, table, 0, now));
        let mempool = Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 0);
        Self { complaints, mempool, height: Height(0), now }
    }

    fn insert_gossip(&mut self, transactions: &[Transaction]) {
        for result in verify_transactions(ChainId::default(), transactions.to_vec()) {
            self.mempool.insert_transaction(result.unwrap(), ValidatorIndex(3), self.now).unwrap();
        }
    }

    /// Returns whether the block is censoring.
    fn commit_block(&mut self, transactions: &[Transaction], delay: Duration) -> bool {
        self.now =
            Now { monotonic: self.now.monotonic + BLOCK_INTERVAL, wall: self.now.wall + BLOCK_INTERVAL };
        self.height = self.height + 1;
        let proposer = if transactions.is_empty() { SUSPECT } else { ValidatorIndex(2) };
        let position =
            BlockPosition { height: self.height, proposer, time: self.now.wall, ..Default::default() };
        let block = Block::new(position, Default::default(), transactions.to_vec());
        let observation = Observation { completed_at: self.now, delay: Some(delay), work_limit: u64::MAX };
        let is_censoring = self.complaints.record_block(&block, Some(observation), &self.mempool);
        self.mempool.commit_block(&block);
        is_censoring
    }
}

/// `SUSPECT` omits `early_gossip`. Then `late_gossip` arrives, and `blocks` commit.
fn is_suspect_blamed(
    early_gossip: &[Transaction],
    late_gossip: &[Transaction],
    blocks: [&[Transaction]; 2],
) -> bool {
    let mut fixture = Fixture::new();
    fixture.insert_gossip(early_gossip);
    fixture.commit_block(&[], Duration::ZERO);
    fixture.insert_gossip(late_gossip);
    for transactions in blocks.into_iter().filter(|transactions| !transactions.is_empty()) {
        fixture.commit_block(transactions, Duration::ZERO);
    }
    fixture.complaints.has_complaint(SUSPECT, fixture.height)
}

#[test]
fn session_counts_as_omitted_only_while_its_predecessors_were_available() {
    let (session, skip) = (sign_session(), [sign_at_position(1, b"")]);
    let skipped_session = [&skip, &session[1..]].concat();
    for split_index in [0, 1, 3] {
        let blocks = session.split_at(split_index).into();
        assert!(is_suspect_blamed(&session, &[], blocks), "split at {split_index}");
        assert!(!is_suspect_blamed(&session[1..], &session[..1], blocks), "split at {split_index}");
        assert!(!is_suspect_blamed(&session[1..], &[], blocks), "split at {split_index}");
        let blocks = skipped_session.split_at(split_index).into();
        assert!(!is_suspect_blamed(&session, &skip, blocks), "split at {split_index}");
        assert!(!is_suspect_blamed(&session, &[], blocks), "split at {split_index}");
    }
}

#[test]
fn late_block_that_leaves_only_blocked_transactions_is_not_censoring() {
    for (first_index, expected) in [(0, true), (1, false)] {
        let mut fixture = Fixture::new();
        fixture.insert_gossip(&sign_session()[first_index..]);
        assert_eq!(fixture.commit_block(&[], Duration::from_secs(1)), expected);
    }
}
