# The cancel of a new ID missed a post-dated order

**Found by:** A model tester of the clients, with one process and a correct clock.

**Symptom:** A post-dated order opened. Within 5 s its replacement with a new ID failed or was refused, and the cancel of that ID left it open.

**Cause:** A default `valid_from` is 5 s old, so the order was the later one. It got no alias, and the bound of the former ID covered only orders that were ahead after a clock step.

**Fix:** The bound also covers the post-dated orders of the process that have become valid. One that has not is a later order, and stays unnamed.

**Test:** `renaming_reaches_a_post_dated_order_that_has_just_opened`, `former-ids.test.js`, and `checks/reproductions/scheduled-order-survives-cancel-of-new-id`.

**Cost:** For at most those 5 s, a further order with the old ID is [refused](bug-renamings-at-clock-steps.md) at its signing. So that this spares ordinary programs, a successful receipt now always ends its renaming.
