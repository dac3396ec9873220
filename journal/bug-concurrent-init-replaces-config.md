# A failed `init` replaced the configuration of a concurrent one

**Found by:** A model tester of `init`.

**Symptom:** Of two concurrent commands with one home and different ports, the one that failed left its `config.toml`, in 41 of 200 trials.

**Cause:** Both passed the check for existing files, and the configuration was then written by a rename.

**Fix:** `init` first creates `config.toml` exclusively.

**Test:** `init_replaces_no_configuration_of_a_concurrent_one`, and the script `failed-init-overwrites-concurrent-config`.
