//! The change proofs that earlier commands have verified, so that a retired set stays retired.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use jonquil_api::Encoded;
use jonquil_client::Verifier;
use jonquil_types::ChangeProof;
use tempfile::NamedTempFile;

use crate::number_store::lock_file;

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

/// The lock has a file of its own, because `path` is replaced.
fn lock_changes(path: &Path) -> Result<fs::File> {
    let lock_path = path.with_added_extension("lock");
    lock_file(&lock_path).with_context(|| format!("cannot lock {}", lock_path.display()))
}

/// Removes the proofs of a chain if the user has deleted its height file, and creates that file. Only for a test
/// network: on any other chain the proofs keep retired keys from showing a false state.
pub fn remove_orphaned_changes(height_path: &Path) -> Result<()> {
    let path = height_path.with_extension("changes");
    let _lock = lock_changes(&path)?;
    if !height_path.try_exists()? && path.try_exists()? {
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    lock_file(height_path).map(drop).with_context(|| format!("state file {}", height_path.display()))
}

/// Replaces the file if `verifier` has more proofs, including those that another command has just stored.
pub fn store_changes(path: &Path, verifier: &Verifier) -> Result<()> {
    let _lock = lock_changes(path)?;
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

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::time::Duration;

    use jonquil_types::testing::{build_added_validator, build_genesis, certify_empty_block};
    use jonquil_types::{Height, ValidatorChange, ValidatorHistory};

    use super::*;

    #[test]
    fn concurrent_commands_keep_the_longest_history() {
        const CHANGE_COUNT: u16 = 8;
        let genesis = build_genesis(0, 4, Duration::from_millis(200), Default::default());
        let mut history = ValidatorHistory::from_genesis(&genesis);
        let build_verifier = |index: u16| {
            let committee = history.get_latest().clone();
            let added = vec![build_added_validator(0, 4 + index, "localhost:1".into())];
            let removed = vec![committee.validators.as_slice()[0].public_key];
            let change = ValidatorChange::new(&committee, removed, added);
            history
                .add_block(&certify_empty_block(0, &committee, Height(index.into()) + 1, Some(change)))
                .unwrap();
            let verifier = Verifier::new(&genesis);
            history.get_proofs().iter().for_each(|proof| verifier.add_change_proof(proof).unwrap());
            verifier
        };
        let verifiers = Vec::from_iter((0..CHANGE_COUNT).map(build_verifier));
        let (directory, barrier) = (tempfile::tempdir().unwrap(), Barrier::new(verifiers.len()));
        let path = directory.path().join("chain.changes");
        std::thread::scope(|scope| {
            for verifier in &verifiers {
                scope.spawn(|| {
                    barrier.wait();
                    store_changes(&path, verifier).unwrap();
                });
            }
        });
        assert_eq!(load_changes(&path, &Verifier::new(&genesis)).unwrap(), verifiers.len());
    }
}
