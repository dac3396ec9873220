//! Reads headers from the block log. Once retention has deleted their blocks, it reads them from `data/headers`, or from
//! the `bundles` of an archive if the caller can wait for that.

use jonquil_storage::{BlockReader, HeaderArchive};
use jonquil_types::{CertifiedHeader, Header, HeaderChain, Height, MAX_CHAINED_HEADERS, encode_value};

use crate::BlockArchive;

#[derive(Clone)]
pub(crate) struct HeaderReader {
    blocks: BlockReader,
    archive: HeaderArchive,
    /// The size of the commits that `read_ancestors` has read.
    read_bytes: usize,
}

fn log_error<T>(result: Result<Option<T>, impl std::fmt::Display>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!("cannot read a header: {error}")).ok()?
}

pub(crate) fn read_archived_header(bundles: &dyn BlockArchive, height: Height) -> Option<CertifiedHeader> {
    (height > Height(0) && bundles.find_archived_height(height) == height)
        .then(|| log_error(bundles.read_header(height)))?
}

impl HeaderReader {
    pub(crate) fn new(blocks: BlockReader, archive: HeaderArchive) -> Self {
        Self { blocks, archive, read_bytes: 0 }
    }

    pub(crate) fn take_read_bytes(&mut self) -> usize {
        std::mem::take(&mut self.read_bytes)
    }

    fn read_single_header(&self, height: Height, bundles: Option<&dyn BlockArchive>) -> Option<HeaderChain> {
        let local = log_error(self.blocks.read_commit(height)).map(|it| (it.header, it.certificate));
        let read_archived = || read_archived_header(bundles?, height).map(|it| (it.header, it.certificate));
        local
            .or_else(read_archived)
            .map(|(header, certificate)| HeaderChain { headers: vec![header], certificate })
    }

    /// Returns the headers from `height` up to the next stored certificate. `data/headers` lacks most certificates, so it
    /// is the last source.
    pub(crate) fn read_chain(
        &self,
        height: Height,
        bundles: Option<&dyn BlockArchive>,
    ) -> Option<HeaderChain> {
        self.read_single_header(height, bundles).or_else(|| log_error(self.archive.read_headers(height)))
    }

    /// Returns at most `MAX_CHAINED_HEADERS` consecutive headers from `height` downward.
    pub(crate) fn read_ancestors(
        &mut self,
        height: Height,
        bundles: Option<&dyn BlockArchive>,
    ) -> Vec<Header> {
        let mut headers = Vec::new();
        while headers.len() < MAX_CHAINED_HEADERS {
            let next_height = height - headers.len() as u64;
            if let Some(chain) = self.read_single_header(next_height, None) {
                self.read_bytes += encode_value(&chain).len();
                headers.extend(chain.headers);
            } else if let Some(ancestors) = log_error(self.archive.read_ancestors(next_height)) {
                headers.extend(ancestors);
            } else {
                // Its manifest usually has the lower heights too.
                let heights =
                    (0..(MAX_CHAINED_HEADERS - headers.len()) as u64).map(|offset| next_height - offset);
                let archived = Vec::from_iter(heights.map_while(|it| read_archived_header(bundles?, it)));
                if archived.is_empty() {
                    break;
                }
                self.read_bytes += encode_value(&archived).len();
                headers.extend(archived.into_iter().map(|it| it.header));
            }
        }
        headers.truncate(MAX_CHAINED_HEADERS);
        headers
    }
}
