# A restarted node reported a stall until the next block

**Found by** a model tester of the followers.

**Symptom.** On a healthy chain with 10 s blocks, a follower or validator that restarted between two blocks answered `ChainStalled` for 9.1 s.

**Cause.** A start had no time of the last commit, and both phase rules took that for a gap beyond the stall timeout. A restored snapshot of the newest block had the same effect.

**Fix.** While the tip is from the disk or a snapshot, the commit gap starts at the distance between its block time and the clock. Counting from the start would let a node that
restarts in a stall accept submissions, and so would a block time ahead of the clock that counted as zero. Such a tip neither shortens a follower's wait for its upstreams,
nor lets a validator complain about the next proposer.

**Test.** `restarted_validator_counts_the_stall_timeout_from_the_time_of_its_newest_block`, `started_follower_counts_the_stall_timeout_from_the_time_of_its_newest_block`,
and `checks/reproductions/restarted-node-stalled-until-next-block` (in commit `227e1090`).

**Cost.** None. The estimate includes the error of the clock, so a [follower](bug-wrong-clock-stalls-restarted-node.md) whose clock is wrong by seconds can still report a stall until its first commit.
