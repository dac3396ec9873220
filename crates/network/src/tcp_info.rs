//! The kernel's statistics of a TCP connection. Only Linux reports them.

use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub(crate) struct TcpInfo {
    pub(crate) round_trip: Duration,
    /// Segments with data. Both counts wrap around.
    pub(crate) sent_segments: u32,
    pub(crate) retransmitted_segments: u32,
}

#[cfg(target_os = "linux")]
pub(crate) fn read_tcp_info(socket: &mio::net::TcpStream) -> Option<TcpInfo> {
    use std::os::fd::AsRawFd;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes to it.
    #[expect(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO")]
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length), info)
    };
    (result == 0).then(|| TcpInfo {
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        sent_segments: info.tcpi_data_segs_out,
        retransmitted_segments: info.tcpi_total_retrans,
    })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_tcp_info(_socket: &mio::net::TcpStream) -> Option<TcpInfo> {
    None
}
