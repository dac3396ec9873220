//! A result or notification of stored blocks for which the memory has no room. It is encoded again for each window of
//! its bytes, so its reader holds only that window, however slowly it reads.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use jonquil_api::RpcError;
use serde::Serialize;
use xxhash_rust::xxh3::Xxh3Default;

use crate::blocks::BlockStore;
use crate::memory::{Charge, Json, MemoryAccount, MemoryPool};

const MIN_WINDOW_BYTES: usize = 4 << 20;
/// Bounds how often a value is encoded.
const MAX_WINDOW_COUNT: usize = 16;

type EncodeWindow = dyn Fn(&BlockStore, Range<usize>) -> Result<WindowWriter, RpcError> + Send + Sync;

pub struct WindowedJson {
    size: usize,
    checksum: u64,
    blocks: Arc<BlockStore>,
    encode_window: Box<EncodeWindow>,
}

/// Keeps the bytes of `range`, and the size and the checksum of all.
struct WindowWriter {
    range: Range<usize>,
    bytes: Vec<u8>,
    size: usize,
    hasher: Xxh3Default,
}

struct ChargedWindow {
    bytes: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for ChargedWindow {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl WindowWriter {
    fn encode_value(value: &impl Serialize, range: Range<usize>) -> Self {
        let bytes = Vec::with_capacity(range.len());
        let mut writer = Self { range, bytes, size: 0, hasher: Xxh3Default::new() };
        serde_json::to_writer(&mut writer, value).expect("a result has only string keys");
        writer
    }
}

impl io::Write for WindowWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let get_index = |offset: usize| offset.saturating_sub(self.size).min(bytes.len());
        self.bytes.extend_from_slice(&bytes[get_index(self.range.start)..get_index(self.range.end)]);
        self.hasher.update(bytes);
        self.size += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl MemoryPool {
    /// As [`Self::encode_json`], but refuses no size. `read_again` returns `value` once more. Blocks the thread.
    pub fn encode_stored_json<T: Serialize>(
        self: &Arc<Self>,
        value: &T,
        blocks: Arc<BlockStore>,
        read_again: impl Fn(&BlockStore) -> Result<T, RpcError> + Send + Sync + 'static,
    ) -> Json {
        self.try_encode_json(value).unwrap_or_else(|_| {
            let WindowWriter { size, hasher, .. } = WindowWriter::encode_value(value, 0..0);
            let encode_window: Box<EncodeWindow> =
                Box::new(move |blocks, range| Ok(WindowWriter::encode_value(&read_again(blocks)?, range)));
            Json::Windowed(Arc::new(WindowedJson { size, checksum: hasher.digest(), blocks, encode_window }))
        })
    }
}

impl WindowedJson {
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Each window is charged to `account` until it is dropped. An error, as after a deletion or a replacement of the
    /// block, must end the connection, which has announced the size.
    pub fn stream_windows(
        self: Arc<Self>,
        account: Arc<MemoryAccount>,
    ) -> impl Stream<Item = io::Result<Bytes>> + Send {
        let window_bytes = MIN_WINDOW_BYTES.max(self.size.div_ceil(MAX_WINDOW_COUNT));
        stream::iter((0..self.size).step_by(window_bytes)).then(move |start| {
            self.clone().read_window(start..self.size.min(start + window_bytes), account.create_charge())
        })
    }

    async fn read_window(self: Arc<Self>, range: Range<usize>, mut charge: Charge) -> io::Result<Bytes> {
        let json = self.clone();
        let result = self.blocks.read_window(move |blocks| (json.encode_window)(blocks, range)).await;
        let WindowWriter { bytes, size, hasher, .. } = result.map_err(io::Error::other)?;
        if (size, hasher.digest()) != (self.size, self.checksum) {
            return Err(io::Error::other("the stored block has changed since the first window"));
        }
        charge.add_bytes(bytes.len());
        Ok(Bytes::from_owner(ChargedWindow { bytes, _charge: charge }))
    }
}
