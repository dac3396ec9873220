//! Proves the blocks and results of earlier heights from one certificate, through the accumulator in its state.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{CertifiedHeader, Hash, Height, merkle};

use crate::{ACCUMULATOR_KEY, KeyRange, RangeProof, State, verify_range_proof};

/// Limit on `BlockProof::leaves`.
pub const MAX_PROVEN_HEIGHTS: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProof {
    /// The proof is as trustworthy as the signers of this header.
    pub anchor: CertifiedHeader,
    /// Proves the value or the absence of [`ACCUMULATOR_KEY`] in the state of `anchor`.
    pub state_proof: RangeProof,
    /// The leaves are in ascending order of height.
    pub leaves: Vec<(Height, Hash)>,
    pub siblings: Vec<Hash>,
}

/// What a [`BlockProof`] shows about the chain of its anchor.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProvenLeaves {
    /// The heights below it precede the accumulator, so no proof has their leaves.
    pub first_height: Height,
    /// [`Decision::compute_leaf`](jonquil_types::Decision::compute_leaf) of each proven height, and of the anchor.
    pub leaves: BTreeMap<Height, Hash>,
}

impl ProvenLeaves {
    /// Whether `height` has its leaf here, or provably has none.
    pub fn covers_height(&self, height: Height) -> bool {
        height < self.first_height || self.leaves.contains_key(&height)
    }
}

impl BlockProof {
    /// Returns a proof without leaves. `anchor` certifies `state`.
    pub fn from_state(state: &State, anchor: CertifiedHeader) -> Self {
        let state_proof = state.prove_range(&KeyRange::for_key(ACCUMULATOR_KEY), 1);
        Self { anchor, state_proof, leaves: Vec::new(), siblings: Vec::new() }
    }

    /// Returns `None` unless the state root of `anchor` commits to the leaves. The caller verifies `anchor`.
    pub fn verify_leaves(&self) -> Option<ProvenLeaves> {
        let (height, range) = (self.anchor.header.height, KeyRange::for_key(ACCUMULATOR_KEY));
        let verified =
            verify_range_proof(self.anchor.result.state_root, &range, 1, &self.state_proof).ok()?;
        let (first_height, root): (Height, Hash) = match verified.entries.first() {
            Some((_, value)) => borsh::from_slice(value).ok()?,
            None => (height, Hash::default()),
        };
        let to_index = |height: Height| usize::try_from(height.0.checked_sub(first_height.0)?).ok();
        let is_valid = match self.leaves.len() {
            0 => self.siblings.is_empty(),
            1..=MAX_PROVEN_HEIGHTS => {
                let leaves = self.leaves.iter().map(|(height, leaf)| Some((to_index(*height)?, *leaf)));
                merkle::verify_proof(root, to_index(height)?, leaves.collect::<Option<_>>()?, &self.siblings)
            }
            _ => false,
        };
        let leaves =
            self.leaves.iter().copied().chain([(height, self.anchor.compute_decision().compute_leaf())]);
        is_valid.then(|| ProvenLeaves { first_height, leaves: leaves.collect() })
    }
}
