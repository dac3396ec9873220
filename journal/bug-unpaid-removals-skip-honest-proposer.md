# Unpaid removals got honest proposers skipped

**Found by:** A model tester of the pool, in the change that includes unpaid removals before a paying successor.

**Symptom:** One client sent 19 unpaid cancels a second, each with a successor that became valid 280 ms later. Four of 13 honest validators were skipped.

**Cause:** A pool learns that a gossiped removal cannot pay only when it drafts or audits it. Each proposer rightly left it out until its successor was valid, and the validators without a turn in that time counted an omission.

**Fix:** The sample for complaints has no transaction whose receipt is `insufficient_fee`.

**Test:** `cancel_that_this_pool_has_not_checked_is_omitted_only_if_it_has_paid`.

**Not chosen:** Leaving out each removal whose successor is in its block. That describes most cancels of a busy maker, and would hide their censorship.

**What failed:** The first version decoded the whole stored receipt as a `Receipt`, although links follow it. Its unit test passed, and the script did not.
