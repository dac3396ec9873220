# An order that executes and fails ends a renaming

**Found by:** A model tester of the leading cancels. `e1ff64c6` has it too.

**Symptom:** A replacement of 1 by 2 is refused, and a later order with ID 1 or 2 is confirmed as a failure. The cancel of 2 gets no leading cancel, and order 1 stays open, in every library.

**Cause:** A session takes the confirmation of an order for a reuse of its ID, and reads no receipt.

**Status:** Open, and no fix was tried. It needs the receipt in the session, as the trailing cancel of a failed batch does.

**Test:** `checks/known_issues/failed-order-drops-leading-cancel`.
