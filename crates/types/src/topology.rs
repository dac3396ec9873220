//! Relay groups, and what the protocol components need to know about their peers.

use crate::limits::MAX_GROUP_SIZE;
use crate::{ValidatorIndex, ValidatorSet};

/// Each pair of validators has one connection per channel, so a vote never queues behind a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    Consensus,
    Bulk,
}

/// Partition of the validators into groups of at most `MAX_GROUP_SIZE`, each inside one region.
#[derive(Clone, Debug)]
pub struct Topology {
    groups: Vec<Vec<ValidatorIndex>>,
    group_indexes: Vec<usize>,
}

impl Topology {
    pub fn new(validators: &ValidatorSet) -> Self {
        let mut groups = Vec::new();
        for members in validators.group_by_region() {
            let group_size = members.len().div_ceil(members.len().div_ceil(MAX_GROUP_SIZE));
            groups.extend(members.chunks(group_size).map(<[_]>::to_vec));
        }
        let mut group_indexes = vec![0; validators.get_count()];
        for (group_index, members) in groups.iter().enumerate() {
            members.iter().for_each(|member| group_indexes[member.to_usize()] = group_index);
        }
        Self { groups, group_indexes }
    }

    pub fn get_validator_count(&self) -> usize {
        self.group_indexes.len()
    }

    pub fn get_groups(&self) -> &[Vec<ValidatorIndex>] {
        &self.groups
    }

    /// Panics if `validator` is not in the set; check indexes from peer bytes first.
    pub fn get_group_index(&self, validator: ValidatorIndex) -> usize {
        self.group_indexes[validator.to_usize()]
    }

    pub fn is_same_group(&self, first: ValidatorIndex, second: ValidatorIndex) -> bool {
        self.get_group_index(first) == self.get_group_index(second)
    }

    /// Returns the group of `validator`, which includes it.
    pub fn get_group(&self, validator: ValidatorIndex) -> &[ValidatorIndex] {
        &self.groups[self.get_group_index(validator)]
    }
}
