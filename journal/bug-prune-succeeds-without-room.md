# `recover prune` reported success for a node that filled its disk again

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** At 7 MB/s, `prune` exited with 0 with 35 MB free, and the node ran out of space before its next checkpoint.

**Cause:** A constant 32 MB stood for the blocks until that checkpoint.

**Fix:** `prune` measures the size of the last blocks, and multiplies it by the longest distance that the schedule allows, including the deferral during a
catch-up. It adds half for the index, and the blocks that the backfill would fetch again with the configured retention. It scans the segments, because opening
the log would write to the full disk.

**Test:** `prune_fails_without_room_for_the_blocks_until_the_next_checkpoint` in `crates/cli/tests/data_directory/pruning.rs`, and
`earlier_idle_blocks_do_not_lower_the_mean` in `crates/storage/src/block_log/usage.rs`.

**Cost:** `prune` asks for more space than most restarts need: by the formula, about 1.5 GB at that load on a node with peers.
