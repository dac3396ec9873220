# A failed `init` deleted the home of a concurrent one

**Found by:** A model tester of [the cleanup after a failed write](bug-failed-write-blocks-retry.md), which caused it.

**Symptom:** Of two equal `init --import-key` commands, one succeeded, and the other then deleted its key and `config.toml`, in 5 of 300 trials.

**Cause:** The cleanup took an equal public key for proof that this process had written the key file. That is false for an imported key.

**Fix:** An `init` whose exclusive creation of the key file finds one removes nothing.

**Test:** `init_that_finds_a_concurrent_key_file_removes_nothing`, and the script `concurrent-init-deletes-finished-home`.
