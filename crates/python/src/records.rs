//! Conversions to and from the dataclasses of `operations.py` and `results.py`, by class and field name.

use jonquil_client::{Confirmation, NodeStatus, TransactionLookup, Verified, VerifiedBlock};
use jonquil_exchange::{
    Account, AssetBalance, Fill, OpenOrder, OpenOrders, Operation, OrderBook, PriceLevel, Receipt,
};
use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyType};

use crate::conversion::{FromPython, PythonResult, ToPython, build_value_error, convert_argument};

macro_rules! get_class {
    ($py:ident, $class:ident) => {{
        static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        CLASS.import($py, "jonquil", stringify!($class))?
    }};
}

/// Builds the dataclass `$class`. A field without `: $value` takes the variable of the same name.
macro_rules! build_record {
    (@value $field:ident) => { $field };
    (@value $field:ident $value:expr) => { $value };
    ($py:ident, $class:ident { $($field:ident $(: $value:expr)?),* $(,)? }) => {{
        let fields = PyDict::new($py);
        $(fields.set_item(intern!($py, stringify!($field)), build_record!(@value $field $($value)?).to_python($py)?)?;)*
        get_class!($py, $class).call((), Some(&fields))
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
        convert_records!($($name: $name { $($field),* } => $name { $($field),* })*);
    };
}

/// Implements `ToPython` for an enum that has a dataclass for each variant.
macro_rules! convert_variants {
    ($name:ident: $($variant:ident { $($field:ident),* })*) => {
        impl ToPython for $name {
            fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
                match self {
                    $(Self::$variant { $($field),* } => build_record!(py, $variant { $($field),* }),)*
                }
            }
        }
    };
}

macro_rules! convert_operations {
    ($($variant:ident { $($field:ident),* })*) => {
        convert_variants!(Operation: $($variant { $($field),* })*);

        impl FromPython for Operation {
            fn from_python(object: &Bound<'_, PyAny>) -> PyResult<Self> {
                let py = object.py();
                $(if object.is_instance(get_class!(py, $variant))? {
                    return Ok(Self::$variant {$(
                        $field: convert_argument(stringify!($field), &object.getattr(intern!(py, stringify!($field)))?)?,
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
    Replace { market, order_id, new_order_id, price, quantity, post_only }
    Cancel { market, order_id }
}

convert_variants! { Receipt:
    Success { fills, self_trade_order_ids, resting_quantity }
    Failure { reason }
}

convert_structs! {
    AssetBalance { asset, free, held }
    Fill { maker, maker_order_id, maker_side, price, quantity }
    OpenOrder { order_id, market, side, price, quantity, time_in_force }
    PriceLevel { price, quantity, order_count }
}

convert_records! {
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
    VerifiedBlock: VerifiedBlock { header, transaction_ids, .. } => Block {
        height: header.header.height,
        time_us: header.header.time,
        block_id: header.block_id,
        parent_id: header.header.parent_id,
        state_root: header.result.state_root,
        transaction_count: header.header.transaction_count,
        transaction_ids,
    }
    NodeStatus: status => NodeStatus {
        chain_id: status.chain_id,
        region: status.region,
        phase: status.engine.phase,
        height: status.engine.height,
        earliest_height: status.earliest_height,
        pending_transaction_count: status.engine.pending_transaction_count,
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

impl ToPython for TransactionLookup {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        match self {
            Self::Confirmed(confirmation) => confirmation.to_python(py),
            Self::Pending => "pending".to_python(py),
            Self::Expired => "expired".to_python(py),
            Self::Unknown => "unknown".to_python(py),
        }
    }
}
