# A trailing cancel removed an order by its alias

**Found by:** A model tester of [former IDs](bug-former-ids-second-version.md).

**Symptom:** A replacement of order 1 by 2 failed, the clock stepped back by 12 s, and one of 2 by 3 failed with `order_not_found`. The library removed order 1, which nobody had cancelled.

**Cause:** The order log counted the new ID of the first replacement as an order that is ahead. `order_not_found` released the trailing cancel of 2, which reached order 1 by its alias.

**Fix:** The trailing cancel of a renaming follows only a place. It exists because `order_not_found` suggests that no order is left, although a place will still open one. After an earlier replacement that receipt has never meant this:
it is also the result behind a refused one, with a correct clock. A cancel of 3 reaches the order by its former IDs in both cases.

**Rejected:** Removing confirmed orders from the log. The result would depend on which receipt arrives first.

**Test:** `failed_renaming_trails_only_a_place_that_is_ahead`, and `checks/reproductions/trailing-cancel-removes-aliased-order`.

**Cost:** None in fees. The `.orders` file of the command line has a further field, and counts an entry without it as a place.
