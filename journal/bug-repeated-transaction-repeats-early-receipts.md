# A forged body repeated a client's early receipt

**Found by:** A model tester's reading of the follower. A test of the RPC server reproduces it.

**Cause:** A follower executes a pushed body without validating it. A body that repeated one pending transaction queued a receipt for each repetition, which counts toward the backlog at which the connection is closed.

**Fix:** A subscriber gets one receipt per transaction and execution.

**Test:** `body_that_repeats_a_transaction_yields_one_early_receipt` gets three receipts without the fix.

**Cost:** None.
