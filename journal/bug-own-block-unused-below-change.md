# After a change, validators waited for blocks that only they had

**Found by:** A model tester of disk faults, in a random run on the unchanged programs.

**Symptom:** All validators restarted with damaged blocks below a parameter change. Each block had an intact copy, but all stayed `recovering`.

**Cause:** Below a change a certificate proves nothing, and no peer had a state for a block proof. Each validator therefore followed the parent IDs down from the change. It asked only its peers for those blocks,
and that walk stores none, so it stopped at a block of which it had the only copy.

**Fix:** Once every peer has failed to send a block of the walk, the backfill worker reads its link from the own log. It counts only if it has the ID that the checked block above names.

**Rejected:** Reading the headers above the gap at the start. Their number is unbounded, and every start with a gap would pay for it.

**Test:** `all_validators_resume_if_each_has_the_only_copy_of_a_block_below_a_change`.

**Cost:** None without damage. Each such block costs one failed request to every peer.
