# A self-signed certificate in `ca_file` was rejected

**Found by:** A model tester of public bug reports.

**Symptom:** A proxy with a certificate of `openssl req -x509` failed with `CaUsedAsEndEntity`, although that certificate was the `ca_file`. TypeScript accepted it.

**Cause:** OpenSSL sets `CA:TRUE` by default, and webpki forbids that in a server's certificate.

**Fix:** `CaFileVerifier` excuses that one error if the certificate equals one of the file, and then checks its name. Clients and followers share it. The handshake signature is verified as before.

**Test:** `self_signed_certificate_needs_its_entry_its_name_and_its_period` in `crates/dial/src/ca_file.rs`. It also pins that webpki checks the validity period before the constraint.
