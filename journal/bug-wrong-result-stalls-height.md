# A wrong result of more than `f` validators stalls its height

**Found** in the work on the model ([model.md](model.md)), as the cost of preventing two certified results for one block.

**Cause.** `can_vote` in `crates/engine/src/signer.rs` refuses a precommit for a locked block with another result. The other
validators are fewer than a quorum.

**Why no voting rule can end it.** The locks may be released only if no certificate for the wrong result exists. With `3f + 1`
validators, that takes `2f + 1` who state that they did not sign it, since `f` of them may lie. In this stall at most `2f` did not
sign, so that proof never exists.

With four validators, A and B have signed one result, and C and D another. If D is Byzantine, a client may hold a certificate of A, B and D; if A is, one of A, C and D.
No honest validator can exclude both, so certifying either result can contradict a confirmation.

The obvious rule was tried in the model: a validator changes its result once `f + 1` others have signed the new one, which here is all the evidence that can exist.
`SplitResultUnlocks` in `weakened_rounds_have_counterexamples` then certifies two results, so it was not built.

With one or two validators more than `3f + 1`, the proof exists if barely more than `f` signed. It would not help 4, 7 or 100 validators.

**The way out for operators.** They can vouch for each other, which the protocol cannot. The [rebuild of lost vote logs](lost-vote-logs.md) already rests on that: honest exports of
a third of the validators intersect every quorum, so if none has the wrong result, no certificate has it. docs/operations.md now has that procedure.

It was run once on four real validators, two of which had a build that flips a bit of each result from height 60 on. They stayed at height 59 after the repair, and after the
rebuild all four passed height 150 without an equivocation.

A model reviewer then showed that nothing told the operators who had signed which result, and that the rebuild accepted exports with both. A failed round now logs the signers of each result, and the rebuild refuses such exports.
`checks/reproductions/rebuild-accepts-exports-with-two-results` flips a bit in the memory of two unchanged validators, and with `--control` follows the whole procedure.
A discarded log may have had a prevote in the round of the rebuilt nil prevote, as a lost one may; no quorum can use it.

**Test.** `chain_continues_after_the_repair_of_two_wrong_validators` in `crates/chaos/src/simulator/wrong_result_tests.rs` is expected to
fail with a stall. The same script passes with one wrong validator of four.

**Cost.** None, since no rule was changed.
