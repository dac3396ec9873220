# A wrong result of more than `f` validators stalls its height for good

**Found** in the work on the model ([model.md](model.md)), as the cost of preventing two certified results for one block.

**Cause.** `can_vote` in `crates/engine/src/signer.rs` refuses a precommit for a locked block with another result. The other
validators are fewer than a quorum.

**Why it cannot be fixed.** The locks may be released only if no certificate for the wrong result exists. With `3f + 1`
validators, that takes `2f + 1` who state that they did not sign it, since `f` of them may lie. In this stall at most `2f` did not
sign, so that proof never exists. An operator command would have to trust those statements, and could then certify a second
result.

With one or two validators more than `3f + 1`, the proof exists if barely more than `f` signed. It would be a new voting rule for a
fault beyond the model, would not help 4, 7 or 100 validators, and was not built.

**Test.** `chain_continues_after_the_repair_of_two_wrong_validators` in `crates/chaos/src/simulator/wrong_result_tests.rs` is ignored and
fails with a stall. The same script passes with one wrong validator of four.

**Cost.** None, since nothing was changed.
