# A start deleted the blocks that it could not replay

**Found by:** A model tester, on the unchanged programs.

**Symptom:** After one flipped bit in `validators.dat` or in a recent block, or from a backup of a running node, a start on a pruned log deleted every block
and checkpoint, including the only copies.

**Cause:** The last stored commit defined the end of the chain, so the start removed all commits above the replayed height, and the skipped checkpoints.

**Fix:** The log has an explicit last height, which the start sets. The commits above it stay and are served. A skipped checkpoint is hidden, displaces no
other, and is deleted once a checkpoint of at least its height is complete.

**Test:** `start_at_a_lower_height_keeps_and_serves_the_later_blocks` and `skipped_checkpoints_displace_no_other_and_stay_until_a_newer_one` in
`crates/workers/tests`.

**Cost:** The blocks that the node syncs again are stored twice until retention removes them.
