# A failed replacement cost a program that waits for receipts its order

**Found** by a model tester of the exchange, in the first version of the [aliases](bug-replacement-chain.md).

**Causes.** A program that takes the lowest free ID gave nine orders the same alias, and the ninth was cancelled because the list was full. And after an aborted
`[cancel 1, replace 2 by 1]`, the ID 1 named both orders.

**Fix.** A full list drops its oldest element instead. An aborted batch gives no alias whose ID belongs to an order that it had cancelled.

**Cost.** A cancel misses its order if eight later failed replacements of other open orders with that same ID all overtake it. After such an aborted batch, a signer that did not
wait for it has one order more than it expects: the one whose cancel was undone is reached by the later links, and the other stays.

**Tests.** `failed_replacements_keep_their_orders_for_a_signer_that_reuses_the_new_id` and `aborted_batch_that_reuses_the_id_of_a_cancelled_order_can_be_repeated` in
`crates/exchange/tests/voiding.rs`.
