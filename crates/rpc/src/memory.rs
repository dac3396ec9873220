//! Accounts for the requests, responses and notifications that the server buffers.
//!
//! Each byte is charged to its connection, to the client of that connection and to one total. Nothing waits for
//! either limit, because a client that holds memory could then lock the others out. Instead, the largest
//! connection of the largest client is closed.

use std::collections::BinaryHeap;
use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::Counters;
use jonquil_types::metrics::RpcMemoryMetrics;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::limits::{
    EXEMPT_VALUE_GRACE_PERIOD, EXEMPT_VALUE_TIMEOUT, LARGE_VALUE_BYTES, LARGE_VALUE_RETRY_DELAY,
};
use crate::windowed_json::WindowedJson;

/// An eviction frees this fraction of the limit, because it visits every connection.
const EVICTION_DIVISOR: usize = 16;
const INITIAL_JSON_CAPACITY: usize = 2048;

pub struct MemoryPool {
    total: ByteLimit,
    accounts: Mutex<Vec<Weak<MemoryAccount>>>,
    /// The values above `LARGE_VALUE_BYTES` that are charged like smaller ones, because the exempt one exists. Together
    /// they fit into the limits of one client. A further one is refused, since an eviction would end a read under way.
    large_values: ByteLimit,
    /// A block of rules version 1 can exceed any sensible limit, so one large value at a time is exempt from the limits.
    /// This is the time at which the present one was encoded.
    exempt_value_time: Mutex<Option<Instant>>,
    /// That value, once it is complete.
    exempt_value: Mutex<Weak<JsonBuffer>>,
    eviction_count: AtomicU64,
}

pub struct ByteLimit {
    max_bytes: usize,
    used_bytes: AtomicUsize,
}

/// The buffered bytes of one connection.
pub struct MemoryAccount {
    pool: Arc<MemoryPool>,
    client: Arc<ByteLimit>,
    used_bytes: AtomicUsize,
    exempt_value_count: AtomicUsize,
    windowed_value_count: AtomicUsize,
    /// The size of the newest exempt value, and the bytes that the socket has accepted since it was added.
    exempt_value_bytes: AtomicUsize,
    sent_bytes: AtomicUsize,
    /// Cancelling it ends the connection, which drops all of its charges.
    pub close_signal: CancellationToken,
}

/// Bytes that count toward the limits until this is dropped.
pub struct Charge {
    account: Arc<MemoryAccount>,
    owned_bytes: usize,
    /// The size of the [`Json`] values that it refers to. The total counts each once, whoever shares it.
    shared_bytes: usize,
    exempt_value_count: usize,
    windowed_value_count: usize,
}

#[derive(Clone)]
pub enum Json {
    /// An encoded value that counts toward the total until its last clone is dropped.
    Buffered {
        bytes: Bytes,
        is_exempt: bool,
    },
    Windowed(Arc<WindowedJson>),
}

struct JsonBuffer {
    pool: Arc<MemoryPool>,
    bytes: Vec<u8>,
    charged_bytes: usize,
    /// It exceeds `LARGE_VALUE_BYTES`, and is not the exempt value.
    is_large: bool,
    /// Its share of `MemoryPool::large_values`.
    large_bytes: usize,
    is_exempt: bool,
}

struct ExemptBuffer(Arc<JsonBuffer>);

/// Holds the bytes that are still expected, and fails at the first other one.
struct ComparingWriter<'a>(&'a [u8]);

impl ByteLimit {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, used_bytes: 0.into() }
    }

    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Returns how many bytes an eviction must free, if the limit is exceeded.
    fn get_excess(&self) -> Option<usize> {
        let used_bytes = self.used_bytes.load(Relaxed);
        (used_bytes > self.max_bytes).then(|| used_bytes - self.max_bytes + self.max_bytes / EVICTION_DIVISOR)
    }
}

impl MemoryPool {
    pub fn new(max_bytes: usize, client_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            large_values: ByteLimit::new((client_bytes / 4 * 3).min(max_bytes / 2)),
            total: ByteLimit::new(max_bytes),
            accounts: Mutex::default(),
            exempt_value_time: Mutex::default(),
            exempt_value: Mutex::default(),
            eviction_count: 0.into(),
        })
    }

    pub fn get_max_bytes(&self) -> usize {
        self.total.max_bytes
    }

    pub fn open_account(
        self: &Arc<Self>,
        client: Arc<ByteLimit>,
        close_signal: CancellationToken,
    ) -> Arc<MemoryAccount> {
        let (used_bytes, exempt_value_count, exempt_value_bytes, sent_bytes) = Default::default();
        let account = Arc::new(MemoryAccount {
            pool: self.clone(),
            client,
            used_bytes,
            exempt_value_count,
            windowed_value_count: 0.into(),
            exempt_value_bytes,
            sent_bytes,
            close_signal,
        });
        let mut accounts = self.accounts.lock();
        if accounts.len() == accounts.capacity() {
            accounts.retain(|account| account.strong_count() > 0);
            // The next sweep follows as many insertions as this one has kept entries.
            let kept_count = accounts.len();
            accounts.reserve(kept_count);
        }
        accounts.push(Arc::downgrade(&account));
        account
    }

    /// Fails with `RateLimited` if `value` exceeds `LARGE_VALUE_BYTES`, and other such values leave no room for it.
    pub fn encode_json(self: &Arc<Self>, value: &impl Serialize) -> Result<Json, RpcError> {
        self.try_encode_json(value).inspect_err(|_| self.evict_slow_holders())
    }

    /// As [`Self::encode_json`], but closes no connection to make room for a retry.
    pub fn try_encode_json(self: &Arc<Self>, value: &impl Serialize) -> Result<Json, RpcError> {
        let (pool, bytes) = (self.clone(), Vec::with_capacity(INITIAL_JSON_CAPACITY));
        let mut buffer =
            JsonBuffer { pool, bytes, charged_bytes: 0, is_large: false, large_bytes: 0, is_exempt: false };
        serde_json::to_writer(&mut buffer, value).map_err(|error| {
            ErrorKind::RateLimited.with_message(error).with_retry_after(LARGE_VALUE_RETRY_DELAY)
        })?;
        if buffer.is_large {
            buffer.bytes.shrink_to_fit();
        }
        if buffer.is_exempt {
            let buffer = Arc::new(buffer);
            *self.exempt_value.lock() = Arc::downgrade(&buffer);
            return Ok(ExemptBuffer(buffer).into_json());
        }
        buffer.charged_bytes = buffer.bytes.capacity();
        self.total.used_bytes.fetch_add(buffer.charged_bytes, Relaxed);
        Ok(Json::Buffered { is_exempt: false, bytes: Bytes::from_owner(buffer) })
    }

    /// Returns the exempt value if it is the encoding of `value`, so that any number of readers share one copy.
    pub fn find_exempt_value(&self, value: &impl Serialize) -> Option<Json> {
        let buffer = self.exempt_value.lock().upgrade()?;
        let mut comparison = ComparingWriter(&buffer.bytes);
        let is_equal = serde_json::to_writer(&mut comparison, value).is_ok() && comparison.0.is_empty();
        is_equal.then(|| ExemptBuffer(buffer).into_json())
    }

    pub fn has_exempt_value(&self) -> bool {
        self.exempt_value_time.lock().is_some()
    }

    #[cold]
    fn admit_exempt_value(&self) -> bool {
        let mut exempt_value_time = self.exempt_value_time.lock();
        let is_free = exempt_value_time.is_none();
        exempt_value_time.get_or_insert_with(Instant::now);
        is_free
    }

    #[cold]
    fn evict_slow_holders(&self) {
        let exempt_value_time = self.exempt_value_time.lock();
        let Some(time) = *exempt_value_time else { return };
        if time.elapsed() > EXEMPT_VALUE_GRACE_PERIOD {
            let accounts = self.accounts.lock();
            let holders = accounts.iter().filter_map(Weak::upgrade);
            holders.filter(|it| it.is_too_slow(time.elapsed())).for_each(|it| it.evict_connection());
        }
    }

    /// Closes connections, of `client` or else of all clients, that together hold `excess_bytes`.
    #[cold]
    fn evict_connections(&self, mut excess_bytes: usize, client: Option<&Arc<ByteLimit>>) {
        let accounts = self.accounts.lock();
        let mut clients: HashMap<_, Vec<_>> = HashMap::default();
        let is_selected =
            |it: &Arc<MemoryAccount>| client.is_none_or(|client| Arc::ptr_eq(client, &it.client));
        for account in accounts.iter().filter_map(Weak::upgrade).filter(is_selected) {
            let byte_count = account.used_bytes.load(Relaxed);
            if account.close_signal.is_cancelled() {
                excess_bytes = excess_bytes.saturating_sub(byte_count);
            } else if byte_count > 0 {
                clients.entry(Arc::as_ptr(&account.client)).or_default().push((byte_count, account));
            }
        }
        let mut clients: Vec<_> = clients.into_values().collect();
        clients.iter_mut().for_each(|connections| connections.sort_unstable_by_key(|entry| entry.0));
        let totals = clients.iter().map(|connections| connections.iter().map(|entry| entry.0).sum::<usize>());
        let mut totals: BinaryHeap<_> = totals.zip(0usize..).collect();
        while excess_bytes > 0
            && let Some((total_bytes, index)) = totals.pop()
            && let Some((byte_count, account)) = clients[index].pop()
        {
            account.evict_connection();
            excess_bytes = excess_bytes.saturating_sub(byte_count);
            totals.push((total_bytes - byte_count, index));
        }
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        RpcMemoryMetrics {
            rpc_buffered_bytes: self.total.used_bytes.load(Relaxed) as u64,
            rpc_evicted_connections: self.eviction_count.load(Relaxed),
        }
        .add_counters(counters);
    }
}

impl MemoryAccount {
    pub fn get_pool(&self) -> &Arc<MemoryPool> {
        &self.pool
    }

    pub fn get_client_limit(&self) -> &Arc<ByteLimit> {
        &self.client
    }

    pub fn create_charge(self: &Arc<Self>) -> Charge {
        Charge {
            account: self.clone(),
            owned_bytes: 0,
            shared_bytes: 0,
            exempt_value_count: 0,
            windowed_value_count: 0,
        }
    }

    pub fn count_windowed_values(&self) -> usize {
        self.windowed_value_count.load(Relaxed)
    }

    pub fn record_sent_bytes(&self, byte_count: usize) {
        self.sent_bytes.fetch_add(byte_count, Relaxed);
    }

    /// Whether it holds the exempt value of age `elapsed`, and at its rate will not receive it in time. A higher minimum
    /// rate would let two slow clients close each other's connections for ever.
    fn is_too_slow(&self, elapsed: Duration) -> bool {
        let due_fraction = (elapsed - EXEMPT_VALUE_GRACE_PERIOD).div_duration_f64(EXEMPT_VALUE_TIMEOUT);
        let due_bytes = self.exempt_value_bytes.load(Relaxed) as f64 * due_fraction;
        self.exempt_value_count.load(Relaxed) > 0
            && (elapsed > EXEMPT_VALUE_TIMEOUT || (self.sent_bytes.load(Relaxed) as f64) < due_bytes)
    }

    fn add_bytes(&self, byte_count: usize) {
        self.used_bytes.fetch_add(byte_count, Relaxed);
        self.client.used_bytes.fetch_add(byte_count, Relaxed);
        if let Some(excess_bytes) = self.client.get_excess() {
            self.pool.evict_connections(excess_bytes, Some(&self.client));
        }
        if let Some(excess_bytes) = self.pool.total.get_excess() {
            self.pool.evict_connections(excess_bytes, None);
        }
    }

    fn evict_connection(&self) {
        if !self.close_signal.is_cancelled() {
            tracing::debug!(
                byte_count = self.used_bytes.load(Relaxed),
                "closing a connection to free memory"
            );
            self.pool.eviction_count.fetch_add(1, Relaxed);
            self.close_signal.cancel();
        }
    }
}

impl Charge {
    pub fn get_account(&self) -> &Arc<MemoryAccount> {
        &self.account
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.owned_bytes += byte_count;
        self.account.pool.total.used_bytes.fetch_add(byte_count, Relaxed);
        self.account.add_bytes(byte_count);
    }

    pub fn add_json(&mut self, json: &Json) {
        let Json::Buffered { is_exempt, .. } = json else {
            self.windowed_value_count += 1;
            self.account.windowed_value_count.fetch_add(1, Relaxed);
            return;
        };
        if *is_exempt {
            self.exempt_value_count += 1;
            self.account.exempt_value_bytes.store(json.get_size(), Relaxed);
            self.account.sent_bytes.store(0, Relaxed);
            self.account.exempt_value_count.fetch_add(1, Relaxed);
        } else {
            self.shared_bytes += json.get_size();
            self.account.add_bytes(json.get_size());
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let MemoryAccount { pool, client, used_bytes, exempt_value_count, .. } = &*self.account;
        pool.total.used_bytes.fetch_sub(self.owned_bytes, Relaxed);
        client.used_bytes.fetch_sub(self.owned_bytes + self.shared_bytes, Relaxed);
        used_bytes.fetch_sub(self.owned_bytes + self.shared_bytes, Relaxed);
        exempt_value_count.fetch_sub(self.exempt_value_count, Relaxed);
        self.account.windowed_value_count.fetch_sub(self.windowed_value_count, Relaxed);
    }
}

impl Json {
    /// Returns a bound on the capacity of its buffer, which is what counts toward the total.
    pub fn get_max_charge(&self) -> usize {
        INITIAL_JSON_CAPACITY.max(2 * self.get_size())
    }

    pub fn get_size(&self) -> usize {
        match self {
            Self::Buffered { bytes, .. } => bytes.len(),
            Self::Windowed(json) => json.get_size(),
        }
    }
}

impl JsonBuffer {
    /// `size` exceeds `LARGE_VALUE_BYTES`.
    fn admit_size(&mut self, size: usize) -> io::Result<()> {
        if !self.is_large && self.pool.admit_exempt_value() {
            self.is_exempt = true;
            return Ok(());
        }
        let ByteLimit { max_bytes, used_bytes } = &self.pool.large_values;
        let added_bytes = size - std::mem::replace(&mut self.large_bytes, size);
        self.is_large = true;
        if used_bytes.fetch_add(added_bytes, Relaxed) + added_bytes > *max_bytes {
            return Err(io::Error::other(format!(
                "another message of over {LARGE_VALUE_BYTES} bytes is being sent"
            )));
        }
        Ok(())
    }
}

impl io::Write for JsonBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.bytes.len() + bytes.len() > LARGE_VALUE_BYTES && !self.is_exempt {
            self.admit_size(self.bytes.len() + bytes.len())?;
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl io::Write for ComparingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 = self.0.strip_prefix(bytes).ok_or(io::ErrorKind::InvalidData)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl ExemptBuffer {
    fn into_json(self) -> Json {
        Json::Buffered { is_exempt: true, bytes: Bytes::from_owner(self) }
    }
}

impl AsRef<[u8]> for ExemptBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl AsRef<[u8]> for JsonBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for JsonBuffer {
    fn drop(&mut self) {
        self.pool.total.used_bytes.fetch_sub(self.charged_bytes, Relaxed);
        self.pool.large_values.used_bytes.fetch_sub(self.large_bytes, Relaxed);
        if self.is_exempt {
            *self.pool.exempt_value_time.lock() = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn charge_connection(pool: &Arc<MemoryPool>, client: &Arc<ByteLimit>, byte_count: usize) -> Charge {
        let mut charge = pool.open_account(client.clone(), CancellationToken::new()).create_charge();
        charge.add_bytes(byte_count);
        charge
    }

    fn is_closed(charge: &Charge) -> bool {
        charge.account.close_signal.is_cancelled()
    }

    #[test]
    fn the_total_limit_closes_the_largest_connection_of_the_largest_client() {
        let pool = MemoryPool::new(1600, 1600);
        let [many, single, new] = [(); 3].map(|()| Arc::new(ByteLimit::new(1600)));
        let charges = [(&many, 300), (&many, 400), (&many, 300), (&single, 550), (&new, 100), (&new, 10)]
            .map(|(client, byte_count)| charge_connection(&pool, client, byte_count));
        assert_eq!(charges.each_ref().map(is_closed), [false, true, false, false, false, false]);
        drop(charges);
        assert_eq!((pool.total.used_bytes.load(Relaxed), many.used_bytes.load(Relaxed)), (0, 0));
    }

    #[test]
    fn the_client_limit_closes_no_connection_of_another_client() {
        let pool = MemoryPool::new(1600, 1600);
        let [large, small] = [1000, 160].map(|max_bytes| Arc::new(ByteLimit::new(max_bytes)));
        let charges = [(&large, 900), (&small, 100), (&small, 70)]
            .map(|(client, byte_count)| charge_connection(&pool, client, byte_count));
        assert_eq!(charges.each_ref().map(is_closed), [false, true, false]);
    }

    #[test]
    fn a_shared_value_counts_once_toward_the_total() {
        let pool = MemoryPool::new(10_000, 10_000);
        let json = pool.encode_json(&"a".repeat(1000)).unwrap();
        let mut charges = [(); 100].map(|()| charge_connection(&pool, &Arc::new(ByteLimit::new(2000)), 0));
        charges.iter_mut().for_each(|charge| charge.add_json(&json));
        assert!(!charges.iter().any(is_closed));
        charges[0].add_json(&json);
        assert!(is_closed(&charges[0]));
    }

    #[tokio::test(start_paused = true)]
    async fn large_results_are_sent_together_while_they_fit_and_then_refused_without_an_eviction() {
        let limits = crate::RpcLimits::default();
        let client = Arc::new(ByteLimit::new(limits.client_buffered_bytes.get()));
        let (pool, text) =
            (MemoryPool::new(limits.max_buffered_bytes.get(), client.max_bytes), "a".repeat(35 << 20));
        let send_result = || {
            let (mut charge, json) = (charge_connection(&pool, &client, 0), pool.encode_json(&text).ok()?);
            charge.add_json(&json);
            Some((charge, json))
        };
        let mut results = Vec::from_iter((0..10).filter_map(|_| send_result()));
        assert_eq!((results.len(), pool.eviction_count.load(Relaxed)), (3, 0));
        results.pop();
        assert!(send_result().is_some());
    }

    #[test]
    fn only_an_equal_value_shares_the_exempt_value_and_keeps_it() {
        let (pool, text) = (MemoryPool::new(1600, 1600), "a".repeat(LARGE_VALUE_BYTES));
        let json = pool.encode_json(&text).unwrap();
        let shared = pool.find_exempt_value(&text).unwrap();
        drop(json);
        assert!(pool.find_exempt_value(&text[1..].to_owned()).is_none() && pool.has_exempt_value());
        drop(shared);
        assert!(pool.find_exempt_value(&text).is_none() && !pool.has_exempt_value());
    }

    #[tokio::test(start_paused = true)]
    async fn the_holder_of_an_exempt_value_is_closed_once_it_is_too_slow_to_finish() {
        let (pool, text) = (MemoryPool::new(1600, 1600), "a".repeat(LARGE_VALUE_BYTES));
        let mut charge = charge_connection(&pool, &Arc::new(ByteLimit::new(160)), 0);
        let json = pool.encode_json(&text).unwrap();
        charge.add_json(&json);
        charge.account.record_sent_bytes(LARGE_VALUE_BYTES / 10);
        for is_too_slow in [false, true] {
            tokio::time::advance(Duration::from_secs(7)).await;
            assert!(pool.encode_json(&text).is_err());
            assert_eq!(is_closed(&charge), is_too_slow);
        }
    }

    /// Known issue: one exempt value exists at a time, and its holder needs only the rate that ends it in 60 s.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the slow reader still holds the buffer")]
    async fn reader_at_the_minimum_rate_blocks_no_other_exempt_value() {
        let (pool, text) = (MemoryPool::new(1600, 1600), "a".repeat(LARGE_VALUE_BYTES));
        let mut charge = charge_connection(&pool, &Arc::new(ByteLimit::new(160)), 0);
        let json = pool.encode_json(&text).unwrap();
        charge.add_json(&json);
        charge.account.record_sent_bytes(LARGE_VALUE_BYTES * 9 / 10);
        tokio::time::advance(EXEMPT_VALUE_TIMEOUT * 5 / 6).await;
        let is_available = pool.encode_json(&text).is_ok() || is_closed(&charge);
        assert!(is_available, "the slow reader still holds the buffer after 50 s");
    }

    #[tokio::test(start_paused = true)]
    async fn one_exempt_value_exists_at_a_time_and_its_holder_times_out() {
        let (pool, text) = (MemoryPool::new(1600, 1600), "a".repeat(LARGE_VALUE_BYTES));
        let mut charge = charge_connection(&pool, &Arc::new(ByteLimit::new(160)), 0);
        let json = pool.encode_json(&text).unwrap();
        charge.add_json(&json);
        assert!(pool.encode_json(&text).is_err() && !is_closed(&charge));
        tokio::time::advance(EXEMPT_VALUE_TIMEOUT * 2).await;
        assert!(pool.encode_json(&text).is_err() && is_closed(&charge));
        drop(json);
        assert!(pool.encode_json(&text).is_ok());
    }
}
