# A new follower never restored after a key rotation

**Found by:** A model tester, who tried to break [the checks against retired keys](bug-retired-keys-forge-sync.md).

**Symptom:** After a rotation of two of four keys on a pruning chain, a new follower with one upstream stayed `recovering` at height 0.

**Cause and fix:** Not traced separately. Those checks made followers follow the parent IDs down from a proof, as in
[a restore that was never aborted](bug-imported-validator-never-catches-up.md), and the script passes on a build with that fix.

**Test:** That of the other bug, and `follower-never-restores-after-retirement`.

**Cost:** None.
