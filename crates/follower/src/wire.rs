//! The messages of the feed. A frame is a big-endian `u32` length and a Borsh value.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use futures_util::StreamExt;
use jonquil_engine::{SyncRequest, SyncResponse};
use jonquil_rpc::Admission;
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::{Block, Certificate, ChainId, NodePhase, Transaction, encode_value};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

pub const FEED_VERSION: u16 = 2;
/// The limit is above the largest batch of a forwarder. A longer frame closes the connection.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// Both ends send a frame at least this often.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A connection on which one frame takes longer to arrive or to leave is closed.
const FRAME_TIMEOUT: Duration = Duration::from_secs(5);

/// The first frame in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub version: u16,
    pub chain_id: ChainId,
}

/// A message from a follower to its upstream.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Heartbeat,
    /// Whether to send `Reply::Body`. Certificates are always sent.
    PushBodies(bool),
    /// Answered by `Reply::Sync`, in order.
    Sync(SyncRequest),
    /// Answered by `Reply::Admission`, in order.
    Submit(Vec<Transaction>),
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
}

pub struct FrameReader(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);

/// It has no buffer, so that all connections share one copy of a block.
pub struct FrameWriter(OwnedWriteHalf);

/// Exchanges `Hello` frames. The reader refuses frames above `max_read_bytes`.
pub async fn open_connection(
    stream: TcpStream,
    chain_id: ChainId,
    max_read_bytes: usize,
) -> Result<(FrameReader, FrameWriter)> {
    stream.set_nodelay(true)?;
    let (read_half, write_half) = stream.into_split();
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

impl FrameReader {
    pub async fn read_message<T: BorshDeserialize>(&mut self) -> Result<T> {
        let frame = timeout(FRAME_TIMEOUT, self.0.next()).await;
        let frame = frame.with_context(|| format!("no frame arrived within {FRAME_TIMEOUT:?}"))?;
        borsh::from_slice(&frame.context("the peer closed the connection")??).context("malformed frame")
    }
}

impl FrameWriter {
    pub async fn write_message(&mut self, message: &impl BorshSerialize) -> Result<()> {
        self.write_frame(encode_value(message).into()).await
    }

    pub(crate) async fn write_frame(&mut self, frame: Bytes) -> Result<()> {
        anyhow::ensure!(frame.len() <= MAX_MESSAGE_BYTES, "a frame exceeds {MAX_MESSAGE_BYTES} bytes");
        let prefix = (frame.len() as u32).to_be_bytes();
        let result = timeout(FRAME_TIMEOUT, self.0.write_all_buf(&mut prefix.chain(frame))).await;
        Ok(result.with_context(|| format!("the peer read no frame within {FRAME_TIMEOUT:?}"))??)
    }
}
