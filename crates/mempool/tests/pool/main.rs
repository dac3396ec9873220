//! Admission, lookup and replay protection, and a comparison with a reference model.

mod cost;
mod deferred;
mod dependents;
mod fees;
mod fixture;
mod random_operations;
mod random_sessions;
mod replay_validator;
mod selection;
mod sessions;
mod undecided;

use std::collections::{BTreeMap, BTreeSet};

use fixture::*;
use jonquil_mempool::*;
use jonquil_types::{NonceKey, Timestamp, Transaction, ValidatorIndex, VerifiedTransaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn conflicting_gossip_is_stored_for_reconstruction_and_never_selected() {
    // The store has 128 KiB for each of two origins.
    let mut fixture = Fixture::new(MempoolConfig { max_bytes: 3 << 20, ..MempoolConfig::default() });
    let [pending, rival, local_rival] = [NORMAL, HIGH, b"local"].map(|payload| sign_payload(1, 1, payload));
    let count_visits = |fixture: &mut Fixture, transaction: &VerifiedTransaction| {
        fixture.mempool.store.publish_changes();
        let (prefix, mut count) = (u32::from_le_bytes(transaction.get_id().0.as_chunks().0[0]), 0);
        fixture
            .mempool
            .store
            .get_index()
            .visit_candidates(&[prefix], |_, item| count += usize::from(*item == **transaction));
        count
    };
    fixture.insert_new(&pending);
    assert!(fixture.mempool.needs_verification(&rival));
    for (transaction, origin) in [(&rival, 2), (&rival, 3), (&local_rival, OWN_INDEX)] {
        assert_eq!(fixture.try_insert(transaction, origin), Err(AdmissionError::NonceConflict));
    }
    assert!(!fixture.mempool.needs_verification(&rival));
    assert_eq!([&pending, &rival, &local_rival].map(|item| count_visits(&mut fixture, item)), [1, 1, 0]);

    // A flood displaces only the transactions of its own origin.
    let flood: Vec<_> = (0..100).map(|byte| sign_payload(1, 1, &[byte; 4000])).collect();
    flood.iter().for_each(|item| _ = fixture.try_insert(item, 3));
    assert_eq!(flood.iter().map(|item| count_visits(&mut fixture, item)).sum::<usize>(), 31);
    assert_eq!(fixture.mempool.get_transaction(&rival.get_id()), Some(&rival));

    assert_eq!(fixture.commit_next_block(10), [pending.into_inner()]);
    assert_eq!([&rival, &flood[99]].map(|item| count_visits(&mut fixture, item)), [0, 0]);
}

#[test]
fn conflicting_gossip_of_a_large_block_needs_no_repair() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let rivals = Vec::from_iter((0..1000).map(|nonce| sign_payload(1, nonce, &[0; 4000])));
    for rival in &rivals {
        fixture.insert_new(&sign_payload(1, rival.get_nonce(), NORMAL));
        assert_eq!(fixture.try_insert(rival, 2), Err(AdmissionError::NonceConflict));
    }
    assert!(rivals.iter().all(|rival| fixture.mempool.get_transaction(&rival.get_id()).is_some()));
}

#[test]
fn all_pools_keep_the_same_version_of_a_post_dated_transaction() {
    let sign_nonce = |index: u8| sign_with_window(1, 0, &[index], 50_000 + u64::from(index % 2)..60_000);
    let sign_position = |index: u8| sign_at_position(None, 50_000, &[index]);
    for versions in [[0, 1, 2, 3].map(sign_nonce), [0, 1, 2, 3].map(sign_position)] {
        let select_version = |own_index: usize| {
            let mut fixture = Fixture::new(MempoolConfig::default());
            assert_eq!(fixture.submit_call(&[&versions[own_index]]), [Ok(Inserted::New)]);
            // A client replaces no accepted transaction.
            let local_rival = &versions[(own_index + 1) % 4];
            assert_eq!(fixture.submit_call(&[local_rival]), [Err(AdmissionError::NonceConflict)]);
            for offset in 1..4 {
                _ = fixture.try_insert(&versions[(own_index + offset) % 4], offset as u16);
                fixture.mempool.assert_invariants();
            }
            fixture.select_at(55_000, 9)
        };
        let selections = [0, 1, 2, 3].map(select_version);
        assert!(selections.iter().all(|it| it.len() == 1 && *it == selections[0]), "{selections:?}");
    }
}

#[test]
fn admission_names_each_refusal() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let (transaction, rival) = (sign_payload(1, 1, NORMAL), sign_payload(1, 1, HIGH));
    assert!(fixture.mempool.needs_verification(&transaction));
    fixture.insert_new(&transaction);
    assert!(!fixture.mempool.needs_verification(&transaction));
    assert_eq!(fixture.try_insert(&transaction, 2), Ok(Inserted::AlreadyPending));
    assert_eq!(fixture.try_insert(&rival, 2), Err(AdmissionError::NonceConflict));

    // A pending rival does not make a block invalid, and the commit removes it.
    let block = build_block(1000, vec![rival.into_inner()]);
    assert_eq!(fixture.mempool.create_validator().check_block(&block), Ok(()));
    fixture.mempool.commit_block(&block);
    assert_eq!(fixture.mempool.get_transaction(&transaction.get_id()), None);
    assert_eq!(fixture.try_insert(&transaction, 2), Err(AdmissionError::NonceUsed));
    assert_eq!(fixture.try_insert(&sign_with_window(1, 2, NORMAL, 0..1000), 2), Err(AdmissionError::Expired));

    let post_dated = sign_with_window(1, 3, NORMAL, 125_000..126_000);
    assert_eq!(fixture.try_insert(&post_dated, OWN_INDEX), Err(AdmissionError::NotYetValid));
    fixture.insert_new(&post_dated);
    fixture.time_ms = 3_600_000;
    fixture.insert_new(&sign_with_window(1, 4, NORMAL, 0..1001));
}

#[test]
fn floods_leave_room_for_other_senders() {
    let mut fixture = Fixture::new(MempoolConfig { max_transaction_count: 1000, ..Default::default() });
    let mut next_nonce = 0;
    let mut flood_pool = |fixture: &mut Fixture, origin, account: Option<u64>| loop {
        next_nonce += 1;
        if let Err(error) =
            fixture.try_insert(&sign_payload(account.unwrap_or(next_nonce), next_nonce, NORMAL), origin)
        {
            return (error, fixture.mempool.get_transaction_count());
        }
    };
    assert_eq!(flood_pool(&mut fixture, OWN_INDEX, Some(0)), (AdmissionError::AccountLimit, 101));
    assert_eq!(flood_pool(&mut fixture, OWN_INDEX, None), (AdmissionError::MempoolFull, 801));
    assert_eq!(flood_pool(&mut fixture, 1, None), (AdmissionError::MempoolFull, 978));
    assert_eq!(fixture.try_insert(&sign_payload(9999, 0, NORMAL), 2), Ok(Inserted::New));
    fixture.commit_next_block(1000);
    assert_eq!(flood_pool(&mut fixture, OWN_INDEX, Some(0)), (AdmissionError::AccountLimit, 101));
}

#[test]
fn limits_hold_for_any_number_of_origins() {
    for (config, expected_count) in [
        (MempoolConfig { max_transaction_count: 10, ..Default::default() }, 10),
        (MempoolConfig { max_bytes: 5000, ..Default::default() }, 4),
        (MempoolConfig { max_transaction_count: 0, ..Default::default() }, 0),
    ] {
        let mut fixture = Fixture::new(config);
        let results =
            (0..20).map(|index| fixture.try_insert(&sign_payload(index, 0, &[0; 1000]), index as u16));
        assert_eq!(results.flatten().count(), expected_count);
    }
}

#[test]
fn candidates_match_the_prefix_and_are_capped() {
    let transactions: Vec<_> = (0..300).map(|nonce| sign_payload(nonce % 7, nonce, NORMAL)).collect();
    let get_prefix = |item: &Transaction| u32::from_le_bytes(*item.get_id().0.first_chunk().unwrap());
    let prefixes: Vec<_> = transactions.iter().map(|item| get_prefix(item)).collect();
    for (prefix_bits, mask) in [(0, 0), (6, 63), (32, u32::MAX)] {
        let mut fixture = Fixture::new(MempoolConfig { prefix_bits, ..Default::default() });
        transactions.iter().for_each(|transaction| fixture.insert_new(transaction));
        fixture.mempool.store.publish_changes();
        let mut candidates = vec![BTreeSet::new(); prefixes.len()];
        fixture.mempool.store.get_index().visit_candidates(&prefixes, |position, candidate| {
            assert_eq!(get_prefix(candidate) & mask, prefixes[position] & mask);
            assert!(candidates[position].insert(candidate.get_id()));
        });
        for (position, transaction) in transactions.iter().enumerate() {
            let match_count =
                prefixes.iter().filter(|prefix| (**prefix ^ prefixes[position]) & mask == 0).count();
            assert_eq!(candidates[position].len(), match_count.min(MAX_PREFIX_CANDIDATES));
            assert_eq!(fixture.mempool.get_transaction(&transaction.get_id()), Some(transaction));
        }
    }
}

#[test]
fn check_block_enforces_exact_boundaries() {
    let mut mempool = Fixture::new(MempoolConfig::default()).mempool;
    let first = sign_with_window(1, 1, NORMAL, 100..200).into_inner();
    let second = sign_with_window(1, 1, NORMAL, 100..900).into_inner();
    for (time_ms, is_valid) in [(99, false), (100, true), (199, true), (200, false)] {
        let expected = if is_valid { Ok(()) } else { Err(BlockValidityError::OutsideWindow(first.get_id())) };
        assert_eq!(
            mempool.create_validator().check_block(&build_block(time_ms, vec![first.clone()])),
            expected
        );
    }
    let result =
        mempool.create_validator().check_block(&build_block(150, vec![first.clone(), second.clone()]));
    assert_eq!(result, Err(BlockValidityError::DuplicateNonce(second.get_id())));
    mempool.commit_block(&build_block(150, vec![first]));
    let result = mempool.create_validator().check_block(&build_block(199, vec![second.clone()]));
    assert_eq!(result, Err(BlockValidityError::ReplayedNonce(second.get_id())));
    assert_eq!(mempool.create_validator().check_block(&build_block(200, vec![second])), Ok(()));
}

/// Random arrivals, pipelined proposals, foreign blocks and pauses, against maps that never collect garbage.
#[test]
fn random_histories_agree_with_the_reference_model() {
    for seed in 0..8 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new(MempoolConfig { prefix_bits: 4, ..Default::default() });
        let mut used_until = BTreeMap::<NonceKey, Timestamp>::new();
        let mut pending = Vec::<Transaction>::new();
        let (mut pipelined, mut post_dated) = (Vec::new(), Vec::new());
        for _ in 0..200 {
            let time_ms = fixture.time_ms + 200 + if rng.random_ratio(1, 60) { 4_294_000 } else { 0 };
            let is_used = |item: &Transaction, time| {
                used_until.get(&item.get_nonce_key()).is_some_and(|end| *end > time)
            };
            let mut foreign = Vec::new();
            for _ in 0..8 {
                let valid_from = fixture.time_ms + rng.random_range(0..2) * rng.random_range(0..2000);
                let window_ms = valid_from..valid_from + rng.random_range(1..6000);
                let payload = [HIGH, NORMAL][rng.random_range(0..2)];
                let item =
                    sign_with_window(rng.random_range(0..8), rng.random_range(0..30), payload, window_ms);
                let is_valid = item.get_window().contains_time(build_time(time_ms))
                    && !is_used(&item, build_time(time_ms));
                foreign = vec![Transaction::clone(&item)];
                assert_eq!(
                    fixture
                        .mempool
                        .create_validator()
                        .check_block(&build_block(time_ms, foreign.clone()))
                        .is_ok(),
                    is_valid
                );
                foreign.retain(|_| is_valid);
                let origin = rng.random_range(0..3);
                let get_rank = |it: &Transaction| (it.get_window().valid_from, it.get_id());
                let is_replaced = |other: &Transaction| {
                    origin != OWN_INDEX
                        && other.get_nonce_key() == item.get_nonce_key()
                        && post_dated.contains(other)
                        && get_rank(&item) < get_rank(other)
                };
                pending.retain(|other| !is_replaced(other));
                let is_new = !is_used(&item, build_time(fixture.time_ms))
                    && pending.iter().all(|other| other.get_nonce_key() != item.get_nonce_key());
                assert_eq!(fixture.try_insert(&item, origin) == Ok(Inserted::New), is_new);
                post_dated.extend((valid_from > fixture.time_ms + 500).then(|| Transaction::clone(&item)));
                pending.extend(is_new.then(|| item.into_inner()));
            }
            let is_pipelined = time_ms == fixture.time_ms + 200 && rng.random_ratio(3, 4);
            let block = build_block(time_ms, if is_pipelined { pipelined } else { foreign });
            assert_eq!(fixture.mempool.create_validator().check_block(&block), Ok(()), "seed {seed}");
            let request = SelectionRequest {
                ancestors: &[&fixture.mempool.create_validator().check_descendant(&block, &[]).unwrap()],
                ..build_request(time_ms + 200, rng.random_range(0..12))
            };
            pipelined = fixture.mempool.select_transactions(request, build_now(time_ms));
            fixture.mempool.commit_block(&block);
            fixture.time_ms = time_ms;
            used_until.extend(
                block
                    .get_transactions()
                    .iter()
                    .map(|item| (item.get_nonce_key(), item.get_window().expires_at)),
            );
            pending.retain(|item| {
                let is_live = |end: &Timestamp| *end > build_time(time_ms);
                is_live(&item.get_window().expires_at)
                    && !used_until.get(&item.get_nonce_key()).is_some_and(is_live)
            });
            assert_eq!(fixture.mempool.get_transaction_count(), pending.len(), "seed {seed}");
            assert_account_prefixes(&pipelined, &pending, &post_dated, build_time(time_ms + 200));
        }
    }
}

/// Asserts that each account's part of `selected` is a prefix of its valid `pending` transactions, in ascending
/// order of `valid_from`. The transactions in `post_dated` need only keep that order.
fn assert_account_prefixes(
    selected: &[Transaction],
    pending: &[Transaction],
    post_dated: &[Transaction],
    time: Timestamp,
) {
    for signer in selected.iter().map(Transaction::get_signer) {
        let is_relevant =
            |item: &&Transaction| item.get_signer() == signer && item.get_window().contains_time(time);
        assert!(selected.iter().filter(is_relevant).is_sorted_by_key(|item| item.get_window().valid_from));
        let is_queued = |item: &&Transaction| is_relevant(item) && !post_dated.contains(item);
        let mut queue: Vec<_> = pending.iter().filter(is_queued).collect();
        queue.sort_by_key(|item| item.get_window().valid_from);
        assert!(queue.starts_with(&selected.iter().filter(is_queued).collect::<Vec<_>>()));
    }
}

#[test]
fn post_dated_transactions_have_their_own_capacity() {
    let config =
        MempoolConfig { max_transaction_count: 1000, max_post_dated_count: 1000, ..Default::default() };
    let mut fixture = Fixture::new(config);
    for window_ms in [100_000..110_000, 0..10_000] {
        let mut count_accepted = |get_account: fn(u64) -> u64| {
            let sign_item = |index| {
                sign_with_window(get_account(index), window_ms.start + index, NORMAL, window_ms.clone())
            };
            (1..).take_while(|index| fixture.try_insert(&sign_item(*index), OWN_INDEX).is_ok()).count()
        };
        assert_eq!([count_accepted(|_| 0), count_accepted(|index| index)], [101, 700]);
    }
}

#[test]
fn configuration_has_defaults_and_rejects_unknown_keys() {
    let config: MempoolConfig = toml::from_str("min_age = \"7ms\"").unwrap();
    assert_eq!(config, MempoolConfig { min_age: std::time::Duration::from_millis(7), ..Default::default() });
    assert!(toml::from_str::<MempoolConfig>("max_age = 1").unwrap_err().to_string().contains("max_age"));
    assert!(toml::from_str::<MempoolConfig>("tik = 1").unwrap_err().to_string().contains("tik"));
}

#[test]
fn unfinished_commit_is_invisible_except_in_the_counts() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let transactions: Vec<_> = (0..100).map(|nonce| sign_payload(nonce % 9, nonce, NORMAL)).collect();
    let post_dated = [100, 101].map(|nonce| sign_with_window(9, nonce, NORMAL, 50_000..60_000));
    let arrivals = [&transactions[..], &post_dated].concat();
    let results = fixture.mempool.insert_submissions(arrivals, None, ValidatorIndex(1), build_now(0));
    assert_eq!(results, [Ok(Inserted::New); 102]);
    assert_eq!(fixture.mempool.get_selectable_count(), 100);

    let committed: Vec<_> = transactions[..70].iter().map(|item| Transaction::clone(item)).collect();
    fixture.mempool.apply_commit(
        &fixture.mempool.create_validator().commit_block(&build_block(200, committed.clone()), None),
    );
    fixture.mempool.remove_committed(40);
    assert_eq!(fixture.mempool.get_selectable_count(), 60);
    assert_eq!(fixture.try_insert(&transactions[69], 1), Err(AdmissionError::NonceUsed));
    assert!(
        fixture.mempool.create_validator().check_block(&build_block(400, committed[69..].to_vec())).is_err()
    );
    assert_eq!(get_nonces(&fixture.select_at(400, 100)), Vec::from_iter(70..100));
    assert!(!fixture.mempool.has_unfinished_commit());

    fixture.mempool.commit_block(&build_block(50_000, Vec::new()));
    assert_eq!((fixture.mempool.get_selectable_count(), fixture.select_at(50_001, 100).len()), (30, 32));
}

#[test]
fn nonce_of_an_undecided_block_is_used_only_on_its_branch() {
    let (mut fixture, transaction) = (Fixture::new(MempoolConfig::default()), sign_payload(0, 7, NORMAL));
    fixture.insert_new(&transaction);
    let build_spending_block = |time_ms| build_block(time_ms, vec![Transaction::clone(&transaction)]);
    let grandparent =
        fixture.mempool.create_validator().check_descendant(&build_spending_block(200), &[]).unwrap();
    let parent = fixture
        .mempool
        .create_validator()
        .check_descendant(&build_block(250, Vec::new()), &[&grandparent])
        .unwrap();
    let ancestors = &[&grandparent, &parent];
    assert_eq!(
        fixture.mempool.create_validator().check_descendant(&build_spending_block(300), ancestors).map(drop),
        Err(BlockValidityError::ReplayedNonce(transaction.get_id()))
    );
    let request = SelectionRequest { ancestors, ..build_request(300, 10) };
    assert_eq!(fixture.mempool.select_transactions(request, build_now(300)), []);

    fixture.mempool.commit_block(&build_block(300, Vec::new()));
    fixture.time_ms = 300;
    assert_eq!(get_nonces(&fixture.commit_next_block(10)), [7]);
}
