//! The feed that a validator or a follower serves to its own followers.

use std::sync::Arc;

use anyhow::{Context, Result};
use jonquil_engine::Verifier;
use jonquil_follower::{FeedServer, Publisher};
use jonquil_types::CertifiedBlock;
use jonquil_workers::ServingWorker;
use tokio::runtime::Runtime;

use crate::Home;
use crate::backend::NodeBackend;
use crate::config::compute_sync_rate;
use crate::threads::{ThreadPriority, set_thread_priority};

/// The feed of one node, and the thread on which all of its connections run.
pub(crate) struct FeedService {
    pub(crate) publisher: Publisher,
    pub(crate) server: Arc<FeedServer>,
    pub(crate) runtime: Runtime,
}

impl FeedService {
    /// A validator passes `ThreadPriority::Background`, so that its votes go before its followers.
    pub(crate) fn new<Key>(
        home: &Home<Key>,
        tip: Option<&CertifiedBlock>,
        verifier: Arc<Verifier>,
        worker: &ServingWorker,
        priority: ThreadPriority,
    ) -> Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("feed").on_thread_start(move || set_thread_priority(priority));
        let runtime = jonquil_dial::build_runtime(&mut builder).context("cannot start the feed thread")?;
        let publisher = Publisher::new(tip.cloned());
        let server = FeedServer::new(
            home.config.feed.clone(),
            compute_sync_rate(),
            verifier,
            publisher.clone(),
            worker.create_copy(),
        );
        Ok(Self { publisher, server: Arc::new(server), runtime })
    }

    pub(crate) fn start_listening(&self, backend: Arc<NodeBackend>) -> Result<()> {
        let read_barrier = backend.read_barrier.clone();
        self.runtime.block_on(self.server.start_listening(backend, read_barrier))
    }
}
