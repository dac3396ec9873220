# A proposer whose block commits only in a retry keeps its turns

**Found by:** A model reviewer of [the earlier suspension](bug-frozen-proposer-keeps-turns.md). The last release has it too.

**Symptom:** One of four validators ran `split-proposal`, and failed a round at each of its next 37 turns, for about 20 s. The p99 was 983 ms instead of 334.

**Cause:** Its round fails after a prevote quorum, so the retry proposes that block again with its original header. The record reads the failed rounds from the header, and so has none.
Why the complaints take 37 turns to skip it was not traced.

**Open; no fix was tried.** A later block includes that height's certificate, whose round shows the failure. But Byzantine voters alone can fail a round after its prevotes, so a suspension for it would let them
get any honest proposer skipped. Passing two conflicting proposals on to all validators, as two conflicting votes are, would give each of them proof for a complaint.

**Test:** `proposer_whose_blocks_commit_only_in_a_retry_is_skipped`, which is expected to fail.
