//! Random operations on a pool with a fee: skips, unpaid removals, forked sessions, post-dating, audits and lost branches. The pool's
//! invariants must hold after each one.

use std::collections::BTreeMap;

use jonquil_mempool::{CheckedBlock, FeeJob, FundingList, SelectionRequest};
use jonquil_types::{Block, BlockPosition, Height, MonotonicTime, Transaction, VerifiedTransaction};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fees::{FEE, FeeFixture, UNPAID_REMOVAL, derive_address};
use crate::fixture::*;

/// `POOL_SEED_COUNT` in the environment replaces it.
const SEED_COUNT: u64 = 100;
const STEP_COUNT: usize = 400;
const ACCOUNT_COUNT: u64 = 2;
/// All times are multiples of this, so that positions collide.
const TICK_MS: u64 = 100;
const MAX_UNDECIDED_COUNT: usize = 3;
const RECENT_COUNT: usize = 24;
const PAYLOADS: [&[u8]; 8] =
    [NORMAL, NORMAL, HIGH, UNPAID_REMOVAL, UNPAID_REMOVAL, b"remove1", b"remove2", &25_u64.to_le_bytes()];

struct Simulation {
    random: ChaCha8Rng,
    fixture: FeeFixture,
    signed: Vec<VerifiedTransaction>,
    undecided: Vec<(Block, CheckedBlock)>,
    /// The result of the running audit, which other operations overtake.
    audit: Option<FundingList>,
    event_counts: BTreeMap<&'static str, usize>,
}

impl Simulation {
    fn count_events(&mut self, name: &'static str, count: usize) {
        *self.event_counts.entry(name).or_default() += count;
    }

    fn get_monotonic_time(&self) -> MonotonicTime {
        build_now(self.fixture.pool.time_ms).monotonic
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).unwrap()
    }

    fn choose_recent(&mut self) -> Option<VerifiedTransaction> {
        self.signed[self.signed.len().saturating_sub(RECENT_COUNT)..].choose(&mut self.random).cloned()
    }

    /// Signs consecutive transactions from a position that may fork the session.
    fn sign_run(&mut self, account: u64, session_id: u64) -> Vec<VerifiedTransaction> {
        let mut valid_from_ms = self.fixture.pool.time_ms - self.random.random_range(0..6) * TICK_MS;
        let after_ticks = self.choose_value(&[None, None, None, Some(1), Some(3), Some(1190)]);
        let (mut after_ms, mut run) = (after_ticks.map(|ticks| valid_from_ms - ticks * TICK_MS), Vec::new());
        for _ in 0..self.random.random_range(1..5) {
            let payload = if self.random.random_bool(0.35) { SKIP } else { self.choose_value(&PAYLOADS) };
            let window_ms = valid_from_ms..valid_from_ms + self.choose_value(&[3, 20, 200, 200]) * TICK_MS;
            run.push(sign_in_session(
                account,
                session_id,
                after_ms.replace(valid_from_ms),
                payload,
                window_ms,
            ));
            valid_from_ms += self.choose_value(&[1, 2, 15, 40]) * TICK_MS;
        }
        run
    }

    fn add_transactions(&mut self) {
        let (account, session_id) =
            (self.random.random_range(0..ACCOUNT_COUNT), self.random.random_range(0..4));
        let mut call = Vec::new();
        for _ in 0..self.random.random_range(1..4) {
            call.extend(self.sign_run(account, session_id));
        }
        let valid_from_ms = self.fixture.pool.time_ms + self.choose_value(&[0, 10]) * TICK_MS;
        let (nonce, payload) = (self.random.random_range(0..50), self.choose_value(&PAYLOADS));
        call.push(sign_with_window(account, nonce, payload, valid_from_ms..valid_from_ms + 20 * TICK_MS));
        self.signed.extend(call.clone());
        if self.random.random_bool(0.5) {
            let results = self.fixture.submit_call(call);
            return self.count_events("accepted submission", results.iter().flatten().count());
        }
        if self.random.random_bool(0.3) {
            call.shuffle(&mut self.random);
        }
        for transaction in call.iter().filter(|_| self.random.random_bool(0.9)) {
            _ = self.fixture.pool.try_insert(transaction, 1);
            self.fixture.pool.mempool.assert_invariants();
        }
    }

    fn resend_transaction(&mut self) {
        let Some(transaction) = self.choose_recent() else { return };
        if self.random.random_bool(0.5) {
            _ = self.fixture.pool.try_insert(&transaction, 2);
        } else if self.fixture.pool.mempool.review_resent_fee(&transaction.get_id()) {
            self.count_events("eviction at a resend", 1);
        }
    }

    fn advance_audit(&mut self) {
        let (now, wall) = (self.get_monotonic_time(), build_time(self.fixture.pool.time_ms));
        let mempool = &mut self.fixture.pool.mempool;
        mempool.record_certified_height(
            mempool.get_committed_height(),
            jonquil_types::Now { monotonic: now, wall },
        );
        if let Some(funding) = self.audit.take() {
            let old_count = mempool.get_unpayable_count();
            mempool.finish_audit(&funding, now);
            let evicted_count = mempool.get_unpayable_count() - old_count;
            self.count_events("eviction by an audit", evicted_count as usize);
        } else if let Some(FeeJob::Audit(transactions)) = mempool.poll_audit(now) {
            self.audit = Some(self.fixture.read_funding(&transactions));
        }
    }

    /// Extends the branch, and returns `true`, if `transactions` form a valid block.
    fn propose_block(&mut self, transactions: Vec<Transaction>) -> bool {
        let Fixture { mempool, time_ms } = &mut self.fixture.pool;
        let height = mempool.get_committed_height() + self.undecided.len() as u64 + 1;
        let position = BlockPosition { height, time: build_time(*time_ms), ..Default::default() };
        let block = Block::new(position, Default::default(), transactions);
        let ancestors = Vec::from_iter(self.undecided.iter().map(|it| &it.1));
        let Ok(checked) = mempool.create_validator().check_descendant(&block, &ancestors) else {
            return false;
        };
        mempool.record_undecided(&checked);
        mempool.prepare_selection(self.random.random_range(0..16));
        self.undecided.push((block, checked));
        true
    }

    fn propose_selected_block(&mut self) {
        let (time_ms, max_count) = (self.fixture.pool.time_ms, self.choose_value(&[1, 3, 999]));
        let ancestors = Vec::from_iter(self.undecided.iter().map(|it| &it.1));
        let request = SelectionRequest { ancestors: &ancestors, ..build_request(time_ms, max_count) };
        let selected = self.fixture.pool.mempool.select_transactions(request, build_now(time_ms + 10));
        self.fixture.pool.mempool.assert_invariants();
        for (index, skip) in selected.iter().enumerate().filter(|(_, item)| item.is_skip()) {
            assert!(skip.is_skip_for(&selected[index + 1]), "a skip is selected without its successor");
            self.count_events("selected skip", 1);
        }
        let mempool = &self.fixture.pool.mempool;
        let mut removal_count = 0;
        for (index, item) in selected.iter().enumerate().filter(|(_, it)| mempool.is_dependent(&it.get_id()))
        {
            let has_successor = selected[index..].iter().any(|later| item.is_predecessor_of(later));
            assert!(has_successor, "a dependent is selected without its successor");
            removal_count += usize::from(!item.is_skip());
        }
        self.count_events("selected unpaid removal", removal_count);
        assert!(self.propose_block(selected), "the selected block is invalid");
    }

    fn commit_block(&mut self) {
        let block = self.undecided.remove(0).0;
        // The state lags behind the commits.
        self.fixture.state_height =
            Height(block.get_height().0 - self.random.random_range(0..2)).max(self.fixture.state_height);
        self.fixture
            .pool
            .mempool
            .apply_commit(&self.fixture.pool.mempool.create_validator().commit_block(&block, None));
    }

    fn run_step(&mut self) {
        let now = self.get_monotonic_time();
        match self.random.random_range(0..100) {
            0..15 => self.fixture.pool.time_ms += self.choose_value(&[1, 2, 5, 11]) * TICK_MS,
            15..33 => self.add_transactions(),
            33..39 => self.resend_transaction(),
            39..57 => self.advance_audit(),
            57..61 => {
                let address = derive_address(self.random.random_range(0..ACCOUNT_COUNT));
                let balance = self.choose_value(&[0, 3, 100, 100]) * FEE;
                self.fixture.balances.insert(address, balance);
            }
            61..64 => {
                let ids = Vec::from_iter((0..3).filter_map(|_| Some(self.choose_recent()?.get_id())));
                self.fixture.pool.mempool.remove_unpaid(&ids, now);
            }
            64..68 => {
                let kept_count = self.undecided.len().min(self.random.random_range(0..2));
                let lost_count = self.undecided.drain(kept_count..).count();
                self.count_events("lost block", lost_count);
            }
            68..70 => self.fixture.pool.mempool.enqueue_deferred(self.random.random_range(0..16)),
            70..76 => self.fixture.pool.mempool.remove_committed(self.random.random_range(1..4)),
            76..81 if self.undecided.len() < MAX_UNDECIDED_COUNT => {
                let transactions = Vec::from_iter(self.choose_recent());
                let is_valid = self.propose_block(strip_verification(&transactions));
                self.count_events("arbitrary block", is_valid.into());
            }
            81..90 if self.undecided.len() < MAX_UNDECIDED_COUNT => self.propose_selected_block(),
            _ if !self.undecided.is_empty() => self.commit_block(),
            _ => {}
        }
    }

    /// Every window ends, so nothing may remain.
    fn drain_pool(&mut self) {
        self.undecided.clear();
        self.fixture.pool.time_ms += 60_000;
        // A lost block keeps its entries until its height commits.
        for _ in 0..MAX_UNDECIDED_COUNT {
            assert!(self.propose_block(Vec::new()));
            self.commit_block();
        }
        let mempool = &mut self.fixture.pool.mempool;
        mempool.remove_committed(usize::MAX);
        mempool.assert_invariants();
        assert_eq!(mempool.get_transaction_count(), 0);
    }
}

#[test]
fn invariants_hold_after_each_random_operation() {
    let seed_count = std::env::var("POOL_SEED_COUNT").map_or(SEED_COUNT, |text| text.parse().unwrap());
    let mut event_counts = BTreeMap::new();
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut simulation = Simulation {
            random: ChaCha8Rng::seed_from_u64(seed),
            fixture: FeeFixture::new(&[(0, 100 * FEE)]),
            signed: Vec::new(),
            undecided: Vec::new(),
            audit: None,
            event_counts,
        };
        simulation.fixture.pool.time_ms = 200_000;
        for _ in 0..STEP_COUNT {
            simulation.run_step();
            simulation.fixture.pool.mempool.assert_invariants();
        }
        simulation.drain_pool();
        event_counts = simulation.event_counts;
    }
    println!("{event_counts:?}");
    assert!(event_counts.len() == 7 && event_counts.values().all(|count| *count >= 10));
}
