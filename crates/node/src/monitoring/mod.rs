//! `/metrics`, `/livez`, `/healthz` and `/readyz`. They have their own port and thread, so they answer during
//! the replay at start-up and while RPC is saturated, and stay private when RPC is public.

mod clock_offset;
mod exposition;
mod health;
mod metrics;
mod resources;
mod status_collector;
mod timed_disk;
mod validators;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use jonquil_engine::compute_max_active_lag;
use jonquil_network::{NetworkCounters, ThreadHeartbeat};
use jonquil_rpc::Feed;
use jonquil_storage::Disk;
use jonquil_types::{NodePhase, Timestamp};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use self::clock_offset::ClockOffsetCheck;
use self::exposition::encode_metrics;
use self::health::{Health, MAX_READY_HEARTBEAT_AGE, NodeRole};
pub(crate) use self::metrics::Metrics;
use self::resources::ResourceMetrics;
use self::status_collector::StatusCollector;
use self::timed_disk::TimedDisk;
pub(crate) use self::timed_disk::set_slow_fsync_handler;
use crate::Home;
use crate::watchdog::Watchdog;

/// A further connection closes the oldest, so that idle ones cannot keep a health check out.
const MAX_CONNECTIONS: usize = 64;
/// Under a low open-file limit, the connections get only the inverse of this share of the reserved descriptors.
const DESCRIPTOR_DIVISOR: usize = 8;
/// Larger request headers get status 431.
const MAX_HEADER_BYTES: usize = 16 << 10;
/// A connection serves one request, within this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// `accept` fails while the process is out of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// What the threads of a node report, and the endpoints read.
pub(crate) struct Monitor {
    pub(crate) metrics: Metrics,
    /// Before the chain is recovered from the disk.
    pub(crate) started_at: Instant,
    /// Absent until the chain is recovered from the disk.
    feed: OnceLock<Feed>,
    /// Absent on a follower.
    mesh: OnceLock<Arc<NetworkCounters>>,
    pub(crate) watchdog: Arc<Watchdog>,
    pub(crate) background_watchdog: Arc<Watchdog>,
    engine_heartbeat: ThreadHeartbeat,
    pub(crate) rpc_heartbeat: ThreadHeartbeat,
    clock_check: Mutex<ClockOffsetCheck>,
    is_stopping: AtomicBool,
    role: NodeRole,
    resources: ResourceMetrics,
}

/// Serves a [`Monitor`] until it is dropped.
pub(crate) struct MonitoringServer {
    pub(crate) monitor: Arc<Monitor>,
    shutdown_delay: Duration,
    _runtime: Option<Runtime>,
    _sampler_stop_signal: mpsc::Sender<()>,
}

impl Monitor {
    pub(crate) fn attach_mesh(&self, counters: Arc<NetworkCounters>) {
        self.mesh.get_or_init(|| counters);
    }

    pub(crate) fn attach_feed(&self, feed: Feed) {
        self.feed.get_or_init(|| feed);
    }

    /// The thread that determines the phase calls this at least once a second.
    pub(crate) fn record_heartbeat(&self, phase: NodePhase, disk_delay_ms: u32) {
        let (now, block_interval) = (Timestamp::read_system_clock(), self.get_block_interval());
        let last_commit = *self.metrics.last_commit.lock();
        let disk_delay = Duration::from_millis(disk_delay_ms.into());
        let offset_seconds = last_commit
            .map_or(0.0, |times| times.compute_offset_seconds(phase, block_interval, disk_delay, now));
        self.metrics.block_time_offset_seconds.set(offset_seconds);
        self.clock_check.lock().record_offset(offset_seconds, phase, block_interval);
        self.engine_heartbeat.record_beat();
    }

    /// Returns `disk` with its fsyncs measured.
    pub(crate) fn wrap_disk(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(TimedDisk { disk, fsync_seconds: self.metrics.fsync_seconds.clone() })
    }

    /// It is zero until the chain is recovered, when no check needs it.
    fn get_block_interval(&self) -> Duration {
        self.feed.get().and_then(Feed::get_block_interval).unwrap_or_default()
    }

    fn read_health(&self) -> Health {
        self.build_health(self.feed.get())
    }

    /// A stuck thread may hold a lock of the status. The heartbeats alone then decide.
    async fn read_health_with_timeout(self: Arc<Self>) -> Health {
        let monitor = self.clone();
        let read = tokio::task::spawn_blocking(move || monitor.read_health());
        let health = tokio::time::timeout(MAX_READY_HEARTBEAT_AGE, read).await;
        health.ok().and_then(Result::ok).unwrap_or_else(|| self.build_health(None))
    }

    fn build_health(&self, feed: Option<&Feed>) -> Health {
        Health {
            status: feed.and_then(Feed::get_status),
            activity: feed.and_then(Feed::get_validator_activity),
            engine_heartbeat_age: self.engine_heartbeat.get_age(),
            oldest_heartbeat: (self.watchdog.find_oldest_heartbeat().into_iter())
                .chain(feed.map(Feed::get_dispatch_heartbeat))
                .max_by_key(|(_, age)| *age),
            oldest_background_heartbeat: self.background_watchdog.find_oldest_heartbeat(),
            rpc_heartbeat_age: self.rpc_heartbeat.get_age(),
            clock_fault: feed.and_then(|_| self.clock_check.lock().get_fault()),
            is_stopping: self.is_stopping.load(Ordering::Relaxed),
            lacks_recent_index: feed.is_some_and(Feed::lacks_recent_index),
            index_rebuild_height: feed.and_then(Feed::get_index_rebuild_height),
            // After `status`, so that it covers every block that a finished backfill has stored.
            unindexed_height: feed.and_then(Feed::find_unindexed_height),
            max_vote_lag: compute_max_active_lag(feed.and_then(Feed::get_block_interval).unwrap_or_default()),
            role: self.role,
        }
    }
}

impl MonitoringServer {
    /// Listens only if `monitoring.listen_address` is set.
    pub(crate) fn start_serving<Key>(home: &Home<Key>) -> Result<Self> {
        let watchdog = Arc::new(Watchdog::default());
        let monitor = Arc::new(Monitor {
            metrics: Metrics::new(&home.config),
            started_at: Instant::now(),
            feed: OnceLock::new(),
            mesh: OnceLock::new(),
            engine_heartbeat: watchdog.watch_thread("engine"),
            watchdog,
            background_watchdog: Arc::default(),
            rpc_heartbeat: ThreadHeartbeat::new("rpc"),
            clock_check: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            role: match &home.config.follower {
                None => NodeRole::Validator,
                Some(follower) if follower.archive || !home.config.storage.archives.is_empty() => {
                    NodeRole::ArchiveFollower
                }
                Some(_) => NodeRole::Follower,
            },
            resources: ResourceMetrics::default(),
        });
        let stop_signal = monitor.resources.clone().start_sampling(home.get_data_directory())?;
        let section = &home.config.monitoring;
        let peer_count = if home.config.follower.is_none() { home.genesis.validators.get_count() } else { 0 };
        let runtime =
            section.listen_address.map(|address| serve_monitor(address, &monitor, peer_count)).transpose()?;
        Ok(Self {
            monitor,
            shutdown_delay: section.shutdown_delay,
            _runtime: runtime,
            _sampler_stop_signal: stop_signal,
        })
    }

    /// After `signal`, fails `/readyz` for `monitoring.shutdown_delay`, so that a load balancer can
    /// remove the node while it still serves.
    pub(crate) async fn wait_for_shutdown(&self, signal: impl Future<Output = Result<()>>) -> Result<()> {
        signal.await?;
        self.monitor.is_stopping.store(true, Ordering::Relaxed);
        tokio::time::sleep(self.shutdown_delay).await;
        Ok(())
    }
}

fn serve_monitor(address: SocketAddr, monitor: &Arc<Monitor>, peer_count: usize) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).max_blocking_threads(2).thread_name("monitoring");
    let runtime = jonquil_dial::build_runtime(&mut builder)?;
    let listener = runtime
        .block_on(TcpListener::bind(address))
        .with_context(|| format!("cannot listen on monitoring.listen_address {address}"))?;
    let mut registry = Registry::default();
    monitor.metrics.register_metrics(registry.sub_registry_with_prefix("jonquil"));
    monitor.resources.clone().register_metrics(registry.sub_registry_with_prefix("jonquil"));
    registry.register_collector(Box::new(StatusCollector(monitor.clone())));
    let router = Router::new()
        .route("/metrics", get(encode_metrics).with_state(Arc::new(registry)))
        .route("/livez", route_check(Health::check_liveness))
        .route("/healthz", route_check(Health::check_serving))
        .route("/readyz", route_check(Health::check_readiness))
        .with_state(monitor.clone());
    let max_count = jonquil_rpc::DescriptorBudget::read_limit(peer_count).reserved_count / DESCRIPTOR_DIVISOR;
    runtime.spawn(accept_connections(listener, router, max_count.clamp(1, MAX_CONNECTIONS)));
    Ok(runtime)
}

/// OPTIONS is the default method of HAProxy's health check.
fn route_check(check: fn(&Health) -> Result<(), String>) -> MethodRouter<Arc<Monitor>> {
    let answer = move |State::<Arc<Monitor>>(it)| async move {
        format_check(check(&it.read_health_with_timeout().await))
    };
    get(answer).options(answer)
}

async fn accept_connections(listener: TcpListener, router: Router, max_count: usize) {
    let mut tasks: VecDeque<JoinHandle<_>> = VecDeque::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let connection = hyper::server::conn::http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tasks.retain(|task| !task.is_finished());
        tasks.push_back(tokio::spawn(tokio::time::timeout(REQUEST_TIMEOUT, connection)));
        tasks.drain(..tasks.len().saturating_sub(max_count)).for_each(|task| task.abort());
        // A burst of connections must not close one whose request has arrived.
        tokio::task::yield_now().await;
    }
}

fn format_check(result: Result<(), String>) -> (StatusCode, String) {
    match result {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn idle_connections_do_not_delay_a_request() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut streams) = (listener.local_addr().unwrap(), Vec::new());
        tokio::spawn(accept_connections(
            listener,
            Router::new().route("/", get(async || "ok")),
            MAX_CONNECTIONS,
        ));
        for _ in 0..=MAX_CONNECTIONS {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        // The second one would have timed out by now, had the first one waited for a slot.
        for mut stream in streams.drain(MAX_CONNECTIONS - 1..).rev() {
            let mut response = String::new();
            stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            stream.read_to_string(&mut response).await.unwrap();
            assert!(response.ends_with("ok"), "{response}");
        }
    }
}
