//! The fee worker's check of a draft.

use std::sync::Arc;

use jonquil_engine::{Event, ExecutionJob};
use jonquil_mempool::{FeeJob, FeeReport};
use jonquil_storage::SimulatedDisk;
use jonquil_types::testing::{sign_session_transaction, sign_transaction};
use jonquil_types::{Block, BlockPosition, ChainId, SessionPosition, Timestamp};

use crate::harness::{Chain, DEPENDENT_PAYLOAD, DRAINING_PAYLOAD};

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

#[test]
fn prechecked_draft_is_checked_against_a_parent_that_arrives_later_or_is_not_listed() {
    let chain = Chain::new(1, 1);
    let mut worker = chain.boot_node(&SimulatedDisk::new()).workers.fees;
    let (parents, draft) =
        ([chain.build_block(1, &[0; 1]), chain.build_block(1, &[0; 10])], chain.build_block(2, &[0]));
    for (ancestors, expected_count) in [(&parents[..1], 1), (&parents[1..], 0), (&[], 0)] {
        worker.handle_job(FeeJob::Candidates(draft.get_transactions().to_vec()));
        worker.handle_job(FeeJob::Preparation(parents[..1].to_vec()));
        let job = FeeJob::Proposal { ancestors: ancestors.to_vec(), draft: draft.clone() };
        let Event::FeesChecked(FeeReport::Proposal { block, .. }) = worker.handle_job(job) else {
            panic!("expected FeeReport::Proposal");
        };
        assert_eq!(block.get_transactions().len(), expected_count);
    }
}

#[test]
fn block_has_no_transaction_that_the_removal_of_another_has_left_unpaid() {
    let chain = Chain::new(1, 1);
    let mut worker = chain.boot_node(&SimulatedDisk::new()).workers.fees;
    let template = chain.build_block(1, &[0]);
    for dependent_count in 1..6 {
        let sign_dependent =
            |nonce| sign_transaction(ChainId::default(), 0, nonce, Timestamp(0), DEPENDENT_PAYLOAD);
        let transactions =
            (0..dependent_count).map(sign_dependent).chain(template.get_transactions().to_vec());
        let draft =
            Block::new(template.get_header().get_position(), Default::default(), transactions.collect());
        let job = FeeJob::Proposal { ancestors: Vec::new(), draft: Arc::new(draft) };
        let Event::FeesChecked(FeeReport::Proposal { block, .. }) = worker.handle_job(job) else {
            panic!("expected FeeReport::Proposal");
        };
        assert_eq!(
            block.get_transactions(),
            template.get_transactions(),
            "{dependent_count} dependent transactions"
        );
    }
}

#[test]
fn two_removals_defer_no_transaction_that_pays() {
    let chain = Chain::new(1, 1);
    let mut worker = chain.boot_node(&SimulatedDisk::new()).workers.fees;
    let payloads = [DEPENDENT_PAYLOAD, DEPENDENT_PAYLOAD, &[0], DEPENDENT_PAYLOAD];
    let sign_payload =
        |(nonce, payload)| sign_transaction(ChainId::default(), 0, nonce, Timestamp(0), payload);
    let transactions = Vec::from_iter((0..).zip(payloads).map(sign_payload));
    let position = chain.build_block(1, &[0]).get_header().get_position();
    let draft = Arc::new(Block::new(position, Default::default(), transactions.clone()));
    let Event::FeesChecked(FeeReport::Proposal { block, .. }) =
        worker.handle_job(FeeJob::Proposal { ancestors: Vec::new(), draft })
    else {
        panic!("expected FeeReport::Proposal");
    };
    assert_eq!(block.get_transactions(), &transactions[2..]);
}

#[test]
fn successors_of_an_unpaid_transaction_leave_the_block_and_are_not_reported_as_unpaid() {
    let chain = Chain::new(1, 1);
    let mut worker = chain.boot_node(&SimulatedDisk::new()).workers.fees;
    let (paid, skip) = (&[0][..], &[][..]);
    let items = [
        (None, 1, DEPENDENT_PAYLOAD),
        (Some(1), 2, paid),
        (Some(2), 3, skip),
        (Some(3), 4, paid),
        (None, 5, skip),
        (Some(5), 6, paid),
        (Some(6), 7, skip),
    ];
    let transactions = items.map(|(after, valid_from, payload)| {
        let position = SessionPosition { session_id: 0, after: after.map(Timestamp) };
        sign_session_transaction(ChainId::default(), 0, position, Timestamp(valid_from), payload)
    });
    let position = chain.build_block(1, &[0]).get_header().get_position();
    let draft = Arc::new(Block::new(position, Default::default(), transactions.to_vec()));
    let Event::FeesChecked(FeeReport::Proposal { block, unpaid_ids, .. }) =
        worker.handle_job(FeeJob::Proposal { ancestors: Vec::new(), draft })
    else {
        panic!("expected FeeReport::Proposal");
    };
    assert_eq!(block.get_transactions(), &transactions[4..6]);
    assert_eq!(unpaid_ids, [transactions[0].get_id()]);
}

/// `TestApplication::find_unpaid` executes no ancestor, so it finds the drain only in its overlay.
#[test]
fn uncertain_draft_is_checked_on_the_overlays_of_its_ancestors() {
    let chain = Chain::new(1, 1);
    let mut workers = chain.boot_node(&SimulatedDisk::new()).workers;
    let build_child = |parent: &Block, payloads: &[&[u8]]| {
        let (height, parent_id) = (parent.get_height() + 1, parent.get_id());
        let position = BlockPosition { height, parent_id, ..parent.get_header().get_position() };
        let sign_payload =
            |payload: &&[u8]| sign_transaction(ChainId::default(), height.0, 0, Timestamp(0), payload);
        Arc::new(Block::new(
            position,
            parent.get_metadata().clone(),
            payloads.iter().map(sign_payload).collect(),
        ))
    };
    let first = chain.build_block(1, &[0]);
    let second = build_child(&first, &[]);
    for block in [&first, &second] {
        workers.execution.handle_job(ExecutionJob::Execute(block.clone())).unwrap();
    }
    for (payload, expected_count) in [(DRAINING_PAYLOAD, 2), (&[0], 0)] {
        let parent = build_child(&second, &[payload]);
        let draft = build_child(&parent, &[&[0], DEPENDENT_PAYLOAD]);
        let ancestors = vec![first.clone(), second.clone(), parent.clone()];
        let Event::FeesChecked(FeeReport::Proposal { unpaid_ids, .. }) =
            workers.fees.handle_job(FeeJob::Proposal { ancestors, draft })
        else {
            panic!("expected FeeReport::Proposal");
        };
        assert_eq!(unpaid_ids.len(), expected_count);
        // The application worker finds the write set, and executes no block twice.
        assert!(workers.execution.get_write_sets().has_block(parent.get_id()));
    }
}
