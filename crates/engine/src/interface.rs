//! The contract between the engine and its driver: events in, actions out.
//!
//! The driver performs the actions of one kind in order. Different kinds may run concurrently. Peers
//! are named by their index in the newest [`PeerTable`].

use std::sync::Arc;

use jonquil_mempool::{FeeJob, FeeReport, Inserted, Mempool};
use jonquil_submission::{Refusal, Submitter};
use jonquil_types::{
    Block, BlockId, BlockRecord, BlockTimeline, Certificate, CertifiedBlock, ChangeProof, Decision, Epoch,
    Evidence, ExecutionOutput, Hash, Header, Height, PublicKey, SignedChange, SigningState, TileHashes,
    TileId, Transaction, TransactionId, ValidatorHistory, ValidatorIndex, VerifiedTransaction,
};

use crate::{
    IngressCommands, IngressReport, Message, PeerTable, ReadQuorum, SnapshotManifest, SyncRequest,
    VerifiedMessage,
};

/// What a node recovered from its disk. The application state is at the last of `recent_blocks`.
pub struct BootState {
    /// The history starts at the genesis. It has every change of the committed blocks, and may have later ones.
    pub history: Arc<ValidatorHistory>,
    /// `None` if the vote log is missing, or damaged before its tail.
    pub signing_state: Option<SigningState>,
    /// The last `MAX_HEIGHT_WINDOW` committed blocks in ascending order; fewer only below that height.
    pub recent_blocks: Vec<CertifiedBlock>,
    /// The highest stored commit certificate above `recent_blocks`, where the replay has ended at a gap. It is verified
    /// under `history`. No peer may know of it, and the vote log forbids a second vote up to its height.
    pub unreplayed_certificate: Option<Certificate>,
    /// The decisions of this node's intact checkpoints whose history is damaged. It trusts them as it would have at a start.
    pub skipped_checkpoints: Vec<Decision>,
    /// The stored bodies that `signing_state` has votes or locks for.
    pub undecided_blocks: Vec<Arc<Block>>,
    /// Empty of transactions, with the replay set of the committed chain.
    pub mempool: Mempool,
}

impl BootState {
    /// Returns the table with which an engine for `own_key` starts.
    pub fn build_peer_table(&self, own_key: PublicKey) -> PeerTable {
        let height = self.recent_blocks.last().map_or(Height(0), |tip| tip.block.get_height());
        PeerTable::new(self.history.clone(), own_key, height)
    }
}

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "most events are messages, and a box would add an allocation")]
pub enum Event {
    /// The time of `Engine::get_next_deadline` has come.
    Timeout,
    /// The driver will stop the node once `Engine::is_ready_for_shutdown`, or after a timeout.
    PrepareShutdown,
    /// The consensus connection to a peer is established, or has replaced an older one.
    PeerConnected(ValidatorIndex),
    PeerDisconnected(ValidatorIndex),
    Message {
        from: ValidatorIndex,
        message: VerifiedMessage,
    },
    /// A frame of this peer did not decode or verify.
    InvalidMessage {
        from: ValidatorIndex,
        /// The highest signed height of a decoded message, and the epoch that the verifier assumed for it.
        signed_at: Option<(Height, Epoch)>,
    },
    /// This peer has sent a valid proof of another change than the one that ends an epoch of this node at `height`.
    ConflictingChange {
        from: ValidatorIndex,
        height: Height,
    },
    /// Consecutive proofs from a sender that is no peer. The driver has verified them under the history of a `PeerTable`.
    ChangeProofs(Vec<ChangeProof>),
    /// Client transactions, answered by `Action::Admitted` with the same `token`.
    Submit {
        token: u64,
        submitter: Submitter,
        transactions: Vec<Transaction>,
    },
    /// A change whose approvals the driver has verified. It is ignored unless it ends the current epoch.
    SubmitChange(Arc<SignedChange>),
    /// Answers `Action::VerifyTransactions` with the output of `jonquil_types::verify_transactions`.
    TransactionsVerified {
        source: TransactionSource,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
    },
    /// Answers `Action::VerifyCertificate` with the verdict of `Verifier::is_valid_certificate`.
    CertificateVerified {
        block_id: BlockId,
        is_valid: bool,
    },
    /// Answers `Action::CheckFees`.
    FeesChecked(FeeReport),
    /// The committed state has this fee after a parameter change or a restore. It precedes every later `Executed`.
    FeeChanged(u64),
    /// Every `Action::WriteVoteLog` up to this sequence number is fsynced.
    VoteLogSynced(u64),
    /// Every `Action::WriteBlockLog` up to this sequence number is fsynced.
    BlockLogSynced(u64),
    /// One of the fsyncs of a write has ended. A driver may omit it for an fsync that took less than 100 ms.
    FsyncFinished(LogKind),
    Executed {
        block_id: BlockId,
        output: Arc<ExecutionOutput>,
    },
    /// Answers `ExecutionJob::RestoreChunk`. `is_valid` also covers the manifest's `chunk_count`.
    ChunkRestored {
        height: Height,
        index: u32,
        is_valid: bool,
    },
    /// Answers `ExecutionJob::FinishRestore`: a restart now resumes from this height or a later one.
    RestoreSynced(Height),
    /// Answers `Action::Backfill`.
    BackfillJobFinished(BackfillReport),
    /// Asks the validators for their claims on this nonce. The driver keeps to `compute_probe_interval`, and sends
    /// another nonce if no `Action::ReportReadQuorum` follows.
    ReadProbe(Hash),
    /// From an `Action::Forward` of the engine.
    IngressCommands(IngressCommands),
    /// From an `Action::Forward` of the ingress.
    IngressReport(IngressReport),
}

impl Event {
    /// Whether a driver that has detached the [`IngressWorker`](crate::IngressWorker) passes the event to that.
    pub fn is_for_ingress(&self) -> bool {
        match self {
            Self::Submit { .. } | Self::IngressCommands(_) => true,
            Self::Message { message, .. } => matches!(message.as_message(), Message::Gossip(_)),
            Self::FeesChecked(report) => !matches!(report, FeeReport::Proposal { .. }),
            Self::TransactionsVerified { source, .. } => !matches!(source, TransactionSource::Repair { .. }),
            _ => false,
        }
    }
}

/// A height is missing if this node should keep it, and lacks a durable, intact copy of its block or receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BackfillReport {
    /// The next height to fetch; 0 if the pass has none left.
    pub target_height: Height,
    /// The highest missing height, or 0.
    pub missing_height: Height,
    pub missing_count: u64,
    /// Further heights to fetch, which the archive lists. They are not lost if no peer has them.
    pub optional_count: u64,
    /// Whether an import from the archive may still supply or reveal a missing height, or one waits for room on the disk.
    pub awaits_archive: bool,
    /// Set for `BackfillJob::StorePage` and `BackfillJob::ResumePage`.
    pub verdict: Option<PageVerdict>,
    /// The next tile of the block accumulator to fetch.
    pub missing_tile: Option<TileId>,
    /// The tiles that are known to lack hashes, including those that a pass has skipped.
    pub missing_tile_count: u64,
    /// Whether the pass over the tiles continues. The first one after `BackfillJob::Scan` verifies them all.
    pub is_in_tile_pass: bool,
    /// Set for `BackfillJob::ReadLink`, if the block log has that header.
    pub stored_link: Option<BlockLink>,
}

/// What a block states about earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockLink {
    pub height: Height,
    pub block_id: BlockId,
    pub parent_id: BlockId,
    pub included_result: Option<(Height, Hash)>,
}

impl BlockLink {
    pub fn new(header: &Header, included_result: Option<(Height, Hash)>) -> Self {
        Self {
            height: header.height,
            block_id: header.compute_id(),
            parent_id: header.parent_id,
            included_result,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageVerdict {
    /// Valid, and as long as a page can be or as was needed.
    Full,
    Short,
    /// The commits before the invalid one are stored.
    Invalid,
    /// The worker holds the rest of the page until `BackfillJob::ResumePage`.
    Unproven(UnprovenDecision),
    /// The block of the target is unproven, although the sender may be honest. The next height that can be proven
    /// is at most `next_height`.
    Unconfirmed {
        next_height: Height,
    },
}

/// A decision from before the block accumulator that only retired keys have certified, and that no later block names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnprovenDecision {
    pub height: Height,
    pub decision: Decision,
    /// Whether only the result is in doubt.
    pub is_block_proven: bool,
    /// The nearest block from `height` upward whose ID is known. Its ancestors' headers can prove the block.
    pub anchor: Option<(Height, BlockId)>,
}

impl UnprovenDecision {
    /// Returns the height from which headers are needed, downward, to prove the block.
    pub fn get_needed_height(&self) -> Option<Height> {
        self.anchor.map(|(height, _)| height).filter(|height| *height > self.height)
    }

    /// Whether the headers have led to another block.
    pub fn is_block_refuted(&self) -> bool {
        self.anchor
            .is_some_and(|(height, block_id)| height == self.height && block_id != self.decision.block_id)
    }

    /// Takes unverified headers in descending order, and returns whether the anchor has moved.
    pub fn follow_ancestors(&mut self, headers: &[Header]) -> bool {
        let old_anchor = self.anchor;
        for header in headers {
            if header.height > self.height && self.anchor == Some((header.height, header.compute_id())) {
                self.anchor = Some((header.height - 1, header.parent_id));
            }
        }
        self.is_block_proven |= self.anchor == Some((self.height, self.decision.block_id));
        self.anchor != old_anchor
    }
}

#[derive(Clone, Debug)]
pub enum BackfillJob {
    /// Ends the pass, and finds the segments that lack receipts or a file.
    Scan,
    /// Verifies the checksums of the next few stored commits.
    Scrub,
    /// Makes the stored commits durable and readable, and targets the highest missing height up to this one.
    Seek(Height),
    /// Like `Seek` without a limit, for the heights that lack even their block. Until no target is left, the jobs
    /// concern only those heights, and the pages are those of `SyncRequest::BlockPage`.
    SeekBlocks,
    /// Verifies and stores the parts of the page that starts at the target height.
    StorePage(Vec<Vec<u8>>),
    /// Continues after `PageVerdict::Unproven`, with the verdict of the peers on that decision.
    ResumePage { is_confirmed: bool },
    /// Verifies and stores a peer's hashes of the missing tile.
    StoreTile { id: TileId, hashes: TileHashes },
    /// Computes what it can of the missing tile from this node's own files, and continues with the next tile.
    RebuildTile(TileId),
    /// Continues the pass over the tiles, or starts one over the missing tiles.
    SeekTile,
    /// Reads the link of a stored block for block sync, and changes no pass.
    ReadLink(Height),
}

#[derive(Clone, Debug)]
pub enum Action {
    /// Best effort, on `message.get_channel()`. `to` never includes this validator.
    Send {
        to: Vec<ValidatorIndex>,
        message: Message,
    },
    VerifyTransactions {
        source: TransactionSource,
        transactions: Vec<Transaction>,
    },
    /// On the critical path of the prevote, and never dropped.
    VerifyCertificate {
        block_id: BlockId,
        certificate: Certificate,
    },
    /// Reads the committed state, on a chain with a fee. A proposal may wait for it, and it is never dropped.
    CheckFees(FeeJob),
    /// A state replaces all earlier ones, so only the newest of a queue needs writing.
    WriteVoteLog {
        sequence: u64,
        state: SigningState,
    },
    /// Commit heights ascend. They jump only for the history of a snapshot, and back after an aborted restore.
    WriteBlockLog {
        sequence: u64,
        record: BlockRecord,
    },
    Execute(ExecutionJob),
    /// Background work. The next job follows only after `Event::BackfillJobFinished`.
    Backfill(BackfillJob),
    /// The driver reads the answer from its disk and sends `Message::SyncResponse` to `to`. The engine
    /// limits the request rate of each peer; the driver may drop requests when its queue is full.
    Serve {
        to: ValidatorIndex,
        request: SyncRequest,
    },
    /// One result per transaction of `Event::Submit`. Each was decided at or below the committed `height`.
    Admitted {
        token: u64,
        height: Height,
        results: Vec<Result<Inserted, Refusal>>,
    },
    /// Applies to all later actions and events. The driver also passes its history to the `Verifier`.
    SetPeers(Arc<PeerTable>),
    /// Answers `Event::ReadProbe`. The quorum is of the latest epoch, and this node has committed its claimed height.
    ReportReadQuorum {
        nonce: Hash,
        quorum: Arc<ReadQuorum>,
    },
    /// Only after `Engine::detach_ingress`: an event for the other of the two. The ingress must get it before any event
    /// that a later action causes, because the fee worker's state must not be ahead of the pool.
    Forward(Box<Event>),
    RecordTimeline(BlockTimeline),
    StoreEvidence(Evidence),
    /// The node must stop. The engine ignores all later events.
    Halt(HaltReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionSource {
    /// A client waits for it. A few of these jobs may run at once.
    Submission { job_number: u64 },
    /// Background work. A few of these jobs may run at once.
    Gossip {
        job_number: u64,
        /// Whether an own proposal is about to need the result.
        is_urgent: bool,
    },
    /// On the critical path of the prevote, and never dropped.
    Repair { block_id: BlockId },
}

#[derive(Clone, Debug)]
pub enum ExecutionJob {
    /// Executes a child of the committed block or of an overlay into an overlay, and answers with `Event::Executed`.
    Execute(Arc<Block>),
    /// Drops the overlays of this block and its descendants.
    Discard(BlockId),
    /// Applies the overlay of this block, which exists, and drops all but those of its descendants.
    Commit(CertifiedBlock),
    /// Set while the node is far behind: checkpoints would then take CPU time and disk bandwidth from sync.
    DeferCheckpoints(bool),
    /// Starts a restore and abandons any earlier one. The committed state stays in use.
    BeginRestore(Arc<SnapshotManifest>),
    RestoreChunk {
        index: u32,
        bytes: Vec<u8>,
    },
    AbortRestore,
    /// Every chunk was valid and the history is in the block log: replaces the committed state, drops
    /// all overlays and writes a checkpoint.
    FinishRestore,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HaltReason {
    #[error("execution result {local} at height {height} differs from the certified result {certified}")]
    ResultMismatch { height: Height, local: Hash, certified: Hash },
    #[error("the certified block at height {height} does not extend the local chain")]
    ConflictingChain { height: Height },
}

#[derive(Clone, Copy, Debug)]
pub enum LogKind {
    Blocks,
    Votes,
}
