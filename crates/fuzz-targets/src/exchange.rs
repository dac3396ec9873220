//! Execution of arbitrary payloads, and the decoding of receipts.

use jonquil_exchange::{
    AccountQuery, BatchMode, Delegation, Exchange, LinkedReceipt, MAX_QUERY_LIMIT, OpenOrdersQuery,
    Operation, Payload, QUOTE_ASSET, Query, Receipt, Side, compute_asset_totals,
};
use jonquil_state::{State, execute_block};
use jonquil_types::{
    Address, Ballot, Block, BlockId, BlockPosition, Certificate, Round, Timestamp, Transaction, Vote,
    encode_value,
};

use crate::edit::{decode_canonical, encode_records};
use crate::fixture::{ACCOUNT_COUNT, ADDRESSES, GENESIS_STATE, RECORDING, build_operation};

const BLOCK_TRANSACTION_COUNT: usize = 8;

/// Splits off one record: an account index, a payload length and the payload. Execution verifies no signature.
fn take_transaction(input: &mut &[u8]) -> Option<Transaction> {
    let (account, length) = (*input.split_off_first()?, *input.split_off_first()?);
    let signer = ADDRESSES[usize::from(account) % ACCOUNT_COUNT];
    let envelope = encode_value(&(1u8, signer, 0u64, Timestamp(0), Timestamp(1)));
    Transaction::from_bytes(&[&envelope, input.split_off(..usize::from(length))?, &[0; 64]].concat()).ok()
}

/// Checks that the held amounts of `address` are exactly what its open orders need.
fn check_held_amounts(state: &State, address: Address) {
    let query = OpenOrdersQuery { address, after_order_id: None, limit: MAX_QUERY_LIMIT };
    let open_orders = query.read_state(state).unwrap();
    let mut expected = [0u128; 3];
    for order in &open_orders.orders {
        let (asset, unit_amount) = match order.side {
            Side::Buy => (QUOTE_ASSET, order.price),
            Side::Sell => (order.market + 1, 1),
        };
        expected[usize::from(asset)] += u128::from(unit_amount) * u128::from(order.quantity);
    }
    let account = AccountQuery { address }.read_state(state).unwrap();
    assert!(open_orders.has_more || [0, 1, 2].map(|asset| account.get_balance(asset).held) == expected);
}

pub fn run_payloads(mut input: &[u8]) -> bool {
    let transactions: Vec<_> = std::iter::from_fn(|| take_transaction(&mut input)).collect();
    let (mut state, mut parent_id, mut has_success) = (GENESIS_STATE.clone(), BlockId::default(), false);
    for transactions in transactions.chunks(BLOCK_TRANSACTION_COUNT) {
        let height = state.get_height() + 1;
        let position = BlockPosition { height, parent_id, time: Timestamp(height.0), ..Default::default() };
        let block = Block::new(position, Default::default(), transactions.to_vec());
        let (overlay, output) = execute_block::<Exchange>(&state, &block).unwrap();
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(overlay.get_decision())) };
        state.apply_overlay(overlay, &Certificate { vote, signatures: Vec::new() }).unwrap();
        parent_id = block.get_id();
        assert_eq!(output.receipts.iter_receipts().count(), transactions.len());
        for bytes in output.receipts.iter_receipts() {
            has_success |= Receipt::from_bytes(bytes).unwrap().get_failure_reason().is_none();
        }
    }
    assert_eq!(compute_asset_totals(&state).unwrap(), compute_asset_totals(&GENESIS_STATE).unwrap());
    ADDRESSES.iter().for_each(|address| check_held_amounts(&state, *address));
    has_success
}

pub fn build_payload_seeds() -> Vec<Vec<u8>> {
    let encode_record = |account: u64, payload: Payload| {
        let payload = payload.to_bytes();
        [encode_records([account as u8, payload.len() as u8]), payload].concat()
    };
    let build_orders =
        |count| (0..count).flat_map(|index| encode_record(index % 5, build_operation(index).into()));
    let build_batch = |mode| {
        let cancel_all = Operation::CancelAll { market: None, from_order_id: 0 };
        let items = [build_operation(22), build_operation(23), cancel_all, build_operation(26)].into();
        let delegation = Some(Delegation { account: ADDRESSES[1], grant_id: 1 });
        Payload { delegation, ..Operation::Batch { mode, items }.into() }
    };
    let delegated_records = [
        (1, Operation::GrantKey { key: ADDRESSES[7] }.into()),
        (7, build_batch(BatchMode::AllOrNothing)),
        (7, build_batch(BatchMode::PerItem)),
        (2, Operation::Reduce { market: 0, order_id: 2, quantity: 1 }.into()),
        (3, Operation::ScheduleCancel { deadline: Some(Timestamp(2)) }.into()),
        (1, Operation::RevokeKey { key: ADDRESSES[7] }.into()),
    ];
    let suffix = delegated_records.map(|(account, payload)| encode_record(account, payload)).concat();
    [7, 20, 60].map(|count| build_orders(count).chain(suffix.clone()).collect()).into()
}

pub fn run_receipt(input: &[u8]) -> bool {
    let receipt = LinkedReceipt::from_bytes(input).ok();
    assert_eq!(receipt, decode_canonical(input));
    let Some(LinkedReceipt { receipt, .. }) = receipt else { return false };
    assert_eq!(serde_json::from_str::<Receipt>(&serde_json::to_string(&receipt).unwrap()).unwrap(), receipt);
    true
}

pub fn build_receipt_seeds() -> Vec<Vec<u8>> {
    RECORDING.get_last_height().1.contents.1.iter_receipts().map(<[u8]>::to_vec).collect()
}
