# A follower crosses a fork once the child of its tip is pruned

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `follower-crosses-fork-after-pruning`
reproduces it.

**Symptom:** After a fork by more than `f` rollbacks, and with that child deleted on every peer, a follower restored the other branch and became
`active` instead of exiting with 3.

**Cause:** [Only that child](bug-follower-crosses-fork.md) links the node's tip to the peers' chain. Without it, the snapshot rests on its certificate
alone.

**Possible fix, not tried:** Keep the certified headers of pruned blocks, or commit to all earlier block hashes in the state, so that a restore can
prove the old tip.
