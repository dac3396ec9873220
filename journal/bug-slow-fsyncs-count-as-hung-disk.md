# Slow disks that completed each fsync reported stalls

**Found by:** A model tester who reran the old scripts: `checks/reproductions/slow-disks-report-recurring-stalls` failed in about one run of four.

**Symptom:** With fsyncs of 800 ms, all four validators sometimes said `stalled` for 0.1 to 0.3 s and refused payments. From 1.2 s they did at nearly every height.

**Cause:** A disk counted as hung after 2 s for one write. But a write of the vote log has two fsyncs, and three when it extends the padding. Also, a block's time precedes the
writes of its proposer, so a proposal was often over 3 s old on arrival, and a quarter to a third of the heights failed their first round.

**Fix:** The threads of both logs report the end of each fsync of 100 ms or more, to the engine and to the watchdog. Only a single fsync of 2 s is a hang, so a hung disk is noticed as
soon as before. The estimate of a write may reach 4 s. A proposal may be older by the time that the propose timeout already allows for disks, which needs an own slow disk or `f + 1` claims.
The check of the block time against the clock allows for that delay too.

**Rejected:** Extending the padding outside a vote's write would only move the limit from 0.67 to 1 s per fsync. Reporting every fsync would wake the engine thread twice more per vote on a fast disk.

| Fsync on four validators | Seconds | Blocks | Failed rounds | Refused payments |
|---|---|---|---|---|
| 0.8 s | 45 | 18 | 0 | 0 of 436 |
| 1.2 s | 90 | 21 | 0 | 0 of 872 |
| 1.5 s | 90 | 17 | 0 | 0 of 874 |
| 1.9 s | 90 | 14 | 0 | 0 of 873 |

Each row is one run, which ignores the first 15 s (40 s in the last three). When disks turn slow at once, the first gaps still exceed the stall timeout, until the estimate has two writes.

**Test:** `write_is_overdue_only_if_a_single_fsync_of_its_log_is`, `proposal_that_waited_for_its_write_is_fresh_only_if_more_than_f_disks_are_slow`,
`validator_that_completes_each_slow_fsync_is_not_halted` and `slow_disks_account_for_a_negative_offset`.

**Cost:** While disks are that slow, a Byzantine proposer can backdate its block by up to 12 s more, though never below its parent, and a validator notices a stall with another cause up to 32 s late instead of 16 s.
