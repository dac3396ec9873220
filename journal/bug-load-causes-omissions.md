# Ordinary load made honest proposers look like censors

**Found by:** A model tester, with four accounts that each repeat a bid of the whole balance, ten payments and a cancel.

**Symptom:** The first proposer rightly left out the payments, and the next included them. All validators complained about all, and validator 0 had no turn.

**Cause:** The complaints take a later inclusion for proof that the earlier block could have had the transaction. That is false for a fee, and for a key whose grant is changing. Only the drafting pool knows.
Skips, [time-released sessions](bug-time-released-session-counts-as-omitted.md) and unpaid removals had each needed an exception of their own.

**Fix:** Such causes lie in the load, and affect all proposers. A proposer therefore draws a complaint only if its omission ratio is also three times that of the median proposer, which `f` validators cannot set.
The first proposers to meet such a load exceed the median for a moment, so a complaint for omissions alone is withdrawn when the median has followed.

**Rejected:** Excusing a payer that has another transaction in the block would excuse every maker's cancels. A cap per payer is defeated by more accounts. Repeating the proposer's fee check
needs the state before the block, which is gone when a later block reveals the omission.

**Test:** `omissions_draw_a_complaint_only_far_above_those_of_the_median_proposer` and `checks/reproductions/briefly-unpaid-payments-get-honest-proposer-skipped`.

**Open:** A client that times such payments for one proposer's turns, through more than `f` origins, still gets it skipped. That was not run on real processes.
`payments_that_are_unpaid_only_in_the_turns_of_one_proposer_draw_no_complaint` is expected to fail.

**Cost:** While most proposers omit more than a twenty-fourth, a censor may omit three times as much.

## A single burst

**Found by:** A model tester of the fix above. One untimed burst of 100 such payments at each of four validators got the next proposer skipped, in 4 of 4 runs.

**Cause:** A burst affects one block, so the median stays 0, and the ratio of a skipped proposer never decays.

**Fix:** A complaint needs omissions in three blocks of the proposer, while its ratio stays above an eighth. A block without any gossiped transaction counts as three, since it has drained no balance itself.

**Failed:** Without that exception, a censor kept a turn in seed 1 of `late_censor_that_fails_its_rounds_gets_no_turn_after_its_second_suspension`. An exception for late proposers did not help, with three turns or with two.

**Test:** `omissions_draw_a_complaint_only_in_the_third_turn` and `checks/reproductions/unpaid-bursts-get-honest-proposer-skipped`, which passed 3 of 3 runs, and 3 of 3 without its other load.

**Open:** By reading, bursts that meet three close turns of one proposer, by timing or by chance, still get it skipped. So does a burst that an empty block omits because an earlier block drained the balances.

**Cost:** A censor that includes some gossip keeps two more turns with omissions in each epoch.

## A promise that became weaker

**Found by:** A model reviewer of the tests. The last release promised a complaint about a proposer that omits over an eighth of the priority transactions. Both fixes above exempt some:

| Censor, with 100 cancels and 400 orders a turn | Cause | Expected failure |
|---|---|---|
| Omits all cancels in two of five turns, which is 40% | The ratio decays below an eighth before the third omission | `censor_of_over_an_eighth_is_blamed_although_it_omits_in_few_turns` |
| Omits 28%, while two other proposers omit 12% | The limit is three times the median ratio | `censor_of_over_an_eighth_is_blamed_although_the_others_omit_some` |

Both draw a complaint with a `MIN_TURN_COUNT` of 1 and a `MEDIAN_FACTOR` of 0, which bring back the bugs above. Neither case was run on real processes.

On top of the [reverted separation of the classes](bug-payments-hide-censor-of-cancels.md), a reset of the turns only at a ratio of 1/32 caught the first, and a `MEDIAN_FACTOR` of 2 the second. Neither was kept: by reasoning, a censor evades them
with longer pauses or with 24%, and honest proposers lose the same margin, since no observer can tell their omissions from a censor's.
