//! The replay validator beside a pool that applies the commits later.

use jonquil_types::{Block, BlockPosition, Height, Priority};

use super::*;

#[test]
fn verdict_does_not_depend_on_how_many_commits_the_pool_has_applied() {
    let sign_at = |nonce: u64, time_ms: u64| {
        jonquil_types::testing::sign_transaction(Default::default(), 0, nonce, Timestamp(time_ms * 1000), b"")
    };
    let build_child = |height: u64, transactions| {
        let position =
            BlockPosition { height: Height(height), time: Timestamp(height * 1000), ..Default::default() };
        Block::new(position, Default::default(), transactions)
    };
    let mut mempool = Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 0);
    let mut validator = mempool.create_validator();
    let commits =
        [1, 2, 3].map(|height| validator.commit_block(&build_child(height, vec![sign_at(height, 0)]), None));
    for applied_count in 0..=commits.len() {
        commits[..applied_count].last().inspect(|block| mempool.apply_commit(block));
        assert_eq!(validator.count_unapplied(), commits.len() - applied_count);
        let verdicts =
            [1, 2, 3, 4].map(|nonce| validator.check_block(&build_child(4, vec![sign_at(nonce, 1)])).is_ok());
        assert_eq!(verdicts, [false, false, false, true], "{applied_count} commits are applied");
    }

    validator.skip_to_snapshot(Height(9));
    mempool.restore_nonces(
        &[(sign_at(8, 0).get_nonce_key(), sign_at(8, 0).get_replay_expiry())],
        Timestamp(9000),
    );
    assert!(!validator.is_ready());
    mempool.commit_block(&build_child(9, vec![sign_at(9, 0)]));
    let verdicts =
        [8, 9, 10].map(|nonce| validator.check_block(&build_child(10, vec![sign_at(nonce, 1)])).is_ok());
    assert_eq!(verdicts, [false, false, true]);
}
