# `status --watch` showed a healthy chain as stalled if its endpoint's clock was ahead

**Found by:** A model tester of [the fix for stalls at a restart](bug-status-watch-omits-stall-at-restart.md), which caused it.

**Symptom:** The endpoint had started with a clock 10 s ahead. Nine lines said `stalled` with rising heights, and counted nine stalls.

**Cause:** Two comparisons mixed the node's clock with the block time: its start against the previous block, to detect a restart, and then its time against the newest block.
With a clock that is behind, the first would also miss a restart.

**Fix:** A node has restarted if it had run for less time at its last commit than the new blocks span. The open gap starts at that commit, by the node's own clock.

**Test:** `stall_count_does_not_depend_on_the_clock_of_the_endpoint`.

**Cost:** None.
