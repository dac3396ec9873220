//! Real sockets on loopback. Timeouts only bound a failing test; nothing here asserts speed.

mod datagrams;
#[path = "../../../cli/tests/support/ports.rs"]
mod ports;

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, unbounded};
use jonquil_network::PeerEvent::{Connected, Disconnected};
use jonquil_network::{
    FrameHandler, InboundPermit, MAX_INTRODUCTION_BYTES, Network, NetworkConfig, Peer, PeerEvent,
    ProofExchange, TransportConfig,
};
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{ChainId, Channel, Counters, Epoch, FrameOrder, ValidatorIndex};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

const TIMEOUT: Duration = Duration::from_secs(20);
const FIRST: ValidatorIndex = ValidatorIndex(0);
const SECOND: ValidatorIndex = ValidatorIndex(1);
const THIRD: ValidatorIndex = ValidatorIndex(2);

type Frame = (ValidatorIndex, Vec<u8>, InboundPermit);

struct FrameRecorder(Sender<Frame>);

impl FrameHandler for FrameRecorder {
    fn handle_frame(&mut self, from: ValidatorIndex, frame: &[u8], permit: InboundPermit) {
        let _ = self.0.send((from, frame.to_vec(), permit));
    }

    fn finish_batch(&mut self) {}

    /// Only `SECOND` has a request to answer.
    fn get_request_time(&self, peer: ValidatorIndex) -> Option<Instant> {
        (peer == SECOND).then(Instant::now)
    }
}

struct TestNode {
    network: Network,
    frames: [Receiver<Frame>; 2],
    events: Receiver<PeerEvent>,
}

fn build_config(addresses: &[SocketAddr], own_index: ValidatorIndex) -> NetworkConfig {
    let peers = (0..).zip(addresses).map(|(index, address)| Peer {
        index: ValidatorIndex(index),
        public_key: derive_validator_key(0, ValidatorIndex(index)).get_public_key(),
        addresses: vec![format!("localhost:{}", address.port())],
        is_remote: false,
        emulated_delay: Duration::ZERO,
    });
    NetworkConfig {
        chain_id: ChainId([1; 32]),
        key: derive_validator_key(0, own_index),
        listen_address: addresses[own_index.to_usize()],
        peers: peers.collect(),
        // A thread of a busy machine can miss the default.
        transport: TransportConfig { peer_timeout: Duration::from_secs(3600), ..TransportConfig::default() },
        proofs: None,
    }
}

/// Starts `count` nodes and waits for the full mesh.
fn start_mesh(count: u16, edit_config: impl Fn(&mut NetworkConfig)) -> Vec<TestNode> {
    let addresses = ports::reserve_addresses(count.into());
    let start_node = |index| {
        let mut config = build_config(&addresses, ValidatorIndex(index));
        edit_config(&mut config);
        TestNode::start_validator(config)
    };
    let nodes: Vec<_> = (0..count).map(start_node).collect();
    for node in &nodes {
        (1..count).for_each(|_| assert!(matches!(node.receive_event(), Connected(_))));
    }
    nodes
}

fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(5));
    }
}

impl TestNode {
    fn start_validator(config: NetworkConfig) -> Self {
        // The output of a failed test then has the reason of each disconnection.
        let _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let (senders, frames): (Vec<_>, Vec<_>) = (0..2).map(|_| unbounded()).unzip();
        let (event_sender, events) = unbounded();
        let build_handler = |channel| FrameRecorder(senders[channel as usize].clone());
        let network =
            Network::start_mesh(config, build_handler, move |event| _ = event_sender.send(event)).unwrap();
        Self { network, frames: frames.try_into().unwrap(), events }
    }

    fn send_frame(&self, to: &[ValidatorIndex], channel: Channel, frame: impl Into<Bytes>) {
        let mut sender = self.network.create_sender();
        sender.queue_frame(to.to_vec(), channel, FrameOrder::Ordered, frame.into());
        sender.flush_frames();
    }

    fn receive_frame(&self, channel: Channel) -> (ValidatorIndex, Vec<u8>) {
        let (from, frame, _) = self.frames[channel as usize].recv_timeout(TIMEOUT).unwrap();
        (from, frame)
    }

    fn receive_event(&self) -> PeerEvent {
        self.events.recv_timeout(TIMEOUT).unwrap()
    }

    fn get_counter(&self, name: &str) -> u64 {
        let mut counters = Counters::new();
        self.network.get_counters().add_counters(&mut counters);
        counters[name]
    }
}

#[test]
fn broadcast_frames_arrive_whole_and_in_order() {
    let nodes = start_mesh(3, |_| {});
    let mut random = StdRng::seed_from_u64(1);
    for channel in [Channel::Consensus, Channel::Bulk] {
        let mut lengths: Vec<usize> = (0..300).map(|_| 1 << random.random_range(0..16)).collect();
        lengths.push(MAX_MESSAGE_BYTES);
        let mut expected: Vec<_> = lengths.into_iter().map(|length| vec![0; length]).collect();
        for frame in &mut expected {
            random.fill_bytes(frame);
            nodes[1].send_frame(&[FIRST, THIRD], channel, frame.clone());
        }
        for node in [&nodes[0], &nodes[2]] {
            for frame in &expected {
                assert!(node.receive_frame(channel) == (SECOND, frame.clone()));
            }
        }
    }
    nodes[1].send_frame(&[FIRST], Channel::Bulk, vec![0; MAX_MESSAGE_BYTES + 1]);
    assert_eq!(nodes[1].get_counter("network_dropped_frames"), 1);
}

#[test]
fn restarted_dialer_and_listener_are_reconnected() {
    let addresses = ports::reserve_addresses(2);
    for (survivor_index, restarted_index) in [(FIRST, SECOND), (SECOND, FIRST)] {
        let survivor = TestNode::start_validator(build_config(&addresses, survivor_index));
        for _ in 0..3 {
            let restarted = TestNode::start_validator(build_config(&addresses, restarted_index));
            assert_eq!(survivor.receive_event(), Connected(restarted_index));
            survivor.send_frame(&[restarted_index], Channel::Bulk, "frame");
            assert_eq!(restarted.receive_frame(Channel::Bulk), (survivor_index, b"frame".to_vec()));
            drop(restarted);
            assert_eq!(survivor.receive_event(), Disconnected(restarted_index));
        }
    }
}

#[test]
fn unknown_key_or_other_chain_is_rejected() {
    let use_unknown_key = |config: &mut NetworkConfig, index: ValidatorIndex| {
        config.key = derive_validator_key(99, index);
        config.peers[index.to_usize()].public_key = config.key.get_public_key();
    };
    for case in ["dialer key", "listener key", "chain ID"] {
        let addresses = ports::reserve_addresses(2);
        let [mut dialer, mut listener] = [FIRST, SECOND].map(|index| build_config(&addresses, index));
        match case {
            "dialer key" => use_unknown_key(&mut dialer, FIRST),
            "listener key" => use_unknown_key(&mut listener, SECOND),
            _ => dialer.chain_id = ChainId([2; 32]),
        }
        let [dialer, listener] = [dialer, listener].map(TestNode::start_validator);
        wait_until(case, || listener.get_counter("network_rejected_handshakes") >= 4);
        assert!(dialer.events.is_empty() && listener.events.is_empty(), "{case}");
    }
}

#[test]
fn silent_connections_are_evicted_and_do_not_block_a_validator() {
    let addresses = ports::reserve_addresses(2);
    let mut listener_config = build_config(&addresses, SECOND);
    listener_config.peers[0].addresses.clear();
    let listener = TestNode::start_validator(listener_config);
    let mut sockets: Vec<_> = (0..200).map(|_| TcpStream::connect(addresses[1]).unwrap()).collect();
    let _dialer = TestNode::start_validator(build_config(&addresses, FIRST));
    assert_eq!(listener.receive_event(), Connected(FIRST));
    assert!(listener.get_counter("network_rejected_handshakes") >= 200 - 132);
    sockets[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(sockets[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn unconsumed_frames_slow_only_their_sender_and_channel() {
    const FRAME_COUNT: u64 = 4_000;
    let nodes = start_mesh(3, |config| {
        config.transport.bulk_inbound_quota_bytes = 64 << 10;
        config.transport.bulk_send_queue_bytes = 1 << 20;
    });
    let frame = Bytes::from(vec![7; 16 << 10]);
    (0..FRAME_COUNT).for_each(|_| nodes[0].send_frame(&[THIRD], Channel::Bulk, frame.clone()));
    wait_until("the send queue overflows", || nodes[0].get_counter("network_dropped_frames") > 0);

    nodes[0].send_frame(&[THIRD], Channel::Consensus, "vote");
    assert_eq!(nodes[2].receive_frame(Channel::Consensus), (FIRST, b"vote".to_vec()));
    nodes[1].send_frame(&[THIRD], Channel::Bulk, "gossip");
    let bulk_frames = &nodes[2].frames[Channel::Bulk as usize];
    let receive_frame = || bulk_frames.recv_timeout(TIMEOUT).unwrap();
    let held: Vec<_> = std::iter::repeat_with(receive_frame).take_while(|frame| frame.0 == FIRST).collect();
    // The quota, plus one read of 128 KiB.
    assert!(held.len() + bulk_frames.len() <= 13, "{} frames were read", held.len() + bulk_frames.len());

    let received_count = AtomicU64::new(held.len() as u64);
    drop(held);
    wait_until("each frame is received or counted as dropped", || {
        received_count.fetch_add(bulk_frames.try_iter().count() as u64, Ordering::Relaxed);
        received_count.load(Ordering::Relaxed) + nodes[0].get_counter("network_dropped_frames") == FRAME_COUNT
    });
}

#[test]
fn closed_receive_window_ends_no_session_before_peer_timeout() {
    let nodes = start_mesh(2, |config| {
        config.transport.bulk_inbound_quota_bytes = 1;
    });
    (0..15).for_each(|_| nodes[0].send_frame(&[SECOND], Channel::Bulk, vec![7; 1 << 20]));
    let default_timeout = TransportConfig::default().peer_timeout;
    assert_eq!(nodes[0].events.recv_timeout(default_timeout * 2).ok(), None);
    (0..15).for_each(|_| assert_eq!(nodes[1].receive_frame(Channel::Bulk).1.len(), 1 << 20));
}

#[test]
fn emulated_delay_is_a_lower_bound_and_keeps_the_order() {
    let delay = Duration::from_millis(50);
    let nodes = start_mesh(2, |config| config.peers[1].emulated_delay = delay);
    let started_at = Instant::now();
    (0..100).for_each(|index| nodes[0].send_frame(&[SECOND], Channel::Consensus, vec![index]));
    for index in 0..100 {
        assert_eq!(nodes[1].receive_frame(Channel::Consensus).1, [index]);
        assert!(started_at.elapsed() >= delay - Duration::from_millis(1));
    }
}

/// Forwards connections to `target`. Once `generation` changes, older connections stay open but
/// lose all data, as behind a partition.
fn start_proxy(address: SocketAddr, target: SocketAddr, generation: Arc<AtomicU64>) -> SocketAddr {
    let listener = TcpListener::bind(address).unwrap();
    let forward_bytes = move |mut source: TcpStream, mut destination: TcpStream| {
        let (generation, mut buffer) = (generation.clone(), [0; 4096]);
        let own_generation = generation.load(Ordering::SeqCst);
        thread::spawn(move || {
            while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
                if generation.load(Ordering::SeqCst) == own_generation {
                    let _ = io::copy(&mut &buffer[..byte_count], &mut destination);
                }
            }
        });
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { continue };
            forward_bytes(client.try_clone().unwrap(), server.try_clone().unwrap());
            forward_bytes(server, client);
        }
    });
    address
}

#[test]
fn silent_session_times_out_and_a_newer_one_replaces_it() {
    let (addresses, generation) = (ports::reserve_addresses(3), Arc::new(AtomicU64::new(0)));
    let [mut dialer, mut listener] = [FIRST, SECOND].map(|index| build_config(&addresses[..2], index));
    dialer.peers[1].addresses = vec![start_proxy(addresses[2], addresses[1], generation.clone()).to_string()];
    listener.peers[0].addresses.clear();
    let peer_timeout = TransportConfig::default().peer_timeout;
    dialer.transport.peer_timeout = peer_timeout;
    let [listener, dialer] = [listener, dialer].map(TestNode::start_validator);
    assert_eq!([dialer.receive_event(), listener.receive_event()], [Connected(SECOND), Connected(FIRST)]);
    assert!(dialer.events.recv_timeout(peer_timeout * 3 / 2).is_err(), "heartbeats keep an idle session");

    generation.fetch_add(1, Ordering::SeqCst);
    for (node, peer) in [(&dialer, SECOND), (&listener, FIRST)] {
        assert_eq!([node.receive_event(), node.receive_event()], [Disconnected(peer), Connected(peer)]);
    }
    listener.send_frame(&[FIRST], Channel::Bulk, "frame");
    assert_eq!(dialer.receive_frame(Channel::Bulk), (SECOND, b"frame".to_vec()));
}

#[test]
fn high_peer_index_does_not_lengthen_the_peer_timeout() {
    // After many key rotations, a small set has high indexes.
    const ROTATED: ValidatorIndex = ValidatorIndex(10_000);
    let (addresses, generation) = (ports::reserve_addresses(3), Arc::new(AtomicU64::new(0)));
    let [mut dialer, mut listener] = [FIRST, SECOND].map(|index| build_config(&addresses[..2], index));
    [dialer.peers[1].index, listener.peers[1].index] = [ROTATED; 2];
    dialer.peers[1].addresses = vec![start_proxy(addresses[2], addresses[1], generation.clone()).to_string()];
    listener.peers[0].addresses.clear();
    dialer.transport.peer_timeout = TransportConfig::default().peer_timeout;
    let [_listener, dialer] = [listener, dialer].map(TestNode::start_validator);
    assert_eq!(dialer.receive_event(), Connected(ROTATED));
    generation.fetch_add(1, Ordering::SeqCst);
    assert_eq!(dialer.receive_event(), Disconnected(ROTATED));
}

#[test]
fn added_peer_joins_and_removed_peer_is_refused() {
    let addresses = ports::reserve_addresses(3);
    let all_peers = build_config(&addresses, ValidatorIndex(0)).peers;
    let select_peers = |indexes: [usize; 2]| indexes.map(|index| all_peers[index].clone()).to_vec();
    let start_node = |index, peers| {
        TestNode::start_validator(NetworkConfig { peers, ..build_config(&addresses, ValidatorIndex(index)) })
    };
    let (removed, node) = (start_node(0, select_peers([0, 1])), start_node(1, select_peers([0, 1])));
    let added = start_node(2, select_peers([1, 2]));
    assert_eq!(node.receive_event(), Connected(ValidatorIndex(0)));

    node.network.get_membership().set_peers(select_peers([1, 2]));
    assert_eq!(node.receive_event(), Disconnected(ValidatorIndex(0)));
    assert_eq!(node.receive_event(), Connected(ValidatorIndex(2)));
    assert_eq!(added.receive_event(), Connected(ValidatorIndex(1)));
    wait_until("the removed peer is refused", || node.get_counter("network_rejected_handshakes") > 0);
    assert!(node.events.is_empty());
    drop(removed);
}

#[test]
fn a_peer_is_reached_at_whichever_of_its_addresses_is_right() {
    for wrong_position in [0, 1] {
        // The own listener accepts the connection, and has another key.
        start_mesh(2, |config| {
            config.peers[0].addresses.clear();
            config.peers[1].addresses.insert(wrong_position, config.listen_address.to_string())
        });
    }
}

/// Sends a frame from every node to every other node on both channels, and waits for all of them.
fn exchange_frames(nodes: &[TestNode]) {
    let list_peers = |own_index| -> Vec<_> {
        (0..nodes.len() as u16).filter(|index| *index != own_index).map(ValidatorIndex).collect()
    };
    for channel in [Channel::Consensus, Channel::Bulk] {
        (0..).zip(nodes).for_each(|(index, node)| node.send_frame(&list_peers(index), channel, "frame"));
        for (index, node) in (0..).zip(nodes) {
            let mut senders: Vec<_> = (1..nodes.len()).map(|_| node.receive_frame(channel).0).collect();
            senders.sort();
            assert_eq!(senders, list_peers(index));
        }
    }
}

#[test]
fn mesh_with_the_default_configuration_exchanges_frames() {
    exchange_frames(&start_mesh(3, |config| config.transport = TransportConfig::default()));
}

#[test]
fn validator_that_cannot_be_dialled_joins() {
    // It completes TCP handshakes, and never answers.
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for addresses in [vec![], vec![silent_listener.local_addr().unwrap().to_string()]] {
        for index in 0..3 {
            exchange_frames(&start_mesh(3, |config| config.peers[index].addresses = addresses.clone()));
        }
    }
}

/// Counts the connections to the ports of `addresses` that neither side has closed, also before `accept`.
fn count_inbound_connections(addresses: &[SocketAddr]) -> usize {
    const ESTABLISHED: &str = "01";
    let is_inbound = |line: &&str| {
        let fields = Vec::from_iter(line.split_whitespace());
        addresses.iter().any(|address| fields[1].ends_with(&format!(":{:04X}", address.port())))
            && fields[3] == ESTABLISHED
    };
    std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter(is_inbound).count()
}

#[test]
fn simultaneous_dials_give_one_session_that_is_never_replaced() {
    let addresses = ports::reserve_addresses(12);
    let mut peers = build_config(&addresses, FIRST).peers;
    for (peer, address) in peers.iter_mut().zip(&addresses) {
        peer.addresses.push(address.to_string());
    }
    let start_without_peers = |peer: &Peer| {
        TestNode::start_validator(NetworkConfig {
            peers: vec![peer.clone()],
            ..build_config(&addresses, peer.index)
        })
    };
    let nodes: Vec<_> = peers.iter().map(start_without_peers).collect();
    nodes.iter().for_each(|node| node.network.get_membership().set_peers(peers.clone()));
    for node in &nodes {
        (1..nodes.len()).for_each(|_| assert!(matches!(node.receive_event(), Connected(_))));
    }
    wait_until("no dial and no connection remains that could replace a session", || {
        nodes.iter().all(|node| node.network.get_counters().count_dials() == 0)
            && count_inbound_connections(&addresses) == nodes.len() * (nodes.len() - 1)
    });
    exchange_frames(&nodes);
    assert!(
        nodes.iter().all(|node| node.events.is_empty() && node.get_counter("network_disconnections") == 0)
    );
}

/// Forwards connections to `target`, and stops reading a client once it has sent `byte_limit` bytes on one.
fn start_limiting_proxy(target: SocketAddr, byte_limit: Arc<AtomicU64>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let forward_bytes = |mut source: TcpStream, mut destination: TcpStream, byte_limit: Arc<AtomicU64>| {
        thread::spawn(move || {
            let (mut buffer, mut total_bytes) = ([0; 16 << 10], 0);
            while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
                total_bytes += byte_count as u64;
                while total_bytes > byte_limit.load(Ordering::SeqCst) {
                    thread::sleep(Duration::from_millis(20));
                }
                let _ = destination.write_all(&buffer[..byte_count]);
            }
        });
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { continue };
            forward_bytes(client.try_clone().unwrap(), server.try_clone().unwrap(), byte_limit.clone());
            forward_bytes(server, client, Arc::new(u64::MAX.into()));
        }
    });
    address
}

/// Returns `FIRST`, and `sender_count` nodes that reach only it, through a proxy with `byte_limit`.
fn start_limited_senders(sender_count: u16, byte_limit: &Arc<AtomicU64>) -> (TestNode, Vec<TestNode>) {
    let addresses = ports::reserve_addresses(usize::from(sender_count) + 1);
    let proxy_address = start_limiting_proxy(addresses[0], byte_limit.clone());
    let start_node = |index: u16| {
        let mut config = build_config(&addresses, ValidatorIndex(index));
        config.peers.iter_mut().for_each(|peer| peer.addresses.clear());
        config.peers[0].addresses.push(proxy_address.to_string());
        TestNode::start_validator(config)
    };
    let (receiver, senders) = (start_node(0), Vec::from_iter((1..=sender_count).map(start_node)));
    for sender in &senders {
        assert!(matches!([sender.receive_event(), receiver.receive_event()], [Connected(_), Connected(_)]));
    }
    (receiver, senders)
}

#[test]
fn incomplete_frames_are_limited_in_total_and_displace_no_requested_or_small_frame() {
    let frame = Bytes::from(vec![7; MAX_MESSAGE_BYTES]);
    // Each large frame stops at 16 MiB.
    for (channel, max_frame_count) in [(Channel::Consensus, 2), (Channel::Bulk, 19)] {
        let byte_limit = Arc::new(AtomicU64::new(16 << 20));
        let (receiver, senders) = start_limited_senders(max_frame_count + 4, &byte_limit);
        // `SECOND` has the oldest and largest frame.
        senders[0].send_frame(&[FIRST], channel, frame.clone());
        wait_until("its frame stops", || receiver.get_counter("network_received_bytes") > 15 << 20);
        senders[2..].iter().for_each(|sender| sender.send_frame(&[FIRST], channel, frame.clone()));
        for _ in 0..3 {
            let mut events = std::iter::repeat_with(|| receiver.receive_event());
            let event = events.find(|event| matches!(event, Disconnected(_))).unwrap();
            assert!(![Disconnected(SECOND), Disconnected(THIRD)].contains(&event), "{event:?}");
        }
        senders[1].send_frame(&[FIRST], channel, frame.slice(..9 << 18));
        assert_eq!(receiver.receive_frame(channel).0, THIRD);

        byte_limit.store(u64::MAX, Ordering::SeqCst);
        while receiver.receive_frame(channel).0 != SECOND {}
    }
}

#[test]
fn large_frames_on_a_slow_link_displace_no_vote() {
    let byte_limit = Arc::new(AtomicU64::new(64 << 10));
    let (receiver, senders) = start_limited_senders(1, &byte_limit);
    let shards = Bytes::from(vec![7; 9 << 18]);
    // One flush, so that no write empties the queue before the vote reaches it.
    let mut sender = senders[0].network.create_sender();
    for frame in std::iter::repeat_n(shards, 4).chain([Bytes::from("vote")]) {
        sender.queue_frame(vec![FIRST], Channel::Consensus, FrameOrder::Ordered, frame);
    }
    sender.flush_frames();
    wait_until("the send queue overflows", || senders[0].get_counter("network_dropped_frames") >= 2);
    byte_limit.store(u64::MAX, Ordering::SeqCst);
    let sizes = [(); 3].map(|()| receiver.receive_frame(Channel::Consensus).1.len());
    assert_eq!(sizes, [9 << 18, 9 << 18, "vote".len()]);
}

/// Its first proofs are one byte too long. Each byte of them is the epoch of the receiver, which then advances.
struct ProofRecorder {
    epoch: AtomicU32,
    sent_count: AtomicU64,
    received: Sender<Vec<u8>>,
}

impl ProofExchange for ProofRecorder {
    fn get_epoch(&self) -> Epoch {
        Epoch(self.epoch.load(Ordering::Relaxed))
    }

    fn encode_proofs(&self, first_epoch: Epoch) -> Vec<u8> {
        let is_first = self.sent_count.fetch_add(1, Ordering::Relaxed) == 0;
        vec![first_epoch.0 as u8; MAX_INTRODUCTION_BYTES + usize::from(is_first)]
    }

    fn handle_proofs(&self, bytes: &[u8]) {
        // The rate limit of the verification then delays the next page beyond the next dial.
        if self.get_epoch() == Epoch(5) {
            thread::sleep(Duration::from_millis(30));
        }
        self.epoch.fetch_add(1, Ordering::Relaxed);
        _ = self.received.send(bytes.to_vec());
    }
}

#[test]
fn rejected_dialer_delivers_its_proofs_within_the_limit_and_gets_no_session() {
    let (addresses, (sender, received)) = (ports::reserve_addresses(2), unbounded());
    let nodes = [(FIRST, 3), (SECOND, 100)].map(|(index, epoch)| {
        let mut config = build_config(&addresses, index);
        config.peers.retain(|peer| peer.index <= index);
        let recorder =
            ProofRecorder { epoch: AtomicU32::new(epoch), sent_count: 0.into(), received: sender.clone() };
        TestNode::start_validator(NetworkConfig { proofs: Some(Arc::new(recorder)), ..config })
    });
    // At the longest redial delay, these pages would take at least 75 s.
    let deadline = Instant::now() + Duration::from_secs(50);
    for epoch in 3..33 {
        assert!(received.recv_deadline(deadline).unwrap() == vec![epoch; MAX_INTRODUCTION_BYTES], "{epoch}");
    }
    assert!(nodes.iter().all(|node| node.events.is_empty()));
}

/// Opens two connections, as a validator does, after `earlier_count` of 200 from `address_count` other loopback addresses.
/// The listener has their address for its peer if `is_listed`.
fn assert_handshake_outlasts_flood(address_count: u8, earlier_count: u8, is_listed: bool) {
    let addresses = ports::reserve_addresses(2);
    let mut listener_config = build_config(&addresses, SECOND);
    listener_config.peers[0].addresses = Vec::from_iter(is_listed.then(|| addresses[0].to_string()));
    let listener = TestNode::start_validator(listener_config);
    let connect_from_other_address = |index: u8| {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 1, 1 + index % address_count], 0)).into()).unwrap();
        socket.connect(&addresses[1].into()).unwrap();
        socket
    };
    let mut flood: Vec<_> = (0..earlier_count).map(connect_from_other_address).collect();
    let pending = [(); 2].map(|()| TcpStream::connect(addresses[1]).unwrap());
    flood.extend((earlier_count..200).map(connect_from_other_address));
    let evicted_count = if is_listed { 200 - 132 } else { 202 - 132 };
    wait_until("the flood is evicted", || {
        listener.get_counter("network_rejected_handshakes") >= evicted_count
    });
    // The counter rises before a socket closes. This connection is among the last that are evicted.
    flood[67].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(flood[67].read(&mut [0]).unwrap(), 0);
    for mut stream in pending {
        stream.set_nonblocking(true).unwrap();
        assert!(stream.read(&mut [0]).is_err(), "the pending handshake is evicted");
    }
}

#[test]
fn slow_flood_from_many_addresses_evicts_only_its_own_connections() {
    assert_handshake_outlasts_flood(200, 150, false);
}

#[test]
fn flood_from_another_address_evicts_no_pending_handshake() {
    assert_handshake_outlasts_flood(1, 0, false);
}

#[test]
fn flood_from_many_addresses_evicts_no_pending_handshake() {
    assert_handshake_outlasts_flood(200, 0, true);
}

/// Known issue: nothing tells such a connection from an anonymous one until its handshake ends.
#[test]
#[should_panic(expected = "the pending handshake is evicted")]
fn flood_from_many_addresses_evicts_no_handshake_from_an_unlisted_address() {
    assert_handshake_outlasts_flood(200, 0, false);
}

/// Forwards to `target`. In one direction, a connection carries nothing more after a read above `max_bytes`, as on a path that
/// drops large packets. Returns the number of connections that were stopped so.
fn start_black_hole_proxy(
    address: SocketAddr,
    target: SocketAddr,
    is_toward_target: bool,
    max_bytes: usize,
) -> Arc<AtomicU32> {
    let (listener, stopped_count) = (TcpListener::bind(address).unwrap(), Arc::new(AtomicU32::new(0)));
    let shared_count = stopped_count.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(target) else { continue };
            for (source, sink, is_limited) in
                [(&client, &server, is_toward_target), (&server, &client, !is_toward_target)]
            {
                let (mut source, mut sink, count) =
                    (source.try_clone().unwrap(), sink.try_clone().unwrap(), shared_count.clone());
                thread::spawn(move || {
                    let mut buffer = [0; 16 << 10];
                    while let Ok(length @ 1..) = source.read(&mut buffer) {
                        if is_limited && length > max_bytes {
                            count.fetch_add(1, Ordering::Relaxed);
                            break;
                        }
                        _ = sink.write_all(&buffer[..length]);
                    }
                });
            }
        }
    });
    stopped_count
}

#[test]
fn path_that_drops_large_packets_in_one_direction_carries_no_session() {
    for (dialer_index, listener_index) in [(FIRST, SECOND), (SECOND, FIRST)] {
        // The second limit is just below the payload of a jumbo frame.
        for (is_toward_listener, max_bytes) in [(true, 1000), (false, 1000), (true, 8900), (false, 8900)] {
            let addresses = ports::reserve_addresses(3);
            let stopped_count = start_black_hole_proxy(
                addresses[2],
                addresses[listener_index.to_usize()],
                is_toward_listener,
                max_bytes,
            );
            let [mut dialer, mut listener] =
                [dialer_index, listener_index].map(|index| build_config(&addresses[..2], index));
            dialer.peers[listener_index.to_usize()].addresses = vec![addresses[2].to_string()];
            listener.peers[dialer_index.to_usize()].addresses.clear();
            let [_listener, dialer] = [listener, dialer].map(TestNode::start_validator);
            wait_until("both connections are stopped", || {
                assert!(
                    dialer.events.is_empty(),
                    "{dialer_index} is connected; is_toward_listener {is_toward_listener}, max_bytes {max_bytes}"
                );
                stopped_count.load(Ordering::Relaxed) >= 2
            });
        }
    }
}
