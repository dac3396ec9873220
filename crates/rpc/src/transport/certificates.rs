//! Sends each certificate at most once on a WebSocket with `certificatesOnce`.
//!
//! The writer decides, because priorities reorder the messages and only it knows which need a header first.

use std::collections::VecDeque;

use jonquil_api::SENT_CERTIFICATE_COUNT;
use jonquil_types::Height;
use soketto::base::OpCode;

use crate::connection::Connection;
use crate::outbox::Frame;

/// The heights are in the order of their notifications.
#[derive(Default)]
pub struct SentCertificates(VecDeque<Height>);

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
