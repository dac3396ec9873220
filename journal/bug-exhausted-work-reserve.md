# 32 accounts can use up a block's work reserve

**Found** by a model's review of the project's records. In `exhausted-work-reserve`, 32 accounts send cancel-alls that only skip
orders. A later cancel-all in that block stops after its own 16 steps, cancels nothing, and returns `nextOrderId`. After 31 such
accounts it completes.

**Cause.** A reserve has `RESERVE_SHARE_COUNT` shares, which go out in block order (`crates/exchange/src/budget.rs`). The fee does
not depend on the steps.

**Fix.** Rules version 5 has an [index by market and a fee per step](order-index.md). A cancel-all no longer skips, and every other step beyond the allowance can be priced.

**What remains.** A block's work is bounded and the number of accounts is not, so any division can be exhausted. The default `step_fee` is 0, and aborted batches then use up the
reversible steps for one fee each. The script now does that on a chain with a fee: after 32 such batches, an all-or-nothing cancel-all of 50 orders is aborted with `work_limit`,
and after 31 it completes. Its first form, with skips, passes. A cancel by ID is never stopped, and `nextOrderId` lets a cancel-all continue.

**Tests.** `cancel_alls_that_match_nothing_leave_the_work_limits_to_others` for the skips, and `crates/exchange/tests/step_fees.rs`.
