# A restore that outlasts the retention does not catch up

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `restore-outlasts-retention` reproduces it.

**Symptom:** A follower needed 140 s for a snapshot. Its upstream had deleted the next block by then. The follower stayed `recovering` at that height
while the upstream kept sending, and no second restore ended within 200 s. With all blocks kept, it was `active` 11 s after the restore.

**Cause:** The blocks after the checkpoint are fetched only [after the restore](bug-restore-with-retention.md), and nothing keeps the peers from
deleting them.

**Fix:** A node that serves a chunk keeps the blocks after that checkpoint, and one that serves a block keeps the later ones, until 60 s after the last such request.
It keeps at most twice the size of a checkpoint in this way. That suffices for any peer that can catch up: it downloads faster than the chain grows, so the blocks of the time of
its restore are smaller than the checkpoint. Storing them on the restoring node instead would have needed as much memory, or a way to execute blocks from the log.

One of seven runs then still failed on a loaded machine: the follower stopped 110 blocks after its restore while its link stayed full, as in a second restore. The allowance for the lag of
the first shrank with each block, so a short pause or a late certificate exceeded `snapshot_threshold`. It now shrinks only within that threshold; dropping it there at once made a fluctuating lag start a restore. The test reproduces this; the run itself was not traced.

**Test:** `pause_of_the_block_sync_after_a_slow_restore_starts_no_other` in `crates/engine/tests/sync`, and `blocks_after_a_checkpoint_stay_while_a_peer_reads_it_and_them` and `peer_that_never_finishes_holds_blocks_of_twice_the_size_of_a_checkpoint` in `crates/workers/tests`.

**Cost:** Any peer can make a pruning node keep those blocks, with their receipts. A restart of the serving node ends the leases.
