//! The clock of validator 0, estimated from UDP probes. Times that span two validators use it.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The offset comes from the lowest round trip among this many recent probes, which follows drift.
const RETAINED_PROBES: usize = 20;

/// Microseconds since the Unix epoch.
pub type Micros = u64;

struct Probe {
    round_trip_us: u64,
    offset_us: i64,
}

#[derive(Clone, Default)]
pub struct ReferenceClock(Arc<Mutex<VecDeque<Probe>>>);

fn read_local_time() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

impl ReferenceClock {
    /// Answers probes on `port` and probes `reference`, until the process exits.
    pub fn start_probes(port: u16, reference: SocketAddr) -> Result<Self> {
        let server = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("cannot bind UDP port {port}"))?;
        let client = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        client.set_read_timeout(Some(PROBE_INTERVAL))?;
        thread::spawn(move || answer_probes(&server));
        let clock = Self::default();
        let probes = clock.0.clone();
        thread::spawn(move || {
            loop {
                let sent_at = Instant::now();
                if let Some(probe) = send_probe(&client, reference) {
                    let mut probes = probes.lock();
                    probes.push_front(probe);
                    probes.truncate(RETAINED_PROBES);
                }
                thread::sleep(PROBE_INTERVAL.saturating_sub(sent_at.elapsed()));
            }
        });
        Ok(clock)
    }

    /// Returns the reference clock minus the local one, or `None` if no probe was answered.
    pub fn estimate_offset_us(&self) -> Option<i64> {
        self.0.lock().iter().min_by_key(|probe| probe.round_trip_us).map(|probe| probe.offset_us)
    }

    pub fn read_time(&self) -> Micros {
        read_local_time().saturating_add_signed(self.estimate_offset_us().unwrap_or(0))
    }

    pub fn compute_delay(&self, deadline: Micros) -> Duration {
        Duration::from_micros(deadline.saturating_sub(self.read_time()))
    }
}

/// A packet holds the prober's time, and in a reply also the responder's.
fn answer_probes(socket: &UdpSocket) {
    let mut packet = [[0; 8]; 2];
    while let Ok((_, sender)) = socket.recv_from(packet.as_flattened_mut()) {
        packet[1] = read_local_time().to_le_bytes();
        // The prober treats a failed reply as a lost packet.
        let _ = socket.send_to(packet.as_flattened(), sender);
    }
}

fn send_probe(socket: &UdpSocket, reference: SocketAddr) -> Option<Probe> {
    let sent_at = read_local_time();
    socket.send_to([sent_at.to_le_bytes(), [0; 8]].as_flattened(), reference).ok()?;
    let mut reply = [[0; 8]; 2];
    while reply[0] != sent_at.to_le_bytes() {
        socket.recv(reply.as_flattened_mut()).ok()?;
    }
    let round_trip_us = read_local_time().checked_sub(sent_at)?;
    let offset_us = u64::from_le_bytes(reply[1]).wrapping_sub(sent_at + round_trip_us / 2) as i64;
    Some(Probe { round_trip_us, offset_us })
}
