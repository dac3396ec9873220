# Slow disks made validators report a stall

**Found by** a model tester of [the disk probe](bug-hung-disks-noticed-when-block-is-due.md).

**Symptom.** Every fsync of all four validators took 150 to 200 ms, at block intervals of 1.1 to 5 s. In five runs, 9 to 61 of 444 samples were `stalled`, against 0 to 13 without the probe.
At 120 ms neither had any, and at 300 ms the probe had fewer, 60 against 233.

**Wrong guess.** We blamed the probe, behind whose write a vote can wait. Two fixes were proposed and not built: start no probe when a block is due, or delete the probe and
notice hung disks only 2 s after the next block is due. The figures above already refute both, since the stalls also occur without the probe. So do the rows at 80 ms below, where none runs.

**Cause.** Counting failed rounds showed it. A proposal is fsynced before it is sent, and the propose timeout of 300 ms made no allowance for that. Each failed round cost more fsyncs and
added only 100 ms, so the chain really stopped for up to 29 s.

## Options

1. Add three write durations of the own disk to the propose timeout. A proposal may wait for a write in progress, its parent's commit and its own write.
2. Also report that duration in heartbeats, use the `f + 1`-th longest, and add eight durations to the stall timeout.

Four validators on a shared machine, with `fsync` delayed by `LD_PRELOAD`. Each cell is one run of 45 s that begins 3 s after the delay: `stalled` samples of 442, and failed rounds.

| Block interval, fsync | Before | Option 1 | Option 2 |
|---|---|---|---|
| 80 ms, 170 ms | 0, 0 | 0, 0 | 0, 0 |
| 80 ms, 300 ms | 37, 2 | 13, 0 | 0, 0 |
| 80 ms, 500 ms | 248, 8 | 49, 1 | 0, 1 |
| 1.1 s, 200 ms | 27, 3 | 0, 0 | 0, 0 |
| 3 s, 170 ms | 3, 1 | 0, 0 | 0, 0 |
| 3 s, 300 ms | 211, 16 | 6, 0 | 0, 0 |
| 3 s, 500 ms | 372, 15 | 25, 0 | 0, 0 |
| 3 s, 300 ms on two of four | 18, 7 | 25, 7 | 0, 0 |

Option 1 removes the failed rounds when all disks are slow. It does nothing for the last row, because the two fast validators prevote nil. Its other samples probably come from the first
slow block, which is late by all of its writes at once. We chose option 2. Its two parts were not measured separately.

**Why the claims are safe.** They change only timeouts. One of the `f + 1` longest is honest, so Byzantine validators cannot raise the value above that of an honest disk, and it is capped at 2 s.
A write counts only if two ticks of 50 ms see it, and the median of three ignores one slow write, so healthy disks change nothing.

**Hung disks.** A longer stall timeout would hide disks that are first slow and then hang. So a write that is pending for 2 s now withdraws its validator from the quorum at every block interval.
Two hung disks of four were noticed after 2.3 s at an interval of 10 s, and after 2.8 s at 1 s.

**Limits.** With slow disks, withheld votes and wrong clocks are noticed eight write durations later.

**Consecutive writes.** At 800 ms per fsync, stalls recurred: one timer covered a vote's wait for the block log and the vote log, and the sum passed for a hung disk. Each log now has its own timer.
One run on a shared machine then refused 0 of 437 payments, with 11 blocks and 3 failed rounds in 45 s.

**Followers.** Believing any `active` upstream would let a hung one hide a stall. Instead an upstream sends its disk delay with each heartbeat. The claim is unverified, so it is capped at 16 s,
and ignored while any upstream says `stalled`. A follower relays 7/8 of it, so that a cycle of followers cannot sustain it.

**Tests.** `validator_with_a_slow_disk_waits_longer_for_a_proposal`, `only_more_than_f_slow_disks_extend_the_stall_timeout_and_hung_ones_end_it` and `checks/reproductions/disk-probe-slows-votes`.
The simulator seeds 7,100,000 to 7,109,999 passed with 4 to 7 validators. Two of its Byzantine behaviours claim the longest duration.
