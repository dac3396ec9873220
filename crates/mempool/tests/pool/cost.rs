//! The limit on the summed cost of a block, in selection and in validation.

use jonquil_mempool::*;
use jonquil_types::limits::MAX_BLOCK_COST;

use crate::fixture::*;

const EXPENSIVE: &[u8] = b"expensive";
const EXPENSIVE_COST: u32 = MAX_BLOCK_COST / 3;

#[test]
fn selection_defers_what_exceeds_the_block_cost_and_validation_rejects_it() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let compute_cost = |payload: &[u8]| if payload == EXPENSIVE { EXPENSIVE_COST } else { 1 };
    fixture.mempool = fixture.mempool.with_cost_function(compute_cost);
    let expensive = (0..4).map(|nonce| sign_payload(1, nonce, EXPENSIVE));
    let transactions: Vec<_> = expensive.chain([sign_payload(2, 4, NORMAL)]).collect();
    transactions.iter().for_each(|transaction| fixture.insert_new(transaction));

    let block = build_block(100, transactions.into_iter().map(|item| item.into_inner()).collect());
    let expected = BlockValidityError::ExcessiveCost(4 * EXPENSIVE_COST + 1);
    assert_eq!(fixture.mempool.create_validator().check_block(&block), Err(expected));
    assert_eq!(3 * EXPENSIVE_COST + 1, MAX_BLOCK_COST);
    assert_eq!(get_nonces(&fixture.commit_next_block(10)), [0, 1, 2, 4]);
    assert_eq!(get_nonces(&fixture.commit_next_block(10)), [3]);
}
