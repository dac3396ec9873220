//! Reads headers from the block log, or from the archive once retention has deleted their blocks.

use jonquil_storage::{BlockReader, HeaderArchive, StorageResult};
use jonquil_types::{Header, HeaderChain, Height, MAX_CHAINED_HEADERS, encode_value};

#[derive(Clone)]
pub(crate) struct HeaderReader {
    blocks: BlockReader,
    archive: HeaderArchive,
    /// The size of the commits that `read_ancestors` has read.
    read_bytes: usize,
}

fn log_error<T>(result: StorageResult<Option<T>>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!("cannot read a header: {error}")).ok()?
}

impl HeaderReader {
    pub(crate) fn new(blocks: BlockReader, archive: HeaderArchive) -> Self {
        Self { blocks, archive, read_bytes: 0 }
    }

    pub(crate) fn take_read_bytes(&mut self) -> usize {
        std::mem::take(&mut self.read_bytes)
    }

    /// Returns the headers from `height` up to the next stored certificate.
    pub(crate) fn read_chain(&self, height: Height) -> Option<HeaderChain> {
        match log_error(self.blocks.read_commit(height)) {
            Some(commit) => {
                Some(HeaderChain { headers: vec![commit.header], certificate: commit.certificate })
            }
            None => log_error(self.archive.read_headers(height)),
        }
    }

    /// Returns at most `MAX_CHAINED_HEADERS` consecutive headers from `height` downward.
    pub(crate) fn read_ancestors(&mut self, height: Height) -> Vec<Header> {
        let mut headers = Vec::new();
        while headers.len() < MAX_CHAINED_HEADERS {
            let (next_height, old_count) = (height - headers.len() as u64, headers.len());
            match log_error(self.blocks.read_commit(next_height)) {
                Some(commit) => {
                    self.read_bytes += encode_value(&(&commit.header, &commit.certificate)).len();
                    headers.push(commit.header);
                }
                None => {
                    headers.extend(log_error(self.archive.read_ancestors(next_height)).into_iter().flatten())
                }
            }
            if headers.len() == old_count {
                break;
            }
        }
        headers.truncate(MAX_CHAINED_HEADERS);
        headers
    }
}
