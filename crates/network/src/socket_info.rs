//! The kernel's statistics of a socket. Only Linux reports them.

use std::os::fd::AsRawFd;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub(crate) struct TcpInfo {
    pub(crate) round_trip: Duration,
    /// Segments with data. Both counts wrap around.
    pub(crate) sent_segments: u32,
    pub(crate) retransmitted_segments: u32,
}

/// # Safety
///
/// Every bit pattern must be a valid `T`.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO and SO_MEMINFO")]
unsafe fn read_option<T>(socket: &impl AsRawFd, level: libc::c_int, name: libc::c_int) -> Option<T> {
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: The kernel writes at most `length` bytes to `value`.
    unsafe {
        let mut value: T = std::mem::zeroed();
        let result = libc::getsockopt(socket.as_raw_fd(), level, name, (&raw mut value).cast(), &mut length);
        (result == 0).then_some(value)
    }
}

#[cfg(target_os = "linux")]
pub(crate) fn read_tcp_info(socket: &impl AsRawFd) -> Option<TcpInfo> {
    // SAFETY: `tcp_info` consists of integers.
    #[expect(unsafe_code)]
    let info: libc::tcp_info = unsafe { read_option(socket, libc::IPPROTO_TCP, libc::TCP_INFO) }?;
    Some(TcpInfo {
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        sent_segments: info.tcpi_data_segs_out,
        retransmitted_segments: info.tcpi_total_retrans,
    })
}

/// Returns the packets that the kernel has dropped at the receive buffer of `socket`. The count wraps around.
#[cfg(target_os = "linux")]
pub(crate) fn read_drop_count(socket: &impl AsRawFd) -> Option<u32> {
    const DROPS_INDEX: usize = libc::SK_MEMINFO_DROPS as usize;
    // SAFETY: The value is an array of integers.
    #[expect(unsafe_code)]
    let values: [u32; DROPS_INDEX + 1] = unsafe { read_option(socket, libc::SOL_SOCKET, libc::SO_MEMINFO) }?;
    Some(values[DROPS_INDEX])
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_tcp_info(_socket: &impl AsRawFd) -> Option<TcpInfo> {
    None
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_drop_count(_socket: &impl AsRawFd) -> Option<u32> {
    None
}
