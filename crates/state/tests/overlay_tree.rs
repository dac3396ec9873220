//! Forks, discards and commits in both stages of execution, against sequential execution on a copy of the state per block.
//!
//! The second stage lags by a random number of jobs, and catches up at random transactions of the first.

mod support;

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_state::{OverlayTree, State, StateGuard, WriteSet, WriteSetTree, execute_block};
use jonquil_types::{Block, BlockId, Certificate, RulesVersion};
use proptest::prelude::*;
use proptest::sample::Index;
use support::*;

#[derive(Clone, Debug)]
enum Step {
    /// Executes a child of the newest block.
    Extend(Vec<Operation>),
    /// Executes a child of the committed block or of any undecided one.
    Fork(Index, Vec<Operation>),
    /// Lets the second stage finish this many jobs, at once or inside the next block.
    FinishJobs(usize, bool),
    Discard(Index),
    Commit(Index),
    /// Commits a block that has no overlay, as block sync does.
    CommitUnexecuted(Vec<Operation>),
}

struct ReferenceBlock {
    block: Block,
    certificate: Certificate,
    /// The chain that has committed only this block and its ancestors.
    chain: Chain,
}

enum Job {
    Execute(Box<Block>, Arc<WriteSet>, Certificate),
    Discard(BlockId),
    Commit(Box<ReferenceBlock>, Arc<WriteSet>),
}

struct SecondStage {
    write_sets: WriteSetTree,
    overlays: OverlayTree,
    committed: State,
    jobs: VecDeque<Job>,
    /// Each of this many next yields finishes one job.
    yield_job_count: usize,
}

struct Fixture {
    write_sets: WriteSetTree,
    second_stage: SecondStage,
    reference: Chain,
    /// Each block follows its parent.
    undecided: Vec<ReferenceBlock>,
}

fn build_child(parent: &Chain, operations: &[Operation]) -> ReferenceBlock {
    let (block, mut chain) = (parent.build_block(operations.chunks(5)), parent.clone());
    let overlay = execute_block::<MapApplication>(&chain.state, &block).unwrap().0;
    let certificate = build_certificate(&overlay);
    chain.commit_overlay(overlay);
    ReferenceBlock { block, certificate, chain }
}

impl SecondStage {
    fn finish_jobs(&mut self, count: usize) {
        let Self { write_sets, overlays, committed, jobs, .. } = self;
        for job in jobs.drain(..count.min(jobs.len())) {
            match job {
                Job::Execute(block, writes, certificate) => {
                    // The result covers the state root and the receipts, which list every read.
                    let decision = overlays.compute_roots(&block, &writes, committed).unwrap().get_decision();
                    assert_eq!(Some(decision), certificate.get_decision());
                }
                Job::Discard(block_id) => {
                    overlays.discard_block(block_id);
                    assert!(overlays.find_overlay(block_id).is_none());
                }
                Job::Commit(child, writes) => {
                    let ReferenceBlock { block, certificate, chain } = *child;
                    let overlay = overlays.compute_roots(&block, &writes, committed).unwrap();
                    committed.apply_overlay(&*overlay, &certificate).unwrap();
                    overlays.release_block(&block);
                    write_sets.release_block(&block);
                    assert_eq!(Arc::strong_count(&overlay), 1);
                    assert!(committed.iter_from(&[]).eq(chain.state.iter_from(&[])));
                    // The restorer hashes all records, and checks the key list and the free list.
                    let snapshot = committed.begin_snapshot();
                    restore_state(&snapshot, &read_chunks(&snapshot, committed));
                }
            }
        }
    }
}

impl StateGuard for SecondStage {
    fn get_state(&self) -> &State {
        &self.committed
    }

    fn yield_to_commit(&mut self) {
        self.finish_jobs(self.yield_job_count.min(1));
        self.yield_job_count = self.yield_job_count.saturating_sub(1);
    }
}

impl Fixture {
    fn run_step(&mut self, step: Step) {
        let count = self.undecided.len();
        match step {
            Step::Extend(operations) => self.execute_child(count.saturating_sub(1), &operations),
            Step::Fork(index, operations) => self.execute_child(index.index(count + 1), &operations),
            Step::FinishJobs(count, true) => self.second_stage.finish_jobs(count),
            Step::FinishJobs(count, false) => self.second_stage.yield_job_count = count,
            Step::Discard(_) | Step::Commit(_) if count == 0 => {}
            Step::Discard(index) => {
                let discarded = self.undecided.remove(index.index(count));
                self.write_sets.discard_block(discarded.block.get_id());
                self.second_stage.jobs.push_back(Job::Discard(discarded.block.get_id()));
                self.assert_discarded(&discarded);
            }
            Step::Commit(index) => {
                let is_child = |index: &usize| {
                    self.undecided[*index].block.get_header().parent_id == self.reference.block_id
                };
                let children: Vec<_> = (0..count).filter(is_child).collect();
                let child = self.undecided.remove(*index.get(&children));
                self.commit_block(child);
            }
            Step::CommitUnexecuted(operations) => {
                self.commit_block(build_child(&self.reference, &operations))
            }
        }
        self.remove_orphans();
    }

    /// A `parent_index` past the undecided blocks selects the committed one.
    fn execute_child(&mut self, parent_index: usize, operations: &[Operation]) {
        let parent = self.undecided.get(parent_index).map_or(&self.reference, |parent| &parent.chain);
        let child = build_child(parent, operations);
        let writes =
            self.write_sets.execute_block::<MapApplication>(&child.block, &mut self.second_stage).unwrap();
        self.second_stage.jobs.push_back(Job::Execute(
            child.block.clone().into(),
            writes,
            child.certificate.clone(),
        ));
        if !self.has_block(child.block.get_id()) {
            self.undecided.push(child);
        }
    }

    fn commit_block(&mut self, child: ReferenceBlock) {
        let writes =
            self.write_sets.decide_block::<MapApplication>(&child.block, &mut self.second_stage).unwrap();
        self.reference = child.chain.clone();
        self.second_stage.jobs.push_back(Job::Commit(child.into(), writes));
    }

    fn has_block(&self, block_id: BlockId) -> bool {
        self.reference.block_id == block_id
            || self.undecided.iter().any(|other| other.block.get_id() == block_id)
    }

    fn remove_orphans(&mut self) {
        for child in std::mem::take(&mut self.undecided) {
            if self.has_block(child.block.get_header().parent_id) {
                self.undecided.push(child);
            } else {
                self.assert_discarded(&child);
            }
        }
    }

    fn assert_discarded(&mut self, discarded: &ReferenceBlock) {
        let child = discarded.chain.build_block([]);
        assert!(!self.write_sets.has_block(discarded.block.get_id()));
        assert!(self.write_sets.execute_block::<MapApplication>(&child, &mut self.second_stage).is_err());
    }
}

/// A block sometimes grows or empties the state by several pages and tree levels.
fn generate_block() -> impl Strategy<Value = Vec<Operation>> {
    let build_put = |index: u16| Operation::Put([&[3][..], &index.to_le_bytes()].concat(), vec![1]);
    prop_oneof![
        12 => generate_operations(),
        1 => (0..600u16).prop_map(move |count| (0..count).map(build_put).collect()),
        1 => (0..600usize).prop_map(|count| vec![Operation::Sweep { start: Vec::new(), count }]),
    ]
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => generate_block().prop_map(Step::Extend),
        4 => (any::<Index>(), generate_block()).prop_map(|(index, operations)| Step::Fork(index, operations)),
        4 => (1..8usize, prop::bool::weighted(0.3)).prop_map(|(count, is_now)| Step::FinishJobs(count, is_now)),
        1 => any::<Index>().prop_map(Step::Discard),
        3 => any::<Index>().prop_map(Step::Commit),
        1 => generate_block().prop_map(Step::CommitUnexecuted),
    ]
}

proptest! {
    #![proptest_config(build_config(400))]

    #[test]
    fn branches_match_sequential_execution(
        model in generate_model(),
        has_accumulator: bool,
        steps in prop::collection::vec(generate_step(), 1..40),
    ) {
        let mut reference = Chain::new(&model);
        if has_accumulator {
            reference.rules_version = RulesVersion::V5;
        }
        let (write_sets, committed) = (WriteSetTree::default(), reference.state.clone());
        let (overlays, jobs, yield_job_count) = Default::default();
        let second_stage = SecondStage { write_sets: write_sets.clone(), overlays, committed, jobs, yield_job_count };
        let mut fixture = Fixture { write_sets, second_stage, reference, undecided: Vec::new() };
        steps.into_iter().for_each(|step| fixture.run_step(step));
        fixture.second_stage.finish_jobs(usize::MAX);
        assert_eq!(fixture.second_stage.committed.get_root(), fixture.reference.state.get_root());
    }
}
