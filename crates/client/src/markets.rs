//! Decides whether a market exists from the certified parameters of the chain.
//!
//! An unknown market has valid proofs of an empty book and of no events, and a node's error proves nothing.

use jonquil_api::{GetParametersParameters, methods};
use jonquil_exchange::{ChainParameters, ChainParametersQuery, MarketId, Parameters};

use crate::{Client, ClientError, Verified};

impl Client {
    /// Returns the assets with their supplies, the markets, the fee, the state limits and the block interval.
    pub async fn get_parameters(&self) -> Result<Verified<ChainParameters>, ClientError> {
        let build_parameters = |min_height, known_heights| GetParametersParameters {
            proof_only: true,
            min_height,
            known_heights,
        };
        let query = ChainParametersQuery { genesis_interval: self.context.genesis_interval };
        self.read_state(methods::GET_PARAMETERS, query, build_parameters).await
    }

    /// Asks a node only about a market that it has not seen, because markets are never removed.
    pub(crate) async fn check_market(&self, market: MarketId) -> Result<(), ClientError> {
        let cache = &self.context.chain.markets;
        if cache.lock().contains(&market) {
            return Ok(());
        }
        let ChainParameters { base: Parameters { market_count, .. }, markets, .. } =
            self.get_parameters().await?.value;
        let mut cache = cache.lock();
        cache.extend(markets.iter().map(|it| it.market));
        if cache.contains(&market) {
            Ok(())
        } else {
            Err(ClientError::UnknownMarket { market, market_count })
        }
    }
}
