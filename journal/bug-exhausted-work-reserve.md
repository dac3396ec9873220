# 32 accounts can use up a block's work reserve

**Found** by a model's review of the project's records. In `exhausted-work-reserve`, 32 accounts send cancel-alls that only skip
orders. A later cancel-all in that block stops after its own 16 steps, cancels nothing, and returns `nextOrderId`. After 31 such
accounts it completes.

**Cause.** A reserve has `RESERVE_SHARE_COUNT` shares, which go out in block order (`crates/exchange/src/budget.rs`). The fee does
not depend on the steps.

**Fix.** Rules version 5 has an [index by market and a fee per step](order-index.md). A cancel-all no longer skips, and every other step beyond the allowance can be priced.

**What remains.** A block's work is bounded and the number of accounts is not, so any division can be exhausted. With a `step_fee` of 0, aborted batches use up the
reversible steps for one fee each: after 32 such batches, an all-or-nothing cancel-all of 50 orders is aborted with `work_limit`, and after 31 it completes. So `genesis` and `localnet` now default to
a tenth of the fee, which makes those 10,240 steps cost over 1,000 fees per block instead of 32. A whole fee per step would make a cancel-all 442 times dearer than a batch of cancels. An existing chain keeps its value.
A cancel by ID is never stopped, and `nextOrderId` lets a cancel-all continue.

**Tests.** `cancel_alls_that_match_nothing_leave_the_work_limits_to_others` for the skips, and `crates/exchange/tests/step_fees.rs`.
