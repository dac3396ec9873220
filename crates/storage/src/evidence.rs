//! Evidence of conflicting votes, in one file that each addition replaces atomically.

use std::sync::Arc;

use jonquil_types::{Evidence, PublicKey};
use parking_lot::{Mutex, RwLock};

use crate::change_proofs::ChangeProofStore;
use crate::disk::Disk;
use crate::error::{StorageResult, discard_damage};
use crate::frame::{FileFormat, FrameReader, FrameWriter};

/// Later evidence against the same validator is dropped: it proves nothing new, and one validator
/// must not displace the evidence against another or cause unbounded writes.
pub const MAX_EVIDENCE_PER_VALIDATOR: usize = 4;
pub(crate) const PATH: &str = "evidence.dat";
pub(crate) const FORMAT: FileFormat = FileFormat { magic: *b"JQEV", version: 1 };

/// Clones share the store.
#[derive(Clone)]
pub struct EvidenceStore {
    /// Held during a write, so that readers of `records` never wait for an fsync.
    disk: Arc<Mutex<Arc<dyn Disk>>>,
    records: Arc<RwLock<Vec<Evidence>>>,
    change_proofs: ChangeProofStore,
    /// The key that signed each record, if its epoch is known.
    signers: Arc<Mutex<Vec<Option<PublicKey>>>>,
}

impl EvidenceStore {
    /// A damaged file counts as empty.
    pub fn open_store(disk: Arc<dyn Disk>, change_proofs: ChangeProofStore) -> StorageResult<Self> {
        let records = discard_damage(FrameReader::read_file(&*disk, PATH, FORMAT))?.unwrap_or_default();
        Ok(Self {
            disk: Arc::new(Mutex::new(disk)),
            records: Arc::new(RwLock::new(records)),
            change_proofs,
            signers: Arc::default(),
        })
    }

    /// Durably stores verified `evidence`. Returns `false` for a duplicate or at the validator's limit.
    pub fn insert_evidence(&self, evidence: Evidence) -> StorageResult<bool> {
        let disk = self.disk.lock();
        let mut records = self.list_evidence();
        let (history, mut signers) = (self.change_proofs.get_history(), self.signers.lock());
        let find_key =
            |record: &Evidence| history.find_vote_signer(&record.first).map(|(_, public_key)| public_key);
        signers.resize(records.len(), None);
        for (signer, record) in signers.iter_mut().zip(&records) {
            *signer = signer.or_else(|| find_key(record));
        }
        // An index passes to another key at a change, so it counts only until the proof of its epoch is stored.
        let new_signer = find_key(&evidence);
        let stored_positions: Vec<_> = records
            .iter()
            .zip(signers.iter())
            .filter(|(record, signer)| {
                **signer == new_signer && (signer.is_some() || record.first.signer == evidence.first.signer)
            })
            .map(|(record, _)| record.first.vote.get_position())
            .collect();
        if stored_positions.len() >= MAX_EVIDENCE_PER_VALIDATOR
            || stored_positions.contains(&evidence.first.vote.get_position())
        {
            return Ok(false);
        }
        records.push(evidence);
        FrameWriter::replace_file(&**disk, PATH, FORMAT, &records)?;
        *self.records.write() = records;
        Ok(true)
    }

    /// Returns all evidence, oldest first.
    pub fn list_evidence(&self) -> Vec<Evidence> {
        self.records.read().clone()
    }
}
