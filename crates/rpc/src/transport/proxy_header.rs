//! Version 2 of the PROXY protocol, by which a proxy names the client of a connection.

use std::io::{self, ErrorKind};
use std::net::IpAddr;

use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const SIGNATURE: [u8; 12] = *b"\r\n\r\n\0\r\nQUIT\n";
/// No HTTP request starts with this many bytes of `SIGNATURE`. Fewer are empty lines, which a server ignores.
const DISTINCT_LENGTH: usize = 5;
const LOCAL_COMMAND: u8 = 0x20;
const PROXY_COMMAND: u8 = 0x21;
const TCP_OVER_IPV4: u8 = 0x11;
const TCP_OVER_IPV6: u8 = 0x21;

/// Consumes the header. Returns `None` if `stream` starts without one, or is a health check of the proxy.
pub async fn read_client_address(stream: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let mut prefix = [0; 16];
    for (index, byte) in prefix.chunks_mut(1).take(DISTINCT_LENGTH).enumerate() {
        if stream.peek(byte).await? == 0 || byte[0] != SIGNATURE[index] {
            return Ok(None);
        }
        stream.read_exact(byte).await?;
    }
    stream.read_exact(&mut prefix[DISTINCT_LENGTH..]).await?;
    let [signature @ .., command, protocol, length_high, length_low] = prefix;
    if signature != SIGNATURE {
        return Err(ErrorKind::InvalidData.into());
    }
    let mut body = vec![0; u16::from_be_bytes([length_high, length_low]).into()];
    stream.read_exact(&mut body).await?;
    let address = match (command, protocol) {
        (LOCAL_COMMAND, _) => return Ok(None),
        (PROXY_COMMAND, TCP_OVER_IPV4) => body.first_chunk::<4>().copied().map(IpAddr::from),
        (PROXY_COMMAND, TCP_OVER_IPV6) => body.first_chunk::<16>().copied().map(IpAddr::from),
        _ => None,
    };
    address.map(Some).ok_or(ErrorKind::InvalidData.into())
}
