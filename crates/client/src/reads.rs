//! Verified reads with failover, and the unverified telemetry calls.

use jonquil_api::locks::Mutex;
use jonquil_api::{
    BlockDetail, ErrorKind, EvidenceResult, GetAccountParameters, GetAllowanceParameters, GetBlockParameters,
    GetBlockTimelinesParameters, GetOpenOrdersParameters, GetOrderBookParameters, GetTransactionParameters,
    LookupResult, NodeStatus, StateResult, methods,
};
use jonquil_exchange::{
    Account, AccountQuery, AllOpenOrdersQuery, Allowance, AllowanceQuery, CancelDeadline,
    CancelDeadlineQuery, MAX_QUERY_LIMIT, MarketId, OpenOrders, OpenOrdersQuery, OrderBook, OrderBookQuery,
    OrderId, Query, TradeKeys, TradeKeysQuery,
};
use jonquil_types::{Address, BlockTimeline, Evidence, Height, LinkStatus, Timestamp, TransactionId};
use serde::Serialize;
use serde::de::IgnoredAny;

use crate::connection::Purpose;
use crate::details::LookupAnswer;
use crate::verification::check_min_height;
use crate::{
    Client, ClientError, TransactionDetails, TransactionLookup, VerificationError, Verified, VerifiedBlock,
};

impl Client {
    /// `build_parameters` takes `minHeight` and `knownHeights`.
    pub(crate) async fn read_state<Q: Query, P: Serialize + Send + Sync>(
        &self,
        method: &'static str,
        query: Q,
        build_parameters: impl Fn(Height, Vec<Height>) -> P,
    ) -> Result<Verified<Q::Answer>, ClientError> {
        let (verifier, query) = (self.get_verifier(), &query);
        let build_parameters = &|min_height| build_parameters(min_height, verifier.get_known_heights());
        let verify = |min_height, result: StateResult<IgnoredAny>| {
            verifier.verify_state(query, min_height, &result).map(Some)
        };
        let read = |client: Self| async move {
            client.try_current_endpoints(method, build_parameters, verify).await
        };
        let verified = self.read_recent(read, |verified| &verified.header).await?;
        self.raise_highest_height(verified.get_height());
        Ok(verified)
    }

    async fn read_account_state<Q: Query>(
        &self,
        method: &'static str,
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

    /// Returns what `sponsor` has granted to `address`.
    pub async fn get_allowance(
        &self,
        address: Address,
        sponsor: Address,
    ) -> Result<Verified<Option<Allowance>>, ClientError> {
        let build_parameters = |min_height, known_heights| GetAllowanceParameters {
            address,
            sponsor,
            proof_only: true,
            min_height,
            known_heights,
        };
        let query = AllowanceQuery { address, sponsor };
        let Verified { header, value } =
            self.read_state(methods::GET_ALLOWANCE, query, build_parameters).await?;
        Ok(Verified { header, value: value.allowance })
    }

    /// Returns the deadline of the last [`ScheduleCancel`](jonquil_exchange::Operation::ScheduleCancel) of `address`.
    pub async fn get_cancel_deadline(
        &self,
        address: Address,
    ) -> Result<Verified<CancelDeadline>, ClientError> {
        self.read_account_state(methods::GET_CANCEL_DEADLINE, address, CancelDeadlineQuery { address }).await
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
        let read_book =
            || self.read_state(methods::GET_ORDER_BOOK, OrderBookQuery { market, depth }, build_parameters);
        let is_denial =
            |error: &ClientError| error.get_rpc_error().is_some_and(|it| it.kind == ErrorKind::InvalidParams);
        match read_book().await {
            Ok(book) if book.value.bids.is_empty() && book.value.asks.is_empty() => {
                Box::pin(self.check_market(market)).await.map(|()| book)
            }
            // The error may be that of one faulty endpoint, whatever the others answered.
            Err(error @ ClientError::Rpc { .. }) => match Box::pin(self.check_market(market)).await {
                Err(unknown @ ClientError::UnknownMarket { .. }) => Err(unknown),
                // A denial has no proof, and may come from a node that lacked the block that listed the market.
                Ok(()) if is_denial(&error) => Box::pin(read_book()).await,
                Err(check_error) if is_denial(&error) => Err(check_error),
                _ => Err(error),
            },
            result => result,
        }
    }

    /// Returns up to `limit` open orders with IDs above `after_order_id`, in ascending order, all of one
    /// height. `u32::MAX` gives the whole list; the results of several calls may list an order and its replacement.
    pub async fn get_open_orders(
        &self,
        address: Address,
        after_order_id: Option<OrderId>,
        limit: u32,
    ) -> Result<Verified<OpenOrders>, ClientError> {
        let build_parameters = |all| {
            move |min_height, known_heights| GetOpenOrdersParameters {
                address,
                after_order_id,
                all,
                limit,
                proof_only: true,
                min_height,
                known_heights,
            }
        };
        let (method, query) = (methods::GET_OPEN_ORDERS, OpenOrdersQuery { address, after_order_id, limit });
        let page = self.read_state(method, query, build_parameters(false)).await?;
        if !page.value.has_more || limit <= MAX_QUERY_LIMIT {
            return Ok(page);
        }
        let client = self.with_required_height(page.get_height()).with_purpose(Purpose::Bulk);
        let mut answer = client.read_state(method, AllOpenOrdersQuery(query), build_parameters(true)).await?;
        answer.value.has_more = answer.value.orders.len() > limit as usize;
        answer.value.orders.truncate(limit as usize);
        Ok(answer)
    }

    /// Asks further nodes while none proves a confirmation, since nothing else can be proven. Fails with
    /// `HistoryPruned` if each of them lacks blocks that may include the transaction.
    pub async fn get_transaction(&self, id: TransactionId) -> Result<TransactionLookup, ClientError> {
        self.search_transaction(id, Timestamp(0)).await
    }

    /// [`Self::get_transaction`] with the signer, the payload and the charges. Pass the transaction's `valid_from` if it
    /// is known: a node then needs and searches only the blocks from that time on.
    pub async fn get_transaction_details(
        &self,
        id: TransactionId,
        valid_from: Option<Timestamp>,
    ) -> Result<TransactionLookup<TransactionDetails>, ClientError> {
        self.search_transaction(id, valid_from.unwrap_or_default()).await
    }

    async fn search_transaction<T: LookupAnswer>(
        &self,
        id: TransactionId,
        valid_from: Timestamp,
    ) -> Result<TransactionLookup<T>, ClientError> {
        let (lookup, height) = self.look_up_transaction(id, valid_from, false).await?;
        if matches!(lookup, TransactionLookup::Confirmed(_)) || self.route.order.len() == 1 {
            return Ok(lookup);
        }
        // A claim has no header that would show that its nodes are cut off.
        match Box::pin(self.get_block(None, BlockDetail::Header)).await.map(|block| block.header.get_height())
        {
            Ok(latest_height) if latest_height > height => Ok(self
                .with_required_height(latest_height)
                .look_up_transaction(id, valid_from, false)
                .await?
                .0),
            _ => Ok(lookup),
        }
    }

    /// Also returns the highest height that a node claimed. With `is_listed`, a block up to the minimum height is known
    /// to include the transaction, so that any answer but its confirmation is false.
    pub(crate) async fn look_up_transaction<T: LookupAnswer>(
        &self,
        id: TransactionId,
        valid_from: Timestamp,
        is_listed: bool,
    ) -> Result<(TransactionLookup<T>, Height), ClientError> {
        let verifier = self.get_verifier();
        let build_parameters = |min_height| GetTransactionParameters {
            id,
            valid_from,
            min_height,
            known_heights: verifier.get_known_heights(),
        };
        let claims = Mutex::new(Vec::new());
        let verify = |min_height, answer: LookupResult| match T::verify_lookup(verifier, id, &answer)? {
            TransactionLookup::Confirmed(confirmation) => Ok(Some(confirmation)),
            _ if is_listed => Err(VerificationError::MissingMember("confirmation")),
            lookup => {
                check_min_height(answer.result.height, min_height)?;
                claims.lock().push((lookup, answer.result.height));
                Ok(None)
            }
        };
        match self.try_current_endpoints(methods::GET_TRANSACTION, &build_parameters, &verify).await {
            Ok(confirmation) => {
                let height = confirmation.get_confirmation().get_height();
                self.raise_highest_height(height);
                Ok((TransactionLookup::Confirmed(confirmation), height))
            }
            Err(error) if error.is_fork() => Err(error),
            Err(error) => {
                let (lookups, heights): (Vec<_>, Vec<_>) = claims.into_inner().into_iter().unzip();
                let lookup = lookups.into_iter().find(|lookup| !matches!(lookup, TransactionLookup::Unknown));
                Ok((lookup.unwrap_or(TransactionLookup::Unknown), heights.into_iter().max().ok_or(error)?))
            }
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

    pub(crate) fn with_block_detail(&self, detail: BlockDetail) -> Self {
        self.with_purpose(if detail == BlockDetail::Header { Purpose::Interactive } else { Purpose::Bulk })
    }

    async fn fetch_block(
        &self,
        height: Option<Height>,
        detail: BlockDetail,
    ) -> Result<VerifiedBlock, ClientError> {
        // A block never changes, so a node that is behind may serve any that it has.
        let client = height.map_or_else(|| self.clone(), |height| self.with_min_height(height));
        let build_parameters =
            |min_height| GetBlockParameters { height, detail, min_height, known_heights: Vec::new() };
        let verify = |min_height, result| {
            self.get_verifier().verify_block(height, min_height, detail, result).map(Some)
        };
        client
            .with_block_detail(detail)
            .try_current_endpoints(methods::GET_BLOCK, build_parameters, verify)
            .await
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
        self.with_block_detail(detail)
            .try_endpoints(methods::GET_BLOCK, parameters, |result| Ok(Some(result)))
            .await
    }

    /// Not verified: what the first node that answers says about itself.
    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        self.try_endpoints(methods::GET_STATUS, [(); 0], |status| Ok(Some(status))).await
    }

    /// Not verified: the links of the first node that answers to the other validators.
    pub async fn get_links(&self) -> Result<Vec<LinkStatus>, ClientError> {
        self.try_endpoints(methods::GET_LINKS, [(); 0], |links| Ok(Some(links))).await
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
