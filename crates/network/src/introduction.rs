//! Sends change proofs to a peer that rejects this node's key, because it may have missed the change that added it.
//!
//! The dialer is anonymous, since a proof needs no trusted sender. The listener sends its epoch, and the dialer answers
//! with the length and the bytes of the proofs from that epoch on. The listener closes the connection once it has
//! handled them, so the next introduction starts from its new epoch.

use std::io;
use std::sync::Arc;

use jonquil_types::{ChainId, Epoch};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::handshake::WIRE_VERSION;

/// Limit of the encoded proofs of one introduction. One proof of the largest validator set takes about 70 kB.
pub const MAX_INTRODUCTION_BYTES: usize = 256 << 10;
/// Anyone can send proofs, so their verification gets at most this fraction of the connector thread.
const VERIFICATION_TIME_DIVISOR: u32 = 10;

/// The change proofs of this node. The connector thread calls it.
pub trait ProofExchange: Send + Sync {
    fn get_epoch(&self) -> Epoch;

    /// Returns at most `MAX_INTRODUCTION_BYTES`.
    fn encode_proofs(&self, first_epoch: Epoch) -> Vec<u8>;

    /// `bytes` are from an unauthenticated sender.
    fn handle_proofs(&self, bytes: &[u8]);
}

pub(crate) struct Introductions {
    proofs: Arc<dyn ProofExchange>,
    /// The senders wait for this lock in their order of arrival.
    next_verification_at: Mutex<Instant>,
}

pub(crate) fn build_introduction_protocol(chain_id: ChainId) -> Vec<u8> {
    format!("jonquil/{WIRE_VERSION}/{chain_id}/proofs").into_bytes()
}

impl Introductions {
    pub(crate) fn new(proofs: Arc<dyn ProofExchange>) -> Self {
        Self { proofs, next_verification_at: Mutex::new(Instant::now()) }
    }

    pub(crate) fn has_proofs(&self) -> bool {
        self.proofs.get_epoch() > Epoch(0)
    }

    /// Returns the epoch of the listener, but at most the own one.
    pub(crate) async fn send_proofs(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<Epoch> {
        let epoch = Epoch(stream.read_u32_le().await?);
        let bytes = self.proofs.encode_proofs(epoch);
        stream.write_u32_le(bytes.len() as u32).await?;
        stream.write_all(&bytes).await?;
        stream.flush().await?;
        if stream.read(&mut [0]).await? > 0 {
            return Err(io::Error::other("expected the end of the stream after the epoch"));
        }
        Ok(epoch.min(self.proofs.get_epoch()))
    }

    pub(crate) async fn receive_proofs(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<()> {
        stream.write_u32_le(self.proofs.get_epoch().0).await?;
        stream.flush().await?;
        let byte_count = stream.read_u32_le().await? as usize;
        if byte_count > MAX_INTRODUCTION_BYTES {
            return Err(io::Error::other(format!(
                "{byte_count} bytes of proofs exceed {MAX_INTRODUCTION_BYTES}"
            )));
        }
        let mut bytes = vec![0; byte_count];
        stream.read_exact(&mut bytes).await?;
        let mut next_verification_at = self.next_verification_at.lock().await;
        sleep_until(*next_verification_at).await;
        let started_at = Instant::now();
        self.proofs.handle_proofs(&bytes);
        *next_verification_at = started_at + started_at.elapsed() * VERIFICATION_TIME_DIVISOR;
        drop(next_verification_at);
        stream.shutdown().await
    }
}
