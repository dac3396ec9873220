//! Runs a [`Backfill`] on the context of a validator or a follower.

use std::collections::BTreeSet;

use jonquil_types::{Height, ValidatorIndex};

use super::{Backfill, BackfillContext};
use crate::context::{Context, Role};

/// A validator waits for every key that any set has had, and a follower for its upstreams.
fn is_possible_holder(peer: ValidatorIndex, context: &Context) -> bool {
    let is_excluded = || {
        let key = context.get_peer_table().get_public_key(peer);
        key.is_some_and(|key| context.config.sync.backfill_excluded_peers.contains(&key))
    };
    peer != context.peers.get_own_index() && !(context.role == Role::Validator && is_excluded())
}

fn is_remote_peer(peer: ValidatorIndex, context: &Context) -> bool {
    context.role == Role::Validator
        && !context.get_topology().get_group(context.get_topology_index()).contains(&peer)
}

/// Such a member may have a disk from the time of its removal, and then denies the later heights of its archive.
fn is_outdated_member(peer: ValidatorIndex, context: &Context) -> bool {
    let (progress, committee) = (&context.peers.get_peer(peer).progress, context.get_committee());
    // The height is 0 until the peer reports one, and a vote sets no epoch.
    progress.epoch < committee.epoch && (Height(1)..committee.first_height).contains(&progress.height)
}

impl Backfill {
    pub(crate) fn push_actions(&mut self, is_caught_up: bool, context: &mut Context) {
        if context.role == Role::Validator {
            let members = context.get_committee().validators.iter_indexes();
            for peer in
                members.filter(|it| context.peers.is_connected(*it) && is_outdated_member(*it, context))
            {
                self.handle_connection(peer, context);
            }
        }
        let peers = (0..context.peers.get_all_reachable().len() as u16).map(ValidatorIndex);
        let backfill_context = BackfillContext {
            now: context.now.monotonic,
            is_caught_up,
            epoch: context.get_committee().epoch,
            remote_peers: peers.clone().filter(|peer| is_remote_peer(*peer, context)).collect(),
            possible_holders: peers.filter(|peer| is_possible_holder(*peer, context)).collect(),
            own_index: Some(context.peers.get_own_index()),
            connected_peers: context.peers.list_all_connected(),
        };
        while let Some(action) = self.poll_action(&backfill_context) {
            context.push_action(action.into());
        }
        if context.role == Role::Validator {
            let (holders, table) =
                ([&self.awaited_holders, &self.tiles.awaited_holders], context.get_peer_table());
            let peers = holders.into_iter().flatten().flatten();
            let mut keys = BTreeSet::from_iter(peers.filter_map(|peer| table.get_public_key(*peer)));
            if holders.iter().any(|holders| holders.is_none()) {
                keys.extend(table.get_awaited_holders());
            }
            context.set_awaited_holders(keys);
        }
    }

    pub(crate) fn handle_connection(&mut self, peer: ValidatorIndex, context: &Context) {
        if is_possible_holder(peer, context) {
            self.record_connection(peer, context.now.monotonic);
        }
    }
}
