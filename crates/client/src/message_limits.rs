//! Bounds the memory of a node's message before it is parsed, because a failed allocation ends the process.

use std::io;

use jsonrpsee::core::client::{ReceivedMessage, TransportReceiverT};

/// A parsed value takes up to 30 times its text. The confirmations of a full block have a tenth of this number.
const MAX_JSON_VALUE_COUNT: usize = 1 << 22;

/// Ends the connection at a message that no node sends.
pub(crate) struct LimitedReceiver<R>(pub R);

fn check_message(bytes: &[u8]) -> io::Result<()> {
    // The client sends no batch, and the transport does not check the IDs in the response to one.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err(io::Error::other("a message is not a JSON object"));
    }
    let count_values = || bytes.iter().filter(|byte| matches!(byte, b'[' | b'{' | b',')).count();
    if bytes.len() > MAX_JSON_VALUE_COUNT && count_values() > MAX_JSON_VALUE_COUNT {
        return Err(io::Error::other(format!("a message has over {MAX_JSON_VALUE_COUNT} JSON values")));
    }
    Ok(())
}

impl<R: TransportReceiverT + Send> TransportReceiverT for LimitedReceiver<R> {
    type Error = io::Error;

    async fn receive(&mut self) -> io::Result<ReceivedMessage> {
        let message = self.0.receive().await.map_err(io::Error::other)?;
        match &message {
            ReceivedMessage::Text(text) => check_message(text.as_bytes())?,
            ReceivedMessage::Bytes(bytes) => check_message(bytes)?,
            ReceivedMessage::Pong => {}
        }
        Ok(message)
    }
}
