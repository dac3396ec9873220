# An order that executes and fails ends a renaming

**Found by:** A model tester of the leading cancels. `e1ff64c6` has it too.

**Symptom:** A replacement of 1 by 2 is refused, and a later order with ID 1 or 2 is confirmed as a failure. The cancel of 2 gets no leading cancel, and order 1 stays open, in every library.

**Cause:** A session takes the confirmation of an order for a reuse of its ID, and reads no receipt.

**Fix:** [Former IDs](former-ids.md) replace leading cancels. The chain ends the renaming, and only when that order succeeds.

**Test:** `only_a_successful_order_ends_a_former_id`, the model of that design, and `checks/reproductions/failed-order-drops-leading-cancel`.
