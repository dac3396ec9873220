# One account's refused cancel-alls stopped those of other accounts

**Found** by a model tester of the exchange, in the first [limit on the fee check's search](bug-cancel-all-admission.md).

**Cause.** All payers without a free balance shared one limit for each height.

**Fix.** Beyond it each payer has a share of a reserve, as in execution: 1,024 skipped orders, for 32 payers.

**Test.** `searches_of_one_payer_leave_a_share_to_the_others` in `crates/exchange/tests/funding.rs`.

**Cost.** The searches of one height can skip a quarter more orders.

**Superseded** by the [order index](order-index.md), which deleted the shared limit and its tests.
