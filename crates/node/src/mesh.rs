//! Keeps the peer network and the message verifier in step with the engine's validator set.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use jonquil_engine::{MeshPeer, PeerTable, Verifier};
use jonquil_network::{Membership, NetworkConfig, Peer};
use jonquil_types::testing::{REGION_NAMES, get_reference_delay};

use crate::proof_exchange::MeshProofs;
use crate::{Home, NetworkSection};

pub(crate) struct Mesh {
    pub(crate) table: Arc<PeerTable>,
    pub(crate) section: NetworkSection,
    pub(crate) membership: Membership,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) proofs: Arc<MeshProofs>,
}

fn list_peers(section: &NetworkSection, table: &PeerTable) -> Vec<Peer> {
    let own_peer = table.get_own_peer();
    // Either address may be the outdated one.
    let list_addresses = |announced: Option<&String>, configured: Option<&String>| {
        announced.into_iter().chain(configured.filter(|_| configured != announced)).cloned().collect()
    };
    let build_peer = |MeshPeer { mesh_index, public_key, region, peer_address }: &MeshPeer| Peer {
        index: *mesh_index,
        public_key: *public_key,
        addresses: list_addresses(peer_address.as_ref(), section.peers.get(public_key)),
        is_remote: *region != own_peer.region,
        emulated_delay: get_reference_delay(&own_peer.region, region)
            .filter(|_| section.emulate_latency)
            .unwrap_or(Duration::ZERO),
    };
    table.iter_allowed_peers().chain([own_peer]).map(build_peer).collect()
}

pub(crate) fn build_network_config(
    home: &Home,
    table: &PeerTable,
    proofs: Arc<MeshProofs>,
) -> Result<NetworkConfig> {
    let (section, validators) = (&home.config.network, &home.genesis.validators);
    let committees = table.get_history().get_committees();
    let is_known = |key| committees.iter().any(|committee| committee.validators.find_index(key).is_some());
    if let Some(public_key) = section.peers.keys().find(|key| !is_known(**key)) {
        // A node that has not synced yet cannot tell a later validator from a mistake.
        tracing::warn!("network.peers lists {public_key}, which is not a known validator");
    }
    let mut regions = validators.as_slice().iter().map(|validator| validator.region.as_str());
    if let Some(region) = regions.find(|region| section.emulate_latency && !REGION_NAMES.contains(region)) {
        bail!("network.emulate_latency needs the regions {REGION_NAMES:?}, found {region:?}");
    }
    Ok(NetworkConfig {
        chain_id: home.genesis.compute_chain_id(),
        key: home.key.clone(),
        listen_address: section.listen_address,
        peers: list_peers(section, table),
        transport: section.transport.clone(),
        proofs: Some(proofs),
    })
}

pub(crate) fn log_membership(table: &PeerTable) {
    let (committee, own_index) = (table.get_committee(), table.get_own_index());
    let (epoch, first_height, count) =
        (committee.epoch, committee.first_height, committee.validators.get_count());
    if table.is_validator(own_index) {
        tracing::info!(%epoch, %first_height, "this node is validator {own_index} of {count}");
    } else {
        let public_key = table.get_own_peer().public_key;
        tracing::warn!(%epoch, %first_height, "{public_key} is not a validator; it votes once a change adds it");
    }
}

impl Mesh {
    pub(crate) fn set_table(&mut self, table: Arc<PeerTable>) {
        self.verifier.update_history(table.get_history());
        self.proofs.advance_history(table.get_history());
        self.membership.set_peers(list_peers(&self.section, &table));
        let (old_peers, new_peers) = (self.table.get_quarantined_peers(), table.get_quarantined_peers());
        for (peer, misbehavior) in new_peers.iter().filter(|(peer, new)| old_peers.get(peer) != Some(new)) {
            tracing::warn!(%peer, "the peer is quarantined: {misbehavior}");
        }
        for peer in old_peers.keys().filter(|peer| !new_peers.contains_key(peer)) {
            tracing::info!(%peer, "the quarantine has ended");
        }
        for key in table.get_awaited_holders().difference(self.table.get_awaited_holders()) {
            tracing::warn!(
                "the backfill waits for {key}, which may hold missing blocks; if its data is gone for good, add it to \
                 engine.sync.backfill_excluded_peers"
            );
        }
        if table.get_committee().epoch != self.table.get_committee().epoch {
            log_membership(&table);
        }
        self.table = table;
    }
}
