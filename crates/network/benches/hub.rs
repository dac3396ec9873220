//! The cost of one validator's transport: a hub broadcasts vote-sized frames and every peer echoes them.
//!
//! It reads the CPU time of the hub's threads from `/proc`, which a wall-clock harness cannot report.
//! Linux only; needs about 5,000 open files and the loopback ports from 21,000.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, unbounded};
use jonquil_network::{FrameHandler, FrameSender, InboundPermit, Network, NetworkConfig, Peer, PeerEvent};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{ChainId, Channel, FrameOrder, ValidatorIndex};
use parking_lot::Mutex;

const FRAME_BYTES: usize = 150;
const FRAMES_PER_SECOND: u32 = 10_000;
const RUN_SECONDS: u32 = 3;
const DELAYS_MS: [u64; 4] = [2, 32, 46, 74];

/// Records how late each frame is and echoes it, once it has a sender.
#[derive(Clone)]
struct Echo {
    origin: Instant,
    expected_delay: Duration,
    sender: Arc<Mutex<Option<FrameSender>>>,
    errors_us: Arc<Mutex<Vec<i64>>>,
}

impl FrameHandler for Echo {
    fn handle_frame(&mut self, from: ValidatorIndex, frame: &[u8], _: InboundPermit) {
        let Some(sender) = &mut *self.sender.lock() else { return };
        let due_at_us =
            i64::from_le_bytes(*frame.first_chunk().unwrap()) + self.expected_delay.as_micros() as i64;
        self.errors_us.lock().push(self.origin.elapsed().as_micros() as i64 - due_at_us);
        sender.queue_frame(
            vec![from],
            Channel::Consensus,
            FrameOrder::Ordered,
            Bytes::copy_from_slice(frame),
        );
        sender.flush_frames();
    }

    fn finish_batch(&mut self) {}
}

fn build_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 21_000 + index as u16).into()
}

/// Validator 0 is the hub, and the only one that knows addresses and delays its frames.
fn start_node(index: usize, hub_peers: &[Peer], echo: &Echo) -> (Network, Receiver<PeerEvent>) {
    let strip_peer = |peer: &Peer| Peer { addresses: Vec::new(), emulated_delay: Duration::ZERO, ..*peer };
    let config = NetworkConfig {
        chain_id: ChainId::default(),
        key: derive_validator_key(0, ValidatorIndex(index as u16)),
        listen_address: build_address(index),
        peers: if index == 0 { hub_peers.to_vec() } else { hub_peers.iter().map(strip_peer).collect() },
        transport: Default::default(),
        proofs: None,
    };
    let echo =
        Echo { expected_delay: hub_peers[index].emulated_delay, sender: Arc::default(), ..echo.clone() };
    let (event_sender, events) = unbounded();
    let network =
        Network::start_mesh(config, |_| echo.clone(), move |event| _ = event_sender.send(event)).unwrap();
    *echo.sender.lock() = (index > 0).then(|| network.create_sender());
    (network, events)
}

fn list_threads() -> BTreeSet<PathBuf> {
    fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn read_number(path: impl Into<PathBuf>, index: usize) -> u64 {
    fs::read_to_string(path.into()).unwrap().split_whitespace().nth(index).unwrap().parse().unwrap()
}

fn measure_hub(validator_count: usize, is_delayed: bool) {
    let build_peer = |index: usize| Peer {
        index: ValidatorIndex(index as u16),
        public_key: derive_validator_key(0, ValidatorIndex(index as u16)).get_public_key(),
        addresses: vec![build_address(index).to_string()],
        is_remote: false,
        emulated_delay: Duration::from_millis(if is_delayed { DELAYS_MS[index % 4] } else { 0 }),
    };
    let peers: Vec<_> = (0..validator_count).map(build_peer).collect();
    let (origin, expected_delay) = (Instant::now(), Duration::ZERO);
    let echo = Echo { origin, expected_delay, sender: Arc::default(), errors_us: Arc::default() };
    let _spokes: Vec<_> = (1..validator_count).map(|index| start_node(index, &peers, &echo)).collect();

    let (spoke_threads, started_at) = (list_threads(), Instant::now());
    let (hub, events) = start_node(0, &peers, &echo);
    events.iter().take(validator_count - 1).for_each(drop);
    let connect_time = started_at.elapsed();
    let hub_threads = &list_threads() - &spoke_threads;
    let read_cpu_ns = || hub_threads.iter().map(|path| read_number(path.join("schedstat"), 0)).sum::<u64>();

    let recipients: Vec<_> = (1..validator_count as u16).map(ValidatorIndex).collect();
    let broadcast_interval = Duration::from_secs(1) * recipients.len() as u32 / FRAMES_PER_SECOND;
    let (mut sender, initial_cpu_ns) = (hub.create_sender(), read_cpu_ns());
    for _ in 0..RUN_SECONDS * FRAMES_PER_SECOND / recipients.len() as u32 {
        let mut frame = (origin.elapsed().as_micros() as i64).to_le_bytes().to_vec();
        frame.resize(FRAME_BYTES, 0);
        sender.queue_frame(recipients.clone(), Channel::Consensus, FrameOrder::Ordered, frame.into());
        sender.flush_frames();
        sleep(broadcast_interval);
    }
    sleep(Duration::from_millis(200));
    let mut errors_us = echo.errors_us.lock().clone();
    errors_us.sort_unstable();
    let [p1, p50, p99] = [1, 50, 99].map(|percent| errors_us[errors_us.len() * percent / 100]);
    let cpu_us = (read_cpu_ns() - initial_cpu_ns) as f64 / 1e3 / errors_us.len() as f64;
    println!(
        "{validator_count} validators, delayed {is_delayed}: connected in {connect_time:.0?}; {cpu_us:.1} us of CPU \
         per frame sent and received; arrival minus delay p1 {p1} p50 {p50} p99 {p99} us"
    );
}

fn main() {
    for (validator_count, is_delayed) in [(16, true), (100, false), (100, true), (400, false)] {
        measure_hub(validator_count, is_delayed);
    }
}
