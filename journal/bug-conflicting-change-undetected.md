# A fork with a change on both branches went unreported

**Found by:** A model tester, on the unchanged programs.

**Symptom:** After more than `f` undetected rollbacks, the node with the first branch stayed `recovering` instead of exiting with 3.

**Cause:** Both sides were in the same epoch number, so they exchanged no proof, and each dropped the other's messages as badly signed.

**Fix:** After an invalid message, a validator sends that peer its last 16 change proofs, once per connection. A node halts once more than `f` of its
validators have presented a valid conflicting proof. One does not suffice, because retired keys can certify such a proof. `jonquil check`, which
stopped at the conflicting proofs, now also names the first differing height.

**Test:** `conflicting_change_halts_the_node_once_more_than_f_validators_present_it` in `crates/engine/tests/epochs.rs`, and
`check_names_the_first_differing_height_of_homes_with_conflicting_changes` in `crates/workload/tests/cluster.rs`.

**Cost:** One more message per connection around a change.
