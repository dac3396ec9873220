//! The messages of the feed. A frame is a big-endian `u32` length and a Borsh value.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use futures_util::StreamExt;
use jonquil_dial::{CongestionControl, ReadHalf, WriteHalf, select_congestion_control, split_stream};
use jonquil_engine::{SyncRequest, SyncResponse};
use jonquil_rpc::Admission;
use jonquil_submission::ClientId;
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::{Block, Certificate, ChainId, NodePhase, Transaction, encode_value};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use crate::{ReadProbe, ReadProof};

pub const FEED_VERSION: u16 = 6;
/// The limit is above the largest batch of a forwarder. A longer frame closes the connection.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// Both ends send a frame at least this often.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A connection is closed if in this time neither a frame ends nor `MIN_PROGRESS_BYTES` of it are transferred.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_PROGRESS_BYTES: usize = 64 << 10;
/// A reader counts its timeouts in these intervals, so that a pause of its own process adds only one.
const READ_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A peer that sends no byte for this long is reported as silent.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// What precedes the block in the encoding of `Reply::Sync(SyncResponse::Block(_))`.
pub(crate) const BLOCK_REPLY_PREFIX: &[u8] = &[3, 0];

/// The first frame in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub version: u16,
    pub chain_id: ChainId,
}

/// A transaction, and the client that has submitted it.
pub type ForwardedTransaction = (Transaction, ClientId);

/// A message from a follower to its upstream.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Heartbeat,
    /// Whether to send `Reply::Body`. Certificates are always sent.
    PushBodies(bool),
    /// Answered by `Reply::Sync`, in order. The requests for which `is_page_request` holds have their own order, and
    /// their replies come in `Reply::PageFragment`s.
    Sync(SyncRequest),
    /// Answered by `Reply::Admission`, in order.
    Submit(Vec<ForwardedTransaction>),
    /// Answered by `Reply::ReadProof` in any order, or not at all.
    ReadProbe(ReadProbe),
    /// The number of `Reply::PageFragment`s that have arrived on this connection.
    AcknowledgeFragments(u64),
}

/// A message from an upstream to a follower.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Heartbeat(NodePhase),
    /// A block that the upstream has begun to execute. It may never commit.
    Body(Arc<Block>),
    /// The certificate of the upstream's newest block. Heights are skipped for a slow receiver.
    Commit(Certificate),
    Sync(SyncResponse),
    Admission(Admission),
    ReadProof(ReadProof),
    /// A part of an encoded `Reply::Sync`.
    PageFragment {
        bytes: Vec<u8>,
        is_last: bool,
    },
    /// The random IDs of the followers from the sender to an active validator. The routes between two heartbeats replace
    /// all earlier ones, and the last is the shortest. A validator sends none.
    Route(Vec<u64>),
    /// `EngineStatus::disk_delay_ms`, before each heartbeat.
    DiskDelay(u32),
}

pub(crate) fn is_page_request(request: &SyncRequest) -> bool {
    matches!(request, SyncRequest::Page { .. } | SyncRequest::BlockPage { .. })
}

pub struct FrameReader<Stream = ReadHalf>(FramedRead<Stream, LengthDelimitedCodec>);

/// It has no buffer, so that all connections share one copy of a block.
pub struct FrameWriter<Stream = WriteHalf>(Stream);

/// Exchanges `Hello` frames. The reader refuses frames above `max_read_bytes`.
pub async fn open_connection(
    stream: TcpStream,
    chain_id: ChainId,
    max_read_bytes: usize,
) -> Result<(FrameReader, FrameWriter)> {
    configure_socket(&stream)?;
    exchange_greetings(split_stream(stream), chain_id, max_read_bytes).await
}

pub(crate) fn configure_socket(stream: &TcpStream) -> std::io::Result<()> {
    // On a long path with loss, CUBIC can carry neither the chain nor the forwarded transactions.
    select_congestion_control(stream.into(), CongestionControl::Bbr);
    // A writer otherwise sees no progress until a third of the socket's buffer is free. Sandboxed kernels lack the option.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(2 * MIN_PROGRESS_BYTES as u32);
    stream.set_nodelay(true)
}

pub(crate) async fn exchange_greetings(
    (read_half, write_half): (ReadHalf, WriteHalf),
    chain_id: ChainId,
    max_read_bytes: usize,
) -> Result<(FrameReader, FrameWriter)> {
    let codec = LengthDelimitedCodec::builder().max_frame_length(max_read_bytes).new_codec();
    let mut reader = FrameReader(FramedRead::new(read_half, codec));
    let mut writer = FrameWriter(write_half);
    let expected = Hello { version: FEED_VERSION, chain_id };
    writer.write_message(&expected).await?;
    let actual: Hello = reader.read_message().await.context("no greeting of a Jonquil feed")?;
    anyhow::ensure!(
        actual == expected,
        "the peer has chain {} and feed version {}, expected chain {chain_id} and version {FEED_VERSION}",
        actual.chain_id,
        actual.version
    );
    Ok((reader, writer))
}

impl<Stream: AsyncRead + Unpin> FrameReader<Stream> {
    pub async fn read_message<T: BorshDeserialize>(&mut self) -> Result<T> {
        self.read_monitored_message(|| ()).await
    }

    /// Calls `report_silence` repeatedly while no byte has arrived for `SILENCE_TIMEOUT`.
    pub(crate) async fn read_monitored_message<T: BorshDeserialize>(
        &mut self,
        report_silence: impl Fn(),
    ) -> Result<T> {
        let mut silent_time = Duration::ZERO;
        let frame = 'frame: loop {
            let min_bytes = self.0.read_buffer().len() + MIN_PROGRESS_BYTES;
            for _ in 0..PROGRESS_TIMEOUT.as_millis() / READ_CHECK_INTERVAL.as_millis() {
                let byte_count = self.0.read_buffer().len();
                if let Ok(frame) = timeout(READ_CHECK_INTERVAL, self.0.next()).await {
                    break 'frame frame;
                }
                let is_silent = self.0.read_buffer().len() == byte_count;
                silent_time = if is_silent { silent_time + READ_CHECK_INTERVAL } else { Duration::ZERO };
                if silent_time >= SILENCE_TIMEOUT {
                    report_silence();
                }
            }
            anyhow::ensure!(
                self.0.read_buffer().len() >= min_bytes,
                "no frame and less than {MIN_PROGRESS_BYTES} bytes arrived within {PROGRESS_TIMEOUT:?}"
            );
        };
        borsh::from_slice(&frame.context("the peer closed the connection")??).context("malformed frame")
    }
}

impl<Stream: AsyncWrite + Unpin> FrameWriter<Stream> {
    pub async fn write_message(&mut self, message: &impl BorshSerialize) -> Result<()> {
        self.write_frame(encode_value(message).into()).await
    }

    pub(crate) async fn write_frame(&mut self, frame: Bytes) -> Result<()> {
        anyhow::ensure!(frame.len() <= MAX_MESSAGE_BYTES, "a frame exceeds {MAX_MESSAGE_BYTES} bytes");
        let prefix = (frame.len() as u32).to_be_bytes();
        let mut unsent = prefix.chain(frame);
        loop {
            let initial_bytes = unsent.remaining();
            let write = async {
                self.0.write_all_buf(&mut unsent).await?;
                self.0.flush().await
            };
            if let Ok(result) = timeout(PROGRESS_TIMEOUT, write).await {
                return Ok(result?);
            }
            anyhow::ensure!(
                initial_bytes - unsent.remaining() >= MIN_PROGRESS_BYTES,
                "the peer read less than {MIN_PROGRESS_BYTES} bytes within {PROGRESS_TIMEOUT:?}"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::DuplexStream;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[test]
    fn block_reply_is_its_prefix_and_the_encoded_block() {
        use jonquil_types::{Ballot, CertifiedBlock, Height, Round, Vote, testing};
        let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Precommit(None) };
        let certified = CertifiedBlock {
            block: Arc::new(Block::new(Default::default(), Default::default(), Vec::new())),
            certificate: testing::sign_certificate(0, ChainId::default(), vote, []),
        };
        let expected = [BLOCK_REPLY_PREFIX, &encode_value(&certified)].concat();
        assert_eq!(encode_value(&Reply::Sync(SyncResponse::Block(certified))), expected);
    }

    /// Returns the two ends of a link that carries `bytes_per_second` in steps of one second.
    fn open_link(bytes_per_second: usize) -> (FrameWriter<DuplexStream>, FrameReader<DuplexStream>) {
        let (sender, mut link_input) = tokio::io::duplex(bytes_per_second);
        let (mut link_output, receiver) = tokio::io::duplex(bytes_per_second);
        tokio::spawn(async move {
            let mut buffer = vec![0; bytes_per_second];
            while let Ok(count @ 1..) = tokio::io::AsyncReadExt::read(&mut link_input, &mut buffer).await
                && link_output.write_all(&buffer[..count]).await.is_ok()
            {
                sleep(Duration::from_secs(1)).await;
            }
        });
        (FrameWriter(sender), FrameReader(FramedRead::new(receiver, LengthDelimitedCodec::new())))
    }

    #[tokio::test(start_paused = true)]
    async fn silence_is_reported_only_while_no_byte_arrives() {
        let (silence_times, (mut writer, mut reader)) =
            (std::cell::RefCell::new(Vec::new()), open_link(20_000));
        let (message, report_silence) =
            (vec![7u8; 1 << 20], || silence_times.borrow_mut().push(Instant::now()));
        let (written, read) = tokio::join!(
            writer.write_message(&message),
            reader.read_monitored_message::<Vec<u8>>(report_silence)
        );
        assert!(written.is_ok() && read.is_ok() && silence_times.borrow().is_empty());
        let started_at = Instant::now();
        assert!(reader.read_monitored_message::<Vec<u8>>(report_silence).await.is_err());
        assert_eq!(silence_times.borrow().first(), Some(&(started_at + SILENCE_TIMEOUT)));
    }

    #[tokio::test(start_paused = true)]
    async fn large_frame_times_out_only_below_the_minimum_rate() {
        let message = vec![7u8; 4 << 20];
        let (mut writer, mut reader) = open_link(20_000);
        let (written, read) = tokio::join!(writer.write_message(&message), reader.read_message::<Vec<u8>>());
        written.unwrap();
        assert!(read.unwrap() == message);

        let ((mut writer, mut reader), started_at) = (open_link(5000), Instant::now());
        let (written, read) = tokio::join!(writer.write_message(&message), reader.read_message::<Vec<u8>>());
        assert!(written.is_err() && read.is_err());
        assert_eq!(started_at.elapsed(), PROGRESS_TIMEOUT);
    }
}
