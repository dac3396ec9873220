# One damaged recent block caused a replay from the genesis

**Found by:** A model's reading of the code and the journal.

**Symptom:** With damage in the history of both checkpoints, a start replayed the chain up to that block. The documented shortcut, deleting the blocks and
checkpoints, could erase the only copy.

**Cause:** The start replayed as far as it could, although it needs its peers to pass the damaged block either way.

**Fix:** It omits that replay above 8 checkpoint intervals, keeps the blocks, and restores a snapshot. An archive follower has [its own rule](bug-archive-stalls-at-old-gap.md).

**Test:** `long_replay_that_must_end_at_a_gap_is_omitted_unless_the_node_restores_no_snapshot` in `crates/workers/tests`.

**Cost:** If every validator has such damage at once, none has a state to offer. `recover blocks` then repairs each log from another.

A model tester found that the first fix, and that command, overlooked the kept blocks once the node had committed a lower one. Both now use the
highest stored height: `import_fills_a_gap_above_the_height_of_the_last_start`.
