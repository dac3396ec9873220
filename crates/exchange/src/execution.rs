//! The fee, and the checks of each operation. Every check precedes the operation's first write.

use jonquil_state::{Application, OverlayBuilder};
use jonquil_types::{Address, Block, Priority, Receipts, Transaction};

use crate::book::NewOrder;
use crate::history::ReceiptList;
use crate::ledger::Ledger;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{LevelId, Order, PARAMETERS_KEY, build_order_key};
use crate::{
    FailureReason, MarketId, Operation, OrderId, Parameters, PayloadView, Receipt, TimeInForce,
    decode_payload,
};

pub struct Exchange;

impl Application for Exchange {
    fn classify_payload(payload: &[u8]) -> Priority {
        crate::classify_payload(payload)
    }

    fn compute_cost(payload: &[u8]) -> u32 {
        crate::compute_cost(payload)
    }

    /// # Panics
    /// If the block has a transaction and the state does not descend from [`crate::build_genesis_state`].
    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        let mut ledger = Ledger::new(overlay);
        let parameters: Option<Parameters> = ledger.get_entry(PARAMETERS_KEY);
        let mut receipts = ReceiptList::new(block);
        let mut batches = block.get_transactions().chunks(PREFETCH_BATCH_LENGTH).peekable();
        while let Some(batch) = batches.next() {
            let parameters = parameters.as_ref().expect("the genesis state has the exchange parameters");
            batches.peek().into_iter().copied().flatten().for_each(Transaction::prefetch_header);
            let requests: Vec<Request> = batch.iter().map(Request::new).collect();
            ledger.prefetch_requests(&requests);
            for request in &requests {
                let receipt = execute_request(&mut ledger, parameters, request).unwrap_or_else(Receipt::from);
                receipts.push_receipt(&mut ledger, request, receipt, parameters.fee > 0);
                ledger.transaction_index += 1;
            }
        }
        let mut receipts = receipts.encode_receipts();
        receipts.events = ledger.build_events(block.get_height());
        receipts
    }
}

/// A transaction with its payload decoded.
pub(crate) struct Request<'a> {
    pub signer: Address,
    pub payload: Result<PayloadView<'a>, FailureReason>,
}

impl<'a> Request<'a> {
    pub fn new(transaction: &'a Transaction) -> Self {
        Self {
            signer: transaction.get_signer(),
            payload: decode_payload(transaction.get_payload()).map_err(Into::into),
        }
    }
}

fn execute_request(
    ledger: &mut Ledger<'_, '_>,
    parameters: &Parameters,
    request: &Request,
) -> Result<Receipt, FailureReason> {
    let (owner, is_authorized) = ledger.find_payer(request);
    let is_fee_paid = ledger.charge_fee(owner, parameters);
    require_condition(is_authorized, FailureReason::UnauthorizedKey)?;
    require_condition(is_fee_paid, FailureReason::InsufficientFee)?;
    let payload = request.payload.as_ref().map_err(|reason| *reason)?;
    ledger.budget.begin_transaction(owner);
    TransactionContext { ledger, parameters, owner }.execute_operation(&payload.operation)
}

pub(crate) struct TransactionContext<'a, 'overlay, 'state> {
    pub ledger: &'a mut Ledger<'overlay, 'state>,
    pub parameters: &'a Parameters,
    /// The account that the transaction acts for.
    owner: Address,
}

pub(crate) fn require_condition(condition: bool, reason: FailureReason) -> Result<(), FailureReason> {
    if condition { Ok(()) } else { Err(reason) }
}

impl TransactionContext<'_, '_, '_> {
    pub fn execute_operation(&mut self, operation: &Operation) -> Result<Receipt, FailureReason> {
        let owner = self.owner;
        let is_market_known = |market| market < self.parameters.market_count;
        require_condition(operation.get_market().is_none_or(is_market_known), FailureReason::UnknownMarket)?;
        match *operation {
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
            Operation::CancelAll { market, from_order_id } => {
                Ok(self.ledger.cancel_all_orders(owner, market, from_order_id))
            }
            Operation::Batch { mode, ref items } => Ok(self.execute_batch(mode, items)),
            Operation::GrantKey { key } => self.ledger.grant_key(owner, key),
            Operation::RevokeKey { key } => self.ledger.revoke_key(owner, key),
        }
    }

    fn get_open_order(&self, market: MarketId, order_id: OrderId) -> Result<Order, FailureReason> {
        let order: Option<Order> = self.ledger.get_entry(&build_order_key(self.owner, order_id));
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
