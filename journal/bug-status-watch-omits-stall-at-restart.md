# `status --watch` omitted a stall in which its endpoints restarted

**Found by:** A model tester of the manual, on the unchanged programs.

**Symptom:** All validators were killed for 4 s. Four of six such outages were not counted.

**Cause:** The gaps came from the answering node's timelines, which start at its restart.

**Fix:** If the timelines do not reach back to the previous line, the command bisects those heights by their verified block times.

**What did not work:** The time between the two lines is no bound: with a long `--interval`, or after a failover to a restarted node, it shows a stall on a healthy chain.

**Test:** `watch_counts_a_stall_during_which_every_endpoint_restarts`.

**Cost:** A few header reads after a restart.
