//! `jonquil._native`: the Rust half of the Python package in `python/jonquil`. See `docs/python.md`.
//!
//! No Rust thread ever takes the GIL. A method starts a task and returns a `Call`; the Python thread that
//! collects the result converts it. So a busy or exiting interpreter cannot stall or crash the client.

mod call;
mod changes;
mod client;
mod conversion;
mod delivery;
mod errors;
mod executor;
mod process_local;
mod record_class;
mod records;
mod signing;
mod stream;
mod units;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::call::{Call, CompletionQueue};
    #[pymodule_export]
    use crate::changes::describe_change;
    #[pymodule_export]
    use crate::client::NativeClient;
    #[pymodule_export]
    use crate::signing::{Session, Signer, SigningKey, Transaction};
    #[pymodule_export]
    use crate::stream::NativeStream;
    #[pymodule_export]
    use crate::units::NativeUnits;
}
