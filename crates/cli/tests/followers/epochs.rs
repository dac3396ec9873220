//! Followers across validator set changes.

use jonquil_client::{Client, ClientConfig};
use jonquil_node::create_identity;
use jonquil_types::testing::{approve_change, derive_validator_key};
use jonquil_types::{AddedValidator, Committee, SignedChange, SigningKey, ValidatorChange, ValidatorIndex};
use tokio::runtime::Runtime;

use crate::cluster::{Cluster, SNAPSHOT_THRESHOLD};

/// Adds `key` to a set of one validator, and returns the new set.
fn add_validator(cluster: &Cluster, key: &SigningKey, peer_address: String) -> Committee {
    let genesis = cluster.localnet.get_genesis();
    let committee = genesis.to_committee();
    let added = AddedValidator {
        name: "new".into(),
        public_key: key.get_public_key(),
        region: "us-east".into(),
        peer_address,
    };
    let change = ValidatorChange::new(&committee, Vec::new(), vec![added]);
    let approvals =
        vec![(ValidatorIndex(0), change.sign_approval(&derive_validator_key(0, ValidatorIndex(0))))];
    let client = Client::new(genesis, cluster.localnet.get_endpoints(), ClientConfig::default()).unwrap();
    let proof = Runtime::new()
        .unwrap()
        .block_on(client.submit_validator_change(&SignedChange { change, approvals }))
        .unwrap();
    proof.change.build_next_committee(&committee, proof.header.height).unwrap()
}

#[test]
fn follower_becomes_a_validator_and_others_follow_the_change() {
    let (joiner, live, fresh, archive, misled) = (1, 2, 3, 4, 5);
    let (mut cluster, key) = (Cluster::new(1, 5), SigningKey::generate_random());
    create_identity(&cluster.localnet.get_home(joiner), &key).unwrap();
    cluster.localnet.start_node(0).unwrap();
    cluster.wait_for_height(0, 2 * SNAPSHOT_THRESHOLD);
    for index in [joiner, live] {
        cluster.localnet.start_node(index).unwrap();
        cluster.wait_for_phase(index, "active");
    }
    assert_eq!(cluster.get_counter(joiner, "restored_snapshots"), 1);
    let first_payment = cluster.send_payment(joiner);

    // Each block after the change needs the vote of the joiner, whose feed port becomes its peer port.
    let peer_address = cluster.get_feed_address(joiner);
    let committee = add_validator(&cluster, &key, peer_address.clone());
    cluster.wait_for_height(joiner, committee.first_height.0 - 1);
    let peers = jonquil_node::load_config(&cluster.localnet.get_home(0)).unwrap().network.peers;
    cluster.edit_config(joiner, |config| {
        (config.follower, config.feed.listen_address) = (None, None);
        (config.network.listen_address, config.network.peers) = (peer_address.parse().unwrap(), peers);
    });
    cluster.localnet.restart_node(joiner).unwrap();
    cluster.wait_for_height(live, committee.first_height.0 + SNAPSHOT_THRESHOLD);
    assert_eq!(cluster.get_counter(joiner, "restored_snapshots"), 0);
    cluster.assert_confirmation(joiner, &first_payment);

    let other_committee = Committee { first_height: committee.first_height + 1, ..committee.clone() };
    for (index, trusted) in [(fresh, committee), (misled, other_committee)] {
        let path = cluster.localnet.get_home(index).join("checkpoint.json");
        std::fs::write(path, serde_json::to_string(&trusted).unwrap()).unwrap();
        cluster.edit_config(index, |config| {
            config.follower.as_mut().unwrap().trusted_checkpoint = Some("checkpoint.json".into())
        });
    }
    cluster.set_upstreams(fresh, &[cluster.get_feed_address(live)], false);
    cluster.set_upstreams(archive, &[cluster.get_feed_address(live)], true);
    [fresh, archive, misled].into_iter().for_each(|index| cluster.localnet.start_node(index).unwrap());
    [live, fresh, archive].into_iter().for_each(|index| cluster.wait_for_phase(index, "active"));
    assert_eq!(cluster.get_counter(fresh, "restored_snapshots"), 1);
    cluster.assert_confirmation(archive, &first_payment);
    let payment = cluster.send_payment(fresh);
    cluster.localnet.restart_node(fresh).unwrap();
    cluster.wait_for_phase(fresh, "active");
    cluster.assert_confirmation(fresh, &payment);
    assert_eq!(
        [live, fresh, archive].map(|index| cluster.get_counter(index, "upstream_invalid_messages")),
        [0; 3]
    );
    cluster.wait_for_counter(misled, "upstream_invalid_messages", 1);
    assert_eq!(cluster.get_height(misled), 0);
}

/// Validator 3 never starts, so the removal of validator 0 waits 10 s.
#[test]
fn follower_is_stalled_while_its_only_upstream_is_leaving() {
    let (runtime, mut cluster, follower) = (Runtime::new().unwrap(), Cluster::new(4, 1), 4);
    cluster.set_upstreams(follower, &[cluster.get_feed_address(0)], true);
    [0, 1, 2, follower].into_iter().for_each(|index| cluster.localnet.start_node(index).unwrap());
    cluster.wait_for_phase(follower, "active");
    let genesis = cluster.localnet.get_genesis();
    let committee = genesis.to_committee();
    let removed = vec![derive_validator_key(0, ValidatorIndex(0)).get_public_key()];
    let signed = approve_change(0, &committee, ValidatorChange::new(&committee, removed, Vec::new()));
    let client =
        Client::new(genesis, &cluster.localnet.get_endpoints()[..1], ClientConfig::default()).unwrap();
    runtime.spawn(async move { client.submit_validator_change(&signed).await });
    cluster.wait_for_counter(0, "removal_pending", 1);
    cluster.wait_for_phase(follower, "stalled");
    assert_eq!(cluster.get_counter(0, "removal_pending"), 1, "the follower was active until the change");
}
