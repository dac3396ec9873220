//! The keys of the transactions that scenarios and `fill` send beside the load.

use std::sync::Arc;

use anyhow::{Context, Result};
use jonquil_types::testing::{derive_account_key, parse_network_seed};
use jonquil_types::{Genesis, SigningKey};
use jonquil_workload::FILLER_ACCOUNTS;
use rand::seq::IndexedRandom;

#[derive(Clone, Default)]
pub struct Signers {
    /// The list is empty on a chain without a fee.
    funded_keys: Arc<[SigningKey]>,
}

impl Signers {
    pub fn new(genesis: &Genesis, fee: u64) -> Result<Self> {
        if fee == 0 {
            return Ok(Self::default());
        }
        let seed = parse_network_seed(&genesis.chain_name).with_context(|| {
            format!(
                "--fee needs the funded accounts of a test network, and chain_name is {:?}",
                genesis.chain_name
            )
        })?;
        Ok(Self { funded_keys: FILLER_ACCOUNTS.map(|index| derive_account_key(seed, index)).collect() })
    }

    /// Returns a funded key if the chain has a fee, and otherwise a new one.
    pub fn choose_key(&self) -> SigningKey {
        self.funded_keys.choose(&mut rand::rng()).cloned().unwrap_or_else(SigningKey::generate_random)
    }
}
