//! The methods of the client. `python/jonquil/client.py` makes a blocking and an awaitable form of each.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures_util::FutureExt;
use jonquil_client::set_proposals::list_warnings;
use jonquil_client::{
    BlockDetail, Client, ClientConfig, ClientError, FOREIGN_PREDECESSOR_ADVICE, HistoryRange, Verified,
    changes,
};
use jonquil_exchange::Position;
use jonquil_types::{Address, Committee, Genesis, Height, Timestamp, read_json_file, write_json_file};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::call::Call;
use crate::changes::{build_proposal, build_set_proposal};
use crate::conversion::{ToPython, build_value_error, convert_argument, convert_seconds};
use crate::errors::{ReadResult, Returned, Submitted, convert_error};
use crate::executor::Executor;
use crate::process_local::ProcessLocal;
use crate::signing::Transaction;
use crate::stream::{BookSource, UpdateSource, open_stream};

#[pyclass(frozen, module = "jonquil._native")]
pub struct NativeClient {
    client: ProcessLocal<Client>,
    executor: Arc<Executor>,
}

fn read_checkpoint(path: &Path) -> PyResult<Committee> {
    read_json_file(path)
        .map_err(|error| build_value_error(format!("trusted_checkpoint {}: {error}", path.display())))
}

/// Takes a `datetime` with a time zone, or microseconds since the Unix epoch.
fn convert_time(name: &str, object: &Bound<'_, PyAny>) -> PyResult<Timestamp> {
    if !object.hasattr("tzinfo")? {
        return convert_argument(name, object);
    } else if object.getattr("tzinfo")?.is_none() {
        return Err(build_value_error(format!("{name}: the datetime {object} has no time zone")));
    }
    Ok(Timestamp((object.call_method0("timestamp")?.extract::<f64>()? * 1e6).round() as u64))
}

fn check_block_height(height: Option<u64>) -> PyResult<()> {
    if height == Some(0) { Err(build_value_error("height must be at least 1, found 0")) } else { Ok(()) }
}

fn build_range(
    heights: [Option<u64>; 2],
    [from_time, to_time]: [Option<&Bound<'_, PyAny>>; 2],
) -> PyResult<HistoryRange> {
    let [from_height, to_height] = heights.map(|height| height.map(Height));
    let from_time = from_time.map(|time| convert_time("from_time", time)).transpose()?;
    let to_time = to_time.map(|time| convert_time("to_time", time)).transpose()?;
    Ok(HistoryRange { from_height, to_height, from_time, to_time })
}

fn build_config(options: &Bound<'_, PyDict>) -> PyResult<ClientConfig> {
    let mut config = ClientConfig::default();
    for (key, value) in options {
        let name: &str = key.extract()?;
        let (get_duration, get_count) =
            (|| convert_seconds(name, convert_argument(name, &value)?), || convert_argument(name, &value));
        match name {
            "connect_timeout" => config.connect_timeout = get_duration()?,
            "request_timeout" => config.request_timeout = get_duration()?,
            "coalescing_interval" => config.coalescing_interval = get_duration()?,
            "resend_timeout" => config.resend_timeout = get_duration()?,
            "max_block_age" => config.max_block_age = get_duration()?,
            "expiry_timeout" => config.expiry_timeout = get_duration()?,
            "stream_timeout" => config.stream_timeout = get_duration()?,
            "idle_interval" => config.idle_interval = get_duration()?,
            "max_send_count" => config.max_send_count = get_count()?,
            "max_refusal_count" => config.max_refusal_count = get_count()?,
            "max_read_attempt_count" => config.max_read_attempt_count = get_count()?,
            "ca_file" => config.ca_file = value.extract()?,
            "authorization" => config.authorization = value.extract()?,
            "trusted_checkpoint" => {
                let path: Option<PathBuf> = value.extract()?;
                config.trusted_checkpoint = path.as_deref().map(read_checkpoint).transpose()?;
            }
            _ => return Err(PyTypeError::new_err(format!("unknown client option {name:?}"))),
        }
    }
    Ok(config)
}

impl NativeClient {
    fn start_call<T: ToPython + Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        py: Python<'_>,
        build_future: impl FnOnce(Client) -> F,
    ) -> PyResult<Call> {
        self.executor.start_call(py, || build_future(self.client.clone()))
    }

    /// [`Self::start_call`] for a read of the latest state, which warns if that is outdated.
    fn start_read<T: ToPython + Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        py: Python<'_>,
        read_state: impl FnOnce(Client) -> F,
    ) -> PyResult<Call> {
        self.start_call(py, |client| {
            let client = client.with_read_tracking();
            read_state(client.clone())
                .map(move |value| ReadResult { is_outdated: client.take_outdated_header().is_some(), value })
        })
    }

    fn start_page_read<
        T: Send + 'static,
        F: Future<Output = Result<Verified<T>, ClientError>> + Send + 'static,
    >(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        cursor: Option<&Bound<'_, PyAny>>,
        limit: u32,
        read_page: impl FnOnce(Client, Address, Option<Position>) -> F,
    ) -> PyResult<Call>
    where
        Verified<T>: ToPython,
    {
        let address = convert_argument("address", address)?;
        if limit == 0 {
            return Err(build_value_error("limit must be at least 1, found 0"));
        }
        let cursor = cursor.map(|cursor| convert_argument("cursor", cursor)).transpose()?;
        self.start_read(py, |client| read_page(client, address, cursor))
    }

    fn start_stream<S: UpdateSource, F: Future<Output = Result<S, ClientError>> + Send + 'static>(
        &self,
        py: Python<'_>,
        subscribe: impl FnOnce(Client) -> F,
    ) -> PyResult<Call> {
        self.start_call(py, |client| open_stream(self.executor.clone(), subscribe(client)))
    }
}

fn start_submission(
    client: &Client,
    Transaction(transaction): Transaction,
) -> impl Future<Output = Submitted> + use<> {
    let (id, submission) = (transaction.get_id(), client.submit_traced_transaction(transaction));
    async move {
        let (outcome, trace) = submission.await;
        Submitted(id, outcome, trace.awaited_foreign_predecessor.then_some(FOREIGN_PREDECESSOR_ADVICE))
    }
}

#[pymethods]
impl NativeClient {
    #[new]
    fn new(
        py: Python<'_>,
        genesis: PathBuf,
        endpoints: Vec<String>,
        options: &Bound<'_, PyDict>,
    ) -> PyResult<Self> {
        let genesis = Genesis::read_file(&genesis).map_err(build_value_error)?;
        let client = Client::new(&genesis, &endpoints, build_config(options)?);
        Ok(Self {
            client: ProcessLocal::new(client.map_err(|error| convert_error(py, &error))?),
            executor: Arc::new(Executor::new()?),
        })
    }

    fn get_chain_id(&self) -> String {
        self.client.get_chain_id().to_string()
    }

    fn get_highest_height(&self) -> u64 {
        self.client.get_highest_height().0
    }

    fn raise_highest_height(&self, height: u64) {
        self.client.raise_highest_height(Height(height));
    }

    fn is_outdated(&self, time_us: u64) -> bool {
        self.client.is_outdated_time(Timestamp(time_us))
    }

    fn close(&self) {
        self.client.mark_closed();
        self.executor.shut_down();
    }

    /// Return `Signer.get_time_us`. Await it before the first signing, so that this does not block the event loop.
    fn fetch_time_us(&self, py: Python<'_>) -> PyResult<Call> {
        self.start_call(py, |client| async move { client.fetch_time().await })
    }

    /// Send `transaction`, with failover, and return its verified confirmation or raise a `SubmissionError`.
    ///
    /// A failed operation is confirmed too: check `failure_reason`. Interrupting the call recalls nothing.
    fn submit_transaction(&self, py: Python<'_>, transaction: Transaction) -> PyResult<Call> {
        self.start_call(py, |client| start_submission(&client, transaction))
    }

    /// `submit_transaction` for a transaction that another process or another channel may have sent.
    ///
    /// A refusal says nothing about that submission, so it raises `OutcomeUnknownError`.
    fn resubmit_transaction(&self, py: Python<'_>, transaction: Transaction) -> PyResult<Call> {
        self.start_call(py, |client| {
            let (id, outcome) = (transaction.0.get_id(), client.resubmit_transaction(transaction.0));
            async move { Submitted(id, outcome.await, None) }
        })
    }

    /// Send all of `transactions` at once, in order, and return a confirmation or an exception for each.
    fn submit_transactions(&self, py: Python<'_>, transactions: Vec<Transaction>) -> PyResult<Call> {
        self.start_call(py, |client| {
            let submissions = transactions.into_iter().map(|item| start_submission(&client, item));
            let outcomes = futures_util::future::join_all(submissions);
            async { outcomes.await.into_iter().map(Returned).collect::<Vec<_>>() }
        })
    }

    /// Wait for the end of the validity window without sending, and verify what happened to `transaction`.
    fn resolve_transaction(&self, py: Python<'_>, transaction: Transaction) -> PyResult<Call> {
        let Transaction(transaction) = transaction;
        self.start_call(py, |client| {
            let (id, outcome) = (transaction.get_id(), client.resolve_transaction(&transaction));
            async move { Submitted(id, outcome.await, None) }
        })
    }

    /// Return the verified transaction with its result and its fee, or else the status that a node claims.
    ///
    /// With a `Transaction`, or with its `valid_from_us`, a node needs and searches only the blocks from that time on.
    #[pyo3(signature = (transaction_id, *, valid_from_us=None))]
    fn get_transaction(
        &self,
        py: Python<'_>,
        transaction_id: &Bound<'_, PyAny>,
        valid_from_us: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Call> {
        let (id, valid_from) = match transaction_id.extract() {
            Ok(Transaction(transaction)) => (transaction.get_id(), Some(transaction.get_window().valid_from)),
            Err(_) => (
                convert_argument("transaction_id", transaction_id)?,
                valid_from_us.map(|time| convert_argument("valid_from_us", time)).transpose()?,
            ),
        };
        self.start_read(py, async move |client| client.get_transaction_details(id, valid_from).await)
    }

    /// Return the verified transactions of the block at `height`, in block order, with their results and fees.
    fn get_block_transactions(&self, py: Python<'_>, height: u64) -> PyResult<Call> {
        check_block_height(Some(height))?;
        self.start_call(py, async move |client| {
            anyhow::Ok(
                client.get_block(Some(Height(height)), BlockDetail::Full).await?.decode_transactions()?,
            )
        })
    }

    /// Return the verified balances. An account that does not exist has none.
    fn get_account(&self, py: Python<'_>, address: &Bound<'_, PyAny>) -> PyResult<Call> {
        let address = convert_argument("address", address)?;
        self.start_read(py, async move |client| client.get_account(address).await)
    }

    /// Return the best `depth` price levels of each side, at most 1,000, verified.
    #[pyo3(signature = (market, *, depth=20))]
    fn get_order_book(&self, py: Python<'_>, market: u16, depth: u32) -> PyResult<Call> {
        self.start_read(py, async move |client| client.get_order_book(market, depth).await)
    }

    /// Return the verified open orders of one height: all, or up to `limit` with IDs above `after_order_id`.
    #[pyo3(signature = (address, *, after_order_id=None, limit=None))]
    fn get_open_orders(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        after_order_id: Option<u64>,
        limit: Option<u32>,
    ) -> PyResult<Call> {
        let limit = limit.unwrap_or(u32::MAX);
        let address = convert_argument("address", address)?;
        self.start_read(py, async move |client| client.get_open_orders(address, after_order_id, limit).await)
    }

    /// Return the open order with `order_id`, or the proof that there is none.
    fn get_order(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        order_id: &Bound<'_, PyAny>,
    ) -> PyResult<Call> {
        let (address, order_id) =
            (convert_argument("address", address)?, convert_argument("order_id", order_id)?);
        self.start_read(py, async move |client| client.get_order(address, order_id).await)
    }

    /// Return the verified trade keys of the account.
    fn get_trade_keys(&self, py: Python<'_>, address: &Bound<'_, PyAny>) -> PyResult<Call> {
        let address = convert_argument("address", address)?;
        self.start_read(py, async move |client| client.get_trade_keys(address).await)
    }

    /// Return the allowance that `sponsor` has granted to the account, or the proof that there is none.
    fn get_allowance(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        sponsor: &Bound<'_, PyAny>,
    ) -> PyResult<Call> {
        let (address, sponsor) =
            (convert_argument("address", address)?, convert_argument("sponsor", sponsor)?);
        self.start_read(py, async move |client| client.get_allowance(address, sponsor).await)
    }

    /// Return the verified deadline of the account's last `ScheduleCancel`.
    fn get_cancel_deadline(&self, py: Python<'_>, address: &Bound<'_, PyAny>) -> PyResult<Call> {
        let address = convert_argument("address", address)?;
        self.start_read(py, async move |client| client.get_cancel_deadline(address).await)
    }

    /// Return the verified assets with their supplies, the markets, the fee, the limits and the block interval.
    fn get_parameters(&self, py: Python<'_>) -> PyResult<Call> {
        self.start_read(py, async move |client| client.get_parameters().await)
    }

    /// Return the converter for the verified symbols, decimals and price scales. A parameter change outdates it.
    fn get_units(&self, py: Python<'_>) -> PyResult<Call> {
        self.start_read(py, async move |client| client.get_units().await)
    }

    /// Validate `settings` against the current parameters, write the change to `output`, and describe it.
    #[pyo3(signature = (output, **settings))]
    fn propose_parameter_change(
        &self,
        py: Python<'_>,
        output: PathBuf,
        settings: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Call> {
        let proposal = build_proposal(settings)?;
        self.start_read(py, async move |client| {
            let (change, _) =
                client.propose_parameter_change(|current| proposal.build_change(current)).await?;
            write_json_file(&output, &change)?;
            changes::describe_change(&change)
        })
    }

    /// Write a change of the validator set to `output`, and describe it.
    ///
    /// `add` lists `validator.json` files, and `remove` names or voting keys. `governance_keys` maps either to an address.
    #[pyo3(signature = (output, *, add=Vec::new(), remove=Vec::new(), governance_keys=None))]
    fn propose_validator_change(
        &self,
        py: Python<'_>,
        output: PathBuf,
        add: Vec<PathBuf>,
        remove: Vec<String>,
        governance_keys: Option<&Bound<'_, PyDict>>,
    ) -> PyResult<Call> {
        let proposal = build_set_proposal(&add, remove, governance_keys)?;
        self.start_read(py, async move |client| {
            let (change, committee) = client.propose_validator_change(&proposal).await?;
            write_json_file(&output, &change)?;
            let mut text = changes::describe_change_offline(&change, Some(&committee))?;
            text.extend(list_warnings(&change, &committee)?.iter().map(|it| format!("warning: {it}\n")));
            anyhow::Ok(text)
        })
    }

    /// `describe_change` for a change of the current epoch, with its amounts also in verified display units.
    fn describe_change(&self, py: Python<'_>, change: PathBuf) -> PyResult<Call> {
        self.start_read(py, async move |client| {
            client.describe_change(&changes::read_json_file(&change)?).await
        })
    }

    /// Submit the file `change` with the files `approvals`, wait for its commit, and return the new parameters.
    fn submit_change(&self, py: Python<'_>, change: PathBuf, approvals: Vec<PathBuf>) -> PyResult<Call> {
        self.start_read(py, async move |client| {
            client.submit_change_files(&change, &approvals).await?;
            anyhow::Ok(client.wait_for_parameters().await?)
        })
    }

    /// Return the verified block at `height`, or else the latest block.
    #[pyo3(signature = (height=None, *, include_transaction_ids=false))]
    fn get_block(
        &self,
        py: Python<'_>,
        height: Option<u64>,
        include_transaction_ids: bool,
    ) -> PyResult<Call> {
        check_block_height(height)?;
        let detail = if include_transaction_ids { BlockDetail::TransactionIds } else { BlockDetail::Header };
        self.start_read(py, async move |client| client.get_block(height.map(Height), detail).await)
    }

    /// Return the latest verified validator set as JSON, to be saved for the option `trusted_checkpoint`.
    ///
    /// It raises `OutdatedCheckpointError` if the latest block is outdated.
    fn fetch_checkpoint(&self, py: Python<'_>) -> PyResult<Call> {
        self.start_call(py, async move |client| {
            client.fetch_checkpoint().await.map(|committee| serde_json::json!(committee).to_string())
        })
    }

    /// Return who votes, proposes and is down, as one node sees it. It is not verified.
    fn get_validator_activity(&self, py: Python<'_>) -> PyResult<Call> {
        self.start_call(py, async move |client| client.get_validator_activity().await)
    }

    /// Return what the first node that answers says about itself. It is not verified.
    fn get_status(&self, py: Python<'_>) -> PyResult<Call> {
        self.start_call(py, async move |client| client.get_status().await)
    }

    /// Return up to `limit` transactions from or to the account, newest first, starting at `cursor`.
    ///
    /// Each entry is verified, and so is that none is missing. The bounds are inclusive; pass them for every page.
    #[pyo3(signature = (address, *, cursor=None, limit=100, from_height=None, to_height=None, from_time=None, to_time=None))]
    #[expect(clippy::too_many_arguments, reason = "keyword arguments")]
    fn get_account_history(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        cursor: Option<&Bound<'_, PyAny>>,
        limit: u32,
        from_height: Option<u64>,
        to_height: Option<u64>,
        from_time: Option<&Bound<'_, PyAny>>,
        to_time: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Call> {
        let range = build_range([from_height, to_height], [from_time, to_time])?;
        self.start_page_read(py, address, cursor, limit, |client, address, cursor| async move {
            client.get_account_history_in_range(address, range, cursor, limit).await
        })
    }

    /// `get_account_history` for the ends of the account's orders.
    ///
    /// `limit` counts each market and block with a fill or an end, so a page can have more entries, or none.
    #[pyo3(signature = (address, *, cursor=None, limit=100, from_height=None, to_height=None, from_time=None, to_time=None))]
    #[expect(clippy::too_many_arguments, reason = "keyword arguments")]
    fn get_order_history(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        cursor: Option<&Bound<'_, PyAny>>,
        limit: u32,
        from_height: Option<u64>,
        to_height: Option<u64>,
        from_time: Option<&Bound<'_, PyAny>>,
        to_time: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Call> {
        let range = build_range([from_height, to_height], [from_time, to_time])?;
        self.start_page_read(py, address, cursor, limit, |client, address, cursor| async move {
            client.get_order_history_in_range(address, range, cursor, limit).await
        })
    }

    /// Return the last height whose block time is at most `time`, or 0. An integer is Unix microseconds.
    ///
    /// For a past time it waits until a block makes the result final, or else warns. A future one gives the latest height.
    fn get_height_at_time(&self, py: Python<'_>, time: &Bound<'_, PyAny>) -> PyResult<Call> {
        let time = convert_time("time", time)?;
        self.start_read(py, async move |client| {
            client.get_height_at_time(time).await.map(|answer| answer.value)
        })
    }

    /// Stream every block from `from_height` on, or else after the latest block.
    #[pyo3(signature = (*, from_height=None))]
    fn subscribe_blocks(&self, py: Python<'_>, from_height: Option<u64>) -> PyResult<Call> {
        self.start_stream(py, async move |client| client.subscribe_blocks(from_height.map(Height)).await)
    }

    /// Stream what every block pays to the fee account. Blocks before rules version 5 state no income.
    #[pyo3(signature = (*, from_height=None))]
    fn subscribe_fees(&self, py: Python<'_>, from_height: Option<u64>) -> PyResult<Call> {
        self.start_stream(py, async move |client| client.subscribe_fees(from_height.map(Height)).await)
    }

    /// Stream the best `depth` levels of each side: a snapshot, and then the book after every block.
    #[pyo3(signature = (market, *, depth=20))]
    fn subscribe_book(&self, py: Python<'_>, market: u16, depth: u32) -> PyResult<Call> {
        self.start_stream(py, async move |client| {
            Ok(BookSource { stream: client.subscribe_book(market).await?, depth })
        })
    }

    /// Stream the changed price levels of every block, with a proof that none is missing.
    #[pyo3(signature = (market, *, from_height=None))]
    fn subscribe_book_changes(
        &self,
        py: Python<'_>,
        market: u16,
        from_height: Option<u64>,
    ) -> PyResult<Call> {
        self.start_stream(py, async move |client| {
            client.subscribe_book_changes(market, from_height.map(Height)).await
        })
    }

    /// Stream the trades of every block, with a proof that none is missing.
    #[pyo3(signature = (market, *, from_height=None))]
    fn subscribe_market_fills(
        &self,
        py: Python<'_>,
        market: u16,
        from_height: Option<u64>,
    ) -> PyResult<Call> {
        self.start_stream(py, async move |client| {
            client.subscribe_market_fills(market, from_height.map(Height)).await
        })
    }

    /// Stream the account's trades in all markets, with a proof that none is missing.
    #[pyo3(signature = (address, *, from_height=None))]
    fn subscribe_account_fills(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        from_height: Option<u64>,
    ) -> PyResult<Call> {
        let address = convert_argument("address", address)?;
        self.start_stream(py, async move |client| {
            client.subscribe_account_fills(address, from_height.map(Height)).await
        })
    }

    /// Stream the end of each order of the account, with its reason and a proof that none is missing.
    #[pyo3(signature = (address, *, from_height=None))]
    fn subscribe_order_ends(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        from_height: Option<u64>,
    ) -> PyResult<Call> {
        let address = convert_argument("address", address)?;
        self.start_stream(py, async move |client| {
            client.subscribe_order_ends(address, from_height.map(Height)).await
        })
    }

    /// Stream the new entries of the account's history, with a proof that none is missing.
    #[pyo3(signature = (address, *, from_height=None))]
    fn subscribe_confirmations(
        &self,
        py: Python<'_>,
        address: &Bound<'_, PyAny>,
        from_height: Option<u64>,
    ) -> PyResult<Call> {
        let address = convert_argument("address", address)?;
        self.start_stream(py, async move |client| {
            client.subscribe_confirmations(address, from_height.map(Height)).await
        })
    }
}
