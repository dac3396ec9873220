# A restart lost the first checkpoint of an epoch

**Found by:** A model tester of the archive, in [the fix for trusted checkpoints](bug-trusted-checkpoint-blocks-new-follower.md).

**Symptom:** The only upstream, which prunes, was killed while it wrote that checkpoint. A new follower with a trusted checkpoint was still `recovering` after 60 s.

**Cause:** The replay passed the selected height and started no checkpoint, and an idle chain selects the next one up to 18 minutes later. A node that passed that height while it caught up skipped it too, because it defers its checkpoints.

**Fix:** With the default schedule, a replay that has passed a change pins the state of the last selected height of the new epoch. The checkpoint worker writes it after the start, unless another job replaces it. The first checkpoint of an epoch is never deferred. The selected heights are unchanged, so they still agree with those of the peers.

**Wrong guess:** That this checkpoint can wait for the fsync of its block like any other. The synced height is 0 until the first write after a start, so it never completed without a new block. The start has already made the replayed blocks durable.

**Rejected:** To repeat every interrupted checkpoint. Each such restart would replay with a pinned state, and no follower needs it.

**Test:** `start_writes_the_interrupted_first_checkpoint_of_an_epoch`, `periodic_checkpoint_replaces_that_of_a_replayed_height`, `first_checkpoint_of_an_epoch_is_not_deferred`, and the script `restart-loses-first-checkpoint-of-epoch`.

**Cost:** Such a replay saves the old records, as commits do during any checkpoint. A node that catches up writes up to one more checkpoint for each change. If that checkpoint has filled the disk, the node exits again soon after each start, instead of at its next checkpoint, until the operator adds space.

**Regression:** A catch-up across two changes [skipped the checkpoint of the last epoch](bug-catch-up-skips-checkpoint-of-last-epoch.md).
