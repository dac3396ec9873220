//! Loopback ports for nodes that must know their addresses before they start, or keep them across a restart.
//!
//! The ports are below the ephemeral range, so no outgoing connection takes one. A process reserves range `n` by
//! binding UDP port `FIRST_RESERVATION_PORT + n`, which no node uses. `checks/ports.py` and the TypeScript
//! tests follow the same convention.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::OwnedFd;

const FIRST_PORT: u16 = 10_000;
const FIRST_RESERVATION_PORT: u16 = 9_500;
const RANGE_SIZE: u16 = 32;
const RANGE_COUNT: u32 = 500;

/// Fails if `port` is in use.
pub fn check_port(port: u16) -> std::io::Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
    // A process that another thread is starting has a duplicate of the descriptor, which would keep listening.
    let _ = TcpStream::from(OwnedFd::from(listener)).shutdown(Shutdown::Both);
    Ok(())
}

/// Returns the first of `count` free ports, which stay reserved until this process exits.
pub fn reserve_port_range(count: u16) -> u16 {
    assert!(count <= RANGE_SIZE, "count {count} exceeds the range size {RANGE_SIZE}");
    let try_reserve = |offset: u32| {
        // The process ID spreads the searches, so that a range is not reused as soon as it is released.
        let range_index = ((std::process::id() + offset) % RANGE_COUNT) as u16;
        let base_port = FIRST_PORT + range_index * RANGE_SIZE;
        let reservation =
            UdpSocket::bind((Ipv4Addr::LOCALHOST, FIRST_RESERVATION_PORT + range_index)).ok()?;
        (base_port..base_port + count).try_for_each(check_port).ok()?;
        std::mem::forget(reservation);
        Some(base_port)
    };
    (0..RANGE_COUNT).find_map(try_reserve).expect("a range of ports is free")
}

pub fn reserve_addresses(count: usize) -> Vec<SocketAddr> {
    (reserve_port_range(count as u16)..).take(count).map(|port| (Ipv4Addr::LOCALHOST, port).into()).collect()
}
