# Nodes wrote checkpoints at different heights after a change of the block interval

**Found by:** A model's reading of the code and the journal.

**Symptom:** A restarted node used another checkpoint interval than the running ones, so their manifests differed.

**Cause:** The default interval was computed only at a start.

**Fix:** It is computed for the height of the state: at a start, at the commit of a change, and after a restore.

**Test:** `checkpoint_heights_follow_a_change_of_the_block_interval_with_or_without_a_restart` in `crates/workers/tests`.

**Cost:** None.
