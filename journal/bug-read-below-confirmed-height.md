# A read that failed over ignored a confirmation

**Found by:** A model tester of the clients, on the unchanged programs.

**Symptom:** A read that began before a confirmation failed over after it to a lagging node, and returned a state without the payment.

**Cause:** The minimum height was taken once per read.

**Fix:** Each call to a node takes it anew. A call that is already sent keeps its height: on a busy client with a long round trip, no answer would
otherwise be new enough.

**Test:** `a_read_that_fails_over_requires_the_height_that_was_verified_meanwhile` in `crates/rpc/tests/end_to_end/negative_outcomes.rs`.

**Cost:** None.
