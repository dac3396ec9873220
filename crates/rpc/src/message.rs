//! Buffers whose memory is charged to a connection: one for each direction.

use std::sync::Arc;

use bytes::Bytes;
use jonquil_api::DetachedHeader;
use jonquil_exchange::MarketId;
use jonquil_types::Height;
use smallvec::SmallVec;
use tokio::sync::OwnedSemaphorePermit;

use crate::memory::{Charge, Json, MemoryAccount};

/// A request that is being received. It is charged as its bytes arrive, whatever length it announces.
pub struct InputBuffer {
    bytes: Vec<u8>,
    charge: Charge,
}

/// All that a result of `getOrderBook` depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BookKey {
    pub height: Height,
    pub market: MarketId,
    pub depth: u32,
    pub proof_only: bool,
    pub has_header: bool,
}

/// A response or a notification. It refers to encoded values, so that connections share them.
pub struct Message {
    parts: SmallVec<[Json; 3]>,
    /// The client must have these before it gets the message.
    headers: SmallVec<[DetachedHeader; 1]>,
    /// Set only in the response to a single call, whose parts are a prefix, the result and a closing brace.
    pub book_key: Option<BookKey>,
    charge: Charge,
    /// The room that its request takes in the input window of a WebSocket.
    pub window_permit: Option<OwnedSemaphorePermit>,
}

impl InputBuffer {
    pub fn new(charge: Charge) -> Self {
        Self { bytes: Vec::new(), charge }
    }

    /// Returns the bytes, with spare capacity for at least `byte_count` more.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> &mut Vec<u8> {
        let old_capacity = self.bytes.capacity();
        self.bytes.reserve(byte_count);
        self.charge.add_bytes(self.bytes.capacity() - old_capacity);
        &mut self.bytes
    }

    pub fn get_bytes(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

impl Message {
    pub fn new(mut charge: Charge) -> Self {
        charge.add_bytes(2 * size_of::<Self>());
        Self { parts: SmallVec::new(), headers: SmallVec::new(), book_key: None, charge, window_permit: None }
    }

    pub fn push_bytes(&mut self, bytes: impl Into<Bytes>) {
        let bytes = bytes.into();
        self.charge.add_bytes(bytes.len());
        self.parts.push(Json::Buffered { bytes, is_exempt: false });
    }

    pub fn push_json(&mut self, json: Json) {
        self.charge.add_json(&json);
        self.parts.push(json);
    }

    pub fn push_header(&mut self, header: Option<DetachedHeader>) {
        if let Some(header) = header {
            self.charge.add_bytes(header.certified_header.get_size());
            self.headers.push(header);
        }
    }

    pub fn pop_header(&mut self) -> Option<DetachedHeader> {
        self.headers.pop()
    }

    /// For a response with a `book_key`. The charge stays that of the original.
    pub fn replace_result(&mut self, text: String) {
        self.parts[1] = Json::Buffered { bytes: text.into(), is_exempt: false };
    }

    pub fn replace_end(&mut self, text: String) {
        self.parts.pop();
        self.push_bytes(text);
    }

    pub fn get_parts(&self) -> &[Json] {
        &self.parts
    }

    pub fn get_account(&self) -> Arc<MemoryAccount> {
        self.charge.get_account().clone()
    }

    pub fn get_size(&self) -> usize {
        self.parts.iter().map(Json::get_size).sum()
    }
}
