//! A result or notification of stored blocks for which the memory has no room. It is encoded again for each window of
//! its bytes, so its reader holds only that window, however slowly it reads.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, stream};
use jonquil_api::{ErrorKind, RpcError};
use serde::Serialize;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::blocks::BlockStore;
use crate::memory::{Charge, Json, MemoryAccount, MemoryPool};

const MIN_WINDOW_BYTES: usize = 4 << 20;
/// Bounds how often a value is encoded.
const MAX_WINDOW_COUNT: usize = 16;

type EncodeWindow = dyn Fn(&BlockStore, Range<usize>) -> Result<Encoding, RpcError> + Send + Sync;

enum Encoding {
    Window(Box<WindowWriter>),
    /// The memory now has room for the value.
    Whole(Json),
}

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
    bytes: Bytes,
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
        self.find_exempt_value(value).or_else(|| self.try_encode_json(value).ok()).unwrap_or_else(|| {
            let (WindowWriter { size, hasher, .. }, pool) =
                (WindowWriter::encode_value(value, 0..0), self.clone());
            let encode_window: Box<EncodeWindow> = Box::new(move |blocks, range| {
                let value = read_again(blocks)?;
                let whole = if pool.has_exempt_value() {
                    pool.find_exempt_value(&value)
                } else {
                    pool.try_encode_json(&value).ok()
                };
                Ok(whole.map_or_else(
                    || Encoding::Window(WindowWriter::encode_value(&value, range).into()),
                    Encoding::Whole,
                ))
            });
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
        stream::try_unfold(0, move |start| {
            let (json, account) = (self.clone(), account.clone());
            async move {
                if start == json.size {
                    return Ok(None);
                }
                let (window, charge) = (json.clone(), account.create_charge());
                let read = json.blocks.read_window(move |blocks| window.read_window(blocks, start, charge));
                let bytes = read.await.map_err(io::Error::other)?;
                let end = start + bytes.len();
                Ok(Some((bytes, end)))
            }
        })
    }

    /// Returns the window from `start`, or all bytes from there if the whole value can be buffered. Blocks the thread.
    fn read_window(&self, blocks: &BlockStore, start: usize, mut charge: Charge) -> Result<Bytes, RpcError> {
        let end = self.size.min(start + MIN_WINDOW_BYTES.max(self.size.div_ceil(MAX_WINDOW_COUNT)));
        let is_unchanged = |size, checksum| (size, checksum) == (self.size, self.checksum);
        let bytes = match (self.encode_window)(blocks, start..end)? {
            Encoding::Window(window) if is_unchanged(window.size, window.hasher.digest()) => {
                charge.add_bytes(window.bytes.len());
                window.bytes.into()
            }
            Encoding::Whole(ref json @ Json::Buffered { ref bytes, .. })
                if is_unchanged(bytes.len(), xxh3_64(bytes)) =>
            {
                charge.add_json(json);
                bytes.slice(start..)
            }
            _ => {
                return Err(ErrorKind::InternalError
                    .with_message("the stored block has changed since the first window"));
            }
        };
        Ok(Bytes::from_owner(ChargedWindow { bytes, _charge: charge }))
    }
}
