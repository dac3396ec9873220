# An interrupted `init` left an empty `config.toml`

**Found by:** A model tester of the operator's tools. The exclusive creation of `config.toml` caused it.

**Symptom:** In 28 of 300 trials with a SIGINT at a random time, `init --follower` left an empty `config.toml`, which is a valid configuration of a validator, and its repetition was refused.
The tester also saw every `init` fail in a rootless container whose volume has an unmapped group.

**Cause:** `init` created an empty file to exclude concurrent commands, and then replaced it, which also tried to set its group.

**Fix:** `create_file` writes a temporary file, and renames it only if the name is free.

**Test:** `init_that_is_killed_at_its_first_write_can_be_repeated`, and the script `interrupted-init-leaves-empty-config`.
