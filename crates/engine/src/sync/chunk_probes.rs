//! Times one chunk from each upstream that offers another checkpoint than the one that a follower restores. That
//! shows, without an abort of the restore, whether its sources or the own link are slow.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, ValidatorIndex};

use super::download::{Downloader, MAX_ANSWER_DELAY};
use crate::context::Context;
use crate::{Message, SyncRequest};

const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// The interval is at least this multiple of the last chunk's time, which bounds the probes' share of a slow link.
const PROBE_INTERVAL_FACTOR: u32 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeStage {
    AwaitingManifest,
    AwaitingChunk(Height),
    Finished,
}

/// The start and the stage of each upstream's last probe.
#[derive(Default)]
pub(super) struct ChunkProbes(BTreeMap<ValidatorIndex, (MonotonicTime, ProbeStage)>);

impl ChunkProbes {
    pub(super) fn retain_peers(&mut self, is_connected: impl Fn(ValidatorIndex) -> bool) {
        self.0.retain(|peer, _| is_connected(*peer));
    }

    pub(super) fn start_due_probes(
        &mut self,
        mut peers: Vec<ValidatorIndex>,
        downloader: &Downloader,
        context: &mut Context,
    ) {
        let now = context.now.monotonic;
        peers.retain(|peer| match self.0.get(peer) {
            None => true,
            Some((started_at, ProbeStage::AwaitingChunk(_))) => now - *started_at >= MAX_ANSWER_DELAY,
            Some((started_at, _)) => {
                let chunk_time = downloader.get_chunk_time(*peer).unwrap_or_default();
                now - *started_at >= MIN_PROBE_INTERVAL.max(chunk_time * PROBE_INTERVAL_FACTOR)
            }
        });
        for peer in peers {
            self.0.insert(peer, (now, ProbeStage::AwaitingManifest));
            context.send_message(vec![peer], Message::SyncRequest(SyncRequest::Manifest));
        }
    }

    /// `height` is that of the checkpoint that `peer` offers.
    pub(super) fn handle_manifest(
        &mut self,
        peer: ValidatorIndex,
        height: Option<Height>,
        downloader: &mut Downloader,
        context: &mut Context,
    ) {
        let Some((_, stage @ ProbeStage::AwaitingManifest)) = self.0.get_mut(&peer) else { return };
        *stage = height.map_or(ProbeStage::Finished, ProbeStage::AwaitingChunk);
        if let Some(height) = height {
            downloader.send_probe(SyncRequest::Chunk { height, index: 0 }, peer, context);
        }
    }

    pub(super) fn record_chunk_response(&mut self, peer: ValidatorIndex, height: Height) {
        if let Some((_, stage)) = self.0.get_mut(&peer).filter(|it| it.1 == ProbeStage::AwaitingChunk(height))
        {
            *stage = ProbeStage::Finished;
        }
    }
}
