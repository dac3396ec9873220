# An archive with an old gap never recovered from one damaged block

**Found by:** A model tester of the operator's tools, from a reading of the code. The tests below reproduce it.

**Symptom:** After damage in the last 120 s of its blocks, an archive follower replayed from the genesis, and stopped for good at an older gap that no upstream could fill.

**Cause:** A checkpoint was usable only with its whole history, although a follower has no replay set. An archive never restored a snapshot.

**Fix:** An archive needs only the last 12 blocks of a checkpoint. If it still starts below its stored blocks, and its upstreams have deleted the next one, it restores a snapshot and backfills.

**Test:** `only_an_archive_starts_from_a_checkpoint_whose_history_is_damaged` and `archive_restores_a_snapshot_only_to_pass_a_gap_that_no_upstream_fills` in `crates/workers/tests`.

**Cost:** In the second case the archive verifies the skipped blocks by their certificates instead of by execution, and lacks those that its upstreams delete before the backfill reaches them.
