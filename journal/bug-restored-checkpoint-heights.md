# A restored validator chose other checkpoint heights than its peers

**Found by:** A model tester of disk faults, on the unchanged programs; the second cause by a model's reading of the code.

**Symptom:** After a restore, a validator wrote its checkpoints at heights of its own, so its manifest matched no peer's.

**Cause:** The count of the work since the last checkpoint outlived the restore. A replay also kept the old checkpoint interval after a change of the block interval.

**Fix:** A restore resets the count, and a replay follows the interval as a running node does.

**Test:** The two tests `*_selects_the_checkpoint_heights_of_*` in `crates/workers/tests/workers/restore.rs`.

**Cost:** None.
