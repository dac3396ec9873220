# Payments hid a proposer that omitted every cancel

**Found by:** A model tester of the core. The last release has it too.

**Symptom:** With 4,000 payments and 120 or 170 cancels a second, one of four validators omitted every cancel and was never skipped. With 400 payments a second it was.

**Cause:** The count of all transactions decided when both classes were halved. Under load that was every turn, so the priority class never reached the minimum of 8 omissions.

**Fix:** Each class decays by its own count, and has its own count of turns. The priority class is thus judged as it would be without the payments.

**Rejected:** Separating only the decay. After one burst of omitted cancels, their ratio would stay high until further cancels arrive, and any two omitted payments would complete the three turns of an honest proposer.

**Tests:** `payments_do_not_hide_the_omission_of_a_few_cancels_per_turn` and `omitted_payments_count_as_no_turn_with_omitted_cancels` failed before the fix. In the script `payments-hide-censor-of-cancels`, the censor was
suspended in no sample before it, and in every sample after it. The five scripts `*-proposer-skipped` passed once each.

**Cost:** Payments no longer erase an honest proposer's omitted cancels either, so [three bursts of them](bug-load-causes-omissions.md#a-single-burst) count as close until further cancels have lowered its ratio.
