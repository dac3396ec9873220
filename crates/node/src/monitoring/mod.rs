//! `/metrics`, `/livez` and `/readyz`. They have their own port and thread, so they answer during the
//! replay at start-up and while RPC is saturated, and stay private when RPC is public.

mod health;
mod metrics;
mod status_collector;
mod timed_disk;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use jonquil_rpc::Feed;
use jonquil_storage::Disk;
use jonquil_types::Height;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use self::health::Health;
pub(crate) use self::metrics::Metrics;
use self::status_collector::StatusCollector;
use self::timed_disk::TimedDisk;
use crate::Home;

/// Further connections wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 64;
/// A connection serves one request, within this time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// `accept` fails while the process is out of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What the threads of a node report, and the endpoints read.
pub(crate) struct Monitor {
    pub(crate) metrics: Metrics,
    /// Before the chain is recovered from the disk.
    pub(crate) started_at: Instant,
    /// Absent until the chain is recovered from the disk.
    feed: OnceLock<Feed>,
    heartbeat_at: Mutex<Option<Instant>>,
    is_stopping: AtomicBool,
    halt_height: Option<Height>,
    data_directory: PathBuf,
}

/// Serves a [`Monitor`] until it is dropped.
pub(crate) struct MonitoringServer {
    pub(crate) monitor: Arc<Monitor>,
    shutdown_delay: Duration,
    _runtime: Option<Runtime>,
}

impl Monitor {
    pub(crate) fn attach_feed(&self, feed: Feed) {
        self.feed.get_or_init(|| feed);
    }

    /// The thread that determines the phase calls this at least once a second.
    pub(crate) fn record_heartbeat(&self) {
        *self.heartbeat_at.lock() = Some(Instant::now());
    }

    /// Returns `disk` with its fsyncs measured.
    pub(crate) fn wrap_disk(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(TimedDisk { disk, fsync_seconds: self.metrics.fsync_seconds.clone() })
    }

    fn read_health(&self) -> Health {
        Health {
            status: self.feed.get().and_then(Feed::get_status),
            heartbeat_age: self.heartbeat_at.lock().map(|time| time.elapsed()).unwrap_or_default(),
            is_stopping: self.is_stopping.load(Ordering::Relaxed),
            halt_height: self.halt_height,
        }
    }
}

impl MonitoringServer {
    /// Listens only if `monitoring.listen_address` is set.
    pub(crate) fn start_serving<Key>(home: &Home<Key>) -> Result<Self> {
        let monitor = Arc::new(Monitor {
            metrics: Metrics::new(&home.config),
            started_at: Instant::now(),
            feed: OnceLock::new(),
            heartbeat_at: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            halt_height: home.config.engine.halt_height,
            data_directory: home.get_data_directory(),
        });
        let section = &home.config.monitoring;
        let runtime = section.listen_address.map(|address| serve_monitor(address, &monitor)).transpose()?;
        Ok(Self { monitor, shutdown_delay: section.shutdown_delay, _runtime: runtime })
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

fn serve_monitor(address: SocketAddr, monitor: &Arc<Monitor>) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("monitoring").enable_all().build()?;
    let listener = runtime
        .block_on(TcpListener::bind(address))
        .with_context(|| format!("cannot listen on monitoring.listen_address {address}"))?;
    let mut registry = Registry::default();
    monitor.metrics.register_metrics(registry.sub_registry_with_prefix("jonquil"));
    registry.register_collector(Box::new(StatusCollector(monitor.clone())));
    let router = Router::new()
        .route("/metrics", get(encode_metrics).with_state(Arc::new(registry)))
        .route(
            "/livez",
            get(async |State::<Arc<Monitor>>(it)| format_check(it.read_health().check_liveness())),
        )
        .route(
            "/readyz",
            get(async |State::<Arc<Monitor>>(it)| format_check(it.read_health().check_readiness())),
        )
        .with_state(monitor.clone());
    runtime.spawn(accept_connections(listener, router));
    Ok(runtime)
}

async fn accept_connections(listener: TcpListener, router: Router) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        let connection = hyper::server::conn::http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            let _ = tokio::time::timeout(REQUEST_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

async fn encode_metrics(State(registry): State<Arc<Registry>>) -> Result<impl IntoResponse, StatusCode> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}

fn format_check(result: Result<(), String>) -> (StatusCode, String) {
    match result {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}
