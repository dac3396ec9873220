# A repeated `load` reused the IDs of open orders

**Found by:** A model tester of the manual, who ran `jonquil load` twice on one chain.

**Symptom:** 135 of 6,000 transactions of the second run failed with `DuplicateOrderId`.

**Cause:** The order IDs depend only on the seed and the options, and the last quotes and resting orders of a run stay open.

**Fix:** The signer adds one offset to every order ID of the built-in workload. It derives from the start time, and not from a random value, because all shards of a run share that,
and one may cancel the order of another. A trace keeps the IDs that its author chose.

**Rejected:** Cancelling all orders at the start needs a transaction for each of 20,000 traders, which would change the measured load.

**Test:** `repeated_run_reuses_no_order_id`.

**Cost:** The open orders of earlier runs add up in the books.
