# A trailing cancel removed an order that a failed transaction had kept

**Found by:** A model tester of the leading cancels.

**Symptom:** A process repriced order 1 with a fast clock, which was then corrected. A replacement of 1 by 2 failed for its quantity, or an `all_or_nothing` batch with a cancel of 1 aborted. The library removed order 1.

**Cause:** The trailing cancel was signed and sent with the caller's transaction, whatever became of that.

**Fix:** Only a cancel that cannot abort still takes its trailing cancel along. A renaming and an `all_or_nothing` batch get theirs from the verified receipt, for each item that has succeeded or has `order_not_found`:
in both cases the caller has been told that no such order is open. A cancel also trails the orders of its [former IDs](former-ids.md). Rust, Python, TypeScript and the command line have the same rule.

**Rejected:** No trailing cancel after any failure. The usual failure is `order_not_found` for an order that is still ahead, which would then open with nobody to cancel it.

**Test:** `clock_steps.rs` of the [model](former-ids.md#check), `trailing_cancel_follows_a_renaming_only_if_that_has_not_kept_the_order`, and `checks/reproductions/trailing-cancel-removes-kept-order`.

**Cost:** Such a trailing cancel leaves one commit later, and not at all if the process exits before the receipt. The command line prints one in advance for that case.
