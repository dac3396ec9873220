# A change that another had voided was reported as still open

**Found by:** A model tester of the operator's tools.

**Symptom:** Two changes of one epoch were accepted, and one committed. The other `submit` ran for 30 s, and said that its change might still commit.

**Cause:** After the epoch, a node answers that change with `InvalidParams` and no proof. The library ignored all errors after an acceptance.

**Fix:** After `InvalidParams` it fetches the proofs, and returns the one that has ended the epoch.

**Test:** `accepted_change_ends_with_the_proof_of_the_change_that_voids_it` in `crates/rpc/tests/end_to_end/validator_changes.rs`.

**Cost:** One more call after such an error.
