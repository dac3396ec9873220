//! The worker for `Action::CheckFees`. It only reads the committed state.

use std::marker::PhantomData;
use std::sync::Arc;

use jonquil_engine::Event;
use jonquil_mempool::{FeeJob, FeeReport, FundingList};
use jonquil_state::{Application, State};
use jonquil_types::Block;

use crate::SharedState;

pub struct FeeWorker<A> {
    committed: SharedState,
    application: PhantomData<fn() -> A>,
}

impl<A: Application> FeeWorker<A> {
    pub(crate) fn new(committed: SharedState) -> Self {
        Self { committed, application: PhantomData }
    }

    pub fn handle_job(&self, job: FeeJob) -> Event {
        let state = &self.committed.read_committed().state;
        let read_funding = |transactions: &[_]| FundingList {
            height: state.get_height(),
            items: A::read_funding(state, transactions),
        };
        Event::FeesChecked(match job {
            FeeJob::Submission(transactions) => {
                FeeReport::Submission { funding: read_funding(&transactions), transactions }
            }
            FeeJob::Audit(transactions) => FeeReport::Audit(read_funding(&transactions)),
            FeeJob::Proposal { ancestors, draft } => Self::check_draft(state, &ancestors, draft),
        })
    }

    fn check_draft(state: &State, ancestors: &[Arc<Block>], draft: Arc<Block>) -> FeeReport {
        let ancestors = ancestors.iter().map(Arc::as_ref);
        let ancestors: Vec<_> = ancestors.filter(|block| block.get_height() > state.get_height()).collect();
        let (draft_id, mut transactions, mut unpaid_ids) = (draft.get_id(), Vec::new(), Vec::new());
        // The state does not precede the draft while a snapshot replaces it. The block is then empty.
        if state.get_height() + ancestors.len() as u64 + 1 == draft.get_height() {
            let verdicts = A::find_unpaid(state, &ancestors, &draft);
            if !verdicts.contains(&true) {
                return FeeReport::Proposal { draft_id, block: draft, unpaid_ids };
            }
            for (transaction, is_unpaid) in draft.get_transactions().iter().zip(verdicts) {
                if is_unpaid {
                    unpaid_ids.push(transaction.get_id());
                } else {
                    transactions.push(transaction.clone());
                }
            }
        }
        let block = Block::new(draft.get_header().get_position(), draft.get_metadata().clone(), transactions);
        FeeReport::Proposal { draft_id, block: Arc::new(block), unpaid_ids }
    }
}
