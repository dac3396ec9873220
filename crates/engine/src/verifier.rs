//! Verifies the vote, proposal and certificate signatures of peer messages, off the engine thread.

use std::collections::{HashMap, HashSet};

use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{
    Certificate, Committee, Height, SignatureCheck, SignedProposal, SignedVote, ValidatorIndex,
    verify_signatures,
};
use parking_lot::Mutex;

use crate::{Event, Message, SnapshotManifest, SyncResponse};

/// Statements per validator in one cache generation. A block's certificate repeats votes of two
/// heights earlier, so a generation must span more than that.
const CACHED_STATEMENTS_PER_VALIDATOR: usize = 8;
/// Far above the chunk count of any state that fits in memory.
const MAX_CHUNK_COUNT: u32 = 1 << 20;

/// A message in which every vote, proposal and certificate is authentic and every certificate matches
/// its subject. Transaction signatures are not covered.
#[derive(Clone, Debug)]
pub struct VerifiedMessage(Message);

/// What the verification of one message cost. A signature that a batch repeats is new only once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerificationWork {
    pub new_signature_count: u32,
    pub cached_signature_count: u32,
}

/// Shared by any number of threads. It caches valid signatures, so that a certificate of votes seen
/// earlier, or a proposal repeated in every shard, costs only lookups.
pub struct Verifier {
    committee: Committee,
    /// The current and the previous generation.
    cache: Mutex<[HashSet<Statement>; 2]>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Statement {
    Vote(SignedVote),
    Proposal(SignedProposal),
}

#[derive(Default)]
struct Verdicts {
    forged: HashSet<Statement>,
    uncached: HashSet<Statement>,
}

impl VerifiedMessage {
    pub fn as_message(&self) -> &Message {
        &self.0
    }

    pub fn into_message(self) -> Message {
        self.0
    }
}

impl Verifier {
    pub fn new(committee: Committee) -> Self {
        Self { committee, cache: Mutex::default() }
    }

    /// Verifies `messages` as one signature batch. Returns `Event::Message` or `Event::InvalidMessage`
    /// for each, in order.
    pub fn verify_messages(&self, messages: Vec<(ValidatorIndex, Message)>) -> Vec<Event> {
        self.verify_metered_messages(messages).into_iter().map(|(event, _)| event).collect()
    }

    /// Like `verify_messages`, and also returns the work that each message caused.
    pub fn verify_metered_messages(
        &self,
        messages: Vec<(ValidatorIndex, Message)>,
    ) -> Vec<(Event, VerificationWork)> {
        let statements: Vec<_> =
            messages.iter().map(|(_, message)| self.collect_statements(message)).collect();
        let Verdicts { forged, mut uncached } =
            self.verify_statements(statements.iter().flatten().flatten().copied());
        let build_event = |((from, message), statements): (_, Option<Vec<Statement>>)| {
            let mut work = VerificationWork::default();
            for statement in statements.iter().flatten() {
                match uncached.remove(statement) {
                    true => work.new_signature_count += 1,
                    false => work.cached_signature_count += 1,
                }
            }
            if statements.is_some_and(|list| !list.iter().any(|statement| forged.contains(statement))) {
                (Event::Message { from, message: VerifiedMessage(message) }, work)
            } else {
                (Event::InvalidMessage(from), work)
            }
        };
        messages.into_iter().zip(statements).map(build_event).collect()
    }

    pub fn is_valid_certificate(&self, certificate: &Certificate) -> bool {
        certificate.check_signers(&self.committee).is_ok()
            && self.verify_statements(certificate.iter_votes().map(Statement::Vote)).forged.is_empty()
    }

    /// Returns the signed statements of `message`, or `None` if its structure is invalid.
    fn collect_statements(&self, message: &Message) -> Option<Vec<Statement>> {
        let mut statements = Vec::new();
        let mut certificates = Vec::new();
        match message {
            Message::Votes(votes) if votes.len() > 2 * self.committee.validators.get_count() => return None,
            Message::Votes(_) | Message::RelayVote(_) => {
                statements.extend(message.get_votes().iter().copied().map(Statement::Vote))
            }
            Message::Certificate(certificate) => certificates.push(certificate),
            Message::ChallengeAnswer(answer) => {
                statements.extend(answer.vote.map(Statement::Vote));
                statements.extend(answer.proposal.map(Statement::Proposal));
                certificates.extend(&answer.certificate);
            }
            Message::SyncResponse(SyncResponse::Block(certified)) => {
                certified.certificate.commits_header(certified.block.get_header()).then_some(())?;
                certificates.push(&certified.certificate);
            }
            Message::SyncResponse(SyncResponse::Manifest(Some(manifest))) => {
                is_consistent_manifest(manifest).then_some(())?;
                certificates.extend([&manifest.checkpoint.certificate, &manifest.history_certificate]);
            }
            Message::Propagation(message) => {
                statements.extend(message.get_proposal().copied().map(Statement::Proposal));
            }
            Message::Status(_)
            | Message::CatchUpRequest(_)
            | Message::Challenge(_)
            | Message::SyncRequest(_)
            | Message::SyncResponse(_)
            | Message::Gossip(_) => {}
        }
        for certificate in certificates {
            certificate.check_signers(&self.committee).ok()?;
            statements.extend(certificate.iter_votes().map(Statement::Vote));
        }
        Some(statements)
    }

    fn verify_statements(&self, statements: impl Iterator<Item = Statement>) -> Verdicts {
        let mut statements = statements.peekable();
        let mut forged = HashSet::new();
        if statements.peek().is_none() {
            return Verdicts::default();
        }
        let mut pending = HashMap::new();
        let cache = self.cache.lock();
        for statement in statements.filter(|item| !cache.iter().any(|generation| generation.contains(item))) {
            match self.build_signature_check(&statement) {
                Some(check) => drop(pending.insert(statement, check)),
                None => drop(forged.insert(statement)),
            }
        }
        drop(cache);
        let (statements, checks): (Vec<_>, Vec<_>) = pending.into_iter().unzip();
        let verdicts = verify_signatures(&checks);
        let generation_size = CACHED_STATEMENTS_PER_VALIDATOR * self.committee.validators.get_count();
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

    fn build_signature_check(&self, statement: &Statement) -> Option<SignatureCheck> {
        match statement {
            Statement::Vote(vote) => vote.build_signature_check(&self.committee),
            Statement::Proposal(proposal) => proposal.build_signature_check(&self.committee),
        }
    }
}

fn is_consistent_manifest(manifest: &SnapshotManifest) -> bool {
    let (first, last) = (&manifest.history_header, &manifest.checkpoint.header);
    let covers_window = first.height < last.height && first.time + MAX_VALIDITY_WINDOW <= last.time;
    (covers_window || first.height == Height(1))
        && (1..=MAX_CHUNK_COUNT).contains(&manifest.chunk_count)
        && manifest.checkpoint.check_subject().is_ok()
        && manifest.history_certificate.commits_header(first)
}
