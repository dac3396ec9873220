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
