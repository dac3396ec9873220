//! The mechanics that the families share: forging transactions, blocks and votes, and spreading a forged
//! block with a second [`Propagator`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{Event, Message};
use jonquil_exchange::{Operation, Payload};
use jonquil_mempool::{StoreWriter, TransactionStore};
use jonquil_propagation::{
    Announcement, BlockKey, Context, EncodedAnnouncement, ErasureCode, PropagationAction, PropagationConfig,
    PropagationMessage, Propagator,
};
use jonquil_types::{
    Block, BlockMetadata, BlockPosition, Height, Now, Proposal, Round, SignedProposal, SignedVote, Timestamp,
    Topology, Transaction, ValidatorIndex, ValidityWindow, Vote, encode_value,
};
use rand::RngExt;

use super::{ByzantineEngine, Outgoing};

const VALIDITY_WINDOW: Duration = Duration::from_secs(60);
/// Heights below the next one for which forged blocks are still served.
pub(super) const RETAINED_HEIGHT_COUNT: u64 = 4;
/// Longer than the propagator's delay between its shards and its fragments.
const FRAGMENT_LEAD: Duration = Duration::from_millis(50);

/// A block that is taken apart, so that any field can be changed.
#[derive(Clone)]
pub(super) struct Draft {
    pub position: BlockPosition,
    pub metadata: BlockMetadata,
    pub transactions: Vec<Transaction>,
}

/// Which transactions of a forged block leave its proposer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Bodies {
    Broadcast,
    OnRequest,
    Withheld,
}

/// A proposal that is ready to be signed and sent.
pub(super) struct Forgery {
    pub proposal: Proposal,
    pub block: Arc<Block>,
    pub announcement: Announcement,
    pub recipients: Vec<ValidatorIndex>,
    pub bodies: Bodies,
    pub delay: Duration,
}

pub(super) struct Forger {
    propagator: Propagator,
    /// Stays empty; the propagator's interface requires it.
    store: TransactionStore,
    pub code: ErasureCode,
    blocks: BTreeMap<BlockKey, Bodies>,
    /// The engine's recent proposals, and whether a forgery replaced each.
    pub engine_proposals: Vec<(SignedProposal, bool)>,
}

impl Draft {
    pub fn from_block(block: &Block) -> Self {
        Self {
            position: block.get_header().get_position(),
            metadata: block.get_metadata().clone(),
            transactions: block.get_transactions().to_vec(),
        }
    }

    pub fn into_block(self) -> Arc<Block> {
        Arc::new(Block::new(self.position, self.metadata, self.transactions))
    }
}

impl Forger {
    pub fn new(topology: Arc<Topology>, own_index: ValidatorIndex, seed: u64) -> Self {
        Self {
            code: ErasureCode::new(&topology),
            propagator: Propagator::new(PropagationConfig::default(), topology, own_index, seed),
            store: StoreWriter::new(u32::BITS, seed).create_reader(),
            blocks: BTreeMap::new(),
            engine_proposals: Vec::new(),
        }
    }

    pub fn discard_old_blocks(&mut self, next_height: Height) {
        let first_height = next_height - RETAINED_HEIGHT_COUNT;
        self.blocks.retain(|key, _| key.height >= first_height);
        self.engine_proposals.retain(|(signed, _)| signed.proposal.height >= first_height);
        self.propagator.retain_proposals(|proposal| proposal.height >= first_height, |_| false);
    }

    /// Returns what the propagator sends during `call`.
    fn collect_messages(
        &mut self,
        now: Now,
        reachable: &[bool],
        call: impl FnOnce(&mut Propagator, &mut Context<'_>),
    ) -> Vec<Outgoing> {
        let mut actions = Vec::new();
        call(
            &mut self.propagator,
            &mut Context { now, store: &self.store, reachable, actions: &mut actions },
        );
        let to_outgoing = |action| match action {
            PropagationAction::Send { to, message } => Some(Outgoing::new(to, Message::Propagation(message))),
            _ => None,
        };
        actions.into_iter().filter_map(to_outgoing).collect()
    }
}

/// Returns a well-formed copy of `transaction` with an invalid signature.
pub(super) fn corrupt_signature(transaction: &Transaction) -> Transaction {
    let mut bytes = transaction.as_bytes().to_vec();
    // The lowest byte of the scalar, so that the encoding stays canonical.
    let offset = bytes.len() - 32;
    bytes[offset] ^= 1;
    Transaction::from_bytes(&bytes).expect("decoding does not check the signature")
}

pub(super) fn corrupt_bytes(bytes: &mut [u8]) {
    if let Some(byte) = bytes.get_mut(bytes.len() / 2) {
        *byte ^= 1;
    }
}

impl ByzantineEngine {
    pub(super) fn sign_vote(&self, vote: Vote) -> SignedVote {
        vote.sign_as(self.own_index, &self.key, self.committee.epoch_id)
    }

    pub(super) fn sign_proposal(&self, proposal: Proposal) -> SignedProposal {
        proposal.sign_as(self.own_index, &self.key, self.committee.epoch_id)
    }

    /// Differs after a restart, although the random sequence repeats.
    pub(super) fn generate_nonce(&mut self) -> u64 {
        self.rng.random::<u64>() ^ self.now.wall.0
    }

    /// Signs a transfer from the validator's own account, which has no funds.
    pub(super) fn sign_transaction(
        &self,
        nonce: u64,
        valid_from: Timestamp,
        memo_bytes: usize,
    ) -> Transaction {
        let operation = Operation::Transfer { to: self.key.get_public_key(), asset: 0, amount: 1 };
        self.sign_payload(
            nonce,
            valid_from,
            &Payload { sponsor: None, delegation: None, operation, memo: vec![0; memo_bytes] },
        )
    }

    pub(super) fn sign_payload(&self, nonce: u64, valid_from: Timestamp, payload: &Payload) -> Transaction {
        let window = ValidityWindow { valid_from, expires_at: valid_from + VALIDITY_WINDOW };
        Transaction::sign_payload(&self.key, self.committee.chain_id, nonce, window, &payload.to_bytes())
            .expect("payload is within the size limit")
    }

    pub(super) fn generate_transaction(&mut self, valid_from: Timestamp) -> Transaction {
        let nonce = self.generate_nonce();
        self.sign_transaction(nonce, valid_from, 0)
    }

    /// Appends `count` valid transactions that no other validator has.
    pub(super) fn append_private_transactions(&mut self, draft: &mut Draft, count: usize) {
        let time = draft.position.time;
        draft.transactions.extend((0..count).map(|_| self.generate_transaction(time)));
    }

    /// Prepares a correctly announced proposal of `draft`, for all other validators.
    pub(super) fn build_forgery(&mut self, draft: Draft) -> Forgery {
        let BlockPosition { height, round, parent_id, .. } = draft.position;
        let block = draft.into_block();
        let (block_id, announcement) = (block.get_id(), Default::default());
        Forgery {
            proposal: Proposal { height, round, parent_id, block_id, valid_round: None, announcement },
            announcement: Announcement::new(
                &block,
                &PropagationConfig::default(),
                u32::BITS,
                self.rng.random(),
            ),
            block,
            recipients: [&self.honest_validators[..], &self.accomplices].concat(),
            bodies: Bodies::Broadcast,
            delay: Duration::ZERO,
        }
    }

    /// Signs `forgery`, starts to serve its block, and returns its shards and fragments.
    pub(super) fn encode_forgery(&mut self, forgery: Forgery) -> Vec<Outgoing> {
        let Forgery { proposal, block, announcement, recipients, bodies, delay } = forgery;
        self.forger.blocks.insert(BlockKey::from_block(&block), bodies);
        let encoded = EncodedAnnouncement::new(block, &encode_value(&announcement), self.forger.code);
        let signed = self.sign_proposal(Proposal { announcement: encoded.get_commitment(), ..proposal });
        let mut reachable = vec![false; self.topology.get_validator_count()];
        recipients.iter().for_each(|recipient| reachable[recipient.to_usize()] = true);
        let mut messages = self.forger.collect_messages(self.now, &reachable, |propagator, context| {
            propagator.send_proposal(signed, encoded, Round(0), context);
            // The broadcast is due only once, so it also runs for withheld bodies, toward nobody.
            let reachable = if bodies == Bodies::Broadcast { context.reachable } else { &[] };
            let now = Now { monotonic: context.now.monotonic + FRAGMENT_LEAD, ..context.now };
            propagator.handle_timeout(&mut Context {
                now,
                reachable,
                store: context.store,
                actions: context.actions,
            });
        });
        messages.iter_mut().for_each(|outgoing| outgoing.delay = delay);
        messages
    }

    pub(super) fn send_forgery(&mut self, forgery: Forgery) {
        self.encode_forgery(forgery).into_iter().for_each(|outgoing| self.rewrite_message(outgoing));
    }

    /// Returns whether `message` is a request for a forged block, which the engine may not hold.
    pub(super) fn serve_forged_block(&mut self, from: ValidatorIndex, message: &Message) -> bool {
        use PropagationMessage::{AnnouncementRequest, RepairRequest};
        let Message::Propagation(request @ (AnnouncementRequest { key, .. } | RepairRequest { key, .. })) =
            message
        else {
            return false;
        };
        let Some(&bodies) = self.forger.blocks.get(key) else { return false };
        if bodies != Bodies::Withheld {
            let replies = self.forger.collect_messages(self.now, &[], |propagator, context| {
                propagator.handle_message(from, request.clone(), context)
            });
            replies.into_iter().for_each(|outgoing| self.rewrite_message(outgoing));
        }
        true
    }

    /// The engine stops signing when it sees a signature of its key that it did not make. This removes
    /// such signatures from `event`; those in a certificate cannot be removed, and are imported instead.
    pub(super) fn hide_own_signatures(&mut self, event: Event) -> Option<Event> {
        let Event::Message { from, message } = &event else { return Some(event) };
        let is_own_vote = |signed: &SignedVote| signed.signer == self.own_index;
        let certificate = match message.as_message() {
            Message::Certificate(certificate) => Some(certificate),
            Message::ChallengeAnswer(answer) => answer.certificate.as_ref(),
            _ => None,
        };
        if let Some(signed) = certificate.and_then(|certificate| certificate.iter_votes().find(is_own_vote)) {
            self.engine.import_own_vote(signed);
        }
        let replacement = match message.as_message() {
            Message::Votes(votes) if votes.iter().any(is_own_vote) => {
                Message::Votes(votes.iter().copied().filter(|signed| !is_own_vote(signed)).collect())
            }
            Message::ChallengeAnswer(answer) => {
                let mut answer = answer.clone();
                (answer.votes, answer.proposals) = Default::default();
                Message::ChallengeAnswer(answer)
            }
            _ => return Some(event),
        };
        self.verifier.verify_messages(vec![(*from, replacement)]).pop()
    }
}
