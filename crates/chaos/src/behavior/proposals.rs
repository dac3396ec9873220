//! Proposers that replace their engine's proposal: inconsistent, late, unobtainable or colliding.

use std::time::Duration;

use jonquil_engine::Message;
use jonquil_propagation::{Announcement, PropagationMessage, ShardSet, ShortIdScheme};
use jonquil_types::limits::FRAGMENT_TRANSACTIONS;
use jonquil_types::{Ballot, BlockId, BlockPosition, Proposal, Round, Vote, encode_value};
use rand::RngExt;

use super::censoring::has_priority;
use super::forging::{Bodies, Draft, Forgery};
use super::gossip::COLLIDING_PREFIX_BITS;
use super::{Behavior, ByzantineEngine};

/// Spans two fragments.
const UNSEEN_TRANSACTION_COUNT: usize = FRAGMENT_TRANSACTIONS + 6;
/// Enough to make every other validator ask for a repair.
const PRIVATE_TRANSACTION_COUNT: usize = 4;
/// Surrounds the default propose timeout.
const LATE_PROPOSAL_DELAYS_MS: std::ops::Range<u64> = 150..450;
/// With the network delay, this still precedes the default propose timeout at most validators.
const LONGEST_SAFE_DELAY: Duration = Duration::from_millis(250);
const MARGINAL_DELAY: Duration = Duration::from_millis(120);
/// The following heights whose proposers get a hidden parent.
const HIDDEN_PARENT_CHILD_COUNT: u64 = 2;

impl ByzantineEngine {
    /// Returns whether `message` spreads a proposal of the engine that a behaviour has replaced.
    pub(super) fn replace_own_proposal(&mut self, message: &Message) -> bool {
        use PropagationMessage::{Fragments, Shards};
        let Message::Propagation(Shards { proposal: signed, .. } | Fragments { proposal: signed, .. }) =
            message
        else {
            return false;
        };
        if signed.signer != self.own_index || signed.proposal.valid_round.is_some() {
            return false;
        }
        if let Some(&(_, is_replaced)) =
            self.forger.engine_proposals.iter().find(|(known, _)| known == signed)
        {
            return is_replaced;
        }
        let Some(mut draft) = self.engine.find_block(signed.proposal.block_id).map(Draft::from_block) else {
            return false;
        };
        self.falsify_complaints(&mut draft);
        let mut behaviors = self.active_behaviors.clone().into_iter();
        let is_replaced = behaviors.any(|behavior| self.forge_proposal(behavior, draft.clone()).is_some());
        self.forger.engine_proposals.push((*signed, is_replaced));
        is_replaced
    }

    /// Sends what `behavior` proposes in place of `draft`. Returns `None` if it leaves `draft` alone.
    fn forge_proposal(&mut self, behavior: Behavior, mut draft: Draft) -> Option<()> {
        let parent_id = draft.position.parent_id;
        let mut forgery = match behavior {
            Behavior::InconsistentFragments => return self.send_inconsistent_fragments(draft),
            Behavior::InconsistentShards => return self.send_inconsistent_shards(draft),
            Behavior::SplitProposal
            | Behavior::TimeOnlyRival
            | Behavior::SplitBrain
            | Behavior::HiddenParent
            | Behavior::EarlyCertificate
            | Behavior::HiddenQuorum
            | Behavior::HiddenCommit => self.send_rival_proposal(behavior, draft),
            Behavior::LateProposal => {
                let delay = Duration::from_millis(self.rng.random_range(LATE_PROPOSAL_DELAYS_MS));
                Forgery { delay, ..self.build_forgery(draft) }
            }
            Behavior::EmptyProposal => {
                draft.transactions.pop()?;
                self.build_forgery(Draft { transactions: Vec::new(), ..draft })
            }
            Behavior::LateEmptyProposal | Behavior::CensoringProposal => {
                let omitted_count = std::mem::take(&mut draft.transactions).len();
                if behavior == Behavior::CensoringProposal {
                    self.append_private_transactions(&mut draft, omitted_count.min(FRAGMENT_TRANSACTIONS));
                }
                Forgery { delay: LONGEST_SAFE_DELAY, ..self.build_forgery(draft) }
            }
            Behavior::FalseComplaints => self.build_forgery(draft),
            Behavior::LargeBlockRequests => self.forge_large_block(draft)?,
            Behavior::ReorderedSession => self.forge_session_order(draft)?,
            Behavior::MarginalProposal => {
                draft.omit_transactions(|transaction| transaction.get_id().0[0] % 2 == 1);
                Forgery { delay: MARGINAL_DELAY, ..self.build_forgery(draft) }
            }
            Behavior::OmittedCancels => {
                draft.omit_transactions(has_priority);
                self.build_forgery(draft)
            }
            Behavior::InvertedPriority => {
                draft.invert_priority();
                self.build_forgery(draft)
            }
            Behavior::SelectiveRepair => self.forge_selective_block(draft)?,
            Behavior::UnspreadProposal => {
                let recipients = self.split_at_quorum().0.get(1..)?.to_vec();
                Forgery { recipients, bodies: Bodies::Withheld, ..self.build_forgery(draft) }
            }
            Behavior::UnseenBlock => {
                draft.transactions.clear();
                self.append_private_transactions(&mut draft, UNSEEN_TRANSACTION_COUNT);
                self.build_forgery(draft)
            }
            Behavior::WithheldBodies => self.forge_private_block(draft, Bodies::Withheld),
            Behavior::WrongRepair
            | Behavior::SilentRepair
            | Behavior::RepeatedRepair
            | Behavior::TricklingRepair => self.forge_private_block(draft, Bodies::OnRequest),
            Behavior::NonceRival => {
                let nonce = self.gossip.rival_nonce.take()?;
                draft.transactions.push(self.sign_transaction(nonce, draft.position.time, 0));
                self.build_forgery(draft)
            }
            Behavior::FalseShortIds | Behavior::StuffedPrefix => self.forge_short_ids(behavior, draft),
            _ => self.forge_invalid_block(behavior, draft)?,
        };
        forgery.proposal.parent_id = parent_id;
        self.record_fault();
        self.endorse_proposal(forgery.proposal, forgery.delay);
        self.send_forgery(forgery);
        Some(())
    }

    fn forge_private_block(&mut self, mut draft: Draft, bodies: Bodies) -> Forgery {
        self.append_private_transactions(&mut draft, PRIVATE_TRANSACTION_COUNT);
        Forgery { bodies, ..self.build_forgery(draft) }
    }

    /// Sends a rival of `draft` to some honest validators, and returns `draft` for all others.
    fn send_rival_proposal(&mut self, behavior: Behavior, draft: Draft) -> Forgery {
        let mut rival = draft.clone();
        let mut rival_recipients = self.split_in_half().1.to_vec();
        match behavior {
            Behavior::SplitProposal => {
                rival.transactions.reverse();
                self.append_private_transactions(&mut rival, 1);
            }
            // An invalid rival makes its recipients prevote nil, so that only the Byzantine nodes complete a quorum.
            Behavior::HiddenQuorum | Behavior::HiddenCommit | Behavior::EarlyCertificate => {
                rival.position.time = Default::default();
                rival.transactions.clear();
                rival_recipients = self.split_at_quorum().1.to_vec();
            }
            // Without a rival, the other validators would pull the block from the next proposers.
            Behavior::HiddenParent => {
                self.append_private_transactions(&mut rival, 1);
                let schedules = (1..=HIDDEN_PARENT_CHILD_COUNT)
                    .filter_map(|it| self.engine.get_schedule(draft.position.height + it));
                let proposers: Vec<_> = schedules.map(|schedule| schedule.get_proposer(Round(0))).collect();
                rival_recipients = self.honest_validators.clone();
                rival_recipients.retain(|validator| !proposers.contains(validator));
            }
            _ => rival.position.time = rival.position.time + Duration::from_micros(1),
        }
        let mut forgery = self.build_forgery(draft);
        forgery.recipients.retain(|recipient| !rival_recipients.contains(recipient));
        let rival = Forgery { recipients: rival_recipients, ..self.build_forgery(rival) };
        self.send_forgery(rival);
        forgery
    }

    fn send_inconsistent_fragments(&mut self, mut draft: Draft) -> Option<()> {
        let mut other = draft.clone();
        self.append_private_transactions(&mut other, PRIVATE_TRANSACTION_COUNT);
        self.append_private_transactions(&mut draft, PRIVATE_TRANSACTION_COUNT);
        let (forgery, other) = (self.build_forgery(draft), other.into_block());
        self.rewrite_forgery(forgery, |message| {
            let PropagationMessage::Fragments { fragments, .. } = message else { return };
            for fragment in fragments {
                fragment.bytes = encode_value(other.get_fragment(fragment.index.into()).unwrap_or_default());
            }
        })
    }

    /// Commits to one payload, and to shards of which the later ones encode another payload.
    fn send_inconsistent_shards(&mut self, draft: Draft) -> Option<()> {
        let mut other = draft.clone();
        other.position.time = other.position.time + Duration::from_micros(1);
        let (forgery, other) = (self.build_forgery(draft), self.build_forgery(other));
        let payload = encode_value(&forgery.announcement);
        let mut shards = self.forger.code.encode_payload(&payload);
        shards.truncate(self.rng.random_range(0..shards.len()));
        let other_shards = self.forger.code.encode_payload(&encode_value(&other.announcement));
        shards.extend_from_slice(&other_shards[shards.len()..]);
        let shards = ShardSet::new(shards);
        let signed = self
            .sign_proposal(Proposal { announcement: shards.build_commitment(&payload), ..forgery.proposal });
        self.rewrite_forgery(forgery, |message| match message {
            PropagationMessage::Shards { proposal, bundle } => {
                let indexes: Vec<_> = bundle.shards.iter().map(|shard| usize::from(shard.index)).collect();
                (*proposal, *bundle) =
                    (signed, shards.build_bundle(&indexes).expect("both sets have one size"));
            }
            PropagationMessage::Fragments { proposal, .. } => *proposal = signed,
            _ => {}
        })
    }

    fn rewrite_forgery(&mut self, forgery: Forgery, rewrite: impl Fn(&mut PropagationMessage)) -> Option<()> {
        self.record_fault();
        self.endorse_proposal(forgery.proposal, Duration::ZERO);
        for mut outgoing in self.encode_forgery(forgery) {
            if let Message::Propagation(message) = &mut outgoing.message {
                rewrite(message);
            }
            self.rewrite_message(outgoing);
        }
        Some(())
    }

    fn forge_short_ids(&mut self, behavior: Behavior, mut draft: Draft) -> Forgery {
        let time = draft.position.time;
        draft.transactions.extend([self.grind_transaction(time), self.generate_transaction(time)]);
        let mut forgery = self.build_forgery(draft);
        let Announcement { scheme, short_ids, .. } = &mut forgery.announcement;
        match (behavior, self.rng.random_range(0..3)) {
            // Several pending transactions match each short ID.
            (Behavior::StuffedPrefix, _) | (_, 0) => {
                *scheme = ShortIdScheme { prefix_bits: COLLIDING_PREFIX_BITS, keyed_bits: 0, ..*scheme };
                let transactions = forgery.block.get_transactions();
                *short_ids =
                    transactions.iter().map(|item| scheme.compute_short_id(&item.get_id())).collect();
            }
            // Each short ID matches a wrong transaction.
            (_, 1) => short_ids.rotate_left(1),
            _ => *short_ids = vec![short_ids[0]; short_ids.len()],
        }
        forgery
    }

    /// Sends the proposals that an own vote triggers.
    pub(super) fn propose_after_vote(&mut self, behavior: Behavior, vote: Vote) -> Option<()> {
        let mut draft = Draft::from_block(self.engine.find_block(vote.ballot.get_block_id()?)?);
        match (behavior, vote.ballot) {
            (Behavior::LateRival, Ballot::Precommit(_)) if draft.position.proposer == self.own_index => {}
            (Behavior::OrphanProposal, Ballot::Prevote(_)) => {
                let (height, round) = (vote.height + 1, draft.position.round);
                let proposer = self.engine.get_schedule(height)?.get_proposer(Round(0));
                (proposer == self.own_index).then_some(())?;
                let parent_id = BlockId(self.rng.random());
                draft.position = BlockPosition { height, round, proposer, parent_id, time: self.now.wall };
            }
            _ => return None,
        }
        let forgery = self.forge_private_block(draft, Bodies::Broadcast);
        self.record_fault();
        self.send_forgery(Forgery { recipients: self.honest_validators.clone(), ..forgery });
        Some(())
    }
}
