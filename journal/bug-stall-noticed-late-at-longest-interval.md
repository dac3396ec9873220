# A stall was noticed only when a block was due

**Found by:** A model's comparison of the guarantees with those of the last release.

**Symptom:** At a block interval of 10 s, a node stayed `active` until the next block was due if too many validators had halted or had lost their vote logs. A
follower whose upstream was paused stayed so for 5 s.

**Cause:** [Halted peers](bug-stall-noticed-late-at-long-interval.md) counted toward the quorum until a block was due, and those below a vote bound always did. A
follower kept the last phase of an upstream until the connection timed out.

**Fix:** A heartbeat also says that its sender is rolled back or below its vote bound. From 1 s after a commit, such a validator counts toward no quorum until it votes. An upstream
that sends no byte for 2 s counts as `stalled`. [Faults that no heartbeat shows](bug-hung-disks-noticed-when-block-is-due.md) remain.

**Test:** `crates/engine/tests/signing_guard/stalls.rs`, and `silence_is_reported_only_while_no_byte_arrives` in `crates/follower/src/wire.rs`.

**Cost:** At long intervals, a follower refuses submissions while its only upstream is silent for more than 2 s, as it does at short ones.
