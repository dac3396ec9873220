//! The change proofs that earlier commands have verified, so that a retired set stays retired.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use jonquil_api::Encoded;
use jonquil_client::Verifier;
use jonquil_types::ChangeProof;
use tempfile::NamedTempFile;

/// Returns the number of stored proofs. One that `verifier` has costs no signature check. A missing
/// file holds none.
pub fn load_changes(path: &Path, verifier: &Verifier) -> Result<usize> {
    let add_proofs = || {
        let proofs: Vec<Encoded<ChangeProof>> = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        proofs.iter().try_for_each(|proof| verifier.add_change_proof(&proof.decode_value()?))?;
        anyhow::Ok(proofs.len())
    };
    add_proofs().with_context(|| format!("change proof file {}", path.display()))
}

/// Replaces the file if `verifier` has more proofs, including those that another command has just stored.
pub fn store_changes(path: &Path, verifier: &Verifier) -> Result<()> {
    let (stored_count, history) = (load_changes(path, verifier)?, verifier.get_history());
    if history.get_proofs().len() == stored_count {
        return Ok(());
    }
    let proofs: Vec<_> = history.get_proofs().iter().map(Encoded::from_value).collect();
    let replace_file = || {
        let mut file = NamedTempFile::new_in(path.with_file_name("."))?;
        serde_json::to_writer(&mut file, &proofs)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(())
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}
