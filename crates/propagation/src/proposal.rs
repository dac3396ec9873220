//! The dissemination of one signed proposal: sending its shards and fragments, and collecting its shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jonquil_types::limits::FRAGMENT_TRANSACTIONS;
use jonquil_types::{
    AnnouncementCommitment, Block, MonotonicTime, SignedProposal, Transaction, ValidatorIndex,
    encode_large_value,
};

use crate::environment::{Environment, compute_rotation_offset};
use crate::erasure::RELAY_COUNT;
use crate::message::split_by_size;
use crate::{
    Context, EncodedFragment, ErasureCode, PropagationAction, PropagationMessage, ShardBundle, ShardSet,
};

/// Upload that forwarding one bundle may cost. It admits two shards of the largest announcement; a
/// larger bundle is used but not forwarded, so that a proposer cannot amplify through the group.
const MAX_FORWARDED_BYTES: usize = 9 << 20;

/// Up to this size, two relays per group forward the whole announcement. Shards spread the upload of a larger
/// one over all members, but cost each of them a frame per member.
const MAX_RELAYED_PAYLOAD_BYTES: u32 = 96 << 10;

/// An erasure-coded announcement that awaits the proposer's signature.
#[derive(Clone, Debug)]
pub struct EncodedAnnouncement {
    pub(crate) block: Arc<Block>,
    shards: ShardSet,
    commitment: AnnouncementCommitment,
}

impl EncodedAnnouncement {
    /// `payload` is an encoded [`crate::Announcement`] of `block`.
    pub fn new(block: Arc<Block>, payload: &[u8], code: ErasureCode) -> Self {
        let shards = ShardSet::new(code.encode_payload(payload));
        Self { block, commitment: shards.build_commitment(payload), shards }
    }

    pub fn get_commitment(&self) -> AnnouncementCommitment {
        self.commitment
    }

    /// Distant groups go first, since they finish last. The next proposer gets a small announcement like a relay, but does not forward it.
    pub(crate) fn send_shards(
        &self,
        proposal: SignedProposal,
        code: ErasureCode,
        environment: &mut Environment,
        context: &mut Context,
    ) {
        let mut groups: Vec<_> = environment.topology.get_groups().iter().collect();
        let next_proposer = environment.proposers.get(&(proposal.proposal.height + 1)).copied();
        let next_proposer = next_proposer.filter(|it| *it != proposal.signer && context.is_reachable(*it));
        groups.sort_by_key(|group| std::cmp::Reverse(environment.get_round_trip(group[0])));
        for group in groups {
            let relays = select_relays(group, &proposal, environment, context).map(|it| it.primary);
            let recipients = relays
                .map_or_else(|| list_recipients(group, proposal.signer, environment, context), Vec::from);
            let mut bundles: Vec<_> = recipients.iter().zip(code.assign_shards(recipients.len())).collect();
            if let Some(proposer) = &next_proposer
                && group.contains(proposer)
                && relays.is_some_and(|relays| !relays.contains(proposer))
            {
                bundles.insert(0, (proposer, bundles[0].1.clone()));
            }
            for (recipient, indexes) in bundles {
                let Some(bundle) = self.shards.build_bundle(&indexes) else { continue };
                let message = PropagationMessage::Shards { proposal, bundle };
                environment.statistics.proposer_bytes += context.send_message(*recipient, message) as u64;
            }
        }
    }
}

/// The members of one group that forward a whole announcement.
struct Relays {
    /// These get it from the proposer.
    primary: [ValidatorIndex; RELAY_COUNT],
    /// These get it from the previous and from the next group, and forward it only if they still lack it.
    backup: [ValidatorIndex; RELAY_COUNT],
}

/// Returns `None` if all members of `group` get a part of the announcement.
fn select_relays(
    group: &[ValidatorIndex],
    SignedProposal { proposal, signer, .. }: &SignedProposal,
    environment: &Environment,
    context: &Context,
) -> Option<Relays> {
    let mut members = group.to_vec();
    members.rotate_left(compute_rotation_offset(proposal.block_id, 0) % group.len());
    members.retain(|member| member != signer && context.is_reachable(*member));
    let is_avoided = |member: &ValidatorIndex| environment.is_avoided[member.to_usize()];
    members.sort_by_key(is_avoided);
    let count = members.partition_point(|member| !is_avoided(member)).max(RELAY_COUNT);
    let select_members =
        |offset| std::array::from_fn(|rank| members[(2 * rank + offset) * count / (2 * RELAY_COUNT)]);
    (proposal.announcement.payload_bytes <= MAX_RELAYED_PAYLOAD_BYTES && members.len() > RELAY_COUNT)
        .then(|| Relays { primary: select_members(0), backup: select_members(1) })
}

fn list_recipients(
    group: &[ValidatorIndex],
    proposer: ValidatorIndex,
    environment: &Environment,
    context: &Context,
) -> Vec<ValidatorIndex> {
    let is_recipient = |member: &ValidatorIndex| {
        ![proposer, environment.own_index].contains(member) && context.is_reachable(*member)
    };
    group.iter().copied().filter(is_recipient).collect()
}

pub(crate) struct ProposalState {
    pub signed: SignedProposal,
    /// When the fragments of an own proposal are due.
    pub broadcast_at: Option<MonotonicTime>,
    /// A correct validator sends one bundle per proposal; further ones are ignored unread.
    senders: BTreeSet<ValidatorIndex>,
    is_forwarded: bool,
    /// Verified shards by index; `None` after the attempt to decode.
    shards: Option<BTreeMap<usize, Vec<u8>>>,
}

/// The effect of a bundle on the collection of shards.
pub(crate) enum ShardProgress {
    Unchanged,
    Collected,
    Decoded(Vec<u8>),
}

impl ProposalState {
    pub fn new(signed: SignedProposal) -> Self {
        Self {
            signed,
            broadcast_at: None,
            senders: BTreeSet::new(),
            is_forwarded: false,
            shards: Some(BTreeMap::new()),
        }
    }

    /// Forwards a bundle that came from the proposer or from the relay of another group, and collects it if `needs_payload`.
    pub fn accept_bundle(
        &mut self,
        from: ValidatorIndex,
        bundle: ShardBundle,
        needs_payload: bool,
        code: ErasureCode,
        environment: &mut Environment,
        context: &mut Context,
    ) -> ShardProgress {
        let is_backup_copy = || {
            let own_group = environment.topology.get_group(environment.own_index);
            let has_own_index =
                |it: Relays| [it.primary, it.backup].as_flattened().contains(&environment.own_index);
            needs_payload
                && !environment.is_group_member(from)
                && code.can_decode(bundle.shards.len())
                && select_relays(own_group, &self.signed, environment, context).is_some_and(has_own_index)
        };
        let is_only_next_proposer = || {
            let own_group = environment.topology.get_group(environment.own_index);
            environment.proposers.get(&(self.signed.proposal.height + 1)) == Some(&environment.own_index)
                && select_relays(own_group, &self.signed, environment, context)
                    .is_some_and(|it| !it.primary.contains(&environment.own_index))
        };
        let is_from_proposer = from == self.signed.signer;
        let should_forward =
            !self.is_forwarded && if is_from_proposer { !is_only_next_proposer() } else { is_backup_copy() };
        let is_useful = should_forward
            || (needs_payload
                && self.shards.is_some()
                && (is_from_proposer || environment.is_group_member(from)));
        if !is_useful || !self.senders.insert(from) {
            return ShardProgress::Unchanged;
        }
        let commitment = self.signed.proposal.announcement;
        if !code.verify_bundle(&commitment, &bundle) {
            environment.statistics.rejected_copies += 1;
            return ShardProgress::Unchanged;
        }
        if should_forward {
            self.is_forwarded = true;
            self.forward_bundle(&bundle, environment, context);
        }
        let Some(shards) = self.shards.as_mut().filter(|_| needs_payload) else {
            return ShardProgress::Unchanged;
        };
        let previous_count = shards.len();
        shards.extend(bundle.shards.into_iter().map(|shard| (shard.index.into(), shard.bytes)));
        if shards.len() == previous_count {
            return ShardProgress::Unchanged;
        }
        let Some(shards) = self.shards.take_if(|shards| code.can_decode(shards.len())) else {
            return ShardProgress::Collected;
        };
        let payload = code.decode_payload(&commitment, shards);
        environment.statistics.rejected_copies += (usize::from(payload.is_none())) as u64;
        payload.map_or(ShardProgress::Unchanged, ShardProgress::Decoded)
    }

    fn forward_bundle(&self, bundle: &ShardBundle, environment: &Environment, context: &mut Context) {
        let group = environment.topology.get_group(environment.own_index);
        let mut to = list_recipients(group, self.signed.signer, environment, context);
        to.extend(self.list_adjacent_relays(environment, context));
        let bundle_bytes: usize = bundle.shards.iter().map(|shard| shard.bytes.len()).sum();
        if !to.is_empty() && bundle_bytes * to.len() <= MAX_FORWARDED_BYTES {
            let message = PropagationMessage::Shards { proposal: self.signed, bundle: bundle.clone() };
            context.actions.push(PropagationAction::Send { to, message });
        }
    }

    /// Returns a relay of the next and of the previous group that have relays. The announcement so reaches every
    /// group without a pull, also if its proposer fails after the first message or both primary relays drop it.
    fn list_adjacent_relays(&self, environment: &Environment, context: &Context) -> Vec<ValidatorIndex> {
        let topology = &environment.topology;
        let (previous, following) =
            topology.get_groups().split_at(topology.get_group_index(environment.own_index));
        let groups = following[1..].iter().chain(previous);
        let mut relays = groups.filter_map(|group| select_relays(group, &self.signed, environment, context));
        // A copy from the proposer's group arrives as early as the proposer's own, so a backup would forward it too.
        let is_early = environment.is_group_member(self.signed.signer);
        let adjacent = relays.next().into_iter().chain(relays.next_back()).enumerate();
        adjacent.map(|(side, it)| if is_early { it.primary[side] } else { it.backup[side] }).collect()
    }

    /// Sends each fragment of `block` once, to its holder.
    pub fn broadcast_fragments(&self, block: &Block, environment: &mut Environment, context: &mut Context) {
        let mut fragments_by_holder: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (index, transactions) in block.get_transactions().chunks(FRAGMENT_TRANSACTIONS).enumerate() {
            if let Some(holder) =
                environment.find_fragment_holder(block.get_id(), self.signed.signer, index, context)
            {
                transactions.iter().for_each(Transaction::prefetch_header);
                let fragment =
                    EncodedFragment { index: index as u16, bytes: encode_large_value(transactions) };
                fragments_by_holder.entry(holder).or_default().push(fragment);
            }
        }
        for (holder, fragments) in fragments_by_holder {
            for fragments in split_by_size(fragments, |fragment| fragment.bytes.len()) {
                let message = PropagationMessage::Fragments { proposal: self.signed, fragments };
                environment.statistics.proposer_bytes += context.send_message(holder, message) as u64;
            }
        }
    }
}
