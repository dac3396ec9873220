//! Reservations at the origin, and audits of pending transactions.

use std::collections::BTreeMap;

use jonquil_mempool::{AdmissionError, FeeJob, FundingList, Inserted, MempoolConfig};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{
    Address, AllowanceFunding, Block, BlockPosition, Funding, Height, ValidatorIndex, VerifiedTransaction,
    hash_parts,
};

use crate::fixture::*;

pub const FEE: u128 = 10;
const REMOVAL_PREFIX: &[u8] = b"remove";
/// A payload that starts with it is a removal that finds no entry.
pub const UNPAID_REMOVAL: &[u8] = b"missing";
pub const ACCEPTED: Result<Inserted, AdmissionError> = Ok(Inserted::New);
pub const REFUSED: Result<Inserted, AdmissionError> = Err(AdmissionError::InsufficientFee);

/// A pool with the state that its fee worker reads. A payload of 8 bytes is a transfer amount.
pub struct FeeFixture {
    pub pool: Fixture,
    pub balances: BTreeMap<Address, u128>,
    /// The account of each trade key.
    grants: BTreeMap<Address, Address>,
    /// The allowance of each signer whose payer is a sponsor.
    allowances: BTreeMap<Address, u64>,
    pub state_height: Height,
    audited_count: usize,
}

pub fn derive_address(account: u64) -> Address {
    derive_account_key(0, account).get_public_key()
}

impl FeeFixture {
    pub fn new(balances: &[(u64, u128)]) -> Self {
        let mut pool = Fixture::new(MempoolConfig::default());
        pool.mempool = pool.mempool.with_removal_function(|payload| {
            payload.starts_with(REMOVAL_PREFIX) || payload.starts_with(UNPAID_REMOVAL)
        });
        pool.mempool.set_fee(FEE as u64);
        let balances =
            balances.iter().map(|(account, balance)| (derive_address(*account), *balance)).collect();
        Self {
            pool,
            balances,
            grants: BTreeMap::new(),
            allowances: BTreeMap::new(),
            state_height: Height(0),
            audited_count: 0,
        }
    }

    pub fn read_funding(&self, transactions: &[VerifiedTransaction]) -> FundingList {
        let read_item = |transaction: &VerifiedTransaction| {
            let (signer, payload) = (transaction.get_signer(), transaction.get_payload());
            let payer = self.grants.get(&signer).copied().unwrap_or(signer);
            Funding {
                payer,
                allowance: self.allowances.get(&signer).map(|&available_amount| AllowanceFunding {
                    address: jonquil_types::PublicKey(hash_parts(&[&signer.0]).0),
                    available_amount,
                    account: signer,
                    account_balance: self.balances.get(&signer).copied().unwrap_or(0),
                }),
                balance: self.balances.get(&payer).copied().unwrap_or(0),
                transfer_amount: payload.try_into().map_or(0, u64::from_le_bytes),
                removal: payload.starts_with(REMOVAL_PREFIX).then(|| hash_parts(&[payload])),
            }
        };
        FundingList { height: self.state_height, items: transactions.iter().map(read_item).collect() }
    }

    pub fn submit_call(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
    ) -> Vec<Result<Inserted, AdmissionError>> {
        let (funding, now) = (self.read_funding(&transactions), build_now(self.pool.time_ms));
        self.pool.mempool.insert_submissions(transactions, Some(&funding), ValidatorIndex(OWN_INDEX), now)
    }

    fn submit_transaction(&mut self, transaction: VerifiedTransaction) -> Result<Inserted, AdmissionError> {
        self.submit_call(vec![transaction]).remove(0)
    }

    pub fn run_audits_until(&mut self, end_ms: u64) {
        for time_ms in self.pool.time_ms..=end_ms {
            let now = build_now(time_ms).monotonic;
            while let Some(FeeJob::Audit(transactions)) = self.pool.mempool.poll_audit(now) {
                self.audited_count += transactions.len();
                self.pool.mempool.finish_audit(&self.read_funding(&transactions), now);
            }
        }
        self.pool.time_ms = end_ms;
    }
}

#[test]
fn an_origin_counts_the_pending_fees_and_transfers_of_all_keys_of_a_payer() {
    let mut fixture = FeeFixture::new(&[(1, 3 * FEE + 50)]);
    fixture.grants.insert(derive_address(2), derive_address(1));
    let (overdraft, transfer) = (1000_u64.to_le_bytes(), 50_u64.to_le_bytes());
    for (account, nonce, payload, expected) in [
        (3, 0, NORMAL, REFUSED),
        (1, 1, &overdraft, ACCEPTED),
        (1, 2, &transfer, ACCEPTED),
        (2, 3, NORMAL, ACCEPTED),
        (1, 4, NORMAL, REFUSED),
        (2, 5, NORMAL, REFUSED),
        (2, 3, NORMAL, Ok(Inserted::AlreadyPending)),
    ] {
        assert_eq!(
            fixture.submit_transaction(sign_payload(account, nonce, payload)),
            expected,
            "nonce {nonce}"
        );
    }
    fixture.run_audits_until(20_000);
    assert_eq!(get_nonces(&fixture.pool.commit_next_block(9)), [1, 2, 3]);
}

#[test]
fn a_committed_fee_stays_reserved_until_the_state_has_its_block() {
    let mut fixture = FeeFixture::new(&[(1, FEE)]);
    let first = sign_payload(1, 0, NORMAL);
    assert_eq!(fixture.submit_transaction(first.clone()), ACCEPTED);
    let position = BlockPosition { height: Height(1), time: build_time(1), ..Default::default() };
    fixture.pool.mempool.apply_commit(
        &fixture
            .pool
            .mempool
            .create_validator()
            .commit_block(&Block::new(position, Default::default(), vec![first.into_inner()]), None),
    );
    assert_eq!(fixture.submit_transaction(sign_payload(1, 1, NORMAL)), REFUSED);
    // The same block has credited another fee.
    fixture.state_height = Height(1);
    assert_eq!(fixture.submit_transaction(sign_payload(1, 1, NORMAL)), ACCEPTED);
}

#[test]
fn each_existing_entry_has_one_free_removal() {
    let mut fixture = FeeFixture::new(&[]);
    let payloads = [b"remove1", b"remove1", b"remove2"];
    let results =
        [0, 1, 2].map(|nonce| fixture.submit_transaction(sign_payload(1, nonce, payloads[nonce as usize])));
    assert_eq!(results, [ACCEPTED, REFUSED, ACCEPTED]);
    (10..200).for_each(|nonce| fixture.pool.insert_new(&sign_payload(1, nonce, b"remove3")));
    fixture.run_audits_until(1100);
    assert_eq!(get_nonces(&fixture.pool.commit_next_block(999)), [0, 2, 10]);
}

#[test]
fn post_dated_transactions_reserve_nothing_from_current_ones_and_leave_with_the_funds() {
    let mut fixture = FeeFixture::new(&[(1, FEE)]);
    let sign_post_dated = |nonce, payload| sign_with_window(1, nonce, payload, 100_000..110_000);
    assert_eq!(fixture.submit_transaction(sign_post_dated(0, NORMAL)), ACCEPTED);
    assert_eq!(fixture.submit_transaction(sign_post_dated(1, NORMAL)), REFUSED);
    assert_eq!(fixture.submit_transaction(sign_post_dated(2, b"remove1")), ACCEPTED);
    fixture.run_audits_until(2000);
    assert_eq!(fixture.submit_transaction(sign_payload(1, 3, NORMAL)), ACCEPTED);
    assert_eq!(fixture.submit_transaction(sign_payload(1, 4, b"remove1")), ACCEPTED);
    assert_eq!(get_nonces(&fixture.pool.commit_next_block(9)), [3, 4]);
    fixture.balances.clear();
    fixture.run_audits_until(8000);
    assert_eq!(get_nonces(&fixture.pool.select_at(100_000, 9)), [2]);
}

#[test]
fn drained_matured_transactions_leave_half_of_each_draft_and_are_drafted_once() {
    let mut fixture = FeeFixture::new(&Vec::from_iter((1..=101).map(|account| (account, 200 * FEE))));
    let scheduled =
        Vec::from_iter((1..=100).map(|account| sign_with_window(account, 1000, NORMAL, 10_000..40_000)));
    assert_eq!(fixture.submit_call(scheduled), [ACCEPTED; 100]);
    // No audit runs after the accounts are drained.
    fixture.balances.retain(|address, _| *address == derive_address(101));
    fixture.pool.time_ms = 10_000;
    let mut unpaid_counts = Vec::new();
    for first_nonce in (0..110).step_by(10) {
        let nonces = Vec::from_iter(first_nonce..first_nonce + 10);
        let current = nonces.iter().map(|nonce| sign_with_window(101, *nonce, NORMAL, 10_000..40_000));
        assert_eq!(fixture.submit_call(current.collect()), [ACCEPTED; 10]);
        let time_ms = fixture.pool.time_ms + 200;
        let (paid, unpaid): (Vec<_>, Vec<_>) = (fixture.pool.select_at(time_ms, 20).into_iter())
            .partition(|transaction| fixture.balances.contains_key(&transaction.get_signer()));
        assert_eq!(get_nonces(&paid), nonces);
        let unpaid_ids = Vec::from_iter(unpaid.iter().map(|transaction| transaction.get_id()));
        fixture.pool.mempool.remove_unpaid(&unpaid_ids, build_now(time_ms).monotonic);
        fixture.pool.mempool.commit_block(&build_block(time_ms, paid));
        unpaid_counts.push(unpaid.len());
    }
    assert_eq!(unpaid_counts, [10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 0]);
}

#[test]
fn unpayable_gossip_crowds_out_nothing() {
    let mut fixture = FeeFixture::new(&[(1, 100 * FEE)]);
    (100..700).for_each(|account| fixture.pool.insert_new(&sign_payload(account, account, HIGH)));
    fixture.run_audits_until(10);
    // The origin is now suspected, so its gossip is audited before it has the minimum age.
    (700..800).for_each(|account| fixture.pool.insert_new(&sign_payload(account, account, HIGH)));
    (0..5).for_each(|nonce| fixture.pool.insert_new(&sign_payload(1, nonce, NORMAL)));
    fixture.run_audits_until(10);
    assert_eq!(get_nonces(&fixture.pool.commit_next_block(9)), [0, 1, 2, 3, 4]);
    fixture.run_audits_until(1100);
    assert_eq!(
        (fixture.pool.mempool.get_transaction_count(), fixture.pool.mempool.get_unpayable_count()),
        (0, 700)
    );
}

#[test]
fn gossip_that_precedes_the_local_commit_of_its_funds_is_kept() {
    let mut fixture = FeeFixture::new(&[]);
    (0..500).for_each(|nonce| fixture.pool.insert_new(&sign_payload(1, nonce, NORMAL)));
    fixture.run_audits_until(10);
    assert_eq!(
        (fixture.pool.mempool.get_transaction_count(), fixture.pool.mempool.get_selectable_count()),
        (500, 0)
    );
    fixture.balances.insert(derive_address(1), 500 * FEE);
    fixture.run_audits_until(300);
    assert_eq!(get_nonces(&fixture.pool.commit_next_block(999)), Vec::from_iter(0..500));
}

#[test]
fn a_receiver_audits_only_a_sample_of_the_gossip_that_commits_in_time() {
    let mut fixture = FeeFixture::new(&[(1, 10_000 * FEE)]);
    for block_index in 0..10 {
        (0..200)
            .for_each(|index| fixture.pool.insert_new(&sign_payload(1, block_index * 200 + index, NORMAL)));
        fixture.run_audits_until(fixture.pool.time_ms + 200);
        assert_eq!(fixture.pool.commit_next_block(999).len(), 200);
    }
    assert!((1..2000 / 32).contains(&fixture.audited_count), "{} audits", fixture.audited_count);
}

#[test]
fn a_transaction_that_an_own_block_leaves_out_is_not_selected_again() {
    let mut fixture = FeeFixture::new(&[]);
    let transactions = [0, 1].map(|nonce| sign_payload(1 + nonce, nonce, NORMAL));
    transactions.iter().for_each(|transaction| fixture.pool.insert_new(transaction));
    fixture.pool.mempool.remove_unpaid(&[transactions[0].get_id()], build_now(0).monotonic);
    assert_eq!(get_nonces(&fixture.pool.commit_next_block(1)), [1]);
}

#[test]
fn no_transaction_overtakes_those_that_an_audit_has_suspended_before_their_funds_arrived() {
    let (mut fixture, transactions) = (FeeFixture::new(&[]), sign_sequence(0..=500));
    fixture.pool.time_ms = 500;
    transactions[..500].iter().for_each(|item| fixture.pool.insert_new(item));
    fixture.run_audits_until(510);
    assert_eq!(fixture.pool.mempool.get_selectable_count(), 0);
    fixture.balances.insert(derive_address(1), 501 * FEE);
    fixture.pool.insert_new(&transactions[500]);
    fixture.run_audits_until(520);
    assert_eq!(fixture.pool.select_at(520, 999), []);
    fixture.run_audits_until(800);
    assert_eq!(fixture.pool.select_at(800, 999), strip_verification(&transactions));
}

#[test]
fn no_transaction_overtakes_one_that_an_own_block_has_left_out() {
    let (mut fixture, transactions) = (FeeFixture::new(&[(1, 2 * FEE)]), sign_sequence(0..2));
    fixture.pool.insert_new(&transactions[0]);
    fixture.pool.mempool.remove_unpaid(&[transactions[0].get_id()], build_now(0).monotonic);
    fixture.pool.insert_new(&transactions[1]);
    assert_eq!(fixture.pool.select_at(100, 9), []);
    fixture.run_audits_until(300);
    assert_eq!(fixture.pool.commit_next_block(9), strip_verification(&transactions));
}

#[test]
fn late_deposit_never_funds_a_successor_without_its_predecessor() {
    let transactions = sign_sequence([0, 100]);
    let mut selected_counts = Vec::new();
    for deposit_ms in (800..2500).step_by(20) {
        let mut fixture = FeeFixture::new(&[]);
        fixture.pool.insert_new(&transactions[0]);
        fixture.run_audits_until(100);
        fixture.pool.insert_new(&transactions[1]);
        fixture.run_audits_until(deposit_ms);
        fixture.balances.insert(derive_address(1), 2 * FEE);
        fixture.run_audits_until(deposit_ms + 300);
        let pending_count = fixture.pool.mempool.get_transaction_count();
        selected_counts.push((pending_count, fixture.pool.commit_next_block(9).len()));
    }
    selected_counts.dedup();
    assert_eq!(selected_counts, [(2, 2), (1, 0), (0, 0)]);
}

#[test]
fn commit_drops_the_suspended_and_post_dated_entries_that_it_supersedes() {
    let mut fixture = FeeFixture::new(&[]);
    sign_sequence((0..500).chain([1000])).iter().for_each(|item| fixture.pool.insert_new(item));
    fixture.run_audits_until(10);
    assert_eq!(fixture.pool.mempool.get_selectable_count(), 0);
    // The key signs for another account in session 1, with the `valid_from` of the removal.
    let unrelated = [sign_payload(1, 0, NORMAL), sign_in_session(1, 1, None, NORMAL, 1001..60_000)];
    unrelated.iter().for_each(|item| fixture.pool.insert_new(item));
    let removal = sign_at_position(None, 1001, b"remove1");
    fixture.pool.mempool.commit_block(&build_block(1001, strip_verification([&removal])));
    assert_eq!(fixture.pool.select_at(2000, 999), strip_verification(&unrelated));
    assert_eq!(fixture.pool.mempool.get_transaction_count(), 2);
}

#[test]
fn superseded_transfer_reserves_nothing() {
    let mut fixture = FeeFixture::new(&[(1, 100)]);
    let (removal, payment) = (sign_at_position(None, 1, b"remove1"), sign_at_position(Some(1), 2, NORMAL));
    assert_eq!(fixture.submit_transaction(sign_at_position(None, 0, &90_u64.to_le_bytes())), ACCEPTED);
    assert_eq!(fixture.submit_call(vec![removal.clone(), payment.clone()]), [ACCEPTED, REFUSED]);
    fixture.pool.mempool.apply_commit(
        &fixture
            .pool
            .mempool
            .create_validator()
            .commit_block(&build_block(1, strip_verification([&removal])), None),
    );
    assert_eq!(fixture.submit_transaction(payment), ACCEPTED);
}

#[test]
fn skip_needs_no_balance_but_a_successor_that_can_pay() {
    let (mut fixture, skip) = (FeeFixture::new(&[]), sign_at_position(None, 1, SKIP));
    let results = fixture.submit_call(vec![skip.clone(), sign_at_position(Some(1), 2, NORMAL)]);
    assert_eq!(results, [Err(AdmissionError::SkipWithoutSuccessor), REFUSED]);
    assert_eq!(fixture.pool.mempool.get_transaction_count(), 0);
    let call = vec![skip, sign_at_position(Some(1), 3, b"remove1")];
    assert_eq!(fixture.submit_call(call.clone()), [ACCEPTED; 2]);
    fixture.run_audits_until(8000);
    assert_eq!(fixture.pool.commit_next_block(9), strip_verification(&call));
}

#[test]
fn audit_removes_post_dated_skips_without_a_successor() {
    let mut fixture = FeeFixture::new(&[(1, 1000 * FEE)]);
    (100_000..100_100).for_each(|time_ms| fixture.pool.insert_new(&sign_at_position(None, time_ms, SKIP)));
    fixture.run_audits_until(1100);
    assert_eq!(fixture.pool.mempool.get_transaction_count(), 0);
}

#[test]
fn two_resends_reveal_that_the_first_transaction_of_a_session_cannot_pay() {
    let (transactions, mut fixture) = (sign_sequence(0..2), FeeFixture::new(&[]));
    let (signer, ids) = (transactions[0].get_signer(), [0, 1].map(|index| transactions[index].get_id()));
    fixture.balances.insert(signer, 2 * FEE);
    assert_eq!(fixture.submit_call(transactions.clone()), [ACCEPTED; 2]);
    for (balance, expected) in [(2 * FEE, [false; 2]), (0, [false; 2]), (0, [true; 2])] {
        fixture.balances.insert(signer, balance);
        assert_eq!(ids.map(|id| fixture.pool.mempool.review_resent_fee(&id)), expected);
        fixture.run_audits_until(fixture.pool.time_ms + 100);
    }
    assert_eq!(fixture.submit_transaction(transactions[0].clone()), REFUSED);
}

#[test]
fn an_origin_counts_a_sponsored_fee_toward_the_allowance_and_the_balance_of_the_sponsor() {
    let mut fixture = FeeFixture::new(&[(1, 3 * FEE)]);
    for signer in [2, 3].map(derive_address) {
        fixture.grants.insert(signer, derive_address(1));
        fixture.allowances.insert(signer, 2 * FEE as u64);
    }
    let verdicts = (0..)
        .zip([2, 2, 2, 3, 3])
        .map(|(nonce, account)| fixture.submit_transaction(sign_payload(account, nonce, NORMAL)));
    assert_eq!(Vec::from_iter(verdicts), [ACCEPTED, ACCEPTED, REFUSED, ACCEPTED, REFUSED]);
}

#[test]
fn an_origin_reserves_the_balance_of_the_account_once_its_allowance_is_reserved() {
    let mut fixture = FeeFixture::new(&[(1, 100 * FEE), (2, 2 * FEE)]);
    fixture.grants.insert(derive_address(2), derive_address(1));
    fixture.allowances.insert(derive_address(2), 2 * FEE as u64);
    let verdicts = (0..5).map(|nonce| fixture.submit_transaction(sign_payload(2, nonce, NORMAL)));
    assert_eq!(Vec::from_iter(verdicts), [ACCEPTED, ACCEPTED, ACCEPTED, ACCEPTED, REFUSED]);
}

#[test]
fn audit_survives_a_removal_that_gives_another_audited_skip_a_post_dated_successor() {
    let mut fixture = FeeFixture::new(&[(1, 2 * FEE)]);
    fixture.pool.time_ms = 100;
    // By `valid_from`, neither skip is directly before its successor.
    let call = vec![
        sign_at_position(None, 20, SKIP),
        sign_at_position(Some(20), 40_000, NORMAL),
        sign_at_position(None, 10, SKIP),
        sign_at_position(Some(10), 30_000, NORMAL),
    ];
    assert_eq!(fixture.submit_call(call.clone()), [ACCEPTED; 4]);
    fixture.run_audits_until(2000);
    assert_eq!(fixture.pool.select_at(30_000, 9), strip_verification(&call[2..]));
}

#[test]
fn transaction_that_an_audit_resumes_was_not_available_to_earlier_blocks() {
    let (mut fixture, transaction) = (FeeFixture::new(&[]), sign_payload(1, 0, HIGH));
    fixture.pool.insert_new(&transaction);
    fixture.pool.mempool.remove_unpaid(&[transaction.get_id()], build_now(0).monotonic);
    let position = BlockPosition { height: Height(100), time: build_time(1), ..Default::default() };
    fixture.pool.mempool.commit_block(&Block::new(position, Default::default(), Vec::new()));
    fixture.balances.insert(derive_address(1), FEE);
    fixture.run_audits_until(300);
    assert_eq!(fixture.pool.mempool.get_selectable_count(), 1);
    let availability = fixture.pool.mempool.get_availability(&transaction.get_id()).unwrap();
    assert!(availability.blocked_height > Height(100), "{availability:?}");
}
