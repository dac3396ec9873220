# One slow disk stalled a quorum that needed it

**Found by:** A model tester, as a lead: four validators, one at 1.5 s per fsync and another down, committed nothing for 60 s.

**Symptom:** If the disk turned slow 3 or 20 s before the other validator was killed, the first commit came after 45 to 68 s. After that the slow validator's turns failed, and the
others reported a stall in over 80% of the samples. With both faults at once, only the second part showed, so the first script passed.

**Causes:**

1. A batch of the block log ended before each body that follows a commit. A lagging validator queues bodies and commits alternately, so its backlog drained at one height per fsync, and its votes waited behind it.
2. The timeouts allowed for the `f + 1`-th slowest disk, which every quorum includes. But with one validator down, every available quorum includes the slowest.

**Fix:** A batch continues while two or more commits are queued. The timeouts follow the slowest disk of the fastest quorum among the reachable validators, or among those that are not halted.

| 75 s after the kill, one run each | Blocks | Failed rounds | Longest gap | Samples `stalled` of about 740 |
|---|---|---|---|---|
| Before | 6 | 2 | 45 s | 649 |
| After | 39 | 1 | 20 s | 0 |

**Test:** `backlog_of_alternating_bodies_and_commits_takes_two_batches`, `one_slow_disk_extends_the_stall_timeout_if_each_available_quorum_includes_it` and `checks/reproductions/slow-disk-in-the-only-quorum-stalls-chain`.

**Cost:** A Byzantine validator without which no quorum is reachable can now claim a slow disk. It so delays the report of the stall that it causes by up to 32 s, and can backdate a block by up to 12 s more.

## What cannot be fixed

`stall_beside_slow_disks_is_reported_five_seconds_after_a_block_is_due` delivers only heartbeats that claim writes of 1.5 s. A healthy quorum with such disks and a proposer that withholds its block sends the same until
its nil prevotes are durable, which is at least 6.3 s after the block is due. A report after 5 s would therefore refuse submissions on a live chain. The same holds for
[peers that send only heartbeats](bug-hung-disks-noticed-when-block-is-due.md) before a block is due.

## Two promises that became weaker

The last release allowed no block to be over 3 s old, and added at most 16 s to the stall timeout, which `f` validators could not cause. A Byzantine validator that the only quorum needs can now exceed both.
`needed_validator_does_not_extend_the_clock_tolerance` and `needed_validator_delays_a_stall_report_by_at_most_16_seconds` are expected to fail.

An honest validator with that disk sends the same claim, and its chain has commit gaps of 20 s, so a limit of 16 s would refuse submissions on a live chain.

For the block time a fix was built and withdrawn. The voters kept the tolerance of 3 s, and a proposer set its block time ahead by two of its own write durations, less 1 or 2 s.
Its real wait varied from 4.1 to 8.6 s with its backlog, so a block still missed the tolerance: 15 to 23 blocks and 3 failed rounds in seven runs of the script, against 30 to 39 and 1 in four.
