//! Ties a data directory to one chain. Without it, a start with the wrong genesis file would add the
//! blocks of another chain to the log.

use jonquil_types::ChainId;

use crate::disk::Disk;
use crate::error::{StorageError, StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, FrameWriter};

pub(crate) const PATH: &str = "chain.id";
pub(crate) const FORMAT: FileFormat = FileFormat { magic: *b"JQID", version: 1 };

/// Records `chain_id` on first use, and fails if `disk` belongs to another chain.
pub fn bind_chain(disk: &dyn Disk, chain_id: ChainId) -> StorageResult<()> {
    match discard_damage(FrameReader::read_file::<ChainId>(disk, PATH, FORMAT))? {
        Some(stored) if stored == chain_id => Ok(()),
        Some(stored) => Err(StorageError::WrongChain { stored, expected: chain_id }),
        None => FrameWriter::replace_file(disk, PATH, FORMAT, &chain_id).map(drop),
    }
}
