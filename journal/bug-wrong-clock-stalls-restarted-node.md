# A restarted validator with a wrong clock reported a stall

**Found by:** A model's review of [an earlier fix](bug-restarted-node-stalled-until-next-block.md).

**Symptom:** With 10 s blocks and a clock 15 s ahead, a restarted validator answered `ChainStalled` until its first commit.

**Cause:** It estimated the age of its stored tip once, at the start, by its own clock.

**Fix:** It now computes that age on each use, by the median of the reachable validators' clocks. The first delay probes give it that one round trip after it connects.

**Test:** `restarted_validator_with_a_fast_clock_reports_no_stall_of_a_healthy_chain`. Its peers now answer those probes, and it also checks that a true stall stays visible.

**Cost:** None.

**Still open on a follower.** It has no quorum of clocks, and its only upstream may be faulty. A healthy chain with a clock that is 3 s ahead, and a chain that has stalled for 3 s behind an upstream that claims to be active,
give it the same inputs. It refuses submissions in both, for at most one block interval in the first.
