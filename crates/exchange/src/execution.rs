//! The fee, and the checks of each operation. Every check precedes the operation's first write.

use jonquil_state::{Application, OverlayBuilder};
use jonquil_types::{Address, Block, Priority, Receipts, Transaction};

use crate::book::NewOrder;
use crate::ledger::Ledger;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{LevelId, Order, PARAMETERS_KEY, build_order_key};
use crate::{
    FailureReason, MarketId, Operation, OrderId, Parameters, QUOTE_ASSET, Receipt, TimeInForce,
    decode_payload,
};

pub struct Exchange;

impl Application for Exchange {
    fn classify_payload(payload: &[u8]) -> Priority {
        crate::classify_payload(payload)
    }

    /// # Panics
    /// If the block has a transaction and the state does not descend from [`crate::build_genesis_state`].
    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        let mut ledger = Ledger::new(overlay);
        let parameters: Option<Parameters> = ledger.get_entry(PARAMETERS_KEY);
        let mut receipts = Receipts::default();
        let mut batches = block.get_transactions().chunks(PREFETCH_BATCH_LENGTH).peekable();
        while let Some(batch) = batches.next() {
            let parameters = parameters.as_ref().expect("the genesis state has the exchange parameters");
            batches.peek().into_iter().copied().flatten().for_each(Transaction::prefetch_header);
            let requests: Vec<Request> = batch
                .iter()
                .map(|transaction| Request::new(transaction.get_signer(), transaction.get_payload()))
                .collect();
            ledger.prefetch_requests(&requests);
            for request in &requests {
                receipts.push_receipt(&execute_request(&mut ledger, parameters, request));
                ledger.transaction_index += 1;
            }
        }
        receipts.events = ledger.build_events();
        receipts
    }
}

/// Charges the fee to `signer` and applies `payload`, which may be any bytes.
pub fn execute_transaction(
    overlay: &mut OverlayBuilder<'_>,
    parameters: &Parameters,
    signer: Address,
    payload: &[u8],
) -> Receipt {
    execute_request(&mut Ledger::new(overlay), parameters, &Request::new(signer, payload))
}

/// A transaction with its payload decoded.
pub(crate) struct Request {
    pub signer: Address,
    pub operation: Result<Operation, FailureReason>,
}

impl Request {
    fn new(signer: Address, payload: &[u8]) -> Self {
        Self {
            signer,
            operation: decode_payload(payload).map(|(operation, _)| operation).map_err(Into::into),
        }
    }
}

fn execute_request(ledger: &mut Ledger<'_, '_>, parameters: &Parameters, request: &Request) -> Receipt {
    let mut context = TransactionContext { ledger, parameters, signer: request.signer };
    context.execute_operation(request.operation).unwrap_or_else(|reason| Receipt::Failure { reason })
}

struct TransactionContext<'a, 'overlay, 'state> {
    ledger: &'a mut Ledger<'overlay, 'state>,
    parameters: &'a Parameters,
    signer: Address,
}

fn require_condition(condition: bool, reason: FailureReason) -> Result<(), FailureReason> {
    if condition { Ok(()) } else { Err(reason) }
}

impl TransactionContext<'_, '_, '_> {
    fn execute_operation(
        &mut self,
        operation: Result<Operation, FailureReason>,
    ) -> Result<Receipt, FailureReason> {
        let (owner, Parameters { fee, fee_account, .. }) = (self.signer, *self.parameters);
        if fee > 0 {
            let result = self.ledger.transfer_amount(owner, fee_account, QUOTE_ASSET, fee);
            result.map_err(|_| FailureReason::InsufficientFee)?;
        }
        let operation = operation?;
        let is_market_known = |market| market < self.parameters.market_count;
        require_condition(operation.get_market().is_none_or(is_market_known), FailureReason::UnknownMarket)?;
        match operation {
            Operation::Transfer { to, asset, amount } => {
                require_condition(asset < self.parameters.asset_count, FailureReason::UnknownAsset)?;
                require_condition(amount > 0, FailureReason::ZeroAmount)?;
                self.ledger.transfer_amount(owner, to, asset, amount)?;
                Ok(Receipt::EMPTY_SUCCESS)
            }
            Operation::Place { market, order_id, side, price, quantity, time_in_force } => {
                let level = LevelId { market, side, price };
                let order = NewOrder { owner, order_id, level, quantity, time_in_force };
                self.check_order(order, None, false)?;
                Ok(self.ledger.execute_order(order))
            }
            Operation::Replace { market, order_id, new_order_id, price, quantity, post_only } => {
                let old_order = self.get_open_order(market, order_id)?;
                let (level, time_in_force) = (LevelId { price, ..old_order.level }, old_order.time_in_force);
                let order = NewOrder { owner, order_id: new_order_id, level, quantity, time_in_force };
                self.check_order(order, Some((order_id, old_order)), post_only)?;
                self.ledger.cancel_order(owner, order_id, old_order);
                Ok(self.ledger.execute_order(order))
            }
            Operation::Cancel { market, order_id } => {
                let order = self.get_open_order(market, order_id)?;
                self.ledger.cancel_order(owner, order_id, order);
                Ok(Receipt::EMPTY_SUCCESS)
            }
        }
    }

    fn get_open_order(&self, market: MarketId, order_id: OrderId) -> Result<Order, FailureReason> {
        let order: Option<Order> = self.ledger.get_entry(&build_order_key(self.signer, order_id));
        order.filter(|order| order.level.market == market).ok_or(FailureReason::OrderNotFound)
    }

    /// Checks `order` as if `replaced` were already cancelled. The full hold at the limit price must be
    /// free, so no fill can be unfunded.
    fn check_order(
        &mut self,
        order: NewOrder,
        replaced: Option<(OrderId, Order)>,
        force_post_only: bool,
    ) -> Result<(), FailureReason> {
        let NewOrder { owner, order_id, level, quantity, time_in_force } = order;
        require_condition(level.price > 0 && quantity > 0, FailureReason::ZeroAmount)?;
        level.price.checked_mul(quantity).ok_or(FailureReason::Overflow)?;
        let is_id_available = replaced.is_some_and(|(replaced_id, _)| replaced_id == order_id)
            || self.ledger.overlay.get_value(&build_order_key(owner, order_id)).is_none();
        require_condition(is_id_available, FailureReason::DuplicateOrderId)?;
        let (asset, hold) = level.compute_hold(quantity);
        let released = replaced.map_or(0, |(_, old)| old.level.compute_hold(old.quantity).1);
        let available = self.ledger.get_balance(owner, asset).free + released;
        require_condition(hold <= available, FailureReason::InsufficientBalance)?;
        let may_cross = !force_post_only && time_in_force != TimeInForce::PostOnly;
        require_condition(
            may_cross || self.ledger.find_crossing_level(level).is_none(),
            FailureReason::PostOnlyCrosses,
        )
    }
}
