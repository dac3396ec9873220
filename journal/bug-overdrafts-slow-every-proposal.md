# Overdrafts beside large sweeps slowed every proposal

**Found by** a model tester of floods.

**Symptom.** With 25 failing `fok` orders a second against 50,000 bids, 25 overdrafts a second of another account lowered the block rate from 15.6 to 4.7 a second.

**Cause.** The bounds counted an overdraft in full, so its payer's next fee was uncertain in every draft. The proposer then executed all undecided ancestors again, and the whole draft, before it proposed.

**Fix,** in three parts.

- The trial runs on the execution worker's speculative state. An ancestor without an overlay is executed once, for both workers.
- It ends at the last uncertain transaction.
- An account without orders can have no more than its free and held balance, plus what the branch transfers or mints to it. A transfer or burn above that ceiling must fail, and counts only its fee.

**What failed.** With the first part alone the script still failed, with 7.0 and 2.9 blocks a second, at a load average of 330 on 32 cores. With all three it passed, with 6.1 and 9.3 on a machine that was still busy.

**Rejected,** by reasoning. Capping a debit at the balance is unsound, because a credit in the branch can let the overdraft succeed. Deferring uncertain transactions would count as the proposer's omission, and let sweeps delay cancels.

**Tests.** `overdraft_leaves_no_later_fee_in_doubt`, `uncertain_draft_is_checked_on_the_overlays_of_its_ancestors`, and for the soundness `transaction_that_is_not_uncertain_pays_whatever_credits_an_overdraft_gets`.

**Cost.** A trial holds the overlays, so the execution worker waits for it. An uncertain draft has its bounds checked twice, and its ancestors decoded again if the payer has no orders.

**Still open.** An account with a resting order, or with unpaid removals, can keep its fee uncertain, because a sweep may really fund it. Each proposal then waits for the execution of its parent, and of its
draft up to that transaction: `overdraft_beside_an_order_leaves_no_later_fee_in_doubt`.

## Overdrafts that raised a ceiling

**Found by** a model tester of this fix. Overdrafts to their own sender lowered the block rate from 15.4 to 5.2 a second, because each raised the ceiling by its amount. So the overlays alone gain little in that script.

**Fix.** A transfer to oneself, or one above its sender's ceiling so far, credits nothing. **Test:** `overdraft_raises_no_ceiling_of_its_recipient`.

**Still open.** An overdraft between the free balance and the ceiling, which includes deposits, left 38% of the block rate. A transfer from an account without a ceiling counts in full too.
The ceilings therefore end accidental overdrafts, and not a deliberate flood.
