# An environment variable overrode an archive's `endpoint`

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** With `AWS_ENDPOINT_URL_S3` set, two services with one bucket name were one copy, and the node deleted its blocks without a warning.

**Cause:** `object_store` ranks that variable above the option. It also sent `AWS_SESSION_TOKEN` to an archive with keys of its own.

**Fix:** The node collects the settings itself, and omits each variable that an option replaces. Variables still supply the omitted settings, because existing
archives may depend on them.

**Test:** `options_override_environment_variables` in `crates/archive/src/bucket.rs`.
