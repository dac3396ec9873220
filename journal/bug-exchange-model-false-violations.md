# The black-box model reported two false violations

**Found by:** A model tester of the core, once each in random runs. The product was right in both.

**Symptoms:**

- After `replace 3 by 5` and `replace 5 by 5` had failed, a cancel of 5 with a `valid_from` between theirs removed order 3. The model expected `order_not_found`.
- At a fee of 0, a sponsor lowered an allowance below its deposits. The product kept the sponsor and failed an order with `insufficient_deposit`, while the model let the account pay.

**Cause:** `checks/exchange_model.py` lacked the rule that [keeps the alias](bug-replacement-moves-alias-past-cancel.md), and its budget of an allowance could be negative.

**Fix:** The model has that rule, and the budget is at least 0. `check_random_faults.py` now draws a fee of 0 too, and no longer ignores `--fee 0`.

**Wrong guess:** Only limiting the budget. The model detected an uncovered deposit for a new entry by a negative budget, so it now checks before it spends.

**Tests:** `test_alias_outlasts_a_later_replacement_that_keeps_that_id` and `test_allowance_below_its_deposits_covers_a_fee_of_zero_but_no_deposit` failed before the fix. Two runs of 60 s with `--fee 0` passed after it.
