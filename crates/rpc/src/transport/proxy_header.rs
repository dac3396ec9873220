//! Version 2 of the PROXY protocol, by which a proxy names the client of a connection.

use std::io::{self, ErrorKind};
use std::net::IpAddr;

use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const SIGNATURE: [u8; 12] = *b"\r\n\r\n\0\r\nQUIT\n";
const LOCAL_COMMAND: u8 = 0x20;
const PROXY_COMMAND: u8 = 0x21;
const TCP_OVER_IPV4: u8 = 0x11;
const TCP_OVER_IPV6: u8 = 0x21;

/// Consumes the header. Returns `None` if `stream` starts without one, or is a health check of the proxy.
pub async fn read_client_address(stream: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let mut prefix = [0; 16];
    if stream.peek(&mut prefix[..1]).await? == 0 || prefix[0] != SIGNATURE[0] {
        return Ok(None);
    }
    stream.read_exact(&mut prefix).await?;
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
