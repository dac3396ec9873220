//! The block accumulator in the state, and the proofs from it.

mod support;

use jonquil_state::{BlockProof, SnapshotRestorer};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::{CertifiedHeader, Decision, Hash, Height, RulesVersion};
use support::*;

/// A chain with the leaf of each of its heights, from 0.
struct RecordedChain {
    chain: Chain,
    leaves: Vec<Hash>,
    tip: Option<CertifiedHeader>,
}

impl RecordedChain {
    /// The block at `upgrade_height` is the first of rules version 5.
    fn new(upgrade_height: u64, last_height: u64) -> Self {
        let chain = Chain::new([([1], [1])]);
        let genesis = Decision { block_id: chain.block_id, result_hash: Hash::default() };
        let mut recorded = Self { chain, leaves: vec![genesis.compute_leaf()], tip: None };
        for height in 1..=last_height {
            let chain = &mut recorded.chain;
            chain.rules_version = if height < upgrade_height { RulesVersion::V4 } else { RulesVersion::V5 };
            let (header, overlay) =
                (chain.build_block([]).get_header().clone(), chain.execute_operations(&[]));
            let certificate = build_certificate(&overlay);
            recorded.leaves.push(overlay.get_decision().compute_leaf());
            let result = chain.commit_overlay(overlay).output.result;
            recorded.tip = Some(CertifiedHeader { header, result, certificate });
        }
        recorded
    }

    fn build_tree(&self, first_height: usize) -> MerkleTree {
        MerkleTree::new(self.leaves[first_height..self.leaves.len() - 1].to_vec())
    }

    fn build_proof(&self, first_height: usize, heights: &[usize]) -> BlockProof {
        let indexes = Vec::from_iter(heights.iter().map(|height| height - first_height));
        BlockProof {
            leaves: heights.iter().map(|height| (Height(*height as u64), self.leaves[*height])).collect(),
            siblings: self.build_tree(first_height).build_proof(&indexes).unwrap_or_default(),
            ..BlockProof::from_state(&self.chain.state, self.tip.clone().unwrap())
        }
    }
}

#[test]
fn root_covers_each_height_from_the_parent_of_the_first_block_of_version_5() {
    for (upgrade_height, last_height) in
        [1, 6].into_iter().flat_map(|it| (it..40).map(move |last| (it, last)))
    {
        let recorded = RecordedChain::new(upgrade_height, last_height);
        let accumulator = recorded.chain.state.read_accumulator();
        assert_eq!(accumulator.first_height, Height(upgrade_height - 1));
        assert_eq!(accumulator.compute_root(), recorded.build_tree(upgrade_height as usize - 1).get_root());
        assert_eq!(recorded.chain.state.get_entry_count(), 1);
    }
}

#[test]
fn earlier_rules_leave_the_state_unchanged_and_prove_that_no_height_has_a_leaf() {
    let recorded = RecordedChain::new(10, 9);
    assert_eq!(recorded.chain.state.get_root(), RecordedChain::new(10, 0).chain.state.get_root());
    assert_eq!(recorded.build_proof(0, &[]).verify_leaves().unwrap().first_height, Height(9));
    assert_eq!(recorded.build_proof(0, &[3]).verify_leaves(), None);
}

#[test]
fn restored_state_continues_the_accumulator() {
    let RecordedChain { mut chain, .. } = RecordedChain::new(1, 7);
    let (snapshot, result_hash) = (chain.state.begin_snapshot(), chain.state.get_result_hash());
    let mut restorer = SnapshotRestorer::new(snapshot.get_height(), snapshot.get_root(), result_hash);
    read_chunks(&snapshot, &chain.state).iter().for_each(|chunk| restorer.insert_chunk(chunk).unwrap());
    let mut restored = Chain { state: restorer.finish_restore().unwrap(), ..chain.clone() };
    assert_eq!(restored.commit_operations(&[]).output, chain.commit_operations(&[]).output);
}

#[test]
fn proof_binds_each_leaf_to_its_height_and_to_the_anchor() {
    let recorded = RecordedChain::new(6, 30);
    let proof = recorded.build_proof(5, &[5, 17, 29]);
    let proven = proof.verify_leaves().unwrap();
    assert_eq!(proven.leaves, [5, 17, 29, 30].map(|it| (Height(it), recorded.leaves[it as usize])).into());
    assert_eq!([4, 5, 6].map(|height| proven.covers_height(Height(height))), [true, true, false]);
    let edits: [fn(&mut BlockProof); 8] = [
        |proof| proof.leaves[1].1.0[0] ^= 1,
        |proof| proof.leaves[1].0 = Height(18),
        |proof| proof.leaves[0].0 = Height(4),
        |proof| proof.leaves.push((Height(30), Hash::default())),
        |proof| proof.leaves.clear(),
        |proof| proof.siblings[0].0[0] ^= 1,
        |proof| proof.anchor.header.height = Height(31),
        |proof| proof.anchor.result.state_root.0[0] ^= 1,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut edited = proof.clone();
        edit(&mut edited);
        assert_eq!(edited.verify_leaves(), None, "edit {index}");
    }
}
