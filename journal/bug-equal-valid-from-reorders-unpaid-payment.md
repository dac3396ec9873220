# An unpaid payment executes late if it has the `valid_from` of the cancel behind it

**Found by** a model tester of the fix for [unpaid payments](bug-unpaid-payment-executes-after-later-ones.md). It needs no fault, and **is still open**.

**Symptom.** That bug remains for a burst with one `valid_from`, for 5 of 5 traders. The library's own windows strictly increase.

**Cause.** A note ends only what has a smaller `valid_from`. Including equal ones would also drop what follows the cancel. A fix needs the cancel's position in each pool, and was not tried.

**Test.** `checks/known_issues/equal-valid-from-reorders-unpaid-payment`.

**Cost.** None, since nothing was changed.
