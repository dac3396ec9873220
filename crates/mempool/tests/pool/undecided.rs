//! Preparing a selection loses no transaction and keeps each account's order, whichever blocks commit.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_mempool::*;
use jonquil_types::{Block, BlockPosition};
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[test]
fn selection_has_exactly_the_pending_transactions_that_its_branch_lacks() {
    for seed in 0..20 {
        let (mut fixture, mut rng) =
            (Fixture::new(MempoolConfig::default()), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let (mut pending, mut branch) = (Vec::new(), VecDeque::<(Arc<Block>, CheckedBlock)>::new());
        for step in 0..60 {
            for nonce in step * 5..(step + 1) * 5 {
                let transaction = sign_payload(rng.random_range(0..8), nonce, NORMAL);
                fixture.insert_new(&transaction);
                pending.push(transaction.into_inner());
            }
            let mempool = &mut fixture.mempool;
            mempool.prepare_selection(rng.random_range(0..15));
            if rng.random_ratio(1, 5) {
                branch.truncate(rng.random_range(0..=branch.len()));
            }
            let ancestors = Vec::from_iter(branch.iter().map(|item| &item.1));
            let mut expected = pending.clone();
            expected.retain(|item| !branch.iter().any(|(block, _)| block.get_transactions().contains(item)));
            if rng.random() {
                let request = SelectionRequest { ancestors: &ancestors, ..build_request(100, 1000) };
                assert_eq!(mempool.select_transactions(request, build_now(100)), expected, "seed {seed}");
            }
            expected.retain(|_| rng.random());
            let height = mempool.get_committed_height() + 1 + branch.len() as u64;
            let position = BlockPosition { height, time: build_time(100), ..Default::default() };
            let block = Arc::new(Block::new(position, Default::default(), expected));
            branch.push_back((
                block.clone(),
                mempool.create_validator().check_descendant(&block, &ancestors).unwrap(),
            ));
            if rng.random_ratio(3, 4) {
                mempool.record_undecided(&branch.back().unwrap().1);
            }
            while let Some((block, _)) = branch.pop_front_if(|_| rng.random_ratio(1, 3)) {
                mempool.commit_block(&block);
                pending.retain(|item| !block.get_transactions().contains(item));
            }
            assert_eq!(mempool.get_transaction_count(), pending.len());
        }
        let height = fixture.mempool.get_committed_height() + 60;
        let position = BlockPosition { height, time: build_time(60_000), ..Default::default() };
        fixture.mempool.commit_block(&Block::new(position, Default::default(), Vec::new()));
        assert_eq!(fixture.mempool.get_transaction_count(), 0, "the transactions of lost blocks expire");
    }
}
