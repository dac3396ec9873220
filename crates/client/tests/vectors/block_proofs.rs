//! `block_proofs.json`: a chain of empty blocks that is upgraded at height 3, with true and false proofs of its decisions.

use jonquil_api::Encoded;
use jonquil_client::Verifier;
use jonquil_exchange::Exchange;
use jonquil_state::{BlockProof, execute_block};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::testing::certify_vote;
use jonquil_types::*;
use serde_json::{Value, json};

use crate::{GENESIS, GENESIS_STATE, START_TIME, check_cases, parse_member, read_vectors};

const FIRST_HEIGHT: u64 = 2;

/// Returns the proof of `heights` from the state at `anchor_height`, and the decisions of those heights.
fn build_proof(anchor_height: u64, heights: &[u64]) -> (BlockProof, Vec<Value>) {
    let (mut state, mut headers) = (GENESIS_STATE.clone(), Vec::new());
    let mut parent_id = GENESIS.compute_chain_id().to_genesis_block_id();
    for height in (1..=anchor_height).map(Height) {
        let position = BlockPosition {
            height,
            parent_id,
            time: Timestamp(START_TIME.0 + height.0),
            ..Default::default()
        };
        let rules_version = if height.0 > FIRST_HEIGHT { RulesVersion::V5 } else { RulesVersion::V4 };
        let block = Block::new(position, BlockMetadata { rules_version, ..Default::default() }, Vec::new());
        let (overlay, output) = execute_block::<Exchange>(&state, &block).unwrap();
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(overlay.get_decision())) };
        let certificate = certify_vote(0, &GENESIS.to_committee(), vote);
        state.apply_overlay(overlay, &certificate).unwrap();
        headers.push(CertifiedHeader {
            header: block.get_header().clone(),
            result: output.result,
            certificate,
        });
        parent_id = block.get_id();
    }
    let get_decision = |height: u64| headers[height as usize - 1].compute_decision();
    let tree =
        MerkleTree::new((FIRST_HEIGHT..anchor_height).map(|it| get_decision(it).compute_leaf()).collect());
    let indexes = Vec::from_iter(heights.iter().map(|height| (height - FIRST_HEIGHT) as usize));
    let proof = BlockProof {
        leaves: heights
            .iter()
            .map(|height| (Height(*height), get_decision(*height).compute_leaf()))
            .collect(),
        siblings: tree.build_proof(&indexes).unwrap_or_default(),
        ..BlockProof::from_state(&state, headers.last().unwrap().clone())
    };
    let describe_decision = |height: &u64| {
        let Decision { block_id, result_hash } = get_decision(*height);
        json!({"height": height, "blockId": block_id, "resultHash": result_hash})
    };
    (proof, heights.iter().map(describe_decision).collect())
}

fn build_cases() -> Value {
    let build_case = |name, (proof, decisions): (BlockProof, Vec<Value>), expected: Value| json!({"name": name, "decisions": decisions, "proof": Encoded::from_value(&proof), "expected": expected});
    let build_false_case = |name, edit: fn(&mut BlockProof, &mut Value)| {
        let (mut proof, mut decisions) = build_proof(13, &[5]);
        edit(&mut proof, &mut decisions[0]);
        build_case(name, (proof, decisions), Value::Null)
    };
    let expected = json!({"firstHeight": FIRST_HEIGHT});
    json!([
        build_case("one height", build_proof(13, &[5]), expected.clone()),
        build_case(
            "the first leaf, two siblings and the last leaf",
            build_proof(13, &[2, 6, 7, 12]),
            expected.clone()
        ),
        build_case("no leaf", build_proof(13, &[]), expected),
        build_case("a state without an accumulator", build_proof(1, &[]), json!({"firstHeight": 1})),
        build_false_case("another result", |_, decision| decision["resultHash"] = json!(Hash::default())),
        build_false_case("the leaf of another height", |proof, decision| {
            (proof.leaves[0].0, decision["height"]) = (Height(4), json!(4))
        }),
        build_false_case("a wrong sibling", |proof, _| proof.siblings[0].0[0] ^= 1),
        build_false_case("an anchor without a quorum", |proof, _| proof
            .anchor
            .certificate
            .signatures
            .truncate(2)),
        build_false_case("the anchor of another state", |proof, _| proof.anchor =
            build_proof(14, &[]).0.anchor),
    ])
}

#[test]
fn block_proofs_are_current_and_verify() {
    let vectors = read_vectors("block_proofs.json", json!({"blockProofs": build_cases()}));
    check_cases(&vectors, "blockProofs", |case| {
        let proof = parse_member::<Encoded<BlockProof>>(case, "proof").decode_value().ok()?;
        Verifier::new(&GENESIS).verify_header(proof.anchor.clone()).ok()?;
        let proven = proof.verify_leaves()?;
        let is_proven = |item: &Value| {
            let decision = Decision {
                block_id: parse_member(item, "blockId"),
                result_hash: parse_member(item, "resultHash"),
            };
            proven.leaves.get(&parse_member(item, "height")) == Some(&decision.compute_leaf())
        };
        let decisions: Vec<Value> = parse_member(case, "decisions");
        decisions.iter().all(is_proven).then(|| json!({"firstHeight": proven.first_height}))
    });
}
