//! Submits presigned transactions on plain WebSocket connections.
//!
//! Unlike the client library, a connection sends each transaction once, to one node, however many are unanswered or
//! refused. The library's `Verifier` checks every confirmation.

mod connection;
mod gaps;
mod socket;

use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use futures_util::future::select_ok;
use jonquil_api::coalescing::FLUSH_INTERVAL;
use jonquil_api::limits::{MAX_SUBMISSION_BYTES, MAX_SUBMISSION_COUNT};
use jonquil_client::EndpointAddress;
use jonquil_types::Transaction;
use tokio::sync::{mpsc, oneshot};

use self::connection::Connection;
use self::socket::Target;
use super::assignment::select_connection;
use super::count_cores;
use super::dispatch::Dispatcher;
use crate::LoadOptions;
use crate::report::RequestKey;

/// The dispatch thread waits for a connection that has yet to encode this many calls.
const MAX_QUEUED_CALLS: usize = 4096;
const MAX_SENDER_THREADS: usize = 8;

struct Submission {
    key: RequestKey,
    endpoint: u32,
    transaction: Transaction,
}

enum Command {
    Send(Vec<Submission>),
    /// Answered once the earlier submissions are reported as sent.
    Synchronize(oneshot::Sender<()>),
}

/// Collects the next call of one connection.
struct CallBuffer {
    submissions: Vec<Submission>,
    byte_count: usize,
    commands: mpsc::Sender<Command>,
}

/// The dispatch thread's end of all connections.
pub(super) struct DirectSenders {
    /// For each endpoint, `connection_count` buffers of the other clients and then as many of the flooding one.
    buffers: Vec<CallBuffer>,
    connection_count: usize,
    /// The index of the [`FLUSH_INTERVAL`] in which the buffered submissions were due.
    interval_index: u64,
}

/// Fails unless `options.flood_source` can connect to one of `addresses`.
pub(super) async fn check_flood_source(options: &LoadOptions, addresses: &[String]) -> Result<()> {
    let source = options.flood_source;
    let attempts =
        EndpointAddress::parse_list(addresses, &options.client_config)?.into_iter().map(|address| {
            Box::pin(
                async move { Target { node_index: 0, address, source: Some(source) }.open_socket().await },
            )
        });
    select_ok(attempts)
        .await
        .map(drop)
        .with_context(|| format!("--flood-source {source} can connect to no endpoint"))
}

impl CallBuffer {
    fn send_command(&self, command: Command) -> Result<()> {
        self.commands.blocking_send(command).ok().context("a connection task stopped")
    }

    fn flush_call(&mut self) -> Result<()> {
        if self.submissions.is_empty() {
            return Ok(());
        }
        self.byte_count = 0;
        let submissions = self.submissions.drain(..).collect();
        self.send_command(Command::Send(submissions))
    }
}

impl DirectSenders {
    /// Each connection opens when it gets its first call.
    pub fn start_senders(
        dispatcher: Dispatcher,
        addresses: &[String],
        options: &LoadOptions,
    ) -> Result<Self> {
        let (dispatcher, connection_count) = (Arc::new(dispatcher), usize::from(options.connections.get()));
        let (mut buffers, mut connections) = (Vec::new(), Vec::new());
        for (node_index, address) in
            EndpointAddress::parse_list(addresses, &options.client_config)?.iter().enumerate()
        {
            let sources = [None, Some(options.flood_source)];
            for source in sources.into_iter().flat_map(|source| std::iter::repeat_n(source, connection_count))
            {
                let target = Target { node_index, address: address.clone(), source };
                let (commands, queue) = mpsc::channel(MAX_QUEUED_CALLS);
                connections.push(Connection::new(target, dispatcher.clone()).serve_commands(queue));
                buffers.push(CallBuffer { submissions: Vec::new(), byte_count: 0, commands });
            }
        }
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(count_cores().min(MAX_SENDER_THREADS))
            .thread_name("load-sender")
            .enable_all()
            .build()?;
        connections.into_iter().for_each(|connection| drop(runtime.spawn(connection)));
        let mut stop_signal = dispatcher.shared.stop_signal.clone();
        thread::Builder::new()
            .name("load-sender".into())
            .spawn(move || runtime.block_on(stop_signal.changed()))?;
        Ok(Self { buffers, connection_count, interval_index: 0 })
    }

    /// Sends the buffered calls if the next request, which is due at `at_us`, belongs to a later interval.
    pub fn advance_time(&mut self, at_us: u64) -> Result<()> {
        let interval_index = at_us / FLUSH_INTERVAL.as_micros() as u64;
        if std::mem::replace(&mut self.interval_index, interval_index) != interval_index {
            self.flush_calls()?;
        }
        Ok(())
    }

    pub fn flush_calls(&mut self) -> Result<()> {
        self.buffers.iter_mut().try_for_each(CallBuffer::flush_call)
    }

    pub fn queue_transaction(
        &mut self,
        node_index: usize,
        key: RequestKey,
        endpoint: u32,
        transaction: Transaction,
    ) -> Result<()> {
        let first_index = (2 * node_index + usize::from(key.is_flood)) * self.connection_count;
        let buffer = &mut self.buffers[first_index + select_connection(key.account, self.connection_count)];
        buffer.byte_count += transaction.get_size();
        buffer.submissions.push(Submission { key, endpoint, transaction });
        // The other half of each limit is for skips.
        if buffer.submissions.len() >= MAX_SUBMISSION_COUNT / 2
            || buffer.byte_count >= MAX_SUBMISSION_BYTES / 2
        {
            buffer.flush_call()?;
        }
        Ok(())
    }

    /// Returns once every submission is reported as sent.
    pub fn finish_sending(self) -> Result<()> {
        let mut completions = Vec::new();
        for mut buffer in self.buffers {
            let (reply, completion) = oneshot::channel();
            buffer.flush_call()?;
            buffer.send_command(Command::Synchronize(reply))?;
            completions.push(completion);
        }
        completions
            .into_iter()
            .try_for_each(|completion| completion.blocking_recv().context("a connection task stopped"))
    }
}
