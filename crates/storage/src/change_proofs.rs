//! The proofs of all validator set changes, in one file that each addition replaces atomically. They
//! outlive the blocks that held the changes.

use std::sync::Arc;

use jonquil_types::{CertifiedBlock, ChangeProof, Genesis, ValidatorHistory};
use parking_lot::{Mutex, RwLock};

use crate::disk::Disk;
use crate::error::{StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, FrameWriter};

pub(crate) const PATH: &str = "validators.dat";
pub(crate) const FORMAT: FileFormat = FileFormat { magic: *b"JQVS", version: 1 };

/// Clones share the store.
#[derive(Clone)]
pub struct ChangeProofStore {
    /// Held during a write, so that readers of `history` never wait for an fsync.
    disk: Arc<Mutex<Arc<dyn Disk>>>,
    history: Arc<RwLock<Arc<ValidatorHistory>>>,
}

impl ChangeProofStore {
    /// Verifies the stored proofs, and ignores them from the first invalid one on. A damaged file counts
    /// as empty: the block log or a peer supplies the proofs again.
    pub fn open_store(disk: Arc<dyn Disk>, genesis: &Genesis) -> StorageResult<Self> {
        let proofs: Vec<ChangeProof> =
            discard_damage(FrameReader::read_file(&*disk, PATH, FORMAT))?.unwrap_or_default();
        let mut history = ValidatorHistory::from_genesis(genesis);
        if let Some(error) = proofs.iter().find_map(|proof| history.add_proof(proof).err()) {
            tracing::warn!("ignoring {PATH} from epoch {} on: {error}", history.get_epoch());
        }
        Ok(Self { disk: Arc::new(Mutex::new(disk)), history: Arc::new(RwLock::new(Arc::new(history))) })
    }

    pub fn get_history(&self) -> Arc<ValidatorHistory> {
        self.history.read().clone()
    }

    /// Durably stores the change of a verified block, if it has one.
    pub fn insert_block(&self, certified: &CertifiedBlock) -> StorageResult<()> {
        ChangeProof::from_block(certified).map_or(Ok(()), |proof| self.insert_proofs([&proof]))
    }

    /// Durably stores those of the verified `proofs` that continue the history.
    pub fn insert_proofs<'a>(&self, proofs: impl IntoIterator<Item = &'a ChangeProof>) -> StorageResult<()> {
        let disk = self.disk.lock();
        let mut history = ValidatorHistory::clone(&self.get_history());
        if proofs.into_iter().filter(|proof| history.add_verified_proof(proof) == Ok(true)).count() > 0 {
            FrameWriter::replace_file(&**disk, PATH, FORMAT, &history.get_proofs())?;
            *self.history.write() = Arc::new(history);
        }
        Ok(())
    }
}
