# A session that the block time released counted as omitted

**Found by:** A model tester, on four honest validators.

**Symptom:** One account sent 200 cancels a second behind predecessors that had just expired. All validators complained about all, and validator 0 lost its turns. A censor with a higher index kept its own.

**Cause:** Such a successor is invalid until the block time is 120 s past its `after`. The pool recorded only a release by a committed predecessor, so every block before that time had "omitted" it.

**Fix:** A session whose first transaction in a block is past that time counts as valid only from it. A successor that the block leaves behind counts as blocked up to that height.

**Test:** `session_that_the_block_time_releases_is_omitted_only_from_that_time` and `checks/reproductions/time-released-successors-get-honest-proposer-skipped`.

**Cost:** A censor is excused for the first transaction of a session whose previous one is just 120 s old.
