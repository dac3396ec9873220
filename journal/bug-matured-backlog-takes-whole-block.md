# One current transaction gives its signer's matured backlog the whole block

**Found by** a model tester of the fix for [an overtaken post-dated payment](bug-payment-overtakes-matured-one.md), of which it is a regression. It needs no fault.

**Symptom.** One account schedules 15,000 batches, and sends one transfer when they mature. Of the 5,400 payments that others had scheduled through another validator, with a window of 10 s, 2,000 expired.

**Cause.** The matured predecessors of a queued entry take part in the round robin, whose shares grow until the block is full. All other matured entries get only what that leaves.

**Fix.** [Client sessions](client-sessions-chain.md) keep the order, so matured transactions take no part in the round robin. The same load then confirmed 5,400 of 5,400 payments in one block, with either transaction version.

**Test.** `current_transaction_gives_the_matured_backlog_of_its_signer_no_priority`.
