# `ValidatorNotVoting` fired after a restart at a halt height

**Found by:** A model tester, as a lead; a model developer reproduced it.

**Symptom:** A minute after its restart at the halt height, a validator was reported to follow the chain and sign nothing.

**Cause:** `jonquil_last_vote_height` counts from the start of the process, and the rule did not ask whether there was a block to vote for.

**Fix:** The rule also requires that the height has risen in the last minute. `NodeNotReady` reports a halt or a stall.

**Test:** None in CI, which has no Prometheus. In one run of Prometheus with both rules, only the old one fired for such a validator, and both for a synthetic series with a rising height and no vote.

**Cost:** The alert comes a minute later for a node whose scrape failed a minute before. `jonquil_block_time_seconds` and `jonquil_certificate_signers` remain 0 until the first commit after a start. No alert uses them.
