//! Which versions of the execution rules a validator votes for.

use jonquil_consensus::Rotation;
use jonquil_engine::Message;
use jonquil_propagation::{Announcement, ErasureCode, PropagationMessage, ShardSet};
use jonquil_types::testing::{build_added_validator, derive_validator_key};
use jonquil_types::*;

use crate::node::{Disk, Node};
use crate::{build_prevote, finish_handshake};

/// Commits a block with `parent_version`, and delivers the proposal of a child with `rules_version`.
fn propose_child(parent_version: RulesVersion, rules_version: RulesVersion) -> (Node, BlockId) {
    let mut node = Node::start_validator(Disk::for_new_key());
    node.rules_version = parent_version;
    deliver_child(node, BlockMetadata { rules_version, ..Default::default() })
}

fn deliver_child(mut node: Node, metadata: BlockMetadata) -> (Node, BlockId) {
    finish_handshake(&mut node, 0);
    node.sync_chain(1);
    let (height, round, parent_id) = (Height(2), Round(0), node.disk.blocks[0].block.get_id());
    let proposer = Rotation::new(&node.genesis.validators, node.genesis.get_height_window())
        .build_schedule(height, &[])
        .get_proposer(round);
    let position = BlockPosition { height, round, proposer, parent_id, time: Timestamp(2) };
    let block = Block::new(position, metadata.clone(), Vec::new());
    let (header, block_id) = (block.get_header().clone(), block.get_id());
    let (scheme, short_ids) = Default::default();
    let payload =
        encode_value(&Announcement { header, metadata, scheme, short_ids, fragment_hashes: Vec::new() });
    let code = ErasureCode::new(&Topology::new(&node.genesis.validators));
    let shards = ShardSet::new(code.encode_payload(&payload));
    let announcement = shards.build_commitment(&payload);
    let proposal = Proposal { height, round, parent_id, block_id, valid_round: None, announcement };
    let proposal = proposal.sign_as(proposer, &derive_validator_key(0, proposer), node.get_chain_id());
    let bundle = shards.build_bundle(&code.assign_shards(1).next().unwrap()).unwrap();
    node.deliver_message(proposer, Message::Propagation(PropagationMessage::Shards { proposal, bundle }));
    (node, block_id)
}

#[test]
fn a_new_block_needs_the_latest_rules() {
    let unknown_version = RulesVersion(RulesVersion::LATEST.0 + 1);
    for version in [RulesVersion::V1, RulesVersion::LATEST, unknown_version] {
        let (node, block_id) = propose_child(RulesVersion::V1, version);
        let expected = build_prevote(2, 0, (version == RulesVersion::LATEST).then_some(block_id));
        assert_eq!(node.sent_votes.last(), Some(&expected), "version {version}");
    }
}

#[test]
fn a_prevote_quorum_from_before_an_upgrade_counts_unless_the_version_decreases() {
    for (parent_version, is_precommit_expected) in [(RulesVersion::V1, true), (RulesVersion::V2, false)] {
        let (mut node, block_id) = propose_child(parent_version, RulesVersion::V1);
        node.deliver_certificate(build_prevote(2, 0, Some(block_id)));
        let has_precommit =
            node.sent_votes.iter().any(|vote| matches!(vote.ballot, Ballot::Precommit(Some(_))));
        assert_eq!(has_precommit, is_precommit_expected, "parent version {parent_version}");
    }
}

#[test]
fn a_moved_governance_key_must_approve_from_version_6_on() {
    let get_key = |index| derive_validator_key(0, ValidatorIndex(index));
    for (rules_version, is_valid) in [(RulesVersion::V5, true), (RulesVersion::V6, false)] {
        let mut node = Node::start_validator(Disk::for_new_key());
        let mut validators = node.genesis.validators.as_slice().to_vec();
        validators[3].governance_key = Some(get_key(10).get_public_key());
        (node.genesis.validators, node.rules_version) = (validators.try_into().unwrap(), RulesVersion::V5);
        node.restart_process();
        let (removed, added) = (get_key(3).get_public_key(), build_added_validator(0, 4, "a:1".into()));
        let mut change = ValidatorChange::new(&node.genesis.to_committee(), vec![removed], vec![added]);
        change.assign_governance_key(get_key(4).get_public_key(), get_key(10).get_public_key());
        let sign_as = |index| (ValidatorIndex(index), change.sign_approval(&get_key(index)));
        let validator_change = Some(SignedChange { approvals: (0..3).map(sign_as).collect(), change }.into());
        let (mut node, block_id) =
            deliver_child(node, BlockMetadata { rules_version, validator_change, ..Default::default() });
        node.deliver_certificate(build_prevote(2, 0, Some(block_id)));
        let has_precommit =
            node.sent_votes.iter().any(|vote| matches!(vote.ballot, Ballot::Precommit(Some(_))));
        assert_eq!(has_precommit, is_valid, "version {rules_version}");
    }
}
