//! Forks, discards and commits in an overlay tree, against sequential execution on a copy of the state per block.

mod support;

use jonquil_state::{OverlayTree, State, execute_block};
use jonquil_types::{Block, BlockId, Certificate};
use proptest::prelude::*;
use proptest::sample::Index;
use support::*;

#[derive(Clone, Debug)]
enum Step {
    /// Executes a child of the newest block.
    Extend(Vec<Operation>),
    /// Executes a child of the committed block or of any undecided one.
    Fork(Index, Vec<Operation>),
    PrepareNextBlock,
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

struct Fixture {
    tree: OverlayTree,
    committed: State,
    reference: Chain,
    /// Each block follows its parent.
    undecided: Vec<ReferenceBlock>,
}

fn build_child(parent: &Chain, operations: &[Operation]) -> ReferenceBlock {
    let (block, mut chain) = (parent.build_block(operations.chunks(20)), parent.clone());
    let overlay = execute_block::<MapApplication>(&chain.state, &block).unwrap().0;
    let certificate = build_certificate(&overlay);
    chain.commit_overlay(overlay);
    ReferenceBlock { block, certificate, chain }
}

impl Fixture {
    fn run_step(&mut self, step: Step) {
        let count = self.undecided.len();
        match step {
            Step::Extend(operations) => self.execute_child(count.saturating_sub(1), &operations),
            Step::Fork(index, operations) => self.execute_child(index.index(count + 1), &operations),
            Step::PrepareNextBlock => self.tree.prepare_next_block(&self.committed),
            Step::Discard(_) | Step::Commit(_) if count == 0 => {}
            Step::Discard(index) => {
                let discarded = self.undecided.remove(index.index(count));
                self.tree.discard_block(discarded.block.get_id());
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
        let (actual, expected) = (&self.committed, &self.reference.state);
        assert_eq!(actual.get_root(), expected.get_root());
        assert!(actual.iter_from(&[]).eq(expected.iter_from(&[])));
    }

    /// A `parent_index` past the undecided blocks selects the committed one.
    fn execute_child(&mut self, parent_index: usize, operations: &[Operation]) {
        let parent = self.undecided.get(parent_index).map_or(&self.reference, |parent| &parent.chain);
        let child = build_child(parent, operations);
        let output = self.tree.execute_block::<MapApplication>(&child.block, &self.committed).unwrap();
        // The result covers the state root and the receipts, which list every read.
        assert_eq!(output.result.compute_hash(), child.certificate.get_decision().unwrap().result_hash);
        if !self.has_block(child.block.get_id()) {
            self.undecided.push(child);
        }
    }

    fn commit_block(&mut self, child: ReferenceBlock) {
        let commit = self.tree.prepare_commit::<MapApplication>(&child.block, &self.committed).unwrap();
        commit.apply_to(&mut self.committed, &child.certificate).unwrap();
        self.reference = child.chain;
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
        assert!(self.tree.execute_block::<MapApplication>(&child, &self.committed).is_err());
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
        4 => Just(Step::PrepareNextBlock),
        1 => any::<Index>().prop_map(Step::Discard),
        3 => any::<Index>().prop_map(Step::Commit),
        1 => generate_block().prop_map(Step::CommitUnexecuted),
    ]
}

proptest! {
    #![proptest_config(build_config(200))]

    #[test]
    fn branches_match_sequential_execution(
        model in generate_model(),
        steps in prop::collection::vec(generate_step(), 1..40),
    ) {
        let (committed, reference) = (Chain::new(&model).state, Chain::new(&model));
        let mut fixture = Fixture { tree: OverlayTree::default(), committed, reference, undecided: Vec::new() };
        steps.into_iter().for_each(|step| fixture.run_step(step));
    }
}
