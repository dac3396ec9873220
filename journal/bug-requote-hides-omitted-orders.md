# A requote hid orders from a trailing cancel

**Found by:** A model tester of cancels.

**Symptom:** After 240 refused renamings, a maker pipelined a cancel-all of the new IDs and new bids with those IDs. 19 old bids stayed open, and every receipt was a success.

**Cause:** The cancel-all [omitted](bug-omitted-former-ids.md) 19 former IDs, and their trailing cancel waited for its receipt. The new bids executed first and stated those renamings. That raised the `valid_from` of the old orders, so the trailing cancel spared them.

**Fix:** Once a cancel has omitted a renaming, an order that takes its new ID does not state it, also in the same batch.

**Test:** `requote_hides_no_order_from_the_trailing_cancel`, and `checks/reproductions/requote-hides-orders-from-trailing-cancel` for both libraries.

**Cost:** If that cancel and that order both fail to execute, only the old ID reaches the old order, as after a full transaction.
