# A chain of replacements that ended with a cancel left an order open

**Found** by a model tester of the exchange. The order then filled.

**Causes.** An aborted batch undid the cancel of a voided replacement. And a failed replacement left its order under the old ID, which no later link names.

| Option | Verdict |
|---|---|
| A failed replacement cancels its order | Breaks the promise that the order keeps its position |
| It renames the order | A program that sees the failure and cancels the old ID would leave the order open |
| An alias record in the cancel log | Every cancel of a filled order would read the signer's whole log |
| An alias that the reuse of its ID deletes | The reuse can overtake the cancel, which then misses the order |
| An alias that stays after a reuse | A program that takes the next free ID would cancel an order that it wants |
| **An alias for a range of `valid_from`** | Exact in both cases, with one lookup |

**Fix.** Rules version 3 has the [aliases](../docs/exchange.md#aliases-and-former-ids). After a rollback, each item of the batch is treated as failed, so a voided
replacement cancels again. An order has one alias, which its queue entry names and which is deleted with it. That bounds the state by the number of orders, and
the reserve of 125% bounds it further. Above that the order is cancelled, as for an evicted page: an open order is the worse error.

A cancel inside an aborted batch still removes no resting order. Its receipt says so, and doing otherwise would end the atomicity of `all_or_nothing`.

**Cost.** One more lookup for a place or a cancel, and a few for a replacement.

**Tests.** `chain_with_failed_links_leaves_no_order_in_any_execution_order` and `chains_that_share_ids_leave_no_order_in_any_execution_order` in
`crates/exchange/tests/voiding.rs` try every order and every combination of failures. The reference model runs each case under both rules, and
`results_of_rules_version_2_are_pinned` has a digest that was computed before the change.

**Superseded in part.** [Rules version 4](bug-cancel-misses-aliased-order.md) gives an order one alias for each signer, and lets a cancel-all match them.
