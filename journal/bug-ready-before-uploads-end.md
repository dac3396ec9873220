# `/readyz` is 200 before a new validator's uploads have ended

**Found by:** A model tester of the operator's tools, with `checks/known_issues/ready-before-new-archive-is-filled`. **Open,** and no fix was built.

**Symptom:** The manual of the archive said that readiness waits for the upload of fetched blocks. It waits only until they are on the disk, which keeps them until every archive has them. No block is lost, but the archive is no second copy yet.

**What a fix needs:** Readiness must wait only for bundles that can be completed, since a partial one is uploaded only at its deletion, and a halted chain deletes nothing.
