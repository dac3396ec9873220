# Scheduled payments got a restarted validator skipped

**Found by:** A model tester, with 1,200 post-dated payments and one restart, or one added validator.

**Symptom:** That validator had no turn from 1 s after the first maturity until the end of the run.

**Cause:** A transaction that is post-dated by over 4 s is gossiped once, and no later batch makes a peer pull it. The complaints assumed that a proposer has whatever arrived at the observer.

**Fix:** An omission does not count if the transaction is over 3 s older than the block, and arrived before the proposer had been reachable for 2 s in this epoch.

**Rejected:** Excusing everything from before the connection, since a censor could reconnect before each turn. Excusing all post-dated transactions would let it omit those for free.

**Test:** `proposer_that_has_reconnected_is_excused_only_for_old_gossip` and `checks/reproductions/scheduled-payments-get-restarted-proposer-skipped`.

**Cost:** A censor that reconnects is excused for the post-dated transactions that were pending by then.
