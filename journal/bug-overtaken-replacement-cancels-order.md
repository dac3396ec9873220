# Two replacements removed an order that nobody had cancelled

**Found by:** The test of all orderings in [constant-order-id.md](constant-order-id.md), which a model wrote.

**Symptom:** Outside one session, a replacement failed, and an earlier one of the same order then executed. The order was cancelled, and the earlier one had a `success`.

**Cause:** Each replacement voids the earlier ones, and a voided one cancels its old order. A new ID needs that, because the cancel of that ID has missed the order.

**Fix:** From rules version 6 on, a voided replacement that keeps its ID fails and changes nothing. Whatever has voided it has named the same order, so that order is still open only if its receipt said so.
It also leaves the order's alias, which a later replacement may have set.

**Rejected:** Letting a failed replacement void nothing. One that has overtaken its place fails too, and the outdated price would then rest.

**Tests:** `order_outlasts_a_replacement_that_executes_after_a_later_failed_one`. The test of all 326 orderings now requires the order to survive each one without the cancel.

**Cost:** Such a replacement aborts its `all_or_nothing` batch. One with a new ID still cancels its old order: the cancel log does not say whether the chain of IDs has ended.
