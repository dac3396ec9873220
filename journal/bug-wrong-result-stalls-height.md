# A wrong result of more than `f` validators stalls its height for good

**Found** in the work on the model ([model.md](model.md)), as the cost of preventing two certified results for one block. This
file rests on the code; no run was made for it.

**Cause.** `can_vote` in `crates/engine/src/signer.rs` refuses a precommit for a locked block with another result. The other
validators are fewer than a quorum.

**Why it cannot be fixed.** The locks may be released only if no certificate for the wrong result exists. With `3f + 1`
validators, that takes `2f + 1` who state that they did not sign it, since `f` of them may lie. In this stall at most `2f` did not
sign, so that proof never exists. An operator command would have to trust those statements, and could then certify a second
result.
