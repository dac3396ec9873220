//! What a proposer tells its fee worker.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{Action, BootState, Engine, EngineConfig, Event, ExecutionJob};
use jonquil_mempool::{FeeJob, FeeReport, Mempool, MempoolConfig};
use jonquil_types::testing::{build_genesis, derive_validator_key, sign_transaction};
use jonquil_types::*;

const TIME_STEP: Duration = Duration::from_millis(50);

/// The worker's state may trail the commits by every block that was executed ahead of them.
#[test]
fn draft_comes_with_a_whole_window_of_committed_blocks() {
    let genesis = build_genesis(0, 1, Duration::from_millis(100), Hash::default());
    let (chain_id, mut now) = (genesis.compute_chain_id(), Now::default());
    let mut mempool = Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 0);
    let verified = verify_transactions(chain_id, vec![sign_transaction(chain_id, 0, 0, now.wall, &[])]);
    mempool.insert_submissions(verified.into_iter().flatten().collect(), None, ValidatorIndex(0), now);
    mempool.set_fee(1);
    let boot = BootState {
        history: Arc::new(ValidatorHistory::from_genesis(&genesis)),
        signing_state: Some(SigningState::default()),
        recent_blocks: Vec::new(),
        unreplayed_certificate: None,
        skipped_checkpoints: Vec::new(),
        undecided_blocks: Vec::new(),
        mempool,
    };
    let key = derive_validator_key(0, ValidatorIndex(0));
    let mut engine = Engine::new(EngineConfig::default(), &genesis, key, boot, 0, now);
    let (mut events, mut last_draft_height) = (VecDeque::new(), Height(0));
    for _ in 0..100 {
        now = Now { monotonic: now.monotonic + TIME_STEP, wall: now.wall + TIME_STEP };
        events.push_back(Event::Timeout);
        while let Some(event) = events.pop_front() {
            engine.handle_event(event, now);
            events.extend(engine.drain_actions().into_iter().filter_map(|action| match action {
                Action::WriteVoteLog { sequence, .. } => Some(Event::VoteLogSynced(sequence)),
                Action::WriteBlockLog { sequence, .. } => Some(Event::BlockLogSynced(sequence)),
                Action::Execute(ExecutionJob::Execute(block)) => {
                    let output = ExecutionOutput { result: Default::default(), receipts: Default::default() };
                    Some(Event::Executed { block_id: block.get_id(), output: Arc::new(output) })
                }
                Action::CheckFees(FeeJob::Proposal { ancestors, draft, .. }) => {
                    last_draft_height = draft.get_height();
                    let heights = Vec::from_iter(ancestors.iter().map(|block| block.get_height().0));
                    let first_height = (last_draft_height - genesis.get_height_window()).0.max(1);
                    let expected = Vec::from_iter(first_height..last_draft_height.0);
                    assert!(heights.ends_with(&expected), "{heights:?} lacks some of {expected:?}");
                    // The transaction stays pending, so every height has a draft.
                    let block = Block::new(
                        draft.get_header().get_position(),
                        draft.get_metadata().clone(),
                        Vec::new(),
                    );
                    let block = Arc::new(block);
                    Some(Event::FeesChecked(FeeReport::Proposal { block, unpaid_ids: Vec::new() }))
                }
                _ => None,
            }));
        }
    }
    assert!(
        last_draft_height.0 > 2 * genesis.get_height_window(),
        "the last draft has height {last_draft_height}"
    );
}
