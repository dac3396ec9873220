//! The fee worker's check of a draft.

use jonquil_engine::Event;
use jonquil_mempool::{FeeJob, FeeReport};
use jonquil_storage::SimulatedDisk;

use crate::harness::Chain;

#[test]
fn draft_is_checked_against_its_own_parent_whichever_block_was_prepared() {
    let chain = Chain::new(1, 1);
    let mut worker = chain.boot_node(&SimulatedDisk::new()).workers.fees;
    let parents = [chain.build_block(1, &[0; 1]), chain.build_block(1, &[0; 10])];
    for prepared in &parents {
        for (expected_count, parent) in parents.iter().enumerate() {
            worker.handle_job(FeeJob::Preparation(vec![prepared.clone()]));
            let job = FeeJob::Proposal { ancestors: vec![parent.clone()], draft: chain.build_block(2, &[0]) };
            let Event::FeesChecked(FeeReport::Proposal { block, unpaid_ids, .. }) = worker.handle_job(job)
            else {
                panic!("expected FeeReport::Proposal");
            };
            assert_eq!(
                (unpaid_ids.len(), block.get_transactions().len()),
                (expected_count, 1 - expected_count)
            );
        }
    }
}
