use jonquil_api::involves_account;
use jonquil_exchange::{Delegation, FailureReason, Operation, Payload, Receipt};
use jonquil_types::testing::{derive_account_key, sign_transaction};
use jonquil_types::{ChainId, Timestamp, encode_value};

#[test]
fn history_of_an_account_has_the_transactions_of_its_authorized_keys_only() {
    let account = derive_account_key(0, 1).get_public_key();
    let delegation = Some(Delegation { account, grant_id: 1 });
    let payload = Payload { delegation, ..Operation::Cancel { market: 0, order_id: 1 }.into() };
    let transaction = sign_transaction(ChainId::default(), 2, 0, Timestamp(0), &payload.to_bytes());
    let receipts =
        [Receipt::EMPTY_SUCCESS, FailureReason::OrderNotFound.into(), FailureReason::UnauthorizedKey.into()];
    let is_involved = |receipt| involves_account(&transaction, &encode_value(&receipt), account);
    assert_eq!(receipts.map(is_involved), [true, true, false]);
}
