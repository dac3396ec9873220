# A successful atomic cancel-all left the old order open

**Found by:** A model tester of the leading cancels, in their second fix.

**Symptom:** A replacement of 1 by 2 was refused. `all_or_nothing [cancel_all from 2, place 3]` then succeeded with orders 1 and 3 open. At `e1ff64c6` Rust removed order 1.

**Cause:** That fix gave no such batch a leading cancel, because a cancel of the missing ID aborts it. A cancel-all does not.

**Fix:** A cancel-all of such a batch that reaches only the new ID gets one, in Rust and TypeScript.

**Test:** `atomic_cancel_all_that_reaches_only_the_new_id_gets_a_leading_cancel`, and `typescript/test/unit/leading-cancels.test.js`.

**Cost:** If another item aborts the batch, the old order is gone all the same. An open order can fill, which is worse.

**Superseded** by [former IDs](former-ids.md), whose model replaces the unit tests above. An aborted batch now keeps the old order.
