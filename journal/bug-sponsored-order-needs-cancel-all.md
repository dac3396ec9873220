# A sponsored order without a payer cannot be cancelled by its ID

**Found** by a model that compared the guarantees with the rules of the exchange. The former say that no removal needs a free balance.

**Symptom.** The account has no free balance, its allowance is used up or revoked, and the order's hold is below the fee, as that of an ask is. Nodes refuse its cancel. A cancel-all of everything removes it, with all other orders.

**Cause.** The cancel refunds the deposits to the sponsor, so it releases nothing from which the account could pay.

| Option | Result |
|---|---|
| Execute it without a fee | Built. The expected failure passed, and three tests of free transactions failed: one sponsored batch buys 221 of them, which is [the bug](sponsors.md#what-a-tester-found-in-the-first-version) that this rule fixed |
| Take the fee from the sponsor's refund | Not built. After a revocation it exceeds what the sponsor allows, and a payload that names no sponsor has no link into its history. For a used-up allowance it would work, but admission, the proposer's fee check and both reference models would have to predict that payer |

**Test.** `sponsored_order_is_cancelled_by_its_id_without_a_free_balance` is the expected failure.
