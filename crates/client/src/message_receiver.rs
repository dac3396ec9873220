//! Sees each message of a node in order of arrival, before the transport parses it.
//!
//! It bounds the memory of the message, because a failed allocation ends the process. It also stores each detached header
//! and saved result, which is thus there for all later messages, whichever task handles them.

use std::io;
use std::sync::Arc;

use jonquil_api::{DetachedHeader, ResultSlots};
use jsonrpsee::core::client::{ReceivedMessage, TransportReceiverT};

use crate::endpoint::HeaderStore;

/// A parsed value takes up to 30 times its text. The confirmations of a full block have a tenth of this number.
const MAX_JSON_VALUE_COUNT: usize = 1 << 22;

/// Ends the connection at a message that no node sends.
pub(crate) struct MessageReceiver<R> {
    pub receiver: R,
    pub headers: Arc<HeaderStore>,
    pub results: ResultSlots,
}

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

impl<R: TransportReceiverT + Send> TransportReceiverT for MessageReceiver<R> {
    type Error = io::Error;

    async fn receive(&mut self) -> io::Result<ReceivedMessage> {
        loop {
            let message = self.receiver.receive().await.map_err(io::Error::other)?;
            let bytes = match &message {
                ReceivedMessage::Text(text) => text.as_bytes(),
                ReceivedMessage::Bytes(bytes) => bytes,
                ReceivedMessage::Pong => return Ok(message),
            };
            check_message(bytes)?;
            match DetachedHeader::from_notification(bytes) {
                Some(header) => self.headers.insert_header(header),
                None => {
                    return Ok(self.results.expand_response(bytes).map_or(message, ReceivedMessage::Text));
                }
            }
        }
    }
}
