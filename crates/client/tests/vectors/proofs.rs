//! `proofs.json`: one executed and certified block, with true and false proofs about it.

use std::sync::Arc;

use jonquil_api::{Base64, BlockDetail, BlockResult, Encoded};
use jonquil_client::Verifier;
use jonquil_exchange::{
    AccountQuery, Exchange, Operation, Payload, Query, Side, TimeInForce, verify_market_events,
};
use jonquil_state::{RangeProof, State, execute_block};
use jonquil_types::testing::{sign_certificate, sign_transaction};
use jonquil_types::*;
use serde_json::{Value, json};

use crate::{
    ACCOUNT_COUNT, GENESIS, GENESIS_STATE, START_TIME, check_cases, get_address, parse_member, read_vectors,
};

/// The count exceeds one fragment, and is odd so that the last receipt has no sibling.
const TRANSACTION_COUNT: usize = 67;

pub struct Fixture {
    pub block: Block,
    pub output: Arc<ExecutionOutput>,
    pub state: State,
    pub certified: CertifiedHeader,
}

fn build_transaction(index: u64) -> Transaction {
    let build_order = |side, quantity| Operation::Place {
        market: 0,
        order_id: 9,
        side,
        price: 100,
        quantity,
        time_in_force: TimeInForce::Gtc,
    };
    let operation = match index {
        1 => build_order(Side::Sell, 5),
        2 => build_order(Side::Buy, 3),
        3 => Operation::Cancel { market: 0, order_id: 1 },
        _ => Operation::Transfer { to: get_address(0), asset: 0, amount: index + 1 },
    };
    let payload = Payload::from(operation).to_bytes();
    sign_transaction(GENESIS.compute_chain_id(), index % ACCOUNT_COUNT, index, START_TIME, &payload)
}

fn sign_vote(chain_id: ChainId, vote: Vote, signers: &[u16]) -> Certificate {
    sign_certificate(0, chain_id, vote, signers.iter().copied().map(ValidatorIndex))
}

/// Returns `case` under another `name`, changed by `edit`, and marked as invalid.
fn falsify_case(case: &Value, name: &str, edit: impl FnOnce(&mut Value)) -> Value {
    let mut case = case.clone();
    edit(&mut case);
    (case["name"], case["expected"]) = (json!(name), Value::Null);
    case
}

fn edit_bytes(member: &mut Value, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = serde_json::from_value::<Base64>(member.take()).unwrap().decode_bytes().unwrap();
    edit(&mut bytes);
    *member = json!(Base64::from_bytes(&bytes));
}

fn flip_last_bit(member: &mut Value) {
    edit_bytes(member, |bytes| *bytes.last_mut().unwrap() ^= 1);
}

fn describe_header(header: &Header, result: &ExecutionResult) -> Value {
    json!({"height": header.height, "blockId": header.compute_id(), "time": header.time,
        "stateRoot": result.state_root, "receiptsRoot": result.receipts_root, "eventsRoot": result.events_root})
}

impl Fixture {
    pub fn new() -> Self {
        Self::commit_first_block(
            GENESIS_STATE.clone(),
            (0..TRANSACTION_COUNT as u64).map(build_transaction).collect(),
        )
    }

    pub fn commit_first_block(state: State, transactions: Vec<Transaction>) -> Self {
        let parent_id = GENESIS.compute_chain_id().to_genesis_block_id();
        let position = BlockPosition { height: Height(1), parent_id, time: START_TIME, ..Default::default() };
        let metadata = BlockMetadata { rules_version: RulesVersion::V1, ..Default::default() };
        Self::commit_block(state, position, metadata, transactions)
    }

    pub fn commit_child(&self, transactions: Vec<Transaction>) -> Self {
        self.commit_change(transactions, None, RulesVersion::V5)
    }

    /// Execution checks neither the epoch nor the approvals of a change.
    pub fn commit_change(
        &self,
        transactions: Vec<Transaction>,
        parameters: Option<ParameterChange>,
        rules_version: RulesVersion,
    ) -> Self {
        let change = parameters.map(|it| ValidatorChange::from_parameters(&GENESIS.to_committee(), it));
        let validator_change = change.map(|change| Arc::new(SignedChange { change, approvals: Vec::new() }));
        let metadata = BlockMetadata { rules_version, validator_change, ..Default::default() };
        let (parent, parent_id) = (self.block.get_header(), self.block.get_id());
        let (height, time) = (parent.height + 1, parent.time + GENESIS.block_interval);
        let position = BlockPosition { height, parent_id, time, ..Default::default() };
        Self::commit_block(self.state.clone(), position, metadata, transactions)
    }

    fn commit_block(
        mut state: State,
        position: BlockPosition,
        metadata: BlockMetadata,
        transactions: Vec<Transaction>,
    ) -> Self {
        let (chain_id, height) = (GENESIS.compute_chain_id(), position.height);
        let block = Block::new(position, metadata, transactions);
        let (overlay, output) = execute_block::<Exchange>(&state, &block).unwrap();
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(overlay.get_decision())) };
        let certificate = sign_vote(chain_id, vote, &[0, 1, 3]);
        state.apply_overlay(overlay, &certificate).unwrap();
        let certified =
            CertifiedHeader { header: block.get_header().clone(), result: output.result, certificate };
        Self { block, output, state, certified }
    }

    fn list_header_cases(&self) -> Vec<Value> {
        let (chain_id, vote) = (GENESIS.compute_chain_id(), self.certified.certificate.vote);
        let build_case = |name: &str, certificate, is_valid: bool| {
            let certified = CertifiedHeader { certificate, ..self.certified.clone() };
            let expected = is_valid.then(|| describe_header(&certified.header, &certified.result));
            json!({"name": name, "certifiedHeader": Encoded::from_value(&certified), "expected": expected})
        };
        let sign_as =
            |name, signers: &[u16], is_valid| build_case(name, sign_vote(chain_id, vote, signers), is_valid);
        let sign_other =
            |name, vote, is_valid| build_case(name, sign_vote(chain_id, vote, &[0, 1, 2]), is_valid);
        let valid = sign_as("three of four signers", &[0, 1, 3], true);
        let flip_bit = |name, offset: usize| {
            falsify_case(&valid, name, |case| {
                edit_bytes(&mut case["certifiedHeader"], |bytes| bytes[offset] ^= 1)
            })
        };
        let header_length = encode_value(&self.certified.header).len();
        vec![
            valid.clone(),
            sign_as("all signers", &[0, 1, 2, 3], true),
            sign_other("certificate of a later round", Vote { round: Round(2), ..vote }, true),
            sign_as("two signers", &[0, 1], false),
            sign_as("repeated signer", &[0, 1, 1], false),
            sign_as("signers out of order", &[1, 0, 2], false),
            sign_as("signer that is no validator", &[0, 1, 4], false),
            sign_other(
                "prevotes",
                Vote { ballot: Ballot::Prevote(Some(self.block.get_id())), ..vote },
                false,
            ),
            sign_other("precommits for nil", Vote { ballot: Ballot::Precommit(None), ..vote }, false),
            sign_other("votes of another height", Vote { height: Height(2), ..vote }, false),
            build_case("signed for another chain", sign_vote(ChainId([1; 32]), vote, &[0, 1, 2]), false),
            flip_bit("altered header", header_length - 1),
            flip_bit("altered state root", header_length),
            falsify_case(&valid, "altered signature", |case| flip_last_bit(&mut case["certifiedHeader"])),
            falsify_case(&valid, "trailing byte", |case| {
                edit_bytes(&mut case["certifiedHeader"], |bytes| bytes.push(0))
            }),
        ]
    }

    fn list_id_cases(&self) -> Vec<Value> {
        let ids: Vec<_> = self.block.get_transactions().iter().map(Transaction::get_id).collect();
        let valid = json!({"name": "all IDs", "transactionIds": ids, "expected": true});
        let edit_ids = |name, edit: fn(&mut Vec<Value>)| {
            falsify_case(&valid, name, |case| edit(case["transactionIds"].as_array_mut().unwrap()))
        };
        vec![
            valid.clone(),
            edit_ids("omitted ID", |ids| drop(ids.pop())),
            edit_ids("swapped IDs", |ids| ids.swap(0, 1)),
        ]
    }

    /// Returns a confirmation without its certified header.
    pub fn prove_receipts(&self, indexes: &[usize]) -> Value {
        let build_item = |&index: &usize| {
            let receipt = Base64::from_bytes(self.output.receipts.get_receipt(index).unwrap());
            json!({"index": index, "id": self.block.get_transactions()[index].get_id(), "receipt": receipt})
        };
        let transactions: Vec<_> = indexes.iter().map(build_item).collect();
        let proof = self.output.receipts.build_tree(&self.block).build_proof(indexes).unwrap();
        json!({"height": self.block.get_height(), "transactions": transactions, "proof": Encoded::from_value(&proof)})
    }

    fn list_receipt_cases(&self) -> Vec<Value> {
        let tree = self.output.receipts.build_tree(&self.block);
        let build_item = |index| self.prove_receipts(&[index])["transactions"][0].take();
        let build_case = |name: &str, indexes: &[usize]| {
            let mut case = self.prove_receipts(indexes);
            (case["name"], case["expected"]) = (json!(name), json!(true));
            case
        };
        let (valid, failed) = (build_case("order with a fill", &[2]), build_case("failed cancel", &[3]));
        let success = build_item(0)["receipt"].take();
        let edit_siblings = |name, edit: fn(&mut Vec<Hash>)| {
            let mut siblings = tree.build_proof(&[2]).unwrap();
            edit(&mut siblings);
            falsify_case(&valid, name, |case| case["proof"] = json!(Encoded::from_value(&siblings)))
        };
        vec![
            valid.clone(),
            failed.clone(),
            build_case("last leaf, without a sibling", &[TRANSACTION_COUNT - 1]),
            build_case("several leaves", &[0, 1, 5, 64]),
            falsify_case(&failed, "failure shown as a success", |case| {
                case["transactions"][0]["receipt"] = success
            }),
            falsify_case(&valid, "another ID", |case| {
                case["transactions"][0]["id"] = build_item(3)["id"].take()
            }),
            falsify_case(&valid, "another index", |case| case["transactions"][0]["index"] = json!(3)),
            falsify_case(&valid, "index past the end", |case| case["transactions"][0]["index"] = json!(130)),
            falsify_case(&valid, "no leaf", |case| case["transactions"] = json!([])),
            edit_siblings("missing sibling", |siblings| siblings.truncate(siblings.len() - 1)),
            edit_siblings("surplus sibling", |siblings| siblings.push(Hash::default())),
        ]
    }

    fn list_account_cases(&self) -> Vec<Value> {
        let build_case = |name: &str, index, state: &State| {
            let query = AccountQuery { address: get_address(index) };
            let proof: Encoded<Vec<RangeProof>> = Encoded::from_value(&query.prove_answer(state));
            let expected = query.read_state(state).unwrap().get_balance(0);
            json!({"name": name, "height": 1, "address": query.address, "proof": proof, "expected": expected})
        };
        let (valid, absent) = (
            build_case("funded account", 2, &self.state),
            build_case("absent account", ACCOUNT_COUNT, &self.state),
        );
        vec![
            valid.clone(),
            absent.clone(),
            falsify_case(&build_case("", 2, &GENESIS_STATE), "proof of an older state", |_| {}),
            falsify_case(&absent, "absence of another account", |case| {
                case["address"] = valid["address"].clone()
            }),
            falsify_case(&valid, "altered sibling", |case| flip_last_bit(&mut case["proof"])),
            falsify_case(&valid, "trailing byte", |case| {
                edit_bytes(&mut case["proof"], |bytes| bytes.push(0))
            }),
        ]
    }

    fn list_event_cases(&self) -> Vec<Value> {
        let events = &self.output.receipts.events;
        let build_case = |name: &str, market| {
            json!({"name": name, "market": market, "events": Base64::from_bytes(events.get_events(market)),
                "proof": Encoded::from_value(&events.build_tree().build_proof(market)), "expected": true})
        };
        let (valid, idle) = (build_case("market with a trade", 0), build_case("market without events", 1));
        vec![
            valid.clone(),
            idle.clone(),
            falsify_case(&valid, "omitted events", |case| case["events"] = json!("")),
            falsify_case(&valid, "altered events", |case| flip_last_bit(&mut case["events"])),
            falsify_case(&valid, "events of another market", |case| case["market"] = json!(1)),
        ]
    }
}

#[test]
fn proof_vectors_hold() {
    let fixture = Fixture::new();
    let generated = json!({
        "certifiedHeader": Encoded::from_value(&fixture.certified), "headers": fixture.list_header_cases(),
        "idLists": fixture.list_id_cases(), "receipts": fixture.list_receipt_cases(),
        "accounts": fixture.list_account_cases(), "events": fixture.list_event_cases(),
    });
    let vectors = read_vectors("proofs.json", generated);
    let decode_header =
        |case: &Value| parse_member::<Encoded<CertifiedHeader>>(case, "certifiedHeader").decode_value();
    check_cases(&vectors, "headers", |case| {
        // A new verifier each time, because one that has cached the header skips its certificate.
        let verified = Verifier::new(&GENESIS).verify_header(decode_header(case).ok()?).ok()?;
        Some(describe_header(&verified.header, &verified.result))
    });

    let (verifier, certified) = (Verifier::new(&GENESIS), decode_header(&vectors).unwrap());
    let header = verifier.verify_header(certified.clone()).unwrap();
    check_cases(&vectors, "idLists", |case| {
        let transaction_ids = parse_member(case, "transactionIds");
        let result = BlockResult { transaction_ids, ..BlockResult::from_header(&certified) };
        verifier.verify_block(None, Height(1), BlockDetail::TransactionIds, result).ok().map(|_| json!(true))
    });
    check_cases(&vectors, "receipts", |case| {
        verifier
            .verify_confirmations(&serde_json::from_value(case.clone()).unwrap())
            .ok()
            .map(|_| json!(true))
    });
    check_cases(&vectors, "accounts", |case| {
        let query = AccountQuery { address: parse_member(case, "address") };
        let result = serde_json::from_value(case.clone()).unwrap();
        Some(json!(verifier.verify_state::<_, Value>(&query, Height(1), &result).ok()?.value.get_balance(0)))
    });
    check_cases(&vectors, "events", |case| {
        let events = parse_member::<Base64>(case, "events").decode_bytes().unwrap();
        let proof = parse_member::<Encoded<EventProof>>(case, "proof").decode_value().ok()?;
        let market = parse_member(case, "market");
        verify_market_events(header.result.events_root, market, &events, &proof).ok().map(|_| json!(true))
    });
}
