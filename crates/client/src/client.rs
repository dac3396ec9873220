//! The client handle, and the state that its clones share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use jonquil_api::locks::Mutex;
use jonquil_exchange::MarketId;
use jonquil_types::{ChainId, Committee, Genesis, Hash, Height, hash_value};
use tokio::sync::watch;

use crate::clock::process::ClientRegistration;
use crate::confirmations::UnprovenStore;
use crate::connection::Purpose;
use crate::driver::Driver;
use crate::endpoint::{CertificateStreams, Endpoint, EndpointState};
use crate::expiry::ExpiryQueue;
use crate::id_lists::IdListCache;
use crate::page_sources::PageSources;
use crate::recency::TipPolls;
use crate::retry_budget::RetryBudget;
use crate::routing::{EndpointIndex, RouteId, Router};
use crate::unsent::get_signing_count;
use crate::{ClientConfig, ClientError, EndpointAddress, VerifiedHeader, Verifier};

/// Clones and views share connections, endpoint health and the highest verified height. Every
/// method that contacts a node must be called inside a Tokio runtime.
#[derive(Clone)]
pub struct Client {
    pub(crate) context: Arc<Context>,
    pub(crate) route: Arc<Route>,
    /// Where reads start, instead of at the active endpoint.
    pub(crate) first_endpoint: Option<EndpointIndex>,
    /// Replaces that of the configuration.
    pub(crate) max_read_attempt_count: usize,
    /// Selects the connections of reads.
    pub(crate) purpose: Purpose,
    min_height: Option<Height>,
    /// Reads require it in addition to `min_height` or the highest verified height.
    required_height: Height,
    /// Set by [`Self::with_read_tracking`].
    pub(crate) outdated_header: Option<Arc<Mutex<Option<Arc<VerifiedHeader>>>>>,
}

pub(crate) struct Context {
    /// Its timeouts are not scaled to the block interval.
    pub config: ClientConfig,
    pub genesis_interval: Duration,
    pub genesis_committee: Committee,
    pub chain: Arc<ChainCache>,
    pub endpoints: Vec<EndpointState>,
    pub driver: Driver,
    pub unproven: Mutex<UnprovenStore>,
    pub certificates: CertificateStreams,
    pub retry_budget: RetryBudget,
    /// Transactions with a lower signing number predate this client.
    pub first_signing_number: u64,
    pub registration: ClientRegistration,
    highest_height: AtomicU64,
    /// The router keeps each route for good too.
    shared_work: Mutex<BTreeMap<BTreeSet<EndpointIndex>, Arc<SharedWork>>>,
}

/// The endpoints of a view.
pub(crate) struct Route {
    pub id: RouteId,
    /// The endpoints are in order of preference, and there is at least one.
    pub order: Vec<EndpointIndex>,
    pub shared: Arc<SharedWork>,
    pub page_sources: PageSources,
    active_endpoint: watch::Receiver<EndpointIndex>,
}

/// What all views with the same endpoints, in whatever order, do only once.
#[derive(Default)]
pub(crate) struct SharedWork {
    pub tip_polls: TipPolls,
    pub expiry_queue: ExpiryQueue,
}

/// Verified facts about one chain, shared by all of its clients in the process.
pub(crate) struct ChainCache {
    pub verifier: Verifier,
    pub id_lists: IdListCache,
    pub markets: Mutex<BTreeSet<MarketId>>,
}

/// The key includes the process ID, because a thread of the parent may have locked a cache at the time of a fork.
static CHAIN_CACHES: Mutex<BTreeMap<(u32, Hash), Weak<ChainCache>>> = Mutex::new(BTreeMap::new());

/// Clients with different roots of trust share nothing.
fn get_chain_cache(trusted: Committee) -> Arc<ChainCache> {
    let mut caches = CHAIN_CACHES.lock();
    caches.retain(|_, cache| cache.strong_count() > 0);
    let entry = caches.entry((std::process::id(), hash_value("committee", &trusted))).or_default();
    entry.upgrade().unwrap_or_else(|| {
        let cache = Arc::new(ChainCache {
            verifier: Verifier::from_checkpoint(trusted).with_links(),
            id_lists: IdListCache::default(),
            markets: Mutex::default(),
        });
        *entry = Arc::downgrade(&cache);
        cache
    })
}

impl Route {
    fn new(context: &Context, order: Vec<EndpointIndex>) -> Arc<Self> {
        let (id, active_endpoint) = context.driver.add_route(&order);
        let shared = context.shared_work.lock().entry(order.iter().copied().collect()).or_default().clone();
        Arc::new(Self { id, order, shared, page_sources: PageSources::default(), active_endpoint })
    }

    /// Returns a receiver of the active endpoint, which changes with the next failover.
    pub fn watch_activations(&self) -> watch::Receiver<EndpointIndex> {
        let mut receiver = self.active_endpoint.clone();
        receiver.mark_unchanged();
        receiver
    }
}

impl Context {
    pub fn get_block_interval(&self) -> Duration {
        self.chain.verifier.get_history().get_latest().get_block_interval(self.genesis_interval)
    }

    pub fn get_max_block_age(&self) -> Duration {
        self.config.max_block_age.saturating_add(self.get_block_interval())
    }

    pub fn get_endpoint(self: &Arc<Self>, index: EndpointIndex) -> Endpoint {
        Endpoint { context: self.clone(), index }
    }

    pub fn raise_highest_height(&self, height: Height) {
        self.highest_height.fetch_max(height.0, Ordering::AcqRel);
    }
}

impl Client {
    /// `endpoints` are `host:port`, or URLs with the scheme `ws`, `wss`, `http` or `https`, in order of preference.
    /// A connection is opened when it is first needed.
    pub fn new(genesis: &Genesis, endpoints: &[String], config: ClientConfig) -> Result<Self, ClientError> {
        if endpoints.is_empty() {
            return Err(ClientError::NoEndpoints);
        }
        let trusted = config.trusted_checkpoint.clone().unwrap_or_else(|| genesis.to_committee());
        if trusted.chain_id != genesis.compute_chain_id() {
            return Err(ClientError::ForeignCheckpoint);
        }
        let addresses = EndpointAddress::parse_list(endpoints, &config)?;
        let names = Vec::from_iter(addresses.iter().map(|address| address.name.clone()));
        let registration = ClientRegistration::new(trusted.chain_id, genesis, endpoints, &config);
        let context = Arc::new(Context {
            endpoints: addresses.into_iter().map(EndpointState::new).collect(),
            driver: Driver::new(Router::new(&names, &config, genesis.block_interval)),
            config,
            genesis_interval: genesis.block_interval,
            genesis_committee: genesis.to_committee(),
            chain: get_chain_cache(trusted),
            unproven: Mutex::default(),
            certificates: CertificateStreams::default(),
            retry_budget: RetryBudget::new(),
            first_signing_number: get_signing_count(),
            registration,
            highest_height: 0.into(),
            shared_work: Mutex::default(),
        });
        let max_read_attempt_count = context.config.max_read_attempt_count;
        let route = Route::new(&context, (0..names.len()).collect());
        Ok(Self {
            context,
            route,
            first_endpoint: None,
            max_read_attempt_count,
            purpose: Purpose::Interactive,
            min_height: None,
            required_height: Height(0),
            outdated_header: None,
        })
    }

    /// Returns a view that uses only the endpoints at `indexes` in the list given to [`Client::new`],
    /// in that order of preference.
    ///
    /// # Panics
    /// If `indexes` is empty or an index is out of range.
    pub fn with_endpoint_order(&self, indexes: &[usize]) -> Self {
        assert!(!indexes.is_empty(), "indexes must not be empty");
        let count = self.context.endpoints.len();
        assert!(indexes.iter().all(|&index| index < count), "indexes {indexes:?} must be below {count}");
        Self { route: Route::new(&self.context, indexes.to_vec()), ..self.clone() }
    }

    pub(crate) fn with_first_endpoint(&self, index: EndpointIndex) -> Self {
        Self { first_endpoint: Some(index), ..self.clone() }
    }

    pub(crate) fn with_purpose(&self, purpose: Purpose) -> Self {
        Self { purpose, ..self.clone() }
    }

    /// Returns a view whose reads require `min_height` instead of the highest verified height.
    pub fn with_min_height(&self, min_height: Height) -> Self {
        Self { min_height: Some(min_height), required_height: Height(0), ..self.clone() }
    }

    pub(crate) fn with_required_height(&self, height: Height) -> Self {
        Self { required_height: self.required_height.max(height), ..self.clone() }
    }

    /// Declares that this client and its clones submit nothing more, as dropping them does. A process without an open
    /// client of a chain signs version 1 for it, by the system clock.
    pub fn mark_closed(&self) {
        self.context.registration.release_client();
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.get_verifier().get_chain_id()
    }

    /// Returns the block interval of the latest epoch that this client has verified.
    pub fn get_block_interval(&self) -> Duration {
        self.context.get_block_interval()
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
        self.min_height
            .unwrap_or_else(|| self.get_highest_height().max(get_decided_height()))
            .max(self.required_height)
    }
}
