//! Keys, signers and signed transactions.
//!
//! Secrets and nonces come from the operating system: a generator in user space would repeat its output in
//! each process that Python forks.

use std::path::PathBuf;
use std::time::Duration;

use jonquil_client::changes::{read_json_file, review_and_approve_change};
use jonquil_client::{DEFAULT_LIFETIME, SessionSigner, SigningError, TransactionSigner, record_signing};
use jonquil_exchange::{Delegation, Operation, Payload, PayloadView, decode_payload};
use jonquil_types::key_file::{read_key_file, write_key_file};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Timestamp, ValidityWindow, write_json_file};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::conversion::{
    Bytes, FromPython, PythonResult, ToPython, build_value_error, convert_argument, convert_memo,
    convert_seconds,
};
use crate::errors::{convert_file_error, convert_signing_error};

/// An Ed25519 secret key. It cannot be pickled, and its `repr` shows only the address.
#[pyclass(frozen, module = "jonquil._native")]
pub struct SigningKey(jonquil_types::SigningKey);

/// Signs operations with one key for one chain. With a `delegation`, it signs as a trade key.
///
/// A `sponsor` pays the fees and deposits while its allowance covers the fee.
#[pyclass(frozen, module = "jonquil._native")]
pub struct Signer {
    signer: TransactionSigner,
}

/// A client session. Its transactions execute in the order of signing, and wait for none of another session.
#[pyclass(frozen, module = "jonquil._native")]
pub struct Session(SessionSigner);

/// The arguments that both `sign_operation` methods have.
struct SigningArguments<'a> {
    operation: Operation,
    memo: &'a [u8],
    lifetime: Duration,
    /// Set if the caller has chosen `valid_from_us`.
    window: Option<ValidityWindow>,
}

/// A signed transaction. Submitting it any number of times executes it at most once.
#[pyclass(frozen, eq, from_py_object, module = "jonquil._native")]
#[derive(Clone, PartialEq)]
pub struct Transaction(pub jonquil_types::Transaction);

fn read_random_bytes<const LENGTH: usize>() -> PyResult<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).map_err(std::io::Error::other)?;
    Ok(bytes)
}

/// Waits without the GIL until `signer` has a verified time.
fn verify_clock(py: Python<'_>, signer: &TransactionSigner) -> PyResult<()> {
    let result = signer.find_clock_poll().map_or(Ok(()), |poll| py.detach(|| poll.wait_for_result()));
    result.map_err(|error| convert_signing_error(py, &error))
}

impl<'a> SigningArguments<'a> {
    /// Also verifies the clock of `signer`, if the signing reads it.
    fn new(
        signer: &TransactionSigner,
        operation: &Bound<'_, PyAny>,
        memo: Option<&'a Bound<'_, PyAny>>,
        lifetime: Option<f64>,
        valid_from_us: Option<u64>,
    ) -> PyResult<Self> {
        let lifetime =
            lifetime.map_or(Ok(DEFAULT_LIFETIME), |seconds| convert_seconds("lifetime", seconds))?;
        let build_window = |valid_from| ValidityWindow { valid_from, expires_at: valid_from + lifetime };
        let (py, operation) = (operation.py(), Operation::from_python(operation)?);
        let memo = memo.map(convert_memo).transpose()?.unwrap_or_default();
        if valid_from_us.is_none() || !operation.can_be_post_dated() {
            verify_clock(py, signer)?;
        }
        Ok(Self { operation, memo, lifetime, window: valid_from_us.map(Timestamp).map(build_window) })
    }
}

#[pymethods]
impl SigningKey {
    #[staticmethod]
    fn generate_random() -> PyResult<Self> {
        Self::from_bytes(&read_random_bytes::<32>()?)
    }

    #[staticmethod]
    fn from_bytes(secret: &[u8]) -> PyResult<Self> {
        let build_error = |_| build_value_error(format!("secret: expected 32 bytes, found {}", secret.len()));
        Ok(Self(jonquil_types::SigningKey::from_bytes(secret.try_into().map_err(build_error)?)))
    }

    /// Read a file that `jonquil keys` or `write_file` created.
    #[staticmethod]
    fn read_file(path: PathBuf) -> PyResult<Self> {
        Ok(Self(read_key_file(&path).map_err(|error| convert_file_error(&error))?))
    }

    /// Return the key of a funded account of a test network. Anyone can derive it.
    #[staticmethod]
    #[pyo3(signature = (index, *, seed=0))]
    fn derive_test_account(index: u64, seed: u64) -> Self {
        Self(derive_account_key(seed, index))
    }

    /// Create `path` with mode 0600. An existing file is never overwritten.
    fn write_file(&self, path: PathBuf) -> PyResult<()> {
        write_key_file(&path, &self.0).map_err(|error| convert_file_error(&error))
    }

    /// Approve the file `change` with this key, write the approval to `output`, and describe the change.
    ///
    /// With the file `checkpoint`, the change must apply to that validator set, and this key must approve for it.
    #[pyo3(signature = (change, output, *, checkpoint=None))]
    fn sign_change(&self, change: PathBuf, output: PathBuf, checkpoint: Option<PathBuf>) -> PyResult<String> {
        let write_approval = |change| {
            let checkpoint = checkpoint.as_deref().map(read_json_file).transpose()?;
            let (description, approval) = review_and_approve_change(&change, &self.0, checkpoint.as_ref())?;
            write_json_file(&output, &approval).map(|()| description)
        };
        read_json_file(&change).and_then(write_approval).map_err(|error| convert_file_error(&error))
    }

    #[getter]
    fn get_address(&self) -> String {
        self.0.get_public_key().to_string()
    }

    fn __repr__(&self) -> String {
        format!("{:?}", self.0)
    }
}

#[pymethods]
impl Signer {
    #[new]
    #[pyo3(signature = (key, chain_id, *, delegation=None, sponsor=None))]
    fn new(
        key: &SigningKey,
        chain_id: &Bound<'_, PyAny>,
        delegation: Option<&Bound<'_, PyAny>>,
        sponsor: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Self> {
        let signer = TransactionSigner::new(key.0.clone(), convert_argument("chain_id", chain_id)?);
        let sponsor = sponsor.map(|sponsor| convert_argument("sponsor", sponsor)).transpose()?;
        let signer = sponsor.into_iter().fold(signer, TransactionSigner::with_sponsor);
        let delegation = delegation.map(Delegation::from_python).transpose()?;
        Ok(Self { signer: delegation.into_iter().fold(signer, TransactionSigner::with_delegation) })
    }

    #[getter]
    fn get_address(&self) -> String {
        self.signer.get_address().to_string()
    }

    /// Return a new transaction. Two calls make two transactions, and both execute.
    ///
    /// The validity window starts at `valid_from_us`, or else 5 s ago and after that of every earlier call. It ends
    /// `lifetime` seconds after now, or after `valid_from_us`. Only payments and removals can be post-dated.
    ///
    /// The transaction joins the default session of the key. With `nonce` or `valid_from_us`, or in a process that has
    /// no open client, it is independent of all others instead.
    #[pyo3(signature = (operation, *, memo=None, lifetime=None, nonce=None, valid_from_us=None))]
    fn sign_operation(
        &self,
        py: Python<'_>,
        operation: &Bound<'_, PyAny>,
        memo: Option<&Bound<'_, PyAny>>,
        lifetime: Option<f64>,
        nonce: Option<u64>,
        valid_from_us: Option<u64>,
    ) -> PyResult<Transaction> {
        let SigningArguments { operation, memo, lifetime, window } =
            SigningArguments::new(&self.signer, operation, memo, lifetime, valid_from_us)?;
        let signed = match (nonce, window) {
            (None, None) => self.signer.sign_with_lifetime(operation, memo, lifetime),
            (None, Some(window)) => self.signer.sign_in_window(operation, memo, window),
            (Some(nonce), _) => {
                let payload = self.signer.build_payload(operation, memo);
                self.sign_with_nonce(&payload, nonce, lifetime, window)
            }
        };
        signed.map(Transaction).map_err(|error| convert_signing_error(py, &error))
    }

    /// Open a session beside the default one, for example for post-dated payments. It does not survive `fork`.
    fn open_session(&self) -> Session {
        Session(self.signer.open_session())
    }

    /// Return the time with which this process signs, for deadlines and `valid_from_us`.
    ///
    /// It is the system clock, but with an open client at most about 2 s after the chain's time. Like signing, it may wait
    /// for a recent block first, and raises `UnverifiedClockError` in a stall or an outage.
    fn get_time_us<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        verify_clock(py, &self.signer)?;
        self.signer.get_time().to_python(py)
    }
}

impl Signer {
    fn sign_with_nonce(
        &self,
        payload: &Payload,
        nonce: u64,
        lifetime: Duration,
        window: Option<ValidityWindow>,
    ) -> Result<jonquil_types::Transaction, SigningError> {
        match window {
            // These bytes are not recorded as new, because the caller may have signed and sent them before.
            Some(window) => self.signer.sign_payload(payload, nonce, window),
            None => self
                .signer
                .sign_payload(payload, nonce, self.signer.reserve_window(lifetime)?)
                .inspect(record_signing),
        }
    }
}

#[pymethods]
impl Session {
    #[getter]
    fn get_session_id(&self) -> u64 {
        self.0.get_session_id()
    }

    /// `Signer.sign_operation` in this session. The window must start after that of the previous transaction.
    #[pyo3(signature = (operation, *, memo=None, lifetime=None, valid_from_us=None))]
    fn sign_operation(
        &self,
        py: Python<'_>,
        operation: &Bound<'_, PyAny>,
        memo: Option<&Bound<'_, PyAny>>,
        lifetime: Option<f64>,
        valid_from_us: Option<u64>,
    ) -> PyResult<Transaction> {
        let SigningArguments { operation, memo, lifetime, window } =
            SigningArguments::new(self.0.get_signer(), operation, memo, lifetime, valid_from_us)?;
        let signed = match window {
            Some(window) => self.0.sign_in_window(operation, memo, window),
            None => self.0.sign_with_lifetime(operation, memo, lifetime),
        };
        signed.map(Transaction).map_err(|error| convert_signing_error(py, &error))
    }

    fn __repr__(&self) -> String {
        format!("Session({})", self.0.get_session_id())
    }
}

impl Transaction {
    /// A valid block can hold a skip, and a payload that does not decode.
    fn decode_payload(&self) -> Option<PayloadView<'_>> {
        decode_payload(self.0.get_payload()).ok()
    }
}

#[pymethods]
impl Transaction {
    /// Decode the result of `to_bytes`. The signature is not verified.
    #[staticmethod]
    fn from_bytes(data: &[u8]) -> PyResult<Self> {
        jonquil_types::Transaction::from_bytes(data).map(Self).map_err(build_value_error)
    }

    fn to_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    #[getter]
    fn get_id<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.0.get_id().to_python(py)
    }

    #[getter]
    fn get_signer(&self) -> String {
        self.0.get_signer().to_string()
    }

    /// A transaction of a session has none. It returns a reserved value, which `sign_operation` refuses.
    #[getter]
    fn get_nonce(&self) -> u64 {
        self.0.get_nonce()
    }

    /// `None` for an independent transaction.
    #[getter]
    fn get_session_id(&self) -> Option<u64> {
        self.0.get_session_position().map(|position| position.session_id)
    }

    /// The `valid_from_us` of the predecessor in the session, if the transaction waits for one.
    #[getter]
    fn get_after_us(&self) -> Option<u64> {
        self.0.get_session_position()?.after.map(|after| after.0)
    }

    #[getter]
    fn get_valid_from_us(&self) -> u64 {
        self.0.get_window().valid_from.0
    }

    #[getter]
    fn get_expires_at_us(&self) -> u64 {
        self.0.get_window().expires_at.0
    }

    /// Whether a library has signed it in place of an abandoned transaction. It has no operation, fee or effect.
    #[getter]
    fn get_is_skip(&self) -> bool {
        self.0.is_skip()
    }

    /// `None` for a skip and for an invalid payload, whose other members are `None` or empty too.
    #[getter]
    fn get_operation<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.decode_payload().map(|payload| payload.operation).to_python(py)
    }

    #[getter]
    fn get_delegation<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.decode_payload().and_then(|payload| payload.delegation).to_python(py)
    }

    #[getter]
    fn get_sponsor<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.decode_payload().and_then(|payload| payload.sponsor).to_python(py)
    }

    #[getter]
    fn get_memo<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        Bytes(self.decode_payload().map(|payload| payload.memo).unwrap_or_default()).to_python(py)
    }

    /// The old order IDs that its items also act on. Only the libraries of rules version 6 sign any.
    #[getter]
    fn get_former_ids<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        self.decode_payload().map(|payload| payload.former_ids).unwrap_or_default().to_python(py)
    }

    fn __hash__(&self) -> u64 {
        u64::from_le_bytes(self.0.get_id().0.as_chunks().0[0])
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyAny>, (Bound<'py, PyBytes>,))> {
        Ok((py.get_type::<Self>().getattr("from_bytes")?, (PyBytes::new(py, self.0.as_bytes()),)))
    }

    fn __repr__(&self) -> String {
        format!("Transaction({})", self.0.get_id())
    }
}

impl ToPython for jonquil_types::Transaction {
    fn to_python<'py>(&self, py: Python<'py>) -> PythonResult<'py> {
        Ok(Bound::new(py, Transaction(self.clone()))?.into_any())
    }
}
