# A block that arrived late was reported as a wrong clock

**Found by:** A model's reading of the code. The test below reproduces the offset.

**Symptom:** A node that caught up with a halted or stalled chain kept the age of the last block in `jonquil_block_time_offset_seconds`. Beyond 10 s, that is the condition of
`BlockTimeFarFromClock` and of the warning in the log, although every clock is right. A sync of fewer than 100 blocks a minute also met the alert's condition.

**Cause:** The offset at a commit is the sum of the clock error and the block's delay, and it stayed until the next commit.

**Fix:** A negative offset counts only while the node is `active` or `stalled` and has committed within the stall timeout. No delay explains a positive one, so that always counts.

**Test:** `late_blocks_of_a_halted_chain_leave_no_block_time_offset` in `crates/cli/tests/operations`, and `negative_offset_counts_only_while_the_node_follows_new_blocks`.

**Cost:** A clock that is ahead is not reported while no block commits. After a late block of a stalled chain, the log can have the warning for one stall timeout.
