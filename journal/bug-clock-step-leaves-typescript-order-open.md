# A TypeScript cancel missed an order after a step of the clock

**Found by:** A model tester of the connectors, from a recorded limit.

**Symptom:** An order was signed with a clock 13 s ahead. After the correction, a cancel-all was confirmed at once, and the order rested 8 s later.

**Cause:** A cancel voids only orders with a lower `validFrom`, and this client had no trailing cancels.

**Fix:** `trailing-cancels.ts` keeps the orders of the last 125 s, at most 131,072. `validFrom` otherwise increases within a process, so an order at or above that of a later cancel was signed ahead.
Each submission of that cancel takes along a version 1 cancel of those IDs, valid from after the last of them. It is signed at the submission, so a slow or failing wallet does not delay the send of the caller's cancel.

**Tests:** `typescript/test/unit/trailing-cancels.test.js`.

**Cost:** One fee after such a step, and one record per order.

**Remains:** Unlike Rust, it ignores an order whose explicit `validFrom` the caller has derived from the wrong clock.
