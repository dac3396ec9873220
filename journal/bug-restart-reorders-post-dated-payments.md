# A restart of another validator reorders two post-dated payments

**Open.**

**Found by** a model tester of the core.

**Symptom.** A signer sends two post-dated payments to one validator, and another validator restarts in between. If that one proposes when they become valid,
it proposes the second alone. In three runs, the first payment of 9 or 10 of 40 payers then failed with `insufficient_balance`.

**Cause.** A batch whose transactions are over 4 s before their `valid_from` counts as settled, and leaves its origin's history after 4 s. A restarted validator
therefore never gets it, and gossip names no predecessor of a transaction.

**Options,** all rejected by analysis and not built:

- Keeping such batches unsettled makes a restarted validator pull up to two minutes of each origin's gossip before it proposes any of it, and it discards waiting batches after 4 s.
- Publishing each one again 4 s before its `valid_from` sends up to 320 MiB at once, ahead of the origin's current transactions and without credit.
- Publishing them again for a peer that reconnects lets a faulty peer cause that upload at will.

A fix needs a predecessor per transaction in the gossip format, and a pull for it.

**Test.** `checks/reproductions/restart-reorders-post-dated-payments`.

**Resolution.** A proposer that lacks the first payment of a client session cannot include the second. The script signs in a session, compares indexes as well as heights, and passes. See [the ports](session-ports.md).
