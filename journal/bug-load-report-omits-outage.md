# The report of `load` omitted an outage of all polled nodes

**Found by:** A model tester of the manual, on the unchanged programs.

**Symptom:** All validators were stopped for over 6 s. The longest commit gap of the report was 50 ms.

**Cause:** A gap needed the timelines of two adjacent heights, and a restart discards those since the last poll. The final gap ended at the last answered poll.

**Fix:** After a restart, the interval across heights that no node has reported is one gap. The final gap ends at the last poll, answered or not.

**Test:** `an_outage_of_all_polled_nodes_is_a_commit_gap`.

**Cost:** Such a gap is an upper bound: it includes the blocks of up to one poll interval, and those of nodes that were not polled.
