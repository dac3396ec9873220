# A cancel or a cancel-all missed an aliased order

**Found by** a model developer of the scripts for open bugs, from a reading of the code. `checks/reproductions/cancel-misses-aliased-order` (in commit `227e1090`) shows the first two causes.

**Symptom.** After a failed replacement of bid 1 by 20, the bid filled although its chain had ended.

**Causes.**

1. An ID kept the [aliases](bug-replacement-chain.md) of only eight orders, so eight later failed replacements could evict the one that a cancel needed.
2. A cancel-all compared `from_order_id` with order IDs only.
3. An order had one alias, so the failed replacement of a second signer overwrote that of the first.
4. A cancel that spared an order, because its batch went on to replace it, left the alias in place. The order then kept that dead alias instead of following
   the replacement's chain. Random programs with batches found this: 28 of 300,000 left an order open, and none of 600,000 after the fix.

**Fix.** Rules version 4:

1. The key of an alias includes the `valid_from` of the failed replacement, in descending order. One seek finds the alias that applies, however many there are.
   Cancelling the order of an evicted alias lost, because a program that always takes the lowest free ID would lose orders.
2. A cancel-all walks the signer's aliases together with the order IDs, under the same work limits, so `nextOrderId` continues both.
3. An order has one alias for each of up to four signers. A fifth cancels it, like any alias that cannot be stored. Without a bound, one fill could delete any number of entries.
4. Sparing an order deletes its alias.

The lists of version 3 stay readable and need no migration.

**Cost.** A place, a cancel and a replacement seek instead of looking up one key. With `execution_speed --account-count 500000 --requote-count 20` on a loaded machine, three
alternating runs took 25.5 to 28.0 ms a block in the application, against 24.2 to 29.3 ms before. A fill deletes up to four aliases instead of one; a sweep over such orders was not timed.
A program that keeps an order after a failed replacement must not include the new ID in a cancel-all.

**Tests.** `crates/exchange/tests/aliases.rs`, and `interleaved_chains_that_end_with_a_cancel_all_leave_no_order` and `interleaved_chains_in_batches_leave_no_order` in
`crates/exchange/tests/voiding.rs`. `results_of_rules_version_3_are_pinned` has a digest that was computed before the change.
