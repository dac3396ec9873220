//! One WebSocket, served by two tasks.
//!
//! The first owns the socket and runs the submissions as they arrive. The second runs the reads and the streams, in
//! time slices and only as fast as the client receives their output. No write is delayed: messages that become
//! ready together share one.

use std::io;
use std::panic::resume_unwind;
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::poll;
use futures_util::stream::{self, Stream, StreamExt};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::LINGER_TIMEOUT;
use super::deduplication::{SentBooks, SentCertificates};
use super::frames::{encode_close_frame, read_request, write_frames};
use crate::connection::Connection;
use crate::limits::{INPUT_WINDOW_BYTES, TRANSFER_TIMEOUT};
use crate::overload::TimeSlice;
use crate::request::Request;
use crate::service::Service;

/// Every connection has this buffer. A larger payload is read past it.
const READ_BUFFER_BYTES: usize = 4 << 10;
/// A request of this size starts in order, and then continues in a task of its own, which any thread can run.
const MIN_PARALLEL_REQUEST_BYTES: usize = 8 << 10;

/// The permits of the input window bound the queues of requests.
type QueuedRequest = (Request, OwnedSemaphorePermit);

pub async fn serve_messages(
    socket: impl AsyncRead + AsyncWrite,
    service: Arc<Service>,
    connection: Arc<Connection>,
    drain_signal: &CancellationToken,
) {
    let (reader, writer) = tokio::io::split(socket);
    let ((submission_sender, mut submissions), (read_sender, reads)) =
        (unbounded_channel(), unbounded_channel());
    let _read_task = AbortOnDropHandle::new(tokio::spawn(run_requests(
        pace_reads(reads, connection.clone()),
        service.clone(),
        connection.clone(),
    )));
    let submissions = stream::poll_fn(move |context| submissions.poll_recv(context));
    // Not biased: a socket that always has input would use up the budget of each poll, and the calls would keep the
    // disk permits that they have been handed.
    tokio::select! {
        _ = receive_requests(reader, &connection, [submission_sender, read_sender], drain_signal) => {}
        () = run_requests(submissions, service, connection.clone()) => {}
        _ = send_messages(writer, &connection) => {}
    }
}

/// `queues` is indexed by priority.
async fn receive_requests(
    reader: impl AsyncRead + Unpin,
    connection: &Connection,
    queues: [UnboundedSender<QueuedRequest>; 2],
    drain_signal: &CancellationToken,
) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
    let window = Arc::new(Semaphore::new(INPUT_WINDOW_BYTES));
    // A connection may be idle between messages, so the timeout starts at the first byte of one.
    while let Some(input) = drain_signal.run_until_cancelled(reader.fill_buf()).await {
        if input?.is_empty() {
            return Ok(());
        }
        let request = timeout(TRANSFER_TIMEOUT, read_request(&mut reader, connection)).await??;
        if let Some(request) = request.filter(|_| !connection.outbox.is_closed()) {
            let permit = window.clone().acquire_many_owned(request.get_size() as u32).await;
            let queue = &queues[request.get_priority() as usize];
            queue.send((request, permit.map_err(io::Error::other)?)).map_err(io::Error::other)?;
        }
    }
    // A response holds the permit of its request until it is written.
    let close_when_answered = async {
        let _permit = window.acquire_many(INPUT_WINDOW_BYTES as u32).await;
        connection.outbox.close_with_reason("the node is stopping");
        std::future::pending().await
    };
    let mut sink = tokio::io::sink();
    tokio::select! {
        result = tokio::io::copy_buf(&mut reader, &mut sink) => result.map(drop),
        result = close_when_answered => result,
    }
}

fn pace_reads(
    reads: UnboundedReceiver<QueuedRequest>,
    connection: Arc<Connection>,
) -> impl Stream<Item = QueuedRequest> {
    stream::unfold(
        (reads, connection, TimeSlice::new()),
        |(mut reads, connection, mut time_slice)| async move {
            let was_idle = reads.is_empty();
            let mut read = reads.recv().await?;
            if was_idle {
                time_slice = TimeSlice::new();
            }
            time_slice.yield_if_expired().await;
            connection.outbox.wait_for_capacity().await;
            if let Some(read_timeout) = connection.get_options().read_timeout {
                read.0.refuse_if_older(read_timeout);
            }
            Some((read, (reads, connection, time_slice)))
        },
    )
}

/// Starts `requests` in order, and runs them and the streams that they open concurrently.
async fn run_requests(
    requests: impl Stream<Item = QueuedRequest>,
    service: Arc<Service>,
    connection: Arc<Connection>,
) {
    let run_request = |(request, permit): QueuedRequest| {
        let (service, connection, priority) = (service.clone(), connection.clone(), request.get_priority());
        let is_large = request.get_size() >= MIN_PARALLEL_REQUEST_BYTES;
        let mut call = Box::pin(async move {
            let (mut response, streams) = request.run_calls(&service, &connection).await;
            response.window_permit = Some(permit);
            connection.outbox.push_message(priority, response);
            join_all(streams).await;
        });
        async move {
            if !is_large {
                call.await;
            } else if poll!(&mut call).is_pending()
                && let Err(error) = AbortOnDropHandle::new(tokio::spawn(call)).await
                && let Ok(panic) = error.try_into_panic()
            {
                resume_unwind(panic);
            }
        }
    };
    requests.for_each_concurrent(None, run_request).await;
}

async fn send_messages(mut writer: impl AsyncWrite + Unpin, connection: &Connection) -> io::Result<()> {
    let (mut sent_certificates, mut sent_books) = (SentCertificates::default(), SentBooks::default());
    while let Some(mut frames) = connection.outbox.take_frames().await {
        sent_certificates.insert_notifications(&mut frames, connection);
        frames.iter_mut().for_each(|frame| sent_books.deduplicate_result(&mut frame.message));
        write_frames(&mut writer, &frames).await?;
    }
    writer.write_all(&encode_close_frame(connection.outbox.get_close_reason())).await?;
    writer.shutdown().await?;
    sleep(LINGER_TIMEOUT).await;
    Ok(())
}
