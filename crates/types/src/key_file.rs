//! Secret key files: 64 hexadecimal digits, accessible to the owner only. `#` starts a comment line.

use std::fs::{File, OpenOptions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};

use crate::{SigningKey, strip_byte_order_mark};

const TEST_KEY_MARKER: &str = "# INSECURE TEST KEY: anyone can derive it from a public seed.";
const MAX_FILE_BYTES: u64 = 4096;
const GROUP_AND_OTHER_BITS: u32 = 0o077;

pub struct KeyFile {
    pub key: SigningKey,
    /// The file states that the key is derived from a public seed.
    pub is_test_only: bool,
}

impl KeyFile {
    pub fn read_file(path: &Path) -> Result<Self> {
        let read_key = || {
            let file = File::open(path)?;
            let mode = file.metadata()?.permissions().mode() & 0o777;
            ensure!(
                mode & GROUP_AND_OTHER_BITS == 0,
                "its mode {mode:04o} gives other users access; run chmod 600 on it"
            );
            Self::decode_file(file)
        };
        read_key().with_context(|| format!("key file {}", path.display()))
    }

    fn decode_file(file: File) -> Result<Self> {
        let text = std::io::read_to_string(file.take(MAX_FILE_BYTES))?;
        let lines = strip_byte_order_mark(&text).lines().map(str::trim);
        let (digits, mut secret) = (lines.filter(|line| !line.starts_with('#')).collect::<String>(), [0; 32]);
        // The decoder's own error would quote a character of the secret.
        hex::decode_to_slice(digits, &mut secret).map_err(|_| anyhow!("expected 64 hexadecimal digits"))?;
        Ok(Self { key: SigningKey::from_bytes(secret), is_test_only: text.contains(TEST_KEY_MARKER) })
    }
}

/// Whether `path` is a regular file that holds a key, whatever its mode. A pipe is not read.
pub fn is_key_file(path: &Path) -> bool {
    path.is_file() && File::open(path).is_ok_and(|file| KeyFile::decode_file(file).is_ok())
}

/// Fails for a key file. A write would destroy the key, and a parser could quote it in an error.
pub(crate) fn refuse_key_file(path: &Path) -> std::io::Result<()> {
    if is_key_file(path) {
        return Err(std::io::Error::new(ErrorKind::InvalidInput, "it holds a secret key; name another file"));
    }
    Ok(())
}

/// Creates `path` with mode 0600. An existing file is an error, because a key cannot be recovered.
pub fn write_key_file(path: &Path, key: &SigningKey) -> Result<()> {
    let write_file = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(key.to_bytes()))
            .and_then(|()| file.sync_all())
            .and_then(|()| File::open(Path::new(".").join(path).with_file_name("."))?.sync_all())
            // This call has created the file, which would block a retry.
            .inspect_err(|_| _ = std::fs::remove_file(path))
    };
    write_file().with_context(|| format!("cannot create the key file {}", path.display()))
}

/// States in the file that its key is derived from a public seed.
pub fn mark_test_key_file(path: &Path) -> Result<()> {
    let append_marker = || writeln!(OpenOptions::new().append(true).open(path)?, "{TEST_KEY_MARKER}");
    append_marker().with_context(|| format!("cannot write the key file {}", path.display()))
}

pub fn read_key_file(path: &Path) -> Result<SigningKey> {
    Ok(KeyFile::read_file(path)?.key)
}

/// [`read_key_file`] that refuses a test key.
pub fn read_private_key_file(path: &Path) -> Result<SigningKey> {
    let KeyFile { key, is_test_only } = KeyFile::read_file(path)?;
    ensure!(!is_test_only, "key file {}: it holds a test key, which anyone can derive", path.display());
    Ok(key)
}
