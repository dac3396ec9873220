# A restoring follower called a confirmed payment invalid

**Found** by a model tester of the followers: after its blocks were deleted, a follower refused a resend with `InvalidTransaction`.

**Cause.** An entry of the old index counted as a used nonce, and the lookup that would have corrected that was skipped at height 0.

**Fix.** An index entry only starts a lookup. Unless that finds the block, the answer allows a retry.

**Test.** `a_follower_without_blocks_gives_no_final_refusal_for_an_entry_of_its_old_index` in `crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost.** A resend to a restoring node can get a refusal that allows a retry, where it got a final one.
