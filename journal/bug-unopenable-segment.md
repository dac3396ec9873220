# A segment that could not be opened was never repaired

**Found by:** A model tester, on the unchanged programs.

**Symptom:** With `EIO` on each `open` of one old segment, `/readyz` stayed 200, its blocks were unreadable, and every later start exited.

**Cause:** Only a failed read made a height missing. Any other error changed nothing in a scrub, and stopped the scan after a start.

**Fix:** Every error of an open or a read that concerns the file makes its heights missing, and the backfill fetches them. A lack of memory or file
descriptors does not. The node denies no unreadable height to a peer, which a model tester noted could otherwise become ready without it:
`unreadable_height_is_never_denied`.

**Test:** `unreadable_segment_is_fetched_again_and_kept` in `crates/workers/tests`.

**Cost:** If the only copy of a height is unreadable, the peers are not ready, and fetch no lower height from that node, until its operator acts.
