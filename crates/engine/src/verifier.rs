//! Verifies the vote, proposal and certificate signatures of peer messages, off the engine thread.
//!
//! It follows validator set changes by itself, so that it can verify the message after a change proof.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use jonquil_state::{BlockProof, MAX_PROVEN_HEIGHTS};
use jonquil_types::limits::{
    MAX_GROUP_SIZE, MAX_HEIGHT_WINDOW, MAX_PROOFS_PER_PAGE, MAX_VALIDATOR_COUNT, MAX_VALIDITY_WINDOW,
};
use jonquil_types::{
    Certificate, ChangeError, ChangeProof, Committee, Epoch, Header, Height, MAX_CHAINED_HEADERS,
    SignatureCheck, SignedChange, SignedProposal, SignedVote, ValidatorHistory, ValidatorIndex,
    verify_signatures,
};
use parking_lot::{Mutex, RwLock};

use crate::{Event, Message, PagePart, SnapshotManifest, SyncResponse};

/// Statements per validator in one cache generation. A block's certificate repeats votes of one window
/// earlier, and a height has two votes, so a generation must span more than that.
const CACHED_STATEMENTS_PER_VALIDATOR: usize = 3 * MAX_HEIGHT_WINDOW as usize;
/// Far above the chunk count of any state that fits in memory.
const MAX_CHUNK_COUNT: u32 = 1 << 20;

/// A message in which every vote, proposal and certificate is authentic and every certificate matches
/// its subject. So is every change proof and approval. Transaction signatures are not covered.
#[derive(Clone, Debug)]
pub struct VerifiedMessage {
    message: Message,
    /// The highest signed height, and the epoch that the verifier assumed for it.
    signed_at: Option<(Height, Epoch)>,
}

/// What the verification of one message cost. A signature that a batch repeats is new only once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerificationWork {
    pub new_signature_count: u32,
    pub cached_signature_count: u32,
}

/// Shared by any number of threads. It caches valid signatures, so that a certificate of votes seen
/// earlier, or a proposal repeated in every shard, costs only lookups.
pub struct Verifier {
    history: RwLock<Arc<ValidatorHistory>>,
    /// The current and the previous generation.
    cache: Mutex<[HashSet<Statement>; 2]>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Signed {
    Vote(SignedVote),
    Proposal(SignedProposal),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Statement {
    signed: Signed,
    epoch: Epoch,
}

#[derive(Default)]
struct Verdicts {
    forged: HashSet<Statement>,
    uncached: HashSet<Statement>,
}

impl Signed {
    fn get_height(&self) -> Height {
        match self {
            Self::Vote(signed) => signed.vote.height,
            Self::Proposal(signed) => signed.proposal.height,
        }
    }

    fn to_statement(self, history: &ValidatorHistory) -> Option<Statement> {
        Some(Statement { signed: self, epoch: history.get_committee(self.get_height())?.epoch })
    }
}

impl Statement {
    fn build_signature_check(&self, history: &ValidatorHistory) -> Option<SignatureCheck> {
        let committee = history.find_committee(self.epoch)?;
        match self.signed {
            Signed::Vote(vote) => vote.build_signature_check(committee),
            Signed::Proposal(proposal) => proposal.build_signature_check(committee),
        }
    }
}

impl VerifiedMessage {
    pub fn as_message(&self) -> &Message {
        &self.message
    }

    pub fn into_message(self) -> Message {
        self.message
    }

    /// Whether `history` assigns the same validator sets to the signatures. It does not if either it or
    /// the verifier has missed a change: the message is then too early, or signed by a retired set.
    pub fn is_verified_under(&self, history: &ValidatorHistory) -> bool {
        self.signed_at
            .is_none_or(|(height, epoch)| history.get_committee(height).is_some_and(|it| it.epoch == epoch))
    }
}

impl Verifier {
    pub fn new(committee: Committee) -> Self {
        Self::from_history(Arc::new(ValidatorHistory::from_committee(committee)))
    }

    pub fn from_history(history: Arc<ValidatorHistory>) -> Self {
        Self { history: RwLock::new(history), cache: Mutex::default() }
    }

    pub fn get_history(&self) -> Arc<ValidatorHistory> {
        self.history.read().clone()
    }

    /// Adopts `history` if it knows more changes.
    pub fn update_history(&self, history: &Arc<ValidatorHistory>) {
        let mut own_history = self.history.write();
        if history.get_epoch() > own_history.get_epoch() {
            *own_history = history.clone();
        }
    }

    /// Verifies `messages` as one signature batch. Returns `Event::Message`, `Event::InvalidMessage` or
    /// `Event::ConflictingChange` for each, in order.
    pub fn verify_messages(&self, messages: Vec<(ValidatorIndex, Message)>) -> Vec<Event> {
        self.verify_metered_messages(messages).into_iter().map(|(event, _)| event).collect()
    }

    /// Like `verify_messages`, and also returns the work that each message caused.
    pub fn verify_metered_messages(
        &self,
        mut messages: Vec<(ValidatorIndex, Message)>,
    ) -> Vec<(Event, VerificationWork)> {
        let mut history = self.get_history();
        let prepare_message = |(_, message): &mut (_, Message)| {
            let mut work = VerificationWork::default();
            let mut conflict_height = None;
            let is_valid =
                self.verify_changes(message, &mut history, &mut work, &mut conflict_height).is_some()
                    && verify_read_claim(message, &history, &mut work);
            // Taken now: a later message of the batch may advance `history` past the epoch of this one.
            let add_epoch = |height| Some((height, history.get_committee(height)?.epoch));
            let assumed_position = message.get_signed_height().and_then(add_epoch);
            (
                collect_statements(message, &history).filter(|_| is_valid),
                work,
                assumed_position,
                conflict_height,
            )
        };
        let statements: Vec<_> = messages.iter_mut().map(prepare_message).collect();
        let all_statements = statements.iter().flat_map(|(list, ..)| list.iter().flatten().copied());
        let Verdicts { forged, mut uncached } = self.verify_statements(all_statements, &history);
        let build_event = |((from, message), (statements, mut work, assumed_position, conflict_height)): (
            _,
            (Option<Vec<Statement>>, VerificationWork, _, _),
        )| {
            let signed_at = statements.iter().flatten().map(|it| (it.signed.get_height(), it.epoch)).max();
            for statement in statements.iter().flatten() {
                match uncached.remove(statement) {
                    true => work.new_signature_count += 1,
                    false => work.cached_signature_count += 1,
                }
            }
            if statements.is_some_and(|list| !list.iter().any(|statement| forged.contains(statement))) {
                (Event::Message { from, message: VerifiedMessage { message, signed_at } }, work)
            } else if let Some(height) = conflict_height {
                (Event::ConflictingChange { from, height }, work)
            } else {
                (Event::InvalidMessage { from, signed_at: assumed_position }, work)
            }
        };
        messages.into_iter().zip(statements).map(build_event).collect()
    }

    pub fn is_valid_certificate(&self, certificate: &Certificate) -> bool {
        let history = self.get_history();
        history.get_committee(certificate.vote.height).is_some_and(|committee| {
            let build_statement = |vote| Statement { signed: Signed::Vote(vote), epoch: committee.epoch };
            certificate.check_signers(committee).is_ok()
                && self
                    .verify_statements(certificate.iter_votes().map(build_statement), &history)
                    .forged
                    .is_empty()
        })
    }

    /// Verifies the approvals or the change proofs of `message`, and advances `history` by the proofs.
    fn verify_changes(
        &self,
        message: &mut Message,
        history: &mut Arc<ValidatorHistory>,
        work: &mut VerificationWork,
        conflict_height: &mut Option<Height>,
    ) -> Option<()> {
        match message {
            Message::ValidatorChange(signed) => {
                let SignedChange { change, approvals } = &**signed;
                let committee = history.find_committee(change.epoch)?;
                work.new_signature_count = approvals.len().min(committee.validators.get_count()) as u32;
                signed.verify_approvals(committee).ok()
            }
            Message::SyncResponse(SyncResponse::Block(certified)) => match ChangeProof::from_block(certified)
            {
                Some(proof) => self.add_proof(&proof, history, work).ok(),
                None => Some(()),
            },
            Message::SyncResponse(SyncResponse::ChangeProofs(proofs)) => {
                (proofs.len() <= MAX_PROOFS_PER_PAGE).then_some(())?;
                // Proofs after a gap are no fault: the sender does not know what this node lacks.
                let first_epoch = proofs.first().map_or(history.get_epoch(), |proof| proof.change.epoch);
                if first_epoch <= history.get_epoch() {
                    let result = proofs.iter().try_for_each(|proof| self.add_proof(proof, history, work));
                    if let Err(ChangeError::ConflictingProofs(epoch)) = result {
                        *conflict_height =
                            history.get_proofs_from(epoch).first().map(|own| own.header.height);
                    }
                    result.ok()?;
                }
                // The own copies, because a known proof is not verified again.
                let own_proofs = history.get_proofs_from(first_epoch).iter().take(proofs.len());
                *proofs = own_proofs.map(|proof| ChangeProof::clone(proof)).collect();
                Some(())
            }
            _ => Some(()),
        }
    }

    fn add_proof(
        &self,
        proof: &ChangeProof,
        history: &mut Arc<ValidatorHistory>,
        work: &mut VerificationWork,
    ) -> Result<(), ChangeError> {
        let known = history.get_proofs_from(proof.change.epoch).first();
        if known.is_none_or(|known| known.header != proof.header) {
            work.new_signature_count += proof.certificate.signatures.len().min(MAX_VALIDATOR_COUNT) as u32;
            Arc::make_mut(history).add_proof(proof)?;
            self.update_history(history);
        }
        Ok(())
    }

    fn verify_statements(
        &self,
        statements: impl Iterator<Item = Statement>,
        history: &ValidatorHistory,
    ) -> Verdicts {
        let mut statements = statements.peekable();
        let mut forged = HashSet::new();
        if statements.peek().is_none() {
            return Verdicts::default();
        }
        let mut pending = HashMap::new();
        let cache = self.cache.lock();
        for statement in statements.filter(|item| !cache.iter().any(|generation| generation.contains(item))) {
            match statement.build_signature_check(history) {
                Some(check) => drop(pending.insert(statement, check)),
                None => drop(forged.insert(statement)),
            }
        }
        drop(cache);
        let (statements, checks): (Vec<_>, Vec<_>) = pending.into_iter().unzip();
        let verdicts = verify_signatures(&checks);
        let generation_size = CACHED_STATEMENTS_PER_VALIDATOR * history.get_latest().validators.get_count();
        let mut cache = self.cache.lock();
        for (statement, is_valid) in statements.iter().copied().zip(verdicts) {
            if cache[0].len() >= generation_size {
                cache.swap(0, 1);
                cache[0].clear();
            }
            if is_valid { &mut cache[0] } else { &mut forged }.insert(statement);
        }
        Verdicts { forged, uncached: statements.into_iter().collect() }
    }
}

/// Returns false only for a forged `Message::ReadClaim`. No claim arrives twice, so the cache is not used.
fn verify_read_claim(message: &Message, history: &ValidatorHistory, work: &mut VerificationWork) -> bool {
    let Message::ReadClaim { epoch, nonce, claim } = message else { return true };
    work.new_signature_count += 1;
    let check = history.find_committee(*epoch).and_then(|it| claim.build_signature_check(*nonce, it));
    check.is_some_and(|check| check.is_valid())
}

/// Returns the signed statements of `message`, or `None` if its structure is invalid.
fn collect_statements(message: &Message, history: &ValidatorHistory) -> Option<Vec<Statement>> {
    let mut statements = Vec::new();
    let mut certificates = Vec::new();
    match message {
        Message::Votes(votes) if !is_plausible_batch(votes, history) => return None,
        Message::GroupVotes(votes) if votes.len() > MAX_GROUP_SIZE => return None,
        Message::Votes(_) | Message::RelayVote(_) | Message::GroupVotes(_) => {
            statements.extend(message.get_votes().iter().copied().map(Signed::Vote))
        }
        Message::Certificate(certificate) | Message::RelayCertificate(certificate) => {
            certificates.push(certificate)
        }
        Message::ChallengeAnswer(answer)
            if answer.votes.len().max(answer.proposals.len()) > MAX_HEIGHT_WINDOW as usize =>
        {
            return None;
        }
        Message::ChallengeAnswer(answer) => {
            statements.extend(answer.votes.iter().copied().map(Signed::Vote));
            statements.extend(answer.proposals.iter().copied().map(Signed::Proposal));
            certificates.extend(&answer.certificate);
        }
        Message::SyncResponse(SyncResponse::Block(certified)) => {
            check_commit(certified.block.get_header(), &certified.certificate, history)?;
            certificates.push(&certified.certificate);
        }
        Message::SyncResponse(SyncResponse::Manifest(Some(manifest))) => {
            is_consistent_manifest(manifest).then_some(())?;
            check_commit(&manifest.checkpoint.header, &manifest.checkpoint.certificate, history)?;
            check_commit(&manifest.history_header, &manifest.history_certificate, history)?;
            certificates.extend([&manifest.checkpoint.certificate, &manifest.history_certificate]);
        }
        Message::SyncResponse(SyncResponse::Page(PagePart { size_proof: Some(proof), .. })) => {
            (proof.metadata.compute_hash() == proof.header.metadata_hash).then_some(())?;
            check_commit(&proof.header, &proof.certificate, history)?;
            certificates.push(&proof.certificate);
        }
        Message::SyncResponse(SyncResponse::Headers { height, chain: Some(chain) }) => {
            (chain.headers.first()?.height == *height).then_some(())?;
            check_commit(chain.get_linked_tip()?, &chain.certificate, history)?;
            certificates.push(&chain.certificate);
        }
        Message::SyncResponse(SyncResponse::Ancestors { headers, .. })
            if headers.len() > MAX_CHAINED_HEADERS =>
        {
            return None;
        }
        Message::SyncResponse(SyncResponse::BlockProof { height, proof: Some(proof) }) => {
            is_complete_proof(*height, proof).then_some(())?;
            proof.anchor.check_subject().ok()?;
            check_commit(&proof.anchor.header, &proof.anchor.certificate, history)?;
            certificates.push(&proof.anchor.certificate);
        }
        Message::Propagation(message) => {
            statements.extend(message.get_proposal().copied().map(Signed::Proposal));
        }
        Message::ProposalEvidence(proposals) => statements.extend(proposals.map(Signed::Proposal)),
        Message::Status(_)
        | Message::CatchUpRequest(_)
        | Message::CatchingUp
        | Message::Stopping
        | Message::ProposerHeartbeat
        | Message::RelayHeartbeat
        | Message::ForwardedHeartbeat(_)
        | Message::VoteRequest(_)
        | Message::RelayFailure
        | Message::ForwardingRequest(_)
        | Message::ProcessingTime { .. }
        | Message::DelayProbe { .. }
        | Message::DelayReply { .. }
        | Message::ReadProbe { .. }
        | Message::ReadClaim { .. }
        | Message::Challenge(_)
        | Message::SyncRequest(_)
        | Message::SyncResponse(_)
        | Message::ValidatorChange(_)
        | Message::Gossip(_) => {}
    }
    for certificate in certificates {
        certificate.check_signers(history.get_committee(certificate.vote.height)?).ok()?;
        statements.extend(certificate.iter_votes().map(Signed::Vote));
    }
    statements.into_iter().map(|signed| signed.to_statement(history)).collect()
}

/// Verifies no signature.
fn check_commit(header: &Header, certificate: &Certificate, history: &ValidatorHistory) -> Option<()> {
    certificate.commits_header(header).then_some(())?;
    history.check_epoch_end(header, certificate.get_decision()?.result_hash).ok()
}

/// A batch has at most a prevote and a precommit of each validator, or of each height in flight.
pub(crate) fn compute_max_batch_length(committee: &Committee) -> usize {
    2 * committee.validators.get_count().max(MAX_HEIGHT_WINDOW as usize)
}

fn is_plausible_batch(votes: &[SignedVote], history: &ValidatorHistory) -> bool {
    let committee = votes.first().and_then(|signed| history.get_committee(signed.vote.height));
    votes.len() <= committee.map_or(0, |committee| compute_max_batch_length(committee))
}

/// A peer must not appear fast by proving fewer heights than were requested.
fn is_complete_proof(height: Height, proof: &BlockProof) -> bool {
    let anchor_height = proof.anchor.header.height;
    proof.verify_leaves().filter(|_| height <= anchor_height).is_some_and(|proven| {
        let heights = (height.max(proven.first_height).0..anchor_height.0).map(Height);
        heights.take(MAX_PROVEN_HEIGHTS).all(|height| proven.covers_height(height))
    })
}

fn is_consistent_manifest(manifest: &SnapshotManifest) -> bool {
    let (first, last) = (&manifest.history_header, &manifest.checkpoint.header);
    let covers_window =
        first.height + MAX_HEIGHT_WINDOW <= last.height + 1 && first.time + MAX_VALIDITY_WINDOW <= last.time;
    (covers_window || first.height == Height(1))
        && (1..=MAX_CHUNK_COUNT).contains(&manifest.chunk_count)
        && manifest.checkpoint.check_subject().is_ok()
}
