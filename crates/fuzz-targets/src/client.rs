//! JSON-RPC parameters as a server decodes them, and answers as a client verifies them.

use std::fmt::Debug;
use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use jonquil_api::*;
use jonquil_client::{TransactionLookup, VerifiedHeader, Verifier};
use jonquil_exchange::{
    AccountQuery, Charges, MarketEvents, OpenOrdersQuery, OrderBookQuery, Query, get_charges_topic,
};
use jonquil_types::{Height, Transaction, TransactionId};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::edit::{Edit, apply_edits, encode_records, iter_records};
use crate::fixture::{ADDRESSES, GENESIS, RECORDING, RecordedHeight, TRANSACTIONS};

const BOOK_QUERY: OrderBookQuery = OrderBookQuery { market: 0, depth: 2 };
/// JSON pointers to the base64 members of the answers.
const BINARY_MEMBERS: [&str; 13] = [
    "/certifiedHeader",
    "/proof",
    "/contents",
    "/votes",
    "/confirmation/certifiedHeader",
    "/confirmation/proof",
    "/confirmation/transactions/0/receipt",
    "/markets/0/events",
    "/markets/0/proof",
    "/confirmations/proof",
    "/transactions/0",
    "/charges/0/events",
    "/charges/0/proof",
];

/// Returns `None` if the client rejects the answer.
type AnswerCheck = fn(&Verifier, &[u8]) -> Option<()>;

static ANSWERS: LazyLock<Vec<(Value, AnswerCheck)>> = LazyLock::new(build_answers);

fn parse_json<T: DeserializeOwned>(text: &[u8]) -> Option<T> {
    serde_json::from_slice(text).ok()
}

fn check_query<Q: Query<Answer: PartialEq + Debug>>(query: Q) {
    let state = &RECORDING.get_last_height().1.state;
    let answer = query.verify_answer(state.get_root(), &query.prove_answer(state));
    assert_eq!(answer.unwrap(), query.read_state(state).unwrap());
}

fn decode_transaction(encoded: &Base64) {
    let _ = encoded.decode_bytes().map(|bytes| Transaction::from_bytes(&bytes));
}

/// Decodes the input as the parameters of every method, and answers the state queries.
pub fn run_parameters(input: &[u8]) -> bool {
    let outcomes = [
        parse_json(input).map(|it: SendTransactionParameters| decode_transaction(&it.transaction)),
        parse_json(input)
            .map(|it: SendTransactionsParameters| it.transactions.iter().for_each(decode_transaction)),
        parse_json(input).map(|it: GetAccountParameters| check_query(AccountQuery { address: it.address })),
        parse_json(input).map(|GetOrderBookParameters { market, depth, .. }| {
            check_query(OrderBookQuery { market, depth })
        }),
        parse_json(input).map(|GetOpenOrdersParameters { address, after_order_id, limit, .. }| {
            check_query(OpenOrdersQuery { address, after_order_id, limit })
        }),
        parse_json::<GetTransactionParameters>(input).map(drop),
        parse_json::<GetBlockParameters>(input).map(drop),
        parse_json::<GetBlockProofParameters>(input).map(drop),
        parse_json::<GetBlockTimelinesParameters>(input).map(drop),
        parse_json::<GetAccountHistoryParameters>(input).map(drop),
        parse_json::<SubscribeFillsParameters>(input).map(drop),
    ];
    outcomes.contains(&Some(()))
}

pub fn build_parameter_seeds() -> Vec<Vec<u8>> {
    let transaction = Base64::from_bytes(TRANSACTIONS[0].as_bytes());
    let seeds = [
        json!({"transaction": transaction}),
        json!({"transactions": [transaction], "sequence": 0}),
        json!({"address": ADDRESSES[1], "minHeight": 1, "knownHeights": [1, 2], "proofOnly": true}),
        json!({"market": 0, "depth": 3}),
        json!({"address": ADDRESSES[1], "afterOrderId": "11", "limit": 2}),
        json!({"id": TRANSACTIONS[0].get_id()}),
        json!({"height": 3, "detail": "transactionIds"}),
        json!({"fromHeight": 3}),
        json!({"address": ADDRESSES[1], "cursor": "3:1", "limit": 2}),
        json!({"market": 0, "fromHeight": 3}),
    ];
    seeds.map(|seed| seed.to_string().into_bytes()).into()
}

fn check_header(verified: &VerifiedHeader) -> &'static RecordedHeight {
    let recorded = &RECORDING.heights[&verified.get_height()];
    assert_eq!((&verified.header, verified.result), (&recorded.certified.header, recorded.certified.result));
    recorded
}

fn list_transaction_ids(recorded: &RecordedHeight) -> Vec<TransactionId> {
    recorded.contents.0.get_transactions().iter().map(Transaction::get_id).collect()
}

fn check_book(verifier: &Verifier, text: &[u8]) -> Option<()> {
    let result: StateResult<<OrderBookQuery as Query>::Answer> = parse_json(text)?;
    let verified = verifier.verify_state(&BOOK_QUERY, Height(1), &result).ok()?;
    assert_eq!(verified.value, BOOK_QUERY.read_state(&check_header(&verified.header).state).unwrap());
    Some(())
}

fn check_confirmation(verifier: &Verifier, text: &[u8]) -> Option<()> {
    let result: TransactionResult = parse_json(text)?;
    let TransactionLookup::Confirmed(found) = verifier.verify_transaction(result.id, &result).ok()? else {
        return None;
    };
    let (recorded, index) = (check_header(&found.header), found.index as usize);
    assert_eq!(list_transaction_ids(recorded)[index], result.id);
    assert_eq!(recorded.contents.1.get_receipt(index), Some(found.receipt_bytes.as_slice()));
    Some(())
}

fn check_block(verifier: &Verifier, text: &[u8], detail: BlockDetail) -> Option<()> {
    let verified = verifier.verify_block(None, Height(1), detail, parse_json(text)?).ok()?;
    let recorded = check_header(&verified.header);
    assert!(verified.transaction_ids.is_none_or(|ids| ids == list_transaction_ids(recorded)));
    if let Some((block, receipts)) = verified.contents {
        assert_eq!(block, recorded.contents.0);
        assert!(receipts.iter_receipts().eq(recorded.contents.1.iter_receipts()));
    }
    Some(())
}

fn check_evidence(verifier: &Verifier, text: &[u8]) -> Option<()> {
    let (verified, expected) = (verifier.verify_evidence(&parse_json(text)?).ok()?, RECORDING.evidence);
    assert!(
        [verified.first, verified.second].iter().all(|vote| [expected.first, expected.second].contains(vote))
    );
    assert_ne!(verified.first, verified.second);
    Some(())
}

fn check_events(verifier: &Verifier, text: &[u8]) -> Option<()> {
    let verified = verifier.verify_events(&parse_json(text)?).ok()?;
    let expected = &check_header(&verified.header).contents.1.events;
    for (market, events) in verified.value {
        assert_eq!(events, MarketEvents::from_bytes(expected.get_events(market.into())).unwrap());
    }
    Some(())
}

fn check_account_batch(verifier: &Verifier, text: &[u8]) -> Option<()> {
    let transactions = RECORDING.get_last_height().1.contents.0.get_transactions();
    for entry in verifier.verify_account_batch(transactions[1].get_signer(), &parse_json(text)?).ok()? {
        let (block, receipts) = &check_header(&entry.confirmation.header).contents;
        let index = entry.confirmation.index as usize;
        let page = receipts.events.get_events(get_charges_topic(index as u32));
        assert_eq!(Ok(entry.charges), Charges::from_page(page, index as u32));
        assert_eq!(entry.transaction, block.get_transactions()[index]);
        assert_eq!(receipts.get_receipt(index), Some(entry.confirmation.receipt_bytes.as_slice()));
    }
    Some(())
}

fn build_answers() -> Vec<(Value, AnswerCheck)> {
    let (height, recorded) = RECORDING.get_last_height();
    let (certified_header, ids) =
        (Some(Encoded::from_value(&recorded.certified)), list_transaction_ids(recorded));
    let (block, receipts) = &recorded.contents;
    let receipt = Base64::from_bytes(receipts.get_receipt(1).unwrap());
    let confirmation = Some(ConfirmationBatch {
        height,
        certified_header: certified_header.clone(),
        unproven: None,
        transactions: vec![ConfirmedTransaction { index: 1, id: ids[1], receipt, outcome: None }],
        proof: Encoded::from_value(&receipts.build_tree(block).build_proof(&[1]).unwrap()),
    });
    let transactions = [Base64::from_bytes(block.get_transactions()[1].as_bytes())];
    let charges = [ProvenTopic::new(&receipts.events, &receipts.events.build_tree(), get_charges_topic(1))];
    let account_batch =
        json!({"confirmations": confirmation, "transactions": transactions, "charges": charges});
    let markets = [0, 1].map(|market: u16| ProvenEvents {
        market,
        events: Base64::from_bytes(receipts.events.get_events(market.into())),
        proof: Encoded::from_value(&receipts.events.build_tree().build_proof(market.into())),
        value: None,
        order_ends: None,
    });
    let events = EventBatch { height, certified_header: certified_header.clone(), markets: markets.into() };
    let transaction = TransactionResult {
        id: ids[1],
        status: TransactionStatus::Confirmed,
        height,
        confirmation,
        was_pending: false,
    };
    let proof = Encoded::from_value(&BOOK_QUERY.prove_answer(&recorded.state));
    let book = StateResult::<()> { height, value: None, certified_header: certified_header.clone(), proof };
    let header = BlockResult { certified_header, ..BlockResult::from_header(&recorded.certified) };
    let contents = Some(Encoded::from_value(&recorded.contents));
    let votes = Encoded::from_value(&RECORDING.evidence);
    vec![
        (json!(book), check_book),
        (json!(transaction), check_confirmation),
        (json!(BlockResult { transaction_ids: Some(ids), ..header.clone() }), |verifier, text| {
            check_block(verifier, text, BlockDetail::TransactionIds)
        }),
        (json!(BlockResult { contents, ..header }), |verifier, text| {
            check_block(verifier, text, BlockDetail::Full)
        }),
        (json!({"validator": 3, "height": 1, "round": 0, "votes": votes}), check_evidence),
        (json!(events), check_events),
        (account_batch, check_account_batch),
    ]
}

/// The input selects an answer, then lists edits, each for one base64 member or else for the JSON text.
pub fn run_answer(input: &[u8]) -> bool {
    let Some((selector, edits)) = input.split_first() else { return false };
    let (authentic, check_answer) = &ANSWERS[usize::from(*selector) % ANSWERS.len()];
    let (mut answer, mut text_edits) = (authentic.clone(), Vec::new());
    let pointers: Vec<_> =
        BINARY_MEMBERS.iter().filter(|pointer| answer.pointer(pointer).is_some()).collect();
    for (member, edit) in iter_records::<(u8, Edit)>(edits).take(8) {
        match pointers.get(usize::from(member) % (pointers.len() + 1)).and_then(|it| answer.pointer_mut(it)) {
            Some(Value::String(text)) => {
                *text = BASE64_STANDARD.encode(apply_edits(&[edit], BASE64_STANDARD.decode(&text).unwrap()));
            }
            _ => text_edits.push(edit),
        }
    }
    let verifier = Verifier::new(&GENESIS);
    let is_accepted =
        check_answer(&verifier, &apply_edits(&text_edits, answer.to_string().into_bytes())).is_some();
    let authentic_text = authentic.to_string();
    assert!(
        check_answer(&verifier, authentic_text.as_bytes()).is_some(),
        "a forgery changed the header cache"
    );
    is_accepted
}

pub fn build_answer_seeds() -> Vec<Vec<u8>> {
    let edits = encode_records((0..3u8).map(|member| (member, Edit::default())));
    (0..ANSWERS.len() as u8).map(|selector| [&[selector], edits.as_slice()].concat()).collect()
}
