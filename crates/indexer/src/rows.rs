//! Converts blocks to rows, without I/O. Every amount comes from an operation, its receipt or the block's events.

use anyhow::{Context, Result, ensure};
use jonquil_exchange::{
    AssetId, ChainParameters, Charges, FEE_INCOME_TOPIC, FailureReason, FeeIncome, Fill, FillFees,
    LinkedReceipt, Operation, QUOTE_ASSET, Receipt, Side, decode_payload, get_charges_topic,
};
use jonquil_types::{Address, BlockEvents, Height, Timestamp, Transaction, TransactionId};

use crate::SourceBlock;
use crate::orders::{OrderKey, OrderTracker};

/// The block and the transaction that cause a row.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    pub time: Timestamp,
    pub height: Height,
    pub transaction_index: Option<u32>,
}

pub struct TransactionRow<'a> {
    pub origin: Origin,
    pub transaction: &'a Transaction,
    pub account: Address,
    pub payer: Address,
    pub operation: &'static str,
    pub failure_reason: Option<FailureReason>,
    pub charges: Charges,
    pub memo: &'a [u8],
}

pub struct TradeRow {
    pub origin: Origin,
    pub id: i64,
    pub transaction_id: TransactionId,
    pub taker: OrderKey,
    pub fill: Fill,
    pub quote_amount: i128,
}

#[derive(Clone, Copy)]
pub struct BalanceChange {
    pub origin: Origin,
    pub account: Address,
    pub asset: AssetId,
    pub kind: &'static str,
    pub amount: i128,
    pub trading_fee: i128,
    pub counterparty: Option<Address>,
    pub trade_id: Option<i64>,
}

/// The rows of a run of blocks. Those of orders collect in `orders`.
pub struct Rows<'a> {
    pub transactions: Vec<TransactionRow<'a>>,
    pub trades: Vec<TradeRow>,
    pub changes: Vec<BalanceChange>,
    /// The trades since the genesis.
    pub trade_count: i64,
    orders: &'a mut OrderTracker,
    /// Only their price scales are used, which never change. So those of any later height serve.
    parameters: &'a ChainParameters,
}

impl BalanceChange {
    pub fn new(origin: Origin, kind: &'static str, account: Address, asset: AssetId, amount: i128) -> Self {
        Self { origin, account, asset, kind, amount, trading_fee: 0, counterparty: None, trade_id: None }
    }
}

impl<'a> Rows<'a> {
    pub fn new(orders: &'a mut OrderTracker, parameters: &'a ChainParameters, trade_count: i64) -> Self {
        Self {
            transactions: Vec::new(),
            trades: Vec::new(),
            changes: Vec::new(),
            trade_count,
            orders,
            parameters,
        }
    }

    pub fn add_block(&mut self, SourceBlock { block, receipts, .. }: &'a SourceBlock) -> Result<()> {
        let (time, events) = (block.get_header().time, &receipts.events);
        let origin = Origin { time, height: block.get_height(), transaction_index: None };
        self.orders.begin_block(time, events)?;
        // First, because the fee account can spend a fee in the block that pays it.
        for FeeIncome { account, asset, amount } in
            FeeIncome::decode_list(events.get_events(FEE_INCOME_TOPIC))?
        {
            self.changes.push(BalanceChange::new(origin, "fee_income", account, asset, amount.try_into()?));
        }
        for ((index, transaction), receipt) in
            (0..).zip(block.get_transactions()).zip(receipts.iter_receipts())
        {
            self.add_transaction(origin, index, transaction, receipt, events)
                .with_context(|| format!("transaction {index}"))?;
        }
        self.orders.end_block()
    }

    fn add_transaction(
        &mut self,
        origin: Origin,
        index: u32,
        transaction: &'a Transaction,
        receipt_bytes: &[u8],
        events: &BlockEvents,
    ) -> Result<()> {
        let origin = Origin { transaction_index: Some(index), ..origin };
        let linked = LinkedReceipt::from_bytes(receipt_bytes)?;
        let (account, payer) = linked.get_account_and_payer(transaction);
        let charges = Charges::from_page(events.get_events(get_charges_topic(index)), index)?;
        let charges = charges.context("the block states no charges")?;
        if charges.fee > 0 {
            let change = BalanceChange::new(origin, "fee", payer, QUOTE_ASSET, -i128::from(charges.fee));
            self.changes
                .push(BalanceChange { counterparty: (payer != account).then_some(account), ..change });
        }
        let failure_reason = linked.receipt.get_failure_reason();
        let (operation, memo) = match decode_payload(transaction.get_payload()) {
            _ if transaction.is_skip() => ("skip", [].as_slice()),
            Ok(payload) => {
                let results = payload.operation.get_items().iter().zip(linked.receipt.get_results());
                for (item, result) in results.filter(|(_, result)| result.get_failure_reason().is_none()) {
                    self.add_operation(origin, transaction.get_id(), account, item, result)?;
                }
                (payload.operation.get_name(), payload.memo)
            }
            Err(error) => {
                ensure!(failure_reason.is_some(), "it has succeeded with a {error}");
                ("malformed", [].as_slice())
            }
        };
        let row =
            TransactionRow { origin, transaction, account, payer, operation, failure_reason, charges, memo };
        self.transactions.push(row);
        Ok(())
    }

    /// `operation` has not failed, and is not a batch.
    fn add_operation(
        &mut self,
        origin: Origin,
        transaction_id: TransactionId,
        account: Address,
        operation: &Operation,
        result: &Receipt,
    ) -> Result<()> {
        let mut add_change = |account, counterparty, asset, amount| {
            let change = BalanceChange::new(origin, operation.get_name(), account, asset, amount);
            self.changes.push(BalanceChange { counterparty, ..change });
        };
        let build_key = |market, order_id| OrderKey { account, market, order_id };
        match *operation {
            Operation::Transfer { to, asset, amount } => {
                add_change(account, Some(to), asset, -i128::from(amount));
                add_change(to, Some(account), asset, amount.into());
            }
            Operation::Mint { to, asset, amount } => add_change(to, Some(account), asset, amount.into()),
            Operation::Burn { asset, amount } => add_change(account, None, asset, -i128::from(amount)),
            Operation::Place { market, order_id, side, price, quantity, time_in_force } => {
                let key = build_key(market, order_id);
                self.orders.place_order(key, (side, time_in_force), price, quantity)?;
                self.add_trades(origin, transaction_id, key, result)?;
            }
            // A voided replacement places no order.
            Operation::Replace { .. } if *result == Receipt::EMPTY_SUCCESS => {}
            Operation::Replace { market, order_id, new_order_id, price, quantity, .. } => {
                let key = build_key(market, new_order_id);
                self.orders.replace_order(build_key(market, order_id), key, price, quantity)?;
                self.add_trades(origin, transaction_id, key, result)?;
            }
            Operation::Reduce { market, order_id, .. } => {
                if let Receipt::Success { resting_quantity, .. } = *result {
                    self.orders.update_order(build_key(market, order_id))?.remaining_quantity =
                        resting_quantity;
                }
            }
            // These change no sum of free and held, and the events have the orders that they end.
            Operation::Cancel { .. }
            | Operation::CancelAll { .. }
            | Operation::ScheduleCancel { .. }
            | Operation::Batch { .. }
            | Operation::GrantKey { .. }
            | Operation::RevokeKey { .. }
            | Operation::GrantAllowance { .. }
            | Operation::RevokeAllowance { .. } => {}
        }
        Ok(())
    }

    fn add_trades(
        &mut self,
        origin: Origin,
        transaction_id: TransactionId,
        taker: OrderKey,
        result: &Receipt,
    ) -> Result<()> {
        let market = taker.market;
        for &fill @ Fill { maker, maker_order_id, maker_side, price, quantity, fees } in result.get_fills() {
            let listed =
                self.parameters.find_market(market).with_context(|| format!("unlisted market {market}"))?;
            let quote_amount = listed.rules.compute_quote_amount(price, quantity).try_into()?;
            for key in [taker, OrderKey { account: maker, market, order_id: maker_order_id }] {
                self.orders.fill_order(key, quantity, quote_amount)?;
            }
            self.trade_count += 1;
            let id = self.trade_count;
            self.trades.push(TradeRow { origin, id, transaction_id, taker, fill, quote_amount });
            let get_payment = |side: Side| {
                (side.get_paid_asset(market), if side == Side::Buy { quote_amount } else { quantity.into() })
            };
            let (maker_asset, maker_amount) = get_payment(maker_side);
            let (taker_asset, taker_amount) = get_payment(maker_side.get_opposite());
            let FillFees { taker_fee, maker_fee, maker_rebate } = fees;
            for (account, counterparty, asset, gross_amount, trading_fee) in [
                (taker.account, maker, taker_asset, -taker_amount, 0),
                (taker.account, maker, maker_asset, maker_amount, taker_fee.into()),
                (maker, taker.account, maker_asset, -maker_amount, -i128::from(maker_rebate)),
                (maker, taker.account, taker_asset, taker_amount, maker_fee.into()),
            ] {
                self.changes.push(BalanceChange {
                    trading_fee,
                    counterparty: Some(counterparty),
                    trade_id: Some(id),
                    ..BalanceChange::new(origin, "trade", account, asset, gross_amount - trading_fee)
                });
            }
        }
        Ok(())
    }
}
