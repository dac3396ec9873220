//! Secret key files: 64 hexadecimal digits, readable by the owner only.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use jonquil_types::{SigningKey, strip_byte_order_mark};

/// Creates `path` with mode 0600. An existing file is an error, because a key cannot be recovered.
pub fn write_key_file(path: &Path, key: &SigningKey) -> Result<()> {
    let write_file = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(key.to_bytes()))?;
        file.sync_all()
    };
    write_file().with_context(|| format!("cannot create the key file {}", path.display()))
}

pub fn read_key_file(path: &Path) -> Result<SigningKey> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read the key file {}", path.display()))?;
    let mut secret = [0; 32];
    // The decoder's own error would quote a character of the secret.
    hex::decode_to_slice(strip_byte_order_mark(&text).trim(), &mut secret)
        .map_err(|_| anyhow!("key file {}: expected 64 hexadecimal digits", path.display()))?;
    Ok(SigningKey::from_bytes(secret))
}
