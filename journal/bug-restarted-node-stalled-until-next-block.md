# A restarted node reports a stall until the next block

**Found by** a model tester of the followers. **It is still open.**

**Symptom.** On a healthy chain with 10 s blocks, a follower or validator that restarted between two blocks answered `ChainStalled` for 9.1 s.

**Cause, by reading.** A start has no time of the last commit (`crates/engine/src/pipeline/mod.rs`), and both phase rules take that for a gap beyond the stall timeout.

**Possible fix, not tried.** Derive that time from the newest block's time. Counting from the start instead would let a node that restarts in a stall accept submissions.

**Test.** `checks/known_issues/restarted-node-stalled-until-next-block`.

**Cost.** None, since nothing was changed.
