//! An upstream that relays a real feed, and alters it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use anyhow::Result;
use jonquil_engine::{SnapshotManifest, SyncResponse};
use jonquil_follower::wire::{MAX_REQUEST_BYTES, Reply, Request, open_connection};
use jonquil_rpc::{Admission, Refusal};
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::{Block, BlockPosition, ChainId, Height, NodePhase, Timestamp};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Another body under the real certificate.
    ForgedBlock,
    /// The real signatures on a far higher height.
    ForgedHeight,
    ForgedChunk,
    ForgedChunkCount,
    /// Heartbeats only, once `is_triggered` is set.
    Stall,
    /// Every block, but the phase `stalled` once `is_triggered` is set.
    StalledPhase,
    DroppedSubmissions,
    RefusedSubmissions,
}

pub struct Proxy {
    pub address: String,
    behavior: Behavior,
    /// An honest proxy accepts connections only once it is set.
    pub is_triggered: AtomicBool,
    pub altered_count: AtomicUsize,
}

fn forge_block(block: &Block) -> Arc<Block> {
    let position = BlockPosition { time: Timestamp(u64::MAX), ..block.get_header().get_position() };
    Arc::new(Block::new(position, block.get_metadata().clone(), block.get_transactions().to_vec()))
}

impl Proxy {
    pub fn start_relaying(
        runtime: &Runtime,
        target: String,
        chain_id: ChainId,
        behavior: Behavior,
    ) -> Arc<Self> {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = Arc::new(Self { address, behavior, is_triggered: false.into(), altered_count: 0.into() });
        let shared = proxy.clone();
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                if behavior != Behavior::Honest || shared.is_triggered.load(SeqCst) {
                    tokio::spawn(shared.clone().relay_connection(stream, target.clone(), chain_id));
                }
            }
        });
        proxy
    }

    async fn relay_connection(
        self: Arc<Self>,
        stream: TcpStream,
        target: String,
        chain_id: ChainId,
    ) -> Result<()> {
        let (mut requests, reply_writer) = open_connection(stream, chain_id, MAX_REQUEST_BYTES).await?;
        let (mut replies, mut request_writer) =
            open_connection(TcpStream::connect(target).await?, chain_id, MAX_MESSAGE_BYTES).await?;
        let reply_writer = Mutex::new(reply_writer);
        let relay_requests = async {
            loop {
                let request = requests.read_message().await?;
                match self.intercept_request(&request) {
                    Some(reply) => reply_writer.lock().await.write_message(&reply).await?,
                    None => request_writer.write_message(&request).await?,
                }
            }
        };
        let relay_replies = async {
            loop {
                if let Some(reply) = self.alter_reply(replies.read_message().await?) {
                    reply_writer.lock().await.write_message(&reply).await?;
                }
            }
        };
        tokio::select! { result = relay_requests => result, result = relay_replies => result }
    }

    fn intercept_request(&self, request: &Request) -> Option<Reply> {
        let Request::Submit(transactions) = request else { return None };
        let result = match self.behavior {
            Behavior::DroppedSubmissions => Ok(()),
            Behavior::RefusedSubmissions => Err(Refusal::Overloaded),
            _ => return None,
        };
        self.altered_count.fetch_add(1, SeqCst);
        Some(Reply::Admission(Admission {
            height: Height(u64::MAX),
            results: vec![result.map(|()| jonquil_rpc::Inserted::New); transactions.len()],
        }))
    }

    fn alter_reply(&self, mut reply: Reply) -> Option<Reply> {
        match (self.behavior, &mut reply) {
            (Behavior::ForgedBlock, Reply::Body(block)) => *block = forge_block(block),
            (Behavior::ForgedBlock, Reply::Sync(SyncResponse::Block(certified))) => {
                certified.block = forge_block(&certified.block);
            }
            (Behavior::ForgedHeight, Reply::Commit(certificate)) => certificate.vote.height.0 += 1_000_000,
            (Behavior::ForgedChunk, Reply::Sync(SyncResponse::Chunk { bytes: Some(bytes), .. })) => {
                let index = bytes.len() / 2;
                bytes[index] ^= 1;
            }
            (Behavior::ForgedChunkCount, Reply::Sync(SyncResponse::Manifest(Some(manifest)))) => {
                *manifest = Arc::new(SnapshotManifest {
                    chunk_count: manifest.chunk_count + 1,
                    ..(**manifest).clone()
                });
            }
            (Behavior::StalledPhase, Reply::Heartbeat(phase)) if self.is_triggered.load(SeqCst) => {
                *phase = NodePhase::Stalled;
            }
            (Behavior::Stall, Reply::Heartbeat(_) | Reply::DiskDelay(_)) => return Some(reply),
            (Behavior::Stall, _) if self.is_triggered.load(SeqCst) => {
                self.altered_count.fetch_add(1, SeqCst);
                return None;
            }
            _ => return Some(reply),
        }
        self.altered_count.fetch_add(1, SeqCst);
        Some(reply)
    }
}
