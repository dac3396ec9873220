# A snapshot moved a node to a conflicting chain

**Found by:** A model tester, on the unchanged programs.

**Symptom:** After a fork by more than `f` rollbacks, a follower that was above `snapshot_threshold` behind restored the other branch instead of exiting with 3.

**Cause:** Only executed blocks had their parent checked.

**Fix:** Each block of the history must name its predecessor, the first one the tip if it adjoins it, and the last one must be the checkpoint's block.
Below a gap, the node first [checks the header of its tip's child](bug-follower-crosses-fork-after-pruning.md). Only a verified certificate can halt it.

**Test:** `snapshot_of_a_conflicting_chain_halts_the_node` in `crates/engine/tests/sync`.

**Cost:** One more request per restore.
