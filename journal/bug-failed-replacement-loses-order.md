# A failed replacement cost a program that waits for receipts its order

**Found** by a model tester of the exchange, in the first version of the [aliases](bug-replacement-chain.md).

**Causes.** A program that takes the lowest free ID gave nine orders the same alias, and the ninth was cancelled because the list was full. And after an aborted
`[cancel 1, replace 2 by 1]`, the ID 1 named both orders.

**Fix.** A full list drops its oldest element instead. A cancel spares an aliased order that its batch goes on to replace, so the aborted batch can be repeated.

**With new IDs.** After that abort, `replace 1 by 3; cancel 3` also removes order 2. A signer that did not wait for the receipt sends the same bytes, and must be left with no order.
Giving no alias in that case was tried: a second model tester then showed an order that filled after the confirmed cancel of its chain. An open order is the worse error.

No rule can satisfy both. Execution sees only the signed bytes and their order, and those are equal for the two signers. The signing time does not tell them apart, because a program
need not read a receipt that exists. A flag in the payload would, but that is a new transaction format. A program avoids the case by giving each replacement an ID that no open order has.

**Cost.** Dropping the oldest element let a cancel miss its order, until [rules version 4](bug-cancel-misses-aliased-order.md) removed the limit.

**Tests.** `failed_replacements_keep_their_orders_for_a_signer_that_reuses_the_new_id` and `aborted_batch_that_reuses_the_id_of_a_cancelled_order_can_be_repeated` in
`crates/exchange/tests/voiding.rs`.

**Resolution.** Replacements now keep their ID by default, which leaves no ambiguity. The script's `aborted_batch` case uses that form, and passes. See [the ports](session-ports.md).
