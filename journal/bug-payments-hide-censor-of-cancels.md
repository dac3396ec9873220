# Payments hide a proposer that omits every cancel

**Found by:** A model tester of the core. The last release has it too. **Open:** the fix is reverted.

**Symptom:** With 4,000 payments and 120 or 170 cancels a second, one of four validators omits every cancel and is never skipped. With 400 payments or 280 cancels a second it is.

**Cause:** The count of all transactions decides when both classes are halved. Under load that is every turn, so the priority class never reaches the minimum of 8 omissions.

**Tried:** Each class decayed by its own count, and had its own count of turns. The censor was then suspended in every sample of the script.
But nothing except further cancels erased an honest proposer's omitted ones, so bursts that were any number of turns apart added up. A model tester of that change got an honest proposer skipped without any fault,
after 6 to 13 bursts of briefly unpaid cancels, in 5 of 5 runs. Without the change, 46 to 48 bursts did not. That is worse than the original bug, which needs a Byzantine validator.

The same bursts still get an honest proposer skipped at a light load: after 22 beside 160 payments a second, in one run. The last release needed 2, beside 4,000. `distant_turns_at_a_light_load_draw_no_complaint` is the expected failure.

**Rejected:** Separating only the decay. After one burst of omitted cancels, their ratio would stay high until further cancels arrive, and any two omitted payments would complete the three turns of an honest proposer.

**Not tried:** Counting a proposer's turns without cancels toward the decay of the priority class, at a slower rate than payments cause. It would lower the threshold, but not remove it.

**Tests:** `payments_do_not_hide_the_omission_of_a_few_cancels_per_turn` and the script `payments-hide-censor-of-cancels` are expected failures.
`distant_turns_with_omitted_cancels_draw_no_complaint` and `unpaid-cancel-bursts-get-honest-proposer-skipped` show the regression.
