//! Conversions to and from the dataclasses of `operations.py` and `results.py`, by class and field name.

use jonquil_client::{
    AccountEntry, AccountFill, AccountOrderEnd, ActivityReport, BookUpdate, Confirmation, HistoryPage,
    NodeStatus, TransactionDetails, TransactionLookup, ValidatorActivity, Verified, VerifiedBlock,
};
use jonquil_exchange::{
    Account, Allowance, Asset, AssetBalance, CancelDeadline, ChainParameters, Delegation, FeeIncome, Fill,
    FormerId, LevelChange, Market, OpenOrder, OpenOrders, Operation, OrderBook, PriceLevel, Receipt, Trade,
    TradeKey, TradeKeys,
};
use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyType;

use crate::conversion::{FromPython, PythonResult, ToPython, build_value_error, convert_argument};
use crate::record_class::RecordClass;
use crate::stream::BookState;

macro_rules! get_class {
    ($py:ident, $class:ident) => {{
        static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        CLASS.import($py, "jonquil", stringify!($class))?
    }};
}

macro_rules! get_field_name {
    ($field:ident) => {
        stringify!($field)
    };
    ($field:ident $alias:ident) => {
        stringify!($alias)
    };
}

/// Builds the dataclass `$class`. A field without `: $value` takes the variable of the same name.
macro_rules! build_record {
    (@value $field:ident) => { $field };
    (@value $field:ident $value:expr) => { $value };
    ($py:ident, $variant:ident as $class:ident $fields:tt) => { build_record!($py, $class $fields) };
    ($py:ident, $class:ident { $($field:ident $(as $alias:ident)? $(: $value:expr)?),* $(,)? }) => {{
        static RECORD_CLASS: PyOnceLock<RecordClass> = PyOnceLock::new();
        let load_class = || RecordClass::new(get_class!($py, $class), &[$(get_field_name!($field $($alias)?)),*]);
        let values = [$(build_record!(@value $field $($value)?).to_python($py)?),*];
        RECORD_CLASS.get_or_try_init($py, load_class)?.build_instance($py, &values)
    }};
}

/// Implements `ToPython` for each `$name`, whose value matches `$pattern`.
macro_rules! convert_records {
    ($($name:ty: $pattern:pat => $class:ident $fields:tt)*) => {$(
        impl ToPython for $name {
            fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
                let $pattern = self;
                build_record!(py, $class $fields)
            }
        }
    )*};
}

/// Implements `ToPython` for structs that have a dataclass with the same name and fields.
macro_rules! convert_structs {
    ($($name:ident { $($field:ident),* })*) => {
        convert_records!($($name: $name { $($field,)* .. } => $name { $($field),* })*);
    };
}

/// Implements `ToPython` for an enum that has a dataclass for each variant. `field: name` renames a field.
macro_rules! convert_variants {
    ($name:ident: $($variant:ident $(as $class:ident)? { $($field:ident $(: $alias:ident)?),* })*) => {
        impl ToPython for $name {
            fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
                match self {
                    $(Self::$variant { $($field),* } => build_record!(py, $variant $(as $class)? { $($field $(as $alias)?),* }),)*
                }
            }
        }
    };
}

/// Like `convert_variants`, in both directions. `field = name` reads the field from the attribute `name`.
macro_rules! convert_operations {
    ($($variant:ident { $($field:ident $(: $alias:ident)? $(= $source:ident)?),* })*) => {
        convert_variants!(Operation: $($variant { $($field $(: $alias)?),* })*);

        impl FromPython for Operation {
            fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
                let py = object.py();
                $(if object.is_instance(get_class!(py, $variant))? {
                    return Ok(Self::$variant {$(
                        $field: {
                            const NAME: &str = get_field_name!($field $($alias)? $($source)?);
                            convert_argument(NAME, &object.getattr(intern!(py, NAME))?)?
                        },
                    )*});
                })*
                Err(PyTypeError::new_err(format!("expected an operation, found {}", object.get_type())))
            }
        }
    };
}

convert_operations! {
    Transfer { to, asset, amount }
    Place { market, order_id, side, price, quantity, time_in_force }
    Replace { market, order_id, new_order_id = _signed_new_order_id, price, quantity, post_only }
    Cancel { market, order_id }
    CancelAll { market, from_order_id }
    Batch { mode, items }
    GrantKey { key }
    RevokeKey { key }
    GrantAllowance { account, limit }
    RevokeAllowance { account }
    ScheduleCancel { deadline: deadline_us }
    Reduce { market, order_id, quantity }
    Mint { to, asset, amount }
    Burn { asset, amount }
}

/// The items of a batch. A nested batch is refused before its conversion, which bounds the recursion.
impl FromPython for Vec<Operation> {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let py = object.py();
        let convert_item = |item: Bound<'_, PyAny>| match item.is_instance(get_class!(py, Batch))? {
            true => Err(build_value_error("a batch cannot contain a batch")),
            false => Operation::from_python(&item),
        };
        object.extract::<Vec<_>>()?.into_iter().map(convert_item).collect()
    }
}

impl FromPython for Delegation {
    fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let account = convert_argument("account", &object.getattr("account")?)?;
        Ok(Self { account, grant_id: convert_argument("grant_id", &object.getattr("grant_id")?)? })
    }
}

convert_variants! { Receipt:
    Success { fills, self_trade_order_ids, resting_quantity }
    Failure { reason }
    Truncated { fills, self_trade_order_ids }
    CancelledAll { order_count, next_order_id }
    Batch as BatchResults { results }
    BatchAborted { item_index, reason }
    KeyGranted { grant_id }
}

convert_structs! {
    AssetBalance { asset, free, held }
    FeeIncome { account, asset, amount }
    AccountFill { market, trade }
    Delegation { account, grant_id }
    TradeKey { key, grant_id }
    Market { market, tick_size, lot_size }
    LevelChange { side, price, quantity, order_count }
    OpenOrder { order_id, market, side, price, quantity, time_in_force }
    PriceLevel { price, quantity, order_count }
    ActivityReport { epoch, block_count, certificate_count, failures_to_stall, validators }
    ValidatorActivity { name, public_key, state, vote_count, last_vote_height, proposal_count, is_suspended, suspended_until }
}

/// A market as the dataclass `MarketRules`.
struct Rules(Market);

convert_records! {
    Fill: Fill { maker, maker_order_id, maker_side, price, quantity, fees } => Fill {
        maker, maker_order_id, maker_side, price, quantity,
        taker_fee: fees.taker_fee,
        maker_fee: fees.maker_fee,
        maker_rebate: fees.maker_rebate,
    }
    Trade: Trade {
        transaction_index, taker, taker_order_id, maker, maker_order_id, maker_side, price, quantity, maker_remaining_quantity, fees
    } => Trade {
        transaction_index, taker, taker_order_id, maker, maker_order_id, maker_side, price, quantity, maker_remaining_quantity,
        taker_fee: fees.taker_fee,
        maker_fee: fees.maker_fee,
        maker_rebate: fees.maker_rebate,
    }
    AccountOrderEnd: AccountOrderEnd { height, market, end } => OrderEnd {
        height,
        market,
        order_id: end.order_id,
        reason: end.reason,
        remaining_quantity: end.remaining_quantity,
    }
    Verified<Option<OpenOrder>>: Verified { header, value } => OrderLookup {
        height: header.header.height,
        time_us: header.header.time,
        order: value,
    }
    Verified<HistoryPage<AccountOrderEnd>>: Verified { header, value } => OrderHistoryPage {
        height: header.header.height,
        time_us: header.header.time,
        entries: value.entries,
        next_cursor: value.next_cursor,
    }
    Allowance: allowance @ Allowance { limit, fees, deposits } => Allowance {
        limit, fees, deposits,
        available: allowance.get_available_amount(),
    }
    Verified<Option<Allowance>>: Verified { header, value } => AllowanceLookup {
        height: header.header.height,
        time_us: header.header.time,
        allowance: value,
    }
    Rules: Rules(Market { market, rules, .. }) => MarketRules {
        market,
        price_scale: rules.price_scale,
        maker_fee_ppm: rules.maker_fee_ppm,
        taker_fee_ppm: rules.taker_fee_ppm,
        status: rules.status,
    }
    Verified<Account>: Verified { header, value } => Account {
        height: header.header.height,
        time_us: header.header.time,
        address: value.address,
        balances: value.balances,
    }
    Verified<OrderBook>: Verified { header, value } => OrderBook {
        height: header.header.height,
        time_us: header.header.time,
        market: value.market,
        bids: value.bids,
        asks: value.asks,
        has_more_bids: value.has_more_bids,
        has_more_asks: value.has_more_asks,
    }
    Verified<OpenOrders>: Verified { header, value } => OpenOrders {
        height: header.header.height,
        time_us: header.header.time,
        orders: value.orders,
        has_more: value.has_more,
    }
    AccountEntry: AccountEntry { confirmation, transaction, charges, .. } => AccountEntry {
        confirmation,
        transaction,
        fee: charges.map(|charges| charges.fee),
        deposit: charges.map(|charges| charges.deposit),
        refund: charges.map(|charges| charges.refund),
    }
    TransactionDetails: TransactionDetails { confirmation, transaction, receipt, payer, charges, .. } => TransactionDetails {
        height: confirmation.header.header.height,
        time_us: confirmation.header.header.time,
        transaction_id: confirmation.transaction_id,
        index: confirmation.index,
        failure_reason: receipt.get_failure_reason(),
        receipt,
        transaction,
        payer,
        fee: charges.map(|charges| charges.fee),
        deposit: charges.map(|charges| charges.deposit),
        refund: charges.map(|charges| charges.refund),
    }
    Verified<HistoryPage>: Verified { header, value } => HistoryPage {
        height: header.header.height,
        time_us: header.header.time,
        entries: value.entries,
        next_cursor: value.next_cursor,
    }
    Verified<TradeKeys>: Verified { header, value } => TradeKeys {
        height: header.header.height,
        time_us: header.header.time,
        address: value.address,
        keys: value.keys,
    }
    Verified<CancelDeadline>: Verified { header, value } => CancelDeadline {
        height: header.header.height,
        time_us: header.header.time,
        address: value.address,
        deadline_us: value.deadline,
    }
    Asset: Asset { asset, definition, supply } => Asset {
        asset,
        symbol: definition.symbol,
        decimals: definition.decimals,
        issuer: definition.issuer,
        supply,
    }
    Verified<ChainParameters>: Verified { header, value } => Parameters {
        height: header.header.height,
        time_us: header.header.time,
        assets: value.assets,
        markets: value.markets,
        fee: value.base.fee,
        fee_account: value.base.fee_account,
        max_state_entries: value.limits.max_state_entries,
        max_account_orders: value.limits.max_account_orders,
        block_interval_us: value.block_interval.as_micros(),
        deposit: value.deposit,
        step_fee: value.step_fee,
        market_rules: Vec::from_iter(value.markets.iter().copied().map(Rules)),
    }
    VerifiedBlock: VerifiedBlock { header, transaction_ids, .. } => Block {
        height: header.header.height,
        time_us: header.header.time,
        block_id: header.block_id,
        parent_id: header.header.parent_id,
        state_root: header.result.state_root,
        transaction_count: header.header.transaction_count,
        transaction_ids,
    }
    BookState: BookState(Verified { header, value }, book) => BookUpdate {
        height: header.header.height,
        time_us: header.header.time,
        market: book.market,
        bids: book.bids,
        asks: book.asks,
        has_more_bids: book.has_more_bids,
        has_more_asks: book.has_more_asks,
        changes: match value {
            BookUpdate::Snapshot(_) => None,
            BookUpdate::Changes(changes) => Some(changes.clone()),
        },
    }
    FormerId: FormerId { item_index, market, order_id, signed_before } => FormerId {
        item_index: u16::from(*item_index),
        market,
        order_id,
        signed_before as signed_before_us,
    }
    NodeStatus: status => NodeStatus {
        chain_id: status.chain_id,
        region: status.region,
        phase: status.engine.phase,
        height: status.engine.height,
        earliest_height: status.earliest_height,
        pending_transaction_count: status.engine.pending_transaction_count,
        halt_height: status.engine.halt_height,
    }
}

impl ToPython for Verified<()> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        VerifiedBlock { header: self.header.clone(), transaction_ids: None, contents: None }.to_python(py)
    }
}

impl<T: ToPython> ToPython for Verified<Vec<T>> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        let header = &self.header.header;
        build_record!(py, Update { height: header.height, time_us: header.time, items: self.value })
    }
}

impl ToPython for Confirmation {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        let (header, receipt) = (&self.header.header, self.decode_receipt().map_err(build_value_error)?);
        build_record!(
            py,
            Confirmation {
                height: header.height,
                time_us: header.time,
                transaction_id: self.transaction_id,
                index: self.index,
                failure_reason: receipt.get_failure_reason(),
                receipt,
            }
        )
    }
}

impl ToPython for TransactionLookup<TransactionDetails> {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        match self {
            Self::Confirmed(confirmation) => confirmation.to_python(py),
            Self::Pending => "pending".to_python(py),
            Self::Expired => "expired".to_python(py),
            Self::Unknown => "unknown".to_python(py),
        }
    }
}
