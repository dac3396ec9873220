# The systemd unit made the documented archive read-only

**Found by:** A model's reading of the documents.

**Symptom:** With `ProtectSystem=strict`, a node could not write to `/mnt/archive`, so it would archive and delete nothing.

**Cause:** The unit had no `ReadWritePaths`, and no document named that step.

**Fix:** The unit names that directory, and starts after the network mounts. It does not require the mount, because no vote may wait for an archive.

**Test:** `systemd_unit_may_write_to_the_documented_directory` in `crates/archive/tests/locations.rs`. The unit has not been started by systemd.
