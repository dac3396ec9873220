//! The peers of one epoch, and their two numberings.
//!
//! The engine names a peer by its index in the epoch's validator set. Connections outlive epochs, so the
//! network uses a *mesh index*: the position of the key in the order of first admission to any set. Both
//! follow from the chain, and they are equal in epoch 0. The driver converts between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jonquil_types::{Committee, Height, PublicKey, ValidatorHistory, ValidatorIndex};

use crate::{Event, Misbehavior};

/// Certified heights of an epoch after which removed validators leave the sync. The first one shows that a
/// quorum has the last block of the previous epoch; the others give the removed nodes time to learn of it.
const RETIREMENT_HEIGHT_COUNT: u64 = 40;
/// The mesh index of a key that no known set has. Every validator dials it.
const UNKNOWN_MESH_INDEX: ValidatorIndex = ValidatorIndex(u16::MAX);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MeshPeer {
    pub mesh_index: ValidatorIndex,
    pub public_key: PublicKey,
    pub region: String,
    /// The address is from the last change that added the key.
    pub peer_address: Option<String>,
}

#[derive(Clone, Debug)]
pub struct PeerTable {
    history: Arc<ValidatorHistory>,
    /// The latest set, then the validators that its change removed, then those of earlier sets, then this node if it
    /// is none of them.
    peers: Vec<MeshPeer>,
    /// The number of validators in the latest set and in the previous one.
    recent_peer_count: usize,
    /// The map is keyed by mesh index.
    indexes: BTreeMap<ValidatorIndex, ValidatorIndex>,
    own_index: ValidatorIndex,
    /// Whether the validators that the latest change removed still take part in the sync. They may hold the only
    /// copies of the last block.
    pub(crate) keeps_removed_peers: bool,
    /// The peers that may hold a block that this node lacks. They are allowed even if they have left the set.
    pub(crate) awaited_holders: BTreeSet<PublicKey>,
    /// The map is keyed by mesh index.
    pub(crate) quarantined_peers: BTreeMap<ValidatorIndex, Misbehavior>,
}

/// Returns every key that `history` has ever had, with its latest region and address.
fn list_admitted_peers(history: &ValidatorHistory) -> BTreeMap<PublicKey, MeshPeer> {
    let mut peers = BTreeMap::new();
    let first_set = history.get_committees()[0].validators.as_slice().iter();
    let added = history.get_proofs().iter().flat_map(|proof| &proof.change.added);
    let admissions = (first_set.map(|it| (it.public_key, &it.region, None)))
        .chain(added.map(|it| (it.public_key, &it.region, Some(it.peer_address.clone()))));
    for (public_key, region, peer_address) in admissions {
        let next_index = ValidatorIndex(peers.len() as u16);
        let mesh_index = peers.get(&public_key).map_or(next_index, |peer: &MeshPeer| peer.mesh_index);
        peers.insert(public_key, MeshPeer { mesh_index, public_key, region: region.clone(), peer_address });
    }
    peers
}

pub(crate) fn needs_removed_peers(committee: &Committee, certified_height: Height) -> bool {
    certified_height < committee.first_height + RETIREMENT_HEIGHT_COUNT
}

impl PeerTable {
    /// `history` must start at the genesis.
    pub fn new(history: Arc<ValidatorHistory>, own_key: PublicKey, certified_height: Height) -> Self {
        let mut admitted = list_admitted_peers(&history);
        admitted.entry(own_key).or_insert(MeshPeer {
            mesh_index: UNKNOWN_MESH_INDEX,
            public_key: own_key,
            region: String::new(),
            peer_address: None,
        });
        let members = history.get_latest().validators.as_slice().iter().map(|it| &it.public_key);
        let removed = history.get_proofs().last().into_iter().flat_map(|proof| &proof.change.removed);
        let mut peers: Vec<_> = members.chain(removed).filter_map(|key| admitted.remove(key)).collect();
        let recent_peer_count = peers.len();
        peers.extend(admitted.into_values());
        peers[recent_peer_count..].sort_by_key(|peer| peer.mesh_index);
        let own_index = peers.iter().position(|peer| peer.public_key == own_key);
        Self {
            indexes: peers.iter().map(|peer| peer.mesh_index).zip((0..).map(ValidatorIndex)).collect(),
            own_index: ValidatorIndex(own_index.expect("the keys include own_key") as u16),
            keeps_removed_peers: history.get_epoch().0 > 0
                && needs_removed_peers(history.get_latest(), certified_height),
            quarantined_peers: BTreeMap::new(),
            awaited_holders: BTreeSet::new(),
            peers,
            recent_peer_count,
            history,
        }
    }

    pub fn get_history(&self) -> &Arc<ValidatorHistory> {
        &self.history
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        self.history.get_latest()
    }

    pub fn get_peer_count(&self) -> usize {
        self.peers.len()
    }

    pub fn get_own_index(&self) -> ValidatorIndex {
        self.own_index
    }

    pub fn get_own_peer(&self) -> &MeshPeer {
        &self.peers[self.own_index.to_usize()]
    }

    pub fn is_validator(&self, index: ValidatorIndex) -> bool {
        index.to_usize() < self.get_committee().validators.get_count()
    }

    /// The peers from this index on only supply pages to the backfill.
    pub(crate) fn get_sync_peer_count(&self) -> usize {
        if self.keeps_removed_peers {
            self.recent_peer_count
        } else {
            self.get_committee().validators.get_count()
        }
    }

    /// Returns the other nodes with which this one may have a session.
    pub fn iter_allowed_peers(&self) -> impl Iterator<Item = &MeshPeer> {
        // A former validator accepts only the keys that it knows, and an added one may need its blocks.
        let announces_addition = self.keeps_removed_peers
            && self.history.get_proofs().last().is_some_and(|proof| !proof.change.added.is_empty());
        let is_allowed = move |(index, peer): &(usize, &MeshPeer)| {
            *index != self.own_index.to_usize()
                && (*index < self.get_sync_peer_count()
                    || announces_addition
                    || self.awaited_holders.contains(&peer.public_key))
                && !self.quarantined_peers.get(&peer.mesh_index).is_some_and(|it| it.closes_session())
        };
        self.peers.iter().enumerate().filter(is_allowed).map(|(_, peer)| peer)
    }

    pub fn get_awaited_holders(&self) -> &BTreeSet<PublicKey> {
        &self.awaited_holders
    }

    pub(crate) fn get_public_key(&self, index: ValidatorIndex) -> Option<PublicKey> {
        Some(self.peers.get(index.to_usize())?.public_key)
    }

    /// The map is keyed by mesh index.
    pub fn get_quarantined_peers(&self) -> &BTreeMap<ValidatorIndex, Misbehavior> {
        &self.quarantined_peers
    }

    pub fn get_mesh_index(&self, index: ValidatorIndex) -> Option<ValidatorIndex> {
        Some(self.peers.get(index.to_usize())?.mesh_index)
    }

    /// Returns the index in this table of the peer that has `index` in `old_table`.
    pub(crate) fn convert_index(&self, old_table: &Self, index: ValidatorIndex) -> Option<ValidatorIndex> {
        self.find_index(old_table.get_mesh_index(index)?)
    }

    pub fn find_index(&self, mesh_index: ValidatorIndex) -> Option<ValidatorIndex> {
        self.indexes.get(&mesh_index).copied()
    }

    /// Converts the recipients of an action to mesh indexes.
    pub fn convert_recipients(&self, mut to: Vec<ValidatorIndex>) -> Vec<ValidatorIndex> {
        to.retain_mut(|index| self.get_mesh_index(*index).map(|mesh_index| *index = mesh_index).is_some());
        to
    }

    /// Converts the mesh index in an event of the network. Returns `None` for a peer that no known set has.
    pub fn convert_event(&self, mut event: Event) -> Option<Event> {
        if let Event::PeerConnected(peer)
        | Event::PeerDisconnected(peer)
        | Event::InvalidMessage { from: peer, .. }
        | Event::ConflictingChange { from: peer, .. }
        | Event::Message { from: peer, .. } = &mut event
        {
            *peer = self.find_index(*peer)?;
        }
        Some(event)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_types::ValidatorChange;
    use jonquil_types::testing::{build_added_validator, build_genesis, certify_empty_block};

    use super::*;

    #[test]
    fn mesh_indexes_survive_changes_and_removed_peers_are_dropped() {
        let build_validator = |index| build_added_validator(0, index, format!("host-{index}:1"));
        let mut history =
            ValidatorHistory::from_genesis(&build_genesis(0, 4, Duration::ZERO, Default::default()));
        for (height, removed, added) in [(5, 1, 4), (9, 0, 1)] {
            let (committee, removed) = (history.get_latest(), vec![build_validator(removed).public_key]);
            let change = ValidatorChange::new(committee, removed, vec![build_validator(added)]);
            history.add_block(&certify_empty_block(0, committee, Height(height), Some(change))).unwrap();
        }
        let list_peers = |own_key_index, height| {
            let own_key = build_validator(own_key_index).public_key;
            let table = PeerTable::new(Arc::new(history.clone()), own_key, Height(height));
            let peers: Vec<_> = table.iter_allowed_peers().map(|peer| peer.mesh_index.0).collect();
            (table.get_own_index().0, table.get_own_peer().mesh_index.0, peers)
        };
        assert_eq!(list_peers(3, 9 + RETIREMENT_HEIGHT_COUNT), (1, 3, vec![2, 4, 1, 0]));
        assert_eq!(list_peers(3, 10 + RETIREMENT_HEIGHT_COUNT), (1, 3, vec![2, 4, 1]));
        assert_eq!(list_peers(0, 9), (4, 0, vec![2, 3, 4, 1]));
        assert_eq!(list_peers(7, 10 + RETIREMENT_HEIGHT_COUNT), (5, u16::MAX, vec![2, 3, 4, 1]));
    }
}
