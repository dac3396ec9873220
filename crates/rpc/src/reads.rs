//! The methods that read committed state, history and telemetry.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::limits::MAX_KNOWN_HEIGHTS;
use jonquil_api::{
    BlockDetail, BlockResult, Encoded, ErrorKind, EvidenceResult, GetAccountParameters, GetBlockParameters,
    GetBlockTimelinesParameters, GetOpenOrdersParameters, GetOrderBookParameters, GetParametersParameters,
    GetTransactionParameters, NodeStatus, RpcError, StateResult, TransactionResult, TransactionStatus,
};
use jonquil_exchange::{
    Account, AccountQuery, AllOpenOrdersQuery, MarketId, OpenOrders, OpenOrdersQuery, OrderBook,
    OrderBookQuery, Parameters, ParametersQuery, Query, TradeKeys, TradeKeysQuery,
};
use jonquil_types::{BlockTimeline, Evidence, Height, Timestamp};
use tokio::time::Instant;

use crate::connection::Connection;
use crate::limits::HEIGHT_WAIT_TIMEOUT;
use crate::memory::Json;
use crate::receipts::build_summary;
use crate::service::{Service, report_disk_error};
use crate::submission::build_confirmed_result;

/// A commit reaches the block log a few milliseconds after it reaches the state.
const BLOCK_LOG_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Repeats `read` for a short time while the block log lacks a committed height.
pub async fn wait_for_block_log<T, F: Future<Output = Result<T, RpcError>>>(
    read: impl Fn() -> F,
) -> Result<T, RpcError> {
    let deadline = Instant::now() + HEIGHT_WAIT_TIMEOUT;
    loop {
        match read().await {
            Err(error) if error.kind == ErrorKind::NodeBehind && Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(BLOCK_LOG_POLL_INTERVAL).await;
    }
}

impl Service {
    /// Checks what every read has in common, and returns the height that the node has reached.
    pub async fn begin_read(&self, min_height: Height, known_heights: &[Height]) -> Result<Height, RpcError> {
        if known_heights.len() > MAX_KNOWN_HEIGHTS {
            let message = format!("knownHeights has more than {MAX_KNOWN_HEIGHTS} elements");
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        self.shedder.admit_read()?;
        self.wait_for_height(min_height).await
    }

    /// Holds the state lock only to copy the proofs; they are encoded outside it.
    pub async fn answer_query<Q: Query>(
        &self,
        query: Q,
        min_height: Height,
        known_heights: &[Height],
        proof_only: bool,
    ) -> Result<StateResult<Q::Answer>, RpcError> {
        self.begin_read(min_height, known_heights).await?;
        self.check_recency()?;
        let mut answer = None;
        self.backend.visit_state(&mut |state, certified| {
            let height = certified.header.height;
            let certified = (!known_heights.contains(&height)).then(|| certified.clone());
            answer = Some((
                height,
                certified,
                query.prove_answer(state),
                (!proof_only).then(|| query.read_state(state)),
            ));
        });
        let (height, certified, proofs, value) =
            answer.ok_or_else(|| ErrorKind::NodeBehind.with_message("this node has no certified state"))?;
        Ok(StateResult {
            height,
            value: value.transpose().map_err(|error| ErrorKind::InternalError.with_message(error))?,
            certified_header: certified.as_ref().map(Encoded::from_value),
            proof: Encoded::from_value(&proofs),
        })
    }

    pub async fn get_account(
        self: Arc<Self>,
        parameters: GetAccountParameters,
    ) -> Result<StateResult<Account>, RpcError> {
        let GetAccountParameters { address, proof_only, min_height, known_heights } = parameters;
        self.answer_query(AccountQuery { address }, min_height, &known_heights, proof_only).await
    }

    pub async fn get_trade_keys(
        self: Arc<Self>,
        parameters: GetAccountParameters,
    ) -> Result<StateResult<TradeKeys>, RpcError> {
        let GetAccountParameters { address, proof_only, min_height, known_heights } = parameters;
        self.answer_query(TradeKeysQuery { address }, min_height, &known_heights, proof_only).await
    }

    pub async fn get_parameters(
        self: Arc<Self>,
        GetParametersParameters { proof_only, min_height, known_heights }: GetParametersParameters,
    ) -> Result<StateResult<Parameters>, RpcError> {
        self.answer_query(ParametersQuery, min_height, &known_heights, proof_only).await
    }

    pub fn check_market(&self, market: MarketId) -> Result<(), RpcError> {
        if self.market_count.get().is_none() {
            self.backend.visit_state(&mut |state, _| {
                if let Ok(parameters) = ParametersQuery.read_state(state) {
                    self.market_count.get_or_init(|| parameters.market_count);
                }
            });
        }
        match self.market_count.get() {
            Some(&market_count) if market < market_count => Ok(()),
            Some(market_count) => Err(ErrorKind::InvalidParams.with_message(format!(
                "market {market} does not exist: expected a market below {market_count}"
            ))),
            None => Err(ErrorKind::NodeBehind.with_message("this node has no certified state")),
        }
    }

    pub async fn get_order_book(
        self: Arc<Self>,
        parameters: GetOrderBookParameters,
    ) -> Result<StateResult<OrderBook>, RpcError> {
        let GetOrderBookParameters { market, depth, proof_only, min_height, known_heights } = parameters;
        let result = self
            .answer_query(OrderBookQuery { market, depth }, min_height, &known_heights, proof_only)
            .await?;
        self.check_market(market).map(|()| result)
    }

    pub async fn get_open_orders(
        self: Arc<Self>,
        parameters: GetOpenOrdersParameters,
    ) -> Result<StateResult<OpenOrders>, RpcError> {
        let GetOpenOrdersParameters {
            address,
            after_order_id,
            all,
            limit,
            proof_only,
            min_height,
            known_heights,
        } = parameters;
        let query = OpenOrdersQuery { address, after_order_id, limit };
        if !all {
            return self.answer_query(query, min_height, &known_heights, proof_only).await;
        }
        self.wait_for_height(min_height).await?;
        let answer = self.answer_query(AllOpenOrdersQuery(query), min_height, &known_heights, proof_only);
        self.shedder.run_unbounded_read(answer).await
    }

    pub async fn get_transaction(
        self: Arc<Self>,
        GetTransactionParameters { id, valid_from, min_height, known_heights }: GetTransactionParameters,
        connection: Arc<Connection>,
    ) -> Result<TransactionResult, RpcError> {
        let height = self.begin_read(min_height, &known_heights).await?;
        // The tracker is read first, because a commit enters the index before it leaves the tracker.
        // It knows only the dispatched blocks, and a restored snapshot moves `height` past them.
        let is_tracked = height <= *self.dispatched_height.borrow();
        let status = if is_tracked { self.tracker.get_status(&id) } else { TransactionStatus::Unknown };
        let earliest_height = self.get_earliest_height();
        match self.find_inclusions(vec![id], height).await.remove(0) {
            Ok(Some(inclusion)) => {
                let needs_header = !known_heights.contains(&inclusion.0.summary.height);
                return Ok(build_confirmed_result(
                    &inclusion,
                    height,
                    needs_header,
                    connection.get_options().has_outcomes,
                ));
            }
            // Only an acceptance by the own engine rules out a commit without the index.
            Err(error) if status != TransactionStatus::Pending || self.backend.is_forwarding() => {
                return Err(error);
            }
            _ => self.check_recency()?,
        }
        if status == TransactionStatus::Unknown {
            self.read_history_start(earliest_height).await?.check_window(valid_from)?;
        }
        Ok(TransactionResult { id, status, height, confirmation: None, was_pending: false })
    }

    pub async fn get_block(
        self: Arc<Self>,
        GetBlockParameters { height, detail, min_height, known_heights }: GetBlockParameters,
        connection: Arc<Connection>,
    ) -> Result<Json, RpcError> {
        if height == Some(Height(0)) {
            return Err(
                ErrorKind::InvalidParams.with_message("height 0 is the genesis state, which has no block")
            );
        }
        let latest_height =
            self.begin_read(min_height.max(height.unwrap_or_default()), &known_heights).await?;
        let height = height.map_or_else(|| self.check_recency().map(|()| latest_height), Ok)?;
        let (is_header_known, has_outcomes) =
            (known_heights.contains(&height), connection.get_options().has_outcomes);
        let encode_result = move |service: &Self, mut result: BlockResult| {
            result.certified_header.take_if(|_| is_header_known);
            service.memory.encode_json(&result)
        };
        let read = move |service: &Self| {
            encode_result(service, service.read_block_result(height, detail, has_outcomes)?)
        };
        let read = wait_for_block_log(|| self.read_disk(read));
        match (detail, self.get_cached_block(height).map(|block| block.summary.clone())) {
            (BlockDetail::Header, Some(summary)) => encode_result(&self, summary),
            (BlockDetail::Header, None) => read.await,
            _ => connection.run_bulk_read(read).await,
        }
    }

    /// Blocks the thread.
    fn read_block_result(
        &self,
        height: Height,
        detail: BlockDetail,
        has_outcomes: bool,
    ) -> Result<BlockResult, RpcError> {
        match detail {
            BlockDetail::Header => self.read_summary(height),
            BlockDetail::TransactionIds => {
                let block = self.load_block(height)?;
                Ok(BlockResult { transaction_ids: Some(block.ids.clone()), ..block.summary.clone() })
            }
            BlockDetail::Full => {
                let block = self.load_block(height)?;
                let contents = Encoded::from_contents(&block.block, &block.output.receipts);
                let outcomes = if has_outcomes { block.list_outcomes() } else { None };
                Ok(BlockResult { contents: Some(contents), outcomes, ..block.summary.clone() })
            }
        }
    }

    pub fn read_summary(&self, height: Height) -> Result<BlockResult, RpcError> {
        let mut certified = self.backend.read_certified_header(height).map_err(report_disk_error)?;
        if certified.is_none() {
            // The block log has no output for the height of a restored snapshot.
            self.backend.visit_state(&mut |_, latest| {
                certified = (latest.header.height == height).then(|| latest.clone());
            });
        }
        match certified {
            Some(certified) => Ok(build_summary(&certified)),
            None => self.load_block(height).map(|block| block.summary.clone()),
        }
    }

    /// Answers in every phase.
    pub fn get_status(&self) -> NodeStatus {
        let (cpu_seconds, peak_rss_bytes) = crate::process::read_resource_usage();
        let mut engine = self.backend.get_status();
        self.quotas.add_counters(&mut engine.counters);
        self.memory.add_counters(&mut engine.counters);
        engine.counters.insert("rpc_shed_reads".into(), self.shedder.get_refused_count());
        let (validator_index, history) =
            (self.backend.get_validator_index(), self.backend.get_validator_history());
        // A set change can add this node or change its region while it runs.
        let validators = history.get_latest().validators.as_slice();
        let validator = validator_index.and_then(|index| validators.get(index.to_usize()));
        NodeStatus {
            engine,
            connection_count: self.quotas.get_connection_count(),
            chain_id: self.config.chain_id,
            validator_index,
            region: validator.map_or(&self.config.region, |validator| &validator.region).clone(),
            earliest_height: self.backend.get_earliest_output_height().max(self.index.get_first_height()),
            time: Timestamp::read_system_clock(),
            started_at: self.started_at,
            cpu_seconds,
            peak_rss_bytes,
        }
    }

    pub fn get_block_timelines(&self, parameters: &GetBlockTimelinesParameters) -> Vec<BlockTimeline> {
        self.timelines
            .lock()
            .iter()
            .filter(|timeline| timeline.height >= parameters.from_height)
            .cloned()
            .collect()
    }

    pub async fn get_evidence(self: Arc<Self>) -> Result<Vec<EvidenceResult>, RpcError> {
        let evidence =
            self.read_disk(|service| service.backend.list_evidence().map_err(report_disk_error)).await?;
        let build_result = |evidence: &Evidence| EvidenceResult {
            validator: evidence.first.signer,
            height: evidence.first.vote.height,
            round: evidence.first.vote.round,
            votes: Encoded::from_value(evidence),
        };
        Ok(evidence.iter().map(build_result).collect())
    }
}
