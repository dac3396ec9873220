# A proposer whose block commits only in a retry keeps its turns

**Found by:** A model reviewer of [the earlier suspension](bug-frozen-proposer-keeps-turns.md). The last release has it too.

**Symptom:** One of four validators ran `split-proposal`, and failed a round at each of its next 37 turns, for about 20 s. The p99 was 983 ms instead of 334.

**Cause:** Its round fails after a prevote quorum, so the retry proposes that block again with its original header. The record reads the failed rounds from the header, and so has none.
Only the validator that got the second block saw both proposals. It disconnected the proposer and prevoted nil in each later turn, and its one complaint was a minority.

**Fix:** A validator that quarantines a peer for two proposals sends both to all others, which do the same. It also compares each proposal with the signer's last ones, since the second can arrive after the commit.
Evidence above two windows is ignored, because a receiver in a later epoch would take it for a forgery of the sender.

**What failed:** With only the admitted proposals compared, the proposer kept its turns in 2 of 12 seeds. Now it keeps none in 24. Seed 3 fails 3 rounds instead of 31, as do four real processes.

**Rejected:** A suspension for the round of the certificate. Byzantine voters alone can fail a round after its prevotes, and could so get any honest proposer skipped.

**Test:** `proposer_whose_blocks_commit_only_in_a_retry_is_skipped`, `split_proposer_that_fails_no_round_is_skipped` and `checks/reproductions/split-proposer-fails-rounds-without-suspension`.

**Cost:** A new message within version 6 of the validator messages, sent once per validator and quarantine to each peer. With `quarantine_duration = "0s"` it is not sent.
