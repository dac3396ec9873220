use std::collections::BTreeSet;

use jonquil_exchange::{AccountQuery, Operation, ParametersQuery, Query};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{PublicKey, SESSION_ENVELOPE_BYTES};
use jonquil_workload::Allocations;
use jonquil_workload::trace::{TraceReader, TraceRecord};

const HEADER: &str =
    r#"{"version":1,"account_count":20,"asset_count":5,"market_count":4,"initial_balance":1000}"#;
const OPERATIONS: [&str; 8] = [
    r#""size":250,"op":"transfer","to":17,"asset":0,"amount":500"#,
    r#""op":"transfer","to":17,"asset":2,"amount":500"#,
    r#""op":"place","market":0,"order_id":91,"side":"buy","price":10050,"quantity":7,"time_in_force":"gtc""#,
    r#""op":"place","market":3,"order_id":9,"side":"sell","price":1,"quantity":7,"time_in_force":"post_only""#,
    r#""op":"replace","market":3,"order_id":91,"price":10051,"quantity":7"#,
    r#""op":"cancel","market":3,"order_id":91"#,
    r#""op":"read_account""#,
    r#""op":"read_book","market":3,"depth":10"#,
];

fn format_record(at_us: u64, operation: &str) -> String {
    format!(r#"{{"at_us":{at_us},"region":0,"endpoint":7,"account":5,{operation}}}"#)
}

fn build_lines() -> Vec<String> {
    std::iter::once(HEADER.to_owned())
        .chain(OPERATIONS.map(|operation| format_record(10, operation)))
        .collect()
}

fn parse_trace(text: &str) -> Result<Vec<TraceRecord>, String> {
    let records = TraceReader::new(text.as_bytes(), "t.jsonl".into()).and_then(Iterator::collect);
    records.map_err(|error| format!("{error:#}"))
}

#[test]
fn byte_order_mark_crlf_and_blank_lines_give_the_same_records() {
    let expected = parse_trace(&build_lines().join("\n")).unwrap();
    assert_eq!(expected.len(), OPERATIONS.len());
    assert_eq!(parse_trace(&format!("\u{feff}{}\r\n\r\n", build_lines().join("\r\n  \r\n"))), Ok(expected));
}

#[test]
fn letter_case_does_not_change_the_records() {
    let text = build_lines().join("\n");
    assert_eq!(parse_trace(&text.to_uppercase()).unwrap(), parse_trace(&text).unwrap());
}

#[test]
fn serialized_records_equal_the_documented_form() {
    let lines = build_lines();
    let records = parse_trace(&lines.join("\n")).unwrap();
    let serialized: Vec<_> = records.iter().map(|record| serde_json::to_string(record).unwrap()).collect();
    assert_eq!(serialized, lines[1..]);
}

#[test]
fn size_is_the_size_of_the_signed_transaction() {
    let records = parse_trace(&build_lines().join("\n")).unwrap();
    let payload = records[0].to_payload(|_| PublicKey([9; 32])).unwrap();
    assert_eq!(SESSION_ENVELOPE_BYTES + payload.to_bytes().len(), 250);
}

#[test]
fn a_replacement_keeps_its_order_id() {
    let parse_replacement = |field: &str| {
        let operation = format!(r#""op":"replace","market":3,"order_id":91,"price":1,"quantity":7{field}"#);
        parse_trace(&format!("{HEADER}\n{}", format_record(0, &operation)))
    };
    for field in ["", r#","new_order_id":91"#] {
        let operation =
            parse_replacement(field).unwrap()[0].to_payload(|_| PublicKey([9; 32])).unwrap().operation;
        assert_eq!(operation, Operation::build_replacement(3, 91, 1, 7));
    }
    let error = parse_replacement(r#","new_order_id":92"#).unwrap_err();
    assert!(format!("{error:#}").contains("an order keeps its ID"), "{error:#}");
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let cases = [
        (format_record(9, OPERATIONS[6]), "at_us 9 precedes"),
        (format_record(10, r#""op":"read_account","colour":1"#), "unknown field `colour`"),
        (format_record(10, r#""op":"cancel","market":3,"order_id":1,"pric":1"#), "unknown field `pric`"),
        (format_record(10, r#""op":"cancel","market":3"#), "missing field `order_id`"),
        (format_record(10, r#""op":"cancel","market":4,"order_id":1"#), "market 4 is not below"),
        (format_record(10, r#""op":"transfer","to":20,"asset":0,"amount":1"#), "to 20 is not below"),
        (format_record(10, r#""size":5000,"op":"cancel","market":3,"order_id":1"#), "size 5000"),
        (format_record(10, r#""op":"withdraw""#), "unknown variant `withdraw`"),
        (format_record(10, r#""op":"read_account","batch":{"item_count":2}"#), "batch needs the op"),
        (
            format_record(10, r#""op":"cancel","market":3,"order_id":1,"batch":{"item_count":222}"#),
            "item_count 222",
        ),
        (r#"{"at_us":10,"#.to_owned(), "EOF"),
        ("x".repeat(10_000), "exceeds 4096 bytes"),
    ];
    for (line, expected) in cases {
        let error =
            parse_trace(&format!("{HEADER}\n\n{}\n{line}\n", format_record(10, OPERATIONS[6]))).unwrap_err();
        assert!(error.starts_with("trace t.jsonl, line 4: ") && error.contains(expected), "{error}");
    }
    assert!(parse_trace("").unwrap_err().contains("the file is empty"));
    assert!(parse_trace(&HEADER.replace(":1,", ":2,")).unwrap_err().contains("unsupported version 2"));
}

#[test]
fn a_trace_allocates_only_the_assets_that_an_account_spends() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), build_lines().join("\n")).unwrap();
    let allocations = Allocations::for_trace(file.path()).unwrap();
    assert_eq!(allocations.holdings, BTreeSet::from([(5, 2), (5, 4)]));
    let totals = jonquil_exchange::compute_asset_totals(&allocations.build_genesis_state(0).unwrap());
    assert_eq!(totals, Ok(vec![20_000, 0, 1000, 0, 1000]));
}

#[test]
fn a_trace_funds_one_fee_per_transaction() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), build_lines().join("\n")).unwrap();
    let state = Allocations::for_trace(file.path()).unwrap().with_fee(7).build_genesis_state(0).unwrap();
    let read_balance = |index| {
        let address = derive_account_key(0, index).get_public_key();
        AccountQuery { address }.read_state(&state).unwrap().balances[0].free
    };
    let transaction_count =
        OPERATIONS.iter().filter(|operation| !operation.contains("read_")).count() as u128;
    assert_eq!([4, 5].map(read_balance), [1000, 1000 + 7 * transaction_count]);
    assert_eq!(ParametersQuery.read_state(&state).unwrap().fee, 7);
}
