# A transaction with a used nonce got its signer's later payments refused

**Found by** a model tester of the fix for [signer order](bug-reorder-at-failover-in-overload.md), which caused it: after a lost reply, 20 of 20 payments got `PredecessorMissing`.

**Cause.** The transaction remained a predecessor until its window ended, although it could never execute.

**Fix.** That of the [unpaid predecessor](bug-unpaid-predecessor-refuses-requotes.md), which also names the tests and the cost.

**Test.** `checks/reproductions/used-nonce-predecessor-blocks-signer`.

**Cost.** That of the unpaid predecessor.
