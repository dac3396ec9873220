# The last line of the log did not name a bad setting

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** After an unknown key or a wrong type in `config.toml`, the log ended with an empty line, and the line before named neither the file nor the key.

**Cause:** The TOML error has several lines, one of which quotes the source.

**Fix:** The error is one line with the line number, the cause and the key. It quotes no source, which may have a bucket's secret.

**Test:** `invalid_value_is_one_line_with_its_key` in `crates/node/src/config.rs`.
