# 32 accounts can use up a block's work reserve

**Found** by a model's review of the project's records. In `exhausted-work-reserve`, 32 accounts send cancel-alls that only skip
orders. A later cancel-all in that block stops after its own 16 steps, cancels nothing, and returns `nextOrderId`. After 31 such
accounts it completes.

**Cause.** A reserve has `RESERVE_SHARE_COUNT` shares, which go out in block order (`crates/exchange/src/budget.rs`). The fee does
not depend on the steps.

**Why it stays open.** A block's work is bounded and the number of accounts is not, so any division can be exhausted. A fee per
step would make that costly, but not impossible, and changes the execution rules. A cancel by ID is never stopped, and
`nextOrderId` lets a cancel-all continue.

**Test.** `checks/known_issues/exhausted-work-reserve`.

**Cost.** None, since nothing was changed.
