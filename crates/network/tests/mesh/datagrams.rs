//! Peers of different regions. A busy machine may send any frame over TCP, so the tests repeat until one takes UDP.

use std::net::{Ipv6Addr, UdpSocket};
use std::sync::atomic::AtomicBool;

use jonquil_types::{LinkStatus, LinkTransport};

use super::*;

fn set_remote(config: &mut NetworkConfig) {
    config.peers.iter_mut().for_each(|peer| peer.is_remote = true);
}

fn get_link(node: &TestNode) -> LinkStatus {
    node.network.get_counters().list_links().remove(0)
}

fn send_frames(node: &TestNode, to: ValidatorIndex, channel: Channel, frames: &[(FrameOrder, Vec<u8>)]) {
    let mut sender = node.network.create_sender();
    frames
        .iter()
        .for_each(|(order, frame)| sender.queue_frame(vec![to], channel, *order, frame.clone().into()));
    sender.flush_frames();
}

/// Checks that new unordered frames arrive once, in both directions and on both channels.
fn exchange_unordered_frames(nodes: &[TestNode]) {
    for (from, to) in [(FIRST, SECOND), (SECOND, FIRST)] {
        for channel in [Channel::Consensus, Channel::Bulk] {
            let build_frame =
                |size| (FrameOrder::Unordered, rand::random_iter().take(size).collect::<Vec<u8>>());
            let expected = [8, 1176, 1177, 30_000].map(build_frame);
            send_frames(&nodes[from.to_usize()], to, channel, &expected);
            let mut received = [(); 4].map(|()| nodes[to.to_usize()].receive_frame(channel).1);
            received.sort_by_key(Vec::len);
            assert!(received == expected.map(|(_, frame)| frame));
        }
    }
}

fn count_acknowledged_frames(node: &TestNode) -> u64 {
    node.get_counter("network_datagram_frames").saturating_sub(node.get_counter("network_resent_frames"))
}

fn wait_for_datagrams(nodes: &[TestNode]) {
    for node in nodes {
        let initial_count = count_acknowledged_frames(node);
        wait_until("frames take UDP", || {
            exchange_unordered_frames(nodes);
            get_link(node).transport == LinkTransport::Datagrams
                && count_acknowledged_frames(node) > initial_count + 24
        });
    }
}

#[test]
fn datagrams_reach_a_wildcard_listener_and_a_node_whose_udp_port_is_taken() {
    // The reservation of the addresses holds the UDP port of `FIRST`.
    for is_wildcard in [false, true] {
        let nodes = start_mesh(2, |config| {
            set_remote(config);
            if is_wildcard {
                config.listen_address.set_ip(Ipv6Addr::UNSPECIFIED.into());
            }
        });
        wait_for_datagrams(&nodes);
    }
}

/// Forwards the datagrams of one client to `target`, and the answers back. `is_blocked` drops either direction.
fn start_udp_proxy(address: SocketAddr, target: SocketAddr, is_blocked: Arc<[AtomicBool; 2]>) {
    let (socket, mut client, mut buffer) = (UdpSocket::bind(address).unwrap(), None, [0; 2048]);
    thread::spawn(move || {
        while let Ok((byte_count, source)) = socket.recv_from(&mut buffer) {
            let is_answer = source == target;
            client = if is_answer { client } else { Some(source) };
            if !is_blocked[usize::from(is_answer)].load(Ordering::Relaxed) {
                let _ = socket.send_to(&buffer[..byte_count], client.filter(|_| is_answer).unwrap_or(target));
            }
        }
    });
}

#[test]
fn frames_behind_a_nat_survive_udp_being_blocked_in_either_direction() {
    let (addresses, is_blocked) = (ports::reserve_addresses(3), Arc::<[AtomicBool; 2]>::default());
    let [mut dialer, mut listener] = [FIRST, SECOND].map(|index| build_config(&addresses[..2], index));
    dialer.peers[1].addresses = vec![start_proxy(addresses[2], addresses[1], Arc::default()).to_string()];
    start_udp_proxy(addresses[2], addresses[1], is_blocked.clone());
    listener.peers[0].addresses.clear();
    let nodes = [dialer, listener].map(|mut config| {
        set_remote(&mut config);
        TestNode::start_validator(config)
    });
    assert_eq!(nodes.each_ref().map(TestNode::receive_event), [Connected(SECOND), Connected(FIRST)]);
    for direction in is_blocked.iter() {
        wait_for_datagrams(&nodes);
        direction.store(true, Ordering::Relaxed);
        wait_until("both nodes fall back", || {
            exchange_unordered_frames(&nodes);
            nodes.iter().all(|node| node.get_counter("network_fallback_peers") == 1)
        });
        direction.store(false, Ordering::Relaxed);
    }
    wait_for_datagrams(&nodes);
    assert!(nodes.iter().all(|node| node.events.is_empty()));
}

#[test]
fn no_frame_overtakes_a_barrier() {
    let nodes = start_mesh(2, set_remote);
    wait_for_datagrams(&nodes);
    let frames = [(FrameOrder::Barrier, vec![1; 2 << 20]), (FrameOrder::Unordered, vec![2])];
    send_frames(&nodes[0], SECOND, Channel::Consensus, &frames);
    assert_eq!([(); 2].map(|()| nodes[1].receive_frame(Channel::Consensus).1[0]), [1, 2]);
}

#[test]
fn unconsumed_frames_stop_the_reading_of_datagrams_and_lose_none() {
    let nodes = start_mesh(2, |config| {
        set_remote(config);
        config.transport.consensus_inbound_quota_bytes = 1;
    });
    wait_for_datagrams(&nodes);
    let frames: Vec<_> = (0..100).map(|index| (FrameOrder::Unordered, vec![index; 8 << 10])).collect();
    send_frames(&nodes[0], SECOND, Channel::Consensus, &frames);
    wait_until("the sender falls back", || get_link(&nodes[0]).transport == LinkTransport::Fallback);
    // One read of 16 KiB from each path.
    assert!(nodes[1].frames[Channel::Consensus as usize].len() <= 6);
    let mut indexes: Vec<_> = (0..100).map(|_| nodes[1].receive_frame(Channel::Consensus).1[0]).collect();
    indexes.sort();
    assert!(indexes.into_iter().eq(0..100));
}

#[test]
fn unauthenticated_packets_are_counted_and_never_answered() {
    let addresses = ports::reserve_addresses(2);
    let node = TestNode::start_validator(build_config(&addresses, SECOND));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for size in [1, 8, 56, 1232, 1233, 60_000] {
        socket.send_to(&vec![7; size], addresses[1]).unwrap();
    }
    wait_until("the packets are rejected", || node.get_counter("network_rejected_packets") == 6);
    drop(node);
    socket.set_nonblocking(true).unwrap();
    assert_eq!(socket.recv(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
}

#[test]
fn link_inside_a_region_reports_tcp_and_then_its_disconnection() {
    let mut nodes = start_mesh(2, |_| {});
    exchange_unordered_frames(&nodes);
    wait_until("the link is sampled", || get_link(&nodes[0]).transport == LinkTransport::Tcp);
    let link = get_link(&nodes[0]);
    assert_eq!(link.public_key, derive_validator_key(0, SECOND).get_public_key());
    assert!(!cfg!(target_os = "linux") || link.round_trip_micros > 0 && link.sent_packets > 0, "{link:?}");
    nodes.pop();
    wait_until("the link ends", || get_link(&nodes[0]).transport == LinkTransport::Disconnected);
    assert_eq!(nodes[0].get_counter("network_datagram_frames"), 0);
}
