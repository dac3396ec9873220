# A quorum that is connected but cannot vote is noticed only when a block is due

**Found by:** A model developer, as the rest of [the bug at long intervals](bug-stall-noticed-late-at-longest-interval.md).

**Symptom:** At a block interval of 10 s, the disks of two of four validators hang just after a commit. The others accept submissions for about 12 s. The same holds if more than `f`
validators withhold their votes but send heartbeats, or if the clocks disagree. At intervals of up to 1 s, the stall timeout is at most 3 s.

**Cause:** Between two blocks no validator writes or votes, so the heartbeats are those of a healthy chain.

**Why it stays open:** Only a round shows that a quorum can finish one, and a round every 3 s would be a shorter block interval. A periodic fsync would cover the disks alone.

**Test:** `checks/known_issues/hung-disks-noticed-when-block-is-due`.

**Cost:** None, since nothing was changed.
