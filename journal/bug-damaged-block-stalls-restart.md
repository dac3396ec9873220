# One damaged block stalled a quorum although intact copies existed

**Found by:** A model tester of disk faults, on the unchanged programs. The last three causes were found by a model's reading of the code and by the new tests.

**Symptom:** The chain stayed stalled after a restart of all validators with one flipped bit each, or of a quorum without a spare member with one flipped bit or three failed reads.

**Cause:** A replay ends at the first unreadable block, and the node then behaved as if it had nothing above it:

1. It announced no certificate above the gap. Its vote log forbade a second vote there, and it answered no challenge.
2. The index omits a commit whose body is damaged, although its certificate may be the only one.
3. It dropped the body of its lock unless its newest vote named that block, because no round machine had the lock's height yet.
4. It offered no checkpoint whose history had a gap, and reported deleted blocks relative to its lowered tip. With damage on all validators, none restored a snapshot.

**Fix:** The start passes the highest stored certificate to the engine, after verifying it. The signer keeps the body of each lock. A checkpoint with an intact state is offered,
and the restoring peer takes the history from any node. The vote log and the signing rules are unchanged.

**Test:** The five tests of `crates/chaos/src/simulator/damaged_block_tests.rs`, which check every vote. All stall without the fix, and passed with 150 seeds.

**Cost:** A start whose vote log is ahead of its index scans one more segment. If the only copy of the last certificate is itself damaged, that validator counts toward `f` until the chain has passed that height.
