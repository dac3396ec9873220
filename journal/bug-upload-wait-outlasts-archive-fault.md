# An archive's fault kept a validator unready that had every block

**Found by:** A model tester of the archive. [The wait for uploads](bug-ready-before-uploads-end.md) caused it.

**Symptom:** `/readyz` stayed at `backfilling: 0 missing blocks, 0 missing tiles` in two cases. A validator that had never been restarted restored a snapshot during an archive's outage. Or a validator had fetched a bundle that its archive could neither read nor rewrite.

**Cause:** A failed upload ended the wait only if the node had archived blocks at its start, so a node counted as new for its whole first process. And the repair, not the upload, writes an unreadable bundle, so its failure ended nothing.

**Fix:** The state from the start is gone. Once the catalog has a block, a failed upload or an unreadable bundle ends the wait.

**Rejected:** To count a node as new until its backfill has once been complete. A node with an empty disk has no missing block before its restore either.

**Cost:** A new node whose upload fails after its first success was ready before its archive was filled, until [a later fix](bug-failed-upload-ends-first-fill.md).

**Test:** The scripts `never-restarted-validator-unready-in-archive-outage` and `unreadable-bundle-blocks-readiness`. The second needs root.
