//! The highest verified height of one chain, in a file that concurrent commands share.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use jonquil_types::Height;

/// Raises the height in `path` to at least `height`, and returns the result. A missing file holds 0.
pub fn raise_stored_height(path: &Path, height: Height) -> Result<Height> {
    let update_file = || {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.lock()?;
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        let stored = if text.is_empty() { Height(0) } else { Height(text.trim().parse()?) };
        if height > stored {
            // A fixed width makes the update one write inside one sector.
            file.write_all_at(format!("{:20}\n", height.0).as_bytes(), 0)?;
            file.sync_all()?;
        }
        anyhow::Ok(stored.max(height))
    };
    update_file().with_context(|| format!("height file {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_updates_keep_the_maximum() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("state/chain.height");
        std::thread::scope(|scope| {
            for height in [5, 1000, 70, 3] {
                scope.spawn(move || assert!(raise_stored_height(path, Height(height)).unwrap().0 >= height));
            }
        });
        assert_eq!(raise_stored_height(path, Height(0)).unwrap(), Height(1000));
    }
}
