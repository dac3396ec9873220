//! Random transactions, branches and restarts against a reference of the session rule that reads the whole chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_mempool::{CheckedBlock, Inserted, MempoolConfig, SelectionRequest};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{
    Block, BlockNonces, BlockPosition, Height, Timestamp, Transaction, VerifiedTransaction, encode_value,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const SEED_COUNT: u64 = 60;
const STEP_COUNT: usize = 400;
/// All times are multiples of this, so that positions collide and boundaries are met.
const TICK_MS: u64 = 250;
const RECENT_COUNT: usize = 24;

fn is_same_session(left: &Transaction, right: &Transaction) -> bool {
    (left.get_signer(), get_nonce_or_session_id(left)) == (right.get_signer(), get_nonce_or_session_id(right))
}

fn compute_floor(transaction: &Transaction, included: &[Transaction], time: Timestamp) -> Timestamp {
    let members = included.iter().filter(|item| is_same_session(item, transaction));
    members.map(|item| item.get_window().valid_from).fold(time - MAX_VALIDITY_WINDOW, Timestamp::max)
}

fn may_include(transaction: &Transaction, included: &[Transaction], time: Timestamp) -> bool {
    let (floor, window) = (compute_floor(transaction, included, time), transaction.get_window());
    window.contains_time(time)
        && transaction.get_after().unwrap_or(floor) <= floor
        && floor < window.valid_from
}

struct Simulation {
    random: ChaCha8Rng,
    fixture: Fixture,
    signed: Vec<VerifiedTransaction>,
    committed: Vec<Arc<Block>>,
    undecided: Vec<(Arc<Block>, CheckedBlock)>,
    event_counts: BTreeMap<&'static str, usize>,
}

impl Simulation {
    fn count_event(&mut self, name: &'static str) {
        *self.event_counts.entry(name).or_default() += 1;
    }

    fn list_included(&self, undecided_count: usize) -> Vec<Transaction> {
        let blocks = self.committed.iter().chain(self.undecided.iter().take(undecided_count).map(|it| &it.0));
        blocks.flat_map(|block| block.get_transactions().to_vec()).collect()
    }

    fn list_pending(&self) -> Vec<Transaction> {
        strip_verification(self.signed.iter().filter(|item| self.fixture.is_pending(item)))
    }

    fn choose_recent(&mut self) -> Option<VerifiedTransaction> {
        self.signed[self.signed.len().saturating_sub(RECENT_COUNT)..].choose(&mut self.random).cloned()
    }

    /// Signs a few consecutive transactions of a session, and loses, gossips or submits them.
    fn sign_transactions(&mut self) {
        let (account, session_id) = (self.random.random_range(0..2), self.random.random_range(0..2));
        let mut valid_from_ms = self.fixture.time_ms + self.random.random_range(0..8) * TICK_MS - 4 * TICK_MS;
        let after_ticks = *[None, None, Some(1), Some(2), Some(480)].choose(&mut self.random).unwrap();
        let (mut after_ms, mut call) = (after_ticks.map(|ticks| valid_from_ms - ticks * TICK_MS), Vec::new());
        for _ in 0..self.random.random_range(1..5) {
            let payload = [NORMAL, NORMAL, HIGH, SKIP].choose(&mut self.random).unwrap();
            let window_ms =
                valid_from_ms..valid_from_ms + [4, 20, 480].choose(&mut self.random).unwrap() * TICK_MS;
            call.push(sign_in_session(
                account,
                session_id,
                after_ms.replace(valid_from_ms),
                payload,
                window_ms,
            ));
            valid_from_ms += TICK_MS;
        }
        self.signed.extend(call.clone());
        if self.random.random_bool(0.5) {
            return self.submit_call(&call);
        }
        for transaction in call.iter().filter(|_| self.random.random_bool(0.8)) {
            _ = self.fixture.try_insert(transaction, 1);
        }
    }

    fn get_committed_time(&self) -> Timestamp {
        self.committed.last().map_or(Timestamp(0), |block| block.get_header().time)
    }

    fn submit_call(&mut self, call: &[VerifiedTransaction]) {
        let results = self.fixture.submit_call(&Vec::from_iter(call));
        let (pending, included) = (self.list_pending(), self.list_included(0));
        for (index, transaction) in
            call.iter().enumerate().filter(|(index, _)| results[*index] == Ok(Inserted::New))
        {
            let floor = compute_floor(transaction, &included, self.get_committed_time());
            let after = transaction.get_after().unwrap_or(floor);
            let is_predecessor = |item: &Transaction| {
                is_same_session(item, transaction) && item.get_window().valid_from == after
            };
            assert!(floor < transaction.get_window().valid_from, "a superseded transaction is admitted");
            assert!(after <= floor || pending.iter().any(is_predecessor), "a gap is admitted");
            let has_successor = results.get(index + 1).is_some_and(Result::is_ok);
            assert!(!transaction.is_skip() || has_successor, "a skip is admitted without its successor");
        }
    }

    /// Compares the verdicts, and extends the branch if the block is valid.
    fn propose_block(&mut self, transactions: Vec<Transaction>) -> bool {
        let (time, mut included) = (build_time(self.fixture.time_ms), self.list_included(usize::MAX));
        let mut expected = true;
        for transaction in &transactions {
            expected &= may_include(transaction, &included, time);
            included.push(transaction.clone());
        }
        let height = Height((self.committed.len() + self.undecided.len() + 1) as u64);
        let position = BlockPosition { height, time, ..Default::default() };
        let block = Arc::new(Block::new(position, Default::default(), transactions));
        let ancestors = Vec::from_iter(self.undecided.iter().map(|it| &it.1));
        let verdict = self.fixture.mempool.create_validator().check_descendant(&block, &ancestors);
        assert_eq!(
            verdict.is_ok(),
            expected,
            "the verdict {:?} differs from the reference",
            verdict.as_ref().err()
        );
        if let Ok(checked) = verdict {
            self.fixture.mempool.record_undecided(&checked);
            self.fixture.mempool.prepare_selection(self.random.random_range(0..8));
            self.undecided.push((block, checked));
        }
        expected
    }

    fn propose_arbitrary_block(&mut self) {
        let transactions =
            Vec::from_iter((0..self.random.random_range(1..4)).filter_map(|_| self.choose_recent()));
        let is_valid = self.propose_block(strip_verification(&transactions));
        self.count_event(if is_valid { "valid arbitrary block" } else { "invalid arbitrary block" });
    }

    fn propose_selected_block(&mut self) {
        let (time_ms, max_count) = (self.fixture.time_ms, *[2, 3, 999].choose(&mut self.random).unwrap());
        let ancestors = Vec::from_iter(self.undecided.iter().map(|it| &it.1));
        let request = SelectionRequest { ancestors: &ancestors, ..build_request(time_ms, max_count) };
        let selected = self.fixture.mempool.select_transactions(request, build_now(time_ms + 100));
        for index in (0..selected.len()).filter(|index| selected[*index].is_skip()) {
            assert!(
                selected[index].is_skip_for(&selected[index + 1]),
                "a skip is selected without its successor"
            );
            self.count_event("selected skip");
        }
        assert!(selected.len() <= max_count && self.propose_block(selected), "the selected block is invalid");
        if max_count == 999 {
            self.assert_complete_selection();
        }
    }

    /// The first pending transaction above the floor of each session must be one that the block cannot append.
    fn assert_complete_selection(&self) {
        let (time, included) = (build_time(self.fixture.time_ms), self.list_included(usize::MAX));
        let mut remaining = self.list_pending();
        remaining.retain(|item| compute_floor(item, &included, Timestamp(0)) < item.get_window().valid_from);
        remaining.sort_by_key(|item| (item.get_nonce_key(), item.get_window().valid_from));
        remaining.dedup_by_key(|item| item.get_nonce_key());
        assert!(remaining.iter().all(|item| item.is_skip() || !may_include(item, &included, time)));
    }

    fn commit_block(&mut self) {
        let (block, pending) = (self.undecided.remove(0).0, self.list_pending());
        self.fixture
            .mempool
            .apply_commit(&self.fixture.mempool.create_validator().commit_block(&block, None));
        while self.fixture.mempool.has_unfinished_commit() {
            self.fixture.mempool.remove_committed(2);
        }
        self.committed.push(block);
        let (time, included) = (self.get_committed_time(), self.list_included(0));
        for transaction in &pending {
            let window = transaction.get_window();
            if window.expires_at <= time || window.valid_from <= compute_floor(transaction, &included, time) {
                assert!(!self.fixture.is_pending(transaction), "an excluded transaction is pending");
            } else if !self.fixture.is_pending(transaction) {
                let is_blocked = transaction.is_skip() || !may_include(transaction, &included, time);
                assert!(is_blocked && (time - window.valid_from).as_secs() >= 2, "an eviction has no cause");
                self.count_event("gap timeout");
            }
        }
    }

    /// Rebuilds the replay set as a start does, from the encodings of the last 120 s of blocks.
    fn restart_pool(&mut self) {
        let time = self.get_committed_time();
        self.fixture.mempool = Fixture::new(MempoolConfig::default()).mempool;
        self.undecided.clear();
        for block in
            self.committed.iter().filter(|block| block.get_header().time + MAX_VALIDITY_WINDOW > time)
        {
            let nonces = BlockNonces::decode_block(&encode_value(&**block), time).unwrap().nonces;
            self.fixture.mempool.restore_nonces(&nonces, time);
        }
        self.count_event("restart");
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..100) {
            0 => self.restart_pool(),
            1 => self.fixture.time_ms += self.random.random_range(470..485) * TICK_MS,
            2..6 => self.undecided.truncate(self.random.random_range(0..2)),
            6..22 => self.fixture.time_ms += self.random.random_range(1..4) * TICK_MS,
            22..45 => self.sign_transactions(),
            45..50 => self.choose_recent().into_iter().for_each(|item| _ = self.fixture.try_insert(&item, 2)),
            50..70 if self.undecided.len() < 3 => self.propose_arbitrary_block(),
            70..85 if self.undecided.len() < 3 => self.propose_selected_block(),
            _ if !self.undecided.is_empty() => self.commit_block(),
            _ => {}
        }
    }

    /// Every entry commits or times out, long before the longest windows end.
    fn drain_pool(&mut self) {
        for _ in 0..100 {
            self.fixture.time_ms += TICK_MS;
            self.propose_selected_block();
            self.commit_block();
        }
        assert_eq!(self.fixture.mempool.get_transaction_count(), 0);
        assert!(!self.fixture.mempool.may_have_expired());
    }
}

#[test]
fn random_sessions_agree_with_the_reference_rule() {
    let mut event_counts = BTreeMap::new();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut simulation = Simulation {
            random: ChaCha8Rng::seed_from_u64(seed),
            fixture: Fixture { time_ms: 200_000, ..Fixture::new(MempoolConfig::default()) },
            signed: Vec::new(),
            committed: Vec::new(),
            undecided: Vec::new(),
            event_counts,
        };
        (0..STEP_COUNT).for_each(|_| simulation.run_step());
        simulation.drain_pool();
        event_counts = simulation.event_counts;
    }
    println!("{event_counts:?}");
    assert!(event_counts.len() == 5 && event_counts.values().all(|count| *count >= 100));
}
