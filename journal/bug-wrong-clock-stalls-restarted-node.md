# A restarted validator with a wrong clock reported a stall

**Found by:** A model's review of [an earlier fix](bug-restarted-node-stalled-until-next-block.md).

**Symptom:** With 10 s blocks and a clock 15 s ahead, a restarted validator answered `ChainStalled` until its first commit.

**Cause:** It estimated the age of its stored tip once, at the start, by its own clock.

**Fix:** It now computes that age on each use, by the median of the reachable validators' clocks. The first delay probes give it that one round trip after it connects.

**Test:** `restarted_validator_with_a_fast_clock_reports_no_stall_of_a_healthy_chain`. Its peers now answer those probes, and it also checks that a true stall stays visible.

**Cost:** None.

## On a follower

It has no quorum of clocks. A healthy chain with a clock that is 3 s ahead, and a chain that has stalled for 3 s behind an upstream that falsely claims to be active, give it the same inputs. This was first taken as a proof that no fix exists.
But such an upstream can already hide a stall from a running follower for longer, by delaying its blocks by 8 s or by claiming slow disks. An honest upstream reports the stall itself.

**Fix:** While the tip is from the disk or a snapshot, and no upstream reports a stall, the stall timeout runs from the load of that tip. The limit of 8 s more by the local clock remains.

**Test:** `restarted_follower_with_a_fast_clock_reports_no_stall_of_a_healthy_chain` was an expected failure. `started_follower_counts_the_stall_timeout_from_the_time_of_its_newest_block` expected the opposite for the same inputs.
It now expects a stall if one of two upstreams reports it, if the tip is 10 s old, and after the timeout.

**Cost:** If every connected upstream lies, a follower that starts in the first 8 s of a stall accepts submissions for one stall timeout.
