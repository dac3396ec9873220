//! One number in a file that concurrent commands share: the highest verified height, or the last `valid_from`.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};

/// Opens or creates `path`, and waits for an exclusive lock on it, which lasts until the file is dropped.
pub fn lock_file(path: &Path) -> io::Result<File> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.lock()?;
    Ok(file)
}

/// Replaces the number in `path` with the result of `update`, and returns that. A missing file holds 0.
pub fn update_number(path: &Path, update: impl FnOnce(u64) -> u64) -> Result<u64> {
    let update_file = || {
        let (mut file, mut text) = (lock_file(path)?, String::new());
        file.read_to_string(&mut text)?;
        // A power loss during the first write can leave zero bytes in place of an empty file.
        let text = text.trim_end_matches('\0');
        let stored = if text.is_empty() { 0 } else { text.trim().parse()? };
        let number = update(stored);
        if number != stored {
            // A fixed width makes the update one write inside one sector.
            file.write_all_at(format!("{number:20}\n").as_bytes(), 0)?;
            file.sync_all()?;
        }
        anyhow::Ok(number)
    };
    update_file().with_context(|| format!("state file {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zero_filled_file_counts_as_empty_and_other_damage_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("chain.height");
        for size in [21, 4096] {
            std::fs::write(path, vec![0; size]).unwrap();
            assert_eq!([(); 2].map(|()| update_number(path, |stored| stored + 7).unwrap()), [7, 14]);
        }
        std::fs::write(path, b"\0\0 17\n").unwrap();
        assert!(update_number(path, |stored| stored).is_err());
    }

    #[test]
    fn concurrent_updates_are_not_lost() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("state/chain.height");
        std::thread::scope(|scope| {
            for increment in [5, 1000, 70, 3] {
                scope.spawn(move || update_number(path, |stored| stored + increment).unwrap());
            }
        });
        assert_eq!(update_number(path, |stored| stored).unwrap(), 1078);
    }
}
