//! Snapshot sync: fetches the blocks that the replay set needs, and restores a peer's checkpoint chunk by chunk.
//!
//! The blocks go first, because the peers' retention deletes them. The chain waits at its tip until the restore ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jonquil_state::BlockProof;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{
    Decision, Hash, HeaderChain, Height, MonotonicTime, RulesVersion, ValidatorIndex, hash_value,
};

use super::ancestors::TrustedAncestors;
use super::blocks::get_lag;
use super::decision_poll::DecisionPoll;
use super::download::Downloader;
use super::history::SnapshotHistory;
use super::restore_pace::{ChunkPace, RestoreEstimates};
use super::tip_check::{TipCheck, TipVerdict};
use crate::context::{Context, Role};
use crate::pipeline::BlockPipeline;
use crate::{Action, ExecutionJob, Message, SnapshotManifest, SyncRequest, UnprovenDecision};

const MANIFEST_TIMEOUT: Duration = Duration::from_millis(400);
/// A follower stops waiting once every upstream has answered.
const UPSTREAM_MANIFEST_TIMEOUT: Duration = Duration::from_secs(1);
/// A restore that has gained nothing for this long is abandoned once every peer has failed to send its next item.
/// The sources of its manifest are then avoided.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for block sync between two attempts.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Collections in a row without `f + 1` equal manifests, after which a smaller group is accepted: the few
/// honest peers that have a checkpoint may be needed for a quorum.
const MAX_INCONCLUSIVE_COLLECTIONS: u32 = 4;
/// A validator that restores the offer of such a group repeats its request for manifests at this interval.
const RECOLLECTION_INTERVAL: Duration = Duration::from_secs(5);
/// Chunks that are requested or being verified at once.
const CHUNK_WINDOW: usize = 64;
/// A follower whose restore lasts this long compares its sources with the other upstreams.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// One chunk can take this long on a fast but distant connection, in TCP's slow start.
const MAX_SLOW_START_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct SnapshotSync {
    stage: Stage,
    /// When the stage ends: the next attempt, the choice of a manifest, or the end of a stuck restore.
    deadline: MonotonicTime,
    /// The offers since the last choice. One that misses its collection counts in the next.
    manifests: BTreeMap<ValidatorIndex, Arc<SnapshotManifest>>,
    distrusted_peers: BTreeSet<ValidatorIndex>,
    inconclusive_count: u32,
    estimates: RestoreEstimates,
    attempts: RestoreAttempts,
    /// The height of a restored state whose checkpoint is not durable yet.
    unsynced_height: Option<Height>,
    /// See `BootState::skipped_checkpoints`.
    skipped_checkpoints: Vec<Decision>,
}

/// What the restores have shown since the node has last finished one or caught up.
#[derive(Default)]
struct RestoreAttempts {
    has_every_offer_failed: bool,
    /// The longest response time of a chunk. One that arrives after the abort of its restore counts.
    max_response_time: Duration,
    /// The equal offers of `f + 1` peers that have ended a restore. The next choice takes them, so that Byzantine peers
    /// cannot end each restore and then withdraw theirs.
    superseding_manifests: Option<BTreeMap<ValidatorIndex, Arc<SnapshotManifest>>>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    CollectingManifests {
        awaited_peers: Vec<ValidatorIndex>,
    },
    Restoring(Box<Restore>),
}

struct Restore {
    manifest: Arc<SnapshotManifest>,
    sources: Vec<ValidatorIndex>,
    /// When a validator next asks for manifests, while at most `f` peers offer this one.
    recollect_at: Option<MonotonicTime>,
    /// The chunks in the window, each with its sender while it is being verified.
    open_chunks: BTreeMap<u32, Option<ValidatorIndex>>,
    next_chunk_index: u32,
    /// The senders of valid chunks. One that connected after the choice is not among `sources`.
    chunk_senders: BTreeSet<ValidatorIndex>,
    pace: ChunkPace,
    /// Counts the blocks of the history in place of chunks.
    history_pace: ChunkPace,
    history: SnapshotHistory,
    /// Set until the peers have answered, if a gap lies between the tip and the history.
    tip_check: Option<TipCheck>,
    is_unlinked: bool,
    /// Retired keys can certify any state for a true block.
    is_result_confirmed: bool,
    result_poll: Option<DecisionPoll>,
    /// The proven height when the restore began.
    initial_proven_height: Height,
}

fn has_padded_history(manifest: &SnapshotManifest) -> bool {
    manifest.checkpoint.header.time - manifest.history_header.time > 2 * MAX_VALIDITY_WINDOW
}

/// The manifests of one offer differ only in their certificates.
fn get_offer(manifest: &SnapshotManifest) -> ((Height, Height), u32, Hash) {
    let subject = (&manifest.checkpoint.header, manifest.checkpoint.result, &manifest.history_header);
    let heights = (manifest.checkpoint.header.height, manifest.history_header.height);
    (heights, manifest.chunk_count, hash_value("offer", &subject))
}

impl Restore {
    fn get_height(&self) -> Height {
        self.manifest.checkpoint.header.height
    }

    /// Returns the connected upstreams that have what is missing, and the others that have reached the checkpoint's height.
    /// The sources choose the history, so a sender of chunks may lack it.
    fn partition_upstreams(&self, context: &Context) -> (Vec<ValidatorIndex>, Vec<ValidatorIndex>) {
        let has_history = self.count_missing_blocks() == 0;
        let (sources, mut alternatives): (Vec<_>, Vec<_>) = (context.peers.list_connected().into_iter())
            .partition(|peer| {
                self.sources.contains(peer) || has_history && self.chunk_senders.contains(peer)
            });
        alternatives.retain(|peer| context.peers.get_peer(*peer).progress.height > self.get_height());
        (sources, alternatives)
    }

    fn count_missing_blocks(&self) -> u32 {
        let heights = self.history.get_missing_heights();
        (*heights.end() + 1 - heights.start().0).0.try_into().unwrap_or(u32::MAX)
    }

    fn count_missing_chunks(&self) -> u32 {
        self.manifest.chunk_count - self.next_chunk_index + self.open_chunks.len() as u32
    }
}

impl SnapshotSync {
    pub(super) fn new(skipped_checkpoints: Vec<Decision>) -> Self {
        Self { skipped_checkpoints, ..Self::default() }
    }

    fn get_restore_mut(&mut self, height: Height) -> Option<&mut Restore> {
        match &mut self.stage {
            Stage::Restoring(restore) if restore.get_height() == height => Some(restore),
            _ => None,
        }
    }

    /// Renumbers the peers for a new epoch. A chunk whose sender is gone is attributed to this node.
    pub(super) fn convert_peers(
        &mut self,
        convert_index: impl Fn(ValidatorIndex) -> Option<ValidatorIndex>,
        context: &Context,
    ) {
        self.distrusted_peers = self.distrusted_peers.iter().copied().filter_map(&convert_index).collect();
        self.manifests.clear();
        self.attempts.superseding_manifests = None;
        if let Stage::Restoring(restore) = &mut self.stage {
            restore.sources = restore.sources.iter().copied().filter_map(&convert_index).collect();
            for sender in restore.open_chunks.values_mut().flatten() {
                *sender = convert_index(*sender).unwrap_or(context.get_own_index());
            }
            restore.tip_check.iter_mut().for_each(|check| check.forget_peers(context.now.monotonic));
            restore.result_poll = None;
        }
    }

    pub(super) fn discard_above(&mut self, last_height: Height, context: &mut Context) {
        self.manifests.retain(|_, manifest| manifest.checkpoint.header.height <= last_height);
        self.attempts.superseding_manifests = None;
        if matches!(&self.stage, Stage::Restoring(restore) if restore.get_height() > last_height) {
            self.abort_restore(context);
        }
    }

    /// Distrusts `peer` if it has offered the manifest that is being restored, and returns whether it has.
    pub(super) fn remove_source(&mut self, peer: ValidatorIndex, context: &mut Context) -> bool {
        let Stage::Restoring(restore) = &mut self.stage else { return false };
        let sources = &mut restore.sources;
        let Some(index) = sources.iter().position(|source| *source == peer) else { return false };
        self.distrusted_peers.insert(sources.remove(index));
        if sources.is_empty() {
            self.abort_restore(context);
        }
        true
    }

    fn abort_restore(&mut self, context: &mut Context) {
        context.push_action(Action::Execute(ExecutionJob::AbortRestore));
        self.set_stage(Stage::Idle, RETRY_DELAY, context);
    }

    pub(super) fn is_collecting(&self) -> bool {
        matches!(self.stage, Stage::CollectingManifests { .. })
    }

    /// Whether a crash would undo a restore. A vote implies a durable parent, so none is cast meanwhile.
    pub(super) fn is_restore_unsynced(&self) -> bool {
        self.unsynced_height.is_some()
    }

    pub(super) fn get_history(&self) -> Option<&SnapshotHistory> {
        if let Stage::Restoring(restore) = &self.stage { Some(&restore.history) } else { None }
    }

    pub(super) fn get_history_mut(&mut self) -> Option<&mut SnapshotHistory> {
        if let Stage::Restoring(restore) = &mut self.stage { Some(&mut restore.history) } else { None }
    }

    pub(super) fn is_restoring(&self) -> bool {
        matches!(self.stage, Stage::Restoring(_))
    }

    pub(super) fn advance_stage(
        &mut self,
        needs_snapshot: bool,
        downloader: &Downloader,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) {
        let is_due = self.deadline <= context.now.monotonic;
        match &self.stage {
            Stage::Idle if is_due && needs_snapshot => self.request_manifests(context),
            Stage::Idle if get_lag(pipeline, context) == 0 => self.attempts = RestoreAttempts::default(),
            // The node has caught up, and a restore would keep it from voting.
            Stage::CollectingManifests { .. } if !needs_snapshot && get_lag(pipeline, context) == 0 => {
                self.set_stage(Stage::Idle, RETRY_DELAY, context)
            }
            Stage::CollectingManifests { awaited_peers }
                if is_due || context.role == Role::Follower && awaited_peers.is_empty() =>
            {
                self.choose_manifest(pipeline, context)
            }
            Stage::Restoring(_) if context.role == Role::Follower => {
                self.leave_slow_sources(downloader, context)
            }
            Stage::Restoring(_) => self.leave_inconclusive_offer(pipeline, context),
            _ => {}
        }
    }

    /// Returns the upstreams whose chunk time a restoring follower needs to judge its sources.
    pub(super) fn list_probe_targets(&self, context: &Context) -> Vec<ValidatorIndex> {
        match &self.stage {
            Stage::Restoring(restore)
                if context.role == Role::Follower
                    && restore.count_missing_chunks().max(restore.count_missing_blocks()) > 0
                    && context.now.monotonic - restore.pace.restore_started_at >= PROBE_DELAY =>
            {
                restore.partition_upstreams(context).1
            }
            _ => Vec::new(),
        }
    }

    fn leave_slow_sources(&mut self, downloader: &Downloader, context: &mut Context) {
        let Stage::Restoring(restore) = &mut self.stage else { return };
        if restore.tip_check.is_some() {
            return;
        }
        // The blocks of the history go first.
        let (missing_count, total_count, pace) = match restore.count_missing_blocks() {
            0 => (restore.count_missing_chunks(), restore.manifest.chunk_count, &mut restore.pace),
            block_count => (block_count, block_count, &mut restore.history_pace),
        };
        let Some(item_duration) = pace.update_sample(missing_count, context.now.monotonic) else { return };
        let (sources, mut alternatives) = restore.partition_upstreams(context);
        // If the own link is the bottleneck, the chunks of an alternative are as slow.
        let max_time = MAX_SLOW_START_DURATION.max(item_duration / 2);
        alternatives.retain(|peer| downloader.get_chunk_time(*peer).is_some_and(|time| time < max_time));
        let [remaining, total] = [missing_count, total_count].map(|count| item_duration * count);
        if let Some(peer) = self.estimates.select_alternative(&sources, &alternatives, remaining, total) {
            self.distrusted_peers.remove(&peer);
            self.abort_restore(context);
        }
    }

    /// At most `f` sources can be alone with a checkpoint, and send it slowly. An offer of `f + 1` has an honest source.
    fn leave_inconclusive_offer(&mut self, pipeline: &BlockPipeline, context: &mut Context) {
        let (Stage::Restoring(restore), now) = (&mut self.stage, context.now.monotonic) else { return };
        if restore.recollect_at.is_none_or(|time| now < time) {
            return;
        }
        let mut offers: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for (peer, manifest) in &self.manifests {
            if !self.distrusted_peers.contains(peer)
                && manifest.checkpoint.header.height >= pipeline.get_next_height()
            {
                offers.entry(get_offer(manifest)).or_default().insert(*peer, manifest.clone());
            }
        }
        offers.retain(|_, manifests| manifests.len() > context.get_fault_tolerance());
        if offers.contains_key(&get_offer(&restore.manifest)) {
            restore.recollect_at = None;
        } else if let Some((_, manifests)) = offers.pop_last() {
            self.attempts.superseding_manifests = Some(manifests);
            self.abort_restore(context);
        } else {
            restore.recollect_at = Some(now + RECOLLECTION_INTERVAL);
            let peers = context.peers.select_peers(usize::MAX, |_| true);
            context.send_message(peers, Message::SyncRequest(SyncRequest::Manifest));
        }
    }

    /// Call it if no peer has sent the next item of the restore. On a slow link, `extra_delay` allows for repeated requests.
    pub(super) fn abort_stalled_restore(&mut self, extra_delay: Duration, context: &mut Context) {
        if self.deadline + 2 * extra_delay <= context.now.monotonic {
            self.reject_manifest(context);
        }
    }

    pub(super) fn record_response_time(&mut self, response_time: Duration) {
        self.attempts.max_response_time = self.attempts.max_response_time.max(response_time);
    }

    /// Returns the response time that the timeouts of a restore must allow for. A peer without the checkpoint answers
    /// fast even on a slow link. The result is zero until every offer has failed, because a Byzantine peer can raise it.
    pub(super) fn get_expected_response_time(&self) -> Duration {
        if self.is_restoring() && self.attempts.has_every_offer_failed {
            self.attempts.max_response_time
        } else {
            Duration::ZERO
        }
    }

    /// Aborts the restore, and distrusts the sources of its manifest.
    pub(super) fn reject_manifest(&mut self, context: &mut Context) {
        if let Stage::Restoring(restore) = &self.stage {
            self.distrusted_peers.extend(&restore.sources);
            self.abort_restore(context);
        }
    }

    fn set_stage(&mut self, stage: Stage, timeout: Duration, context: &Context) {
        (self.stage, self.deadline) = (stage, context.now.monotonic + timeout);
    }

    fn request_manifests(&mut self, context: &mut Context) {
        // Every honest offer may be needed to outnumber the false ones.
        let peers = context.peers.select_peers(usize::MAX, |_| true);
        if peers.is_empty() {
            return;
        }
        context.send_message(peers.clone(), Message::SyncRequest(SyncRequest::Manifest));
        let timeout =
            if context.role == Role::Follower { UPSTREAM_MANIFEST_TIMEOUT } else { MANIFEST_TIMEOUT };
        self.set_stage(Stage::CollectingManifests { awaited_peers: peers }, timeout, context);
    }

    pub(super) fn handle_manifest(
        &mut self,
        from: ValidatorIndex,
        manifest: Option<Arc<SnapshotManifest>>,
        context: &Context,
    ) {
        if let Stage::CollectingManifests { awaited_peers } = &mut self.stage {
            awaited_peers.retain(|peer| *peer != from);
        }
        match manifest.filter(|it| !context.config.is_above_halt_height(it.checkpoint.header.height)) {
            Some(manifest) => self.manifests.insert(from, manifest),
            None => self.manifests.remove(&from),
        };
    }

    /// Takes a manifest that `f + 1` peers offer, and so an honest one. A Byzantine peer can misstate the
    /// chunk count, pad the history, or name a checkpoint that no honest peer has. A follower can count on
    /// no majority, so it tries the offers in turn, the newest first.
    fn choose_manifest(&mut self, pipeline: &BlockPipeline, context: &mut Context) {
        let collected = std::mem::take(&mut self.manifests);
        let mut manifests = self.attempts.superseding_manifests.take().unwrap_or(collected);
        manifests.retain(|_, manifest| manifest.checkpoint.header.height >= pipeline.get_next_height());
        if manifests.keys().all(|peer| self.distrusted_peers.contains(peer)) {
            self.attempts.has_every_offer_failed |= !self.distrusted_peers.is_empty();
            self.distrusted_peers.clear();
        }
        let mut offers: BTreeMap<_, Vec<ValidatorIndex>> = BTreeMap::new();
        for (peer, manifest) in manifests.iter().filter(|(peer, _)| !self.distrusted_peers.contains(peer)) {
            offers.entry(get_offer(manifest)).or_default().push(*peer);
        }
        let is_validator = context.role == Role::Validator;
        let rank_offer = |sources: &Vec<ValidatorIndex>| {
            let source_count = if is_validator { sources.len() } else { 0 };
            let has_honest_source = source_count > context.get_fault_tolerance();
            let estimate = Reverse(self.estimates.get_estimate(sources));
            (has_honest_source, estimate, !has_padded_history(&manifests[&sources[0]]), source_count)
        };
        let Some(sources) = offers.into_values().max_by_key(rank_offer) else {
            return self.set_stage(Stage::Idle, RETRY_DELAY, context);
        };
        let manifest = manifests[&sources[0]].clone();
        let offer_count = manifests.values().filter(|other| get_offer(other) == get_offer(&manifest)).count();
        let is_inconclusive = is_validator && offer_count <= context.get_fault_tolerance();
        if is_inconclusive && self.inconclusive_count < MAX_INCONCLUSIVE_COLLECTIONS {
            self.inconclusive_count += 1;
            return self.request_manifests(context);
        }
        self.inconclusive_count = 0;
        context.push_action(Action::Execute(ExecutionJob::BeginRestore(manifest.clone())));
        let chain = pipeline.get_chain();
        let has_gap = chain.get_tip().is_some() && manifest.history_header.height > chain.get_next_height();
        let restore = Restore {
            history: SnapshotHistory::new(&manifest, chain),
            tip_check: has_gap.then(|| TipCheck::new(chain, context.now.monotonic)),
            is_unlinked: false,
            is_result_confirmed: !context.is_retired_height(manifest.checkpoint.header.height),
            result_poll: None,
            manifest,
            sources,
            recollect_at: is_inconclusive.then(|| context.now.monotonic + RECOLLECTION_INTERVAL),
            open_chunks: BTreeMap::new(),
            next_chunk_index: 0,
            chunk_senders: BTreeSet::new(),
            pace: ChunkPace::new(context.now.monotonic),
            history_pace: ChunkPace::new(context.now.monotonic),
            initial_proven_height: context.get_proven_height(),
        };
        self.set_stage(Stage::Restoring(Box::new(restore)), RESTORE_TIMEOUT, context);
    }

    /// Whether the history must wait, because it may be that of a conflicting chain.
    pub(super) fn is_checking_tip(&self) -> bool {
        matches!(&self.stage, Stage::Restoring(restore) if restore.tip_check.is_some())
    }

    pub(super) fn handle_headers(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        chain: Option<&HeaderChain>,
        context: &mut Context,
    ) {
        let Stage::Restoring(restore) = &mut self.stage else { return };
        restore.tip_check.iter_mut().for_each(|check| check.record_headers(from, height, chain, context));
        restore.result_poll.iter_mut().for_each(|poll| poll.record_answer(from, height, chain));
    }

    pub(super) fn handle_proof(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        proof: Option<&BlockProof>,
        context: &mut Context,
    ) {
        let Stage::Restoring(restore) = &mut self.stage else { return };
        restore.tip_check.iter_mut().for_each(|check| check.record_proof(from, height, proof, context));
    }

    pub(super) fn advance_tip_check(&mut self, extra_delay: Duration, context: &mut Context) {
        let Stage::Restoring(restore) = &mut self.stage else { return };
        let Some(check) = restore.tip_check.as_mut().filter(|_| !context.is_halted()) else { return };
        match check.advance_check(&restore.sources, extra_delay, context) {
            None => {}
            Some(TipVerdict::Rejected) => self.reject_manifest(context),
            Some(verdict) => {
                (restore.tip_check, restore.is_unlinked) = (None, verdict == TipVerdict::Unlinked)
            }
        }
    }

    /// Checks the result of a checkpoint of a retired set, once the history has proven its block. Returns the request of
    /// the proof for which the check waits. Only a checkpoint from before the accumulator is decided by a poll.
    pub(super) fn advance_result_check(
        &mut self,
        ancestors: &TrustedAncestors,
        extra_delay: Duration,
        context: &mut Context,
    ) -> Option<SyncRequest> {
        let Stage::Restoring(restore) = &mut self.stage else { return None };
        if restore.is_result_confirmed || !restore.history.get_missing_heights().is_empty() {
            return None;
        }
        let (height, decision) = (restore.get_height(), restore.manifest.checkpoint.compute_decision());
        // No block names the last results of an epoch, and after a restart of all nodes no peer can prove them.
        let own_verdict = self.skipped_checkpoints.contains(&decision).then_some(true);
        let verdict = ancestors.check_result(height, decision).or(own_verdict);
        if verdict.is_none() && restore.history.get_last_rules_version() >= RulesVersion::V5 {
            return Some(SyncRequest::BlockProof(height));
        }
        let verdict = verdict.or_else(|| {
            let subject = UnprovenDecision { height, decision, is_block_proven: true, anchor: None };
            let poll =
                restore.result_poll.get_or_insert_with(|| DecisionPoll::new(subject, context.now.monotonic));
            // Unlike a receipt, a state has no last copy that only this source could supply.
            poll.advance_poll(extra_delay, context).map(|_| poll.has_honest_supporter(context))
        });
        match verdict {
            Some(false) => self.reject_manifest(context),
            _ => restore.is_result_confirmed = verdict.is_some(),
        }
        None
    }

    /// Returns the request of the lowest chunk that is not valid yet. That chunk may be in verification.
    pub(super) fn get_first_chunk_request(&self) -> Option<SyncRequest> {
        let Stage::Restoring(restore) = &self.stage else { return None };
        Some(SyncRequest::Chunk {
            height: restore.get_height(),
            index: *restore.open_chunks.first_key_value()?.0,
        })
    }

    /// Fills the window, and returns the requests for its chunks that are not here.
    pub(super) fn list_chunk_requests(&mut self) -> Vec<SyncRequest> {
        let Stage::Restoring(restore) = &mut self.stage else { return Vec::new() };
        while restore.open_chunks.len() < CHUNK_WINDOW
            && restore.next_chunk_index < restore.manifest.chunk_count
        {
            restore.open_chunks.insert(restore.next_chunk_index, None);
            restore.next_chunk_index += 1;
        }
        let missing_chunks = restore.open_chunks.iter().filter(|(_, sender)| sender.is_none());
        missing_chunks.map(|(&index, _)| SyncRequest::Chunk { height: restore.get_height(), index }).collect()
    }

    pub(super) fn handle_chunk(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        index: u32,
        bytes: Vec<u8>,
        context: &mut Context,
    ) {
        if let Some(restore) = self.get_restore_mut(height)
            && let Some(sender @ None) = restore.open_chunks.get_mut(&index)
        {
            *sender = Some(from);
            context.push_action(Action::Execute(ExecutionJob::RestoreChunk { index, bytes }));
        }
    }

    /// Returns the sender of the chunk, unless its restore has ended.
    pub(super) fn record_chunk_verdict(
        &mut self,
        height: Height,
        index: u32,
        is_valid: bool,
        now: MonotonicTime,
    ) -> Option<ValidatorIndex> {
        let restore = self.get_restore_mut(height)?;
        let sender = restore.open_chunks.get_mut(&index)?.take()?;
        if is_valid {
            restore.open_chunks.remove(&index);
            restore.chunk_senders.insert(sender);
            self.record_progress(now);
        }
        Some(sender)
    }

    pub(super) fn record_progress(&mut self, now: MonotonicTime) {
        self.deadline = now + RESTORE_TIMEOUT;
    }

    pub(super) fn record_sync(&mut self, height: Height) {
        self.unsynced_height.take_if(|restored| *restored == height);
    }

    /// Ends a restore whose chunks are valid and whose history is durable. Returns that history, and how many heights
    /// were proven meanwhile.
    pub(super) fn try_finish_restore(
        &mut self,
        pipeline: &BlockPipeline,
        context: &mut Context,
    ) -> Option<(SnapshotHistory, u64)> {
        match std::mem::take(&mut self.stage) {
            Stage::Restoring(restore)
                if restore.count_missing_chunks() == 0
                    && restore.is_result_confirmed
                    && restore.history.get_missing_heights().is_empty()
                    && pipeline.get_block_log().is_synced() =>
            {
                context.metrics.restored_snapshots += 1;
                if restore.is_unlinked {
                    context.metrics.unlinked_snapshots += 1;
                    tracing::warn!(
                        tip_height = %pipeline.get_executed_height(),
                        snapshot_height = %restore.get_height(),
                        "no peer can prove this node's tip, so a fork below the snapshot cannot be excluded"
                    );
                }
                (self.unsynced_height, self.estimates) =
                    (Some(restore.get_height()), RestoreEstimates::default());
                self.attempts = RestoreAttempts::default();
                self.set_stage(Stage::Idle, RETRY_DELAY, context);
                Some((restore.history, (context.get_proven_height() - restore.initial_proven_height.0).0))
            }
            stage => {
                self.stage = stage;
                None
            }
        }
    }
}
