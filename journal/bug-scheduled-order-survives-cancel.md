# The cancel of a new ID missed a post-dated order

**Found by:** A model tester of the clients, with one process and a correct clock.

**Symptom:** A post-dated order opened. Within 5 s its replacement with a new ID failed or was refused, and the cancel of that ID left it open.

**Cause:** A default `valid_from` is 5 s old, so a transaction that was signed after a receipt could be earlier than the transaction of that receipt. The order then got no alias, and no former ID named it.

**First fix, reverted:** The bound of a former ID covered the post-dated orders that were valid by the local clock, and so lay up to 5 s in the future. A model tester of cancels found four bugs, each now a script in `checks/reproductions`:

| Script | Effect |
|---|---|
| `batch-reuse-after-scheduled-order-is-cancelled` | The bound named a newer order with the old ID |
| `scheduled-order-makes-signing-fail` | `OrderIdInUse` although the program had every receipt |
| `scheduled-replacement-survives-cancel-of-new-id` | A post-dated replacement was not covered |
| `slow-clock-cancel-misses-scheduled-order` | The order opened before the local clock called it valid |

**Fix:** The rule of a Lamport clock. A signer's default `valid_from` is above that of each of its confirmed post-dated transactions that names an order. `TransactionSigner::reserve_lifetime` and `applyMinValidFrom` apply it, and renamings need no special case.

- A block has reached that time, so the rule delays nothing. A lagging node judges the lead by its clock.
- `expires_at` still follows the local clock. If that is not above the new `valid_from`, the window had ended already, and gets 1 µs.
- Later defaults count on from it, so session positions ascend. Payments share the session and follow it too, but the receipt of a payment raises nothing.
- The minimum ends once the clock passes it, so it does not hide a later step of the clock. Other signers and explicit windows are unchanged.
- The command line cannot post-date, and its state file orders its commands, so it is unchanged.

**Test:** `default_window_follows_a_confirmed_post_dated_order_of_its_signer`, `former-ids.test.js`, and the five scripts.

**Cost:** For at most 5 s the signer is ahead of its other processes and of `reserve_window`, as with a fast clock: their cancels void none of its pending orders, and its cancels void theirs. A cancel still removes every resting order.
Without a receipt the rule does nothing. So an unconfirmed renaming with an explicit `valid_from` in the last 5 s still gets a reuse of its old ID [refused](bug-renamings-at-clock-steps.md), also with a correct clock.
