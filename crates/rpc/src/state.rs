//! The methods that read and prove the committed state.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::limits::MAX_KNOWN_HEIGHTS;
use jonquil_api::{
    DetachedHeader, Encoded, ErrorKind, GetAccountParameters, GetAllowanceParameters,
    GetOpenOrdersParameters, GetOrderBookParameters, GetOrderParameters, GetParametersParameters, RpcError,
    StateResult,
};
use jonquil_exchange::{
    Account, AccountQuery, AllOpenOrdersQuery, AllowanceLookup, AllowanceQuery, CancelDeadline,
    CancelDeadlineQuery, ChainParameters, ChainParametersQuery, ListHeads, ListHeadsQuery, MarketId,
    OpenOrders, OpenOrdersQuery, OrderBook, OrderBookQuery, OrderLookup, OrderQuery, Parameters,
    ParametersQuery, Query, TradeKeys, TradeKeysQuery, has_market,
};
use jonquil_state::SnapshotError;
use jonquil_types::{Address, CertifiedHeader, Height};
use parking_lot::Mutex;

use crate::Backend;
use crate::overload::ReadShedder;
use crate::tip::ChainTip;

pub struct StateReader {
    backend: Arc<dyn Backend>,
    tip: Arc<ChainTip>,
    shedder: ReadShedder,
    genesis_interval: Duration,
    /// The header of the last answer, so that the reads of one height share its encoding.
    last_header: Mutex<Option<DetachedHeader>>,
}

fn build_missing_state_error() -> RpcError {
    ErrorKind::NodeBehind.with_message("this node has no certified state")
}

impl StateReader {
    pub fn new(backend: Arc<dyn Backend>, tip: Arc<ChainTip>, genesis_interval: Duration) -> Self {
        Self {
            backend,
            tip,
            shedder: ReadShedder::default(),
            genesis_interval,
            last_header: Mutex::default(),
        }
    }

    pub fn get_shedder(&self) -> &ReadShedder {
        &self.shedder
    }

    /// Checks what every read has in common.
    pub fn admit_read(&self, known_heights: &[Height]) -> Result<(), RpcError> {
        if known_heights.len() > MAX_KNOWN_HEIGHTS {
            let message = format!("knownHeights has more than {MAX_KNOWN_HEIGHTS} elements");
            return Err(ErrorKind::InvalidParams.with_message(message));
        }
        self.shedder.admit_read()
    }

    /// Admits a read, and returns the height that the node has reached.
    pub async fn begin_read(&self, min_height: Height, known_heights: &[Height]) -> Result<Height, RpcError> {
        self.admit_read(known_heights)?;
        self.tip.wait_for_height(min_height).await
    }

    async fn answer_query<Q: Query>(
        &self,
        query: Q,
        min_height: Height,
        known_heights: &[Height],
        proof_only: bool,
    ) -> Result<StateResult<Q::Answer>, RpcError> {
        self.begin_read(min_height, known_heights).await?;
        self.tip.check_recency()?;
        self.prove_query(query, known_heights, proof_only)
    }

    fn encode_header(&self, certified: &CertifiedHeader) -> Encoded<CertifiedHeader> {
        let (height, mut last_header) = (certified.header.height, self.last_header.lock());
        last_header.take_if(|header| header.height != height);
        let encode = || DetachedHeader { height, certified_header: Encoded::from_value(certified) };
        last_header.get_or_insert_with(encode).certified_header.clone()
    }

    /// Holds the state lock only to copy the proofs; they are encoded outside it.
    fn prove_query<Q: Query>(
        &self,
        query: Q,
        known_heights: &[Height],
        proof_only: bool,
    ) -> Result<StateResult<Q::Answer>, RpcError> {
        let mut answer = None;
        self.backend.visit_state(&mut |state, certified| {
            let height = certified.header.height;
            let certified = (!known_heights.contains(&height)).then(|| self.encode_header(certified));
            answer = Some((
                height,
                certified,
                query.prove_answer(state),
                (!proof_only).then(|| query.read_state(state)),
            ));
        });
        let (height, certified, proofs, value) = answer.ok_or_else(build_missing_state_error)?;
        Ok(StateResult {
            height,
            value: value.transpose().map_err(|error| ErrorKind::InternalError.with_message(error))?,
            certified_header: certified,
            proof: Encoded::from_value(&proofs),
        })
    }

    pub fn check_market(&self, market: MarketId) -> Result<(), RpcError> {
        let mut answer = None;
        self.backend.visit_state(&mut |state, _| {
            answer = has_market(state, market).ok().zip(ParametersQuery.read_state(state).ok())
        });
        match answer {
            Some((true, _)) => Ok(()),
            Some((false, Parameters { market_count, .. })) => {
                Err(ErrorKind::InvalidParams.with_message(format!(
                    "market {market} does not exist: expected a market below {market_count} that is listed"
                )))
            }
            None => Err(build_missing_state_error()),
        }
    }

    pub async fn get_account(
        &self,
        parameters: GetAccountParameters,
    ) -> Result<StateResult<Account>, RpcError> {
        let GetAccountParameters { address, proof_only, min_height, known_heights } = parameters;
        self.answer_query(AccountQuery { address }, min_height, &known_heights, proof_only).await
    }

    pub async fn get_trade_keys(
        &self,
        parameters: GetAccountParameters,
    ) -> Result<StateResult<TradeKeys>, RpcError> {
        let GetAccountParameters { address, proof_only, min_height, known_heights } = parameters;
        self.answer_query(TradeKeysQuery { address }, min_height, &known_heights, proof_only).await
    }

    pub async fn get_allowance(
        &self,
        parameters: GetAllowanceParameters,
    ) -> Result<StateResult<AllowanceLookup>, RpcError> {
        let GetAllowanceParameters { address, sponsor, proof_only, min_height, known_heights } = parameters;
        self.answer_query(AllowanceQuery { address, sponsor }, min_height, &known_heights, proof_only).await
    }

    pub async fn get_cancel_deadline(
        &self,
        parameters: GetAccountParameters,
    ) -> Result<StateResult<CancelDeadline>, RpcError> {
        let GetAccountParameters { address, proof_only, min_height, known_heights } = parameters;
        self.answer_query(CancelDeadlineQuery { address }, min_height, &known_heights, proof_only).await
    }

    pub async fn get_parameters(
        &self,
        GetParametersParameters { proof_only, min_height, known_heights }: GetParametersParameters,
    ) -> Result<StateResult<ChainParameters>, RpcError> {
        let query = ChainParametersQuery { genesis_interval: self.genesis_interval };
        self.answer_query(query, min_height, &known_heights, proof_only).await
    }

    pub async fn get_order_book(
        &self,
        parameters: GetOrderBookParameters,
    ) -> Result<StateResult<OrderBook>, RpcError> {
        let GetOrderBookParameters { market, depth, proof_only, min_height, known_heights } = parameters;
        let result = self
            .answer_query(OrderBookQuery { market, depth }, min_height, &known_heights, proof_only)
            .await?;
        self.check_market(market).map(|()| result)
    }

    pub async fn get_order(
        &self,
        parameters: GetOrderParameters,
    ) -> Result<StateResult<OrderLookup>, RpcError> {
        let GetOrderParameters { address, order_id, proof_only, min_height, known_heights } = parameters;
        self.answer_query(OrderQuery { address, order_id }, min_height, &known_heights, proof_only).await
    }

    pub async fn get_open_orders(
        &self,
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
        self.tip.wait_for_height(min_height).await?;
        let answer = async {
            self.begin_read(min_height, &known_heights).await?;
            self.tip.check_recency()?;
            self.prove_all_orders(AllOpenOrdersQuery(query), &known_heights, proof_only)
        };
        self.shedder.run_unbounded_read(answer).await
    }

    /// As [`Self::prove_query`], but takes the state lock once for each part, so that commits pass between them.
    fn prove_all_orders(
        &self,
        query: AllOpenOrdersQuery,
        known_heights: &[Height],
        proof_only: bool,
    ) -> Result<StateResult<OpenOrders>, RpcError> {
        let (mut start, range) = (None, query.get_ranges().remove(0).range);
        self.backend.visit_state(&mut |state, certified| {
            start = Some((state.begin_range_proof(range.clone()), certified.clone()));
        });
        let (mut prover, certified) = start.ok_or_else(build_missing_state_error)?;
        let prove_part = move || {
            let mut part = Err(SnapshotError::ForeignState);
            self.backend.visit_state(&mut |state, _| part = prover.prove_next_part(state));
            part.transpose()
        };
        let proofs = std::iter::from_fn(prove_part).collect::<Result<Vec<_>, _>>().map_err(|_| {
            ErrorKind::NodeBehind.with_message("this node has restored a snapshot during the read")
        })?;
        let value = (!proof_only).then(|| query.verify_answer(certified.result.state_root, &proofs));
        let height = certified.header.height;
        Ok(StateResult {
            height,
            value: value.transpose().map_err(|error| ErrorKind::InternalError.with_message(error))?,
            certified_header: (!known_heights.contains(&height)).then(|| Encoded::from_value(&certified)),
            proof: Encoded::from_value(&proofs),
        })
    }

    /// Returns the heads of `address` in the committed state, and their proof. It is never shed, and accepts an old
    /// state, so that neither an overload nor a catch-up ends a running stream.
    pub fn prove_heads(
        &self,
        address: Address,
        known_heights: &[Height],
        proof_only: bool,
    ) -> Result<(ListHeads, StateResult<ListHeads>), RpcError> {
        let mut result = self.prove_query(ListHeadsQuery { address }, known_heights, false)?;
        let heads = result.value.expect("an answer has its value unless proof_only is set");
        result.value.take_if(|_| proof_only);
        Ok((heads, result))
    }
}
