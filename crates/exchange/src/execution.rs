//! The fee, and the checks of each operation. Every check precedes the operation's first write.

use std::sync::LazyLock;

use jonquil_state::{Application, BlockDebits, DebitRates, FeeVerdict, OverlayBuilder, State};
use jonquil_types::{
    Address, Block, Funding, PayloadProfile, Priority, Receipts, RulesVersion, Timestamp, Transaction,
    VerifiedTransaction,
};

use crate::book::{NewOrder, get_counterpart};
use crate::budget::WorkBudget;
use crate::cancel_log::VoidedOrders;
use crate::charges::ChargeList;
use crate::cost::compute_block_cost;
use crate::history::ReceiptList;
use crate::ledger::Ledger;
use crate::payload::needs_later_rules;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{LevelId, Order, OrderOrigin, STATE_LIMITS_KEY};
use crate::{
    AssetId, Charges, FailureReason, FormerId, IGNORED_SETTINGS_TOPIC, Market, MarketId, Operation,
    OrderEndReason, OrderId, Parameters, PayloadView, QUOTE_ASSET, Receipt, StateLimits, TimeInForce,
    decode_payload, iter_named_accounts,
};

pub struct Exchange;

impl Application for Exchange {
    fn classify_payload(payload: &[u8]) -> Priority {
        crate::classify_payload(payload)
    }

    fn is_removal(payload: &[u8]) -> bool {
        decode_payload(payload).is_ok_and(|payload| payload.operation.is_removal())
    }

    fn can_be_post_dated(payload: &[u8]) -> bool {
        decode_payload(payload).ok().is_none_or(|payload| payload.operation.can_be_post_dated())
    }

    fn is_unpaid_receipt(receipt: &[u8]) -> bool {
        // The links follow the receipt. Decoding a successful one could take long.
        static PREFIX: LazyLock<Vec<u8>> = LazyLock::new(|| {
            borsh::to_vec(&Receipt::Failure { reason: FailureReason::InsufficientFee })
                .expect("a vector takes any receipt")
        });
        receipt.starts_with(&PREFIX)
    }

    fn compute_cost(payload: &[u8]) -> u32 {
        crate::compute_cost(payload)
    }

    fn profile_payload(payload: &[u8]) -> PayloadProfile {
        crate::cost::profile_payload(payload)
    }

    fn get_fee(state: &State) -> u64 {
        crate::funding::get_fee(state)
    }

    fn read_funding(state: &State, transactions: &[VerifiedTransaction]) -> Vec<Funding> {
        crate::funding::read_funding(state, transactions)
    }

    fn read_debit_rates(state: &State) -> DebitRates {
        crate::funding::read_debit_rates(state)
    }

    fn add_fee_bounds(
        state: &State,
        transactions: &[Transaction],
        rates: &DebitRates,
        bounds: &mut jonquil_state::FeeBounds,
    ) {
        crate::funding::add_fee_bounds(state, transactions, rates, bounds);
    }

    fn sum_debits(block: &Block, rates: &DebitRates) -> BlockDebits {
        crate::funding::sum_debits(block, rates)
    }

    fn find_unpaid(
        state: &State,
        ancestors: &[(&Block, &BlockDebits)],
        block: &Block,
        overlay: &mut OverlayBuilder<'_>,
    ) -> Vec<FeeVerdict> {
        crate::funding::find_unpaid(state, ancestors, block, overlay)
    }

    fn find_changed_grants(ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
        crate::funding::find_changed_grants(ancestors, block)
    }

    fn find_uncertain(state: &State, ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
        crate::funding::find_uncertain(state, ancestors, block)
    }

    /// # Panics
    /// If the block has a transaction and the state does not descend from [`crate::build_genesis_state`].
    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        Self::execute_filtered_block(block, overlay, |_, execute_transaction| _ = execute_transaction())
    }
}

impl Exchange {
    /// A transaction executes, and gets a receipt, only if `select_transaction` calls its second argument.
    pub(crate) fn execute_filtered_block(
        block: &Block,
        overlay: &mut OverlayBuilder<'_>,
        select_transaction: impl FnMut(&Transaction, &mut dyn FnMut() -> FeeVerdict),
    ) -> Receipts {
        let ledger = Ledger::with_capacity(overlay, block.get_transactions().len());
        Self::execute_on_ledger(block, ledger, select_transaction)
    }

    /// Returns the events of `block` with the charges, fee incomes and order ends that blocks before rules version 5
    /// omit. `state` is that of the parent.
    pub fn compute_complete_events(block: &Block, state: &State) -> jonquil_types::BlockEvents {
        let mut overlay = OverlayBuilder::new(state);
        let mut ledger = Ledger::with_capacity(&mut overlay, block.get_transactions().len());
        ledger.has_complete_events = true;
        Self::execute_on_ledger(block, ledger, |_, execute_transaction| _ = execute_transaction()).events
    }

    fn execute_on_ledger(
        block: &Block,
        mut ledger: Ledger<'_, '_>,
        mut select_transaction: impl FnMut(&Transaction, &mut dyn FnMut() -> FeeVerdict),
    ) -> Receipts {
        let parameters = ledger.load_parameters(block.get_rules_version());
        if !ledger.is_version_1() {
            begin_version_2_block(&mut ledger, block);
        }
        let (mut receipts, mut charges) = (ReceiptList::new(block), ChargeList::default());
        let mut batches = block.get_transactions().chunks(PREFETCH_BATCH_LENGTH).peekable();
        let mut requests = Vec::new();
        while let Some(batch) = batches.next() {
            let parameters = parameters.as_ref().expect("the genesis state has the exchange parameters");
            let mut next_transactions = batches.peek().copied().unwrap_or_default().iter();
            requests.clear();
            requests.extend(batch.iter().map(Request::new));
            for (request, transaction) in requests.iter_mut().zip(batch) {
                if needs_later_rules(transaction.get_payload(), ledger.rules_version)
                    || !ledger.has_version_6() && !request.get_former_ids().is_empty()
                {
                    request.payload = Err(FailureReason::MalformedPayload);
                }
            }
            ledger.prefetch_requests(&requests);
            for (request, transaction) in requests.iter().zip(batch) {
                // One at a time, because a burst of prefetches exceeds the misses that the processor can track.
                next_transactions.next().inspect(|next| next.prefetch_header());
                select_transaction(transaction, &mut || {
                    if request.is_skip {
                        receipts.push_skip();
                        charges.push_charges(Charges::default());
                        return FeeVerdict::Paid;
                    }
                    let list_addresses = || iter_named_accounts(transaction).chain([parameters.fee_account]);
                    let missing_accounts = ledger.list_missing_accounts(list_addresses);
                    let result = execute_request(&mut ledger, parameters, request);
                    let is_paid = result.is_ok() || ledger.has_paid_fee();
                    let receipt = result
                        .unwrap_or_else(|reason| reason.convert_to_version(ledger.rules_version).into());
                    charges.push_charges(ledger.take_charges());
                    receipts.push_receipt(&mut ledger, request, receipt, parameters.fee > 0);
                    ledger.inherit_cancel_floors(missing_accounts);
                    if is_paid { FeeVerdict::Paid } else { FeeVerdict::Unpaid }
                });
                ledger.transaction_index += 1;
            }
        }
        let incomes = ledger.has_complete_events.then(|| ledger.collect_fees(&charges));
        let mut has_ignored_settings = false;
        if !ledger.is_version_1() {
            ledger.close_cancel_log();
            if let Some(change) = block.get_metadata().get_parameter_change() {
                has_ignored_settings = !ledger.change_parameters(change);
            }
        }
        let mut receipts = receipts.into_receipts();
        receipts.events = ledger.build_events(block.get_height(), |events| {
            if let Some(incomes) = incomes {
                charges.write_events(&incomes, events);
            }
        });
        if has_ignored_settings && ledger.rules_version >= RulesVersion::V6 {
            receipts.events.push_topic(IGNORED_SETTINGS_TOPIC, vec![1]);
        }
        ledger.tables.write_values(ledger.overlay);
        receipts
    }
}

fn begin_version_2_block(ledger: &mut Ledger<'_, '_>, block: &Block) {
    ledger.budget = WorkBudget::new(Some(compute_block_cost(block)));
    ledger.limits = ledger.get_entry(STATE_LIMITS_KEY).unwrap_or(StateLimits::DEFAULT);
    if ledger.has_version_5() {
        ledger.initialize_order_indexes();
    }
    ledger.block_time = block.get_header().time;
    ledger.open_cancel_log(ledger.block_time);
    ledger.open_cancel_floor();
    ledger.detect_aliases();
    ledger.initialize_order_counts();
    ledger.initialize_supplies();
    ledger.cancel_expired_orders();
    ledger.cancel_closed_orders();
    // Those refunds belong to no transaction.
    ledger.deposit_change = 0;
}

/// A transaction with its payload decoded.
pub(crate) struct Request<'a> {
    pub signer: Address,
    pub valid_from: Timestamp,
    /// A skip has no fee, effect or history entry. Its `payload` does not decode.
    pub is_skip: bool,
    pub payload: Result<PayloadView<'a>, FailureReason>,
}

impl<'a> Request<'a> {
    pub fn new(transaction: &'a Transaction) -> Self {
        Self {
            signer: transaction.get_signer(),
            valid_from: transaction.get_window().valid_from,
            is_skip: transaction.is_skip(),
            payload: decode_payload(transaction.get_payload()).map_err(Into::into),
        }
    }

    pub fn get_former_ids(&self) -> &[FormerId] {
        self.payload.as_ref().map_or(&[], |payload| &payload.former_ids)
    }
}

fn execute_request(
    ledger: &mut Ledger<'_, '_>,
    parameters: &Parameters,
    request: &Request,
) -> Result<Receipt, FailureReason> {
    ledger.was_state_full = ledger.is_account_limit_reached();
    let (owner, is_authorized) = ledger.find_account(request);
    ledger.select_payer(request, (owner, is_authorized));
    let is_fee_paid = ledger.pay_fee(parameters.fee);
    require_condition(is_authorized, FailureReason::UnauthorizedKey)?;
    let is_removal = || request.payload.as_ref().is_ok_and(|payload| payload.operation.is_removal());
    require_condition(
        is_fee_paid || (!ledger.is_version_1() && is_removal()),
        FailureReason::InsufficientFee,
    )?;
    let PayloadView { delegation, operation, former_ids, .. } =
        request.payload.as_ref().map_err(|reason| *reason)?;
    if ledger.has_version_5() && parameters.fee == 0 {
        require_condition(ledger.can_have_history(owner, false), FailureReason::NoAccount)?;
    }
    if ledger.has_version_7() {
        operation.check_order_ids()?;
    }
    ledger.budget.begin_transaction(owner, operation.count_guaranteed_steps());
    ledger.budget.is_sponsored = ledger.sponsor.is_some();
    let mut voided_orders = VoidedOrders::default();
    if !ledger.is_version_1() {
        let grant_id = delegation.map_or(0, |delegation| delegation.grant_id);
        ledger.order_origin = OrderOrigin { valid_from: request.valid_from, grant_id };
        voided_orders = ledger.find_voided_orders(operation.get_items());
    }
    if !is_fee_paid && ledger.has_version_6() {
        let receipt =
            TransactionContext { ledger, parameters, owner, voided_orders, former_ids, item_index: 0 }
                .execute_unpaid_removal(operation)?;
        ledger.record_cancels(operation.get_items(), former_ids, receipt.get_results());
        return Ok(receipt);
    }
    if !is_fee_paid && ledger.has_version_5() {
        ledger.find_removed_key(operation).ok_or(FailureReason::InsufficientFee)?;
    }
    let result = TransactionContext { ledger, parameters, owner, voided_orders, former_ids, item_index: 0 }
        .execute_operation(operation, &[]);
    ledger.flush_order_count();
    ledger.delete_unused_balances();
    if !is_fee_paid {
        require_condition(
            result.as_ref().is_ok_and(Receipt::has_removed_entry),
            FailureReason::InsufficientFee,
        )?;
        // The released holds and deposits pay the fee if they can. Otherwise the fee of the order or grant has covered its removal.
        ledger.pay_fee(parameters.fee);
        ledger.pay_step_fees();
    }
    if !ledger.is_version_1() {
        ledger.record_cancels(
            operation.get_items(),
            former_ids,
            result.as_ref().map_or(&[], Receipt::get_results),
        );
    }
    result
}

pub(crate) struct TransactionContext<'a, 'overlay, 'state> {
    pub ledger: &'a mut Ledger<'overlay, 'state>,
    pub parameters: &'a Parameters,
    /// The account that the transaction acts for.
    pub owner: Address,
    pub voided_orders: VoidedOrders,
    pub former_ids: &'a [FormerId],
    /// The index of the item that executes, or 0 outside a batch.
    pub item_index: usize,
}

pub(crate) fn require_condition(condition: bool, reason: FailureReason) -> Result<(), FailureReason> {
    if condition { Ok(()) } else { Err(reason) }
}

impl TransactionContext<'_, '_, '_> {
    /// `later_items` follow `operation` in its batch.
    pub fn execute_operation(
        &mut self,
        operation: &Operation,
        later_items: &[Operation],
    ) -> Result<Receipt, FailureReason> {
        let inherited_alias = self.find_inherited_alias(operation);
        let result = self.apply_operation(operation, later_items);
        self.ledger.pay_step_fees();
        self.update_aliases(operation, result.is_err(), inherited_alias);
        result.map_err(|reason| reason.convert_to_version(self.ledger.rules_version))
    }

    fn apply_operation(
        &mut self,
        operation: &Operation,
        later_items: &[Operation],
    ) -> Result<Receipt, FailureReason> {
        let owner = self.owner;
        let is_market_known =
            |market| market < self.parameters.market_count && self.ledger.load_market(market);
        require_condition(operation.get_market().is_none_or(is_market_known), FailureReason::UnknownMarket)?;
        match *operation {
            Operation::Transfer { to, asset, amount } => {
                self.check_amount(asset, amount)?;
                require_condition(self.ledger.can_have_balance(to, asset), FailureReason::StateFull)?;
                self.ledger.open_recipient_balances(to, asset, amount)?;
                self.ledger.transfer_amount(owner, to, asset, amount)?;
                Ok(Receipt::EMPTY_SUCCESS)
            }
            Operation::Mint { to, asset, amount } => {
                self.check_amount(asset, amount)?;
                self.ledger.mint_amount(to, asset, amount)
            }
            Operation::Burn { asset, amount } => {
                self.check_amount(asset, amount)?;
                self.ledger.burn_amount(asset, amount)
            }
            Operation::Place { market, order_id, side, price, quantity, time_in_force } => {
                let level = LevelId { market, side, price };
                let exceeded_limit =
                    if time_in_force.can_rest() { self.ledger.find_exceeded_limit() } else { None };
                self.place_order(NewOrder { owner, order_id, level, quantity, time_in_force, exceeded_limit })
                    .inspect(|_| self.end_former_ids())
            }
            Operation::Replace { market, order_id, new_order_id, price, quantity, post_only } => {
                let old_order = self.get_open_order(market, order_id)?;
                let (level, time_in_force) = (LevelId { price, ..old_order.level }, old_order.time_in_force);
                let order = NewOrder {
                    owner,
                    order_id: new_order_id,
                    level,
                    quantity,
                    time_in_force,
                    exceeded_limit: None,
                };
                self.replace_order((order_id, old_order), order, post_only).inspect(|_| self.end_former_ids())
            }
            Operation::Cancel { market, order_id } => {
                let has_former_order = self.cancel_former_orders(later_items) > 0;
                let aliased = self.ledger.select_aliased_orders(Some(market), order_id, later_items);
                let named = self.get_open_order(market, order_id).ok().map(|order| (order_id, order));
                let is_found = has_former_order || named.is_some() || !aliased.is_empty();
                require_condition(is_found, FailureReason::OrderNotFound)?;
                for (order_id, order) in named.into_iter().chain(aliased) {
                    self.ledger.cancel_order(owner, order_id, order, OrderEndReason::Cancelled);
                }
                Ok(Receipt::EMPTY_SUCCESS)
            }
            Operation::CancelAll { market, from_order_id } => {
                let former_count = self.cancel_former_orders(later_items);
                let mut receipt = self.ledger.execute_cancel_all(market, from_order_id, later_items);
                if let Receipt::CancelledAll { order_count, .. } = &mut receipt {
                    *order_count += former_count;
                }
                Ok(receipt)
            }
            Operation::Batch { mode, ref items } => Ok(self.execute_batch(mode, items)),
            Operation::GrantKey { key } => self.ledger.grant_key(owner, key),
            Operation::RevokeKey { key } => self.ledger.revoke_key(owner, key),
            Operation::GrantAllowance { account, limit } => self.ledger.grant_allowance(account, limit),
            Operation::RevokeAllowance { account } => self.ledger.revoke_allowance(account),
            Operation::ScheduleCancel { deadline } => match self.voided_orders.find_deadline_reason() {
                None => self.ledger.schedule_cancel(deadline),
                Some(FailureReason::OrderVoided) if !self.ledger.has_version_7() => {
                    Ok(Receipt::EMPTY_SUCCESS)
                }
                Some(reason) => Err(reason),
            },
            Operation::Reduce { market, order_id, quantity } => {
                let order = self.get_open_order(market, order_id)?;
                require_condition(quantity > 0, FailureReason::ZeroAmount)?;
                self.check_lot_size(market, quantity)?;
                Ok(self.ledger.limit_order_quantity(owner, order_id, order, quantity))
            }
        }
    }

    fn check_amount(&self, asset: AssetId, amount: u64) -> Result<(), FailureReason> {
        require_condition(asset < self.parameters.asset_count, FailureReason::UnknownAsset)?;
        require_condition(amount > 0, FailureReason::ZeroAmount)
    }

    fn check_lot_size(&self, market: MarketId, quantity: u64) -> Result<(), FailureReason> {
        require_condition(
            quantity.is_multiple_of(self.ledger.get_market(market).lot_size),
            FailureReason::InvalidQuantity,
        )
    }

    fn place_order(&mut self, order: NewOrder) -> Result<Receipt, FailureReason> {
        self.voided_orders.find_reason(order.level.market, order.order_id).map_or(Ok(()), Err)?;
        self.check_order(order, None, false)?;
        if let Some(reason) = order.exceeded_limit {
            require_condition(self.ledger.find_crossing_level(order.level).is_some(), reason)?;
        }
        let received_asset = get_counterpart(order.level).get_held_asset();
        let can_receive = self.ledger.can_have_balance(order.owner, received_asset);
        require_condition(can_receive, FailureReason::StateFull)?;
        if order.time_in_force == TimeInForce::Fok {
            self.ledger.check_complete_fill(order)?;
        }
        Ok(self.ledger.execute_order(order))
    }

    fn replace_order(
        &mut self,
        (old_order_id, old_order): (OrderId, Order),
        order: NewOrder,
        force_post_only: bool,
    ) -> Result<Receipt, FailureReason> {
        let void_reason = self.voided_orders.find_reason(order.level.market, order.order_id);
        let is_voided = void_reason.is_some();
        if is_voided || self.ledger.has_version_7() {
            // A later order that reuses `old_order_id` is not the order that this replacement names.
            require_condition(!self.ledger.is_later_order(old_order), FailureReason::OrderVoided)?;
        }
        if let Some(reason) = void_reason {
            // What has voided it names this order too, and has left it open.
            require_condition(old_order_id != order.order_id || !self.ledger.has_version_6(), reason)?;
        } else {
            self.check_order(order, Some((old_order_id, old_order)), force_post_only)?;
        }
        if is_voided || old_order_id != order.order_id {
            let reason = if is_voided { OrderEndReason::Cancelled } else { OrderEndReason::Replaced };
            self.ledger.cancel_order(order.owner, old_order_id, old_order, reason);
        } else {
            self.ledger.remove_order(order.owner, old_order_id, old_order);
        }
        Ok(if is_voided { Receipt::EMPTY_SUCCESS } else { self.ledger.execute_order(order) })
    }

    fn get_open_order(&self, market: MarketId, order_id: OrderId) -> Result<Order, FailureReason> {
        self.ledger.find_order(market, order_id).ok_or(FailureReason::OrderNotFound)
    }

    /// Checks `order` as if `replaced` were already cancelled. The full hold at the limit price must be
    /// free, so no fill can be unfunded.
    fn check_order(
        &mut self,
        order: NewOrder,
        replaced: Option<(OrderId, Order)>,
        force_post_only: bool,
    ) -> Result<(), FailureReason> {
        let NewOrder { owner, order_id, level, quantity, time_in_force, .. } = order;
        let Market { tick_size, rules, .. } = *self.ledger.get_market(level.market);
        let may_cross = !force_post_only && time_in_force != TimeInForce::PostOnly;
        rules.status.check_new_order(may_cross)?;
        self.ledger.check_deadline()?;
        require_condition(level.price > 0 && quantity > 0, FailureReason::ZeroAmount)?;
        require_condition(level.price.is_multiple_of(tick_size), FailureReason::InvalidPrice)?;
        self.check_lot_size(level.market, quantity)?;
        require_condition(
            rules.compute_quote_amount(level.price, quantity) <= u64::MAX.into(),
            FailureReason::Overflow,
        )?;
        let is_id_available = replaced.is_some_and(|(replaced_id, _)| replaced_id == order_id)
            || self.ledger.get_order(owner, order_id).is_none();
        require_condition(is_id_available, FailureReason::DuplicateOrderId)?;
        let (asset, hold) = rules.compute_hold(level, quantity);
        let released = replaced.map_or(0, |(_, old)| rules.compute_hold(old.level, old.quantity).1);
        let available = self.ledger.get_balance(owner, asset).free + released;
        let covers_hold = |(_, old)| {
            asset == QUOTE_ASSET && hold <= available + u128::from(self.ledger.read_order_refund(old, None))
        };
        require_condition(
            hold <= available || replaced.is_some_and(covers_hold),
            FailureReason::InsufficientBalance,
        )?;
        self.ledger.check_order_deposit(order, replaced.map(|(_, old)| old))?;
        require_condition(
            may_cross || self.ledger.find_crossing_level(level).is_none(),
            FailureReason::PostOnlyCrosses,
        )
    }
}
