//! The headers of the blocks that retention has deleted. With them a node that was down for longer than the retention
//! checks that a snapshot continues its own chain.
//!
//! A file covers `MAX_CHAINED_HEADERS` heights, and each addition replaces it atomically.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_types::{Certificate, Header, HeaderChain, Height, MAX_CHAINED_HEADERS};

use crate::StoredCommit;
use crate::disk::Disk;
use crate::error::{StorageError, StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, FrameWriter, prepare_directory, remove_file};

const DIRECTORY: &str = "headers";
const FORMAT: FileFormat = FileFormat { magic: *b"JQHA", version: 1 };
const FILE_HEIGHT_COUNT: u64 = MAX_CHAINED_HEADERS as u64;

/// Any number of clones may read, and one may write.
#[derive(Clone)]
pub struct HeaderArchive(Arc<dyn Disk>);

/// The names of the files ascend with their heights.
fn format_name(height: Height) -> String {
    format!("{:020}.headers", height.0 / FILE_HEIGHT_COUNT * FILE_HEIGHT_COUNT)
}

fn format_path(height: Height) -> String {
    format!("{DIRECTORY}/{}", format_name(height))
}

/// An entry without a certificate must be followed by its child.
fn build_chains(entries: BTreeMap<Height, (Header, Option<Certificate>)>) -> Vec<HeaderChain> {
    let entries = Vec::from_iter(entries.into_values());
    let build_chain = |run: &[(Header, Option<Certificate>)]| {
        let headers = run.iter().map(|(header, _)| header.clone()).collect();
        Some(HeaderChain { headers, certificate: run.last()?.1.clone()? })
    };
    entries.chunk_by(|(parent, _), (child, _)| child.is_child_of(parent)).filter_map(build_chain).collect()
}

impl HeaderArchive {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self(disk)
    }

    /// Returns the first height of the file after the one that covers `height`.
    pub fn get_file_end(height: Height) -> Height {
        Height((height.0 / FILE_HEIGHT_COUNT + 1) * FILE_HEIGHT_COUNT)
    }

    fn read_file(&self, height: Height) -> StorageResult<Vec<HeaderChain>> {
        Ok(discard_damage(FrameReader::read_file(&*self.0, &format_path(height), FORMAT))?
            .unwrap_or_default())
    }

    /// Returns the headers from `height` up to the next stored certificate.
    pub fn read_headers(&self, height: Height) -> StorageResult<Option<HeaderChain>> {
        Ok(self.read_file(height)?.into_iter().find_map(|mut chain| {
            let index = chain.headers.iter().position(|header| header.height == height)?;
            chain.headers.drain(..index);
            Some(chain)
        }))
    }

    /// Returns the consecutive headers of one file from `height` downward.
    pub fn read_ancestors(&self, height: Height) -> StorageResult<Option<Vec<Header>>> {
        Ok(self.read_file(height)?.into_iter().find_map(|HeaderChain { headers, .. }| {
            let index = headers.iter().position(|header| header.height == height)?;
            Some(headers.into_iter().take(index + 1).rev().collect())
        }))
    }

    /// Durably adds `commits`, whose heights must belong to one file. Call `remove_headers_below` first.
    pub fn insert_commits(&self, commits: Vec<StoredCommit>) -> StorageResult<()> {
        let Some(height) = commits.first().map(|commit| commit.header.height) else { return Ok(()) };
        let chains = match self.read_file(height) {
            // The file may be intact, and must not keep the retention from freeing the disk.
            Err(error @ StorageError::Unreadable { .. }) => {
                tracing::warn!("cannot keep the headers of pruned blocks: {error}");
                return Ok(());
            }
            result => result?,
        };
        let to_entry = |it: StoredCommit| (it.header.height, (it.header, Some(it.certificate)));
        let mut entries = BTreeMap::from_iter(commits.into_iter().map(to_entry));
        for HeaderChain { headers, certificate } in chains {
            // The operator has abandoned that branch.
            if headers.iter().any(|old| entries.get(&old.height).is_some_and(|(new, _)| new != old)) {
                continue;
            }
            for header in headers {
                let certificate = (certificate.vote.height == header.height).then(|| certificate.clone());
                entries.insert(header.height, (header, certificate));
            }
        }
        FrameWriter::replace_file(&*self.0, &format_path(height), FORMAT, &build_chains(entries)).map(drop)
    }

    /// Creates the directory unless it exists, and deletes the files that lie wholly below `height`.
    pub fn remove_headers_below(&self, height: Height) -> StorageResult<()> {
        let (names, first_name) = (prepare_directory(&*self.0, DIRECTORY)?, format_name(height));
        let mut expired_names = names.iter().filter(|name| name.ends_with(".headers") && **name < first_name);
        expired_names.try_for_each(|name| remove_file(&*self.0, &format!("{DIRECTORY}/{name}")))
    }
}
