# Only a replacement that keeps its ID has a final cancel

With a new ID, a cancel reaches the old order only through an alias, which a refused replacement never writes and a full state cannot store. No rule repairs that, so the
clients keep the ID by default.

`constant_order_id.rs` runs all 326 orderings of any subset of two valid replacements, a failing one, an aborted batch and a cancel. With the cancel, exactly that order is gone.

**A wrong guess.** The test first also expected the order to survive every ordering without the cancel. It does not: a later replacement that executes first voids the earlier one, which
then cancels the order. That errs toward no exposure, and a session cannot reorder them, so the rule stayed until [rules version 6](bug-overtaken-replacement-cancels-order.md).
