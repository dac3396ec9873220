//! The worker for `Action::CheckFees`. It reads the committed state, and the undecided writes if a fee of a draft is uncertain.

use std::borrow::Cow;
use std::collections::HashMap;
use std::iter::repeat;
use std::marker::PhantomData;
use std::sync::Arc;

use jonquil_engine::Event;
use jonquil_mempool::{FeeJob, FeeReport, FundingList};
use jonquil_state::{Application, BlockDebits, DebitRates, DraftVerdicts, FeeVerdict, State, WriteSetTree};
use jonquil_types::{Block, BlockId, Height, TransactionId};

use crate::SharedState;
use crate::fee_precheck::FeePrecheck;

/// The first removal may change balances, and the second changes none. The third check then fails only if the smaller
/// block lets a sweep pass its former work limit.
const MAX_CHECK_COUNT: usize = 3;

pub struct FeeWorker<A> {
    committed: SharedState,
    /// Those of the application worker.
    write_sets: WriteSetTree,
    /// The debits of the ancestors of the last job that had any.
    debits: HashMap<BlockId, BlockDebits>,
    /// Those of `debits`.
    rates: DebitRates,
    precheck: FeePrecheck,
    application: PhantomData<fn() -> A>,
}

impl<A: Application> FeeWorker<A> {
    pub(crate) fn new(committed: SharedState, write_sets: WriteSetTree) -> Self {
        Self {
            committed,
            write_sets,
            debits: HashMap::new(),
            rates: DebitRates::default(),
            precheck: FeePrecheck::default(),
            application: PhantomData,
        }
    }

    pub fn handle_job(&mut self, job: FeeJob) -> Event {
        if let FeeJob::Preparation(ancestors) = &job {
            self.precheck.release_memory();
            // The lock is released first, so that no commit waits for the sums.
            let (height, rates) = {
                let state = &self.committed.read_committed().state;
                (state.get_height(), A::read_debit_rates(state))
            };
            self.sum_debits(ancestors, height, rates);
        }

        let read_funding = |transactions: &[_]| {
            let state = &self.committed.read_committed().state;
            FundingList { height: state.get_height(), items: A::read_funding(state, transactions) }
        };
        Event::FeesChecked(match job {
            FeeJob::Submission(transactions) => {
                FeeReport::Submission { funding: read_funding(&transactions), transactions }
            }
            FeeJob::Audit(transactions) => FeeReport::Audit(read_funding(&transactions)),
            FeeJob::Preparation(_) => FeeReport::Preparation,
            FeeJob::Candidates(transactions) => {
                let state = &self.committed.read_committed().state;
                self.precheck.add_transactions::<A>(state, transactions.into_iter().map(Cow::Owned));
                FeeReport::Preparation
            }
            FeeJob::Proposal { ancestors, draft } if self.is_certain(&ancestors, &draft) => {
                FeeReport::Proposal { block: draft, unpaid_ids: Vec::new() }
            }
            FeeJob::Proposal { ancestors, draft } => {
                let (write_sets, committed) = (self.write_sets.clone(), self.committed.clone());
                self.check_draft(&write_sets, &committed.read_committed().state, &ancestors, draft)
            }
        })
    }

    /// Makes `debits` hold exactly those of `ancestors` that are above `height` or the base of `precheck`, and adds them to that.
    fn sum_debits(&mut self, ancestors: &[Arc<Block>], height: Height, rates: DebitRates) {
        let mut cached = std::mem::take(&mut self.debits);
        if std::mem::replace(&mut self.rates, rates) != self.rates {
            cached.clear();
        }
        let base_height = self.precheck.get_base_height();
        for block in
            ancestors.iter().filter(|block| block.get_height() > height.min(base_height.unwrap_or(height)))
        {
            let key = block.get_id();
            self.debits.insert(key, cached.remove(&key).unwrap_or_else(|| A::sum_debits(block, &self.rates)));
            if base_height.is_some_and(|base_height| block.get_height() > base_height) {
                self.precheck.add_block(block, &self.debits[&key], &self.rates);
            }
        }
    }

    /// Returns those of `ancestors` that `state` lacks. It is `None` if `state` does not precede `draft`, because a snapshot
    /// is replacing it.
    fn list_ancestors<'a>(
        &'a mut self,
        state: &State,
        ancestors: &'a [Arc<Block>],
        draft: &Block,
    ) -> Option<Vec<(&'a Block, &'a BlockDebits)>> {
        self.sum_debits(ancestors, state.get_height(), A::read_debit_rates(state));
        let ancestors = ancestors.iter().filter(|block| block.get_height() > state.get_height());
        let ancestors = Vec::from_iter(ancestors.map(|block| (&**block, &self.debits[&block.get_id()])));
        (state.get_height() + ancestors.len() as u64 + 1 == draft.get_height()).then_some(ancestors)
    }

    /// Whether all of `draft` pays, whatever the outcomes are. It does not wait for the execution worker.
    fn is_certain(&mut self, ancestors: &[Arc<Block>], draft: &Block) -> bool {
        let committed = self.committed.clone();
        let state = &committed.read_committed().state;
        let mut is_prechecked = false;
        if self.precheck.get_base_height().is_some() && state.get_height() < draft.get_height() {
            self.precheck.add_transactions::<A>(state, draft.get_transactions().iter().map(Cow::Borrowed));
            self.sum_debits(ancestors, state.get_height(), A::read_debit_rates(state));
            is_prechecked = self.precheck.is_certain(ancestors.iter().map(Arc::as_ref), draft);
        }
        self.precheck.end_checks();
        is_prechecked
            || self
                .list_ancestors(state, ancestors, draft)
                .is_some_and(|ancestors| !A::find_uncertain(state, &ancestors, draft).contains(&true))
    }

    fn check_draft(
        &mut self,
        write_sets: &WriteSetTree,
        state: &State,
        ancestors: &[Arc<Block>],
        draft: Arc<Block>,
    ) -> FeeReport {
        let (mut block, mut unpaid_ids) = (draft, Vec::new());
        let Some(ancestors) = self.list_ancestors(state, ancestors, &block) else {
            return FeeReport::Proposal { block: remove_transactions(&block, repeat(true)), unpaid_ids };
        };
        // A verdict holds only for the exact block, because a removal changes what the later transactions find.
        for _ in 0..MAX_CHECK_COUNT {
            let Some(verdicts) = write_sets.find_unpaid::<A>(&ancestors, &block, state) else { break };
            if verdicts.iter().all(|verdict| *verdict == FeeVerdict::Paid) {
                return FeeReport::Proposal { block, unpaid_ids };
            }
            unpaid_ids.extend(iter_unpaid_ids(&block, &verdicts));
            let pairs = verdicts.into_iter().zip(A::find_changed_grants(&ancestors, &block));
            let removed_flags = pairs.map(|(verdict, is_changed)| verdict != FeeVerdict::Paid || is_changed);
            block = remove_transactions(&block, removed_flags);
        }
        // The uncertain transactions stay in the pool for a later block.
        let block = remove_transactions(&block, A::find_uncertain(state, &ancestors, &block));
        FeeReport::Proposal { block, unpaid_ids }
    }
}

fn iter_unpaid_ids(block: &Block, verdicts: &[FeeVerdict]) -> impl Iterator<Item = TransactionId> {
    let pairs = block.get_transactions().iter().zip(verdicts);
    pairs.filter(|(_, verdict)| **verdict == FeeVerdict::Unpaid).map(|(item, _)| item.get_id())
}

/// Also removes the successors that the session rule then excludes, and the skips that have lost their successor.
fn remove_transactions(block: &Block, is_removed: impl IntoIterator<Item = bool>) -> Arc<Block> {
    let mut verdicts = DraftVerdicts::default();
    for (transaction, is_removed) in block.get_transactions().iter().zip(is_removed) {
        verdicts.check_transaction(transaction, || {
            if is_removed { FeeVerdict::Deferred } else { FeeVerdict::Paid }
        });
    }
    let pairs = block.get_transactions().iter().zip(verdicts.into_list());
    let transactions =
        pairs.filter(|(_, verdict)| *verdict == FeeVerdict::Paid).map(|(item, _)| item.clone()).collect();
    Arc::new(Block::new(block.get_header().get_position(), block.get_metadata().clone(), transactions))
}
