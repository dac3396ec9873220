# One peer could end the restore of a slower one

**Found by:** A model's reading of the code. The test reproduces it.

**Symptom:** A peer that read a chunk of each new checkpoint made the serving node close the deleted one that a slow peer was restoring.

**Cause:** Only the checkpoint of the very last chunk was protected, whoever had read it.

**Fix:** Each peer holds the checkpoint of its last chunk for 60 s. Up to three deleted ones stay open in this way, and the earlier ones win.

**Test:** `peer_that_reads_each_new_checkpoint_closes_none_of_another` in `crates/workers/tests`.

**Cost:** Up to three deleted checkpoints per serving worker occupy the disk, instead of one. Three colluding peers can take those slots first, so that a later restore from
that node must end within two checkpoint intervals.

**Successors.** A lease is also [renewed during the history](bug-checkpoint-closed-during-history.md), and [expires without a request](bug-deleted-checkpoints-stay-open.md).
