//! A client decodes what later rules can add: failure reasons, and fields of charges.

use jonquil_exchange::{Charges, FailureReason, Receipt};
use serde_json::json;

#[test]
fn every_reason_code_decodes_and_keeps_its_value_in_json() {
    for code in 0..=u8::MAX {
        let receipt = Receipt::from_bytes(&[1, code, 0, 0]).unwrap();
        assert_eq!(borsh::to_vec(&receipt).unwrap(), [1, code]);
        assert_eq!(serde_json::from_value::<Receipt>(json!(receipt)).unwrap(), receipt);
    }
    assert_eq!(
        json!([FailureReason::StateFull, FailureReason::Unknown(200)]),
        json!(["state_full", "reason_200"])
    );
}

#[test]
fn unknown_reason_name_is_a_failure() {
    let receipt: Receipt = serde_json::from_value(json!({"result": "failure", "reason": "later"})).unwrap();
    assert_eq!(receipt.get_failure_reason(), Some(FailureReason::Unknown(u8::MAX)));
}

#[test]
fn charges_ignore_further_fields_and_reject_a_truncated_page() {
    let page = [0, 7, 1, 3, 0, 1, 9, 1, 42, 2, 1];
    assert_eq!(Charges::from_page(&page, 256), Ok(Some(Charges::default())));
    assert_eq!(Charges::from_page(&page, 257), Ok(Some(Charges { fee: 3, deposit: 0, refund: 9 })));
    assert!(Charges::from_page(&page, 258).is_err());
}
