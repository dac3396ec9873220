//! The clock of this process for each chain, and its open clients.
//!
//! Only the threads of callers lock the registry. In Python they hold the GIL, so no fork copies it while it is locked.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use jonquil_api::locks::Mutex;
use jonquil_types::{ChainId, Genesis, MonotonicTime, Now, Timestamp, ValidityWindow};

use super::SigningClock;
use super::poll::{ClockPoll, SharedPoll};
use crate::{Client, ClientConfig, SigningError};

static CHAINS: Mutex<BTreeMap<ChainId, Chain>> = Mutex::new(BTreeMap::new());

/// The child of a fork inherits it, and so continues its parent's `valid_from` and verifies its time at the same endpoints.
#[derive(Default)]
struct Chain {
    clock: Arc<ProcessClock>,
    /// Those of the open clients, without duplicates.
    arguments: Vec<Weak<ClientArguments>>,
    /// With the ID of the process that runs it.
    poll: Option<(u32, Weak<SharedPoll>)>,
}

/// A [`SigningClock`] on the clocks of the operating system.
pub(crate) struct ProcessClock {
    state: SigningClock,
    started_at: Instant,
}

/// The arguments of [`Client::new`]. A poll has clients of its own, because a connection belongs to the runtime that has
/// opened it, which the signing thread may be blocking.
struct ClientArguments {
    process_id: u32,
    genesis: Genesis,
    endpoints: Vec<String>,
    config: ClientConfig,
}

/// Counts as an open client until it is released or dropped.
pub(crate) struct ClientRegistration {
    pub process_id: u32,
    pub clock: Arc<ProcessClock>,
    arguments: Mutex<Option<Arc<ClientArguments>>>,
}

/// The clock for one signing.
pub(crate) struct ClockHandle {
    pub process_id: u32,
    /// Without one, nothing tells a session the outcomes of its transactions.
    pub has_client: bool,
    /// Whether an open client, which may be that of a parent process, has endpoints that verify the time.
    has_endpoints: bool,
    chain_id: ChainId,
    clock: Arc<ProcessClock>,
}

impl Default for ProcessClock {
    fn default() -> Self {
        Self { state: SigningClock::default(), started_at: Instant::now() }
    }
}

impl ProcessClock {
    pub fn for_chain(chain_id: ChainId) -> Arc<Self> {
        ClockHandle::new(chain_id).clock
    }

    /// The system clock is read first, so that a pause of this thread does not look like a lead.
    pub(super) fn read_clocks(&self) -> Now {
        Now { wall: Timestamp::read_system_clock(), monotonic: MonotonicTime(0) + self.started_at.elapsed() }
    }

    pub fn record_header(&self, block_time: Timestamp) {
        self.state.record_header(block_time, MonotonicTime(0) + self.started_at.elapsed());
    }

    pub(super) fn record_fast_clock(&self) {
        self.state.record_fast_clock(self.read_clocks());
    }

    pub(super) fn read_verified_time(&self) -> Option<Timestamp> {
        self.state.get_time(true, self.read_clocks())
    }

    /// See [`SigningClock::compute_window_time`].
    pub fn read_time(&self) -> Timestamp {
        self.state.compute_window_time(self.read_clocks())
    }
}

impl ClientRegistration {
    pub fn new(chain_id: ChainId, genesis: &Genesis, endpoints: &[String], config: &ClientConfig) -> Self {
        let (process_id, mut chains) = (std::process::id(), CHAINS.lock());
        let chain = chains.entry(chain_id).or_default();
        chain.arguments.retain(|it| it.strong_count() > 0);
        let is_equal = |it: &Arc<ClientArguments>| {
            it.process_id == process_id && it.endpoints == endpoints && it.config == *config
        };
        let arguments =
            chain.arguments.iter().filter_map(Weak::upgrade).find(is_equal).unwrap_or_else(|| {
                let (genesis, endpoints, config) = (genesis.clone(), endpoints.to_vec(), config.clone());
                let arguments = Arc::new(ClientArguments { process_id, genesis, endpoints, config });
                chain.arguments.push(Arc::downgrade(&arguments));
                arguments
            });
        Self { process_id, clock: chain.clock.clone(), arguments: Mutex::new(Some(arguments)) }
    }

    pub fn release_client(&self) {
        *self.arguments.lock() = None;
    }
}

impl ClockHandle {
    pub fn new(chain_id: ChainId) -> Self {
        let (process_id, mut chains) = (std::process::id(), CHAINS.lock());
        let chain = chains.entry(chain_id).or_default();
        let mut open_arguments = chain.arguments.iter().filter_map(Weak::upgrade).peekable();
        let has_endpoints = open_arguments.peek().is_some();
        let has_client = open_arguments.any(|it| it.process_id == process_id);
        Self { process_id, has_client, has_endpoints, chain_id, clock: chain.clock.clone() }
    }

    /// Returns `None` if the time needs no verification. Concurrent callers share one poll.
    pub fn find_poll(&self) -> Option<ClockPoll> {
        if !self.has_endpoints || self.clock.read_verified_time().is_some() {
            return None;
        }
        let arguments =
            Vec::from_iter(CHAINS.lock()[&self.chain_id].arguments.iter().filter_map(Weak::upgrade));
        let create_client = |it: &Arc<ClientArguments>| {
            Client::new(&it.genesis, &it.endpoints, it.config.clone())
                .inspect(|client| client.context.registration.release_client())
        };
        let own_poll = ClockPoll::new(arguments.iter().map(create_client).collect());
        let mut chains = CHAINS.lock();
        let slot = &mut chains.entry(self.chain_id).or_default().poll;
        let running_poll = slot.as_ref().filter(|(process_id, _)| *process_id == self.process_id);
        let poll = running_poll.and_then(|(_, poll)| poll.upgrade()).map_or(own_poll, ClockPoll);
        *slot = Some((self.process_id, Arc::downgrade(&poll.0)));
        Some(poll)
    }

    /// Call it before taking any lock.
    pub fn wait_until_verified(&self) -> Result<(), SigningError> {
        self.find_poll().map_or(Ok(()), ClockPoll::wait_for_result)
    }

    pub fn read_time(&self) -> Timestamp {
        if self.has_endpoints { self.clock.read_time() } else { Timestamp::read_system_clock() }
    }

    pub fn raise_last_valid_from(&self, valid_from: Timestamp) {
        self.clock.state.raise_last_valid_from(valid_from);
    }

    pub fn record_header(&self, block_time: Timestamp) {
        self.clock.record_header(block_time);
    }

    /// Does not wait.
    pub fn reserve_window(&self, lifetime: Duration) -> Result<ValidityWindow, SigningError> {
        let window =
            self.clock.state.reserve_window(self.has_endpoints, lifetime, || self.clock.read_clocks());
        window
            .ok_or_else(|| SigningError::UnverifiedClock("the system clock has just stepped forward".into()))
    }
}
