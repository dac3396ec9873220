# One current transaction gives its signer's matured backlog the whole block

**Found by** a model tester of the fix for [an overtaken post-dated payment](bug-payment-overtakes-matured-one.md), of which it is a regression. It needs no fault, and **is still open**.

**Symptom.** One account schedules 15,000 batches, and sends one transfer when they mature. Of the 5,400 payments that others had scheduled through another validator, with a window of 10 s, 2,000 expired.

**Cause.** The matured predecessors of a queued entry take part in the round robin, whose shares grow until the block is full. All other matured entries get only what that leaves.

**Why the earlier fix stays.** Without it a wrong payment executes, whereas these expiries are reported correctly.

**Possible fix, not tried.** Limit matured predecessors to one share of the round robin. Give them the rest in `add_matured`, and then resume the queues whose predecessors are all selected.

**Test.** `checks/known_issues/matured-backlog-takes-whole-block`.
