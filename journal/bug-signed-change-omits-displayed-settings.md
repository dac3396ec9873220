# `sign` showed settings that its signature omitted

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A change file with both `removed` and `parameters` was displayed in full. Its approvals were valid for the removal alone, which committed under the displayed hash.

**Cause:** The text came from the JSON file, and the signature from its binary encoding, which drops `parameters` beside a key. Only `--checkpoint` checked the shape.

**Fix:** Every description, and so every approval by the command line or Python, requires that the encoding decodes to the same change. That also covers a file
whose `epoch` is the marker of version 2, so that its bytes would be read as another change.

**Test:** `change_that_differs_from_its_signed_bytes_is_neither_described_nor_approved` in `crates/client/src/changes.rs`.

**Cost:** None.
