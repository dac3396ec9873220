# A steady censor resets its turn count

**Found by:** A model tester of the rule that [complaints need three turns](bug-load-causes-omissions.md#a-single-burst), whose regression it is.

**Symptom:** With 4,000 payments and 280 to 440 cancels a second, one of four validators omitted every cancel and was never skipped, in 5 of 5 runs.

**Cause:** Above 256 transactions, each turn halves the counts and adds the included transactions before a later block reveals the omitted ones. The turn count was reset at that minimum of the ratio, so the threshold doubled.

**Fix:** The reset is evaluated at the start of the proposer's next block with room, before the decay.

**Test:** `steady_omissions_above_an_eighth_draw_a_complaint_although_the_counts_decay` failed before the fix. In one run of `checks/reproductions/steady-censor-resets-its-turn-count` after it, the censor was suspended in every sample.

**Open:** By reading, the count is still reset if a proposer's next block commits before any block has revealed the omissions of its previous one.

**Cost:** The turn count of an honest proposer is reset one turn later after a burst.
