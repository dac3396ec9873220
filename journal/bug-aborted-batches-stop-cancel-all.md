# Aborted batches of 32 accounts stopped another's atomic cancel-all

**Found by:** A model's review of [the fee per step](bug-exhausted-work-reserve.md).

**Symptom:** With a `step_fee` of 0, 32 accounts use up a block's reversible steps for one fee each. A user's `all_or_nothing [cancel_all]` of 100 orders then aborted with `work_limit`, and the orders stayed open.

**Cause:** The batch drew on the limit for work that may be undone, although only that limit could abort it.

**Fix:** From rules version 6 on, a paid batch of only cancel-alls from ID 0 executes as `per_item` if its steps cover the account's order count. The receipt is the same.

**Rejected:** A reserve for removals, because the attack's `[cancel_all, cancel]` is one. Charging for undone steps at a `step_fee` of 0 would override a parameter that the operators can set.

**Test:** `step_fee_of_zero_leaves_the_work_reserve_to_a_user`.

**Cost:** None.

**Still open.** A batch that can fail after its cancel-all needs reversible steps. Those of a block are bounded, accounts are not, and until it ends an attacker's batch looks like an honest one. So only a price protects them.
A requote has 16 steps of its own and one per item, so only one that cancels far more than it places is exposed.
