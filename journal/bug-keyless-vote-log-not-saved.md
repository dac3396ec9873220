# A vote log of version 1 or 2 was replaced without a copy

**Found by:** A model's reading of the code; a test of `recover vote-log` confirmed it.

**Symptom:** After `validator.key` was replaced in a home of an earlier release, the first write destroyed the votes and locks of the old key.

**Cause:** The log saved a copy only if its last frame named another key, and those versions name none.

**Fix:** The start and the `recover` commands tell the log the signer of its newest vote.

**Test:** `keyless_vote_log_of_another_key_is_saved_before_its_rebuild` in `crates/cli/tests/operations`.

**Cost:** None.
