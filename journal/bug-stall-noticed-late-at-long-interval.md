# A stall is noticed late at a long block interval

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `stall-noticed-late-at-long-interval`
reproduces it.

**Symptom:** At an interval of 3 s, two of four validators halted but stayed connected. A validator and its follower accepted payments for 12 s; the
guarantees say about 3 s. A partition of the validators was noticed in 0.6 s, and a paused upstream in 4.8 s.

**Cause:** While a quorum is reachable, only `compute_stall_timeout` detects a stall, and it is four intervals.

**Possible fix, not tried:** Count from the time at which the next block is due, and let heartbeats say that a validator has halted. No timeout can be
below one interval.
