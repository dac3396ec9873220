# A restore that outlasts the retention does not catch up

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal. `restore-outlasts-retention` reproduces it.

**Symptom:** A follower needed 140 s for a snapshot. Its upstream had deleted the next block by then. The follower stayed `recovering` at that height
while the upstream kept sending, and no second restore ended within 200 s. With all blocks kept, it was `active` 11 s after the restore.

**Cause:** The blocks after the checkpoint are fetched only [after the restore](bug-restore-with-retention.md), and nothing keeps the peers from
deleting them.

**Possible fix, not tried:** Store those blocks during the restore, or let a peer keep them while it serves the snapshot, up to a size limit.
