//! The relay role: verifies the batches that origins send here, and combines them into one message.

use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{MonotonicTime, TokenBucket, Topology, ValidatorIndex, verify_signatures};

use crate::message::{Batch, GossipMessage, MAX_MESSAGE_ITEMS};
use crate::relay_quota::RelayQuota;
use crate::{Context, Membership};

/// How long a relay waits for the other batches of the same tick.
pub(crate) const COMBINE_DELAY: Duration = Duration::from_millis(5);
/// The batches that missed it follow after this long.
const LATE_COMBINE_DELAY: Duration = Duration::from_millis(8);
/// Limit on a relay's mean rate, just below one message per tick to a full group.
const MAX_FRAMES_PER_TICK: u32 = 21;
/// Messages that a relay may send in a burst before `MAX_FRAMES_PER_TICK` applies.
const BURST_MESSAGE_COUNT: u32 = 6;
/// The part of that burst that the backup role may use.
const BACKUP_BURST_MESSAGE_COUNT: u32 = 3;
/// A queue of this size is sent at once.
const MAX_QUEUE_BYTES: usize = 1 << 20;
/// The inverse of the rate of batches that one origin may send here, each of which needs a signature check.
const BATCH_COST: Duration = Duration::from_micros(500);
/// How far an origin may be ahead of that rate.
const ORIGIN_BURST_DURATION: Duration = Duration::from_secs(1);
/// A larger group without a reachable member has failed, and does not merely lack links to one origin.
pub(crate) const MAX_DETOUR_GROUP_SIZE: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RelayRole {
    Primary,
    /// The batch is overdue, so it waits for no other.
    Backup,
}

pub(crate) struct Relay {
    /// Mean interval between messages when origins disagree about the relay, as skewed clocks make them.
    message_interval: Duration,
    message_limiter: TokenBucket,
    /// Within this interval of a message, the batches of the same group count as late.
    late_interval: Duration,
    /// The times are indexed by the origin's group, because a substitute relay also serves a region whose
    /// batches are not late. Each entry has the time of the last message, and whether its batches were late.
    forward_times: Vec<Option<(MonotonicTime, bool)>>,
    origin_limiters: Vec<TokenBucket>,
    pub(crate) quota: RelayQuota,
    queue: Vec<(Arc<Batch>, RelayRole)>,
    queue_bytes: usize,
    pub(crate) upcoming_proposers: Vec<ValidatorIndex>,
    pub(crate) deadline: Option<MonotonicTime>,
}

impl Relay {
    pub(crate) fn new(Membership { topology, own_index, .. }: &Membership, tick: Duration) -> Self {
        let recipient_count = topology.get_group(*own_index).len() - 1;
        Self {
            message_interval: tick * recipient_count as u32 / MAX_FRAMES_PER_TICK,
            message_limiter: TokenBucket::default(),
            late_interval: tick * 3 / 4,
            forward_times: vec![None; topology.get_groups().len()],
            origin_limiters: vec![TokenBucket::default(); topology.get_validator_count()],
            quota: RelayQuota::new(topology.get_validator_count()),
            queue: Vec::new(),
            queue_bytes: 0,
            upcoming_proposers: Vec::new(),
            deadline: None,
        }
    }

    /// Returns whether `peer_count` copies of `batch` are within the limits of its origin, and are not zero.
    fn try_charge_origin(&mut self, batch: &Batch, peer_count: usize, context: &mut Context) -> bool {
        let (now, limiter) = (context.now, &mut self.origin_limiters[batch.origin.to_usize()]);
        if peer_count == 0 {
            return false;
        }
        if limiter.get_debt(now) > ORIGIN_BURST_DURATION
            || !self.quota.try_charge(batch.origin, (batch.get_size() * peer_count) as u64, now)
        {
            context.statistics.gossip_unrelayed_batches += 1;
            return false;
        }
        limiter.add_cost(BATCH_COST, now);
        true
    }

    /// Serves the group of `member`, to which the origin of `batch` has no link.
    pub(crate) fn forward_to_group(
        &mut self,
        batch: &Arc<Batch>,
        member: ValidatorIndex,
        context: &mut Context,
    ) {
        let Membership { committee, topology, .. } = context.membership;
        let group =
            if member.to_usize() < topology.get_validator_count() { topology.get_group(member) } else { &[] };
        let peers = Vec::from_iter(group.iter().copied().filter(|peer| context.reachable[peer.to_usize()]));
        if group.len() > MAX_DETOUR_GROUP_SIZE || !self.try_charge_origin(batch, peers.len(), context) {
            return;
        }
        match batch.build_signature_check(committee).is_valid() {
            true => context.send_message(peers, GossipMessage::Forward(vec![batch.clone()])),
            false => context.report_forgery(batch.origin, batch.origin),
        }
    }

    /// Returns whether the batch is within the limits of its origin.
    pub(crate) fn enqueue_batch(
        &mut self,
        batch: Arc<Batch>,
        role: RelayRole,
        context: &mut Context,
    ) -> bool {
        let (size, now) = (batch.get_size(), context.now);
        let peer_count = context.membership.topology.get_group(context.membership.own_index).len() - 1;
        if !self.try_charge_origin(&batch, peer_count, context) {
            return false;
        }
        let forwarded_at = self.forward_times[context.membership.topology.get_group_index(batch.origin)];
        self.queue.push((batch, role));
        self.queue_bytes += size;
        let burst_count =
            if role == RelayRole::Primary { BURST_MESSAGE_COUNT } else { BACKUP_BURST_MESSAGE_COUNT };
        let debt = self.message_limiter.get_debt(now).saturating_sub(self.message_interval * burst_count);
        let mut deadline = now + debt.min(self.message_interval);
        if role == RelayRole::Primary {
            let earliest_time = forwarded_at.map_or(now, |(time, was_late)| {
                time + if was_late { self.late_interval } else { LATE_COMBINE_DELAY }
            });
            deadline = deadline.max(earliest_time).max(now + COMBINE_DELAY);
        }
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
        if self.queue_bytes >= MAX_QUEUE_BYTES || self.queue.len() == MAX_MESSAGE_ITEMS {
            self.forward_queue(context);
        }
        true
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        if context.is_due(self.deadline) {
            self.message_limiter.add_cost(self.message_interval, context.now);
            self.forward_queue(context);
        }
    }

    fn forward_queue(&mut self, context: &mut Context) {
        let Membership { committee, topology, own_index } = context.membership;
        (self.queue_bytes, self.deadline) = (0, None);
        let checks: Vec<_> =
            self.queue.iter().map(|(batch, _)| batch.build_signature_check(committee)).collect();
        let mut batches = Vec::new();
        for ((batch, role), is_valid) in self.queue.drain(..).zip(verify_signatures(&checks)) {
            let entry = &mut self.forward_times[topology.get_group_index(batch.origin)];
            if role == RelayRole::Primary && entry.is_none_or(|(time, _)| time < context.now) {
                *entry = Some((
                    context.now,
                    entry.is_some_and(|(time, _)| context.now - time < self.late_interval),
                ));
            }
            if is_valid { batches.push(batch) } else { context.report_forgery(batch.origin, batch.origin) }
        }
        let is_recipient = |member: &ValidatorIndex| batches.iter().any(|batch| batch.origin != *member);
        let mut recipients: Vec<_> =
            iter_backup_candidates(*own_index, topology).filter(is_recipient).collect();
        recipients.sort_by_key(|member| !self.upcoming_proposers.contains(member));
        context.send_message(recipients, GossipMessage::Forward(batches));
    }
}

/// Yields the other members of the group of `primary`, in the order in which origins choose its backup. The primary
/// serves them in that order too, so that a long upload does not trigger the backup.
pub(crate) fn iter_backup_candidates(
    primary: ValidatorIndex,
    topology: &Topology,
) -> impl Iterator<Item = ValidatorIndex> + Clone {
    let group = topology.get_group(primary);
    let members = group.iter().rev().copied().cycle();
    members.skip_while(move |member| *member != primary).take(group.len()).skip(1)
}
