//! Limits per client address.

use std::hash::BuildHasher;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::metrics::RpcClientMetrics;
use jonquil_types::{Counters, TokenBucket};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::descriptors::DescriptorBudget;
use crate::memory::ByteLimit;
use crate::shares::ClientShares;

/// A client that has been idle may use its rates for this long at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// The retry hint of a refused connection or subscription. The HTTP calls that wait for a commit end within it.
const CAPACITY_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The `[rpc.limits]` section. `None` selects the default of the node's role.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RpcLimits {
    /// Limit on the connections of all clients together. The open-file limit may reduce it.
    pub max_connections: NonZeroU32,
    /// Requests, responses and notifications in memory, of all clients together.
    pub max_buffered_bytes: NonZeroUsize,
    /// These have no limit per client, except that `client_buffered_bytes` applies to each of their connections.
    /// They may name another client by the PROXY protocol.
    pub exempt_addresses: Vec<IpAddr>,
    pub client_buffered_bytes: NonZeroUsize,
    pub client_requests_per_second: Option<NonZeroU32>,
    pub client_transactions_per_second: Option<NonZeroU32>,
    pub client_connections: Option<NonZeroU32>,
    pub client_subscriptions: Option<NonZeroU32>,
}

/// The limits of one client.
#[derive(Clone, Copy)]
struct Allowance {
    request_rate: u32,
    transaction_rate: u32,
    connection_count: u32,
    /// Further connections need half of `max_connections` to be free, so that few clients cannot take all.
    base_connection_count: u32,
    subscription_count: u32,
}

/// A validator's clients are followers and load generators.
const VALIDATOR_ALLOWANCE: Allowance = Allowance {
    request_rate: 100_000,
    transaction_rate: 1_000_000,
    connection_count: 1024,
    base_connection_count: 1024,
    subscription_count: 16_384,
};
/// The client library makes up to 250 `sendTransactions` calls a second. Each concurrent HTTP payment needs a connection.
const FOLLOWER_ALLOWANCE: Allowance = Allowance {
    request_rate: 500,
    transaction_rate: 1000,
    connection_count: 512,
    base_connection_count: 32,
    subscription_count: 128,
};
/// Fits the permits of a semaphore on every platform.
const UNLIMITED: u32 = 1 << 28;
const EXEMPT_ALLOWANCE: Allowance = Allowance {
    request_rate: UNLIMITED,
    transaction_rate: UNLIMITED,
    connection_count: UNLIMITED,
    base_connection_count: UNLIMITED,
    subscription_count: UNLIMITED,
};

/// The counters of all clients together.
#[derive(Default)]
struct ClientCounters {
    refusals: AtomicU64,
    slow_subscribers: AtomicU64,
}

pub struct QuotaTable {
    allowance: Allowance,
    client_buffered_bytes: usize,
    exempt_addresses: Vec<IpAddr>,
    connections: CountLimit,
    /// A client stays until it has no connection and no debt, so that reconnecting gains nothing.
    clients: Mutex<HashMap<IpAddr, Arc<ClientQuota>>>,
    counters: Arc<ClientCounters>,
}

/// A hash of the address of a client.
pub type ClientId = u64;

pub struct ClientQuota {
    pub id: ClientId,
    pub shares: Arc<ClientShares>,
    requests: RateLimit,
    transactions: RateLimit,
    connections: CountLimit,
    subscriptions: CountLimit,
    /// `None` for an exempt address.
    buffered_bytes: Option<Arc<ByteLimit>>,
    counters: Arc<ClientCounters>,
}

/// Counts one connection for as long as it lives.
pub struct ConnectionPermit {
    pub quota: Arc<ClientQuota>,
    pub buffered_bytes: Arc<ByteLimit>,
    _permits: [OwnedSemaphorePermit; 2],
}

struct RateLimit {
    name: &'static str,
    rate: u32,
    bucket: Mutex<TokenBucket<Instant>>,
}

struct CountLimit {
    name: &'static str,
    limit: u32,
    permits: Arc<Semaphore>,
}

impl Default for RpcLimits {
    fn default() -> Self {
        Self {
            max_connections: const { NonZeroU32::new(16_384).unwrap() },
            max_buffered_bytes: const { NonZeroUsize::new(256 << 20).unwrap() },
            client_buffered_bytes: const { NonZeroUsize::new(128 << 20).unwrap() },
            exempt_addresses: vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()],
            client_requests_per_second: None,
            client_transactions_per_second: None,
            client_connections: None,
            client_subscriptions: None,
        }
    }
}

impl RateLimit {
    fn new(name: &'static str, rate: u32) -> Self {
        Self { name, rate, bucket: Mutex::new(TokenBucket::new(Instant::now())) }
    }

    /// Takes up to `count` tokens. If that is not all, returns how many, and the error for the rest.
    fn take_tokens(&self, count: usize, now: Instant) -> Result<(), (usize, RpcError)> {
        let (cost, mut bucket) =
            ((BURST_DURATION / self.rate).max(Duration::from_nanos(1)), self.bucket.lock());
        let credit = BURST_DURATION.saturating_sub(bucket.get_debt(now));
        let taken_count = count.min((credit.as_nanos() / cost.as_nanos()) as usize);
        bucket.add_cost(cost * taken_count as u32, now);
        if taken_count == count {
            return Ok(());
        }
        let missing_cost = (cost * (count - taken_count) as u32).min(BURST_DURATION);
        let delay = (bucket.get_debt(now) + missing_cost).saturating_sub(BURST_DURATION);
        let message = format!("this address exceeds {} = {}", self.name, self.rate);
        Err((taken_count, ErrorKind::RateLimited.with_message(message).with_retry_after(delay)))
    }

    fn has_debt(&self, now: Instant) -> bool {
        !self.bucket.lock().get_debt(now).is_zero()
    }
}

fn build_capacity_error(name: &str, limit: u32) -> RpcError {
    let message = format!("the limit {name} = {limit} is reached");
    ErrorKind::RateLimited.with_message(message).with_retry_after(CAPACITY_RETRY_DELAY)
}

impl CountLimit {
    fn new(name: &'static str, limit: u32) -> Self {
        let limit = limit.min(UNLIMITED);
        Self { name, limit, permits: Arc::new(Semaphore::new(limit as usize)) }
    }

    fn take_permit(&self) -> Result<OwnedSemaphorePermit, RpcError> {
        self.permits.clone().try_acquire_owned().map_err(|_| build_capacity_error(self.name, self.limit))
    }

    fn get_used_count(&self) -> u64 {
        u64::from(self.limit) - self.permits.available_permits() as u64
    }
}

impl ClientQuota {
    pub fn is_exempt(&self) -> bool {
        self.buffered_bytes.is_none()
    }

    /// An exempt address may be a proxy, so each of its connections has its own share of the submission queues.
    pub fn identify_submitter(&self, connection_id: u64) -> jonquil_submission::ClientId {
        let connection_number = if self.is_exempt() { connection_id as u32 } else { 0 };
        jonquil_submission::ClientId { address_hash: self.id as u32, connection_number }
    }

    fn count_refusal(&self) {
        self.counters.refusals.fetch_add(1, Ordering::Relaxed);
    }

    pub fn count_slow_subscriber(&self) {
        self.counters.slow_subscribers.fetch_add(1, Ordering::Relaxed);
    }

    pub fn charge_request(&self) -> Result<(), RpcError> {
        let result = self.requests.take_tokens(1, Instant::now());
        result.map_err(|(_, error)| error).inspect_err(|_| self.count_refusal())
    }

    /// The error has the number of transactions that are within the limit.
    pub fn charge_transactions(&self, count: usize) -> Result<(), (usize, RpcError)> {
        self.transactions.take_tokens(count, Instant::now()).inspect_err(|_| self.count_refusal())
    }

    pub fn add_subscription(&self) -> Result<OwnedSemaphorePermit, RpcError> {
        self.subscriptions.take_permit().inspect_err(|_| self.count_refusal())
    }
}

/// One IPv6 host can use every address of its /64 network.
fn get_client_key(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl QuotaTable {
    pub fn new(limits: &RpcLimits, is_validator: bool, descriptors: DescriptorBudget) -> Self {
        let default = if is_validator { VALIDATOR_ALLOWANCE } else { FOLLOWER_ALLOWANCE };
        let select_limit = |setting: Option<NonZeroU32>, default| setting.map_or(default, NonZeroU32::get);
        Self {
            allowance: Allowance {
                request_rate: select_limit(limits.client_requests_per_second, default.request_rate),
                transaction_rate: select_limit(
                    limits.client_transactions_per_second,
                    default.transaction_rate,
                ),
                connection_count: select_limit(limits.client_connections, default.connection_count),
                base_connection_count: select_limit(limits.client_connections, default.base_connection_count),
                subscription_count: select_limit(limits.client_subscriptions, default.subscription_count),
            },
            client_buffered_bytes: limits.client_buffered_bytes.get(),
            exempt_addresses: limits.exempt_addresses.iter().map(IpAddr::to_canonical).collect(),
            connections: CountLimit::new(
                "max_connections",
                descriptors.fit_connections(limits.max_connections.get()),
            ),
            clients: Mutex::default(),
            counters: Arc::default(),
        }
    }

    fn get_quota(&self, address: IpAddr) -> Arc<ClientQuota> {
        let address = address.to_canonical();
        let is_exempt = self.exempt_addresses.contains(&address);
        let (key, allowance) =
            if is_exempt { (address, EXEMPT_ALLOWANCE) } else { (get_client_key(address), self.allowance) };
        let (mut clients, now) = (self.clients.lock(), Instant::now());
        if clients.len() == clients.capacity() {
            clients.retain(|_, quota| {
                Arc::strong_count(quota) > 1
                    || quota.requests.has_debt(now)
                    || quota.transactions.has_debt(now)
            });
            // The next sweep follows as many insertions as this one has kept entries.
            let kept_count = clients.len();
            clients.reserve(kept_count);
        }
        let id = clients.hasher().hash_one(key);
        let build_quota = || ClientQuota {
            id,
            shares: Arc::default(),
            requests: RateLimit::new("client_requests_per_second", allowance.request_rate),
            transactions: RateLimit::new("client_transactions_per_second", allowance.transaction_rate),
            connections: CountLimit::new("client_connections", allowance.connection_count),
            subscriptions: CountLimit::new("client_subscriptions", allowance.subscription_count),
            buffered_bytes: (!is_exempt).then(|| self.create_byte_limit()),
            counters: self.counters.clone(),
        };
        clients.entry(key).or_insert_with(|| Arc::new(build_quota())).clone()
    }

    fn create_byte_limit(&self) -> Arc<ByteLimit> {
        Arc::new(ByteLimit::new(self.client_buffered_bytes))
    }

    pub fn add_connection(&self, address: IpAddr) -> Result<ConnectionPermit, RpcError> {
        let quota = self.get_quota(address);
        let take_permits = || {
            let limit = self.allowance.base_connection_count;
            if !quota.is_exempt()
                && quota.connections.get_used_count() >= limit.into()
                && self.get_connection_count() >= u64::from(self.connections.limit / 2)
            {
                return Err(build_capacity_error(quota.connections.name, limit));
            }
            Ok([quota.connections.take_permit()?, self.connections.take_permit()?])
        };
        let permits = take_permits().inspect_err(|_| quota.count_refusal())?;
        let buffered_bytes = quota.buffered_bytes.clone().unwrap_or_else(|| self.create_byte_limit());
        Ok(ConnectionPermit { quota, buffered_bytes, _permits: permits })
    }

    pub fn get_connection_count(&self) -> u64 {
        self.connections.get_used_count()
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        RpcClientMetrics {
            rpc_connections: self.get_connection_count(),
            rpc_rate_limited: self.counters.refusals.load(Ordering::Relaxed),
            rpc_slow_subscribers: self.counters.slow_subscribers.load(Ordering::Relaxed),
        }
        .add_counters(counters);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_limit_admits_its_rate_and_a_retry_after_the_hint_succeeds() {
        let limit = RateLimit::new("rate", 100);
        let start = Instant::now();
        let (mut now, mut admitted_count) = (start, 0);
        for count in (1..=100).cycle().step_by(7).take(1000) {
            if let Err((taken_count, error)) = limit.take_tokens(count, now) {
                now += error.retry_after.unwrap();
                assert_eq!(limit.take_tokens(count - taken_count, now), Ok(()));
            }
            admitted_count += count;
        }
        assert_eq!(now - start + BURST_DURATION, BURST_DURATION / 100 * admitted_count as u32);
    }

    #[test]
    fn a_validator_admits_a_load_generator_and_a_follower_does_not() {
        for is_validator in [true, false] {
            let quota = QuotaTable::new(&RpcLimits::default(), is_validator, DescriptorBudget::read_limit(0))
                .get_quota([192, 0, 2, 1].into());
            assert_eq!(quota.charge_transactions(150_000).is_ok(), is_validator);
        }
    }

    #[test]
    fn a_follower_grants_extra_connections_only_while_half_of_all_are_free() {
        let limits = RpcLimits { max_connections: NonZeroU32::new(400).unwrap(), ..RpcLimits::default() };
        let table = QuotaTable::new(&limits, false, DescriptorBudget::read_limit(0));
        let permits = [1, 2, 3].map(|host| {
            Vec::from_iter(std::iter::from_fn(|| table.add_connection([192, 0, 2, host].into()).ok()))
        });
        assert_eq!(permits.each_ref().map(Vec::len), [200, 32, 32]);
    }

    #[test]
    fn addresses_of_one_host_share_a_quota_and_idle_clients_are_evicted() {
        let table = QuotaTable::new(&RpcLimits::default(), false, DescriptorBudget::read_limit(0));
        let get_quota = |text: &str| table.get_quota(text.parse().unwrap());
        assert!(Arc::ptr_eq(&get_quota("2001:db8::1"), &get_quota("2001:db8::2")));
        assert!(!Arc::ptr_eq(&get_quota("2001:db8::1"), &get_quota("2001:db8:0:1::1")));
        assert!(Arc::ptr_eq(&get_quota("192.0.2.1"), &get_quota("::ffff:192.0.2.1")));
        (0..10_000).for_each(|bits| drop(table.get_quota(Ipv4Addr::from_bits(bits).into())));
        assert!(table.clients.lock().len() < 100);
    }
}
