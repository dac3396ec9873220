//! Decides whether a market exists from the certified parameters of the chain.
//!
//! An unknown market has valid proofs of an empty book and of no events, and a node's error proves nothing.

use jonquil_api::{GetParametersParameters, methods};
use jonquil_exchange::{MarketId, Parameters, ParametersQuery};

use crate::{Client, ClientError, Verified};

impl Client {
    /// Returns the counts of assets and markets, and the fee.
    pub async fn get_parameters(&self) -> Result<Verified<Parameters>, ClientError> {
        let build_parameters = |min_height, known_heights| GetParametersParameters {
            proof_only: true,
            min_height,
            known_heights,
        };
        self.read_state(methods::GET_PARAMETERS, ParametersQuery, build_parameters).await
    }

    /// Only the first call asks a node, because the markets of a chain never change.
    pub(crate) async fn check_market(&self, market: MarketId) -> Result<(), ClientError> {
        let cache = &self.context.chain.market_count;
        let market_count = match cache.get() {
            Some(market_count) => *market_count,
            None => self.get_parameters().await?.value.market_count,
        };
        cache.get_or_init(|| market_count);
        if market < market_count { Ok(()) } else { Err(ClientError::UnknownMarket { market, market_count }) }
    }
}
