# A cancel with too many former IDs, and a trailing cancel that came late

**Found by:** The author of [former IDs](former-ids.md), and a model tester of the clients.

| Symptom | Cause |
|---|---|
| A cancel that needed over 221 former IDs, or more than its size allowed, left its order open without any sign | The library omitted the others |
| `resolve_transaction` of a renaming removed a new order with the old ID, 25 s after a clock step | It released the trailing cancel, which removes whichever order has the ID. TypeScript also sent those that need no receipt |

**Fix:** A trailing cancel that waits for a receipt names its orders only by former IDs, which spare each later order. Its items cancel a fixed random ID. The omitted former IDs of a cancel join that list, and its window
is 120 s. As before, the submission returns when a node has accepted it.

| Rejected | Reason |
|---|---|
| Refuse to sign the cancel | The order stays open, also in the usual case in which the stated IDs reach it |
| Refuse the 222nd renaming | A cancel-all or a batch needs the IDs of many orders, and a process whose receipts go elsewhere could never sign again |
| Send the omitted IDs with the cancel | They would overtake its session, and outlive an aborted batch |
| Former IDs in every trailing cancel | Earlier readers could not decode those of programs that keep their IDs |

**Test:** `cancel_behind_many_renamings_reaches_each`, `trailing_cancel_of_a_late_receipt_spares_a_later_order`, the last tests of `former-ids.test.js`, and `checks/reproductions/resolution-cancels-reused-order-id`.

**Cost:** One fee for each further 221 IDs, and one commit more until such an order is removed. The renamings stay until a cancel of the caller has stated them, so a repeated cancel-all pays again.

## Eviction

A model tester also read that 8,192 unconfirmed renamings evicted the oldest, although an order has the old ID of the first one after an outage. The oldest 2,048 now stay beside the newest 4,096
(`eviction_keeps_the_first_and_the_last_renamings_of_an_outage`). Any bound on the memory loses some, unless signing fails at it, and then for good in a process whose receipts go elsewhere. `eviction_keeps_each_renaming` is the expected failure.
