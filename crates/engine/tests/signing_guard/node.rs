//! One engine of four validators with a disk in memory. The tests play its peers.

use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{
    Action, BootState, ChallengeAnswer, Engine, EngineConfig, Event, ExecutionJob, Message, Progress,
    ReadClaim, ReadQuorum, Refusal, SyncResponse, Verifier,
};
use jonquil_mempool::{Mempool, MempoolConfig};
use jonquil_types::ValidatorHistory;
use jonquil_types::testing::{build_genesis, derive_validator_key, sign_certificate};
use jonquil_types::*;

/// Proposes in round 0 of every fourth height from 1.
pub const OWN_INDEX: ValidatorIndex = ValidatorIndex(2);
pub const PEERS: [ValidatorIndex; 3] = [ValidatorIndex(0), ValidatorIndex(1), ValidatorIndex(3)];
pub const HEIGHT_WINDOW: u64 = 5;
const TIME_STEP: Duration = Duration::from_millis(50);

/// Only what is fsynced.
#[derive(Clone, Default)]
pub struct Disk {
    pub signing_state: Option<SigningState>,
    pub blocks: Vec<CertifiedBlock>,
    bodies: Vec<Arc<Block>>,
}

pub struct Node {
    pub engine: Engine,
    pub disk: Disk,
    /// While set, the writes of that log wait for their fsync.
    pub is_vote_log_paused: bool,
    pub is_block_log_paused: bool,
    /// The result of executing any block.
    pub result: ExecutionResult,
    /// The version of the blocks that the peers decide.
    pub rules_version: RulesVersion,
    /// Across all starts.
    pub sent_votes: Vec<Vote>,
    pub sent_proposals: Vec<Proposal>,
    pub challenge: Hash,
    pub sent_answers: Vec<ChallengeAnswer>,
    pub sent_claims: Vec<ReadClaim>,
    pub sent_delay_probes: Vec<(ValidatorIndex, MonotonicTime)>,
    pub last_sent_progress: Progress,
    pub read_quorums: Vec<Arc<ReadQuorum>>,
    pub refusals: Vec<Refusal>,
    unsynced_writes: Vec<Action>,
    pub genesis: Genesis,
    pub now: Now,
}

impl Disk {
    pub fn for_new_key() -> Self {
        Self { signing_state: Some(SigningState::default()), ..Self::default() }
    }

    fn boot_engine(&self, genesis: &Genesis, now: Now) -> Engine {
        let is_undecided = |body: &&Arc<Block>| body.get_height().0 > self.blocks.len() as u64;
        let boot = BootState {
            history: Arc::new(ValidatorHistory::from_genesis(genesis)),
            signing_state: self.signing_state.clone(),
            recent_blocks: self.blocks[self.blocks.len().saturating_sub(HEIGHT_WINDOW as usize)..].to_vec(),
            unreplayed_certificate: None,
            skipped_checkpoints: Vec::new(),
            undecided_blocks: self.bodies.iter().filter(is_undecided).cloned().collect(),
            mempool: Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 0),
        };
        let key = derive_validator_key(0, OWN_INDEX);
        Engine::new(EngineConfig::default(), genesis, key, boot, now.monotonic.0, now)
    }
}

impl Node {
    pub fn start_validator(disk: Disk) -> Self {
        let genesis = build_genesis(0, 4, Duration::from_millis(100), Hash::default());
        assert_eq!(genesis.get_height_window(), HEIGHT_WINDOW);
        let mut node = Self {
            engine: disk.boot_engine(&genesis, Now::default()),
            disk,
            is_vote_log_paused: false,
            is_block_log_paused: false,
            result: ExecutionResult::default(),
            rules_version: RulesVersion::LATEST,
            sent_votes: Vec::new(),
            sent_proposals: Vec::new(),
            challenge: Hash::default(),
            sent_answers: Vec::new(),
            sent_claims: Vec::new(),
            sent_delay_probes: Vec::new(),
            last_sent_progress: Progress::default(),
            read_quorums: Vec::new(),
            refusals: Vec::new(),
            unsynced_writes: Vec::new(),
            genesis,
            now: Now::default(),
        };
        node.restart_process();
        node
    }

    /// A power loss and a start.
    pub fn restart_process(&mut self) {
        self.unsynced_writes.clear();
        self.now = Now { monotonic: self.now.monotonic + TIME_STEP, wall: self.now.wall + TIME_STEP };
        self.engine = self.disk.boot_engine(&self.genesis, self.now);
        PEERS.into_iter().for_each(|peer| self.handle_event(Event::PeerConnected(peer)));
    }

    pub fn handle_event(&mut self, event: Event) {
        self.engine.handle_event(event, self.now);
        let answers: Vec<_> =
            self.engine.drain_actions().into_iter().filter_map(|it| self.perform_action(it)).collect();
        answers.into_iter().for_each(|event| self.handle_event(event));
        while let Some(event) = self.sync_next_write() {
            self.handle_event(event);
        }
    }

    fn perform_action(&mut self, action: Action) -> Option<Event> {
        match action {
            Action::Send { to, message: Message::DelayProbe { sent_at } } => {
                self.sent_delay_probes.extend(to.into_iter().map(|peer| (peer, sent_at)))
            }
            Action::Send { message, .. } => self.record_message(message),
            Action::WriteVoteLog { .. } | Action::WriteBlockLog { .. } => self.unsynced_writes.push(action),
            Action::Execute(ExecutionJob::Execute(block)) => {
                let output = Arc::new(ExecutionOutput { result: self.result, receipts: Receipts::default() });
                return Some(Event::Executed { block_id: block.get_id(), output });
            }
            Action::VerifyCertificate { block_id, .. } => {
                return Some(Event::CertificateVerified { block_id, is_valid: true });
            }
            Action::ReportReadQuorum { quorum, .. } => self.read_quorums.push(quorum),
            Action::Admitted { results, .. } => {
                self.refusals.extend(results.into_iter().filter_map(Result::err))
            }
            Action::Halt(reason) => panic!("the engine halted: {reason}"),
            _ => {}
        }
        None
    }

    fn sync_next_write(&mut self) -> Option<Event> {
        let is_ready = |write: &Action| match write {
            Action::WriteVoteLog { .. } => !self.is_vote_log_paused,
            _ => !self.is_block_log_paused,
        };
        match self.unsynced_writes.remove(self.unsynced_writes.iter().position(is_ready)?) {
            Action::WriteVoteLog { sequence, state } => {
                self.disk.signing_state = Some(state);
                Some(Event::VoteLogSynced(sequence))
            }
            Action::WriteBlockLog { sequence, record } => {
                match record {
                    BlockRecord::Body(block) => self.disk.bodies.push(block),
                    BlockRecord::ChangeProof(_) => unreachable!("the set never changes"),
                    BlockRecord::Commit { certified, .. } => self.disk.blocks.push(certified),
                }
                Some(Event::BlockLogSynced(sequence))
            }
            action => unreachable!("{action:?} is not a write"),
        }
    }

    /// Also asserts that whatever a new vote or proposal depends on is durable.
    fn record_message(&mut self, message: Message) {
        let state = self.disk.signing_state.clone().unwrap_or_default();
        match message {
            Message::Challenge(challenge) => self.challenge = challenge,
            Message::ChallengeAnswer(answer) => self.sent_answers.push(*answer),
            Message::ReadClaim { claim, .. } => self.sent_claims.push(claim),
            Message::Status(progress) => self.last_sent_progress = progress,
            Message::Votes(votes) => {
                for SignedVote { vote, .. } in votes.into_iter().filter(|it| it.signer == OWN_INDEX) {
                    let is_logged = vote.height <= state.committed_height
                        || state
                            .iter_votes(vote.height)
                            .any(|logged| logged.vote.get_position() >= vote.get_position());
                    let has_body = |decision: Decision| {
                        self.disk.bodies.iter().any(|it| it.get_id() == decision.block_id)
                    };
                    let max_lead = if vote.ballot.get_block_id().is_some() { HEIGHT_WINDOW } else { 1 };
                    assert!(is_logged, "{vote:?} is not in the vote log");
                    assert!(
                        vote.height.0 <= self.disk.blocks.len() as u64 + max_lead,
                        "{vote:?} precedes the durable commit"
                    );
                    assert!(
                        !matches!(vote.ballot, Ballot::Precommit(Some(it)) if !has_body(it)),
                        "{vote:?} precedes its body"
                    );
                    self.sent_votes.push(vote);
                }
            }
            Message::Propagation(message) => {
                if let Some(signed) =
                    message.get_proposal().filter(|it| !self.sent_proposals.contains(&it.proposal))
                {
                    let get_position = |it: &SignedProposal| (it.proposal.height, it.proposal.round);
                    let is_logged =
                        state.proposals.iter().any(|logged| get_position(logged) >= get_position(signed));
                    assert!(is_logged, "{signed:?} is not in the vote log");
                    self.sent_proposals.push(signed.proposal);
                }
            }
            _ => {}
        }
    }

    pub fn deliver_message(&mut self, from: ValidatorIndex, message: Message) {
        let event =
            Verifier::new(self.genesis.to_committee()).verify_messages(vec![(from, message)]).remove(0);
        assert!(matches!(event, Event::Message { .. }), "the test sent an invalid message");
        self.handle_event(event);
    }

    pub fn advance_time(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / TIME_STEP.as_millis() {
            self.now = Now { monotonic: self.now.monotonic + TIME_STEP, wall: self.now.wall + TIME_STEP };
            self.handle_event(Event::Timeout);
        }
    }

    /// Returns an answer to the current challenge that reveals nothing.
    pub fn build_answer(&self, certified_height: u64) -> ChallengeAnswer {
        let certificate = self.build_chain(certified_height).pop().map(|certified| certified.certificate);
        ChallengeAnswer { challenge: self.challenge, certificate, votes: Vec::new(), proposals: Vec::new() }
    }

    pub fn deliver_answers(&mut self, peers: &[ValidatorIndex], answer: ChallengeAnswer) {
        peers
            .iter()
            .for_each(|peer| self.deliver_message(*peer, Message::ChallengeAnswer(Box::new(answer.clone()))));
    }

    /// Sends a challenge, and returns whether the node answers it.
    pub fn request_answer(&mut self) -> bool {
        let earlier_count = self.sent_answers.len();
        self.deliver_message(PEERS[0], Message::Challenge(Hash([1; 32])));
        self.sent_answers.len() > earlier_count
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.genesis.compute_chain_id()
    }

    pub fn deliver_certificate(&mut self, vote: Vote) {
        self.deliver_message(
            PEERS[0],
            Message::Certificate(sign_certificate(0, self.get_chain_id(), vote, PEERS)),
        );
    }

    /// Returns the blocks that the peers decide without this node.
    fn build_chain(&self, last_height: u64) -> Vec<CertifiedBlock> {
        let mut parent_id = self.get_chain_id().to_genesis_block_id();
        let build_block = |height| {
            let position =
                BlockPosition { height, parent_id, time: Timestamp(height.0), ..BlockPosition::default() };
            let metadata = BlockMetadata { rules_version: self.rules_version, ..Default::default() };
            let block = Arc::new(Block::new(position, metadata, Vec::new()));
            parent_id = block.get_id();
            let decision = Decision { block_id: block.get_id(), result_hash: self.result.compute_hash() };
            let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
            CertifiedBlock { block, certificate: sign_certificate(0, self.get_chain_id(), vote, PEERS) }
        };
        (1..=last_height).map(Height).map(build_block).collect()
    }

    pub fn sync_chain(&mut self, last_height: u64) {
        for certified in self.build_chain(last_height).split_off(self.engine.get_status().height.0 as usize) {
            self.deliver_message(PEERS[0], Message::Certificate(certified.certificate.clone()));
            self.deliver_message(PEERS[0], Message::SyncResponse(SyncResponse::Block(certified)));
        }
        assert_eq!(self.engine.get_status().height, Height(last_height));
    }
}
