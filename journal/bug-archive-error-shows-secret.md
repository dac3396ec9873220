# An error showed the secret of a bucket

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** The node logged `s3://KEY:SECRET@BUCKET` whole. By reading, so did an unknown option, a mistyped separator, a TOML error in that line, and a
server's error that repeats the session token.

**Cause:** The archive's name was all text before `?`, and the errors of three libraries were passed on unchanged.

**Fix:** An address with credentials in a part that messages show is refused without being quoted. Each error of a request is stripped of the secret values, and
each TOML error of the addresses.

**Test:** `misplaced_secret_is_refused_and_not_quoted` and `token_that_a_server_repeats_is_redacted` in `crates/archive/tests/locations.rs`;
`invalid_toml_is_quoted_without_archive_credentials` in `crates/node/src/config.rs`.

**Cost:** A user name or a port before the prefix, which was ignored, now fails the start.
