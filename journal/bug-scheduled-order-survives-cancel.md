# The cancel of a new ID misses a post-dated order

**Found by:** A model tester of the clients, with one process and a correct clock.

**Symptom:** A post-dated order opens. Within 5 s its replacement with a new ID fails or is refused, and the cancel of that ID leaves it open. The same follows a post-dated replacement that fails. The previous release has the bug too. A cancel of both IDs removes the order.

**Cause:** A default `valid_from` is 5 s old, so a transaction that is signed after a receipt can be earlier than the transaction of that receipt. The order then gets no alias, and no former ID names it.

**Open.** Two fixes were implemented, and both are reverted. Model testers of cancels found the bugs below. The scripts of regressions are in `checks/reproductions`, and pass without either fix.

## First attempt: a bound in the future

The bound of a former ID covered the post-dated orders that were valid by the local clock, and so lay up to 5 s after the default `valid_from`. Each later order with the old ID was below it too.

| Script | Effect |
|---|---|
| `batch-reuse-after-scheduled-order-is-cancelled` | Regression: the cancel removed a newer order with the old ID |
| `scheduled-order-makes-signing-fail` | Regression: `OrderIdInUse` although the program had every receipt |
| `scheduled-replacement-survives-cancel-of-new-id` | Not fixed: a post-dated replacement was not covered |
| `slow-clock-cancel-misses-scheduled-order` | Not fixed: the order opened before the local clock called it valid |

## Second attempt: a Lamport clock

The review of those bugs suggested it. A signer's default `valid_from` was above that of each of its confirmed post-dated transactions that named an order. The original script and those four passed.
But the chain, the sessions and the key's other processes all take `valid_from` + 5 s as the time of signing, and the rule advanced it by up to 5 s for every operation.

| Script | Regression |
|---|---|
| `scheduled-order-defeats-dead-mans-switch` | An order that was signed before the deadline rested after the switch had fired |
| `scheduled-order-splits-default-session` | The jump counted as the age of an unsubmitted session. Two transactions got different sessions, and a cancel-all removed the later order |
| `scheduled-order-voids-later-orders-of-other-process` | A cancel-all voided another process's later order, an order escaped its cancel-all, and its renewal of a deadline had no effect |

These affect programs that give no order a new ID, so they are worse than the original bug. Advancing only the transactions that name the order does not suffice, because their successors in the session must follow them.

## Not tried

A fix must change no window, and name no later order.

- A former ID that names one exact `valid_from`, taken from a verified receipt, instead of all below a bound. That changes the payload and the execution rules, and a repricing changes the value.
- An alias for any order that rests when its replacement fails, whatever its `valid_from`. That changes the execution rules, does not cover a refused replacement, and lets a delayed replacement alias a later order.

**Test:** `cancel_by_the_new_id_of_a_post_dated_order_removes_it` is an expected failure. So are `scheduled-order-survives-cancel-of-new-id` and the two scripts marked "Not fixed", in `checks/known_issues`. `confirmed_post_dated_order_does_not_advance_the_default_window` and `former-ids.test.js` check that a receipt does not advance the default window.
