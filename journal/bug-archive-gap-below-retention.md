# The backfill stopped at the retention, and left permanent gaps in an archive

**Found by:** Two model testers, of the archive and of disk faults, on the unchanged programs. The race of the deletion was found by a model's reading of the code.

**Symptom:** After an outage, a lost disk or one flipped bit, an archive lacked heights that a peer had, while `/readyz` was 200 and `recover blocks` copied nothing.
Without an archive, a damaged block in the history of the checkpoints was never replaced, so the next start discarded them.

**Cause:** `retained_blocks` alone bounded the backfill, although a node keeps more: what its checkpoints need, and what its archive lacks.

**Fix:** One module, `crates/workers/src/kept_heights.rs`, computes the missing heights from all three, for the node and for `recover blocks`. The backfill is also pending until the
archiver has searched the archives. What nobody has is logged, and raises `HistoryLost`. A deletion removes only the segments that it listed before its upload,
because the backfill now adds some in the same range.

**Test:** The five last tests of `crates/workers/tests/workers/backfill.rs`, `pass_that_awaits_the_archive_counts_as_no_denial`,
`block_that_is_backfilled_during_a_deletion_stays_until_it_is_archived`, and `deploy/alerts.test.yml`.

**Cost:** A new node is ready only after its import. A node whose archive has a permanent gap asks every possible holder again after each start. While uploads fail, the fetch of gaps pauses
at a bounded backlog, because a full disk would stop the node; a peer may delete those blocks meanwhile. A follower without `archive = true` still fetches nothing below its lowest stored or archived height.
