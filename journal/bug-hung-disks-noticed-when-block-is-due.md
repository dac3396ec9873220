# Hung disks were noticed only when a block was due

**Found by:** A model developer, as the rest of [the bug at long intervals](bug-stall-noticed-late-at-longest-interval.md).

**Symptom:** At a block interval of 10 s, the disks of two of four validators hung just after a commit. The others accepted submissions for about 12 s.

**Cause:** Between two blocks no validator wrote or voted, so the heartbeats were those of a healthy chain.

**Fix:** At intervals above 1 s, a validator repeats its last write to the vote log every 500 ms. Once a write has been pending for 2 s, its heartbeats say that it sends no vote, so it
counts toward no quorum. The script now measures 2.5 to 2.6 s. The content is that of the last write, and not the present state, so the log holds no state that it could not hold before.
An fsync without a write might not reach the device.

**Limit:** A validator probes only after its first vote since its start. Validators that withhold their votes, or whose clocks disagree, are still noticed 2 s after the next block is due
(`peers_that_send_only_heartbeats_are_noticed_before_a_block_is_due`, expected to fail). A withholding validator sends the same messages as an honest one until then, so no rule can tell them apart.
The clocks would need a time in each heartbeat, which was not tried.

**Test:** `validator_reports_a_disk_that_hangs_between_two_blocks_within_three_seconds`, and `checks/reproductions/hung-disks-noticed-when-block-is-due`.
The simulator's intervals are too short for the probe, so 10,000 seeds with 4 to 7 validators ran on a build that probes at every interval. None failed. A model that did not write the change reviewed it.

**Cost:** Two more writes to the vote log a second, with their fsyncs, at intervals above 1 s. One more copy of the signing state for each write.
