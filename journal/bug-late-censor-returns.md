# A late censor that failed its rounds drew no complaint

**Found by:** A model reviewer of [the earlier suspension](bug-frozen-proposer-keeps-turns.md).

**Symptom:** With two of seven running `censoring-proposal`, one still proposed between 15 and 40 s in 6 of 12 simulated seeds.

**Cause:** A block that arrives too late for its round never commits, and only committed blocks were judged. The proposer was suspended for 10 s, returned without a record, and needed two more late blocks in a row.

**Fix:** A proposal that arrived and got more than `f` nil prevotes counts as a late block, so the second in a row draws the complaint. None of the 12 seeds has such a turn now.

**Rejected:** A complaint at the first such round also gives 0 of 12, with a lower p99. But one pause of an honest proposer would cost it 2,400 heights instead of a suspension.

**Test:** `late_censor_that_fails_its_rounds_gets_no_turn_after_its_second_suspension`.

The test first had three seeds and began at 15 s. That cut the tail of the censors' first return, which ends at 14 to 16 s: a model reviewer found a later turn in 4 of 160 seeds before
[bounded recovery](bounded-validator-recovery.md), and in 4 of 80 after it, and none of them after 17 s. It now has 12 seeds, and covers the 25 s from then on. Without the fix, two of its first four seeds fail.

**Cost:** An honest proposer that is too late for two turns in a row is skipped as long as one whose two late blocks commit.
