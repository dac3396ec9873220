//! Verified reads with failover, and the unverified telemetry calls.

use jonquil_api::{
    BlockDetail, ErrorKind, EvidenceResult, GetAccountParameters, GetBlockParameters,
    GetBlockTimelinesParameters, GetOpenOrdersParameters, GetOrderBookParameters, GetTransactionParameters,
    NodeStatus, StateResult, TransactionResult, methods,
};
use jonquil_exchange::{
    Account, AccountQuery, MarketId, OpenOrders, OpenOrdersQuery, OrderBook, OrderBookQuery, OrderId, Query,
    TradeKeys, TradeKeysQuery,
};
use jonquil_types::{Address, BlockTimeline, Evidence, Height, Timestamp, TransactionId};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::verification::check_min_height;
use crate::{Client, ClientError, TransactionLookup, VerificationError, Verified, VerifiedBlock};

impl Client {
    /// Asks one node after another until `verify` accepts an answer. `Ok(None)` from `verify` means
    /// that the answer is valid, but that another node may have a better one.
    pub(crate) async fn try_endpoints<R: DeserializeOwned, T>(
        &self,
        method: &str,
        parameters: impl Serialize + Send + Sync,
        mut verify: impl FnMut(R) -> Result<Option<T>, VerificationError>,
    ) -> Result<T, ClientError> {
        let (mut tried, mut attempt_count, mut failure) = (Vec::new(), 0, None);
        while attempt_count < self.context.config.max_read_attempt_count.max(1)
            && let Some(index) = self.select_endpoint(&tried)
        {
            tried.push(index);
            let endpoint = &self.endpoints[index];
            let result = loop {
                let epoch = self.get_verifier().get_epoch();
                let error = match endpoint.call_method(method, &parameters).await.map(&mut verify) {
                    Ok(Ok(value)) => break Ok(value),
                    Ok(Err(error)) => error,
                    Err(error) => break Err(error),
                };
                if let Err(error) = endpoint.follow_changes(epoch, error).await {
                    break Err(error);
                }
            };
            // The only node with an old block may be anywhere in the list.
            let is_uncounted = |error: &ClientError| {
                matches!(error, ClientError::Unreachable { .. })
                    || error.get_rpc_error().is_some_and(|error| error.kind == ErrorKind::HistoryPruned)
            };
            attempt_count += usize::from(!result.as_ref().is_err_and(is_uncounted));
            match result {
                Ok(Some(value)) => return Ok(value),
                Ok(None) => {}
                Err(error) if error.is_fork() => return Err(error),
                Err(error) => failure = Some(error.select_informative(failure)),
            }
        }
        Err(failure.unwrap_or(ClientError::NoEndpoints))
    }

    /// `build_parameters` takes `minHeight` and `knownHeights`.
    pub(crate) async fn read_state<Q: Query, P: Serialize + Send + Sync>(
        &self,
        method: &str,
        query: Q,
        build_parameters: impl Fn(Height, Vec<Height>) -> P,
    ) -> Result<Verified<Q::Answer>, ClientError> {
        let (verifier, query) = (self.get_verifier(), &query);
        let read = |client: Self| {
            let min_height = client.get_min_height();
            let parameters = build_parameters(min_height, verifier.get_known_heights());
            let verify = move |result: StateResult<IgnoredAny>| {
                verifier.verify_state(query, min_height, &result).map(Some)
            };
            async move { client.try_endpoints(method, parameters, verify).await }
        };
        let verified = self.read_recent(read, |verified| &verified.header).await?;
        self.raise_highest_height(verified.get_height());
        Ok(verified)
    }

    async fn read_account_state<Q: Query>(
        &self,
        method: &str,
        address: Address,
        query: Q,
    ) -> Result<Verified<Q::Answer>, ClientError> {
        let build_parameters = |min_height, known_heights| GetAccountParameters {
            address,
            proof_only: true,
            min_height,
            known_heights,
        };
        self.read_state(method, query, build_parameters).await
    }

    /// An account that does not exist has no balances, and that is proven too.
    pub async fn get_account(&self, address: Address) -> Result<Verified<Account>, ClientError> {
        self.read_account_state(methods::GET_ACCOUNT, address, AccountQuery { address }).await
    }

    /// Returns every key that can trade for `address`.
    pub async fn get_trade_keys(&self, address: Address) -> Result<Verified<TradeKeys>, ClientError> {
        self.read_account_state(methods::GET_TRADE_KEYS, address, TradeKeysQuery { address }).await
    }

    /// Returns the best `depth` price levels of each side.
    pub async fn get_order_book(
        &self,
        market: MarketId,
        depth: u32,
    ) -> Result<Verified<OrderBook>, ClientError> {
        let build_parameters = |min_height, known_heights| GetOrderBookParameters {
            market,
            depth,
            proof_only: true,
            min_height,
            known_heights,
        };
        let result = self
            .read_state(methods::GET_ORDER_BOOK, OrderBookQuery { market, depth }, build_parameters)
            .await;
        let may_be_unknown = match &result {
            Ok(book) => book.value.bids.is_empty() && book.value.asks.is_empty(),
            Err(error) => error.get_rpc_error().is_some_and(|error| error.kind == ErrorKind::InvalidParams),
        };
        if may_be_unknown {
            Box::pin(self.check_market(market)).await?;
        }
        result
    }

    /// Returns up to `limit` open orders with IDs above `after_order_id`, in ascending order.
    pub async fn get_open_orders(
        &self,
        address: Address,
        after_order_id: Option<OrderId>,
        limit: u32,
    ) -> Result<Verified<OpenOrders>, ClientError> {
        let build_parameters = |min_height, known_heights| GetOpenOrdersParameters {
            address,
            after_order_id,
            limit,
            proof_only: true,
            min_height,
            known_heights,
        };
        self.read_state(
            methods::GET_OPEN_ORDERS,
            OpenOrdersQuery { address, after_order_id, limit },
            build_parameters,
        )
        .await
    }

    /// Asks further nodes while none proves a confirmation, since nothing else can be proven. Fails with
    /// `HistoryPruned` if each of them lacks blocks that may include the transaction.
    pub async fn get_transaction(&self, id: TransactionId) -> Result<TransactionLookup, ClientError> {
        let (verifier, min_height) = (self.get_verifier(), self.get_min_height());
        let parameters = GetTransactionParameters {
            id,
            valid_from: Timestamp(0),
            min_height,
            known_heights: verifier.get_known_heights(),
        };
        let mut claim = None;
        let verify = |result: TransactionResult| match verifier.verify_transaction(id, &result)? {
            TransactionLookup::Confirmed(confirmation) => Ok(Some(confirmation)),
            lookup => {
                check_min_height(result.height, min_height)?;
                if matches!(claim, None | Some(TransactionLookup::Unknown)) {
                    claim = Some(lookup);
                }
                Ok(None)
            }
        };
        match self.try_endpoints(methods::GET_TRANSACTION, parameters, verify).await {
            Ok(confirmation) => {
                self.raise_highest_height(confirmation.get_height());
                Ok(TransactionLookup::Confirmed(confirmation))
            }
            Err(error) => claim.ok_or(error),
        }
    }

    /// Returns the block at `height`, or else the latest block.
    pub async fn get_block(
        &self,
        height: Option<Height>,
        detail: BlockDetail,
    ) -> Result<VerifiedBlock, ClientError> {
        let fetch = |client: Self| async move { client.fetch_block(height, detail).await };
        let block = match height {
            Some(_) => self.fetch_block(height, detail).await?,
            None => self.read_recent(fetch, |block| &block.header).await?,
        };
        self.raise_highest_height(block.header.get_height());
        Ok(block)
    }

    pub(crate) async fn fetch_block(
        &self,
        height: Option<Height>,
        detail: BlockDetail,
    ) -> Result<VerifiedBlock, ClientError> {
        // A block never changes, so a node that is behind may serve any that it has.
        let min_height = height.unwrap_or_else(|| self.get_min_height());
        let parameters = GetBlockParameters { height, detail, min_height, known_heights: Vec::new() };
        let verify = |result| self.get_verifier().verify_block(height, min_height, detail, result).map(Some);
        self.try_endpoints(methods::GET_BLOCK, parameters, verify).await
    }

    /// Not verified: the answer as the node gave it, for a caller that audits the node's own certificate.
    pub async fn fetch_unverified_block(
        &self,
        height: Height,
        detail: BlockDetail,
    ) -> Result<jonquil_api::BlockResult, ClientError> {
        let parameters = GetBlockParameters {
            height: Some(height),
            detail,
            min_height: height,
            known_heights: Vec::new(),
        };
        self.try_endpoints(methods::GET_BLOCK, parameters, |result| Ok(Some(result))).await
    }

    /// Not verified: what the first node that answers says about itself.
    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        self.try_endpoints(methods::GET_STATUS, [(); 0], |status| Ok(Some(status))).await
    }

    /// Not verified: the timelines that the first node that answers still has, from `from_height` on.
    pub async fn get_block_timelines(&self, from_height: Height) -> Result<Vec<BlockTimeline>, ClientError> {
        let parameters = GetBlockTimelinesParameters { from_height };
        self.try_endpoints(methods::GET_BLOCK_TIMELINES, parameters, |timelines| Ok(Some(timelines))).await
    }

    /// Returns the conflicting votes that one node has stored. Each pair is verified.
    pub async fn get_evidence(&self) -> Result<Vec<Evidence>, ClientError> {
        let verify = |results: Vec<EvidenceResult>| {
            let verified = results.iter().map(|result| self.get_verifier().verify_evidence(result));
            verified.collect::<Result<_, _>>().map(Some)
        };
        self.try_endpoints(methods::GET_EVIDENCE, [(); 0], verify).await
    }
}
