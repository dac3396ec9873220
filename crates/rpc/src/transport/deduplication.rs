//! Sends each certificate and each order book at most once on a WebSocket with `certificatesOnce` and `booksOnce`.
//!
//! The writer decides, because priorities reorder the messages and only it knows which one comes first.

use std::collections::VecDeque;

use jonquil_api::{RESULT_SLOT_COUNT, SENT_CERTIFICATE_COUNT};
use jonquil_types::Height;
use soketto::base::OpCode;

use crate::connection::Connection;
use crate::message::{BookKey, Message};
use crate::outbox::Frame;

/// The heights are in the order of their notifications.
#[derive(Default)]
pub struct SentCertificates(VecDeque<Height>);

/// The keys are indexed by slot, and replaced in turn.
#[derive(Default)]
pub struct SentBooks {
    keys: Vec<BookKey>,
    next_slot: usize,
}

impl SentBooks {
    pub fn deduplicate_result(&mut self, response: &mut Message) {
        let Some(key) = response.book_key else { return };
        if let Some(slot) = self.keys.iter().position(|sent| *sent == key) {
            return response.replace_result(format!(r#"null,"loadFrom":{slot}"#));
        }
        let slot = self.next_slot;
        self.next_slot = (slot + 1) % RESULT_SLOT_COUNT;
        self.keys.resize(self.keys.len().max(slot + 1), key);
        self.keys[slot] = key;
        response.replace_end(format!(r#","saveAs":{slot}}}"#));
    }
}

impl SentCertificates {
    /// Inserts a `certificate` notification before each of `frames` that needs a header which the client lacks.
    pub fn insert_notifications(&mut self, frames: &mut Vec<Frame>, connection: &Connection) {
        let mut index = 0;
        while let Some(frame) = frames.get_mut(index) {
            let Some(header) = frame.message.pop_header() else {
                index += 1;
                continue;
            };
            if self.0.contains(&header.height) || connection.has_light_watch() {
                continue;
            }
            if self.0.len() == SENT_CERTIFICATE_COUNT {
                self.0.pop_front();
            }
            self.0.push_back(header.height);
            let mut message = connection.create_message();
            message.push_bytes(header.encode_notification());
            frames.insert(index, Frame { opcode: OpCode::Text, message });
        }
    }
}
