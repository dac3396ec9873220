# Replacing disks in turn lost a block that was damaged in the shared archive

**Found by:** A model tester of the archive, in the fix of `bug-archived-blocks-reported-as-lost.md`.

**Symptom:** Four validators shared a bucket with one flipped bit. Each new disk was ready with thousands of blocks unfetched, and after the fourth replacement no copy of a confirmed payment was left.

**Cause:** That fix stopped `/readyz` from waiting for heights that the archive lists. An import reads only manifests, so nothing had shown that the listed copy was intact.

**Fix:** Those heights keep the backfill pending until they are stored or every possible holder has denied them. Only then do they leave the count of missing blocks.

**Test:** `archived_height_is_pending_until_every_holder_has_denied_it_and_then_not_lost`, which replaces a test that required the bug.

**Cost:** A node with an archive again waits for a stopped former validator, as one without an archive does.
