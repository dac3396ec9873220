# Two rebuilds within 12 heights left no proposer

Found by a model tester of the operator's tools.

**Symptom.** Two validators rebuilt their vote logs, and five blocks later the other two did. The chain never resumed.

**Cause.** A rebuilt log forbade proposals in every round of the next 12 heights, and with no proposer those heights never end.

**Fix.** It now forbids only the rounds that the validator can have reached. A validator enters round `r + 1` only after a quorum has voted in `r`, or inherits it from a
parent that was proposed in it. The exporters intersect every quorum, so the bound is one above their highest round of the epoch. They have no vote in a later epoch, where the
bound is therefore round 0; the old round would stall that epoch, because rounds restart in it. The vote bounds, the locks and the coverage check are unchanged.

A rebuilt validator that had not yet fetched its locked block could not export either. It now states that it lacks the block, and a rebuild needs one exporter that has it,
because the block may change the validators.

**Test.** `rebuilt_validator_exports_a_lock_whose_block_another_exporter_stores`, `chain_resumes_after_every_vote_log_was_rebuilt_within_one_window`, `a_rebuilt_log_proposes_only_above_its_round_bound` and
`round_bound_covers_only_round_0_of_a_later_epoch`.

**Cost.** None.
