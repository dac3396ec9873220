# A restart or a replay got an honest proposer skipped

**Found by:** A model tester of the peers, twice.

**Symptom:** After an ordinary restart of one of seven validators, the other one of its region got no turn for 10 s. One Byzantine validator that replayed old batches got four of six honest ones skipped in turn.

**Cause:** An origin suspends a relay when most of its group pull a batch, and each suspension was also a complaint. A pull proves nothing about the relay: a restarted peer pulls what it missed, and a replay makes peers forget what they had.

**Fix:** The complaint is deleted. A suspension now only moves that origin's batches to other relays.

**Test:** `replayed_batches_get_no_honest_proposer_skipped`. Before the fix, that run of `measure` ended with two honest validators skipped.

**Cost:** A withholding relay is avoided by each origin after its own miss, and keeps its turns as a proposer. In three layouts of 7 and 16 validators, `corrupting-relay` was still skipped, through its quarantine, with a p99 of 3.3 to 4.4 s before and after.

**Not chosen:** Counting only members that were reachable, and signed sequence numbers. Each removes one trigger, and a primary that serves only its backup would remain.
