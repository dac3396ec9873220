# Added validators waited for a deleted block

**Found by:** A model tester, on the unchanged programs.

**Symptom:** A change added three validators to one with `retained_blocks`, and the chain stalled for good.

**Cause:** Below `snapshot_threshold`, a restore needed `f + 1` claims of deletion with the `f` of the new set, but only one node had ever had the block.

**Fix:** One claim suffices if the block provably exists, 1.5 s have passed, and every reachable peer has been asked for it and has failed to send it.

**Test:** `one_claim_of_deletion_starts_a_restore_only_if_no_peer_has_the_block` in `crates/engine/tests/sync`.

**Cost:** A lying validator can start a needless restore while no honest holder answers. The restored state is still verified.
