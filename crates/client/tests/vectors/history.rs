//! `history.json`: complete and incomplete pages of one account. Each proof in an incomplete page is valid.

use jonquil_api::{AccountBatch, Base64, Encoded, GetAccountHistoryParameters, ProvenTopic};
use jonquil_client::{AccountEntry, Verifier};
use jonquil_exchange::{ListHeadsQuery, Operation, Payload, Query, get_charges_topic};
use jonquil_types::testing::sign_transaction;
use serde_json::{Value, json};

use crate::proofs::Fixture;
use crate::{GENESIS, START_TIME, check_cases, get_address, parse_member, read_vectors};

/// It sends transactions 7, 27 and 47 of height 1, and receives transactions 0 and 2 of height 3.
const ACCOUNT: u64 = 7;
/// It sends the transactions of height 3, each with a fee of 1.
const SENDER: u64 = 8;
const ABSENT_ACCOUNT: u64 = 99;

/// Heights, each with indexes in its block.
type Entries<'a> = &'a [(usize, &'a [usize])];

/// Heights 1 to 3.
struct Chain([Fixture; 3]);

impl Chain {
    fn new() -> Self {
        let sign_payment = |(nonce, amount)| {
            let payload = Payload::from(Operation::Transfer { to: get_address(ACCOUNT), asset: 0, amount });
            sign_transaction(GENESIS.compute_chain_id(), SENDER, nonce, START_TIME, &payload.to_bytes())
        };
        let first = Fixture::new();
        let second = first.commit_child(Vec::new());
        let third = second.commit_child((100..).zip([5, u64::MAX, 6]).map(sign_payment).collect());
        Self([first, second, third])
    }

    fn build_batch(&self, &(height, indexes): &(usize, &[usize])) -> AccountBatch {
        let fixture = &self.0[height - 1];
        let mut confirmations = fixture.prove_receipts(indexes);
        confirmations["certifiedHeader"] = json!(Encoded::from_value(&fixture.certified));
        let encode = |&index: &usize| Base64::from_bytes(fixture.block.get_transactions()[index].as_bytes());
        let events = &fixture.output.receipts.events;
        AccountBatch {
            confirmations: serde_json::from_value(confirmations).unwrap(),
            transactions: indexes.iter().map(encode).collect(),
            charges: vec![ProvenTopic::new(events, &events.build_tree(), get_charges_topic(0))],
            value: None,
        }
    }

    fn prove_heads(&self, account: u64) -> Value {
        let Fixture { state, certified, .. } = &self.0[2];
        let proof = ListHeadsQuery { address: get_address(account) }.prove_answer(state);
        json!({"height": 3, "certifiedHeader": Encoded::from_value(certified), "proof": Encoded::from_value(&proof)})
    }

    /// Returns a case that must be rejected.
    fn build_case(
        &self,
        name: &str,
        cursor: Option<&str>,
        entries: Entries,
        next_cursor: Option<&str>,
    ) -> Value {
        let batches: Vec<_> = entries.iter().map(|entry| self.build_batch(entry)).collect();
        let mut page = json!({"height": 3, "batches": batches, "nextCursor": next_cursor});
        if cursor.is_none() {
            page["heads"] = self.prove_heads(ACCOUNT);
        }
        json!({"name": name, "address": get_address(ACCOUNT), "cursor": cursor, "page": page, "expected": null})
    }

    fn list_cases(&self) -> Vec<Value> {
        let accept_case = |mut case: Value, positions: &[&str]| {
            // Height 1 has rules version 1, which states no charges.
            let get_fee = |position: &&str| {
                (!position.starts_with("1:"))
                    .then_some(u64::from(case["address"] == json!(get_address(SENDER))))
            };
            let fees: Vec<_> = positions.iter().map(get_fee).collect();
            case["expected"] =
                json!({"positions": positions, "fees": fees, "nextCursor": case["page"]["nextCursor"]});
            case
        };
        let build_absence_case = |name, address| {
            let page = json!({"height": 3, "heads": self.prove_heads(ABSENT_ACCOUNT), "batches": [], "nextCursor": null});
            json!({"name": name, "address": get_address(address), "cursor": null, "page": page, "expected": null})
        };
        let (received, sent) = ((3, &[0, 2][..]), (1, &[7, 27, 47][..]));
        let change_charges = |mut case: Value, name: &str, pointer: &str, value: Value| {
            case["name"] = json!(name);
            *case["page"]["batches"][0].pointer_mut(pointer).unwrap() = value;
            case
        };
        let mut sender_case = self.build_case("fees of a sender", Some("3:2"), &[(3, &[1, 2])], Some("3:0"));
        sender_case["address"] = json!(get_address(SENDER));
        vec![
            accept_case(sender_case.clone(), &["3:2", "3:1"]),
            accept_case(
                self.build_case("whole history", None, &[received, sent], None),
                &["3:2", "3:0", "1:47", "1:27", "1:7"],
            ),
            accept_case(
                self.build_case("page that ends in a block", None, &[(3, &[2])], Some("3:0")),
                &["3:2"],
            ),
            accept_case(
                self.build_case("page from a cursor", Some("3:0"), &[(3, &[0]), (1, &[47])], Some("1:27")),
                &["3:0", "1:47"],
            ),
            accept_case(build_absence_case("absent account", ABSENT_ACCOUNT), &[]),
            build_absence_case("absence of another account", ACCOUNT),
            self.build_case("no entry", None, &[], None),
            self.build_case("newest entry omitted", None, &[(3, &[0])], Some("1:47")),
            self.build_case("newest block omitted", None, &[sent], None),
            self.build_case("entry omitted between two blocks", None, &[(3, &[2]), (1, &[47])], Some("1:27")),
            self.build_case("entry omitted in a block", Some("1:47"), &[(1, &[7, 47])], None),
            self.build_case("entry at the cursor omitted", Some("1:47"), &[(1, &[7, 27])], None),
            self.build_case("entry above the cursor", Some("1:27"), &[sent], None),
            self.build_case("repeated block", None, &[received, received], Some("1:47")),
            self.build_case("failed transfer to the account", None, &[(3, &[0, 1, 2])], Some("1:47")),
            self.build_case("transaction of another account", Some("1:8"), &[(1, &[8])], None),
            change_charges(sender_case.clone(), "charges of the sender omitted", "/charges", json!([])),
            change_charges(sender_case, "charges denied", "/charges/0/events", json!("")),
        ]
    }
}

#[test]
fn history_vectors_hold() {
    let vectors = read_vectors("history.json", json!({"history": Chain::new().list_cases()}));
    check_cases(&vectors, "history", |case| {
        let parameters = json!({"address": case["address"], "cursor": case["cursor"]});
        let request: GetAccountHistoryParameters = serde_json::from_value(parameters).unwrap();
        let page = Verifier::new(&GENESIS).verify_history(&request, &parse_member(case, "page")).ok()?.value;
        let positions: Vec<_> = page.entries.iter().map(AccountEntry::get_position).collect();
        let fees: Vec<_> = page.entries.iter().map(|entry| Some(entry.charges?.fee)).collect();
        Some(json!({"positions": positions, "fees": fees, "nextCursor": page.next_cursor}))
    });
}
