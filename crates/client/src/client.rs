//! The client handle, and the state that its clones share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use jonquil_types::{ChainId, Committee, Genesis, Hash, Height, hash_value};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::endpoint::Endpoint;
use crate::expiry::IdListCache;
use crate::recency::TipPolls;
use crate::resend_timer::ResendTimer;
use crate::retry_budget::RetryBudget;
use crate::submission::Waiters;
use crate::{ClientConfig, ClientError, Verifier};

/// The longest block interval to which `ClientConfig::resend_timeout` applies unscaled.
const REFERENCE_BLOCK_INTERVAL: Duration = Duration::from_millis(200);

/// Clones and views share connections, endpoint health and the highest verified height. Every
/// method that contacts a node must be called inside a Tokio runtime.
#[derive(Clone)]
pub struct Client {
    pub(crate) context: Arc<Context>,
    all_endpoints: Arc<[Arc<Endpoint>]>,
    /// In order of preference; never empty.
    pub(crate) endpoints: Arc<[Arc<Endpoint>]>,
    pub(crate) tip_polls: Arc<TipPolls>,
    min_height: Option<Height>,
}

pub(crate) struct Context {
    pub config: ClientConfig,
    pub chain: Arc<ChainCache>,
    pub waiters: Waiters,
    pub resend_timer: ResendTimer,
    pub retry_budget: RetryBudget,
    /// When the newest transaction was sent that was confirmed without a resend.
    pub newest_confirmed_send: Mutex<Option<Instant>>,
    highest_height: AtomicU64,
}

/// Verified facts about one chain, shared by all of its clients in the process.
pub(crate) struct ChainCache {
    pub verifier: Verifier,
    pub id_lists: IdListCache,
    pub market_count: OnceLock<u16>,
}

static CHAIN_CACHES: Mutex<BTreeMap<Hash, Weak<ChainCache>>> = Mutex::new(BTreeMap::new());

/// Clients with different roots of trust share nothing.
fn get_chain_cache(trusted: Committee) -> Arc<ChainCache> {
    let mut caches = CHAIN_CACHES.lock();
    caches.retain(|_, cache| cache.strong_count() > 0);
    let entry = caches.entry(hash_value("committee", &trusted)).or_default();
    entry.upgrade().unwrap_or_else(|| {
        let cache = Arc::new(ChainCache {
            verifier: Verifier::from_checkpoint(trusted),
            id_lists: IdListCache::default(),
            market_count: OnceLock::new(),
        });
        *entry = Arc::downgrade(&cache);
        cache
    })
}

impl Context {
    pub fn raise_highest_height(&self, height: Height) {
        self.highest_height.fetch_max(height.0, Ordering::AcqRel);
    }
}

impl Client {
    /// `endpoints` are `host:port`, `ws://host:port` or `http://host:port`, in order of preference.
    /// A connection is opened when it is first needed.
    pub fn new(genesis: &Genesis, endpoints: &[String], config: ClientConfig) -> Result<Self, ClientError> {
        if endpoints.is_empty() {
            return Err(ClientError::NoEndpoints);
        }
        let trusted = config.trusted_checkpoint.clone().unwrap_or_else(|| genesis.to_committee());
        if trusted.chain_id != genesis.compute_chain_id() {
            return Err(ClientError::ForeignCheckpoint);
        }
        let chain = get_chain_cache(trusted);
        // A transaction that misses a block or two must not look dropped on a chain with slower blocks.
        let interval_ratio = genesis.block_interval.div_duration_f64(REFERENCE_BLOCK_INTERVAL).max(1.0);
        let config = ClientConfig {
            resend_timeout: config.resend_timeout.mul_f64(interval_ratio),
            max_block_age: config.max_block_age.saturating_add(genesis.block_interval),
            ..config
        };
        let context = Arc::new(Context {
            resend_timer: ResendTimer::new(config.resend_timeout),
            retry_budget: RetryBudget::new(),
            config,
            chain,
            waiters: Waiters::default(),
            newest_confirmed_send: Mutex::default(),
            highest_height: 0.into(),
        });
        let endpoints: Arc<[_]> =
            endpoints.iter().map(|text| Endpoint::new(text, context.clone())).collect::<Result<_, _>>()?;
        Ok(Self {
            context,
            all_endpoints: endpoints.clone(),
            endpoints,
            tip_polls: Arc::default(),
            min_height: None,
        })
    }

    /// Returns a view that uses only the endpoints at `indexes` in the list given to [`Client::new`],
    /// in that order of preference.
    ///
    /// # Panics
    /// If `indexes` is empty or an index is out of range.
    pub fn with_endpoint_order(&self, indexes: &[usize]) -> Self {
        assert!(!indexes.is_empty(), "indexes must not be empty");
        Self {
            endpoints: indexes.iter().map(|&index| self.all_endpoints[index].clone()).collect(),
            tip_polls: Arc::default(),
            ..self.clone()
        }
    }

    /// Returns a view whose reads require `min_height` instead of the highest verified height.
    pub fn with_min_height(&self, min_height: Height) -> Self {
        Self { min_height: Some(min_height), ..self.clone() }
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.get_verifier().get_chain_id()
    }

    pub fn get_verifier(&self) -> &Verifier {
        &self.context.chain.verifier
    }

    /// Returns the highest height of a confirmation or a read that this client has verified.
    pub fn get_highest_height(&self) -> Height {
        Height(self.context.highest_height.load(Ordering::Acquire))
    }

    /// Restores a height that an earlier process verified, so that reads do not go back before it.
    pub fn raise_highest_height(&self, height: Height) {
        self.context.raise_highest_height(height);
    }

    /// A change proof is a verified height too.
    pub(crate) fn get_min_height(&self) -> Height {
        let get_decided_height = || self.get_verifier().get_history().get_decided_height();
        self.min_height.unwrap_or_else(|| self.get_highest_height().max(get_decided_height()))
    }

    /// Returns the index of the preferred endpoint among those that are not in `tried`, or `None`
    /// if all are. A suspended endpoint is the last resort, first one that still accepts submissions.
    pub(crate) fn select_endpoint(&self, tried: &[usize]) -> Option<usize> {
        let mut untried = (0..self.endpoints.len()).filter(|index| !tried.contains(index));
        (untried.clone().find(|&index| self.endpoints[index].check_availability()))
            .or_else(|| untried.clone().find(|&index| self.endpoints[index].is_accepting()))
            .or_else(|| untried.next())
    }
}
