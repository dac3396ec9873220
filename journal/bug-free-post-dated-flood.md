# Transactions that no block includes take credit for free

**Found by** a model's reading of the fee code, and reproduced in a unit test. The [fair queue](fair-queue.md) has ended the refusals of other clients, and the test passes. The flood is still free. The rest describes the earlier state.

**Symptom.** On a chain with a fee, 200 funded signers send post-dated transactions whose windows no block can hit. Another client's payment at that node is refused with `RateLimited`.
The flood pays nothing, and every validator verifies and stores it. A payer that moves its balance away before `valid_from` does the same, and can reuse that balance.

**Cause.** Only a transaction in a block pays. The queue gives each signer a turn, and a signer costs one fee's balance, which it keeps.

**Bounds.** The flood gets at most the node's admission credit and the client's rates, and fills only the capacity for post-dated transactions. Cancels pass it.

**Considered, not built.**

| Option | Why not |
|---|---|
| Serve post-dated submissions last | A current transaction with a window of a few milliseconds is just as free |
| Let post-dated transactions reserve the balance from current ones | It binds only at their origin, and a short window needs no drained balance |
| Turns per client address | Followers forward for all their clients as one connection |
| Charge the fee of an expired transaction | It needs a new block rule, and would charge honest users for an overload |

**Test.** `post_dated_flood_that_pays_no_fee_leaves_credit_to_a_payment` is expected to fail.

**Cost.** None, since nothing changed.
