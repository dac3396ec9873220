//! Socket options that must be set before a socket is bound or connected.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpListener;

const LISTEN_BACKLOG: i32 = 2048;

/// Binds a non-blocking socket. `[::]` stands for all addresses of both families, whatever `net.ipv6.bindv6only` is,
/// and also on a kernel without IPv6.
pub fn bind_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = match Socket::new(Domain::for_address(address), socket_type, None) {
        Err(_) if address.ip() == Ipv6Addr::UNSPECIFIED => {
            return bind_socket((Ipv4Addr::UNSPECIFIED, address.port()).into(), socket_type);
        }
        result => result?,
    };
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    // On a UDP socket, this option would let two processes share the port.
    socket.set_reuse_address(socket_type == Type::STREAM)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Listens on `address` as [`bind_socket`] interprets it. Requires a Tokio runtime.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bind_socket(address, Type::STREAM)?;
    select_congestion_control((&socket).into(), CongestionControl::Cubic);
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

#[derive(Clone, Copy, Debug)]
pub enum CongestionControl {
    /// Every socket of this crate starts with it. A connection that is established with BBR paces its bursts for
    /// good, even after a switch.
    Cubic,
    /// Keeps its window while the connection is idle, and at random loss.
    Bbr,
}

/// Keeps the present algorithm if the kernel lacks `algorithm`, or reserves it for root. Warns once about that.
pub fn select_congestion_control(socket: SockRef<'_>, algorithm: CongestionControl) {
    #[cfg(target_os = "linux")]
    {
        use std::sync::Once;
        static WARNINGS: [Once; 2] = [Once::new(), Once::new()];
        let name = ["cubic", "bbr"][algorithm as usize];
        if let Err(error) = socket.set_tcp_congestion(name.as_bytes()) {
            WARNINGS[algorithm as usize].call_once(|| {
                tracing::warn!("cannot select {name} ({error}); see net.ipv4.tcp_allowed_congestion_control");
            });
        }
    }
}
