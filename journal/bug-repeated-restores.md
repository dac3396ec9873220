# Each restore caused the next

**Found by:** A model tester, on the unchanged programs.

**Symptom:** A follower whose restore took longer than `snapshot_threshold` restored one snapshot after another.

**Cause:** The blocks that were committed during a restore counted toward the threshold.

**Fix:** That lag no longer counts. Another restore starts only if the lag grows again by the threshold, or if the next block is deleted.

**Test:** `lag_that_a_restore_causes_starts_no_other` in `crates/engine/tests/sync`.

**Cost:** None.
