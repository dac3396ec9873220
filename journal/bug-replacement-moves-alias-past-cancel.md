# A failed replacement moved an alias past the cancel of its order

**Found by:** The simulator, in 1 of 10,000 new seeds with `--sessions` (108228, with 4 to 7 validators), once it no longer exempted renamed orders.

**Symptom:** A replacement of 1 by 2 failed, and left the alias 2. A replacement of 2 that kept the ID was signed with a fast clock, and failed with `order_not_found`. The process restarted with the right clock,
and its cancel of 2 left order 1 open.

**Cause:** The second replacement wrote the same alias again with its own `valid_from`, which was after that of the cancel. A trailing cancel would have covered that, but the restart had lost the order log.

**Fix:** From rules version 6 on, a replacement that keeps its ID and finds no order leaves the aliases as they are. A [former ID](former-ids.md) from between the two then still reaches the alias too.

**Test:** `alias_outlasts_a_later_replacement_that_keeps_that_id`, and the reference model.

**Cost:** None.
