//! Snapshot sync: restores a peer's checkpoint chunk by chunk, then fetches the blocks that the
//! replay set needs.
//!
//! Appending that history moves the chain ahead of the application state. From then on the node
//! cannot execute blocks until it has restored this snapshot or a newer one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, ValidatorIndex};

use super::Engine;
use crate::{Action, ExecutionJob, Message, SnapshotManifest, SyncRequest};

const MANIFEST_TIMEOUT: Duration = Duration::from_millis(400);
/// A restore that gains nothing for this long is abandoned, and its manifest's sources are avoided.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for block sync between two attempts.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Collections in a row without `f + 1` equal manifests, after which a smaller group is accepted: the few
/// honest peers that have a checkpoint may be needed for a quorum.
const MAX_INCONCLUSIVE_COLLECTIONS: u32 = 4;
/// Chunks that are requested or being verified at once.
const CHUNK_WINDOW: usize = 16;

#[derive(Default)]
pub(super) struct SnapshotSync {
    stage: Stage,
    /// When the stage ends: the next attempt, the choice of a manifest, or the end of a stuck restore.
    deadline: MonotonicTime,
    distrusted_peers: BTreeSet<ValidatorIndex>,
    inconclusive_count: u32,
    /// The height of a restored state whose checkpoint is not durable yet.
    unsynced_height: Option<Height>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    CollectingManifests(BTreeMap<ValidatorIndex, Arc<SnapshotManifest>>),
    Restoring(Restore),
}

struct Restore {
    manifest: Arc<SnapshotManifest>,
    sources: Vec<ValidatorIndex>,
    /// The chunks in the window, each with its sender while it is being verified.
    open_chunks: BTreeMap<u32, Option<ValidatorIndex>>,
    next_chunk_index: u32,
}

impl Restore {
    fn get_height(&self) -> Height {
        self.manifest.checkpoint.header.height
    }

    fn has_all_chunks(&self) -> bool {
        self.open_chunks.is_empty() && self.next_chunk_index == self.manifest.chunk_count
    }
}

impl SnapshotSync {
    fn get_restore_mut(&mut self, height: Height) -> Option<&mut Restore> {
        match &mut self.stage {
            Stage::Restoring(restore) if restore.get_height() == height => Some(restore),
            _ => None,
        }
    }

    fn get_complete_restore(&self) -> Option<&Restore> {
        match &self.stage {
            Stage::Restoring(restore) if restore.has_all_chunks() => Some(restore),
            _ => None,
        }
    }

    /// Renumbers the peers for a new epoch. A chunk whose sender is gone is attributed to `own_index`.
    pub(super) fn convert_peers(
        &mut self,
        convert_index: impl Fn(ValidatorIndex) -> Option<ValidatorIndex>,
        own_index: ValidatorIndex,
    ) {
        self.distrusted_peers = self.distrusted_peers.iter().copied().filter_map(&convert_index).collect();
        match &mut self.stage {
            Stage::Idle => {}
            Stage::CollectingManifests(manifests) => manifests.clear(),
            Stage::Restoring(restore) => {
                restore.sources = restore.sources.iter().copied().filter_map(&convert_index).collect();
                for sender in restore.open_chunks.values_mut().flatten() {
                    *sender = convert_index(*sender).unwrap_or(own_index);
                }
            }
        }
    }

    /// Whether a crash would undo a restore. A vote implies a durable parent, so none is cast meanwhile.
    pub(super) fn is_restore_unsynced(&self) -> bool {
        self.unsynced_height.is_some()
    }

    /// Returns the first height of the history, once the history is being fetched.
    pub(super) fn get_history_start(&self) -> Option<Height> {
        self.get_complete_restore().map(|restore| restore.manifest.history_header.height)
    }
}

impl Engine {
    pub(super) fn is_state_stale(&self) -> bool {
        self.executed_height < self.chain.get_committed_height()
    }

    /// Returns whether snapshot sync has taken over from block sync.
    pub(super) fn advance_snapshot_sync(&mut self) -> bool {
        let is_due = self.snapshot_sync.deadline <= self.now.monotonic;
        match &self.snapshot_sync.stage {
            Stage::Idle if is_due && (self.is_state_stale() || self.needs_snapshot()) => {
                self.request_manifests()
            }
            Stage::CollectingManifests(_) if is_due => self.choose_manifest(),
            Stage::Restoring(restore) if is_due || restore.get_height() <= self.executed_height => {
                self.snapshot_sync.distrusted_peers.extend(restore.sources.clone());
                self.actions.push(Action::Execute(ExecutionJob::AbortRestore));
                self.set_snapshot_stage(Stage::Idle, RETRY_DELAY);
            }
            Stage::Restoring(restore) if restore.has_all_chunks() => self.fetch_history(restore.get_height()),
            Stage::Restoring(_) => self.request_chunks(),
            Stage::Idle | Stage::CollectingManifests(_) => {}
        }
        self.is_state_stale() || matches!(self.snapshot_sync.stage, Stage::Restoring(_))
    }

    fn set_snapshot_stage(&mut self, stage: Stage, timeout: Duration) {
        (self.snapshot_sync.stage, self.snapshot_sync.deadline) = (stage, self.now.monotonic + timeout);
    }

    fn request_manifests(&mut self) {
        // Every honest offer may be needed to outnumber the liars.
        let peers = self.peers.select_peers(usize::MAX, |_| true);
        self.send_message(peers, Message::SyncRequest(SyncRequest::Manifest));
        self.set_snapshot_stage(Stage::CollectingManifests(BTreeMap::new()), MANIFEST_TIMEOUT);
    }

    pub(super) fn handle_manifest(&mut self, from: ValidatorIndex, manifest: Option<Arc<SnapshotManifest>>) {
        if let (Stage::CollectingManifests(manifests), Some(manifest)) =
            (&mut self.snapshot_sync.stage, manifest)
            && !self.config.is_above_halt_height(manifest.checkpoint.header.height)
        {
            manifests.insert(from, manifest);
        }
    }

    /// Takes a manifest that `f + 1` peers offer, and so an honest one. A liar can misstate the chunk count,
    /// pad the history, or name a checkpoint that no honest peer has.
    fn choose_manifest(&mut self) {
        let Stage::CollectingManifests(mut manifests) = std::mem::take(&mut self.snapshot_sync.stage) else {
            return;
        };
        let min_height = self.chain.get_committed_height().max(self.executed_height + 1);
        let distrusted_peers = &mut self.snapshot_sync.distrusted_peers;
        manifests.retain(|_, manifest| manifest.checkpoint.header.height >= min_height);
        if manifests.keys().all(|peer| distrusted_peers.contains(peer)) {
            distrusted_peers.clear();
        }
        let get_offer = |manifest: &SnapshotManifest| {
            (manifest.checkpoint.header.height, manifest.history_header.height, manifest.chunk_count)
        };
        let mut offers: BTreeMap<_, Vec<ValidatorIndex>> = BTreeMap::new();
        for (peer, manifest) in manifests.iter().filter(|(peer, _)| !distrusted_peers.contains(peer)) {
            offers.entry(get_offer(manifest)).or_default().push(*peer);
        }
        let Some(sources) = offers.into_values().max_by_key(Vec::len) else {
            return self.set_snapshot_stage(Stage::Idle, RETRY_DELAY);
        };
        let manifest = manifests[&sources[0]].clone();
        let offer_count = manifests.values().filter(|other| get_offer(other) == get_offer(&manifest)).count();
        if offer_count <= self.committee.validators.get_fault_tolerance()
            && self.snapshot_sync.inconclusive_count < MAX_INCONCLUSIVE_COLLECTIONS
        {
            self.snapshot_sync.inconclusive_count += 1;
            return self.request_manifests();
        }
        self.snapshot_sync.inconclusive_count = 0;
        self.actions.push(Action::Execute(ExecutionJob::BeginRestore(manifest.clone())));
        let restore = Restore { manifest, sources, open_chunks: BTreeMap::new(), next_chunk_index: 0 };
        self.set_snapshot_stage(Stage::Restoring(restore), RESTORE_TIMEOUT);
        self.request_chunks();
    }

    fn request_chunks(&mut self) {
        let Stage::Restoring(restore) = &mut self.snapshot_sync.stage else { return };
        while restore.open_chunks.len() < CHUNK_WINDOW
            && restore.next_chunk_index < restore.manifest.chunk_count
        {
            restore.open_chunks.insert(restore.next_chunk_index, None);
            restore.next_chunk_index += 1;
        }
        let height = restore.get_height();
        let missing = restore.open_chunks.iter().filter(|(_, sender)| sender.is_none());
        let requests: Vec<_> = missing.map(|(&index, _)| SyncRequest::Chunk { height, index }).collect();
        requests.into_iter().for_each(|request| self.send_sync_request(request));
    }

    pub(super) fn handle_chunk(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        index: u32,
        bytes: Option<Vec<u8>>,
    ) {
        let (request, now) = (SyncRequest::Chunk { height, index }, self.now.monotonic);
        let Some(bytes) = bytes else { return self.downloader.record_unavailable(request, from, now) };
        // A chunk is not verified yet, so an unrequested one could displace the honest answer.
        if self.downloader.record_answer(request, from, now)
            && let Some(restore) = self.snapshot_sync.get_restore_mut(height)
            && let Some(sender @ None) = restore.open_chunks.get_mut(&index)
        {
            *sender = Some(from);
            self.actions.push(Action::Execute(ExecutionJob::RestoreChunk { index, bytes }));
        }
    }

    pub(super) fn handle_restored_chunk(&mut self, height: Height, index: u32, is_valid: bool) {
        let Some(restore) = self.snapshot_sync.get_restore_mut(height) else { return };
        let Some(sender) = restore.open_chunks.get_mut(&index).and_then(Option::take) else { return };
        if is_valid {
            restore.open_chunks.remove(&index);
            self.catch_up.record_advance(self.now.monotonic);
            self.snapshot_sync.deadline = self.now.monotonic + RESTORE_TIMEOUT;
        } else {
            self.downloader.record_invalid_answer(sender, self.now.monotonic);
        }
        self.advance_sync();
    }

    fn fetch_history(&mut self, last_height: Height) {
        while self.chain.get_committed_height() < last_height
            && !self.is_block_log_congested()
            && let Some(certified) = self.block_sync.take_block(self.get_window_start())
        {
            self.abandon_height();
            self.append_to_chain(certified, None);
            self.snapshot_sync.deadline = self.now.monotonic + RESTORE_TIMEOUT;
        }
        self.request_blocks(self.get_window_start(), last_height);
    }

    /// Stops all work on the height in progress, which the snapshot skips.
    fn abandon_height(&mut self) {
        self.stop_height();
        self.retain_proposals(|_| false);
    }

    pub(super) fn handle_restore_sync(&mut self, height: Height) {
        if self.snapshot_sync.unsynced_height.take_if(|restored| *restored == height).is_some() {
            self.start_voting();
        }
    }

    /// Installs the snapshot once its history is durable, and returns whether it did.
    pub(super) fn try_finish_restore(&mut self) -> bool {
        let height = self.chain.get_committed_height();
        let is_ready = self.snapshot_sync.get_complete_restore().is_some_and(|it| it.get_height() == height)
            && self.is_state_stale()
            && self.block_log.synced == self.block_log.written;
        if is_ready {
            self.actions.push(Action::Execute(ExecutionJob::FinishRestore));
            self.increment_counter("restored_snapshots");
            self.backfill.record_restore();
            self.executed_height = height;
            self.snapshot_sync.unsynced_height = Some(height);
            self.set_snapshot_stage(Stage::Idle, RETRY_DELAY);
            self.start_height(self.now.monotonic);
        }
        is_ready
    }
}
