//! A live cluster in which the input scripts one faulty validator. Its forgeries carry valid signatures
//! and commitments. The others must not fork, halt or be accused, and must commit once the script ends.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_engine::{Message, SyncResponse};
use jonquil_propagation::{Announcement, ErasureCode, PropagationMessage, ShardSet};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{
    Proposal, SignedProposal, SignedVote, Topology, ValidatorIndex, encode_value, hash_fragment_list,
};

use crate::cluster::{Cluster, Envelope};
use crate::edit::{Edit, apply_edits, encode_records, iter_records};
use crate::fixture::{
    GENESIS, MessageKind, RECORDING, TRANSACTIONS, VALIDATOR_COUNT, build_config, get_message_kind,
};

const MAX_STEP_COUNT: usize = 48;
const MAX_SCRIPT_TICKS: usize = 200;
/// 30 s of virtual time.
const MAX_RECOVERY_TICKS: usize = 3000;

type Edits = [Edit; 2];

/// A `u8` that selects a validator or a message kind is taken modulo their number.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Step {
    RunTicks(u8),
    Submit {
        validator: u8,
        count: u8,
    },
    /// Drops the messages to the validators of `recipient_mask` whose variant is in `variant_mask`.
    DropMessages {
        recipient_mask: u8,
        variant_mask: u32,
    },
    /// Sends an edited copy of the last message of this kind from any validator.
    Replay {
        kind: u8,
        recipient_mask: u8,
        edits: Edits,
    },
    /// From now on, edits the faulty validator's own messages of this kind.
    Corrupt {
        kind: u8,
        edits: Edits,
    },
    /// From now on, edits the announcements of the faulty validator before they are erasure-coded.
    ForgeAnnouncements {
        recipient_mask: u8,
        edits: Edits,
    },
}

struct Adversary {
    cluster: Cluster,
    index: ValidatorIndex,
    last_messages: BTreeMap<MessageKind, Option<Message>>,
    corruptions: BTreeMap<MessageKind, Edits>,
    announcement_forgery: Option<(u8, Edits)>,
    drop_masks: (u8, u32),
    remaining_ticks: usize,
    submitted_count: usize,
}

fn select_validator(selector: u8) -> ValidatorIndex {
    ValidatorIndex(u16::from(selector) % VALIDATOR_COUNT as u16)
}

fn is_recipient(recipient_mask: u8, validator: ValidatorIndex) -> bool {
    recipient_mask >> validator.0 & 1 == 1
}

fn sign_proposal(proposal: Proposal, signer: ValidatorIndex) -> SignedProposal {
    proposal.sign_as(signer, &derive_validator_key(0, signer), GENESIS.compute_chain_id())
}

/// The recording is another run of the same chain, so its honest signatures would be a second fault.
fn to_template(recorded: &Message) -> Option<Message> {
    let has_signatures = match recorded {
        Message::Certificate(_)
        | Message::RelayCertificate(_)
        | Message::ChallengeAnswer(_)
        | Message::SyncResponse(SyncResponse::Block(_) | SyncResponse::Manifest(_)) => true,
        Message::Propagation(message) => message.get_proposal().is_some(),
        _ => false,
    };
    (!has_signatures).then(|| recorded.clone())
}

/// Edits the encoding of `message`, then signs its votes and its proposal as `signer`.
fn forge_message(message: &Message, edits: Edits, signer: ValidatorIndex) -> Option<Message> {
    let mut message = borsh::from_slice(&apply_edits(&edits, encode_value(message))).ok()?;
    let sign_vote = |signed: &mut SignedVote| {
        *signed = signed.vote.sign_as(signer, &derive_validator_key(0, signer), GENESIS.compute_chain_id());
    };
    match &mut message {
        Message::Votes(votes) | Message::GroupVotes(votes) => votes.iter_mut().for_each(sign_vote),
        Message::RelayVote(vote) => sign_vote(vote),
        Message::Propagation(
            PropagationMessage::Shards { proposal: signed, .. }
            | PropagationMessage::Fragments { proposal: signed, .. }
            | PropagationMessage::AnnouncementReply { proposal: Some(signed), .. },
        ) if signed.signer == signer => *signed = sign_proposal(signed.proposal, signer),
        _ => {}
    }
    Some(message)
}

/// Returns the shards of the edited announcement, and a proposal whose hashes match them.
fn forge_announcement(mut proposal: Proposal, payload: Vec<u8>, edits: Edits) -> (Proposal, ShardSet) {
    let mut payload = apply_edits(&edits, payload);
    if let Ok(mut announcement) = borsh::from_slice::<Announcement>(&payload) {
        announcement.header.metadata_hash = announcement.metadata.compute_hash();
        announcement.header.fragments_hash = hash_fragment_list(&announcement.fragment_hashes);
        proposal.block_id = announcement.header.compute_id();
        payload = encode_value(&announcement);
    }
    let shards =
        ShardSet::new(ErasureCode::new(&Topology::new(&GENESIS.validators)).encode_payload(&payload));
    (Proposal { announcement: shards.build_commitment(&payload), ..proposal }, shards)
}

impl Adversary {
    fn select_message(&self, selector: u8) -> (MessageKind, Option<&Message>) {
        let index = usize::from(selector) % self.last_messages.len();
        self.last_messages.iter().nth(index).map(|(kind, message)| (*kind, message.as_ref())).unwrap()
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::RunTicks(count) => {
                for _ in 0..usize::from(count).min(self.remaining_ticks) {
                    self.remaining_ticks -= 1;
                    self.cluster.run_tick();
                    self.intercept_messages();
                }
            }
            Step::Submit { validator, count } => {
                let batch = TRANSACTIONS.iter().skip(self.submitted_count).take(usize::from(count) % 80);
                self.submitted_count += batch.len();
                self.cluster.submit_transactions(select_validator(validator), batch.cloned().collect());
            }
            Step::DropMessages { recipient_mask, variant_mask } => {
                self.drop_masks = (recipient_mask, variant_mask)
            }
            Step::Replay { kind, recipient_mask, edits } => {
                let from = self.index;
                let template = self.select_message(kind).1;
                let Some(message) = template.and_then(|it| forge_message(it, edits, from)) else { return };
                let recipients =
                    self.cluster.iter_indexes().filter(|to| *to != from && is_recipient(recipient_mask, *to));
                self.cluster.in_flight.extend(recipients.map(|to| Envelope {
                    from,
                    to,
                    message: message.clone(),
                }));
            }
            Step::Corrupt { kind, edits } => {
                self.corruptions.insert(self.select_message(kind).0, edits);
            }
            Step::ForgeAnnouncements { recipient_mask, edits } => {
                self.announcement_forgery = Some((recipient_mask, edits));
            }
        }
    }

    fn intercept_messages(&mut self) {
        if let Some((recipient_mask, edits)) = self.announcement_forgery {
            self.replace_shards(recipient_mask, edits);
        }
        let (recipient_mask, variant_mask) = self.drop_masks;
        self.cluster.in_flight.retain_mut(|sent| {
            let kind = get_message_kind(&sent.message);
            self.last_messages.insert(kind, Some(sent.message.clone()));
            if let Some(edits) = self.corruptions.get(&kind).filter(|_| sent.from == self.index) {
                let Some(message) = forge_message(&sent.message, *edits, self.index) else { return false };
                sent.message = message;
            }
            !(is_recipient(recipient_mask, sent.to) && variant_mask >> kind.0 & 1 == 1)
        });
    }

    fn replace_shards(&mut self, recipient_mask: u8, edits: Edits) {
        let own_messages = self.cluster.in_flight.iter_mut().filter(|sent| sent.from == self.index);
        let bundles: Vec<_> = own_messages
            .filter_map(|sent| match &mut sent.message {
                Message::Propagation(PropagationMessage::Shards { proposal, bundle }) => {
                    Some((sent.to, proposal, bundle))
                }
                _ => None,
            })
            .filter(|(_, signed, _)| signed.signer == self.index)
            .collect();
        let Some(original) = bundles.first().map(|(_, signed, _)| signed.proposal) else { return };
        // The code is systematic, so the shards in order start with the payload.
        let shards = bundles.iter().flat_map(|(_, _, bundle)| &bundle.shards);
        let shards: BTreeMap<_, _> = shards.map(|shard| (shard.index, &shard.bytes)).collect();
        let payload =
            shards.into_values().flatten().copied().take(original.announcement.payload_bytes as usize);
        let (forged, shards) = forge_announcement(original, payload.collect(), edits);
        let forged = sign_proposal(forged, self.index);
        for (_, signed, bundle) in bundles.into_iter().filter(|(to, ..)| is_recipient(recipient_mask, *to)) {
            let indexes: Vec<usize> = bundle.shards.iter().map(|shard| shard.index.into()).collect();
            (*signed, *bundle) = (forged, shards.build_bundle(&indexes).unwrap());
        }
    }
}

/// The faulty validator falls silent, so each of the others is needed for a quorum.
fn check_recovery(mut cluster: Cluster, faulty_index: ValidatorIndex) {
    let honest: Vec<_> = cluster.iter_indexes().filter(|index| *index != faulty_index).collect();
    let goal = cluster.iter_indexes().map(|index| cluster.get_height(index)).max().unwrap() + 2;
    let has_recovered = (0..MAX_RECOVERY_TICKS).any(|_| {
        cluster.run_tick();
        cluster.in_flight.retain(|sent| sent.from != faulty_index && sent.to != faulty_index);
        honest.iter().all(|index| cluster.get_height(*index) >= goal)
    });
    for index in &honest {
        let node = &cluster.nodes[index.to_usize()];
        assert!(!node.is_halted, "validator {index} halted");
        assert!(node.workers.evidence.list_evidence().iter().all(|it| it.first.signer == faulty_index));
    }
    let statuses: Vec<_> = cluster.nodes.iter().map(|node| node.engine.get_status()).collect();
    assert!(has_recovered, "height {goal} is not reached without validator {faulty_index}: {statuses:?}");
}

pub fn run_script(input: &[u8]) -> bool {
    let Some((selector, steps)) = input.split_first() else { return false };
    let mut adversary = Adversary {
        cluster: Cluster::start_new_chain(&GENESIS, &build_config()).unwrap(),
        index: select_validator(*selector),
        last_messages: RECORDING
            .messages
            .iter()
            .map(|(kind, message)| (*kind, to_template(message)))
            .collect(),
        corruptions: BTreeMap::new(),
        announcement_forgery: None,
        drop_masks: (0, 0),
        remaining_ticks: MAX_SCRIPT_TICKS,
        submitted_count: 0,
    };
    iter_records(steps).take(MAX_STEP_COUNT).for_each(|step| adversary.run_step(step));
    check_recovery(adversary.cluster, adversary.index);
    true
}

pub fn build_script_seeds() -> Vec<Vec<u8>> {
    let build_seed = |kind: u8| {
        let edits = [Edit { operation: 0, offset: 2 + u16::from(kind), value: 1 }, Edit::default()];
        // In turn: no loss, no gossip (forces repair), and no message at all (forces sync).
        let variant_mask = [0, 1 << 8, u32::MAX][usize::from(kind) % 3];
        let steps = [
            Step::Corrupt { kind, edits },
            Step::ForgeAnnouncements { recipient_mask: kind, edits },
            Step::RunTicks(15),
            Step::DropMessages { recipient_mask: 1 << ((kind + 1) % 4), variant_mask },
            Step::Submit { validator: kind, count: 70 },
            Step::RunTicks(if variant_mask == u32::MAX { 120 } else { 20 }),
            Step::Replay { kind, recipient_mask: u8::MAX, edits },
            Step::DropMessages { recipient_mask: 0, variant_mask: 0 },
            Step::RunTicks(20),
        ];
        [vec![kind], encode_records(steps)].concat()
    };
    (0..RECORDING.messages.len() as u8).map(build_seed).collect()
}
