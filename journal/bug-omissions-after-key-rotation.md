# After a key rotation, a censor kept its turns

**Found by:** A model tester of the core, on the unchanged programs.

**Symptom:** Once the honest validators had rotated their voting keys, a proposer that omitted every cancel still proposed 94 of 374 blocks, against 0
without the rotations.

**Cause:** The pool names an origin by its mesh index, and the complaints read that as an index in the current set. They dropped each sampled transaction
of a rotated key, and gave the others the delays of another validator.

**Fix:** `Complaints::record_block` converts each origin, and drops only those that have left the set.

**Test:** `omissions_count_only_for_current_origins_after_a_key_rotation` in `crates/engine/src/complaints/tests.rs`.

**Cost:** None.
