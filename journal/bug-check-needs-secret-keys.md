# `jonquil check --home` needed every secret key

Found by a model tester of the operator's tools.

**Symptom.** The runbook for a conflicting chain made operators share their homes with the keys, and the command rewrote files in those homes.

**Cause.** It derived the public key from `validator.key`, and opened the block log as a start does, which rewrites and seals the last segment.

**Fix.** The public key comes from the vote log. The logs are opened through an overlay that sends every write to a temporary directory, under a shared lock.

**Test.** `check_needs_no_secret_key_and_changes_no_file`.

**Cost.** Temporary space for one segment per home. `--faulty` does not exclude a home without a vote log.
